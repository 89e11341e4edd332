"""Carries a site's control connection through a neighbour, for when it cannot reach the controllers itself.

The neighbour relays plain bytes, and only to a controller's address. TLS runs end to end, so it can neither read the
connection nor speak on it.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from socket import create_server

from aiohttp import ClientError, ClientWebSocketResponse, WSMsgType, web

from duecast.mover.transfer.dialer import Dialer, cut
from duecast.net.tasks import first_to_end

log = logging.getLogger(__name__)

_READ_BYTES = 1 << 16


async def splice(
    socket: ClientWebSocketResponse | web.WebSocketResponse,
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
    charge: Callable[[int], None] = lambda _: None,
) -> None:
    """Copies both ways until either end closes, and closes the other. `charge` hears of each message to the socket."""

    async def inward() -> None:
        async for frame in socket:
            if frame.type != WSMsgType.BINARY:
                return
            writer.write(frame.data)
            await writer.drain()

    async def outward() -> None:
        while data := await reader.read(_READ_BYTES):
            charge(len(data))
            await socket.send_bytes(data)

    try:
        await first_to_end(inward(), outward())
    except (ClientError, OSError) as error:
        log.debug("a tunnel broke: %s", error)
    finally:
        writer.close()
        await cut(socket)


@asynccontextmanager
async def tunnel(dialer: Dialer, neighbour: str, controller: str) -> AsyncIterator[tuple[str, int]]:
    """Gives a local address at which one connection reaches the controller."""

    async def carry() -> None:
        caller, _ = await asyncio.get_running_loop().sock_accept(entrance)
        await splice(socket, *await asyncio.open_connection(sock=caller))

    with create_server(("127.0.0.1", 0)) as entrance:
        entrance.setblocking(False)
        socket = await dialer.neighbour(neighbour, f"/v1/tunnel/{controller}")
        carrier = asyncio.create_task(carry())
        try:
            yield entrance.getsockname()
        finally:
            carrier.cancel()
            await asyncio.gather(carrier, return_exceptions=True)
            await cut(socket)
