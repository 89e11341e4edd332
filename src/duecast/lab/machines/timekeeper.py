"""Starts a replay when every machine is ready, keeps its time and the controllers' events, and ends it."""

import asyncio
import time
from collections.abc import Callable
from contextlib import closing, suppress

from duecast.client import AsyncClient
from duecast.config import split_address
from duecast.lab.lab import READY_S
from duecast.lab.machines.beacon import Beacon, Phase
from duecast.lab.machines.kit import Kit, Piece
from duecast.lab.records import append_line
from duecast.lab.remote import LabError
from duecast.lab.replay.copies import OVERTIME_SLOTS, lead_in_s
from duecast.lab.replay.stage import PATIENCE_S
from duecast.model.errors import Invalid, Unavailable

_LOOK_EVERY_S = 0.5


async def keep_time(kit: Kit, piece: Piece, say: Callable[[str], None]) -> None:
    if piece.start.exists():
        raise Invalid("--pieces", f"{piece.folder} holds an earlier replay")
    piece.folder.mkdir(parents=True, exist_ok=True)
    async with kit.client() as client, asyncio.TaskGroup() as tasks:
        await _until_up(client)
        beacon = Beacon(await _cluster_offset_s(client))
        loop, address = asyncio.get_running_loop(), split_address(kit.timekeeper_address)
        with closing((await loop.create_datagram_endpoint(lambda: beacon, local_addr=address))[0]):
            if late := await _until(kit, beacon, Phase.READY, READY_S):
                raise LabError(f"nobody plays {late}")
            beacon.start_s = beacon.now_s() + lead_in_s(kit.miniature)
            piece.start.write_text(repr(beacon.start_s))
            clock, scenario = kit.miniature.clock(beacon.start_s, beacon.now_s), kit.miniature.scenario
            say(f"Time zero is {clock.real(0).timestamp():.3f}.")
            following = tasks.create_task(_follow_events(client, piece))
            last_s = max((r.deadline_s for r in scenario.requests), default=0) + OVERTIME_SLOTS * scenario.slot_s
            if late := await _until(kit, beacon, Phase.USERS_DONE, clock.wait_s(last_s) + PATIENCE_S):
                say(f"Ending without the users at {late}.")
            await asyncio.sleep(kit.cluster.settings.round_s)  # for the last chunks in flight
            beacon.over = True
            if late := await _until(kit, beacon, Phase.GONE, PATIENCE_S):
                say(f"No last word from {late}.")
            following.cancel()


async def _until_up(client: AsyncClient) -> None:
    give_up_s, waiting_for = time.monotonic() + READY_S, "a leading controller"
    while time.monotonic() < give_up_s:
        with suppress(Unavailable):
            if not (waiting_for := _some([site.name for site in (await client.status()).sites if not site.up])):
                return
        await asyncio.sleep(_LOOK_EVERY_S)
    raise LabError(f"still waiting for {waiting_for} after {READY_S:.0f} s")


async def _cluster_offset_s(client: AsyncClient) -> float:
    """Promises are made on the cluster's clock. Every reading of it arrives late, so the highest is the best."""
    offsets_s = []
    for _ in range(20):
        await client.datasets()
        offsets_s.append(client.now_s() - time.monotonic())
    return max(offsets_s)


async def _until(kit: Kit, beacon: Beacon, phase: Phase, timeout_s: float) -> str:
    """Names the sites that have not reached the phase by then."""
    give_up_s = time.monotonic() + timeout_s
    while late := [site for site in kit.cluster.sites if beacon.phases.get(site, -1) < phase]:
        if time.monotonic() > give_up_s:
            break
        await asyncio.sleep(_LOOK_EVERY_S)
    return _some(late)


async def _follow_events(client: AsyncClient, piece: Piece) -> None:
    async for event in client.events(follow=True):
        append_line(piece.events, event)


def _some(sites: list[str]) -> str:
    return ", ".join(sites[:8]) + (f" and {len(sites) - 8} more" if len(sites) > 8 else "")
