"""An asyncio transport for accepted connections, whose TLS works on the socket itself.

asyncio's own reads and decrypts up to 256 kB before anybody can object, and cannot say what that cost. This one asks
before each record, which is what the limits in connections.py rest on. No chunk passes through it.
"""

import asyncio
import contextlib
import socket
import ssl
from collections import deque
from collections.abc import Iterable
from typing import TypeAlias

Data: TypeAlias = bytes | bytearray | memoryview

RECORD_BYTES = 1 << 14
MAX_UNSENT_BYTES = 1 << 16
"""Beyond this the protocol is asked to stop writing."""
TURN_READS = 4
"""After so many records, a connection lets the others have their turn."""
LINGER_S = 30.0

_NOT_NOW = ssl.SSLWantReadError, ssl.SSLWantWriteError
_ENDED = OSError, ValueError  # the latter is how a TLS socket says that it has been shut down


class TlsTransport(asyncio.Transport):
    """Owns the socket, whose handshake is done. Read-only data is not copied, and must not change until it is sent."""

    def __init__(self, secured: ssl.SSLSocket, protocol: asyncio.Protocol) -> None:
        ends = {"peercert": secured.getpeercert(), "peername": secured.getpeername(), "sockname": secured.getsockname()}
        super().__init__(ends | {"socket": secured, "sslcontext": secured.context})
        self._socket, self._protocol, self._loop = secured, protocol, asyncio.get_running_loop()
        self._unsent: deque[memoryview] = deque()
        self._unsent_bytes, self._received_bytes = 0, 0
        self._reading = self._blocked = self._held_back = self._closing = self._closed = False
        protocol.connection_made(self)
        self.resume_reading()

    def is_reading(self) -> bool:
        return self._reading

    def pause_reading(self) -> None:
        if self._reading:
            self._reading = False
            self._loop.remove_reader(self._socket.fileno())

    def resume_reading(self) -> None:
        if not self._reading and not self._closing:
            self._reading = True
            self._loop.add_reader(self._socket.fileno(), self._read)
            self._read_what_tls_holds()

    def _read_what_tls_holds(self) -> None:
        """The kernel knows nothing of the rest of a record that has been decrypted, and so would not wake us for it."""
        if self._reading and self._socket.pending():
            self._loop.call_soon(self._read)

    def _may_read(self) -> bool:
        """Asked before each read. A subclass that says no must stop the event loop from calling again."""
        return True

    def _read(self) -> None:
        try:
            for _ in range(TURN_READS):
                if not self._reading or not self._may_read():
                    return
                if data := self._socket.read(RECORD_BYTES):
                    self._received_bytes += len(data)
                    self._protocol.data_received(data)
                else:
                    self._end(None)
        except _NOT_NOW:
            return
        except _ENDED as error:
            self._end(error)
        self._read_what_tls_holds()

    def write(self, data: Data) -> None:
        self.writelines([data])

    def writelines(self, list_of_data: Iterable[Data]) -> None:
        if self._closing:
            return
        for view in (memoryview(data) for data in list_of_data if data):
            self._unsent.append(view if view.readonly else memoryview(bytes(view)))
            self._unsent_bytes += len(view)
        if not self._blocked:
            self._write()
        if self._unsent_bytes > MAX_UNSENT_BYTES and not self._held_back:
            self._held_back = True
            self._protocol.pause_writing()

    def get_write_buffer_size(self) -> int:
        return self._unsent_bytes

    def _write(self) -> None:
        unsent, write = self._unsent, self._socket.write
        # Each record is a call to the kernel. Corked, they share segments.
        corked = self._blocked or len(unsent) > 1 or self._unsent_bytes > RECORD_BYTES
        try:
            if corked:
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            while unsent:
                count = write(unsent[0])
                self._unsent_bytes -= count
                if rest := unsent.popleft()[count:]:
                    unsent.appendleft(rest)
            if corked:
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        except _NOT_NOW:
            if not self._blocked:
                self._blocked = True
                self._loop.add_writer(self._socket.fileno(), self._write)
        except _ENDED as error:
            self._end(error)
        else:
            self._drained()

    def _drained(self) -> None:
        if self._blocked:
            self._blocked = False
            self._loop.remove_writer(self._socket.fileno())
        if self._closing:
            with contextlib.suppress(*_ENDED):  # it says goodbye, and does not wait for the answer
                self._socket.unwrap()
            self._end(None)
        elif self._held_back:
            self._held_back = False
            self._protocol.resume_writing()

    def is_closing(self) -> bool:
        return self._closing

    def close(self) -> None:
        if self._closing:
            return
        self._closing = True
        self.pause_reading()
        if self._unsent:
            self._loop.call_later(LINGER_S, self.abort)
        else:
            self._drained()

    def abort(self) -> None:
        self._end(None)

    def _end(self, error: Exception | None) -> None:
        if self._closed:
            return
        self._closing = self._closed = True
        self.pause_reading()
        self._loop.remove_writer(self._socket.fileno())
        self._unsent.clear()
        self._unsent_bytes = 0
        self._socket.close()
        self._loop.call_soon(self._protocol.connection_lost, error)
