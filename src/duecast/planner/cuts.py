"""Cuts: sets of sites into which the links cannot bring enough. They explain a no, and can prove it.

Every chunk that a destination inside the set lacks, and that no site inside holds, must cross one of the links into the
set, whatever the trees are. If that comes to more than those links can be booked for, no rearrangement will help.
"""

from bisect import bisect
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from duecast.model.chunks import Chunks, span
from duecast.planner.flows import short_site, smallest_cuts
from duecast.planner.kernel import Ints
from duecast.planner.planner import Planner
from duecast.planner.plans import Holdings, Promise
from duecast.planner.timetable import Window, free_bytes, spare_bytes

MOST_CUTS, LAYERS = 6, 3
"""Tried for a proof. The narrowest cut can hide others, so it is then widened, and the search repeated."""
OUT_OF_REACH_ROUNDS = 8
"""Room in the very next rounds is little use to chunks that are hops away, so it must not hide a full cut."""
_END = attrgetter("end_round")


class Cut(NamedTuple):
    inside: frozenset[int]
    links: Ints
    free_bytes: int
    needed_bytes: int
    nearest: bool
    """To a destination. Otherwise it is as near to the holders as it can be."""


class CutProof(NamedTuple):
    cut: Cut
    end_round: int
    bookable_bytes: int
    claims: list[tuple[str, int]]
    """What each earlier promise must bring across before `end_round`, in bytes."""


def narrow_cuts(planner: Planner, promise: Promise, window: Window, chunks: Chunks) -> list[Cut]:
    """For each destination that free capacity cannot serve, the smallest cut before it. The worst come first."""
    free = free_bytes(window, np.arange(planner.timetable.links), promise.dataset.chunk_bytes)
    return _cuts(planner, promise, free, chunks)


def _cuts(planner: Planner, promise: Promise, free: Ints, chunks: Chunks) -> list[Cut]:
    backbone, dataset, holdings = planner.backbone, promise.dataset, planner.holdings[promise.dataset.id]
    holders = backbone.mask([site for site, held in holdings.items() if held & chunks])
    wanted, needed_bytes = backbone.mask(promise.destinations) & ~holders, chunks.bit_count() * dataset.chunk_bytes
    if not short_site(backbone.graph, free, holders, wanted, needed_bytes, True).any():
        return []
    cuts: dict[frozenset[int], Cut] = {}
    for site in np.flatnonzero(wanted).tolist():
        for side, inside in enumerate(smallest_cuts(backbone.graph, free, holders, site, needed_bytes)):
            if inside[site] and (sites := frozenset(np.flatnonzero(inside).tolist())) not in cuts:
                links = backbone.links_entering(inside)
                cuts[sites] = Cut(sites, links, int(free[links].sum()), needed_bytes, side == 0)
    return sorted(cuts.values(), key=lambda cut: (cut.free_bytes, len(cut.inside)))


def must_cross_bytes(planner: Planner, promise: Promise, inside: frozenset[int]) -> int:
    """The least that any plan for this promise books into the set, from the first round that can still be booked."""
    return _crossing_bytes(promise, secured(planner, promise), inside)


def secured(planner: Planner, promise: Promise) -> Holdings:
    """What each site holds, or is booked to get in a round that can no longer be changed."""
    holdings = planner.holdings[promise.dataset.id]
    if promise.plan.first_round < planner.first_round:
        holdings, heads = dict(holdings), planner.backbone.heads
        for link, _, first, end in promise.plan.until(planner.first_round).tolist():
            holdings[heads[link]] = holdings.get(heads[link], 0) | span(first, end)
    return holdings


def _crossing_bytes(promise: Promise, held: Holdings, inside: frozenset[int]) -> int:
    if inside.isdisjoint(promise.plan.served):
        return 0
    there = 0
    for site in held.keys() & inside:
        there |= held[site]
    return (promise.dataset.chunks - there.bit_count()) * promise.dataset.chunk_bytes


@dataclass
class _Account:
    """One cut's running sums, from the first round that can be booked. Claims are added as far as they are needed."""

    bookable_bytes: Ints
    spare_bytes: Ints
    datasets: set[str]
    """Two promises of one dataset may share a crossing, so it is claimed once."""
    until_round: int = -1
    claims: list[tuple[str, int]] = field(default_factory=list)
    ends: list[int] = field(default_factory=lambda: [0])
    totals_bytes: list[int] = field(default_factory=lambda: [0])
    """Before the first claim, and after each."""


class Prover:
    """Looks for a cut, and a time by which the promises and a newcomer cannot all cross it.

    It remembers each cut's sums, so it serves for one dataset, and only while the promises and the clock stand still.
    """

    def __init__(self, planner: Planner) -> None:
        self._planner = planner
        self._secured: dict[Promise, Holdings] = {}
        self._accounts: dict[frozenset[int], _Account] = {}

    @cached_property
    def _due(self) -> list[Promise]:
        return sorted(self._planner.promises.values(), key=_END)

    def prove(self, newcomer: Promise) -> CutProof | None:
        return next(self.proofs(newcomer), None)

    def proofs(self, newcomer: Promise) -> Iterator[CutProof]:
        planner, tried = self._planner, set[frozenset[int]]()
        window = planner.window(newcomer.end_round)
        reach = min(window.first + OUT_OF_REACH_ROUNDS, (window.first + window.end) // 2)
        spare = spare_bytes(window, reach, planner.timetable.stretched_until)
        for _ in range(LAYERS if window.first < window.end else 0):
            cuts = _cuts(planner, newcomer, spare, newcomer.dataset.whole)[:MOST_CUTS]
            yield from filter(None, (self._prove(newcomer, cut) for cut in cuts if cut.inside not in tried))
            if not cuts:
                return
            tried.update(cut.inside for cut in cuts)
            spare[cuts[0].links] += -(-cuts[0].needed_bytes // max(1, len(cuts[0].links)))

    def _prove(self, newcomer: Promise, cut: Cut) -> CutProof | None:
        account, first = self._account(cut, newcomer), self._planner.first_round
        # Promises claim no more than they have booked, so there is no proof once the links have had enough room.
        short = np.flatnonzero(account.spare_bytes < cut.needed_bytes)
        last_round = first + 1 + int(short[-1]) if len(short) else first
        if last_round < newcomer.end_round:
            return None
        self._claim(account, cut.inside, last_round)
        ends = np.maximum(account.ends, newcomer.end_round)
        left_bytes = account.bookable_bytes[ends - first - 1] - account.totals_bytes
        if not len(over := np.flatnonzero(left_bytes < cut.needed_bytes)):
            return None
        count, end_round = int(over[0]), int(ends[over[0]])
        cut = cut._replace(free_bytes=max(0, int(left_bytes[count])))
        return CutProof(cut, end_round, int(account.bookable_bytes[end_round - first - 1]), account.claims[:count])

    def _account(self, cut: Cut, newcomer: Promise) -> _Account:
        timetable, first = self._planner.timetable, self._planner.first_round
        account = self._accounts.get(cut.inside)
        if account is None or len(account.spare_bytes) != timetable.end_round - first:  # the timetable has grown
            cells = cut.links, slice(first - timetable.origin, None)
            bookable, booked = (rows[cells].sum(axis=0).cumsum() for rows in (timetable.bookable, timetable.booked))
            account = self._accounts[cut.inside] = _Account(bookable, bookable - booked, {newcomer.dataset.id})
        return account

    def _claim(self, account: _Account, inside: frozenset[int], last_round: int) -> None:
        start, stop = (bisect(self._due, round_, key=_END) for round_ in (account.until_round, last_round))
        account.until_round = max(account.until_round, last_round)
        for promise in self._due[start:stop]:
            if inside.isdisjoint(promise.plan.served) or promise.dataset.id in account.datasets:
                continue
            if promise not in self._secured:
                self._secured[promise] = secured(self._planner, promise)
            if size_bytes := _crossing_bytes(promise, self._secured[promise], inside):
                account.datasets.add(promise.dataset.id)
                account.claims.append((promise.id, size_bytes))
                account.ends.append(promise.end_round)
                account.totals_bytes.append(account.totals_bytes[-1] + size_bytes)
