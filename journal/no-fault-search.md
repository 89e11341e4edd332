# Looking for a wrong yes with no faults

**The problem.** All our hard tests injected faults into one tame workload: a single large file for each request. Then
an outsider broke four of the five promises with no fault at all, by using Duecast awkwardly: tiny files, bursts of small
datasets, a small disk. We had tested the failures, and not the use. So `duecast lab search` draws the use at random, on
real processes, and fails on any late destination. [docs/search.md](../docs/search.md) says what it draws and checks.

## Choices

- **Real processes, not the seeded simulation.** The bugs were in what the models leave out: blocks, inodes, threads and
  syncs. The price is two minutes for a seed, and a timing that no seed repeats.
- **A real file system for each site.** The `space` setting is counted by the code under test, so it would have agreed
  with the bug. Each store is ext4 on a loop device, or tmpfs without root. They are mounted in the lab's own namespace,
  and go with it even after kill -9. The users reach them through `/proc`.
- **A few kinds of use in each seed,** in amounts drawn on a logarithmic scale, and most of them aimed at one site. With
  a little of everything in each run, one kind's refusals would shield the others.
- **Tight by construction.** We cannot know where the edge of a yes is, so users ask `--asap` and take offers, and
  Duecast puts them there itself.
- **A judge of its own** (`audit/no_faults.py`), with the audit's names for the checks. The replay's history has one
  dataset for each request and no cancellations, which is just what had to go. A landing counts only if the controller,
  the mover's own record and a SHA-256 of the tree all agree.
- **Acceptance is part of the verdict.** Refusing everything would pass, so it is printed by kind of use. The short run in
  `make test` must have half of the requests accepted, half of the bytes landed, and something landed of every kind.

## It finds the known bugs

On 387ceda, with the first version of the search (a174440), **20 of seeds 1 to 32 failed:** 3,706 of 16,082 destinations
were late. Nothing in the search aims at a particular bug, beyond including its kind of use.

| What failed | Seeds, for example |
|---|---|
| A disk ran out of blocks or inodes, and copies never landed | 9, 10, 17, 20, 25 |
| Hundreds of 1 kB datasets were accepted, and were late | 4, 16, 24, 28 |
| A deleted twin had replaced the source | 1, 18, 27 |
| Landings of tiny files made a copy from the same site or to it late | 4, 5 |
| A publish of 1 kB waited 20 s behind large ones | 15 |

At c4184bf, with a site's resources booked, the same 32 seeds all passed. We then widened the search (4446339) with
rushes of `--asap`, fan-outs of tiny files, long names, planned work, `verify`, `space`, faster links and several movers.
Seeds draw other workloads since then.

## What it found in the new code

Each run was on machines of 8 cores, mostly with two seeds at once.

| At | Seeds | Failed | |
|---|---|---|---|
| c4184bf | 32 | 0 | the first version of the search |
| 4446339 | 32, and 4 short ones on two cores each | 1 | seed 12: a publish of 1 kB took 10.6 s |
| fd61276 | 72 | 1 | seed 61: two copies were late |
| 3441d82, with the first fix for that | seeds 61 and 12 three times each; 24 with nothing but `shared_path` and `publishing` | 2; 0 | seed 61 was still late twice, and once a publish took 11.4 s |
| 49a10b4 | 36 | 0 | with `shared_path`, so that seeds draw anew |
| 8fb7ca7, with both fixes | the old seed 61, four times | 2 | That copy was always on time. In two runs the machine's host withheld 33% and 38% of its CPU; publishes then took up to 24 s, and once another copy was late. |

- **A chunk that is slow to read held up its link.** In seed 61 a patient tree of 84,000 files sent its first chunk as work
  ahead. The source needed 2.9 s to index and read it, while a booked copy waited behind it. The first fix let the
  receiver cancel slow work ahead when a booking is due. It passed its unit test, and the seed still failed: the sender
  went on waiting for the read. Now it does not (8fb7ca7). A *booked* chunk that is slow to read still takes link time
  that nobody booked. `shared_path` was added to look for that, and has not yet shown it.
- **A crowd of tiny publishes had a long tail,** for two reasons. They took turns with each other, and so all ended last
  (8f8e199). And each made four syncs under the store's lock, which is not fair. With three of them outside it (6429846),
  the slowest of 1,200 publishes, 96 at a time, took 2.5 s instead of 4.8, in one run each.

A failed seed now says how much CPU its machine's host withheld. That explains, and excuses nothing.

## 200 seeds

Run once, at 6429846, on 12 machines of 8 cores with two seeds at a time on each: `duecast lab search 1-200 --jobs 2`.
**198 passed, and seeds 189 and 199 failed:** 15 of 28,174 destinations were late. Every tree was right, no promise moved,
nothing moved without a yes, and the longest wait was 4.4 s. There were 8 false alarms.

| Use | Requests | Accepted | Bytes asked | Accepted | Late destinations |
|---|---|---|---|---|---|
| `asap` | 268 | 234 | 3.39 GB | 2.67 GB | 0 |
| `bulk` | 317 | 204 | 18.7 GB | 10.7 GB | 0 |
| `cancelled` | 373 | 310 | 5.27 GB | 3.4 GB | 0 |
| `fan_out` | 108 | 83 | 1.94 GB | 1.64 GB | 0 |
| `overlapping` | 620 | 531 | 9.34 GB | 7.12 GB | 0 |
| `planned_work` | 185 | 159 | 2.34 GB | 1.46 GB | 0 |
| `publishing` | 244 | 226 | 2.82 GB | 2.36 GB | 0 |
| `removed` | 322 | 275 | 3.02 GB | 1.99 GB | 0 |
| `rush` | 1,037 | 931 | 5.88 GB | 5.03 GB | 12 |
| `shared_path` | 697 | 627 | 5.95 GB | 4.95 GB | 1 |
| `small_datasets` | 63,424 | 14,608 | 104 MB | 23.2 MB | 0 |
| `small_disk` | 559 | 174 | 12.8 GB | 4.47 GB | 0 |
| `taken_offer` | 232 | 232 | 6.67 GB | 6.67 GB | 2 |
| `tight` | 313 | 47 | 8.62 GB | 559 MB | 0 |
| `tiny_files` | 405 | 286 | 4.63 GB | 3.25 GB | 0 |
| `twins` | 138 | 125 | 3.37 GB | 2.89 GB | 0 |
| All | 69,242 | 19,052 | 94.9 GB | 59.2 GB | 15 |

Bytes are sizes times destinations.

**Both failures have one cause, which is not fixed: nothing books a mover's CPU for moving chunks.** Both were on one
machine, with links of 100 to 400 Mbit/s and a second lab beside them. In seed 189 a full link of 100 Mbit/s carried about
65, while the machine's host withheld 20% of its CPU, and one copy was 0.1 s late. In seed 199 links of 160 Mbit/s carried
40 to 60 for a quarter of a minute, while a controller waited for a core up to 62% of the time. A busy mover is no
failure, so these were wrong yeses. Neither was run again on this code. On an early state of the rebuilt movers
(9a67b18), 21 seeds passed, 189 among them, but on other machines, which shows little about this cause.

**Safety has a price in small datasets.** Only 23% of them were accepted, and outside those bursts 76% of all requests.
Many bursts are impossible on purpose, but not all: in one seed of the first version, 387ceda landed 1,217 requests on
time, and c4184bf accepted 162. Sites count on a third of the speed that they measure. The search sees a wrong yes, and
cannot see a needless no.

**What it does not try:** buckets, disks slower than their links, long round trips, and anything at full size.

## 200 seeds on the rebuilt movers

Run once, at 0c5d230, on 25 machines of 8 cores with two seeds at a time on each. **195 passed, and seeds 125, 148, 175,
189 and 199 failed:** 13 of 23,494 destinations were late, and one publish waited 15.7 s. Every tree was right, no promise
moved, and nothing moved without a yes. The next longest wait was 5.0 s, and there were 11 false alarms.

| Use | Requests | Accepted | Bytes asked | Accepted | Late destinations |
|---|---|---|---|---|---|
| `asap` | 269 | 234 | 3.39 GB | 2.68 GB | 1 |
| `bulk` | 317 | 206 | 18.7 GB | 10.3 GB | 0 |
| `cancelled` | 373 | 311 | 5.27 GB | 3.59 GB | 0 |
| `fan_out` | 107 | 83 | 1.94 GB | 1.64 GB | 0 |
| `overlapping` | 620 | 538 | 9.34 GB | 7.24 GB | 0 |
| `planned_work` | 185 | 161 | 2.34 GB | 1.45 GB | 0 |
| `publishing` | 242 | 225 | 2.83 GB | 2.37 GB | 1 |
| `removed` | 324 | 277 | 3.02 GB | 1.93 GB | 0 |
| `rush` | 1,037 | 935 | 5.88 GB | 5.1 GB | 4 |
| `shared_path` | 699 | 625 | 5.96 GB | 5.02 GB | 7 |
| `small_datasets` | 63,132 | 12,037 | 114 MB | 20.1 MB | 0 |
| `small_disk` | 559 | 175 | 12.8 GB | 4.32 GB | 0 |
| `taken_offer` | 229 | 229 | 6.52 GB | 6.52 GB | 0 |
| `tight` | 313 | 50 | 8.62 GB | 597 MB | 0 |
| `tiny_files` | 408 | 272 | 4.7 GB | 3.15 GB | 0 |
| `twins` | 138 | 124 | 3.37 GB | 2.85 GB | 0 |
| All | 68,952 | 16,482 | 94.8 GB | 58.8 GB | 13 |

To find the causes, we ran four of the failed seeds again on the same code, a number of times that was fixed beforehand,
and sampled the CPU. The last two columns count failures.

| Seed | What happened | CPU withheld by the host | Alone on 8 cores | Beside a copy of itself |
|---|---|---|---|---|
| 125 | A link of 80 Mbit/s carried about 40, in chunks of 75 kB. Two copies were 0.8 and 5.9 s late. | 17% | 0 of 4 | 1 of 4 |
| 148 | Links of 40 Mbit/s all over a line of seven sites carried about 25 for 11 s. Five destinations were up to 1.2 s late. | 9% | 0 of 4 | 2 of 4 |
| 189 | A link of 100 Mbit/s carried about 45, while its site also sent and received on one of 400. Five copies were late, and some had not landed when the search stopped waiting. | 5% | | |
| 199 | Links of 160 Mbit/s carried 50 to 80 for 7 s, in chunks of 150 kB. One copy was 0.3 s late. | 1% | 2 of 3 | 4 of 4 |
| 175 | A tree of 48 files took 15.7 s to publish, among about 650 datasets of 1 kB. | 28% | 0 of 4 | 1 of 4 |

**The late copies have the old cause, and it is still not fixed: nothing books a mover's CPU for moving chunks.** In 148
and 199 the slow link was seldom without an ask, and each of those seeds alone leaves under one of 8 cores idle at its
peak. So "four cores for each seed" is too few for the heaviest. That explains the failures and excuses none: a site that
is short of CPU says yes at its links' full rates. All four have slots of 6 s, the shortest that the search draws.
Whether five failures against two means that the rebuilt movers are worse, one run of each cannot say.

**A crowd of short jobs starved the long ones.** A job keeps its turn for 200 steps, and then gets 10 ms each time the
queue comes round. With new short jobs arriving all the time, that took about 3 s. Publishing 48 files takes 350 steps
or more, and in seed 175 eight larger publishes ended only after the crowd had. Now one long job runs beside the short
ones. (The search takes any tree of up to 100 tiny files for small, though these were up to 1 MB each. We left it that strict.)

With that change on top of 309bb12 (it is ffd4ae3 here), we ran the 89 seeds that have bursts once more, two at a time.
**88 passed, and seed 50 failed,** which had passed before: one of 20,698 destinations was 2.5 s late. All its links sagged
together, one of 100 Mbit/s to between 10 and 60, while the host withheld 15% of the CPU. That looks like the same cause, but
its CPU was not sampled. Seeds 125, 148 and 199 passed this time, and so did 189 on each of four machines that it had
to itself. Nothing was done for any of those four, so they are not fixed. The longest wait of all fell from 15.7 to 4.1 s, and the
median of each seed's longest rose from 1.3 to 1.7 s. Seed 175 waited 2.2 s, but on a quieter machine, where it had passed before too. So
the evidence for the change is its unit test, and this run shows only that it does little harm.

The replay with 200 faults was not repeated on these machines: it wants 39 GB of disk, and they have 25.

### Why bursts of tiny datasets are refused

Only 19% were accepted. The booked cost that refuses them is `datasets_per_s`: here sites measure about 40 a second, and
report a third of that. We ran the bursts of the first 12 seeds that have any, with nothing else, and divided that one cost:

| Cost of a dataset | Accepted, of 9,112 | Late destinations |
|---|---|---|
| As it is | 2,906 | 0 of 3,680 |
| A half | 3,635 | 0 of 4,740 |
| A third, which leaves no margin | 4,653 | 0 of 5,973 |
| A sixth | 5,930 | **367** of 7,415, all in one seed |

So the cost is not simply overestimated. What a site measures is within a factor of two of where copies begin to be late,
even with no other use, and the rest is the margin for a site that is also doing something else. Giving up all of it
would gain 60%. We kept it, since the failures above show that these machines do run short of CPU. To accept many more,
a dataset must become cheaper.
