"""Either end of a link, played by hand with a site's real certificate."""

import asyncio
import os
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager

from aiohttp import ClientSession, ClientWebSocketResponse, web

from duecast.config import Cluster, split_address
from duecast.mover.protocol import FRAME_HEADER, LINK_PATH, STREAM_MARK, STREAM_PREFACE, Frame
from duecast.mover.transfer.dialer import Dialer, cut
from duecast.net import sockets, tls


def frame(number: int, serial: int, size_bytes: int, *, last: bool) -> bytes:
    """A whole piece of zeros."""
    return FRAME_HEADER.pack(*Frame(number, serial, size_bytes, True, last, False, 0.0)) + bytes(size_bytes)


async def read_frame(stream: asyncio.StreamReader) -> Frame:
    header = Frame(*FRAME_HEADER.unpack(await stream.readexactly(FRAME_HEADER.size)))
    await stream.readexactly(header.size_bytes)
    return header


@asynccontextmanager
async def receiving(
    cluster: Cluster, site: str, sender: str, stream_site: str | None = None
) -> AsyncIterator[tuple[ClientWebSocketResponse, asyncio.StreamReader]]:
    """The messages and the one stream of a link. The stream may show the certificate of another site."""
    ticket, context = os.urandom(16), tls.client_context(cluster.certificates, ("site", stream_site or site))
    async with ClientSession() as session:
        dialer = Dialer(cluster, site, session)
        messages = await dialer.neighbour(sender, f"{LINK_PATH}?ticket={ticket.hex()}")
        try:
            (raw,) = await dialer.streams(messages, STREAM_PREFACE.pack(STREAM_MARK, ticket, 0, 1), 1)
            name = tls.identity("site", sender)
            reader, writer = await asyncio.open_connection(sock=raw, ssl=context, server_hostname=name)
            try:
                yield messages, reader
            finally:
                writer.transport.abort()
                await asyncio.gather(writer.wait_closed(), return_exceptions=True)
        finally:
            await cut(messages)


Speak = Callable[[web.WebSocketResponse, "asyncio.Future[asyncio.Transport]"], Awaitable[None]]


@asynccontextmanager
async def sending(cluster: Cluster, site: str, speak: Speak, stream_site: str | None = None) -> AsyncIterator[None]:
    """Listens in the site's place. `speak` gets each link's messages, and its first stream once that is open."""
    loop, streams = asyncio.get_running_loop(), dict[bytes, asyncio.Future[asyncio.Transport]]()
    context = tls.server_context(cluster.certificates, "site", stream_site or site)
    openings = list[asyncio.Task[None]]()

    async def link(request: web.Request) -> web.WebSocketResponse:
        stream = streams[bytes.fromhex(request.query["ticket"])] = loop.create_future()
        await (messages := web.WebSocketResponse()).prepare(request)
        await speak(messages, stream)
        return messages

    async def secure(raw: socket.socket, ticket: bytes) -> None:
        transport, _ = await loop.connect_accepted_socket(asyncio.Protocol, raw, ssl=context)
        try:
            streams[ticket].set_result(transport)
            await asyncio.Event().wait()
        finally:
            transport.abort()

    def take(raw: socket.socket, preface: bytes) -> None:
        openings.append(asyncio.create_task(secure(raw, STREAM_PREFACE.unpack(preface)[1])))

    app = web.Application()
    app.router.add_get(LINK_PATH, link)
    await (runner := web.AppRunner(app, shutdown_timeout=0.05)).setup()
    assert runner.server
    address, own = split_address(cluster.mover_addresses[site]), tls.server_context(cluster.certificates, "site", site)
    detour = sockets.Detour(STREAM_MARK, STREAM_PREFACE.size, take)
    openings.append(asyncio.create_task(sockets.serve(address, own, runner.server, 0, detour)))
    try:
        yield
    finally:
        for task in openings:
            task.cancel()
        await asyncio.gather(*openings, return_exceptions=True)
        await runner.cleanup()
