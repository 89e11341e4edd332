# An independent check of the rebuilt movers

Somebody who had written none of the new format, store, links or rosters had half an hour to break them. No wrong byte
landed, and no miss was silent. **Sites with several movers still break rules of the outside check under faults.**

## What is promised

- A complete replica has every byte, name, mode and mtime. Both ends check every block, and a chunk is held only once it
  is durable ([promises](../docs/promises.md), [format](../docs/format.md)).
- With no failure nothing is late. With one, a miss is announced in time with a true cause. No link exceeds its rate.
- Duecast deletes only what it wrote ([files](../docs/files.md)). An old store is refused, unchanged, and can be adopted.
- A worker process that is killed or stands still is replaced ([links](../docs/links.md)).
- Any of a site's movers may stop at any time, and one that wakes late harms nothing ([several movers](../docs/several-movers.md)).

## Under load and faults

`python -m checks.outside --phase PHASE --seed N`, on machines of 8 cores. The first runs shared a machine two by two, which
was a mistake: load averages reached 50. Three were run again alone, on slightly later code (b48a9cd). Both results count.

| Phase, seed | Two to a machine | Alone |
|---|---|---|
| storm 1, storm 2, drills 1 | passed | |
| leaf 1 | one needless warning | passed |
| machines 1 | two needless warnings | 1 of 520 destinations 0.02 s late with no excuse; 3 of 20,364 chunks fetched twice |
| silences 1 | 2 of 483 destinations 9 and 12 s late with no excuse; 2 chunks fetched twice | 1 of 18,787 chunks fetched twice |

These failures are not fixed, and their causes were not traced. The late copies were blamed on a mover's restart, which
excuses nothing while the site has others. The documents allow a chunk to cross twice when it changes hands, and the rule
does not. The rule was left as it is.

## Awkward use

`python -m checks.outside.odd_trees` copies about 25 trees through a relay to two sites, asks again, removes them and copies
them again. They include an empty one, sizes on every boundary, 20,000 tiny files, hard links and names that are not UTF-8.
It passed five times with no faults, at 1 Mbit/s to 2 Gbps with one to three movers at a site, and four times while
movers and their workers were killed and frozen. A run is short, so it sees only a few faults.

These were tried by hand, and held:

- A store that 387ceda had written was refused and left unchanged. Its replicas were adopted with nothing copied.
- Publishing at the destination during a copy, cancelling and asking again, and repairs of a rotten and a missing file.
- Eight copies of 0.6 to 4 GB at 4 Gbps, each as soon as possible, were on time. But promises for small files are far too
  cautious: 16,000 files just under 256 KiB were promised in 267 s and took 13. That refuses copies that would fit.

## What was fixed

| Defect | Now |
|---|---|
| Only the processes of lanes were watched. A frozen one that hashes or lands, or a frozen fork server, held up its job for ever. | All of them send beats, and are killed when those stop. |
| A mover whose cluster file still showed it alone could open a store that others shared, and obeyed no fence. The test for that had been deleted with the old design. | Movers that share a store hold a shared lock that keeps it out. |
| The steps for adopting an old store made the last replica the dataset's source. | The source is published last. |

## Are the new tests as strict?

Eleven protections were removed, one at a time, and some 190 quick tests of the store and the links were run.

| Removed | Noticed |
|---|---|
| The receiver's hash, the sender's hash, the hash when unpacking | yes |
| The sync of a chunk, its whole commit, the sync of its mark, the sync of a landed tree | yes |
| The hash of a chunk's header | no |
| The sync of the staging folder, and of the folder of replicas | no |
| Voiding what is under way after a failed sync | no: a block is now written only when whole, so the old test lost nothing |

The last four now have tests that notice. Two more that had been dropped are back: few files are open at once, and every
file system call fails in turn in a shared store. The test that harms a staged file failed about once in 100 under load.
In every failure that was traced, two tests had picked one port, or it had taken a file of the speed probe for the staged
one. Both are fixed.

Still looser than before: the seeded simulation lets a machine's fault excuse a miss, and counts chunks that are sent twice
instead of forbidding them. A hanging store is tested without sockets. A chunk that was written but not synced is fetched again.

## Not checked

Real power losses, a real shared file system, buckets, long paths, a mover that is not root, and one site's movers on
separate machines. Empty and old disks were tried only with one mover at a site.
