"""One dataset in a store that several movers share. Its folder has three things more than in `held`:

    arrived/<chunk>.<who>   a hint: some mover has put that chunk in the parts. If it goes, the lead salvages the chunk.
    arrived/<chunk>         a mark: the same empty file, once the chunk has been synced
    fingerprint             of the tree as it landed, for the next lead

A chunk is held if `held` or `arrived` says so. Only the lead writes `held`, and it folds the marks into it.

A mover may freeze in the middle of a write and go on at any later time, and no file system can stop it. So a chunk
waits in the mover's own spool until it is verified. What reaches the parts is right, whoever writes it and whenever.
"""

import itertools
import os
import threading
import uuid
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from duecast.model.chunks import Chunks, members
from duecast.model.errors import Invalid
from duecast.mover.listing import Kind
from duecast.mover.manifest import Manifest, slices
from duecast.mover.store.copy import DiskCopy
from duecast.mover.store.disk import ARRIVED
from duecast.mover.store.files import FOLDER, evict, opened, sync_path
from duecast.mover.store.held import Held, Premises
from duecast.mover.store.interface import Damaged, Overtaken
from duecast.mover.store.parts import open_part
from duecast.mover.store.spool import Spool, Spooled
from duecast.mover.store.tree import walk_listing

MOST_UNSYNCED = 16
"""Parts that are kept open. A chunk may lie in thousands."""


@contextmanager
def _unless_gone() -> Iterator[None]:
    try:
        yield
    except FileNotFoundError:
        raise Overtaken("the dataset has landed, or has been removed") from None


class SharedCopy(DiskCopy):
    """What the lead and the followers do alike."""

    def __init__(self, store: Premises, manifest: Manifest, spool: "Spool[tuple[SharedCopy, int]]") -> None:
        super().__init__(store, manifest)
        self._spool, self._arrived = spool, self.folder / ARRIVED
        self._suffix = f".{uuid.uuid4().hex}"
        self._placing = threading.RLock()  # one thread may place while another confirms
        self._placed: Chunks = 0
        self._unsynced: dict[int, int] = {}  # the open file of each part that they are in

    def needs(self, chunk: int) -> bool:
        return not self._retired and not self.stored.held >> chunk & 1

    def look(self) -> None:
        """Takes in what the others have done."""
        raise NotImplementedError

    def write(self, chunk: int, offset: int, data: bytes | memoryview) -> None:
        if not self.needs(chunk):
            raise Overtaken("the chunk is held already")
        self._spool.write((self, chunk), self.dataset.bytes_in(1 << chunk), offset, data)

    def place(self, chunks: Chunks) -> None:
        """The folder of marks is opened first, and is replaced when the parts are deleted. No hint outlives them."""
        with self._placing, ExitStack() as taken, _unless_gone():
            whole = {chunk: taken.enter_context(self._spool.take((self, chunk))) for chunk in members(chunks)}
            self.check_in_use()
            with opened(self._arrived, FOLDER) as marks:
                for chunk, spooled in whole.items():
                    if spooled and self.needs(chunk):
                        self._copy_out(chunk, spooled)
                        os.close(os.open(f"{chunk}{self._suffix}", os.O_WRONLY | os.O_CREAT, 0o600, dir_fd=marks))
                        self._placed |= 1 << chunk

    def confirm(self, chunks: Chunks) -> None:
        with self._placing:
            placed, self._placed = chunks & self._placed, self._placed & ~chunks
            files = self._take_parts()  # at once, or the other thread might sync them, and alone hear of a failure
        self._sync_parts(files)
        if placed:
            with _unless_gone():
                self._mark([f"{chunk}{self._suffix}" for chunk in members(placed)])

    def _take_parts(self) -> list[int]:
        files, self._unsynced = self._unsynced, {}
        return list(files.values())

    def _sync_parts(self, files: list[int]) -> None:
        """Through the descriptors that wrote, since only those are sure to hear of a failure."""
        try:
            for file in files:
                os.fdatasync(file)
        except OSError:
            with self._placing:
                self._placed = 0
            for file in files:
                evict(file)
            raise
        finally:
            for file in files:
                os.close(file)

    def _mark(self, hints: list[str]) -> None:
        """Their parts must have been synced. A hint that is gone was salvaged, or its parts were deleted."""
        sync_path(self.folder)
        for hint in hints:
            with suppress(FileNotFoundError):
                (self._arrived / hint).rename(self._arrived / hint.partition(".")[0])
        sync_path(self._arrived)
        self.look()

    def _read_marks(self) -> tuple[Chunks, dict[str, int]]:
        """Also the chunk of each hint."""
        names = ((path.name, path.name.partition(".")[0]) for path in self._arrived.iterdir())
        found = {name: int(chunk) for name, chunk in names if chunk.isdecimal() and int(chunk) < self.dataset.chunks}
        hints = {name: chunk for name, chunk in found.items() if "." in name}
        return sum({1 << chunk for name, chunk in found.items() if name not in hints}), hints

    def _ranges(self, chunk: int) -> Iterable[tuple[int, int, int]]:
        return slices(self._parts.starts, chunk * self.dataset.chunk_bytes, self.dataset.bytes_in(1 << chunk))

    def _copy_out(self, chunk: int, spooled: Spooled) -> None:
        done_bytes = 0
        for part, start, size_bytes in self._ranges(chunk):
            path = self._parts.path(part)
            if part in self._unsynced and _has_landed(self._unsynced[part], path):
                self._sync_parts(self._take_parts())  # what is open may no longer be the part
            if part not in self._unsynced:
                if len(self._unsynced) >= MOST_UNSYNCED:
                    self._sync_parts(self._take_parts())
                self._unsynced[part] = open_part(path)
            spooled.copy_out(done_bytes, size_bytes, file := self._unsynced[part], start)
            if part < len(self.manifest.segments) and _has_landed(file, path):
                self._restore(file, part)
            done_bytes += size_bytes

    def _restore(self, file: int, segment: int) -> None:
        """The write came late, and went into the replica. It has changed no byte there, but it has changed the time."""
        with suppress(FileNotFoundError, Invalid):
            entries = (entry for _, entry in walk_listing(self._parts.listing, self.manifest, ()))
            for entry in itertools.islice((e for e in entries if e.kind == Kind.SEGMENT), segment, segment + 1):
                os.fchmod(file, entry.mode)
                os.utime(file, ns=(entry.mtime_ns, entry.mtime_ns))


def _has_landed(file: int, path: Path) -> bool:
    """A landing links a segment into the tree, and later deletes it from the parts."""
    own = os.fstat(file)
    try:
        return own.st_nlink > 1 or not os.path.samestat(own, path.stat())
    except FileNotFoundError:
        return True


class FollowerCopy(SharedCopy):
    """Only for reading and writing chunks."""

    def look(self) -> None:
        """Raises FileNotFoundError if it has been removed. Reads in the opposite order to the lead's writes."""
        with self._lock:
            marks = 0
            with suppress(FileNotFoundError):
                marks, _ = self._read_marks()
            in_parts, in_tree = self._read_held()
            self._home.load()
            in_tree = in_tree if self._home.tree else 0
            self._held = Held(in_parts | marks & ~in_tree, in_tree)

    def _read_block(self, chunk: int, offset: int, size_bytes: int) -> bytes:
        try:
            return super()._read_block(chunk, offset, size_bytes)
        except (FileNotFoundError, Damaged):  # it may have landed since the last look
            self.look()
            return super()._read_block(chunk, offset, size_bytes)
