# Keeping links full, and within their budgets

A link is no longer one WebSocket ([lanes.md](lanes.md)), but its pacing and its window are as here.

All figures are from `python -m bench.movers`: real movers on the lab's 10 Mbit/s links, with 10 s slots and 125 kB
chunks. The 32-core machine was shared, at a load of 5 to 97, so CPU figures are high and noisy.

## One WebSocket for each direction of a link

A request for each chunk would be simpler, but the receiver must also hear at once what the sender holds, change the
rate in the middle of a chunk, and cancel. On one stream these are small messages between pieces of 40 ms.

The receiver keeps a round trip plus an eightieth of a slot asked for: two chunks, with a third just before the first
ends. Verified payload, with TLS and both directions busy, against plain TCP in the same run (target 93%; one run each, and the first two
rows came out the same on the final code):

| Round trip | Plain TCP | Verified | |
|---|---|---|---|
| under 1 ms | 9.36 Mbit/s | 9.30 | 99.4% |
| 100 ms | 9.12 | 8.95 | 98.2% |
| 200 ms | 9.08 | 8.95 | 98.5% |

The first version took the round trip from any ping. But a ping waits behind the link's own data, so a full link would
have widened its window, lengthened its queue, and widened it again. Now only a ping on an empty link can raise it.

## Pacing

A token bucket lets its burst cross the edge of a slot, and lets a chunk cross an unshaped link faster than the link
could carry it. So each piece is paid for beforehand, with time that lies after its ask and inside its slot. That costs
at most one piece a slot (0.4%). The sender paces to the lower of its own rate and the one that the receiver tells it,
and the receiver also paces its asks, so either end alone holds the link to a lowered rate.

## Pacing payload alone overran a fast wire

On wires twice as fast as declared, the outside check counted 100.5 to 101.6% of the declared rate. We blamed headers. But
at 10 Mbit/s they come to 99.8%, and `ss` showed the rest: 0.9% of all bytes were sent again, and 82 of those 90 segments
were reported as duplicates. Headers are to blame on slow links, whose pieces are small.

A lower `payload_share` would cost every link that much for ever, and no constant covers resending. So a piece now costs
its size, or its size in frames against the whole rate, whichever is more. Small messages, and what the kernel says that it
resent (`TCP_INFO`), delay the next piece. Where the wire is the limit the pacer has time to spare, and this costs nothing.
Pieces are also rounded up to fill their last segment, which at 2 Mbit/s makes a 100 kB chunk 70 segments instead of 77.
That came second: without it, the relay test was once 0.3% over its bound on bytes.

| One run each, unless more are listed; load 25 to 60 | Before | After |
|---|---|---|
| Wire twice as fast, 10 Mbit/s declared, one way | 100.3% of declared | 99.6%, with the same 9.40 Mbit/s verified |
| ... 1 Mbit/s declared (`tests/cluster/test_fast_wires.py`) | 101.3% | within it |
| ... 10 Mbit/s, full both ways | 100.8 and 100.9% | 100.7 and 101.2% (100.1 and 100.4% before the rounding) |
| Shaped, against plain TCP: round trip under 1 ms | 99.4% | 99.4% |
| ... 100 ms | 98.5% | 98.2% |
| ... 200 ms | 91.3, 96.2, 97.7, 99.1, 99.2, 99.7% | 94.9, 96.2, 99.5, 99.8, 100.1, 100.3, 100.3, 100.6% |

At 200 ms some runs lose about 8% in a direction, before as well as after. We have not found out why.

What was still over was the acknowledgements and asks for the opposite flow: 0.5, 1.3 and 1.7% of it in three runs, as
the kernel chose to acknowledge. They belong to another connection. Now the receiver reads from `TCP_INFO` what its own
connection has sent, and charges that to the pacer of the other direction. With the new transport
([mover-cpu.md](mover-cpu.md)), one run each, side by side at a load of 42:

| | `eb11cef` | `2345062` |
|---|---|---|
| Wire twice as fast, full both ways (`python -m bench.movers over`) | 100.7% of declared, 9.45 Mbit/s verified | 99.3 and 99.6%, 9.35 Mbit/s |
| Shaped, against plain TCP: round trip under 1 ms | 99.6% | 99.9% |
| ... 100 ms | 98.2% | 99.9% |

At 2de89d7, on a virtual machine of 8 cores, both shaped rows were 99.9% again, in one run each.
`checks.outside --phase failover --minutes 1` had found none of 338 link-slots over its rate.

## A stalled link gives its chunks away, but does not drop them

Cancelling after a timeout livelocks when the only holder is merely slow. After an eighth of a slot without payload, a
claim becomes free for any other link to take, from the byte where it stopped, and is cancelled only if one does.

## Choosing the next chunk

A fetch that cannot be served is parked until one of its own chunks turns up. With 5,000 fetches on a link, of which
only the last can be served, a pick takes 11 µs where a scan of the list takes 9,000. Adopting such orders takes 18 ms.

## A wider window on a busy machine

The first 40-site replay, at a load of 70, filled only 50 to 60% of its links, and the window looked like the cause.
Commit bbe767a widened it by what either end had lately been late. Nine sites with 72 full links, both versions at the
same time on the same cores:

| | Fixed window | Widened by lag |
|---|---|---|
| All cores, load 68 | 9.14 Mbit/s; ask to durable 0.27 s (p99 0.55) | 9.31; 0.56 s (1.03) |
| Eight cores | 8.77; 0.37 s (0.62) | 9.18; 0.80 s (1.22) |
| Three busy cores, in turn, twice | 2.69 and 3.24; 1.2 s | 4.51 and 3.23; 1.8 and 2.5 s |

It buys 2 to 5% and doubles the time of a hop, which is what promises rest on. Where CPU is really short, it buys
nothing reliable. So the added room is now open only to bookings that are due, and work ahead keeps the narrow window.
Likewise a disk that falls behind gets only due bookings.

Against that stands the real replay: three runs of `rehearsal` before bbe767a missed 51, 35 and 10 destinations, and
the first one after it (2f4fa21, load 65) missed none. Other things changed between them, so it proves little, but it is
why bookings keep the wide window. Narrowing it again for work ahead has not been compared on that replay.

## CPU

A chunk costs 5 to 7.5 ms for both ends together on shaped links, far more than we expected. By `perf`, 50% is the
kernel (it shapes 86 packets one by one, and their acknowledgements), 36% the interpreter with no hot spot, and 6% TLS
and BLAKE3. None of these was worth keeping; the second ran beside its baseline, the others just after:

| Tried | ms a chunk | Baseline |
|---|---|---|
| uvloop | 6.03 | 6.29 |
| malloc without mmap for TLS's 256 kB buffers | 5.32 | 5.40 |
| `SO_RCVLOWAT`, for fewer wake-ups | 5.45, and false alarms: it delays a piece's tail, which looks like a queue | 5.40 |
| ... with one piece a chunk, and 50 ms between batches | 5.25 | 5.40 |

On an unshaped link with 16 MB chunks, sending moves 485 to 541 MB for each CPU-second and receiving 217 to 252, at 146
to 208 MB/s on that busy disk. See [mover-cpu.md](mover-cpu.md). An idle mover with eight links takes
1.2% of a core at 10 s slots, five threads, and 18 MiB of its own.

## The way round to the leader came too late

A mover that was cut off from the controllers alone was called down for 0.4 to 1.7 s, in 10 tries of 10 at 10 s slots.
In two minutes that made 21 false `will_miss` and 4 refusals. Its waits ran one after another: 2 s of silence before it
hung up, then 0.6 s of calling in vain, and only then a tunnel. The leader gives up after 2.5 s. Our test had asked only
that a detour be found within a slot.

A longer `silence_s` would delay the repair after every real crash. So the mover now opens the detour when the leader has
been quiet for a quarter of `silence_s`, and keeps the old connection meanwhile. If that speaks again first, the detour is
dropped unused, at the cost of a handshake. A neighbour that is cut off too would hang for all of `silence_s`, so the next
one is tried without waiting for it. The leader's rule is unchanged, and a crash is noticed as soon as before.

That first version broke the byte count in `test_relay_crash.py`. At a cold start no controller answers, and overlapping
detours had put a median of 126 to 200 kB of handshakes on each site's links before the first copy (46 to 85 kB
before the change, which had already failed the test once in two runs).
Now detours overlap only while a leader is quiet, and a mover that has
never had a leader waits twice `silence_s` before its first.

## A relay came back, and nobody fetched from it

`test_relay_crash.py` failed once: the relay returned 2.5 s into a slot with chunks that the sites still lacked,
and served none. A mover's first report after a start obeys no orders, so its chunks count only from its second.
The replan for its return ran between the two, and by the next slot the copy had landed the long way round. The test had
been passing on where in the slot the return fell. Now chunks that begin to count start a replan of their own.

That mended the symptom. The rolling restart then failed once, by a second, on a busy machine: for a moment each restarted
mover's chunks had counted as lost, so the plans that relied on them were made again, and worse. The cause is gone now. A
restarted mover reports the orders that it had saved, which it does obey, and which pin its chunks.
