"""A standby hands calls on to the leader, so any controller can be asked, also by a browser or by curl."""

import asyncio
from collections.abc import Mapping

import aiohttp
from aiohttp import web

from duecast.controller.controller import Controller
from duecast.controller.timing import PROXY_S
from duecast.model import protocol
from duecast.model.errors import Unavailable

FORWARDED_HEADER = "Duecast-Forwarded-For"
LOOK_S = 0.1
_UP = ("Authorization", protocol.KEY_HEADER)
_DOWN = ("Content-Type", "Retry-After", "WWW-Authenticate", protocol.CLOCK_HEADER)


async def forward(controller: Controller, request: web.Request, method: str, target: str, body: bytes) -> web.Response:
    """Gives up as soon as another leads: a frozen leader would never hang up."""
    leader = controller.leader
    forwarded = FORWARDED_HEADER in request.headers  # never twice, so never in a circle
    if not leader or leader == controller.name or forwarded:
        raise Unavailable("no controller leads just now: one is taking over, or the ledger has no quorum")
    headers = _pick(request.headers, _UP) | {FORWARDED_HEADER: request.remote or "unknown"}
    exchange = asyncio.create_task(_exchange(controller, leader, method, target, headers, body))
    try:
        for _ in range(round(PROXY_S / LOOK_S)):
            await asyncio.wait((exchange,), timeout=LOOK_S)
            if exchange.done() or controller.leader != leader:
                break
        if exchange.done() and (response := exchange.result()) is not None:
            return response
        raise Unavailable(f"the leader, {leader}, did not answer; the outcome is unknown")
    finally:
        exchange.cancel()


async def _exchange(
    controller: Controller, leader: str, method: str, target: str, headers: Mapping[str, str], body: bytes
) -> web.Response | None:
    try:
        async with controller.peers.call_controller(leader, method, target, headers, body or None) as response:
            return web.Response(
                status=response.status, body=await response.read(), headers=_pick(response.headers, _DOWN)
            )
    except (aiohttp.ClientError, OSError, ValueError):
        return None


def _pick(headers: Mapping[str, str], names: tuple[str, ...]) -> dict[str, str]:
    return {name: headers[name] for name in names if name in headers}
