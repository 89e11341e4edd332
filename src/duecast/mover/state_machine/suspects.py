"""Which written chunks may be held, and which held chunks must be hashed again before they land.

A failed write-back drops pages that may belong to any chunk that is *under way*, also to one that is arriving over
another link, and a later sync may succeed without them. So one failure voids them all, and each must begin again.

There is no time to hash all of a large dataset again. So whenever no chunk of a file is under way, the file has a known
*stamp* (its inode, size and times). If that changes, somebody else has been at it, and its chunks are *suspect*. The
look must come before a write, which would hide the change. After a restart no stamp is known, so all are suspect.
"""

from collections.abc import Callable, Hashable

from duecast.model.chunks import Chunks


class Suspects:
    def __init__(self) -> None:
        self.chunks: Chunks = 0
        self.under_way: Chunks = 0
        """One that has been abandoned stays here until it is held, since its writes have changed the stamps."""
        self.stamps: dict[Hashable, Hashable] = {}
        self._voided: Chunks = 0

    def look(self, file: Hashable, chunks: Chunks, stamp: Callable[[], Hashable]) -> None:
        """Suspects these chunks, which lie in the file, if that has changed."""
        if not chunks & self.under_way and (now := stamp()) != self.stamps.get(file):
            self.stamps[file] = now
            self.chunks |= chunks

    def begin(self, chunk: int) -> None:
        self.under_way |= 1 << chunk
        self._voided &= ~(1 << chunk)
        self.chunks &= ~(1 << chunk)

    def void(self) -> None:
        """Call after any write or sync that failed. A chunk shares a page with each of its neighbours."""
        self._voided = self.under_way
        self.chunks |= self._voided << 1 | self._voided >> 1

    def may_hold(self, chunks: Chunks) -> bool:
        """Whether they have been written from their starts with no failure since."""
        return not chunks & ~(self.under_way & ~self._voided)

    def before_landing(self, with_holes: Chunks) -> Chunks:
        """A hole gives away a file that was cut short or replaced while it was being written."""
        return self.chunks | with_holes
