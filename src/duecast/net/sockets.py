"""Accepts the connections that a `TlsTransport` carries."""

import asyncio
import errno
import logging
import resource
import select
import socket
import ssl
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from typing import Any, NamedTuple

from duecast.net import tls
from duecast.net.connections import ANONYMOUS_S, Accepted, Connections
from duecast.net.transport import TlsTransport

log = logging.getLogger(__name__)

MAX_CONNECTIONS = 256
"""For each port, those in their handshake included, unless its server asks for more."""
ACCEPT_AGAIN_S = 0.1
ACCEPTS = 16
"""In one round of the event loop. A thousand handshakes in a row would hold up everything else for seconds."""


class Detour(NamedTuple):
    """A caller whose first bytes are the `mark` is not spoken to. `take` gets its socket and its whole preface."""

    mark: bytes
    preface_bytes: int
    take: Callable[[socket.socket, bytes], None]


async def serve(
    address: tuple[str | None, int],
    context: ssl.SSLContext,
    greet: Callable[[], asyncio.Protocol],
    more_callers: int = 0,
    detour: Detour | None = None,
) -> None:
    """Listens, on every interface if there is no host, until it is cancelled. Then it ends every connection.

    It has room for `more_callers` at once, beyond the usual number.
    """
    max_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    with suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (max_files, max_files))
    # Callers must never take the descriptors that the daemon needs for its files and its own calls.
    room = min(MAX_CONNECTIONS + more_callers, resource.getrlimit(resource.RLIMIT_NOFILE)[0] * 3 // 4)
    with ExitStack() as stack:
        listeners = [stack.enter_context(each) for each in _listen(await _resolve(*address), room)]
        await _Listener(context, greet, room, detour).run(listeners)


class _Listener:
    """Accepts callers, and shakes hands with them."""

    def __init__(
        self, context: ssl.SSLContext, greet: Callable[[], asyncio.Protocol], room: int, detour: Detour | None
    ) -> None:
        self._detour = detour
        self._context, self._greet, self._connections = context, greet, Connections(room)
        self._tasks = asyncio.TaskGroup()
        self._turns = asyncio.Semaphore(4 * ACCEPTS)

    async def run(self, listeners: list[socket.socket]) -> None:
        try:
            async with self._tasks:
                for listener in listeners:
                    self._tasks.create_task(self._accept(listener))
        finally:
            self._connections.end_all()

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
        task = self._tasks.create_task(self._admit(raw))
        self._connections.put(None, task, task.cancel)
        task.add_done_callback(self._connections.discard)
        task.add_done_callback(lambda _: raw.close())  # it may never have run

    async def _admit(self, raw: socket.socket) -> None:
        try:
            async with asyncio.timeout(ANONYMOUS_S):
                raw.setblocking(False)
                if not (self._detour and await _divert(raw, self._detour)):
                    await _secure(raw, self._context, self._carry, self._turns)
        except OSError as error:
            log.debug("a caller did not get through the handshake: %s", error)

    def _carry(self, secured: ssl.SSLSocket) -> TlsTransport:
        self._connections.discard(asyncio.current_task())
        return Accepted(secured, self._greet(), self._connections)


async def _divert(raw: socket.socket, detour: Detour) -> bool:
    loop, preface = asyncio.get_running_loop(), b""
    await _ready(raw, loop.add_reader, loop.remove_reader)
    if raw.recv(1, socket.MSG_PEEK) != detour.mark[:1]:
        return False
    while len(preface) < detour.preface_bytes:
        if not (more := await loop.sock_recv(raw, detour.preface_bytes - len(preface))):
            raise ConnectionResetError("it hung up")
        preface += more
    if preface.startswith(detour.mark):
        detour.take(socket.socket(fileno=raw.detach()), preface)
    return True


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
    raw: socket.socket,
    context: ssl.SSLContext,
    carry: Callable[[ssl.SSLSocket], TlsTransport],
    turns: asyncio.Semaphore,
) -> None:
    """Shakes hands with a caller. Takes the descriptor out of `raw`.

    `turns` bounds the steps that all handshakes take in one round of the event loop, should many speak at once.
    """
    loop = asyncio.get_running_loop()
    raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with ExitStack() as unless_done:
        secured = unless_done.enter_context(tls.wrap(raw, context))
        secured.getpeername()  # raises if the caller has left already, in which case it has not been wrapped
        if _has_hung_up(secured):
            raise ConnectionResetError("it gave up while it waited")
        while True:
            try:
                secured.do_handshake()
            except ssl.SSLWantReadError:
                await _ready(secured, loop.add_reader, loop.remove_reader)
                await turns.acquire()
                loop.call_soon(turns.release)
            except ssl.SSLWantWriteError:
                await _ready(secured, loop.add_writer, loop.remove_writer)
            else:
                carry(secured)
                unless_done.pop_all()
                return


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
