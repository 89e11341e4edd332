# An independent check

The tests and the audit were written with the system. This check was written from the requirements and the documents,
without reading the planner, the controller, the mover, the ledger or the audit.

It has since been [widened, and run on separate machines](outside-check-apart.md). Finding 21 was its own fault.

```sh
.venv/bin/python -m checks.outside --seed 1      # checks/README.md says more
```

Nine sites, two of them relays, with 13 links, three controllers and three members, at 10 s slots. Users ask for about
twice as many copies as are accepted, mostly from one site: tight, loose and asap, with cancels, retries at every
controller at once, several requests for one dataset, awkward trees, removals and planned changes of capacity. The
evidence is plain HTTPS calls, all three event streams, SHA-256 of each tree at the moment it is called complete, the
time at which its folder appears, and the kernel's counters. **The wires are twice as fast as declared,** or the kernel
would keep promise 4 for Duecast.

| Phase | What fails | A miss is excused |
|---|---|---|
| failover | one controller or member at a time: killed, frozen, cut off either way, wrong date, old or empty disk; a stampede | never |
| blackout | the same, and the quorum or every controller | never |
| unheard | movers cut off from the controllers alone, and failovers | never |
| leaf | a site with one link, and that link | only at that site |
| storm | movers, links, disks and sources too, overlapping | after a fault, if warned in time with a true cause |

After every run, each rule is given a copy of the record with a violation planted in it. All were caught.

## Runs

| Phase, seed | Version | Accepted | Late destinations | Faults | Full link-slots | Slowest answer | Load average, 32 cores |
|---|---|---|---|---|---|---|---|
| blackout 1 | before a674cfe | 175 of 317 | 0 of 566 | 15 | 32% | 17.2 s | 33 to 50 |
| failover 1 | before a674cfe | 87 of 159 | 0 of 280 | 15 | 16% | 2.5 s | 49 to 71 |
| storm 1 | before a674cfe | 65 of 140 | 10 of 187 | 39 | 13% | 2.5 s | 49 to 71 |
| storm 2 | before a674cfe | 159 of 353 | 24 of 473 | 46 | 21% | 1.2 s | 36 to 54 |
| storm 3 | before a674cfe | 120 of 295 | 29 of 343 | 43 | 19% | 4.1 s | 36 to 54 |
| unheard 1 | before a674cfe | 150 of 237 | 0 of 462 | 17 | 22% | 2.1 s | 33 to 50 |
| blackout 2 | 3a5bed5 | 171 of 302 | 0 of 509 | 15 | 16% | 11.2 s | 40 to 47 |
| leaf 1 | 3a5bed5 | 169 of 323 | 20 of 512 | 12 | 24% | 5.4 s | 27 to 78 |
| storm 4 | 3a5bed5 | 157 of 299 | 14 of 456 | 55 | 16% | 12.9 s | 27 to 68 |
| storm 5 | 3a5bed5 | 148 of 334 | 22 of 417 | 63 | 19% | 2.1 s | 40 to 66 |
| failover 2 | 24cb2fa | 189 of 305 | 0 of 612 | 12 | 23% | 5.1 s | 54 to 81 |
| storm 6 | 24cb2fa | 173 of 307 | 20 of 503 | 68 | 13% | 4.1 s | 54 to 81 |

Slow answers in `blackout` are the wait for a quorum. Over all these runs, by the final rules:

| Promise | Evidence | Broken |
|---|---|---|
| A yes or a no comes within 10 s, while a controller and most members are up | 6,338 | 15 |
| Without a quorum too, a controller that runs says something within 10 s | 92,665 |  |
| Every yes and no survives every crash | 45,860 |  |
| The same key gets the same answer at any controller, and never books twice | 10,115 |  |
| No later read takes back an ended request, or a landed copy whose disk is sound | 3,371 |  |
| When complete is reported, the whole tree is on disk and equals the source | 4,834 | 7 |
| A replica's folder appears whole and right, or not at all | 3,926 |  |
| Every destination is on disk by its promise, unless it lost capacity | 2,507 |  |
| A miss is reported before the promise, with its cause, and is not shown as on time | 139 | 4 |
| The cause given for a real miss names a site or a link that we did hurt | 135 |  |
| With no capacity lost, a destination that lands in time is neither given up nor called late | 2,670 | 21 |
| Once all has healed, every request that was not cancelled has landed | 1,763 |  |
| Once all has healed, every site is up, every rate is restored, and nothing stays booked | 288 |  |
| No link carries more than its declared rate in any slot, on wires twice as fast | 5,928 | 94 |
| A lower rate applies on the dot if planned, and otherwise within a second | 160 | 4 |
| An undeclared 40% loss on a full link is announced within a slot | 1 |  |
| A promised finish is at or before the deadline, on our clock, and never moves later | 1,763 |  |
| A no says why, and nothing lands that nobody was promised | 5,542 |  |
| A replica that a promise relies on is not removed; any other is, and relays free their chunks | 7,766 |  |
| Events have no gaps, are the same at every controller, and tell each answer and landing | 53,597 |  |
| Tokens, roles, roots and certificates keep intruders out | 9,941 |  |
| No daemon exits unasked, no call gets a 500, and every tree can be published | 93,671 |  |

## What it found

These are as found. Repeat the check after any fix.

1. **Complete, with nothing there.** Delete a landed replica or change a byte of it, and ask for it there again 1 to 12 s
   later: the answer is "complete" at once. In all three runs that tried it. The silent misses above are these too.
2. **Answers of 13 s with every controller and member healthy** (storm 4, load 52; one run). A relay was deaf for 2 s, and
   eight links fell and rose in steps. The leader logged a replan of 14.5 s, with one step of 3.1 s. The same seed
   after 39a9697, a 13th run that the tables leave out: slowest answer 4.3 s, longest step 0.63 s, load 41 to 66.
3. **False alarms.** A mover that is cut off from the controllers alone was called down for 0.4 to 1.7 s every time,
   before it reported through a neighbour. That gave up 21 destinations that landed in time, and refused 4 requests.
4. **A full link carries up to 2% more than declared,** counted in Ethernet frames, and about 1% slot after slot. At these
   rates and chunks a `payload_share` of 0.95 leaves too little for headers.
5. **A probe of 313 kB crossed links that were declared 0** for maintenance. Not seen since a674cfe.
6. **By reading:** promises.md said that a majority of members is enough for answers. After a lost quorum, all are needed.

## Repeated after the last fixes, at 6a138c1 and a6238bf

By someone who wrote neither the system nor the check. Seed 21, which no earlier run had used; each row was run once.

| Phase | Version | Accepted | Late destinations | Faults | Full link-slots | Slowest answer | Load average | Rules broken |
|---|---|---|---|---|---|---|---|---|
| failover | 6a138c1 | 168 of 261 | 0 of 480 | 15 | 16% | 2.9 s | 21 to 27 | none |
| blackout | 6a138c1 | 150 of 301 | 0 of 423 | 13 | 21% | 18.5 s | 23 to 27 | none |
| unheard | 6a138c1 | 182 of 327 | 0 of 536 | 17 | 26% | 2.4 s | 23 to 32 | **two: findings 7 and 8** |
| leaf | 6a138c1 | 158 of 314 | 18 of 448 | 12 | 19% | 2.2 s | 20 to 49 | none |
| storm | 6a138c1 | 173 of 338 | 22 of 493 | 59 | 16% | 4.6 s | 23 to 32 | none |
| unheard | a6238bf | 184 of 327 | 0 of 544 | 17 | 26% | 2.8 s | 6 to 39 | none |
| storm | a6238bf | 146 of 313 | 34 of 419 | 58 | 20% | 3.3 s | 5 to 39 | none |

Findings 1, 2, 3 and 5 did not return: 35 replicas were spoilt and asked for again, no site was called down in `unheard`,
and no probe crossed any of 15 closed links. No run tried the rule on an undeclared 40% loss. What is left of finding 4, and what is new:

7. **A detour's orders were not paced.** Three link-slots of 468 carried 101.4 to 102.5% with the other direction idle,
   each while the link carried a detour. a6238bf charges them to the link; only this check tests that. Over a detour's
   whole time, full links with little flowing back carried 101.0 to 105.0% before it (four detours), and 100.0% after it
   (four). The reports that go the other way are still not charged, and promises.md now says so.
8. **A planned rate bound 0.15 s late, once. Not fixed.** After a failover the cluster's clock was 0.147 s behind every
   machine's date, and took about 16 s to catch up. Probably the standby had set it by one delayed heartbeat. That the
   second run did not show it is chance.
9. **A link that is full both ways carries up to 101.8%,** acknowledgements included. The rule allows 4.4% of the
   opposite flow and one chunk, which is 1% of a slot, so it cannot see an excess smaller than that.

The replays at 6a138c1 were clean too: `rehearsal` ([lab-rehearsal.md](lab-rehearsal.md)), and `tight` with 200 faults
([lab-faults.md](lab-faults.md)).

## With the strict judges

The later runs, and what they found, are in [strict-judges.md](strict-judges.md#the-runs).

## Where the check was wrong

- It let our own removal of a replica excuse a wrong hash, which hid finding 1 from the rule meant for it. Tightened.
- It wanted a declared failure obeyed within a second, though we had cut off the leader in that instant. The promise
  assumes a controller, so that one case got half a slot. That has been undone: the answer now waits for a mover.
- It began to count a second after a planned change, and so saw a probe but not the saving that paid for it. It now
  counts from the change itself, which found finding 5 in two more runs.

## Not checked

Power loss, full and slow disks, damage on the wire, loss of the only copy, webhooks, quotas, buckets, and that no chunk
is sent twice. Nor that a refusal was necessary, or that as few destinations as possible were given up. In `storm` nearly
every miss has some fault to excuse it, so there the check is of the warning.

## Changes to fault tests, reviewed

The three marked **No**, and the mover that was never told, have since been made strict again, and pass.

| Change | As strict? |
|---|---|
| a79d17b, a voter fails while another member learns | Stricter: the kill remains, and two faults are added. Its old disk always has an old identity; the same identity is only tested on the rules. |
| 839737e, the rules' "wait" became "refill" | A change of behaviour, not of rigour. Sound as long as the learner's marker goes before its promotion is asked for. |
| 2f4fa21, relay crash | Yes. The old equality counted the kernel's resending; the bound on all bytes is unchanged. |
| b40c5b4, a site cut off from the controllers | Stricter: never healed, and a new request. It no longer shows chunks arriving while nobody hears the site. |
| 9e252f1, the replay with three faults | **No.** Its copies were halved, from 26.7 to 13.7 TB, with the same deadlines and no reason given. Its loopback twin went from four copies to two. |
| 30bdb1f, the meter | **No.** Every case got 6 s instead of 3.6. Only the new one needs it: the old ones still pass with 3.6. |
| 7c94ce8, planted bugs | **No.** "A declared loss is not saved" gave way to a cruder bug. The trials do notice it now (seeds 20, 59, 213), so it can return. |
| 248ce66, seeded: a removed replica; concurrent retries | Yes. Retries after an answer still reach the core. |
| Seeded: a mover never told of the promise | Wider than its reason: it excuses any promise missing from the orders, also with a healthy leader, or after a restart. The earlier form is not in the history. |
| 100a239, bcb05e6, seeded | About the same. More checks and deeds; repeats a little rarer, and coverage is required of 300 seeds, not of each 50. |
| 24cb2fa, a yes in each term | Stricter. |
| 5e190d4, fe7f814, the stand-ins | They hang up after 2 s, not 5, and dial all controllers. That is easier, but it is what movers do, and the limit of 10 s stands. |
| a674cfe, a chunk resumes | Yes: the same rate within the same 20 s, now in two steps. |
| 7ceba3e, trouble comes first in the console | Yes, and it adds `at_risk`. A dead site that becomes `will_miss` is no longer shown there. |
| A mover speaks only for its own site | Sound as it stands. No earlier form is in the history. |

A second review, of the judges and of the later changes. The five that it found looser or wider have since been
[made strict again](strict-judges.md).

| Change | As strict? |
|---|---|
| 6a74e7a, `_lay_in_buffer` | **Looser, narrowly.** It passes any chunk that was asked for before its sender crashed and verified as its frozen receiver woke, however many: a buffer's size is no bound. `tight` is clean without it. |
| 52ac72e, `seems_down` | **Looser.** For a proof of a no, a site counts as down while it is frozen or cut off from the controllers, and for a quarter slot after any such fault or crash. A cut-off site should be up through its neighbours, so a no that rests on finding 3 would pass. 9 of 89 proofs on `tight` pass only by it. |
| 52ac72e, `is_ailing` | **Looser.** Any hidden fault, even a mere delay or a 40% loss whose size the audit knows, closes the link until two slots after it ends. If that is the whole cut, a false proof passes. 5 of 89 need it. Neither of the two bears on a yes. |
| 2aa8f29 and 9e252f1, `whole_schedules` | Adding what was received is stricter on a slot's budget, and mends the total. **Looser:** it drops any line that is over a slot off, whether or not a date was changed: 41 of 17,590 on `tight`. The rules on transfers and counters still see those bytes. |
| 8726397, the evidence's clock | Yes. It picks a reading by its error bound, blind to the verdict, and adds no tolerance. As before, an order that is wrong by less than that error cannot be seen. |
| This check: removals; a planned rate | Stricter, both. |
| This check: half a slot in a failover | **Wider than its reason.** A fault at a standby or at one member earns it too, so a declared failure may then be obeyed after 5 s instead of 1. 2 of 43 lowered rates got it in the runs above. |
| d4cb587, the stand-ins, the stage and the simulator | Yes in what is asserted. But they vouch for a replica at once and in every report, so only the real mover's tests, the seeds and this check can see a `checked_for` that is late or lost. |
| d4cb587, six unit tests | The same assertions, after the mover's word. Two cases went with that: a landing before the mover has its orders, which cannot happen, and a removal during a check, which can. By hand: it then waits for the next orders, at most a slot. |
| f868031, the replay's load and the meter's 3.6 s | Yes: both as they first were. |
| 8e96c9b, the planted bug | Yes: as it first was, under the usual faults, and noticed. |
| 8e96c9b, the mover that was never told | Yes: no wider than its reason, and the bug planted for it is noticed. |
| a6238bf, the newcomer's deadline | Yes. The size, the refusal and the 10 s with publishing stand. The deadline is now the intended one, earlier by the time that publishing took, so the no is that much easier to give. It passed, run once. |

After the last fix (49c7248, the late heartbeat) all five phases were run once more with seed 21, at load averages of
about 12 to 24, and every rule held.

## The five loosened checks, and later changes: an independent check

By someone who wrote none of the system. Each check was compared with its form before it was loosened, and was given
planted violations of the kind that the loosening had let through.

| Check | Now | Planted |
|---|---|---|
| `seems_down` | Gone. Stricter than at first: not even a crash closes a link. | A false proof with either end crashed, frozen or cut off: caught. |
| `is_ailing` | Gone. As at first. | A false proof with a delay on a link of the cut: caught. |
| `_lay_in_buffer` | Gone. As at first. | A chunk from a dead sender at a frozen receiver: caught. The mover now throws such a chunk away, even one whose hash has matched, and records nothing: only the kernel's counters see it cross twice. |
| `whole_schedules` | Drops no line, and still adds what was received before a restart. | An overfull line for a wrong slot: caught. |
| Half a slot in a failover | Gone. One second, as at first. | Obeyed after 1.5 s, with a controller cut off: caught. The second runs from the answer, which now waits for a mover to confirm, and no judge bounds that wait. |

Two plants did pass, through holes as old as the audit: every claim of a proof got the whole allowance for unreported
chunks, and a slot's later `scheduled` line hid an overfull earlier one. ab7473e closed both.

| Change | As strict? |
|---|---|
| ce2f02a, the failover test waits for a busy link | **No.** The wait itself met the lower bound on load, so no link had to be busy during a fault. The old test was wrong too: its load stalls with the leader. e6a7ff6 adds a standing backlog, and demands a busy slot between the first fault and the last. |
| d6a0621, a dead receiver's schedule is lowered for it | **Wider than its reason:** a receiver that froze for a second and never lowered its line passed. 441f7af narrowed it to one that is away until the slot ends, and the plant is caught. That case alone is looser than before, and there the old verdict was wrong: nobody asks for anything. |
| 441f7af, a crash is dated by its signal | Yes. The date is read before the kill. |
| f986e96, the stand-ins and the rig wait at every controller | Yes in what is asserted. It is easier than dialling after a failover, but it is what movers do. |
| 1b4b3eb, a newcomer in a long repair | Stricter: the no remains, with seven times the damage and a second kind of fault. |
| 6adc174, the seeded leader's queue | Yes. It follows the real one, and no limit changed. |
| 57a6888, `elbow_room=0` for the cost of a hop; a burst of refusals on a longer path | Yes. The default has its own exact bounds, and the old burst no longer reaches the search that it counts. |
| 7923b92, the shaper's test; cb329f5, publishing earlier | Stricter; and no request, deadline or fault moved. |

A second pass, to b19e566, found no check loosened. Three changes needed thought:

| Change | As strict? |
|---|---|
| f9e68f8, a chunk is dated when its hash matches | Yes. The date is true and earlier. The old case keeps an exact bound, and one is added. |
| 1e73671, a restarted mover reports its saved orders | A change of behaviour. The test still pins the fence, and that nothing is deleted. |
| 565901e, the dealing tests; c6ce1bc, a slot's end | Yes. The same exact assertions for two chunks instead of three; and one more case. |

**Elbow room (57a6888).** Its proofs are not empty: they show that a cut would be promised more than 85%. They do not
show that no plan within 90% exists. Two promises of the documents did break.

- *"With `reserve = 0.45`, every link can lose 40% and no promise is touched."* At 23.7 chunks a round, 20 of 20 random
  timetables were then overbooked, with 12 `will_miss`; with `elbow_room = 0`, none. On `steady`, 3 destinations were warned.
- *"Every cut keeps the whole reserve."* Only a few cuts are asked. Trying all of them after each yes, on four backbones
  of 3 to 6 sites, found one over 85% in 22 of 100 random runs, and up to the full 90%.

Since ecafcbe the documents promise less instead: 10% of each link is certain, and the 40% loss needs `elbow_room = 0`.

## Several movers, and proofs: an independent check

The phase `crews` was written from the documents and the public interfaces. Six sites have two or three movers. Five
lanes stop, kill and freeze them, the lead more often than not, at times all but one, and some while they publish. A third
of the faults end just as the lease does. Controllers and members fail meanwhile, and rates are lowered. One mover is always
left, so **no fault of a mover excuses anything.** Only the leaf's link is really lost. All the rules above apply, and these:

| Promise | Evidence | Planted |
|---|---|---|
| A site with a mover left is never called down | events and refusals | such an event |
| One mover leads; one that is gone is shown away; one that starts works within a second | the status, four times a second | two leads |
| A site's movers together keep a link's rate between any two moments, to within two chunks | the kernel's counters | a third of a link lent twice for a second |
| No verified chunk is fetched again | the movers' records | a second receipt |
| The records leave out nothing | the kernel's counters | a fifth of the receipts removed |
| A replica stays right, whoever wakes | SHA-256 again, 9 s or more after it landed | a wrong hash |
| A publication ends, with the id that a lone mover gives the same tree | both answers | another id |
| A `does_not_fit` has a proof that holds when all is worked out again | our own requests, declarations and receipts | a request made just small enough to fit |
| No proof rests on a fault | declared failures, and the status | every link failed |

```sh
.venv/bin/python -m checks.outside --phase crews --seed 1      # about four minutes
```

Every run is listed. Each has 48 to 64 faults, and more than half of those of movers hit a site with a full link. Every planted
violation was caught in every run. Other work shared the machine, which has 32 cores.

| Version | Load average | Accepted, seeds 1 to 3 | Late with no excuse | Also broken: findings |
|---|---|---|---|---|
| before 84bc716 | 62 to 163 | 120, 121, 128 | 0, 0, 2 | 10 to 13, 16 to 18 |
| dd849d1 | 33 to 111 | 129, 124, 111 | 0, 2, 6 | 12, 13, 17 |
| d5007a1 | 27 to 149 | 115, 117, 99 | 7, 7, 5 | 15, 17, 19 |
| d5007a1, stores in memory | 24 to 121 | 96, 95, 106 | 27, 26, 20 | 13, 16, 17, and one answer of just over 10 s |
| 90a99fa, seeds 1 and 2 | 6 to 47 | 121, 123 | **0, 0** | **none** |
| 90a99fa, seed 3 | 38 to 215 | 110 | 5 | 15 |

The stores in memory were meant to take the shared disk out of it, and did far worse. Probably the three labs were
starved of CPU; that was not proved. In no run was a replica wrong, a yes lost, a miss silent, or a tree given two ids.

10. **Each change of lead looked like lost chunks,** which gave up destinations and made one 29 s late. Fixed.
11. **A follower redirected strangers** to the lead instead of refusing them. Fixed in 84bc716.
12. **A lead that woke after it was replaced ended a publication with a final 400.** Fixed in b3414a9.
13. **A site was called down** when its new lead was slow to report. Made rarer, and now documented.
14. **Movers that fail do cost promises at 10 s slots. Not fixed.** One frozen lead cost a full link 2.9 s, with a lease of
    1 s. The documents now call that lost capacity; the check still does not, and **seed 3 has never passed.** Other
    misses were landings of 838 files on a disk that others kept busy, at sites with one mover too. Slots of 5 minutes
    were not tried.
15. **A chunk that is verified but not yet durable when its mover freezes is fetched again. Not fixed.** 5 in the last nine
    runs, of about 13,000 chunks each. Before f9e68f8 the records could not show it.
16. **Bursts of up to 420 kB above the rate, within about a second,** on a very busy machine, and between lone movers too.
17. **Proofs whose window was shorter than the documents said:** by the time to land small files, at the slowest
    destination, even one outside the cut. That is now documented, and the rule follows it. It was the only flaw in 260
    proofs. `duecast audit` knows no time to land, and would reject such a proof.
18. **A leader that was deaf for 2.3 s called every site down.** Fixed in b7cdba5.
19. While the disk stalled, three movers took over 10 s to obey SIGTERM, and movers that had woken were slow to be shown at work.

**Where this check was wrong.**

- It wanted a leader that we had made deaf to know that a mover had gone. 913f426 and 221088f mend that, and were reviewed.
- The intruder followed the redirect of finding 11, to a lab address outside its namespace. It now follows none.
- In the first run, answers seemed to take 11 s while a call into the lab held up the check itself. Those calls now run on threads.
- Two alarms, once each, are probably its own, and the rules were left as they are: a proof whose cut was measured lower
  only in the direction that leaves it; and 2.75 MB for 2.61 in a slot of which only 2 s were sampled, with 0.14 s of doubt.

**Not checked:** a lead that loses its network or its store, since a site's movers share a host here; a real shared file
system; buckets; and that an offer taken at once is accepted.

## After the last fixes

By someone who wrote none of the system or its tests, at 7f0a811. Each was run once. **Two of the six phases broke rules.** The
first five ran side by side. `crews` ran beside two replays, which made most of its load, so it has still not run on a quiet machine.

| Phase, seed | Accepted | Late destinations | Faults | Slowest answer | Load average | Rules broken |
|---|---|---|---|---|---|---|
| failover 21 | 163 of 251 | 0 of 459 | 14 | 3.6 s | 17 to 42 | none |
| blackout 21 | 141 of 269 | 0 of 404 | 13 | 20.0 s | 17 to 42 | none |
| unheard 21 | 188 of 311 | 0 of 570 | 17 | 3.6 s | 17 to 42 | none |
| leaf 21 | 155 of 305 | 22 of 418 | 12 | 5.5 s | 12 to 42 | none |
| storm 21 | 131 of 309 | 35 of 368 | 58 | 9.9 s | 11 to 42 | **three: findings 20 and 21** |
| crews 3 | 103 of 233 | 10 of 298, all excused | 60 | 6.3 s | 11 to 75 | **three: findings 23 to 25** |

In none was a replica wrong, a yes lost, a miss silent or a rate exceeded. The three replays with 200 faults were clean, and are in
[strict-judges.md](strict-judges.md#the-runs).

20. **Two misses named no fault.** A site was down, and a link was declared dead in the middle of a repair of 3.7 s, which cut two
    destinations off. They were warned 13 s ahead, but with "repairs of other promises took the reserve". 96dbac2 is meant to mend
    that; `storm` was not run on it.
21. **One copy never landed,** and two relays kept its chunks. Its source found one chunk damaged, and nobody else had it. Very probably
    the check did that: it flipped a bit 0.6 s before that tree's publication was answered, so "putting it back" spoilt what had been
    published. The disks are gone, so that is not proved. The check was left as it is.
22. **Nobody was told why,** which no rule noticed. The source reported the damage while the leader was frozen, and never again, so there
    was no `site_trouble`. For 200 s the request blamed a link that had long recovered, and gave an estimate. [Since fixed](true-causes.md).
23. **Five false alarms** of "fell behind its orders", while movers failed; four of them at a load of 25 to 30. As finding 14. Not fixed.
24. **A follower lost a SIGTERM** that came in the instant its lead was killed. It followed the next lead until it was killed, 10 s later.
    Probably its task group reported the lost lead in place of the cancellation. Finding 19 may have been this too.
25. **One chunk seemed to be fetched twice.** The replica had been removed on request in between, just after a change of lead, and the
    record of that left out its last chunk. So the record was wrong, and nothing was wasted.

The changes to tests that only their authors had seen, by reading:

| Change | As strict? |
|---|---|
| e6a7ff6, the failover test's backlog | Stricter: more load, and the busy slot must lie within the time of the faults. The backlog is cancelled, so its own landing is not checked. |
| 20ed539 and e46dcb9, a proof's time to land | **Looser,** and made after failing runs, but exactly what promises.md now says and the controller always did. So the promise was weakened to fit the system: a window may be cut short by a destination outside the cut. No planted violation tests the window, and `duecast audit` would reject such a proof. |
| c434255 to bd7082e, the stage, the seeded leader and the simulator | Yes. They follow the real shell, and no limit or assertion changed. But the crash point `answer-saved` now lies after the first commit, so only the seeded trials aim at a leader that dies between the second and its answer. No trial checks that a successor's no was necessary. |
| 9c840c7 removes the test of a new lead's saved orders | Yes. The lead inherits that code, and `test_state.py` asserts the same. |
| 285eee4, reading two clocks | Yes. It picks the tightest of three readings, blind to the verdict, and adds no tolerance. |
| 7923b92, the shaper | Yes: the same bounds, both of a link's ports, and one more case. The counters now leave out a controller's traffic to the same machine, which is not the link's. |

**The allowance for landing was then taken out again.** The rule for proofs is as it was first written (014ecce), and the system was
changed instead: it gives no proof whose window rests on a landing time. So `duecast audit` and this check agree again.
On that code `crews` with seed 1 was run once, and every rule held, with 25 proofs.
