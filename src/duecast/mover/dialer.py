"""Opens and ends a mover's WebSockets. The other end must show the certificate of the daemon that was meant."""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Coroutine
from typing import Any

from aiohttp import ClientSession, ClientWebSocketResponse, web
from yarl import URL

from duecast.config import Cluster, split_address
from duecast.mover.link import Link
from duecast.mover.protocol import MAX_FRAME_BYTES
from duecast.net import tls
from duecast.net.sockets import connect

MAX_ORDERS_BYTES = 64 << 20


class Dialer:
    def __init__(self, cluster: Cluster, site: str, session: ClientSession) -> None:
        self._cluster, self._site, self._session = cluster, site, session
        self._context = tls.client_context(cluster.certificates, ("site", site))

    async def link(self, name: str) -> Link:
        address, identity = self._cluster.address_over_link(name, self._site), tls.identity("site", name)
        link = Link(identity)
        async with asyncio.timeout(self._cluster.settings.silence_s):
            await connect(address, self._context, identity, link)
            try:
                await link.opened()
            except asyncio.CancelledError:
                link.abort()
                raise
        return link

    async def neighbour(self, name: str, path: str) -> ClientWebSocketResponse:
        address = self._cluster.address_over_link(name, self._site)
        return await self._open(address, path, tls.identity("site", name), MAX_FRAME_BYTES)

    async def controller(self, name: str, through: tuple[str, int] | None = None) -> ClientWebSocketResponse:
        address = through or split_address(self._cluster.controllers[name].address)
        return await self._open(address, "/v1/mover", tls.identity("controller", name), MAX_ORDERS_BYTES)

    async def _open(
        self, address: tuple[str, int], path: str, identity: str, limit_bytes: int
    ) -> ClientWebSocketResponse:
        url = URL.build(scheme="wss", host=address[0], port=address[1], path=path)
        async with asyncio.timeout(self._cluster.settings.silence_s):
            return await self._session.ws_connect(
                url, ssl=self._context, server_hostname=identity, max_msg_size=limit_bytes
            )


async def cut(connection: Link | ClientWebSocketResponse | web.WebSocketResponse) -> None:
    """Ends a connection without waiting for a peer that may be gone, and drops what is still queued for it."""
    with contextlib.suppress(OSError, AttributeError):  # the latter is how a TLS transport says that it is closed
        if raw := connection.get_extra_info("socket"):
            raw.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            raw.shutdown(socket.SHUT_RDWR)
    if isinstance(connection, Link):
        connection.abort()
    elif isinstance(connection, ClientWebSocketResponse) or connection.prepared:  # or it left during the handshake
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0.1):  # not wait_for, which in Python 3.11 can swallow a cancellation
                await connection.close()


async def first_to_end(*jobs: Coroutine[Any, Any, object]) -> None:
    """Runs them until one returns or raises, and cancels the rest."""
    tasks = [asyncio.create_task(job) for job in jobs]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    for task in done:
        task.result()
