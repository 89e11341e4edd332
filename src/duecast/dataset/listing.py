"""The listing: every folder, file and symbolic link of a dataset, depth first and sorted by name.

It holds no paths. An entry has one plain name, and a depth that picks its parent among the folders that are still
open. So a listing cannot even express a place outside its tree, or one that lies behind a link.
"""

import struct
from collections.abc import Callable, Iterator
from enum import IntEnum
from typing import Annotated, NamedTuple

from msgspec import Meta

from duecast.model.dataset import LARGE_FILE_BYTES
from duecast.model.errors import Invalid

MAX_DEPTH = 256
MAX_NAME_BYTES = 255
MAX_TARGET_BYTES = 4095

# Fixed widths, so that the size of a listing depends on its names alone.
_HEAD = struct.Struct("<BHHqQBH")


class Kind(IntEnum):
    FOLDER = 0
    LARGE = 1
    PACKED = 2
    LINK = 3


_KINDS = tuple(Kind)
_KEPT_BITS = 0o3777, 0o777, 0o777, 0


class Layout(NamedTuple):
    """What a listing adds up to."""

    files: Annotated[int, Meta(ge=1, le=2**40)]
    """Folders and links count too."""
    large_files: Annotated[int, Meta(ge=0, le=2**40)]
    listing_bytes: Annotated[int, Meta(ge=1, le=2**56)]
    pack_bytes: Annotated[int, Meta(ge=0, le=2**56)]


class Entry(NamedTuple):
    kind: Kind
    depth: int
    mode: int
    mtime_ns: int
    size_bytes: int
    name: bytes
    target: bytes = b""

    def encode(self) -> bytes:
        return _HEAD.pack(*self[:5], len(self.name), len(self.target)) + self.name + self.target


def kept_mode(kind: Kind, mode: int) -> int:
    """Owners do not travel, so a set-id file would run as the mover. Links have no mode of their own."""
    return mode & _KEPT_BITS[kind]


def read_listing(read: Callable[[int], bytes], layout: Layout) -> Iterator[Entry]:
    """Yields only entries that are safe to create, and raises Invalid unless they add up to the layout."""
    last_names: list[bytes] = []  # for each open folder, the name of its latest child
    large_files, pack_bytes, left_bytes = 0, 0, layout.listing_bytes
    for number in range(layout.files):
        entry = read_entry(read)
        left_bytes -= _HEAD.size + len(entry.name) + len(entry.target)
        if number:
            _check_place(entry, last_names)
            last_names[entry.depth - 1 :] = [entry.name]
        elif entry.kind != Kind.FOLDER or entry.depth or entry.name:
            raise Invalid("listing", "does not begin with its top folder")
        if entry.kind == Kind.FOLDER:
            last_names.append(b"")
        pack_bytes += entry.size_bytes if entry.kind == Kind.PACKED else 0
        large_files += entry.kind == Kind.LARGE
        if pack_bytes > layout.pack_bytes or large_files > layout.large_files:
            raise Invalid("listing", f"the size of {entry.name!r} is not the manifest's")
        yield entry
    if left_bytes or (pack_bytes, large_files) != (layout.pack_bytes, layout.large_files):
        raise Invalid("listing", "does not add up to the manifest")


def read_entry(read: Callable[[int], bytes]) -> Entry:
    try:
        kind, depth, mode, mtime_ns, size_bytes, name_bytes, target_bytes = _HEAD.unpack(read(_HEAD.size))
        entry = Entry(_KINDS[kind], depth, mode, mtime_ns, size_bytes, read(name_bytes), read(target_bytes))
    except (struct.error, IndexError):
        raise Invalid("listing", "has an entry that cannot be read") from None
    if (len(entry.name), len(entry.target)) != (name_bytes, target_bytes):
        raise Invalid("listing", "is cut short")
    if (entry.kind == Kind.LINK) != bool(entry.target) or b"\0" in entry.target or target_bytes > MAX_TARGET_BYTES:
        raise Invalid("listing", f"{entry.name!r} has a bad target")
    if (entry.kind == Kind.LARGE) != (size_bytes >= LARGE_FILE_BYTES):
        raise Invalid("listing", f"{entry.name!r} has the wrong kind for its size")
    if mode != kept_mode(entry.kind, mode):
        raise Invalid("listing", f"{entry.name!r} has a forbidden mode")
    return entry


def _check_place(entry: Entry, last_names: list[bytes]) -> None:
    if entry.name in (b".", b"..") or b"/" in entry.name or b"\0" in entry.name:
        raise Invalid("listing", f"{entry.name!r} is not a plain name")
    if not 1 <= entry.depth <= min(len(last_names), MAX_DEPTH):
        raise Invalid("listing", f"{entry.name!r} is in no folder")
    if entry.name <= last_names[entry.depth - 1]:
        raise Invalid("listing", f"{entry.name!r} is repeated or out of order")
