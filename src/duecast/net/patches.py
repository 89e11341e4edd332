"""Sends each message of a connection as a patch on the one before, so that what has not changed costs next to nothing.

Orders are always whole, which keeps movers simple. But a busy site gets more of them, and longer ones too, and so their
bytes grew with the square of its work. A patch is a zstd frame with the last message as its dictionary. It starts
afresh with every connection, so there is nothing to get out of step. Beyond 2 MB it is only compressed.
"""

import zstandard

from duecast.model.errors import Invalid

WANTED = "patches"
"""In the query of a mover's call. One of an older version does not say it, and gets whole messages."""


class Patches:
    """One end of one connection."""

    def __init__(self) -> None:
        self._last = b""

    def make(self, message: bytes) -> bytes:
        patch = zstandard.ZstdCompressor(dict_data=self._dictionary(), write_checksum=True).compress(message)
        self._last = message
        return patch

    def apply(self, frame: bytes, most_bytes: int) -> bytes:
        """Lets a whole message through, as a controller of an older version sends it."""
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
