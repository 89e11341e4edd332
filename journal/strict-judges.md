# Making five judges strict again

Five checks had been loosened after fault runs failed them ([outside-check.md](outside-check.md) has the review). All five
excuses are now deleted (4b0a44f), each with a planted violation, and the system was changed instead. On runs of the old
system, the strict audit rejected 9 of 93 proofs on `tight`, and 2 chunks on `rehearsal`.

## The five

**1 and 2. Proofs that leaned on a silent site or a measured link.** Either the audit could believe the controller's
`site_down` and `capacity_measured` events, after matching each with a fault, or the controller could stop giving such
proofs. The first needs a second judge, of whether a measurement was fair, with tolerances of its own. We took the second,
which also makes "proved" mean more: a fault may end in the next second. The audit now knows no fault but a declared rate,
not even a crash. The price, on `tight` with seed 1: 93 proofs became 67, of about 195 refusals. The others still name the bottleneck.

**3. Chunks that reached a frozen mover after their sender had crashed.** True times cannot be had: a socket does not say when
its bytes came. So a mover that finds it has stood still for half of `silence_s` cancels the asks that it slept through,
and resumes them from the bytes it had. Our first idea, to drop only the socket's backlog, would have missed the chunks
that the freeze catches between the wire and the hash. Those are fetched again, whole.

**4. Schedule lines for the wrong slot.** All of them (43 of 17,996 on `tight`, 146 of 99,025 on `rehearsal`) came within
0.5 s of a restart with a changed date. Saved orders kept the leader's clock as an offset from the *date*. So the filter hid
a real fault: until it heard a controller, such a mover also applied planned rates and raised last calls minutes off.
The offset is now from the machine's uptime. No such line has appeared since. After a reboot only the date is left.

**5. Half a slot of grace for a lower rate.** It is one second again, whatever else has failed. A leader could save a cut, answer,
and lose its movers before the orders left. It now answers once an end of the link has confirmed them.

## What the strict runs then found

| Run | Finding | Fix |
|---|---|---|
| storm 21 | **Two silent misses.** The machine's disk held the ledger's commits up for 0.5 to 1.8 s, and the last call is 1.25 s before the promise. A read that was decided before the last call, and released after it, showed no miss either. | Such a read is made again. While commits are slow, the last call comes sooner for a site that lacks chunks. |
| storm 22 | An answer took 9.7 s: a failover, 2.5 s of waiting for a frozen site, and only then the 4 s that a repair may take. | The wait counts towards those 4 s. |
| unheard 22 | A detour's orders crossed a link that was declared 0: 0.13 MB. | A detour keeps off such links, and leaves one that closes. |
| unheard 22 | A leaf and its only neighbour were cut off from the controllers together. The leaf was called down: four false alarms. | A detour goes on along the neighbour's own. |
| crews 1 | A leader that was deaf for 2.3 s called every site down. | One that hears nobody doubts itself for a while. |
| `tight` 1 | A mover that had just restarted owned to no orders, so its chunks counted as lost for a moment, and were repaired around. | It reports the saved orders that it obeys. |
| by reading | A proof could claim chunks that a restarted or quiet site held already. | No proof then. |
| `rehearsal` 2 | A chunk waited about 0.6 s for a busy disk, and so was dated 0.52 s after its sender's crash, where 0.5 s is allowed. | The mover dates a chunk when its hash matches, not after the `fsync`. It can still wait for the batch before. |
| blackout 21 | A yes went out, and the quorum was lost before its orders, which waited up to 0.25 s to share a message. Four destinations were late. | A yes that is booked within the orders' reach is ordered by its own commit. |
| `tight` 2 | The replay itself died: a user deleted a file on a disk that was being emptied. | The disk goes in one rename. |

**A yes that nobody heard** (blackout 21). The quorum was lost while a yes was being committed. The write survived, but the leader could
not know that, so it released neither the answer nor the orders. Nobody led for 16 s, of the 18 that the request had. One destination was
6 s late with no capacity lost, and blamed on a link; another was warned for nothing; and the retry got its yes after the promised finish. A
successor could not turn it into a no, since the ledger looked the same when the yes did get out. Ordering before the commit would move bytes
without a yes. So a yes that is booked within the orders' reach now takes two commits (`controller/state_machine/unacknowledged.py`): the first marks it
as unsaid, its orders go out, and it is said after the next group commit has removed the mark. A successor that finds the mark holds
every call back until its first repair, and then lets the yes stand or rewrites it as a no. That alone was not enough:

- The successor's own orders could land a copy that it then refuses. Its destinations get none until it has decided.
- A plan counts as whole for a round after a booking, as the chunks may be on their way. Here they may not be, so it is booked anew.
  The first version of that crashed in naming the cause, which 2 of the 300 seeded trials found.
- If it has landed anywhere, its orders did go out. It stays a yes, even if another destination will miss.
- The successor can fail in the same way, so a yes that stands takes two commits again.
- An older version would say the yes and leave the mark. So the mark counts only if no event has been saved since.

What remained until [the rule was changed](unacknowledged.md): chunks may have moved for such a no, and a destination that has the orders and is cut off may land it. News that shares
a commit with such a yes waits for one more, which the early last call allows for.

The cost, with three members on one busy machine: a yes that is due soon took 12.6 ms at the median, and one beyond the orders' reach
9.8 ms (60 each, in turn). `bench.burst`, once before and once after, had a median of 10 ms both times, a p99 of 42 and 49 ms, and filled
at 373 and 367 a second; how many of its requests are due soon was not counted. In 1,000 seeded trials, all clean, a successor found
62 unsaid yeses and refused 2. The blackout runs refused none, so the proof with real processes is `tests/controller/test_unacknowledged.py`.

**Twice the evidence was wrong,** both times on `rehearsal` with seed 2:

- A receiver was killed, and 50 ms later its link was lowered. Only receivers write schedule lines, so its last one stood: 2.96
  TB for 2.82. The history now writes that line again, less exactly what the cut removed (`lab/replay/unwritten.py`). The first version did so
  also for a receiver that was back in time to say it itself; a review found that wider than its reason, and it was narrowed.
- A crash was dated when the lab *asked* for it. At a load average of 100, the dead mover went on recording chunks for 0.5 s. It
  is now dated at the signal.

The review also found two older holes in the audit, now closed. The allowance for unreported chunks went to each claim of a proof,
and a later schedule line hid an earlier one that the link could never have carried.

**A dead mover went on sending.** With a fresh seed, both judges flagged one chunk that arrived 0.75 s after its sender was
killed. The link had begun to flap 0.05 s before the kill. The chunk was in the sender's kernel by then, and the kernel kept the
connection, and sent it again when the link came back. The chunk was right, but a link that has been replanned should not carry a dead
mover's traffic. A sender now sets `SO_LINGER` to zero from the start, and not only when it hangs up, so its death drops what is queued.

## The runs

Every run is listed, in order. Seeds 1 and 21 are the earlier ones, and 2 and 22 are fresh. The machine has 32 cores and one disk, and
other work kept it busy: the load average is given with each failure. A run that failed was repeated only after a fix.

| Replay with 200 faults, fault seed | Version | Accepted | Late destinations | False alarms | Proofs | Audit and strict referee |
|---|---|---|---|---|---|---|
| `rehearsal` 1 | 7034bb3 | 69 of 125 | 0 of 696 | 0 | | clean |
| `rehearsal` 1 | b7cdba5 | 66 | 12 of 654 | 0 | | clean |
| `rehearsal` 1 | 1e73671 | 67 | 39 of 663 | 0 | | clean |
| `rehearsal` 1 | 7f0a811; 96dbac2 for controllers started after the first 12 s | 69 | 0 of 690 | 0 | | clean (load 2 to 35) |
| `rehearsal` 1 | 2de89d7 | 68 | 0 of 678 | 0 | | clean (load 5 to 14) |
| `rehearsal` 2 | ff5a389 | 70 | 0 of 694 | 0 | | the dead receiver's schedule |
| `rehearsal` 2 | 6adc174 | 69 | 0 of 682 | 3 | | the crash that was dated early (load up to 108) |
| `rehearsal` 2 | b7cdba5 | 69 | 0 of 682 | 0 | | the chunk that was dated after its `fsync` (load 35) |
| `rehearsal` 2 | 1e73671 | 66 | 0 of 641 | 0 | | **16 chunks dated 0.54 to 0.82 s after their sender's crash** (load up to 144) |
| `rehearsal` 2 | 7f0a811 | 61 | 0 of 609 | 0 | | clean (load up to 75; slowest answer 8.7 s) |
| `rehearsal` 2 | 2de89d7 | 70 | 0 of 695 | 0 | | clean (load 65, falling to 9) |
| `rehearsal` 3 | 01edc51 | 66 | 29 of 650 | 0 | | **the chunk from a dead mover** (load 13 to 21) |
| `rehearsal` 3 | ef0b29f, by mistake before the fix | 67 | 67 of 657 | 4 | | clean, by luck (load 12 to 23, on 13 shared cores) |
| `rehearsal` 3 | 2de89d7 | 66 | 16 of 658 | 0 | | clean (load 2 to 8) |
| `tight` 1 | 7034bb3 | 97 of 292 | 48 of 355 | 65 | 67 | clean |
| `tight` 1 | d02c01e | 95 | 55 of 348 | 15 | 74 | clean |
| `tight` 1 | b7cdba5 | 100 | 54 of 360 | 18 | 54 | clean |
| `tight` 1 | 1e73671 | 95 | 58 of 353 | 24 | 46 | clean |
| `tight` 1 | 7f0a811 | 96 | 63 of 353 | 26 | 54 | clean (load 3 to 75) |
| `tight` 1 | 2de89d7 | 97 | 55 of 352 | 16 | 53 | clean (load 2 to 14) |
| `tight` 2 | ff5a389 | | | | | the replay died |
| `tight` 2 | 6adc174 | 89 | 62 of 319 | 19 | 64 | clean |
| `tight` 2 | after b7cdba5 | 92 | 69 of 332 | 20 | 67 | clean |

Of the 51 late destinations of `rehearsal` with seed 1, 49 were put down to one site that came back with an empty disk.

| Outside check | Every rule held | Rules broken |
|---|---|---|
| seed 21, f153a8a | failover, blackout, unheard, leaf | storm: the slow ledger (load 42) |
| seed 21, ff5a389 | storm, blackout | |
| seed 22, ff5a389 | storm, failover, leaf | |
| seed 22, 6adc174 | storm, blackout | unheard: both detour findings; and one miss and two false alarms from slow landings (load 134) |
| seed 21, b7cdba5 | failover, unheard, leaf, storm | **blackout: the yes that nobody heard** (load 26) |
| seed 22, b7cdba5 and just after | all five | |
| seed 21, 1e73671 | failover, unheard, storm | blackout: the yes without orders; and calls of 10 to 13 s (load 215 to 241). **leaf: slow landings** (load 71 to 130) |
| seed 21, 3ceb677 | blackout | |
| seed 21, with two commits, before and after the fix of the cause | blackout, twice. Neither run turned a yes into a no. | |

So each replay and phase has been clean under the strict judges with its earlier seed, but no one version has been clean in all of them, and
`rehearsal` with the fresh seed only [in the last runs](outside-check.md#after-the-last-fixes), where `storm` and `crews` failed. Two earlier failures are put down to the machine, and were neither fixed nor run again:

- **The 16 chunks.** In that run the median chunk took 0.45 s from ask to hash, where it otherwise takes 0.22 s. A mover that lags by
  more than half a second, but less than a pause, still dates a chunk too late for the judges.
- **Slow landings.** Trees of 838 files, with every chunk there, took up to 38 s to land, and three destinations were late with no fault.
  Such a landing calls `syncfs`, which waits for everything that anyone has written to that file system. That is the likely cause, and was not measured.

## Fewer false alarms

On `tight` most warnings were wrong. Listing them showed two kinds. A link that measured dead was taken to stay dead, though the
promise was often six slots away. And a site that was down was given up as soon as a return *in a slot* would be too late.

Making the planner more hopeful would hold on to capacity that other promises need. So it gives up as before, and only the
word changes: for two slots after a silence it is `at_risk`, and never later than a slot before a copy at full speed
would be too late (`controller/core/doubt.py`). Declared losses and lost copies are told at once.

| Seed 1, one run each | Misses | False alarms | Least notice | Median notice |
|---|---|---|---|---|
| `tight`, before | 48 | 65 | 250 s | 626 s |
| `tight`, after (d02c01e) | 55 | **15** | 248 s | 380 s |
| `stormy`, simulated, before and after | 108 | 3 | 227 s | unchanged |

The price is the median notice of `will_miss`; `at_risk` comes when `will_miss` did. Two slots is also the longest that `tight`'s
faults last, which flatters the figure. No plan was changed; the misses were 45 to 53 in the runs before, and 54 to 58 after.
Later runs, on a busier machine, had 18 to 24 false alarms, and a least notice of 83 to 256 s.

## A newcomer during a long repair

After 4 s of repair a newcomer got a no, whatever it asked. It may now book the rounds after the last damaged promise is due,
which the repair cannot use; and any round, if the faults have damaged nothing. One that needs earlier rounds still gets
the no. The first claim is not quite whole: a repair that would have moved an undamaged promise into those later rounds may find them taken.

## A review of the tests that a rebuild changed

An independent check read the changes to existing tests and judges since `387ceda`, and asked of each whether it is as
strict, looser, or gone with its mechanism. Most were as strict or stricter. These were not:

| What had become looser | How it showed | Now |
|---|---|---|
| Two tests of a second failover during an unacknowledged yes were deleted with the old mechanism. What they required still matters. | Ported, both **failed**. A yes that no site had heard of stood, as a miss, where it had been a no. | [The controller is fixed](unacknowledged.md), and both are back. |
| Seeds 651 and 9829 were pinned for one bug each. Standbys changed every seed's story. | With either protection removed, its seed still passed. | Each is replaced by a test of the state machine, which that mutation fails. A pinned seed does not survive a rebuild. |
| The seeded checker accepted "site down" as a cause if it was said while messages were being garbled. | By reading: it did not ask whether that site's reports were lost. | No report of that site may have been taken for a whole `silence_s`. |
| The outside check let a changed source excuse a miss however long ago it had been put back. | By reading. | It must have lasted until a slot before the yes, as before. |

"A refusal changes nothing" and "an offer holds" were rewritten for interleaved searches, and no planted bug showed that
they could still fail. Now one does for each, in 10 and 6 of the first 25 seeds.

One loss is real and was chosen. The deleted test of negotiation also required that none of 12 refusals on small
backbones would fit with 5% to spare if every promise were planned afresh. Now 7 would (`bench.refusals.examine`, seeds 15
to 26). The outside check also accepts one more kind of proof, which counts a replica as gone once its removal is granted.
That was judged right by reading alone: the controller may not rely on such a replica.

| Mutation | The test that fails, within seconds |
|---|---|
| Bookings are released a round early | `tests/controller/state_machine/test_release.py` |
| The receiver checks no hash | `test_a_chunk_that_is_garbled_on_its_way_is_never_held` |
| A chunk is not synced | `test_what_is_reported_as_held_survives_a_power_loss` |
| The ledger's writes carry no fence | `tests/ledger/test_fence.py` |
| The leader searches for a drain by itself | `test_a_dry_run_of_draining_a_site_is_made_by_a_worker_while_others_are_answered`, which is new |
