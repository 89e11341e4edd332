# Seeded trials of the real decisions

## The problem

A test on real processes takes half a minute, and meets each race by luck. The controller's and the mover's decisions are
pure, so they can be run together on a virtual clock, thousands of times, with a seed that replays any failure.
docs/seeded.md says what is in a trial. Only the shells are imitated.

## A clean run proved nothing

The first version passed 1,500 seeds of 1,500. It had every kind of fault, and found no bug, because:

- **Its users were too well behaved.** They published, submitted and cancelled. Three of the six bugs below need somebody
  who publishes the same files twice, or removes an original.
- **Idle links hide bad plans.** Work ahead lands a copy long before its bookings. Three trials in ten now get none.
- **Any fault excused any miss.** Now it must lie on a path to that destination, and be news to the controller.
- **One witness was enough.** A miss counted as announced if the leader *or* the mover said so. Now each must, if it can.

## What it then found

| Bug | Seeds that failed | Fix |
|---|---|---|
| A mover reports a dataset once. If the catalogue did not know it yet, that was dropped, and a later copy to that site never completed. | 324 of 1,200 | a18bfa2 |
| Publishing the files at a destination that waited for them never completed it. | 1 of 1,200 | 100a239 |
| After a freeze, a backlog of old heartbeats pushed out a mover's good readings of the leader's clock, and its last call came after the promise. | 1 of 1,500 | bcb05e6 |
| A publish was taken on the mover's word, though a removal or a lost disk had come in between. Later reports never corrected it, so the controller said yes to copying data that nobody had. | 4 of 3,000 | 248ce66 |
| A thawed mover sent at its old rate, before it had read that the link was cut. | 1 of 3,000 | 248ce66 |
| Maintenance at half rate that began during a declared failure was read as a repair, and lifted the failure. | 1 of 3,000 | fecfd85 |
| Orders made as maintenance ended reached a mover by whose clock it still lasted. It took the link for dead and answering again, reported a quarter of its rate, and a promise was given up for nothing. | 1 of 1,000 | `_pulls` in `mover/core/state.py` |

Each left a test. The rare ones would not have been found by the 300 seeds that `make test` runs, so run thousands after
a change to the decisions. The fix of the fourth makes a publish wait for the site's next inventory, up to about 50 ms.

## Where the trial itself was wrong

Three times. Each check was replaced, and no seed, limit or workload was changed to get past a failure.

- It required a mover to announce the miss of a promise that it had never been told of, the leader having died between
  the yes and the orders. Only the waiting client can. The first replacement went too far, as the outside check found: it
  excused any promise that was missing from the orders. Now a mover is excused only if no orders named the promise since
  it started, its saved ones included; no leader was sound at the last call; and since the yes and its own start it has
  never been connected to a sound leader for a heartbeat and 0.1 s. "A promise is not ordered" is planted to show that.
- It took a replica that was removed before a request for that request's landing, and so called a late copy punctual.
- Its imitation of the shell decided two waiting attempts of one call separately. The real shell gives them one outcome.

## Planted bugs

Seventeen, each a wrapper around one real method, from "a yes is not saved" to "a slow link is never probed". Under the usual
mix of faults most were noticed by seed 13, and the slowest, an empty disk that goes unnoticed, by seed 119. The tests give
the slow ones the fault that they need, so that they stay quick. Those figures leave out two that came later: "a promise is
not ordered", and "a declared loss is not saved", which 7c94ce8 should not have dropped and which runs under the usual mix.

## Ten thousand seeds

Seeds 0 to 9,999: **none failed**, in 26 minutes on six cores of a loaded machine. The code was fecfd85 without 2269d8a and
3b64ce8, which landed beside it. The planner has changed since; at d90ccfc only the first 300 were run again, and passed.

| | |
|---|---|
| Answers | 106,850 yes, 20,578 no |
| Destinations | 183,850 complete in time; 3,089 missed, each explained by a fault |
| Faults that were begun and undone | 42,069 |
| Leaders killed, and frozen | 6,156 and 5,876 |
| Commits lost, and landed unacknowledged | 595 and 4,176 |
| Old disks, and empty ones | 1,489 and 2,020 |
| Messages lost, late and repeated | about 41,000 each |
| Chunks moved | 3.6 million |

Seeds below 3,000 were also used to find the bugs above. The other 7,000 were new.

## What it cannot see

Computing takes no virtual time, so a slow search does not delay an answer here. Nor are the shells in it: an error in the
order of writes to a real disk, or in the use of etcd, is for the tests on real processes. The
checker holds a link's chunks to a declared failure, but does not watch probes, or rates under planned maintenance.

Repeated on the final planner and movers, at 6a138c1: **0 of 10,000 seeds failed** (`python -m tests.seeded --seeds 10000`).

The 10,000 seeds were run again at 67fc82e, with elbow room and the changes of the strict judges: none failed, in 614 s on 12 cores.

At 9d1a892, with every trouble held to one event: **1 of 10,000 failed,** in 581 s on 16 cores. Seed 9829 was the checker's error. A replica's
removal had been granted just before a yes, and carried out 16 ms after it, so the checker took that replica for the copy, landed in time. The
real copy was 18 s late, since its only source rotted, and was warned of and shown as late. The checker now skips a replica whose removal was
granted before the yes, and the seed passes. With the movers' landing times removed, that rule still fails a trial among the first 300, as it should. The change
alters no story, so the other seeds were not run again.

## Seed 9829, reviewed

An independent reviewer reproduced it at 8475e58. The removal at b was granted at 26.602 s, when no request relied on the replica. The yes
came at 27.086, and the replica went at 27.102. The controller rightly did not count it. The source rotted at 37.712, the warning came at
37.861 with that cause, and the promise was for 43. Calling that copy complete would have broken promise 2. So the checker was wrong, but its mending fell short:

- **It was made only where the error raised a false alarm.** The same replica still counted as landed, and as on time. So this seed's miss was
  never held to the rules on faults and warnings, and a late copy shown as punctual would have passed. Now every rule skips it, and the miss is judged.
- **It skipped the replica however long it stayed.** Now one that is still there at the completion counts as the copy, as it did before.
- **No committed bug showed that the rule can fail.** "A landing is not dated" does, in seeds 28, 63 and 84 of the first 300. With only killed
  or only frozen leaders it goes unnoticed in 300, so it runs under the usual mix.

With that checker, on the final code (`src/` as at 2de89d7), run once: **0 of 10,000 seeds failed,** in 275 to 333 s on three machines of 8 cores
(`python -m tests.seeded --first 0 --seeds 3334`, and so on). They held 107,270 accepted requests and 2,595 missed destinations, each explained by a fault.
