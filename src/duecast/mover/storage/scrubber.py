"""Reads idle replicas and originals, slowly and in turn, so that damage is found before somebody needs them."""

import asyncio
import time
from collections.abc import Iterator
from functools import partial

from duecast.mover.storage.interface import Copy, Damaged
from duecast.mover.storage.keeper import Keeper

BUSY_SHARE = 0.1
"""However much there is to read, it takes no more of one thread's time."""


async def scrub(keeper: Keeper, period_s: float) -> None:
    """Comes round once in `period_s`. Where it has got to is not saved, since a start hashes everything anyway."""
    slot_s, turns, owed_bytes = keeper.core.settings.slot_s, _turns(keeper), 0.0
    while True:
        await asyncio.sleep(slot_s)
        if keeper.core.orders and not keeper.core.is_steward:
            continue
        until_s = time.monotonic() + BUSY_SHARE * slot_s
        kept_bytes = sum(copy.stored.dataset.size_bytes for copy in keeper.copies.values() if copy.stored.kept)
        owed_bytes = min(owed_bytes + kept_bytes * slot_s / period_s, kept_bytes)
        while owed_bytes >= min(keeper.core.settings.chunk_bytes, kept_bytes) / 2 and time.monotonic() < until_s:
            if (turn := next(turns)) is None:
                break
            owed_bytes -= turn[0].stored.dataset.bytes_in(1 << turn[1])
            await _check(keeper, *turn)


def _turns(keeper: Keeper) -> Iterator[tuple[Copy, int] | None]:
    """None marks the end of a pass."""
    while True:
        for dataset, copy in list(keeper.copies.items()):
            for chunk in range(copy.stored.dataset.chunks if copy.stored.kept else 0):
                if keeper.copies.get(dataset) is copy and copy.stored.held >> chunk & 1:
                    yield copy, chunk
        yield None


async def _check(keeper: Keeper, copy: Copy, chunk: int) -> None:
    try:
        await keeper.threads.jobs.run(partial(sum, map(len, copy.read(chunk))))
    except Damaged:
        await keeper.discard(copy, 1 << chunk)
    except OSError as error:
        keeper.failed("scrub", copy, error)
