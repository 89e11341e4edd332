"""One dataset on a local disk, and the long jobs on its tree: verifying, landing and adopting. One runs at a time."""

import random
import threading
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from duecast.dataset.manifest import Manifest
from duecast.model.chunks import Chunks, members
from duecast.model.errors import Invalid
from duecast.mover.scheduler import Lock, spare_time
from duecast.mover.storage.checking import as_damage, checked_blocks, damaged_among
from duecast.mover.storage.files import look_up, move_folder, sync_path
from duecast.mover.storage.held import Held, HeldChunks, Premises
from duecast.mover.storage.interface import Damaged, Overtaken
from duecast.mover.storage.landing import build_tree
from duecast.mover.storage.replicas import Displacer, merge
from duecast.mover.storage.syncing import sync_tree
from duecast.mover.storage.tree import Tree


class DiskCopy(HeldChunks):
    def __init__(self, store: Premises, manifest: Manifest) -> None:
        super().__init__(store, manifest)
        self._long_job = Lock()
        self._landing = threading.Event()  # a landing waits for the long job

    def has_vanished(self) -> bool:
        tree = self._home.tree
        try:
            return self.stored.landed and tree is not None and not tree.exists()
        except (OSError, Invalid):  # a disk or a bucket that fails, or a listing that the scrub will find
            return False

    def verify(self, chunks: Chunks) -> None:
        """Gives way to a landing, which has a deadline, and checks for itself."""
        with self._long_job:
            self._verify(chunks & self.dataset.whole)

    def _verify(self, chunks: Chunks) -> None:
        self._verify_parts(chunks)
        if self._home.tree is None:
            return
        gone = self.has_replica and not self._home.tree.exists()
        if gone and self._home.originals:
            with self._lock:
                self.check_in_use()
                self._flawed, gone = True, False  # until the spare has been hashed
                self._save(*self._held)
                self._home.forget_replica()
        tree, *spares = self._home.reopen()
        chunks = self.dataset.whole if spares else chunks
        damaged, in_shape, fingerprint = self._examine(tree, chunks)
        flawed = not in_shape or bool(spares and damaged)
        if gone:
            damaged |= 1 << self.dataset.chunks - 1  # it may lie in the listing alone, and be readable still
        if self._replica_space is None and self.has_replica and not damaged:
            self._replica_space = tree.space()
        best = tree
        for spare in spares:
            if flawed and not self.has_replica:
                lost, in_shape, fingerprint = self._examine(spare, chunks)
                best, flawed = (spare, False) if in_shape and not lost else (tree, True)
                damaged &= lost
            else:
                damaged = damaged_among(damaged, self, spare.read, block_bytes=spare.block_bytes)
        if self.has_replica and not self.in_bucket and not damaged and self._held == (self.dataset.whole, 0):
            sync_tree(Path(tree.location), self.manifest.files)  # a landing got this far, and then failed
            sync_path(Path(tree.location).parent)
        with self._lock:
            self.check_in_use()  # or a removal would pass for damage
            cut_short = self._landing.is_set()
            good = 0 if cut_short else chunks & ~damaged
            self._held = Held(self._held.in_parts, self._held.in_tree & ~damaged)
            if best is not tree and not cut_short:
                self._home.promote(best)
            self._flawed = flawed or (cut_short and (self._flawed or best is not tree))
            self._fingerprint = fingerprint if good == self.dataset.whole and not flawed else None
            self._save(self._held.in_parts, self._held.in_tree | good)
            if self.stored.landed:
                self._drop_parts()
            elif gone and not self._held.in_tree:
                self._home.forget_replica()

    def _examine(self, tree: Tree, chunks: Chunks) -> tuple[Chunks, bool, bytes | None]:
        """Returns which of the chunks are damaged, whether the tree has its shape, and its fingerprint."""
        fingerprint = tree.fingerprint() if chunks == self.dataset.whole else None  # first, so no write slips between
        damaged = damaged_among(chunks, self, tree.read, self._landing.is_set, tree.block_bytes)
        return damaged, tree.has_its_shape(), fingerprint

    def _verify_parts(self, chunks: Chunks) -> None:
        """A chunk that was given up for a read error is held again if it is good now, and has not been rewritten."""
        with self._lock:
            self._parts.look_for_changes()
        given_up = self.unreadable & chunks
        self.discard(self._damaged_in_parts(members(self._held.in_parts & chunks), self._landing.is_set))
        for chunk in members(given_up):
            if self._landing.is_set():
                break
            with suppress(Damaged), self._lock:  # so that no write comes between the hashing and the holding
                if self.unreadable >> chunk & 1:
                    self._unreadable &= ~(1 << chunk)
                    self._parts.sync_files_of(1 << chunk)
                    for _ in checked_blocks(chunk, self, self._parts.read):
                        pass
                    self._save(self._held.in_parts | 1 << chunk, self._held.in_tree)

    def _damaged_in_parts(self, chunks: Iterable[int], enough: Callable[[], bool] = lambda: False) -> Chunks:
        """Those that it finds good are no longer suspect, unless their part changes meanwhile."""
        damaged = 0
        for chunk in chunks:
            if enough():
                break
            with self._lock:
                self._parts.suspects.clear(chunk)
            lost = 1 << chunk  # also if the hashing fails
            try:
                lost = damaged_among(lost, self, self._parts.read)
            finally:
                with self._lock:
                    self._parts.suspects.chunks |= lost
            damaged |= lost
        return damaged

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
            return
        self._home.name = self._store.claim_name(self)
        if url := self._home.url:
            self._upload(url)
        else:
            with self._scratch() as staged, self._tally_tree() as tally:
                build_tree(staged, self.manifest, self._parts, tally)
                self._put_in_place(staged)
            self._note_fingerprint()  # only now, since deleting the parts has changed the ctimes

    def _note_fingerprint(self) -> None:
        tree = self._home.tree
        self._fingerprint = tree.fingerprint() if tree and self.stored.landed else None

    def _put_in_place(self, staged: Path) -> None:
        """In one rename. If the folder is there already, users may have files in it, and it is repaired where it is."""
        replica = self._home.directory
        with self._lock:
            if self._held.in_parts != self.dataset.whole:  # a chunk was found damaged meanwhile
                return
            self._save(self._held.in_parts, 0)
            self._home.move_to_replica()
            self._count_tree_as_replica()
            replica.parent.mkdir(exist_ok=True)
            if is_there := look_up(replica) is not None:
                merge(staged, replica, Displacer(self._store.folder, replica.name, self._store.tell))
            else:
                move_folder(staged, replica)
        if is_there:
            sync_tree(replica, self.manifest.files)
        sync_path(replica.parent)
        with self._lock:
            if self._held.in_parts == self.dataset.whole:
                self._flawed = False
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
                self._flawed = False
                self._save(0, whole)
                self._fingerprint = fingerprint
                self._delete_parts()

    def _read_parts(self, offset: int, size_bytes: int) -> bytes:
        self.check_in_use()
        with as_damage():
            return self._parts.read(offset, size_bytes)

    def adopt(self, original: Tree, fingerprint: bytes | None) -> None:
        """Takes a tree that has just been hashed as this dataset. The replica and earlier originals are kept too."""
        with self._long_job:
            sync_path(original.listing)
            with self._lock:
                self.check_in_use()
                self._parts.replace_listing(original.listing)
                self._home.add(original)
                if not self.has_replica:
                    self._flawed, self._fingerprint = False, fingerprint
                    self._save(0, self.dataset.whole)
                    self._drop_parts()
            if self.has_replica:
                self._verify(self.dataset.whole)
        if tree := self._home.tree:
            tree.index()  # now, or with millions of files the first neighbour to ask would give up waiting

    def _check_again(self, check_s: float) -> Chunks:
        """Hashes what is suspect, and the pack and the listing, which are read anyway. The rest as time allows."""
        in_segments = (1 << self._parts.pack_offset // self.dataset.chunk_bytes) - 1
        with self._lock:
            self._parts.look_for_changes()
        surely = self.dataset.whole & (~in_segments | self._parts.suspects.chunks | self._parts.chunks_not_filled())
        others = list(members(self.dataset.whole & ~surely))
        random.shuffle(others)  # so that a few are likely to show damage that is widespread
        damaged = self._damaged_in_parts(members(surely))
        with spare_time(check_s) as is_over:
            damaged |= self._damaged_in_parts(others, is_over)
        if damaged & ~surely:  # nothing gave that damage away, so there may be more
            damaged |= self._damaged_in_parts(members(self.dataset.whole & ~surely & ~damaged))
        return damaged

    def _gather(self) -> Chunks:
        """Copies what is good in a damaged tree to the parts. Returns the chunks that proved not to be."""
        wanted, damaged = self._held.in_tree & ~self._held.in_parts, 0
        for chunk in members(wanted):
            try:
                self._copy_to_parts(chunk)
            except Damaged:
                damaged |= 1 << chunk
        if wanted:
            with self._lock:
                self._parts.sync()
                copied = self._parts.unsynced.take(wanted) & ~damaged
                self._save(self._held.in_parts | copied, self._held.in_tree)
            if wanted & ~damaged & ~copied:
                raise Overtaken("a chunk was lost when a write or a sync failed")
        return damaged

    def _copy_to_parts(self, chunk: int) -> None:
        offset = 0
        for block in self.read(chunk):
            with self._lock:
                self.check_in_use()
                self._parts.write(chunk, offset, block)
            offset += len(block)
