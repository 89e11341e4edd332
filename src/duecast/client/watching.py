"""Following one request. A miss is never silent: if no controller is there to say so, the watcher does."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable

from msgspec.structs import replace

from duecast.client.transport import RETRY_S, Transport
from duecast.model.api import RequestView
from duecast.model.errors import Unavailable

POLL_S = 0.5
UNHEARD = "no controller answers and the promise is near, so nobody can confirm that it will be kept"


def will_miss(view: RequestView) -> bool:
    return any(destination.state == "will_miss" for destination in view.destinations)


async def follow(
    view: RequestView, get: Callable[[], Awaitable[RequestView]], transport: Transport
) -> AsyncGenerator[RequestView, None]:
    """Yields `view`, and each different one until the request has ended."""
    yield view
    while view.state == "active":
        # A poll and its grace take 3/4 of the deadline check, so the alarm still comes before the promise.
        await asyncio.sleep(min(POLL_S, transport.deadline_check_s / 4))
        poll = asyncio.create_task(_insist(get))
        try:
            await asyncio.wait((poll,), timeout=_until_alarm_s(view, transport))
            if not poll.done() and (warned := _warned(view)) != view:
                yield (view := warned)
            latest = await poll
        finally:
            poll.cancel()
            await asyncio.wait((poll,))
        if latest != view:
            yield (view := latest)


async def _insist(get: Callable[[], Awaitable[RequestView]]) -> RequestView:
    while True:  # an outage does not end a watch; the caller's own time limit does
        try:
            return await get()
        except Unavailable:
            await asyncio.sleep(RETRY_S)


def _until_alarm_s(view: RequestView, transport: Transport) -> float:
    promised_s = (view.promised or view.deadline).timestamp()
    return max(promised_s - transport.deadline_check_s - transport.now_s(), min(transport.deadline_check_s / 2, 2.0))


def _warned(view: RequestView) -> RequestView:
    return replace(
        view,
        destinations=tuple(
            replace(each, state="will_miss", detail=UNHEARD, estimate=None)
            if each.state in ("on_track", "at_risk")
            else each
            for each in view.destinations
        ),
    )
