# Bytes for each CPU-second, against rclone

These are the figures of the mover before [lanes](lanes.md), from its `bench/cpu.py` (at 387ceda): 2 GB in eight files over TLS on loopback, 16 MB chunks, user and system time of both ends
together. Duecast hashes at both ends, syncs each chunk, hashes again and lands the replica; rclone syncs nothing. The
target is 70% of rclone with checksums. Its own checks use MD5, which flatters us, so the row to go by is BLAKE3.

On a quiet machine (32 cores, AMD EPYC), the two versions in turn, three runs each, in MB for each CPU-second:

| | asyncio's TLS, aiohttp's frames (`eb11cef`) | Our own transport (`2345062`) |
|---|---|---|
| Duecast | 203, 217, 225 | **251, 241, 250** |
| ... in MB/s | 422, 454, 473 | 532, 505, 521 |
| rclone 1.75 over HTTPS, then BLAKE3 against ready sums | 272, 274, 262 | 276, 270, 260 |
| **Duecast's share of that** | 75, 79, 86% | **91, 89, 96%** |
| ... of rclone over HTTPS with no checksum | 66, 68, 73% | 80, 75, 82% |
| ... of rclone over S3 with its MD5 | 179, 185, 196% | 213, 209, 223% |
| Bare Python: a blocking TLS socket, one hash at each end, the syncs | 310, 353, 343 | 368, 316, 316 |

So on that machine the old version met the target already. On the busy one (Intel Xeon, loads of 50 to 125), where we had
missed it, the same comparison gave 61, 57 and 54% for the old version, and **81, 85 and 71%** for the new (`9da55d4`).

Neither mover took more than 142 MiB. For the largest datasets, see [huge-datasets.md](huge-datasets.md).

## On the final code

Duecast's share of rclone with BLAKE3, on machines that ran nothing else (AMD EPYC). Where a row has both versions, they ran in turn.

| | `1a4f7e3` | `2de89d7` |
|---|---|---|
| 32 cores | 84, 86, 92% | **81, 90, 99%** |
| A virtual machine of 8 cores | 78, 86, 80% | 81, 75, 71% |
| Another | | **67**, 70, 76% |

So one run of nine missed the target, and the share depends on the machine. Whether the final code costs a little more is not
settled: its median is higher on one machine and lower on the other, and the ranges overlap.

## Where it went

By `perf`, `memmove` was 10% of the sender and 16% of the receiver, more than the hash. asyncio's TLS copies through
memory buffers, and a piece was joined again by msgpack, the TLS layer, the WebSocket reader and the writer. The
interpreter was another 19%, and waking threads and sockets about 10%; both of those go by the piece, not by the byte.

## The candidates

We had expected to need a blocking socket and a thread for each link, which is what bare Python does. But 1,000 movers
on one machine would then have 13,000 more threads, and pacing and measuring would need locks. So we first tried how far
the event loop could go. These were throwaway prototypes on the busy machine; those in one column ran at the same time.

| MB for each CPU-second | Load 32 to 39, in turn | Load 37 | Load 49 |
|---|---|---|---|
| As it was | 162 | | |
| `aiofastnet`, a compiled replacement for asyncio's transports | 175 | | |
| Our own frame reader on asyncio's TLS, and no join in the writer | | 194 | 202 |
| ... with pieces of 4 MiB in place of 1, sent without a copy | | 216 | |
| The receiver's TLS on the socket itself, pieces of 1 MiB | | 218 | |
| ... woken only when much is there (`SO_RCVLOWAT`), and larger batches | | 224 | |
| ... and pieces of 4 MiB | | 232 | 244 |
| ... and malloc that neither maps nor trims | | 234 | |
| **Both ends' TLS on the socket itself, pieces of 4 MiB** | | | **271** |
| ... as a transport that calls its protocol for every TLS record | | | 255 |
| ... and pieces of 1 MiB | | | 224 |

`aiofastnet` would have cost one line, but it gained too little, and a failed handshake crashed its error logging.
Kernel TLS was not tried, since this kernel lacks it. Threads were never built, since the target was passed without them.

What we kept is an ordinary asyncio transport (`net/transport.py`) that fills a whole buffer before it calls back.
aiohttp serves the mover's port over it, so there is one listener and one check of identity. The bytes on the wire are
still WebSocket frames. So old and new movers should be able to talk, and the tests that play a hostile neighbour with an
ordinary WebSocket still reach the real parser. We had blamed the WebSocket, but its framing costs ten bytes a piece;
only the library's copying mattered. No thread was added.

**Large pieces cost memory for every link.** With 16 unshaped neighbours, busy both ways, a hub took 434 MiB
(`python -m bench.movers hub`). Now pieces shrink towards 1 MiB as either end has more than six links: 242 MiB with 16
neighbours, and 273 with 32. It still grows with the number of fast links.

What is left above bare Python is the second hash at the landing, zeroing a new buffer for each piece, and handing
pieces from one thread to another.

## Small fixes that came first, none kept then

Run at the same time as their baseline, two to four times each:

| Tried | Gain |
|---|---|
| No join in the writer, and batches of 4 MiB | 1% |
| ... and malloc that neither maps nor trims | 3% |
| ... and reading in blocks of 4 MiB | 8% more than the first row, for 30 MiB more at the sender |
| No second hashing at the landing | 5%, and not ours to give away |
| Writing in slices of 64 kB | −4% |
| uvloop | None in one run. The other never finished, and we did not find out why. |

## Two wrong readings

The first run had Duecast at 49%, with 35% of the receiver in the kernel's clearing of pages. A virtual machine pays for
memory that it has not used lately, and Duecast went first. Now the memory is warmed before each contender.

Run one after the other, the fixes above seemed to gain 20 to 43%, three times in a row. Side by side they gained 3 to 8%.
The same code gave 158 and 248 within two minutes.

## Seen on the way

The link is declared at 100 Gbps, far beyond one mover. In two of several dozen runs on the loaded machine the receiver
reported it as slow, though the limit was its own CPU. The figure is what it could really carry, but the blame is wrong.
Give such a site a `disk_rate`.
