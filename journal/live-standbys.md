# A failover that does not grow with the load

**The problem.** With 20,000 requests active, a failover held answers for 7 to 11.5 s, and the promise is 10
([controller-failover.md](controller-failover.md)). The election took 2.2 s. The rest grew with the load: 3 to 5 s to read
the ledger into a new state machine, and 1.5 s for every mover's full inventory and whole orders. Standbys had the
ledger's bytes, and nothing else.

## The design

**There is one way to build the state.** A state machine begins as a follower. `apply` takes the ledger's changes: all of
them at a cold start, and then whatever the mirror has read since. It decides nothing and saves nothing. `lead` is a
switch that took 0.01 to 0.03 s with 20,000 active. The planning workers follow the same planner, so they are warm too.

- A follower's time is that of the newest event. Its own date may be wrong, and a timetable forgets the past for good.
- A controller stands for election only at the position that it has applied, so a winner is never stale. One that most
  movers or workers have not caught up with leaves a vacancy to the others for half a second.
- A deposed leader holds changes that were never saved. It starts again from the ledger, which takes 4 to 6 s on a thread
  and some more for its workers. Undoing its last changes would need an undo log in every part, for a
  controller that nobody is waiting for.

**Movers report to every controller.** Each session has its own sequence of changes. When a standby wins, it invites the
movers, and their next inventories go on from there. That one round trip is needed in any case: it is how the leader
knows that a site obeys no earlier one, which [a refusal of a saved yes](unacknowledged.md) relies on.

The hard part is that the ledger and the inventories reach a standby in any order, and that a mover says each thing once.
A standby may hear of a landing before it knows the request, or of a loss that the leader dies without saving.

| Option | |
|---|---|
| Full inventories at the takeover, as before | Simple, and grows with all that the sites have ever held. |
| Put the holdings in the ledger | A write for every chunk that arrives anywhere. Not built. |
| **Take in gains, and defer whatever a leader would act on** | Chosen. A site's first inventory to the new leader is taken as if it repeated the deferred holdings, so the code that acts on them is the leader's usual code. |

## What was left once the state was warm

We expected that to be all. It was about half. Each line is the worst wait at the client with 20,000 active, over a few
faults, some on a busy machine and some under a profiler; with 200 active it was 2.2 to 2.8 s throughout.

| Version | Worst wait, s | What the profile showed |
|---|---|---|
| `c4184bf`: live standbys | 3.0, 4.1, 5.1, **12.5** | A controller that had just rebuilt its state won. Its workers had been *sent* their snapshots, one after another, and were still applying them. |
| `73b84ac`: workers share a snapshot, and count once they have applied it | 4.1 to 7.4 | Newcomers waited for the first replan, which looks at every promise several times. |
| `99181a5`: they wait only if something is damaged; first orders are spread over 2 s | 3.3 to **11.1** | Every completion had the leader encode whole orders again for a dozen sites, over a megabyte each. The stalls made searches look slow, so the callers' backlog was taken for a flood and told "busy". |
| `5102250`: orders that only shrink wait their turn; a worker times its own search | 3.6 to 4.4 | Spreading the first orders was the wrong idea. A commit needs some twenty rounds of the event loop, and now each of them had some orders or a slice of the replan in it. |
| `eae042f`: the waiting callers go first | 2.4 to 3.1 | |

So a new leader that finds nothing damaged puts off its first replan and its first orders for a quarter of a round, 2 s at
most. Movers go on with the last leader's orders meanwhile. A changed rate, a yes that is due soon and an unacknowledged
yes are still ordered at once. The price: if the last leader died between saving a repair and ordering it, those
orders come up to 2 s later. A new fault ends the pause.

"Nothing damaged" means that the last leader replanned within about a slot, no site has lost anything or is newly down,
no yes is unacknowledged, and every plan is whole and fits. Otherwise newcomers wait for the repair, for 4 s at most, as after any fault.

## The figures

`python -m bench.failover --active 20000`, and `--active 200`. A run fills a new cluster of three real controllers and
three etcd members, on 40 sites with stand-ins for the movers. It freezes the leader, lets it come back, and then kills
the next. At each fault 100 requests arrive within 5 s. The table has the worst wait at the client, in seconds. The runs
were made on ten virtual machines of 8 cores (AMD EPYC) that ran nothing else, each with a whole cluster on its loopback.
Every run is listed.

| Machine | 20,000, frozen | 20,000, killed | 200, frozen | 200, killed | Old: 20,000, frozen | 20,000, killed | 200, frozen | 200, killed |
|---|---|---|---|---|---|---|---|---|
| 1 | 2.8, 3.1 | 3.2, 3.0 | 2.7, 3.3 | 2.6, 2.2 | 7.1 | 8.2 | 2.6 | 2.7 |
| 2 | 2.8, 2.7 | 3.0, 3.0 | 2.7, 2.7 | 2.2, 2.6 | 7.2 | 5.8 | 2.8 | 2.3 |
| 3 | 3.2, 2.8 | 3.0, 2.5 | 3.1, 2.7 | 2.5, 2.4 | 7.1 | 8.8 | 2.9 | 2.7 |
| 4 | 3.0, 2.7 | 2.8, 2.4 | 2.9, 2.6 | 2.6, 2.2 | 7.3 | 5.8 | 2.7 | 2.4 |
| 5 | 2.9, 2.9 | 2.9, 2.8 | 2.9, 2.6 | 2.5, 2.5 | 6.3 | 5.9 | 2.5 | 3.0 |
| 6 | 2.7, 2.8 | 2.9, 2.4 | 2.6, 2.5 | 2.6, 2.6 | 6.2 | 6.6 | 2.5 | 2.6 |
| 7 | 3.1, 3.0 | 2.6, 2.6 | 2.8, 2.7 | 2.4, 2.4 | 7.0 | 5.5 | 2.7 | 2.2 |
| 8 | 3.1, 2.9 | 2.9, 2.8 | 2.9, 2.8 | 2.6, 2.0 | 7.8 | 6.3 | 2.9 | 2.2 |
| 9 | 2.7, 2.8 | 3.1, 2.5 | 2.7, 2.6 | 2.4, 2.3 | 7.0 | 6.8 | 2.7 | 2.2 |
| 10 | 2.7, 2.9 | 3.2, 2.5 | 2.7, 2.9 | 2.2, 2.4 | 8.1 | 6.4 | 2.7 | 2.7 |
| **Median** | **2.8** | **2.8** | **2.7** | **2.4** | **7.1** | **6.3** | **2.7** | **2.5** |
| **Worst** | **3.2** | **3.2** | **3.3** | **2.6** | **8.1** | **8.8** | **2.9** | **3.0** |

The first four columns are `eae042f`, two runs on each machine. With 20,000 active no answer took more than 3.2 s, and no run
took more than 1.0 s longer than the same fault with 200 active on the same machine. All 100 requests were accepted at
every fault. The old code, `387ceda`, ran the same benchmark, with the same saving in how the stand-ins read their orders.

What these runs do not show:

- Round trips. Between continents add one to the ledger for each commit, and one to the furthest site.
- A site that fails together with the leader. The new leader waits for it for 1 to 3 s, at any load.
- A promise that has been given up. While there is one, newcomers wait for the first repair, which took 0.5 to 1.4 s with 20,000 active.
- A failover with no warm standby, such as a second one within ten seconds of the first in a cluster of two.

## The collector's pauses

A full collection of Python's garbage looks at every object, and a follower's heap grows without the moment at which the
old code froze it. Now full collections come often, and whenever one has taken over 10 ms its survivors are frozen. Frozen
objects are still freed by their reference counts. Only cycles among them stay, until the sweep after a term. In the runs above, the longest pause of a leader with 20,000 active was 48 to 155 ms, and 89 ms at the median. On a busy machine we have seen 0.4 s.
We had expected 50 ms. A collection is bounded by the number of new objects, not by time, and a busy machine stretches it.

## How it is checked

The [seeded trials](../docs/seeded.md) run the real following and taking over, with a standby that is up to 10 s behind the
ledger. After every batch its state must equal the leader's, and at a site's first report the new leader must know
exactly what that site holds. The second check found a fault of ours at once: a standby went on believing in a relay's
chunks of a dataset that had been removed and published again. Both checks are shown to work by planted bugs. At
`eae042f`, 3,000 seeds passed. The simulator's controller crash is survived by a follower too.
