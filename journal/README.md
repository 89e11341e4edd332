# Journal

One file for each key decision: the problem and how we knew, the options with their numbers, the choice, and the wrong
guesses. Most figures were taken on one 32-core machine that other work kept busy; each entry says where it matters.
The *referee* is a checker of histories that was written independently of Duecast, and is kept unchanged as `bench/referee.py`.

## The first version

The first commit that does the whole job is **`2f4fa21`**. Later versions are measured against it
([first-and-last.md](first-and-last.md)). With real processes
and bytes, `rehearsal` (seed 1, speed-up 30, shaped links) passed the strict referee with 7.93 PB on time, 123 of 125
requests accepted, no miss, and the simulator's answer to all 125. Answers took 20 ms at the median and 0.25 s at p99.

Simulated, seed 1, in on-time destination-PB:

| | `steady` | `overload` | `urgent` | `crowd` |
|---|---|---|---|---|
| The first planner, a few commits before it | 519 | 725, without making room | 357 | all 3,200, 2.8 ms at p99 |
| At `6a138c1`, with no promise broken by the referee or the audit | 527.5 | 737.3 | 357.6 | all 3,200, 4.9 ms at p99 |
| At `2de89d7`, with [elbow room](elbow-room.md) | 534.8 | 770.1 | 363.2 | all 3,200, 5.6 ms at p99 |

## The planner

| | |
|---|---|
| [plain-planner.md](plain-planner.md) | What each mechanism was worth on whole runs, what was deleted, and one budget for each search |
| [urgent-share.md](urgent-share.md) | Keeping room for urgent copies: a fixed share, a learned one, and repacking |
| [hops.md](hops.md) | How the plan accounts for the time a hop takes: rounds within a slot |
| [bookings.md](bookings.md) | What a plan is made of |
| [trees.md](trees.md) | Steiner trees by dual ascent, against the known optima |
| [prices.md](prices.md) | What a link costs; moving stripes; congestion prices |
| [making-room.md](making-room.md) | Moving other promises before saying no, against an exact solve |
| [effort.md](effort.md) | How hard to look, and why less can land more |
| [refusals.md](refusals.md) | Proving a no, and why it at first failed on `steady` |
| [elbow-room.md](elbow-room.md) | Letting the cuts decide, and lending a third of the reserve for packing |
| [reserve.md](reserve.md) | The reserve, sites that are down, and what to give up |
| [site-resources.md](site-resources.md) | Booking a site's space and time; sharing bookings between requests for one dataset |
| [peers.md](peers.md) | Amoeba, DCCast, DDCCast and DaRTree, side by side |

## The controller and the ledger

| | |
|---|---|
| [replan-in-steps.md](replan-in-steps.md) | A replan that never makes a request wait |
| [planning-workers.md](planning-workers.md) | Searching in parallel and committing in one place, so that an answer has a deadline |
| [controller-turns.md](controller-turns.md) | Sharing the leader's one thread |
| [controller-failover.md](controller-failover.md) | An answer within 10 s, across a failover |
| [unacknowledged.md](unacknowledged.md) | When a successor may turn a saved yes into a no |
| [live-standbys.md](live-standbys.md) | Standbys that apply the log, and what else grew with the load |
| [starved-leader.md](starved-leader.md) | A leader that is short of CPU, and what made that worse |
| [thousand.md](thousand.md) | 1,000 movers and 2,000 active requests on one machine; how the leader's load grows |
| [controller-clock.md](controller-clock.md) | Whose clock a promise is on |
| [ledger-log.md](ledger-log.md) | A fenced log in etcd |
| [ledger-members.md](ledger-members.md) | Running etcd so that an old disk cannot vote |
| [ledger-healing.md](ledger-healing.md) | A ledger that heals after one machine is gone and another reboots |
| [misuse.md](misuse.md) | What one caller, or one edit of the cluster file, may cost everyone else |

## The movers

| | |
|---|---|
| [mover-store.md](mover-store.md) | How a mover stores, lands and trusts data |
| [dataset-format.md](dataset-format.md) | Blocks with hashes of their own; publishing, verifying and landing on all cores |
| [true-complete.md](true-complete.md) | When "complete" was false, and when files were lost |
| [site-work.md](site-work.md) | Local work in the order of its promises; measuring a site's speeds |
| [lanes.md](lanes.md) | Filling long, fast links: lanes of many streams, worker processes, and speed tests |
| [mover-links.md](mover-links.md) | Keeping links full, and within their budgets |
| [mover-measuring.md](mover-measuring.md) | Noticing a loss that nobody declared |
| [mover-cpu.md](mover-cpu.md) | Bytes for each CPU-second, against rclone; TLS on the socket itself |
| [huge-datasets.md](huge-datasets.md) | 200 TB in millions of files: messages, memory, and a pack that was too large |
| [rosters.md](rosters.md) | Several machines at a site with no election: rosters, shards and pairs |
| [several-movers.md](several-movers.md) | The earlier design for several movers, crews: a lead, a fence, and loans of a link |
| [shared-file-system.md](shared-file-system.md) | Several movers on separate machines and CephFS: mount options, faults, and what eight carry |
| [movers-that-go.md](movers-that-go.md) | What a mover's crash costs its site, and how that was cut |
| [race.md](race.md) | One large copy, against the smallest cut, rclone and BitTorrent |
| [buckets.md](buckets.md) | Datasets in S3 buckets |

## Checking it

| | |
|---|---|
| [audit.md](audit.md) | An audit that believes as little as it can |
| [seeded-trials.md](seeded-trials.md) | The real decisions under seeded faults |
| [lab-network.md](lab-network.md) | The lab's network, without root |
| [lab-rehearsal.md](lab-rehearsal.md) | Making real movers do what the simulator says |
| [lab-faults.md](lab-faults.md) | Random faults on real processes |
| [separate-machines.md](separate-machines.md) | Power loss, partitions and `rehearsal` on separate machines |
| [thousand-machines.md](thousand-machines.md) | 1,000 separate machines, with three faults at the peak |
| [strict-judges.md](strict-judges.md) | Five loosened checks made strict again, what they then found, and fewer false alarms |
| [true-causes.md](true-causes.md) | Warnings that are true and stay true; a promise that planned work broke |
| [typed-causes.md](typed-causes.md) | Causes as recorded facts instead of guessed sentences, and warnings as one state machine |
| [excuses.md](excuses.md) | A miss is excused only by a fault that hit its own plan; the fault replays under that rule |
| [no-fault-search.md](no-fault-search.md) | Random legal use with no faults: what it found before and after |
| [outside-check.md](outside-check.md) | An independent check of the promises |
| [outside-check-apart.md](outside-check-apart.md) | That check widened, and on 16 separate machines with real power losses |
| [independent-check-sites.md](independent-check-sites.md) | A check of the planning workers, shared bookings and live standbys, and the five defects that it found |
| [independent-check-movers.md](independent-check-movers.md) | A check of the rebuilt movers: awkward trees, faults, mutations, and the rules that several movers at a site still break |

## Using it

| | |
|---|---|
| [command-line.md](command-line.md) | The command line |
| [console.md](console.md) | A live console that does not slow the answers |
| [first-use.md](first-use.md) | A new user, without root, on a bare machine |

## Keeping it

| | |
|---|---|
| [order.md](order.md) | Reading the whole tree as its heir: what was merged and split, and what stays written by hand |
