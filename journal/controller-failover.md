# An answer within 10 s, across a failover

The takeover has since been rebuilt: [live-standbys.md](live-standbys.md) has the present design and figures.

**The problem.** A dead controller refuses connections, and a client moves on at once. A frozen or cut-off one says
nothing, and looks just like a slow one. A time limit short enough for the first is wrong for the second.

## The client races, and every command has a key

After a second of silence the client asks the next controller as well, and takes the first answer. That is safe only if
a command may arrive twice, and late: a frozen standby can wake up and hand on a call that was settled long ago. The
core keeps the keys of submissions. For the other commands the shell saves a receipt in the same write, or a late copy
of "this link is back" would undo a newer "this link is cut". Refusals get receipts too.

Publishing can take hours, in which silence would mean nothing. So it answers "still working" every half second, and
the client asks again. No connection is ever rightly silent for long.

## What it takes

`python -m bench.burst`: 50 requests over the 2 s after the fault, the worst wait at the client. Real controllers and
etcd; stand-ins for the movers. One run each, on 32 shared cores at a load average of 25 to 100.

| | Leader frozen | Leader killed |
|---|---|---|
| 40 sites, about 2,600 active, first version | 3.8 s | 3.4 s |
| 40 sites, 20,000 active, first version | **12.7 s** | 8.3 s |
| ... with the lobby, and turns of 10 ms for the replan | **10.7 s** | 8.8 s |
| ... and sifting only the plans whose holdings changed (`3ad3adc`) | 6.2 s | 6.6 s |
| 1,000 sites, first version | 8.7 to 10 s; two runs never finished | 3.5 to 4.0 s |
| ... with the lobby, 500 active | 5.3 s | 5.5 s |

- On slower machines, 20,000 active are at the limit. In four runs of `9af6d3d` a frozen leader held answers for 7.0, 9.4, **10.8** and
  **11.3 s**, and a killed one for 7.9 to 9.7 s. At `310dff2`, in two runs, it was 7.2 and 9.7 s, and 8.1 and 8.8 s. Versions in between took up to
  12.8 s, partly by [a fault in the client](starved-leader.md#wrong-turns).
- Two seconds of each are the lease.
- Reading 20,000 promises into a core takes about 2.6 s of CPU. The first repair took 1.1 s more, to sift every plan
  against holdings that had been deduced from that very plan; now it takes 0.1 s. That is less than the gain in the
  table: the machine was also quieter in the last run.
- Standbys follow the ledger's bytes but build no core. So the promise ends at about 20,000 active, and a
  warm core is what would come next.

### On the final code

At `2de89d7`, on virtual machines of 8 cores (AMD EPYC) that ran nothing else. Every run is listed.

| | Leader frozen, s | Leader killed, s | The burst before it, p99, ms |
|---|---|---|---|
| 40 sites, about 2,600 active | 3.3, 3.6, 3.4 | 3.1, 3.6, 3.4 | 29, 45, 33 |
| 1,000 sites, 500 active | 4.5 | 4.5 | 116 |
| 40 sites, 20,000 active, on four machines | 7.7, **10.7**, 5.9, **12.0** | 6.7, 9.3, 5.9, 9.9 | **2,073**, 620, 561, 750 |
| ... `1a4f7e3` on the same four, just before or after | 6.2, 7.6, 6.2, 7.8 | 5.7, 7.0, 6.0, 7.7 | 400, 770, 381, **2,647** |

**With 20,000 active, a failover seems to have grown slower:** in three pairs of four, and twice beyond 10 s. We have not found the cause.
The machines' speed drifts, too: filling ran at 176 to 312 requests a second.

## With 1,000 sites the cost was TLS

When the leader went, every mover called every controller, and each call was a handshake of some milliseconds. Accepting
16 connections a round, and holding a call for a moment, let the runs with stand-ins finish, and we thought it enough.
With 1,000 real movers ([thousand.md](thousand.md)) a killed leader meant **42 s** without answers. The logs show a spiral:

1. The standbys were so busy that two leases ran out before they could be used.
2. Movers whose calls waited in the backlog called again through their neighbours, with more handshakes.
3. The new leader called the sites down that were still in the backlog. Users and standbys waited in the same backlog,
   so it concluded that nobody could reach it, and resigned. That hung up on every mover.

| Option | |
|---|---|
| Spread the calls out | 1,000 handshakes are seconds of CPU however they are spread, and answers wait for the last site. Not built. |
| Resume TLS sessions | asyncio's client cannot. Not built. |
| **Stay connected to every controller** (the *lobby*) | 5.7 s in the same run, and 3.5 s with the changes below. It costs each standby 1,000 idle connections. |

- A new leader *invites* the movers that wait. So nobody has to guess whether the old one is frozen or slow, and a mover
  no longer hangs up after 2 s of silence. It takes a detour only if the kernel shows that its reports go
  unacknowledged. Otherwise every stall of the leader would end in a thousand handshakes.
- A relay that died just before the leader kept all answers waiting for 3 s more. Once nine sites in ten have reported,
  the rest now get a second. The price: a mover that is paused just then is called down sooner.

## A leader that only the ledger can reach

The ledger elects whoever reaches the ledger. A leader cut off from the movers would keep its lease and call every site
down. Resigning whenever most movers are silent would make leadership circle during a real outage, and at every cold
start. So the leader asks the standbys who has been knocking there, and makes way only if they reach more movers.

A leader that reached the ledger and the movers, but no user and no standby, used to stay, and callers were told
"unavailable" for as long as that lasted. The standbys could complain in the ledger, but that would give it writers
outside the fence. They already ask the leader for the time twice a second, so it makes way after 5 s with no such call
and none from a user. It cannot tell that from dead standbys and an idle cluster, where it wins again and the term has
ended for nothing. So it waits four times as long each time, up to 83 minutes, until a standby has called again.

Not handled: a leader that some users reach, but no standby. It stays, and the other users are told "unavailable".

## How the tests know that they hit

A controller stops itself at a named step (`crash_points.py`) and leaves a file that says so. Six steps, killed and
frozen, run under load. As a check on the tests, a shell that releases answers 50 ms before it saves them was tried:
the killed-leader test lost a request, and the cut-off-leader test got a yes.

The first version of that test failed once, with four yeses where it demands six and no promise broken: it armed each
fault as soon as there was a leader, so a term could end before the load got a request through. It now waits for a yes
in every term before the next fault, and still demands six.

It also demanded that some link carried half a slot's bytes. But its load stalls with the leader, so six failovers in a
row can leave each slot one dataset of 0.4: it did so in one of ten runs of the code before the lobby. Waiting for a busy
link before the faults (`ce2f02a`) was too lenient. It now keeps a backlog, and wants the busy slot between the faults.
