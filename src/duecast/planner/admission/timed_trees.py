"""A cheap tree for one chunk in the time-expanded network: which link brings it to each site, and in which round.

Unlike a stripe's tree, it sees the price of every round, so it can thread a chunk through the last gaps. It pays for
that with a sweep over all links and rounds for each destination. A cell is `round * links + link`.
"""

import numpy as np

from duecast.planner.graph.steiner import Graph
from duecast.planner.kernel import Bools, Floats, Ints, kernel, leaf_kernel

NO_CELL = -1


@kernel
def timed_tree(graph: Graph, price: Floats, holders: Bools, wanted: Bools, farthest_first: bool) -> tuple[Ints, bool]:
    """For each site, the cell that brings it the chunk or NO_CELL; and whether all the wanted sites get it.

    `price` is by round and link, and positive. Destinations join one at a time, each by its cheapest path.
    """
    links, via = price.shape[1], np.full(len(holders), NO_CELL)
    cost, came = np.empty((len(price) + 1, len(holders))), np.empty((len(price), len(holders)), np.int64)
    waiting = wanted & ~holders
    while waiting.any():
        _sweep(graph, price, holders, via, cost, came)
        site = -1
        for other in range(len(waiting)):
            if waiting[other] and (site < 0 or (cost[-1, other] < cost[-1, site]) != farthest_first):
                site = other
        if cost[-1, site] == np.inf:
            return via, False
        # A path may bring the chunk to a site of the tree sooner than before. Its children only gain by that.
        step = len(price)
        while cost[step, site] > 0:
            step -= 1
            if came[step, site] >= 0:
                via[site], waiting[site] = step * links + came[step, site], False
                site = graph.tail[came[step, site]]
    _prune(graph, via, wanted)
    return via, True


@leaf_kernel
def _sweep(graph: Graph, price: Floats, holders: Bools, via: Ints, cost: Floats, came: Ints) -> None:
    """The least cost of having the chunk at each site by the start of each round, and the last link; -1 waits."""
    links, tail, head = price.shape[1], graph.tail, graph.head
    for site in range(len(holders)):
        cost[0, site] = 0.0 if holders[site] else np.inf
    for step in range(len(price)):
        for site in range(len(holders)):
            cost[step + 1, site], came[step, site] = (
                0.0 if 0 <= via[site] < (step + 1) * links else cost[step, site],
                -1,
            )
        for link in range(links):
            offer = cost[step, tail[link]] + price[step, link]
            if offer < cost[step + 1, head[link]]:
                cost[step + 1, head[link]], came[step, head[link]] = offer, link


@kernel
def _prune(graph: Graph, via: Ints, wanted: Bools) -> None:
    needed = np.zeros(len(via), np.bool_)
    for site in range(len(via)):
        if wanted[site]:
            while via[site] != NO_CELL and not needed[site]:
                needed[site] = True
                site = graph.tail[via[site] % len(graph.tail)]
    for site in range(len(via)):
        if not needed[site]:
            via[site] = NO_CELL
