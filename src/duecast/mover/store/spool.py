"""Where a mover that shares its store keeps chunks until they are verified: unnamed files in its own TMPDIR.

They are never synced and are used over and over, so they mostly live in the page cache. Only for the writer's thread.
"""

import os
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from tempfile import TemporaryFile
from typing import IO, Generic, TypeVar

from duecast.mover.store.files import write_all
from duecast.mover.store.interface import Overtaken

_K = TypeVar("_K", bound=Hashable)

MOST_OPEN = 256
MOST_SPARE = 4


@dataclass(slots=True)
class _Entry:
    file: IO[bytes]
    size_bytes: int = 0


class Spool(Generic[_K]):
    def __init__(self, is_needed: Callable[[_K], bool]) -> None:
        self._is_needed = is_needed
        self._entries: dict[_K, _Entry] = {}
        self._spare: list[IO[bytes]] = []

    def write(self, key: _K, offset: int, data: bytes | memoryview) -> int:
        """Returns how much of the chunk is here."""
        if not offset:
            for old in [old for old in self._entries if old == key or not self._is_needed(old)]:
                self.drop(old)
            if len(self._entries) >= MOST_OPEN:
                self.drop(next(iter(self._entries)))
            self._entries[key] = _Entry(self._spare.pop() if self._spare else TemporaryFile(buffering=0))  # noqa: SIM115
        entry = self._entries.get(key)
        if entry is None or entry.size_bytes != offset:
            raise Overtaken("the start of the chunk has been dropped")
        write_all(entry.file.fileno(), data, offset)
        entry.size_bytes += len(data)
        return entry.size_bytes

    def __contains__(self, key: _K) -> bool:
        return key in self._entries

    def copy_out(self, key: _K, offset: int, size_bytes: int, target: int, target_offset: int) -> None:
        os.lseek(target, target_offset, os.SEEK_SET)
        end = offset + size_bytes
        while offset < end:
            offset += os.sendfile(target, self._entries[key].file.fileno(), offset, end - offset)

    def drop(self, key: _K) -> None:
        if entry := self._entries.pop(key, None):
            if len(self._spare) < MOST_SPARE:
                self._spare.append(entry.file)
            else:
                entry.file.close()

    def close(self) -> None:
        for file in [entry.file for entry in self._entries.values()] + self._spare:
            file.close()
