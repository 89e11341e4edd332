"""What a mover can still do to the store after the others have given it up."""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psutil
import pytest

from duecast.model.errors import Conflict, Invalid
from duecast.mover.calibration import probe
from duecast.mover.crew.seat import Seat
from duecast.mover.crew.stores import FollowerStore, LeadStore
from duecast.mover.store.disk import locked, open_store
from duecast.mover.store.interface import Copy
from duecast.mover.store.lead_copy import LeadCopy
from duecast.mover.store.shared import SharedCopy
from duecast.mover.store.spool import MEMORY_BYTES, Spooled
from duecast.mover.store.tree import FolderTree
from tests.mover.store.media import CHUNK_BYTES, fill
from tests.mover.trees import awkward_tree, describe, flip_bit

LEASE_S = 0.05


class Site:
    def __init__(self, folder: Path, ending: ExitStack) -> None:
        self._ending, self.tree = ending, awkward_tree(folder / "root" / "tree", tiny_files=5)
        source = ending.enter_context(open_store(folder / "source", [self.tree]))
        self.original = source.publish(str(self.tree), None, CHUNK_BYTES)
        self.folder = ending.enter_context(locked(folder / "shared", shared=True))
        Seat(self.folder, "", LEASE_S).found()

    def lead(self) -> tuple[Seat, LeadStore, LeadCopy]:
        seat = Seat(self.folder, "host:1", LEASE_S)
        seat.look()
        time.sleep(2 * LEASE_S)
        assert seat.take()
        store = LeadStore(seat.door, (), None)
        self._ending.callback(store.release)
        store.recover()
        return seat, store, store.create(self.original.manifest)

    def follower(self) -> Copy:
        store = FollowerStore(self.folder, (), None)
        self._ending.callback(store.release)
        copy = store.look(self.original.stored.dataset.id, None)
        assert copy
        return copy

    def receive(self, copy: Copy, chunk: int) -> None:
        copy.write(chunk, 0, b"".join(self.original.read(chunk)))


@pytest.fixture(params=[MEMORY_BYTES, 0], ids=["chunks wait in memory", "in files"])
def site(tmp_path: Path, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Iterator[Site]:
    monkeypatch.setattr("duecast.mover.store.spool.MEMORY_BYTES", request.param)
    with ExitStack() as ending:
        yield Site(tmp_path, ending)


def test_of_two_that_find_the_seat_stale_one_gets_it_and_none_does_while_the_lead_beats(site: Site) -> None:
    lead, *_ = site.lead()
    one, two = (Seat(site.folder, address, LEASE_S) for address in ("one:1", "two:1"))
    one.look()
    assert not one.take()
    time.sleep(2 * LEASE_S)
    assert not lead.holds()
    assert lead.beat()
    assert not one.take()
    one.look()
    two.look()
    time.sleep(2 * LEASE_S)
    assert (one.take(), two.take(), lead.beat(), lead.holds()) == (True, False, False, False)


def test_what_a_follower_has_confirmed_outlives_it_and_the_lead(site: Site) -> None:
    site.lead()
    follower = site.follower()
    site.receive(follower, 3)
    follower.place(1 << 3)
    follower.confirm(1 << 3)
    *_, copy = site.lead()
    assert copy.stored.held == 1 << 3
    assert list(copy.read(3)) == list(site.original.read(3))
    copy.discard(1 << 3)
    assert site.follower().stored.held == site.lead()[2].stored.held == 0


def test_what_a_follower_placed_and_never_synced_is_salvaged_if_its_bytes_are_right(site: Site) -> None:
    site.lead()
    follower = site.follower()
    for chunk in 0, 1:
        site.receive(follower, chunk)
    follower.place(0b11)
    *_, copy = site.lead()
    flip_bit(copy.folder / "segment-0", 0)
    assert (copy.hinted, copy.salvage(0b111), copy.stored.held) == (0b11, 0b10, 0b10)
    follower.confirm(0)


def test_however_many_files_a_batch_of_chunks_lies_in_few_are_open_at_once(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("duecast.mover.store.shared.MOST_UNSYNCED", 1)
    *_, copy = site.lead()
    for chunk in range(copy.dataset.chunks):
        site.receive(copy, chunk)
    copy.place(copy.dataset.whole)
    assert sum(str(copy.folder.resolve()) in file.path for file in psutil.Process().open_files()) == 1
    copy.confirm(copy.dataset.whole)
    assert copy.land(1.0)


@pytest.mark.parametrize("deed", ["land", "remove", "discard", "save orders"])
def test_a_lead_that_was_replaced_can_change_nothing(site: Site, deed: str) -> None:
    _, old_store, old = site.lead()
    fill(old, site.original)
    *_, copy = site.lead()
    assert copy.land(1.0)
    before = describe(site.folder)
    deeds: dict[str, Callable[[], object]] = {
        "land": lambda: old.land(1.0),
        "remove": lambda: old_store.remove(old),
        "discard": lambda: old.discard(1),
        "save orders": lambda: old_store.save_orders(b"stale"),
    }
    with pytest.raises(FileNotFoundError):
        deeds[deed]()
    assert describe(site.folder) == before


def test_bytes_that_are_not_yet_verified_never_reach_the_store(site: Site) -> None:
    *_, copy = site.lead()
    late = site.follower()
    fill(copy, site.original)
    late.write(0, 0, b"garbage")
    late.place(1)
    late.confirm(1)
    assert copy.land(0.0)
    assert describe(Path(copy.location)) == describe(site.tree)


def test_a_write_that_a_freeze_delays_until_after_the_landing_leaves_no_trace(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    *_, copy = site.lead()
    late, copy_out = site.follower(), Spooled.copy_out

    def freeze_with_the_file_open(*arguments: object) -> None:
        monkeypatch.undo()
        assert fill(copy, site.original).land(1.0)
        copy_out(*arguments)  # type: ignore[arg-type]

    site.receive(late, 0)
    monkeypatch.setattr(Spooled, "copy_out", freeze_with_the_file_open)
    late.place(1)
    late.confirm(1)
    assert describe(Path(copy.location)) == describe(site.tree)
    copy.discard(1)  # its mark would now claim a chunk in parts that are gone
    copy.look()
    assert not copy.stored.held & 1


def test_a_mark_that_comes_after_a_removal_claims_nothing_of_a_new_copy(site: Site) -> None:
    _, store, old = site.lead()
    late = site.follower()
    site.receive(late, 0)
    late.place(1)
    store.remove(old)
    store.sweep()
    copy = store.create(site.original.manifest)
    late.confirm(1)
    copy.look()
    assert copy.stored.held == 0


def test_a_follower_goes_on_serving_through_a_landing_that_it_has_not_heard_of(site: Site) -> None:
    *_, copy = site.lead()
    fill(copy, site.original)
    follower = site.follower()
    assert copy.land(1.0)
    assert list(follower.read(0)) == list(site.original.read(0))


def test_a_mover_that_believes_itself_alone_is_kept_out(site: Site) -> None:
    with pytest.raises(Conflict, match="another mover"), open_store(site.folder, []):
        pass


def test_one_whose_store_took_longer_than_a_lease_to_give_it_the_seat_holds_it_all_the_same(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    def wait_for_a_dead_machine(path: Path, target: Path) -> Path:
        monkeypatch.undo()
        time.sleep(2 * LEASE_S)
        return path.rename(target)

    seat = Seat(site.folder, "host:1", LEASE_S)
    seat.look()
    start_s = time.monotonic()
    monkeypatch.setattr(Path, "rename", wait_for_a_dead_machine)
    assert seat.take()
    assert seat.until_s > start_s + 2 * LEASE_S


@pytest.mark.parametrize("touched", [False, True])
def test_a_new_lead_vouches_for_what_the_last_one_landed_without_hashing_it_unless_it_was_touched(
    site: Site, monkeypatch: pytest.MonkeyPatch, touched: bool
) -> None:
    *_, old = site.lead()
    assert fill(old, site.original).land(1.0)
    *_, new = site.lead()
    if touched:
        flip_bit(max(Path(old.location).iterdir(), key=lambda path: path.lstat().st_size), 0)
    else:
        monkeypatch.delattr(FolderTree, "_read_files")
    assert new.land(1.0) != touched


def test_a_part_that_was_left_open_through_a_landing_is_not_written_to_again(site: Site) -> None:
    *_, copy = site.lead()
    late = site.follower()
    assert isinstance(late, SharedCopy)
    site.receive(late, 0)
    late.place(0b01)
    assert fill(copy, site.original).land(1.0)
    copy.discard(0b10)
    late.look()
    site.receive(late, 1)
    late.place(0b10)
    late.confirm(0b11)
    copy.look()
    assert list(copy.read(1)) == list(site.original.read(1))


def test_a_chunk_is_not_marked_if_its_sync_failed_on_the_thread_that_places_the_next(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    def fail(_: int) -> None:
        raise OSError("the disk has failed")

    @contextmanager
    def place_the_next_once_free() -> Iterator[None]:
        monkeypatch.setattr(follower, "_placing", lock)
        yield
        with suppress(OSError):
            follower.place(1 << last)

    site.lead()
    follower = site.follower()
    assert isinstance(follower, SharedCopy)
    lock, last = follower._placing, follower.dataset.chunks - 1
    site.receive(follower, 0)
    follower.place(1)
    site.receive(follower, last)
    monkeypatch.setattr("duecast.mover.store.shared.MOST_UNSYNCED", 1)
    monkeypatch.setattr("os.fdatasync", fail)
    monkeypatch.setattr(follower, "_placing", place_the_next_once_free())
    with suppress(OSError):
        follower.confirm(1)
    assert not follower.stored.held


def test_a_replaced_lead_that_measures_its_store_makes_no_second_door(site: Site) -> None:
    _, replaced, _ = site.lead()
    site.lead()
    with suppress(OSError, Invalid):
        probe(replaced)
    assert [door.is_symlink() for door in site.folder.glob("crew/door@*")] == [True]
