"""One dataset on a local disk. Its folder has the manifest, the parts, and two small files of bookkeeping:

    origin   where its tree is; see `home`
    held     two sets of chunks: those that are good in the parts, and those that are good in the tree

A chunk enters `held` only after its bytes are durable, so after any crash `held` claims nothing that is not there.
A tree is never written to. If it is damaged, the chunks that are fetched again lie in the parts until the next landing.
"""

import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from duecast.model.chunks import Chunks
from duecast.model.errors import Invalid
from duecast.mover.core.stock import Stored
from duecast.mover.manifest import Manifest
from duecast.mover.store.checking import as_damage, checked_blocks, damaged_among
from duecast.mover.store.files import move_folder, opened, sync_path, write_all
from duecast.mover.store.home import Home
from duecast.mover.store.interface import BLOCK_BYTES, Damaged, Overtaken
from duecast.mover.store.landing import build_tree
from duecast.mover.store.parts import Parts
from duecast.mover.store.tree import Tree

if TYPE_CHECKING:
    from duecast.mover.store.buckets.shelf import Buckets


class DiskCopy:
    def __init__(
        self,
        store: Path,
        manifest: Manifest,
        scratch: Callable[[], AbstractContextManager[Path]],
        buckets: "Buckets | None",
    ) -> None:
        self.manifest, self.dataset, self._scratch = manifest, manifest.dataset(), scratch
        self.folder = store / "datasets" / self.dataset.id
        self.replica = store.resolve() / "replicas" / self.dataset.folder
        self._retired = False
        self._parts = Parts(self.folder, manifest)
        self._home = Home(self.folder, self.replica, self._parts.listing, manifest, buckets)
        self._held: tuple[Chunks, Chunks] = 0, 0  # in the parts, and in the tree; replaced whole, so read unlocked
        self._set_bytes = -(-self.dataset.chunks // 8)
        self._fingerprint: bytes | None = None  # of the tree, when all of it was last known to be good
        self._lock = threading.RLock()
        self._long_job = threading.Lock()
        self._landing = threading.Event()  # a landing waits for the long job

    def load(self) -> None:
        self._home.load()
        in_parts, in_tree = self._read_held()
        self._held = in_parts, in_tree if self._home.tree else 0
        self._sync_held()
        if self.stored.landed:
            self._drop_parts()

    @property
    def stored(self) -> Stored:
        (in_parts, in_tree), tree = self._held, self._home.tree
        in_tree = 0 if tree and tree.is_away else in_tree
        return Stored(self.dataset, in_parts | in_tree, in_tree == self.dataset.whole, tree is not None)

    @property
    def has_replica(self) -> bool:
        return self._home.has_replica

    @property
    def in_bucket(self) -> bool:
        tree = self._home.tree
        return tree is not None and tree.in_bucket

    @property
    def used_bytes(self) -> int:
        on_disk = self.has_replica and not self.in_bucket
        return self.dataset.bytes_in(self._held[0]) + (self.dataset.size_bytes if on_disk else 0)

    @property
    def location(self) -> str:
        tree = self._home.tree
        return tree.location if tree else self._home.url or str(self.replica)

    def read(self, chunk: int, block_bytes: int = BLOCK_BYTES) -> Iterator[bytes]:
        tree = self._home.tree
        block_bytes = max(block_bytes, tree.block_bytes if tree else BLOCK_BYTES)
        return checked_blocks(chunk, self, partial(self._read_block, chunk), block_bytes)

    def write(self, chunk: int, offset: int, data: bytes | memoryview) -> None:
        with self._lock:
            self.check_in_use()
            if self.stored.held >> chunk & 1:
                raise Overtaken("the chunk is held already")
            self._parts.write(chunk * self.dataset.chunk_bytes + offset, data)

    def place(self, chunks: Chunks) -> None:
        with self._lock:
            self._parts.sync()

    def confirm(self, chunks: Chunks) -> None:
        if chunks:
            with self._lock:
                self._save(self._held[0] | chunks & ~self.stored.held, self._held[1])

    def discard(self, chunks: Chunks) -> None:
        if not chunks:
            return
        with self._lock:
            self.check_in_use()
            self._held = self._held[0] & ~chunks, self._held[1] & ~chunks  # even if the disk refuses to note it
            self._save(*self._held)

    def has_vanished(self) -> bool:
        tree = self._home.tree
        try:
            return self.stored.landed and tree is not None and not tree.exists()
        except (OSError, Invalid):  # a bucket that fails, or a listing that the scrub will find
            return False

    def verify(self, chunks: Chunks) -> None:
        """Gives way to a landing, which has a deadline, and checks for itself."""
        with self._long_job:
            self._verify(chunks & self.dataset.whole)

    def _verify(self, chunks: Chunks) -> None:
        self.discard(damaged_among(self._held[0] & chunks, self, self._parts.read, self._landing.is_set))
        if self._home.tree is None:
            return
        tree = self._home.reopen()
        fingerprint = tree.fingerprint() if chunks == self.dataset.whole else None  # first, so no write slips between
        damaged = damaged_among(chunks, self, tree.read, self._landing.is_set, tree.block_bytes)
        if self.has_replica and not tree.has_its_shape():
            damaged |= 1 << self.dataset.chunks - 1  # it stands for the shape, as it holds the listing's end
        gone = self.has_replica and not tree.exists()
        with self._lock:
            self.check_in_use()  # or a removal would pass for damage
            good = 0 if self._landing.is_set() else chunks & ~damaged
            self._fingerprint = fingerprint if good == self.dataset.whole else None
            self._held = self._held[0], self._held[1] & ~damaged
            self._save(self._held[0], self._held[1] | good)
            if self.stored.landed:
                self._drop_parts()
            elif gone and not self._held[1]:
                self._home.forget()

    def land(self, check_s: float) -> bool:
        if not self.stored.landed:
            self._landing.set()
        elif self._is_untouched():
            return True
        with self._long_job:
            self._landing.clear()
            if self.stored.landed:
                if not self._is_untouched():  # the job that this has waited for may have hashed it
                    self._verify(self.dataset.whole)
            elif self.stored.held == self.dataset.whole:
                self._build(check_s)
            else:
                return False
            return self.stored.landed

    def _is_untouched(self) -> bool:
        tree, known = self._home.tree, self._fingerprint
        return tree is not None and known is not None and tree.exists() and tree.fingerprint() == known

    def _build(self, check_s: float) -> None:
        self._fingerprint = None
        if damaged := self._gather() or self._check_again(time.monotonic() + check_s):
            self.discard(damaged)
        elif url := self._home.url:
            self._upload(url)
        else:
            with self._scratch() as staged:
                self._parts.forget_names()
                build_tree(staged, self.manifest, self._parts.paths())
                self._put_in_place(staged)
            self._note_fingerprint()  # only now, since deleting the parts has changed the ctimes

    def _note_fingerprint(self) -> None:
        tree = self._home.tree
        self._fingerprint = tree.fingerprint() if tree and self.stored.landed else None

    def _put_in_place(self, staged: Path) -> None:
        with self._lock, self._scratch() as replaced:
            if self._held[0] != self.dataset.whole:  # a chunk was found damaged meanwhile
                return
            self._save(self._held[0], 0)
            self._home.move_to_replica()
            if os.path.lexists(self.replica):
                move_folder(self.replica, replaced)
            self.replica.parent.mkdir(exist_ok=True)
            move_folder(staged, self.replica)
            sync_path(self.replica.parent)
            self._save(0, self.dataset.whole)
            self._delete_parts()

    def _upload(self, url: str) -> None:
        """What the bucket gives back is hashed in full before the replica is marked complete."""
        with self._lock:
            self._save(self._held[0], 0)
        replica, whole = self._home.claim_bucket(url), self.dataset.whole
        for resume in not self.has_replica, False:
            with suppress(Damaged):
                replica.upload(self._read_parts, resume=resume)
                fingerprint = replica.fingerprint()
                if not damaged_among(whole, self, replica.read, block_bytes=replica.block_bytes):
                    break
            self.discard(damaged_among(whole, self, self._parts.read))
            if self._held[0] != whole:
                return
        else:
            raise Damaged("the bucket does not give back what was written to it")
        replica.mark_complete()
        with self._lock:
            if self._held[0] == whole:  # or the listing may have been found damaged meanwhile
                self._home.move_to_replica()
                self._save(0, whole)
                self._fingerprint = fingerprint
                self._delete_parts()

    def _read_parts(self, offset: int, size_bytes: int) -> bytes:
        self.check_in_use()
        with as_damage():
            return self._parts.read(offset, size_bytes)

    def adopt(self, original: Tree) -> None:
        """Takes a tree that has just been hashed as this dataset, unless the store has a good replica of it."""
        if self.has_replica:
            self.verify(self.dataset.whole)
        with self._long_job, self._lock:
            if not (self.has_replica and self.stored.landed):
                self.check_in_use()
                sync_path(original.listing)
                original.listing.replace(self._parts.listing)
                self._home.move_to(original.location)
                self._save(0, self.dataset.whole)
                self._drop_parts()
                self._note_fingerprint()
        if tree := self._home.tree:
            tree.index()  # now, or with millions of files the first neighbour to ask would give up waiting

    def retire(self) -> None:
        """Its folder may soon be another copy's, so work that is still under way must not note anything there."""
        with self._lock:
            self._retired = True

    def check_in_use(self) -> None:
        if self._retired:
            raise Overtaken("the dataset has just been removed")

    def _read_block(self, chunk: int, offset: int, size_bytes: int) -> bytes:
        if self._held[0] >> chunk & 1:
            try:
                return self._parts.read(offset, size_bytes)
            except FileNotFoundError:  # a landing may have deleted the parts just now
                if not self._held[1] >> chunk & 1:
                    raise
        if (tree := self._home.tree) is None:
            raise Damaged("it is not held")
        return tree.read(offset, size_bytes)

    def _check_again(self, until_s: float) -> Chunks:
        """The pack and the listing are read anyway, and always checked. Segments are, as far as time allows."""
        in_segments = (1 << self._parts.pack_offset // self.dataset.chunk_bytes) - 1
        damaged = damaged_among(self.dataset.whole & ~in_segments, self, self._parts.read)
        return damaged | damaged_among(in_segments, self, self._parts.read, lambda: time.monotonic() > until_s)

    def _gather(self) -> Chunks:
        """Copies what is good in a damaged tree to the parts. Returns the chunks that proved not to be."""
        wanted, tree = self._held[1] & ~self._held[0], self._home.tree
        if not wanted or tree is None:
            return 0

        def copy_block(offset: int, size_bytes: int) -> bytes:
            block = tree.read(offset, size_bytes)
            with self._lock:
                self._parts.write(offset, block)
            return block

        damaged = damaged_among(wanted, self, copy_block, block_bytes=tree.block_bytes)
        with self._lock:
            self._parts.sync()
            self._save(self._held[0] | wanted & ~damaged, self._held[1])
        return damaged

    def _drop_parts(self) -> None:
        if self._held[0]:
            self._save(0, self._held[1])
        self._delete_parts()

    def _delete_parts(self) -> None:
        self._parts.delete_all_but_listing()

    def _save(self, in_parts: Chunks, in_tree: Chunks) -> None:
        self.check_in_use()
        self._write_held(in_parts.to_bytes(self._set_bytes, "little") + in_tree.to_bytes(self._set_bytes, "little"))
        self._held = in_parts, in_tree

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
        return int.from_bytes(saved[:half], "little") & whole, int.from_bytes(saved[half:], "little") & whole
