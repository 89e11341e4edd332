"""Keeps count of a store's space, in blocks and inodes.

The controller subtracts what its promises still need from what is free. So no inventory may show a dataset's growth
together with a free space from before it. The file system is asked only now and then, and all that datasets have grown
by since is taken off its answer. What they give back counts only from the next answer on.
"""

from typing import NamedTuple

from duecast.model.resources import Space

NOTHING = Space(0, 0)


class Footprint(NamedTuple):
    """What one dataset takes of the store's file system."""

    allocated: Space = NOTHING
    """Its bookkeeping, the chunks that wait to land, and a tree that is half built. Never more than the truth."""
    replica: Space = NOTHING
    """The tree that has landed, unless that is in a bucket."""

    @property
    def size_bytes(self) -> int:
        return self.allocated.size_bytes + self.replica.size_bytes

    @property
    def inodes(self) -> int:
        return self.allocated.inodes + self.replica.inodes


class Vacancy(NamedTuple):
    """A file system's own account of what is free."""

    free_bytes: int
    free_inodes: int | None
    """None if it has no fixed number."""
    block_bytes: int


class StoreSpace:
    def __init__(self) -> None:
        self.limit_bytes: int | None = None
        """The site's `space`, if the cluster file sets one."""
        self.footprints: dict[str, Footprint] = {}
        self.growth = NOTHING
        """Of all datasets since the start. It never falls."""
        self._used_bytes = 0
        self._vacancy, self._growth_by_then = Vacancy(0, None, 4096), NOTHING

    def note(self, dataset: str, footprint: Footprint) -> None:
        before = self.footprints.get(dataset, Footprint())
        self.footprints[dataset] = footprint
        self._used_bytes += footprint.size_bytes - before.size_bytes
        self.growth = Space(
            self.growth.size_bytes + max(0, footprint.size_bytes - before.size_bytes),
            self.growth.inodes + max(0, footprint.inodes - before.inodes),
        )

    def forget(self, dataset: str) -> None:
        self._used_bytes -= self.footprints.pop(dataset, Footprint()).size_bytes

    def counted(self, vacancy: Vacancy, growth: Space) -> None:
        """`growth` is as it stood just before the file system was asked."""
        self._vacancy, self._growth_by_then = vacancy, growth

    @property
    def vacancy(self) -> Vacancy:
        """As of now."""
        free_bytes, free_inodes, block_bytes = self._vacancy
        free_bytes -= self.growth.size_bytes - self._growth_by_then.size_bytes
        if self.limit_bytes is not None:
            free_bytes = min(free_bytes, self.limit_bytes - self._used_bytes)
        if free_inodes is not None:
            free_inodes = max(0, free_inodes - (self.growth.inodes - self._growth_by_then.inodes))
        return Vacancy(max(0, free_bytes), free_inodes, block_bytes)
