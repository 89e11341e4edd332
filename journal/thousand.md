# A thousand movers, and two thousand requests, on one machine

**The problem.** The targets for 1,000 sites: no promise broken; answers within 1 s at p99 and never beyond 10 s; every
mover has a new plan within a tenth of a slot; the leader has half its CPU to spare. Stand-ins had suggested that only a
failover was marginal. They were too kind: they all answer a heartbeat at once, and never take a detour.

All runs here were on **one** machine of 32 cores, which other work kept at a load average of 35 to 130. Each row is one
run. Read differences under about 30% as noise.

## 1,000 real movers

`python -m bench.scale thousand /dev/shm/run`: `thousand`'s backbone on 3,250 shaped links, slots of 30 s, and 500
requests in 3.5 minutes. Then a busy relay crashes and a busy link loses 40%, and 2 s later the leader is killed. It takes
six minutes, and moves about 250,000 chunks. To fit one machine, links carry 500 kbit/s and datasets are a tenth of the
size that would load them as `thousand` does, on a tmpfs. So this tests the daemons and their talk, and not full links.

| Code | Seed | Answers: p99, worst | Slowest plan | Leader's CPU: mean, busiest slot | Audit |
|---|---|---|---|---|---|
| `600b398`, before | 1 * | 41 s, **42 s** | 28 s | 61%, 80% | **broken**: 29 answers, 31 links' schedules |
| the lobby, slower beats | 1 * | 5.5 s, 5.7 s | 3.9 s | 38%, 52% | kept |
| about `e3b304e` | 1 | 0.75 s, 3.5 s | 1.8 s | 33%, 40% | kept |
| `4c204b8` | 2 | 2.4 s, 3.8 s | 1.8 s | 33%, 43% | kept |
| ... and reports in step | 3 | 14 s, **17 s** | 2.3 s | 26%, 42% | **broken**: 15 answers, 1 link's schedule |
| `096113d` | 3 | 3.1 s, 4.6 s | 2.5 s | 23%, 31% | kept |

\* With the burst of 100 requests in 2 s, and not 20 s, and the movers at the controllers' priority.

No destination was late in any run. The strict referee agreed with the audit in the five later ones.

- **p99 is met only by luck here.** A failover holds answers for 3 to 4 s, and at 2.4 requests a second that catches about
  8 of 500. In the three last clean runs, 4, 9 and 17 took over a second. Over 15 minutes it would be about 0.3%.
- A plan's lag runs from the start of a slot, or from the controller's learning of a fault. After the kill it runs from
  the takeover, which comes 2 to 2.5 s later. From the kill itself it is about 4 s, more than a tenth of a slot.
- **The 17 s** began seconds after we had started six more clusters beside the run. Four of those stopped answering in
  that minute. This leader kept its term and its movers, at 22% of a core, and few calls reached it. So we think that the
  one process that plays all users was starved. That is inferred, not shown. It did not recur in the last run, of the
  same seed, in which nothing that bears on it had changed.
- **The schedules** were a fault in the movers' accounts, not on the links. A mover notices a slot's end up to a tick
  late, and what arrived meanwhile was counted in neither slot. On a link that carries 40 chunks in all, one is more than
  the 2% that the audit allows. The first fix missed bytes that had waited to be read; both cases have a test.

### Where the leader's time went

A profile of the first run had planning at about a tenth of the leader's CPU. Most of the rest was messages, at 0.1 to
0.2 ms each: 1,333 heartbeats a second each way, and up to 25 reports a second from every busy mover.

| Change | Effect |
|---|---|
| The beat stretches so that all movers together send 500 a second, up to a fifth of the silence. Progress waits for the beat; landings, troubles and new rates do not. Orders count as a beat. | 61% to 38%, with the lobby |
| The movers' own TLS transport, for asyncio's and its 256 kB a connection | 703 to 343 MiB, side by side. No gain in CPU, which we had expected. |
| Movers report at the same moment, so that the leader wakes less often | 33% in two runs before, and 26% and 23% after, of another seed. It also gives the replan fresher holdings. |
| The replan works for 10 ms at a time, not 2 | Not measured apart. Before, 0.1 s of work took up to 1.7 s. |

The transport's limit of 256 handshakes at once dropped users in `bench.burst`'s storm, so a controller has room for more.

## Over 2,000 active, on 40 sites

`python -m bench.scale crowd /dev/shm/run`, at about `08ebc3b`: 2,800 requests in one minute, with real movers and bytes, and the
leader killed with about 2,600 active. All were accepted, and all 25,372 replicas landed in time and equal to their
sources. The audit and the strict referee found nothing. Answers took 14 ms at the median and **6.7 s** at worst. 125 took
over a second, since 47 arrive in every second of the failover. The leader used 62% of a core at the peak, and 327 MiB.

## Growth

![The leader's load against the number of sites](growth.png)

`python -m bench.growth --plot journal/growth.png` takes half an hour; we ran its points side by side.
Requests have `thousand`'s full sizes, so the movers are stand-ins, and these runs are not audited. Each point is the mean
of the last three slots of four minutes. Real movers cost more CPU and ledger writes: see above.

| Sites | Requests a day | CPU | Memory | To and from movers | To the ledger |
|---|---|---|---|---|---|
| 40 | 3,000 | 4% | 244 MiB | 292 kB/s | 8 kB/s |
| 200 | 3,000 | 8% | 263 MiB | 332 kB/s | 9 kB/s |
| 1,000 | 3,000 | 11% | 322 MiB | 346 kB/s | 9 kB/s |
| 40 | 480 | 2% | 215 MiB | 15 kB/s | 0.4 kB/s |
| 200 | 2,400 | 6% | 251 MiB | 167 kB/s | 5 kB/s |
| 1,000 | 12,000 | 30% | 384 MiB | 2,971 kB/s | 52 kB/s |

With the same traffic, everything grows more slowly than the sites. With traffic that grows too, CPU and memory are
linear, but **bytes are not**: five times the sites bring 10 times the ledger's, and 12 to 18 times the movers'. The likely
reason is that trees get longer, and that the trunks do not grow, so copies stay longer. And orders are always sent whole.

### Where it stops

- **Long windows, already.** The timetable is dense: 32 bytes for each direction of each link in each round. With every
  deadline a week away (`--sites 1000 --traffic growing --due-hours 168`) the leader took 2.7 GiB, the first request held
  it for 7 s, and answers took up to **13 s**. With deadlines of up to a day (`bench.burst --scenario thousand`) it took
  693 MiB, and 96 ms at p99. Until rows are shared, a large backbone must lower `horizon_slots`.
- **Plans, at about 1,200 sites** with growing traffic and slots of 30 s: they took up to 2.6 s of the 3 s allowed. Slots
  of five minutes leave ten times that.
- **CPU, at about 1,500 to 2,000 sites**, by extrapolation. The beat cannot stretch further, and an admission searches
  the whole backbone, so its total grows with sites times requests.

For 10,000 sites we would send orders as differences; put the movers' connections into front processes that hand the
leader one batch a beat; share the limits of links with equal rates, and keep bookings sparse; and search for trees
between regions first. None of that is built.
