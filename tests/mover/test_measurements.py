"""What real movers report of their speeds and their disks."""

import asyncio
import os
from pathlib import Path

import pytest

from duecast.lab.files import write_tiny_files
from duecast.model.resources import Speeds
from duecast.mover.state_machine.speedometer import Work
from duecast.mover.storage import calibration
from tests.mover.rig import Rig, until


@pytest.fixture
def bare_rig(tmp_path: Path) -> Rig:
    return Rig(tmp_path, "a-b", space="100MB")


def disk_bytes(folder: Path) -> int:
    return sum(512 * path.lstat().st_blocks for path in folder.rglob("*"))


async def test_a_site_is_probed_when_its_machine_is_quiet_and_remembers_the_best_figures(
    idle_rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    rig = idle_rig
    monkeypatch.setattr(calibration, "machine_load", lambda: 10.0)
    monkeypatch.setattr(calibration, "LOOK_S", 0.1)
    monkeypatch.setattr(calibration, "MAX_LOOKS", 1000)
    await rig.start("a")
    await asyncio.sleep(1)
    assert rig.inventories["a"][-1].speeds == Speeds()
    monkeypatch.setattr(calibration, "machine_load", lambda: 2.0)
    await until(lambda: rig.inventories["a"][-1].speeds.files_per_s)
    monkeypatch.setattr(calibration, "probe", lambda _: Work(1, 1e-6, 1, 1))
    monkeypatch.setattr(calibration, "machine_load", lambda: 0.0)
    await until(
        lambda: (rig.folder / "a" / "costs").exists() and rig.inventories["a"][-1].speeds.files_per_s == 330_000
    )
    speeds = rig.inventories["a"][-1].speeds
    assert (speeds.hash_bytes_per_s or 0) > 1000

    await rig.stop("a")
    monkeypatch.delattr(calibration, "probe")
    await rig.start("a")
    assert rig.inventories["a"][0].speeds == speeds


async def test_the_space_limit_counts_blocks_as_the_disk_does_also_after_a_restart(rig: Rig) -> None:
    dataset, store = await rig.publish("a", write_tiny_files(rig.data / "tiny", 1500)), rig.folder / "b"
    await rig.order("b", dataset, "a")
    await until(lambda: rig.holdings["b"].get(dataset.id) and rig.holdings["b"][dataset.id].checked_for)
    used_bytes, block_bytes = (
        disk_bytes(store / "replicas") + disk_bytes(store / "datasets"),
        os.statvfs(store).f_frsize,
    )
    assert used_bytes > 100 * 1500 * 10
    for _ in range(2):
        assert rig.inventories["b"][-1].block_bytes == block_bytes
        assert rig.inventories["b"][-1].free_bytes == pytest.approx(10**8 - used_bytes, abs=2 * block_bytes)
        await rig.stop("b")
        await rig.start("b")
