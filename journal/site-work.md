# In what order a site does its own work, and how it knows its speed

**The problem.** With no fault at all, copies were late because of what else their sites were doing. A mover had four
threads for landing, four for hashing and four for reading, each first come, first served, and all sharing one
interpreter. Admission now books a site's time, which means nothing unless the site works in the order of its promises.

## What we measured

`python -m bench.busy_site SCENE`, real processes, 10 s slots, each run on a 4-core machine of its own. The disk was
ext4 with a journal, except for `large_publishes` (sparse files) and `reads_at_the_source` (memory). Each figure is one run.

| Scene | 387ceda | Now |
|---|---|---|
| `landings`: an urgent 25 MB arrives while four patient trees of 100,000 files land | 18 and 25 s late; its landing takes 28 and 34 s | on time; 0.15 to 0.23 s |
| The four patient trees, all landed | 42 and 43 s | 27 to 31 s |
| `large_publishes`: 1 kB behind four of 20 GB | 45 s | 0.13 s; the four take 46 s as before, and 52 s in a second run |
| `publishes_at_the_source`: 8.4 s worth of small files, while four trees are being published | 14 and 15 s, and 8 publishes | 9.8 to 10.6 s, and 12 to 16 publishes |
| `reads_at_the_source`: 10.5 s worth of one file, while five other links carry tiny files | 24 and 31 s late | on time; 10.7 s |
| `removals`: the same copy, while 3,000 replicas are removed | 13.0 s | 10.6 and 10.7 s |
| `small_datasets`: 1,500 of 1 kB, each due in 10 s | all accepted, 816 to 1,169 late | 164 to 283 accepted, none late |

On a link of 400 Mbit/s, four publishes of tiny files held a large file to 150 Mbit/s and made it 4.4 s late. It now
goes at the link's rate. `tests/cluster/test_site_work.py` has that scene and the first two; all three fail on 387ceda.

## The order of work

The rule is in `mover/core/turns.py`: one promised job at a time, earliest promise first, preempted within a step.

| Option | Why not, or why |
|---|---|
| More threads | The interpreter is the bottleneck. Four landings side by side took half as long again as one after another. |
| A priority queue in front of the threads | Cannot take a thread back. A landing of a million files has minutes to run. |
| Jobs as generators, or cut into resumable batches | Every loop in the store would have to be turned inside out, with its open folders and locks. |
| Processes with `nice` | Frees the interpreter, but orders only the CPU, and only roughly. |
| **A thread for each job, which waits at `give_way()` unless it has the turn** | The store stays plain blocking code. Nearly every long loop reads a listing or a file, so a handful of calls covers them. |

Only the last was built. Parking threads brings three dangers, and each has a standard answer:

- **A job that hangs** on a bucket or a sync would keep the turn. One that takes no step for a tenth of a round is passed over.
- **A parked job may hold a lock** that an urgent one needs. The store's locks have priority inheritance.
- **Under overload, earliest-deadline-first serves the hopeless first.** A promise that has passed, or was given up, goes last.

Work with no promise gets 15% of the time while there is promised work or a chunk is being read or written, and all of
it otherwise. Such jobs take turns, round robin. At first strictly one ran at a time (`5473eda`), and 1,500 small
publishes took 13 s against 8. So short jobs, and those that hash large blocks outside the interpreter, run four at once.
Short first meant three slices of time. The search for broken promises then found 64 publishes of 1 kB that took up to
10.6 s: they spent their slices waiting for syncs. It now means 200 steps, and a short job runs to its end.

The optional second hashing of large files before a landing is booked by nobody, so it stops when another promise waits.
A landing whose requests are all cancelled stops too: its space may have been promised to another.

**What the scheduler does not order** is the reading and writing of chunks. A read that was parked would block every ask
behind it on its link, and the receiver would measure a loss. We expected that to be harmless, and were wrong twice:

- A chunk of 10-byte files is 12,500 opens. Five links asking for those took all four reading threads, and the scheduler
  alone left `reads_at_the_source` 23 and 26 s late. Such chunks now have one thread of their own.
- Manifests weigh nothing in a link's window, and removals were queued all at once, so thousands of either could lie ahead
  of an urgent chunk on the one writing thread. Now at most 64 small datasets are fetched ahead of their bookings, and
  removals go one at a time. The first limit at first held back all work ahead, which slowed an urgent copy from 10.7 to 15 s.

We also expected a patient landing's sync of the whole file system to delay an urgent one, and planned to sync in slices.
With 1,000 small files in the urgent copy it landed in 0.23 s at worst, so that was not built. Syncing each file already
races a slow sync of everything ([mover-store.md](mover-store.md)).

## What a dataset costs

A dataset of 1 kB takes two round trips, about fifteen syncs and a dozen creations and renames. In a profile of 1,500 at
once, the writing thread spent three quarters of its time making their folders, and the event loop over half of its on
orders that named them all again. A site did 70 to 110 a second. With landings one at a time, and orders for 1,500 that
admission no longer accepts, it does 45 to 90: syncs no longer overlap. We kept that, because a serial machine is one that
can be booked, and removed no sync, because each guards against a power loss. The cost is booked instead.

## Measuring

At its first start a mover lands four made-up datasets in a scratch store, with the real code, and creates 225 files
(`mover/calibration.py`). That takes under 0.1 s. Each real landing or verification then corrects the costs that it depended on, by at most a
factor of two, so that one frozen job cannot make a site refuse everything (`mover/core/speedometer.py`). The store
remembers the result. A site reports a third of what it has measured.

We thought that any probe would do, since real work corrects it. But sources and relays land nothing, and a site that
refuses everything never learns. The first probe (`85f460d`) was wrong in three ways:

| It measured | Reported | Now |
|---|---|---|
| The start of 300 movers on 8 cores | a median of 0.74 datasets and 40 files a second; ready after 23 s | It waits while the machine is crowded: 17 and 2,900; ready after 13.5 s, or 9.2 s with no probe |
| A landing of 200 files, which syncs them one by one | 300 to 590 files a second, where large landings did 13,000 | It times bare creations: 1,100 to 3,500 |
| The controllers of a lab starting beside it, on 4 cores | about 4 datasets and 10 MB a second | It is repeated once the machine is quiet, and the best figure counts: 5 to 23 datasets and 25 to 130 MB |

**The margin.** In `busy_machine`, five copies of 50,000 files on an idle machine raise the reported speed to about 5,000
files a second. Then two other programs want each core, and a copy takes 12 s instead of 4.5. The first such copy still
landed 11 and 14 s before its promise, and after two the speed had fallen to about 2,000. With those programs and a
`dd` running, `small_datasets` accepted 511 over 39 s, and none was late. The price is paid by bursts of tiny datasets: a
site accepts about a third of what it could land.

The figures for 300 movers, `busy_machine` and `small_datasets` are from before the probe was repeated (`fd61276`).

Space is counted as the disk counts it: a replica by the blocks that its files really got. The file system is asked every
heartbeat, and whatever datasets have grown by since is taken off, so no inventory shows a landing with the free space
from before it (`mover/core/space.py`).

## Limits

- A machine that suddenly becomes more than three times slower breaks the promises that were made just before.
- The speeds are those of the store's disk. A bucket's are still declared, and a crew is measured by whoever leads it.
- A patient landing still shares the interpreter with the links. With chunks of 125 kB it held a source to about 450 of
  600 Mbit/s, which the promise absorbed; a faster link would not have. Only transfers outside the interpreter cure that.
- A slow bucket keeps the turn while it uploads, so publishing at that site gets 15% although the disk is idle.
- At most 128 jobs with no promise are under way. A further publish waits for one of them to end.
- Tiny files are read by one thread for all links, which is slow on a file system with a long round trip.
