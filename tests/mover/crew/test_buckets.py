import os
from pathlib import Path

import pytest

from duecast.mover.store.disk import buckets_of, open_store
from tests.mover.rig import Rig, until
from tests.mover.weed import Weed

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

    with open_store(tmp_path / "b", [], buckets_of(rig.cluster, "b", may_change=lambda: False)) as store:
        store.remove(*store.recover()[0])
        with pytest.raises(OSError, match="lease"):
            store.sweep()
    assert weed.get(f"{replicas}/{dataset.folder}/file") == content
