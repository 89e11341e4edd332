"""A real ext4 on a thinly provisioned device that is full for a moment. It takes root, and is skipped without."""

import asyncio
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from duecast.model.orders import Duty, Fetch, Orders, Pull
from tests.mover.rig import Rig, until
from tests.mover.trees import describe

pytestmark = pytest.mark.cluster

CHUNK_BYTES, CHUNKS = 2_000_000, 20
CANNOT_MOUNT = 77


def test_what_lands_after_a_failed_sync_can_be_read_from_the_device(tmp_path: Path) -> None:
    if os.geteuid() or subprocess.run(["unshare", "--mount", "true"], check=False).returncode:
        pytest.skip("it needs a mount namespace of its own")
    command = ["unshare", "--mount", sys.executable, "-m", __name__, str(tmp_path)]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=False)
    if done.returncode == CANNOT_MOUNT:
        pytest.skip("it needs mkfs.ext4 and a loop device")
    assert not done.returncode, done.stderr


def run(*command: str | Path) -> None:
    subprocess.run(command, check=True, env=os.environ | {"UNIX_IO_NOZEROOUT": "1"})


def mount(pool: Path, top: Path) -> None:
    """The journal and the inodes are written out at once, so that only data finds the device full."""
    for folder in pool, top:
        folder.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=100m", "pool", pool)
    options = "nodiscard,lazy_itable_init=0,lazy_journal_init=0"
    run("mkfs.ext4", "-q", "-b", "4096", "-N", "256", "-J", "size=4", "-E", options, pool / "image", "200M")
    run("mount", "-o", "loop,errors=continue", pool / "image", top)


async def copy_through_a_full_moment(folder: Path) -> None:
    rig = Rig(folder, "a-b b-c", chunk_bytes=CHUNK_BYTES, sites={"b": {"store": "top/store"}})
    await rig.start_leader()
    await rig.start(*rig.sites)
    dataset = await rig.publish_noise("a", CHUNKS * CHUNK_BYTES)
    await rig.publish("c", rig.data / "noise")
    slow = Pull("a", ((0.0, 4_000_000),), 0, (Fetch(dataset.id, 0, 1, 0, True),))
    fast = Pull("c", ((0.0, 80_000_000),), 0, (Fetch(dataset.id, 1, dataset.chunks, 0, True),))
    await rig.send(Orders("b", 1, 0, 0.0, (slow, fast), {}, (Duty(dataset, (("r1", 1e18),)),)))
    await until(lambda: rig.held("b", dataset).bit_count() >= 2)
    with suppress(OSError):
        (folder / "pool" / "filler").write_bytes(bytes(100 << 20))
    await until(lambda: "cannot write" in rig.troubles("b"))
    (folder / "pool" / "filler").unlink()
    await until(lambda: rig.landed("b", dataset), 40)
    await rig.close()
    run("umount", folder / "top")
    run("mount", "-o", "loop", folder / "pool" / "image", folder / "top")
    assert describe(folder / "top" / "store" / "replicas" / dataset.folder) == describe(rig.data / "noise")


if __name__ == "__main__":
    try:
        mount(Path(sys.argv[1], "pool"), Path(sys.argv[1], "top"))
    except (OSError, subprocess.CalledProcessError):
        sys.exit(CANNOT_MOUNT)
    asyncio.run(copy_through_a_full_moment(Path(sys.argv[1])))
