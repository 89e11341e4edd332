"""Tells the movers that share a store when to look at a dataset again.

Each keeps a small file, `news/NAME`, with the datasets that it has changed last, and reads the others' several times a
second. Nothing rests on it but promptness: what a mover holds is only ever what it has read in the store itself. A
reader that has missed some news, and every mover when the steward changes, reads all the datasets again.
"""

import asyncio
import time
import uuid
from collections import deque
from contextlib import suppress
from functools import partial
from itertools import islice
from pathlib import Path

import msgspec
from msgspec import Struct

from duecast.model.dataset import DatasetId
from duecast.mover.storage.interface import Overtaken
from duecast.mover.storage.keeper import Keeper

MAX_NEWS = 256
"""How many of its latest changes a mover's file lists."""
RELOADS_PER_LOOK = 64


class Bulletin(Struct, frozen=True):
    series: str
    """New when the mover starts, or becomes the steward."""
    count: int
    """How many changes the series has had."""
    datasets: tuple[DatasetId, ...]

    def since(self, earlier: "Bulletin | None") -> tuple[str, ...] | None:
        """The datasets that have changed after an earlier bulletin, or None if that cannot be told."""
        if (
            earlier is None
            or earlier.series != self.series
            or not 0 <= self.count - earlier.count <= len(self.datasets)
        ):
            return None
        return self.datasets[len(self.datasets) - (self.count - earlier.count) :]


class News:
    def __init__(self, keeper: Keeper, folder: Path, movers: list[str]) -> None:
        self._keeper, self._core, self._folder = keeper, keeper.core, folder
        self._heard: dict[str, Bulletin | None] = {mover: None for mover in movers if mover != keeper.core.mover}
        self._series, self._count, self._latest = uuid.uuid4().hex, 0, deque[str](maxlen=MAX_NEWS)
        self._written: Bulletin | None = None
        self._changed: set[str] = set()
        """What this mover has changed since its last bulletin."""
        self._stale: dict[str, None] = {}
        """What it has to read again, the most pressing last."""
        self._shards: set[bytes | None] = set()
        self._pressing: set[str] = set()
        """What a new steward reads again before it lands or deletes anything."""
        self._answered_s = time.monotonic()
        self._tenure: int | None = None
        """The one of the mover's spells as steward for which it has taken the fence."""
        self._core.shares_store, self._core.may_delete = True, False
        keeper.listeners.append(self._changed.add)

    async def identify_store(self) -> None:
        """Call before the mover first reports."""
        self._core.store = await asyncio.to_thread(self._name_of_store)

    async def run(self) -> None:
        self._keeper.spawn(self._watch_for_stalls())
        listed_s = time.monotonic()
        while True:
            await asyncio.sleep(0 if self._stale else self._core.timing.tick_s / 2)
            try:
                await self._exchange()
                if time.monotonic() - listed_s > self._core.timing.stall_s:
                    listed_s = time.monotonic()
                    self._note(await self._list() ^ self._keeper.copies.keys())
                for dataset in list(islice(reversed(self._stale), RELOADS_PER_LOOK)):
                    await self._reload(dataset)
                if (
                    self._tenure == self._core.tenure
                    and not self._core.may_delete
                    and self._pressing.isdisjoint(self._stale)
                ):
                    self._core.allow_deleting()
            except Overtaken:  # its orders are out of date, and it will soon know
                pass
            except OSError as error:
                self._keeper.storage_failed(f"cannot read the shared store: {error.strerror}", error)
                await asyncio.sleep(self._core.timing.stall_s)

    async def _watch_for_stalls(self) -> None:
        """A mover whose store hangs or fails says so, and the leader gives its work to the others."""
        while True:
            await asyncio.sleep(self._core.timing.tick_s)
            self._core.stalled = time.monotonic() - self._answered_s > self._core.settings.silence_s

    async def _exchange(self) -> None:
        core = self._core
        tenure = core.tenure
        if has_missed := core.is_steward and self._tenure != tenure:
            self._series = uuid.uuid4().hex  # the last steward may have died between a change and its bulletin
            await asyncio.to_thread(self._keeper.store.become_steward, core.obeying)
        self._latest.extend(self._changed)
        self._count += len(self._changed)
        self._changed.clear()
        own = Bulletin(self._series, self._count, tuple(self._latest))
        await self.identify_store()
        bulletins = await asyncio.to_thread(self._write_and_read, own)
        changes = [bulletin.since(self._heard[mover]) for mover, bulletin in bulletins.items()]
        if has_missed or None in changes:
            duties = {duty.dataset.id for duty in self._core.orders.duties} if self._core.orders else set()
            self._note(everything := await self._list() | self._keeper.copies.keys())
            kept = {dataset for dataset, copy in self._keeper.copies.items() if copy.stored.kept}
            self._pressing = everything & duties | everything - kept
            self._note(self._pressing)
        self._note({dataset for datasets in changes for dataset in datasets or ()})
        pulls = core.orders.pulls if core.orders else ()
        if (shards := {pull.shards for pull in pulls}) != self._shards:  # their last owner may have died untold
            self._shards = shards
            self._note({fetch.dataset for pull in pulls for fetch in pull.fetches})
        self._heard.update(bulletins)
        self._answered_s = time.monotonic()
        if has_missed:
            self._tenure = tenure

    def _name_of_store(self) -> str:
        """The first mover to use the store gives it a random name."""
        if not (link := self._folder / "@store").is_symlink():
            self._folder.mkdir(exist_ok=True)
            with suppress(FileExistsError):
                link.symlink_to(uuid.uuid4().hex)
        return str(link.readlink())

    def _write_and_read(self, own: Bulletin) -> dict[str, Bulletin]:
        if own != self._written:
            with suppress(OSError):  # on a full disk the others' news must still be read. It is tried again.
                (draft := self._folder / f"{self._core.mover}~").write_bytes(msgspec.json.encode(own))
                draft.replace(self._folder / self._core.mover)
                self._written = own
        bulletins = {}
        for mover in self._heard:
            with suppress(FileNotFoundError, msgspec.DecodeError):
                bulletins[mover] = msgspec.json.decode((self._folder / mover).read_bytes(), type=Bulletin)
        return bulletins

    async def _list(self) -> set[str]:
        return set(await asyncio.to_thread(self._keeper.store.dataset_ids))

    def _note(self, datasets: set[str]) -> None:
        for dataset in datasets:
            self._stale.pop(dataset, None)
            self._stale[dataset] = None

    async def _reload(self, dataset: str) -> None:
        """Only the steward passes on what it finds, since the site holds what the steward has seen."""
        keeper = self._keeper
        known = keeper.copies.get(dataset)
        copy = await asyncio.to_thread(partial(keeper.store.reload, dataset))
        self._answered_s = time.monotonic()
        if keeper.copies.get(dataset) is not known:  # this mover has made or freed it meanwhile, so it looks again
            return
        del self._stale[dataset]
        stock, was_changed = self._core.stocks.get(dataset), dataset in self._changed
        is_news = (stock and stock.stored) != (copy and copy.stored)
        if known and known is not copy:
            keeper.forget(dataset)
        if copy:
            keeper.take_in(copy, is_hearsay=True)
        if not was_changed and not (is_news and self._core.is_steward):
            self._changed.discard(dataset)
