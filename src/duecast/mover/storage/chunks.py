"""Reads, writes and checks one chunk, block by block. All of this is plain data, and runs in any process.

No block is handed on, or written, before it has matched its hash. So a writer that comes late or twice, on whatever
machine, can only put the same bytes in the same place.
"""

import errno
import itertools
import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple, Protocol

from blake3 import blake3

from duecast.dataset.blocks import BLOCK_BYTES, FIRST_LARGE, LISTING, PACK, Block
from duecast.dataset.listing import Kind, Layout, read_listing
from duecast.dataset.manifest import Chunk
from duecast.model.errors import Invalid
from duecast.mover.storage.files import (
    GONE,
    UNREADABLE,
    delete_tree,
    evict,
    look_up,
    make_folder,
    patiently,
    read_exactly,
    sync_path,
    write_all,
)
from duecast.mover.storage.interface import Damaged, Overtaken, Unreadable

PACK_FILE_BYTES = 1 << 40
"""A pack can be most of a dataset, and ext4 allows a file no more than 16 TiB."""
FILES_PER_FOLDER = 1 << 14
MAX_OPEN_FILES = 32
"""A chunk may lie in thousands of files. Beyond this many they are synced early, and closed."""
WRITE_BACK_BYTES = 1 << 18
"""The disk is set to work on a block of this size at once, so that the sync at the chunk's end finds little to do."""


class Place(Protocol):
    """Somewhere that a dataset's parts can be read: a tree, or the staging folder."""

    def read(self, part: int, offset: int, size_bytes: int) -> bytes: ...


def headers_of(folder: Path) -> Path:
    return folder / "headers"


def listing_of(folder: Path) -> Path:
    return folder / "listing"


class Staging(NamedTuple):
    """The sparse files that hold fetched chunks. The listing and the headers lie beside it, and outlast it."""

    folder: Path

    def large_file(self, number: int) -> Path:
        return self.folder / (str(number // FILES_PER_FOLDER) if number >= FILES_PER_FOLDER else "") / f"large-{number}"

    def ranges(self, part: int, offset: int, size_bytes: int) -> Iterator[tuple[Path, int, int]]:
        if part != PACK:
            path = listing_of(self.folder.parent) if part == LISTING else self.large_file(part - FIRST_LARGE)
            yield path, offset, size_bytes
        while part == PACK and size_bytes:
            number, start = divmod(offset, PACK_FILE_BYTES)
            length = min(size_bytes, PACK_FILE_BYTES - start)
            yield self.folder / f"pack-{number}", start, length
            offset, size_bytes = offset + length, size_bytes - length

    def read(self, part: int, offset: int, size_bytes: int) -> bytes:
        return b"".join(read_exactly(*each) for each in self.ranges(part, offset, size_bytes))


@contextmanager
def as_damage() -> Iterator[None]:
    try:
        yield
    except Invalid as error:
        raise Damaged(error.problem) from None
    except OSError as error:
        if error.errno not in GONE | UNREADABLE:
            raise
        kind = Damaged if error.errno in GONE else Unreadable
        raise kind(f"{os.fsdecode(error.filename or '')!r}: {error.strerror}") from None


def read_header(folder: Path, chunk: Chunk) -> tuple[bytes, list[Block]]:
    with as_damage():
        header = patiently(partial(read_exactly, headers_of(folder), chunk.header_offset, chunk.header_bytes))
        return header, chunk.blocks(header)


def read_block(place: Place, block: Block) -> bytes:
    with as_damage():
        data = patiently(partial(place.read, *block[:3]))
    if blake3(data).digest() != block.digest:
        raise Damaged("it does not match its hash")
    return data


def check_blocks(folder: Path, place: Place, chunk: Chunk, which: slice | int) -> tuple[int, Damaged | None]:
    """Hashes a slice of the chunk's blocks, or those of one part. Returns the chunk's number, and what is wrong."""
    try:
        _, blocks = read_header(folder, chunk)
        for block in blocks[which] if isinstance(which, slice) else (each for each in blocks if each.part == which):
            read_block(place, block)
    except Damaged as damage:
        return chunk.number, damage
    return chunk.number, None


class ChunkSource(NamedTuple):
    """Takes each block from the first place that has it right, so a landing may move it at any moment."""

    folder: Path
    chunk: Chunk
    staging: Staging | None
    trees: Callable[[], Sequence[Place]]

    @property
    def size_bytes(self) -> int:
        return self.chunk.size_bytes

    def read(self, offset: int = 0) -> Iterator[bytes]:
        header, blocks = read_header(self.folder, self.chunk)
        if offset < len(header):
            yield header[offset:]
        offset -= len(header)
        places: list[Place] = [self.staging] if self.staging else []
        for block in blocks:
            if offset < block.size_bytes:
                yield self._read(block, places)[max(0, offset) :]
            offset -= block.size_bytes

    def _read(self, block: Block, places: list[Place]) -> bytes:
        """`places` is left with the one that had it."""
        damage = None
        for place in self._candidates(places[:]):
            try:
                data = read_block(place, block)
            except Damaged as error:
                damage = damage if isinstance(damage, Unreadable) else error
            else:
                places[:] = [place]
                return data
        raise damage or Damaged("it is not held")

    def _candidates(self, likely: list[Place]) -> Iterator[Place]:
        yield from likely
        with as_damage():
            trees = patiently(self.trees)
        yield from trees


class ChunkSink:
    def __init__(self, staging: Staging, chunk: Chunk, shared_layout: Layout | None = None) -> None:
        """Give the dataset's layout if the store is shared. Another mover may then land it at any moment."""
        self._staging, self._chunk, self._folder = staging, chunk, staging.folder.parent
        self._shared_layout = shared_layout
        self._has_failed = False
        self._blocks: list[Block] | None = None
        """Those still to come, the next one last. None until the header is known."""
        self._buffer, self._filled_bytes = bytearray(), 0
        self._files: dict[tuple[Path, int], int] = {}
        """Each stays open until it is synced: only a descriptor that wrote is sure to hear of a failure."""
        self._new_entries = {staging.folder}

    def write(self, data: bytes | memoryview) -> None:
        view = memoryview(data)
        with self._writing():
            while view:
                wanted_bytes = self._wanted_bytes()
                taken, view = view[: wanted_bytes - self._filled_bytes], view[wanted_bytes - self._filled_bytes :]
                if len(taken) < wanted_bytes:
                    if len(self._buffer) < wanted_bytes:
                        self._buffer = bytearray(wanted_bytes)
                    buffer = memoryview(self._buffer)
                    buffer[self._filled_bytes : self._filled_bytes + len(taken)] = taken
                    self._filled_bytes += len(taken)
                    if self._filled_bytes < wanted_bytes:
                        return
                    taken, self._filled_bytes = buffer[:wanted_bytes], 0
                self._take(taken)
            if self._blocks == []:  # it may wait a long time for its sync, among many
                self._buffer = bytearray()

    def commit(self) -> None:
        with self._writing():
            if self._blocks != []:
                raise Damaged("it is cut short")
            self._sync_files()
            for folder in self._new_entries:
                sync_path(folder)

    def close(self) -> None:
        files, self._files = self._files, {}
        for file in files.values():
            with suppress(OSError):  # the descriptor is gone all the same, and only a sync says what is durable
                os.close(file)

    def _wanted_bytes(self) -> int:
        if self._blocks is None:
            return self._chunk.header_bytes
        if not self._blocks:
            raise Damaged("it is too long")
        return self._blocks[-1].size_bytes

    def _take(self, data: memoryview) -> None:
        if self._blocks is None:
            with as_damage():
                self._blocks = self._chunk.blocks(bytes(data))[::-1]
            write_all(self._open(headers_of(self._folder)), data, self._chunk.header_offset)
        else:
            if blake3(data).digest() != (block := self._blocks.pop()).digest:
                raise Damaged("it does not match its hash")
            rest = data
            for path, start, length in self._staging.ranges(*block[:3]):
                file = self._open(path, os.O_DSYNC if self._shares_a_page(block) else 0)
                with self._unless_landed(file, block.part):
                    write_all(file, rest[:length], start)
                rest = rest[length:]
                if length >= WRITE_BACK_BYTES:  # pages that are dirty are written, and stay
                    os.posix_fadvise(file, start, length, os.POSIX_FADV_DONTNEED)

    @contextmanager
    def _unless_landed(self, file: int, part: int) -> Iterator[None]:
        """Around a write. A landing links large files into the replica, where even the same bytes change the mtime."""
        if self._shared_layout is None or part < FIRST_LARGE:
            yield
            return
        self._staging.folder.stat()
        yield
        if not look_up(self._staging.folder) or os.fstat(file).st_nlink > 1:
            with suppress(Invalid), listing_of(self._folder).open("rb") as listing:
                entries = (each for each in read_listing(listing.read, self._shared_layout) if each.kind == Kind.LARGE)
                for entry in itertools.islice(entries, part - FIRST_LARGE, part - FIRST_LARGE + 1):
                    os.fchmod(file, entry.mode)
                    os.utime(file, ns=(entry.mtime_ns, entry.mtime_ns))

    def _shares_a_page(self, block: Block) -> bool:
        """With another machine's chunk. Linux's NFS client may write back all of a cached page, except with O_DSYNC."""
        is_at_an_end = block.offset % BLOCK_BYTES or not self._blocks
        return self._shared_layout is not None and block.part >= FIRST_LARGE and bool(is_at_an_end)

    def _open(self, path: Path, flags: int = 0) -> int:
        if (path, flags) not in self._files:
            if len(self._files) >= MAX_OPEN_FILES:
                self._sync_files()
            if path.parent not in (self._folder, *self._new_entries):
                make_folder(path.parent)
            if path.parent != self._folder or not look_up(path):
                self._new_entries.add(path.parent)
            self._files[path, flags] = _open_for_writing(path, flags)
        return self._files[path, flags]

    def _sync_files(self) -> None:
        for file in self._files.values():
            os.fdatasync(file)
        self.close()

    @contextmanager
    def _writing(self) -> Iterator[None]:
        """After any failure it takes nothing more, since a second sync would succeed and lie."""
        if self._has_failed:
            raise Overtaken("an earlier write or sync has failed")
        try:
            yield
        except (OSError, Damaged) as error:
            self._has_failed = True
            for file in self._files.values() if isinstance(error, OSError) else ():
                evict(file)
            self.close()
            if isinstance(error, OSError) and error.errno in (errno.ENOENT, errno.ESTALE):
                raise Overtaken("the dataset has landed, or has been removed") from None
            raise


def _open_for_writing(path: Path, flags: int) -> int:
    """Whatever has taken the file's place is deleted, since only the store has any business in that folder."""
    flags |= os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW | os.O_NONBLOCK
    try:
        return os.open(path, flags, 0o600)
    except FileExistsError:  # on a shared file system, another mover has created it at the same moment
        pass
    except PermissionError:
        path.chmod(0o600)  # a landing that was cut short has made it read-only
    except OSError as error:
        if error.errno not in (errno.ELOOP, errno.EISDIR, errno.ENXIO):
            raise
        delete_tree(path)
    return os.open(path, flags, 0o600)
