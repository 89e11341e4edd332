"""The manifest: how a dataset's stream is laid out, and the hash of each chunk. Its own hash is the dataset's id.

    stream = segment, segment, ..., pack, listing

A segment is one large file, the pack is all the other files end to end, and the listing describes the tree. Names
travel in the stream, where the planner counts them, so a manifest stays under 3 MB whatever the dataset.
"""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from typing import Annotated, Literal

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct

from duecast.model.chunks import MAX_CHUNKS
from duecast.model.dataset import MAX_SEGMENTS, Dataset, Name, Size
from duecast.model.errors import Invalid

HASH_BYTES = 32
MAX_MANIFEST_BYTES = MAX_CHUNKS * HASH_BYTES + MAX_SEGMENTS * 9 + 1024


class Manifest(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    version: Literal[1]
    name: Name
    chunk_bytes: Size
    files: Annotated[int, Meta(ge=1, le=2**40)]
    segments: Annotated[tuple[Size, ...], Meta(max_length=MAX_SEGMENTS)]
    pack_bytes: Annotated[int, Meta(ge=0, le=2**56)]
    listing_bytes: Size
    hashes: bytes

    def __post_init__(self) -> None:
        chunks = -(-self.size_bytes // self.chunk_bytes)
        if self.size_bytes > 2**56 or chunks > MAX_CHUNKS or len(self.hashes) != chunks * HASH_BYTES:
            raise ValueError("its sizes do not agree with its hashes")

    @property
    def parts(self) -> tuple[int, ...]:
        """The sizes of the segments, the pack and the listing."""
        return (*self.segments, self.pack_bytes, self.listing_bytes)

    @property
    def size_bytes(self) -> int:
        return sum(self.parts)

    def hash_of(self, chunk: int) -> bytes:
        return self.hashes[chunk * HASH_BYTES : (chunk + 1) * HASH_BYTES]

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)

    def dataset(self) -> Dataset:
        dataset_id = blake3(self.encode()).hexdigest()
        return Dataset(dataset_id, self.name, self.size_bytes, self.chunk_bytes, self.files, self.pack_bytes)


def decode_manifest(data: bytes, dataset_id: str) -> Manifest:
    try:
        manifest = msgspec.msgpack.decode(data, type=Manifest)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Invalid("manifest", str(error)) from None
    if manifest.name.endswith("\n"):  # the `$` of the name's pattern lets one through
        raise Invalid("manifest", "its name is not a plain name")
    if manifest.dataset().id != dataset_id:
        raise Invalid("manifest", "its hash is not the dataset's id")
    return manifest


def slices(starts: Sequence[int], offset: int, size_bytes: int) -> Iterator[tuple[int, int, int]]:
    """Maps a range onto files that lie end to end, as (file, offset in it, size). `starts` ends with their total."""
    end = offset + size_bytes
    while offset < end:
        index = bisect_right(starts, offset) - 1
        stop = min(end, starts[index + 1])
        yield index, offset - starts[index], stop - offset
        offset = stop
