"""Where a copy's tree is. Its `origin` file says so in one of four ways:

(nothing)            the store's own replica, in a directory
replica s3://...     the store's own replica, in a bucket
/path or s3://...    a published original
"""

import os
from pathlib import Path
from typing import TYPE_CHECKING

from duecast.config import is_bucket_url
from duecast.model.errors import Conflict
from duecast.mover.manifest import Manifest
from duecast.mover.store.files import replace_file
from duecast.mover.store.tree import FolderTree, Tree

if TYPE_CHECKING:
    from duecast.mover.store.buckets.shelf import Buckets
    from duecast.mover.store.buckets.tree import BucketReplica

_REPLICA = "replica "


class Home:
    def __init__(self, folder: Path, directory: Path, listing: Path, manifest: Manifest, buckets: "Buckets | None"):
        self.directory = directory
        """Where the replica goes, unless that is a bucket."""
        self.tree: Tree | None = None
        self._folder, self._listing, self._manifest, self._buckets = folder, listing, manifest, buckets
        self._origin = ""

    @property
    def has_replica(self) -> bool:
        tree = self.tree
        return tree is not None and (self._origin.startswith(_REPLICA) or tree.location == str(self.directory))

    @property
    def url(self) -> str | None:
        """Where in a bucket the replica goes. One that exists is repaired where it is, whatever the settings say."""
        if self.has_replica:
            return self._origin.removeprefix(_REPLICA) if self._origin.startswith(_REPLICA) else None
        return self._buckets.url_for(self.directory.name) if self._buckets else None

    def load(self) -> None:
        if (self._folder / "origin").exists():
            self._open(os.fsdecode((self._folder / "origin").read_bytes()))

    def follow(self) -> None:
        """Takes in what another mover has noted."""
        try:
            origin = os.fsdecode((self._folder / "origin").read_bytes())
        except FileNotFoundError:
            self.tree = None
        else:
            if self.tree is None or origin != self._origin:
                self._open(origin)

    def reopen(self) -> Tree:
        """Reads the listing afresh."""
        return self._open(self._origin)

    def claim_bucket(self, url: str) -> "BucketReplica":
        assert self._buckets
        self._buckets.claim(url, self._folder)
        return self._buckets.replica(url, self._listing, self._manifest)

    def move_to_replica(self) -> None:
        self.move_to(_REPLICA + self.url if self.url else "")

    def move_to(self, origin: str) -> None:
        replace_file(self._folder / "origin", os.fsencode(origin))
        self._open(origin)

    def forget(self) -> None:
        (self._folder / "origin").unlink()
        self.tree = None

    def _open(self, origin: str) -> Tree:
        place = origin.removeprefix(_REPLICA)
        tree: Tree
        if not is_bucket_url(place):
            tree = FolderTree(Path(origin) if origin else self.directory, self._listing, self._manifest)
        elif self._buckets:
            opener = self._buckets.original if place == origin else self._buckets.replica
            tree = opener(place, self._listing, self._manifest)
        else:
            raise Conflict(f"the store has a dataset at {place}, but the site has no `s3` table any more")
        self.tree, self._origin = tree, origin
        return tree
