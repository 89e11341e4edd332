# What may excuse a miss

**The problem.** Promise 3 allows a late destination only if a failure took capacity from it. Both judges of that were
nearly blind. The audit took any fault that lay on some path from the source to the destination, if the warning named
it. On 40 meshed sites every link lies on some path, so the controller's own word was all the evidence there was. The
independent check took any fault anywhere in the promise's window. In its `storm` phase the rule "every destination is
on disk by its promise" examined **0 of 390** destinations, because some fault excused each of them in advance.

**The rule now:** a fault excuses a miss only if it took capacity, or data, that this destination's plan relied on.
[docs/audit.md](../docs/audit.md#what-excuses-a-miss) has it in full. The warning's words play no part in it, and its
typed cause is then checked against the same evidence.

## Where the plan comes from

A judge must know the plan as it stood when the fault struck, for each destination. We weighed five sources, and built
the last two.

| Source | Why, or why not |
|---|---|
| The warning's own `relied_on` | It is the word of the accused. |
| The `hops` of a request, from the API | They have no chunks. Each stripe has its own tree, so their union joins nearly every link to every destination. |
| The ledger, followed by the lab | It ties the judge to the controller's record format, and lags just when the ledger is being hurt. |
| **The movers' orders,** for real runs | Each mover notes its booked fetches when they change. That is exact to the chunk, is what was really ordered, and works on separate machines. It reaches only 12 slots, and a silent mover notes nothing. |
| **The plans at each fault,** for simulations | Faults there last hours, and take bookings far beyond the orders. Plans are immutable, so the simulator keeps references, and writes only those of late requests. |

From the bookings and the transfers the judge walks back from the destination: the bookings that bring it a chunk that
it lacks, then those that bring that chunk to the sender, and so on. The independent check has its own walk, in sets of
chunk numbers, because it must share no logic with the audit.

## What it catches

The new tests of the audit have 20 wrong excuses or causes that the old audit passes: a link that the plan did not
use, had left, or had already crossed; a relay that was back long before its bookings; a fault on the way to another
destination; a loss within the reserve; a real fault elsewhere beside the true one. In `storm` the independent check now
holds 113 of 389 and 133 of 485 destinations to their promise with no excuse (seeds 1 and 2), where it held none.

## Our own mistakes

The first version raised false objections. Each was traced to its end before the judge was changed.

- **A plan and its repair have the same time in a simulation.** We looked at "the plan at time t", and saw only the
  repaired one. It objected to 10 of 800 small random simulations, and to 3 causes in `stormy`. It now sees every version.
- **A declared loss is dated when the operator has the answer,** which is after the repair. That gave 6 objections in two
  replays. The window now opens a twentieth of a slot sooner.
- **A mover that is down records no orders,** so the walk stops there, and **a repair that the next fault overtakes
  within 45 ms is never ordered at all.** Together, 3 objections in one replay. In these two cases a stated loss is now held
  to less: the fault must be real, and in the first case the request must have been booked there. Neither case can
  excuse a miss. They only keep the audit from calling a cause false that it cannot see.

## What it still does not show

A fault that took a booking excuses the miss even if a better repair would have saved it. The
[seeded trials](seeded-trials.md) keep their older rule: any fault on some path, on backbones of a few sites.
