"""How far the long jobs of a store have got: for the operator to see, and to go on from after a restart."""

import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from blake3 import blake3
from msgspec.structs import replace

from duecast.model.orders import MAX_JOBS, Job

MIN_SAVED_BYTES = 1 << 30
"""A shorter job is simply done again."""
KEEP_S = 7 * 86400.0
_CHECK_BYTES = 8


class Progress:
    """One job. Its steps come in a fixed order, and each has a short result whose size is known beforehand."""

    def __init__(self, job: Job, file: Path | None) -> None:
        self.job, self._file = job, file
        self._offset, self._is_replaying = 0, file is not None

    def replay(self, result_bytes: int) -> bytes | None:
        """The next step's result, if an earlier run got that far. A record that a crash has torn ends the replay."""
        record = b""
        if self._is_replaying and self._file:
            with suppress(OSError), self._file.open("rb") as file:
                file.seek(self._offset)
                record = file.read(result_bytes + _CHECK_BYTES)
        self._is_replaying = record == self._record(record[:result_bytes])
        self._offset += len(record) * self._is_replaying
        return record[:result_bytes] if self._is_replaying else None

    def save(self, result: bytes) -> None:
        """Does not sync, and never fails: what is lost is only done again."""
        record = self._record(result)
        if self._file:
            with suppress(OSError), self._file.open("r+b" if self._offset else "wb") as file:
                file.seek(self._offset)
                file.write(record)
        self._offset += len(record)

    def advance(self, size_bytes: int) -> None:
        self.job = replace(self.job, done_bytes=self.job.done_bytes + size_bytes)

    def stop_saving(self) -> None:
        if self._file:
            with suppress(OSError):
                self._file.unlink()
        self._file = None

    def _record(self, result: bytes) -> bytes:
        return result + blake3(b"%d " % self._offset + result).digest(_CHECK_BYTES)


class Jobs:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._running: list[Progress] = []

    @property
    def running(self) -> list[Job]:
        return sorted((each.job for each in list(self._running)), key=lambda job: -job.size_bytes)[:MAX_JOBS]

    @contextmanager
    def begin(self, job: Job, identity: bytes | None = None) -> Iterator[Progress]:
        """A job resumes only what had the same `identity`, which must change whenever any of its results could."""
        file = None
        if identity and job.size_bytes >= MIN_SAVED_BYTES:
            with suppress(OSError):
                self._folder.mkdir(exist_ok=True)
                file = self._folder / blake3(job.verb.encode() + identity).hexdigest()
        self._running.append(progress := Progress(job, file))
        try:
            yield progress
            progress.stop_saving()
        finally:
            self._running.remove(progress)

    def sweep(self) -> None:
        for file in self._folder.glob("*"):
            with suppress(FileNotFoundError):
                if time.time() - file.stat().st_mtime > KEEP_S:
                    file.unlink()
