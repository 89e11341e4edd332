"""Cuts: sets of sites into which the links cannot bring enough. They explain a no, and can prove it.

Every chunk that a destination inside the set lacks, and that no site inside holds, must cross one of the links into the
set, whatever the trees are. If that comes to more than those links can be booked for, no rearrangement will help.
"""

from collections.abc import Iterator
from functools import cached_property
from itertools import chain
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from duecast.model.chunks import Chunks
from duecast.planner.flows import short_site, smallest_cuts
from duecast.planner.kernel import Ints
from duecast.planner.planner import Planner
from duecast.planner.plans import LINK, Promise, chunks_of
from duecast.planner.timetable import Window, free_bytes, spare_bytes

MOST_CUTS = 8
"""Tried for a proof."""
OUT_OF_REACH_ROUNDS = 8
"""Room in the very next rounds is little use to chunks that are hops away, so it must not hide a full cut."""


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
    if not inside & promise.plan.served:
        return 0
    chunks = promise.dataset.whole
    for site, held in planner.holdings[promise.dataset.id].items():
        if site in inside:
            chunks &= ~held
    if chunks and promise.plan.first_round < planner.first_round:
        running = promise.plan.until(planner.first_round)
        chunks &= ~chunks_of(running[planner.backbone.mask(inside)[planner.backbone.graph.head[running[:, LINK]]]])
    return chunks.bit_count() * promise.dataset.chunk_bytes


class Prover:
    """Looks for a cut, and a time by which the promises and a newcomer cannot all cross it.

    It remembers what the promises must bring across each cut, so it holds only while they and the clock stand still.
    """

    def __init__(self, planner: Planner) -> None:
        self._planner = planner
        self._crossing_bytes: dict[frozenset[int], list[int]] = {}
        """For each set of sites, and the first so many promises of `_due`."""

    @cached_property
    def _due(self) -> list[Promise]:
        return sorted(self._planner.promises.values(), key=attrgetter("end_round"))

    def prove(self, newcomer: Promise) -> CutProof | None:
        planner = self._planner
        window = planner.window(newcomer.end_round)
        reach = min(window.first + OUT_OF_REACH_ROUNDS, (window.first + window.end) // 2)
        spare = spare_bytes(window, reach, planner.timetable.stretched_until)
        cuts = _cuts(planner, newcomer, spare, newcomer.dataset.whole)
        return next(filter(None, (self._prove(newcomer, cut) for cut in cuts[:MOST_CUTS])), None)

    def _prove(self, newcomer: Promise, cut: Cut) -> CutProof | None:
        timetable, first = self._planner.timetable, self._planner.first_round
        if newcomer.end_round <= first:
            return None
        cells = cut.links, slice(first - timetable.origin, None)
        bookable = timetable.bookable[cells].sum(axis=0).cumsum()
        # Promises claim no more than they have booked, so there is no proof once the links have had enough room.
        short = np.flatnonzero(bookable - timetable.booked[cells].sum(axis=0).cumsum() < cut.needed_bytes)
        last_round = first + 1 + int(short[-1]) if len(short) else first
        if last_round < newcomer.end_round:
            return None
        claims: list[tuple[str, int]] = []
        total, bookable_by = cut.needed_bytes, bookable.tolist()
        datasets = {newcomer.dataset.id}  # two promises of one dataset may share a crossing
        for promise, size_bytes in chain([(newcomer, 0)], self._crossings(cut.inside, last_round)):
            if size_bytes and promise.dataset.id not in datasets:
                datasets.add(promise.dataset.id)
                claims.append((promise.id, size_bytes))
                total += size_bytes
            end_round = max(promise.end_round, newcomer.end_round)
            if total > (bookable_bytes := bookable_by[end_round - first - 1]):
                left_bytes = max(0, bookable_bytes + cut.needed_bytes - total)
                return CutProof(cut._replace(free_bytes=left_bytes), end_round, bookable_bytes, claims)
        return None

    def _crossings(self, inside: frozenset[int], last_round: int) -> Iterator[tuple[Promise, int]]:
        known = self._crossing_bytes.setdefault(inside, [])
        for index, promise in enumerate(self._due):
            if promise.end_round > last_round:
                return
            if index == len(known):
                known.append(must_cross_bytes(self._planner, promise, inside))
            yield promise, known[index]
