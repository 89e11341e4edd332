"""Which chunks of a dataset are held. Its folder has the manifest, the parts, and two small files of bookkeeping:

    origin   where its trees are; see `home`
    held     two sets of chunks, those that are good in the parts and those that are good in a tree, and then one byte
             that is 1 if the tree is *flawed*: it is not as it was published, though no chunk need be lost

A chunk enters `held` only after its bytes are durable, so after any crash `held` claims nothing that is not there.
Only a landing writes to a tree. The chunks that are fetched again for a damaged one lie in the parts until then.
"""

import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from blake3 import blake3

from duecast.dataset.manifest import Manifest
from duecast.model.chunks import Chunks
from duecast.model.resources import Space
from duecast.mover.scheduler import Lock
from duecast.mover.state_machine.space import NOTHING, Footprint
from duecast.mover.state_machine.stock import Stored
from duecast.mover.storage.checking import checked_blocks, damaged_among
from duecast.mover.storage.files import opened, sync_path, write_all
from duecast.mover.storage.home import Home
from duecast.mover.storage.interface import BLOCK_BYTES, Damaged, Overtaken
from duecast.mover.storage.parts import Parts
from duecast.mover.storage.tree import Tree

if TYPE_CHECKING:
    from duecast.mover.storage.buckets.shelf import Buckets


BOOKKEEPING_INODES = 3
"""A dataset's folder, its manifest and `held`."""


class Premises(NamedTuple):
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


class Held(NamedTuple):
    in_parts: Chunks = 0
    in_tree: Chunks = 0


class _Source:
    def __init__(self, copy: "HeldChunks", chunk: int) -> None:
        self._copy, self._chunk, self.size_bytes = copy, chunk, copy.dataset.bytes_in(1 << chunk)

    def read(self, offset: int = 0) -> Iterator[bytes]:
        for block in self._copy.read(self._chunk):
            if offset < len(block):
                yield block[offset:]
            offset = max(0, offset - len(block))


class _Sink:
    def __init__(self, copy: "HeldChunks", chunk: int) -> None:
        self._copy, self._chunk, self._data = copy, chunk, bytearray()

    def write(self, data: bytes | memoryview) -> None:
        self._data += data

    def commit(self) -> None:
        if blake3(self._data).digest() != self._copy.manifest.hash_of(self._chunk):
            raise Damaged("it does not match its hash")
        self._copy.write(self._chunk, 0, memoryview(self._data))
        self._copy.place(1 << self._chunk)

    def suspend(self) -> int:
        return 0

    def close(self) -> None:
        pass


class HeldChunks:
    """The short work on a copy. The long work is in `copy`."""

    def __init__(self, store: Premises, manifest: Manifest) -> None:
        self.manifest, self.dataset, self._store = manifest, manifest.dataset(), store
        self.folder = store.folder / "datasets" / self.dataset.id
        self._scratch, replicas = store.scratch, store.folder.resolve() / "replicas"
        self._retired = False
        self._parts = Parts(self.folder, manifest)
        self._home = Home(self.folder, replicas, self._parts.listing, manifest, store.roots, store.buckets)
        self._held = Held()  # replaced whole, so it is read unlocked
        self._flawed = False
        self._unreadable: Chunks = 0
        self._fingerprint: bytes | None = None  # of the tree, when all of it was last known to be good
        self._set_bytes = -(-self.dataset.chunks // 8)
        self._lock = Lock()
        self._block_bytes = store.block_bytes
        self._bookkeeping_bytes = sum(map(self._in_blocks, (1, len(manifest.encode()), 2 * self._set_bytes)))
        self._half_built = NOTHING
        self._replica_space: Space | None = None  # not known after a start, until the replica has been verified

    def load(self) -> None:
        self._home.load()
        in_parts, in_tree = self._read_held()
        self._held = Held(in_parts, in_tree if self._home.tree else 0)
        self._sync_held()
        if self.stored.landed:
            self._drop_parts()

    @property
    def stored(self) -> Stored:
        (in_parts, in_tree), tree = self._held, self._home.tree
        in_tree = 0 if tree and tree.is_away else in_tree
        landed = in_tree == self.dataset.whole and not self._flawed
        return Stored(self.dataset, in_parts | in_tree, landed, tree is not None)

    @property
    def unreadable(self) -> Chunks:
        return self._unreadable and self._unreadable & ~self.stored.held

    def note_unreadable(self, chunk: int) -> None:
        with self._lock:
            self._unreadable |= 1 << chunk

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
    def footprint(self) -> Footprint:
        """Chunks that are half written are left out, and so are the inodes and last blocks of the parts."""
        (in_parts, _), (built_bytes, built_inodes), dataset = self._held, self._half_built, self.dataset
        has_tree = self._home.tree is not None  # and then an `origin`, and all of the listing
        parts_bytes = max(dataset.bytes_in(in_parts), self.manifest.listing_bytes if has_tree else 0)
        size_bytes = self._bookkeeping_bytes + self._in_blocks(parts_bytes) + built_bytes
        allocated = Space(size_bytes, BOOKKEEPING_INODES + 2 * has_tree + built_inodes)
        if not self.has_replica or self.in_bucket:
            return Footprint(allocated)
        at_most = Space(dataset.size_bytes + dataset.files * self._block_bytes, dataset.files)
        return Footprint(allocated, self._replica_space or at_most)

    @property
    def location(self) -> str:
        tree = self._home.tree
        return tree.location if tree else self._home.url or str(self._home.directory)

    def read(self, chunk: int, block_bytes: int = BLOCK_BYTES) -> Iterator[bytes]:
        tree = self._home.tree
        block_bytes = max(block_bytes, tree.block_bytes if tree else BLOCK_BYTES)
        spare = None if self._held.in_parts >> chunk & 1 else self._spare_for(chunk)
        yield from checked_blocks(chunk, self, spare.read if spare else partial(self._read_block, chunk), block_bytes)

    def source(self, chunk: int) -> _Source:
        return _Source(self, chunk)

    def sink(self, chunk: int, offset: int = 0) -> _Sink:
        assert not offset
        return _Sink(self, chunk)

    def sink_failed(self) -> None:
        pass

    def write(self, chunk: int, offset: int, data: bytes | memoryview) -> None:
        with self._lock:
            self.check_in_use()
            if self.stored.held >> chunk & 1:
                raise Overtaken("the chunk is held already")
            self._unreadable &= ~(1 << chunk)
            self._parts.write(chunk, offset, data)

    def place(self, chunks: Chunks) -> None:
        with self._lock:
            self._parts.sync()
            if chunks & ~self._parts.unsynced.take(chunks) & ~self.stored.held:
                raise Overtaken("a chunk was lost when a write or a sync failed")

    def confirm(self, chunks: Chunks) -> None:
        if chunks:
            with self._lock:
                self._save(self._held.in_parts | chunks & ~self.stored.held, self._held.in_tree)

    def discard(self, chunks: Chunks) -> None:
        if not chunks:
            return
        with self._lock:
            self.check_in_use()
            self._held = Held(
                self._held.in_parts & ~chunks, self._held.in_tree & ~chunks
            )  # even if the disk refuses to note it
            self._save(*self._held)

    def save_again(self) -> None:
        """Writes its bookkeeping into a new folder, since the old one was deleted."""
        with self._lock:
            self._home.save_again()
            self._save(*self._held)

    def retire(self) -> None:
        """Its folder may soon be another copy's, so work that is still under way must not note anything there."""
        with self._lock:
            self._retired = True
            self._parts.close()

    def check_in_use(self) -> None:
        if self._retired:
            raise Overtaken("the dataset has just been removed")

    def _in_blocks(self, size_bytes: int) -> int:
        return size_bytes + -size_bytes % self._block_bytes

    @contextmanager
    def _tally_tree(self) -> Iterator[Callable[[int], None]]:
        """While a tree is built. Gives what is to be called with the size of each new entry."""

        def tally(size_bytes: int) -> None:
            self._half_built = Space(self._half_built.size_bytes + size_bytes, self._half_built.inodes + 1)

        try:
            yield tally
        finally:
            self._half_built = NOTHING

    def _count_tree_as_replica(self) -> None:
        size_bytes = self._half_built.size_bytes + sum(map(self._in_blocks, self.manifest.segments))
        self._replica_space, self._half_built = Space(size_bytes, self.dataset.files), NOTHING

    def _spare_for(self, chunk: int) -> Tree | None:
        """The spare to read a chunk from, if the tree has lost it. Where there are spares, this hashes the chunk."""
        trees = [tree for at, tree in enumerate(self._home.trees) if not at or tree.in_bucket or tree.exists()]
        for tree in trees if len(trees) > 1 else ():
            if not damaged_among(1 << chunk, self, tree.read, block_bytes=tree.block_bytes):
                return None if tree is trees[0] else tree
            self._fingerprint = b""  # which no tree has, so that the next request hashes it
        return None

    def _read_block(self, chunk: int, offset: int, size_bytes: int) -> bytes:
        if self._held.in_parts >> chunk & 1:
            try:
                return self._parts.read(offset, size_bytes)
            except FileNotFoundError:  # a landing may have deleted the parts just now
                if not self._held.in_tree >> chunk & 1:
                    raise
        if (tree := self._home.tree) is None:
            raise Damaged("it is not held")
        return tree.read(offset, size_bytes)

    def _drop_parts(self) -> None:
        if self._held.in_parts:
            self._save(0, self._held.in_tree)
        self._delete_parts()

    def _delete_parts(self) -> None:
        self._parts.delete_all_but_listing()

    def _save(self, in_parts: Chunks, in_tree: Chunks) -> None:
        self.check_in_use()
        sets = (chunks.to_bytes(self._set_bytes, "little") for chunks in (in_parts, in_tree))
        self._write_held(b"".join(sets) + bytes([self._flawed]))
        self._held = Held(in_parts, in_tree)

    def _write_held(self, data: bytes) -> None:
        """In place, which needs no new space. A torn write claims nothing false, and `verify` mends it."""
        with opened(self.folder / "held", os.O_WRONLY) as file:
            write_all(file, data, 0)
            os.fdatasync(file)

    def _sync_held(self) -> None:
        """The last run may have been killed between writing it and syncing it."""
        sync_path(self.folder / "held")

    def _read_held(self) -> tuple[Chunks, Chunks]:
        saved, half, whole = (self.folder / "held").read_bytes(), self._set_bytes, self.dataset.whole
        self._flawed = any(saved[2 * half :])
        return int.from_bytes(saved[:half], "little") & whole, int.from_bytes(saved[half : 2 * half], "little") & whole
