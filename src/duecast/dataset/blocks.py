"""Blocks: the pieces of a dataset that have hashes of their own, and how they are laid into chunks.

A dataset's content is its *parts*: the listing, the pack (all small files end to end), and each large file. A block
lies in one part and in one chunk. A chunk is a *header*, which names its blocks with their hashes, and then those
blocks. So a chunk can be checked and stored block by block, by a site that has nothing else of the dataset.

Where blocks and chunks begin follows from the listing alone, so a dataset's size is known before any hashing.
"""

import itertools
import struct
import zlib
from array import array
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from duecast.dataset.listing import Entry, Kind, Layout
from duecast.model.chunks import MAX_CHUNKS
from duecast.model.dataset import LARGE_FILE_BYTES

LISTING, PACK, FIRST_LARGE = range(3)
"""The numbers of the parts. Large files follow in the order of the listing."""
BLOCK_BYTES = 1 << 22
"""The most that a block has. Each is held in memory until it has matched its hash."""
MAX_BLOCK_FILES = 1024
USUAL_PACKED_BYTES = 1 << 20
MIN_CHUNK_BYTES = 256
HASH_BYTES = 32

_ENTRY = struct.Struct(f"<QQI{HASH_BYTES}s")
ENTRY_BYTES = _ENTRY.size


class Block(NamedTuple):
    part: int
    offset: int
    size_bytes: int
    digest: bytes = b""


def encode_header(blocks: Iterable[Block], header_bytes: int) -> bytes:
    return b"".join(_ENTRY.pack(*block) for block in blocks).ljust(header_bytes, b"\0")


def decode_header(header: bytes) -> list[Block]:
    entries = _ENTRY.iter_unpack(header[: len(header) - len(header) % ENTRY_BYTES])
    return [Block(*entry) for entry in entries if entry[2]]


class Cutter:
    """Is given a listing's entries in order, and then says where the blocks and the chunks begin."""

    def __init__(self) -> None:
        self._files = self._listing_bytes = self._open_bytes = self._open_files = 0
        self._packed, self._large = array("Q"), array("Q")
        """The sizes of the pack's finished blocks, and of the large files."""

    def add(self, entry: Entry) -> bytes:
        """Any file may be given as PACKED. Returns the entry as the listing has it."""
        is_large = entry.size_bytes >= LARGE_FILE_BYTES
        encoded = (entry._replace(kind=Kind.LARGE) if is_large else entry).encode()
        self._files += 1
        self._listing_bytes += len(encoded)
        if is_large:
            self._large.append(entry.size_bytes)
        elif entry.size_bytes:
            self._pack(entry.size_bytes, zlib.crc32(encoded))
        return encoded

    def _pack(self, size_bytes: int, checksum: int) -> None:
        """A file's own entry decides whether a block begins with it, so one added file does not move all later cuts."""
        is_chosen = checksum % USUAL_PACKED_BYTES < max(size_bytes, 4 * USUAL_PACKED_BYTES // MAX_BLOCK_FILES)
        is_full = self._open_files == MAX_BLOCK_FILES or self._open_bytes + size_bytes > BLOCK_BYTES
        if is_full or (is_chosen and (self._open_bytes >= LARGE_FILE_BYTES or self._open_files >= MAX_BLOCK_FILES / 4)):
            self._packed.append(self._open_bytes)
            self._open_bytes = self._open_files = 0
        self._open_bytes += size_bytes
        self._open_files += 1

    @property
    def layout(self) -> Layout:
        return Layout(self._files, len(self._large), self._listing_bytes, sum(self._packed) + self._open_bytes)

    @property
    def content_bytes(self) -> int:
        return self._listing_bytes + self.layout.pack_bytes + sum(self._large)

    def chunk_bytes(self, preferred_bytes: int) -> int:
        """No less than keeps the dataset within MAX_CHUNKS."""
        content_bytes = self.content_bytes
        blocks = content_bytes // BLOCK_BYTES + len(self._packed) + len(self._large) + 2
        least_bytes = -(-(content_bytes + blocks * ENTRY_BYTES) // MAX_CHUNKS) + 2 * ENTRY_BYTES
        return max(preferred_bytes, least_bytes, MIN_CHUNK_BYTES)

    def chunks(self, chunk_bytes: int) -> Iterator[tuple[list[Block], int]]:
        """The blocks of each chunk, with no hashes yet, and the size of its header. A chunk's end cuts a block."""
        blocks, room_bytes = list[Block](), chunk_bytes
        for part, offset, left_bytes, _ in self._blocks():
            end = offset + left_bytes
            while left_bytes:
                if room_bytes <= ENTRY_BYTES:
                    yield blocks, len(blocks) * ENTRY_BYTES + room_bytes
                    blocks, room_bytes = [], chunk_bytes
                blocks.append(block := Block(part, end - left_bytes, min(left_bytes, room_bytes - ENTRY_BYTES)))
                room_bytes -= ENTRY_BYTES + block.size_bytes
                left_bytes -= block.size_bytes
        yield blocks, len(blocks) * ENTRY_BYTES

    def _blocks(self) -> Iterator[Block]:
        yield from _even_blocks(LISTING, self._listing_bytes)
        offset = 0
        for size_bytes in itertools.chain(self._packed, [self._open_bytes]):
            yield Block(PACK, offset, size_bytes)
            offset += size_bytes
        for part, size_bytes in enumerate(self._large, FIRST_LARGE):
            yield from _even_blocks(part, size_bytes)


def _even_blocks(part: int, size_bytes: int) -> Iterator[Block]:
    return (Block(part, at, min(BLOCK_BYTES, size_bytes - at)) for at in range(0, size_bytes, BLOCK_BYTES))
