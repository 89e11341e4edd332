# What one caller may cost everyone else

## The problem

An independent check of 387ceda stopped everyone's answers in three ways, none of which needed a fault. With no token,
endless compressed bodies left two thirds of real submissions unanswered. Legal requests with an impossible deadline
filled 9.5 GB. One 20 MB inventory from a relay deposed the leader. It also had one tenant's `submit` ship another's
bytes, and ended all three controllers by removing a site from the cluster file.

Each has an obvious small fix, and each small fix has a neighbour that it misses. Without compression, a body of
one-byte chunks still takes a whole core. A small inventory can be sent a thousand times, and so can an empty WebSocket
frame. So we looked for rules that do not have to guess which input is expensive. There are three.

## The rules

**A stranger gets one request** (`net/connections.py`). Until a connection shows a token or a certificate, 16 KiB of it
are read, and it is closed after its first answer. Movers' ports do the same.

**A known caller is charged the CPU time that it causes** (`net/throttle.py`). Reading its sockets and every step of its
handlers go into one leaky bucket, which drains at 40% of a core. While that overflows, its sockets are not read. No
handler knows of this. We considered charging by the byte, and did not build it: a byte of an inventory can cost a
thousand times more than another, so any price would either let the attack through or hold up a busy site.

A throttle cannot shorten one step, so one message is bounded too. An inventory has at most 1 MiB, and a site with more
sends pages, those that promises depend on first. A set of chunks with many runs is now built in one pass; it took one
pass for each run. We thought of sending a full inventory's tail as ordinary changes, which needs no new field, but for
a moment the site would seem to have lost those replicas, and a removal would seem done.

**Whatever is kept is shared by longest queue drop** (`model/fair_share.py`). When the space is full, whoever has most of
it loses their oldest. The same 40 lines bound connections, ended requests, idempotency keys and events. A fixed quota for
each token would have needed a number that suits both a cluster with one token and one with a hundred. The cluster's own
events have a space apart: among twenty tokens an equal share would have cut their history to a twentieth. A request now
keeps a hash of its body, and not the body.

## Measurements

`python -m bench.misuse ATTACK`, once each, with one controller on a shared 32-core machine. An honest submitter asks
again and again, each time over a new connection. Memory is the controller's main process.

| Attack | 387ceda | Now |
|---|---|---|
| 300 endless compressed bodies, no token | 4 of 4 unanswered | 0 of 95; worst wait 0.5 s |
| A relay's inventories, of 20 MB and of 1 MB in turn | 4 of 4 unanswered, and the leader deposed | 0 of 130; worst 0.08 s |
| Impossible 45 kB requests, for two minutes | 106,000 refusals, 2.8 GB and growing | 156,000 refusals, 0.7 GB |
| 300 connections that shake hands and leave | worst wait 0.7 s | 1.1 and 1.4 s in two runs |
| 12,000 idle connections | 1 of 89 unanswered | 1 of 48 and 1 of 39 |

The third row was measured before searches moved to worker processes. After that: 37,000 refusals, 0.4 GB.

**The last two rows did not improve.** Nothing tells callers apart before their handshake except their address, and an
honest newcomer waits behind thousands of handshakes in the kernel's queue. A limit for each address would help against
one machine, but would shut out everyone behind the same gateway, so we left that to a firewall. What did change is that
idle connections can no longer use up the controller's descriptors, or push out a mover. Also, three callers that all
flood can still fill the thread between them; the others then get their turns in the event loop's order.

## Names

A dataset's id is the hash of its content, so two tenants can publish the same one. The old record had one source and one
date, which the last publisher set: publishing another's old version again made that the "newest". Now each tenant has
its own publication in the shared record, and short forms are looked up only among those. Putting the tenant into the
hash would have been simpler for the controller, but would have changed every id and the manifest's format.

If a tenant's own name is also the start of one of its own ids, we refuse to guess. Letting the id win would ship the
wrong bytes to whoever meant a name such as `202701`.

## An edited cluster file

The controllers used to refuse a ledger that named a site or a link that the file lacked, or that counted in rounds of
another length. That protected the bookings, and left nobody to cancel them with. Now such a plan is discarded, and the
first repair makes another, as after any failure. A removed destination is a miss for good. We considered keeping
removed sites as ghosts that are down, which would let a mistaken edit be undone. But the topology would then depend on
the ledger, and a request could stay active for a week with no hope. `duecast doctor` fails first, if it is given a token.

## Event ids after a restore

Numbers cannot be unique by themselves: a ledger whose every disk is put back cannot know it. A term comes from the clock,
so an event's id is now its term and its number. That breaks a consumer that read the id as an integer; `data.number`
has it. A forced recovery does know that it may have lost writes, and there the numbers and request ids jump as well.
A test on real processes showed that the jump was lost on the way to a live standby, after the unit tests on both sides
of that gap had passed.

## The fence

`tests/ledger/test_fence.py` runs the real election and writer against an etcd that is a dictionary, in two seconds.
We removed the whole fence, each of its two conditions, and its use in each of the two kinds of write. The five
mutations failed 9, 3, 3, 3 and 6 of its nine cases.
