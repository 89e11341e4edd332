"""Builds a replica's tree out of the staged parts, one page of the listing to a task, on all cores.

Folders, links and small files can be created as soon as the listing and their blocks of the pack are there. Large files
are written once: they are hard-linked at the end, and not moved, so the parts stay whole and readable throughout, and
a half-built tree can simply be thrown away.
"""

import itertools
import os
import stat
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

from duecast.dataset.blocks import PACK
from duecast.dataset.listing import Entry, Kind, read_entry
from duecast.dataset.manifest import Chunk, Manifest
from duecast.model.chunks import Chunks, members
from duecast.model.resources import Space
from duecast.mover.scheduler import give_way, is_abandoned, spread
from duecast.mover.storage.chunks import Staging, listing_of, read_block, read_header
from duecast.mover.storage.files import FOLDER, descend, disk_bytes, look_up, opened, write_all
from duecast.mover.storage.index import Names, Page, entries_on, index_of, where_for
from duecast.mover.storage.interface import Damaged, Overtaken
from duecast.mover.storage.syncing import sync_tree
from duecast.mover.storage.tree import names_of, same_time

_T = TypeVar("_T")


class Builder:
    """Raises Damaged for a listing that is not safe or a part that is not right, having written only below `top`."""

    def __init__(self, top: Path, manifest: Manifest, staging: Staging) -> None:
        self.top, self.staging, self._manifest = top, staging, manifest
        self._listing = listing_of(staging.folder.parent)
        self._pages = index_of(self._listing, manifest.layout).pages
        self._tasks = _Tasks(names_of(top), staging)
        self._unpacked: dict[Page, int] = {}
        """The stamp of each page's small files, as they were made."""
        self.space = Space(0, 0)
        """What the new entries take of the disk so far. A large file is not new."""
        self.large_bytes = 0
        top.mkdir(0o700)
        self._witness = os.open(top, FOLDER)  # older than the writes, so that it hears of any that fails

    def close(self) -> None:
        os.close(self._witness)

    def unpack(self, held: Chunks) -> None:
        """Creates the small files of each page whose blocks are among these chunks."""
        ready = []
        for page in itertools.filterfalse(self._unpacked.__contains__, self._pages):
            give_way()
            if not (chunks := self._manifest.chunks_of_pack(page.pack_offset, page.pack_bytes)) & ~held:
                ready.append((page, members(chunks)))
        tasks = (partial(self._tasks.unpack, page, [*map(self._manifest.chunk, on)]) for page, on in ready)
        for (page, _), (stamp, size_bytes) in zip(ready, self._run(tasks), strict=True):
            self._unpacked[page] = stamp
            self.space = Space(self.space.size_bytes + size_bytes, self.space.inodes + page.entries - page.large_files)

    def finish(self, as_of_ns: int) -> None:
        """The tree is whole and durable when it returns. No large file may have been written after `as_of_ns`."""
        early, tasks = dict(self._unpacked), self._tasks
        self.unpack(-1)
        self._require(Kind.PACKED, early)
        with_large = [page for page in self._pages if page.large_files]
        linked = list(self._run(partial(tasks.link, page, as_of_ns) for page in with_large))
        self.large_bytes = sum(size_bytes for _, size_bytes in linked)
        shut, folder_bytes = list[tuple[Names, Entry]](), 0
        for left, size_bytes in self._run(partial(tasks.close_folders, page) for page in self._pages if page.folders):
            shut, folder_bytes = shut + left, folder_bytes + size_bytes
        for inside, entry in reversed(shut):
            with descend(tasks.top + inside) as folder, opened(entry.name, FOLDER, folder) as own:
                _finish(own, entry)
        with self._listing.open("rb") as listing:
            folder_bytes += disk_bytes(_finish(self._witness, read_entry(listing.read)))
        self.space = Space(self.space.size_bytes + folder_bytes, self.space.inodes + 1)
        sync_tree(self.top, self._manifest.layout.files, self._witness)
        self._require(Kind.LARGE, {page: stamp for page, (stamp, _) in zip(with_large, linked, strict=True)})

    def _require(self, kind: Kind, stamps: dict[Page, int]) -> None:
        if list(self._run(partial(self._tasks.stamp, page, kind) for page in stamps)) != list(stamps.values()):
            raise Damaged("a file was changed during the landing")

    def _run(self, tasks: Iterable[Callable[[], _T]]) -> Iterator[_T]:
        for result in spread(tasks, where_for(self._manifest.layout)):
            if is_abandoned():
                raise Overtaken("the request has been cancelled")
            yield result


class _Tasks(NamedTuple):
    """Each works on one page, in any process. Pages may be done in any order, and side by side."""

    top: Names
    staging: Staging

    def unpack(self, page: Page, chunks: list[Chunk]) -> tuple[int, int]:
        """Returns the stamp of what it made, and the bytes of the disk that this takes."""
        for depth, name in enumerate(page.inside):
            with descend(self.top + page.inside[:depth]) as folder:
                _make_folder(name, folder)
        pack, rest, made = self._pack(page, chunks), memoryview(b""), []
        for folder, _, entry in self._entries(page):
            if entry.kind == Kind.FOLDER:
                _make_folder(entry.name, folder)
            elif entry.kind == Kind.LINK:
                os.symlink(entry.target, entry.name, dir_fd=folder)
                os.utime(entry.name, ns=(entry.mtime_ns, entry.mtime_ns), dir_fd=folder, follow_symlinks=False)
                made.append(os.lstat(entry.name, dir_fd=folder))
            elif entry.kind == Kind.PACKED:
                file, offset = os.open(entry.name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600, dir_fd=folder), 0
                try:
                    while offset < entry.size_bytes:
                        rest = rest or next(pack)
                        own, rest = rest[: entry.size_bytes - offset], rest[entry.size_bytes - offset :]
                        write_all(file, own, offset)
                        offset += len(own)
                    made.append(_finish(file, entry))
                finally:
                    os.close(file)
        return _stamp(made, Kind.PACKED), sum(map(disk_bytes, made))

    def link(self, page: Page, as_of_ns: int) -> tuple[int, int]:
        """Returns the stamp of the large files, and the bytes of the disk that they take."""
        numbers, made = itertools.count(page.first_large), []
        for folder, _, entry in self._entries(page):
            if entry.kind == Kind.LARGE:
                found = look_up(path := self.staging.large_file(next(numbers)))
                if not found or not stat.S_ISREG(found.st_mode) or found.st_size < entry.size_bytes:
                    raise Damaged(f"{str(path)!r} is too short")
                if found.st_mtime_ns > as_of_ns and not same_time(found, entry.mtime_ns):
                    raise Damaged(f"{str(path)!r} was changed during the landing")
                path.chmod(0o600)
                os.link(path, entry.name, dst_dir_fd=folder)
                with opened(entry.name, os.O_WRONLY | os.O_NOFOLLOW, folder) as file:
                    if os.fstat(file).st_size > entry.size_bytes:
                        os.ftruncate(file, entry.size_bytes)
                    made.append(_finish(file, entry))
                if (made[-1].st_ino, made[-1].st_size) != (found.st_ino, entry.size_bytes):
                    raise Damaged(f"{str(path)!r} was changed during the landing")
        return _stamp(made, Kind.LARGE), sum(map(disk_bytes, made))

    def close_folders(self, page: Page) -> tuple[list[tuple[Names, Entry]], int]:
        """Gives them their modes and times. Returns those that would shut out other tasks, and the size of all."""
        shut, size_bytes = [], 0
        for folder, inside, entry in self._entries(page, Kind.FOLDER):
            with opened(entry.name, FOLDER, folder) as own:
                size_bytes += disk_bytes(_finish(own, entry._replace(mode=entry.mode | stat.S_IXUSR)))
            if not entry.mode & stat.S_IXUSR:
                shut.append((inside, entry))
        return shut, size_bytes

    def stamp(self, page: Page, kind: Kind) -> int:
        if kind == Kind.LARGE:
            numbers = range(page.first_large, page.first_large + page.large_files)
            return _stamp([look_up(self.staging.large_file(number)) for number in numbers], kind)
        entries = self._entries(page, Kind.PACKED, Kind.LINK)
        return _stamp([look_up(entry.name, folder) for folder, _, entry in entries], kind)

    def _entries(self, page: Page, *kinds: Kind) -> Iterator[tuple[int, Names, Entry]]:
        """Each with its open folder. All of them, unless `kinds` are given."""
        placed = entries_on(listing_of(self.staging.folder.parent), page)
        wanted = (each for each in placed if not kinds or each[1].kind in kinds)
        for inside, group in itertools.groupby(wanted, key=lambda each: each[0]):
            with descend(self.top + inside) as folder:
                for _, entry in group:
                    give_way()
                    yield folder, inside, entry

    def _pack(self, page: Page, chunks: list[Chunk]) -> Iterator[memoryview]:
        """The pack from this page's first file on, checked as it is read."""
        offset = page.pack_offset
        for chunk in chunks:
            for block in read_header(self.staging.folder.parent, chunk)[1]:
                if block.part == PACK and block.offset <= offset < block.offset + block.size_bytes:
                    yield memoryview(read_block(self.staging, block))[offset - block.offset :]
                    offset = block.offset + block.size_bytes
        raise Damaged("the pack is too short")


def _make_folder(name: bytes, parent: int) -> None:
    with suppress(FileExistsError):
        os.mkdir(name, 0o700, dir_fd=parent)


def _finish(descriptor: int, entry: Entry) -> os.stat_result:
    os.fchmod(descriptor, entry.mode)
    os.utime(descriptor, ns=(entry.mtime_ns, entry.mtime_ns))
    return os.fstat(descriptor)


def _stamp(files: Iterable[os.stat_result | None], kind: Kind) -> int:
    """A large file's ctime is left out, since it also changes when the tree of an earlier attempt is swept away."""
    has_ctime = kind != Kind.LARGE
    found = ((each.st_ino, each.st_size, each.st_mtime_ns, has_ctime * each.st_ctime_ns) for each in files if each)
    return hash(tuple(found))
