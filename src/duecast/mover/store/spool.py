"""Where a mover that shares its store keeps chunks until they are verified. Only for the writer's thread.

Chunks stay in the buffers that they came in, as far as memory allows. Others go to unnamed files in TMPDIR, at the cost
of one more copy. Those are never synced and are used over and over, so they mostly live in the page cache.
"""

import itertools
import os
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from tempfile import TemporaryFile
from typing import IO, Generic, TypeVar

from duecast.mover.manifest import slices
from duecast.mover.store.files import write_all
from duecast.mover.store.interface import Overtaken

_K = TypeVar("_K", bound=Hashable)

MOST_OPEN = 256
MOST_SPARE = 4
MEMORY_BYTES = 128 << 20


@dataclass(slots=True)
class _Entry:
    whole_bytes: int
    file: IO[bytes] | None
    pieces: list[memoryview] = field(default_factory=list)
    size_bytes: int = 0


class Spool(Generic[_K]):
    def __init__(self, is_needed: Callable[[_K], bool]) -> None:
        self._is_needed = is_needed
        self._entries: dict[_K, _Entry] = {}
        self._spare: list[IO[bytes]] = []

    def write(self, key: _K, whole_bytes: int, offset: int, data: bytes | memoryview) -> bool:
        """Returns whether the chunk is now whole. The data must not change afterwards."""
        if not offset:
            self._begin(key, whole_bytes)
        entry = self._entries.get(key)
        if entry is None or entry.size_bytes != offset:
            raise Overtaken("the start of the chunk has been dropped")
        if entry.file:
            write_all(entry.file.fileno(), data, offset)
        else:
            entry.pieces.append(memoryview(data))
        entry.size_bytes += len(data)
        return entry.size_bytes == whole_bytes

    def __contains__(self, key: _K) -> bool:
        return key in self._entries

    def copy_out(self, key: _K, offset: int, size_bytes: int, target: int, target_offset: int) -> None:
        entry, end = self._entries[key], offset + size_bytes
        if entry.file:
            os.lseek(target, target_offset, os.SEEK_SET)
            while offset < end:
                offset += os.sendfile(target, entry.file.fileno(), offset, end - offset)
            return
        for piece, start, length in slices([0, *itertools.accumulate(map(len, entry.pieces))], offset, size_bytes):
            write_all(target, entry.pieces[piece][start : start + length], target_offset)
            target_offset += length

    def drop(self, key: _K) -> None:
        if (entry := self._entries.pop(key, None)) and entry.file:
            if len(self._spare) < MOST_SPARE:
                self._spare.append(entry.file)
            else:
                entry.file.close()

    def close(self) -> None:
        for file in [entry.file for entry in self._entries.values() if entry.file] + self._spare:
            file.close()

    def _begin(self, key: _K, whole_bytes: int) -> None:
        for old in [old for old in self._entries if old == key or not self._is_needed(old)]:
            self.drop(old)
        if len(self._entries) >= MOST_OPEN:
            self.drop(next(iter(self._entries)))
        file = None
        if whole_bytes + sum(entry.whole_bytes for entry in self._entries.values() if not entry.file) > MEMORY_BYTES:
            file = self._spare.pop() if self._spare else TemporaryFile(buffering=0)  # noqa: SIM115 (`close` owns it)
        self._entries[key] = _Entry(whole_bytes, file)
