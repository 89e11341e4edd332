# Causes as facts, and warnings as one state machine

## The problem

An independent check of 387ceda read the warnings of real misses, and found four kinds of untruth:

| What had happened | What the operator was told |
|---|---|
| The yes was wrong: a site had too much to do | "link a-b fell behind its orders", of a healthy link |
| A link's rate was lowered in the cluster file | "repairs of other promises took the reserve", with no other promise |
| The source's files were edited | "site a lost chunks that it had verified" |
| Nothing had touched this plan | the fault nearest to the destination, or else the latest anywhere |

The last was deliberate. The audit demanded that every miss name a fault, so the code made sure of it. A cause was an English
sentence, which the planner's repair wrote into the promise as it went, and which other modules took apart with `endswith`,
`rpartition` and a regular expression.

## Who works out the cause

| Option | Against it |
|---|---|
| The repair returns what was hit, as typed values | Repairs run in worker processes, on a replica. That would need the failures and the planned rates too, and every rewrite of the search would have to carry the causes along. |
| Keep a log of failures, and search it when a warning is due | By then the plan has been replaced, so only "near" and "recent" are left to go by. That is the old guess. |
| **The leader looks at each plan just before the repair may replace it** | It is one more pass over the damaged promises. |

Only the third was built (`controller/state_machine/losses.py`). The planner now knows nothing of causes. A loss is traced
through the plan chunk by chunk, since every chunk has its own tree: a destination whose chunks have all passed the broken
link is not named, although it lies behind it. There is no table of failures. Each is read from the record that owns it
(the link's, the site's), and is copied into the request's record when it takes something.

Three failures had no record at all, and now do. The ledger keeps the capacities of the last leader's cluster file, and how
far its orders reached. And a mover reports a full or failing disk, and marks an original that no longer matches. Those are
repeated in every inventory rather than sent once, so a new leader needs nothing saved. The sentences of `site_trouble` stay as
they were: movers are upgraded before controllers, so a message may only gain fields.

## What failed: indirect causes

A repair may book into the reserve of a healthy link, and the other promises there are then at risk too. The first version
(01629fa) told them "it shares the reserve with the repair of r12, for which link a-b fell to 0 bps". It took for the repair
any promise in the same link and round that had ever had a loss. On `stormy`, 34 of 149 `will_miss` events then
carried such causes, often three different ones, and each of those misses was in fact due to a site that was down. It was a guess again. An exact
version would have to know which repair moved which booking.

It is not needed either: a repair never gives up a destination whose own bookings still fit the link. So the bystander is told
only what can be seen, "link c-b is booked into its reserve for repairs", while that lasts, and has no loss.

## One state machine

Warnings were four files, and a request's state was four fields and a cluster-wide clock. Now each destination has one
`Standing`, and `controller/state_machine/warning.py` has one table of transitions. The code is longer, about 1,000 lines
with the types against 490, because it tells ten kinds of failure apart where it knew three. Two rules changed on the way:

- **At risk is a destination's state.** It was the request's, so a destination far from any fault was shown at risk, with that fault.
- **The grace period follows from the destination's own losses.** Before, any silence anywhere opened it for everyone for two
  slots, and a list of declared losses closed it again for some. The saved clock and that list are gone.

`stormy`, seed 1, just before and after (85f460d, 01629fa):

| | Missed | Silent | False alarms | Least notice |
|---|---|---|---|---|
| Before | 131 of 61,736 | 0 | 2 | 3 m 47 s |
| After | 131 of 61,736 | 0 | 2 | 3 m 47 s |

The least and the median notice are the same for each of the eight faults that cost a promise. With the rebuilt planner and its
smaller reserve (feb702b) the same scenario has 179 misses and 14 false alarms, and the same least notice. All 14 waited for a site that
had been down for over an hour and came back just in time, so no grace period would have spared them.

## How often is there no answer?

Refusing to guess has a price: some misses that a real fault caused now say that no failure is known. The seeded trials inject
faults that nobody declares, and now also check that every failure which a warning names was injected in that place.
In 3,000 trials (`python -m tests.seeded --seeds 3000`, at feb702b) none named a false one. Of 1,939 warnings, **21 (1.1%)** had no
loss to name. On `stormy`, every warning had one.

## Other untruths, found by reading

- A mover that restarted without its orders was said to have "lost chunks" that were still on its disk. It is `mover_restarted`.
- A site that went down after a copy was late already replaced the reason for the delay. The event now gives both, in order.
- `duecast explain` listed every fault that had come within a slot before a warning. It lists those that the warning names.

Left as it is: a disk that accepted work has filled is reported as `disk_full`, like any other, since a mover cannot tell who filled
it. And a disk that is merely slow is a `site_trouble` but no cause, because the mover's own load looks the same.

## A booking released a round early

No test failed if a booking was dropped as soon as its round was over, since the simulator reports chunks at that very moment, and
elsewhere the slack hides it. `tests/controller/state_machine/test_release.py` keeps a link full and reports each chunk up to a
round late. Our first version reported a round's chunks all at once, and let one of three such mutations through: a plan is
looked at only when some holding has changed, and by then the booking was done.
