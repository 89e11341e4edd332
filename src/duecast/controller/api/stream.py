"""Events as server-sent CloudEvents. A stream from a standby runs on through a failover."""

import asyncio
from contextlib import suppress

import msgspec
from aiohttp import web

from duecast.controller.api import proxy
from duecast.controller.api.operations import EventFilter, events_after
from duecast.controller.api.problems import parse_query
from duecast.controller.controller import Controller
from duecast.controller.telemetry import cloud_events
from duecast.model.errors import Denied, Unavailable
from duecast.model.protocol import LINGER_S, EventPage

STALL_S = 30.0
"""A reader that takes nothing for this long is dropped. It can resume."""


async def stream_events(controller: Controller, request: web.Request) -> web.StreamResponse:
    after_text = request.headers.get("Last-Event-ID", "").rpartition("-")[2] or request.query.get("after", "0")
    after = parse_query({"after": after_text}, EventFilter).after
    response = web.StreamResponse(headers={"Content-Type": "text/event-stream", "Cache-Control": "no-cache"})
    prefix = controller.cluster.file.ledger.prefix
    with suppress(ConnectionError, TimeoutError, Denied):
        await response.prepare(request)
        while True:
            page = await _page(controller, request, after)
            text = b"".join(b"id: %d\ndata: %s\n\n" % (e.number, cloud_events.encode(e, prefix)) for e in page.events)
            async with asyncio.timeout(STALL_S):
                await response.write(text or b":\n\n")
            after = page.next
    return response


async def _page(controller: Controller, request: web.Request, after: int) -> EventPage:
    token = controller.credentials.authenticate(request.headers.get("Authorization"))  # it may have been revoked
    with suppress(Unavailable):
        if leadership := controller.leadership:
            return await events_after(leadership, token.name, EventFilter(after, linger=True))
        response = await proxy.forward(controller, request, "GET", f"/v1/events?after={after}&linger=true", b"")
        if response.status == 200 and isinstance(response.body, bytes):
            return msgspec.json.decode(response.body, type=EventPage)
    await asyncio.sleep(LINGER_S)
    return EventPage((), after)
