"""Wong's dual ascent: a floor on the cost of any tree, and a tree that is usually close to it. It ignores depth.

Every tree crosses every cut that separates a target from the holders. So pay the same amount towards each link of
such a cut until one is paid in full, widen the cut past that link, and go on until the holders are reached. The
payments add up to the floor, and the links that were paid in full contain the tree. Narrow cuts go first, since
they use up the fewest links for each unit of floor. A series of such steps is one backward Dijkstra search.
"""

from typing import NamedTuple

import numpy as np

from duecast.planner.graph.steiner.graph import Graph, pop, push
from duecast.planner.kernel import Bools, Floats, Ints, kernel, leaf_kernel

UNPAID = np.inf
GROWTH = 2
"""A target keeps its turn until its cut has grown by this factor, so each target has few turns."""


class _Ascent(NamedTuple):
    owed: Floats
    turn: Floats
    goal: Bools
    """Holders, and targets whose cuts are still growing: a cut that reaches one can leave the rest to it."""
    distance: Floats
    via: Ints
    inside: Ints
    keys: Floats
    items: Ints


@kernel
def dual_ascent(graph: Graph, weight: Floats, holders: Bools, targets: Ints) -> tuple[float, Floats]:
    """The floor, and for each link its turn in being paid in full, or UNPAID. All targets must be reachable."""
    sites, links = len(holders), len(weight)
    ascent = _Ascent(
        weight.copy(),
        np.full(links, UNPAID),
        holders.copy(),
        np.full(sites, np.inf),
        np.empty(sites, np.int64),
        np.empty(sites, np.int64),
        np.empty(links + 1),
        np.empty(links + 1, np.int64),
    )
    widths, waiting, count = np.empty(len(targets)), np.empty(len(targets), np.int64), 0
    for target in targets:
        ascent.goal[target] = True
        count = push(widths, waiting, count, float(graph.in_start[target + 1] - graph.in_start[target]), target)
    floor, turns = 0.0, 0
    while count:
        target, limit = waiting[0], widths[0] * GROWTH
        count = pop(widths, waiting, count)
        ascent.goal[target] = False
        last, inside, width = _widen(graph, ascent, target, limit)
        floor += ascent.distance[last]
        turns = _pay(graph, ascent, last, inside, turns)
        if not ascent.goal[last]:
            ascent.goal[target] = True
            count = push(widths, waiting, count, width, target)
    return floor, ascent.turn


@leaf_kernel
def _widen(graph: Graph, ascent: _Ascent, target: int, limit: float) -> tuple[int, int, float]:
    """Search back from `target` by what is owed, until a goal or until the sites passed have `limit` links in.

    Returns the site at which it stopped, how many sites it passed (they are in `inside`), and their links in.
    """
    owed, _, goal, distance, via, inside, keys, items = ascent
    distance[target], keys[0], items[0] = 0.0, 0.0, target
    size, passed, width, site = 1, 0, 0.0, target
    while size:
        key, site = keys[0], items[0]
        size = pop(keys, items, size)
        if key > distance[site]:
            continue
        if goal[site] or (width >= limit and key > 0):
            break
        inside[passed] = site
        passed += 1
        width += graph.in_start[site + 1] - graph.in_start[site]
        for index in range(graph.in_start[site], graph.in_start[site + 1]):
            link = graph.in_links[index]
            tail, offer = graph.tail[link], key + owed[link]
            if offer < distance[tail]:
                distance[tail], via[tail] = offer, link
                size = push(keys, items, size, offer, tail)
    inside[passed] = site
    return site, passed, width


@leaf_kernel
def _pay(graph: Graph, ascent: _Ascent, last: int, passed: int, turns: int) -> int:
    """Make the payments that the search stands for, and clear its distances. Returns the next turn."""
    owed, turn, _, distance, via, inside, _, _ = ascent
    for site in inside[1 : passed + 1]:
        if turn[via[site]] == UNPAID:
            turn[via[site]], owed[via[site]] = turns, 0.0
            turns += 1
    for site in inside[:passed]:
        for index in range(graph.in_start[site], graph.in_start[site + 1]):
            link = graph.in_links[index]
            paid = min(distance[last], distance[graph.tail[link]]) - distance[site]
            owed[link] = max(0.0, owed[link] - max(0.0, paid))
    for site in inside[:passed]:
        distance[site] = np.inf
        for index in range(graph.in_start[site], graph.in_start[site + 1]):
            distance[graph.tail[graph.in_links[index]]] = np.inf
    return turns


@kernel
def earliest_paid(graph: Graph, turn: Floats, holders: Bools) -> Ints:
    """For each site, its link in the forest that grows from the holders by the earliest paid link, or -1.

    A cut's inner links were paid before any link that crosses it, so this seldom crosses a cut twice.
    """
    parent = np.full(len(holders), -1)
    keys, items, size = np.empty(len(turn)), np.empty(len(turn), np.int64), 0
    for link in range(len(turn)):
        if turn[link] < UNPAID and holders[graph.tail[link]]:
            size = push(keys, items, size, turn[link], link)
    while size:
        link, site = items[0], graph.head[items[0]]
        size = pop(keys, items, size)
        if parent[site] < 0 and not holders[site]:
            parent[site] = link
            for index in range(graph.out_start[site], graph.out_start[site + 1]):
                onward = graph.out_links[index]
                if turn[onward] < UNPAID:
                    size = push(keys, items, size, turn[onward], onward)
    return parent
