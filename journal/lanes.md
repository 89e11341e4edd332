# Filling long, fast links

A link used to be one TLS connection on the mover's event loop. Between two machines 150 ms apart it carried 112 to 161
Mbit/s of the 1,615 that 32 plain streams did, because a stock kernel lets one stream have 4 MB in flight. A promise of 70 s
was over four minutes late, and the mover blamed the link. On loopback it reached 15% of a bare copy loop, because one thread
did everything. [docs/links.md](../docs/links.md) describes what replaced it.

`tests/cluster/test_long_paths.py` asks for the earliest promise over 200 ms at 400 Mbit/s. At 387ceda the copy had not landed
ten seconds after the promise. Now it is kept.

## A chunk for each stream, or a chunk over many

The starting design gave each stream a whole chunk, on a blocking thread. We rejected it on paper. At 110 Mbit/s a stream needs
73 s for a chunk of 1 GB, which is a whole round, where the plan allows a chunk its share of the link. A link of 100 Gbps would
have 900 chunks under way, each as slow as that, and a booking that is due could not overtake any of them. A dataset of ten
chunks could never use more than ten streams.

So there are two levels. A *lane* is what one core can serve, and carries one chunk at a time. Its *streams* only make up for the
length of the path. A lane looks to everything else like the old connection, so asking, resuming, pacing and measuring kept their
rules and their tests. It also needs one thread where the other design needs up to 128.

Our first lane wrote frames to its streams in turn, each frame naming the next stream, so that neither end needed a buffer. We
dropped it before running it: a new stream takes 64 kB before its first acknowledgement, so a frame of 256 kB would have blocked
the lane for two or three round trips on each stream in turn, and the kernel grows a receive buffer only while it is being read.
Frames are now numbered, and both ends keep a few for each stream.

## One budget

Dividing the rate among workers would strand the share of any that is stuck. The deciding process grants every piece instead
(`mover/state_machine/outgoing_link.py`), with the old pacer, and at most two to a lane. A piece is 40 ms of a lane, so that is 25
messages a second for each lane. The seeded simulation runs this very object. It used to run an imitation, whose probes were free.

## What the tests of the new parts found

- A frozen worker process held its chunks for ever. To the deciding process it looked like one that waits for a slow disk. Workers
  now beat on a thread of their own, and are killed after four silent seconds.
- Four hung reads of one dataset used up a lane's threads, and held up a booking for another. A dataset with four reads that nobody
  waits for any longer is now refused.
- With messages on a connection of their own, pings no longer show that data flows. Each answer now says how many frames have been
  sent, and a lane that is listening and does not get them has its connection replaced.

## The hand-written transport

The WebSocket framing, the spliced msgpack and the zero-copy half of `net/transport.py` are gone, since no chunk passes through the
event loop. The rest of that file stays for another reason than speed: the limits on what a caller may cost need a say before each
TLS record is decrypted, which asyncio's transport does not give.

## On a real path, most of what was wrong was in the judging

`python -m bench.long_path`: two machines of 8 cores, 150 ms apart, stock kernels, 2 Gbps declared on a path that carries about
1.7. Real controllers, slots of 10 s, chunks of 64 MB, 4 GB in memory, the earliest promise. The path is a tunnel with packets
of 60 kB, which uses the machines' own cores. Each row is the code of the row before, with that row's fault mended.

| Against 32 plain streams | The promise | What was wrong |
|---|---|---|
| not run | refused | A speed test of one second, 2 s after the first byte, showed 135 Mbit/s. TCP had not settled. |
| 40% | 23 s late | A stream that was late stopped the reading of all the others, which BBR took for their limit: they were held by the receive window 80% of the time, and took 10 s to speed up. The last chunk, alone on one of two lanes, looked like a crawling link. The new connection then opened its lanes for a probe before it knew its round trip, with one stream each. |
| 63% | 1 s late | Half a second of stall still looked like crawling, and hanging up cost two chunks. A repeated speed test had caught the path's best moment, and 93% was enough to pass. |
| 72 and 74% | kept twice | Lanes ran dry between chunks. The window allowed for one round trip, and 40 streams at a narrow place keep a queue of two more. |
| **87, 91 and 92%**, of 1,710 to 1,749 Mbit/s | **kept three times** | A repeated test passed the link at 2 Gbps, which left these promises 2 to 4 s to spare. On a long path it now takes three good spans. |
| **106, 92 and 87%** with 0.01% loss, of 1,535 to 1,773 | **kept three times**, with 15 s to spare | The link was offered at 1.41 Gbps, and the movers kept to the 1.65 that it had shown. With packets this large, that loss is mild. |
| **98, 96 and 97%** with that loss, slots of 5 minutes and chunks of 1 GB, of 1,680 to 1,721 | **kept three times** | 5.9 GB. Fewer speed tests were repeated meanwhile. |

Which of several rules hung up on the link is our reading of the rates, second by second. The log does not say.

Reading ahead by eight frames for each stream, and giving a frame only to a stream that has sent most of its last, cut the start
from 10 s to 4. The local delay line had shown none of this: it has small packets and is itself the limit at about 400 Mbit/s.

## With nothing to hold it back

`bench/throughput.py`, on one machine of 8 cores: 4 GB in eight files, in memory, chunks of 250 MB so that every lane has two.
The time runs from the orders to the landing, and includes starting the workers. Every copy was compared with its original.

| Three runs, side by side | Gbps | MB for each CPU-second |
|---|---|---|
| One mover to another | 10.8, 11.9, 11.5 | 193, 212, 203 |
| The bare copy loop | 13.8, 14.0, 15.6 | |
| rclone over HTTPS, 4 streams a file (16 were worse), and then BLAKE3 of the copy | 7.1, 9.0, 8.1 | 310, 380, 350 |
| ... with no checksum | 13.5, 18.1, 15.5 | 374, 461, 422 |
| A chain of three sites | 7.1, 5.6, 6.4 | 120, 98, 112 |
| ... at 387ceda | 3.1, 2.9, 3.1 | 136, 130, 133 |

That is 73 to 85% of the bare loop, and 1.9 to 2.3 times the old chain. Against rclone with the same hash it is 1.3 to 1.5 times as
fast, but gets only 56 to 62% as much from a CPU-second, where the aim was to be level. rclone hashes once and syncs nothing, and a
mover hashes at both ends. But a mover also copies each byte once more at each end than it used to, into a frame and into a block,
and is dearer for each byte than it was.

With chunks and files of 1 GB, and 8 GB in all, one mover sent another 13.2, 14.5 and 14.3 Gbps, at 244 to 257 MB for each
CPU-second. The bare loop gave 8.7, 12.3 and 13.6 in those runs. It went first each time, and that is less than it gave for 4 GB, so
we do not claim to be ahead of it. A single file of 4 GB reached only 62, 45 and 65% of it.

One large file is slower, since the kernel lets only one writer at a time into a file: on 8 cores of a busier machine, 9.7 Gbps
against 21.8 for the bare loop, which writes a file for each stream, where sixteen files gave 15.2 against 17.7. A sixth of all
CPU time then goes to spinning on that lock. Otherwise the profile is flat: half in the kernel, 16% AES, 14% Python, 8% BLAKE3.

A lane's process takes 20 to 45 MiB, mostly blocks of 4 MiB. With eight lanes a sender took 323 MiB for 3 GB in chunks of 250 MB,
353 for 12 GB, and 352 for 8 GB in chunks of 500 MB.

## What it costs a slow link

Threads wake each other where one event loop did not. Four sites with three full links of 10 Mbit/s each, all versions at once,
one run:

| | CPU for a chunk, both ends | A mover's own memory |
|---|---|---|
| 387ceda | 9.5 ms | 17 MiB |
| Lanes | 14.7 ms | 25 MiB |
| ... woken eight times a piece, and not for every packet | 12.7 ms | 25 MiB |

All carried 9.33 Mbit/s. Running slow lanes on the event loop would win the rest back, at the price of a second implementation.

`rehearsal` shows this most, since it puts 260 such links on one machine. It now takes about 23 of 32 cores, against about 18 at 387ceda
(one reading of 8 s each). The first run with these movers shared the machine with other work, at a load average above 60, and **20 of
1,425 destinations were late.** With the machine to itself, none was: 7.93 PB, as before. That run also woke the lanes half as often,
which saved nothing that we could measure and was not kept. Pinning each mover to one core saved a fifth, all of it in the kernel, so
that much goes to threads that wake each other across cores. We did not keep that either, since a mover needs its other cores to hash.

## Speed tests

A site's own rates could have been measured on loopback, and booked beside its links. We let a link's test do the work of both
movers instead, which needs no new kind of booking, and also finds a narrow path. The price is that nothing books the sum of a
site's links, except that a new site tests them all at once. Links below 200 Mbit/s are not tested: a test that meant anything
would carry more than the audit allows a link to waste.

The margin is dear for a link that only just fails. A wire shaped to exactly its declared 400 Mbit/s, on a busy machine and tested
both ways at once, showed 86 and 90%, and so was offered at 73 and 77% until its next test.
