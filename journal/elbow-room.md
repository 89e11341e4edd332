# Elbow room: let the cuts decide

**This entry describes an earlier version.** Since then, elbow room has been removed, in favour of a flat reserve of 10%. `bench/repack.py` went with it, and is in 387ceda. See [plain-planner.md](plain-planner.md).

**The problem.** Two targets were missed. Under 1% of `steady`'s refusals had a proof, where half should, and `overload`
landed 737 PB, where 760 was asked for.

## What the best packing would do

We expected that the refusals had some subtle cause, several cuts at once, which a linear programme would find and its
dual would prove. So we built one over trees (`python -m bench.repack steady.json`). It repacks all 1,000 promises in 1 to
6 s. At 20 refusals in hours 18 to 40, it could fit 42 to 210 TB of a request whose size was 2 to 51. In 19 of them the dual
was one plain cut, the 8 links into hel, osl, sto and waw, and in the other the 4 links into sto. On `overload` it was the
links into one site, with 130 to 440 TB to spare.

So the proofs were of the right kind, and the refusals were needless. The timetable lost 4 to 5% of a full cut to packing:
a promise that is due late sits early on one link, because that link was full later on when it was booked.

## Packing better was not enough

The *gap* is what the cut could take by its sums, less what the timetable has free. On two moments of `steady`:

| | Gap, TB | CPU |
|---|---|---|
| As booked | 82, 56 | |
| Every promise on the cut booked again, the last due first, with a price on sitting early; three passes | 45, 46 | 1.5 s |
| ... with that price 17 times as high | 41, 45 | 1.5 s |
| ... and finer stripes | 42, 45 | 3.5 s |

The typical refusal needs 7 TB. Some of the gap is hops, which no packing removes. Thirty such moves in every slot of a run
proved 1 refusal in 180. We did not try to turn the programme's solution into bookings: it counts no hops, so it would not fit.

## The choice

Stop asking the packing to be perfect. The reserve has two jobs: to leave a bottleneck room for a fault, and to leave movers
slack in each round. Only the first needs all 15 points, and it is a sum over the cut.

1. **The cuts are asked first.** If one shows that the promises and the newcomer exceed 85% by some deadline, the answer is
   no, with that proof, even if the gaps in the timetable would have held it.
2. Otherwise the search runs within 85%, as before. If it fails, it runs again with **elbow room**: up to 90% in any round.
3. A link costs more the earlier a stripe would sit on it, so less elbow room is needed.

**This is a trade, and not only a better search.** What is certain for a link in a round is now 10%, not 15%. A proof shows
that a request does not fit within 85%, while plans may go to 90%. The peers and the exact solve are held to 85%. So
the table at the end has the figures without it too, and `elbow_room = 0` brings the old guarantee back.

The first 36 hours of `steady`, lending to everyone:

| | Refusals with a proof |
|---|---|
| Elbow room of 5 points | 66% |
| ... of 8 | 99.7% |
| 5, and a price on earliness | 91% |
| ... and 15 more moves in every slot, for 60% more CPU | 96 to 100% |

We kept 5 points, since movers need the rest. Moves that set in only after a refusal without a proof gave 74% against 73%
over a whole run, and were dropped.

## Who gets it

Lent to everyone, it added little to `overload`. Room at a full cut goes to the first request that fits, and that is
mostly one with few destinations, which crosses few other full cuts. Elbow room is a loan, so we may choose who gets it.
Whole runs, accepted PB, with 5 to 19 moves in a slot. A change that should not matter moves these by 1%.

| Lent to | Seed 1 | Seed 2 | `steady`, and its proofs |
|---|---|---|---|
| nobody | 740 | | |
| everyone | 757 | 746 | 529, 73% |
| those that pass the congestion price | 747 | 738 | 531, 75% |
| ... at 1.6 and 2.5 times that price | 749, 746 | | |
| those with at most 0.04 relays for each destination, over the mean backlog | 773 | 768 | |
| the half that sends least through relays on congested links | 774 | 768 | 534, 52% |
| **the thriftiest, and fewer as the backlog grows** | **766** | **770** | **536, 66%** |

The congestion price was the obvious test, and the wrong one. With the policy off, its prices climb until they mean little, and
it then favours small copies that avoid the bottlenecks, which need no loan. Of the three that work, the last has no
constant that depends on the backbone or the traffic. It is a mild policy all the same, and small copies pay for it: under
`overload` 53% of those under 10 TB land, where 57% did.

A fixed price on earliness cost the congestion-price policy 1 to 2% (819 to 823 PB), since later room is found by detours.
It now fades as the backlog grows (834).

## What an independent check found

- Our first description said that *every* cut keeps its 15%. Trying all cuts of small backbones, 22 of 100 runs ended with one
  above 85%: the narrowest cut had hidden it. We now look behind the narrowest, which leaves 7 of 100, and the documents say
  what is certain.
- With `reserve = 0.45`, a 40% loss on all links warned three destinations. That setting now needs `elbow_room = 0`.

`--asap` gets no elbow room. Its plan is tight on all its links at once, and that is where movers need their slack.

## The result

At 2de89d7, with no promise broken by the audit or the outside referee. On-time PB, for seeds 1, 2 and 3. The minutes are for one
simulation, six at a time on virtual machines of 8 cores (AMD EPYC).

| | Before (6a138c1, seed 1) | Now | With `elbow_room = 0` (seed 1) | Target | Minutes |
|---|---|---|---|---|---|
| `steady` | 527.5 | **534.8**, 551.7, 537.2 | 527.2 | 525 | 5 |
| `overload` | 737.3 | **770.1**, 771.4, 767.5 | 747.7 | 760 | 12 to 13 |
| ... with congestion prices | 833 | **837.0**, 829.6, 840.2 | | 820 | 8 |
| `urgent` | 357.6 | **363.2**, 373.2, 367.0 | 355.6 | 350 | 2 to 3 |
| `thousand` | 924 | 926.3 | | | 16 |
| `crowd` | | all 3,200 requests, 5.6 ms at p99 | | | 1 |
| Refusals on `steady` with a proof | 0.9% | **50.3%**, 12.0%, 43.5% | 1.2% | half | |

| Landed, % of the requests; seeds 1, 2 and 3 | All | Under 10 TB | Over 50 TB | Due within 3 h | Due after 12 h |
|---|---|---|---|---|---|
| `steady` | 89, 90, 87 | 90, 92, 88 | 71, 65, 73 | 68, 68, 66 | 100 each time |
| `overload` | 30, 31, 30 | 54, 55, 53 | 10, 11, 10 | 11, 13, 14 | 44, 45, 44 |
| ... with congestion prices | 15, 16, 15 | 20, 21, 21 | 9, 9, 9 | 6, 9, 8 | 20, 20, 20 |
| `urgent` | 81, 81, 76 | | 74, 72, 69 | 73, 72, 67 | |

**Both missed targets are met only with elbow room, and the proofs only just.** A small change earlier, at b19e566, the three
seeds gave 58.6%, 8.6% and 62.5%. So seed 1 lies at about a half, and the figure does not carry over to seed 2. There the
bottleneck is a region of 14 sites behind 10 links, whose cut still had 30 to 100 TB to spare at the refusals we looked at. We
think that hops inside it use up the elbow room, and have not shown it.

**What it costs.**

- Copies due within three hours: 68% land on `steady` where 73% did, and 10.5% on `overload` where 16% did.
- Simulating `overload` takes 12 minutes, and 9 without elbow room. On a busy machine it took 17 to 20.
- Faults cost no more that we could measure. 40% off each of the 20 busiest links: no miss and no warning (b19e566, 2de89d7). `stormy` misses
  131 of 61,736 destinations, against 108 to 145 without. Its false alarms were 2 in this run, and 16 and 26 in two before it.

**The wait for a no** first grew: with 3,000 promises active its p99 went from 130 to 250 ms, a fifth of Amoeba's 1,340. Keeping each
cut's sums for the length of an answer (2d160d3) gave 171 ms, and was removed with the next step. Offers now ask no cuts and get no
elbow room, which made their search a third cheaper, their deadlines 9% later, and their destinations 8% fewer. What was left was
the long search, which found nothing there. Its failures now count for more among many promises, and p99 is 83, 84 and 109 ms in
three runs: 12 to 16 times faster than that one run of Amoeba, but [only 8 to 12 side by side](peers.md#on-the-final-code).
