# A ledger that heals after one machine is gone and another reboots

## The problem

[A member that has stopped is never trusted](ledger-members.md), since its disk may be old. Without a quorum the members
waited for all of their number. So with one machine gone for good, any reboot of a second stopped all answers until an
operator came. Plain etcd would carry on, and can lose confirmed writes in doing so.

## What three members cannot do

A and B commit a write while C is behind. A dies, and B returns with an older disk. To B and C this looks exactly like a
harmless reboot, so no rule can both resume at once and be safe. The only way out is to act *between* the two faults: once
A has been removed from the voters, every write is on both B and C, and either one's log is enough.

So the leader removes an absent voter, down to two. One whose machine refuses connections goes after a second, which
costs nothing, since it would have had to rejoin anyway. A silent one may only be cut off, and gets ten seconds.
**If the second fault comes sooner than that, three members still wait for the first.** Five do not, and a reboot costs
them no pause at all, so the documents and the example file now have five. Three-member files heal as they are.

## How two voters recover

B is back, with any disk, and C has lost its quorum.

| Option | Verdict |
|---|---|
| B resumes, or refills an empty disk under its old identity, as the earlier rules allowed | Unsafe once members are removed. A may only have been cut off, and still run with three voters in mind. It and an old or empty B would be a quorum. Rejected on paper. |
| C becomes the only voter, and B joins under a new identity | Chosen. No stale member can count an identity that it has never heard of. |

The earlier journal had turned this down, because every power cut would be followed by writes to a single disk. Three
things answer that, and the ordered resuming and the refill are gone, so that there is one way to recover.

- The entries that remove the others also overwrite the leader key, so no controller can lead until a second voter has
  joined. We append them to etcd's log ourselves; `--force-new-cluster` could not write a key before the first client.
- A learner keeps its old log until it is promoted, so its copy is never given up before it has another.
- A recovery leaves no trace in the others' logs. C recovers and goes on with A; C's disk goes back; B and C would then
  recover again from before the split. So the others save a vote first, as in Paxos, and count as absent afterwards.

The rule that came out is general: a recovery may do without absent members if every quorum of the settled voters
includes two that are there. That lets five members survive a power cut after which one never returns.

etcd cannot make a removal conditional, so two at once could leave one voter. Each is first noted in a key, by compare
and swap, and the next waits until the noted member is gone.

## Measurements

`MEMBERS=3 python -m bench.ledger healing`, on etcd 3.4.23, under a stream of recorded writes. One member is cut off and
killed; another then reboots eight times with each kind of disk. Seconds from its start until writes go on:

| The second returns with | Three members | Five members |
|---|---|---|
| its own disk | 12.3 to 13.9 | 0.1 to 1.3 |
| an old disk | 11.9 to 14.1 | 0.1 to 1.5 |
| an empty disk | 12.2 to 13.7 | 0.1 to 1.5 |
| Controller's terms; writes lost | 25; none of 2,045 | 1; none of 15,344 |

At 387ceda three members waited for ever. Of the 13 s, 3 go in waiting for the dead machine's answer, and 6.5 in the
learner's start, which matches etcd's time limit for a lost first proposal; we have not confirmed that cause. With real
controllers and movers a submission was answered 7 to 12 s after the reboot. With 60 MB of state it took 12 s.

## Looking for lost writes

**The rules.** `python -m tests.ledger.member.model 3 0 9000` plays them around a small Raft, with late application of
membership changes, surveys whose answers come at different times, cut links, removals at any moment, and disks that go
back to any earlier state. It is a random search, not a proof.

| Members | Seeds | Writes | Recoveries | Of those, without a member | Writes lost, or on one disk | Left to the operator |
|---|---|---|---|---|---|---|
| 3 | 18,000 | 618,627 | 80,074 | 10,007 | 0 | 37 |
| 5 | 8,000 | 418,753 | 19,193 | 3,919 | 0 | 1 |

To see whether it can find anything, we broke the rules in six ways, with three members and up to 600 seeds:

| Mutation | A write is lost at seed |
|---|---|
| Any log may recover, not only the furthest | 1 |
| One more member may be absent | 3 |
| Earlier votes are ignored | 64 |
| The candidate does not wait for votes | 230 |
| The term rises by one, and not by a million | never |
| A ballot need not exceed the terms of earlier votes | never |

The last two guard against a log from an abandoned recovery. We think that this takes more disk faults than the model
allows, and keep both.

The model also found a state that needs an operator: the only furthest log ends with its own member's removal, and etcd
will not run on that. The model's leader removes anyone at any time. A real one must first fail to reach that member for
ten seconds while still replicating to it, so we left it; nothing is lost, and `force-recovery` ends it.

**Real members.** `python -m bench.ledger chaos` overlaps kills, restarts, freezes, partitions and a lost or old disk, now
with pauses long enough for removals.

Twelve runs of 40 rounds, half with three members and half with five, and half on etcd 3.4.23 and half on 3.5.1: 2,100
faults and 265,350 acknowledged commits. None was lost, and no run was stuck.

## What went wrong

The first version of the quick removal kept each member's absence by name. A member that had just rejoined was removed
again for the absence of its former self, and the next fault then found two voters where there should have been three.
An existing fault test caught that on its first run. Absence is now kept by identity, and checked again before removing.

## Not covered

- A fault in the ten seconds of a recovery can make the next one need every member.
- The guarantee is one bad disk at a time, with five members too: while two of them rejoin, a quorum is two.
- Power loss was tried as kill -9, not on disks that drop unsynced writes.
