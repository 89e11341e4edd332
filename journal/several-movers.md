# Several movers at one site

One mover carries about 570 MB/s on a core, and a site's links carry twenty times that. The planner should go on seeing one
site, and a site with one mover should run the code that it ran before. [The user's page](../docs/several-movers.md) says
what was built. This says why.

## Who decides

| Way | Why not, or why |
|---|---|
| The controller splits a site's orders by ranges of chunks | Its connections and work grow with the movers. While no controller leads, a dead mover's range would not move, though orders are meant to last an hour. And somebody at the site must still land. |
| A lead with stateless hands, whose connections are all inlets of the lead's core | Stalls and takeovers come free. But the core hears of every piece, 12,000 a second at 100 Gbps, and the meter needs the hands' clocks. |
| Each mover takes the chunks whose number is its own, modulo the crew | No dealer, but the slowest mover sets the finish, one with a broken port holds its chunks for ever, and a join needs a handover all the same. |
| **Whole movers, and a lead that deals chunks a few ahead** | The transport, the pacer, the meter and the picker are unchanged. The lead hears of chunks, not pieces. |

Only the last was built; the others were ruled out on paper. The lead is chosen by renames in the shared store, not through
the controller or a vote: the store is what it must be fenced from, and a crew of two has no majority.

## A mover that wakes

**Its writes.** One mover writes pieces in place before their chunk's hash is known. In a crew, one that froze between `open`
and `write` could put a damaged piece into a chunk that another has since confirmed, or, through the hard link, into the
replica. A lock would be held by the frozen mover for ever, and no rename stops an open descriptor. So a chunk waits in the
mover's own spool until it is verified, and a late write stores the bytes that are there already. It still changes the file's
mtime, which the late writer puts back.

**Its books.** The lead reaches the store through a symbolic link that its successor renames, so whatever it tries fails with
`ENOENT`. We missed that this very error means *damage* to the store's code. We had stopped such a lead's inventories, but
the outside check caught it answering a publication with a final 400. It now says 503, and its successor is asked.

**Its budget.** Dividing the rate at the receiver, which owns it for one mover, would need a lease that the sender can check
across the link, since a sender goes on serving a frozen receiver. So the sending site divides it, with leases that never leave
the site. With the shares ignored, the cluster test finds the link 0.75 s ahead of its rate and fails; it allows 0.41 s.

## What eight carry

`python -m bench.crew`: one dataset of 64 files, 2 GB for each mover, 16 MB chunks, TLS on loopback, as many movers at each
end. **Each mover is held to one core, and the stores are in tmpfs**, since the machine's one disk is the limit otherwise. So this
shows that the movers scale, and nothing about any shared file system. Three alternating runs, with 3 to 7 other cores busy:

| Movers | Carried, MB/s | Times one | Published, MB/s |
|---|---|---|---|
| 1 | 563, 564, 591 | | 1,906 to 1,947 |
| 2 | 780, 788, 839 | 1.4, 1.4, 1.4 (see below) | 3,783 to 3,845 |
| 4 | 1,779, 1,630, 1,985 | 3.2, 2.9, 3.4 | 7,661 to 8,053 |
| 8 | 3,706, 4,310, 4,443 | **6.6, 7.6, 7.5** (target 6) | 15,280 to 15,373 |

The worse runs, all of eight against one:

| | Times one | |
|---|---|---|
| The first version, with 9 to 29 cores busy | 4.2, 5.8, 4.4 | A single run before these had said 6.7, because its one mover was the slow one. |
| The last version, with 16 to 26 cores busy, so that 16 were not free | 4.4, 5.2, 6.4 | Two carried 1.7, 1.7, 1.6 times, and four 3.4, 3.3, 3.6. |
| 256 MB chunks, which wait in a file, as production's 1 GB do | **5.7, 4.0;** the last version, with 11 to 22 cores busy, **3.7, 3.8, 4.9** | **Missed.** A receiver then does 340 to 470 MB in a CPU-second, against 590 to 760 alone. |
| The dataset is one file | **1.8, 1.8** | About 1 GB/s in all. It is the kernel's lock on one inode. |

[On separate machines and CephFS](shared-file-system.md) the large chunks were looked into, and measured again.

What changed after the first version:

- **The spool's extra copy** cost a receiver a quarter of its bytes for each CPU-second, in `/tmp` and in tmpfs alike. Chunks
  now stay in their receive buffers while all fit in 128 MiB, and that costs 0 to 12%. Large chunks still pay. A hash for each
  block would let them be written as they come, but the manifest has no room for those.
- **Movers hoarded.** They were dealt what their part of the link could carry, 1.5 GB each, and could take a tenth of it.
  They are now dealt half as much again as they have lately delivered. We expected this to explain the idle cores. It did not.
- **Two receivers used one sender.** The sign was that two carried exactly what one sender does in a CPU-second. A mover that was
  called before it had started was avoided for two `silence_s`, even after it had joined. Mending that was not enough: a
  connection that is renewed because it crawls, as any does far below its declared rate, was held against the sender too.
  That last fix came after the first table.

## Faults

`python -m bench.crew_faults`: sites with 1, 2, 3 and 4 movers, every link busy both ways, and 55 to 75 overlapping kills and
freezes in two minutes, a third of them of a lead. The load on the machine was 25 to 85, unless more is stated. A seed fixes the draws, not the timing.

| | Late | Wrong | Chunks fetched again | Links reported dead | Furthest ahead of a rate |
|---|---|---|---|---|---|
| No faults | 0 of 117 | 0 | 0 of 7,605 | 0 | 0.09 s |
| First version, four runs | 2 of 447, and 5 `will_miss` | 0 | 0 of 29,055 | up to 4 a run | 0.08 s |
| After the next two fixes, three runs | 0 of 315, no `will_miss` | 0 | 0 of 20,475 | 0, 0 and 4 | 0.10 s |
| The same three seeds again, at a load of up to 200 | **4 of 345**, and 7 `will_miss` | 0 | 1 of 22,425 | in two runs | 0.15 s |
| After the third fix | 0 of 342, no `will_miss` | 0 | 0 of 22,230 | 0 | 0.10 s |

- A new lead said, as any mover did after a start, that it obeyed no orders. The controller then counts its partial chunks as
  lost for a moment, and gave up promises for that. It now owns the saved orders.
- During a change of lead every mover refuses for a moment, so a neighbour went back to the frozen one and waited for it until the
  link counted as dead. It now tells a refusal from a hang.
- A second fault within a change still made the link count as dead, and it then took 4 to 10 s to be probed back up. So a
  neighbour that has several movers now gets twice the silence. A link from it that is really dead is reported that much later.

A fault is not free. On one full link between two crews of three, at a load of up to 190, two runs of each:

| Seconds of the link's time that were lost | Killed | Frozen |
|---|---|---|
| A follower | 0.4 to 0.7 | 0.3 to 0.9 |
| The lead | 1.4 to 1.8 | 1.1 to 1.9 |

The lease is 1 s there, and a round 2.5 s. We first wrote that no promise is touched. The outside check's `crews` phase, which
books links full and excuses no fault of a mover, **still found late copies** after changes of lead, in two seeds of three (before the third fix). At
slots of 5 minutes the same two leases are a tenth of a round, but that has not been run. Followers could go on fetching and
serving through a change if their loans outlived the lead. Then a successor would have to learn of those loans, or wait for
them, and we chose the rule that is easy to check: nothing outlasts the lead's own lease.

The same check found 4 chunks of 39,000 that were verified twice. Their mover had frozen between the hash and the sync.
[movers-that-go.md](movers-that-go.md) says what was done about both.
