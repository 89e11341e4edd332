"""What a piece takes on the wire besides its payload, counted in Ethernet frames."""

import math
from typing import NamedTuple

from duecast.mover.protocol import FRAME_HEADER, MAX_FRAME_BYTES

RECORD_BYTES, RECORD_HEADER_BYTES = 1 << 14, 22
"""TLS 1.3's."""
IPV4_HEADERS_BYTES, IPV6_HEADERS_BYTES = 66, 86
"""With Ethernet's, and TCP's with timestamps."""


def _stream_bytes(frame_bytes: int) -> int:
    size_bytes = FRAME_HEADER.size + frame_bytes
    return size_bytes + math.ceil(size_bytes / RECORD_BYTES) * RECORD_HEADER_BYTES


class Packets(NamedTuple):
    """The packets of one path."""

    segment_bytes: int = 1448
    headers_bytes: int = IPV4_HEADERS_BYTES

    def wire_bytes(self, piece_bytes: int) -> int:
        """Each frame ends a segment."""
        whole_frames, rest_bytes = divmod(piece_bytes, MAX_FRAME_BYTES)
        return whole_frames * self._framed_bytes(MAX_FRAME_BYTES) + (rest_bytes and self._framed_bytes(rest_bytes))

    def spare_bytes(self, piece_bytes: int) -> int:
        """How much more would fit in its last segment. Nothing if that is its only one, or it might grow many times."""
        stream_bytes = _stream_bytes(piece_bytes)
        if stream_bytes < self.segment_bytes or piece_bytes >= MAX_FRAME_BYTES:
            return 0
        spare_bytes = -stream_bytes % self.segment_bytes
        return spare_bytes if _stream_bytes(piece_bytes + spare_bytes) == stream_bytes + spare_bytes else 0

    def _framed_bytes(self, frame_bytes: int) -> int:
        stream_bytes = _stream_bytes(frame_bytes)
        return stream_bytes + math.ceil(stream_bytes / self.segment_bytes) * self.headers_bytes
