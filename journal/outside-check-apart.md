# The independent check, widened and on separate machines

**The problem.** [The first check](outside-check.md) had run on one machine only, so never through a real power loss or
partition. A second examiner, who read neither the implementation nor its tests, listed the documents' promises afresh and
then compared. [checks/README.md](../checks/README.md) says how to run it, and [checks/verdict.md](../checks/verdict.md) has the table.

## What the first check left out

| Gap | Now |
|---|---|
| In `storm` some fault excuses every destination: the rule for landing on time had no evidence there at all. | On separate machines the first half loses no capacity, which gives that rule about 700 destinations in a run. |
| The rule for an undeclared 40% loss had been tried once in all its runs. | A drill, and two such losses on the busiest site's links in each run on separate machines. |
| Proofs, and that no chunk crosses twice, were judged only with several movers. | In every phase. |
| Nothing compared what a site was shown to hold with what it held after a crash, or the time of a landing with the disk. | Rules for both, and every replica is hashed after a power loss, before its mover starts. |
| Webhooks, quotas, tenants, the cluster's clock, offers, exit codes, the runbooks, a miss with no controller, loss of the only copy. | Rules or drills. |

## Three decisions

**The users have a machine of their own, which nothing hits.** `duecast machines` plays users at their sites, where they die with
the power. But this check's rules need every call, and its answer, on one clock. So each source writes its files beforehand, by
the users' own dice, and each destination follows the events itself and hashes what is called complete.

**A fault is dated by its traces, not by its plan.** Whoever cuts the power is late by up to a few seconds, and an excuse that
began too early would hide a miss. The traces also show that it hit. A kill that merely looked like a power loss would fail the run.

**Every kind of fault occurs with every seed,** which draws only targets, order and lengths. Drawing kinds too is what left the
rule on a 40% loss untried. A machine cannot be told that it leads, so power losses and partitions visit each controller in turn.

## Where the check was wrong

None of these changes a rule, a limit, the load or a seed's faults. One rule did change as it was extended: a proof's check
no longer counts chunks on a disk that we have since swapped or damaged. The phase that had that rule hurts no disk.

- **Finding 21 was the check's own.** By experiment: flip a bit, publish, flip it back, and the copy never lands, rightly; publish
  first, and it does. `changed source` now hits the same tree, but once its publication has been answered (aad3b51).
- A reading of the counters that took 0.49 s was dated at its end, and six links seemed overfull at once. Allowing for that
  time would have been a tolerance. A reading that takes over 50 ms is taken again instead (98f0770).
- Two planted violations depended on the record: a rate planted on a link that happened to be idle, and a miss planted on a request
  that had been cancelled. They failed three runs in which every rule held.
- The first drill of a dead relay left only a way through the site that another drill had given a tiny disk. It gave no verdict.

## The first runs

The machines were virtual, with one or two cores, on a tunnelled network. A power loss kills the programs and drops what was not
synced, but the kernel stays up, and any `fsync` there also saves all renames. So a missing `fsync` of a folder would hardly show.

| Phase, seed | Version | Accepted | Late destinations | Faults | Slowest answer | Rules broken |
|---|---|---|---|---|---|---|
| storm 21 | 9af6d3d | 145 of 322 | 26 of 398 | 57 | 3.9 s | none |
| failover 31 | 2639e6e | 154 of 306 | 0 of 489 | 13 | 2.9 s | none |
| unheard 31 | 2639e6e | 171 of 294 | 0 of 517 | 16 | 3.8 s | none |
| storm 21 | 2639e6e | 153 of 326 | 28 of 417 | 60 | 3.5 s | none |
| leases 31 | 98f0770 | 137 of 247 | 7 of 444 | 69 | 2.5 s | none |
| leaf 31 | 98f0770 | 209 of 379 | 15 of 601 | 9 | 3.2 s | none |
| crews 3 | after 2ce2ae5 | 108 of 238 | 10 of 308 | 64 | 2.5 s | none |
| blackout 3 | after 2ce2ae5 | 160 of 291 | 0 of 482 | 16 | 15.5 s | none |
| drills 1, 3 and 4 | 2639e6e to after f129535 | | | | | none |
| **16 machines,** 1 | 2639e6e | 537 of 997 | 52 of 1,541 | 75 | 18.0 s | **two: findings 26 and 27** |
| **16 machines,** 2 | after 2ce2ae5 | 492 of 946 | 38 of 1,483 | 78 | 24.2 s | **one: finding 28** |
| storm 33 | 1fa797d | 166 of 339 | 29 of 442 | 59 | 2.5 s | none |
| crews 33 | 1fa797d | 153 of 302 | 7 of 462 | 62 | 3.3 s | none |
| leaf 33 | 1fa797d | 162 of 294 | 18 of 467 | 15 | 2.8 s | none |
| **16 machines,** 3 | 1fa797d | 537 of 937 | 36 of 1,630 | 71 | 20.9 s | none |
| leaf 34, and drills 34 | after 45021b8 | 164 of 296 | 19 of 471 | 11 | 2.1 s | none |
| **16 machines,** 1, after the fixes | after 45021b8 | 532 of 995 | 45 of 1,553 | 75 | 17.8 s | none |

The slowest answers on 16 machines and in `blackout` waited for a quorum. No yes, replica or verified chunk was lost to a power loss.

26. **A client was answered and not warned.** After every machine had lost its power, a leader took over just after a last call. It
    answered a read with `at_risk` 0.6 s before the promise. One late destination was warned after it, and one never. Fixed in 2ce2ae5.
27. **A miss was blamed on planned maintenance,** which had been accepted as hurting nobody. The destination had been down and full.
    Behind it was a broken promise: a planned change ignored promises that were already in the link's reserve. Fixed in f129535 and 45021b8.
28. **A warning reached the event streams 0.2 s after the promise,** 1.3 s after it was decided. For its first 7 s a leader that had
    just been started told everything 1 to 3 s late, with a healthy ledger and 365 calls to answer. One read did show the miss in time.
    The streams had waited behind their own token's calls. Fixed in 45021b8.
29. **The leader compiled two kernels while it served,** by the dates of their cache files. One replan step took 1.9 s for that. Fixed; none was
    compiled in the next run.

## On the final code

At 2de89d7. Each was run once, four at a time on one machine with 4 to 8 cores each, and little else running. Seed 101 had never been used.
On 16 machines the evidence confirmed every fault of the programme. [The table of promises](../checks/verdict.md) sums these runs.

| Phase, seed | Accepted | Late destinations | Faults | Slowest answer | Load average | Rules broken |
|---|---|---|---|---|---|---|
| failover 101 | 149 of 251 | 0 of 475 | 15 | 2.0 s | 7 to 16 | none |
| blackout 101 | 175 of 280 | 0 of 547 | 20 | 15.9 s | 6 to 12 | none |
| unheard 101 | 140 of 229 | 0 of 435 | 18 | 1.7 s | 8 to 16 | none |
| leaf 101 | 147 of 258 | 15 of 417 | 15 | 2.9 s | 5 to 14 | none |
| storm 21 | 156 of 324 | 20 of 422 | 58 | 3.3 s | 5 to 14 | none |
| storm 101 | 143 of 297 | 14 of 402 | 61 | 0.8 s | 6 to 12 | none |
| crews 3 | 107 of 241 | 7 of 316 | 65 | 2.8 s | 5 to 14 | none |
| crews 101 | 150 of 265 | 10 of 471 | 54 | 2.5 s | 6 to 12 | none |
| leases 101 | 188 of 344 | 9 of 543 | 71 | 2.5 s | 5 to 16 | none |
| drills 101, 48 statements | | | | | | none |
| **16 machines,** 2 | 503 of 947 | 33 of 1,519 | 78 | 13.1 s | 1 to 2 | none |
| **16 machines,** 101 | 473 of 849 | 33 of 1,448 | 71 | 18.6 s | 1 to 3 | none |

Every late destination had a fault to excuse it. The answers of over 10 s waited for a quorum.

## An independent review

A reviewer who wrote none of it read every change from 9af6d3d to 2de89d7 in an existing test, stand-in, seeded trial or check, and in the promises.
The audit's rules and the lab's faults did not change.

| Change | Verdict |
|---|---|
| aad3b51: a source is edited only once published | As strict: the same tree and dice. An edit *during* hashing, which it hit by chance, is left to the stores' own tests. |
| 98f0770: slow readings are taken again; code moved | As strict. No tolerance was added, and the old phases keep their dice, load and limits. They are judged by more rules. |
| 98f0770, 1fa797d: planted violations | No rule changed. A rate planted on all links proves a little less about its rule than one planted on a single link. |
| ec334f6: proofs ignore chunks on a hurt disk | More lenient, but only in phases that did not have the rule. |
| `test_callers`, `test_shares`, `test_dealing`, `test_faults`, the stand-ins | As strict. Times shrank with the lease. The patience for each call went with its design, and a test with a hanging socket replaces it. |
| A bucket's lease test; a mark after a removal | The first is stricter: a real stale deletion. The second no longer expects an error, and still asserts that nothing is held. |
| Seeded trials | Stricter: two more checks and one more planted bug. |
| 93dbffa: a follower's time to stop | **Looser,** 20 s for 10 s. Restored, and it passes. |
| `abandoned` and `salvaged` lines | The first hid refetches for two versions, and is gone. Nothing reads the second, and it excuses nothing. The audit knows no crews. |
| b686210: no chunk is finished in the last moment of a grant | **Keeps the rule, but need not save a byte.** The chunk is dropped before its hash, so it has no line, and the next mover fetches it whole. Only the kernel's counters bound that, at two chunks for each fault. |
| 64c4131: a new lead trusts the last one's fingerprint | **Narrows a promise:** a mover that had restarted used to hash a replica before it vouched for it. A write still shows; rot waits for the background check. docs/promises.md now says so. |
| bcd9beb, by a second reviewer like the next two: a cause's text; troubles in the seeded trials | Stricter. The text is still matched whole, and the estimate is checked too. No dice or limit changed. |
| f129535: the test of a miss that only other repairs caused | **Looser.** In both its cases the nearest fault was also the latest, so it passed with the search for the nearest taken out. The old case is back beside them, and fails without that search. |
| f37a158: a replica that is being removed is not the copy | **The checker was wrong in seed 9829, and the system right.** But the new rule also excused a replica that outlasted the completion, no planted bug tried it, and three other rules had the same error. [All are mended](seeded-trials.md#seed-9829-reviewed). |
| 939c0b4, by the examiner: the mending of that | Stricter. A doomed replica no longer passes for the copy in any rule, so a late or missing one shows. One that outlasts the completion counts again, and a planted bug tries the rule. The examiner had passed f37a158, and missed that hole. |

Reading the code found two races in a shared store, each of which marks a chunk that is not safely there. A part that stayed open through a landing
took the next chunk into a deleted file. And a sync that failed on the thread that places went unheard by the thread that marks. Both were
reproduced on the store alone, and neither has been seen in a run. 9953606 has the reviewer's fix and tests.
No fault was found in the patches, the troubles' numbers, reads during
an unsaid yes, the bucket's fence or packed trees. The shared limits equalled the old ones in 12,000 random comparisons.
