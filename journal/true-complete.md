# When "complete" was false, and when files were lost

An independent check used 387ceda in awkward but legal ways, and on a disk that failed once. Duecast called copies
complete that were not, and deleted files that were not its own. The failures had three roots:

1. **It trusted a past check.** A chunk that had been verified was taken to be still there, and a tree that had been
   published was taken to be still that tree.
2. **It took an error for a fact.** `EIO` meant "gone", and a sync that succeeded meant that all before it had.
3. **It owned folders, not files.** Whatever lay in a replica's folder was its own to replace.

[docs/files.md](../docs/files.md) has the rules that came of it. This page has the choices.

## A failed sync

Linux reports a failed write-back once, and drops the pages. The mover gave up the chunks that it was syncing for, but
not one that was half written from another link. Its second half came, the hash (computed from the wire) matched, and the
next sync succeeded.

| Option | |
|---|---|
| Sync every piece as it is written | A sync for each megabyte, to guard against a rare event. |
| Read each chunk back from the disk | Doubles the disk's work. |
| Keep chunks in memory until they are whole | A chunk may be larger than memory. |
| **One failure voids all that is under way** | Costs nothing until it happens, and then at most a chunk for each link. |

Only the last was built (`mover/core/unsynced.py`). A part now also stays open from its write to its sync, since the
kernel may forget an error on a file that nobody has open. A landing syncs through a descriptor that is older than its
writes, or another landing's `syncfs` could have consumed the error.

`tests/mover/test_full_device.py` does it for real: ext4 on a loop device whose backing store is full for a moment,
mounted again before the comparison. The old code lands a wrong file, and the new one the right one. We expected that
writing the pages again would not be enough on ext4, and so drop them from the cache after a failure. With that removed
the test still passes on our kernel. It stays, because a check must not hash bytes that only the cache has.

## A part that changes after it was verified

A landing hashed large files only for as long as it had time, and padded a short one with zeros. Checking the size is
the obvious fix, and is not enough: the next chunk to arrive makes a truncated file as long as before.

| Option | Sees | Costs |
|---|---|---|
| Hash everything again | all | A day for 200 TB at 2.3 GB/s, inside the deadline. |
| Sizes | a truncation after the last write | a `stat` |
| Holes (`SEEK_HOLE`) | most truncations and deletions, where the file system tells | a seek for each large file |
| **A stamp (inode, size, times) after each write, compared before the next** | any write by another program, but for one at the same instant | two `stat`s for each write |

We use the last three together (`mover/core/suspects.py`). They decide only what must be hashed, never what is wrong.
Several movers write to one part, so there a stamp is taken only when the part is full: asking a shared file system for
it sooner would stall the writers. That leaves a gap, which [promises.md](../docs/promises.md) states.

Our first version took a fresh stamp after the landing had linked a file and set its time, and so blessed a truncation
in between. A test that empties the file at each of the landing's system calls found that.

## Trees that are not what they were

An original was checked only by the hashes of its chunks, which do not cover a link, an empty folder, a mode or bytes
past the end of a file. Replicas had a check of their shape, which reported a failure by dropping the last chunk. Using
that for originals would have been one line, but then a `chmod` at the only source would have stopped every copy. So
"holds every chunk" and "is the tree" are now two facts. A tree that has only the first still serves, and a request
that names its site lands a replica from its own bytes.

Publishing the same tree from a second place used to replace the first. Keeping the first instead only moves the bug,
since users delete either. Both are kept. Which one has a chunk is found by hashing it before it is sent, which needs no
state that a site's movers would have to share, and costs nothing where there is one place.

A followed link is resolved again at each read, within the site's roots, so nothing about it is stored. At first only a
crew's lead was given the roots. The test passed for as long as the neighbour happened to call the lead, and failed on
another machine. A second test now insists that a follower serves.

## Whose file is it

A repair renamed a new tree over the old one, and deleted that with all that users had put in it.

| Option | |
|---|---|
| Swap, then carry the users' files over | A crash in between strands them, and an original that was published there vanishes for a while. |
| Keep the whole old tree | Doubles the space at each repair, and moves the users' files. |
| **Rename each new file into the old folder** | Not atomic, but the replica was not complete anyway. Users' files never move. |

A removal walks the listing instead of the folder, in a bucket too. A file with another size or mtime was edited, and is
moved to `displaced/`. So a `touch` of every file keeps a removal from freeing any space. We prefer that, with an event,
to deleting somebody's work.

Twelve digits of an id are 48 bits. Trying 45 million contents of one small file gave four pairs with the same folder
name, in about a minute. The tests use one of them.

## Errors that pass

`tests/mover/store/test_any_call_fails.py` makes each file system call fail in turn, in a first landing, two kinds of
restart, a repair and a removal, alone and as a crew's lead. It found two bugs in the new removal: one that was retried
after its last rename never finished, and a user's files waited a sweep too long to be put back.

## Who may fetch

Any neighbour could fetch any dataset whose id it knew. A signed ticket in the receiver's orders would work even while
the sender hears no controller, but needs keys, and an expiry on clocks that we do not trust. Instead the sender's own
orders name its readers. A right lasts until the request ends, so that a receiver that is cut off can finish by its last
orders. The price is that a yes now sends orders to the sender of each link as well.

## What it costs

CPU seconds on tmpfs, three runs each in turn on a busy machine. Only the removal stands out from the noise.

| | Publish | Fetch | Land | Remove |
|---|---|---|---|---|
| 30,000 files of 100 bytes, before | 1.2 to 1.9 | 0.3 to 0.4 | 0.9 to 1.2 | 0.29 to 0.38 |
| after | 1.4 to 2.1 | 0.3 to 0.5 | 0.8 to 1.0 | 0.43 to 0.56 |
| 30 files of 10 MB, before | 0.15 to 0.23 | 0.3 to 1.0 | 0.01 | 0.05 |
| after | 0.17 to 0.18 | 0.4 to 0.7 | 0.02 | 0.05 |

## Tests that can fail

Removing the receiver's checksum or a chunk's sync used to pass every fast test. A small dataset is hashed again in full
as it lands, and that hid both. `tests/mover/test_failing_disks.py` gives the landing no time for it, compares what a
mover says it holds with what is on its disk, and loses unsynced writes as a kernel would. Each of these was tried:

| Removed | Fails |
|---|---|
| The receiver's checksum | `test_a_chunk_that_is_garbled_on_its_way_is_never_held`, alone and in a crew |
| The sync of a chunk, alone or in a crew | `test_what_is_reported_as_held_survives_a_power_loss` |
| The sync of the set of held chunks | the same |
| The voiding after a failed sync | `test_a_failed_sync_voids_the_chunk_that_is_half_written_from_another_link` |

The [seeded trials](../docs/seeded.md) run the two pure decisions above against an imitated file that loses pages, is
truncated, and fills up. Four planted bugs show that the checker notices.
