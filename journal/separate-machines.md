# On separate machines

**The problem.** The lab's daemons share a kernel, a disk and a clock, so it cannot cut the power, and its partitions and
wrong clocks are our own imitations. We needed the same replay and the same audit on machines that share nothing. How to
run it is in [docs/machines.md](../docs/machines.md).

**The machines** were virtual, with an MTU of 1,500, on a tunnelled network with round trips of 1 to 2 ms. The tunnels use
the machines' own cores, processors differ by up to a factor of two, and one site saw 41% of its time stolen for ten
seconds. An fsync takes under a millisecond there. A power loss kills the programs and drops what was not synced; the kernel
stays up, so no half-written block and no real reboot was tried. Each figure is from one run.

## Three decisions

**Each site plays its own users.** The files must be written and hashed where they lie. A central driver would need a
command channel to every machine, and would be the bottleneck at a thousand; we did not build one. The price is that a user
dies with its machine's power. So it notes each step, and after a restart submits its open requests again with their keys.
That turned out to be the best check that a yes survives.

**The evidence has a clock of its own.** The audit checks that a sender held a chunk before its neighbour asked for it, and
those two events can be a millisecond apart. The machines' dates differed by up to 39 ms before we touched them. We did not
want to loosen the audit, nor to time it by the cluster's clock, which is under test. So every site exchanges a datagram
with a timekeeper four times a second, and trusts the exchange with the least possible error: typically 0.8 ms.

That was not enough at first. In the first power run, 6 of 42,340 transfers seemed served too early; the two that we traced
by 0.2 and 0.4 ms, in the second after a restart, when the site's error bound was still 2.8 ms. A line now goes by the surer
of the readings before and after it (8726397), and the same evidence then shows none. The audit was not changed. On a
network with longer round trips this check will give false alarms.

**Counters are read by each machine,** and interpolated to the slot boundaries. Across a power loss that is an estimate.

## `rehearsal` on 44 machines

40 sites of 2 cores, 3 machines of 2 cores with a member and a controller each, and the timekeeper. All 130 links shaped to
10 Mbit/s, seed 1, a speed-up of 10, no faults, at about de48115.

| | 44 machines | simulator |
|---|---|---|
| on time | 7.93 PB | 7.93 PB |
| accepted, of 125 | 123, the same ones | 123 |
| missed destinations, and false alarms | 0 of 1,425, and 0 | 0 |
| carried by the links | 10.19 PB | 10.30 PB |
| answers: median, p99, most | 26, 155, 173 ms | |

All 17 checks held, over 272,546 transfers and 1,425 replicas, and so did the outside referee's strict ones. The busiest
links carried 96 chunks in a slot against the 95 that the plan assumes, at 1.045 bytes on the wire for each one. A site's
busiest ten seconds took 39% of its two cores at the median. Scaled to real time, the fullest site would hold about 31 GB
with its own source files, and the next 22 GB.

Repeated at 2de89d7, with 2 to 8 cores a site: 7.93 PB, the same 123 accepted, none missed, and both judges clean. The links carried 10.78 PB, as in the
simulator, and answers took 0.28 s at p99. On one machine at a speed-up of 30 the answers and the volume were the same, with 0.13 s at p99.

## `rehearsal` in real time

The exact stand-in scale: 44 machines, 130 links of 10 Mbit/s, 100 MB for each TB, slots of five minutes, no faults. There were two runs.

### With room on the disks

At 9af6d3d, with no limit on space in the cluster file or the simulator. We sized each site by all that is sent to it or published there
until its deadline, which gave 36 to 58 GB on 2 to 8 cores. A machine had only 32 GB of disk, so **the rest of each file system was in
memory** (one btrfs over both). This run therefore says nothing about durability. The last copy landed after 97 minutes.

| | Target | 44 machines | Simulator |
|---|---|---|---|
| missed destinations | none | **0 of 1,425**, and no false alarm | 0 of 1,425 |
| the same answer | 95% | **100%, 125 of 125** | |
| accepted | | 123 | 123 |
| on time | | 7.93 PB | 7.93 PB |
| carried by the links | | 10.74 PB | 10.78 PB |
| answers: median, p99, most | | 44, 143, 145 ms | |

All 17 checks of the audit held, over 287,433 transfers, and so did the outside referee's strict ones. Links slowed down with no fault 12 times
instead of 40, to between 4.9 and 8.4 Mbit/s. We did not look for the cause; other tests shared the machines' tunnelled network.

Both refusals were close: the first request needed 4.88 GB where 4.87 GB were left. So the same answers owe something to luck, though
with room on the disks one different answer would probably not have caused ten more. The planner had also gained
[elbow room](elbow-room.md) since the first run, so the disks are not the only difference.

### With small disks

The first run, at cb329f5; the last copy landed after 88 minutes. Most disks had 24 GB free, so every site got `--space 24GB`, and the
simulator the same. Three sites were larger machines, and kept their source files in memory. Replicas were hashed as they
landed, and removed when their request was over.

| | Target | 44 machines | Simulator |
|---|---|---|---|
| missed destinations | none | **0 of 1,300**, and no false alarm | 0 of 1,418 |
| the same answer | 95% | **91.2%, 114 of 125: missed** | |
| accepted | | 113 | 122 |
| on time | | 7.24 PB | 7.26 PB |
| carried by the links | | 9.60 PB | 9.25 PB |
| answers: median, p99, most | | 21, 133, 154 ms | |

**Ten of the eleven differences seem to follow from the first.** Ten minutes in, the machines accepted a copy of 96 TB to seven
sites, and landed it 12 minutes early. The simulator finds no plan for it, but does if its deadline is 150 s later, of 61
minutes. That copy then took 40% of the disk at each destination, and ten requests that the simulator accepts were refused
for lack of space, nine of them at `lax`. Given the 150 s, the simulator also refuses one request after another at `lax`, and
more of them: 21 in all. So the limit on space turned one borderline answer into eleven. We had expected it to be harmless,
since it cost the simulator only a few requests.

**The audit and the outside referee both flagged one transfer of 256,918** as asked for before its sender held the chunk, by
0.6 ms. The other checks held. The fault was in the evidence: the receiver's player had paused between reading its two
clocks, so one reading of the offset was 1.98 ms where those before it were −1.16, and that reading dated this transfer. With
theirs it is 2.5 ms after. A run on 12 machines showed the same, twice. The player now takes the closest of three readings
(285eee4), and [later runs](thousand-machines.md) had it. This run's verdict stands as it was given.

**Links slowed down with no fault: 40 times, to between 5.1 and 8.5 Mbit/s,** and promises were repaired 117 times. The
movers measured correctly. On a busy site the shaper had dropped nothing, and a slow connection had a BBR estimate of
1.9 Mbit/s, a least round trip of 1 ms and a present one of 133 ms. Our reading is that the flow in the other direction kept a
queue in the shaper, because acknowledgements were not counted against its rate, and that this connection's acknowledgements
waited in it. They are counted since 159ae28; [the runs after it](thousand-machines.md) say how much is left.

## Faults, on 17 machines

10 sites and 20 links (`bench.ten_sites`), offered 70 to 77% of all that the links carry; 3 members, 3 controllers and the
timekeeper, each alone. The controllers had 2 cores and the rest 1. A speed-up of 15, so a slot is 20 s. Without faults,
14 of 14 requests landed and the audit was clean.

### Power loss

Ten in 250 s, each for 2 to 8 s: a site, the leader, all sites, a member, a member that came back with an empty disk, all
members, another site, all members and controllers, **all 16 machines** with one member back empty, and all sites again.
No daemon was left running after any. Before three of them we wrote an unsynced file on each machine hit, and it was lost.

| 60 requests | first run | after the three fixes below |
|---|---|---|
| accepted, and read back with the same id and promise | 52 of 52 | 52 of 52 |
| chunks that users had been shown as verified, and gone after a restart | not measured | **0 of 23,901**, over 32 restarts |
| replicas that hash like their source | 277 of 277 | 277 of 277 |
| missed destinations | 5 of 281, **one of them silent** | 6 of 280, each with at least 4 scenario minutes of notice |
| false alarms | 21 | 19 |
| slowest answer, retries included, while no controller could lead | 10.1 s | 13.4 s |
| the audit | broken | all 17 checks held |

The second run had the same requests and the same faults, but by our own delay they began 20 s later, and two partitions
were added at its end. So it did not repeat the coincidence behind the silent miss: only that fix's unit test does. The false
alarms are many. A site that is down is given up early, and these were back within seconds. We left that as it is.

A member was voting again 2 s after its start, with its disk or without. After all three lost power they needed under 4 s, and a
controller led 6 to 7 s after the power came back. Nobody had to do anything. No mover found a damaged chunk.

**Bug: a silent miss** (3b64ce8). After the loss on all machines, a mover was back 1.8 s before a promise, and a leader only
1.6 s after it. The mover had its saved orders, but held its last call for 5 s "in case they are out of date". It now holds
back only promises that are already past. If the destination, the controllers and the client are all off at the deadline,
there is still nobody to raise the miss.

**Bug: links died a second time** (2269d8a). When a site came back, its neighbours' reports still said that they heard
nothing, so up to five links fell to zero again for a second, and were repaired around. A zero is now ignored for `silence_s`
after its sender's return.

### Partitions, delay, clocks and disks

One run of 88 requests at ed830a6: 74 accepted, **none of 426 destinations missed, all 17 checks held**, 5 false alarms, and
the slowest answer to a request took 3.0 s. The dates stayed wrong from their row to the end.

| Fault | How we know that it hit, and what happened |
|---|---|
| leader cut off from the ledger, 15 s | another led after 3.9 s |
| a site cut off from the controllers, 25 s; another one way, 20 s | each reported through a neighbour within 4.6 s, and was never called down. Its own users waited it out |
| a link cut one way, 20 s | measured as dead after 5.2 s, and as whole 1.7 s after its end |
| 200 ms and 1% loss on all that a site and all controllers send, 30 s | reads took 0.41 s at the median instead of 9 ms; no failover, and no link was lowered |
| `date -s`: sites +5 and −6 min, controllers +7, −4 and −9, members −5 and +5 | each new leader logged its error and kept the cluster's time, through four failovers |
| a site's disk at 1 MiB/s, 30 s | "the store is too slow" after 12 s |
| a site's disk full, 25 s | "no space left"; six requests refused for lack of room; it carried on afterwards |
| a member's disk at 20 operations a second; another's full | nothing visible. etcd allocates ahead, so **the full disk probably never bit** |
| leader cut off from all sites but not the ledger, 22 s; and one way, 18 s | **another led only after 17 s**, both times |
| leader deaf to the ledger, 14 s; mute to all, 14 s | another led after 3.6 and 2.5 s |
| each member in turn cut off, both ways or one, 10 to 12 s | no failover |

**Bug: a leader that no mover reaches was slow to make way** (4775f2e). It counted open connections, and a partition leaves
those open for three times `silence_s`: 30 s with the default slot. For two thirds of that it called every site down, which
caused all 5 false alarms. The lab's test had passed, because it only asked that the copy land. The leader now counts the
movers that have spoken in the last four heartbeats. Under the same two partitions, another then led after 4.7 and
5.0 s, and no site was called down. The rest of this run was not repeated.

## What went wrong on our side

- In the first power run the program that notes what users were shown had not started, and the comparison printed "0 gone"
  of nothing. It now fails when it has no evidence.
- The first partition run was void: its players were from a revision that had not been type-checked after a merge, and crashed.
