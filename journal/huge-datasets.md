# 200 TB, in millions of files

This is about the first format. [Its successor](dataset-format.md) was measured again.

A dataset has at most 65,536 chunks, so at 200 TB the default chunk of 1 GB grows to 3.05 GB. File names travel inside
the chunks, and the controller knows neither them nor any hash. That should keep every message small, but we had only
argued it. `python -m bench.huge` measures it. All figures are single runs, at loads of 35 to 60.

## Orders and inventories

In the simulator, with the real controller's decisions and the real encoding, 200 TB due in six hours on the 40 sites:

| Median, and most | To 5 sites | To 30 sites |
|---|---|---|
| The answer | 46 ms | 56 ms |
| A replan | 15 and 21 ms | 0.15 and 0.42 s, in steps |
| One site's orders | 1.1 and 2.2 kB | 6.1 and 17.9 kB |
| An inventory | 0.21 and 0.22 kB | 0.30 and 1.3 kB |
| ... taking it in | 0.03 and 0.4 ms | 0.06 and 0.6 ms |
| The largest value in the ledger | 36 kB | 130 kB |

The worst holding there can be is every other chunk: 229 kB. Listing its runs took 262 ms, since each run cost a pass over
the whole set, and now takes 24 ms. Taking it in costs the leader 58 to 75 ms. No run of ours came near it.

## Real movers

One mover publishes 200 TB of **sparse files**, and another fetches the manifest, the first chunk and the last: 6.1 GB,
verified and synced. Reading 200 TB of zeros would take a day, so the publisher hashes only the first chunk and those with
the listing, and repeats the first hash for the rest. No dataset of this size has been hashed in full, or landed.

| | 1 million files, before | 1 million | 3 million |
|---|---|---|---|
| Manifest | 2.42 MB | 2.42 MB, checked in 11 ms | the same |
| Listing, inside the chunks | 48 MB | 48 MB | 144 MB |
| Publishing, but for the hashing | 46 s | 48 s | 140 s |
| From the orders to the ask that brought the first chunk | 13 s | 0.07 s | 0.05 s |
| The source's memory, at most | 434 MiB | 154 MiB | 147 MiB |
| The receiver's | 225 MiB | 229 MiB | 228 MiB |
| The last chunk | **"File too large"** | held | held |

At 2de89d7, on a quiet virtual machine of 8 cores, 3 million files were published in 116 s, with the same manifest. The source took
143 MiB and the receiver 189.

**A bug: such a copy could never have landed on ext4.** Only 65,536 files are written in place, and the rest go into the
pack, which was one file: here of 187 TB, where ext4 allows 16 TiB. The promise would have been made, and missed. The pack
is now kept in files of 1 TiB. Nothing changes for a smaller one.

**The index held every file's name.** It now remembers where each page of 512 entries begins, and reads a page again when
it needs it; 256 pages are kept. A listing is checked for safety only as a whole, so each page's hash is remembered too,
and one that has changed counts as damage. The index is made while publishing, so the first neighbour need not wait for it.

## What is still not small, or not quick

- **Beyond 65,536 files of 256 KiB or more, the rest are written twice,** and need their space twice during the landing:
  93% of the bytes above. Admission counts both the time and the space, so the promise is honest, but it is later. The cure is
  to move the files' sizes from the manifest into the listing and fetch that first, which is a new format.
- One mover hashes on one thread, so publishing 200 TB would take it about a day. [Several](several-movers.md) share that.
- Publishing sorts one folder's names in memory, and from a bucket it holds the whole list of objects. Neither was
  measured, and we expect a folder of several million names, or a prefix with a million objects, to pass 500 MiB.
- Every dataset that a mover holds keeps its manifest in memory: several MB for one of the largest size.
