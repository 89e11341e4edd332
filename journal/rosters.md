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

In the last run 239 of 490,077 asks were for a chunk that the site had: one that was on its way when it changed hands. A crew never did that, and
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

## Figures

