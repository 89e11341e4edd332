"""Stands between the event loop and the store: runs disk work on threads, and tells the core what came of it."""

import asyncio
import errno
import logging
import time
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar
from weakref import WeakKeyDictionary, WeakSet

from duecast.model.api import Publication
from duecast.model.causes import MAX_ERROR_LENGTH, DiskFull, StorageFailed
from duecast.model.chunks import Chunks
from duecast.model.dataset import Dataset
from duecast.model.errors import Conflict, Invalid, NotFound
from duecast.mover.scheduler import Scheduler, give_way, is_abandoned, timed_s
from duecast.mover.state_machine.speedometer import LANDING_SHARE, Work
from duecast.mover.state_machine.state import MoverCore
from duecast.mover.state_machine.turns import Turns
from duecast.mover.storage.interface import BLOCK_BYTES, Copy, Damaged, Overtaken, Store
from duecast.mover.storage.record import Record
from duecast.mover.workers import Workers

log = logging.getLogger(__name__)
_T = TypeVar("_T")

TROUBLE_AGAIN_S = 30.0


class Threads:
    """Kinds of work that must not wait for each other. A thread starts only when it is first needed."""

    def __init__(self, turns: Turns) -> None:
        self.workers = Workers()
        self.jobs = Scheduler(turns, self.workers)
        """For all that can take long. The others are for short steps, most of which a link waits for."""
        self.write = ThreadPoolExecutor(1, "write")  # one, so that writes and removals keep their order
        self.read = ThreadPoolExecutor(4, "read")
        self.gather = ThreadPoolExecutor(
            1, "gather"
        )  # reads of tiny files: more threads only fight for the interpreter
        self.bucket = ThreadPoolExecutor(16, "bucket")  # so that a bucket that hangs holds up no read from the disk
        self.chores = ThreadPoolExecutor(2, "chores")

    def close(self) -> None:
        self.jobs.close()
        for pool in self.write, self.read, self.gather, self.bucket, self.chores:
            pool.shutdown(cancel_futures=True)
        self.workers.close()


def on(pool: ThreadPoolExecutor, work: Callable[[], _T]) -> asyncio.Future[_T]:
    return asyncio.get_running_loop().run_in_executor(pool, work)


def _has_vanished(copy: Copy) -> bool:
    give_way()
    return copy.has_vanished()


def _is_original(copy: Copy) -> bool:
    return copy.stored.kept and not copy.has_replica


class Keeper:
    def __init__(
        self, core: MoverCore, store: Store, record: Record, threads: Threads, tasks: asyncio.TaskGroup
    ) -> None:
        self.core, self.store, self.record, self.threads, self._tasks = core, store, record, threads, tasks
        self.copies: dict[str, Copy] = {}
        self.listeners: list[Callable[[str], None]] = []
        """Each is called with a dataset whose holding may have changed."""
        self._checking: set[Copy] = set()
        self._building: set[Copy] = set()  # their landings have begun
        self._prepared_s = WeakKeyDictionary[Copy, float]()  # how long each landing took before its last chunk came
        self._freed: WeakSet[Copy] = WeakSet()
        self._to_remove: dict[str, Copy] = {}
        self._removing = False
        self._troubled_s: dict[str, float] = {}

    def spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        try:
            return self._tasks.create_task(work)
        except RuntimeError:  # the mover is stopping, and a caller at its port has not heard yet
            work.close()
            raise

    async def recover(self, wait_s: float) -> None:
        copies, losses = await on(self.threads.write, self.store.recover)
        for loss in losses:
            self.trouble(loss)
        for copy in copies:
            self.take_in(copy)
        self.record.holds(copies)
        checks = self.spawn(self._verify_all(sorted(copies, key=lambda copy: copy.stored.landed)))
        await asyncio.wait([checks], timeout=wait_s)
        for copy in copies:
            if copy.stored.landed and copy.has_replica:
                self.record.complete(copy)

    async def recover_more(self) -> None:
        """Takes in the copies that could not be read at the start, and passes on what the store has to tell."""
        copies, notices = await on(self.threads.chores, self.store.recover_more)
        for notice in notices:
            self.trouble(notice)
        for copy in copies:
            self.take_in(copy)
            self.check_soon(copy)

    def take_in(self, copy: Copy, *, is_hearsay: bool = False) -> None:
        if copy not in self._freed:
            self.copies[copy.stored.dataset.id] = copy
            self.refresh(copy, is_hearsay=is_hearsay)

    def refresh(self, copy: Copy, *, is_hearsay: bool = False) -> None:
        """Tells the core and the neighbours what a copy holds now. What another mover has found, that one reports."""
        stored = copy.stored
        dataset = stored.dataset.id
        if self.copies.get(dataset) is not copy:
            return
        stock = None if is_hearsay else self.core.stocks.get(dataset)
        if stock and (lost := stock.held & ~stored.held):
            self._note_loss(copy, lost)
        elif stock and stock.landed and not stored.landed:
            self._note_flaw(copy)
        self.core.takes(dataset, copy.footprint)
        self.core.holds(stored)
        self.core.stocks[dataset].changed = _is_original(copy) and stored.held != stored.dataset.whole
        self.changed(dataset)
        if copy not in self._building and self.core.is_to_land(dataset) and copy.can_prepare:
            self._building.add(copy)
            self.spawn(self._prepare(copy))

    async def _prepare(self, copy: Copy) -> None:
        try:
            _, took_s = await self.threads.jobs.run(partial(timed_s, copy.prepare), copy.stored.dataset.id)
            self._prepared_s[copy] = self._prepared_s.get(copy, 0.0) + took_s
        except (OSError, Invalid, Damaged) as error:
            self.failed("land", copy, error)
            await asyncio.sleep(self.core.timing.stall_s)
        self._building.discard(copy)
        self.refresh(copy)

    def _note_loss(self, copy: Copy, lost: Chunks) -> None:
        dataset, where = copy.stored.dataset, f" in {copy.location!r}" if copy.stored.kept else ""
        self.record.dropped(dataset.id, lost)
        if _is_original(copy):
            self.trouble(f"the published files of {dataset.folder}{where} have changed, or can no longer be read")
        else:
            self.trouble(f"{lost.bit_count()} chunk(s) of {dataset.folder} are damaged or gone{where}")

    def storage_failed(self, text: str, error: OSError | None = None) -> None:
        """A trouble that can cost a promise, and so is also reported as a typed failure."""
        site, reason = self.core.site, (error and error.strerror) or text
        full = error is not None and error.errno in (errno.ENOSPC, errno.EDQUOT)
        self.core.failed(DiskFull(site) if full else StorageFailed(site, reason[:MAX_ERROR_LENGTH]), time.monotonic())
        self.trouble(text)

    def _note_flaw(self, copy: Copy) -> None:
        self.trouble(f"{copy.location!r} is no longer {copy.stored.dataset.folder} as published, but no chunk is lost")

    def trouble(self, text: str) -> None:
        now_s = time.monotonic()
        self._troubled_s = {old: at_s for old, at_s in self._troubled_s.items() if now_s - at_s < TROUBLE_AGAIN_S}
        if text not in self._troubled_s:
            self._troubled_s[text] = now_s
            log.warning("%s", text)
            self.core.trouble(text)

    async def publish(self, publication: Publication) -> Dataset:
        terms = publication.path, publication.name, self.core.settings.chunk_bytes, publication.symlinks
        copy = await self.threads.jobs.run(partial(self.store.publish, *terms))
        if copy in self._freed:
            raise Conflict("the dataset was removed while it was being published; publish it again")
        self.take_in(copy)
        self.core.published(copy.stored.dataset.id, time.monotonic())
        return copy.stored.dataset

    async def verify(self, dataset: str) -> tuple[int, str]:
        """Returns how many chunks the tree lacks after hashing it afresh, and where it is."""
        copy = self.copies.get(dataset)
        if copy is None or not copy.stored.kept:
            raise NotFound(f"{self.core.site} has no replica of {dataset[:12]!r}")
        await self._hash(copy, copy.stored.dataset.whole)
        self.refresh(copy)
        stored = copy.stored  # chunks that have been fetched again are held, but not yet in the tree
        return max(stored.dataset.chunks - stored.held.bit_count(), int(not stored.landed)), copy.location

    async def discard(self, copy: Copy, chunks: Chunks) -> None:
        """Damage seldom comes alone, so the rest is checked too, unless it is a tree that nothing has touched."""
        await self._attempt(copy, "note damage to", on(self.threads.write, partial(copy.discard, chunks)))
        self.check_soon(copy)

    async def look_over(self, needed: set[str]) -> None:
        """Notices trees that were deleted, and chunks that are back: they may be the only ones there are."""
        kept = [copy for copy in self.copies.values() if copy.stored.kept or copy.unreadable]
        vanished = await self.threads.jobs.run(lambda: set(filter(_has_vanished, kept)))
        for copy in kept:
            dataset, held, *_ = copy.stored
            if copy in vanished:
                self.check_soon(copy, held)
            elif dataset.id in needed and held != dataset.whole:
                self.check_soon(copy, dataset.whole & ~held)
            elif copy.unreadable:
                self.check_soon(copy, copy.unreadable)

    async def watch_buckets(self) -> None:
        """What lies in a bucket that keeps failing is reported as gone, and is held again as soon as it answers."""
        while True:
            await asyncio.sleep(self.core.timing.stall_s)
            for trouble in await on(self.threads.bucket, self.store.try_buckets_again):
                self.storage_failed(trouble)
            for dataset, copy in list(self.copies.items()):
                if copy.in_bucket and copy.stored.held != self.core.stocks[dataset].held:
                    self.refresh(copy)

    def failed(self, verb: str, copy: Copy, error: Exception) -> None:
        if not isinstance(error, Overtaken) and self.copies.get(copy.stored.dataset.id) is copy:
            attempt = f"cannot {verb} {copy.stored.dataset.folder}"
            if isinstance(error, OSError):
                self.storage_failed(f"{attempt}: {error.strerror}", error)
            else:
                self.trouble(f"{attempt}: {error}")

    def check_soon(self, copy: Copy, chunks: Chunks | None = None) -> None:
        """Hashes these chunks, or else whatever may have changed."""
        if copy not in self._checking:
            self._checking.add(copy)
            self.spawn(self._check(copy, chunks)).add_done_callback(lambda _: self._checking.remove(copy))

    async def _check(self, copy: Copy, chunks: Chunks | None = None) -> None:
        work = self.threads.jobs.run(copy.recheck) if chunks is None else self._hash(copy, chunks)
        await self._attempt(copy, "verify", work)

    async def _hash(self, copy: Copy, chunks: Chunks) -> None:
        _, took_s = await self.threads.jobs.run(partial(timed_s, partial(copy.verify, chunks)))
        dataset = copy.stored.dataset
        # Small files cost less to read than to create, and would pass for quick hashing.
        is_plain = dataset.packed_bytes + dataset.files * BLOCK_BYTES < dataset.bytes_in(chunks)
        if is_plain and copy.stored.landed and not copy.in_bucket:
            self.core.speedometer.observe(Work(hash_bytes=dataset.bytes_in(chunks)), took_s)

    async def count_space(self) -> None:
        self.core.jobs = tuple(self.store.jobs)
        for copy in list(self._prepared_s):
            if not self.core.is_to_land(copy.stored.dataset.id):  # the space may have been promised to another
                del self._prepared_s[copy]
                await on(self.threads.chores, copy.abandon_tree)
                self.refresh(copy)
        for copy in list(self._building):
            if self.copies.get(dataset := copy.stored.dataset.id) is copy:
                self.core.takes(dataset, copy.footprint)
        growth = self.core.space.growth
        self.core.space.counted(await on(self.threads.read, self.store.vacancy), growth)

    async def land(self, dataset: str) -> None:
        if (copy := self.copies.get(dataset)) is None:
            self.core.landing_ended(dataset, time.monotonic(), sure=False)
            return
        (description, _, was_landed, was_kept), sure, took_s = copy.stored, False, 0.0

        def work() -> None:
            nonlocal sure, took_s
            if is_abandoned():
                return
            self._building.add(copy)
            sure, took_s = timed_s(partial(copy.land, self.core.settings.deadline_check_s / 4))
            if sure and not was_landed:
                self.record.complete(copy)
                log.info("landed %s", copy.location)

        await self._attempt(copy, "land", self.threads.jobs.run(work, dataset))
        self._building.discard(copy)
        took_s += self._prepared_s.pop(copy, 0.0)
        if sure and copy.has_replica and not was_kept and not copy.in_bucket:
            fixed = 1 if self.core.downloads.small_writes else LANDING_SHARE
            self.core.speedometer.observe(Work(fixed, description.files, description.packed_bytes), took_s)
        self.core.landing_ended(dataset, time.monotonic(), sure=sure)

    def free(self, dataset: str) -> None:
        copy = self.copies.pop(dataset, None)
        self.core.space.forget(dataset)
        self.changed(dataset)
        if copy is None:
            return
        self._freed.add(copy)
        self._to_remove[dataset] = copy
        if not self._removing:
            self._removing = True
            self.spawn(self._remove_all())

    def forget(self, dataset: str) -> None:
        """Another of the site's movers has deleted it from the store that they share."""
        del self.copies[dataset]
        self.core.space.forget(dataset)
        self.core.gone(dataset)
        self.changed(dataset)

    def hasten_removal(self, dataset: str) -> None:
        """If the dataset waits to be removed, that is queued now, ahead of any write that follows."""
        if copy := self._to_remove.pop(dataset, None):
            self.threads.write.submit(self._remove, copy)

    async def _remove_all(self) -> None:
        """One at a time, so that arriving chunks do not wait behind a thousand removals."""
        try:
            while self._to_remove:
                copy = self._to_remove.pop(next(iter(self._to_remove)))
                await asyncio.shield(on(self.threads.write, partial(self._remove, copy)))
        finally:
            self._removing = False
            for dataset in list(self._to_remove):  # the mover is stopping
                self.hasten_removal(dataset)

    def _remove(self, copy: Copy) -> None:
        dataset = copy.stored.dataset
        try:
            if not self.core.may_delete:
                raise Overtaken(errno.EINTR, "another mover is the steward")
            self.store.remove(copy)
            # In a shared store, others may have added chunks since the last look.
            self.record.dropped(dataset.id, dataset.whole if self.core.shares_store else copy.stored.held)
        except Overtaken:
            self._freed.discard(copy)  # it is still there, and is the new steward's to remove
        except OSError as error:
            log.warning("cannot remove %s: %s", dataset.folder, error)

    async def _verify_all(self, copies: list[Copy]) -> None:
        for copy in copies:
            await self._check(copy)

    async def _attempt(self, copy: Copy, verb: str, work: Awaitable[None]) -> None:
        try:
            await work
        except (OSError, Invalid, Damaged) as error:
            self.failed(verb, copy, error)
        self.refresh(copy)

    def changed(self, dataset: str) -> None:
        for listener in self.listeners:
            listener(dataset)
