"""What a copy needs at a site besides links: space on its disk, and time for local work.

The planner books by these formulas, the simulator enforces them, and a mover measures its speeds in their terms.
"""

import math
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct
from msgspec.structs import astuple

from duecast.model.chunks import Chunks
from duecast.model.dataset import LARGE_FILE_BYTES, Dataset

DATASET_INODES = 14
"""What a store keeps for a dataset besides its files: folders, manifest, listing, headers, pack and notes."""
ENTRY_BYTES = 512
"""For each file: its name in a folder that may be half empty, and its inode where those come out of the same blocks."""
MANIFEST_BYTES_PER_CHUNK = 58
OPENS_PER_CREATION = 3
"""A sender opens and reads this many files in the time that a landing takes to create one."""

Speed = Annotated[float, Meta(gt=0)]


class Speeds(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """How fast a site does each kind of local work when it does nothing else. None where that is not known."""

    datasets_per_s: Speed | None = None
    """Whole datasets of one tiny file, with all that each costs once: its manifest, folders, syncs and reports."""
    files_per_s: Speed | None = None
    """Files, folders and symbolic links that a landing creates and makes durable."""
    unpack_bytes_per_s: Speed | None = None
    """Packed bytes that a landing checks, writes a second time and makes durable."""
    hash_bytes_per_s: Speed | None = None
    """Bytes of a replica that are read and hashed again."""

    def lower(self, other: "Speeds") -> "Speeds":
        """The lower of the two for each kind of work, or the one that is known."""
        pairs = zip(astuple(self), astuple(other), strict=True)
        return Speeds(*(min(filter(None, pair), default=None) for pair in pairs))

    def otherwise(self, other: "Speeds") -> "Speeds":
        """These speeds, with the other's wherever they are not known."""
        return Speeds(*(own or others for own, others in zip(astuple(self), astuple(other), strict=True)))

    def landing_s(self, dataset: Dataset) -> float:
        """The time to take a dataset in, and to build its tree once every chunk is there."""
        return self._entries_s(dataset.files) + dataset.packed_bytes / (self.unpack_bytes_per_s or math.inf)

    def checking_s(self, dataset: Dataset) -> float:
        """The time to make sure of a replica that is already there, if all of it must be hashed."""
        return self._entries_s(dataset.files) + dataset.size_bytes / (self.hash_bytes_per_s or math.inf)

    def sending_s(self, files: int) -> float:
        """The time to serve one dataset, out of so many files."""
        return self._entries_s(files / OPENS_PER_CREATION)

    def _entries_s(self, files: float) -> float:
        return 1 / (self.datasets_per_s or math.inf) + files / (self.files_per_s or math.inf)


UNLIMITED_SPEEDS = Speeds(math.inf, math.inf, math.inf, math.inf)
ASSUMED_SPEEDS = Speeds(20, 2000, 200e6, 500e6)
"""Of a mover, for whatever is neither declared nor measured."""


class Space(NamedTuple):
    """An amount of a file system."""

    size_bytes: int
    """In whole blocks."""
    inodes: int


UNLIMITED_SPACE = Space(2**61, 2**61)


class Footprint(NamedTuple):
    """The most that a copy allocates, whatever the file system: each inode may also waste up to a block."""

    content_bytes: int
    inodes: int

    def on(self, block_bytes: int) -> Space:
        return Space(self.content_bytes + self.inodes * block_bytes, self.inodes)


def chunks_footprint(dataset: Dataset, chunks: Chunks) -> Footprint:
    """What these chunks take at a site that builds no tree of them: a relay, or one whose replicas are in a bucket."""
    size_bytes = dataset.bytes_in(chunks)
    large_files = min(dataset.files, min(size_bytes, dataset.size_bytes - dataset.packed_bytes) // LARGE_FILE_BYTES)
    return Footprint(size_bytes + dataset.chunks * MANIFEST_BYTES_PER_CHUNK, DATASET_INODES + large_files)


def landing_footprint(dataset: Dataset) -> Footprint:
    """The peak at a destination, just before the tree is put in place and the pack is deleted."""
    extra_bytes = dataset.chunks * MANIFEST_BYTES_PER_CHUNK + dataset.files * ENTRY_BYTES
    return Footprint(dataset.size_bytes + dataset.packed_bytes + extra_bytes, DATASET_INODES + dataset.files)
