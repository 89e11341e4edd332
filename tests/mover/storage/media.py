"""A site whose originals and replicas are directories, and one whose are in a bucket, as their users see them."""

import uuid
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Self

import msgspec

from duecast.config import Cluster, ClusterFile
from duecast.mover.storage.disk import DiskStore, open_site
from duecast.mover.storage.interface import Copy
from tests.mover.weed import Weed

CHUNK_BYTES = 200_000


class FolderSite:
    def __init__(self, folder: Path) -> None:
        self.folder, self._open = folder / uuid.uuid4().hex, ExitStack()
        self.root, self.replicas = str(self.folder / "data"), str(self.folder / "store" / "replicas")
        self.s3: dict[str, object] | None = None

    def start(self) -> list[Copy]:
        """Also to restart."""
        self.stop()
        site = {"name": "a", "address": "a:1", "store": "store", "roots": [self.root], "s3": self.s3}
        file = {
            "controllers": [{"name": "c", "address": "c:1"}],
            "ledger": {"endpoints": ["l:1"]},
            "sites": [site, {"name": "b", "address": "b:1", "store": "b"}],
            "links": [{"a": "a", "b": "b", "rate": "1Gbps"}],
        }
        cluster = Cluster(msgspec.convert(file, ClusterFile), self.folder / "cluster.toml")
        self.store: DiskStore = self._open.enter_context(open_site(cluster, "a"))
        copies, losses = self.store.recover()
        assert not losses
        return copies

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def stop(self) -> None:
        self._open.close()

    def publish(self, files: dict[str, bytes]) -> Copy:
        for name, data in files.items():
            self.put(f"{self.root}/set/{name}", data)
        return self.store.publish(f"{self.root}/set", None, CHUNK_BYTES)

    def files(self, place: str) -> dict[str, bytes]:
        return {str(path.relative_to(place)): path.read_bytes() for path in Path(place).rglob("*") if path.is_file()}

    def put(self, place: str, data: bytes) -> None:
        Path(place).parent.mkdir(parents=True, exist_ok=True)
        Path(place).write_bytes(data)

    def delete(self, place: str) -> None:
        Path(place).unlink()

    def has_appeared(self, place: str) -> bool:
        return Path(place).exists()


class BucketSite(FolderSite):
    def __init__(self, folder: Path, weed: Weed) -> None:
        super().__init__(folder)
        self._weed, self.root, self.replicas = weed, weed.new_prefix(), weed.new_prefix()
        self.s3 = weed.settings(self.replicas)

    def files(self, place: str) -> dict[str, bytes]:
        return {name: self._weed.get(f"{place}/{name}") for name in self._weed.below(place)}

    def put(self, place: str, data: bytes) -> None:
        self._weed.put(place, data)

    def delete(self, place: str) -> None:
        self._weed.delete(place)

    def has_appeared(self, place: str) -> bool:
        return f"{place.rpartition('/')[2]}.complete" in self._weed.below(self.replicas)


def read(copy: Copy, chunk: int) -> bytes:
    return b"".join(copy.source(chunk).read())


def write(copy: Copy, chunk: int, *pieces: bytes) -> None:
    """As a mover does."""
    with closing(copy.sink(chunk)) as sink:
        try:
            for piece in pieces:
                sink.write(piece)
            sink.commit()
        except OSError:
            copy.sink_failed()
            raise
    copy.confirm(1 << chunk)


def fill(copy: Copy, source: Copy) -> Copy:
    for chunk in reversed(range(copy.stored.dataset.chunks)):
        if not copy.stored.held >> chunk & 1:
            write(copy, chunk, read(source, chunk))
    return copy


def lacking(copy: Copy) -> int:
    """As `duecast verify` counts: a tree that has all its bytes, but is not as published, lacks one chunk."""
    copy.verify(copy.stored.dataset.whole)
    stored = copy.stored
    return max(stored.dataset.chunks - stored.held.bit_count(), stored.kept and not stored.landed)


def land(site: FolderSite, source: Copy) -> Copy:
    copy = fill(site.store.create(source.manifest), source)
    copy.land(1.0)
    assert copy.stored.landed
    return copy
