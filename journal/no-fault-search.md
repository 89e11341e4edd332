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
