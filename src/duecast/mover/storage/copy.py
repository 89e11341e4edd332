"""One dataset on a local disk, and the long jobs on its tree: verifying, landing and adopting. One runs at a time."""

import random
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from duecast.dataset.blocks import LISTING
from duecast.dataset.manifest import Manifest
from duecast.model.chunks import Chunks, members
from duecast.model.errors import Invalid
from duecast.model.resources import Space
from duecast.mover.scheduler import Lock, spare_time
from duecast.mover.state_machine.space import NOTHING
from duecast.mover.storage.chunks import as_damage, headers_of, read_block, read_header
from duecast.mover.storage.files import look_up, move_folder, sync_path
from duecast.mover.storage.held import Held, HeldChunks, StoreContext
from duecast.mover.storage.index import MANY_FILES, notes_of
from duecast.mover.storage.interface import Damaged, Overtaken
from duecast.mover.storage.landing import Builder
from duecast.mover.storage.replicas import Displacer, merge, patch
from duecast.mover.storage.syncing import sync_tree
from duecast.mover.storage.tree import FolderTree, Tree


class DiskCopy(HeldChunks):
    def __init__(self, store: StoreContext, manifest: Manifest) -> None:
        super().__init__(store, manifest)
        self._long_job = Lock()
        self._landing = threading.Event()  # a landing waits for the long job
        self._builder: Builder | None = None
        self._building = ExitStack()
        self._listing_chunks = manifest.chunks_of_parts(range(LISTING, LISTING + 1))
        self._prepared_from: Chunks = 0

    @property
    def half_built(self) -> Space:
        return builder.space if (builder := self._builder) else NOTHING

    def has_vanished(self) -> bool:
        tree = self._home.tree
        try:
            return self.stored.landed and tree is not None and not tree.exists()
        except (OSError, Invalid):  # a disk or a bucket that fails, or a listing that the scrub will find
            return False

    def verify(self, chunks: Chunks) -> None:
        """Gives way to a landing, which has a deadline, and checks for itself."""
        with self._alone():
            self._verify(chunks & self.dataset.whole)

    def recheck(self) -> None:
        with self._alone():
            if self._held.in_tree and self._is_steward and len(self._home.trees) == 1 and self._is_untouched():
                self._verify(self._held.in_parts | self.unreadable)
            else:
                self._verify(self.dataset.whole)

    @contextmanager
    def _alone(self) -> Iterator[None]:
        try:
            with self._long_job:
                yield
        except FileNotFoundError:
            self._check_not_removed()
            raise
        finally:
            if self._retired:
                self.abandon_tree()

    def retire(self) -> None:
        super().retire()
        self.abandon_tree()

    def abandon_tree(self) -> None:
        """Leaves a half-built tree to the next sweep, unless a job is at work on it."""
        if self._long_job.try_acquire():
            try:
                self._builder, self._prepared_from = None, 0
                self._building.close()
            finally:
                self._long_job.release()

    def _verify(self, chunks: Chunks) -> None:
        if self._store.mover:
            self.reload()
        self._verify_parts(chunks)
        if self._home.tree is None or not self._is_steward:
            return
        gone = self.has_replica and not self._home.tree.exists()
        if gone and self._home.originals:
            with self._lock:
                self.check_in_use()
                self._flawed, gone = True, False  # until the spare has been hashed
                self._save(self._held.in_tree)
                self._home.forget_replica()
        tree, *spares = self._home.trees
        chunks = self.dataset.whole if spares else chunks
        with self._lock:
            self._unreadable &= ~chunks | self._held.in_parts
        damaged, in_shape, fingerprint = self._examine(tree, chunks)
        flawed = not in_shape or bool(spares and damaged)
        if gone:
            damaged |= self._listing_chunks  # they may hold nothing else, and be readable still
        if self._replica_space is None and self.has_replica and not damaged:
            self._replica_space = tree.space()
        best = tree
        for spare in spares:
            if flawed and not self.has_replica:
                lost, in_shape, fingerprint = self._examine(spare, chunks)
                best, flawed = (spare, False) if in_shape and not lost else (tree, True)
                damaged &= lost
            else:
                damaged = self._damaged_among(members(damaged), spare)
        if self.has_replica and not self.in_bucket and not damaged and self._held == (self.dataset.whole, 0):
            sync_tree(Path(tree.location), self.dataset.files)  # a landing got this far, and then failed
            sync_path(Path(tree.location).parent)
        with self._lock:
            self.check_in_use()  # or a removal would pass for damage
            if fence := self._store.fence:
                fence.check()
            cut_short = self._landing.is_set()
            good = 0 if cut_short else chunks & ~damaged
            before = self._held.in_tree, self._flawed, self._fingerprint
            self._held = Held(self._held.in_parts, self._held.in_tree & ~damaged)
            if best is not tree and not cut_short:
                self._home.promote(best)
            self._flawed = flawed or (cut_short and (self._flawed or best is not tree))
            if chunks == self.dataset.whole and not cut_short:
                self._fingerprint = None if flawed else fingerprint
            if chunks or before != (self._held.in_tree, self._flawed, self._fingerprint):
                self._save(self._held.in_tree | good)
            if self.stored.landed:
                self._drop_parts()
            elif gone and not self._held.in_tree:
                self._home.forget_replica()

    def _examine(self, tree: Tree, chunks: Chunks) -> tuple[Chunks, bool, bytes | None]:
        """Returns which of the chunks are damaged, whether the tree has its shape, and its fingerprint."""
        fingerprint = tree.fingerprint() if chunks == self.dataset.whole else None  # first, so no write slips between
        damaged = self._damaged_among(members(chunks), tree, self._landing.is_set, identity=fingerprint)
        return damaged, tree.has_its_shape(), fingerprint

    def _verify_parts(self, chunks: Chunks) -> None:
        """A chunk that was given up is held again if it is good now, and is not being written."""
        self._parts.look_for_changes(self._held.in_parts)
        given_up = self.unreadable & chunks
        damaged = self._damaged_in_parts(members(self._held.in_parts & chunks), self._landing.is_set)
        self._discard(damaged, staged_only=True)
        for chunk in members(given_up) if self._parts.staging else ():
            if self._landing.is_set():
                break
            if self._parts.is_under_way(chunk):
                continue
            staging = self._parts.staging
            with suppress(Damaged), as_damage():
                self._parts.sync_files_of(chunk)
            with self._lock:
                self._unreadable &= ~(1 << chunk)
            if not self._damaged_among([chunk], staging):
                with self._lock:
                    self.check_in_use()
                    if self._parts.staging == staging and not self._parts.is_under_way(chunk):
                        self._mark(1 << chunk)

    def _damaged_in_parts(self, chunks: Iterable[int], enough: Callable[[], bool] = lambda: False) -> Chunks:
        """Those that it finds good are no longer suspect, unless their file changes meanwhile."""
        numbers = list(chunks)
        suspects = unknown = self._parts.suspects.chunks & sum(1 << number for number in numbers)
        self._parts.clear(suspects)
        try:
            damaged = self._damaged_among(numbers, self._parts.staging, enough)
            unknown = damaged | (suspects if enough() else 0)
        finally:
            self._parts.suspect(unknown)
        return damaged

    @property
    def can_prepare(self) -> bool:
        in_parts, is_new = self._held.in_parts, self._home.tree is None and not self._home.url
        if not is_new or self.dataset.files <= MANY_FILES or self._listing_chunks & ~in_parts:
            return False
        wanted = self._listing_chunks | self.manifest.chunks_of_pack(0, self.dataset.packed_bytes)
        return bool(in_parts & wanted & ~self._prepared_from) and in_parts != self.dataset.whole

    def prepare(self) -> None:
        with self._alone():
            if self.can_prepare:
                in_parts = self._prepared_from = self._held.in_parts
                with self._finding_damage(in_parts):
                    self._begin_tree().unpack(in_parts)

    def land(self, check_s: float) -> bool:
        if self._store.mover:
            with self._lock:
                self.reload()
                if self.stored.landed:  # by an earlier steward, which may not have got this far
                    self._drop_parts()
        if not self.stored.landed:
            self._landing.set()
        elif self._is_untouched():
            return True
        with self._alone():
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
        if self._patch() or self.stored.held != self.dataset.whole:
            return
        self._fingerprint = None
        if damaged := self._gather():
            self._discard(damaged)
            return
        self._parts.look_for_changes(self.dataset.whole)
        with_holes, as_of_ns = self._parts.inspect()
        if damaged := self._check_again(with_holes, check_s):
            self._discard(damaged, staged_only=True)
            return
        self._home.name = self._store.claim_name(self)
        if url := self._home.url:
            self._upload(url)
            return
        with self._finding_damage(self.dataset.whole):
            try:
                builder = self._begin_tree()
                builder.finish(as_of_ns)
                self._put_in_place(builder)
            except OSError:
                self._parts.note_stamps(self.dataset.whole)  # linking has changed them
                raise
            self.abandon_tree()
            self._note_fingerprint()  # only now, since deleting the parts has changed the ctimes

    def _begin_tree(self) -> Builder:
        if self._builder and (self._builder.staging != self._parts.staging or not look_up(self._builder.top)):
            self.abandon_tree()
        if self._builder is None:
            staging = self._parts.staging
            if not staging or self._damaged_among(members(self._listing_chunks), staging, part=LISTING):
                raise Damaged("its listing is not as it arrived")
            builder = Builder(self._building.enter_context(self._scratch()), self.manifest, staging)
            self._builder = self._building.enter_context(closing(builder))
        return self._builder

    @contextmanager
    def _finding_damage(self, chunks: Chunks) -> Iterator[None]:
        """Around building. Any failure costs the half-built tree. Damage costs the chunks that prove to have it."""
        try:
            yield
        except BaseException as error:
            self.abandon_tree()
            self._prepared_from = chunks  # it is tried again when more has come
            if not isinstance(error, Damaged):
                raise
            self._parts.look_for_changes(chunks)
            if not (damaged := self._damaged_in_parts(members(chunks & self._held.in_parts))):
                raise
            self._discard(damaged, staged_only=True)

    def _note_fingerprint(self) -> None:
        if (tree := self._home.tree) and self.stored.landed:
            fingerprint = tree.fingerprint()
            with self._lock, suppress(OSError):  # it only spares the next start some hashing
                self._fingerprint = fingerprint
                self._save(self._held.in_tree, sync=False)

    def _patch(self) -> bool:
        """Writes the chunks that were fetched again into a replica that has merely rotted. Returns whether it did."""
        tree, staging = self._home.tree, self._parts.staging
        if not (self.has_replica and isinstance(tree, FolderTree) and staging and self._held.in_tree):
            return False
        if not self._is_steward:
            raise Overtaken("another mover is the steward")
        if self._home.originals or tree.fingerprint() is None or self._store.claim_name(self) != self._home.name:
            return False
        if not self._is_untouched():
            self._verify(self.dataset.whole)
        lacking = self.dataset.whole & ~self._held.in_tree
        if self.stored.landed or self._flawed or lacking & ~self._held.in_parts:
            return self.stored.landed
        with suppress(Damaged):
            for chunk in members(lacking):
                for block in read_header(self.folder, self.manifest.chunk(chunk))[1]:
                    self.check_in_use()
                    if block.part != LISTING:
                        patch(tree, block, read_block(staging, block))
            self._verify(lacking)
            self._note_fingerprint()
        return self.stored.landed

    def _put_in_place(self, builder: Builder) -> None:
        """In one rename. If the folder is there already, users may have files in it, and it is repaired where it is."""
        replica = self._home.directory
        with self._lock:
            if self._held.in_parts != self.dataset.whole:  # a chunk was found damaged meanwhile
                return
            if fence := self._store.fence:
                fence.check()
            self._save(0)
            self._home.move_to_replica()
            self._replica_space = Space(builder.space.size_bytes + builder.large_bytes, self.dataset.files)
            builder.space = NOTHING
            replica.parent.mkdir(exist_ok=True)
            if is_there := look_up(replica) is not None:
                merge(builder.top, replica, Displacer(self._store.folder, replica.name, self._store.tell))
            else:
                move_folder(builder.top, fence.through(replica) if fence else replica)
        if is_there:
            sync_tree(replica, self.dataset.files)
        sync_path(replica.parent)
        with self._lock:
            if self._held.in_parts == self.dataset.whole:
                self._flawed = False
                self._save(self.dataset.whole)
                self._drop_parts()

    def _upload(self, url: str) -> None:
        """What the bucket gives back is hashed in full before the replica is marked complete."""
        with self._lock:
            if fence := self._store.fence:
                fence.check()
            self._save(0)
        replica, whole = self._home.claim_bucket(url), self.dataset.whole
        for resume in not self.has_replica, False:
            with suppress(Damaged):
                replica.upload(self._read_parts, resume=resume)
                fingerprint = replica.fingerprint()
                if not self._damaged_among(members(whole), replica):
                    break
            self._discard(self._damaged_in_parts(members(whole)), staged_only=True)
            if self._held.in_parts != whole:
                return
        else:
            raise Damaged("the bucket does not give back what was written to it")
        replica.mark_complete(self.dataset)
        with self._lock:
            if self._held.in_parts == whole:  # or the listing may have been found damaged meanwhile
                self._home.move_to_replica()
                self._flawed, self._fingerprint = False, fingerprint
                self._save(whole)
                self._drop_parts()

    def _read_parts(self, part: int, offset: int, size_bytes: int) -> bytes:
        self.check_in_use()
        if (staging := self._parts.staging) is None:
            raise Overtaken("another mover has landed the dataset")
        with as_damage():
            return staging.read(part, offset, size_bytes)

    def adopt(self, original: Tree, fingerprint: bytes | None) -> None:
        """Takes a tree that has just been hashed as this dataset. The replica and earlier originals are kept too."""
        files = original.listing, headers_of(original.listing.parent)
        with self._alone():
            for file in files:
                sync_path(file)
            with self._lock:
                self.check_in_use()
                for file in *files, *filter(look_up, [notes_of(original.listing)]):
                    file.replace(self.folder / file.name)
                sync_path(self.folder)
                self._home.add(original)
                if not self.has_replica:
                    self._flawed, self._fingerprint = False, fingerprint
                    self._save(self.dataset.whole)
                    self.abandon_tree()
                    self._drop_parts()
            if self.has_replica:
                self._verify(self.dataset.whole)

    def _check_again(self, with_holes: Chunks, check_s: float) -> Chunks:
        """Hashes what is suspect, and the other large files as time allows. The rest is checked as it is unpacked."""
        surely = self.dataset.whole & self._parts.suspects.before_landing(with_holes)
        if self._home.url:
            surely |= self._listing_chunks
        small = self._listing_chunks | self.manifest.chunks_of_pack(0, self.dataset.packed_bytes)
        only_small = small >> 1 if self.manifest.layout.large_files else small
        others = list(members(self.dataset.whole & ~surely & ~only_small))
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
        if wanted:
            self._find_staging()
        for chunk in members(wanted):
            with closing(self._parts.sink(chunk)) as sink:
                try:
                    for data in self.source(chunk).read():
                        self.check_in_use()
                        sink.write(data)
                    sink.commit()
                except Damaged:
                    damaged |= 1 << chunk
                except OSError:
                    self._parts.void()
                    raise
        if copied := wanted & ~damaged:
            with self._lock:
                self.check_in_use()
                self._parts.settle(copied)
                self._mark(copied)
        return damaged
