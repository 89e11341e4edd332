# Making room: what to do before saying no

**This entry describes an earlier version.** Since then, negotiation has been removed, and only the rerouting remains. See [plain-planner.md](plain-planner.md).

The target: of 1,000 refusals on small congested backbones, at most 2% could have been fitted by an exact solve.

## The measure

`python -m bench.refusals`. A case is a ring of 4 to 7 sites with chords and some slow links, and the default settings.
Copies to 1 to 4 destinations, due in 6 to 24 rounds, are put to the planner until it refuses. A refusal counts only if
the copy would fit on the empty backbone, so that impossible requests do not flatter the figure. The oracle
(`bench/oracle.py`) is the whole time-expanded network as one linear programme, with the same rounds, reserve and one
hop in a round. It may split chunks and code them together, so it fits whatever any planner could, and the figure can
only be too high.

It is asked twice. With the other promises' bookings *fixed*, the first planner missed 2.0%: finding routes was not the
problem. With them *freely rearranged* it missed **37%**, and 21% had a quarter of the copy's size to spare. The worst
were urgent newcomers (52% of those due within 9 rounds) on a busy timetable (46% with more than ten promises).

## What was tried

| Before refusing | Refusals that could fit | Cases |
|---|---|---|
| Lift out up to 12 promises that are in the way, book the newcomer, put them back | 37% | 400 |
| Lift them whole, double the toll on the links in the way, book again by deadline; 10 tries | 35% | 150 |
| ... with the one that failed going first | 32% | 150 |
| ... 30 tries | 27% | 150 |
| ... and trees of any depth | 25% | 150 |
| Lift, then negotiate chunk by chunk over links and rounds; first prices | 4 to 6% | 100 |
| **... with prices that rise with the share overbooked, and rents that fall again** | **0.3%** | 1,000 |
| ... the finished planner (3a5bed5), on fresh seeds 10000 to 10999 | **0.6%** | 1,000 |

With the other bookings fixed, the last two rows miss none. At 67fc82e and 2de89d7 the fresh seeds gave 0.4%, with no elbow room, since the
exact solve has none.

**The wrong guess was that better link prices would do.** Every variant of "lift, and book again" throws away all that
it has placed when one promise fails, and prices a link the same in every round. In a full timetable the room that is
left is a few rounds on a few links, and reaching it takes a chain of moves.

Negotiation (`planner/admission/bidding.py`) is PathFinder, the method that routes wires in FPGAs. The newcomer is booked at once,
overbooking if it must. Each chunk on an overbooked link and round then looks for a cheaper tree in the time-expanded
network, and the rent of whatever stays overbooked rises, until nothing is or the work runs out. Nothing is thrown
away, and chains of moves come about by themselves. The result goes through the checker like any other plan.

Its constants were chosen on the 32 hardest cases that fit, from seeds 5000 to 5199. Counting those still unsolved after
20 million steps, and after 60 million:

| | 20 million | 60 million |
|---|---|---|
| Base: rents rise 10% in a pass; a full cell costs 1.2 times, and more the further it is overbooked | 5 | 2 |
| No dearer for being further overbooked | 9 | 3 |
| Rents rise 3%, or 30% | 11, 5 | 3, 1 |
| Destinations always join nearest first, instead of nearest and farthest in turn | 9 | 5 |
| Also move a tenth of the chunks that are in nobody's way | 8 | 3 |
| Rents of cells with room fall 10% in a pass | 4 | 2 |
| The next chunk reuses a tree until it is 5% dearer | 3 | 1 |

## Where it does not help

One search sweeps all links in all rounds for each destination. So a promise takes part only if rounds × links ×
(destinations + 1) is at most 40,000, and the whole attempt is bounded at a quarter to half a second. That covers small
backbones. **On 40 sites it covers only copies due within about half an hour, so none of the reference scenarios use it,**
and there the share of needless refusals is unknown and surely nearer the first row of the table than the last. Letting
in promises 20 times as large accepted not one request more on `urgent`, and raised the wait at p99 from 0.4 s to 1.3 s:
the work ran out long before the prices settled.

At that size lifting is what there is. On seed 4, in on-time PB, and with the wait at p50:

| Promises lifted | `urgent` | `overload`, first 6 hours |
|---|---|---|
| none | 350.6, 6 ms | 188.2, 51 ms |
| up to 4 | 359.0, 7 ms | |
| up to 12 | 358.4, 7 ms | 186.6, 121 ms |

Under overload a yes that was hard to fit only takes the place of a later one, so more effort there lands no more. So
the long search is rationed (`admission._search`): every request gets a quick search, and the long one, which lifts and
negotiates, may fail only so often before it is skipped for a while. Repairs have a ration of their own (`repair.Ration`).
A case of the measure above ends after a few refusals, so it says little about a planner whose ration has run out.

Untried: negotiating over periods of several rounds, and over whole stripes, which might bring it to 40 sites.
