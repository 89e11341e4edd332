"""Which held chunks must be hashed again before they land.

There is no time to hash all of a large dataset again. So each part's *stamp* (its inode, size and times) is noted after
every write. If it has changed by the next look, somebody else has been at that part, and its chunks are *suspect*.
The look must come before every write, which would hide the change. After a restart no stamp is known, so all are.
"""

from collections.abc import Hashable
from typing import Generic, TypeVar

from duecast.model.chunks import Chunks

_Stamp = TypeVar("_Stamp", bound=Hashable)


class Suspects(Generic[_Stamp]):
    def __init__(self) -> None:
        self.chunks: Chunks = 0
        self.stamps: dict[int, _Stamp | None] = {}
        """Each part as the mover last left it or saw it. None, or no entry, stands for a part that is not there."""

    def look(self, part: int, stamp: _Stamp | None, chunks: Chunks) -> bool:
        """Returns whether the part has changed, and then suspects these chunks, which lie in it."""
        if stamp == self.stamps.get(part):
            return False
        self.stamps[part] = stamp
        self.chunks |= chunks
        return True

    def clear(self, chunk: int) -> None:
        """Call before the chunk is hashed or written afresh, so that a change meanwhile makes it suspect again."""
        self.chunks &= ~(1 << chunk)
