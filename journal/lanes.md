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
Frames are now numbered, and both ends keep one for each stream.

## One budget

Dividing the rate among workers would strand the share of any that is stuck. The deciding process grants every piece instead
(`mover/state_machine/outlet.py`), with the old pacer, and at most two to a lane. A piece is 40 ms of a lane, so that is 25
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
