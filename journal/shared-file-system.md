# Crews on separate machines, and a real file system

[Crews](several-movers.md) were built on one machine, where all movers share a kernel and its caches. Here two sites had eight
movers each and two had one, each on a virtual machine of 2 cores. They shared a CephFS 16, with eight more machines for its disks,
and one for its metadata, the controller and the users. The kernels had no NFS, CephFS or SMB client, so it was `ceph-fuse`. `tc` held
each mover's machine to 200 Mbit/s each way, for the links and the file system together. The network is tunnelled, and its speed varies.
[The commands](../docs/several-movers.md#trying-it-on-your-machines) are on the user's page.

## "CephFS is coherent" was wrong as mounted

`python -m bench.crew_mounts` tries eight things through two mounts. With the defaults, seven held, the fence and the seat among
them. But when both mounts had read a page and then wrote different bytes of it, **one went on reading zeros for the other's bytes**,
in 19 tries of 20, also after a wait and after closing the file. Nothing was lost: the other mount read them. Chunks meet within pages,
so a mover could take good chunks for damaged. With `fuse_disable_pagecache` both read the right bytes. We did not work around it in
the mover, since the same stale page would mislead whoever reads the store from that machine. We also tried MooseFS: the check
hung there, we did not find out why, and so we know nothing about it.

## Faults

`load a b 600 10 80 54`: 600 MB every 10 s, each way in turn, due in 80 s, on a link of 320 Mbit/s. Chunks were 16 MB and slots 100 s,
so the lease was production's 4 s and a round a third of production's. A follower left and joined. One lead was killed, one frozen, and
one lost its network. Two movers lost the store for 70 s each (`tc` dropped what it sent them). In the last two runs a lead and a follower
also lost power. Every replica of a request that ended was hashed with SHA-256, from another machine. The refusals are mostly of deadlines
that rounds of 25 s could not meet.

| Run | Kept | Late | Wrong | Longest time without a chunk, when a mover lost the store |
|---|---|---|---|---|
| Ceph's own timeouts; 42 copies, the last 3 cut short | 17 | **4**, by up to 151 s | 0 | 73 to 92 s |
| Ceph evicts after 5 s | 42 | **1**, by 124 s | 0 | 10 to 14 s |
| The same, after the fix below | 43 | 0 | 0 | 12 to 16 s |

A run before these counts for nothing. Its firewall rules were never applied, and after 38 copies on time a storage server, whose disk was
its memory, ran out of that. The rest hung. The last run is one run, and was made before `client_oc_max_dirty` was set.

- **A dead machine holds up the living.** It still has Ceph's permission to cache the seat's folder, so every rename there waits until Ceph
  gives up on it, after 60 s. A mere follower stopped its whole site so. If followers did not watch the seat, they would hold up the marks
  and the parts in the same way. The lease cannot be quicker than the file system, so the remedy is the file system's timeout.
- **A new lead hashed a replica that had just landed.** The old lead, cut off from the controller, landed it 42 s before its promise. Its
  successor would not vouch for it without reading it all, over a busy network, and then lost the store. In memory that had cost milliseconds;
  for 100 TB it would be a day. The lead now saves the tree's fingerprint, and a successor makes the same quick look that the old lead
  would have made. The price is that a bit which rotted meanwhile is found by the background hash, after the copy is reported complete.
- **A rename that waited a minute gave a lease that had run out,** so the winner gave the seat up, and 5 s more were lost. It now beats at once.
- **A store that hangs gives no error.** We saw this in the code, before the first fault: such a follower would go on answering, and keep
  the chunk that it was writing for ever. It now leaves after 8 s, and a withdrawn chunk is dealt again even if its write never ends.

Still so: a lead that loses its network but not the store is replaced after 18 s. The site is reported down for 8 to 10 s of that, with
`will_miss` for copies that then arrive in time. A lead that lost the store had its site reported down for 1 s, in one case of three.
A mover whose mount Ceph has evicted can end with a traceback, where one sentence would do.

## What eight carry

`carry`, with 256 MB chunks, six for each mover. The time runs from the request until the last chunk is durable. "One" is a site with a
single mover, which writes in place, on the same file system at the same time.

| | Eight, Mbit/s | One, Mbit/s | Times one (target 6) |
|---|---|---|---|
| **64 files** | 1,216, 1,241, 916 | 182, 183, 186 | **6.7, 6.8, 4.9** |
| **One file** | 547, 533 | 184, 184, 186 | **3.0, 2.9: missed** |
| Publishing, of either | 1,503, 1,492 | 189, 192 | 8.0, 7.8 |
| Earlier: only the first fix below, Ceph's defaults, its disks in memory, slots of 40 s | 1,006, 970, 968 | | 5.2 to 5.5 |
| Earlier: two movers evicted, as below | 633 | 185, 185 | 3.4 |

The replicas of the first row were all hashed and right, as were those of the second but for eight's last run, which was stopped
before its hash. The rows were not run alternately, and the earlier ones differ in more than the code.

**Receiving and writing took turns.** A crew's mover may write a chunk only once it is verified. While it did, on the thread that also took in
pieces, its link waited, after 64 MiB. In memory that is a moment, but over a network the write takes as long as the chunk took to come, which would
halve the rate. We did not run that version here. Now one chunk is written while the next arrives. Writing pieces as they come would avoid the
wait altogether, but needs a hash for each piece: BLAKE3 is a tree, yet the sender would have to store its inner hashes, or read everything twice.

**That was not enough.** A store that takes over 2.5 s for a chunk counted as behind, and work ahead waited for it. So any mover that had not
asked for its next chunk in time sat out a whole one. The chunk that is being written no longer counts.

**Our own remedy then evicted two healthy movers.** `ceph-fuse` holds up to 100 MB that is unwritten, which is over 4 s of this network, and
must write it when another machine opens the same file. With 16 MB, none was evicted.

**What bounds it now** is each machine's network, and the last chunk. A mover takes in a chunk every 11.4 s, as one alone does, but must then
write its last one. So six chunks take the time of seven, and eight can reach 6.9 times one. That loss is one chunk's time for each copy, however large.
Landing took another 13 to 21 s, for one mover 12 s. It begins by hashing chunks again, for a bounded time.

**Two machines that write one file are slow on CephFS,** which then lets neither cache, so each write waits for the disk. Plain writes of 64 KiB ran
at 192 Mbit/s into a file of their own, at 79 into one that two machines shared, and at 112 to 132 there in blocks of 4 MiB. That bounds the
single file. It is probably the third run of 64 files too, in which neighbouring chunks went to different movers at the same time. Larger writes
would help a little. A part for each chunk would avoid it, but a large file must then be put together on landing, by one mover. Not built.

## On one machine

The poor figures of [`bench.crew`](several-movers.md#what-eight-carry) had two causes that separate machines do not share.

- **One file: the lock on its inode.** Eight processes wrote 8,300 and 12,100 MB/s to files of their own in tmpfs, and 1,850 and 1,920 to one.
- **Large chunks: partly the window.** A spool file takes 570 MB/s while it gets its memory, and 15,000 after that, and a run was eight chunks
  for each mover. The benchmark now times a second copy too. Four movers carried 1,270 and 1,466 MB/s in the first, and 1,796 and 1,741 in the
  second. That is still only 2.7 and 2.8 times one, on a busy machine where even the senders did a fifth less in each CPU-second. Eight were not timed again.
