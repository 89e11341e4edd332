"""Reads a dataset's parts out of its files: a published original, or a replica."""

import itertools
import os
import stat
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from enum import Enum, auto
from functools import partial
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from duecast.dataset.blocks import LISTING
from duecast.dataset.listing import Entry, Kind, Layout, read_entry, read_listing
from duecast.model.errors import Invalid
from duecast.model.resources import Space
from duecast.mover.scheduler import Where, give_way, spread
from duecast.mover.storage.files import FOLDER, descend, disk_bytes, look_up, opened, read_exactly
from duecast.mover.storage.index import Index, Names, Page, entries_on, index_of, where_for, with_folders
from duecast.mover.storage.interface import Damaged
from duecast.mover.storage.links import confine

TASK_BLOCKS = 16
"""One task hashes so many blocks."""
MANY_BYTES = 1 << 27
"""Hashing more than this is worth starting other processes for."""


def where_to_hash(layout: Layout, size_bytes: int, place: object) -> Where:
    """A bucket is read from the deciding process, which must know when it is away, and by requests side by side."""
    if isinstance(place, Tree) and place.in_bucket:
        return Where.HERE
    if isinstance(place, Tree) and where_for(layout) == Where.PROCESSES:
        return Where.PROCESSES
    return Where.PROCESSES if size_bytes > MANY_BYTES else Where.HERE


def names_of(path: Path) -> Names:
    return tuple(os.fsencode(part) for part in path.parts)


def path_of(names: Names) -> Path:
    return Path(*map(os.fsdecode, names))


def walk_listing(listing: Path, layout: Layout, top: Names) -> Iterator[tuple[Names, Entry]]:
    """Each entry below the top folder, with the folder that it is in."""
    with listing.open("rb") as file:
        for folder, entry in with_folders(itertools.islice(read_listing(file.read, layout), 1, None)):
            give_way()
            yield top + folder, entry


class Tree(ABC):
    """The listing is always a local file. The others are wherever the subclass finds them."""

    in_bucket = False

    def __init__(self, location: str, top_names: Names, listing: Path, layout: Layout) -> None:
        self.location, self.top_names, self.listing, self.layout = location, top_names, listing, layout

    def index(self) -> Index:
        """Made when it is first needed, which takes a pass over the listing."""
        return index_of(self.listing, self.layout)

    def read(self, part: int, offset: int, size_bytes: int) -> bytes:
        if part == LISTING:
            return read_exactly(self.listing, offset, size_bytes)
        return b"".join(self._read_files(self.index().find(part, offset, size_bytes)))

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
    def _read_files(self, found: Iterable[tuple[Names, bytes, int, int]]) -> Iterator[bytes]: ...


class Role(Enum):
    """What the top folder of a tree is."""

    REPLICA = auto()
    """The store made it. Files that users add to it are theirs, and do not count."""
    FOLDER = auto()
    """It was published. With a file added, it is no longer the dataset."""
    FILE = auto()
    """It merely contains the file that was published."""


class _Look(NamedTuple):
    """What a look at some entries shows, without reading any file."""

    has_shape: bool = False
    stamp: bytes | None = None
    """None unless they are all as listed."""
    names: int = 0
    """In those that are folders, if that matters."""
    disk_bytes: int = 0


class FolderTree(Tree):
    """`top` has no symbolic links in it. None is followed, there or below, except to a place in `follows_within`."""

    def __init__(
        self, top: Path, listing: Path, layout: Layout, role: Role = Role.FILE, follows_within: Sequence[Path] = ()
    ) -> None:
        super().__init__(str(top), names_of(top), listing, layout)
        self.role, self.follows_within = role, follows_within

    def exists(self) -> bool:
        return look_up(path_of(self.path())) is not None

    def path(self) -> Names:
        """What the tree consists of: its top folder, or the one file that was published."""
        if self.role == Role.FILE and self.layout.files == 2:
            with suppress(FileNotFoundError, Invalid):
                [(folder, entry)] = walk_listing(self.listing, self.layout, self.top_names)
                return (*folder, entry.name)
        return self.top_names

    def _real(self, names: Names) -> Names:
        if not self.follows_within:
            return names
        try:
            return names_of(confine(str(path_of(names)), self.follows_within))
        except Invalid as error:
            raise Damaged(error.problem) from None

    def _read_files(self, found: Iterable[tuple[Names, bytes, int, int]]) -> Iterator[bytes]:
        ranges = ((self._real((*self.top_names, *folder, name)), start, size) for folder, name, start, size in found)
        for folder_names, group in itertools.groupby(ranges, key=lambda each: each[0][:-1]):
            with descend(folder_names) as folder:
                for names, file_offset, file_bytes in group:
                    yield read_exactly(names[-1], file_offset, file_bytes, folder)

    def on_disk(self, placed: Iterable[tuple[Names, Entry]]) -> Iterator[tuple[int, Entry, os.stat_result]]:
        """Each of these entries, with its open folder and its present state."""
        for folder_names, group in itertools.groupby(map(self._resolve, placed), key=lambda found: found[0]):
            with descend(folder_names) as folder:
                for _, entry in group:
                    give_way()
                    yield folder, entry, os.stat(entry.name, dir_fd=folder, follow_symlinks=False)

    def _resolve(self, placed: tuple[Names, Entry]) -> tuple[Names, Entry]:
        """Behind a link that is followed, this gives the real folder and the real name."""
        folder, entry = self.top_names + placed[0], placed[1]
        if entry.kind == Kind.LINK or not self.follows_within:
            return self._real(folder), entry
        real = self._real((*folder, entry.name))
        return real[:-1], entry._replace(name=real[-1])

    def fingerprint(self) -> bytes | None:
        """A write can hide from the mtime but not from the ctime. The mtime shows one made before the first look."""
        try:
            return self._look().stamp
        except OSError:
            return None

    def space(self) -> Space | None:
        with suppress(OSError):
            if (look := self._look()).has_shape:
                return Space(look.disk_bytes, self.layout.files)
        return None

    def has_its_shape(self) -> bool:
        look = self._look()
        return look.has_shape and look.names < self.layout.files

    def _look(self) -> _Look:
        try:
            if not self._top_has_its_mode():
                return _Look()
            top, is_exact = os.lstat(self.location), self.role == Role.FOLDER
            names = _count_names(os.fsencode(self.location), None) if is_exact else 0
            tasks = (partial(self._look_at, page) for page in self.index().pages)
            looks = list(spread(tasks, where_for(self.layout)))
        except (FileNotFoundError, NotADirectoryError, PermissionError, Invalid, Damaged):
            return _Look()
        stamps = [b"%d," % (is_exact * top.st_ctime_ns), *(look.stamp or b"" for look in looks)]
        return _Look(
            all(look.has_shape for look in looks),
            blake3(b"".join(stamps)).digest() if all(stamps) else None,
            names + sum(look.names for look in looks),
            disk_bytes(top) + sum(look.disk_bytes for look in looks),
        )

    def _look_at(self, page: Page) -> _Look:
        stamps, in_time, names, size_bytes = [], True, 0, 0
        for folder, entry, found in self.on_disk(entries_on(self.listing, page)):
            if not (same_shape(folder, entry, found) and same_mode(entry, found)):
                return _Look()
            in_time = in_time and (not stat.S_ISREG(found.st_mode) or same_time(found, entry.mtime_ns))
            stamps.append(b"%d %d," % (found.st_ino, found.st_ctime_ns))
            size_bytes += disk_bytes(found)
            if self.role == Role.FOLDER and entry.kind == Kind.FOLDER:
                names += _count_names(entry.name, folder)
        return _Look(True, blake3(b"".join(stamps)).digest() if in_time else None, names, size_bytes)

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
    units_ns = 100, 10**3, 10**6, 10**9
    return found.st_mtime_ns == mtime_ns or any(found.st_mtime_ns == mtime_ns - mtime_ns % unit for unit in units_ns)
