"""Cuts: sets of sites into which the links cannot bring enough. They explain a no, and can prove it.

Every chunk that a destination inside the set lacks, and that no site inside holds, must cross one of the links into the
set, whatever the trees are. If that comes to more than those links can be booked for, no rearrangement will help.
"""

from collections.abc import Callable
from functools import cache, partial
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from duecast.model.chunks import Chunks
from duecast.planner.graph.flows import short_site, smallest_cuts
from duecast.planner.kernel import Ints
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Holdings, Promise, after_arrival
from duecast.planner.timetable.table import Window, free_bytes

MAX_CUTS = 6
"""The most cuts that are tried for a proof."""
_END = attrgetter("end_round")


class Cut(NamedTuple):
    inside: frozenset[int]
    links: Ints
    free_bytes: int
    needed_bytes: int
    nearest: bool
    """Whether the cut is as near to a destination as it can be. Otherwise it is as near to the holders."""


class CutProof(NamedTuple):
    cut: Cut
    end_round: int
    bookable_bytes: int
    claims: list[tuple[str, int]]
    """What each earlier promise must bring across before `end_round`, in bytes."""


def narrow_cuts(planner: Planner, promise: Promise, window: Window, chunks: Chunks) -> list[Cut]:
    """For each destination that free capacity cannot serve, the smallest cut before it. The worst come first."""
    free = free_bytes(window, np.arange(planner.timetable.links), promise.dataset.chunk_bytes)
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
        return after_arrival(holdings, planner.backbone.heads, promise.plan.until(planner.first_round))
    return holdings


def _crossing_bytes(promise: Promise, held: Holdings, inside: frozenset[int]) -> int:
    if inside.isdisjoint(promise.plan.served):
        return 0
    there = 0
    for site in held.keys() & inside:
        there |= held[site]
    return (promise.dataset.chunks - there.bit_count()) * promise.dataset.chunk_bytes


def prove(planner: Planner, newcomer: Promise, cuts: list[Cut]) -> CutProof | None:
    """One of these cuts, and a time by which no arrangement of the promises and the newcomer can cross it."""
    held = cache(partial(secured, planner))
    return next(filter(None, (_prove(planner, newcomer, cut, held) for cut in cuts[:MAX_CUTS])), None)


def _prove(planner: Planner, newcomer: Promise, cut: Cut, held: Callable[[Promise], Holdings]) -> CutProof | None:
    timetable, first = planner.timetable, planner.first_round
    cells = cut.links, slice(first - timetable.origin, None)
    limits, booked = timetable.bookable[cells], timetable.booked[cells]
    if first >= newcomer.end_round or (booked > limits).any():  # a repair uses the reserve, which proofs do not count
        return None
    bookable = limits.sum(axis=0).cumsum()
    # Promises claim no more than they have booked, so there is no proof once the links have had room for the newcomer.
    short = np.flatnonzero(bookable - booked.sum(axis=0).cumsum() < cut.needed_bytes)
    last_round = first + 1 + int(short[-1]) if len(short) else first
    if last_round < newcomer.end_round:
        return None
    due = (each for each in planner.promises.values() if each.end_round <= last_round)
    bound_there = sorted((each for each in due if not cut.inside.isdisjoint(each.plan.served)), key=_END)
    claims: list[tuple[str, int]] = []
    total, bookable_by = 0, bookable.tolist()
    datasets = {newcomer.dataset.id}  # two promises of one dataset may share a crossing
    for promise in [newcomer, *bound_there]:
        if promise.dataset.id not in datasets and (size_bytes := _crossing_bytes(promise, held(promise), cut.inside)):
            datasets.add(promise.dataset.id)
            claims.append((promise.id, size_bytes))
            total += size_bytes
        end_round = max(promise.end_round, newcomer.end_round)
        if (left_bytes := bookable_by[end_round - first - 1] - total) < cut.needed_bytes:
            return CutProof(cut._replace(free_bytes=max(0, left_bytes)), end_round, left_bytes + total, claims)
    return None
