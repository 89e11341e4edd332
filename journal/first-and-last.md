# The first version against the last

`2f4fa21` against `1a4f7e3`, in turn, three runs each with no warm-up, on a machine that ran nothing else (32 cores, AMD
EPYC). Run `bench/versions.py` from the top of each checkout. All six runs finished, and every one is listed, in order.

| | First | Last | Medians |
|---|---|---|---|
| **Movers** | | | |
| Unshaped link, 2 GB: MB for each CPU-second | 200, 244, 203 | 284, 226, 241 | 203 to 241, inside the first's range |
| ... MB/s | 415, 490, 434 | 590, 457, 490 | 434 to 490; the ranges overlap |
| 72 full links of 10 Mbit/s: verified Mbit/s on each | 9.34, 9.33, 9.34 | 9.34, 9.36, 9.35 | the same: full |
| ... CPU for each chunk, ms | 11.7, 11.2, 11.4 | 10.0, 10.4, 10.4 | 11.4 to 10.4: 9% less |
| ... from the ask until durable, p99, s | 0.42, 0.40, 0.40 | 0.43, 0.36, 0.37 | 0.40 to 0.37; the ranges overlap |
| **Real controllers:** 250 requests in 10 s, 1,000 active | | | |
| Answer, median, ms | 10, 11, 10 | 11, 12, 11 | 10 to 11: **a little worse** |
| ... p99, ms | 31, 36, 20 | 25, 25, 19 | 31 to 25, inside the first's range |
| ... the worst, ms | 34, 72, 43 | 62, 80, 41 | 43 to 62: **worse**, inside the first's range |
| The leader's share of a core, % | 22, 24, 22 | 18, 19, 19 | 22 to 19 |
| ... its memory, MiB | 427, 381, 406 | 303, 300, 294 | 406 to 300: 26% less |
| Worst answer when the leader is frozen, s | 3.8, 3.4, 3.8 | 2.8, 2.8, 3.0 | 3.8 to 2.8 |
| ... or killed, s | 3.4, 2.9, 3.3 | 2.8, 2.6, 2.8 | 3.3 to 2.8 |
| **Simulated:** the requests of the first two hours | | | |
| `overload`: on-time PB, with no miss | 145.1 each time | 151.5 each time | 4% more |
| ... CPU, s | 50, 51, 52 | 51, 54, 51 | 51 for both: no faster |
| ... answer, p99, ms | 437, 516, 451 | 231, 333, 248 | 451 to 248: 45% less |
| `rehearsal`: on-time PB, with no miss | 7.9 each time | 7.9 each time | the same |
| ... CPU, s | 3, 3, 3 | 3, 3, 3 | the same, in whole seconds |
| ... answer, p99, ms | 155, 136, 183 | 50, 50, 58 | 155 to 50: a third as long |
| **The whole script,** whose work differs (see below) | | | |
| Wall time, s | 121, 80, 81 | 93, 99, 99 | 81 to 99: **longer** |
| CPU, s | 442, 380, 386 | 352, 371, 366 | 386 to 366 |

The last version answers the simulator's hard requests sooner, fails over sooner, needs less memory in the leader and
spends 9% less CPU on a chunk over shaped links: in those rows the ranges are apart. On the unshaped link its medians are
better, here and in the earlier comparison, but the runs vary by more than the gain, so it is not proven. Answers in a burst
are no quicker, and simulating is no faster. Most of what changed between the two is not speed, and the first cannot run
it: several movers, buckets, and stricter checks.

Each version runs its own `bench.movers` and `bench.burst`, and the last one's burst has a storm of quotes before the
failovers, so the whole script's times do not compare like with like. The 72 links, the controllers and the simulations
run at the same time, at a load of 4 to 6. The slowest unshaped run of each version was the one in which the machine
waited longest for its host's processors. Two of the first version's runs logged `socket.send() raised exception`.

## Earlier comparisons

The one before this, against `4405087`, is in this file at `135276d`. It lost the first version's first run to our limit
of 105 s, so most rows had only two figures for it; and the code changed afterwards. We repeated it once, with a limit of
160 s. The first version's first run took 121 s this time. The likely cause is compiling the planner's kernels, which the
last version does in `make install` and the first on first use; we did not time that apart.

That comparison showed 34% more bytes for each CPU-second on the unshaped link (now 19%; the ranges overlapped both times),
and 13% less CPU for each chunk (now 9%). It found `rehearsal` slower to simulate (4, 3, 4 s against 3, 2) and no gain after
a killed leader; neither repeated. The worst answer in a burst was worse then too (30, 89, 64 ms against 33, 32).

We first tried the whole first day of `steady` and `overload`. All six runs, of both versions, passed our limit of 300 s
and left no figures. Two hours is too short to fill the backbone for long, so take volume from the three-day runs in the
[README](../README.md).
