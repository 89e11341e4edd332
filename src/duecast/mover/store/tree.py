"""Reads a dataset's stream out of its files: a published original, or a replica."""

import itertools
import os
import stat
from abc import ABC, abstractmethod
from collections.abc import Iterator
from pathlib import Path

from blake3 import blake3

from duecast.model.errors import Invalid
from duecast.model.resources import Space
from duecast.mover.listing import Entry, Kind, read_listing
from duecast.mover.manifest import Manifest
from duecast.mover.scheduler import Lock
from duecast.mover.store.files import descend, disk_bytes, read_exactly
from duecast.mover.store.index import Index, Names, with_folders
from duecast.mover.store.interface import BLOCK_BYTES


def names_of(path: Path) -> Names:
    return tuple(os.fsencode(part) for part in path.parts)


def walk_listing(listing: Path, manifest: Manifest, top: Names) -> Iterator[tuple[Names, Entry]]:
    """Each entry below the top folder, with the folder that it is in."""
    with listing.open("rb") as file:
        for folder, entry in with_folders(itertools.islice(read_listing(file.read, manifest), 1, None)):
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
        """Whether all that no chunk's hash covers is in place: folders, links, and where each file ends."""

    @abstractmethod
    def _read_files(self, offset: int, size_bytes: int) -> Iterator[bytes]: ...


class FolderTree(Tree):
    """`top` has no symbolic links in it. None is ever followed, there or below."""

    def __init__(self, top: Path, listing: Path, manifest: Manifest) -> None:
        super().__init__(str(top), names_of(top), listing, manifest)

    def exists(self) -> bool:
        return os.path.lexists(self.location)

    def _read_files(self, offset: int, size_bytes: int) -> Iterator[bytes]:
        for folder_names, group in itertools.groupby(self.index().find(offset, size_bytes), key=lambda found: found[0]):
            with descend(self.top_names + folder_names) as folder:
                for _, name, file_offset, file_bytes in group:
                    yield read_exactly(name, file_offset, file_bytes, folder)

    def entries_on_disk(self) -> Iterator[tuple[int, Entry, os.stat_result]]:
        """Each entry, with its open folder and its present state."""
        entries = walk_listing(self.listing, self.manifest, self.top_names)
        for folder_names, group in itertools.groupby(entries, key=lambda found: found[0]):
            with descend(folder_names) as folder:
                for _, entry in group:
                    yield folder, entry, os.stat(entry.name, dir_fd=folder, follow_symlinks=False)

    def fingerprint(self) -> bytes | None:
        """A write can hide from the mtime but not from the ctime. The mtime shows one made before the first look."""
        hasher = blake3()
        try:
            for folder, entry, found in self.entries_on_disk():
                if not is_as_listed(folder, entry, found):
                    return None
                hasher.update(b"%d %d," % (found.st_ino, found.st_ctime_ns))
        except (OSError, Invalid):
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
            with descend(self.top_names):
                return all(same_shape(*found) for found in self.entries_on_disk())
        except (FileNotFoundError, NotADirectoryError, PermissionError, Invalid):
            return False


def same_shape(folder: int, entry: Entry, found: os.stat_result) -> bool:
    if entry.kind == Kind.FOLDER:
        return stat.S_ISDIR(found.st_mode)
    if entry.kind == Kind.LINK:
        return stat.S_ISLNK(found.st_mode) and os.readlink(entry.name, dir_fd=folder) == entry.target
    return stat.S_ISREG(found.st_mode) and found.st_size == entry.size_bytes


def is_as_listed(folder: int, entry: Entry, found: os.stat_result) -> bool:
    return same_shape(folder, entry, found) and (not stat.S_ISREG(found.st_mode) or found.st_mtime_ns == entry.mtime_ns)
