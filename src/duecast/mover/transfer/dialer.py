"""Opens and ends a mover's connections. The other end must show the certificate of the daemon that was meant."""

import asyncio
import contextlib
import fcntl
import socket
import struct
import termios

from aiohttp import ClientSession, ClientWebSocketResponse, web
from yarl import URL

from duecast.config import Cluster, split_address
from duecast.model.errors import ungrouped
from duecast.mover.protocol import MAX_MESSAGE_BYTES
from duecast.mover.state_machine.timing import Timing
from duecast.mover.transfer.lanes import Terms
from duecast.net import patches, tls
from duecast.net.tasks import at_most

MAX_ORDERS_BYTES = 64 << 20


class Dialer:
    def __init__(self, cluster: Cluster, mover: str, session: ClientSession) -> None:
        self._cluster, self.mover, self._site, self._session = cluster, mover, cluster.site_of(mover), session
        self._context = tls.client_context(cluster.certificates, ("site", self._site))
        self._query = {} if mover == self._site else {"mover": mover}

    def terms(self, peer: str) -> Terms:
        cluster, settings = self._cluster, self._cluster.settings
        times = Timing(settings).piece_s, Timing(settings).tick_s, settings.silence_s
        return Terms(cluster.certificates, self._site, cluster.site_of(peer), *times, cluster.store_of(self.mover))

    async def streams(self, messages: ClientWebSocketResponse, preface: bytes, count: int) -> list[socket.socket]:
        """Opens bare connections to where a link's WebSocket leads."""
        loop, address = asyncio.get_running_loop(), messages.get_extra_info("peername")
        if address is None:
            raise ConnectionResetError("the neighbour hung up")

        async def connect(stream: socket.socket) -> None:
            stream.setblocking(False)
            await loop.sock_connect(stream, address)
            await loop.sock_sendall(stream, preface)

        with contextlib.ExitStack() as unless_done, ungrouped(OSError):
            family = socket.AF_INET6 if ":" in address[0] else socket.AF_INET
            streams = [unless_done.enter_context(socket.socket(family)) for _ in range(count)]
            async with asyncio.timeout(2 * self._cluster.settings.silence_s), asyncio.TaskGroup() as calls:
                for stream in streams:
                    calls.create_task(connect(stream))
            unless_done.pop_all()
        return streams

    async def neighbour(self, peer: str, path: str) -> ClientWebSocketResponse:
        address, identity = self._locate(peer)
        return await self._open(address, path, identity, MAX_MESSAGE_BYTES)

    async def controller(self, name: str, through: tuple[str, int] | None = None) -> ClientWebSocketResponse:
        """Through a neighbour only the leader accepts. Directly any does, and lets us wait until it leads."""
        address = through or split_address(self._cluster.controllers[name].address)
        path = f"/v1/mover?{patches.WANTED}" + ("" if through else "&wait")
        return await self._open(address, path, tls.identity("controller", name), MAX_ORDERS_BYTES)

    def _locate(self, peer: str) -> tuple[tuple[str, int], str]:
        """The address of a neighbour's mover, and the identity in its certificate."""
        return self._cluster.address_over_link(peer, self._site), tls.identity("site", self._cluster.site_of(peer))

    async def _open(
        self, address: tuple[str, int], path: str, identity: str, limit_bytes: int
    ) -> ClientWebSocketResponse:
        url = URL.build(scheme="wss", host=address[0], port=address[1]).join(URL(path)).update_query(self._query)
        async with asyncio.timeout(self._cluster.settings.silence_s):
            return await self._session.ws_connect(
                url, ssl=self._context, server_hostname=identity, max_msg_size=limit_bytes
            )


def is_acknowledged(connection: ClientWebSocketResponse) -> bool:
    """Whether the other end's kernel has confirmed all that we sent. Then the way there and back works."""
    with contextlib.suppress(OSError, ValueError, AttributeError):  # as in `cut`
        return fcntl.ioctl(connection.get_extra_info("socket").fileno(), termios.TIOCOUTQ, bytes(4)) == bytes(4)
    return False


def leave_nothing_behind(connection: ClientWebSocketResponse | web.WebSocketResponse) -> None:
    """When it is closed, be it by our death, the kernel drops what is queued, and does not go on sending it."""
    with contextlib.suppress(OSError, AttributeError):  # as in `cut`
        if raw := connection.get_extra_info("socket"):
            raw.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


async def cut(connection: ClientWebSocketResponse | web.WebSocketResponse) -> None:
    """Ends a connection without waiting for a peer that may be gone, and drops what is still queued for it."""
    leave_nothing_behind(connection)
    with contextlib.suppress(OSError, AttributeError):  # the latter is how a TLS transport says that it is closed
        if raw := connection.get_extra_info("socket"):
            raw.shutdown(socket.SHUT_RDWR)
    if isinstance(connection, ClientWebSocketResponse) or connection.prepared:  # or it left during the handshake
        await at_most(0.1, connection.close())
