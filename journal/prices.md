# What a link costs

**This entry describes an earlier version.** Since then, prices are no longer learned, and moving stripes and congestion prices have been removed. See [plain-planner.md](plain-planner.md).

**The problem.** A stripe takes the cheapest tree, so the prices decide the plan. The first version priced a link at
one over what it has free in the request's window. It landed 521 PB on `steady` and 725 on `overload`, against targets
of 525 and 760.

**Where the capacity went.** We measured before we tuned.

- In `steady` one cut decides everything: the 8 links into hel, osl, sto and waw, later also the 11 into the American
  west. From the sixth hour on, 99% of what crossed the first was a chunk that had to cross it, crossing once. So no
  better tree could add more than 1% there. Only choosing between requests could, and that is a policy.
- In `overload` the links were 94% busy, but only 79% of their capacity went into destinations. The other 15% went
  into relays, on detours around full links, where every link is scarce.

**All figures below are single runs on seed 1, and a change that should not matter moves them by 1%** (2% on `urgent`),
since one large request accepted or refused changes all that follows. We chose formulas that were good everywhere, not
the best of each column. *Backlog* is the share of a link that is booked over the time that most promises have left.

Accepted PB in the first 36 hours of `overload`, without making room:

| A link's price | PB |
|---|---|
| e^(2 backlog) / free | 436 |
| e^(6 backlog) / free | 432 |
| e^(2 backlog) / √free | 441 |
| e^(3 backlog), with no regard to what is free | 441 |
| (1 + 3 × a worth that climbs while the backlog is high) / √free | 445 |

Flatter prices win under overload. On `steady` and `urgent`, where most links are idle and a detour is free, steep ones
do: 528.5 against 525.3 on `steady`, and 359 against 353 on `urgent`. So the power of `free` is now one less the mean
backlog, which has no constant to tune. With it, and the shorter search of [effort.md](effort.md), the three gave 444,
528 and 357.

**Wrong guesses.**

- That a learned price from how *busy* a link has been would help. It gave 521.9 against 520.9 on `steady` and 332
  against 336 on a day of `overload`: with work ahead nearly every link is busy, scarce or not.
- That the details of the learned worth would matter for trees. Four quite different settings gave 441 to 448.

## Moving stripes

In each slot a few promises are routed again at today's prices, and keep the new plan if it is cheaper.

| Promises in each slot | `overload`, 36 h | `urgent`, seed 2 | `steady` |
|---|---|---|---|
| none | 444 to 447 | 370 | 520.9 |
| 3 to 5 | 450 to 455 | 364 | |
| 8 to 10 | 453 | | 520.4 |

It pays only when the whole backbone is congested, and five moves cost a third more CPU. So their number is ten times
the square of the mean backlog: about five under overload, and none on the others. Those that send most through relays
go first.

Moving the *largest* plans first, with a longer search (39a9697), looked better: 456 and 432 PB in 36 hours of seeds 1
and 2, against 454 and 427. Whole runs:

| Moved first | Seed 1 | Seed 2 | Seed 3 | Urgent copies landed, seed 1 | CPU |
|---|---|---|---|---|---|
| **most through relays** | 750, and 737 at 6a138c1 | 735 | 753 | 15 to 16% | 9 to 11 min |
| largest, with a longer search | 748 | 741 | 760 | 10% | 11 min, with a leaner fill |

We went back to the first, for its time and its urgent copies, believing the volume to be the same. The later 737 says
that the noise is nearer 2% than 1%, and that the second may well be 1% ahead. We have not shown that the drop from 750
is only noise: the fill was rewritten in between, and learned to spread a lone copy.

Steep prices for the moves alone, and a search of 10 trees instead of 16, changed
nothing that could be told from noise.

**`overload` stayed at 737 to 750 PB, short of the 760 that was asked for.** The links into the worst-connected sites carry
97 to 99% necessary traffic, so what was left to gain was in the choice of requests: see [elbow-room.md](elbow-room.md).

Plans now take their turn by *regret*: what they pay, less the least that their destinations could cost, times the time
since their last turn. All their chunks are routed again, not only the largest group. Accepted PB in 36 hours:

| Moves in a slot | Seed 1 | Seed 2 |
|---|---|---|
| about 5, most through relays first | 446.9 | 424.9 |
| about 28, the same | 454.9 | 434.2 |
| about 19, by regret | 456.4 | 437.0 |
| ... and all their chunks | 459.5 | 438.4 |

**The wrong guess was that this 3% would last.** Over the whole 72 hours, with no elbow room, it landed 739.7 PB. Tighter
packing lets the backlog grow once, and then the full cuts set the pace as before. Half of a run is a poor measure of the
whole, and the tables above share that flaw. We kept about nine moves in a slot, for the later room that they find.

## Congestion prices, as a policy

With `congestion_prices = true` a request is refused if the worth of the link-bytes in its plan is more than its size
times its destinations. Accepted PB:

| A link's worth | `overload` | `steady` |
|---|---|---|
| no policy | 725 (whole), 444 (36 h) | 528 |
| climbs from almost nothing while the backlog is over 0.4 | 687 (whole) | 539.7 |
| ... over 0.7 | 776 (whole) | 531.9 |
| ... over 0.55, five times as slowly | 731 (whole) | 528.7 |
| 0.75 at a backlog of 0.45, and climbs above 0.85 | 469 (36 h) | |
| **0.75 at a backlog of 0.3, and climbs above 0.8** | **484 (36 h)** | **536.7** |
| 0.8 at a backlog of 0.25, and climbs above 0.75 | 475 (36 h) | |

We expected a pure feedback loop to find the right prices by itself. It was too slow at first, so the first day filled
with poor copies, and with a low target it then priced links out of use. What worked was to start from what the price
must be when every link is scarce, a little under one, and let feedback only add to it.

The policy has a cost that volume hides: under overload the share of copies under 10 TB that land falls from 57% to
26%, and of those due within three hours from 15% to 8%. That is why it is off by default.

## A share for urgent copies

With `urgent_share = 0.2`, a copy that is not due within three hours may not book the last fifth of any link's next three
hours. On `steady` (6a138c1) the share of urgent copies accepted rose from 73% to 91%, and the volume did not move: 527.9
against 527.5 PB. The full cut carries the same bytes either way; the policy only changes whose they are.
