"""The whole time-expanded network as one linear programme, for HiGHS.

Each destination receives a flow of the dataset, with storage at every site, and a link carries for a copy the largest
of that copy's flows. Chunks may be split, and even coded together. So whatever any planner can fit, this can, and a
count of refusals that it could fit can only be too high.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from bench.lp import Programme
from duecast.planner.graph.steiner import Graph
from duecast.planner.kernel import Floats, Ints

MAX_SHARE = 2.0


class Copy(NamedTuple):
    source: int
    destinations: Sequence[int]
    size: float
    rounds: int
    """It may use this many rounds, from the first."""


def share_that_fits(graph: Graph, room: Floats, promised: Sequence[Copy], newcomer: Copy) -> float:
    """How many times the newcomer's size fits beside the promised copies, up to MAX_SHARE. One hop in a round.

    `room` is by link and round, in the unit of the sizes.
    """
    programme = Programme()
    limits = programme.rows(room.size, most=room.ravel()).reshape(room.shape)
    for copy in promised:
        add_copy(programme, graph, limits, copy, programme.rows(len(copy.destinations), least=copy.size))
    share, arrivals = programme.columns(1, -1.0, MAX_SHARE), programme.rows(len(newcomer.destinations), least=0)
    programme.put(arrivals, share, -newcomer.size)
    add_copy(programme, graph, limits, newcomer, arrivals)
    solution = programme.solve()
    assert solution, "the promised copies have a plan"
    return float(solution.values[share[0]])


def add_copy(
    programme: Programme,
    graph: Graph,
    limits: Ints,
    copy: Copy,
    arrivals: Ints,
    *,
    hop_rounds: int = 1,
    cost: float = 0,
) -> None:
    """Count the copy's traffic in the rows `limits`, and what reaches each destination in the rows `arrivals`."""
    sites, rounds = len(graph.in_start) - 1, copy.rounds
    carried = programme.columns(len(graph.head) * rounds, cost).reshape(-1, rounds)
    programme.put(limits[:, :rounds], carried)
    for destination, arrival in zip(copy.destinations, arrivals, strict=True):
        links = np.flatnonzero((graph.head != copy.source) & (graph.tail != destination))
        flow = programme.columns(len(links) * rounds).reshape(-1, rounds)
        within = programme.rows(flow.size, most=0).reshape(flow.shape)
        programme.put(within, flow)
        programme.put(within, carried[links], -1)
        programme.put(arrival, flow[graph.head[links] == destination])
        # What a site sends in a round, and what it keeps, it had kept or received before.
        passing = ~np.isin(np.arange(sites), [copy.source, destination])
        balance = np.zeros((sites, rounds), np.int64)
        balance[passing] = programme.rows(int(passing.sum()) * rounds, most=0).reshape(-1, rounds)
        kept = programme.columns(int(passing.sum()) * (rounds - 1)).reshape(int(passing.sum()), rounds - 1)
        programme.put(balance[passing, :-1], kept)
        programme.put(balance[passing, 1:], kept, -1)
        sends, receives = passing[graph.tail[links]], passing[graph.head[links]]
        programme.put(balance[graph.tail[links[sends]]], flow[sends])
        programme.put(balance[graph.head[links[receives]], hop_rounds:], flow[receives, : rounds - hop_rounds], -1)
