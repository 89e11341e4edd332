"""Reads idle replicas and originals, slowly and in turn, so that damage is found before somebody needs them."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import partial

import msgspec

from duecast.mover.storage.interface import Copy, Store
from duecast.mover.storage.keeper import Keeper, on

BUSY_SHARE = 0.1
"""However much there is to read, it takes no more of the time."""


async def scrub(keeper: Keeper, period_s: float) -> None:
    """Comes round once in `period_s`. After a restart it goes on from where it had got to."""
    slot_s, owed_bytes = keeper.core.settings.slot_s, 0.0
    while True:
        await asyncio.sleep(slot_s)
        if keeper.core.orders and not keeper.core.is_steward:
            continue
        until_s = time.monotonic() + BUSY_SHARE * slot_s
        kept_bytes = sum(copy.stored.dataset.size_bytes for copy in keeper.copies.values() if copy.stored.kept)
        owed_bytes = min(owed_bytes + kept_bytes * slot_s / period_s, kept_bytes)
        least_bytes = min(keeper.core.settings.chunk_bytes, kept_bytes) / 2
        if not kept_bytes or owed_bytes < least_bytes:
            continue
        place = await on(keeper.threads.chores, partial(_load_place, keeper.store))
        for copy, chunk in _turns(keeper, place):
            if owed_bytes < least_bytes or time.monotonic() > until_s:
                break
            owed_bytes -= copy.stored.dataset.bytes_in(1 << chunk)
            place = copy.stored.dataset.id, chunk
            await _check(keeper, copy, chunk)
        with suppress(OSError):  # then some chunks are read twice
            await on(keeper.threads.chores, partial(keeper.store.save_scrubbed, msgspec.json.encode(place)))


def _load_place(store: Store) -> tuple[str, int]:
    """The dataset and the chunk that were read last."""
    with suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode(store.load_scrubbed() or b"", type=tuple[str, int])
    return "", 0


def _turns(keeper: Keeper, last: tuple[str, int]) -> Iterator[tuple[Copy, int]]:
    """Each held chunk once, in the order of the ids, beginning after the `last`."""
    copies = sorted(keeper.copies.items())
    for has_wrapped in False, True:
        for dataset, copy in copies:
            is_due = dataset <= last[0] if has_wrapped else dataset >= last[0]
            for chunk in range(copy.stored.dataset.chunks if is_due and copy.stored.kept else 0):
                is_held = keeper.copies.get(dataset) is copy and copy.stored.held >> chunk & 1
                if is_held and ((dataset, chunk) <= last) == has_wrapped:
                    yield copy, chunk


async def _check(keeper: Keeper, copy: Copy, chunk: int) -> None:
    try:
        if damaged := await keeper.threads.jobs.run(partial(copy.scrub, 1 << chunk)):
            await keeper.discard(copy, damaged)
    except OSError as error:
        keeper.failed("scrub", copy, error)
