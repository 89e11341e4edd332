"""How long small files take to land while others write to the same disk. See journal/mover-store.md.

python -m bench.landing FOLDER [BACKLOG_MB]

`backlog` leaves so much unwritten before each landing, if the kernel lets it, and `stream` never stops writing.
"""

import itertools
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

from duecast.mover.store import syncing
from duecast.mover.store.disk import open_store
from duecast.mover.store.interface import Copy
from tests.mover.store.media import fill

WAYS = {"whole file system": lambda: 0, "each file": lambda: 1e18, "as chosen": syncing.unwritten_bytes}


@contextmanager
def others(kind: str, folder: Path, backlog_mb: int) -> Iterator[None]:
    write = ["dd", "if=/dev/zero", f"of={folder}/other", "bs=1M", "conv=notrunc", "status=none"]
    if kind == "backlog":
        subprocess.run([*write, f"count={backlog_mb}"], check=True)
    with subprocess.Popen([*write, f"count={4 * backlog_mb if kind == 'stream' else 0}"]) as writer:
        time.sleep(2 if kind == "stream" else 0)
        yield
        writer.kill()
    (folder / "other").unlink(missing_ok=True)


def land(original: Copy, way: str, kind: str, top: Path, backlog_mb: int) -> str:
    with TemporaryDirectory(dir=top) as folder, open_store(Path(folder), []) as store:
        copy = fill(store.create(original.manifest), original)
        os.sync()
        with others(kind, top, backlog_mb), patch.object(syncing, "unwritten_bytes", WAYS[way]):
            start_s, used_s = time.monotonic(), time.process_time()
            assert copy.land(1.0)
            return f"{time.monotonic() - start_s:.2f} s ({time.process_time() - used_s:.2f} of CPU)"


def main(top: Path, backlog_mb: int = 3000) -> None:
    for files, kind in itertools.product((838, 10_000), ("idle", "backlog", "stream")):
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
