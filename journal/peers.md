# Duecast beside its peers

**This entry describes an earlier version.** Since then, Duecast and its peers are all held to 90% of a link, and elbow room and congestion prices are gone. See [plain-planner.md](plain-planner.md).

`python -m bench.compare` plays everything below, prints all the tables and draws the figure. Outcomes are cached, so
`--redo Duecast` measures Duecast again without the rest. Duecast's figures below are from 3a5bed5, when it was held to the same
85% as the peers. It now lands 535, 770 and 363 PB on seed 1, with [elbow room](elbow-room.md) that the peers lack, and 527,
748 and 356 without.

**Duecast lands the most on all four reference scenarios and all three seeds: 5 to 11% more than the strongest peer, a
strengthened DaRTree, and 22 to 24% more on `overload` with congestion prices.** It does not lead on everything: see
"Where a peer wins".

## The terms

A scenario goes in, and out comes what landed in time, the waits and the link traffic (`bench/outcome.py`). All have the
same capacity: 95% of each link as payload, 85% of that bookable, and all of it usable for work ahead.

| | Duecast | The peers |
|---|---|---|
| Data | whole chunks, the last one rounded up | a fluid |
| A hop | one round, 75 s | free |
| Start | a quarter of a round or more after the request | the start of the slot in which it arrives |
| End | a whole round before the deadline | the end of the slot in which it is due |
| Trees | its own search, limited in depth | the same search, better than DCCast's own ([trees](trees.md)), with no limit |
| Checked by | its plan checker and the simulated movers; a missed promise fails the run | a referee that adds up every link and destination in every slot; a broken promise fails the run |

## The peers, and what was done to make them strong

These are reconstructions. DCCast's paper was at hand. For the others there were only the abstracts and summaries of
their steps. Variants were compared on seed 4, which is not reported below.

- **Amoeba**: a linear programme over ten paths, both rescheduling steps, a second solve for the fewest byte-hops, and
  work ahead. Its victims are chosen by the solver's prices, 20 at a time (30 landed 1 to 4% more than 10, and doubled
  the wait; the speed comparison uses 10). Solving only for byte-hops landed 2 to 4% less than the paper's two solves.
- **DCCast** promises nothing, so it keeps no reserve. It abandons a copy once that is late.
- **DDCCast** avoids links that cannot carry the whole copy.
- **DaRTree** splits a copy over 8 trees, and up to 32 if need be. It works ahead on idle capacity, and reroutes every
  copy each half hour. That lands 3 to 18% more than up to three trees that never move. On 1,000 sites it has 4 trees
  and reroutes every three hours, to finish in a quarter of an hour; by the smaller cases that costs it 1 to 5%. It
  answers requests one at a time, where the paper rounds a programme over each batch.

## Results

On-time destination-petabytes. The number after the name is the seed.

| On time, PB | Offered | Duecast | Duecast with prices | DaRTree | DDCCast | DCCast | Amoeba |
| --- | --- | --- | --- | --- | --- | --- | --- |
| steady/1 | 661 | 529 |  | 500 | 424 | 336 | 158 |
| steady/2 | 666 | 544 |  | 513 | 431 | 342 |  |
| steady/3 | 688 | 533 |  | 504 | 430 | 342 |  |
| overload/1 | 6,909 | 750 | 839 | 683 | 449 | 171 |  |
| overload/2 | 6,719 | 735 | 834 | 673 | 446 | 156 |  |
| overload/3 | 6,719 | 753 | 840 | 691 | 453 | 172 |  |
| urgent/1 | 531 | 359 |  | 327 | 180 | 75.9 | 70.2 |
| urgent/2 | 536 | 362 |  | 325 | 180 | 94.8 | 73.9 |
| urgent/3 | 563 | 360 |  | 333 | 186 | 83.2 | 75.3 |
| thousand/1 | 929 | 924 |  | 859 | 685 | 535 |  |
| thousand/2 | 902 | 900 |  | 851 | 689 | 531 |  |
| thousand/3 | 919 | 915 |  | 867 | 687 | 536 |  |

Amoeba needs 38 minutes for `steady`, and 14 to 28 for six hours of `overload`. So here are the same first hours for all
(name/seed/hours). The backbone starts empty, so several can land everything.

| On time, PB | Offered | Duecast | DaRTree | DDCCast | DCCast | Amoeba |
| --- | --- | --- | --- | --- | --- | --- |
| steady/1/6 | 65.0 | 65.0 | 65.0 | 64.2 | 51.1 | 37.9 |
| steady/2/6 | 69.7 | 69.7 | 69.7 | 61.5 | 51.5 | 39.4 |
| steady/3/6 | 85.4 | 85.4 | 76.3 | 70.2 | 57.3 | 39.4 |
| overload/1/6 | 752 | 188 | 134 | 92.8 | 66.5 | 46.3 |
| overload/2/6 | 711 | 177 | 126 | 89.9 | 67.2 | 39.1 |
| overload/3/6 | 794 | 181 | 117 | 89.4 | 66.0 | 42.8 |
| thousand/1/1 | 48.0 | 48.0 | 48.0 | 48.0 | 45.6 | 39.3 |
| thousand/2/1 | 45.2 | 45.2 | 45.2 | 40.2 | 41.2 | 38.9 |
| thousand/3/1 | 40.3 | 40.3 | 40.3 | 34.6 | 39.7 | 34.9 |

The share of requests that landed, by size and by deadline. The waits are from a busy machine; see "Speed" instead.

|  |  | On time, PB | Landed, % of all | under 10 TB | over 50 TB | due within 3 h | due after 12 h | Link TB per TB on time | Wait at p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| steady/1 | Duecast | 529 | 89.8 | 91.5 | 67.9 | 72.9 | 100.0 | 1.23 | 54.8 |
| steady/1 | DaRTree | 500 | 86.9 | 88.7 | 51.9 | 78.6 | 91.7 | 1.18 | 2.29 |
| steady/1 | DDCCast | 424 | 91.1 | 96.1 | 16.0 | 86.1 | 97.8 | 1.19 | 0.52 |
| steady/1 | DCCast | 336 | 60.0 | 61.3 | 40.6 | 6.50 | 99.9 | 1.29 | 0.47 |
| steady/1 | Amoeba | 158 | 39.1 | 41.6 | 10.4 | 20.0 | 67.5 | 2.72 | 1,003 |
| overload/1 | Duecast | 750 | 31.7 | 57.5 | 9.72 | 15.0 | 45.6 | 1.14 | 186 |
| overload/1 | Duecast with prices | 839 | 18.1 | 26.9 | 8.20 | 7.10 | 24.1 | 1.02 | 214 |
| overload/1 | DaRTree | 683 | 37.7 | 69.5 | 5.01 | 12.0 | 47.6 | 1.12 | 2.79 |
| overload/1 | DDCCast | 449 | 37.3 | 80.1 | 2.36 | 36.8 | 42.3 | 1.12 | 0.37 |
| overload/1 | DCCast | 171 | 9.61 | 16.7 | 1.89 | 0.39 | 16.8 | 2.49 | 0.30 |
| urgent/1 | Duecast | 359 | 81.7 |  | 73.6 | 74.6 |  | 1.42 | 287 |
| urgent/1 | DaRTree | 327 | 76.8 |  | 67.8 | 72.1 |  | 1.29 | 3.66 |
| urgent/1 | DDCCast | 180 | 55.7 |  | 32.2 | 47.2 |  | 1.21 | 0.22 |
| urgent/1 | DCCast | 75.9 | 28.3 |  | 13.3 | 18.8 |  | 3.20 | 0.30 |
| urgent/1 | Amoeba | 70.2 | 34.7 |  | 17.8 | 26.1 |  | 2.80 | 765 |
| thousand/1 | Duecast | 924 | 100.0 | 100 | 98.2 | 99.9 | 100 | 2.76 | 61.8 |
| thousand/1 | DaRTree | 859 | 95.6 | 95.9 | 85.3 | 93.6 | 96.5 | 2.68 | 154 |
| thousand/1 | DDCCast | 685 | 96.9 | 99.8 | 24.5 | 95.8 | 98.3 | 2.99 | 52.5 |
| thousand/1 | DCCast | 535 | 67.6 | 69.3 | 46.0 | 13.8 | 99.8 | 3.22 | 56.0 |

One day of `overload`'s copies, at 0.5 to 19 times capacity. Amoeba was too slow above 2.

![Volume, acceptance, link traffic and waits against offered load](peers.png)

Published backbones, with half a day of `steady`'s copies at 1.5 times their capacity:

| On time, PB | Offered | Duecast | DaRTree | DDCCast | DCCast | Amoeba |
| --- | --- | --- | --- | --- | --- | --- |
| topohub/sndlib/geant | 66.6 | 48.3 | 33.8 | 36.6 | 35.6 | 24.4 |
| topohub/sndlib/janos-us | 79.3 | 48.8 | 35.6 | 37.4 | 32.5 | 18.4 |
| topohub/sndlib/germany50 | 129 | 84.5 | 59.7 | 58.4 | 49.5 | 30.4 |

Runs of a day or less flatter Duecast: it fills the hours after the last arrival, which steady rates cannot do. The
three-day scenarios are the fairer measure.

## Where a peer wins

- **Small and urgent copies under overload.** DDCCast lands 37% of those due within three hours on `overload`, and
  Duecast 15%; on `steady`, 86% against 73%. DDCCast fails to fit most large copies, which leaves room for the others.
  Duecast says yes to whatever fits. `urgent_share` is the policy for an operator who minds.
- **Congestion prices buy volume with acceptance:** 12% more volume, and 18% of requests instead of 32%.
- **Deadlines of one or two slots,** as in DDCCast's set-up below. Free hops and no closing round let DDCCast land 99%
  of requests where Duecast lands 89%, for about the same volume.
- **Link traffic.** Duecast uses 2 to 10% more for each TB landed than DaRTree.
- **Waits.** On 40 sites the tree peers answer in a few milliseconds at most. They move nothing, and offer nothing.

## Do the rebuilt peers reproduce their papers?

On Google's 12-site backbone, for 500 slots. DCCast's traffic is as in its paper. DDCCast's is recalled: deadlines
average ten slots, and sizes an eighth of what a link carries by then. Names are ddccast/destinations/arrivals per slot.

| On time, PB | Offered | Duecast | DaRTree | DDCCast | DCCast | Amoeba | Amoeba without rescheduling |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ddccast/1/2 | 3.89 | 3.84 | 3.89 | 3.89 | 3.88 | 3.89 |  |
| ddccast/3/2 | 12.6 | 12.4 | 12.6 | 12.4 | 12.1 | 12.2 |  |
| ddccast/5/2 | 19.9 | 19.7 | 19.7 | 19.7 | 18.8 | 14.6 |  |
| ddccast/1/8 | 15.4 | 14.8 | 14.6 | 14.6 | 13.7 | 15.0 | 14.2 |
| ddccast/1/15 | 28.2 | 21.2 | 20.9 | 20.6 | 17.7 | 21.1 | 19.5 |

| Claim | Here | |
|---|---|---|
| DCCast: up to 50% less traffic than unicast, at 6 copies | 51% less than shortest paths; 32% at 3; 3% more at 1 | yes |
| DDCCast: up to 45% less traffic, and 25% more admitted, than unicast | against Amoeba at 5 destinations: 47% less for each TB, 35% more | yes |
| Amoeba: rescheduling admits 7 to 12% more | 6 to 8% more volume, 15 to 31% more requests; on DDCCast's set-up, since Amoeba's was not at hand | roughly |
| Amoeba: answers in under 1.5 s on average on 40 sites | 0.1 to 0.2 s at the median, and 1.3 s at p99, in the runs below | faster |
| DaRTree: up to 1.7 times the throughput, with reconfigurable optics | on a fixed network, 0.9 to 1.85 times DDCCast's | not comparable |

## Speed

`python -m bench.speed`, on a quiet 32-core machine: the range of three runs, and one run of Amoeba and of HiGHS.

| With about 3,000 active | First whole version, 2f4fa21 | d90ccfc | ba90219 | Peer | Median against the target |
|---|---|---|---|---|---|
| Answer at p99, ms: the end of `crowd`, all accepted | 5.9 to 9.1 | 3.5 to 7.1 | 3.7 to 5.1 | Amoeba 301 | 60 times faster (10) |
| ... then 300 of `overload`'s, two thirds refused, with offers | 284 to 397 | 130 to 148 | 115 to 158 | Amoeba 1,304 | 10.3 times (10); the worst run 8.3 |
| Replan, s, the slowest of four | 0.46 to 0.57 | 0.43 to 0.72 | 0.26 to 0.32 | HiGHS, stopped at 300 | 1,000 times (50) |

| `tenfold` against `crowd`, all accepted | `crowd` | `tenfold` | Growth | Target |
|---|---|---|---|---|
| Replan, s, the median of four | 0.23 to 0.27 | 1.92 to 2.09 | 7.7 | 12 |
| Memory, MiB | 253 | 619 | 2.4 | 12, and under 4 GiB |
| Answer at p99, ms | 3.5 to 5.9 | 3.2 to 3.7 | 0.7 | 2 |

At d90ccfc that last growth was 7 (47 ms against 6.4). The planner was not the cause: every heartbeat rebuilt each site's
whole orders, and the answer that came next paid for it. Since 738d533 a busy site hears of distant promises in batches.

The exact solve is a floor. The real programme has a copy of the backbone for each of 1,200 rounds, and would not fit in
memory. This one merges them all into a single round, has 5 million columns, and still does not finish in a slot.
Amoeba cannot hold 2,000 of `crowd`'s copies: it refuses from about 1,400 on, so its timetable is the smaller one.
How many refusals an exact solve could have fitted (0.6%) is in [making room](making-room.md).

### On the final code

At 2de89d7, on a virtual machine of 8 cores (AMD EPYC) that ran nothing else. Every run is listed.

| With about 3,000 active | Duecast | Peer, in the same runs | Times faster (target) |
|---|---|---|---|
| Answer at p99, ms, all accepted | 4.8, 9.6, 5.4; alone 4.9, 4.3 | Amoeba 197, 263, 223 | 41, 27, 41 (10) |
| ... with refusals and offers | 107, 133, 101; alone 101, 91 | Amoeba 955, 1,074, 1,256 | **8.9, 8.1,** 12.5 (10): **missed** |
| Replan, s, the slowest of four | 0.38; alone 0.42, 0.41 | HiGHS, stopped at 308 | over 700 (50) |

| | `crowd` | `tenfold` | Growth (target) |
|---|---|---|---|
| Replan, s, the median of four | 0.38, 0.41, 0.40 | 3.04, 2.61, 2.33 | 8.0, 6.4, 5.8 (12) |
| Memory, MiB | 246 to 247 | 621 | 2.5 (12) |
| Answer at p99, ms | 7.0, 8.1, 6.4 | 5.6, 3.6, 4.4 | 0.8, 0.4, 0.7 (2) |

The 12 to 16 times in [elbow-room.md](elbow-room.md) rested on one run of Amoeba, made at another time. Side by side it does not hold.
