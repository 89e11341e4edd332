"""Finds the files behind a block, without holding their names in memory.

One pass over the listing shows that it is safe, and notes where each *page* of entries begins. A page is then read
again by whichever process needs one of its files. The notes of a long listing are kept in a file beside it.
"""

import functools
import io
import itertools
import os
import uuid
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from blake3 import blake3

from duecast.dataset.blocks import FIRST_LARGE, PACK
from duecast.dataset.listing import Entry, Kind, Layout, read_entry, read_listing
from duecast.model.errors import Invalid
from duecast.mover.scheduler import Where, give_way, spread
from duecast.mover.storage.files import read_exactly
from duecast.mover.storage.interface import Damaged

Names = tuple[bytes, ...]

PAGE_ENTRIES = 1024
PAGES_KEPT, INDEXES_KEPT = 64, 256
"""Of all datasets together."""
MANY_FILES = 4096
"""Work on more files than this is worth starting other processes for."""
_DIGEST_BYTES = 16


def where_for(layout: Layout) -> Where:
    """For work on each of a dataset's files, which needs an interpreter of its own to run beside other work."""
    return Where.PROCESSES if layout.files > MANY_FILES else Where.HERE


def with_folders(entries: Iterator[Entry], inside: Names = ()) -> Iterator[tuple[Names, Entry]]:
    """Each entry, with the folder that it is in. `inside` is the first one's, or one below that."""
    for entry in entries:
        inside = inside[: entry.depth - 1]
        yield inside, entry
        if entry.kind == Kind.FOLDER:
            inside = (*inside, entry.name)


def slices(starts: Sequence[int], offset: int, size_bytes: int) -> Iterator[tuple[int, int, int]]:
    """Maps a range onto files that lie end to end, as (file, offset in it, size). `starts` ends with their total."""
    end = offset + size_bytes
    if end > starts[-1]:
        raise Damaged("a block lies outside its listing")
    while offset < end:
        index = bisect_right(starts, offset) - 1
        stop = min(end, starts[index + 1])
        yield index, offset - starts[index], stop - offset
        offset = stop


class Page(NamedTuple):
    offset: int
    size_bytes: int
    digest: bytes
    """The listing was found safe as a whole, so a page is used only as it was then."""
    inside: Names
    entries: int
    folders: int
    first_large: int
    large_files: int
    pack_offset: int
    pack_bytes: int


class Index:
    def __init__(self, listing: Path, pages: list[Page]) -> None:
        self.listing, self.pages = listing, pages
        self._large = [0, *itertools.accumulate(page.large_files for page in pages)]
        self._packed = [0, *itertools.accumulate(page.pack_bytes for page in pages)]

    def find(self, part: int, offset: int, size_bytes: int) -> Iterator[tuple[Names, bytes, int, int]]:
        """The folder below the top, the name, the offset and the size of each file's share of a range, in order."""
        if part == PACK:
            for number, *within in slices(self._packed, offset, size_bytes):
                starts, files = _files_on(self.listing, self.pages[number], Kind.PACKED)
                for file, file_offset, file_bytes in slices(starts, *within):
                    yield *files[file], file_offset, file_bytes
        else:
            [(number, file, _)] = slices(self._large, part - FIRST_LARGE, 1)
            yield *_files_on(self.listing, self.pages[number], Kind.LARGE)[1][file], offset, size_bytes


def index_of(listing: Path, layout: Layout) -> Index:
    found = listing.stat()
    return _index_of(listing, layout, b"%d %d %d" % (found.st_ino, found.st_size, found.st_mtime_ns))


def notes_of(listing: Path) -> Path:
    return listing.with_name("pages")


@functools.lru_cache(maxsize=INDEXES_KEPT)
def _index_of(listing: Path, layout: Layout, stamp: bytes) -> Index:
    if layout.files <= MANY_FILES:
        return Index(listing, _scan(listing, layout))
    with suppress(OSError):
        saved = notes_of(listing).read_bytes()
        if saved[:_DIGEST_BYTES] == _digest(stamp + saved[_DIGEST_BYTES:]):
            return Index(listing, msgspec.msgpack.decode(saved[_DIGEST_BYTES:], type=list[Page]))
    [pages] = spread([functools.partial(_scan, listing, layout)], Where.PROCESSES)
    notes, draft = msgspec.msgpack.encode(pages), listing.with_name(uuid.uuid4().hex)
    with suppress(OSError):
        draft.write_bytes(_digest(stamp + notes) + notes)
        draft.replace(notes_of(listing))
    return Index(listing, pages)


def _scan(listing: Path, layout: Layout) -> list[Page]:
    pages, first_large, pack_offset = list[Page](), 0, 0
    try:
        with listing.open("rb") as file:
            entries = read_listing(file.read, layout)
            next(entries)  # the top folder
            placed, offset = with_folders(entries), file.tell()
            while page := list(itertools.islice(placed, PAGE_ENTRIES)):
                give_way()
                data, kinds = os.pread(file.fileno(), file.tell() - offset, offset), [each.kind for _, each in page]
                pack_bytes = sum(entry.size_bytes for _, entry in page if entry.kind == Kind.PACKED)
                place = offset, len(data), _digest(data), page[0][0], len(page), kinds.count(Kind.FOLDER)
                pages.append(Page(*place, first_large, kinds.count(Kind.LARGE), pack_offset, pack_bytes))
                offset, first_large = offset + len(data), first_large + kinds.count(Kind.LARGE)
                pack_offset += pack_bytes
    except Invalid as error:
        raise Damaged(str(error)) from None
    return pages


def _digest(data: bytes) -> bytes:
    return blake3(data).digest(_DIGEST_BYTES)


def entries_on(listing: Path, page: Page) -> list[tuple[Names, Entry]]:
    """Each with the folder that it is in, below the top."""
    data = read_exactly(listing, page.offset, page.size_bytes)
    if _digest(data) != page.digest:
        _index_of.cache_clear()  # it may have been wrong then, and be right now
        notes_of(listing).unlink(missing_ok=True)
        raise Damaged("its listing has changed")
    read = io.BytesIO(data).read
    return list(with_folders((read_entry(read) for _ in range(page.entries)), page.inside))


@functools.lru_cache(maxsize=PAGES_KEPT)
def _files_on(listing: Path, page: Page, kind: Kind) -> tuple[list[int], list[tuple[Names, bytes]]]:
    files = [(folder, entry) for folder, entry in entries_on(listing, page) if entry.kind == kind]
    starts = [0, *itertools.accumulate(entry.size_bytes for _, entry in files)]
    return starts, [(folder, entry.name) for folder, entry in files]
