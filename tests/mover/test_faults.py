"""Whole movers, when disks, sources and neighbours fail."""

import asyncio
import errno
import multiprocessing
import os
import random
import shutil
import threading
import time
from collections import Counter
from pathlib import Path

import psutil
import pytest
from aiohttp import ClientWebSocketResponse, WSMsgType, web

from duecast.config import Cluster
from duecast.model.causes import DiskFull, SiteFailure, StorageFailed
from duecast.model.chunks import span
from duecast.model.dataset import Dataset
from duecast.mover import protocol
from duecast.mover.daemon import run_mover
from duecast.mover.protocol import Ask, Have, Pace, Ping, Refusal, Watch
from duecast.mover.state_machine.incoming_link import IncomingLink
from duecast.mover.storage.chunks import ChunkSink
from duecast.mover.transfer import lanes
from tests.mover import impostors
from tests.mover.rig import CHUNK_BYTES, Rig, until
from tests.mover.trees import describe, flip_bit

pytestmark = pytest.mark.cluster


async def stock_relays(rig: Rig, chunks: int = 10) -> Dataset:
    dataset = await rig.publish_noise("a", chunks * CHUNK_BYTES - 1000)
    for relay in "bc":
        await rig.order(relay, dataset, "a", land=False)
    await until(lambda: rig.held("b", dataset) == rig.held("c", dataset) == dataset.whole)
    return dataset


async def lands_intact(rig: Rig, site: str, dataset: Dataset) -> None:
    await until(lambda: rig.landed(site, dataset))
    assert describe(rig.replica(site, dataset)) == describe(rig.data / "noise")
    assert sorted(line["chunk"] for line in rig.recorded(site, "transfer")) == list(range(dataset.chunks))


def segment(rig: Rig, site: str) -> Path:
    return next((rig.folder / site).glob("datasets/*/*/large-0"))


async def test_a_chunk_resumes_from_another_holder_when_its_relay_stops(rig: Rig) -> None:
    dataset = await stock_relays(rig, chunks=1)
    await rig.order("d", dataset, "b", rate_bps=200_000)
    await asyncio.sleep(1.5)
    await rig.stop("b")
    await rig.order("d", dataset, "bc")
    await lands_intact(rig, "d", dataset)
    assert [(line["from"], line["resumed_bytes"] > 0) for line in rig.recorded("d", "transfer")] == [("c", True)]
    await until(lambda: rig.measurements("d", "b")[-1:] == [0])

    await rig.start("b")
    await rig.order("d", None, "b", rate_bps=0, probe_bps=8_000_000)
    async with asyncio.timeout(20):
        await until(lambda: rig.measurements("d", "b")[-1])
        await rig.order("d", None, "b", rate_bps=rig.measurements("d", "b")[-1], probe_bps=8_000_000)
        await until(lambda: rig.measurements("d", "b")[-1] == 8_000_000)


@pytest.mark.parametrize(("rate_bps", "serve_bps"), [(0, 0), (100_000, 100_000), (8_000_000, 100_000)])
async def test_probes_stay_within_the_budget_of_a_very_slow_link(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, rate_bps: int, serve_bps: int
) -> None:
    settings, fillers, filler = rig.cluster.settings, Counter[int](), IncomingLink.filler

    def counted(incoming: IncomingLink, size_bytes: int, last: bool, now_s: float) -> None:
        fillers[settings.slot_at(rig.clock_s())] += size_bytes
        filler(incoming, size_bytes, last, now_s)

    monkeypatch.setattr(IncomingLink, "filler", counted)
    await rig.order("a", serve_bps=serve_bps)
    await until(lambda: rig.recorded("a", "orders"))
    await rig.order("b", None, "a", rate_bps=rate_bps, probe_bps=80_000_000)
    await asyncio.sleep(settings.slot_s)
    assert max(fillers.values(), default=0) <= serve_bps / 8 * settings.slot_s
    if rate_bps == serve_bps:
        await until(lambda: max(rig.measurements("b", "a"), default=0) > rate_bps)


async def test_a_bit_that_flips_in_an_idle_replica_is_found(tmp_path: Path) -> None:
    rig = Rig(tmp_path, "a-b", slot="1s", sites={"b": {"scrub": "2s"}})
    try:
        await rig.start_leader()
        await rig.start("a", "b")
        dataset = await rig.publish_noise("a", 10 * CHUNK_BYTES)
        await rig.order("b", dataset, "a")
        await lands_intact(rig, "b", dataset)
        await rig.order("b")
        flip_bit(rig.replica("b", dataset) / "file", 5 * CHUNK_BYTES)
        await until(lambda: rig.held("b", dataset) == dataset.whole & ~span(5, 6))
        assert "damaged" in rig.troubles("b")
    finally:
        await rig.close()


async def test_a_flipped_bit_at_rest_is_not_served_and_comes_from_elsewhere(rig: Rig) -> None:
    dataset = await stock_relays(rig)
    await rig.order("b", dataset, land=False)
    flip_bit(segment(rig, "b"), 3 * CHUNK_BYTES)
    await rig.order("d", dataset, "b")
    await until(lambda: rig.held("d", dataset) == rig.held("b", dataset) == dataset.whole & ~span(3, 4))
    assert "damaged" in rig.troubles("b")
    assert not rig.troubles("d")
    await rig.order("d", dataset, "bc")
    await lands_intact(rig, "d", dataset)


async def test_a_deleted_source_is_reported_and_used_again_when_it_returns(rig: Rig) -> None:
    dataset = await rig.publish_noise("a", 10 * CHUNK_BYTES)
    (rig.data / "noise").rename(rig.data / "away")
    await rig.order("a", dataset, land=False)
    await rig.order("b", dataset, "a")
    await until(lambda: not rig.held("a", dataset) & span(0, 10))
    assert "noise" in rig.troubles("a")
    (rig.data / "away").rename(rig.data / "noise")
    await lands_intact(rig, "b", dataset)


async def test_verifying_finds_a_damaged_replica_and_only_the_bad_chunk_is_fetched_again(rig: Rig) -> None:
    dataset = await rig.publish_noise("a", 10 * CHUNK_BYTES)
    await rig.order("b", dataset, "a")
    await lands_intact(rig, "b", dataset)
    await rig.order("b")
    flip_bit(rig.replica("b", dataset) / "file", 5 * CHUNK_BYTES)
    answer = await rig.call("b", f"/v1/verify/{dataset.id}")
    assert answer == (200, {"damaged_chunks": 1, "path": str(rig.replica("b", dataset))})
    await until(lambda: not rig.landed("b", dataset))
    await rig.order("b", dataset, "a")
    await until(lambda: rig.landed("b", dataset))
    assert describe(rig.replica("b", dataset)) == describe(rig.data / "noise")
    assert [line["chunk"] for line in rig.recorded("b", "transfer")[dataset.chunks :]] == [5]
    assert (await rig.call("c", f"/v1/verify/{dataset.id}"))[0] == 404


async def test_after_a_restart_the_first_report_has_only_what_is_really_there(rig: Rig) -> None:
    dataset = await stock_relays(rig)
    await rig.stop("a", "b", "c")
    flip_bit(segment(rig, "b"), 0)
    os.truncate(segment(rig, "b"), 8 * CHUNK_BYTES)
    shutil.rmtree(rig.folder / "c")
    await rig.start("b", "c")
    assert rig.inventories["b"][0].holdings[dataset.id].runs == ((1, 8),)
    assert not rig.inventories["c"][0].holdings
    await rig.start("a")
    assert rig.landed("a", dataset)
    await until(lambda: rig.held("b", dataset) == dataset.whole)  # on its saved orders


async def test_nothing_is_reported_before_it_is_synced(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    def full(_: ChunkSink) -> None:
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    dataset = await rig.publish_noise("a", 10 * CHUNK_BYTES)
    with monkeypatch.context() as patch:
        patch.setattr(ChunkSink, "commit", full)
        await rig.order("b", dataset, "a")
        await until(lambda: "No space left" in rig.troubles("b"))
        assert not rig.held("b", dataset)
    await lands_intact(rig, "b", dataset)


@pytest.mark.parametrize(
    ("code", "failure"), [(errno.ENOSPC, DiskFull("b")), (errno.EIO, StorageFailed("b", os.strerror(errno.EIO)))]
)
async def test_a_write_that_fails_is_reported_as_a_typed_failure(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, code: int, failure: SiteFailure
) -> None:
    def fail(_: ChunkSink) -> None:
        raise OSError(code, os.strerror(code))

    dataset = await rig.publish_noise("a", 10 * CHUNK_BYTES)
    monkeypatch.setattr(ChunkSink, "commit", fail)
    await rig.order("b", dataset, "a")
    await until(lambda: failure in rig.inventories["b"][-1].failures)
    assert (rig.inventories["a"][-1].failures, rig.inventories["b"][-1].failures) == ((), (failure,))


async def test_a_stuck_disk_is_not_blamed_on_the_link(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    dataset, unstuck, sync = await rig.publish_noise("a", 30 * CHUNK_BYTES), threading.Event(), ChunkSink.commit

    def stuck(sink: ChunkSink) -> None:
        unstuck.wait(20)
        sync(sink)

    monkeypatch.setattr(ChunkSink, "commit", stuck)
    monkeypatch.setattr(lanes, "MAX_COMMITS", 3)
    await rig.order("b", dataset, "a")
    await asyncio.sleep(1.5 * rig.cluster.settings.silence_s)
    assert not rig.held("b", dataset)
    unstuck.set()
    await lands_intact(rig, "b", dataset)
    assert "too slow" in rig.troubles("b")
    assert not rig.measurements("b", "a")


async def test_a_site_keeps_within_its_space(tmp_path: Path) -> None:
    rig = Rig(tmp_path, "a-b", space="450kB")
    try:
        await rig.start_leader()
        await rig.start("a", "b")
        dataset = await rig.publish_noise("a", 10 * CHUNK_BYTES)
        await rig.order("b", dataset, "a")
        await until(lambda: "full" in rig.troubles("b"))
        used_bytes = (3 + 98) * 4096  # its folder, its manifest, its set of held chunks, and the chunks
        assert (rig.held("b", dataset), rig.inventories["b"][-1].free_bytes) == (span(0, 4), 450_000 - used_bytes)
        await rig.order("b")
        await until(lambda: rig.inventories["b"][-1].free_bytes == 450_000)
    finally:
        await rig.close()


def nonsense(noise: random.Random, message: object) -> bytes:
    frame = bytearray(message if isinstance(message, bytes) else protocol.encode(message))
    for _ in range(noise.randrange(3)):
        frame[noise.choice([noise.randrange(min(20, len(frame))), -noise.randrange(1, 4)])] = noise.randrange(256)
    return bytes(frame)


async def test_a_hostile_receiver_harms_nobody(idle_rig: Rig) -> None:
    rig, noise = idle_rig, random.Random(1)
    await rig.start("a", "c")
    dataset = await rig.publish_noise("a", 10 * CHUNK_BYTES)
    await rig.order("a")

    async def babble(socket: ClientWebSocketResponse) -> None:
        for serial in range(8):
            ask = Ask(serial, dataset.id, noise.choice([-1, 0, 10, 11, 65535]), noise.choice([0, 1, 99_999, 2**62]))
            await socket.send_bytes(nonsense(noise, noise.choice([ask, ask, Pace(10**9), Watch((dataset.id,))])))
        await asyncio.sleep(0.01)

    for _ in range(60):
        async with impostors.receiving(rig.cluster, "b", "a") as (socket, _):
            await socket.send_bytes(protocol.encode(Pace(10**9)))
            await babble(socket)
    await rig.order("c", dataset, "a")
    await lands_intact(rig, "c", dataset)
    assert not rig.troubles("a")


def serve_alone(cluster: Cluster, name: str) -> None:
    asyncio.run(run_mover(cluster, name))


async def test_a_killed_mover_leaves_no_connection_on_which_its_kernel_could_go_on_sending(idle_rig: Rig) -> None:
    rig = idle_rig
    mover = multiprocessing.get_context("spawn").Process(target=serve_alone, args=(rig.cluster, "a"), daemon=True)
    mover.start()

    def connections() -> list[str]:
        return [each.status for each in psutil.net_connections("tcp") if each.laddr[1:] == (rig.ports["a"],)]

    await until(lambda: rig.inventories["a"])
    async with impostors.receiving(rig.cluster, "b", "a") as (link, _):
        await link.send_bytes(protocol.encode(Ping(0.0)))
        await link.receive_bytes()
        assert connections().count(psutil.CONN_ESTABLISHED) == 2
        mover.kill()
        mover.join()
        assert connections() == []


async def test_a_hostile_sender_gets_nothing_stored_and_delays_nothing_for_long(idle_rig: Rig) -> None:
    rig, noise = idle_rig, random.Random(1)
    lies: list[bytes] = []
    await rig.start("a", "c", "d")
    dataset = await rig.publish_noise("a", 10 * CHUNK_BYTES)

    async def lie(socket: web.WebSocketResponse, stream: asyncio.Future[asyncio.Transport]) -> None:
        frames = 0
        async for frame in socket:
            match protocol.decode(protocol.TO_SENDER, frame.data) if frame.type == WSMsgType.BINARY else None:
                case Watch():
                    await socket.send_bytes(protocol.encode(Have(dataset.id, (), ((0, 65536),))))
                case Ask(serial, _, _, offset):
                    whole = impostors.frame(frames, serial, CHUNK_BYTES - offset, last=True)
                    answer = noise.choice([whole, impostors.frame(frames, serial, 1000, last=False), Refusal(serial)])
                    lies.append(nonsense(noise, answer) if lies else (answer := whole))
                    if isinstance(answer, bytes):
                        (await stream).write(lies[-1])
                        frames += 1
                    else:
                        await socket.send_bytes(lies[-1])

    async with impostors.sending(rig.cluster, "b", lie):
        await rig.order("d", dataset, "b")
        await until(lambda: "arrived damaged from b" in rig.troubles("d"))
        await rig.order("c", dataset, "a", land=False)
        await rig.order("d", dataset, "bc", rate_bps=4_000_000)
        await lands_intact(rig, "d", dataset)
        assert {line["from"] for line in rig.recorded("d", "transfer")} == {"c"}


@pytest.mark.parametrize(("step", "fetched_again"), [("write", True), ("commit", False)])
async def test_a_chunk_that_a_freeze_catches_on_its_way_to_the_disk_is_not_dated_across_it(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, step: str, fetched_again: bool
) -> None:
    dataset, work = await rig.publish_noise("a", CHUNK_BYTES // 2), getattr(ChunkSink, step)
    loop, frozen_s, freeze_s = asyncio.get_running_loop(), list[float](), 0.6 * rig.cluster.settings.silence_s

    def frozen(*arguments: object) -> None:
        if not frozen_s:
            frozen_s.append(time.time())
            loop.call_soon_threadsafe(time.sleep, freeze_s)
            time.sleep(freeze_s)
        work(*arguments)

    monkeypatch.setattr(ChunkSink, step, frozen)
    await rig.order("b", dataset, "a")
    await lands_intact(rig, "b", dataset)
    (line,) = rig.recorded("b", "transfer")
    assert line["start"] > frozen_s[0] + freeze_s if fetched_again else line["t"] <= frozen_s[0]
    assert "cannot write" not in rig.troubles("b")


async def test_a_mover_that_is_asked_to_stop_keeps_the_chunk_that_it_is_writing(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    dataset, syncing, sync = await rig.publish_noise("a", CHUNK_BYTES - 1000), threading.Event(), ChunkSink.commit

    def slow_sync(sink: ChunkSink) -> None:
        sync(sink)
        syncing.set()
        time.sleep(0.5)

    monkeypatch.setattr(ChunkSink, "commit", slow_sync)
    await rig.order("b", dataset, "a")
    await until(syncing.is_set)
    await rig.stop("b")
    await rig.start("b")
    await rig.order("b", dataset, "a")
    await lands_intact(rig, "b", dataset)
