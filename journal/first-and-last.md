# The first version against the last

`2f4fa21` against `2de89d7`, in turn, three runs each with no warm-up, on a machine that ran nothing else (32 cores, AMD
EPYC). Both compiled the planner's kernels beforehand. Run `bench/versions.py` from the top of each checkout. All six runs
finished, and every one is listed, in order.

| | First | Last | Medians |
|---|---|---|---|
| **Movers** | | | |
| Unshaped link, 2 GB: MB for each CPU-second | 206, 211, 237 | 290, 293, 275 | 211 to 290: 37% more |
| ... MB/s | 434, 432, 475 | 577, 585, 572 | 434 to 577: 33% more |
| 72 full links of 10 Mbit/s: verified Mbit/s on each | 9.34, 9.34, 9.33 | 9.34, 9.33, 9.34 | the same: full |
| ... CPU for each chunk, ms | 11.5, 11.5, 10.6 | 9.3, 9.1, 10.3 | 11.5 to 9.3: 19% less |
| ... from the ask until durable, p99, s | 0.41, 0.41, 0.37 | 0.36, 0.36, 0.43 | 0.41 to 0.36; the ranges overlap |
| **Real controllers:** 250 requests in 10 s, 1,000 active | | | |
| Answer, median, ms | 9, 9, 9 | 11, 9, 12 | 9 to 11: **worse** |
| ... p99, ms | 31, 25, 30 | 36, 33, 25 | 30 to 33: **worse**; the ranges overlap |
| ... the worst, ms | 40, 68, 38 | 53, 76, 44 | 40 to 53: **worse**, inside the first's range |
| The leader's share of a core, % | 18, 18, 20 | 20, 17, 22 | 18 to 20, inside the first's range |
| ... its memory, MiB | 417, 372, 348 | 301, 303, 301 | 372 to 301: 19% less |
| Worst answer when the leader is frozen, s | 3.1, 4.1, 4.0 | 2.8, 3.0, 3.1 | 4.0 to 3.0; the ranges touch |
| ... or killed, s | 3.1, 2.9, 3.5 | 2.7, 2.9, 3.4 | 3.1 to 2.9; the ranges overlap |
| **Simulated:** the requests of the first two hours | | | |
| `overload`: on-time PB, with no miss | 145.1 each time | 151.5 each time | 4% more |
| ... CPU, s | 50, 55, 48 | 52, 50, 55 | 50 to 52: no faster |
| ... answer, p99, ms | 482, 417, 507 | 252, 290, 284 | 482 to 284: 41% less |
| `rehearsal`: on-time PB, with no miss | 7.9 each time | 7.9 each time | the same |
| ... CPU, s | 3, 2, 2 | 3, 3, 3 | **slower**, in whole seconds |
| ... answer, p99, ms | 187, 142, 138 | 51, 46, 51 | 142 to 51: about a third as long |
| **The whole script,** whose work differs (see below) | | | |
| Wall time, s | 102, 80, 79 | 101, 98, 100 | 80 to 100: **longer** |
| CPU, s | 410, 395, 363 | 350, 332, 370 | 395 to 350 |

The last version moves more for each CPU-second, on shaped links and unshaped, answers the simulator's hard requests sooner,
and needs less memory in the leader: in those rows the ranges are apart. Answers in a burst are a few milliseconds slower, and
simulating is no faster. Most of what changed between the two is not speed, and the first cannot run it: several movers,
buckets, and stricter checks.

Each version runs its own `bench.movers` and `bench.burst`, and the last one's burst also has a storm of quotes and eight hard
questions, so the whole script's times do not compare like with like. The 72 links, the controllers and the simulations
run at the same time, at a load of 4 to 8. One of the last version's runs logged `socket.send() raised exception`.

## Earlier comparisons

Those against `4405087` and `1a4f7e3` are in this file at `135276d` and `2de89d7`. They showed 34% and 19% more bytes for each
CPU-second on the unshaped link, with ranges that overlapped, and 13% and 9% less CPU for each chunk. The worst answer in a
burst was worse in all three comparisons. The first of them lost a run to our limit of 105 s.

We first tried the whole first day of `steady` and `overload`. All six runs, of both versions, passed our limit of 300 s
and left no figures. Two hours is too short to fill the backbone for long, so take volume from the three-day runs in the
[README](../README.md).
