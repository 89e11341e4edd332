"""Imitates the files that hold a dataset's chunks (storage.parts), around the real decisions about them."""

from dataclasses import dataclass

from duecast.model.chunks import Chunks
from duecast.model.dataset import Dataset
from duecast.mover.state_machine.suspects import Suspects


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
        self._dataset, self.file = dataset, file
        self._suspects = Suspects()

    def write(self, chunk: int, offset: int, size_bytes: int, *, fails: bool) -> None:
        file = self.file
        if not offset:
            self._look()
            self._suspects.begin(chunk)
            file.dropped, file.cut_off = file.dropped & ~(1 << chunk), file.cut_off & ~(1 << chunk)
        if not size_bytes or not self._suspects.may_hold(1 << chunk):
            return
        file.dirty |= 1 << chunk
        file.touch()
        if fails:
            file.dropped |= 1 << chunk
            self._suspects.void()

    def sync(self, chunk: int, *, fails: bool) -> bool:
        """Returns whether the chunk may be held. At worst a failure drops all pages, and is reported only once."""
        dirty, self.file.dirty = self.file.dirty, 0
        if fails:
            self.file.dropped |= dirty
            self._suspects.void()
        if fails or not self._suspects.may_hold(1 << chunk):
            return False
        self._suspects.stamps[0] = self.file.stamp
        self._suspects.under_way &= ~(1 << chunk)
        return True

    def suspects(self) -> Chunks:
        self._suspects.under_way = 0
        self._look()
        return self._suspects.before_landing(self._dataset.whole if self.file.cut_off else 0)

    def _look(self) -> None:
        self._suspects.look(0, self._dataset.whole, lambda: self.file.stamp)
