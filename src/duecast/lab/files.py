"""Datasets to play with."""

import os
from bisect import bisect_right
from pathlib import Path

from duecast.dataset.blocks import Cutter
from duecast.dataset.listing import Entry, Kind

_BLOCK_BYTES = 1 << 20
_FILE_NAME = "noise.bin"


def write_noise(path: Path, size_bytes: int) -> Path:
    """A file of incompressible bytes."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        for written in range(0, size_bytes, _BLOCK_BYTES):
            file.write(os.urandom(min(_BLOCK_BYTES, size_bytes - written)))
    return path


def dataset_bytes(file_name: str, file_bytes: int, chunk_bytes: int) -> int:
    """The size of a dataset of one file, with its listing and the headers of its chunks."""
    cutter = Cutter()
    cutter.add(Entry(Kind.FOLDER, 0, 0, 0, 0, b""))
    cutter.add(Entry(Kind.PACKED, 1, 0, 0, file_bytes, file_name.encode()))
    return cutter.content_bytes + sum(
        header_bytes for _, header_bytes in cutter.chunks(cutter.chunk_bytes(chunk_bytes))
    )


def write_dataset(folder: Path, stream_bytes: int, chunk_bytes: int) -> None:
    """A folder whose dataset has this size, or as little less as can be. One that was cut short is written again."""
    fitting = bisect_right(
        range(stream_bytes), stream_bytes, key=lambda size: dataset_bytes(_FILE_NAME, size, chunk_bytes)
    )
    path, size_bytes = folder / _FILE_NAME, max(0, fitting - 1)
    if not path.exists() or path.stat().st_size != size_bytes:
        write_noise(path, size_bytes)


def write_tiny_files(folder: Path, files: int, size_bytes: int = 10) -> Path:
    """A tree of so many incompressible files, a thousand to a folder."""
    for number in range(files):
        if not number % 1000:
            (inside := folder / str(number // 1000)).mkdir(parents=True)
        (inside / str(number)).write_bytes(os.urandom(size_bytes))
    return folder
