"""The manifest: a dataset's sizes, and the hash of each chunk's header. Its own hash is the dataset's id.

Names and the hashes of blocks travel in the chunks, where the planner counts them, so a manifest stays under 4 MB
whatever the dataset.
"""

import struct
from bisect import bisect_left, bisect_right
from typing import Literal, NamedTuple

import msgspec
from blake3 import blake3
from msgspec import Struct

from duecast.dataset.blocks import BLOCK_BYTES, HASH_BYTES, Block, decode_header
from duecast.dataset.listing import Layout
from duecast.model.chunks import MAX_CHUNKS, Chunks, span
from duecast.model.dataset import Dataset, Name, Size
from duecast.model.errors import Invalid

ROW = struct.Struct(f"<{HASH_BYTES}sQQQ")
"""For each chunk: the hash of its header, the size of all headers up to its end, and its first and last part."""
MAX_MANIFEST_BYTES = MAX_CHUNKS * ROW.size + 1024
MAX_HEADER_BYTES = 1 << 30


class Chunk(NamedTuple):
    """All that is needed to check one chunk."""

    number: int
    size_bytes: int
    digest: bytes
    header_offset: int
    """Among all of the dataset's headers, laid end to end."""
    header_bytes: int
    first_part: int
    last_part: int

    def blocks(self, header: bytes) -> list[Block]:
        """Raises Invalid unless this is its header."""
        if blake3(header).digest() != self.digest:
            raise Invalid("chunk", "its header does not match its hash")
        blocks = decode_header(header)
        if self.header_bytes + sum(block.size_bytes for block in blocks) != self.size_bytes or not all(
            self.first_part <= part <= self.last_part and offset < 2**56 and size_bytes <= BLOCK_BYTES
            for part, offset, size_bytes, _ in blocks
        ):
            raise Invalid("chunk", "its blocks do not add up to it")
        return blocks


class Manifest(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    version: Literal[2]
    name: Name
    size_bytes: Size
    chunk_bytes: Size
    layout: Layout
    rows: bytes

    def __post_init__(self) -> None:
        if self.chunks > MAX_CHUNKS or len(self.rows) != self.chunks * ROW.size:
            raise ValueError("its sizes do not agree with its hashes")

    @property
    def chunks(self) -> int:
        return -(-self.size_bytes // self.chunk_bytes)

    @property
    def headers_bytes(self) -> int:
        return self._headers_before(self.chunks)

    def chunk(self, number: int) -> Chunk:
        digest, end, first_part, last_part = ROW.unpack_from(self.rows, number * ROW.size)
        start, size_bytes = self._headers_before(number), self.size_bytes - number * self.chunk_bytes
        return Chunk(number, min(self.chunk_bytes, size_bytes), digest, start, end - start, first_part, last_part)

    def chunks_of_parts(self, parts: range) -> Chunks:
        first = bisect_left(range(self.chunks), parts.start, key=lambda number: self.chunk(number).last_part)
        end = bisect_left(range(self.chunks), parts.stop, key=lambda number: self.chunk(number).first_part)
        return span(first, max(first, end))

    def chunks_of_pack(self, offset: int, size_bytes: int) -> Chunks:
        def content_before(number: int) -> int:
            return number * self.chunk_bytes - self._headers_before(number) - self.layout.listing_bytes

        first = bisect_right(range(self.chunks), offset, key=content_before) - 1
        end = bisect_left(range(self.chunks), offset + size_bytes, key=content_before)
        return span(first, end) if size_bytes else 0

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)

    def dataset(self) -> Dataset:
        dataset_id, layout = blake3(self.encode()).hexdigest(), self.layout
        return Dataset(dataset_id, self.name, self.size_bytes, self.chunk_bytes, layout.files, layout.pack_bytes)

    def _headers_before(self, number: int) -> int:
        return int(ROW.unpack_from(self.rows, (number - 1) * ROW.size)[1]) if number else 0


def decode_manifest(data: bytes, dataset_id: str) -> Manifest:
    try:
        manifest = msgspec.msgpack.decode(data, type=Manifest)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Invalid("manifest", str(error)) from None
    if manifest.name.endswith("\n"):  # the `$` of the name's pattern lets one through
        raise Invalid("manifest", "its name is not a plain name")
    if manifest.dataset().id != dataset_id:
        raise Invalid("manifest", "its hash is not the dataset's id")
    part = 0
    for chunk in map(manifest.chunk, range(manifest.chunks)):
        in_order = part <= chunk.first_part <= chunk.last_part <= manifest.layout.large_files + 1
        if not in_order or not 0 < chunk.header_bytes < min(chunk.size_bytes, MAX_HEADER_BYTES):
            raise Invalid("manifest", f"its chunk {chunk.number} is not possible")
        part = chunk.last_part
    return manifest
