"""The last resort before a no: let every chunk of the promises nearby move, round by round (bidding.py).

It comes close to an exact solve, but each search covers all links in all rounds. So only promises with small searches
take part, which means short windows or a small backbone, and the rest keep their bookings.
"""

from itertools import islice

import numpy as np

from duecast.planner.admission.bidding import Bidders, Lots, Market, settle
from duecast.planner.admission.timed_trees import NO_CELL
from duecast.planner.graph.steiner import Graph
from duecast.planner.kernel import Ints
from duecast.planner.state import Planner
from duecast.planner.timetable.limits import UNLIMITED
from duecast.planner.timetable.plans import ROUND, Promise, as_flags, in_order
from duecast.planner.timetable.reconcile import Sifted
from duecast.planner.timetable.table import Limit, Window

MOST_WORK = 80_000_000
"""A quarter to half a second."""
FEWEST_SEARCHES, FEWEST_PASSES = 2000, 1000
"""A promise takes part only if the work would allow for this many searches for its chunks, and passes over them."""
MOST_BIDDERS = 64
LATE_DISCOUNT = 0.01
"""Other things being equal, chunks take the later round, as all bookings do."""


def negotiate(planner: Planner, promise: Promise, limit: Limit) -> bool:
    """Book whatever the promise's plan lacks. Call it within a draft, and drop that if it fails."""
    if not _is_small(planner, promise):
        return False
    others = (other for other in planner.promises.values() if other is not promise and _is_small(planner, other))
    group = [promise, *islice((other for other in others if not other.given_up), MOST_BIDDERS)]
    sifted = {each: planner.sift(each, each.plan.bookings, each.plan.served) for each in group}
    group = [each for each in group if each is promise or not sifted[each].lacking]
    planner.set_plan(promise, promise.plan.rerouted(sifted[promise].bookings))
    window = planner.window(max(each.end_round for each in group), limit)
    parts = [_lots(planner, each, sifted[each], number) for number, each in enumerate(group)]
    lots = Lots(*(np.concatenate(column) for column in zip(*parts, strict=True)))
    if not settle(planner.backbone.graph, _market(window), _bidders(planner, group), lots, MOST_WORK):
        return False
    least_room_bytes = np.minimum(0, planner.disks.room())
    for number, (each, before) in enumerate(zip(group, parts, strict=True)):
        if not np.array_equal(via := lots.via[lots.bidder == number], before.via):
            running = sifted[each].bookings[sifted[each].bookings[:, ROUND] < window.first]
            bookings = in_order([running, _bookings(planner.backbone.graph, via, window.first)])
            planner.set_plan(each, each.plan.rerouted(planner.sift(each, bookings, each.plan.served).bookings))
    return bool((planner.disks.room() >= least_room_bytes).all())  # several may have chosen the same relay


def _is_small(planner: Planner, promise: Promise) -> bool:
    if planner.siblings(promise) or any(
        promise.arrival_round(site) < promise.end_round for site in promise.plan.served
    ):
        return False
    search = (promise.end_round - planner.first_round) * planner.timetable.links * (1 + len(promise.plan.served))
    chunk_sites = promise.dataset.chunks * len(planner.backbone.names)
    return 0 < search * FEWEST_SEARCHES <= MOST_WORK and chunk_sites * FEWEST_PASSES <= MOST_WORK


def _market(window: Window) -> Market:
    columns = slice(window.first - window.origin, window.end - window.origin)
    limit = window.limit[window.pattern, columns].T.copy()
    free = limit - window.booked[:, columns].T
    rent = np.linspace(1 + LATE_DISCOUNT, 1, len(limit))[:, None] * (limit < UNLIMITED)
    # A fault can leave a link overbooked. That is for the repair to settle: here chunks may only stay or leave.
    return Market(
        limit, np.where(free < 0, UNLIMITED, free).copy(), np.where(free < 0, np.inf, rent).copy(), window.rows
    )


def _bidders(planner: Planner, group: list[Promise]) -> Bidders:
    return Bidders(
        wanted=np.array([planner.backbone.mask(each.plan.served) for each in group]),
        rounds=np.array([each.end_round - planner.first_round for each in group]),
        chunk_bytes=np.array([each.dataset.chunk_bytes for each in group]),
        closed=np.array([np.isinf(planner.tolls(each, hopeful=False)) for each in group]),
    )


def _lots(planner: Planner, promise: Promise, sifted: Sifted, number: int) -> Lots:
    """A chunk that is on its way in a round that can no longer be booked counts as held."""
    graph, chunks, holdings = planner.backbone.graph, promise.dataset.chunks, planner.holdings[promise.dataset.id]
    holders = as_flags((holdings.get(site, 0) for site in range(len(planner.backbone.names))), chunks).T.copy()
    via = np.full(holders.shape, NO_CELL)
    for link, round_, first, end in sifted.bookings.tolist():
        if round_ < planner.first_round:
            holders[first:end, graph.head[link]] = True
        else:
            via[first:end, graph.head[link]] = (round_ - planner.first_round) * len(graph.head) + link
    return Lots(np.full(chunks, number), holders, via, ~as_flags([sifted.lacking], chunks)[0])


def _bookings(graph: Graph, via: Ints, first_round: int) -> Ints:
    """Neighbouring chunks that reach a site through the same cell make one booking."""
    by_site = np.pad(via.T, ((0, 0), (1, 1)), constant_values=NO_CELL)
    sites, edges = np.nonzero(by_site[:, 1:] != by_site[:, :-1])
    cells = by_site[sites, edges + 1]
    begins = np.flatnonzero(cells != NO_CELL)
    rounds, links = np.divmod(cells[begins], len(graph.head))
    return np.stack([links, first_round + rounds, edges[begins], edges[begins + 1]], axis=1)
