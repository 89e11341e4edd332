"""Takes the chunks that lanes have finished into the store, and keeps count of the space that is left."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Hashable
from dataclasses import dataclass
from functools import partial

from duecast.dataset.manifest import MAX_MANIFEST_BYTES, decode_manifest
from duecast.model.causes import DiskFull
from duecast.model.errors import Invalid
from duecast.model.units import format_size
from duecast.mover.protocol import MANIFEST
from duecast.mover.state_machine.stock import Claim, as_chunks, is_small
from duecast.mover.storage.interface import Copy, Damaged, Overtaken, Sink
from duecast.mover.storage.keeper import Keeper, on
from duecast.mover.transfer.lanes import Arrivals, Expect, Finished, forget
from duecast.net.tasks import at_most


@dataclass(eq=False)
class _Write:
    """A chunk or a manifest that has arrived whole, and is not held yet."""

    claim: Claim
    copy: Copy | None
    """None for a manifest, until it has been stored."""
    lane: Hashable
    """None once the lane has finished with it."""
    arrived_s: float
    times: dict[str, float]
    """The dates of its ask and of its last piece, for the record. A slow disk may make it durable much later."""
    error: Damaged | OSError | None = None
    manifest: bytes = b""


class WriteBuffer:
    def __init__(self, keeper: Keeper) -> None:
        self._keeper, self._core = keeper, keeper.core
        self.arrivals: Arrivals = {}
        self._writes: dict[int, _Write] = {}  # by serial, the oldest first
        self._finished: list[_Write] = []
        self._unsettled_bytes = 0  # whole chunks that `free_bytes` does not show yet
        self._paused_until_s = 0.0
        self._work = asyncio.Event()

    @property
    def free_bytes(self) -> int:
        return self._core.space.vacancy.free_bytes

    def expect(self, claim: Claim, copy: Copy | None) -> Expect:
        dataset = claim.stock.dataset.id
        if claim.chunk == MANIFEST:
            self._keeper.hasten_removal(dataset)
            return Expect(claim.serial, (dataset, MANIFEST), None, claim.offset, MAX_MANIFEST_BYTES)
        sink: Sink | OSError = Overtaken("another of the site's movers has deleted the dataset")
        try:
            sink = copy.sink(claim.chunk, resumes=bool(claim.offset)) if copy else sink
        except OSError as error:
            sink = error
        return Expect(claim.serial, (dataset, claim.chunk), sink, claim.offset, claim.size_bytes)

    def put(self, claim: Claim, copy: Copy | None, lane: Hashable, arrived_s: float) -> None:
        """Its last piece has arrived. The lane will `finish` it, or else be abandoned."""
        now_s = time.monotonic()  # first, or a pause here would date the ask before it was made
        times = {"t": (date_s := time.time()) - (now_s - arrived_s), "start": date_s - (now_s - claim.asked_s)}
        self._writes[claim.serial] = _Write(claim, copy, lane, now_s, times)
        self._unsettled_bytes += claim.size_bytes
        self._core.downloads.small_writes += is_small(claim.stock, claim.chunk)
        self._tell_room()

    def finish(self, finished: Finished) -> None:
        if (write := self._writes.get(finished.serial)) and write.lane:
            write.lane, write.error, write.manifest = None, finished.error, finished.manifest
            if write.copy and isinstance(write.error, OSError) and not isinstance(write.error, Overtaken):
                write.copy.sink_failed()
            self._finished.append(write)
            self._work.set()

    def abandon(self, lane: Hashable) -> None:
        for serial in [serial for serial, write in self._writes.items() if write.lane == lane]:
            self.finish(Finished(serial, Overtaken("its worker has ended"), b""))

    async def run(self) -> None:
        """When the mover stops, it first takes in what has arrived, or that would have to cross its link again."""
        task = asyncio.ensure_future(self._take_in())
        try:
            await asyncio.shield(task)
        finally:
            await at_most(self._core.settings.silence_s, self._until_empty(task))
            task.cancel()

    async def _until_empty(self, task: asyncio.Future[None]) -> None:
        while self._writes and not task.done():
            await asyncio.wait([task], timeout=0.01)

    async def _take_in(self) -> None:
        while await self._work.wait():
            self._work.clear()
            writes, self._finished = self._finished, []
            wanted = [write for write in writes if self._is_wanted(write) and not write.error]
            await on(self._keeper.threads.write, partial(self._confirm, wanted))
            for write in writes:
                self._settle(write)

    def _confirm(self, writes: list[_Write]) -> None:
        """A transfer is recorded first, so that a chunk which a crash leaves held has its line."""
        record, of_copy = self._keeper.record, defaultdict[Copy, list[_Write]](list)
        for write in writes:
            if write.copy and not write.copy.may_hold(write.claim.chunk):
                write.error = Overtaken("the chunk was lost when a write or a sync failed")
            elif write.copy:
                record.write("transfer", write.times | self._describe(write.claim))
                of_copy[write.copy].append(write)
            else:
                self._create(write)
        for copy, batch in of_copy.items():
            chunks = sum({1 << write.claim.chunk for write in batch})
            try:
                copy.confirm(chunks)
            except OSError as error:
                record.dropped(copy.stored.dataset.id, chunks & ~copy.stored.held)
                for write in batch:
                    write.error = error

    def _create(self, write: _Write) -> None:
        try:
            write.copy = self._keeper.store.create(decode_manifest(write.manifest, write.claim.stock.dataset.id))
        except Invalid as error:
            write.error = Damaged(str(error))
        except OSError as error:
            write.error = error

    def _describe(self, claim: Claim) -> dict[str, object]:
        link = {"dataset": claim.stock.dataset.id, "from": claim.neighbour, "to": self._core.site}
        return {**link, "chunk": claim.chunk, "bytes": claim.size_bytes, "resumed_bytes": claim.resumed_bytes}

    async def count_space(self) -> None:
        """Call it often: others may use the disk too."""
        await self._keeper.count_space()
        self._tell_room()
        self._forget_arrivals()
        if self._core.downloads.short_of_room and time.monotonic() > self._paused_until_s + self._core.timing.stall_s:
            self._core.failed(DiskFull(self._core.site), time.monotonic())
            self._keeper.trouble(f"the store is full: {format_size(self.free_bytes)} is left, and chunks are waiting")

    def _forget_arrivals(self) -> None:
        """Those from which no ask will go on."""
        for dataset, chunk in list(self.arrivals):
            stock = self._core.stocks.get(dataset)
            if not stock or not (chunk in stock.received_bytes or stock.coming & as_chunks(chunk)):
                forget(self.arrivals, (dataset, chunk))

    def _is_wanted(self, write: _Write) -> bool:
        return self._core.stocks.get(write.claim.stock.dataset.id) is write.claim.stock

    def _settle(self, write: _Write) -> None:
        claim, keeper = write.claim, self._keeper
        self._unsettled_bytes -= claim.size_bytes
        self._core.downloads.small_writes -= is_small(claim.stock, claim.chunk)
        del self._writes[claim.serial]
        if not self._is_wanted(write):
            if claim.chunk == MANIFEST and write.copy:
                keeper.take_in(write.copy)  # so that the next orders free it
            return
        if isinstance(write.error, Damaged):
            keeper.trouble(f"part of {claim.stock.dataset.folder} arrived damaged from {claim.neighbour}")
            self._core.downloads.shun(claim, time.monotonic())
        elif write.error and not isinstance(write.error, Overtaken):
            keeper.storage_failed(f"cannot write to the store: {write.error.strerror}", write.error)
            self._paused_until_s = time.monotonic() + self._core.timing.stall_s
        elif write.copy and not write.error:
            (keeper.take_in if claim.chunk == MANIFEST else keeper.refresh)(write.copy)
        self._core.downloads.settled(claim)
        self._tell_room()
        keeper.changed(claim.stock.dataset.id)

    def _tell_room(self) -> None:
        downloads, now_s, stall_s = self._core.downloads, time.monotonic(), self._core.timing.stall_s
        downloads.room_bytes = 0 if now_s < self._paused_until_s else self.free_bytes - self._unsettled_bytes
        waited_s = now_s - next(iter(self._writes.values())).arrived_s if self._writes else 0.0
        downloads.disk_behind = waited_s > stall_s / 2
        if waited_s > 2 * stall_s:
            self._keeper.trouble("the store is too slow for what is arriving")
