"""Holds the pieces that have arrived until the writer takes them, and keeps count of the space that is left."""

import asyncio
import contextlib
import time
from collections import deque
from functools import partial

from duecast.model.causes import DiskFull
from duecast.model.units import format_size
from duecast.mover.protocol import MANIFEST, Piece
from duecast.mover.state_machine.stock import Claim, is_small
from duecast.mover.storage.interface import BLOCK_BYTES, Overtaken
from duecast.mover.storage.keeper import Keeper, on
from duecast.mover.transfer.writer import Arrival, Load, confirm_batch, place_batch, write_batch

MAX_WAITING_BYTES = 64 << 20
"""Beyond this, links are not read until the disk has caught up."""


class Inbox:
    def __init__(self, keeper: Keeper) -> None:
        self._keeper, self._core = keeper, keeper.core
        self._arrivals: dict[str, dict[int, Arrival]] = {}
        self._loads: dict[Arrival, Load] = {}
        self._waiting_bytes = 0
        self._unsettled_bytes = 0  # whole chunks that `free_bytes` does not show yet
        self._unsettled_s: deque[float] = deque()  # when each of them arrived
        self._paused_until_s = 0.0
        self._work, self._drained = asyncio.Event(), asyncio.Event()

    @property
    def free_bytes(self) -> int:
        return self._core.space.vacancy.free_bytes

    def put(self, claim: Claim, piece: Piece) -> None:
        dataset = claim.stock.dataset.id
        arrivals = self._arrivals.setdefault(dataset, {})
        if claim.offset == len(piece.data):
            self._keeper.hasten_removal(dataset)
            arrivals[claim.chunk] = Arrival(claim, None if claim.chunk == MANIFEST else self._keeper.copies[dataset])
        arrival = arrivals.pop(claim.chunk) if piece.last else arrivals[claim.chunk]
        arrival.claim = claim
        pieces = self._loads[arrival].pieces if arrival in self._loads else []
        pieces.append(piece.data)
        self._loads[arrival] = Load(arrival, pieces, piece.last)
        self._waiting_bytes += len(piece.data)
        if piece.last:
            self._unsettled_bytes += claim.size_bytes
            self._core.intake.small_writes += is_small(claim.stock, claim.chunk)
            self._unsettled_s.append(time.monotonic())
            self._tell_room()
        if piece.last or self._waiting_bytes >= BLOCK_BYTES:
            self._work.set()

    def forget(self, dataset: str) -> None:
        self._arrivals.pop(dataset, None)

    async def wait_for_room(self, neighbour: str) -> None:
        while self._waiting_bytes > MAX_WAITING_BYTES:
            self._drained.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._core.timing.tick_s):
                    await self._drained.wait()
            self._core.intake.not_listening(neighbour, time.monotonic())

    async def run(self) -> None:
        keeper = self._keeper
        while True:
            await self._work.wait()
            self._work.clear()
            loads, self._loads = list(self._loads.values()), {}
            wanted = [load for load in loads if self._is_wanted(load.arrival)]
            with keeper.threads.jobs.transferring():
                await on(keeper.threads.write, partial(self._write, wanted))
            for load in loads:
                if load.last:
                    self._settle(load.arrival)
            self._waiting_bytes -= sum(len(piece) for load in loads for piece in load.pieces)
            self._drained.set()

    def _write(self, loads: list[Load]) -> None:
        keeper = self._keeper
        verified = write_batch(loads, keeper.store, self._core.intake.pulse)
        place_batch(verified, keeper.record, self._core.site)
        confirm_batch(verified, keeper.record)

    async def count_space(self) -> None:
        """Call it often: others may use the disk too."""
        await self._keeper.count_space()
        self._tell_room()
        if self._core.intake.short_of_room and time.monotonic() > self._paused_until_s + self._core.timing.stall_s:
            self._core.failed(DiskFull(self._core.site), time.monotonic())
            self._keeper.trouble(f"the store is full: {format_size(self.free_bytes)} is left, and chunks are waiting")

    def _is_wanted(self, arrival: Arrival) -> bool:
        return self._core.stocks.get(arrival.claim.stock.dataset.id) is arrival.claim.stock

    def _settle(self, arrival: Arrival) -> None:
        claim, keeper = arrival.claim, self._keeper
        self._unsettled_bytes -= claim.size_bytes
        self._core.intake.small_writes -= is_small(claim.stock, claim.chunk)
        self._unsettled_s.popleft()
        if not self._is_wanted(arrival):
            if claim.chunk == MANIFEST and arrival.copy:
                keeper.take_in(arrival.copy)  # so that the next orders free it
            return
        if arrival.error and not isinstance(arrival.error, Overtaken):
            keeper.storage_failed(f"cannot write to the store: {arrival.error.strerror}", arrival.error)
            self._paused_until_s = time.monotonic() + self._core.timing.stall_s
        elif arrival.corrupt:
            keeper.trouble(f"part of {claim.stock.dataset.folder} arrived damaged from {claim.neighbour}")
            self._core.intake.shun(claim, time.monotonic())
        elif arrival.copy and not arrival.error:
            (keeper.take_in if claim.chunk == MANIFEST else keeper.refresh)(arrival.copy)
        self._core.intake.settled(claim)
        self._tell_room()
        keeper.changed(claim.stock.dataset.id)

    def _tell_room(self) -> None:
        intake, now_s, stall_s = self._core.intake, time.monotonic(), self._core.timing.stall_s
        intake.room_bytes = 0 if now_s < self._paused_until_s else self.free_bytes - self._unsettled_bytes
        arrived_s = self._unsettled_s
        intake.disk_behind = bool(arrived_s) and now_s - arrived_s[0] > stall_s / 2
        if arrived_s and now_s - arrived_s[0] > 2 * stall_s:
            self._keeper.trouble("the store is too slow for what is arriving")
