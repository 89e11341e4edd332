"""The shared store, as its lead and as a follower use it."""

import functools
import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, ClassVar

import msgspec

from duecast.config import is_bucket_url
from duecast.model.errors import Conflict
from duecast.mover.core.crew.messages import Hash
from duecast.mover.manifest import Manifest, decode_manifest
from duecast.mover.store.disk import DiskStore
from duecast.mover.store.interface import Copy
from duecast.mover.store.lead_copy import LeadCopy
from duecast.mover.store.shared import FollowerCopy, SharedCopy
from duecast.mover.store.spool import Spool
from duecast.mover.store.tree import FolderTree, Tree

if TYPE_CHECKING:
    from duecast.mover.store.buckets.shelf import Buckets

_DRAFT = ".draft"


class SharedStore(DiskStore):
    spools = True
    _kind: ClassVar[type[SharedCopy]]

    def __init__(self, folder: Path, roots: Sequence[Path], buckets: "Buckets | None") -> None:
        super().__init__(folder, roots, buckets)
        self._spool: Spool[tuple[SharedCopy, int]] = Spool(lambda key: key[0].needs(key[1]))

    def release(self) -> None:
        """Call when no thread uses it any more."""
        self._spool.close()
        if self._buckets:
            self._buckets.close()

    def _copy(self, manifest: Manifest) -> SharedCopy:
        return self._kind(self._premises, manifest, self._spool)


class LeadStore(SharedStore):
    """Its folder is the seat's door."""

    _kind = LeadCopy

    def create(self, manifest: Manifest) -> LeadCopy:
        copy = super().create(manifest)
        assert isinstance(copy, LeadCopy)
        copy.look()
        return copy


@contextmanager
def shown(tree: Tree) -> Iterator[None]:
    """Lets followers open a tree that is being published."""
    draft = tree.listing.with_suffix(_DRAFT)
    draft.write_bytes(tree.manifest.encode())
    try:
        yield
    finally:
        draft.unlink(missing_ok=True)


class FollowerStore(SharedStore):
    """Changes nothing but the parts and their marks."""

    _kind = FollowerCopy

    def __init__(self, folder: Path, roots: Sequence[Path], buckets: "Buckets | None") -> None:
        super().__init__(folder, roots, buckets)
        self._draft = functools.lru_cache(maxsize=4)(self._open_draft)

    def look(self, dataset: str, known: Copy | None) -> Copy | None:
        """None if the store has no such dataset."""
        try:
            if not isinstance(known, SharedCopy):
                manifest = (self._folder / "datasets" / dataset / "manifest").read_bytes()
                known = self._copy(decode_manifest(manifest, dataset))
            known.look()
        except FileNotFoundError:
            return None
        return known

    def remove(self, copy: Copy) -> None:
        assert isinstance(copy, SharedCopy)
        copy.retire()

    def hash(self, job: Hash) -> bytes:
        draft = self._draft(os.fsdecode(job.location), job.listing, job.follows_links)
        return self.hasher.hash_range(draft, job.first, job.end)

    def _open_draft(self, location: str, name: str, follows_links: bool) -> Tree:
        listing = self._folder / "scrap" / name
        draft = msgspec.msgpack.decode(listing.with_suffix(_DRAFT).read_bytes(), type=Manifest)
        if is_bucket_url(location) and self._buckets:
            return self._buckets.original(location, listing, draft)
        tree = FolderTree(Path(location), listing, draft, follows_within=self._roots if follows_links else ())
        if tree.fingerprint() is None:
            raise Conflict(f"{location!r} is not what the lead sees there; the site's roots must be shared")
        return tree
