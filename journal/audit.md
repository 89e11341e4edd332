# An audit that believes as little as it can

## The problem

The outside referee reads only the history, which Duecast writes itself. It knows four kinds of fault. And it excuses
an announced miss if any capacity was lost anywhere in the request's window, which on `stormy`, with a fault every hour,
excuses nearly anything.

## What excuses a miss

Three rules were considered.

1. **The fault lies on some path from the source to that destination.** Exact, and cheap: one search for a biconnected
   block. But on a meshed backbone almost everything lies on some path, so alone it is little better than the referee.
2. **The fault hit a link or site that carried the request.** Sharp, and wrong: a booking that was lost before it carried
   anything leaves no trace in a history, and bookings are as late as possible, so that is the usual case.
3. **Either, chosen.** A fault that the warning *names* needs only (1). A fault that it does not name, as with a last call,
   needs (2), or to be at the source or the destination. A false cause then fails a check of its own.

One more condition costs nothing and is the sharpest of all: a loss that was declared a slot before the yes excuses
nothing, since the controller knew of it and promised anyway. Nor does a failover.

What is left: the audit shows that a fault *can* have caused a miss, not that no plan could have avoided it.

## The kernel's counters

A chunk that is sent twice and reported once shows only on the wire, among headers and acknowledgements. The allowances
were guessed first, and then compared with a real `rehearsal` (260 links, 265,561 chunks, no faults). A least-squares fit:

| Bytes on the wire | Measured | Allowed |
|---|---|---|
| for each byte of payload | 1.049 | 1.06 |
| for each byte of payload the other way | 0.010 | 0.05 |
| for each link, in all | 0.44 MB | 0.5% of its capacity, and 0.26 MB |

So unreported traffic is caught once it reaches 6% of a median link's payload, 2% on the tightest link and 12% at the
ninth decile. The allowance for acknowledgements could be five times smaller on this evidence. It stays, since a receiver
that acknowledges every packet needs about 4.5%, and a false accusation costs more than it gains here. Single chunks are
left to `sent_once`, which reads the movers' own records.

## Proofs

The first version recomputed a proof in bytes, and rejected both of `rehearsal`'s: "the claim is 0.38 TB, but only 0.34 TB
had yet to enter". The planner books whole chunks, the last one too. A proof says what can be *booked*, so the audit now
counts the same way (78927e3). That makes a proof slightly weaker than "the bytes cannot fit": by a chunk for each claim
and each link.

With the first planner, 32% of `urgent`'s 111 refusals and none of `stormy`'s 735 carried a proof. All that were given held.

## Speed

Lines are decoded straight into typed structs, and a set of chunks is one integer. On the same loaded machine:

| History | Lines | Audit | Referee |
|---|---|---|---|
| `urgent` | 1.36 million | 7.7 s, 0.76 GB | 31 s, 1.9 GB |
| `stormy` | 1.76 million | 10.3 s, 0.90 GB | |

Both gave `urgent` 357,446 destination-TB on time, and 475 PB on the links.

## What it found

On its first `stormy`, 144 transfers began before their request had been accepted. A fault makes a replan in mid-round, and
the simulator carried its work ahead from the *start* of that round (fixed in 5798f1d). The audit's own mistake showed at
the same time: it threw such a transfer away, and so reported 514 further violations that were only echoes. It now counts
the violation and keeps the chunks.
