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
