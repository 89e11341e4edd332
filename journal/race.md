# One copy to 30 sites, against rclone and a swarm

**This entry describes an earlier version.** Since then, spreading and packed trees have been replaced by one rule for all backfill, which is slower for a lone copy. See [plain-planner.md](plain-planner.md).

`python -m bench.race CONTENDER one|mix MEGABYTES`: the 40-site backbone with 10 Mbit/s links, where 250 MB stands for
75 TB. The rivals are routed over all shortest paths and use no TLS. rclone pulls from the source at every destination
at once. The libtorrent swarm knows all its peers at the start; the *near* swarm is also told the map, and peers only
with the nearest. Duecast asks for the earliest promise. The limit is the smallest cut, here four links.

**Now:** 250 MB takes 1.04 to 1.11 times the limit, in 18 runs with 12 seeds on 41 separate machines
([Packed trees](#packed-trees)). The sections before that one tell how it got there, with the figures of their time.

Each figure here is **one run** with seed 1, on 32 shared cores at the load shown. rclone ran only at 15 MB, since 250 MB
would take it about 25 minutes; sizes differ, so compare the rows of equal size. Bytes are the kernel's, with headers.

| One copy | MB | Finish | × limit | Link bytes ÷ delivered | Source's ÷ size | Load |
|---|---|---|---|---|---|---|
| rclone | 15 | 91.9 s | 29.1 | 2.85 | 31.4 | 23 |
| Duecast, first fill | 15 | 7.2 s | 2.29 | 1.16 | 1.88 | 37 |
| Swarm | 60 | 29.0 s | 2.30 | 2.43 | 2.89 | 28 |
| Duecast, first fill | 60 | 25.4 s | 2.01 | 1.15 | 1.79 | 61 |
| Near swarm | 100 | 42.5 s | 2.02 | 2.34 | 2.49 | 43 |
| Duecast, first fill | 100 | 38.8 s | 1.84 | 1.16 | 1.89 | 46 |
| **Duecast, spreading** | 100 | 34.8 s | 1.65 | 1.40 | 1.50 | 45 |
| Duecast, first fill | 250 | 78.6 s | 1.49 | 1.13 | 1.39 | 33 |
| **Duecast, spreading** | 250 | 62.7 s | **1.19** | 1.39 | 1.24 | 53 |

| Ten copies at once | MB, at most | Last | Mean | Link bytes ÷ delivered | Load |
|---|---|---|---|---|---|
| rclone | 15 | 137.5 s | 79.9 s | 3.12 | 52 |
| Duecast, first fill | 15 | 14.9 s | 11.1 s | 1.27 | 63 |
| Near swarm | 40 | 50.5 s | 34.4 s | 2.29 | 32 |
| Duecast, first fill | 40 | 29.2 s | 22.7 s | 1.36 | 23 |
| **Duecast, spreading** | 40 | 29.2 s | 22.2 s | 1.52 | 39 |

The aims were 3 times sooner than rclone (it is 13 and 9 times), sooner than a swarm with fewer bytes (yes, though by
only 9 to 18% for one copy), and 1.2 times the limit. That last is just met for the large copy, and not for smaller ones:
at both 100 and 250 MB it ends 10 to 14 s after the limit, probably since the fill plans one hop in a round. The seed is a kind one, and the fill has changed since: see [From every source](#from-every-source).

## It was the fill, not the movers

We suspected the movers on a loaded machine. But the source's five links ran at 115 to 120 chunks a round, of 119, for
the first half of the copy, and the simulator with its perfect movers took as long: 1.52 times the limit. With a lax
deadline it took 4 to 5 times, which is the speed of one link. Work ahead always took the *lowest* chunks, so every link
of the source carried the same ones, and it never went through a site that the plan did not involve.

In the simulator, 200 TB, three seeds; times the limit, and then link bytes ÷ delivered:

| Fill | Due in 2.3 × the limit | Due in a day | Bytes |
|---|---|---|---|
| Lowest chunks first | 1.34, 1.56, 1.56 | 4.08, 5.10, 5.08 | 1.00 to 1.05 |
| First what only one site has | 1.34, 1.56, 1.56 | 1.57, 4.23, 2.69 | the same |
| ... then what only one neighbour has | 1.28, 1.42, 1.49 | 1.62, 2.23, 2.58 | the same |
| ... and other sites help, only away from the source | 1.26, 1.34, 1.42 | 1.42, 1.69, 2.00 | 1.11 to 1.15 |
| **... and other sites help, over any link but a thin one** | 1.07, 1.18, 1.18 | 1.35, 1.18, 1.25 | 1.27 to 1.30 |

At 75 TB the chosen fill takes 1.19 to 1.54 times the limit, and the lab's seed is the best of the three.

Spreading spends bytes and disk, so it is only for a copy to more than half of the sites, with at most 12 promises active,
through sites with twice the room that all of them need. What it sends there is set aside, so that admission cannot
promise the same space. A first version also used thin links, and the relay-crash test then failed on its byte count. In
another run we saw relays pulling 1.1 MB back over a destination's slow link, whose acknowledgements would be about
that excess. The lab's figures above predate this rule, which changes nothing where all links are equal.

## From every source

One kind seed proves little. `python -m bench.race.simulated` races ten sources in the simulator. Times the limit: the
mean, and the worst. The limit of 75 TB is 17 or 21 rounds, and a simulated chunk needs a round for each hop.

| Fill | 75 TB, soonest | ... due in a day | 300 TB, soonest | ... due in a day |
|---|---|---|---|---|
| As above | 1.49, 1.77 | 1.72, 1.94 | 1.13, 1.26 | 1.30, 1.61 |
| Work ahead starts with the yes, and is not tied to the booked routes | 1.50, 1.71 | 1.53, 1.71 | 1.14, 1.30 | 1.20, 1.50 |
| ... plainly rarest first | 1.41, 1.65 | 1.40, 1.59 | 1.14, 1.26 | 1.25, 1.51 |
| ... or what only one neighbour has, and among those the rarest | 1.39, 1.65 | 1.33, 1.47 | 1.10, 1.15 | 1.11, 1.20 |
| **... and before that, what is soon booked from the source** | 1.33, 1.47 | 1.33, 1.47 | 1.09, 1.15 | 1.11, 1.20 |

Three things were wrong. A new promise had no work ahead until the next slot; now a yes starts a replan, if at most 12
promises are active. A region's links all brought the same chunks, so that in the end one link alone had what the region
lacked. And bookings that fell due pulled chunks from the source that had left it once already, up to 30% of a round.
Plain rarest-first, the textbook answer, was the worst of the three choices on the large copy.

A real mover also need not wait a round to forward a chunk, but its orders named only what the model expected to be there.
So each link's orders now end with "anything that the neighbour has". A site that only helps has space set aside for all
of it. With real movers, on a machine that ran nothing else but that the race alone kept at a load of 17 to 32; every run:

| Seed | Limit for 250 MB | Before (`eb11cef`) | 250 MB (75 TB) | 500 MB (150 TB) | 250 MB, scattered |
|---|---|---|---|---|---|
| 1 | 52.6 s | 1.17 | **1.05** | | |
| 2 | 42.1 s | | **1.16** | | |
| 3 | 42.1 s | 1.47 | 1.25, 1.27 | **1.14** | 1.30 |
| 4 | 42.1 s | | 1.21 | | |
| 5 | 52.6 s | | **1.06** | | |
| 6 | 42.1 s | 1.45 | 1.30, 1.28 | 1.22 | 1.32 |
| 10 | 42.1 s | | 1.41 | 1.21 | 1.27 |

So **1.2 was met with three of seven seeds at 250 MB, and missed with four.** Seeds 3, 6 and 10 were picked for the
larger size as among the simulator's worst, and there it is met once and missed twice by a hair. A limit of 42.1 s means that
the source's five links and every destination's five must all be full from first to last. Links carried 1.39 times what
was delivered, as before, and the source 1.10 to 1.15 times the size (1.64 with seed 2). On the busy machine, at loads of
57 and 79, seed 6 took 1.60 and 1.83. The rivals were not raced again.

In that last run the slowest site had idle links for the first half, because its nearest neighbours had nothing that it
lacked, and then ran flat out to the end. We guessed that taking the *lowest* of "anything" made them alike, and let each
link take a scattered chunk. That is the last column: one gain, two losses, and not kept.

Simulated volume did not fall: `steady` went from 527.5 to 528.0 PB, and `overload` from 737.3 to 743.5, which is noise.

## Packed trees

**Where the time went.** The simulator cannot say, since its chunks need a round for each hop. So we wrote a model of real
movers around the real controller and picker: `python -m bench.race.modelled`. Its first draft, not fitted to them, gave 1.05, 1.19, 1.30,
1.25, 1.11, 1.35 and 1.32 for the seven seeds above, so the fault was in the orders. It was not the start, nor the last
chunks. With seed 6 the source had sent everything after 43 s, but the slowest site had been falling behind all along, to
500 chunks. A site that needs all five of its links has something to take on each only if it is far enough behind.

So we tried rules in the same model of movers, without a controller. Eleven seeds at 250 MB; times the limit:

| A link takes | Seed 6 | Worst |
|---|---|---|
| The lowest chunk that the neighbour has | 2.59 | 2.59 |
| The highest | 1.85 | 1.85 |
| Any, at random | 1.55 | 1.55 |
| What the fewest neighbours have, and of those any | 1.34 | 1.34 |
| What the fewest sites have, with perfect knowledge | 1.24 | 1.26 |
| Its share of 5 packed trees, and then the lowest | 1.11 | 2.07 |
| ... of 10 | 1.12 | 1.56 |
| **... of 20** | 1.12 | 1.12 |
| ... of 40 | 1.12 | 1.12 |
| ... of 20, and nothing else | 1.11 | 1.11 |
| ... of 20, and then the highest | 1.10 | 1.10 |

**Wrong guess: that a cleverer swarm would do.** Even perfect rarest-first misses. Edmonds' theorem says that trees can
fill the smallest cut, and they are easy to find here: three passes, in which each of 20 trees moves to the links that the
others load least, fill it exactly from all 40 sources. With links of random rates they come within 6% on average, and 9% at
worst. The last row would need a change in the movers, for 2%, and was left.

That is `planner/backfill/packing.py`. The dataset is dealt to the trees in stripes of two chunks, and each link's orders list its
stripes before any other work ahead. Movers, bookings and pacing are as they were. Two things went wrong on the way:

- **Bookings that fall due go first, and by other trees.** With stripes simply dealt in turn, a booking took from the source
  what had just left it by another link, which slowed the trees, so that more fell due. Three sources missed, by up to 1.27.
  Now a stripe goes to a tree that starts with its booked link. That is why the deal is kept from one replan to the next.
- **Thin links.** The first version packed only the links that the swarm uses, and so could plan for less than half of the
  real cut. On uneven links it took 1.40 where the swarm took 1.18. Now it uses every link into a destination.

In the model, from all 40 sources with the tightest limit; the mean, the worst, and how many are over 1.2:

| | Swarm (`89d1b8a`) | Packed (`5b6eee2`) |
|---|---|---|
| 250 MB, soonest | 1.20, 1.35, 21 | **1.09, 1.17, 0** |
| ... with a far deadline | 1.19, 1.37, 22 | 1.09, 1.14, 0 |
| ... uneven links, soonest | 1.05, 1.16, 0 | 1.04, 1.08, 0 |
| ... uneven links, far deadline | 1.07, 1.26, 2 | 1.05, 1.09, 0 |
| 100 MB, soonest | 1.41, 1.57, 39 | 1.22, 1.44, 26 |
| 15 MB, soonest | 2.41, 2.94, 40 | 2.16, 2.38, 40 |

What is left is 3 to 4 s at any size, probably for filling and emptying trees some ten hops deep. So 100 MB often misses.

**With real movers.** The race needs about 15 cores, and we had no quiet machine that large. So it ran with one core for each
site on 40 machines, and the controller on another (`python -m bench.race.apart`), at the same rates, slots and sizes. Their
packets are larger than the lab's, which spares CPU and headers; movers still pace payload to 95% of the rate. The old and the new
controller took turns, with the same movers, and the old one does much as it did in the lab. Every run, at 250 MB:

| Seed | Source | Limit | Swarm, lab | Swarm | Packed |
|---|---|---|---|---|---|
| 1 | chi | 52.6 s | 1.05 | | 1.06, 1.04 |
| 2 | lax | 42.1 s | 1.16 | | 1.06 |
| 3 | gru | 42.1 s | 1.25, 1.27 | 1.20 | 1.08, 1.07 |
| 4 | gru | 42.1 s | 1.21 | | 1.08 |
| 5 | syd | 52.6 s | 1.06 | | 1.06 |
| 6 | icn | 42.1 s | 1.30, 1.28 | 1.33, 1.30, 1.27 | 1.08, 1.08, 1.09 |
| 10 | icn | 42.1 s | 1.41 | 1.33 | 1.09, 1.11, 1.09 |
| 13 | scl | 42.1 s | | 1.24 | 1.07 |
| 22, 37, 64 | chi, nrt, jnb | 42.1 s | | | 1.08, 1.09, 1.08 |
| 58 | kix | 42.1 s | | 1.19 | 1.07 |

The last runs of seeds 1, 3 and 10 were at `0a0344d`. With seed 1, 100 MB took 1.07 and 15 MB 1.41. **On one machine with 8
cores the race is bound by CPU, and packing gains nothing:** seeds 1 and 6 took 1.59 and 1.93, and before it 1.54 and 1.91.

At `2de89d7`, on 44 machines with three controllers and an MTU of 1,500, seeds 1, 3, 6, 10, 13, 58 and 71 took 1.04, 1.08, 1.08, 1.08, 1.07,
1.07 and 1.03.

**The rivals again,** one run each, in the lab on those 8 cores, of which the swarms used 5 or 6 on average. Duecast's bytes
are from there too. Only the first column of times is a race on the same machine.

| | MB | On 8 cores | On 41 machines | Link bytes ÷ delivered | Source's ÷ size |
|---|---|---|---|---|---|
| One copy: rclone | 15 | 92.0 s | | 2.85 | 31.4 |
| ... Duecast | 15 | 6.1 s | 4.5 s | 1.39 | 1.51 |
| One copy: swarm | 250 | 99.9 s | | 2.33 | 2.21 |
| ... near swarm, seeds 1 and 6 | 250 | 99.8, 93.3 s | | 2.35, 2.20 | 2.43, 1.92 |
| ... Duecast, seeds 1 and 6 | 250 | 83.6, 81.4 s | 55.0, 46.0 s | 1.37, 1.37 | 1.40, 1.35 |
| The mix, last and mean: rclone | 15 | 141.6, 66.4 s | | 3.10 | |
| ... Duecast | 15 | 20.8, 18.0 s | 14.0, 10.6 s | 1.56 | |
| The mix: swarm | 40 | 49.4, 36.1 s | | 2.39 | |
| ... near swarm | 40 | 42.0, 32.8 s | | 2.30 | |
| ... Duecast | 40 | not on time | 29.4, 22.3 s and 29.4, 22.5 s | | |

Before packing the mix took 29.1 and 22.7 s on the 41 machines. On 8 cores, which cannot fill its links, the 40 MB mix
did not keep its earliest promises: in three runs of three, and in two of two before packing. The race then stops without a time.

**What it costs.** Only a copy that is spread and is the *only* promise is packed. One more promise, however small, brings
back the swarm: the trees would have to share links by deadline, and we did not build that. So busy backbones are planned as
before, and with seed 1 `steady` (534.8 PB, proofs for 50.3% of refusals), `overload` (770.1, with prices 837.0) and
`urgent` (363.2) did not move. While a copy is packed, orders list 22,000 fetches instead of 6,000, and a replan takes about
50 ms instead of 35. For 600 destinations among 1,000 sites that is 770,000 instead of 250,000, and 1.4 s instead of 0.9. In the
simulator, where deep trees cost a round a hop, a lone 75 TB copy is slower: 1.43 times the limit instead of 1.38. At 300 TB
both take 1.10.
