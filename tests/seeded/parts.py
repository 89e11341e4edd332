"""Imitates the files that hold a dataset's chunks (storage.parts), around the real decisions about them."""

from dataclasses import dataclass

from duecast.model.chunks import Chunks
from duecast.model.dataset import Dataset
from duecast.mover.state_machine.suspects import Suspects
from duecast.mover.state_machine.unsynced import UnsyncedChunks


@dataclass
class File:
    """What is really on the disk. The mover learns of it only through a stamp, an error or a hash."""

    stamp: int | None = None
    dirty: Chunks = 0
    """The chunks that have pages in memory only."""
    dropped: Chunks = 0
    """The chunks that have lost bytes to a write or a sync that failed."""
    cut_off: Chunks = 0
    """The chunks that have lost bytes because somebody truncated the file."""

    @property
    def hollow(self) -> Chunks:
        return self.dropped | self.cut_off

    def touch(self) -> None:
        self.stamp = (self.stamp or 0) + 1


class Parts:
    """What one life of a mover knows of the file."""

    def __init__(self, dataset: Dataset, file: File) -> None:
        self._dataset, self._file = dataset, file
        self._unsynced, self._suspects = UnsyncedChunks(dataset), Suspects[int]()

    def write(self, chunk: int, offset: int, size_bytes: int, *, fails: bool) -> None:
        file = self._file
        if not self._unsynced.extend(chunk, offset, size_bytes):
            return
        self.suspects()
        if not offset:
            self._suspects.clear(chunk)
            file.dropped, file.cut_off = file.dropped & ~(1 << chunk), file.cut_off & ~(1 << chunk)
        file.dirty |= 1 << chunk
        file.touch()
        self._suspects.stamps[0] = file.stamp
        if fails:
            file.dropped |= 1 << chunk
            self._unsynced.void()

    def sync(self, chunk: int, *, fails: bool) -> bool:
        """Returns whether the chunk may be held. As in Linux, a failure drops the pages, and is reported only once."""
        dirty, self._file.dirty = self._file.dirty, 0
        if fails:
            self._file.dropped |= dirty
            self._unsynced.void()
        return not fails and bool(self._unsynced.take(1 << chunk))

    def suspects(self) -> Chunks:
        self._suspects.look(0, self._file.stamp, self._dataset.whole)
        return self._suspects.chunks
