# How a mover stores, lands and trusts data

## A tree as a stream

The planner counts `Dataset.size_bytes` and nothing else, so whatever grows with the number of files must be inside
the chunks. The listing costs 24 bytes and the name for each entry (29 bytes a file in the run below). The manifest
keeps only 32 bytes a chunk and the sizes of at most 65,536 large files: under 3 MB for any dataset. A one-file dataset
is its file, 48 bytes and the file's name.

| Way to store what arrives | Why not, or why |
|---|---|
| One file for the whole stream, unpacked at landing | Writes every byte twice; landing 200 TB would take hours. |
| Straight into the final files | Nothing can be written before the listing is here, and a chunk of tiny files needs thousands of fsyncs before it may be forwarded. |
| **Files of 256 KiB or more in place, the rest in a pack** | One or two fsyncs for a batch. Only the pack is written twice, and `packed_bytes` tells the planner. |

Only the third was built; the others were ruled out on paper. `python -m bench.movers files`, 100,000 files of 100
bytes, on a machine loaded to about twice its cores: publish 9.7 s, fetch 3.0 s, land 7.1 s. That is 14,000 files a
second against the 2,000 that `files_per_s` assumes.

**Syncing a landing.** Above 64 files it used to call `syncfs`, which waits for all that others have written: 838 files once took 38 s on
a machine with a dozen labs. `python -m bench.landing`, on a machine of its own with a fast disk, in seconds, three runs each in turn:

| Files | Others | `syncfs` | Each file, 32 at once | As built |
|---|---|---|---|---|
| 838 | idle | 0.06 to 0.09 | 0.10 to 0.15 | 0.06 to 0.08 |
| 838 | have left 4 GB unwritten | 0.79 to 1.11 | 0.13 to 0.17 | 0.14 to 0.16 |
| 838 | keep dirtying 4 GB, which the kernel lets lie | 1.12 to 1.63 | 0.13 to 0.15 | 0.14 |
| 838 | saturate the disk | 2.55 to 3.01 | 5.27 to 7.07 | **3.01 to 3.22** |
| 10,000 | idle | 0.63 to 0.76 | 1.29 to 1.35 | 0.73 to 0.76 |
| 10,000 | have left 4 GB unwritten | 1.48 to 1.71 | 1.23 to 1.43 | 1.33 to 1.60 |

We expected a sync of each file to be the cure. On a saturated disk it is worse, since each waits for a flush: one at a time, 838 took 41 to
110 s. So the likelier way goes first, by the machine's unwritten bytes, and the other races it if it is slow. A landing no longer depends on
how much others have left unwritten, but **it still waits at a disk that they saturate,** and the 38 s were not reproduced. Syncing each file takes
three times the CPU; syncing while still creating took ten times, in contention for the interpreter. Large files do not notice: `bench.cpu` gave
86% of rclone with BLAKE3, in one run.

Large files are hard-linked into the staged tree, not renamed. The parts then stay readable for neighbours during the
landing, and a crash leaves nothing to undo. A test fails every sync of a landing in turn, and finds a whole replica or
none, and no chunk lost.

The listing has no paths. Each entry has one name and a depth, and names must rise strictly within a folder. Escaping,
writing through a link, and naming a thing twice are then not expressible, and the check needs memory only for the
depth. Set-id bits of files are dropped: owners do not travel, so such a file would run as the mover.

## What counts as held

The order is: write, hash, sync the data, note the transfer in the record, write and sync the set of held chunks, and
only then serve and report. The alternative has no such set, and finds the chunks after a restart by hashing all that
is on disk. It saves one fsync a batch (in a profile, the writer spent 77 samples on that one and 116 on the data), but
a site with a petabyte would be silent for days after each restart. So a start hashes for up to 5 s, partial datasets
first, and does the rest in the background. That is all of a lab's store. A production store is for a while reported
on the strength of its last sync; nothing is served on that strength, since every chunk is hashed on its way out.

A chunk may be larger than memory, so it is hashed while it is sent, and its last block is held back until the hash is
right. The receiver throws away what it got from a refused ask. One damaged chunk starts a check of the whole copy.

A landing hashes the pack and the listing again, and large files for up to a quarter of the last call. Hashing all of
200 TB again would break the promise that it was meant to protect.

An original is never written to. Chunks that are fetched again lie beside a tree, and the next landing builds a new
one. ([true-complete.md](true-complete.md) has what was wrong with this landing, and how a replica is repaired now.) An original that has gone missing is looked for again in every slot for as long as
a request needs it: it may be the only copy, and a lost mount looks just like a deletion.

## A replica that is older than the request

The outside check deleted a replica, or changed a byte of it, and asked for the dataset again. The answer was `complete`
at once, in 4 tries of 4: the controller believed a holding that was older than the request.

The first design had the mover report the replica as not landed while it looked again, and the controller accept a
landing if its time was after the submission, or if the mover obeyed orders that carried the promise. We did not build it.
It compares two clocks, needs a stamp for each request that no successor knows, and makes a good replica vanish from the
catalogue for a moment. Instead a holding names the requests that it completes (`checked_for`): those that the mover knew
of when its landing or its check *began*. A restart empties the list, a new leader reads it in the full inventory, and
the controller has no other way to complete anything.

Hashing 200 TB for each request would miss any near promise. So the store keeps a fingerprint of the tree's inodes and
ctimes (in a bucket: sizes, times and ETags), and hashes only if that has changed. The mtime alone would not do, since
`rsync -t` and `touch -r` put it back. The ctimes must be read after the parts are deleted, because that unlinks the
same inodes; a write before that moment shows in the mtime. The fingerprint is in memory only, as a start hashes everything.
The price is one more `stat` of each entry in a landing. On real processes, asking again fetches no chunk of an intact
replica, one after a changed byte, and all after a deletion (`tests/cluster/test_asking_again.py`).

## Limits

- Repairing one chunk of a replica fetches one chunk, but copies the rest locally, and needs the space for that.
- For memory, and for what millions of files cost, see [huge-datasets.md](huge-datasets.md).
- A partly received chunk survives the loss of its sender, but not a restart of its receiver.
- A bit that flips in an idle replica is found by a restart, by serving it, by `verify`, or by the scrub, which reads
  its share of the store in every slot, for a tenth of the slot at most. At 1 GB/s that covers 260 TB in its 30 days; a
  larger store takes longer. Damage is reported, and mended by the next request that names the site.
