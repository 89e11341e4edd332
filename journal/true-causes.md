# Warnings that are true, and stay true

This is how causes worked when they were sentences. [typed-causes.md](typed-causes.md) replaces the mechanism.

The [last independent check](outside-check.md#after-the-last-fixes) left two things unfixed: a site's trouble was lost, and a copy
that could never land blamed a link that had recovered. Then we ran the check on fresh seeds, and read the records of the runs
that passed as well. Most of what follows was found that way. Each fix has a test that fails without it.

## A trouble is told once

A mover forgot a trouble when it sent it. Repeating it for a while would tell it twice, and dropping equal texts would hide a
second bad chunk. So troubles are numbered within a boot, the ledger keeps each site's count beside the events, and orders, which
follow the commit, confirm it. They are not kept on the mover's disk, which is often what the trouble is about. The seeded trials
now hold every trouble to exactly one event, unless its mover is killed.

## What made it late, and what is in the way

Replacing the cause by the latest fault was our first idea. But a site that blinks would then take the blame for a miss that a
dead link had caused. So there are two things. The *cause* is history, and stays. An *obstacle* (`controller/core/obstacles.py`) is
what stops the copy altogether just now: it is shown instead, with no estimate, and told in a new `will_miss`. The price is more
events, and an audit that has more names to choose from: on `stormy` it puts 4 of 131 misses down to a later fault than before.

| Seen in | What was wrong with a cause | Now |
|---|---|---|
| storm 46 | A promise had one cause for all its destinations, so `e` was blamed on a leaf that lay on no way there. The rule passed only through a second warning. | A fault is put down to the destinations downstream of it in the plan. |
| finding 27 | Any rate below the nominal one counted as a fault, even a planned one. | Only a rate below the planned one does. |
| by reading | "Fell behind its orders" wiped out the fault whose repair had used up the slack. And a miss by crowding named no fault once all had healed. | Both name it. |

## A broken promise (leaf 62)

Two destinations were 33 s late, though only the leaf's link had lost capacity. Its repair had moved bookings into the reserve, and
maintenance on another link was then accepted as moving and hurting nobody. **The trial of a planned change skipped every promise that
already reached into that link's reserve,** so that an old repair would not block a change that had nothing to do with it. It now
skips one only if the change puts no further booking into the reserve, or beyond it. The record has no bookings, so that this is what
happened there is inferred; a test shows the same answer and the same miss. Finding 27 fits it too. The seeded trials cannot see it,
since there the fault excuses the miss.

## A new leader and the last call

| Seen in | What happened | Now |
|---|---|---|
| blackout 31 | A leader took over 0.5 s before a promise, and warned of a copy that had landed 8 s earlier, at a site that it had not heard yet. | It waits for the site for half of the last call's lead; or, if the call was due before it led, until the site reports or is down. Reads of that request wait too, so a client raises the miss itself. |
| finding 26 | While a site was awaited, one promise that was past held up the last calls of all later ones. | Each is put off by itself. |
| finding 28 | A poll for events waited behind 365 calls of its own token. | Saved events go to a follower without a turn or a commit, and its other polls have their own lane. The same seed was not run again. |
| finding 29 | Two kernels were compiled while leading. One was a second signature, made by leaving an argument to its default. | The warm-up moves a plan, and a test runs trials after it and counts signatures. |

Always waiting for the site would have been simpler, but a leader that is there in time would then let a dead site miss in silence.

**Unsaid yeses.** The crash point `answer-vouched` lies between the second commit and the answer. Killed or frozen there, with no other
controller, the copy lands in time and a late retry gets the yes. And a successor that finds an unsaid yes no longer holds every call:
the status, datasets, the timetable and other requests can be read. Events cannot, as they have no gaps and the yes may yet become a
no. Nor can commands: a lower rate waits for a mover to confirm it, and the orders of that request's destinations are withheld.

## Losses that were not there

- **A site that came back lost three quarters of its links' rate,** for 2 to 10 s, just when its promises needed them. The leader restored the
  rates, and then believed the neighbours, who had yet to hear that and reported the least rate that pays for a probe. For one silence after a
  return, it now believes no measurement of that site's links. In 26 storms before, a link fell within 4 s of **104 of 204**
  returns; in 18 after, of **9 of 153**. Late destinations went from 5.3% to 4.9%, on other seeds, which is within the noise.
  The same goes for a site that returns before a new leader has called it down.
- **A leader that had been deaf for 2 s called a site down for 0.07 s,** probably since TCP had backed off. Each now gets a whole silence again.
- **163 kB crossed a link that had been declared dead for 12 s** (storm 32). They had been trapped in the sender's kernel by an outage, and went
  when its timer fired. A receiver that has cancelled asks on a link that should be empty now pings, and hangs up if nothing comes back.

## False alarms: not reduced

Two leaks in the doubt are closed: a failover forgot it, and a declared loss anywhere ended it for everyone. That, and the above, made
no difference that we can measure. In the 26 storms up to 2ce2ae5, 470 of 1,049 warned destinations landed in time, and in the 18 after it 297 of
656: **45% both times.**

These faults last 1 to 15 s, and a slot is 10 s. Most false alarms come a slot before the promise, from a site that is back in a few
seconds. Halving that notice would spare up to 69% of them, the share that was withdrawn or had landed within 5 s. But it would take
150 s from the least notice of true warnings in production, where `stormy` has 2 false alarms for 131 misses. That would be tuning to the
check, so it was left. So was the early last call on a slow ledger, which raised two false alarms in `crews`.

## The runs

`python -m checks.outside --phase P --seed N`, mostly two at a time on machines of 8 cores; the first row three at a time, which overloaded them.
Every run is listed. Only storm 21 and leaf 62 were run twice, each after fixes.

| Version | Every rule held | Did not pass |
|---|---|---|
| 9af6d3d, c272ce2 | storm 21, 31, 33 to 38; leaf 32; blackout 32 | **storm 32** and **blackout 31**, above. Leaf 31: the check dated a reading of the counters 0.5 s late. |
| bcd9beb | storm 41 to 48; leaf 41, 42; blackout 41, 42 | In storm 45 and 47 the check missed a violation of its own planting. |
| 2ce2ae5 | storm 51 to 60; leaf 51, 52; blackout 51, 52; unheard 51; failover 51 | In storm 54, likewise. |
| 936c7e7, f129535 | storm 21, 61 to 68; leaf 61; blackout 61, 62; drills 1 | **Leaf 62,** above. In blackout 61 the check missed a plant. |
| de3d834 | storm 71, 72, 74 to 76, 78; leaf 71; blackout 71, 72; unheard 71 | **Storm 73 and 77:** answers given as a term ended lacked the clock's header. Fixed in e029bd1. |
| 45021b8 | storm 81, 82; leaf 62, 81 to 86; blackout 81 | |
| 9d1a892 | storm 91; failover 91 | |

The check's own errors have been mended by its author. The [seeded trials](seeded-trials.md) and [`stormy`](reserve.md) were run again at 9d1a892.

**Left as it is.** A follower's trouble is lost if its lead dies before a leader has it. A repair may fill another link's reserve, which
leaves the promises there no slack though no fault touched them; no run showed a miss from that.
