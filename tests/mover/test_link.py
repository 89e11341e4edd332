"""The receiver's end of a link reads frames from another machine. Whatever comes, the worst is a clear error."""

import asyncio

import pytest
from aiohttp import web
from hypothesis import given
from hypothesis import strategies as st

from duecast.model.errors import Invalid
from duecast.mover import protocol
from duecast.mover.protocol import MAX_FRAME_BYTES, Piece
from duecast.mover.transfer.link import LinkSocket
from duecast.net import tls
from duecast.net.sockets import connect
from tests.mover.rig import Rig

SWITCHED = b"HTTP/1.1 101 Switching Protocols\r\n\r\n"
SIZES = [1, 125, 126, 16_384, 65_535, 65_536, 300_000, 3, 5_000_000, 2]


class Sink(asyncio.Transport):
    aborted = False

    def write(self, data: bytes | bytearray | memoryview) -> None: ...

    def resume_reading(self) -> None: ...

    def abort(self) -> None:
        self.aborted = True


async def frames_in(stream: bytes, step_bytes: int) -> tuple[list[bytes], Exception]:
    link, transport, frames = LinkSocket("a"), Sink(), list[bytes]()
    link.connection_made(transport)
    while stream and not transport.aborted:
        buffer = link.get_buffer(-1)
        assert 0 < len(buffer) <= MAX_FRAME_BYTES
        count = min(step_bytes, len(buffer), len(stream))
        buffer[:count], stream = stream[:count], stream[count:]
        link.buffer_updated(count)
    link.connection_lost(None)
    try:
        while True:
            frames.append(bytes(await link.receive()))
    except (OSError, Invalid) as error:
        return frames, error


@given(
    st.lists(st.binary(min_size=1, max_size=125), max_size=5), st.binary() | st.binary().map(b"\x82".__add__), st.data()
)
def test_frames_survive_any_cutting_and_any_nonsense_after_them(
    sent: list[bytes], rest: bytes, data: st.DataObject
) -> None:
    stream = SWITCHED + b"".join(bytes([0x82, len(frame)]) + frame for frame in sent) + rest
    assert asyncio.run(frames_in(stream, data.draw(st.integers(1, 200))))[0][: len(sent)] == sent


@pytest.mark.parametrize(
    ("stream", "complaint"),
    [
        (b"HTTP/1.1 403 Forbidden\r\n\r\n\x82\x01x", "403 Forbidden"),
        (b"HTTP/1.1 101 " + bytes(5000), "it answered"),
        (SWITCHED + b"\x81\x01x", "binary"),
        (SWITCHED + b"\x02\x01x", "whole"),
        (SWITCHED + b"\x82\x00", "0 bytes"),
        (SWITCHED + b"\x82\x7f" + bytes([255] * 8), "cannot have"),
    ],
)
async def test_what_no_sender_sends_ends_the_connection(stream: bytes, complaint: str) -> None:
    frames, error = await frames_in(stream, 100)
    assert not frames
    assert complaint in str(error)


@pytest.mark.parametrize("size_bytes", SIZES)
def test_a_piece_that_is_not_copied_is_the_same_message(size_bytes: int) -> None:
    piece = Piece(2**40, 1.5, True, memoryview(bytes(size_bytes)))
    assert b"".join(protocol.encode_apart(piece)) == protocol.encode(piece)


async def test_it_talks_with_an_ordinary_websocket_server(tmp_path_factory: pytest.TempPathFactory) -> None:
    async def echo(request: web.Request) -> web.WebSocketResponse:
        socket = web.WebSocketResponse(max_msg_size=0)
        await socket.prepare(request)
        async for frame in socket:
            await socket.send_bytes(frame.data)
        return socket

    rig, app, link = Rig(tmp_path_factory.mktemp("rig"), "a-b"), web.Application(), LinkSocket("a")
    folder, address = rig.cluster.certificates, ("127.0.0.1", rig.ports["a"])
    app.router.add_get("/v1/link", echo)
    await (runner := web.AppRunner(app)).setup()
    await web.TCPSite(runner, *address, ssl_context=tls.server_context(folder, "site", "a")).start()
    await connect(address, tls.client_context(folder, ("site", "b")), tls.identity("site", "a"), link)
    try:
        await link.opened()
        for size_bytes in SIZES:
            await link.send(bytes([size_bytes % 251]) * size_bytes)
        for size_bytes in SIZES:
            assert await link.receive() == bytes([size_bytes % 251]) * size_bytes
    finally:
        link.abort()
        await runner.cleanup()
