"""Several movers with one store. Any of them may stand still at any point, and go on much later."""

import os
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, suppress
from itertools import count
from pathlib import Path
from typing import Any

import psutil
import pytest

from duecast.model.dataset import LARGE_FILE_BYTES
from duecast.model.errors import Conflict
from duecast.mover.storage import chunks, disk
from duecast.mover.storage.buckets.expiring import ExpiringRequests
from duecast.mover.storage.disk import DiskStore, buckets_of, open_store
from duecast.mover.storage.interface import Copy, Damaged, Overtaken
from tests.mover.rig import Rig
from tests.mover.storage.media import CHUNK_BYTES, fill, read, write
from tests.mover.trees import describe, flip_bit
from tests.mover.weed import Weed

CONTENT = os.urandom(2_000_000)


class Site:
    def __init__(self, folder: Path, ending: ExitStack, weed: Weed | None = None) -> None:
        self._rig = Rig(folder, "a-b", sites={"b": {"s3": weed.settings(weed.new_prefix())}} if weed else {})
        self.tree, self.folder, self._ending, self._numbers = self._rig.data, folder / "b", ending, count(1)
        (self.tree / "file").write_bytes(CONTENT)
        source = ending.enter_context(open_store(folder / "a", [self.tree]))
        self.original = source.publish(str(self.tree), None, CHUNK_BYTES)
        self.id, self.whole = self.original.stored.dataset.id, self.original.stored.dataset.whole

    def mover(self) -> tuple[DiskStore, Copy]:
        buckets, name = buckets_of(self._rig.cluster, "b"), f"b.{next(self._numbers)}"
        store = self._ending.enter_context(open_store(self.folder, [], buckets, name))
        store.recover()
        return store, store.create(self.original.manifest)

    def steward(self) -> tuple[DiskStore, Copy]:
        """A later one than any before. It finishes the removals that it finds."""
        buckets, number = buckets_of(self._rig.cluster, "b"), next(self._numbers)
        store = self._ending.enter_context(open_store(self.folder, [], buckets, f"b.{number}"))
        store.recover()
        store.become_steward((1, number))
        store.recover_more()
        store.sweep()
        return store, store.create(self.original.manifest)

    def land_anew(self) -> Copy:
        _, copy = self.steward()
        assert fill(copy, self.original).land(1.0)
        return copy


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    with ExitStack() as ending:
        yield Site(tmp_path, ending)


def freeze_in(monkeypatch: pytest.MonkeyPatch, owner: object, name: str, meanwhile: Callable[[], object]) -> None:
    """The next call stands still just before it takes effect."""
    real = getattr(owner, name)

    def frozen(*arguments: Any) -> object:
        monkeypatch.setattr(owner, name, real)
        meanwhile()
        return real(*arguments)

    monkeypatch.setattr(owner, name, frozen)


def test_what_one_mover_has_confirmed_the_others_hold_until_any_discards_it(site: Site) -> None:
    (store, one), (_, other) = site.mover(), site.mover()
    write(one, 3, read(site.original, 3))
    write(other, 4, read(site.original, 4))
    _, copy = site.steward()
    assert (copy.stored.held, read(copy, 3)) == (0b11000, read(site.original, 3))
    copy.discard(1 << 3)
    assert store.reload(site.id) is one
    assert one.stored.held == site.mover()[1].stored.held == 1 << 4


def test_bytes_that_are_not_verified_never_reach_the_store(site: Site) -> None:
    (_, copy), (_, late) = site.steward(), site.mover()
    right = read(site.original, 1)
    with closing(late.sink(1)) as sink:
        fill(copy, site.original)
        with pytest.raises(Damaged):
            sink.write(right[:-9] + b"not right")
    assert copy.land(0.0)
    assert describe(Path(copy.location)) == describe(site.tree)


def test_a_write_that_a_freeze_delays_until_after_the_landing_leaves_no_trace(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    (store, late), right, landed = site.mover(), read(site.original, 1), list[Copy]()
    with closing(late.sink(1)) as sink, suppress(Overtaken):
        sink.write(right[:-1])
        freeze_in(monkeypatch, chunks, "write_all", lambda: landed.append(site.land_anew()))
        sink.write(right[-1:])
        sink.commit()
    with pytest.raises(Overtaken):
        late.confirm(1 << 1)
    assert describe(Path(landed[0].location)) == describe(site.tree)
    landed[0].discard(1 << 1)  # a mark would now claim a chunk in a folder that is gone
    store.reload(site.id)
    assert late.stored.held == site.whole & ~(1 << 1)


def test_a_mover_that_wakes_with_a_file_open_does_not_undo_a_users_edit(site: Site) -> None:
    _, late = site.mover()
    with closing(late.sink(1)) as sink:
        sink.write((right := read(site.original, 1))[:-1])
        (file := Path(site.land_anew().location) / "file").write_bytes(b"edited")
        with pytest.raises(Overtaken):
            sink.write(right[-1:])
    assert file.read_bytes() == b"edited"


@pytest.mark.parametrize("sees_new_copy", [False, True])
def test_a_mark_that_comes_after_a_removal_claims_nothing_of_a_new_copy(site: Site, sees_new_copy: bool) -> None:
    (store, old), (late_store, late) = site.steward(), site.mover()
    with closing(late.sink(1)) as sink:
        sink.write(read(site.original, 1))
        sink.commit()
    store.remove(old)
    store.sweep()
    store.create(site.original.manifest)
    if sees_new_copy:
        assert late_store.reload(site.id) is late
    with pytest.raises(Overtaken):
        late.confirm(1 << 1)
    assert site.mover()[1].stored.held == 0


def test_a_mover_goes_on_serving_through_a_landing_that_it_has_not_heard_of(site: Site) -> None:
    _, unaware = site.mover()
    fill(unaware, site.original)
    site.land_anew()
    assert read(unaware, 1) == read(site.original, 1)


@pytest.mark.parametrize("deed", ["land", "remove"])
def test_a_steward_that_was_replaced_changes_nothing(site: Site, deed: str) -> None:
    store, old = site.steward()
    fill(old, site.original)
    site.steward()
    before = describe(site.folder / "replicas"), site.mover()[1].stored
    with pytest.raises(Overtaken):
        old.land(1.0) if deed == "land" else store.remove(old)
    assert (describe(site.folder / "replicas"), site.mover()[1].stored) == before


def test_a_steward_that_freezes_in_a_removal_cannot_take_the_replica_that_its_successor_keeps(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    store, old = site.steward()
    assert fill(old, site.original).land(1.0)
    freeze_in(monkeypatch, disk, "move_folder", site.land_anew)
    with pytest.raises(OSError):  # noqa: PT011
        store.remove(old)
    with suppress(Overtaken):
        store.sweep()
    assert describe(Path(old.location)) == describe(site.tree)
    assert (again := store.reload(site.id))
    assert again.stored.landed


def test_two_stewards_that_sweep_one_removed_replica_put_none_of_it_back(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    def lose_a_race(*_: object) -> None:
        raise FileNotFoundError

    store, copy = site.steward()
    assert fill(copy, site.original).land(1.0)
    store.remove(copy)
    with monkeypatch.context() as patch:
        patch.setattr(disk, "prune", lose_a_race)
        store.sweep()
    assert not any((site.folder / "replicas").iterdir())
    store.sweep()
    assert not any((site.folder / "removed").iterdir())


def test_a_new_steward_does_not_take_a_dataset_for_its_own_namesake(site: Site) -> None:
    store, copy = site.steward()
    store.remove(copy)
    store.sweep()
    site.mover()
    store.become_steward((2, 1))
    assert (found := store.reload(site.id))
    assert fill(found, site.original).land(1.0)
    assert Path(found.location).name == found.dataset.folder


def test_a_steward_with_older_orders_shuts_nobody_out(site: Site) -> None:
    (late, _), (store, copy) = site.mover(), site.steward()
    with pytest.raises(Overtaken):
        late.become_steward((1, 1))
    store.remove(copy)
    assert late.reload(site.id) is None


@pytest.mark.parametrize("touched", [False, True])
def test_a_new_steward_vouches_for_a_replica_without_hashing_it_unless_it_was_touched(
    site: Site, monkeypatch: pytest.MonkeyPatch, touched: bool
) -> None:
    old, (_, new) = site.land_anew(), site.steward()
    if touched:
        flip_bit(Path(old.location) / "file", 0)
    else:
        monkeypatch.delattr(chunks, "read_block")
    assert new.land(1.0) != touched


def test_a_mover_that_believes_itself_alone_never_has_the_store_beside_others(site: Site) -> None:
    """As when one machine still has the cluster file from before the site had several movers."""
    with open_store(site.folder, []), pytest.raises(Conflict, match="another mover"):
        site.mover()
    site.mover()
    with pytest.raises(Conflict, match="another mover"), open_store(site.folder, []):
        pass


def test_however_many_files_a_chunk_lies_in_few_are_open_at_once(tmp_path: Path) -> None:
    (tree := tmp_path / "tree").mkdir()
    for number in range(3 * chunks.MAX_OPEN_FILES):
        (tree / str(number)).write_bytes(bytes(LARGE_FILE_BYTES))
    with open_store(tmp_path / "a", [tree]) as source, open_store(tmp_path / "b", [], None, "b") as store:
        original = source.publish(str(tree), None, 10**9)
        with closing(store.create(original.manifest).sink(0)) as sink:
            for block in original.source(0).read():
                sink.write(block)
                assert sum("/datasets/" in file.path for file in psutil.Process().open_files()) <= chunks.MAX_OPEN_FILES
            sink.commit()


def test_one_mover_cannot_run_twice(site: Site) -> None:
    site.mover()
    with pytest.raises(Conflict, match="another mover"), open_store(site.folder, [], None, "b.1"):
        pass


@pytest.fixture
def bucket_site(weed: Weed, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Site]:
    monkeypatch.setattr("duecast.mover.storage.buckets.expiring.VALID_S", 4.0)
    with ExitStack() as ending:
        yield Site(tmp_path, ending, weed)


@pytest.mark.cluster
@pytest.mark.parametrize("frozen_in", ["_clock_ahead_s", "_send"], ids=["before it signs", "after its last look"])
def test_a_steward_that_freezes_in_a_removal_cannot_delete_from_the_bucket_that_its_successor_fills(
    weed: Weed, bucket_site: Site, monkeypatch: pytest.MonkeyPatch, frozen_in: str
) -> None:
    def freeze(requests: ExpiringRequests, *arguments: object) -> object:
        if "/file" in str(arguments):
            monkeypatch.setattr(ExpiringRequests, frozen_in, go_on)
            bucket_site.land_anew()
        return go_on(requests, *arguments)

    (store, copy), go_on = bucket_site.steward(), getattr(ExpiringRequests, frozen_in)
    assert fill(copy, bucket_site.original).land(1.0)
    monkeypatch.setattr(ExpiringRequests, frozen_in, freeze)
    store.remove(copy)
    with pytest.raises(OSError, match="403" if frozen_in == "_send" else "is the steward"):
        store.sweep()
    assert weed.get(f"{copy.location}/file") == CONTENT


@pytest.mark.cluster
def test_a_steward_whose_clock_is_so_far_ahead_that_a_signature_would_outlast_it_says_so(
    bucket_site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    date = time.time
    monkeypatch.setattr(time, "time", lambda: date() + 60)
    with pytest.raises(OSError, match="ahead of the bucket's"):
        bucket_site.land_anew()
