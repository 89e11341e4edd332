"""A spread copy that has the backbone to itself flows down many trees at once, packed so as to fill the smallest cut.

Edmonds showed that such trees exist when every site is a destination. They are found by letting each in turn move
to the links that the others load least. The dataset is dealt to them in small stripes, so that all flow at the same
pace, and no link depends on luck for something to carry. This is work ahead: nothing is promised on the strength of
it, and nothing is saved. See journal/race.md.
"""

import math
from collections.abc import Generator, Iterator
from dataclasses import dataclass

import numpy as np

from duecast.model.chunks import Run
from duecast.planner.graph.steiner import FAR, Graph, hops_from, steiner_tree
from duecast.planner.kernel import Bools, Floats, Ints
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Promise, as_flags

TREES_PER_LINK, MOST_TREES = 4, 48
"""On the thinnest link when it is full, and in all. With fewer, rounding overloads some link."""
POWERS = (4, 8, 12)
"""A link costs its load to this power, in each pass over the trees."""
SPARE_HOPS = 5
"""How much deeper than the farthest destination a tree may be."""
STRIPES_PER_ROUND = 60
"""Over the smallest cut. Fewer make orders shorter, and every hop slower."""
LEAD_STRIPES = 8
"""How far the deal may favour one tree."""
LAG_ROUNDS = 2
"""Orders list this much more than a link can carry until the fill ends, since deep links run behind."""
STRIPES_PER_STEP = 500


@dataclass(frozen=True, eq=False)
class Packing:
    """Kept from one replan to the next while `made_for` holds, so that stripes under way stay on their trees."""

    made_for: object
    capacity: Floats
    """Of each link, in chunks a round."""
    cut: float
    """The narrowest around the holders or around one destination."""
    uses: Bools
    """For each link, the trees that it belongs to."""
    stripe_chunks: int
    stripes: Ints
    """Their numbers, in the order in which they are to go."""
    trees: Ints
    """For each of those."""

    def runs(self, planner: Planner, promise: Promise, rounds: int) -> Iterator[tuple[int, list[Run]]]:
        """What each link is to carry in so many rounds, in order, each run as soon as its sender has it."""
        held, size, rounds = _held(planner, promise), self.stripe_chunks, rounds + LAG_ROUNDS
        fresh = ~_in_stripes(held[~held.all(axis=1)], size)[:, self.stripes].any(axis=0)
        near = fresh.cumsum() <= math.ceil(rounds * self.cut / size)
        stripes, trees, lacks = self.stripes[near], self.trees[near], _in_stripes(~held, size)
        for link, receiver in enumerate(planner.backbone.heads):
            own = stripes[self.uses[link, trees] & lacks[receiver, stripes]]
            firsts = size * own[: math.ceil(rounds * self.capacity[link] / size)]
            yield link, [(first, min(first + size, promise.dataset.chunks)) for first in firsts.tolist()]


def pack(
    planner: Planner, promise: Promise, links: list[int], last: Packing | None
) -> Generator[None, None, Packing | None]:
    """Over these links, and any into a destination, as a thin one may be in the cut. None if there is no way."""
    into_served = (planner.backbone.links_into[site] for site in promise.plan.served - planner.down)
    links = sorted(set(links).union(*into_served))
    graph, dataset, held = planner.backbone.graph, promise.dataset, _held(planner, promise)
    capacity, holders = _chunks_per_round(planner, links, dataset.chunk_bytes), np.asarray(held.all(axis=1))
    hops = hops_from(graph, np.where(capacity > 0, 1.0, np.inf), holders)
    wanted = planner.backbone.mask(promise.destinations) & ~holders & (hops < FAR)
    made_for = promise.id, capacity.tobytes(), holders.tobytes(), wanted.tobytes()
    if last and last.made_for == made_for:
        return last
    if not wanted.any():
        return None
    cut = min(np.bincount(graph.head, capacity, len(hops))[wanted].min(), capacity[holders[graph.tail]].sum())
    uses = yield from pack_trees(graph, capacity / cut, holders, wanted, int(hops[wanted].max()) + SPARE_HOPS)
    size = math.ceil(min(cut, dataset.chunks / planner.settings.rounds) / STRIPES_PER_ROUND)
    stripes, trees = yield from _deal(*_by_urgency(promise, held[~holders], held[wanted], size), uses)
    return Packing(made_for, capacity, cut, uses, size, stripes, trees)


def pack_trees(
    graph: Graph, capacity: Floats, holders: Bools, wanted: Bools, max_depth: int
) -> Generator[None, None, Bools]:
    """Which trees use each link. They carry equal shares of a flow of 1, and the fullest link is kept low."""
    count = min(MOST_TREES, TREES_PER_LINK * math.ceil(1 / capacity[capacity > 0].min() - 1e-6))
    uses, share = np.zeros((len(capacity), count), np.bool_), 1 / count / np.where(capacity > 0, capacity, np.inf)
    for power in POWERS:
        for tree in range(count):
            uses[:, tree] = False
            load = uses.sum(axis=1) * share
            fullest = max(1.0, load.max())
            prices = np.clip(((load + share) / fullest) ** power - (load / fullest) ** power, 1e-8, 1e4)
            links = steiner_tree(graph, np.where(capacity > 0, prices, np.inf), holders, wanted, max_depth, True)
            uses[links, tree] = True
            yield
    return uses


def _by_urgency(promise: Promise, held_by_others: Bools, held_by_wanted: Bools, size: int) -> tuple[Ints, Ints]:
    """The stripes that are needed, those under way first and the rest as booked, and the first link booked for each.

    A booking that falls due goes before all work ahead, and off these trees. So they should get there before it does.
    """
    under_way = np.asarray(_in_stripes(held_by_others, size).any(axis=0))
    needed = np.asarray(_in_stripes(~held_by_wanted, size).any(axis=0))
    places, links = np.full(len(needed), len(promise.plan.bookings)), np.zeros(len(needed), np.int64)
    for place, (link, _, first, end) in reversed(list(enumerate(promise.plan.bookings.tolist()))):
        booked = slice(first // size, math.ceil(end / size))
        places[booked], links[booked] = place, link
    stripes = np.lexsort((places, ~under_way))
    stripes = stripes[needed[stripes]]
    return stripes, links[stripes]


def _deal(stripes: Ints, first_links: Ints, uses: Bools) -> Generator[None, None, tuple[Ints, Ints]]:
    """Evenly, and to a tree with the stripe's first link if it can be, or the booking might send it a second time."""
    count = uses.shape[1]
    dealt, turns = np.zeros(count, np.int64), np.empty(len(stripes), np.int64)
    for number, link in enumerate(first_links.tolist()):
        fitting = uses[link] & (dealt < min(number / count + LEAD_STRIPES, len(stripes) / count))
        tree = np.argmin(np.where(fitting, dealt, dealt + len(stripes)))
        turns[number] = dealt[tree] * count + tree
        dealt[tree] += 1
        if not (number + 1) % STRIPES_PER_STEP:
            yield
    order = np.argsort(turns)
    return stripes[order], turns[order] % count


def _chunks_per_round(planner: Planner, links: list[int], chunk_bytes: int) -> Floats:
    """For these links alone. Those that share a slow disk each get their part of it."""
    timetable, tails = planner.timetable, planner.backbone.tails
    links = [link for link in links if tails[link] not in planner.down]
    row_bytes, rows = timetable.capacity[:, planner.first_round - timetable.origin], timetable.rows[links]
    asked_bytes = np.zeros(len(row_bytes))
    np.add.at(asked_bytes, rows, row_bytes[links, None])
    capacity = np.zeros(timetable.links)
    capacity[links] = row_bytes[links] * (row_bytes[rows] / np.maximum(1, asked_bytes[rows])).min(axis=1) / chunk_bytes
    return capacity


def _held(planner: Planner, promise: Promise) -> Bools:
    """A row for each site, and a column for each chunk."""
    holdings = planner.holdings.get(promise.dataset.id, {})
    return as_flags((holdings.get(site, 0) for site in range(len(planner.backbone.names))), promise.dataset.chunks)


def _in_stripes(flags: Bools, size: int) -> Bools:
    """For each row, whether any chunk of each stripe is flagged."""
    return np.logical_or.reduceat(flags, np.arange(0, flags.shape[1], size), axis=1)
