"""Checks stored chunks against their hashes as they are read, wherever they are read from."""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Protocol, TypeAlias

from blake3 import blake3

from duecast.dataset.manifest import Manifest
from duecast.model.chunks import Chunks, members
from duecast.model.dataset import Dataset
from duecast.mover.storage.files import GONE, UNREADABLE, patiently
from duecast.mover.storage.interface import BLOCK_BYTES, Damaged, Unreadable

Read: TypeAlias = Callable[[int, int], bytes]
"""So many bytes of the stream, from an offset."""


class Owner(Protocol):
    dataset: Dataset
    manifest: Manifest

    def check_in_use(self) -> None: ...

    def note_unreadable(self, chunk: int) -> None: ...


@contextmanager
def as_damage() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in GONE | UNREADABLE:
            raise
        kind = Damaged if error.errno in GONE else Unreadable
        raise kind(f"{os.fsdecode(error.filename or '')!r}: {error.strerror}") from None


def checked_blocks(chunk: int, owner: Owner, read: Read, block_bytes: int = BLOCK_BYTES) -> Iterator[bytes]:
    """Raises Damaged in place of the last block, so nobody ever gets the whole of a bad chunk."""
    start, hasher = chunk * owner.dataset.chunk_bytes, blake3()
    end = start + owner.dataset.bytes_in(1 << chunk)
    for offset in range(start, end, block_bytes):
        owner.check_in_use()
        try:
            with as_damage():
                block = patiently(partial(read, offset, min(block_bytes, end - offset)))
        except Unreadable:
            owner.note_unreadable(chunk)
            raise
        hasher.update(block)
        if offset + len(block) == end and hasher.digest() != owner.manifest.hash_of(chunk):
            raise Damaged("it does not match its hash")
        yield block


def damaged_among(
    chunks: Chunks, owner: Owner, read: Read, enough: Callable[[], bool] = lambda: False, block_bytes: int = BLOCK_BYTES
) -> Chunks:
    damaged = 0
    for chunk in members(chunks):
        if enough():
            break
        try:
            for _ in checked_blocks(chunk, owner, read, block_bytes):
                pass
        except Damaged:
            damaged |= 1 << chunk
    return damaged
