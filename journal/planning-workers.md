# Searching in parallel, and committing in one place

**The problem.** The first promise is an answer within 10 s. At 387ceda one thread ran every search, repair and drain, so
the promise held only while that work was small. On 1,000 sites with full links the leader gave three answers a second,
and waits reached 47 s. One dry run of draining a site held the thread for 18 s and deposed the leader. Each overload had
been met with a mechanism of its own: pauses for the event loop, a hurried mode with worse answers, and rations of long
searches that one caller could use up for everyone. None of them gave a bound.

**The design** is Nomad's. Workers search on replicas of the planner, and the leader only validates and commits.

- A command that needs a search is a generator (`state_machine/tasks.py`). It yields the search, and is resumed with the
  result. So the state machine stays pure, and the daemon, the simulator and the seeded trials all run the same code.
  In the seeded trials the searches run on a real replica, which is compared with the leader's planner, and other calls
  and faults come between a search and its commit.
- The leader keeps no versions and no locks. It runs the checker on each proposal, against the timetable as it is now.
  A refusal needs no validation, since it was true at some moment during the call. Its proof does, and is summed again.
- Every call has one deadline, 5.5 s after it arrives. That leaves time for a failover before it and a commit after it.

## How a worker gets the state

| Option | Cost, on 1,000 sites with 573 large plans (762 MB) | |
|---|---|---|
| Threads | | The router writes into the timetable while it searches. |
| A copy for each search | 0.18 s on the leader for the plans alone | More than the search itself. |
| A fork for each search | 11 ms on the leader; the search takes 144 ms instead of 111, for page faults | Needs no replication code. |
| **Replicas that get what has changed** | 0.1 ms on the leader and 1 ms in each worker, for each plan | |

The fork was closer than we had guessed, and it would have saved 170 lines. It lost because its cost grows with the
leader's memory, is paid on the one thread that must stay free, and is paid for every search: on 40 sites a yes takes
2 ms. It was only timed, in a loop of `os.fork` around one search, and not built.

An update carries present values and not the steps that led to them. So a snapshot is just a series of updates, and can
be sent in slices while the planner changes. Workers are forked from a process that has loaded the compiled kernels, so
replacing one takes no compilation.

## Two searches that want the same room

Every search books the latest free rounds, so two that overlap in time and share a link nearly always collide, although
the link has room for both. The first version (fd17081) searched again after each collision. Long searches then lost
again and again to short ones, and while filling the backbone 15 of 600 requests were refused only because their time
ran out. That is speed that comes from refusing.

Steiner trees are 55% of a search's time, and choosing their rounds under 5%. So the leader now keeps the loser's trees
and gives them other rounds (`planner/admission/rebook.py`). We compared the two on a virtual clock, with the real
searches timed by their CPU, 15 workers, and the 500 requests of `bench.answers`:

| | Requests a second | p99 | Searches | Volume, against one at a time | Leader's CPU |
|---|---|---|---|---|---|
| Search again | 25 | 0.66 s | 580 | 96.2% | 1.4 s |
| | 100 | 3.29 s | 724 | 91.3% | 1.8 s |
| **Same trees, other rounds** | 25 | 0.55 s | 502 | 102.4% | 1.7 s |
| | 100 | 1.34 s | 509 | 99.1% | 2.5 s |

The volume depends on the order in which requests commit, which is why it can exceed 100%. Searching again loses volume
because it favours small requests.

## What a flood may take

No token may take the last free worker, and a free worker goes to the token that has fewest. A search that would wait
over 3 s behind its own token's others is turned away at once, with nothing recorded. A token's own backlog also costs it
its offers, which are half of a refusal's work. Nobody else's answers change, because a search's budget is its own.

## A worker that fails

A worker that dies has its search run elsewhere. A worker that hangs cannot be told from a slow one, and killing slow
workers on a starved machine would only make it slower. So a searching worker reports every 0.2 s, and after a second of
silence a second worker gets the same search. Whichever speaks first keeps it. Only after 15 s is the silent one killed.
[An independent check](independent-check-sites.md) found three ways in which this still stopped answers.

## A drain

Moving thousands of promises cannot be one atomic step without holding up answers, and newcomers keep booking the links
meanwhile. But a move off a link is harmless under the old rates. So the leader commits the moves one by one, and applies
the new rates with the last 50, if no round is then fuller than it may be. Otherwise the worker searches again, now for
the newcomers alone. From the third search on, newcomers wait, for 2 s at most.

## Results

**Answers scale with the workers, but on 1,000 full sites the 10 s are not yet kept.** A failover alone broke them in two
runs of six, and a failover amid other trouble broke them in every run.

`python -m bench.answers` fills the links of 1,000 sites, and then sends 500 requests in each phase to three real controllers
with 16 workers each. The movers are stand-ins. `calm` spreads the requests over 20 s, and `kill` also kills the leader.
`turmoil` adds a storm of quotes, a drain's dry run and a cut of the busiest link. Waits are measured at the client, and
"busy" is no answer. Controllers, ledger and clients shared one otherwise idle virtual machine of 32 cores. Every run is shown.

| | Target | At 31a0e65, three runs | At 52acfee, three runs | |
|---|---|---|---|---|
| `calm`, p99 | 2 s | 4.3, 5.3, 4.3 s | | Missed |
| `calm`, worst | 10 s | 5.0, 6.0, 5.0 s | | Met |
| `kill`, worst | 10 s | 9.4, 18.0, 9.0 s | 19.3, 4.1, 4.2 s | Missed in two of six |
| `turmoil`, worst | 10 s | 17.7, 48.3, 32.9 s | 10.4, 17.0, 18.3 s | Missed |
| Answers a second, 16 workers | | 50.1, 32.0, 46.2 | | |
| Answers a second, one worker | | 5.7, 6.0, 6.3 | | |
| The ratio | 6 | 8.8, 5.3, 7.3 | | Met in two of three |
| Volume against one at a time: `throughput` | 98% | 104.8, 97.4, 99.3% | | Met in two of three |
| The same: `calm` | 98% | 109.9, 100.6, 107.0% | | Met |
| The same: `kill` | 98% | 104.8, 103.2, 106.4% | | Met |
| The same: `turmoil` | 98% | 18.6, 24.5, 12.5% | | Missed |
| Accepted of 500: `kill` | | 212, 218, 211 | 237, 188, 198 | |
| Accepted of 500: `turmoil` | | 39, 44, 25 | 59, 40, 35 | |

- The first column ran `--phases serial throughput calm kill turmoil`, and the second only `--phases kill turmoil`. Between
  them came the change to repairs that is told below, and the rebuilt movers.
- One worker ran as `--workers 1 --controllers 1 --phases throughput`. It accepted 15.7 to 19.6 PB, and 16 workers 18.6 to 21.6.
- The volume is a coarse measure. One at a time accepted 18.7 to 21.4 PB from run to run, and the phases follow each other
  while the clock runs, so they do not meet quite the same timetable.
- In the second run at 31a0e65 the machine's cores waited 35 s in all for their host, and 0.4 to 11 s in the others. That
  does not explain the `kill` of 19.3 s, in whose run they waited 3 s. We have not found its cause.
- With 16 workers the leader's thread is the limit: it used 88 to 91% of a core in `throughput`. In `calm` a replan still
  took 1.5 to 2.8 s of it, in turns of up to 0.8 s.

With 20,000 active we ran `--scenario tenfold --fill 20000 --later 1 --larger 1 --phases calm turmoil` at 413ab0c. That was on
a **shared machine** of 32 cores, whose load was between 8 and 92.

| | Three runs |
|---|---|
| `calm`, p99 | 0.64, 1.74, 0.82 s, and all 500 accepted |
| `turmoil`, worst | 13.9, 15.3, 12.9 s |
| `turmoil`, accepted of 500 | 290, 260, 263; every refusal was for lack of time or for a repair under way |

**The drain's dry run returned no answer in any `turmoil`,** at either size, before the phase ended and cancelled it. So these
runs do not say how long one takes.

### How we got there

At 3441d82, on the idle machine, `calm` had a p99 of 15.0 s, the worst waits were 42 s in `kill` and 21 s in `turmoil`, and
the leader gave 18.7 answers a second. Each yes renewed the orders of all the sites in its plan, and each arrival recomputed
the claims of space of a whole plan. e0c26f1 fixed both.

The next figures are from a shared, loaded machine. In `turmoil`, one cut link made some 240 to 440 promises count as damaged,
although only 7 to 26 were broken. The others merely shared a link whose reserve the repair had used. Every replan searched
them all again, which took 30 s, and a new leader kept newcomers waiting for all of it. The worst wait was 40.7 s, and in the
next phase 500 of 500 requests were refused. Since eadc063 only broken promises hold newcomers back: those with bookings beyond
a link's whole capacity, or with a destination unserved. The others leave the reserve afterwards, within a fixed budget
(`leave_reserve`). The `freeze` phase that follows then had a worst wait of 4.0 s, and no search was cut short.

**What remains by design.** While a repair is under way, broken promises have first claim on all rounds up to their deadlines.
A newcomer that needs those rounds waits for the repair for at most 3 s, and then gets a no that says so (976057c). In `turmoil`
the repair takes about 5 s, is cut off by the failover, and is done again. So most of the 500 requests are refused, and the
target for volume is missed there.

**What remains and is not by design.** Those 3 s bound the wait for a repair, and not the client's whole wait, which still
reached 10 to 18 s. We have not traced where that time goes.

## What we got wrong

- **A budget bounds only the work that is charged to it.** In the runs above the drain's dry run never answered. With 20,000 active
  and nothing else going on, it had not ended after a minute: choosing whom to reroute looks at every promise, and was free. Now that it
  is charged, the same dry run takes 17 s (1,303 moved, 7,450 hurt), and 500 requests meanwhile were all accepted within 0.9 s. That is
  one run of `--phases drain`, on a shared machine. Repairs choose in the same way, but `turmoil` was not run again.
- **We expected the searches to be the whole cost.** With deadlines of days a plan has 5,000 to 360,000 bookings. Every
  slot released a few of each plan's bookings, and so checked, saved and sent every plan again: 4 s of the leader's time,
  and 190 MB to each worker. A large plan now keeps its early work booked until that is 3% of it.
- **Orders took a quarter of the leader's thread.** Each yes renewed the orders of about 50 sites, and the pause between
  two sets of orders was tuned for 40 sites. It now follows the number of sites.
- **A deadline alone collapses under overload.** On a machine with twice as much work as cores, searches began with a
  fraction of a second left, were cut off, and were asked for again: 12 workers were busy and gave 3.5 answers a second.
  A search that cannot end in time is no longer begun.
