"""What a controller knows of a dataset. Hashes and file names stay with the movers."""

from typing import Annotated

from msgspec import Meta, Struct

from duecast.model.chunks import MAX_CHUNKS, Chunks, span

NAME_PATTERN = r"[A-Za-z0-9][A-Za-z0-9_.-]{0,62}"

DatasetId = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}$", max_length=64, description="The hash of the manifest.")]
Name = Annotated[str, Meta(pattern=f"^{NAME_PATTERN}$")]
Size = Annotated[int, Meta(ge=1, le=2**56)]

LARGE_FILE_BYTES = 1 << 18
"""A file of this size or more is written once, in place. Smaller ones are packed, and written again on landing."""


class Dataset(Struct, frozen=True, gc=False):
    """A stream of bytes that holds a directory tree, cut into chunks. The last chunk may be short."""

    id: DatasetId
    name: Name
    size_bytes: Size
    """All that crosses a link, the list of files included."""
    chunk_bytes: Size
    files: Annotated[int, Meta(ge=0, le=2**40)] = 1
    """Files, folders and symbolic links that a destination must create."""
    packed_bytes: Annotated[int, Meta(ge=0, le=2**56)] = 0
    """The part that a destination writes a second time when it lands the dataset."""

    def __post_init__(self) -> None:
        if self.chunks > MAX_CHUNKS:
            raise ValueError(f"a dataset has at most {MAX_CHUNKS} chunks")

    @property
    def chunks(self) -> int:
        return -(-self.size_bytes // self.chunk_bytes)

    @property
    def whole(self) -> Chunks:
        return span(0, self.chunks)

    @property
    def folder(self) -> str:
        """What a replica is called at a destination."""
        return f"{self.name}@{self.id[:12]}"

    def bytes_in(self, chunks: Chunks) -> int:
        beyond_the_end = chunks.bit_length() * self.chunk_bytes - self.size_bytes
        return chunks.bit_count() * self.chunk_bytes - (beyond_the_end if beyond_the_end > 0 else 0)


def chunk_bytes_for(size_bytes: int, preferred_bytes: int) -> int:
    """The chunk size of a new dataset."""
    return min(size_bytes, max(preferred_bytes, -(-size_bytes // MAX_CHUNKS)))


def described(id_: str, name: str, size_bytes: int, files: int, preferred_chunk_bytes: int) -> Dataset:
    """A dataset of which only the size and the number of files are known. The files are taken to be equally large."""
    packed_bytes = 0 if files == 1 or size_bytes // files >= LARGE_FILE_BYTES else size_bytes
    return Dataset(id_, name, size_bytes, chunk_bytes_for(size_bytes, preferred_chunk_bytes), files, packed_bytes)
