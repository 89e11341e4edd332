"""One dataset on a local disk, and the long jobs on its tree: verifying, landing and adopting. One runs at a time."""

import os
import threading
from contextlib import suppress
from pathlib import Path

from duecast.model.chunks import Chunks
from duecast.model.errors import Invalid
from duecast.mover.manifest import Manifest
from duecast.mover.scheduler import Lock, spare_time
from duecast.mover.store.checking import as_damage, damaged_among
from duecast.mover.store.files import move_folder, sync_path
from duecast.mover.store.held import Held, HeldChunks, Premises
from duecast.mover.store.interface import Damaged
from duecast.mover.store.landing import build_tree
from duecast.mover.store.tree import Tree


class DiskCopy(HeldChunks):
    def __init__(self, store: Premises, manifest: Manifest) -> None:
        super().__init__(store, manifest)
        self._fingerprint: bytes | None = None  # of the tree, when all of it was last known to be good
        self._long_job = Lock()
        self._landing = threading.Event()  # a landing waits for the long job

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
        self.discard(damaged_among(self._held.in_parts & chunks, self, self._parts.read, self._landing.is_set))
        if self._home.tree is None:
            return
        tree = self._home.reopen()
        fingerprint = tree.fingerprint() if chunks == self.dataset.whole else None  # first, so no write slips between
        damaged = damaged_among(chunks, self, tree.read, self._landing.is_set, tree.block_bytes)
        if self.has_replica and not tree.has_its_shape():
            damaged |= 1 << self.dataset.chunks - 1  # it stands for the shape, as it holds the listing's end
        if self._replica_space is None and self.has_replica and not damaged:
            self._replica_space = tree.space()
        gone = self.has_replica and not tree.exists()
        with self._lock:
            self.check_in_use()  # or a removal would pass for damage
            good = 0 if self._landing.is_set() else chunks & ~damaged
            self._fingerprint = fingerprint if good == self.dataset.whole else None
            self._held = Held(self._held.in_parts, self._held.in_tree & ~damaged)
            self._save(self._held.in_parts, self._held.in_tree | good)
            if self.stored.landed:
                self._drop_parts()
            elif gone and not self._held.in_tree:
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
        if damaged := self._gather() or self._check_again(check_s):
            self.discard(damaged)
        elif url := self._home.url:
            self._upload(url)
        else:
            with self._scratch() as staged, self._tally_tree() as tally:
                self._parts.forget_names()
                build_tree(staged, self.manifest, self._parts.paths(), tally)
                self._put_in_place(staged)
            self._note_fingerprint()  # only now, since deleting the parts has changed the ctimes

    def _note_fingerprint(self) -> None:
        tree = self._home.tree
        self._fingerprint = tree.fingerprint() if tree and self.stored.landed else None

    def _put_in_place(self, staged: Path) -> None:
        with self._lock, self._scratch() as replaced:
            if self._held.in_parts != self.dataset.whole:  # a chunk was found damaged meanwhile
                return
            self._save(self._held.in_parts, 0)
            self._home.move_to_replica()
            self._count_tree_as_replica()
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
            self._save(self._held.in_parts, 0)
        replica, whole = self._home.claim_bucket(url), self.dataset.whole
        for resume in not self.has_replica, False:
            with suppress(Damaged):
                replica.upload(self._read_parts, resume=resume)
                fingerprint = replica.fingerprint()
                if not damaged_among(whole, self, replica.read, block_bytes=replica.block_bytes):
                    break
            self.discard(damaged_among(whole, self, self._parts.read))
            if self._held.in_parts != whole:
                return
        else:
            raise Damaged("the bucket does not give back what was written to it")
        replica.mark_complete()
        with self._lock:
            if self._held.in_parts == whole:  # or the listing may have been found damaged meanwhile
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

    def _check_again(self, check_s: float) -> Chunks:
        """The pack and the listing are read anyway, and always checked. Segments are, as far as time allows."""
        in_segments = (1 << self._parts.pack_offset // self.dataset.chunk_bytes) - 1
        damaged = damaged_among(self.dataset.whole & ~in_segments, self, self._parts.read)
        with spare_time(check_s) as is_over:
            return damaged | damaged_among(in_segments, self, self._parts.read, is_over)

    def _gather(self) -> Chunks:
        """Copies what is good in a damaged tree to the parts. Returns the chunks that proved not to be."""
        wanted, tree = self._held.in_tree & ~self._held.in_parts, self._home.tree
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
            self._save(self._held.in_parts | wanted & ~damaged, self._held.in_tree)
        return damaged
