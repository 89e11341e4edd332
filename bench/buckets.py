"""How fast a replica lands in a real S3 server, and is read from it. See journal/buckets.md.

python -m bench.buckets
"""

import os
import resource
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from duecast.lab.files import write_noise
from tests.mover.storage.media import BucketSite, FolderSite, fill, lacking
from tests.mover.weed import Weed

CHUNK_BYTES = 1 << 24


def measure(folder: Path, weed: Weed, files: int, file_bytes: int) -> None:
    with FolderSite(folder) as source, BucketSite(folder, weed) as site:
        for number in range(files):
            write_noise(Path(source.root, str(number)), file_bytes)
        original = source.store.publish(source.root, None, CHUNK_BYTES)
        copy = fill(site.store.create(original.manifest), original)

        def report(what: str, start_s: float) -> None:
            per_s = files / (time.monotonic() - start_s)
            print(f"{files} x {file_bytes} B, {what}: {per_s * file_bytes / 1e6:.0f} MB/s, {per_s:.0f} files/s")

        start_s = time.monotonic()
        copy.land(0.0)
        report("landing", start_s)
        start_s = time.monotonic()
        assert not lacking(copy)
        report("verifying", start_s)


if __name__ == "__main__":
    with TemporaryDirectory() as scratch, Weed(Path(scratch)).running() as server:
        measure(Path(scratch), server, 1, 10**9)
        measure(Path(scratch), server, 3000, 1000)
        print(f"at most {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MiB; load {os.getloadavg()[0]:.0f}")
