"""Where a copy's trees are. Its `origin` file lists them, separated by zero bytes, each in one of these ways:

(nothing)             the store's own replica, in the directory NAME@ID
replica <name>        the same in a directory of another name, because that one was taken
replica s3://...      the store's own replica, in a bucket
folder /path          a published folder
/path or s3://...     a published file that lies in that folder, or a published prefix or object
following <either>    the same, published with the links that leave it followed

The first is *the* tree, which must be right for the copy to count as landed. Where there is a replica, it is that. The
others are *spares*: further originals with the same files, from which a chunk is read when the first has lost it.
"""

import os
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from duecast.config import is_bucket_url
from duecast.dataset.listing import Layout
from duecast.model.errors import Conflict
from duecast.mover.storage.chunks import listing_of
from duecast.mover.storage.files import replace_file
from duecast.mover.storage.tree import FolderTree, Role, Tree

if TYPE_CHECKING:
    from duecast.mover.storage.buckets.shelf import Buckets
    from duecast.mover.storage.buckets.tree import BucketReplica

MAX_TREES = 16
_REPLICA, _FOLDER, _FOLLOWING = "replica ", "folder ", "following "


def _is_replica(origin: str) -> bool:
    return not origin or origin.startswith(_REPLICA)


def _origin_of(original: Tree) -> str:
    if not isinstance(original, FolderTree):
        return original.location
    return _FOLLOWING * bool(original.follows_within) + _FOLDER * (original.role == Role.FOLDER) + original.location


def _trees_now(home: "Home") -> list[Tree]:
    home.load()
    return home.trees


class Home:
    def __init__(
        self,
        folder: Path,
        replicas: Path,
        usual_name: str,
        layout: Layout,
        roots: Sequence[Path],
        buckets: "Buckets | None",
    ) -> None:
        self._folder, self._replicas, self._listing, self._layout = folder, replicas, listing_of(folder), layout
        self._roots, self._buckets = roots, buckets
        self.name = self._usual_name = usual_name
        """What the replica is called, or will be."""
        self._trees: dict[str, Tree] = {}  # by origin; replaced whole, so it is read unlocked

    @property
    def trees(self) -> list[Tree]:
        return list(self._trees.values())

    @property
    def tree(self) -> Tree | None:
        return next(iter(self._trees.values()), None)

    @property
    def originals(self) -> list[Tree]:
        return [tree for origin, tree in self._trees.items() if not _is_replica(origin)]

    @property
    def has_replica(self) -> bool:
        return _is_replica(next(iter(self._trees), "/"))

    @property
    def directory(self) -> Path:
        """Where the replica goes, unless that is a bucket."""
        return self._replicas / self.name

    @property
    def url(self) -> str | None:
        """Where in a bucket the replica goes. One that exists is repaired where it is, whatever the settings say."""
        if self.has_replica and (tree := self.tree):
            return tree.location if tree.in_bucket else None
        return self._buckets.url_for(self.name) if self._buckets else None

    def has_written_to(self, name: str) -> bool:
        """Whether it has a replica of this name, or has begun to upload one."""
        if self.has_replica and (tree := self.tree):
            return tree.location.endswith(f"/{name}")
        return self._buckets is not None and self._buckets.has_claimed(name, self._folder)

    def load(self) -> None:
        """Also takes in what another mover has noted."""
        try:
            origins = os.fsdecode((self._folder / "origin").read_bytes()).split("\0")
        except FileNotFoundError:
            origins = []
        self._open(origins, self._trees)
        if self.has_replica and (tree := self.tree):
            self.name = tree.location.rpartition("/")[2]

    @property
    def opener(self) -> Callable[[], list[Tree]]:
        """Gives the trees as they are when it is called, in any process."""
        terms = self._folder, self._replicas, self._usual_name, self._layout, self._roots, self._buckets
        return partial(_trees_now, Home(*terms))

    def claim_bucket(self, url: str) -> "BucketReplica":
        assert self._buckets
        self._buckets.claim(url, self._folder)
        return self._buckets.replica(url, self._listing, self._layout)

    def move_to_replica(self) -> None:
        """The tree that it replaces is forgotten, since that was damaged. The spares stay."""
        place = self.url or self.name
        self._save(["" if place == self._usual_name else _REPLICA + place, *list(self._trees)[1:]])

    def add(self, original: Tree) -> None:
        """It goes first, or behind the replica. Trees that no longer exist are forgotten, and no other is."""
        new, origins = _origin_of(original), list(self._trees)
        replica = origins[: self.has_replica]
        if replica and original.location == self._trees[replica[0]].location:
            return
        older = [
            origin
            for origin, tree in self._trees.items()
            if origin not in (new, *replica) and (tree.in_bucket or tree.exists())
        ]
        if len(origins := [*replica, new, *older]) > MAX_TREES:
            raise Conflict(f"the same files have been published from {MAX_TREES} places at this site already")
        self._save(origins)

    def promote(self, spare: Tree) -> None:
        """Makes a spare the tree, in place of an original."""
        self._save(sorted(self._trees, key=lambda origin: self._trees[origin] is not spare))

    def forget_replica(self) -> None:
        self._save(list(self._trees)[1:])

    def save_again(self) -> None:
        if self._trees:
            self._save(list(self._trees))

    def _save(self, origins: list[str]) -> None:
        if origins:
            replace_file(self._folder / "origin", os.fsencode("\0".join(origins)))
        else:
            (self._folder / "origin").unlink()
        self._open(origins, {})

    def _open(self, origins: list[str], known: dict[str, Tree]) -> None:
        self._trees = {origin: known.get(origin) or self._tree_at(origin) for origin in origins}

    def _tree_at(self, origin: str) -> Tree:
        described = origin.removeprefix(_FOLLOWING)
        place = described.removeprefix(_REPLICA).removeprefix(_FOLDER)
        if is_bucket_url(place):
            if not self._buckets:
                raise Conflict(f"the store has a dataset at {place}, but the site has no `s3` table any more")
            opener = self._buckets.replica if _is_replica(origin) else self._buckets.original
            return opener(place, self._listing, self._layout)
        if _is_replica(origin):
            return FolderTree(self._replicas / (place or self._usual_name), self._listing, self._layout, Role.REPLICA)
        role, roots = Role.FILE if place == described else Role.FOLDER, () if described == origin else self._roots
        return FolderTree(Path(place), self._listing, self._layout, role, roots)
