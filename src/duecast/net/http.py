"""An HTTP server that strangers may call: see connections.py for what a caller may cost it."""

from collections.abc import Callable
from typing import Any

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from duecast.net.connections import Accepted

REQUEST_CPU_S = 0.0001
"""About what aiohttp spends on a request outside its handler."""


def runner(app: web.Application, **options: Any) -> web.AppRunner:
    """Left to itself, aiohttp inflates every body, and reads on for ten seconds after it has refused one."""
    return web.AppRunner(app, access_log=None, auto_decompress=False, lingering_time=1, **options)


def guard(identify: Callable[[web.Request], str | None] = lambda _: None) -> Middleware:
    """The outermost middleware. `identify` names the caller to throttle, or gives None to go by its certificate."""

    @web.middleware
    async def guarded(request: web.Request, handler: Handler) -> web.StreamResponse:
        if isinstance(connection := request.transport, Accepted) and (caller := identify(request)):
            throttle = connection.throttle(caller)
            throttle.charge(REQUEST_CPU_S)
            return await throttle.run(handler(request))
        if request.get_extra_info("peercert"):
            return await handler(request)
        try:
            response = await handler(request)
        except web.HTTPException as error:
            error.force_close()
            raise
        response.force_close()
        return response

    return guarded
