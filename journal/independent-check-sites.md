# An independent check of workers, shared bookings and standbys

Somebody who had written none of the code tried to break [the promises](../docs/promises.md) at 8fb7ca7, in half an hour.
The newest code was in the controller, so the check went there: searches that run at once in planning workers, bookings of
space and time, bookings that requests share, live standbys, and tenants. It spent almost nothing on the movers.

It found five defects, which are fixed, and three that are not. **Nothing produced a wrong yes, a late copy without lost
capacity, or a wrong "complete".** Four of the five stopped the answers.

## What is promised, and what was tried

[The outside check's verdict](../checks/verdict.md) lists the older promises. These were new, or newly at risk:

| Promise | Where | Tried by | Result |
|---|---|---|---|
| Two searches never sell the same link, space or time | promises 3 and 5, sites.md | the races | kept |
| One key has one answer, even if it is sent three times at once | api.md | the races | kept |
| Cancelling frees only what no other request needs, and all of the rest | sites.md | the races, and quotes on the idle cluster afterwards | kept |
| A planned change or a removal breaks no promise | api.md | the races | kept |
| A standby's live state is the leader's | promise 1 | the races with the leader killed | kept |
| A standby with another cluster file keeps running | cluster.md | seven kinds of difference | kept |
| An answer comes in 10 s when workers fail | promise 1 | the races, and the phase `workers` | **broken**: 2, 3, 4 |
| One caller cannot stop the others' answers | api.md | six tokens flooding; 5,000 requests for one dataset | **broken**: 1 |
| A tenant's limits hold | api.md | 60 calls at once | **broken**: 5 |
| Folders and links claim inodes and blocks | sites.md | 3,000 long folder names, 3,000 long links and deep trees, to a small disk | kept |
| Checking a replica is booked | sites.md | 440 `asap` requests in 50 s for a replica of 30,000 files; 40 `verify` calls beside promises | kept |
| No value gives a 500, or deposes the leader | api.md | 84 quotes up to 2^62 bytes and 2^40 files; 320 odd changes of capacity | kept |
| Names belong to a tenant; links that leave a tree are refused; a repair keeps added files; a rate above the link's is refused | api.md, files.md | once each, on the command line | kept |

## The races

`python -m checks.outside.races --seed 1` has three tenants and an admin work on a few datasets at once. They submit in
bursts, take offers, repeat keys, cancel, drain links, and remove replicas and even the source while a request for it is being
answered. Deadlines are 4 to 45 s, and one disk is small. No capacity is lost, so any late copy or `will_miss` fails it.

| Faults | Runs | Accepted | Wrong |
|---|---|---|---|
| none | 8 | 8,476 | nothing |
| the leader killed, 35 times | 6 | 6,535 | nothing |
| workers, three to a controller, at first | 1 | 599 | nothing |
| workers, two to a controller, at first | 1 | 495 | 42 calls unanswered |
| the same, with 2 and 3 fixed | 2 | 542 | 47 calls unanswered |
| the same, with all fixed | 6 | 4,290 | no call unanswered; once the rule on leaders (see 4) |

We had expected the first row to fail. It did not, because the leader puts every proposal through the checker again.

## What broke

**1. Many requests for one dataset deposed the leader, with no fault.** They share their bookings, so all are accepted. A
site's duty lists every request, and was made afresh for each that came or went. So one landing cost the square of their number
in a single turn, and so did building a state machine. With 5,000 requests on real processes the leader lost its lease, and
18 calls had no answer. The limit was 50,000.

| 1,000 requests to three sites | Before | After |
|---|---|---|
| The report of a landing | 0.17 s | 0.02 to 0.10 s |
| Building the state machine | 1.2 s (profiled) | 0.14 s |

Duties are now made once for each commit. A landing still completes all its requests in one turn, so a tenant may have 1,000
active for one dataset, and then gets a 409. A limit alone would not have done: 50 datasets to 30 sites multiply the square.

**2. One frozen worker of two shut its token out for 15 s.** A second worker took over the search after a second, as designed.
But the frozen one still counted as the token's, and a token that has a worker may not take the last free one. Two workers
is what a small machine has. A silent worker now counts for nobody, and its search goes to the front of the queue.

**3. A frozen fork server was never replaced.** Once its workers had gone too, the leader kept its lease and answered nothing
for as long as we waited, a minute. A fork server that does not fork within 15 s is now killed.

**4. The fork server's death ended all its healthy workers.** Its successor takes seconds to load the planner, and more on a
busy machine. We had missed this behind 2, and saw it only when the same seed failed again. Workers now outlive it. And a
leader that has had no worker at all for 2 s resigns, if a standby has some. That made the races' own rule, that the leader never
changes, fail once. It now allows that reason alone, and only while workers are being struck.

**5. A tenant's limits were checked only before the search, or the hashing.** With `max_active = 5`, 60 submissions at once got
60 yeses. With `max_datasets = 20`, 60 publishes all passed. Both are now checked again at the commit.

Each has a test that fails without its fix: tests/controller/test_workers.py, tests/controller/state_machine/test_retention.py
and tests/cluster/test_lost_workers.py.

## Under faults

`python -m checks.outside --seed SEED --phase PHASE --minutes 3` (the last with 2), on separate machines of eight cores that
mostly ran two clusters each. The phase `workers` is new. Every planted violation was caught.

| Phase, seed | Code | Faults | Accepted | Destinations late | Slowest answer | Verdict |
|---|---|---|---|---|---|---|
| failover, 751 | at first | 19 | 241 of 369 | 0 of 753 | 3.3 s | kept |
| blackout, 755 | at first | 16 | 264 of 463 | 0 of 744 | 18.8 s, through a lost quorum | kept |
| leaf, 752 | at first | 16 | 273 of 513 | 21 of 774, all excused | 2.6 s | kept |
| storm, 751 | at first | 91 | 201 of 416 | 47 of 584, all excused | 2.9 s | kept |
| workers, 752 | at first | 61 | 205 of 414 | 0 of 626 | 8.2 s | kept |
| workers, 752 | without fix 4, at a load of 35 | 61 | 211 of 423 | 0 of 646 | 10.7 s | **five answers late** |
| workers, 752 | all fixed, at a load of 7 | 61 | 253 of 454 | 0 of 768 | 2.5 s | kept |
| storm, 754 | all fixed | 53 | 144 of 314 | 50 of 397, all excused | 4.8 s | kept |

Six tokens kept 120 huge quotes, or reads, under way at a controller with three workers and 16 sites. A seventh had all its 132
requests accepted, the slowest in 0.83 s.

A standby ran with a cluster file that lacked a site or a source, made a site a relay, or had another slot, chunk size, order
or tenants. Then it took over under the races' load, and handed back. Nothing crashed. With six such clusters on eight cores,
two of them left 14 calls unanswered in a failover. With two clusters on that machine, and the fixes, they left none.

## Found, and not fixed

- **A repair is slow when many requests share one dataset.** With 1,000 of them and their only link cut, it took 38 s. That is
  on a worker, so answers go on, but other promises' repairs wait for it. Much of it is rerouting each of them in vain.
- **A dataset cannot be copied back to its source.** After the original is removed, a request for that site is turned down with
  "a is the source", although only replicas hold it. (Since [fixed](../docs/files.md#restoring-an-original).)
- **A standby with an older cluster file gives up a new site's promises when it takes over.** It takes the site for removed, and
  says so in a `will_miss`. Give every controller the file before asking for copies to a new site.

## Not checked

No undeclared 40% loss hit a full link, so the rule on announcing one had no evidence. Nor was the limit of 1,000 tried with many tenants.
The movers' storage faults, several movers at a site, buckets, floods without a token, and anything at full size. The phases
`unheard`, `crews` and `leases`, the drills, and the check on 16 machines were not run.
