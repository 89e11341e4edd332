"""All of a site's buckets: what may be published, where replicas go, and which are still to be deleted.

A bucket has no rename, so a removal cannot be quick there. Instead, a note with the replica's address is made in the
dataset's folder before the first object is written. A removal renames it into `removals`, where it stays until the
last object is gone, with links to the manifest and the listing beside it. Only the keys in that listing are deleted. So
nothing is ever deleted that this mover did not write, and no crash leaves objects behind.
"""

import functools
import pickle
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec
from blake3 import blake3

from duecast.config import Cluster, is_bucket_url, split_bucket_url
from duecast.dataset.listing import Layout
from duecast.dataset.manifest import Manifest
from duecast.model.errors import Invalid
from duecast.mover.scheduler import Lock
from duecast.mover.storage.buckets.client import Bucket, read_credentials
from duecast.mover.storage.buckets.expiring import ExpiringRequests
from duecast.mover.storage.buckets.scan import scan
from duecast.mover.storage.buckets.tree import REQUESTS_AT_ONCE, BucketReplica, BucketTree, Place, withdraw
from duecast.mover.storage.fence import Fence
from duecast.mover.storage.files import look_up, replace_file, sync_path
from duecast.mover.storage.scan import Hasher

_NOTE = "uploaded-"
_KEPT = "manifest", "listing"


def _note_for(url: str) -> str:
    return _NOTE + blake3(url.encode()).hexdigest()


@functools.lru_cache(maxsize=1)
def _connect(terms: bytes) -> "Buckets":
    file, path, site = pickle.loads(terms)
    return Buckets(Cluster(file, path), site)


class Buckets:
    def __init__(self, cluster: Cluster, site: str) -> None:
        self._terms, entry = (cluster.file, cluster.path, site), cluster.sites[site]
        assert entry.s3
        self._entry, self._settings = entry.s3, cluster.settings
        self._roots = [root for root in entry.roots if is_bucket_url(root)]
        file = entry.s3.credentials_file
        self._credentials = read_credentials(cluster.resolve(file)) if file else None
        self._removals = cluster.resolve(entry.store) / "removals"
        self._buckets: dict[str, Bucket] = {}
        self._pools: dict[str, ThreadPoolExecutor] = {}
        self._opening, self._deleting, self._closed = threading.Lock(), Lock(), threading.Event()
        self._expiring: ExpiringRequests | None = None

    def guard(self, fence: Fence) -> None:
        """From now on it deletes, and marks a replica complete, only while it holds the fence."""
        self._expiring = ExpiringRequests(fence, self._closed)

    def __reduce__(self) -> tuple[object, tuple[bytes]]:
        """A worker process connects once, by itself."""
        return _connect, (self._pickled_terms,)

    @functools.cached_property
    def _pickled_terms(self) -> bytes:
        return pickle.dumps(self._terms)

    def original(self, url: str, listing: Path, layout: Layout) -> BucketTree:
        return BucketTree(self._place(url), listing, layout)

    def replica(self, url: str, listing: Path, layout: Layout) -> BucketReplica:
        return BucketReplica(self._place(url), listing, layout)

    def url_for(self, folder: str) -> str | None:
        """None if the site's replicas are directories."""
        return self._entry.replicas and f"{self._entry.replicas.rstrip('/')}/{folder}"

    def scan(
        self, url: str, name: str | None, chunk_bytes: int, listing: Path, hasher: Hasher
    ) -> tuple[BucketTree, Manifest]:
        def inside(root: str) -> bool:
            return f"{url}/".startswith(f"{root.rstrip('/')}/")

        split_bucket_url(url, "path")
        if not any(map(inside, self._roots)):
            raise Invalid("path", f"{url!r} is outside this site's roots ({', '.join(self._roots) or 'in no bucket'})")
        return scan(self._place(url), name, chunk_bytes, listing, hasher)

    def claim(self, url: str, folder: Path) -> None:
        """Call before writing there. An earlier removal of the same replica is finished first."""
        self._finish(self._removals / _note_for(url))
        replace_file(folder / _note_for(url), url.encode())

    def has_claimed(self, name: str, folder: Path) -> bool:
        """Whether the dataset that has this folder has written, or begun to write, a replica of that name."""
        url = self.url_for(name)
        return url is not None and look_up(folder / _note_for(url)) is not None

    def release(self, folder: Path) -> None:
        """The next sweep deletes what was written for the dataset that has this folder, if anything."""
        for note in list(folder.glob(f"{_NOTE}*")):
            self._removals.mkdir(exist_ok=True)
            for name in _KEPT:
                (link := self._removals / f"{note.name}.{name}").unlink(missing_ok=True)
                with suppress(FileNotFoundError):
                    link.hardlink_to(folder / name)
            note.replace(self._removals / note.name)
            for changed in self._removals.parent, self._removals, folder:
                sync_path(changed)

    def sweep(self) -> None:
        for note in list(self._removals.glob("*")):
            if not note.suffix:
                self._finish(note)

    def try_again(self) -> list[str]:
        """Returns a sentence for each bucket that still fails."""
        return [f"cannot use {reason}" for bucket in list(self._buckets.values()) if (reason := bucket.try_again())]

    def stop(self) -> None:
        self._closed.set()

    def close(self) -> None:
        for pool in self._pools.values():
            pool.shutdown()

    def _finish(self, note: Path) -> None:
        if not note.exists():
            return
        with self._deleting:
            if not note.exists():
                return
            url = note.read_text(errors="replace")
            # A note that does not match its name is damaged, and might name anything.
            if note.name == _note_for(url) and not self._delete(self._place(url), note):
                raise InterruptedError(0, "the mover is stopping")
            note.unlink()
            for name in _KEPT:
                note.with_suffix(f".{name}").unlink(missing_ok=True)
            sync_path(self._removals)

    def _delete(self, place: Place, note: Path) -> bool:
        """Returns False if it stopped short. With no listing, no file is known to be the mover's, and they all stay."""
        withdraw(place)
        with suppress(FileNotFoundError, Invalid, msgspec.DecodeError):
            manifest = msgspec.msgpack.decode(note.with_suffix(".manifest").read_bytes(), type=Manifest)
            return BucketReplica(place, note.with_suffix(".listing"), manifest.layout).delete_files(self._closed.is_set)
        return True

    def _place(self, url: str) -> Place:
        name, prefix = split_bucket_url(url, "path")
        with self._opening:
            if name not in self._buckets:
                self._buckets[name] = Bucket(name, self._entry, self._credentials, self._settings, self._expiring)
                self._pools[name] = ThreadPoolExecutor(REQUESTS_AT_ONCE, "request")
        return Place(self._buckets[name], prefix, self._pools[name])
