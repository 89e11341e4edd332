"""Gives the speedometer its first figures, and keeps its latest in the store for the next start.

The probe lands a few made-up datasets in a scratch store, with the code that lands real ones. It takes about a tenth of
a second and 5 MB, since a thousand movers may start on one machine.
"""

import asyncio
import logging
import math
import os
import statistics
from contextlib import suppress
from functools import partial

import msgspec
from blake3 import blake3

from duecast.model.errors import Invalid
from duecast.mover.core.speedometer import Work
from duecast.mover.keeper import Keeper, on
from duecast.mover.listing import Entry, Kind
from duecast.mover.scheduler import timed_s
from duecast.mover.store.disk import DiskStore, open_store
from duecast.mover.store.files import delete_tree
from duecast.mover.store.interface import Copy, Damaged, Store
from duecast.mover.store.survey import write_listing

log = logging.getLogger(__name__)

FILES = 200
PACKED_FILES, PACKED_FILE_BYTES = 8, 250_000
SAVED_CHANGE = 0.2
"""Costs are saved again when one has moved by this share."""
RETRY_SLOTS = 12
"""After a probe has failed, as it does on a disk that is nearly full."""


async def calibrate(keeper: Keeper, wait_s: float) -> None:
    """Recalls the costs, or waits up to `wait_s` for a probe. Until it has them the site reports no speeds."""
    with suppress(OSError, msgspec.DecodeError):
        saved = await on(keeper.threads.chores, keeper.store.load_costs)
        keeper.core.speedometer.costs_s = msgspec.msgpack.decode(saved or b"", type=Work)
    first_try = keeper.spawn(_probe_if_need_be(keeper))
    keeper.spawn(_keep_calibrated(keeper, first_try))
    await asyncio.wait([first_try], timeout=wait_s)


async def _probe_if_need_be(keeper: Keeper) -> None:
    if keeper.core.speedometer.costs_s is None:
        try:
            costs_s = keeper.core.speedometer.costs_s = await keeper.threads.jobs.run(partial(probe, keeper.store))
        except (OSError, Invalid, Damaged) as error:
            log.warning("cannot measure the store's speeds: %s", error)
        else:
            await _save(keeper, costs_s)


async def _keep_calibrated(keeper: Keeper, first_try: asyncio.Task[None]) -> None:
    speedometer, slot_s = keeper.core.speedometer, keeper.core.settings.slot_s
    await first_try
    while (saved_s := speedometer.costs_s) is None:
        await asyncio.sleep(RETRY_SLOTS * slot_s)
        await _probe_if_need_be(keeper)
    while True:
        await asyncio.sleep(slot_s)
        costs_s = speedometer.costs_s or saved_s
        if not all(math.isclose(*pair, rel_tol=SAVED_CHANGE) for pair in zip(costs_s, saved_s, strict=True)):
            await _save(keeper, saved_s := costs_s)


def probe(store: Store) -> Work:
    """Returns the seconds that each kind of work costs."""
    with store.scratch() as folder:
        try:
            with open_store(folder, ()) as scratch:
                tiny_s = statistics.median(_land_s(_arrive(scratch, 1, 10)) for _ in range(3))
                files_s = _land_s(_arrive(scratch, FILES, 10))
                packed = _arrive(scratch, PACKED_FILES, PACKED_FILE_BYTES)
                dataset = packed.stored.dataset
                unpack_s = _land_s(packed)
                _evict(packed)
                hash_s = timed_s(partial(packed.verify, dataset.whole))[1]
        finally:
            delete_tree(folder)
    # The fixed cost is not taken off the others. So short a probe had better err on the slow side.
    return Work(tiny_s, files_s / FILES, unpack_s / dataset.packed_bytes, hash_s / dataset.size_bytes)


def _arrive(store: DiskStore, files: int, file_bytes: int) -> Copy:
    """A dataset of one chunk, ready to land."""
    entries = [Entry(Kind.FOLDER, 0, 0o700, 0, 0, b"")]
    entries += [Entry(Kind.PACKED, 1, 0o600, 0, file_bytes, b"%06d" % number) for number in range(files)]
    with store.scratch() as listing:
        draft = write_listing(entries, "probe", 1 << 30, listing)
        stream = os.urandom(draft.pack_bytes) + listing.read_bytes()
    copy = store.create(msgspec.structs.replace(draft, hashes=blake3(stream).digest()))
    copy.write(0, 0, stream)
    copy.place(1)
    copy.confirm(1)
    return copy


def _land_s(copy: Copy) -> float:
    landed, took_s = timed_s(partial(copy.land, 0.0))
    if not landed:
        raise Damaged("the store does not give back what was written to it")
    return took_s


def _evict(copy: Copy) -> None:
    """A replica that is hashed again has seldom stayed in the page cache."""
    with os.scandir(copy.location) as files:
        for file in files:
            with open(file, "rb") as opened:  # noqa: PTH123 (it is no Path)
                os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def _save(keeper: Keeper, costs_s: Work) -> None:
    try:
        await on(keeper.threads.chores, partial(keeper.store.save_costs, msgspec.msgpack.encode(costs_s)))
    except OSError as error:
        log.warning("cannot save the store's speeds: %s", error)
