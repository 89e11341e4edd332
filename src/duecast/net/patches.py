"""Sends each message of a connection as a patch on the one before, so that what has not changed costs next to nothing.

Orders are always whole, which keeps movers simple. But a busy site gets more of them, and longer ones too, and so their
bytes grew with the square of its work. A patch is a zstd frame with the last message as its dictionary. It starts
afresh with every connection, so there is nothing to get out of step.
"""

from collections import deque

import zstandard

from duecast.model.errors import Invalid

WANTED = "patches"
"""In the query of a mover's call. One of an older version does not say it, and gets whole messages."""
MAX_UNREAD_BYTES = 1 << 20
"""Messages go whole while more than this is unconfirmed. Patches are too small to fill a socket, so a slow reader would
fall ever further behind, where whole ones hold the sender up until it has newer ones to send instead."""

Stamp = tuple[int, int]


class Patches:
    """One end of one connection."""

    def __init__(self) -> None:
        self._last = b""
        self._unread: deque[tuple[Stamp, int]] = deque()

    def confirm(self, stamp: Stamp) -> None:
        """The other end has read the message with this stamp, and so all before it."""
        while self._unread and self._unread[0][0] <= stamp:
            self._unread.popleft()

    def make(self, message: bytes, stamp: Stamp) -> bytes:
        if len(message) + sum(size_bytes for _, size_bytes in self._unread) > MAX_UNREAD_BYTES:
            return message
        self._unread.append((stamp, len(message)))
        patch = zstandard.ZstdCompressor(dict_data=self._dictionary(), write_checksum=True).compress(message)
        self._last = message
        return patch

    def apply(self, frame: bytes, most_bytes: int) -> bytes:
        """Lets a whole message through."""
        if not frame.startswith(zstandard.FRAME_HEADER):
            return frame
        try:
            if not 0 < zstandard.frame_content_size(frame) <= most_bytes:
                raise Invalid("message", f"does not unpack to at most {most_bytes} bytes")
            self._last = zstandard.ZstdDecompressor(self._dictionary()).decompress(frame)
        except zstandard.ZstdError as error:
            raise Invalid("message", str(error)) from None
        return self._last

    def _dictionary(self) -> zstandard.ZstdCompressionDict:
        return zstandard.ZstdCompressionDict(self._last, dict_type=zstandard.DICT_TYPE_RAWCONTENT)
