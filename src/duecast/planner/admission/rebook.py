"""Booking a plan's trees again, in whichever rounds are free now.

Every search books the latest rounds that it sees, so two that run at once on one link nearly always choose the same
ones, although the link has room for both. Finding trees is the dear part of a search, and timing them the cheap one.
So the loser of such a race keeps its trees, and gets other rounds. journal/planning-workers.md has the figures.
"""

import numpy as np

from duecast.planner.booking import book, serve
from duecast.planner.graph.backbone import Backbone
from duecast.planner.kernel import Ints
from duecast.planner.routing.router import Demand, Router, by_holders
from duecast.planner.routing.stripes import book_late, carry, parents_in
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import NO_PLAN, Plan, Promise

MAX_TREES = 64
"""Timing one takes about a millisecond on 1,000 sites, and it is the leader that does so."""


def rebook(planner: Planner, promise: Promise, plan: Plan) -> bool:
    """Gives a new promise a plan on the trees of this one. Call it within a draft, and drop that if it fails."""
    whole = promise.dataset.whole
    planner.set_plan(promise, NO_PLAN)
    if planner.siblings(promise) or len(by_holders(whole, planner.holdings[promise.dataset.id])) > 1:
        return False
    stripes = sorted(by_holders(whole, plan.routes), reverse=True)  # the last chunks were booked first
    if len(stripes) > MAX_TREES or not all(links for _, links in stripes):
        return False
    trees = [(_parents_first(planner.backbone, links), chunks.bit_count()) for chunks, links in stripes]
    router = _FixedTrees(planner, promise, trees)
    return not serve(planner, promise, promise.destinations) and book(planner, promise, whole, router)


class _FixedTrees(Router):
    """A router that searches for nothing. Each tree carries what it did, and then whatever the others could not."""

    def __init__(self, planner: Planner, promise: Promise, trees: list[tuple[Ints, int]]) -> None:
        self._backbone, self._timetable, self._trees = planner.backbone, planner.timetable, trees
        self.window = planner.window(promise.end_round)

    def route(self, demand: Demand) -> list[Ints] | None:
        self._chunk_bytes, left, found = demand.chunk_bytes, demand.chunks.bit_count(), list[Ints]()
        self._set_ends(demand.arrival_rounds)
        for tree, share in [*self._trees, *((tree, left) for tree, _ in self._trees)]:
            if left:
                room, parents = self._room_on(tree), parents_in(self._backbone.graph, tree)
                if count := min(left, share, carry(room, parents)[0]):
                    found.append(book_late(room, tree, parents, self.window.first, left - count, left))
                    self._timetable.add(found[-1], demand.chunk_bytes)
                    left -= count
        for bookings in found:
            self._timetable.add(bookings, -demand.chunk_bytes)
        return None if left else found


def _parents_first(backbone: Backbone, links: frozenset[int]) -> Ints:
    into = {backbone.heads[link]: link for link in links}

    def depth(link: int) -> int:
        hops = 0
        while hops < len(links) and (link := into.get(backbone.tails[link], -1)) >= 0:
            hops += 1
        return hops

    return np.array(sorted(links, key=lambda link: (depth(link), link)), np.int64)
