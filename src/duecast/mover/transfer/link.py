"""The two ends of a link's WebSocket, which take a piece from the disk's buffer to TLS, and back, without copying it.

A general WebSocket joins and copies a frame several times (journal/mover-cpu.md). These ends know only what a sender
sends, which is whole binary frames. The small messages that go the other way are read by aiohttp.
"""

import asyncio
import base64
import os
import struct
from collections import deque
from collections.abc import Callable
from typing import Any

from aiohttp import web

from duecast.model.errors import Invalid
from duecast.mover.protocol import MAX_FRAME_BYTES

PATH = "/v1/link"
MAX_ANSWER_BYTES = 4096
MAX_UNREAD_BYTES = 1 << 18
MAX_UNREAD_FRAMES = 256

_BINARY, _CLOSE, _MASKED = 0x82, 0x88, 0x80
_LENGTH_BYTES = {126: 2, 127: 8}
_NO_MASK = bytes(4)  # a client must give one, to protect proxies, and none can see inside this TLS


def _header(size_bytes: int, masked: int = 0) -> bytes:
    if size_bytes < 126:
        return struct.pack("!BB", _BINARY, masked | size_bytes)
    if size_bytes < 1 << 16:
        return struct.pack("!BBH", _BINARY, masked | 126, size_bytes)
    return struct.pack("!BBQ", _BINARY, masked | 127, size_bytes)


async def send_frame(request: web.Request, head: bytes, tail: bytes | memoryview) -> None:
    """The sender's end. The request's WebSocket must have been prepared."""
    if request.transport is None or request.transport.is_closing():
        raise ConnectionResetError("the neighbour hung up")
    request.transport.writelines((_header(len(head) + len(tail)) + head, tail))
    await request.writer.drain()


class LinkSocket(asyncio.BufferedProtocol):
    """The receiver's end. It always knows how many bytes come next, and offers a buffer for just those."""

    _transport: asyncio.Transport

    def __init__(self, host: str, path: str = PATH) -> None:
        self._host, self._path = host, path
        self._answer = bytearray()
        self._frames: deque[memoryview] = deque()
        self._unread_bytes = 0
        self._open = False
        self._error: Exception | None = None
        self._stirred, self._writable = asyncio.Event(), asyncio.Event()
        self._writable.set()
        self._expect(1, self._take_answer)

    async def opened(self) -> None:
        await self._until(lambda: self._open)

    async def receive(self) -> memoryview:
        """Raises OSError or Invalid once the connection has ended, and all that came before has been taken."""
        await self._until(lambda: self._frames)
        frame = self._frames.popleft()
        self._unread_bytes -= len(frame)
        if not self._frames:
            self._transport.resume_reading()
        return frame

    async def send(self, message: bytes) -> None:
        await self._writable.wait()
        self._transport.write(_header(len(message), _MASKED) + _NO_MASK + message)

    def get_extra_info(self, name: str) -> Any:
        return self._transport.get_extra_info(name)

    def abort(self) -> None:
        self._fail(ConnectionAbortedError("this end hung up"))

    async def _until(self, done: Callable[[], object]) -> None:
        while not done():
            if self._error:
                raise self._error
            self._stirred.clear()
            await self._stirred.wait()

    # What the transport calls.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self._transport, key = transport, base64.b64encode(os.urandom(16)).decode()
        transport.write(
            f"GET {self._path} HTTP/1.1\r\nHost: {self._host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            f"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\n\r\n".encode()
        )

    def connection_lost(self, exc: Exception | None) -> None:
        self._fail(exc if isinstance(exc, OSError) else ConnectionResetError("the neighbour hung up"))

    def pause_writing(self) -> None:
        self._writable.clear()

    def resume_writing(self) -> None:
        self._writable.set()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer[self._filled :]

    def buffer_updated(self, nbytes: int) -> None:
        self._filled += nbytes
        if self._filled == len(self._buffer):
            self._then(self._buffer)

    # What comes next: the answer to the upgrade, and then for each frame its start, its length and the frame.

    def _expect(self, size_bytes: int, then: Callable[[memoryview], None]) -> None:
        self._buffer, self._filled, self._then = memoryview(bytearray(size_bytes)), 0, then

    def _take_answer(self, byte: memoryview) -> None:
        self._answer += byte
        if not self._answer.endswith(b"\r\n\r\n") and len(self._answer) < MAX_ANSWER_BYTES:
            self._filled = 0
        elif self._answer.startswith(b"HTTP/1.1 101 ") and len(self._answer) < MAX_ANSWER_BYTES:
            self._open = True
            self._stirred.set()
            self._expect(2, self._take_start)
        else:
            self._fail(ConnectionRefusedError(f"it answered {bytes(self._answer.splitlines()[0][:60])!r}"))

    def _take_start(self, start: memoryview) -> None:
        if start[0] == _CLOSE:
            self.connection_lost(None)
        elif start[0] != _BINARY or start[1] & _MASKED:
            self._fail(Invalid("message", "is not a whole binary frame"))
        elif start[1] in _LENGTH_BYTES:
            self._expect(_LENGTH_BYTES[start[1]], self._take_length)
        else:
            self._take_length(start[1:])

    def _take_length(self, length: memoryview) -> None:
        if 0 < (size_bytes := int.from_bytes(length)) <= MAX_FRAME_BYTES:
            self._expect(size_bytes, self._take_frame)
        else:
            self._fail(Invalid("message", f"cannot have {size_bytes} bytes"))

    def _take_frame(self, frame: memoryview) -> None:
        self._frames.append(frame)
        self._unread_bytes += len(frame)
        if self._unread_bytes > MAX_UNREAD_BYTES or len(self._frames) >= MAX_UNREAD_FRAMES:
            self._transport.pause_reading()
        self._stirred.set()
        self._expect(2, self._take_start)

    def _fail(self, error: Exception) -> None:
        self._error = self._error or error
        self._stirred.set()
        self._transport.abort()
