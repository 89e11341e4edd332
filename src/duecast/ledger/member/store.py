"""A member's folder.

etcd/       the data on which etcd runs, and with them the notes `settled` and `vote`, which are about that log
learning/   what `etcd` held before, for as long as the member is catching up
"""

import asyncio
import fcntl
import os
import shutil
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from duecast.config import Cluster, MemberEntry
from duecast.ledger.member import wal
from duecast.ledger.member.rules import Ballot, Waiting
from duecast.model.errors import Conflict, Invalid

T = TypeVar("T")


class Settled(msgspec.Struct, frozen=True):
    """Voters that had all applied their membership, when this member's log had reached `index`."""

    names: frozenset[str]
    ids: frozenset[int]
    index: int


def member_entry(cluster: Cluster, name: str) -> MemberEntry:
    for entry in cluster.file.ledger.members:
        if entry.name == name:
            return entry
    raise Invalid("name", f"{name!r} is not among ledger.members")


class Store:
    def __init__(self, cluster: Cluster, name: str) -> None:
        self.folder = cluster.resolve(member_entry(cluster, name).store)
        self.data = self.folder / "etcd"
        self.learning = self.folder / "learning"
        self.log: wal.Log | None = None
        """As `inspect` last found it."""
        self.recovery_order = self.folder / "force-recovery"
        """Left by the operator's command, and taken by the supervisor."""

    @asynccontextmanager
    async def locked(self) -> AsyncIterator[int]:
        """Yields the lock's descriptor for etcd to inherit, so that it is held until both processes are gone."""
        self.folder.mkdir(parents=True, exist_ok=True)
        with (self.folder / "lock").open("w") as lock:
            for _ in range(30):
                try:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                except BlockingIOError:
                    await asyncio.sleep(0.1)
            else:
                raise Conflict(f"another ledger member is using {self.folder}")
            yield lock.fileno()

    def inspect(self) -> Waiting:
        """A learner that stopped before its promotion has counted towards no commit, and goes back to its old log."""
        log = wal.read_log(self.data)
        if self.learning.is_dir() and log and log.member_id in log.voters:
            self.keep_what_was_learnt()
        elif self.learning.exists():
            self.clear()
            if self.learning.is_dir():
                self.learning.rename(self.data)
            self.learning.unlink(missing_ok=True)  # an earlier version kept no old log, and left an empty file
            _sync(self.folder)
            log = wal.read_log(self.data)
        self.log, vote, settled = log, self._read("vote", Ballot), self._read("settled", Settled)
        if log is None:
            return Waiting(None, vote=vote)
        still = settled and settled.ids == log.voters and log.changed_index <= settled.index <= log.end.index
        names = settled.names if settled and still else None
        return Waiting(log.end, names, vote, removed=log.member_id not in log.voters)

    def clear(self) -> None:
        self._discard(self.data)

    def set_aside(self) -> None:
        """Makes room for a learner's data. Until it has caught up, the old log may be the second copy of a write."""
        self.data.mkdir(exist_ok=True)
        self.data.rename(self.learning)
        _sync(self.folder)

    def keep_what_was_learnt(self) -> None:
        self._discard(self.learning)

    def settle(self, settled: Settled) -> None:
        self._write("settled", settled)

    def vote(self, ballot: Ballot) -> None:
        self._write("vote", ballot)

    def forget_vote(self) -> None:
        (self.data / "vote").unlink(missing_ok=True)
        _sync(self.data)

    def _read(self, note: str, kind: type[T]) -> T | None:
        with suppress(FileNotFoundError):
            return msgspec.json.decode((self.data / note).read_bytes(), type=kind)
        return None

    def _write(self, note: str, value: msgspec.Struct) -> None:
        self.data.mkdir(mode=0o700, exist_ok=True)
        (draft := self.folder / "note").write_bytes(msgspec.json.encode(value))
        _sync(draft)
        draft.rename(self.data / note)
        _sync(self.data)
        _sync(self.folder)

    def _discard(self, folder: Path) -> None:
        """Renames it first, so that a crash cannot leave half of the data looking whole."""
        shutil.rmtree(scrap := self.folder / "scrap", ignore_errors=True)
        if folder.exists():
            folder.rename(scrap)
            _sync(self.folder)
            shutil.rmtree(scrap)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
