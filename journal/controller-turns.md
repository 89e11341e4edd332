# Sharing the leader's one thread

*Searches have since left this thread: see [planning-workers.md](planning-workers.md). The fair queue and the group commit remain.*

**The problem.** One thread decides everything: answers, the replan, and what movers report. A look-up takes well under
a millisecond, an acceptance about 2 ms, and a refusal that searches for an offer about 80 ms. Answers must come within
1 s at p99 and never beyond 10 s, during a replan and while somebody else storms the API.

All figures are from `python -m bench.burst`: three real controllers and three etcd members over TLS, `crowd` at a
speed-up of 10, waits measured at the client. The movers are stand-ins that report ordered chunks without moving bytes.
The machine had 32 cores and other work on it (load average 25 to 60), so rivals ran side by side, once each. Read
differences under about 30% as noise.

## Who goes next

The storm is one token with 400 impossible quotes always under way. Another token submits 50 requests meanwhile.

| 2,100 active | Burst of 500 in 20 s over a replan, p99 | Beside the storm, median | Beside the storm, worst |
|---|---|---|---|
| One queue for all callers | 70 ms | 5,951 ms | 13,313 ms |
| A lane for each token, one round of the event loop between turns | 82 ms | 777 ms | 1,246 ms |
| **A lane for each token, eight rounds between turns** | **71 ms** | **120 ms** | **192 ms** |

- One queue breaks the first promise. The victim's call aged out behind the storm, got a 429, and queued again.
- Lanes are served by the time that they have used, not by turns, since one caller's turn can cost a hundred of
  another's. The replan is one more lane. So it cannot starve answers, and a storm cannot starve a repair.
- Fair turns alone left a factor of six. An answer needs many rounds of the event loop (TLS, parsing, the ledger's round
  trip, the reply), and with the usual `await asyncio.sleep(0)` each round waited for one of the storm's turns. An idle
  round costs microseconds, so the loop now gets eight, and later got one more for each 2 ms that a turn took, so that
  the movers' readers keep up. That last change was reasoned, not measured.
- The wrong guess: the extra rounds were written for the replan. There they change nothing (71 against 82 ms), because
  its steps are short. They matter only beside long turns.

The losers are one-line changes in `decider.py` (`BREATHS = 1`; a constant for the lane), so they are not kept.

The limit: fairness is by token. Two pipelines that share a token share its fate.

## Saving

Every answer, a read too, waits until all that was decided before it is in the ledger. One write is under way at a
time and takes along whatever was decided during the one before. A drain with no changes writes nothing, and its reads
rely on the lease. With 16 callers at once this admits 350 to 380 requests a second, at a median of 39 ms.

## Python's cycle collector

| `tenfold`, 20,000 active | Longest collection | Worst wait while filling | Burst, p99 |
|---|---|---|---|
| Python's defaults | 415 ms | 1,408 ms | 473 ms |
| **Thresholds 20,000/10/50, and `gc.freeze()` after compiling and after a takeover** | **114 ms** | **475 ms** | **294 ms** |

Freezing after every replan would shorten the pauses further, but would leak each cycle that is alive at that moment,
for as long as the term lasts. Reading 20,000 promises from the ledger takes 3.2 s of CPU with the collector off and
4.1 s with it on, so it is off for that.

## A bug that ends terms

The core may be half changed after an unexpected exception, so the term ends and the next one starts from the ledger.
That makes a request which triggers a bug a weapon: a retrying client would depose each leader in turn. So that one
call gets a 500, which clients do not retry. Schemathesis found no such request, as it never guessed a site's name. A
list of extreme values with real names found one at once: a deadline in the year 1 overflowed in the core.
