"""A store in a local folder.

datasets/<id>/        see `held`
replicas/<folder>/    landed trees, and nothing else
scrap/                whatever is half made or half deleted; emptied at every start
removals/             replicas that are still to be deleted from a bucket
crew/                 only if several movers share the store; see `crew.seat`
orders                the last orders
costs                 how long each kind of local work takes here; delete it to have them probed again
format-1              an empty file, whose name gives the version of all this
"""

import fcntl
import os
import threading
import uuid
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING

from blake3 import blake3

from duecast.config import Cluster, is_bucket_url
from duecast.model.errors import Conflict, Invalid
from duecast.mover.core.space import Vacancy
from duecast.mover.manifest import HASH_BYTES, Manifest, decode_manifest
from duecast.mover.store.copy import DiskCopy
from duecast.mover.store.files import (
    DAMAGE,
    delete_tree,
    move_folder,
    opened,
    replace_file,
    sync_path,
    vacancy_of,
    write_all,
)
from duecast.mover.store.held import Premises
from duecast.mover.store.interface import Copy
from duecast.mover.store.survey import Hasher, confine, survey
from duecast.mover.store.tree import Tree

if TYPE_CHECKING:
    from duecast.mover.store.buckets.shelf import Buckets


FORMAT = "format-1"
CREW, ARRIVED = "crew", "arrived"


@contextmanager
def locked(folder: Path, *, shared: bool) -> Iterator[Path]:
    """Makes the store if need be. A mover that believes itself alone cannot be there at the same time as any other."""
    try:
        # Recovery discards what it cannot read, so it must never see what a later version wrote.
        if others := {path.name for path in folder.glob("format-*")} - {FORMAT}:
            raise Invalid("store", f"{folder} has {max(others)}, and this mover reads {FORMAT}")
        for name in "datasets", "replicas", "scrap":
            (folder / name).mkdir(parents=True, exist_ok=True)
        (folder / FORMAT).touch()
        sync_path(folder)
        sync_path(folder.parent)
    except OSError as error:
        raise Invalid("store", f"cannot use {folder}: {error.strerror}") from None
    with opened(folder / "lock", os.O_RDWR | os.O_CREAT) as lock:
        try:
            fcntl.flock(lock, (fcntl.LOCK_SH if shared else fcntl.LOCK_EX) | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Conflict(f"another mover is using {folder}") from None
        yield folder.resolve()


@contextmanager
def open_store(folder: Path, roots: Sequence[Path], buckets: "Buckets | None" = None) -> Iterator["DiskStore"]:
    with locked(folder, shared=False) as real:
        if (real / CREW).exists():  # a mover on its own does not keep these true, and a later crew would believe them
            for leftover in *real.glob(f"datasets/*/{ARRIVED}"), real / CREW:
                delete_tree(leftover)
                sync_path(leftover.parent)
        try:
            yield DiskStore(real, roots, buckets)
        finally:
            if buckets:
                buckets.close()


def buckets_of(cluster: Cluster, site: str, door: Path | None = None) -> "Buckets | None":
    if not cluster.sites[site].s3:
        return None
    from duecast.mover.store.buckets.shelf import Buckets  # only here, so that other movers never load obstore

    return Buckets(cluster, site, door)


def roots_of(cluster: Cluster, site: str) -> list[Path]:
    return [cluster.resolve(root) for root in cluster.sites[site].roots if not is_bucket_url(root)]


def open_site(cluster: Cluster, site: str) -> AbstractContextManager["DiskStore"]:
    return open_store(cluster.resolve(cluster.sites[site].store), roots_of(cluster, site), buckets_of(cluster, site))


class DiskStore:
    spools = False

    def __init__(self, folder: Path, roots: Sequence[Path], buckets: "Buckets | None") -> None:
        self._folder, self._roots, self._buckets = folder, roots, buckets
        self._real = folder.resolve()  # a lead's door may be shut at any time
        self._premises = Premises(folder, self.scratch, buckets, vacancy_of(self._real).block_bytes)
        self._copies: dict[str, DiskCopy] = {}
        self._scrap: list[Path] = []
        self._lock = threading.Lock()
        self._closed = threading.Event()
        self.hasher = Hasher(self._closed)

    def recover(self) -> tuple[list[Copy], list[str]]:
        self._scrap = list((self._folder / "scrap").iterdir())
        losses = []
        for folder in sorted((self._folder / "datasets").iterdir()):
            try:
                copy = self._copy(decode_manifest((folder / "manifest").read_bytes(), folder.name))
                copy.load()
                self._copies[folder.name] = copy
            except (Invalid, OSError) as error:
                if isinstance(error, OSError) and error.errno not in DAMAGE:
                    raise
                losses.append(f"lost what it knew of dataset {folder.name[:12]}: {error}")
                self._discard(folder)
        return list(self._copies.values()), losses

    def create(self, manifest: Manifest) -> DiskCopy:
        copy = self._copy(manifest)
        with self._lock:
            if copy.dataset.id not in self._copies:
                with self.scratch() as draft:
                    draft.mkdir()
                    for name, data in (
                        ("manifest", manifest.encode()),
                        ("held", bytes(2 * -(-copy.dataset.chunks // 8))),
                    ):
                        with opened(draft / name, os.O_WRONLY | os.O_CREAT) as file:
                            write_all(file, data, 0)
                            os.fsync(file)
                    sync_path(draft)
                    if copy.folder.exists():  # a removal failed halfway
                        self._discard(copy.folder)
                    draft.rename(copy.folder)
                self._copies[copy.dataset.id] = copy
                sync_path(copy.folder.parent)
            return self._copies[copy.dataset.id]

    def publish(self, path: str, name: str | None, chunk_bytes: int) -> Copy:
        with self.scratch() as listing:
            tree = self._survey(path, name, chunk_bytes, listing)
            copy = self.create(tree.manifest)
            copy.adopt(tree)
        return copy

    def remove(self, copy: Copy) -> None:
        with self._lock:
            own = self._copies.pop(copy.stored.dataset.id)
            own.retire()
            # The replica goes first: a crash in between must not leave one that nobody knows of.
            if self._buckets:
                self._buckets.release(own.folder)
            if own.has_replica and not own.in_bucket and os.path.lexists(own.replica):
                self._discard(own.replica)
            self._discard(own.folder)

    def close(self) -> None:
        """Makes long jobs give up soon."""
        self._closed.set()
        if self._buckets:
            self._buckets.stop()
        for copy in list(self._copies.values()):
            copy.retire()

    def sweep(self) -> None:
        while self._scrap and not self._closed.is_set():
            delete_tree(self._scrap.pop())
        if self._buckets:
            self._buckets.sweep()

    def try_buckets_again(self) -> list[str]:
        return self._buckets.try_again() if self._buckets else []

    def vacancy(self) -> Vacancy:
        return vacancy_of(self._real)

    def load_orders(self) -> bytes | None:
        return self._load("orders")

    def save_orders(self, data: bytes) -> None:
        self._save("orders", data)

    def load_costs(self) -> bytes | None:
        return self._load("costs")

    def save_costs(self, data: bytes) -> None:
        self._save("costs", data)

    @contextmanager
    def scratch(self) -> Iterator[Path]:
        """An unused path. Whatever is left there goes with the next sweep."""
        path = self._folder / "scrap" / uuid.uuid4().hex
        try:
            yield path
        finally:
            self._scrap.append(path)

    def _load(self, name: str) -> bytes | None:
        path = self._folder / name
        saved = path.read_bytes() if path.exists() else b""
        # With a flipped bit in the term of its orders, a mover could ignore every leader for ever.
        return saved[HASH_BYTES:] if saved[:HASH_BYTES] == blake3(saved[HASH_BYTES:]).digest() else None

    def _save(self, name: str, data: bytes) -> None:
        replace_file(self._folder / name, blake3(data).digest() + data)

    def _survey(self, path: str, name: str | None, chunk_bytes: int, listing: Path) -> Tree:
        if not is_bucket_url(path):
            return survey(confine(path, self._roots), name, chunk_bytes, listing, self.hasher)
        if self._buckets is None:
            raise Invalid("path", f"{path!r} is outside this site's roots (it has none in a bucket)")
        return self._buckets.survey(path, name, chunk_bytes, listing, self.hasher)

    def _discard(self, path: Path) -> None:
        with self.scratch() as scrap:
            move_folder(path, scrap)
            sync_path(path.parent)

    def _copy(self, manifest: Manifest) -> DiskCopy:
        return DiskCopy(self._premises, manifest)
