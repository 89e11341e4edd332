# The first version against the last

`2f4fa21` against `4405087`, in turn, three runs each, on a machine that ran nothing else (32 cores, AMD EPYC). Run
`bench/versions.py` from the top of each checkout. Every run is listed. A dash is the first version's first run, which
had not printed that figure when it was stopped at our limit of 105 s; we do not know why. So most rows have only two for it.

| | First | Last | |
|---|---|---|---|
| **Movers** | | | |
| Unshaped link, 2 GB: MB for each CPU-second | 227, 191, 194 | 278, 259, 221 | median up 34%; the ranges overlap |
| ... MB/s | 470, 394, 392 | 504, 524, 453 | median up 28%; the ranges overlap |
| 72 full links of 10 Mbit/s: verified Mbit/s on each | –, 9.36, 9.33 | 9.35, 9.35, 9.35 | the same: full |
| ... CPU for each chunk, ms | –, 12.1, 11.9 | 10.2, 10.4, 10.8 | 13% less |
| ... from the ask until durable, p99, s | –, 0.49, 0.40 | 0.37, 0.43, 0.40 | the same |
| **Real controllers:** 250 requests in 10 s, 1,000 active | | | |
| Answer, p99, ms | –, 28, 26 | 22, 27, 27 | the same |
| ... the worst, ms | –, 33, 32 | 30, 89, 64 | **worse** in two runs |
| The leader's share of a core, % | –, 22, 22 | 19, 19, 20 | |
| ... its memory, MiB | –, 389, 389 | 305, 295, 302 | 22% less |
| Worst answer when the leader is frozen, s | –, 4.0, 3.5 | 3.1, 3.3, 2.6 | a little sooner |
| ... or killed, s | –, 2.9, 3.6 | 2.9, 3.0, 2.8 | the same |
| **Simulated:** the requests of the first two hours | | | |
| `overload`: on-time PB, with no miss | –, 145.1, 145.1 | 151.5 each time | 4% more |
| ... CPU, s | –, 57, 54 | 56, 58, 60 | no faster |
| ... answer, p99, ms | –, 539, 497 | 355, 352, 355 | a third less |
| `rehearsal`: on-time PB, with no miss | –, 7.9, 7.9 | 7.9 each time | the same |
| ... CPU, s | –, 3, 2 | 4, 3, 4 | **slower** |
| ... answer, p99, ms | –, 178, 134 | 100, 75, 66 | about half |

The last version is cheaper for each byte and quicker over its hard answers. Simulating is no faster. Most of what
changed between the two is not speed, and the first cannot run it: several movers, buckets, and stricter checks.

Each version runs its own `bench.movers` and `bench.burst`, and the last one's burst has a storm of quotes before the
failovers. The 72 links, the controllers and the simulations run at the same time, at a load of 6 or 7. The slowest
unshaped run of each version was one in which the machine waited longer for its host's processors.

We first tried the whole first day of `steady` and `overload`. All six runs, of both versions, passed our limit of 300 s
and left no figures. Two hours is too short to fill the backbone for long, so take volume from the three-day runs in the
[README](../README.md).
