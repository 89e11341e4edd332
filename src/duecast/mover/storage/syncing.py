"""Makes a new tree durable, without waiting for all that others have written.

One sync of the whole file system is the cheapest way, but waits for everybody's unwritten data. A sync of each file
does not, but queues at a busy disk again and again. So the likelier way goes first. If it is slow, the other races it.
"""

import math
import os
import re
import stat
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from contextlib import ExitStack
from itertools import islice
from pathlib import Path
from threading import Event
from typing import NoReturn

from duecast.mover.storage.files import FILE, FOLDER, opened, sync_filesystem

BATCH, THREADS = 64, 32
FILE_BYTES = 256_000
"""A disk writes about this much in the time that syncing one more file takes."""
HEAD_START_S, FILE_S = 0.1, 0.0002
"""On an idle disk either way needs less than the first, plus the second for each file."""


def sync_tree(top: Path, files: int, opened_before: int | None = None) -> None:
    """Give a descriptor that is older than the writes: a newer one may not hear of a failure that another sync saw."""
    witness = os.open(top, FOLDER) if opened_before is None else os.dup(opened_before)

    def sync_all(_: Path, __: Event) -> bool:
        sync_filesystem(witness)
        return True

    ways: list[Callable[[Path, Event], bool]] = [_sync_each, sync_all]
    weakref.finalize(sync_all, os.close, witness)  # the sync may outlast this call
    if files > BATCH and unwritten_bytes() < files * FILE_BYTES:
        ways.reverse()
    pool, ended = ThreadPoolExecutor(2, "sync"), Event()
    try:
        done, running = wait([pool.submit(ways[0], top, ended)], HEAD_START_S + files * FILE_S)
        if not any(way.result() for way in done):
            running.add(pool.submit(ways[1], top, ended))
            while not any(way.result() for way in done):
                done, running = wait(running, return_when=FIRST_COMPLETED)
    finally:
        ended.set()
        pool.shutdown(wait=False)  # a sync of the file system cannot be called off


def unwritten_bytes() -> float:
    """On the whole machine."""
    try:
        found = re.findall(r"^(?:Dirty|Writeback):\s+(\d+) kB", Path("/proc/meminfo").read_text(), re.MULTILINE)
    except OSError:
        return math.inf
    return 1024 * sum(map(int, found))


def _sync_each(top: Path, ended: Event) -> bool:
    """Returns False if it gave up, as it must at a file whose mode lets not even its owner open it."""
    entries = _entries(top)
    with ThreadPoolExecutor(THREADS, "sync") as pool:
        while not ended.is_set():
            with ExitStack() as stack:
                try:
                    batch = [stack.enter_context(opened(name, FILE, folder)) for name, folder in islice(entries, BATCH)]
                except PermissionError:
                    break
                runs = [pool.submit(_sync, batch[first::THREADS]) for first in range(min(THREADS, len(batch)))]
                wait(runs)
            if not [run.result() for run in runs]:
                return True
    return False


def _entries(top: Path) -> Iterator[tuple[bytes, int]]:
    """Each folder and plain file, as a name in a folder that stays open until the next is asked for."""

    def fail(error: OSError) -> NoReturn:
        raise error

    for _, _, names, folder in os.fwalk(os.fsencode(top), onerror=fail):
        yield b".", folder
        for name in names:
            if stat.S_ISREG(os.stat(name, dir_fd=folder, follow_symlinks=False).st_mode):
                yield name, folder


def _sync(descriptors: list[int]) -> None:
    for descriptor in descriptors:
        os.fsync(descriptor)
