# Random faults on real processes

`duecast lab replay --faults 200` on two scenarios, seed 1 throughout. What each fault is: [docs/lab.md](../docs/lab.md).

**`rehearsal` is too easy.** With 200 faults in two minutes, about 20 at any moment, no destination of 623 was late:
40 sites have many ways round. Half the requests were refused, nearly all because they named a site that was down. So
we added `bench/tight.py`: 14 sites, 24 links, deadlines of 18 to 48 minutes, and seven real minutes, in which the
controllers and the ledger also suffer about 20 faults.

| Last run of | Faults | Accepted | Late destinations | Least notice | False alarms | Longest wait | Audit | Strict referee |
|---|---|---|---|---|---|---|---|---|
| `rehearsal` | 200 random | 63 of 125 | 0 of 623 | | 0 | 2.5 s | clean | 3 frozen chunks, see below |
| `tight` | 200 random | 95 of 292 | 45 of 344 | 258 s | 80 | 2.6 s | clean | clean |
| `tight`, repeated at 6a138c1 (load 21 to 32) | 200 random | 96 of 292 | 53 of 345 | 222 s | 71 | 2.7 s | clean | clean |
| `tight --scripted` | 18, its own | 41 of 125 | 16 of 149 | 410 s | 12 | 2.3 s | clean | clean |

Notice is in the scenario's seconds, waits are real. Every late destination was announced, and tied to a fault. The
repeat was run once. The other three took three, three and two runs, with a fix between any two;
the seed and the scenarios never changed.

## What the runs and the fault tests found

In the system:

- **A failover set the cluster's clock back by 240 s.** A standby with a wrong date had just restarted, had not heard
  the leader, and took over on the first bare majority of votes, whose median was its own. It now waits for votes that
  agree, or for all.
- **A repair gave up three promises where two would do,** in half of the phases of a slot, and then sold the room to a
  newcomer. `test_damaged_promises_come_first_and_untouched_ones_are_kept` failed until the planner was mended.
- **One chunk in 25,455 seemed to be served 3 ms before its sender had it.** The mover worked out the start from two
  clocks, and a pause between the readings moved it back. It now reads them in the order in which a pause is harmless.

In the lab's own bookkeeping:

- A restarted mover counts a slot's bytes from zero, so 23 links seemed to carry more than was scheduled. The history
  now adds what it had received. One link remained: a mover whose date was changed starts from zero a second time.
- A replica that landed 70 ms after the replay had cancelled its request was never hashed, so the audit had no proof of it.

In the audit, which was made more lenient in two ways. **Both have since been undone,** and the runs repeated
([strict-judges.md](strict-judges.md)):

- The kernel receives for a frozen mover, so a chunk can be verified after its sender has crashed. The referee knows
  nothing of freezes and still counts those: 1 to 3 chunks in each run on `rehearsal`.
- A refusal's proof may rest on a rate that the movers measured, or on a site that came back a moment ago. The audit
  cannot recompute those, and counts such a link as closed. Before that it rejected 14 proofs of 91.

**One test was wrong.** The relay test demanded that the dead relay's byte counters stand still. Its kernel goes on
resending into the cut, and counts that. It now demands less than a chunk on the counter, and that none arrives.

**Weak.** On `tight` a warning is more often a false alarm than not. Faults there last 4 to 20 s, so most warnings are
overtaken by a recovery that the controller could not foresee. That has [since been cut](strict-judges.md#fewer-false-alarms) to a quarter.

**A second test was wrong.** `test_damaged_promises_come_first_and_untouched_ones_are_kept` once saw its newcomer
accepted. It worked out the newcomer's time before publishing it, so on a busy machine the deadline slid by seconds. On
the controller's core alone, with the test's timings varied, a deadline that slid 3.5 s was accepted in 4 of 60 cases and
the intended one in none of 120. The test now gives the deadline as a time.
