"""Makes a new tree durable, in a time that depends on its own files and not on how much others have written.

One sync of the whole file system is the cheapest way, but waits for everybody's unwritten data. A sync of each file
waits only for its turn at the disk, so many of those go at once.
"""

import math
import os
import re
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from duecast.mover.store.files import sync_filesystem

AT_ONCE = 64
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
    if files > AT_ONCE and unwritten_bytes() < files * FILE_BYTES:
        yield lambda _: None
        sync_filesystem(top)
        return
    waiting: deque[Future[None]] = deque()

    def begin(descriptor: int) -> None:
        if len(waiting) >= AT_ONCE:
            waiting.popleft().result()
        waiting.append(pool.submit(_sync_and_close, os.dup(descriptor)))

    with ThreadPoolExecutor(AT_ONCE, "sync") as pool:
        yield begin
        for each in waiting:
            each.result()


def _sync_and_close(descriptor: int) -> None:
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
