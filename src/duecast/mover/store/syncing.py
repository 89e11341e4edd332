"""Makes a new tree durable, in a time that depends on its own files and not on how much others have written.

One sync of the whole file system is the cheapest way, but waits for everybody's unwritten data. A sync of each file
waits only for its turn at the disk, so many of those go at once.
"""

import math
import os
import re
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path

from duecast.mover.store.files import sync_filesystem

BATCH, THREADS = 64, 32
FILE_BYTES = 256_000
"""A busy disk writes about this much in the time that syncing one more file takes."""


def unwritten_bytes() -> float:
    """On the whole machine."""
    try:
        found = re.findall(r"^(?:Dirty|Writeback):\s+(\d+) kB", Path("/proc/meminfo").read_text(), re.MULTILINE)
    except OSError:
        return math.inf
    return 1024 * sum(map(int, found))


@contextmanager
def syncing(top: int, files: int) -> Iterator[Callable[[int], None]]:
    """Yields what to call with each file or folder below `top` that is finished. All are durable when it ends."""
    if files > BATCH and unwritten_bytes() < files * FILE_BYTES:
        yield lambda _: None
        sync_filesystem(top)
        return
    batch: list[int] = []

    def flush() -> None:
        """The caller waits meanwhile. If it went on, it would spend most of its time contending for the interpreter."""
        runs = [pool.submit(_sync_each, batch[first::THREADS]) for first in range(min(THREADS, len(batch)))]
        wait(runs)
        close()
        for run in runs:
            run.result()

    def close() -> None:
        while batch:
            os.close(batch.pop())

    def add(descriptor: int) -> None:
        batch.append(os.dup(descriptor))
        if len(batch) >= BATCH:
            flush()

    with ThreadPoolExecutor(THREADS, "sync") as pool:
        try:
            yield add
            flush()
        finally:
            close()


def _sync_each(descriptors: list[int]) -> None:
    for descriptor in descriptors:
        os.fsync(descriptor)
