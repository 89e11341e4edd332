"""Makes and accepts the connections that a `TlsTransport` carries."""

import asyncio
import errno
import logging
import select
import socket
import ssl
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from typing import Any
from weakref import WeakSet

from duecast.net.transport import AnyProtocol, TlsTransport

log = logging.getLogger(__name__)

HANDSHAKE_S = 30.0
MAX_HANDSHAKES = 256
"""One more drops the oldest, so that callers who say nothing cannot keep the others out."""
ACCEPT_AGAIN_S = 0.1
ACCEPTS = 16
"""In one round of the event loop. A thousand handshakes in a row would hold up everything else for seconds."""


async def connect(address: tuple[str, int], context: ssl.SSLContext, name: str, protocol: AnyProtocol) -> None:
    """Tries each address of the host in turn. The other end must show a certificate for `name`."""
    failure = OSError(f"{address[0]} has no address")
    for family, _, _, _, target in await _resolve(*address):
        try:
            with socket.socket(family) as raw:
                raw.setblocking(False)
                await asyncio.get_running_loop().sock_connect(raw, target)
                await _secure(raw, context, name, lambda: protocol)
                return
        except OSError as error:
            failure = error
    raise failure


async def serve(
    address: tuple[str | None, int], context: ssl.SSLContext, greet: Callable[[], AnyProtocol], more_callers: int = 0
) -> None:
    """Listens, on every interface if there is no host, until it is cancelled. Then it ends every connection.

    It has room for `more_callers` at once, beyond the usual number.
    """
    porch = _Porch(context, greet, MAX_HANDSHAKES + more_callers)
    with ExitStack() as stack:
        await porch.run([stack.enter_context(each) for each in _listen(await _resolve(*address), porch.room)])


class _Porch:
    """Where callers are until their handshake is done."""

    def __init__(self, context: ssl.SSLContext, greet: Callable[[], AnyProtocol], room: int) -> None:
        self._context, self._greet, self.room = context, greet, room
        self._tasks = asyncio.TaskGroup()
        self._handshakes: dict[asyncio.Task[None], None] = {}  # the oldest first
        self._admitted: WeakSet[TlsTransport] = WeakSet()

    async def run(self, listeners: list[socket.socket]) -> None:
        try:
            async with self._tasks:
                for listener in listeners:
                    self._tasks.create_task(self._accept(listener))
        finally:
            for transport in list(self._admitted):
                transport.abort()

    async def _accept(self, listener: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        while True:
            await _ready(listener, loop.add_reader, loop.remove_reader)
            try:
                for _ in range(ACCEPTS):
                    self._begin(listener.accept()[0])
            except BlockingIOError:
                continue
            except OSError as error:  # the caller has left, or descriptors have run out
                log.debug("cannot accept a caller: %s", error)
                await asyncio.sleep(ACCEPT_AGAIN_S)

    def _begin(self, raw: socket.socket) -> None:
        if len(self._handshakes) >= self.room:
            del self._handshakes[oldest := next(iter(self._handshakes))]
            oldest.cancel()
        self._handshakes[task := self._tasks.create_task(self._admit(raw))] = None
        task.add_done_callback(lambda _: self._handshakes.pop(task, None))
        task.add_done_callback(lambda _: raw.close())  # it may never have run

    async def _admit(self, raw: socket.socket) -> None:
        try:
            async with asyncio.timeout(HANDSHAKE_S):
                self._admitted.add(await _secure(raw, self._context, None, self._greet))
        except OSError as error:
            log.debug("a caller did not get through the handshake: %s", error)


def _listen(addresses: Sequence[tuple[Any, ...]], backlog: int) -> list[socket.socket]:
    listeners: list[socket.socket] = []
    for family, _, _, _, own in dict.fromkeys(addresses):
        try:
            listeners.append(socket.create_server(own, family=family, backlog=backlog))
            listeners[-1].setblocking(False)
        except OSError as error:  # a machine may lack IPv6, but not every address
            if error.errno not in (errno.EAFNOSUPPORT, errno.EADDRNOTAVAIL) or family != socket.AF_INET6:
                for listener in listeners:
                    listener.close()
                raise
    if not listeners:
        raise OSError(errno.EADDRNOTAVAIL, "this machine has no such address")
    return listeners


async def _resolve(host: str | None, port: int) -> Sequence[tuple[Any, ...]]:
    """A name takes a thread to look up. A number does not."""
    try:
        return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE | socket.AI_NUMERICHOST)
    except socket.gaierror:
        return await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)


async def _secure(
    raw: socket.socket, context: ssl.SSLContext, name: str | None, greet: Callable[[], AnyProtocol]
) -> TlsTransport:
    """Shakes hands, as the client if it is given the server's name. Takes the descriptor out of `raw`."""
    loop = asyncio.get_running_loop()
    raw.setblocking(False)
    raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with ExitStack() as unless_done:
        secured = unless_done.enter_context(
            context.wrap_socket(raw, server_side=name is None, server_hostname=name, do_handshake_on_connect=False)
        )
        secured.getpeername()  # raises if the caller has left already, in which case it has not been wrapped
        if name is None and _has_hung_up(secured):
            raise ConnectionResetError("it gave up while it waited")
        while True:
            try:
                secured.do_handshake()
            except ssl.SSLWantReadError:
                await _ready(secured, loop.add_reader, loop.remove_reader)
            except ssl.SSLWantWriteError:
                await _ready(secured, loop.add_writer, loop.remove_writer)
            else:
                transport = TlsTransport(secured, greet())
                unless_done.pop_all()
                return transport


def _has_hung_up(caller: socket.socket) -> bool:
    """Its greeting can still be read. A server that is behind would answer only such callers, and so stay behind."""
    poll = select.poll()
    poll.register(caller, select.POLLRDHUP)
    return bool(poll.poll(0))


async def _ready(
    watched: socket.socket, watch: Callable[[int, Callable[[], None]], None], unwatch: Callable[[int], bool]
) -> None:
    ready = asyncio.Event()
    watch(watched.fileno(), ready.set)
    try:
        await ready.wait()
    finally:
        unwatch(watched.fileno())
