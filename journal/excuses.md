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

## The fault replays, under the stricter judges

Every run is listed, each on a machine of 8 cores with seed 1 unless it says otherwise.

```sh
python bench/scenarios.py out stormy && duecast simulate out/stormy.json --history h.jsonl
duecast audit --scenario out/stormy.json --history h.jsonl
python -m bench.tight tight.json && duecast lab replay tight.json --faults 200
python -m checks.outside --seed 1
```

| Run | At | Late destinations | False alarms | Verdict |
|---|---|---|---|---|
| `stormy`, simulated | a174440 | 131 of 61,736 | 2 | clean |
| | e3ec9db | 131 of 61,736 | 2 | clean, once the judge saw every version of a plan |
| | 3441d82 | 181 of 61,306 | 10 | **broken:** 4 causes, see 1 below |
| | 4927c82 | 144 of 61,503 | 16 | clean |
| `tight`, 200 random faults | a174440, seeds 1 and 2 | 45 of 357; 74 of 362 | 23; 24 | clean |
| | e3ec9db, seed 1 | 54 of 364 | 22 | clean, once the judge dated declarations right |
| | e3ec9db, seed 2 | 68 of 345 | 24 | **objected** to 3 causes that it could not trace, and to a loss that named another request's fault, which causes no longer do. Not judged again after the last change to the judge. |
| | 3441d82 | | | **ended early:** see 2 |
| | 4927c82 | 58 of 366 | 23 | clean; the longest wait was 2.9 s |

| Independent check | At | Verdict |
|---|---|---|
| `storm`, seeds 1 and 2 | e3ec9db | clean |
| `leaf`, beside those two on one machine | e3ec9db | **broken:** 7 answers took up to 14 s (see 3), and one late copy was still under way at the end, behind the leaf's backlog |
| `failover`, `blackout`, `unheard`, `storm`, `crews`, `drills` | c3997a8 | clean |
| `leaf` | c3997a8 | **broken:** one answer took over 10 s (see 3) |
| `leases` | c3997a8 | **broken:** 20 destinations late with no excuse. Its host withheld much of its CPU, and the load reached 27. |
| `leases` | fd61276 | **broken:** 35 late, and both movers of a site exited (see 4) |
| `leaf` | 3441d82, with 3 fixed | **objected** to one proof, and was wrong (see 5) |
| `leases`, `crews` | 49a10b4 | clean |
| `failover`, `blackout`, `unheard`, `leaf`, `storm`, `drills` | 4927c82 | clean. In `storm` 23 of 388 destinations were late, and in `leaf` 24 of 538, each hit by a fault and warned of it. |
| `crews`, `leases` | 4927c82 | **broken, and not fixed:** 1 and 2 warnings for copies that were on time, while a site's movers were being frozen or killed. No destination was late without an excuse. |

The check on 16 separate machines was not run again.

1. **A repair routed healthy destinations through a site that was down.** Its last resort is to count on a site's
   return. That was meant for the site's own sake, but opened its links to every chunk of the request, so a destination
   that the fault had never touched came to depend on it, and missed. The old audit excused that, as the warning named a
   real fault. It showed in 4 of 400 small simulations with one fault each, and in none once such a repair had to leave
   unhurt destinations unhurt (9b264b8). The audit now also refuses a booking that is moved onto a known fault.
2. **The ledger removed a returning member again and again,** for the absence of its former self, until its daemon gave
   up. 5647973 counts absence by identity.
3. **One lost ledger member became two.** These machines had only the bundled etcd 3.5.1, which panics if a caller hangs
   up during a transaction that only reads. A hedged read does just that when a new leader answers all its copies at
   once. We first blamed the load. Reads now use no transaction (6a60104). The later runs used etcd 3.4.23, but for one
   of `leaf`, which showed no panic.
4. **A replaced lead made a false way into its site's store.** Its probe of the disk made the folders above it, one of
   which was the link that its successor had renamed. Every later lead then found no datasets, and exited.
5. **The check counted a replica whose removal had been granted** as held, since its site was cut off and had not yet
   deleted it. Those chunks must cross again, so the proof was true. The rule was changed, and the record judged again.
