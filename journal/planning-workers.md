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

## What we got wrong

- **We expected the searches to be the whole cost.** With deadlines of days a plan has 5,000 to 360,000 bookings. Every
  slot released a few of each plan's bookings, and so checked, saved and sent every plan again: 4 s of the leader's time,
  and 190 MB to each worker. A large plan now keeps its early work booked until that is 3% of it.
- **Orders took a quarter of the leader's thread.** Each yes renewed the orders of about 50 sites, and the pause between
  two sets of orders was tuned for 40 sites. It now follows the number of sites.
- **A deadline alone collapses under overload.** On a machine with twice as much work as cores, searches began with a
  fraction of a second left, were cut off, and were asked for again: 12 workers were busy and gave 3.5 answers a second.
  A search that cannot end in time is no longer begun.
