# Noticing a loss that nobody declared

A false alarm lowers a link for everyone, and can give up a promise. A link looks slow for many reasons that are not
its own: the sender has nothing, or a slow disk, or a lower rate; or either end is short of CPU. Bytes over busy time
cannot tell these apart.

So every piece carries the time at which it was sent. A gap between two arrivals counts only if the second piece had
left early enough to be there already: then it was queueing, and the gap is the link's. A slow sender makes no such
gaps. A slow receiver does, so time in which it was late, busy or not reading is thrown out. A loss is reported when
such gaps fill 60% of three tenths of a slot, at under 85% of the declared rate ([now 90%](#the-threshold-follows-the-reserve)).

`python -m bench.movers loss`, 10 Mbit/s cut to 6, both directions busy, 10 s slots, one run each:

| Rule | Round trip | First report | After |
|---|---|---|---|
| The median of six buckets is low (7edaa36) | 0 / 100 ms | 7.93 / 7.23 Mbit/s | 1.9 / 2.0 s |
| **All buckets but one are low** | 0 / 100 ms | 5.94 / 5.90 Mbit/s | 2.5 / 2.5 s |

The first rule mixed in the time before the loss. We had assumed that a healthy link has no queue, but one that is full
in both directions does. Half a second later, the second rule is right at the first attempt.

There was no false alarm in any `mesh` run of this design: 72 full links for 18 s, more than a dozen times, at loads of
55 to 93, and also with the movers starved to a third of the links' rate. The price is that a mover which is itself
late by more than 0.1 s again and again will not see a real loss either.

## The threshold follows the reserve

Once links were booked to 90%, a threshold of 85% left a gap: a loss of 10 to 15% broke promises and was never measured.
Movers and controllers now share one threshold, `1 - reserve`, kept between 85% and 90%.

**Is there room above the noise?** We logged every reading of the meter during the tests of fast wires, bad networks, long
paths and lost capacity, once on a quiet machine and once on 32 cores at a load of 45 to 180. Healthy links seldom queue
enough to give a reading at all, and none read below 97%. Links with a 200 ms round trip and 1% packet loss read from 82%
up, so those are now lowered more often. Their test passed both times, and so did 400 seeded trials.

**Does it help?** One 10 Mbit/s link is booked full both ways for three minutes, by twelve copies of 30 MB, and its wire is then
slowed without notice. Each cell has three runs, on separate machines.

| Wire | Threshold 85% | Threshold 90% |
|---|---|---|
| 100% | none late, no warning | none late, no warning, no measurement |
| 88% | 0, 0 and 2 late; 3, 2 and 5 warnings that "no failure is known" | 2, 3 and 2 late; every warning names the link |
| 87% | 5, 4 and 2 late; 7, 6 and 3 such warnings | 2, 2 and 3 late; every warning names the link |

In shorter runs the loss was measured within 3 s. The row for 88% is the price: a measured loss makes the repair give up a
promise in each direction at once, where the spare round before each promise might have hidden the shortfall. But that round is used
up as the shortfall accumulates, as the warnings and the row for 87% show, and real bookings last for hours.

So close to the threshold, a probe sometimes passes for a full recovery. That happened twice in ten runs, and the link
was then lowered again: after 2.3 s in the one case that we timed.

## A path that grows longer

More delay looks exactly like a queue, and leaves the window too small. A link that seems slow is therefore drained,
once a slot at most, and timed while empty. `bench.movers detour` adds 200 ms to a running link, and showed that this
was not enough: the link really did carry 0.5 Mbit/s for ten seconds, and the mover said so, in 52 to 84 inventories.
The cause fits BBR, which keeps its old least round trip for ten seconds. A connection that crawls below a quarter of
its rate is now replaced. The link is back at 9 Mbit/s within 4 s, with no alarm.

## Recovery

Paced to the lowered rate, a link can never show that it is better. Once a slot the sender saves up a fortieth of a
slot's worth of the full rate from its budget, and sends it as one burst of filler. On a link at 60% that costs 4% of
the budget. Real chunks would cost nothing, but an idle link has none, and two mechanisms are one too many. Probes on the
slow link never raised its rate, and after the repair the full rate was reported within a slot (5.1 to 9.7 s).

That first version broke promise 4. It gave up saving after half a slot and sent the burst anyway, so a link below 5% of
its rate went over its budget, and so could any link whose savings came from the slot before. Now a probe goes only
when its own slot has paid for all of it. It is no faster than a tenth of a slot's budget can buy (4 times the declared
rate at 10 s slots, 30 times at 5 minutes), which also keeps it inside the reserve, and a link climbs in such steps.

A link at 0 can pay for nothing. We could believe in the full rate as soon as a ping is answered, but a path that passes
pings and drops full packets would then be sold again and again. So an answer earns only the rate that pays for one probe.

A link that has work and is silent for `silence_s` is reported as 0. The mover cannot tell a dead link from a dead
neighbour, and does not try.
