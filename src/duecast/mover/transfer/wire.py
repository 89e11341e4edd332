"""What a connection puts on the wire besides its payload, counted in Ethernet frames."""

import contextlib
import math
import socket
import struct
from typing import NamedTuple

from duecast.net.transport import RECORD_BYTES

FRAMING_BYTES = 10
"""WebSocket's, at most."""
RECORD_HEADER_BYTES = 22
"""TLS 1.3's."""
IPV4_HEADERS_BYTES, IPV6_HEADERS_BYTES = 66, 86
"""With Ethernet's, and TCP's with timestamps."""
USUAL_SEGMENT_BYTES = 1448

_TCP_INFO = struct.Struct("=16xI80xI32xI60xQQ")


class _Counts(NamedTuple):
    """Of Linux's `tcp_info`, under its names."""

    snd_mss: int = 0
    total_retrans: int = 0
    segs_out: int = 0
    bytes_sent: int = 0
    bytes_retrans: int = 0


def _stream_bytes(message_bytes: int) -> int:
    """The start of a large piece is a record of its own."""
    records = math.ceil((message_bytes + FRAMING_BYTES) / RECORD_BYTES) + (message_bytes >= 1 << 16)
    return message_bytes + FRAMING_BYTES + records * RECORD_HEADER_BYTES


class Wire:
    def __init__(self, raw: socket.socket | None) -> None:
        self._raw = raw
        ipv6 = raw and raw.family == socket.AF_INET6 and "." not in raw.getsockname()[0]
        self._headers_bytes = IPV6_HEADERS_BYTES if ipv6 else IPV4_HEADERS_BYTES
        self._segment_bytes, self._counts = USUAL_SEGMENT_BYTES, _Counts()

    def size_bytes(self, message_bytes: int) -> int:
        """Each message ends a segment."""
        stream_bytes = _stream_bytes(message_bytes)
        segments = math.ceil(stream_bytes / self._segment_bytes)
        return stream_bytes + segments * self._headers_bytes

    def spare_bytes(self, message_bytes: int) -> int:
        """How much more would fit in its last segment. Nothing if that is its only one, or it might grow many times."""
        stream_bytes = _stream_bytes(message_bytes)
        if stream_bytes < self._segment_bytes:
            return 0
        spare_bytes = -stream_bytes % self._segment_bytes
        return spare_bytes if _stream_bytes(message_bytes + spare_bytes) == stream_bytes + spare_bytes else 0

    def take_resent_bytes(self) -> int:
        """What the kernel has sent again since the last call, which it does even where nothing is lost."""
        news = self._take_counts()
        return news.bytes_retrans + news.total_retrans * self._headers_bytes

    def take_sent_bytes(self) -> int:
        """All that it has sent since the last call, bare acknowledgements included. Use only one of the two."""
        news = self._take_counts()
        return news.bytes_sent + news.segs_out * self._headers_bytes

    def _take_counts(self) -> _Counts:
        before = self._counts
        with contextlib.suppress(OSError):  # the connection is gone, as the next send will find
            info = self._raw.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size) if self._raw else b""
            self._counts = _Counts(*_TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0")))
            self._segment_bytes = self._counts.snd_mss or USUAL_SEGMENT_BYTES
        return _Counts(*((now - then) % (1 << 32) for now, then in zip(self._counts, before, strict=True)))  # some wrap
