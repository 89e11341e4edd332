"""Publishing and verifying: the two operations in which a mover reads a whole dataset."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import TypeVar

import msgspec

from duecast.controller.api.calls import Call
from duecast.controller.errors import MoverFailed
from duecast.controller.leadership import Leadership
from duecast.controller.state_machine import Core
from duecast.model.api import DatasetView, Publication
from duecast.model.dataset import Dataset
from duecast.model.errors import Invalid, NotFound, Unavailable
from duecast.model.protocol import Verification

T = TypeVar("T")
MAX_STEWARDS = 4
"""How many of a site's movers are asked in turn, if each is replaced before it answers."""
REPORT_PAUSES_S = tuple(0.01 * 1.5**step for step in range(14))
"""Between looks for a mover's report of what it has just hashed. Nearly six seconds in all."""


async def publish(leadership: Leadership, call: Call) -> bytes | None:
    publication: Publication = call.given
    site = publication.site

    async def work() -> bytes:
        await leadership.scheduler.ask(
            call.token.name, lambda core, _: core.check_room_to_publish(call.token.tenant, site)
        )
        dataset = await _ask_site(leadership, call, site, "/v1/publish", publication, Dataset)

        def enter(core: Core, now_s: float) -> DatasetView | None:
            # The mover's answer may be stale by now: a removal or a crash can come in between. Its reports are not.
            return core.publish(dataset, site, call.caller, now_s) if core.has_reported(site, dataset.id) else None

        for pause_s in REPORT_PAUSES_S:
            if view := await leadership.scheduler.ask(call.token.name, enter):
                return msgspec.json.encode(view)
            await asyncio.sleep(pause_s)
        raise Unavailable(f"site {site} hashed {dataset.folder}, but does not report that it has it; publish it again")

    if site not in leadership.cluster.sites:
        raise Invalid("site", f"unknown site {site!r}")
    if leadership.cluster.sites[site].relay:
        raise Invalid("site", f"{site} is a relay, which only forwards")
    return await _as_job(leadership, call, work)


async def verify(leadership: Leadership, call: Call) -> bytes | None:
    site = call.path["site"]

    async def work() -> bytes:
        view = await leadership.scheduler.ask(
            call.token.name, lambda core, _: core.dataset(call.path["dataset"], call.token.tenant)
        )
        path = f"/v1/verify/{view.dataset.id}"
        found = await _ask_site(leadership, call, site, path, None, Verification)
        if found.damaged_chunks:
            await _hear_of_damage(leadership, call, view.dataset.id, site)
        return msgspec.json.encode(found)

    if site not in leadership.cluster.sites:
        raise NotFound(f"site: unknown site {site!r}")
    return await _as_job(leadership, call, work)


async def _hear_of_damage(leadership: Leadership, call: Call, dataset: str, site: str) -> None:
    """The site's inventory trails its answer. Waiting for it lets the caller ask for the repair straight away."""
    for pause_s in REPORT_PAUSES_S:
        if not await leadership.scheduler.ask(call.token.name, lambda core, _: core.holds_all(dataset, site)):
            return
        await asyncio.sleep(pause_s)


async def _as_job(leadership: Leadership, call: Call, work: Callable[[], Awaitable[bytes]]) -> bytes | None:
    key = call.token.name, call.key, call.fingerprint
    return await leadership.jobs.outcome(call.token.name, key, work, keep=call.key is not None)


async def _ask_site(
    leadership: Leadership, call: Call, site: str, path: str, body: msgspec.Struct | None, answer: type[T]
) -> T:
    """Of several movers the steward is asked. If another takes over meanwhile, that one is."""
    if not leadership.cluster.sites[site].movers:
        return await _ask_mover(leadership, site, path, body, answer)

    async def steward() -> tuple[str, str]:
        return await leadership.scheduler.ask(call.token.name, lambda core, _: core.steward(site))

    for _ in range(MAX_STEWARDS):
        mover, boot = await steward()
        asking = asyncio.create_task(leadership.peers.call_mover(mover, path, body, answer))
        try:
            async for _ in _while_there_is_hope(leadership, site, asking):
                if await steward() != (mover, boot):
                    break
            else:
                return asking.result()
        finally:
            asking.cancel()
    raise MoverFailed(f"the steward of {site}'s movers keeps changing")


async def _while_there_is_hope(leadership: Leadership, site: str, asking: asyncio.Task[T]) -> AsyncIterator[None]:
    """Yields at each heartbeat until the call has its outcome. If the steward has failed, a successor is waited for."""
    settings, heard_s = leadership.cluster.settings, time.monotonic()
    while time.monotonic() - heard_s < 2 * settings.silence_s:
        if asking.done():
            await asyncio.sleep(settings.heartbeat_s)
        elif (await asyncio.wait((asking,), timeout=settings.heartbeat_s))[1] and site in leadership.movers.heard():
            heard_s = time.monotonic()
        if asking.done() and not isinstance(asking.exception(), MoverFailed):
            return
        yield
    if not asking.done():
        raise MoverFailed(f"the movers of {site} went silent")


async def _ask_mover(leadership: Leadership, site: str, path: str, body: msgspec.Struct | None, answer: type[T]) -> T:
    """Has no time limit, so it goes by the mover's heartbeat instead."""
    if site not in leadership.movers:
        raise Unavailable(f"the mover of {site} is not connected")
    asking = asyncio.create_task(leadership.peers.call_mover(site, path, body, answer))
    try:
        absences = 0
        while absences < 2:
            await asyncio.wait((asking,), timeout=leadership.cluster.settings.silence_s)
            if asking.done():
                return asking.result()
            absences = 0 if site in leadership.movers else absences + 1
        raise MoverFailed(f"the mover of {site} went silent")
    finally:
        asking.cancel()
