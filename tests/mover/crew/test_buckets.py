import os
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from duecast.mover.crew.stores import LeadStore
from duecast.mover.store.buckets.fence import Fence
from duecast.mover.store.disk import buckets_of, locked, open_store
from duecast.mover.store.interface import Copy
from tests.mover.rig import Rig, until
from tests.mover.store.media import fill
from tests.mover.weed import Weed

CONTENT = b"precious" * 1000

pytestmark = pytest.mark.cluster


async def test_two_crews_copy_from_bucket_to_bucket_and_onward(weed: Weed, tmp_path: Path) -> None:
    root, replicas = weed.new_prefix(), weed.new_prefix()
    weed.put(f"{root}/file", content := os.urandom(3_000_000))
    sites: dict[str, dict[str, object]] = {
        "a": {"roots": [root], "s3": weed.settings()},
        "b": {"s3": weed.settings(replicas)},
    }
    rig = Rig(tmp_path, "a-b b-c", slot="10s", sites=sites, movers={"a": 2, "b": 2, "c": 2})
    try:
        await rig.start_leader()
        await rig.start(*rig.cluster.mover_addresses)
        dataset = await rig.publish("a", root)
        for site, source in "ba", "cb":
            await rig.order(site, dataset, source, rate_bps=2 * 10**7)
            await until(lambda: rig.landed(site, dataset))  # noqa: B023
            assert all(mover.received_bytes for mover in rig.crew(site).values())
        assert (rig.replica("c", dataset) / "file").read_bytes() == content
        assert weed.get(f"{replicas}/{dataset.folder}/file") == content
        assert not "".join(map(rig.troubles, "abc"))
    finally:
        await rig.close()


class Leads:
    """Successive leads of one site, whose replicas go to a bucket."""

    def __init__(self, weed: Weed, folder: Path, ending: ExitStack) -> None:
        self._rig = Rig(folder, "a-b", sites={"b": {"s3": weed.settings(weed.new_prefix())}})
        (self._rig.data / "file").write_bytes(CONTENT)
        source = ending.enter_context(open_store(folder / "a", [self._rig.data]))
        self._original, self._ending = source.publish(str(self._rig.data), None, 100_000), ending
        self._door = ending.enter_context(locked(folder / "b", shared=True)) / "door"
        self._door.symlink_to(".")

    def next(self) -> tuple[LeadStore, Copy]:
        """It finishes the removals that it finds, and lands the dataset."""
        self._door = self._door.rename(f"{self._door}+")
        store = LeadStore(self._door, (), buckets_of(self._rig.cluster, "b", self._door))
        self._ending.callback(store.release)
        store.recover()
        store.sweep()
        copy = fill(store.create(self._original.manifest), self._original)
        assert copy.land(1.0)
        return store, copy


@pytest.fixture
def leads(weed: Weed, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Leads]:
    monkeypatch.setattr("duecast.mover.store.buckets.fence.VALID_S", 4.0)
    with ExitStack() as ending:
        yield Leads(weed, tmp_path, ending)


@pytest.mark.parametrize("frozen_in", ["_clock_ahead_s", "_send"], ids=["before it signs", "after its last look"])
def test_a_lead_that_freezes_in_a_removal_cannot_delete_from_the_replica_that_its_successor_lands(
    weed: Weed, leads: Leads, monkeypatch: pytest.MonkeyPatch, frozen_in: str
) -> None:
    def freeze(fence: Fence, *arguments: object) -> object:
        if "/file" in str(arguments):
            monkeypatch.setattr(Fence, frozen_in, go_on)
            leads.next()
        return go_on(fence, *arguments)

    (store, copy), go_on = leads.next(), getattr(Fence, frozen_in)
    monkeypatch.setattr(Fence, frozen_in, freeze)
    store.remove(copy)
    with pytest.raises(OSError, match="403" if frozen_in == "_send" else "taken the lead"):
        store.sweep()
    assert weed.get(f"{copy.location}/file") == CONTENT


def test_a_lead_whose_clock_is_so_far_ahead_that_a_signature_would_outlast_it_says_so(
    leads: Leads, monkeypatch: pytest.MonkeyPatch
) -> None:
    date = time.time
    monkeypatch.setattr(time, "time", lambda: date() + 60)
    with pytest.raises(OSError, match="ahead of the bucket's"):
        leads.next()
