"""Builds a replica's directory tree out of the parts of its stream.

Segments are hard-linked and not moved, so the parts stay whole and readable throughout, and a half-built tree can
simply be thrown away after a crash.
"""

import itertools
import os
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import closing
from pathlib import Path

from duecast.dataset.listing import Entry, Kind, read_listing
from duecast.dataset.manifest import Manifest
from duecast.mover.scheduler import give_way, is_abandoned
from duecast.mover.storage.files import FOLDER, disk_bytes, opened, write_all
from duecast.mover.storage.interface import BLOCK_BYTES, Damaged, Overtaken
from duecast.mover.storage.parts import Parts
from duecast.mover.storage.syncing import sync_tree


def build_tree(top: Path, manifest: Manifest, parts: Parts, tally: Callable[[int], None] = lambda _: None) -> None:
    """Durable when it returns. Raises Invalid for a listing that is not safe, having written only below `top`.

    Raises Damaged if a part has changed since it was last looked at. `tally` hears how many bytes of the disk each new
    entry takes. A segment is not new.
    """
    packs = parts.paths()[len(manifest.segments) : -1] if manifest.pack_bytes else []
    top.mkdir(0o700)
    with parts.listing.open("rb") as listing, closing(_blocks_of(packs)) as pack, opened(top, FOLDER) as top_folder:
        _Builder(read_listing(listing.read, manifest), parts, pack, tally).fill(top_folder)
        sync_tree(top, manifest.files, top_folder)
    parts.require_unchanged()


def _blocks_of(paths: Sequence[Path]) -> Generator[memoryview, None, None]:
    for path in paths:
        with path.open("rb", buffering=0) as file:
            while block := file.read(BLOCK_BYTES):
                give_way(len(block))
                yield memoryview(block)


class _Builder:
    def __init__(
        self,
        entries: Iterator[Entry],
        parts: Parts,
        pack: Iterator[memoryview],
        tally: Callable[[int], None],
    ) -> None:
        self._entries, self._parts, self._pack, self._tally = entries, parts, pack, tally
        self._segments = itertools.count()
        self._next, self._block = next(entries, None), memoryview(b"")

    def _take(self) -> Entry:
        if is_abandoned():
            raise Overtaken("the request has been cancelled")
        entry, self._next = self._next, next(self._entries, None)
        assert entry is not None
        return entry

    def fill(self, folder: int) -> None:
        """The next entry is this folder's own."""
        own = self._take()
        while self._next and self._next.depth > own.depth:
            if self._next.kind == Kind.FOLDER:
                os.mkdir(self._next.name, 0o700, dir_fd=folder)
                with opened(self._next.name, FOLDER, folder) as child:
                    self.fill(child)
            else:
                self._create(self._take(), folder)
        self._finish(folder, own)

    def _create(self, entry: Entry, folder: int) -> None:
        if entry.kind == Kind.LINK:
            os.symlink(entry.target, entry.name, dir_fd=folder)
            os.utime(entry.name, ns=(entry.mtime_ns, entry.mtime_ns), dir_fd=folder, follow_symlinks=False)
            self._tally(disk_bytes(os.lstat(entry.name, dir_fd=folder)))
        elif entry.kind == Kind.SEGMENT:
            with self._parts.changing(next(self._segments)) as segment:
                segment.chmod(0o600)
                os.link(segment, entry.name, dst_dir_fd=folder)
                with opened(segment, os.O_WRONLY) as file:
                    if os.fstat(file).st_size > entry.size_bytes:
                        os.ftruncate(file, entry.size_bytes)
                    self._finish(file, entry)
        else:
            with opened(entry.name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, folder) as file:
                self._unpack(file, entry.size_bytes)
                self._finish(file, entry)

    def _unpack(self, file: int, size_bytes: int) -> None:
        offset = 0
        while offset < size_bytes:
            if not (block := self._block or next(self._pack, self._block)):
                raise Damaged("the pack is too short")
            own, self._block = block[: size_bytes - offset], block[size_bytes - offset :]
            write_all(file, own, offset)
            offset += len(own)

    def _finish(self, descriptor: int, entry: Entry) -> None:
        os.fchmod(descriptor, entry.mode)
        os.utime(descriptor, ns=(entry.mtime_ns, entry.mtime_ns))
        if entry.kind != Kind.SEGMENT:
            self._tally(disk_bytes(os.fstat(descriptor)))
