"""Which chunks of a dataset are held. Its folder has the manifest, the listing, the chunks' headers, and:

    staging-<random>/   the chunks that have been fetched and not yet landed; see `parts`
    origin              where its trees are; see `home`
    held                the set of chunks that are good in a tree; a byte that is 1 if the tree is *flawed* (it is not
                        as it was published, though no chunk need be lost); and the tree's fingerprint at that time

A chunk is held only after its bytes are durable, so after any crash nothing is claimed that is not there. Only a
landing writes to a tree. The chunks that are fetched again for a damaged one lie in the staging folder until then.
"""

import errno
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, closing
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from duecast.dataset.blocks import BLOCK_BYTES, ENTRY_BYTES, HASH_BYTES
from duecast.dataset.manifest import Manifest
from duecast.model.chunks import Chunks, members
from duecast.model.orders import Job
from duecast.model.resources import Space
from duecast.mover.scheduler import Lock, spread
from duecast.mover.state_machine.space import NOTHING, Footprint
from duecast.mover.state_machine.stock import Stored
from duecast.mover.storage.chunks import ChunkSink, ChunkSource, Place, check_blocks
from duecast.mover.storage.fence import Fence
from duecast.mover.storage.files import delete_tree, look_up, move_folder, opened, sync_path, write_all
from duecast.mover.storage.home import Home
from duecast.mover.storage.interface import Overtaken, Unreadable
from duecast.mover.storage.parts import Parts, make_staging
from duecast.mover.storage.progress import Jobs
from duecast.mover.storage.tree import TASK_BLOCKS, Tree, where_to_hash

if TYPE_CHECKING:
    from duecast.mover.storage.buckets.shelf import Buckets


BOOKKEEPING_INODES = 5
"""A dataset's folder, its manifest, listing, headers and `held`."""
REMOVED = "removed@"
"""A replica that is renamed to this, and its own name, in its dataset's folder has been removed, whatever follows."""


class StoreContext(NamedTuple):
    """What a store gives each of its copies."""

    folder: Path
    scratch: Callable[[], AbstractContextManager[Path]]
    buckets: "Buckets | None"
    block_bytes: int
    roots: Sequence[Path]
    claim_name: Callable[["HeldChunks"], str]
    """Returns a name for the copy's replica, under which a landing overwrites nothing of another dataset."""
    tell: Callable[[str], None]
    """Passes a sentence on to the operator."""
    jobs: Jobs
    mover: str | None
    """This mover's name, if it shares the store with others."""
    fence: Fence | None


class Held(NamedTuple):
    in_parts: Chunks = 0
    in_tree: Chunks = 0


def is_removed(folder: Path) -> bool:
    return any(path.name.startswith(REMOVED) for path in folder.iterdir())


def empty_held(manifest: Manifest) -> bytes:
    return bytes(-(-manifest.chunks // 8) + 1 + HASH_BYTES)


class HeldChunks:
    """The short work on a copy. The long work is in `copy`."""

    def __init__(self, store: StoreContext, manifest: Manifest) -> None:
        self.manifest, self.dataset, self._store = manifest, manifest.dataset(), store
        self.folder = store.folder / "datasets" / self.dataset.id
        self._scratch, replicas = store.scratch, store.folder / "replicas"
        self._retired = False
        self._parts = Parts(self.folder, manifest, store.mover or "mover", is_shared=bool(store.mover))
        self._home = Home(self.folder, replicas, self.dataset.folder, manifest.layout, store.roots, store.buckets)
        self._held = Held()  # replaced whole, so it is read unlocked
        self._flawed = False
        self._unreadable: Chunks = 0
        self._fingerprint: bytes | None = None  # of the tree, when it was last hashed in full or built
        self._set_bytes = -(-self.dataset.chunks // 8)
        self._lock = Lock()
        self._block_bytes = store.block_bytes
        self._bookkeeping_bytes = sum(map(self._in_blocks, (1, len(manifest.encode()), self._set_bytes)))
        self._replica_space: Space | None = None  # not known after a start, until the replica has been looked at

    def load(self) -> None:
        """At a start."""
        self.reload()
        self._parts.suspect(self._held.in_parts)
        self._parts.sync_marks()
        sync_path(self.folder / "held")  # the last run may have been killed between writing it and syncing it
        if self.stored.landed:
            self._drop_parts()

    def reload(self) -> None:
        """Takes in what other movers have noted. A landing fills `held` before it drops the marks, so they go first."""
        with self._lock:
            self.check_in_use()
            self._check_not_removed()
            in_parts = self._parts.load()
            saved, size_bytes = (self.folder / "held").read_bytes(), self._set_bytes
            self._home.load()
            in_tree = int.from_bytes(saved[:size_bytes], "little") & self.dataset.whole
            self._flawed, fingerprint = any(saved[size_bytes : size_bytes + 1]), saved[size_bytes + 1 :]
            self._fingerprint = fingerprint if any(fingerprint) else None
            self._held = Held(in_parts, in_tree if self._home.tree else 0)

    @property
    def stored(self) -> Stored:
        (in_parts, in_tree), tree = self._held, self._home.tree
        in_tree = 0 if tree and tree.is_away else in_tree
        landed = in_tree == self.dataset.whole and not self._flawed
        return Stored(self.dataset, in_parts | in_tree, landed, tree is not None)

    @property
    def unreadable(self) -> Chunks:
        return self._unreadable and self._unreadable & ~self.stored.held

    @property
    def home(self) -> Home:
        return self._home

    @property
    def has_replica(self) -> bool:
        return self._home.has_replica

    @property
    def in_bucket(self) -> bool:
        tree = self._home.tree
        return tree is not None and tree.in_bucket

    @property
    def half_built(self) -> Space:
        return NOTHING

    @property
    def footprint(self) -> Footprint:
        """Chunks that are half written are left out, and so are the inodes and last blocks of the parts."""
        (in_parts, _), (built_bytes, built_inodes), dataset = self._held, self.half_built, self.dataset
        has_tree = self._home.tree is not None  # and then an `origin`, and all of the listing and the headers
        kept_bytes = self.manifest.layout.listing_bytes + self.manifest.headers_bytes if has_tree else 0
        parts_bytes = max(dataset.bytes_in(in_parts), kept_bytes)
        size_bytes = self._bookkeeping_bytes + self._in_blocks(parts_bytes) + built_bytes
        allocated = Space(size_bytes, BOOKKEEPING_INODES + has_tree + built_inodes)
        if not self.has_replica or self.in_bucket:
            return Footprint(allocated)
        at_most = Space(dataset.size_bytes + dataset.files * self._block_bytes, dataset.files)
        return Footprint(allocated, self._replica_space or at_most)

    @property
    def location(self) -> str:
        tree = self._home.tree
        return tree.location if tree else self._home.url or str(self._home.directory)

    def source(self, chunk: int) -> ChunkSource:
        staging = self._parts.staging if self._held.in_parts >> chunk & 1 else None
        return ChunkSource(self.folder, self.manifest.chunk(chunk), staging, self._home.opener)

    def sink(self, chunk: int, *, resumes: bool = False) -> ChunkSink:
        self.check_in_use()
        if not (staging := self._parts.staging) or not look_up(staging.folder):
            self._find_staging()
        if self.stored.held >> chunk & 1:
            raise Overtaken("the chunk is held already")
        return self._parts.sink(chunk, resumes=resumes)

    def sink_failed(self) -> None:
        self._parts.void()

    def may_hold(self, chunk: int) -> bool:
        return self._parts.suspects.may_hold(1 << chunk)

    def confirm(self, chunks: Chunks) -> None:
        with self._lock:
            self.check_in_use()
            if chunks := chunks & ~self.stored.held:
                self._parts.settle(chunks)
                self._mark(chunks)

    def discard(self, chunks: Chunks) -> None:
        """They may only have been unreadable for a moment, so the next `verify` tries them once more."""
        with self._lock:
            self._unreadable |= chunks
            self._discard(chunks)

    def save_again(self) -> None:
        """Writes its bookkeeping into a new folder, since the old one was deleted."""
        with self._lock:
            self._home.save_again()
            self._held = Held(self._parts.load(), self._held.in_tree)
            self._save(self._held.in_tree)

    def retire(self) -> None:
        """Its folder may soon be another copy's, so work that is still under way must not note anything there."""
        with self._lock:
            self._retired = True

    def check_in_use(self) -> None:
        if self._retired:
            raise Overtaken("the dataset has just been removed")

    @property
    def _is_steward(self) -> bool:
        """Only that mover may judge a tree, or take a folder away."""
        return self._store.fence is None or self._store.fence.is_held

    def _check_not_removed(self) -> None:
        """By another mover. What is missing then is no damage, and no failure of the store."""
        if self._store.mover and (not look_up(self.folder) or is_removed(self.folder)):
            raise Overtaken(errno.ENOENT, "the dataset has just been removed")

    def _in_blocks(self, size_bytes: int) -> int:
        return size_bytes + -size_bytes % self._block_bytes

    def _find_staging(self) -> None:
        """Makes one if there is none, as for a repair. Another mover may have landed the dataset, though."""
        with self._lock:
            try:
                self._refresh()
                if self._parts.staging is None and not self.stored.landed:
                    make_staging(self.folder)
                    sync_path(self.folder)
                    self._refresh()
            except FileNotFoundError:
                raise Overtaken("the dataset's folder is gone") from None

    def _refresh(self) -> None:
        if self._store.mover:
            self.reload()
        else:  # it knows better than a disk that has refused to note a loss
            self.check_in_use()
            self._held = Held(self._held.in_parts & self._parts.load(), self._held.in_tree)

    def _mark(self, chunks: Chunks) -> None:
        self._parts.mark(chunks)
        self._unreadable &= ~chunks
        self._held = Held(self._held.in_parts | chunks, self._held.in_tree)

    def _discard(self, chunks: Chunks, *, staged_only: bool = False) -> None:
        """Damage in the staging folder says nothing of the tree: another mover may just have landed it."""
        if not chunks:
            return
        with self._lock:
            self.check_in_use()
            if self._store.mover:
                self.reload()
            in_parts, in_tree = self._held
            lost_in_tree = 0 if staged_only else in_tree & chunks
            self._held = Held(in_parts & ~chunks, in_tree & ~lost_in_tree)  # even if the disk refuses to note it
            if in_parts & chunks:
                self._parts.unmark(chunks)
            if lost_in_tree:
                self._save(self._held.in_tree)

    def _damaged_among(
        self,
        chunks: Iterable[int],
        place: Place | None,
        enough: Callable[[], bool] = lambda: False,
        *,
        part: int | None = None,
        identity: bytes | None = None,
    ) -> Chunks:
        """Hashes them on all cores, or just their blocks of one `part`. It resumes a run with the same `identity`."""
        numbers = list(chunks)
        wanted = sum(1 << number for number in numbers)
        if place is None or not wanted:
            return wanted
        job = Job("verifying", self.dataset.folder, self.dataset.bytes_in(wanted))
        damaged = done = 0
        with self._store.jobs.begin(job, identity and self.dataset.id.encode() + identity) as progress:
            while done < len(numbers) and progress.replay(0) is not None:
                progress.advance(self.manifest.chunk(numbers[done]).size_bytes)
                done += 1
            tasks = self._checks(numbers[done:], place, part, enough)
            where = where_to_hash(self.manifest.layout, job.size_bytes, place)
            with closing(spread(tasks, where, BLOCK_BYTES)) as results:
                for number, damage in results:
                    self.check_in_use()
                    if number != numbers[done]:
                        progress.save(b"")
                        progress.advance(self.manifest.chunk(numbers[done]).size_bytes)
                        done += 1
                    if damage:
                        progress.stop_saving()
                        damaged |= 1 << number
                        with self._lock:
                            self._unreadable |= isinstance(damage, Unreadable) << number
        return damaged

    def _checks(
        self, numbers: list[int], place: Place, part: int | None, enough: Callable[[], bool]
    ) -> Iterator[Callable[[], tuple[int, Exception | None]]]:
        for chunk in map(self.manifest.chunk, numbers):
            if enough():
                return
            starts = range(0, max(1, chunk.header_bytes // ENTRY_BYTES), TASK_BLOCKS)
            for which in (slice(start, start + TASK_BLOCKS) for start in starts) if part is None else [part]:
                yield partial(check_blocks, self.folder, place, chunk, which)

    def scrub(self, chunks: Chunks) -> Chunks:
        in_parts, in_tree = self._held
        damaged = self._damaged_among(members(chunks & in_parts), self._parts.staging) & self._held.in_parts
        lost = chunks & in_tree & ~in_parts
        trees: list[Tree] = self._home.trees
        for tree in trees:
            if (lost := self._damaged_among(members(lost), tree)) and len(trees) > 1:
                with self._lock:
                    self._fingerprint = None  # so that the next request hashes it, even if a spare has the chunk
                    self._save(self._held.in_tree)
        return damaged | lost

    def _drop_parts(self) -> None:
        """In one rename each, so that a late writer finds no folder."""
        if not self._is_steward:
            return
        self._parts.start_afresh(None)
        self._held = Held(0, self._held.in_tree)
        for folder in self._parts.folders() if self._is_steward else ():
            with self._scratch() as scrap:
                move_folder(folder, fence.through(scrap) if (fence := self._store.fence) else scrap)
                delete_tree(scrap)

    def _save(self, in_tree: Chunks, *, sync: bool = True) -> None:
        """In place, which needs no new space. A torn write claims nothing false, and `verify` mends it."""
        self.check_in_use()
        data = in_tree.to_bytes(self._set_bytes, "little") + bytes([self._flawed])
        with opened(self.folder / "held", os.O_WRONLY) as file:
            write_all(file, data + (self._fingerprint or bytes(HASH_BYTES)), 0)
            if sync:
                os.fdatasync(file)
        self._held = Held(self._held.in_parts, in_tree)
