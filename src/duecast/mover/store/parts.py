"""The chunks that a site has fetched: a sparse file for each segment, each TiB of the pack, and the listing."""

import itertools
import os
from pathlib import Path

from duecast.mover.manifest import Manifest, slices
from duecast.mover.store.files import opened, read_exactly, sync_path, write_all

PACK_FILE_BYTES = 1 << 40
"""A pack can be most of a dataset, and ext4 allows a file no more than 16 TiB."""


class Parts:
    def __init__(self, folder: Path, manifest: Manifest) -> None:
        self._folder, self._segments = folder, len(manifest.segments)
        full, rest_bytes = divmod(manifest.pack_bytes, PACK_FILE_BYTES)
        sizes = (*manifest.segments, *[PACK_FILE_BYTES] * full, rest_bytes, manifest.listing_bytes)
        self.starts, self._last = [0, *itertools.accumulate(sizes)], len(sizes) - 1
        self.pack_offset = self.starts[self._segments]
        self.listing = self.path(self._last)
        self._unsynced: set[int] = set()
        self._named: set[int] = set()  # parts whose entry in the folder is known to be durable

    def path(self, part: int) -> Path:
        if part < self._segments:
            return self._folder / f"segment-{part}"
        return self._folder / {self._segments: "pack", self._last: "listing"}.get(part, f"pack-{part - self._segments}")

    def paths(self) -> list[Path]:
        return [self.path(part) for part in range(self._last + 1)]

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
        self._unsynced &= {self._last}
        self.forget_names()
        for path in self.paths()[:-1]:
            path.unlink(missing_ok=True)
