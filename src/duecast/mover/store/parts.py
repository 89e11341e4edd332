"""The chunks that a site has fetched: one sparse file for each segment, one for the pack, one for the listing."""

import itertools
import os
from pathlib import Path

from duecast.mover.manifest import Manifest, slices
from duecast.mover.store.files import opened, read_exactly, sync_path, write_all


class Parts:
    def __init__(self, folder: Path, manifest: Manifest) -> None:
        self._folder, self._segments = folder, len(manifest.segments)
        self.starts = [0, *itertools.accumulate(manifest.parts)]
        self.listing = self.path(self._segments + 1)
        self._unsynced: set[int] = set()
        self._named: set[int] = set()  # parts whose entry in the folder is known to be durable

    def path(self, part: int) -> Path:
        return self._folder / (
            f"segment-{part}" if part < self._segments else ("pack", "listing")[part - self._segments]
        )

    def paths(self) -> list[Path]:
        return [self.path(part) for part in range(self._segments + 2)]

    def read(self, offset: int, size_bytes: int) -> bytes:
        ranges = slices(self.starts, offset, size_bytes)
        return b"".join(read_exactly(self.path(part), start, length) for part, start, length in ranges)

    def write(self, offset: int, data: bytes | memoryview) -> None:
        view = memoryview(data)
        for part, start, length in slices(self.starts, offset, len(data)):
            self._unsynced.add(part)
            path = self.path(part)
            if part not in self._named and path.exists():
                path.chmod(0o600)  # a landing that was cut short may have made it read-only
            with opened(path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW) as file:
                write_all(file, view[:length], start)
            view = view[length:]

    def sync(self) -> None:
        parts, self._unsynced = self._unsynced, set()
        for part in parts:
            with opened(self.path(part), os.O_RDONLY) as file:
                os.fdatasync(file)
        if not parts <= self._named:
            sync_path(self._folder)
            self._named |= parts

    def forget_names(self) -> None:
        """Call when the files may have been changed by other means."""
        self._named = set()

    def delete_all_but_listing(self) -> None:
        self._unsynced &= {self._segments + 1}
        self.forget_names()
        for path in self.paths()[:-1]:
            path.unlink(missing_ok=True)
