# Movers that go, without a broken promise

The outside check's phase `crews` had never held on every seed ([findings 13 to 16, 19 and 23 to 25](outside-check.md)), and we
blamed a busy machine. **That was a wrong guess:** on machines of their own, the same code broke a rule in 8 runs of 10.

## Where a fault's time went

`python -m bench.crew_gaps` strikes a site of three movers whose four links are full, and counts the seconds that each link loses,
the mover's return included. A round is 2.5 s. Each cell has 9 faults on 4 links, from three runs; the first two rows alternated.

| | Follower killed | Follower frozen | Lead killed | Lead frozen |
|---|---|---|---|---|
| Before | 0.13 to 1.18 | 0.23 to 2.09 | 1.16 to **2.99** | 0.61 to 1.56 |
| Changes 1 to 4 | 0.08 to 0.63 | 0.12 to 0.82 | 0.59 to 0.91 | 0.25 to 0.82 |
| And 5 | 0.09 to 0.62 | 0.14 to 0.75 | 0.27 to **0.87** | 0.29 to 0.76 |

Opening the store was not it: a new lead is up in 10 to 110 ms. It was waits, one after another.

1. **The lease followed the wrong clock.** It was 0.4 of the silence, which in the lab is 0.4 of a round. It is the round that absorbs
   a fault, so it is now a sixth of that: 0.42 s in the lab, and still 4 s in production. That is short for a busy event loop, so a
   thread of its own keeps the seat, and a follower that is late loses its grant but keeps its connection.
2. **A frozen follower's loan was renewed** until the lead hung up on it, and only then began to run out: two leases. It now ends a
   lease after the follower was last heard.
3. **Neighbours called one mover after another,** waiting 1.25 s for a silent one and 0.6 s for the next. They now leave after a lease, or
   longer if the link has lately had longer gaps, and call all of them, the best with a head start.
4. A new lead waited a quarter of a lease before it dealt. Salvage, below, made that needless.
5. **A dead lead cost more than a frozen one,** which the table showed us: followers dropped everything when the connection closed,
   though their grants still ran. They now work on.

| Not built | Why |
|---|---|
| Loans that outlive the lead | A successor must learn of them. It would save at most the lease that is left. |
| Catching up above the rate | Promise 4. |
| Later promises at sites with crews | It costs admissions and proofs, to hide a cost that could be cut. |

The reserve still has to win the time back. In seed 20 below, on a starved machine, eight faults in 25 s at the ends of one full link took a
fifth of it, and copies landed with a second or less to spare.

## A stale deletion in a bucket

An old lead that froze between looking at its lease and sending a deletion could take 1,000 objects from a replica that had been landed again.

| Way | |
|---|---|
| A conditional delete | The new object has the same bytes, and so the same ETag. |
| A new prefix for each landing | Users read `NAME@ID`. |
| A lock that the deleter holds | A frozen process blocks the landing for ever, and a frozen machine loses the lock and still sends. |
| **Presigned requests that expire** | The bucket refuses. Sign, look at the door, send; and a new lead deletes nothing until all earlier signatures have expired. |

The test freezes a lead at both points against a real server, and the object is lost if either the wait or the look is taken out. The price:
objects go one by one, 890 to 1,100 a second against 1,780 to 2,080 (2,000 objects on loopback, three runs each in turn), and a limit on how far
a mover's clock may be ahead. Lone movers are unchanged.

## A verified chunk that is fetched again: rarer, not gone

A chunk is now written to the parts with a hint before anything is synced, and without waiting for the last chunk's sync. The lead
hashes what is hinted before it deals a chunk again, which saved 12 chunks in 15 runs. And a mover finishes no chunk in the last moment of its
grant: without that, the short lease itself had 8 verified chunks fetched again in nine runs. That need not have saved a byte: such a chunk is
dropped before its hash and leaves no line in the record, and the next mover fetches it whole. Only the kernel's counters bound it.

**What is left** is a freeze in the milliseconds between the hash and the write, when the bytes are in one process alone. With chunks of 1 GB that is
far longer. Only writing every chunk to the shared store twice, first unverified, would close it. Comparing the hash later would satisfy the
check and save no byte, so we did not. For two versions the record called such a chunk `abandoned`, **which hid it from the check;** that was
wrong, and the table below counts them.

## Smaller things

- **The lost SIGTERM.** A task group that is failing swallows a cancellation. Following is now a task of its own.
- **A removal's record left out a chunk** because a background check took the vanishing replica for damage, and forgot the chunk first.
  It would also have left out what followers had just added.
- **Bursts** had two causes. A sender that lagged made up for 0.4 s at once, and in production for 9 s; it is now a chunk, or 0.1 s if that is more.
  We feared a cost. With `bench.movers mesh 9`, in turn, links carried 9.20, 9.30, 9.31 Mbit/s against 9.12, 9.12, 9.07 before, and on two starved
  cores 6.52, 5.79, 7.12 against 6.63, 5.70, 6.61. The other was a **probe during planned maintenance**: relayed or saved orders get a later
  clock, which made a planned step look like a loss.

## The runs

`python -m checks.outside --phase crews --seed N`, each once, on machines of 5 cores with nothing else on them. The lab
nearly fills such a machine. Every run is listed.

| Version | Every rule held | A rule broke |
|---|---|---|
| 9af6d3d, before | 2, 8 | **Late copies:** 4, 5, 9. False alarms: 1, 3, 4, 5, 6, 9. SIGTERM: 7, and 3 on a shared machine. Above the rate: 9, 10. Fetched again: 10. |
| b1a9420, changes 1 to 4 | 4, 6, 7 | Fetched again, as `abandoned`: 1, 2, 3, 5, 8, 10. A false alarm and a burst: 9. |
| b686210 | 1, 2, 12, 14 | Fetched again, as `abandoned`: 3, 5, 11, 16 to 20. False alarms: 15, 20. The probe: 13. An answer with no `Duecast-Clock`: 4, 18. |
| 8a315b3, all five changes | 2 to 5, 21, 22, 25, 26, 28, 29 | **A late copy,** false alarms, sites called down and a slow answer: 30. A false alarm: 27. A site called down: 23. Fetched again: 1, 24. No `Duecast-Clock`: 1. |
| 8a315b3, the phase `leases` | 41, 43 | **Late copies** and false alarms: 42. No `Duecast-Clock`: 42, 44, 45. |
| e029bd1, which mends the header | **1, 2, 3, 51, 52** | |

Nothing but the header changed between the last two versions, so **the phase does not hold on every seed:** 6 of their 25 runs broke another rule.
What we know of them:

- **30 and 42 were starved.** In 30 a new controller waited for a core half the time and fell silent, and a site with one mover was called down as well. In 42
  the check's own samples came a second late, and a lead's death cost a full link about 2 s.
- In 23 a site with one mover was called down for 0.07 s after the controller had been deaf for 2 s. In 1 the hash was dated inside the 3.5 ms that it took
  to send the signal. 24 and 27 were not looked into.
- The false alarms of 9 and 15 were last calls that a slow ledger had brought forward, for copies that were behind and landed 2 s before their promise.

On the final code (57e85cd), with eight cores for each run, fresh seeds 201 to 208 were run once each, and **all eight held every rule.** The six seeds that
had failed (1, 23, 24, 27, 30, and `leases` 42) were then run once each, side by side on five cores apiece, and held too. That does not show that they are
fixed: a seed fixes the draws but not the timing, only 23's cause has had a fix, and the refetch is still possible.

Slots of 5 minutes, where a fault is a third as large a part of a round, have not been run with faults.
