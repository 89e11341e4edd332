"""Shards divide the chunks of every dataset among the movers of one site.

A dataset's chunks fall into consecutive shards, starting from one that its id picks. So any run of chunks is spread
evenly over the movers, and so are many datasets of one chunk each. A set of shards is an integer, like a set of chunks.
"""

import zlib
from collections.abc import Collection, Sequence
from functools import lru_cache
from itertools import cycle
from typing import TypeAlias

from duecast.model.chunks import MAX_CHUNKS, Chunks

SHARDS = 840
"""Every number of movers up to eight divides it."""
SHARD_SET_BYTES = SHARDS // 8

Shards: TypeAlias = int


def assign_shards(listed: Sequence[str], working: Collection[str]) -> dict[str, Shards]:
    """Each listed mover has shards of its own, which it never gives up. Those of the absent go round the others."""
    shards = {mover: 0 for mover in listed if mover in working}
    stand_ins = cycle(list(shards))
    for shard, owner in zip(range(SHARDS), cycle(listed)):
        shards[owner if owner in shards else next(stand_ins)] |= 1 << shard
    return shards


def chunks_in(shards: Shards, dataset: str) -> Chunks:
    """The dataset's chunks that fall into these shards. The set runs on beyond the dataset's last chunk."""
    return _repeated(shards) >> zlib.crc32(dataset.encode()) % SHARDS


@lru_cache(maxsize=1024)
def _repeated(shards: Shards) -> int:
    return int.from_bytes(shards.to_bytes(SHARD_SET_BYTES, "little") * (MAX_CHUNKS // SHARDS + 2), "little")
