"""Reads a dataset's stream out of its files: a published original, or a replica."""

import itertools
import os
import stat
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from contextlib import suppress
from enum import Enum, auto
from pathlib import Path

from blake3 import blake3

from duecast.dataset.listing import Entry, Kind, read_entry, read_listing
from duecast.dataset.manifest import Manifest
from duecast.model.errors import Invalid
from duecast.model.resources import Space
from duecast.mover.scheduler import Lock, give_way
from duecast.mover.storage.files import FOLDER, descend, disk_bytes, look_up, opened, read_exactly
from duecast.mover.storage.index import Index, Names, with_folders
from duecast.mover.storage.interface import BLOCK_BYTES, Damaged
from duecast.mover.storage.links import confine


def names_of(path: Path) -> Names:
    return tuple(os.fsencode(part) for part in path.parts)


def path_of(names: Names) -> Path:
    return Path(*map(os.fsdecode, names))


def walk_listing(listing: Path, manifest: Manifest, top: Names) -> Iterator[tuple[Names, Entry]]:
    """Each entry below the top folder, with the folder that it is in."""
    with listing.open("rb") as file:
        for folder, entry in with_folders(itertools.islice(read_listing(file.read, manifest), 1, None)):
            give_way()
            yield top + folder, entry


class Tree(ABC):
    """The listing is always a local file. The others are wherever the subclass finds them."""

    block_bytes, in_bucket = BLOCK_BYTES, False

    def __init__(self, location: str, top_names: Names, listing: Path, manifest: Manifest) -> None:
        self.location, self.top_names, self.listing, self.manifest = location, top_names, listing, manifest
        self.size_bytes = manifest.size_bytes
        self._listing_offset = self.size_bytes - manifest.listing_bytes
        self._index: Index | None = None
        self._indexing = Lock()

    def index(self) -> Index:
        """Made when it is first needed, which takes a pass over the listing."""
        with self._indexing:
            self._index = self._index or Index(self.listing, self.manifest)
            return self._index

    def read(self, offset: int, size_bytes: int) -> bytes:
        in_files = max(0, min(size_bytes, self._listing_offset - offset))
        blocks = list(self._read_files(offset, in_files)) if in_files else []
        if in_files < size_bytes:
            blocks.append(read_exactly(self.listing, offset + in_files - self._listing_offset, size_bytes - in_files))
        return b"".join(blocks)

    @property
    def is_away(self) -> bool:
        """It cannot be reached for now, which says nothing about its files. Never blocks."""
        return False

    def fingerprint(self) -> bytes | None:
        """Changes with any write to the tree, and reads no file. None if it cannot tell."""
        return None

    def space(self) -> Space | None:
        """What it takes of a local disk. None if it cannot tell."""
        return None

    @abstractmethod
    def exists(self) -> bool:
        """A quick look."""

    @abstractmethod
    def has_its_shape(self) -> bool:
        """Whether all that no chunk's hash covers is in place: folders, links, modes, and where each file ends."""

    @abstractmethod
    def _read_files(self, offset: int, size_bytes: int) -> Iterator[bytes]: ...


class Role(Enum):
    """What the top folder of a tree is."""

    REPLICA = auto()
    """The store made it. Files that users add to it are theirs, and do not count."""
    FOLDER = auto()
    """It was published. With a file added, it is no longer the dataset."""
    FILE = auto()
    """It merely contains the file that was published."""


class FolderTree(Tree):
    """`top` has no symbolic links in it. None is followed, there or below, except to a place in `follows_within`."""

    def __init__(
        self, top: Path, listing: Path, manifest: Manifest, role: Role = Role.FILE, follows_within: Sequence[Path] = ()
    ) -> None:
        super().__init__(str(top), names_of(top), listing, manifest)
        self.role, self.follows_within = role, follows_within

    def exists(self) -> bool:
        return look_up(path_of(self.path())) is not None

    def path(self) -> Names:
        """What the tree consists of: its top folder, or the one file that was published."""
        if self.role == Role.FILE and self.manifest.files == 2:
            with suppress(FileNotFoundError, Invalid):
                [(folder, entry)] = walk_listing(self.listing, self.manifest, self.top_names)
                return (*folder, entry.name)
        return self.top_names

    def _real(self, names: Names) -> Names:
        if not self.follows_within:
            return names
        try:
            return names_of(confine(str(path_of(names)), self.follows_within))
        except Invalid as error:
            raise Damaged(error.problem) from None

    def _read_files(self, offset: int, size_bytes: int) -> Iterator[bytes]:
        found = self.index().find(offset, size_bytes)
        ranges = ((self._real((*self.top_names, *folder, name)), start, size) for folder, name, start, size in found)
        for folder_names, group in itertools.groupby(ranges, key=lambda each: each[0][:-1]):
            with descend(folder_names) as folder:
                for names, file_offset, file_bytes in group:
                    yield read_exactly(names[-1], file_offset, file_bytes, folder)

    def _entries(self) -> Iterator[tuple[Names, Entry]]:
        """Each entry with its folder. Behind a link that is followed, that is the real folder and the real name."""
        for folder, entry in walk_listing(self.listing, self.manifest, self.top_names):
            if entry.kind == Kind.LINK or not self.follows_within:
                yield self._real(folder), entry
            else:
                real = self._real((*folder, entry.name))
                yield real[:-1], entry._replace(name=real[-1])

    def entries_on_disk(self) -> Iterator[tuple[int, Entry, os.stat_result]]:
        """Each entry, with its open folder and its present state."""
        for folder_names, group in itertools.groupby(self._entries(), key=lambda found: found[0]):
            with descend(folder_names) as folder:
                for _, entry in group:
                    yield folder, entry, os.stat(entry.name, dir_fd=folder, follow_symlinks=False)

    def fingerprint(self) -> bytes | None:
        """A write can hide from the mtime but not from the ctime. The mtime shows one made before the first look."""
        hasher = blake3()
        try:
            if not self._top_has_its_mode():
                return None
            if self.role == Role.FOLDER:
                hasher.update(b"%d," % os.lstat(self.location).st_ctime_ns)
            for folder, entry, found in self.entries_on_disk():
                if not is_as_listed(folder, entry, found):
                    return None
                hasher.update(b"%d %d," % (found.st_ino, found.st_ctime_ns))
        except (OSError, Invalid, Damaged):
            return None
        return hasher.digest()

    def space(self) -> Space | None:
        try:
            below_bytes = sum(disk_bytes(found) for _, _, found in self.entries_on_disk())
            return Space(disk_bytes(os.lstat(self.location)) + below_bytes, self.manifest.files)
        except (OSError, Invalid):
            return None

    def has_its_shape(self) -> bool:
        try:
            if not self._top_has_its_mode():
                return False
            names = _count_names(os.fsencode(self.location), None) if self.role == Role.FOLDER else 0
            for folder, entry, found in self.entries_on_disk():
                if not (same_shape(folder, entry, found) and same_mode(entry, found)):
                    return False
                if self.role == Role.FOLDER and entry.kind == Kind.FOLDER:
                    names += _count_names(entry.name, folder)
        except (FileNotFoundError, NotADirectoryError, PermissionError, Invalid, Damaged):
            return False
        return names < self.manifest.files

    def _top_has_its_mode(self) -> bool:
        with descend(self.top_names) as top, self.listing.open("rb") as listing:
            return self.role == Role.FILE or same_mode(read_entry(listing.read), os.fstat(top))


def _count_names(name: bytes, parent: int | None) -> int:
    with opened(name, FOLDER, parent) as folder:
        return len(os.listdir(folder))  # noqa: PTH208 (it takes a descriptor)


def same_shape(folder: int, entry: Entry, found: os.stat_result) -> bool:
    if entry.kind == Kind.FOLDER:
        return stat.S_ISDIR(found.st_mode)
    if entry.kind == Kind.LINK:
        return stat.S_ISLNK(found.st_mode) and os.readlink(entry.name, dir_fd=folder) == entry.target
    return stat.S_ISREG(found.st_mode) and found.st_size == entry.size_bytes


def same_mode(entry: Entry, found: os.stat_result) -> bool:
    """Only the permissions are compared, since a file system may set or clear the other bits by itself."""
    return entry.kind == Kind.LINK or not (found.st_mode ^ entry.mode) & 0o777


def same_time(found: os.stat_result, mtime_ns: int) -> bool:
    """Allows for file systems that keep times less finely than the source's did."""
    return any(found.st_mtime_ns == mtime_ns - mtime_ns % unit_ns for unit_ns in (1, 100, 10**3, 10**6, 10**9))


def is_as_listed(folder: int, entry: Entry, found: os.stat_result) -> bool:
    in_time = not stat.S_ISREG(found.st_mode) or same_time(found, entry.mtime_ns)
    return same_shape(folder, entry, found) and same_mode(entry, found) and in_time
