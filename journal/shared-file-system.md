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
