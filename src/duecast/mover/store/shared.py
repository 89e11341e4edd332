"""One dataset in a store that several movers share. Its folder has one thing more than in `copy`:

    arrived/<chunk>    an empty file, made by whichever mover has put that chunk in the parts and synced it

A chunk is held if `held` or `arrived` says so. Only the lead writes `held`, and it folds the marks into it.

A mover may freeze in the middle of a write and go on at any later time, and no file system can stop it. So a chunk
waits in the mover's own spool until it is verified. What reaches the parts is right, whoever writes it and whenever.
"""

import itertools
import os
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING

from duecast.model.chunks import Chunks, runs
from duecast.model.errors import Invalid
from duecast.mover.listing import Kind
from duecast.mover.manifest import Manifest, slices
from duecast.mover.store.checking import damaged_among
from duecast.mover.store.copy import DiskCopy
from duecast.mover.store.disk import ARRIVED
from duecast.mover.store.files import FOLDER, opened, replace_file, sync_path
from duecast.mover.store.interface import Damaged, Overtaken
from duecast.mover.store.spool import Spool, Spooled
from duecast.mover.store.tree import walk_listing

if TYPE_CHECKING:
    from duecast.mover.store.buckets.shelf import Buckets

FOLD_AT = 64
"""So many marks are left to gather, since each folding costs two syncs."""


def _each(chunks: Chunks) -> list[int]:
    return [chunk for first, end in runs(chunks) for chunk in range(first, end)]


@contextmanager
def _unless_gone() -> Iterator[None]:
    try:
        yield
    except FileNotFoundError:
        raise Overtaken("the dataset has landed, or has been removed") from None


class SharedCopy(DiskCopy):
    """What the lead and the followers do alike."""

    def __init__(
        self,
        store: Path,
        manifest: Manifest,
        scratch: Callable[[], AbstractContextManager[Path]],
        buckets: "Buckets | None",
        spool: "Spool[tuple[SharedCopy, int]]",
    ) -> None:
        super().__init__(store, manifest, scratch, buckets)
        self._spool, self._arrived = spool, self.folder / ARRIVED
        self._placed: tuple[int, Chunks] | None = None  # the open folder of marks, and the chunks to mark in it

    def needs(self, chunk: int) -> bool:
        return not self._retired and not self.stored.held >> chunk & 1

    def look(self) -> None:
        """Takes in what the others have done."""
        raise NotImplementedError

    def write(self, chunk: int, offset: int, data: bytes | memoryview) -> None:
        if not self.needs(chunk):
            raise Overtaken("the chunk is held already")
        self._spool.write((self, chunk), self.dataset.bytes_in(1 << chunk), offset, data)

    def sync(self, chunks: Chunks) -> None:
        """The folder of marks is opened first, and is replaced when the parts are deleted. No mark outlives them."""
        with ExitStack() as taken, _unless_gone():
            whole = {chunk: taken.enter_context(self._spool.take((self, chunk))) for chunk in _each(chunks)}
            self.check_in_use()
            with opened(self._arrived, FOLDER) as marks:
                placed = {chunk: spooled for chunk, spooled in whole.items() if spooled and self.needs(chunk)}
                for chunk, spooled in placed.items():
                    self._place(chunk, spooled)
                sync_path(self.folder)
                self._placed = os.dup(marks), sum(1 << chunk for chunk in placed)

    def confirm(self, chunks: Chunks) -> None:
        assert self._placed
        (marks, placed), self._placed = self._placed, None
        try:
            with _unless_gone():
                for chunk in _each(chunks & placed):
                    os.close(os.open(str(chunk), os.O_WRONLY | os.O_CREAT, 0o600, dir_fd=marks))
                os.fsync(marks)
                self.look()
        finally:
            os.close(marks)

    def _marks(self) -> Chunks:
        names = (path.name for path in self._arrived.iterdir())
        return sum({1 << int(name) for name in names if name.isdecimal() and int(name) < self.dataset.chunks})

    def _place(self, chunk: int, spooled: Spooled) -> None:
        done_bytes = 0
        ranges = slices(self._parts.starts, chunk * self.dataset.chunk_bytes, self.dataset.bytes_in(1 << chunk))
        for part, start, size_bytes in ranges:
            path = self._parts.path(part)
            if not os.access(path, os.W_OK) and path.exists():
                path.chmod(0o600)  # a landing that was cut short has made it read-only
            with opened(path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW) as file:
                spooled.copy_out(done_bytes, size_bytes, file, start)
                if part < len(self.manifest.segments) and _has_landed(file, path):
                    self._restore(file, part)
                os.fdatasync(file)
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


class LeadCopy(SharedCopy):
    _unfolded: Chunks = 0

    def load(self) -> None:
        super().load()
        self.look()

    def look(self) -> None:
        with self._lock:
            self.check_in_use()
            self._arrived.mkdir(exist_ok=True)
            marks = self._marks()
            if new := marks & ~self._unfolded:
                sync_path(self._arrived)
                self._held, self._unfolded = (self._held[0] | new & ~self._held[1], self._held[1]), marks
            if marks.bit_count() >= FOLD_AT:
                self._save(*self._held)

    def _gather(self) -> Chunks:
        """Checks before it copies, as well as after."""
        wanted, tree = self._held[1] & ~self._held[0], self._home.tree
        return (tree and damaged_among(wanted, self, tree.read, block_bytes=tree.block_bytes)) or super()._gather()

    def _delete_parts(self) -> None:
        if any(path.exists() for path in self._parts.paths()[:-1]):
            with suppress(FileNotFoundError), self._scratch() as scrap:
                self._arrived.rename(scrap)
            sync_path(self.folder)
            super()._delete_parts()
            self._arrived.mkdir()

    def _sync_held(self) -> None:
        """It was synced before it got its name. A sync for each dataset would delay a change of lead."""

    def _write_held(self, data: bytes) -> None:
        """Not in place, where an earlier lead may still have it open."""
        replace_file(self.folder / "held", data)
        for chunk in _each(self._unfolded):
            (self._arrived / str(chunk)).unlink(missing_ok=True)
        self._unfolded = 0


class FollowerCopy(SharedCopy):
    """Only for reading and writing chunks."""

    def look(self) -> None:
        """Raises FileNotFoundError if it has been removed. Reads in the opposite order to the lead's writes."""
        with self._lock:
            marks = 0
            with suppress(FileNotFoundError):
                marks = self._marks()
            in_parts, in_tree = self._read_held()
            self._home.follow()
            in_tree = in_tree if self._home.tree else 0
            self._held = in_parts | marks & ~in_tree, in_tree

    def _read_block(self, chunk: int, offset: int, size_bytes: int) -> bytes:
        try:
            return super()._read_block(chunk, offset, size_bytes)
        except (FileNotFoundError, Damaged):  # it may have landed since the last look
            self.look()
            return super()._read_block(chunk, offset, size_bytes)
