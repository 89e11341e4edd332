"""Gives the speedometer its first figures, and keeps its latest in the store for the next start.

The probe lands a few made-up datasets in a scratch store, with the code that lands real ones, and creates some files.
It takes under a tenth of a second and 5 MB, since a thousand movers may start on one machine.
"""

import asyncio
import logging
import math
import os
import random
import re
import statistics
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import msgspec

from duecast.dataset.listing import Entry, Kind
from duecast.model.errors import Invalid
from duecast.model.resources import Space
from duecast.mover.scheduler import timed_s
from duecast.mover.state_machine.speedometer import LANDING_SHARE, Work
from duecast.mover.storage.chunks import ChunkSource, listing_of
from duecast.mover.storage.disk import DiskStore, open_store
from duecast.mover.storage.files import delete_tree, opened
from duecast.mover.storage.interface import Copy, Damaged, Store
from duecast.mover.storage.keeper import Keeper, on
from duecast.mover.storage.scan import write_listing
from duecast.mover.storage.tree import FolderTree

log = logging.getLogger(__name__)

BATCHES, BATCH_FILES = 9, 25
LANDING_PER_CREATION = 3.0
"""A landing also reads the listing, syncs the file and looks at it again. On ext4 that makes it twice as long."""
PACKED_FILES, PACKED_FILE_BYTES = 8, 250_000
SAVED_CHANGE = 0.2
"""Costs are saved again when one has moved by this share."""
ROOM = Space(16_000_000, 1000)
"""No probe is made on a disk that has less left. Real work then corrects the speeds that are assumed."""
QUIET, CROWDED = 1.0, 4.0
"""Threads that want each core, or a disk. A mover often starts together with many other programs, and a probe then says
little about the hours after it. So it waits while the machine is crowded, and is repeated once it is quiet."""
LOOK_S, MAX_LOOKS, MAX_PROBES = 1.0, 120, 4
"""The load is looked at about this often. A machine that stays crowded is measured as it is."""


async def calibrate(keeper: Keeper, wait_s: float) -> None:
    """Recalls the costs, or waits up to `wait_s` for a first try at a probe."""
    saved_s = None
    with suppress(OSError, msgspec.DecodeError):
        saved = await on(keeper.threads.chores, keeper.store.load_costs)
        keeper.core.speedometer.costs_s = saved_s = msgspec.msgpack.decode(saved or b"", type=Work)
    tried = asyncio.Event()
    keeper.spawn(_keep_calibrated(keeper, saved_s, tried))
    with suppress(TimeoutError):
        await asyncio.wait_for(tried.wait(), wait_s)


async def _keep_calibrated(keeper: Keeper, saved_s: Work | None, tried: asyncio.Event) -> None:
    if saved_s is None:
        await _probe_until_quiet(keeper, tried)
    tried.set()
    while True:
        costs_s = keeper.core.speedometer.costs_s
        if costs_s and not (saved_s and all(map(partial(math.isclose, rel_tol=SAVED_CHANGE), costs_s, saved_s))):
            await _save(keeper, saved_s := costs_s)
        await asyncio.sleep(keeper.core.settings.slot_s)


async def _probe_until_quiet(keeper: Keeper, tried: asyncio.Event) -> None:
    """Other programs can only make a probe slower, so the best figure of each kind counts."""
    probes: list[Work] = []
    for look in range(1, MAX_LOOKS + 1):
        load = machine_load()
        if load <= QUIET or (not probes and (load <= CROWDED or look == MAX_LOOKS)):
            if (costs_s := await keeper.threads.jobs.run(partial(_try_probe, keeper.store))) is None:
                return
            probes.append(costs_s)
            keeper.core.speedometer.take_probe(Work(*map(min, zip(*probes, strict=True))))
            log.info("promises can count on %s", keeper.core.speedometer.speeds)
            if max(load, machine_load()) <= QUIET or len(probes) == MAX_PROBES:
                return
        tried.set()
        await asyncio.sleep(random.uniform(0, 2 * LOOK_S))


def _try_probe(store: Store) -> Work | None:
    try:
        free_bytes, free_inodes, _ = store.vacancy()
        if free_bytes >= ROOM.size_bytes and (free_inodes is None or free_inodes >= ROOM.inodes):
            return probe(store)
    except (OSError, Invalid, Damaged) as error:
        log.warning("cannot measure the store's speeds: %s", error)
    return None


def machine_load() -> float:
    """At this moment, since the load average lags by a minute."""
    try:
        waiting = re.findall(r"^procs_(?:running|blocked) (\d+)", Path("/proc/stat").read_text(), re.MULTILINE)
    except OSError:
        return 0.0
    return sum(map(int, waiting)) / (os.cpu_count() or 1)


def probe(store: Store) -> Work:
    """Returns the seconds that each kind of work costs."""
    with store.scratch() as folder:
        folder.mkdir()  # not its parents, which a fence may have taken away
        try:
            with open_store(folder, ()) as scratch:
                tiny_s = min(_land_s(_arrive(scratch, 1, 10)) for _ in range(3))
                batch_s = statistics.median(timed_s(partial(_create_files, scratch))[1] for _ in range(BATCHES))
                packed = _arrive(scratch, PACKED_FILES, PACKED_FILE_BYTES)
                dataset = packed.stored.dataset
                unpack_s = _land_s(packed)
                _evict(packed)
                hash_s = timed_s(partial(packed.verify, dataset.whole))[1]
        finally:
            delete_tree(folder)
    file_s = LANDING_PER_CREATION * batch_s / BATCH_FILES
    unpack_s = max(unpack_s - tiny_s, unpack_s / 2)
    return Work(tiny_s / LANDING_SHARE, file_s, unpack_s / dataset.packed_bytes, hash_s / dataset.size_bytes)


def _create_files(store: Store) -> None:
    """Not by a landing, which syncs so few files one by one, and would be several times slower than a large one."""
    with store.scratch() as folder:
        folder.mkdir()
        for number in range(BATCH_FILES):
            with opened(folder / str(number), os.O_WRONLY | os.O_CREAT) as file:
                os.write(file, b"probe")
                os.fchmod(file, 0o644)
                os.utime(file)


def _arrive(store: DiskStore, files: int, file_bytes: int) -> Copy:
    """A dataset of one chunk, ready to land."""
    with store.scratch() as folder:
        (top := folder / "probe").mkdir(parents=True)
        for number in range(files):
            (top / str(number)).write_bytes(os.urandom(file_bytes))
        entries = [Entry(Kind.FOLDER, 0, 0o700, 0, 0, b"")]
        entries += [Entry(Kind.PACKED, 1, 0o600, 0, file_bytes, b"%d" % number) for number in range(files)]
        cutter = write_listing(entries, listing_of(folder))
        tree = FolderTree(top, listing_of(folder), cutter.layout)
        manifest = store.hasher.manifest(tree, cutter, "probe", 1 << 30, None)
        copy = store.create(manifest)
        with closing(copy.sink(0)) as sink:
            for data in ChunkSource(folder, manifest.chunk(0), None, lambda: [tree]).read():
                sink.write(data)
            sink.commit()
        delete_tree(folder)
    copy.confirm(1)
    return copy


def _land_s(copy: Copy) -> float:
    landed, took_s = timed_s(partial(copy.land, 0.0))
    if not landed:
        raise Damaged("the store does not give back what was written to it")
    return took_s


def _evict(copy: Copy) -> None:
    """A replica that is hashed again has seldom stayed in the page cache."""
    for path in Path(copy.location).iterdir():
        with opened(path, os.O_RDONLY) as file:
            os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)


async def _save(keeper: Keeper, costs_s: Work) -> None:
    try:
        await on(keeper.threads.chores, partial(keeper.store.save_costs, msgspec.msgpack.encode(costs_s)))
    except OSError as error:
        log.warning("cannot save the store's speeds: %s", error)
