"""The transport and the link's ends on real sockets, against ordinary TLS peers."""

import asyncio
import contextlib
import random
import socket
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

import pytest

from duecast.net import sockets, tls
from tests.mover.rig import Rig, until


class Echo(asyncio.Protocol):
    """Stops reading while it cannot write, so a slow caller exercises both kinds of flow control."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self.transport = transport

    def data_received(self, data: bytes) -> None:
        scratch = bytearray(data)
        self.transport.write(scratch)
        scratch[:] = bytes(len(data))

    def pause_writing(self) -> None:
        self.transport.pause_reading()

    def resume_writing(self) -> None:
        self.transport.resume_reading()


Call = Callable[[], Awaitable[tuple[asyncio.StreamReader, asyncio.StreamWriter]]]


@pytest.fixture
def rig(tmp_path: Path) -> Rig:
    return Rig(tmp_path, "a-b")


@contextlib.asynccontextmanager
async def echoing(rig: Rig) -> AsyncIterator[Call]:
    async def call() -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        context = tls.client_context(rig.cluster.certificates, ("site", "b"))
        streams = await asyncio.open_connection(*address, ssl=context, server_hostname=tls.identity("site", "a"))
        writers.append(streams[1])
        return streams

    address, writers = ("127.0.0.1", rig.ports["a"]), list[asyncio.StreamWriter]()
    server = asyncio.create_task(
        sockets.serve(address, tls.server_context(rig.cluster.certificates, "site", "a"), Echo)
    )
    await asyncio.sleep(0)
    try:
        async with asyncio.timeout(60):
            yield call
    finally:
        server.cancel()
        await asyncio.wait([server])
        await until(lambda: all(writer.is_closing() for writer in writers))  # the server has ended them all
        await asyncio.gather(*(writer.wait_closed() for writer in writers), return_exceptions=True)


async def test_everything_arrives_in_order_when_the_reader_is_slow(rig: Rig) -> None:
    data = random.Random(1).randbytes(30_000_000)
    async with echoing(rig) as call:
        reader, writer = await call()
        writer.write(data)
        await asyncio.sleep(0.5)
        assert await reader.readexactly(len(data)) == data


async def test_callers_who_say_nothing_or_nonsense_keep_nobody_out(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(sockets, "MAX_CONNECTIONS", 8)
    async with echoing(rig) as call:
        with contextlib.ExitStack() as stack:
            for number in range(30):
                idle = stack.enter_context(socket.create_connection(("127.0.0.1", rig.ports["a"])))
                idle.sendall(b"GET / HTTP/1.1\r\n\r\n" if number % 3 == 0 else b"")
                await asyncio.sleep(0.01)
            reader, writer = await call()
            writer.write(b"hello")
            assert await reader.readexactly(5) == b"hello"


async def test_a_caller_that_gave_up_while_it_waited_costs_no_handshake(rig: Rig) -> None:
    context, greeting = tls.client_context(rig.cluster.certificates, ("site", "b")), ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), greeting, server_hostname=tls.identity("site", "a")).do_handshake()
    async with echoing(rig):
        with socket.socket() as caller, contextlib.suppress(ConnectionResetError):
            caller.connect(("127.0.0.1", rig.ports["a"]))
            caller.sendall(greeting.read())
            caller.shutdown(socket.SHUT_WR)
            caller.setblocking(False)
            assert not await asyncio.get_running_loop().sock_recv(caller, 100)
