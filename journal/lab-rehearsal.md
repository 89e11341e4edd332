# Making real movers do what the simulator says

**The problem.** The simulator assumes that a link carries 95 chunks in a slot. `rehearsal` at a speed-up of 30 keeps
the ocean links full for three minutes, with 40 movers, 260,000 chunks and about 300 MB/s to one disk. All runs below
were on one 32-core machine that other work kept at a load average of 55 to 75, which turned out to be the lesson.

| Run | What had changed | Chunks a slot, par to sin | Missed, of about 1,430 | On time |
|---|---|---|---|---|
| 1 | | 36 to 92 | 51 | 6.20 PB |
| 2 | the lab at `nice -10` | 35 to 94 | 35 | 6.59 PB |
| 3 | the keeper in its caller's session | 55 to 96 | 10 | 8.30 PB |
| 4 (`2f4fa21`) | movers ask further ahead while they lag; other work made nicer | 91 to 96 | **0** | **7.93 PB** |
| 5 | as `nobody`, in a user namespace, the leader killed three times | | **0** | **7.93 PB** |
| 6 | only due bookings ask further ahead | 91 to 97 | **0** | **7.93 PB** |

Runs 4 to 6 pass the strict referee and the audit, with 1,425 replicas equal to their sources. Runs 4 and 6 gave the
simulator's answer to all 125 requests; run 3 to 123, which is why it landed more (one large copy swapped for another).
Answers took 20 ms at the median and 0.25 s at p99, and 2.1 s at most during a failover.
`python -m bench.lab_vs_simulator` repeats the comparison.

Repeated once at 6a138c1, on the final planner and at a load average of 25 to 71: **8.57 PB** on time, 123 of 125 accepted,
0 of 1,445 missed, and the simulator's answer to all 125. The audit and the strict referee found nothing. Answers took
0.16 s at p99.

**A wrong guess.** After run 1 we blamed the scheduler and raised the lab's priority, which did next to nothing. The
keeper had a session of its own, to be spared a Ctrl-C, and Linux shares the processors among sessions first: 46
daemons had the weight of one shell, whatever their `nice`. A process group spares it just as well.

**The real cause.** A mover asked for two chunks at a time. A chunk crosses in 0.1 s, but a starved event loop came back
after 0.3 s and more, so the link stood idle. The records showed it plainly: chunks arrived in pairs, with gaps between.
Two things changed at once before run 4, so we cannot say how much of the gain is the window's.

**What remains.** A machine that is too slow is a fault that nobody declared. The misses of runs 1 to 3 were all
announced, but the audit rightly found nothing to excuse them. This replay wanted about 12 free cores, and [now about 24](lanes.md#what-it-costs-a-slow-link); on fewer, use a
smaller backbone. A lower speed-up does not help, since the links keep their rate.

**The demo on two cores.** With a cold cache three controllers compiled the planner side by side, and the cluster was
up after 136 s. The lab now compiles it once before it starts them.

It then failed twice in a row, and showed a real fault: after the leader's kill -9 no controller was elected for as long
as we watched, once for three minutes. Leaderless, 40 movers called three controllers four times a second, directly and
through their neighbours, each time with a TLS handshake. That filled both cores, a candidate's lease ran out before it
could use it, and so the calls went on. A mover's pause now grows with the time that nobody has led: 59 calls from two
movers in 4 s before, at most 12 after (`tests/cluster/test_no_leader.py`). On the same two cores the demo then took
126 s, and a cluster that was kept leaderless for 6 s under load was whole again 6.8 s later. Each of those is one run.
