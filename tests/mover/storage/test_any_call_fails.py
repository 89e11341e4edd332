"""Each file system call of a replica's life fails in turn, once or for a while. Nothing is lost or wrong."""

import errno
import itertools
import random
import shutil
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from duecast.model.errors import DuecastError
from duecast.mover.storage.disk import DiskStore, open_store
from duecast.mover.storage.interface import Copy, Damaged
from tests.mover.disks import FlakyCalls
from tests.mover.storage.media import CHUNK_BYTES, read, write
from tests.mover.trees import describe

FAILURES = OSError, Damaged, DuecastError


class StewardStore(DiskStore):
    """A shared store, whose mover is appointed anew at every start."""

    _versions = itertools.count()

    def __init__(self, folder: Path, roots: list[Path], buckets: None) -> None:
        super().__init__(folder, roots, buckets, "b")
        (folder / "movers" / "b" / "scrap").mkdir(parents=True, exist_ok=True)
        self.become_steward((1, next(self._versions)))


class Site:
    """Drives a store as a mover does: whatever fails is tried again."""

    def __init__(self, folder: Path, kind: type[DiskStore], original: Copy) -> None:
        self.folder, self._kind, self._original = folder, kind, original
        self._chunks = [read(original, chunk) for chunk in range(original.stored.dataset.chunks)]
        self.replica = folder / "replicas" / original.stored.dataset.folder
        self.fetched = 0
        with open_store(folder, []):
            self.store = kind(folder, [], None)
        self.copy: Copy | None = None

    def stop(self) -> None:
        self.store.close()

    def restart(self) -> None:
        self.stop()
        self.store = self._kind(self.folder, [], None)
        self.copy = next(iter(self.store.recover()[0]), None)
        assert self.copy or self._is_unread()
        while not self.copy:
            self.copy = next(iter(self.store.recover_more()[0]), None)
        while True:
            self.copy.verify(self.copy.stored.dataset.whole)
            if not self.copy.unreadable:
                return

    def _is_unread(self) -> bool:
        return bool(self.store._unread)

    def fetch(self) -> None:
        copy = self.copy = self.copy or self.store.create(self._original.manifest)
        for chunk, data in enumerate(self._chunks):
            if not copy.stored.held >> chunk & 1:
                self.fetched += 1
                write(copy, chunk, data[:100], data[100:])

    def land(self) -> None:
        for _ in range(20):
            self.fetch()
            if self.copy and self.copy.land(0.0):
                return
        raise AssertionError("it never lands")

    def remove(self) -> None:
        copy, self.copy = self.copy, None
        if copy:
            self.store.remove(copy)
        self.store.sweep()


def persist(step: Callable[[], None]) -> None:
    for _ in range(20):
        with suppress(*FAILURES):
            return step()
    return step()


@pytest.fixture
def original(tmp_path: Path) -> Iterator[Copy]:
    (top := tmp_path / "set" / "in").mkdir(parents=True)
    (top / "large").write_bytes(random.Random(1).randbytes(270_000))
    (top / "small").write_text("small")
    (top / "link").symlink_to("small")
    with open_store(tmp_path / "source", [tmp_path]) as source:
        yield source.publish(str(top.parent), None, CHUNK_BYTES)


def first_landing(site: Site, right: object) -> Iterator[Callable[[], None]]:
    yield site.land
    assert describe(site.replica) == right


def start_before_landing(site: Site, right: object) -> Iterator[Callable[[], None]]:
    site.fetch()
    fetched = site.fetched
    yield site.restart
    site.land()
    assert (describe(site.replica), site.fetched) == (right, fetched)


def start_after_landing(site: Site, _: object) -> Iterator[Callable[[], None]]:
    site.land()
    before, fetched = describe(site.replica), site.fetched
    yield site.restart
    site.land()
    assert (describe(site.replica), site.fetched) == (before, fetched)


def meddle(replica: Path) -> None:
    (replica / "in" / "added").write_text("added")
    (replica / "in" / "small").write_text("edited")


def has_lost_nothing(site: Site) -> bool:
    edited = [path.read_text() for path in site.folder.glob("displaced/*/*/in/small")]
    return (site.replica / "in" / "added").read_text() == "added" and edited == ["edited"]


def repair(site: Site, right: dict[Path, object]) -> Iterator[Callable[[], None]]:
    site.land()
    meddle(site.replica)
    yield site.land
    assert has_lost_nothing(site)
    assert describe(site.replica).items() > right.items()


def removal(site: Site, _: object) -> Iterator[Callable[[], None]]:
    site.land()
    meddle(site.replica)
    yield site.remove
    if (stayed := site.replica / "in" / "small").exists():  # there was no room to move it
        assert stayed.read_text() == "edited"
        assert (site.replica / "in" / "added").exists()
        stayed.unlink()
    else:
        assert has_lost_nothing(site)
    assert [path.name for path in site.replica.rglob("*")] == ["in", "added"]
    assert not [*site.folder.glob("datasets/*"), *site.folder.glob("removed/*"), *site.folder.glob("**/scrap/*")]


@pytest.mark.parametrize("story", [first_landing, start_before_landing, start_after_landing, repair, removal])
@pytest.mark.parametrize(
    ("kind", "code", "count"), [(DiskStore, errno.EIO, 4), (DiskStore, errno.ENOSPC, 1), (StewardStore, errno.EIO, 3)]
)
def test_whichever_call_fails(
    original: Copy,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    story: Callable[[Site, object], Iterator[Callable[[], None]]],
    kind: type[DiskStore],
    code: int,
    count: int,
) -> None:
    for name in "fsync", "fdatasync":  # they may still fail, but take no time
        monkeypatch.setattr(f"os.{name}", lambda _: None)
    right, calls = describe(Path(original.location)), FlakyCalls(monkeypatch, code)
    for first in itertools.count():
        print(f"from call {first} on")
        site = Site(tmp_path / "store", kind, original)
        for step in story(site, right):
            calls.fail(first, count)
            persist(step)
            calls.heal()
        site.stop()
        shutil.rmtree(site.folder)
        if not calls.failures:
            break
    assert first > 20
