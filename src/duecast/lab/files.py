"""Datasets to play with."""

import os
from pathlib import Path

from duecast.dataset.listing import overhead_bytes

_BLOCK_BYTES = 1 << 20
_FILE_NAME = "noise.bin"


def write_noise(path: Path, size_bytes: int) -> Path:
    """A file of incompressible bytes."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        for written in range(0, size_bytes, _BLOCK_BYTES):
            file.write(os.urandom(min(_BLOCK_BYTES, size_bytes - written)))
    return path


def write_dataset(folder: Path, stream_bytes: int) -> None:
    """A folder whose dataset has this size, the list of files included. One that was cut short is written again."""
    path, size_bytes = folder / _FILE_NAME, max(0, stream_bytes - overhead_bytes(_FILE_NAME))
    if not path.exists() or path.stat().st_size != size_bytes:
        write_noise(path, size_bytes)


def write_tiny_files(folder: Path, files: int, size_bytes: int = 10) -> Path:
    """A tree of so many incompressible files, a thousand to a folder."""
    for number in range(files):
        if not number % 1000:
            (inside := folder / str(number // 1000)).mkdir(parents=True)
        (inside / str(number)).write_bytes(os.urandom(size_bytes))
    return folder
