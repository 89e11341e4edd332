"""Fast links, whose lanes are processes, and lanes of many streams."""

import asyncio
import math
import os
import socket
import threading
from collections.abc import AsyncIterator, Iterator
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
from aiohttp import web

from duecast.lab.files import write_noise, write_tiny_files
from duecast.model.dataset import Dataset
from duecast.model.orders import Duty, Fetch, Orders, Pull
from duecast.mover import protocol
from duecast.mover.protocol import MANIFEST, STREAM_MARK, STREAM_PREFACE, Ask, Have, Pace
from duecast.mover.state_machine.incoming_link import IncomingLink
from duecast.mover.storage import chunks
from tests.mover import impostors
from tests.mover.rig import CHUNK_BYTES, Rig, until
from tests.mover.trees import describe, flip_bit

pytestmark = pytest.mark.cluster

RATE_BPS, MB = 2 * 10**9, 10**6


@pytest.fixture
async def fast(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[Rig]:
    monkeypatch.setattr(IncomingLink, "streams", 5)
    rig = Rig(tmp_path, "a-b b-c", rate_bps=RATE_BPS, chunk_bytes=6 * MB)
    try:
        await rig.start_leader()
        await rig.start(*rig.sites)
        yield rig
    finally:
        await rig.close()
    await until(lambda: not lane_processes())


def lane_processes() -> list[psutil.Process]:
    servers = (child for child in psutil.Process().children() if "serve_forks" in " ".join(child.cmdline()))
    return [lane for server in servers for lane in server.children()]


async def fetch(rig: Rig, site: str, dataset: Dataset, source: str, rate_bps: int = RATE_BPS) -> None:
    await rig.order(site, dataset, source, rate_bps=rate_bps, serve_bps=RATE_BPS)


async def lands_once(rig: Rig, site: str, dataset: Dataset, original: Path) -> None:
    await until(lambda: rig.landed(site, dataset), 60)
    assert describe(rig.replica(site, dataset)) == describe(original)
    assert sorted(line["chunk"] for line in rig.recorded(site, "transfer")) == list(range(dataset.chunks))


async def test_large_and_tiny_files_go_down_a_chain_and_on_from_a_replica(fast: Rig) -> None:
    tree = write_tiny_files(fast.data / "tree", 500)
    write_noise(tree / "large", 60 * MB)
    dataset = await fast.publish("a", tree)
    await fetch(fast, "b", dataset, "a")
    await lands_once(fast, "b", dataset, tree)
    await fetch(fast, "c", dataset, "b")
    await lands_once(fast, "c", dataset, tree)
    assert len(lane_processes()) >= 4
    assert not fast.troubles("b") + fast.troubles("c")


async def test_killed_workers_cost_only_the_chunks_that_were_under_way(fast: Rig) -> None:
    dataset = await fast.publish_noise("a", 90 * MB)
    await fetch(fast, "b", dataset, "a", 200 * MB)
    for victim in range(3):
        await until(lambda: fast.held("b", dataset).bit_count() > 3 * victim and lane_processes())  # noqa: B023
        with suppress(psutil.NoSuchProcess):
            lane = lane_processes()[victim % 2 - 1]
            (lane if victim < 2 else lane.parent() or lane).kill()
    await lands_once(fast, "b", dataset, fast.data / "noise")


@pytest.mark.parametrize("sending", [False, True])
async def test_a_frozen_worker_is_replaced(fast: Rig, sending: bool) -> None:
    dataset = await fast.publish_noise("a", 60 * MB)
    await fetch(fast, "b", dataset, "a", 200 * MB)
    await until(lambda: fast.held("b", dataset))
    for lane in lane_processes():
        if any(each.laddr[1:] == (fast.ports["a"],) for each in lane.net_connections()) == sending:
            lane.suspend()
    await lands_once(fast, "b", dataset, fast.data / "noise")


async def test_a_worker_process_serves_no_damaged_block(fast: Rig) -> None:
    dataset = await fast.publish_noise("a", 30 * MB)
    flip_bit(fast.data / "noise" / "file", 15 * MB)
    await fetch(fast, "b", dataset, "a")
    await until(lambda: fast.held("a", dataset) == fast.held("b", dataset) == dataset.whole & ~(1 << 2))
    assert "have changed" in fast.troubles("a")
    assert not fast.troubles("b")


async def test_a_stream_with_another_sites_certificate_gets_nothing(rig: Rig) -> None:
    dataset = await rig.publish_noise("a", 1000)
    await rig.stop("b")
    await rig.order("a")
    for stream_site, is_served in ("c", False), ("b", True):
        answer = b""
        with suppress(OSError):
            async with impostors.receiving(rig.cluster, "b", "a", stream_site) as (messages, stream):
                for message in Pace(10**7), Ask(1, dataset.id, MANIFEST, 0):
                    await messages.send_bytes(protocol.encode(message))
                answer = await stream.read(100)
        assert bool(answer) == is_served


async def test_nothing_is_taken_from_a_stream_with_another_sites_certificate(idle_rig: Rig) -> None:
    rig, calls, streams = idle_rig, list[object](), list[object]()
    await rig.start("a", "d")
    dataset = await rig.publish_noise("a", 1000)

    async def offer(messages: web.WebSocketResponse, stream: asyncio.Future[asyncio.Transport]) -> None:
        calls.append(stream)
        stream.add_done_callback(streams.append)
        async for _ in messages:
            await messages.send_bytes(protocol.encode(Have(dataset.id, (), ((0, 1),))))

    async with impostors.sending(rig.cluster, "b", offer, "c"):
        await rig.order("d", dataset, "b")
        await until(lambda: len(calls) > 3)
    assert not streams


async def test_a_stream_with_no_ticket_is_closed(rig: Rig) -> None:
    for preface in STREAM_PREFACE.pack(STREAM_MARK, os.urandom(16), 0, 1), bytes(STREAM_PREFACE.size):
        with socket.create_connection(("127.0.0.1", rig.ports["a"])) as stranger:
            stranger.sendall(preface)
            stranger.setblocking(False)
            async with asyncio.timeout(5):
                assert not await asyncio.get_running_loop().sock_recv(stranger, 100)


async def test_a_slow_read_for_backfill_holds_up_no_booking(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    slow = await rig.publish("a", write_noise(rig.data / "slow" / "file", 5 * CHUNK_BYTES).parent)
    urgent, read = await rig.publish_noise("a", 5 * CHUNK_BYTES), chunks.ChunkSource.read
    reading, released = threading.Event(), threading.Event()

    def read_slowly(source: chunks.ChunkSource, offset: int = 0) -> Iterator[bytes]:
        if slow.id in str(source.folder):
            reading.set()
            released.wait(30)
        yield from read(source, offset)

    async def order(*fetches: Fetch) -> None:
        duties = Duty(slow), Duty(urgent, (("r1", math.inf),))
        await rig.send(Orders("b", 1, 0, 0.0, (Pull("a", ((0.0, 80 * MB),), 0, fetches),), {}, duties))

    monkeypatch.setattr(chunks.ChunkSource, "read", read_slowly)
    await order(ahead := Fetch(slow.id, 0, slow.chunks, 0, False))
    await until(reading.is_set)
    await order(ahead, Fetch(urgent.id, 0, urgent.chunks, 0, True))
    try:
        await until(lambda: rig.landed("b", urgent), 10)
    finally:
        released.set()
    await until(lambda: rig.held("b", slow) == slow.whole)
