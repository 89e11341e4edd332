# Blocks with hashes of their own, and a store that uses every core

**The problem.** A dataset was one stream, cut at fixed offsets, with one hash for each chunk of 1 GB. That had five costs.

- One added file moved every later cut, so two versions could share nothing.
- A chunk's bytes were on the disk before its hash was known. With several machines on one file system, a late writer
  could put wrong bytes over right ones, and only leases and a specially tuned CephFS prevented that.
- The manifest listed the large files, so only 65,536 could be written in place. A million files of 200 MB were written twice.
- One thread hashed, at 14% of what BLAKE3 does on all cores, and every restart hashed the whole store.
- Small files were created one by one, after the last chunk, in the process that also ran the links.

[The format](../docs/format.md) is specified elsewhere. This is why it is as it is.

## Where the blocks' hashes go

200 TB is 50 million blocks of 4 MiB, and a relay may hold any few chunks of it and nothing else. We reasoned through four
places for their hashes, and built only the last.

1. *In the manifest.* 2.6 GB that every relay must fetch first, and that the planner does not see.
2. *In a table inside the stream, beside the chunks' own hashes.* A relay lacks the table, so it still writes before it
   checks. And the source hashes every byte twice, which caps publishing at half of BLAKE3.
3. *Beside the stream, sent ahead of each chunk.* It works, but puts bytes on a link that nobody has booked.
4. *In the stream, as a header of each chunk,* with the manifest holding the headers' hashes. Each byte is hashed once, the
   planner counts everything (13 bytes for each MB), and a chunk says where its bytes belong. That last was a side effect,
   and it removed the limit on large files.

The planner needs chunks of one size, and blocks begin at files, so one of them must give. Padding would waste link, so a
chunk's end cuts a block in two. A later version can keep those cuts, since it inherits the blocks of unchanged files.

The starting design had blocks of 16 to 64 MiB. We took 4 MiB because a block waits in memory until it is verified, once for
each chunk that is arriving. We did not measure other sizes.

## Threads or processes

**A wrong guess.** BLAKE3 and `pread` both release the interpreter's lock, so we expected threads to do for large files,
and a loop of just those two calls agreed. In GB/s on 8 cores, two runs each over 8 GB in the page cache:

| Each task | Threads | Processes |
|---|---|---|
| reads and hashes 4 MiB at a time | 26, 34 | 24, 32 |
| the same through a buffer of 256 KiB | 4.5, 8.5 | 35, 36 |
| maps 4 MiB at a time | 11, 11 | 30, 31 |
| *BLAKE3's own threads on the mapped file* | *37, 37* | |
| **The real store** | **15 to 16** | **30, 31** |

The real store opens each file afresh, one folder at a time so that no link can divert it. We take those calls, each of which
must win the lock back, to be the difference, but did not confirm it. Through a mover, threads reached 34 to 38% of BLAKE3
(51a5915). They were removed in dcdb27d. The first processes take about a second to start, which no promise has booked, so a
job works alone until they are there.

## The figures

Each on a virtual machine of 8 cores with ext4, side by side with its yardstick.

**Publishing** four files from the page cache through a real mover, against the better of two ways to run BLAKE3 on all
cores (`python -m bench.store publish FOLDER 8`). The target was 70%. It is met in five runs of eight.
Each run takes under two seconds, and the yardstick itself varied threefold with 16 GB, so the first row is the one to trust.

| | BLAKE3, GB/s | Published, GB/s | Share |
|---|---|---|---|
| 8 GB, at dd5df85 | 31.6, 34.6, 32.6, 32.8 | 21.4, 22.4, 28.7, 25.3 | 68%, 65%, 88%, 77% |
| 16 GB, at dcdb27d | 11.2, 19.9, 29.4, 20.8 | 12.4, 20.6, 16.9, 20.6 | 111%, 103%, 58%, 99% |

**A million files of 1 kB** between two movers on one machine, against `tar` piped through TLS and synced
(`python -m bench.store files FOLDER`, at about 97ef4ef). Each replica was compared with its source by `diff -r`.

| Seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `tar` | 58.6 | 55.9 | 49.5 |
| From the orders until the last chunk | 11.8 | 11.2 | 10.7 |
| **From the orders until landed** | **33.0** | **31.1** | **28.8** |
| Publishing, beforehand | 21.3 | 18.3 | 16.0 |

That is 1.7 to 1.8 times as fast as `tar`, and 1.1 times with publishing included. The aim of three times is missed. This
dataset is only two chunks, so hardly any file could be created early, and what that gains was not measured.

**200 TB in a million sparse files** (`python -m bench.huge movers`, which reads no file): 65,536 chunks, a manifest of
3.7 MB, 2.5 GB of headers, and movers of at most 164 and 119 MiB. Everything but the hashing took 279 s. In the old format
it took 48 s, and the difference is the 50 million blocks.

## What else changed

- **Yielding.** A job hands out short tasks only in its turn. Once it has had to wait, it keeps to 15% of the cores.
- **What is promised.** A spread job is timed as if it had two cores at most, and small files that were created early count
  too. Admission still books the whole landing after the last chunk. So this speed is margin, and is not offered.
- **A restart** compares a saved fingerprint of each tree's inodes and ctimes, and reads nothing if it matches. That gives
  up finding silent rot at a restart. The scrub finds it, and now remembers its place.
- **Rot** is mended where it is: only the blocks that differ are written.

## What failed

- The first sink held a `memoryview`, which cannot be pickled, and a mover with a fast link crashed at its first ask. Every
  quick test used slow links, whose workers are threads.
- Movers that share a store cannot tell each other's writes from a stranger's, so at first they kept no stamps of the staged
  files. Two existing fault tests then landed a file that had been edited after its last chunk. A stamp is now taken when a
  file is full.
- A mover that was checking its staged chunks while another landed them took the missing files for damage to the new
  replica. We found that by reading, and it has a test.

Five faults were planted by hand, and a test caught each: no check of a block as it is written, none as it is read, no sync
of the data, no sync of the mark, and that last race.

## What is still weak

- Listing a tree is one thread's work in the deciding process. It yields to promised work, but does not get faster
  with more cores. One lane also reads a chunk's small files alone.
- A replica with a missing or edited file is built again from a local copy of all its good chunks, and needs that space.
- After a restart, chunks that have not landed are hashed again, and so are originals in a bucket. A half-built tree is
  begun again.
- A stranger's write to a staged file, while a chunk of it is under way, is noticed only if it leaves a hole or a sample
  meets it. When one thread did all the writing, that window was an instant.
- Nothing here has run on NFS. Neighbouring chunks share a page of a large file, and a client that writes back whole pages
  could overwrite another machine's bytes with stale ones. So a shared store's blocks at a chunk's ends are written with
  `O_DSYNC`, which as far as we know keeps Linux's client from that.
