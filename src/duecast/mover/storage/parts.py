"""The chunks that a site has fetched: a sparse file for each segment, each TiB of the pack, and the listing."""

import errno
import itertools
import os
import stat
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from duecast.dataset.manifest import Manifest, slices
from duecast.model.chunks import Chunks, runs, span
from duecast.mover.state_machine.suspects import Suspects
from duecast.mover.state_machine.unsynced import UnsyncedChunks
from duecast.mover.storage.files import FILE, delete_tree, evict, look_up, opened, read_exactly, sync_path, write_all
from duecast.mover.storage.interface import Damaged, Overtaken

PACK_FILE_BYTES = 1 << 40
"""A pack can be most of a dataset, and ext4 allows a file no more than 16 TiB."""
MAX_OPEN_PARTS = 16
"""A chunk may lie in thousands of parts. Beyond this many they are synced early, and closed."""


class _Stamp(NamedTuple):
    inode: int
    size_bytes: int
    mtime_ns: int
    ctime_ns: int

    @classmethod
    def of(cls, found: os.stat_result | None) -> "_Stamp | None":
        return cls(found.st_ino, found.st_size, found.st_mtime_ns, found.st_ctime_ns) if found else None


def open_part(path: Path) -> int:
    """For writing. Whatever has taken its place is deleted, since only the store has any business in that folder."""
    flags = os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW | os.O_NONBLOCK
    try:
        return os.open(path, flags, 0o600)
    except PermissionError:
        path.chmod(0o600)  # a landing that was cut short has made it read-only
    except OSError as error:
        if error.errno not in (errno.ELOOP, errno.EISDIR, errno.ENXIO):
            raise
        delete_tree(path)
    return os.open(path, flags, 0o600)


class Parts:
    """Its owner holds a lock around every call but `read`."""

    def __init__(self, folder: Path, manifest: Manifest) -> None:
        self._folder, self._segments, self._chunk_bytes = folder, len(manifest.segments), manifest.chunk_bytes
        full, rest_bytes = divmod(manifest.pack_bytes, PACK_FILE_BYTES)
        sizes = (*manifest.segments, *[PACK_FILE_BYTES] * full, rest_bytes, manifest.listing_bytes)
        self.starts, self._last = [0, *itertools.accumulate(sizes)], len(sizes) - 1
        self.pack_offset = self.starts[self._segments]
        self.listing = self.path(self._last)
        self.unsynced = UnsyncedChunks(manifest.dataset())
        self.suspects = Suspects[_Stamp]()
        self._files: dict[int, int] = {}
        """Each part stays open until it is synced: only a descriptor that wrote is sure to hear of a failure."""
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

    def write(self, chunk: int, offset: int, data: bytes | memoryview) -> None:
        if not self.unsynced.extend(chunk, offset, len(data)):
            raise Overtaken("the start of the chunk was lost when a write or a sync failed")
        ranges, view = list(slices(self.starts, chunk * self._chunk_bytes + offset, len(data))), memoryview(data)
        with self._voiding_on_failure():
            self.look_for_changes(part for part, _, _ in ranges)
            if not offset:
                self.suspects.clear(chunk)
            for part, start, length in ranges:
                file = self._open(part)
                write_all(file, view[:length], start)
                self.suspects.stamps[part], view = _Stamp.of(os.fstat(file)), view[length:]

    def sync(self) -> None:
        with self._voiding_on_failure():
            for file in self._files.values():
                os.fdatasync(file)
            if not self._files.keys() <= self._named:
                sync_path(self._folder)
                self._named.update(self._files)
            self.close()

    def sync_files_of(self, chunks: Chunks) -> None:
        """For chunks that another process wrote. What a failed sync left only in memory is dropped."""
        self.sync()
        for part in self._parts_with(chunks):
            if (found := look_up(self.path(part))) and stat.S_ISREG(found.st_mode):
                with self._voiding_on_failure(), opened(self.path(part), FILE) as file:
                    try:
                        os.fdatasync(file)
                    finally:
                        evict(file)

    def replace_listing(self, listing: Path) -> None:
        listing.replace(self.listing)
        sync_path(self._folder)

    def close(self) -> None:
        files, self._files = self._files, {}
        for file in files.values():
            with suppress(OSError):  # the descriptor is gone all the same, and only a sync says what is durable
                os.close(file)

    def look_for_changes(self, parts: Iterable[int] | None = None) -> None:
        """Suspects the chunks of these parts, or of any, that are not as they were left."""
        for part in range(self._last + 1) if parts is None else parts:
            if self.suspects.look(part, _Stamp.of(look_up(self.path(part))), self._chunks_from(part, 0)):
                self._named.discard(part)
                if part in self._files:  # what is open may no longer be the part
                    self.sync()

    def note_written_by_others(self, chunks: Chunks, held: Chunks) -> None:
        """While several movers write to a part, its stamp says nothing. So it is noted once the part is full."""
        self.suspects.chunks &= ~chunks
        for part in self._parts_with(chunks):
            if not self._chunks_from(part, 0) & ~held:
                self.suspects.stamps[part] = _Stamp.of(look_up(self.path(part)))

    def chunks_not_filled(self) -> Chunks:
        """The chunks of each segment from its first hole on, or from where it ends too soon. It reads no data."""
        chunks = 0
        for part in range(self._segments):
            filled_bytes = 0
            with suppress(OSError), opened(self.path(part), FILE) as file:
                filled_bytes = os.lseek(file, 0, os.SEEK_HOLE)
            chunks |= self._chunks_from(part, filled_bytes)
        return chunks

    def require_unchanged(self, parts: Iterable[int] | None = None) -> None:
        """Raises Damaged if one of these parts, or any, has changed since the last look."""
        for part in range(self._last + 1) if parts is None else parts:
            now, before = _Stamp.of(look_up(self.path(part))), self.suspects.stamps.get(part)
            # The ctime is left out, since it also changes when the tree of an earlier attempt is swept away.
            if (now and now[:-1]) != (before and before[:-1]):
                raise Damaged(f"{str(self.path(part))!r} was changed during the landing")

    @contextmanager
    def changing(self, part: int) -> Iterator[Path]:
        """Lets a landing link a part and set its mode and time, without making it suspect."""
        self.require_unchanged([part])
        yield self.path(part)
        self._named.discard(part)
        if (
            not (stamp := _Stamp.of(look_up(self.path(part))))
            or stamp.size_bytes < self.starts[part + 1] - self.starts[part]
        ):
            raise Damaged(f"{str(self.path(part))!r} is too short")
        self.suspects.stamps[part] = stamp

    def delete_all_but_listing(self) -> None:
        self.close()
        self.unsynced.void()
        self._named, self.suspects = set(), Suspects()
        for path in self.paths()[:-1]:
            delete_tree(path)

    def _parts_with(self, chunks: Chunks) -> set[int]:
        ranges = (
            (first * self._chunk_bytes, min(end * self._chunk_bytes, self.starts[-1])) for first, end in runs(chunks)
        )
        return {part for start, end in ranges for part, _, _ in slices(self.starts, start, end - start)}

    def _chunks_from(self, part: int, offset: int) -> Chunks:
        start, end = self.starts[part] + offset, self.starts[part + 1]
        return span(start // self._chunk_bytes, -(-end // self._chunk_bytes)) if start < end else 0

    def _open(self, part: int) -> int:
        if part not in self._files:
            if len(self._files) >= MAX_OPEN_PARTS:
                self.sync()
            self._files[part] = open_part(self.path(part))
        return self._files[part]

    @contextmanager
    def _voiding_on_failure(self) -> Iterator[None]:
        try:
            yield
        except OSError:
            voided = self.unsynced.void()
            self.suspects.chunks |= voided << 1 | voided >> 1  # a chunk shares a page with each of its neighbours
            for part, file in self._files.items():
                evict(file)
                with suppress(OSError):  # a write that failed halfway has changed the times, but nothing that is held
                    self.suspects.stamps[part] = _Stamp.of(os.fstat(file))
            self.close()
            raise
