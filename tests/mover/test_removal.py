import threading

import pytest

from duecast.mover.storage.copy import DiskCopy
from tests.mover.rig import CHUNK_BYTES, Rig, until


async def test_a_removal_that_waits_for_a_landing_does_not_break_the_link_of_a_watching_neighbour(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    dataset, may_land, land = await rig.publish_noise("a", 3 * CHUNK_BYTES), threading.Event(), DiskCopy.land
    monkeypatch.setattr(DiskCopy, "land", lambda copy, check_s: may_land.wait(20) and land(copy, check_s))
    await rig.order("b", dataset, "a")
    await rig.order("d", dataset, "b", land=False)
    await until(lambda: rig.held("d", dataset) == dataset.whole)
    obeyed = rig.inventories["b"][-1].obeying
    await rig.order("b", removals=(dataset.id,))
    await until(lambda: rig.inventories["b"][-1].obeying > obeyed)
    may_land.set()
    await until(lambda: not rig.held("b", dataset) and not rig.replica("b", dataset).exists())
    assert [record.exc_text for record in caplog.records if record.exc_info] == []
