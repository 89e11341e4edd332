# A plain planner: what each mechanism was worth

**The problem.** The planner had grown a mechanism for each target that it was once given, and three things were wrong.

- **One caller could cost another a yes.** Long searches came out of shared rations. Three impossible quotes from a viewer
  used them up, and the next tenant's request, which fitted, was refused.
- **A proof meant less than it said.** It was taken against 85% of a link, while favoured requests were lent room up to 90%.
  Of 514 proved refusals on `steady`, an independent check found a plan for 221 within that 90%.
- **Answers depended on what a process remembered:** rations, learned prices, and a ranking of the last hundred requests.
  Searches could not move to [other processes](planning-workers.md) and still give the same answer.

## Switching each mechanism off

Whole runs of the old code (31509b7) with a flat reserve of 10%, in on-time PB. The three reference workloads last three
days. The others are half a day on published backbones that nothing was tuned on (`bench/workloads.py`). One large request
accepted or refused changes all that follows, so **a difference under 1% is noise** unless every seed shows it.

| | `steady`, seeds 1, 2 | `overload`, 1, 2 | `urgent`, 1, 2, 3 | GÉANT | Germany50 | COST266 | |
|---|---|---|---|---|---|---|---|
| Everything on | 529, 546 | 754, 745 | 364, 374, 365 | 49.5 | 86.3 | 56.3 | |
| No negotiation | 529, 546 | 754, 745 | 364, 374, 365 | 49.5 | 86.3 | 56.3 | deleted |
| ... and no rerouting of other promises | 528, 546 | 752, 749 | 359, 364, 356 | 49.4 | 86.2 | 55.5 | kept |
| ... and no second attempts either | 529, 544 | 757, 744 | 331, 336, 345 | 49.4 | 86.3 | 55.5 | kept |
| No rations: a long search for everyone | 529, 546 | 753, 753 | 364, 374, 365 | 49.4 | 86.7 | 56.4 | replaced |
| No repacking | 528, 546 | 744, 737 | 361, 374, 369 | 48.9 | 85.7 | 56.1 | deleted |
| ... and no prices on backlog | 525, 540 | 738, 738 | 360, 364, 365 | 49.0 | 84.5 | 54.7 | kept, without learning |
| No price on booking early | 526, 546 | 758, 746 | 359, 374, 361 | 48.7 | 87.1 | 56.0 | kept |
| No spreading or packed trees | 528, 543 | 755, 749 | 358, 374, 366 | 49.4 | 86.4 | 55.6 | replaced |
| *With* elbow room, the old default | 535, 552 | 770, 771 | 363, 373, 367 | 48.5 | 86.6 | 55.4 | deleted |
| *With* congestion prices | 539, 560 | 836, 827 | 367, 370, 373 | 49.5 | 78.2 | 53.0 | deleted |

Negotiation, elbow room and the rations went in 7f84ec0, spreading and packing in b1f87fa, and repacking and congestion prices
in 0130d6e. The commit before each still has them.

**Elbow room** added 2 to 3% on `overload`. It did so by choosing between requests, which was a policy that nobody had opted
into. Now there is one rule: *no request may book a link beyond 90% in any round.*

**Congestion prices** add 11% on the workload that they were tuned on, and lose 6 and 9% on two that they were not. They also
nearly halve the number of requests that are accepted under overload. Without their learned part they did worse: 8 to 9% more on
`overload`, and 6 to 11% less on `urgent`. A setting whose sign an operator cannot predict is no use.

**Repacking** is worth about 1% under overload, for a quarter more CPU. [urgent-share.md](urgent-share.md) says why it went.

**The price on booking early** was the closest call. It gained in seven of nine paired runs of `urgent`, 0.8% on average.

**Negotiation** changed nothing at all on these backbones. It did matter on 4 to 7 sites with deadlines of a few slots, and
that is a real loss. Of 400 refusals there (`python -m bench.refusals --cases 400`), an exact solve that may rearrange
every promise could have fitted 0.2% before, and 37% now. The planner accepts 10.2 requests by that point, where it accepted 11.4.
With the other bookings left as they are, only 0.8% could have fitted. Those refusals say `no_plan_found`, which is true.

## One budget for each search

A search gets a `Budget` of work, counted in links looked at, and shares it with nobody. Its first 16 trees are free, so that
a large backbone gets the same basic search as a small one. The rest pays for more trees, for starting again, and for rerouting.
A worker can also cut it off at a deadline.

The rations had a point, though. Under overload a long search buys no volume, costs 60 to 85% more CPU, and lets huge requests sweep
up the leftovers, so that 47% of small copies land instead of 53%. We needed the same effect from the state alone. The budget
is therefore scaled by a power of the backbone's *headroom*, which is one less the mean share of a link that is booked.

| Budget | `urgent`, seeds 1, 2, 3 | `overload`, 1, 2 | Copies under 10 TB that land there |
|---|---|---|---|
| None | 327, 337, 344 | 751, 738 | 53% |
| Headroom to the 8th | 342, 360, 354 | 751, 745 | 53% |
| **... to the 4th** | 354, 362, 367 | 755, 751 | 52, 55% |
| ... cubed | 357, 365, 363 | 750, 746 | 50% |
| ... squared | 356, 369, 367 | 748, 744 | 49, 48% |
| Always in full | 362, 372, 369 | not finished | |

The first two rows and the last are from an earlier state of the code, where the 4th power gave 354, 365, 360 and 750, 737.
The power is a tuned constant, and we found no way to derive it.

Prices are now computed from the timetable for each search. The learned pressure was no loss, and of five formulas for a link's
scarcity none could be told from the others by much more than 1%. We kept the simplest that levels off. The two that do not were
about 1% behind on `overload`.

## What a no says

The search now runs first, and a cut is asked only if it fails, so a proof can never overrule a plan. The proof counts the
same 90% that plans may use. None is given across a link on which a repair is using the reserve: the old code gave one there,
although its sums no longer held. The audit reads the reserve from the history, and the independent check's own figure went from 85
to 90%, which makes both stricter.

| Refusals, seeds 1, 2 and 3 | `does_not_fit` | `no_plan_found` | Its share |
|---|---|---|---|
| `steady` | 11, 10, 8 | 1,018, 922, 1,228 | 99% |
| `overload` | 196, 496, 187 | 6,098, 5,770, 6,198 | 92 to 97% |
| `urgent` | 21, 22, 21 | 88, 97, 117 | 81 to 85% |

So most of the time a no on a full backbone is `no_plan_found`. That is the honest name: a timetable loses 4 to 5% of a full cut to
[gaps](elbow-room.md#what-the-best-packing-would-do), so a perfect packing would often have fitted one more request.
The refusal still names the cut that is full as things are booked.

## A lone copy

Spreading and packing applied only to a copy to most sites on a quiet backbone. One rule for all backfill replaced them: *a link
with a choice takes the rarest chunks first, and a link that is still idle may pass on whatever arrives.* Finish times, as
multiples of what the smallest cut allows, with six sources in the simulator (`python -m bench.race.simulated 250 6`):

| A link takes | 75 TB, soonest | ... due in a day | 300 TB, soonest | ... due in a day |
|---|---|---|---|---|
| The lowest chunks | 1.67 | 4.95 | 1.29 | 4.73 |
| First what only one site has | 1.64 | 3.79 | 1.22 | 3.49 |
| **... then what only one neighbour has** | 1.55 | 2.87 | 1.16 | 2.59 |
| Spreading and packing | 1.44 | 1.39 | 1.10 | 1.11 |

With ten sources the soonest copy takes 1.50 and 1.25 times the limit, against 1.43 and 1.10, and links carry 1.09 times what is delivered
instead of 1.29. In the model of real movers (`python -m bench.race.modelled`, 40 sources) it takes 1.37 times, against 1.09. **A copy that is due in a
day is now much slower than it was,** 2.5 times the limit against 1.09, since no site outside its plan helps. It is not urgent, and `--asap` is there for
one that is. The race was not run again with real movers.

## A no on 1,000 sites

Every search began by adding up what each link has free in its window: with far deadlines, 16 million cells. The timetable
now keeps the sum, the smallest and the largest gap of each 32 rounds, and works them out again only after a change. Offers use
half as many stripes, one attempt and no local search. `python -m bench.full_links`, three runs of each, in turn, on a machine
that ran nothing else:

| | Accepted, of 900 | A yes, median | A no with its offer, median | ... worst |
|---|---|---|---|---|
| 387ceda | 681, for 1,236 PB | 124 to 136 ms | 389 to 424 ms | 863 to 1,002 ms |
| 49a10b4 | 745, for 1,300 PB | 45 to 54 ms | 222 to 246 ms | 468 to 526 ms |

We expected more from the summaries. Our first prices scanned the timetable twice more for each search, which took back the
whole gain, until they were read from running totals. More than half of what is left is Steiner trees, at 2 to 5 ms each.

## The result

At a159f2d with the defaults, for seeds 1, 2 and 3. The referee and the audit pass every run, and no destination was late.
The peers are held to the same 90%, and were played on seed 1.

| | On time, PB | Target | DaRTree | DDCCast | Landed, % of all | Under 10 TB | Over 50 TB | Due within 3 h | Due after 12 h |
|---|---|---|---|---|---|---|---|---|---|
| `steady` | **533**, 549, 535 | 520 | 498 | 428 | 89, 90, 86 | 90, 91, 88 | 70, 69, 75 | 69, 68, 68 | 100 each time |
| `overload` | **754**, 743, 743 | 740 | 688 | 460 | 30, 30, 29 | 54, 53, 50 | 10, 11, 11 | 16, 14, 13 | 43, 42, 41 |
| `urgent` | **359**, 370, 365 | 352 | 330 | 187 | 82, 80, 77 | | 74, 71, 68 | 74, 71, 68 | |

DCCast landed 336, 171 and 76 PB, and Amoeba 75 on `urgent`; it was not played again on the other two. The margin on `overload` is about
the size of the noise: a few commits earlier the three seeds gave 752, 742 and 748.

**CPU.** Simulating `urgent` takes 94 s of CPU at 49a10b4 (92 to 101), and 114 s with the first version, 2f4fa21 (99 to 123):
three runs of each, in turn, on a machine that ran nothing else. The ranges just overlap.

**Faults.** These runs are of 0130d6e, or within a few commits of it.

- Taking 40% from each of the 20 busiest links at `steady`'s peak: no miss and no warning. With `reserve = 0.45`, the same for all links at once.
- `stormy`, seeds 1, 2 and 3: 144, 772 and 137 destinations missed, with 16, 8 and 8 false alarms. The old code had 131, 1,227 and 94, with
  2, 7 and 11. The referee and the audit pass all three. On seed 2, 717 of the misses follow from one site
  that came back with an empty disk. At a159f2d seed 1 missed the same number.
- 6,000 seeded trials passed at 49a10b4, and again at fbdef88. Between the two, other seeds found an offer that
  did not hold: it left the next round of the links alone, but not that of a site's time.
- The 76 tests of whole clusters with real processes, the three failures among them, passed at 413ab0c.
- `crowd` and `tenfold` accept every request, and `thousand` lands 925 PB.

**A gap that the flat reserve widens.** A mover reports an undeclared loss only below 85% of a link's rate. Bookings used to
pass 85% rarely, and now reach 90% on every full link. So a silent loss of 10 to 15% on such a link can make a copy late, with
a warning that names no failure. Raising the threshold needs runs on real wires, to see whether it reports noise, which we [made later](mover-measuring.md#the-threshold-follows-the-reserve).
