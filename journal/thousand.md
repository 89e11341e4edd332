# A thousand movers, and two thousand requests, on one machine

**The problem.** The targets for 1,000 sites: no promise broken; answers within 1 s at p99 and never beyond 10 s; every
mover has a new plan within a tenth of a slot; the leader has half its CPU to spare. Stand-ins had suggested that only a
failover was marginal. They were too kind: they all answer a heartbeat at once, and never take a detour.

All runs here were on **one** machine of 32 cores, which, unless a row says quiet, other work kept at a load average of 35 to 130. Each row is one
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
| `2de89d7`, quiet; the controllers started first | 3 | 1.6 s, 3.3 s | 1.5 s | 24%, 33% | kept |
| `2de89d7`, quiet | 1 | 0.26 s, 2.9 s | 1.6 s | 22%, 29% | kept |

\* With the burst of 100 requests in 2 s, and not 20 s, and the movers at the controllers' priority.

No destination was late in any run. The strict referee agreed with the audit in the second to the sixth, and was not run on the last two.

- **p99 is met only by luck here.** A failover holds answers for 3 to 4 s, and at 2.4 requests a second that catches about
  8 of 500. In the last five clean runs, 4 to 17 took over a second. Over 15 minutes it would be about 0.3%.
- A plan's lag runs from the start of a slot, or from the controller's learning of a fault. After the kill it runs from
  the takeover, which comes 2 to 2.5 s later. From the kill itself it is about 4 s, more than a tenth of a slot.
- **The 17 s** began seconds after we had started six more clusters beside the run. Four of those stopped answering in
  that minute. This leader kept its term and its movers, at 22% of a core, and few calls reached it. We blamed the
  process that plays all users. But [a starved leader](starved-leader.md) shows just these signs, and had faults that made it worse.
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

**On the final code (57e85cd) the audit flags one link of 260, and that is not fixed.** In two runs, the second made to find the cause, all 25,372
replicas landed in time, the worst answer took 5.9 and 5.6 s, and no link went over its rate. But `sin` to `nrt` sent more for its verified bytes than
the audit allows, in the second run by under 0.05%. It looks like headers, and not chunks that crossed twice. Chunks here are at most 19 kB, and one line
fits every link's counter to within 80 kB: 1.084 bytes for each verified one, and 0.043 for each that went the other way. The audit allows 1.06 and 0.05, and a
fixed amount that the busiest links use up. We did not find which change added the last bytes, and left the audit's limit alone.

## Growth

![The leader's load against the number of sites](growth.png)

`python -m bench.growth --plot journal/growth.png` takes half an hour; we ran its points on a machine of 8 cores, the small ones side
by side, at `aecf8d4`. Requests have `thousand`'s full sizes, so the movers are stand-ins, and these runs are not audited. Each point
is the mean of the last three slots of four minutes. Real movers cost more CPU and ledger writes: see above.

| Sites | Requests a day | Hops booked a second | CPU | Memory | To and from movers (orders sent whole) | To the ledger | ... for each hop |
|---|---|---|---|---|---|---|---|
| 40 | 3,000 | 9 | 5% | 250 MiB | 21 kB/s (292) | 8 kB/s | 0.9 kB |
| 200 | 3,000 | 19 | 9% | 265 MiB | 63 kB/s (332) | 10 kB/s | 0.5 kB |
| 1,000 | 3,000 | 17 | 12% | 317 MiB | 124 kB/s (346) | 9 kB/s | 0.5 kB |
| 40 | 480 | 0.7 | 3% | 217 MiB | 9 kB/s (15) | 0.4 kB/s | 0.6 kB |
| 200 | 2,400 | 11 | 7% | 251 MiB | 52 kB/s (167) | 6 kB/s | 0.5 kB |
| 1,000 | 12,000 | 107 | 38% | 384 MiB | 249 kB/s (2,971) | 55 kB/s | 0.5 kB |

With the same traffic, everything grows more slowly than the sites. With traffic that grows too, five times the sites used to bring
12 to 18 times the movers' bytes, and 10 times the ledger's. Those were two different things.

- **The ledger follows the work.** Nearly nine tenths of its bytes are plans. A larger backbone has longer trees, and more stripes
  where its trunks are full, so five times the requests are 10 to 16 times the hops. For each hop the bytes stay the same.
  (They are counted before compression, which leaves about a quarter.) In sites alone, this one is still worse than linear.
- **The orders were waste.** A busy site gets them more often, and each lists all its work again: 93% of the movers' bytes. Now
  each is a zstd patch on the one before (`net/patches.py`), and what is left is mostly inventories. Five times the sites bring
  5.6 and 4.8 times the bytes.

| Orders at 1,000 sites, the same frames | kB/s | |
|---|---|---|
| whole | 2,347 | |
| compressed, each by itself | 377 | It grows as before. |
| differences, field by field | | Not built: every new field of `Orders` would need a rule, at both ends. |
| **patches** | **27** | 1.5% of a core. Both ends still handle whole orders, so their CPU is as before. |

**Patches first broke the case of 20,000 active.** Orders of a megabyte used to fill a slow reader's socket, and the leader then
skipped to the newest. Patches fill nothing, so the stand-ins fell ever further behind, and requests were refused: answers of 23, 35
and 80 s, in three of five runs. Now orders go whole while a megabyte is unconfirmed. The burst's p99 there was 0.7, 0.7, 1.1 and
2.2 s before patches, and is 0.4 to 1.7 s in seven runs (median 1.2). At 1,000 sites, the rule costs 270 kB/s against 250.

## Far deadlines

On 1,000 sites nothing is booked more than two days ahead, since a week took 2.7 GiB and answers of 13 s. That default had not been
measured. `python -m bench.burst --scenario thousand --active 500 --burst 100 --later 7` has deadlines of up to a week. Each figure
is a run, on a machine of 8 cores.

| | Before | After |
|---|---|---|
| a burst of 100 in 20 s, p99 | 0.18 s | 0.16, 0.16 s |
| the worst while filling, 16 at once; it includes laying out the timetable | 5.1 s | 1.9, 2.9 s |
| across a frozen leader, worst | 7.1 s | 5.5, 4.9 s |
| across a killed one | 5.7 s | 5.6, 6.0 s |
| the worst of eight huge questions, as soon as possible or sooner | 3.7 s | 1.5, 1.0 s |
| the leader's memory | 1,135 MiB | 595, 590 MiB |

- **Links of one rate share their limits** (`planner/timetable/limits.py`). Those were three quarters of the timetable. Four hours of `urgent`
  and of `stormy` give the same histories as before.
- **"As soon as possible" had no bound.** With 400 large copies booked, one such question took **12 s**. Its search now turns rough
  after about 50 trees (1,300 on 40 sites), and the same questions take 3.2 s at most. Most promises are within a fifth of what they were,
  either way. But of 59, five came 1.2 to 3.2 times later.
- **Dear questions that pile up are hurried.** On full links a no costs 0.4 s, half of it for the offer. While a token has more
  than 2 s of questions waiting, they get rough trees, no long search and no offer.

**Full links still break the first promise there.** With `--active 600 --later 7` and larger copies, the worst answer:

| | Filling | Burst | Beside a storm | Failover |
|---|---|---|---|---|
| `--larger 10` | 2.4 s | 0.4 s | 1.2 s | **10.3 s** |
| ... with a horizon of one day | 8.1 s | 1.8 s | **15 s** | **21 s** |
| `--larger 30`, before | **30 s** | **76 s** | **none in 95 s** | |
| `--larger 30`, two runs | 4.8, 6.0 s | **23, 15 s** | **30, 28 s** | **47, 43 s** |
| ... with a horizon of one day | 9.5 s | **11 s** | **21 s** | **43 s** |
| ... with slots of five minutes | 3.8 s | 6.7 s | **14 s** | **27 s** |

The leader then answers about three such questions a second, and turns the rest away to ask again; the last three columns ask 5, 7 and
25 a second. A replan takes 7 s, most of it to sift and check plans of thousands of rounds. **A shorter horizon, which we used to
advise, does not help:** the same copies fill the links sooner, and it is full links that make an answer dear.

## Where it stops

- **Full links, already,** as above.
- **Plans, at about 1,000 sites** with growing traffic and slots of 30 s. In the worst slot they took 2.6 s of the 3 s allowed on one
  machine. On slower ones they took 3.2 and 3.3 s before the changes above, and 2.9, 3.4, 3.5, 3.7 and 4.4 s after: the replan shares
  the thread with dear refusals. Slots of five minutes allow ten times that.
- **CPU, at about 1,300 to 2,000 sites**, by extrapolation. The beat cannot stretch further, and an admission searches
  the whole backbone, so its total grows with sites times requests.

For 10,000 sites we would put the movers' connections into front processes that hand the leader one batch a beat; keep bookings
sparse; and search for trees between regions first. None of that is built.
