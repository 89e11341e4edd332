# A leader that is short of CPU

**The problem.** One run of [1,000 movers on one machine](thousand.md) had answers of 17 s, with the leader at 22% of a core.
We took that for an idle leader, and blamed the process that plays the users. More likely, 22% was all that it could get.

On a machine of 8 cores, `bench.scale thousand` shows the same signs every time: answers of a minute, the term kept, and the
leader at a fifth of a core. The kernel says that it waited for a core the other four fifths. The leader's line of load now
says so too (`starved`). The first run's logs are gone, so that it was the same is an inference.

Being a fifth short of CPU should not cost a minute. Three things made it worse.

1. **Deciding got almost none of the thread.** Between turns the decider let the event loop go round eight times, and more
   after a long turn ([why](controller-turns.md)). An idle round takes microseconds, but here each served hundreds of movers. One
   replan of 0.16 s took **26 s**. Now a breath is bounded in time, and if the loop never caught up, deciding gets as long.
2. **The client's race.** After a second it asked both standbys as well, and cut the losers' connections. So a slow leader got
   each call three times, with new TLS handshakes: 55% of its time, in a profile. Now a controller that is answering the
   client's other calls is raced only after 7 s.
3. **Handshakes with callers that had already left.** They are now dropped first.

## What it brought

`python -m bench.growth --sites 1000 --traffic growing --poll --minutes 2.5 --starve 2` (or 3, or 4) has the leader share its core
for a minute. Its work needs about a third of one. The worst answer and the worst plan of every run, in seconds, on three machines:

| | Answers, at a third of a core | a quarter | a fifth | Plans, at a third | a quarter | a fifth |
|---|---|---|---|---|---|---|
| before | 24, 32 | 47, 54 | 70, 71 | 16, 22 | 34, 37 | 67, 69 |
| with 1 | 23 | 35, 43 | 33 | 8 | 11, 12 | 11 |
| and a first form of 2 | | 39 | 39 | | 7 | 10 |
| with 1 and 2 | 4, 28, 34 | 9, 18, 41 | 31, 39, 42 | 5, 13, 19 | 7, 17, 17 | 9, 11, 11 |
| **with all three** | 5, 15 | 12, 15 | 34, 37 | 7, 12 | 9, 15 | 18, 18 |

**It is better, and not cured.** The gain of 1 is clear. That of 2 alone is within the noise, though the handshakes' share fell from
55% to 35% where both were profiled at a fifth. A leader with less CPU than its work needs breaks the first promise.

**With 1,000 real movers on 8 cores it brought nothing that we can show.** There the leader waited for a core up to 89% of the time, and
the users' own process was starved too.

| | Worst answer | Worst plan | Also broken, by the audit |
|---|---|---|---|
| before | 65, 120 s | 12, 55 s | one link's schedule, in the second |
| with 1 | 79 s | 8 s | |
| with all three | 94, 111, 127 s | 29, 31 s | in the second, two links' counters over their rate, and two over their transfers |

One more run from before was stopped unfinished, and so was the last. The kernel shapes those links, so counters over the rate were
probably read late; we did not look into it.

**Most starts there never got going:** three of six before these changes, and 11 of 12 with some or all of them. Movers gave up on their
handshakes and called again faster than the leader could serve them, and it resigned again and again, since the standbys waited in
the same queue. It may be that 1 makes this worse, as each site that arrives causes a replan, and those now get their turn. We have
not shown it. With the controllers started first, as the production guide says, three starts of three got going. `bench.scale` did that for a
while, but it is the easier test, so it starts everything at once again. On 32 quiet cores that took 26 s.

## Wrong turns

- At first any long breath earned a long stint. But one round that sends large orders is long too, and with 20,000 active a
  call beside a storm then waited 1.5 s, not 0.5. Hence "never caught up".
- At first a client with many calls bore 2.5 s of silence for each call afresh, so one that was asked again after 9.5 s took 12.
  Now the silence counts from that controller's last answer.

Not tried: a queue of handshakes that serves the newest first, and a leader that does not feel lonely while it has a backlog.
