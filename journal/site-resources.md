# Booking a site's space and time, and sharing bookings

**The problem.** Admission booked links, and little else. With no fault at all, on real processes at `387ceda`:

| Asked | What happened |
|---|---|
| 1,500 datasets of 1 kB, each due in 10 s | All accepted, and 1,086 late. |
| 30 MB, then 30,000 files of ten bytes, on a 100 MB disk | Both accepted: the files were counted as 1.1 MB, and take 123. |
| 6 MB to a 10 MB disk on which a copy of 6 MB had been given up, and was still arriving | Accepted. |
| 1.6 MB to a 10 MB disk while 8 MB were arriving | Refused, "room for 0 B": what had arrived counted twice. |
| A dataset that was promised to that site already, with a later deadline | Refused, since it did not fit twice. |

Each row is now a test in tests/cluster/test_site_limits.py. [docs/sites.md](../docs/sites.md) has the rules that came of
it. The figures below are from `python -m bench.site_booking`, on the 40 sites, with seeds 1, 2 and 3.

## Space is a stock

Space used to be the sum of the bookings into a site. So it vanished when a destination lost its bookings, doubled when
a chunk arrived before its booking was released, and doubled again for a second request. All three are one mistake: a
claim belongs to a site and a dataset, not to a booking.

Now one class owns the claims, and nothing adds to or subtracts from them. It works out a dataset's claims afresh from the
plans, the holdings and the backfill orders whenever one of those has changed. So a draft that is undone, a standby and
a new leader all get the same answer with nothing saved. Space has no row of rounds, although a relay's will be free again
some day: nobody can promise when, since that waits for the request's slowest destination.

A dataset's description does not say how large each file is, and cannot grow, since sites compare it. So every file is
charged a whole block and 512 bytes besides its contents. That is 12% too much for tiny files, and nothing for large ones.

## Time is a flow

A mover runs one job at a time, earliest promise first, and preempts. That order meets all deadlines if any does, so the
planner need only exhibit some order. We considered testing that directly, over every interval between a release and a
deadline. It is exact, but it answers only yes or no, and the router needs a round by which the chunks must arrive.
Placing the work as late as possible in a row of steps gives that round, for each destination by itself, and makes work
a part of the plan that drafts, the checker and the ledger handle like links.

**Steps are half a round.** The deadline check comes half a round before the promise. With whole rounds, a landing of
30 ms would have cost half of all requests a round, and put their refusals beyond the reach of a proof.

**A long job leaves a tenth of each step.** Our first thought was to fill steps completely. Then a site that is landing
200 TB is closed for three days, as a destination and also as a source or a relay. In twelve hours with 320 small urgent
requests and 80 of a million files each:

| | Small ones landed | Large ones landed | Late |
|---|---|---|---|
| No time booked | 318, 314, 320 | 9, 5, 13 | 73, 81, 67 |
| Long work fills a step | 186, 95, 151 | 25, 22, 28 | none |
| **It leaves a tenth** | **320, 320, 320** | **24, 20, 27** | **none** |

**A wrong guess: that a landing's time is free once it has landed.** It is true of links, where a mover serves the booked
round first. It is false here. A patient landing is booked in the early steps, a more urgent one in the late ones, and
the mover does the urgent one first because its chunks came early. When that completes, its late steps are exactly what the
patient one now needs. We found it only because the variant in the second row at first had two copies late with no fault: the spare
tenth had hidden it from every test. The options were never to release a landing's time, which would make a cancelled
landing of three days block its own replacement; to send the movers their steps, and have them follow those; or to hand
the time to the landings that should have begun by now. We took the last (`planner/handover.py`). In 100 simulated runs on
overloaded sites, it cost 0.5% of the 11,031 copies that landed, and took the late ones from 1 to 0.

**A new measurement changes no booking.** Working old promises out again would turn noise into warnings. The price is that
a site which really slows down is noticed only at the deadline check.

## Requests for one dataset

| Design | Why or why not |
|---|---|
| One plan for each dataset, with a deadline for each destination | A site can have several deadlines, and a fault can make the first impossible and not the second. Warnings, views and the ledger are all by request. |
| A later promise leans on an earlier one's plan | Every cancellation, repair and takeover must hand bookings over, and each is a chance to lose them. |
| **Each promise has a whole plan, and the timetable counts their union** | Nothing is handed over, and the checker judges each plan alone, as before. |

Of 300 requests, five for each of 60 datasets, with overlapping destinations and unequal deadlines:

| | Accepted |
|---|---|
| Nothing shared | 105, 108, 110 |
| Taking what is booked already | 124, 118, 113 |
| **And routing the rest together** | **192, 209, 202** |

Taking only what is booked already gains little, since bookings are late: a second request with an earlier deadline, or a
destination one hop further, can use none of them. So what it lacks is routed afresh for all the dataset's promises at once,
each destination by its earliest deadline, and each promise keeps the part that it needs. The router could do that
already, because landings had given it a round for each destination.

The seeded trials caught three slips. Shared bookings were ordered once for each promise, so that the orders seemed to
overfill the link. A sibling's search could put back chunks that had been taken out of a plan, which then booked them
twice; the checker now refuses that. And a backfill claim outlived its dataset's last request, and stood in the way of the next.

Claims were at first worked out from every plan of the dataset. With 2,000 requests for one dataset, that was three fifths
of a profile, and a repair under the profiler took 42 s. With running counts it took 7.

## What it costs

The reference scenarios state no limits. Simulated with seed 1, just before `4dfcd84` and just after, on one machine:

| | `steady` | `overload` | `urgent` |
|---|---|---|---|
| On time, in destination-PB | 534.8, then 535.4 | 770.1, then 776.9 | 363.2, then 363.2 |
| CPU seconds, one run each | 243, then 259 | 565, then 606 | 114, then 109 |

## What is still not booked

- The listing that a publish leaves in the store. A publish is only refused where nearly all the space is claimed.
- A landing's progress. One that is half done still holds all its time, which refuses some copies needlessly.
- A sender's time is booked by the end of its last booking, not before its first, and the simulator does not charge it.
- A landing's second write does not come out of the `disk_rate` that arriving chunks are booked against. Declare less where both run at once.
