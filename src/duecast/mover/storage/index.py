"""Finds the files behind a range of a dataset's stream, without holding their names in memory.

It remembers where each page of the listing begins, and reads a page again when it needs one of its files.
"""

import functools
import io
import itertools
from array import array
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from duecast.dataset.listing import Entry, Kind, read_entry, read_listing
from duecast.dataset.manifest import Manifest, slices
from duecast.model.errors import Invalid
from duecast.mover.storage.files import read_exactly
from duecast.mover.storage.interface import Damaged

Names = tuple[bytes, ...]

PAGE_ENTRIES = 512
PAGES_KEPT = 256
"""Of all datasets together."""


def with_folders(entries: Iterator[Entry], inside: Names = ()) -> Iterator[tuple[Names, Entry]]:
    """Each entry, with the folder that it is in. `inside` is the first one's, or one below that."""
    for entry in entries:
        inside = inside[: entry.depth - 1]
        yield inside, entry
        if entry.kind == Kind.FOLDER:
            inside = (*inside, entry.name)


class _Page(NamedTuple):
    listing: Path
    offset: int
    size_bytes: int
    digest: bytes
    """The listing was found safe as a whole, so a page is used only as it was then."""
    inside: Names
    entries: int


class Index:
    def __init__(self, listing: Path, manifest: Manifest) -> None:
        self._pages: list[_Page] = []
        self._pack_offset = sum(manifest.segments)
        self._starts = {Kind.SEGMENT: array("Q", [0]), Kind.PACKED: array("Q", [self._pack_offset])}
        """Where in the stream each page's files of that kind begin."""
        try:
            self._scan(listing, manifest)
        except Invalid as error:
            raise Damaged(str(error)) from None

    def _scan(self, listing: Path, manifest: Manifest) -> None:
        taken = bytearray()

        def read(size_bytes: int) -> bytes:
            taken.extend(data := file.read(size_bytes))
            return data

        with listing.open("rb") as file:
            entries = read_listing(read, manifest)
            next(entries)  # the top folder
            taken.clear()
            placed = with_folders(entries)
            while page := list(itertools.islice(placed, PAGE_ENTRIES)):
                offset = file.tell() - len(taken)
                self._pages.append(_Page(listing, offset, len(taken), _digest(taken), page[0][0], len(page)))
                taken.clear()
                for kind, starts in self._starts.items():
                    starts.append(starts[-1] + sum(entry.size_bytes for _, entry in page if entry.kind == kind))

    def find(self, offset: int, size_bytes: int) -> Iterator[tuple[Names, bytes, int, int]]:
        """The folder below the top, the name, the offset and the size of each part of the range, in order."""
        in_segments = max(0, min(size_bytes, self._pack_offset - offset))
        for kind, first, length in (
            (Kind.SEGMENT, offset, in_segments),
            (Kind.PACKED, offset + in_segments, size_bytes - in_segments),
        ):
            for number, *within in slices(self._starts[kind], first, length):
                starts, files = _files_on(self._pages[number], kind)
                for file, file_offset, file_bytes in slices(starts, *within):
                    yield *files[file], file_offset, file_bytes


def _digest(data: bytes | bytearray) -> bytes:
    return blake3(data).digest(16)


@functools.lru_cache(maxsize=PAGES_KEPT)
def _files_on(page: _Page, kind: Kind) -> tuple["array[int]", list[tuple[Names, bytes]]]:
    data = read_exactly(page.listing, page.offset, page.size_bytes)
    if _digest(data) != page.digest:
        raise Damaged("its listing has changed")
    stream, starts, files = io.BytesIO(data), array("Q", [0]), []
    entries = (read_entry(stream.read) for _ in range(page.entries))
    for folder, entry in with_folders(entries, page.inside):
        if entry.kind == kind:
            starts.append(starts[-1] + entry.size_bytes)
            files.append((folder, entry.name))
    return starts, files
