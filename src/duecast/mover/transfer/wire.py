"""What the kernel knows of a TCP connection's packets."""

import contextlib
import socket
import struct
from typing import NamedTuple

from duecast.mover.state_machine.packets import IPV4_HEADERS_BYTES, IPV6_HEADERS_BYTES, Packets

_TCP_INFO = struct.Struct("=16xI80xI32xI60xQQ")


class _Counts(NamedTuple):
    """Of Linux's `tcp_info`, under its names."""

    snd_mss: int = 0
    total_retrans: int = 0
    segs_out: int = 0
    bytes_sent: int = 0
    bytes_retrans: int = 0


class Wire:
    def __init__(self, raw: socket.socket | None) -> None:
        self._raw, self._counts, ipv6 = raw, _Counts(), False
        with contextlib.suppress(OSError):
            ipv6 = bool(raw and raw.family == socket.AF_INET6 and "." not in raw.getsockname()[0])
        self.packets = Packets(headers_bytes=IPV6_HEADERS_BYTES if ipv6 else IPV4_HEADERS_BYTES)

    def take_resent_bytes(self) -> int:
        """What the kernel has sent again since the deadline check, which it does even where nothing is lost."""
        news = self._take_counts()
        return news.bytes_retrans + news.total_retrans * self.packets.headers_bytes

    def take_sent_bytes(self) -> int:
        """All that it has sent since the deadline check, bare acknowledgements included."""
        news = self._take_counts()
        return news.bytes_sent + news.segs_out * self.packets.headers_bytes

    def _take_counts(self) -> _Counts:
        before = self._counts
        with contextlib.suppress(OSError):  # the connection is gone, as the next send will find
            info = self._raw.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size) if self._raw else b""
            self._counts = _Counts(*_TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0")))
        if self._counts.snd_mss != before.snd_mss:
            self.packets = self.packets._replace(segment_bytes=self._counts.snd_mss or Packets().segment_bytes)
        return _Counts(*((now - then) % (1 << 32) for now, then in zip(self._counts, before, strict=True)))  # some wrap
