"""Which chunks a sync makes durable.

The kernel reports a failed write-back once, to whoever syncs next, and then drops the pages. They may belong to any
chunk that has been written since the last good sync, also to one that is still arriving over another link. A later
sync succeeds without them. So one failure voids every chunk that is under way, and each must begin again.
"""

from duecast.model.chunks import Chunks, members
from duecast.model.dataset import Dataset


class UnsyncedChunks:
    def __init__(self, dataset: Dataset) -> None:
        self._dataset = dataset
        self._written_bytes: dict[int, int] = {}
        """How much of each chunk has been written, from its start and with no failure since."""

    def extend(self, chunk: int, offset: int, size_bytes: int) -> bool:
        """Notes a write. Returns False if it is of no use, because what comes before it in the chunk is void."""
        if offset and self._written_bytes.get(chunk) != offset:
            return False
        self._written_bytes[chunk] = offset + size_bytes
        return True

    def void(self) -> Chunks:
        """Call after any write or sync that failed. Returns the chunks that were under way."""
        voided, self._written_bytes = self._written_bytes, {}
        return sum(1 << chunk for chunk in voided)

    def take(self, chunks: Chunks) -> Chunks:
        """Call after a good sync. Returns those of the chunks that it has made durable in full."""
        written = ((1 << chunk, self._written_bytes.pop(chunk, 0)) for chunk in members(chunks))
        return sum(chunk for chunk, size_bytes in written if size_bytes == self._dataset.bytes_in(chunk))
