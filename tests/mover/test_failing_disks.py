"""What a mover reports as held is on its disk, and what it lands is right, whatever the disk or a user has done.

These use whole movers, through their orders and inventories, and are quick.
"""

import asyncio
import errno
import io
import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from duecast.dataset.blocks import ENTRY_BYTES
from duecast.dataset.manifest import decode_manifest
from duecast.model.chunks import members
from duecast.model.dataset import Dataset
from duecast.model.orders import Duty, Fetch, Orders, Pull
from duecast.model.settings import Settings
from duecast.mover.transfer import lanes
from tests.mover.disks import PageCache
from tests.mover.rig import CHUNK_BYTES, RATE_BPS, Rig, until
from tests.mover.trees import describe, flip_bit

CHUNKS = 10


@pytest.fixture
def bare_rig(tmp_path: Path) -> Rig:
    """`b` has one mover, and `c` has two."""
    return Rig(tmp_path, "a-b a-c b-c", movers={"c": 2})


@pytest.fixture(autouse=True)
def no_time_to_hash_again(monkeypatch: pytest.MonkeyPatch) -> None:
    """As with a dataset of real size. One this small would be hashed in full as it lands, and that hides all."""
    monkeypatch.setattr(Settings, "deadline_check_s", 1e-9)


async def publish(rig: Rig, *movers: str) -> Dataset:
    await rig.start("a", *movers)
    return await rig.publish_noise("a", CHUNKS * CHUNK_BYTES)


async def fetch(rig: Rig, site: str, dataset: Dataset, end: int) -> None:
    """Without landing it."""
    pull = Pull("a", ((0.0, RATE_BPS),), 0, (Fetch(dataset.id, 0, end, 0, True),))
    await rig.send(Orders(site, 1, 0, 0.0, (pull,), {}, (Duty(dataset),)))
    await until(lambda: rig.held(site, dataset) == (1 << end) - 1)


async def lands_intact(rig: Rig, site: str, dataset: Dataset) -> None:
    await rig.order(site, dataset, "a")
    await until(lambda: rig.landed(site, dataset))
    assert describe(rig.replica(site, dataset)) == describe(rig.data / "noise")


def part(rig: Rig, site: str) -> Path:
    """The file in which a site keeps the chunks that it has fetched."""
    [path] = (rig.folder / site).glob("datasets/*/staging-*/large-0")
    return path


def wrong_chunks(rig: Rig, site: str, dataset: Dataset) -> list[int]:
    """Those that the site says it holds, and whose bytes on its disk are not the source's."""
    kept, right = part(rig, site).read_bytes(), (rig.data / "noise" / "file").read_bytes()
    manifest = decode_manifest((rig.folder / site / "datasets" / dataset.id / "manifest").read_bytes(), dataset.id)
    before = [manifest.chunk(chunk).header_offset + manifest.layout.listing_bytes for chunk in range(dataset.chunks)]
    starts = [*(max(0, chunk * CHUNK_BYTES - size_bytes) for chunk, size_bytes in enumerate(before)), len(right)]
    places = {chunk: slice(starts[chunk], starts[chunk + 1]) for chunk in members(rig.held(site, dataset))}
    return [chunk for chunk, place in places.items() if kept[place] != right[place]]


@pytest.mark.parametrize("movers", [["b"], ["c"]], ids=["alone", "shared"])
async def test_a_chunk_that_is_garbled_on_its_way_is_never_held(
    idle_rig: Rig, monkeypatch: pytest.MonkeyPatch, movers: list[str]
) -> None:
    rig, fill, garbled = idle_rig, lanes._Reader.fill, list[int]()

    def garble(reader: lanes._Reader, room: memoryview) -> int:
        if (size_bytes := fill(reader, room)) > 10_000 and not garbled:
            garbled.append(size_bytes)
            room[:size_bytes] = bytes(size_bytes)
        return size_bytes

    dataset = await publish(rig, *movers)
    monkeypatch.setattr(lanes._Reader, "fill", garble)
    await fetch(rig, movers[0], dataset, dataset.chunks)
    assert garbled
    assert not wrong_chunks(rig, movers[0], dataset)


@pytest.mark.parametrize("movers", [["b"], ["c"]], ids=["alone", "shared"])
async def test_what_is_reported_as_held_survives_a_power_loss(
    idle_rig: Rig, monkeypatch: pytest.MonkeyPatch, movers: list[str]
) -> None:
    rig, site = idle_rig, movers[0]
    cache, dataset = PageCache(rig.folder / site, monkeypatch), await publish(rig, *movers)
    await fetch(rig, site, dataset, CHUNKS // 2)
    cache.lose_power()
    assert not wrong_chunks(rig, site, dataset)
    await rig.stop(*movers)
    await rig.start(*movers)
    assert rig.held(site, dataset).bit_count() == CHUNKS // 2


LOST_WRITES: dict[str, Callable[[range], bool]] = {
    "block": lambda written: len(written) > 1000 and written.stop < CHUNK_BYTES,
    "header": lambda written: written == range(2 * ENTRY_BYTES),
}


@pytest.mark.parametrize("lost", LOST_WRITES)
async def test_a_failed_sync_voids_the_chunk_that_is_half_written_from_another_link(
    idle_rig: Rig, monkeypatch: pytest.MonkeyPatch, lost: str
) -> None:
    """A block is written only when it is whole. The header is written first, and waits while other chunks sync."""
    rig = idle_rig
    dataset = await publish(rig, "b", "c")
    await rig.publish("c", rig.data / "noise")
    cache = PageCache(rig.folder / "b", monkeypatch)
    cache.fails = lambda ranges: any(map(LOST_WRITES[lost], ranges))
    slow = Pull("a", ((0.0, 800_000),), 0, (Fetch(dataset.id, 0, 1, 0, True),))
    fast = Pull("c", ((0.0, 8_000_000),), 0, (Fetch(dataset.id, 1, dataset.chunks, 0, True),))
    await rig.send(Orders("b", 1, 0, 0.0, (slow, fast), {}, (Duty(dataset),)))
    await until(lambda: rig.held("b", dataset) == dataset.whole)
    assert cache.failures
    assert not wrong_chunks(rig, "b", dataset)
    assert len({(rig.folder / site / "datasets" / dataset.id / "headers").read_bytes() for site in "ab"}) == 1
    await lands_intact(rig, "b", dataset)


def replace_with_zeros(path: Path) -> None:
    (zeros := path.with_name("zeros")).write_bytes(bytes(path.stat().st_size))
    shutil.copystat(path, zeros)
    zeros.replace(path)


def swap_for(make: Callable[[Path], object]) -> Callable[[Path], object]:
    def swap(path: Path) -> None:
        path.unlink()
        make(path)

    return swap


HOLES: dict[str, Callable[[Path], object]] = {
    "emptied": lambda path: os.truncate(path, 0),
    "halved": lambda path: os.truncate(path, path.stat().st_size // 2),
    "deleted": Path.unlink,
    "its folder deleted": lambda path: shutil.rmtree(path.parent),
    "its dataset's folder deleted": lambda path: shutil.rmtree(path.parent.parent),
}
OTHER_HARMS: dict[str, Callable[[Path], object]] = {
    "one byte short": lambda path: os.truncate(path, path.stat().st_size - 1),
    "replaced": replace_with_zeros,
    "edited": lambda path: flip_bit(path, 0),
    "a link": swap_for(lambda path: path.symlink_to("/dev/zero")),
    "a folder": swap_for(Path.mkdir),
}


HALF, WHOLE = CHUNKS // 2, CHUNKS + 1


@pytest.mark.parametrize(
    ("site", "harm", "held"),
    [
        *(("b", harm, held) for harm in HOLES | OTHER_HARMS for held in (HALF, WHOLE)),
        *(("c", harm, HALF) for harm in HOLES),
        *(("c", harm, WHOLE) for harm in HOLES | OTHER_HARMS),
    ],
)
async def test_a_part_that_is_harmed_after_it_was_verified_does_not_land(
    idle_rig: Rig, site: str, harm: str, held: int
) -> None:
    dataset = await publish(idle_rig, site)
    await fetch(idle_rig, site, dataset, held)
    await asyncio.sleep(0.02)  # a file's times may not change within one tick of the kernel's clock
    (HOLES | OTHER_HARMS)[harm](part(idle_rig, site))
    await lands_intact(idle_rig, site, dataset)


@pytest.mark.parametrize("call", ["mkdir", "link", "fchmod", "fsync"])
async def test_a_part_that_is_emptied_in_the_middle_of_the_landing_does_not_land(
    idle_rig: Rig, monkeypatch: pytest.MonkeyPatch, call: str
) -> None:
    dataset, real = await publish(idle_rig, "b"), getattr(os, call)
    await fetch(idle_rig, "b", dataset, WHOLE)
    victims, landing = [part(idle_rig, "b")], idle_rig.folder / "b" / "scrap"

    def harm_first(*arguments: Any, **options: Any) -> object:
        if victims and (any(landing.iterdir()) or Path(str(arguments[0])).parent == landing):
            with suppress(IndexError):  # syncs run on several threads
                os.truncate(victims.pop(), 0)
        return real(*arguments, **options)

    await until(lambda: not any(landing.iterdir()))
    monkeypatch.setattr(os, call, harm_first)
    await lands_intact(idle_rig, "b", dataset)
    assert not victims


@pytest.mark.parametrize("is_landed", [False, True])
@pytest.mark.parametrize("failures", [1, 10], ids=["once", "for a while"])
async def test_errors_at_a_start_that_pass_lose_nothing(
    idle_rig: Rig, monkeypatch: pytest.MonkeyPatch, failures: int, is_landed: bool
) -> None:
    rig, left = idle_rig, iter(range(failures))
    dataset = await publish(rig, "b")
    await (lands_intact(rig, "b", dataset) if is_landed else fetch(rig, "b", dataset, CHUNKS // 2))
    held, real_open = rig.held("b", dataset), io.open
    await rig.stop("a", "b")

    def flaky_open(path: object, *arguments: Any, **options: Any) -> object:
        if dataset.id in str(path) and next(left, None) is not None:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return real_open(path, *arguments, **options)  # type: ignore[call-overload]

    monkeypatch.setattr(io, "open", flaky_open)
    await rig.start("b")
    await until(lambda: (rig.held("b", dataset), rig.landed("b", dataset)) == (held, is_landed), 10)


async def test_chunks_that_could_not_be_read_for_a_while_are_held_again(
    idle_rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    def fail(*_: object) -> bytes:
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    rig = idle_rig
    dataset = await publish(rig, "b")
    await fetch(rig, "b", dataset, dataset.chunks)
    await rig.stop("a", "b")
    (rig.folder / "b.jsonl").unlink()
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", fail)
        await rig.start("b")
        assert not rig.held("b", dataset)
    await rig.order("b", dataset, land=False)
    await until(lambda: rig.held("b", dataset) == dataset.whole, 10)
