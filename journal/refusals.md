# Proving a no

**The target:** half of the refusals on `steady` carry a proof. **The first planner reached 8 of 939.** This is how we
found out why. What we then did about it is in [elbow-room.md](elbow-room.md).

**The proof** is a cut: a set of sites, and a time by which more must enter it than its links can be booked for. What
must enter is the newcomer, and for each earlier promise that is due by then, the chunks that no site inside holds. No
rearrangement changes that sum. We find cuts by a maximum flow to each destination over what is free, and try every
deadline as the time. `duecast audit` recomputes each proof from the history.

**The first guess was waste:** that chunks cross the full cut twice, or only pass through. They do not. Of 3,822 TB booked
into hel, osl, sto and waw at hour 25, 3,810 had to cross.

**The real reason is that most of these refusals are not provable, because they are not necessary.** Call the *gap*
what the cut could still take if all promises were packed as tightly as their deadlines allow. In the first 42 hours
(at 3a5bed5, with a script that was last in 8572d28):

| | Accepted PB | Refusals | With a full cut | Gap in TB, p10 / p50 / p90 | Their size in TB | Proved |
|---|---|---|---|---|---|---|
| As it is | 347.1 | 445 | 227 | 67 / 96 / 153 | 3 / 7 / 40 | 3 |
| Pushing the 8 earliest-booked promises later in every slot | 346.5 | 478 | 263 | 58 / 75 / 114 | 3 / 6 / 33 | 3 |

The cut's links are booked solid for the next six hours, but about 100 TB of that belongs to promises that are due later
and sit early on one link while another has room later. The typical refusal needs 7 TB. The other half have no full cut
at all: there is room, but only in the next round or two, which a newcomer several hops away cannot reach.

**What we tried.**

1. Lifting up to 12 promises out of the way for each refusal: 8 proofs instead of 9, and 2 PB less.
2. Routing the worst offenders again in every slot, above. It closed a fifth of the gap, and proved nothing more.
3. Negotiation ([making-room.md](making-room.md)), which leaves 0.3% of needless refusals on small backbones. It is far
   too slow for windows of hours on 40 sites.

**Why we stopped there.** Closing the gap would add 100 TB to the cut's backlog once, about 1 PB in 529. The cut runs full all
the time, so each request let in takes the place of a later one. The gain would be in fairness to urgent copies and in
better explanations, not in volume. Even with no gap, we estimate that the hops inside the cut leave one or two rounds of
its capacity, 6 to 12 TB, that a cut which ignores time cannot rule out, and that is more than most refusals need.

**We thought that it would take** a linear programme whose dual is a proof in the time-expanded network. That was wrong:
when we built the programme, its dual was the same single cut.
