"""Movers on a virtual clock. They obey their orders as real ones must, and assume less than real ones do.

A chunk makes one hop in a round, and at most one round early. Real movers forward it at once, and run further ahead.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from duecast.model.chunks import Chunks, lowest, runs, span
from duecast.model.dataset import Dataset
from duecast.model.orders import Fetch, Holding, Inventory, Orders, Pull, rate_at
from duecast.model.scenario import Fault
from duecast.model.settings import Settings
from duecast.model.topology import Topology
from duecast.model.units import GBPS

UNLIMITED_BYTES = 2**61


class Transfer(NamedTuple):
    dataset: Dataset
    sender: str
    receiver: str
    chunks: Chunks


@dataclass
class Mover:
    site: str
    free_bytes: int
    """Published files are the user's, and take none of it."""
    up: bool = True
    up_since_s: float = 0.0
    held: dict[str, Chunks] = field(default_factory=dict)
    landed: set[str] = field(default_factory=set)
    orders: Orders | None = None
    used_bytes: dict[str, int] = field(default_factory=dict)
    unreported: dict[str, None] = field(default_factory=dict)
    reports: int = 0
    credit_bytes: dict[str, float] = field(default_factory=dict)
    """What each link has carried of a chunk that was still on its way at the end of the last step."""

    def inventory(self, now_s: float, *, full: bool = False) -> Inventory:
        duties = self.orders.duties if self.orders else ()
        kept = {
            duty.dataset.id: tuple(dict(duty.promises))
            for duty in duties
            if duty.promises and duty.dataset.id in self.landed
        }
        holdings = {
            each: Holding(tuple(runs(self.held.get(each, 0))), each in self.landed, checked_for=kept.get(each, ()))
            for each in (self.held if full else {**self.unreported, **kept})
        }
        self.unreported, self.reports = {}, self.reports + 1
        obeying = (self.orders.term, self.orders.version) if self.orders else (0, 0)
        return Inventory(self.site, "simulated", self.reports, full, holdings, self.free_bytes, now_s, obeying)

    def receive(self, dataset: str, chunks: Chunks, size_bytes: int) -> None:
        self.unreported[dataset] = None
        self.held[dataset] = self.held.get(dataset, 0) | chunks
        self.used_bytes[dataset] = self.used_bytes.get(dataset, 0) + size_bytes
        self.free_bytes -= size_bytes

    def drop(self, dataset: str) -> None:
        self.unreported[dataset] = None
        self.free_bytes += self.used_bytes.pop(dataset, 0)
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
    def __init__(self, topology: Topology, settings: Settings, space_bytes: int | None) -> None:
        self.movers = {site.name: Mover(site.name, space_bytes or UNLIMITED_BYTES) for site in topology.sites}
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
        for mover in self.movers.values():
            coming: dict[str, Chunks] = {}
            pulls = [pull for pull in mover.orders.pulls if pull.fetches] if mover.up and mover.orders else []
            credits, mover.credit_bytes = mover.credit_bytes, {}
            budgets = {pull.neighbour: self._budget_bytes(mover, pull, start_s, credits) for pull in pulls}
            for urgent in True, False:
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
            budgets[neighbour] -= dataset.bytes_in(chunks)
            if chunks != wanted or neighbour in mover.credit_bytes:
                mover.credit_bytes[neighbour] = budgets[neighbour]
            if chunks:
                coming[fetch.dataset] = had | chunks
                yield Transfer(dataset, neighbour, mover.site, chunks)
