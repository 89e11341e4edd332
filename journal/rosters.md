# Several machines at a site, with no election

A site's movers used to form a [crew](several-movers.md). One led by a lease in the shared store, dealt chunks to the others and lent them
shares of the links. That took 2,150 lines, against 990 now, needed [a specially mounted CephFS](shared-file-system.md) even at a relay, stopped the whole
site whenever the lead changed, and [broke a rule of the outside check in about one run of four](movers-that-go.md). The controllers already
have a leader, a ledger and a session with every site. So the second leader went, and the first does its job.

## The design

Each machine is a plain mover with a session and orders of its own. The leader keeps the site's roster, sums the inventories
(`controller/state_machine/rosters.py`) and derives the orders (`pairs.py`). To a mover, a neighbour is another mover, and each pair is an
ordinary link with a rate. The planner did not change. [The user's page](../docs/several-movers.md) has the rules.

These were decided by argument, and only the chosen side was built:

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who fetches a chunk? | Chunks go round 840 shards, and shards go round the movers. | A rendezvous hash of each chunk. It is as stable, but spreads at random: of 48 chunks on 8 machines the busiest gets about 10, not 6, and a copy waits for the busiest. |
| Who may use how much of a link? | Cut, wait until both ends obey, then raise. The shares are in the ledger. | Leases on shares. They would stop every link when the controllers are away, which today costs nothing for an hour. |
| Who lands and deletes? | One steward for the site: the oldest member. | One for each dataset, by hash. A machine that joins would restart landings, and two could claim one name. Admission books a site's local work as serial anyway. |
| What does a site with a shared store hold? | What its steward has read there. | The union of all reports. One stale mover would then hide a chunk that another has found damaged. |
| How do movers hear of each other's chunks? | Each rewrites a small file of its latest changes, and reads the others'. | Through the leader, which would cost new orders at every heartbeat. |

## What the seeded trials found

`python -m tests.seeded --fault machines` gives each site one to four movers, and kills, freezes and cuts off single machines, beside failovers and
link faults. Every 20 ms it adds up what all pairs may send.

| Version | Seeds failed | Why |
|---|---|---|
| Every link divided among all movers | 36 of 1,500 | Mostly **late with no fault.** With 12 chunks in a round and 4 by 3 movers, a pair has a twelfth of the rate, and one chunk takes it a round. We had thought only of production, where a round has 900. |
| Slow links left to fewer movers | 204 of 1,200 | Two links into one site now gave a chunk to different movers, so **it came twice.** |
| A chunk is ordered over two links only if one mover would take it | 7 of 1,200 | The link that kept it could be one whose sender would never have it. And a relay's mover with one 42 kB chunk to send got 2% of the rate. |
| The earlier round keeps it | 1 of 1,500 | A relay's link never recovered from a measured loss, since probes were ignored while its weights kept changing. They now count. |

Later 800 seeds all passed. With faults that strike both ends of a pair, 1 of 1,000 failed, because the imitated store let a late mark count in a
staging file that had been replaced, which the real one does not. In the run of 1,500, 239 of 490,077 asks were for a chunk that the site had: one that was on its way when it changed hands. A crew never did that, and
the trials now only bound it. Four planted bugs are noticed, among them raising a share before the cut is confirmed, and waking with the old share.

## Machines that wake late

- **Links.** A mover that has stood still for as long as the leader waits closes its links until orders name its new incarnation. Orders that lay
  in its socket meanwhile do not.
- **Writes** are of verified blocks, into a folder that a landing takes away. But a landing links large files into the replica, so a descriptor that
  was open still reaches them. The bytes are the same, and the mtime is not, which made the file look like a user's. A writer now looks before
  each block, and puts the time back if it was overtaken all the same.
- **Deletions.** We first deleted the crew's fences with the crew. That was wrong: with no election there is still a former steward, and a rename
  that it was about to make would take the replica that its successor had just landed. Both fences are back, in a smaller form: a folder that the
  successor removes, and requests to a bucket that expire.

## What the outside check found

`python -m checks.outside --phase machines --seed 1` strikes six sites' movers about 55 times in two minutes, beside a failover every ten
seconds or so. It excuses no miss for a lost mover. It ran on a machine of 8 cores.

| Run | Rules broken | What we changed |
|---|---|---|
| First | Six destinations late. Three chunks came twice. | Every relay's mover had a store of its own, even on one disk, so each fault there lost chunks. Movers now notice whether they share a store (846e0bd). Also, a new steward's first report lacked its predecessor's last chunks, and they counted as lost. |
| Second, at a load of up to 19 | Four late, by up to 14 s. **Half of a removed replica came back.** Two chunks came twice. | A steward woke in the middle of deleting, beside its successor, and took what the other had not yet deleted for users' files. And a mover whose connection ends is now replaced at once, not after 1.25 s (84b931d). |
| Third | None. | |
| `--phase silences --seed 1` | None. | |
| `--seed 2` | Two destinations were warned of a miss, and landed in time. One chunk came twice. | Nothing yet. |

So the phase does not hold on every seed, as the crews' did not. A lost mover cost its links about half a second, and nothing can take over while the controllers are failing over,
where a crew could. A chunk that a mover has synced but not yet marked is fetched again, where a crew salvaged it.

## Figures

Two sites had eight movers each and two had one, each on a virtual machine of 2 cores. They shared **MooseFS 3.0, mounted with no options,** with one
copy of each block, eight more machines for its disks, and one for its metadata, the controller and the users. These kernels have no NFS or CephFS
client. The links were declared at 200 Mbit/s for each mover, as for the crews. We did not try more, so 1 Gbps for each is not shown, and the single
mover is held by its link and not by its machine. The dataset is one file of 512 MB for each mover, in chunks of 64 MB. The time runs from the request
until the last chunk is durable, and landing took 3 to 5 s more. Every replica was hashed from another machine.
[The commands](../docs/several-movers.md#trying-it-on-your-machines) are on the user's page.

| | Mbit/s | Times one (target 6.5) |
|---|---|---|
| One | 186, 186, 186 | |
| **Eight** | 1,449, 1,046, 1,390 | **7.8, 5.6, 7.5** |
| **Eight,** again, on later code | 1,164, 1,433, 1,461 | **6.2, 7.7, 7.8** |
| Seven, with one of the destination's eight away | 1,302, 1,303, 1,303 | 7.0 |
| Eight as a crew, earlier, on a tuned CephFS with chunks of 256 MB | 547, 533 | 3.0, 2.9 |

So four runs of six met the target. In the first slow run MooseFS refused two writes with "File exists", probably as two movers created one file
at once, and they paused. That is retried since f26b944. The second slow run is not explained.

**Faults.** `load a b 600 10 150 24` sent 24 copies of 600 MB, each way in turn, which is about a sixth of the link. Meanwhile three movers were killed and four frozen, stewards among
both, and one machine lost power. All 24 were on time and right. But after the power loss copies to that site stood for up to two minutes, and one
landed with only 2 s to spare, after a warning. We take that to be MooseFS's lock on what the dead machine was writing, and did not confirm it.
That mover also could not start again, since the file system kept its `flock`. Its lock is now local to its machine, and it then came back.

The movers' probes on this file system promised only 0.7 datasets and 6 files a second, and hashing at 4 MB/s, though publishing ran at 140 MB/s.
