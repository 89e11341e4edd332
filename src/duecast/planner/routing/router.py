"""Finding bookings for some chunks: cut them into stripes, and give each the cheapest tree at the prices of the moment.

A link's price rises as it fills, so a large copy spreads over several trees and a small one avoids scarce links.
Prices alone do not see that a cut is about to run out, and the first stripes may cross it twice. So a search that
comes close starts again, with finer stripes and a toll on the links that stopped it.

The first few trees are not subject to the search's budget, so that every request gets the same basic search however
large the backbone is. The budget pays for the trees beyond those, and for starting again.
"""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from duecast.model.chunks import Chunks
from duecast.planner.budget import Budget
from duecast.planner.graph.backbone import Backbone
from duecast.planner.graph.flows import short_site
from duecast.planner.graph.steiner import hops_from, steiner_tree
from duecast.planner.kernel import Bools, Floats, Ints, kernel
from duecast.planner.routing.prices import Prices
from duecast.planner.routing.stripes import book_late, carry, numbered, parents_in, room_on
from duecast.planner.timetable.plans import Holdings, as_flags
from duecast.planner.timetable.table import Timetable, Window, earliness, free_bytes

FIRST_TREES = 16
"""An attempt may try this many trees for each group of chunks that the same sites hold, whatever its budget."""
MAX_TREES = 100
"""It never tries more than this for one group, and a search does not start again after twice as many."""
MAX_ATTEMPTS = 4
STRIPE_SHARE = 0.5
"""A stripe takes at most this share of what its tree can carry, so that prices can rise before the tree is full."""
STRIPES = 8
"""A stripe need not be smaller than one part in this many of its group. This doubles with each attempt."""
SHARE_WORTH_A_RETRY = 0.6
"""A third or fourth attempt is made only if the one before it placed this share of the chunks."""
AVOIDANCE_TOLL = 3.0
"""The links that stopped an attempt cost this many times as much in the next."""
FULL_LINK_TOLL = 4.0
"""A link that limited a stripe costs this many times as much for the next one."""
LOCAL_SEARCH_WORK = 3
"""Local search makes finding a tree this many times as much work."""
MAX_FRUITLESS_TREES, FRUITLESS_SHARE = 4, 0.02
"""An attempt gives up after so many trees in a row that each carry less than this share of what is left."""
DEPTH_SHARE = 4
"""Each hop costs a round, so a tree's depth is kept to one part in this many of its window."""


@dataclass(frozen=True)
class Demand:
    """Bring these chunks to these sites, from whoever holds them."""

    chunks: Chunks
    chunk_bytes: int
    wanted: frozenset[int]
    holdings: Holdings
    arrival_rounds: Mapping[int, int]
    """For each wanted site, the round before which they must be there."""


class Router:
    """One search. What it finds is in the timetable while it runs, and is taken out again before it returns."""

    def __init__(
        self,
        backbone: Backbone,
        timetable: Timetable,
        window: Window,
        tolls: Floats,
        prices: Prices,
        budget: Budget,
        *,
        rough: bool,
    ) -> None:
        """`tolls` multiplies each link's price, and infinity closes the link.

        A `rough` search makes one attempt, with half as many stripes, and with no local search or earliness tolls.
        """
        self._backbone, self._timetable, self.window, self.tolls = backbone, timetable, window, tolls
        self._prices, self._budget, self._rough = prices, budget, rough
        self._trees_tried = self._placed = 0
        self.bottlenecks: list[int] = []
        """After a search that failed, the links that stopped it."""
        self.stranded: frozenset[int] = frozenset()
        """After a search that failed, the wanted sites behind those links."""

    def route(self, demand: Demand) -> list[Ints] | None:
        """The bookings of each stripe, or None if no way was found for all the chunks."""
        self._chunk_bytes = demand.chunk_bytes
        groups = [
            (chunks, holders, wanted)
            for chunks, holders in by_holders(demand.chunks, demand.holdings)
            if (wanted := demand.wanted - holders)
        ]
        self._set_ends(demand.arrival_rounds)
        free = self._free_on(np.arange(self._timetable.links))
        free[np.isinf(self.tolls)] = 0
        for attempt in range(1 if self._rough else MAX_ATTEMPTS):
            self._found: list[Ints] = []
            self._free, self._stripes, self._placed = (
                free.copy(),
                STRIPES // 2 if self._rough else STRIPES << attempt,
                0,
            )
            try:
                if all(self._route_group(*group) for group in groups):
                    return self._found
            finally:
                for bookings in self._found:
                    self._timetable.add(bookings, -demand.chunk_bytes)
            far_off = self._placed < (SHARE_WORTH_A_RETRY * demand.chunks.bit_count() if attempt else 1)
            if far_off or self._budget.exhausted or self._trees_tried > 2 * MAX_TREES:
                break
            self.avoid(self.bottlenecks)
        return None

    def avoid(self, links: list[int]) -> None:
        """Make these links dearer for the rest of this search."""
        self.tolls[links] *= AVOIDANCE_TOLL

    def _set_ends(self, arrival_rounds: Mapping[int, int]) -> None:
        """The search ends with the last arrival. Links into a site that needs longer to land close before that."""
        first = self.window.first
        end = max(first, max(arrival_rounds.values(), default=first))
        self._window, self._ends = self.window._replace(end=end), np.full(self._timetable.links, end)
        for site, round_ in arrival_rounds.items():
            if round_ < end:
                self._ends[self._backbone.links_into[site]] = max(first, round_)

    def _free_on(self, links: Ints) -> Ints:
        free, ends = free_bytes(self._window, links, self._chunk_bytes), self._ends[links]
        for end in set(ends[ends < self._window.end].tolist()):
            free[ends == end] = free_bytes(self._window._replace(end=end), links[ends == end], self._chunk_bytes)
        return free

    def _room_on(self, tree: Ints) -> Ints:
        room = room_on(self._window, tree, self._chunk_bytes)
        for index in np.flatnonzero(self._ends[tree] < self._window.end):
            room[index, self._ends[tree[index]] - self._window.first :] = 0
        return room

    def _route_group(self, group: Chunks, sources: frozenset[int], sinks: frozenset[int]) -> bool:
        """The first stripes get the latest rounds, so they take the last chunks: chunks then travel in order."""
        chunks = np.flatnonzero(as_flags([group], group.bit_length())[0])
        holders, wanted = self._backbone.mask(sources), self._backbone.mask(sinks)
        graph, left, smallest = self._backbone.graph, len(chunks), -(-len(chunks) // self._stripes)
        detours, fruitless, ran_full = np.ones(len(self._free)), 0, set()
        early = self._earliness_tolls(np.arange(len(self._free)), smallest)
        for trees in range(MAX_TREES):
            if (trees or not self._found) and self._is_cut_off(holders, wanted, left, thorough=trees > 0):
                return False
            tree = self._cheapest_tree(holders, wanted, detours * early, shallow=fruitless > MAX_FRUITLESS_TREES // 2)
            if not len(tree):
                return False
            room, parents = self._room_on(tree), parents_in(graph, tree)
            most, narrowest = carry(room, parents)
            if count := min(left, most, max(smallest, int(most * STRIPE_SHARE))):
                self._book(
                    tree, numbered(book_late(room, tree, parents, self._window.first, left - count, left), chunks)
                )
                early[tree] = self._earliness_tolls(tree, smallest)
                left, fruitless, self._placed = left - count, 0, self._placed + count
            if not left:
                return True
            if count == most:
                detours[tree[narrowest]] *= FULL_LINK_TOLL
                ran_full.add(int(tree[narrowest]))
                fruitless += count < FRUITLESS_SHARE * left
            if fruitless > MAX_FRUITLESS_TREES or (trees + 1 >= FIRST_TREES and self._budget.exhausted):
                break
        behind = graph.head[tree[_subtree(parents, narrowest)]]
        self.bottlenecks, self.stranded = sorted(ran_full), frozenset(behind[wanted[behind]].tolist())
        return False

    def _earliness_tolls(self, links: Ints, stripe_chunks: int) -> Floats:
        """A factor on each link's price that grows with how early the next two stripes would have to be booked."""
        if self._rough:
            return np.ones(len(links))
        return 1 + self._prices.for_earliness * earliness(self._window, links, self._chunk_bytes, 2 * stripe_chunks)

    def _is_cut_off(self, holders: Bools, wanted: Bools, chunks: int, *, thorough: bool) -> bool:
        """Whether some cut has too little room left, even with no regard to time. It saves a long search."""
        inside = short_site(self._backbone.graph, self._free, holders, wanted, chunks * self._chunk_bytes, thorough)
        if cut_off := bool(inside.any()):
            self.bottlenecks, self.stranded = self._backbone.links_entering(inside).tolist(), _members(inside & wanted)
        return cut_off

    def _cheapest_tree(self, holders: Bools, wanted: Bools, detours: Floats, *, shallow: bool) -> Ints:
        graph, rounds = self._backbone.graph, self._window.end - self._window.first
        prices = _prices(self._free, self.tolls, detours, self._prices.headroom)
        hops = hops_from(graph, prices, holders)
        least = int(hops[wanted].max())
        if least > rounds or self._budget.stopped:
            self.bottlenecks, self.stranded = [], _members(wanted & (hops > rounds))
            return np.empty(0, np.int64)
        self._trees_tried += 1
        self._budget.spend(len(prices) * (1 if self._rough else LOCAL_SEARCH_WORK))
        depth = least if shallow else min(rounds, max(least + 1, int(rounds // DEPTH_SHARE)))
        return steiner_tree(graph, prices, holders, wanted, depth, not self._rough)

    def _book(self, tree: Ints, bookings: Ints) -> None:
        self._found.append(bookings)
        self._timetable.add(bookings, self._chunk_bytes)
        self._free[tree] = self._free_on(tree)


def by_holders(chunks: Chunks, holdings: Holdings) -> list[tuple[Chunks, frozenset[int]]]:
    """Split chunks into groups that the same sites hold. The scarcest come first, while there is most room."""
    groups: list[tuple[Chunks, frozenset[int]]] = [(chunks, frozenset())] if chunks else []
    for site, held in sorted(holdings.items()):
        if held & chunks:
            halves = (((part & held, holders | {site}), (part & ~held, holders)) for part, holders in groups)
            groups = [half for both in halves for half in both if half[0]]
    return sorted(groups, key=lambda group: len(group[1]))


def _members(sites: Bools) -> frozenset[int]:
    return frozenset(np.flatnonzero(sites).tolist())


def _subtree(parents: Ints, top: int) -> list[int]:
    below = {top}
    for position, parent in enumerate(parents.tolist()):
        if parent in below:
            below.add(position)
    return list(below)


@kernel
def _prices(free: Ints, tolls: Floats, detours: Floats, power: float) -> Floats:
    prices, most = np.full(len(free), np.inf), free.max()
    for link in range(len(free)):
        if free[link] > 0:
            prices[link] = tolls[link] * detours[link] * (most / free[link]) ** power
    return prices
