"""How long small files take to land while others write to the same disk. See journal/mover-store.md.

python -m bench.landing FOLDER [BACKLOG_MB] [FILES]

`backlog` leaves so much unwritten before each landing, if the kernel lets it, and `stream` never stops writing.
"""

import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from unittest.mock import patch

from duecast.mover.storage import syncing
from duecast.mover.storage.disk import open_store
from duecast.mover.storage.interface import Copy
from tests.mover.storage.media import fill

ALONE: dict[str, Any] = {"HEAD_START_S": 1000.0}
WAYS: dict[str, dict[str, Any]] = {
    "whole file system": ALONE | {"unwritten_bytes": lambda: 0},
    "each file": ALONE | {"unwritten_bytes": lambda: 1e18},
    "as built": {"HEAD_START_S": syncing.HEAD_START_S},
}


@contextmanager
def others(kind: str, folder: Path, backlog_mb: int) -> Iterator[None]:
    write = ["dd", "if=/dev/zero", f"of={folder}/other", "bs=1M", f"count={backlog_mb}", "conv=notrunc", "status=none"]
    enough = threading.Event()

    def stream() -> None:
        while kind == "stream" and not enough.is_set():
            subprocess.run(write, check=True)

    if kind != "idle":
        subprocess.run(write, check=True)
    with ThreadPoolExecutor() as pool:
        pool.submit(stream)
        try:
            time.sleep(2 if kind == "stream" else 0)
            yield
        finally:
            enough.set()
    (folder / "other").unlink(missing_ok=True)


def land(original: Copy, way: str, kind: str, top: Path, backlog_mb: int) -> str:
    with TemporaryDirectory(dir=top) as folder, open_store(Path(folder), []) as store:
        copy = fill(store.create(original.manifest), original)
        os.sync()
        with others(kind, top, backlog_mb), patch.multiple(syncing, **WAYS[way]):
            start_s, used_s = time.monotonic(), time.process_time()
            assert copy.land(1.0)
            return f"{time.monotonic() - start_s:.2f} s ({time.process_time() - used_s:.2f} of CPU)"


def main(top: Path, backlog_mb: int = 3000, files: int = 838) -> None:
    for kind in "idle", "backlog", "stream":
        with TemporaryDirectory(dir=top) as folder, open_store(Path(folder, "store"), [Path(folder)]) as source:
            (tree := Path(folder, "tree")).mkdir()
            for number in range(files):
                (tree / str(number)).write_bytes(os.urandom(3000))
            original = source.publish(str(tree), None, 10**6)
            runs = [[land(original, way, kind, top, backlog_mb) for way in WAYS] for _ in range(3)]
        for way, times in zip(WAYS, zip(*runs, strict=True), strict=True):
            print(f"{files} files, {kind}, {way}: {', '.join(times)}", flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
