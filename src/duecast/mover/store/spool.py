"""Where a mover that shares its store keeps chunks until they are verified. One thread fills it, another empties it.

Chunks stay in the buffers that they came in, as far as memory allows. Others go to unnamed files in TMPDIR, at the cost
of one more copy. Those are never synced and are used over and over, so they mostly live in the page cache.
"""

import itertools
import os
import threading
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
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


@dataclass(slots=True, eq=False)
class Spooled:
    whole_bytes: int
    file: IO[bytes] | None
    pieces: list[memoryview] = field(default_factory=list)
    size_bytes: int = 0

    def copy_out(self, offset: int, size_bytes: int, target: int, target_offset: int) -> None:
        if self.file:
            os.lseek(target, target_offset, os.SEEK_SET)
            end = offset + size_bytes
            while offset < end:
                offset += os.sendfile(target, self.file.fileno(), offset, end - offset)
            return
        for piece, start, length in slices([0, *itertools.accumulate(map(len, self.pieces))], offset, size_bytes):
            write_all(target, self.pieces[piece][start : start + length], target_offset)
            target_offset += length


class Spool(Generic[_K]):
    def __init__(self, is_needed: Callable[[_K], bool]) -> None:
        self._is_needed = is_needed
        self._entries: dict[_K, Spooled] = {}
        self._spare: list[IO[bytes]] = []
        self._memory_bytes = 0
        self._lock = threading.Lock()

    def write(self, key: _K, whole_bytes: int, offset: int, data: bytes | memoryview) -> None:
        """The data must not change afterwards."""
        with self._lock:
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

    @contextmanager
    def take(self, key: _K) -> Iterator[Spooled | None]:
        """None unless it is whole. Nothing that arrives meanwhile can touch it."""
        with self._lock:
            entry = self._entries.get(key)
            entry = self._entries.pop(key) if entry and entry.size_bytes == entry.whole_bytes else None
        try:
            yield entry
        finally:
            if entry:
                with self._lock:
                    self._release(entry)

    def close(self) -> None:
        for file in [entry.file for entry in self._entries.values() if entry.file] + self._spare:
            file.close()

    def _release(self, entry: Spooled) -> None:
        if not entry.file:
            self._memory_bytes -= entry.whole_bytes
            entry.pieces.clear()
        elif len(self._spare) < MOST_SPARE:
            self._spare.append(entry.file)
        else:
            entry.file.close()

    def _begin(self, key: _K, whole_bytes: int) -> None:
        for old in [old for old in self._entries if old == key or not self._is_needed(old)]:
            self._release(self._entries.pop(old))
        if len(self._entries) >= MOST_OPEN:
            self._release(self._entries.pop(next(iter(self._entries))))
        file = None
        if whole_bytes + self._memory_bytes > MEMORY_BYTES:
            file = self._spare.pop() if self._spare else TemporaryFile(buffering=0)  # noqa: SIM115 (`close` owns it)
        else:
            self._memory_bytes += whole_bytes
        self._entries[key] = Spooled(whole_bytes, file)
