"""Movers on a virtual clock. They obey their orders as real ones must, and assume less than real ones do.

A chunk makes one hop in a round, and at most one round early. Real movers forward it at once, and run further ahead.
A site's limits are physical here: a full disk takes no chunk and no tree, a slow one caps what all its links carry, and
landings take their time, one after the other, earliest promise first.
"""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from itertools import product
from typing import NamedTuple

from duecast.model.chunks import Chunks, lowest, runs, span
from duecast.model.dataset import Dataset
from duecast.model.orders import Fetch, Holding, Inventory, Orders, Pull, rate_at
from duecast.model.resources import (
    UNLIMITED_SPACE,
    UNLIMITED_SPEEDS,
    Footprint,
    Space,
    chunks_footprint,
    landing_footprint,
)
from duecast.model.scenario import Fault, ScenarioDisk
from duecast.model.settings import Settings
from duecast.model.topology import Site, Topology
from duecast.model.units import GBPS, TB


class Transfer(NamedTuple):
    dataset: Dataset
    sender: str
    receiver: str
    chunks: Chunks


class Disk:
    """What the datasets take of a site's file system. Published files are the user's, and take none of it."""

    def __init__(self, limits: ScenarioDisk) -> None:
        size_bytes = round(limits.space_tb * TB) if limits.space_tb else UNLIMITED_SPACE.size_bytes
        self.free, self.block_bytes = Space(size_bytes, limits.inodes or UNLIMITED_SPACE.inodes), limits.block_bytes
        self.is_limited = self.free != UNLIMITED_SPACE
        self.used: dict[str, Space] = {}

    def resize(self, dataset: str, footprint: Footprint) -> bool:
        """Let the dataset take this much from now on, unless there is no room for it."""
        if self.is_limited:
            had, has = self.used.get(dataset, Space(0, 0)), footprint.on(self.block_bytes)
            free = Space(*(free + old - new for free, old, new in zip(self.free, had, has, strict=True)))
            if min(free) < 0:
                return False
            self.free, self.used[dataset] = free, has
        return True

    def release(self, dataset: str) -> None:
        self.resize(dataset, Footprint(0, 0))
        self.used.pop(dataset, None)


@dataclass
class Mover:
    description: Site
    disk: Disk
    up: bool = True
    up_since_s: float = 0.0
    held: dict[str, Chunks] = field(default_factory=dict)
    landed: set[str] = field(default_factory=set)
    orders: Orders | None = None
    landings_s: dict[str, float] = field(default_factory=dict)
    """For each dataset that is whole and is to land, the work that is left."""
    unreported: dict[str, None] = field(default_factory=dict)
    reports: int = 0
    credit_bytes: dict[str, float] = field(default_factory=dict)
    """What each link has carried of a chunk that was still on its way at the end of the last step."""

    @cached_property
    def site(self) -> str:
        return self.description.name

    def inventory(self, now_s: float, *, full: bool = False) -> Inventory:
        duties = self.orders.duties if self.orders else ()
        kept = {
            duty.dataset.id: tuple(dict(duty.promises))
            for duty in duties
            if duty.promises and duty.dataset.id in self.landed
        }
        holdings = {
            each: Holding(
                tuple(runs(self.held.get(each, 0))),
                each in self.landed,
                None,
                kept.get(each, ()),
                self.disk.used.get(each),
            )
            for each in (self.held if full else {**self.unreported, **kept})
        }
        self.unreported, self.reports = {}, self.reports + 1
        obeying = (self.orders.term, self.orders.version) if self.orders else (0, 0)
        (free_bytes, free_inodes), head = self.disk.free, (self.site, "simulated", self.reports, full, holdings)
        # It is exactly as fast as its site is declared to be, so its measurements lower nothing.
        return Inventory(
            *head,
            free_bytes,
            now_s,
            obeying,
            free_inodes=free_inodes,
            block_bytes=self.disk.block_bytes,
            speeds=UNLIMITED_SPEEDS,
        )

    def write(self, dataset: Dataset, had: Chunks, chunks: Chunks) -> Chunks:
        """Allocate space for as many of these further chunks as there is room for, and return them."""
        while (
            chunks
            and self.disk.is_limited
            and not self.disk.resize(dataset.id, chunks_footprint(dataset, had | chunks))
        ):
            chunks = lowest(chunks, chunks.bit_count() // 2)
        return chunks

    def receive(self, dataset: str, chunks: Chunks) -> None:
        self.unreported[dataset] = None
        self.held[dataset] = self.held.get(dataset, 0) | chunks

    def begin_landing(self, dataset: Dataset) -> None:
        self.landings_s[dataset.id] = self.description.landing_s(dataset, self.description.declared_speeds)

    def work(self, datasets: Mapping[str, Dataset], duration_s: float) -> Iterator[tuple[Dataset, float]]:
        """Spend so long on landings. Yields each that ends, and after how long. Then call `land`."""
        duties = self.orders.duties if self.orders and len(self.landings_s) > 1 else ()
        ranks = {
            duty.dataset.id: (not duty.booked, min(at_s for _, at_s in duty.promises))
            for duty in duties
            if duty.promises
        }
        spent_s = 0.0
        for id_ in sorted(self.landings_s, key=lambda each: ranks.get(each, (True, math.inf))):
            if self.description.upload or self.disk.resize(id_, landing_footprint(datasets[id_])):
                self.unreported[id_] = None
                spent_s += self.landings_s.pop(id_)
                if spent_s > duration_s:
                    self.landings_s[id_] = spent_s - duration_s
                    return
                yield datasets[id_], spent_s

    def land(self, dataset: Dataset) -> None:
        """The pack is deleted, and at a site with a bucket all of it."""
        content_bytes, inodes = landing_footprint(dataset)
        self.disk.resize(
            dataset.id,
            Footprint(0, 0) if self.description.upload else Footprint(content_bytes - dataset.packed_bytes, inodes),
        )
        self.landed.add(dataset.id)
        self.unreported[dataset.id] = None

    def drop(self, dataset: str) -> None:
        self.unreported[dataset] = None
        self.disk.release(dataset)
        self.landings_s.pop(dataset, None)
        del self.held[dataset]
        self.landed.discard(dataset)

    def unneeded(self) -> list[str]:
        """The datasets that its orders say to delete."""
        if self.orders is None:
            return []
        loose = self.held.keys() - self.landed
        if loose:
            loose -= {duty.dataset.id for duty in self.orders.duties}
        return sorted(loose.union(self.held.keys() & self.orders.removals))


class Network:
    def __init__(self, topology: Topology, settings: Settings, disks: Mapping[str, ScenarioDisk]) -> None:
        self.movers = {site.name: Mover(site, Disk(disks.get(site.name, ScenarioDisk()))) for site in topology.sites}
        self._disk_bytes = {site.name: site.disk_bps / 8 * settings.round_s for site in topology.sites if site.disk_bps}
        self._writable_bytes: dict[str, float] = {}
        self._readable_bytes: dict[str, float] = {}
        """What each slow disk has left in this round."""
        self.datasets: dict[str, Dataset] = {}
        self.published_s: dict[str, float] = {}
        self._settings = settings
        self._rates_bps = topology.neighbours()
        self._dips_bps: dict[tuple[str, str], int] = {}
        """Earlier rates within this round. A link carries its lowest for the whole round."""

    def strike(self, fault: Fault, now_s: float) -> None:
        if fault.kind == "link_capacity":
            for a, b in (fault.a, fault.b), (fault.b, fault.a):
                rate_bps = self._rates_bps[a][b]
                self._dips_bps[a, b] = min(rate_bps, self._dips_bps.get((a, b), rate_bps))
                self._rates_bps[a][b] = round(fault.gbps * GBPS)
            return
        mover = self.movers[fault.site]
        mover.up, mover.up_since_s, mover.orders = fault.kind == "site_up", now_s, None
        if mover.up and fault.disk == "empty":
            for dataset in list(mover.held):
                mover.drop(dataset)

    def carry(self, start_s: float) -> list[Transfer]:
        """What crosses the links in one round. Nothing arrives until the caller says so."""
        transfers: list[Transfer] = []
        self._writable_bytes, self._readable_bytes = dict(self._disk_bytes), dict(self._disk_bytes)
        receivers: list[tuple[Mover, list[Pull], dict[str, float], dict[str, Chunks]]] = []
        for mover in self.movers.values():
            pulls = [pull for pull in mover.orders.pulls if pull.fetches] if mover.up and mover.orders else []
            credits, mover.credit_bytes = mover.credit_bytes, {}
            budgets = {pull.neighbour: self._budget_bytes(mover, pull, start_s, credits) for pull in pulls}
            receivers.append((mover, pulls, budgets, {}))
        for urgent, (mover, pulls, budgets, coming) in product((True, False), receivers):
            for pull in pulls:
                transfers += self._pull(mover, pull.neighbour, self._due(pull, start_s, urgent), budgets, coming)
        self._dips_bps.clear()
        return transfers

    def _budget_bytes(self, mover: Mover, pull: Pull, start_s: float, credits: dict[str, float]) -> float:
        sender = self.movers[pull.neighbour]
        if not sender.up or max(sender.up_since_s, mover.up_since_s) > start_s:
            return 0.0
        rate_bps = min(rate_at(pull.rates, start_s), self._rates_bps[sender.site][mover.site])
        link_bytes = min(rate_bps, self._dips_bps.get((sender.site, mover.site), rate_bps)) / 8 * self._settings.round_s
        return min(link_bytes, link_bytes * self._settings.payload_share + credits.get(sender.site, 0.0) + 0.5)

    def _due(self, pull: Pull, now_s: float, urgent: bool) -> Iterator[Fetch]:
        now_round = self._settings.round_at(now_s + 1e-6)
        for fetch in pull.fetches:
            if fetch.round > now_round + 1:
                break
            if (fetch.booked and fetch.round <= now_round) == urgent and self.published_s[fetch.dataset] <= now_s:
                yield fetch

    def _pull(
        self,
        mover: Mover,
        neighbour: str,
        fetches: Iterator[Fetch],
        budgets: dict[str, float],
        coming: dict[str, Chunks],
    ) -> Iterator[Transfer]:
        offered = self.movers[neighbour].held
        for fetch in fetches:
            had = coming.get(fetch.dataset) or mover.held.get(fetch.dataset, 0)
            if not (wanted := span(fetch.first, fetch.end) & offered.get(fetch.dataset, 0) & ~had):
                continue
            dataset = self.datasets[fetch.dataset]
            chunks = wanted
            if dataset.bytes_in(wanted) > budgets[neighbour]:
                chunks = lowest(wanted, int(budgets[neighbour] // dataset.chunk_bytes))
            if self._disk_bytes or mover.disk.is_limited:
                chunks = self._through_disks(mover, neighbour, dataset, had, chunks)
            budgets[neighbour] -= dataset.bytes_in(chunks)
            if chunks != wanted or neighbour in mover.credit_bytes:
                mover.credit_bytes[neighbour] = budgets[neighbour]
            if chunks:
                coming[fetch.dataset] = had | chunks
                yield Transfer(dataset, neighbour, mover.site, chunks)

    def _through_disks(self, mover: Mover, neighbour: str, dataset: Dataset, had: Chunks, chunks: Chunks) -> Chunks:
        """Those of the chunks that the sender can read, and the receiver can write, in this round."""
        ends = (self._readable_bytes, neighbour), (self._writable_bytes, mover.site)
        slow = [(left_bytes, site) for left_bytes, site in ends if site in left_bytes]
        for left_bytes, site in slow:
            chunks = lowest(chunks, int(left_bytes[site] // dataset.chunk_bytes))
        chunks = mover.write(dataset, had, chunks)
        for left_bytes, site in slow:
            left_bytes[site] -= dataset.bytes_in(chunks)
        return chunks
