"""An independent check of the promises; see checks/README.md.

It borrows the lab, to start a cluster and to hurt it. All its evidence is its own: plain HTTPS calls, the event stream,
the disks and the kernel's byte counters. It does not use Duecast's audit. Only the rules on single chunks read
the movers' records, and only the drills use the command line.
"""
