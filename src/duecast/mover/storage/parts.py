"""The chunks that a site has fetched and not yet landed: which are there, and which must be hashed again first.

They lie in a staging folder with a random name, together with the *marks* that say so: a file for each of the site's
movers, with a byte for each chunk. A mark is set only after its chunk is durable. A landing or a removal takes the
whole folder away, so a mover that writes or marks late claims nothing.

`state_machine.suspects` decides by the files' stamps. A mover that shares its store does not know when the others
write, so it takes a file's stamp only once all of that file's chunks are marked.
"""

import math
import os
import stat
import threading
import uuid
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

from duecast.dataset.blocks import FIRST_LARGE
from duecast.dataset.manifest import Manifest
from duecast.model.chunks import Chunks, members, runs
from duecast.mover.scheduler import give_way
from duecast.mover.state_machine.suspects import Suspects
from duecast.mover.storage.chunks import ChunkSink, Staging, headers_of, read_header
from duecast.mover.storage.files import FILE, evict, look_up, make_folder, opened, sync_path, write_all
from duecast.mover.storage.interface import Overtaken

_STAGING, _MARKS = "staging-", "marks"
_AS_DIGITS = b"0" + b"1" + b"0" * 254


def make_staging(folder: Path) -> Staging:
    (path := folder / f"{_STAGING}{uuid.uuid4().hex}").mkdir()
    return Staging(path)


class Parts:
    """Its owner holds a lock around the calls that change the disk. `sink` and `void` need none."""

    def __init__(self, folder: Path, manifest: Manifest, mover: str, *, is_shared: bool) -> None:
        self._folder, self._manifest, self._mover, self._is_shared = folder, manifest, mover, is_shared
        self.staging: Staging | None = None
        self.suspects = Suspects()
        """It has a stamp for each large file that chunks share, and one for all those that lie inside a chunk."""
        self._has_own_marks = False
        self._marked: Chunks = 0
        self._notes = threading.Lock()

    def folders(self) -> list[Path]:
        """There is one at most, unless two movers began a repair at once. Then the last counts."""
        names = os.listdir(self._folder)  # noqa: PTH208 (it is far quicker)
        return [self._folder / name for name in sorted(names) if name.startswith(_STAGING)]

    def load(self) -> Chunks:
        """Returns the chunks that are marked."""
        folders = self.folders()
        if (staging := Staging(folders[-1]) if folders else None) != self.staging:
            self.start_afresh(staging)
        marked = 0
        for path in self._mark_files():
            with suppress(FileNotFoundError):
                marked |= int(b"0" + path.read_bytes()[: self._manifest.chunks].translate(_AS_DIGITS)[::-1], 2)
        self._note_marks(marked)
        return marked

    def sync_marks(self) -> None:
        """The last run may have been killed between writing them and syncing them."""
        for path in self._mark_files():
            sync_path(path)

    def start_afresh(self, staging: Staging | None) -> None:
        with self._notes:
            self.staging, self.suspects, self._has_own_marks = staging, Suspects(), False
            self._marked = 0

    def sink(self, number: int, *, resumes: bool = False) -> ChunkSink:
        with self._notes:
            if self.staging is None:
                raise Overtaken("the dataset has landed")
            if not resumes:
                for files in self._files_of(number):
                    if len(files) == 1:
                        self._look(files)
                self.suspects.begin(number)
            layout = self._manifest.layout if self._is_shared else None
            return ChunkSink(self.staging, self._manifest.chunk(number), layout)

    def void(self) -> None:
        with self._notes:
            self.suspects.void()

    def settle(self, chunks: Chunks) -> None:
        """Call when their sinks have committed. Raises Overtaken if that counts for nothing."""
        if not self.suspects.may_hold(chunks):
            raise Overtaken("a chunk was lost when a write or a sync failed, or when the dataset landed")
        self.note_stamps(chunks)
        with self._notes:
            self.suspects.under_way &= ~chunks

    def mark(self, chunks: Chunks) -> None:
        assert self.staging
        path = self.staging.folder / _MARKS / self._mover
        try:
            if not self._has_own_marks:
                make_folder(path.parent)
            with opened(path, os.O_WRONLY | os.O_CREAT) as file:
                for first, end in runs(chunks):
                    write_all(file, b"\1" * (end - first), first)
                os.fdatasync(file)
            for folder in () if self._has_own_marks else path.parents[:2]:
                sync_path(folder)
        except FileNotFoundError:
            self._has_own_marks = False
            raise Overtaken("the dataset has landed, or has been removed") from None
        self._has_own_marks = True
        self._note_marks(self._marked | chunks)

    def unmark(self, chunks: Chunks) -> None:
        """In place, which needs no new space."""
        self._note_marks(self._marked & ~chunks)
        for path in self._mark_files():
            with suppress(FileNotFoundError), opened(path, os.O_WRONLY) as file:
                marks = path.read_bytes()
                for chunk in members(chunks):
                    if any(marks[chunk : chunk + 1]):
                        write_all(file, b"\0", chunk)
                os.fdatasync(file)

    def is_under_way(self, number: int) -> bool:
        return bool(self.suspects.under_way >> number & 1)

    def suspect(self, chunks: Chunks) -> None:
        with self._notes:
            self.suspects.chunks |= chunks

    def clear(self, chunks: Chunks) -> None:
        """Call before they are hashed, so that a change meanwhile makes them suspect again."""
        with self._notes:
            self.suspects.chunks &= ~chunks

    def look_for_changes(self, held: Chunks) -> None:
        with self._notes:
            self.suspects.under_way &= ~held
        for files in self._all_files(held):
            give_way()
            with self._notes:
                self._look(files)

    def note_stamps(self, chunks: Chunks) -> None:
        """Call after the mover itself has changed their files."""
        for files in filter(self._has_stamp, self._all_files(chunks)):
            self.suspects.stamps[files] = self._stamp(files)

    def inspect(self) -> tuple[Chunks, int]:
        """Returns the chunks of the large files that have holes, and the latest mtime of any. It reads no data.

        In a shared store it adds those of files that have changed since the last chunk was marked.
        """
        chunks = latest_ns = 0
        marks = map(look_up, self._mark_files() if self._is_shared else ())
        marked_ns = max((each.st_ctime_ns for each in marks if each), default=math.inf)
        for number in range(self._manifest.layout.large_files) if (staging := self.staging) else ():
            give_way()
            assert staging
            try:
                with opened(staging.large_file(number), FILE) as file:
                    found = os.fstat(file)
                    latest_ns = max(latest_ns, found.st_mtime_ns)
                    is_as_marked = stat.S_ISREG(found.st_mode) and found.st_ctime_ns <= marked_ns
                    if is_as_marked and os.lseek(file, 0, os.SEEK_HOLE) >= found.st_size:
                        continue
            except OSError:
                pass
            chunks |= self._chunks_of(range(number, number + 1))
        return chunks, latest_ns

    def sync_files_of(self, number: int) -> None:
        """What a failed sync left only in memory is dropped, so that hashing the chunk shows what the disk has."""
        assert self.staging
        _, blocks = read_header(self._folder, self._manifest.chunk(number))
        paths = {path for block in blocks for path, _, _ in self.staging.ranges(*block[:3])}
        for path in headers_of(self._folder), *paths:
            if (found := look_up(path)) and stat.S_ISREG(found.st_mode):
                with opened(path, FILE) as file:
                    try:
                        os.fdatasync(file)
                    finally:
                        evict(file)

    def _note_marks(self, marked: Chunks) -> None:
        for files in self._all_files(marked ^ self._marked) if self._is_shared else ():
            if self._chunks_of(files) & ~marked:
                self.suspects.stamps.pop(files, None)
            else:
                self.suspects.stamps[files] = self._stamp(files)
        self._marked = marked

    def _has_stamp(self, files: range) -> bool:
        return not self._is_shared or files in self.suspects.stamps

    def _mark_files(self) -> list[Path]:
        with suppress(FileNotFoundError):
            return list((self.staging.folder / _MARKS).iterdir()) if self.staging else []
        return []

    def _files_of(self, number: int) -> list[range]:
        """The chunk's first large file, those inside it, and its last."""
        chunk = self._manifest.chunk(number)
        first, last = max(0, chunk.first_part - FIRST_LARGE), chunk.last_part - FIRST_LARGE
        groups = range(first, first + 1), range(first + 1, last), range(max(first + 1, last), last + 1)
        return [files for files in groups if files and last >= 0]

    def _all_files(self, chunks: Chunks) -> Iterator[range]:
        return iter({files: None for number in members(chunks) for files in self._files_of(number)})

    def _chunks_of(self, files: range) -> Chunks:
        return self._manifest.chunks_of_parts(range(FIRST_LARGE + files.start, FIRST_LARGE + files.stop))

    def _look(self, files: range) -> None:
        if self._has_stamp(files):
            self.suspects.look(files, self._chunks_of(files), partial(self._stamp, files))

    def _stamp(self, files: range) -> int:
        staging = self.staging
        for number in files if staging and self._is_shared else ():  # only opening a file shows what others did to it
            assert staging
            with suppress(OSError), opened(staging.large_file(number), FILE):
                pass
        found = (look_up(staging.large_file(number)) if staging else None for number in files)
        return hash(tuple(each and (each.st_ino, each.st_size, each.st_mtime_ns, each.st_ctime_ns) for each in found))
