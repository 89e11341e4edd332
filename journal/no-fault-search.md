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
| 3441d82, with the first fix for that | seed 61 twice; 24 with nothing but `shared_path` and `publishing` | 2; 0 | still late, and once a publish took 11.4 s |
| 49a10b4 | 36 | 0 | with `shared_path`, so that seeds draw anew |
| 8fb7ca7, with both fixes | the old seed 61, four times | 2 | That copy was always on time. In two runs the machine's host withheld 33% and 38% of its CPU; publishes then took up to 24 s, and once another copy was late. |

- **A chunk that is slow to read held up its link.** In seed 61 a patient tree of 84,000 files sent its first chunk as work
  ahead. The source needed 2.9 s to index and read it, while a booked copy waited behind it. The first fix let the
  receiver cancel slow work ahead when a booking is due. It passed its unit test, and the seed still failed: the sender
  went on waiting for the read. Now it does not (8fb7ca7). A *booked* chunk that is slow to read still takes link time
  that nobody booked. `shared_path` was added to look for that, and has not yet made anything late.
- **A crowd of tiny publishes had a long tail,** for two reasons. They took turns with each other, and so all ended last
  (8f8e199). And each made four syncs under the store's lock, which is not fair. With three of them outside it (6429846),
  the slowest of 1,200 publishes, 96 at a time, took 2.5 s instead of 4.8, in one run each.

A failed seed now says how much CPU its machine's host withheld. That explains, and excuses nothing.
