"""Chunks bid for links and rounds until nothing is overbooked. It is PathFinder, from the routing of FPGAs.

Overbooking is allowed along the way, but dear. In each pass, every chunk that uses an overbooked link or disk looks for
a cheaper tree. Where that is not enough, the rent of that link in that round rises, until the chunks that have another
way take it, even one that pushes others out in turn.
"""

from typing import NamedTuple

import numpy as np

from duecast.planner.admission.timed_trees import NO_CELL, timed_tree
from duecast.planner.graph.steiner import Graph
from duecast.planner.kernel import Bools, Floats, Ints, kernel, leaf_kernel

FULL, STEEPNESS = 1.5, 8.0
"""A full cell costs FULL times its rent, and STEEPNESS times more for each whole capacity that it is overbooked."""
RISE, FALL = 1.2, 0.95
"""What a pass does to the rent of an overbooked cell, and of one with room."""
MOST_RENT = 1e12
STALE = 1.05
"""The next chunk takes the same tree, unless that has become this much dearer. It saves most searches."""
_STRIDE = 7919
"""Each pass starts this much further on, so that the same chunks are not always the first to give way."""


class Market(NamedTuple):
    """By round, and by row of the timetable."""

    limit_bytes: Ints
    free_bytes: Ints
    """Negative where overbooked."""
    rent: Floats
    """Infinite where nothing may be added, and zero in the row that has no limit."""
    rows: Ints


class Bidders(NamedTuple):
    """By promise."""

    wanted: Bools
    rounds: Ints
    chunk_bytes: Ints
    closed: Bools
    """The links that it may not take up."""


class Lots(NamedTuple):
    """By chunk, of all the promises."""

    bidder: Ints
    holders: Bools
    via: Ints
    """For each site, the cell that brings the chunk there."""
    placed: Bools


@kernel
def settle(graph: Graph, market: Market, bidders: Bidders, lots: Lots, most_work: int) -> bool:
    """Place all the lots, and move them until they fit. Work is counted in looks at a cell or a site."""
    work = passes = 0
    while work < most_work:
        work += lots.via.size + market.rent.size + _bid(graph, market, bidders, lots, passes, most_work - work)
        if not lots.placed.all():
            return False
        if not _raise_rents(market, bidders.chunk_bytes.min()):
            return True
        passes += 1
    return False


@kernel
def _bid(graph: Graph, market: Market, bidders: Bidders, lots: Lots, passes: int, most_work: int) -> int:
    """One pass. Returns the work that it took."""
    work, searched, tree, tree_price = 0, -1, lots.via[0].copy(), 0.0
    for index in range(len(lots.via)):
        lot = (index + passes * _STRIDE) % len(lots.via)
        if work > most_work or (lots.placed[lot] and not _is_overbooked(market, lots.via, lot)):
            continue
        bidder = lots.bidder[lot]
        size_bytes, own = bidders.chunk_bytes[bidder], lots.via[lot]
        _add_room(market, own, size_bytes)
        alike = (
            searched >= 0 and lots.bidder[searched] == bidder and (lots.holders[searched] == lots.holders[lot]).all()
        )
        if not alike or _price_of(market, tree, size_bytes) > tree_price * STALE:
            price = _prices(market, bidders.closed[bidder], bidders.rounds[bidder], size_bytes)
            tree, found = timed_tree(graph, price, lots.holders[lot], bidders.wanted[bidder], passes % 2 == 1)
            searched, tree_price = lot, _price_of(market, tree, size_bytes) if found else np.inf
            work += price.size * (1 + bidders.wanted[bidder].sum())
        is_cheaper = _price_of(market, tree, size_bytes) < _price_of(market, own, size_bytes)
        if tree_price < np.inf and (is_cheaper or not lots.placed[lot]):
            lots.placed[lot] = True
            for site in range(len(tree)):
                own[site] = tree[site]
        _add_room(market, own, -size_bytes)
        work += 8 * len(tree)
    return work


@leaf_kernel
def _price(rent: float, free_bytes: int, limit_bytes: int, size_bytes: int) -> float:
    if size_bytes <= free_bytes:
        return rent
    return rent * (FULL + STEEPNESS * (size_bytes - free_bytes) / limit_bytes) if size_bytes <= limit_bytes else np.inf


@kernel
def _prices(market: Market, closed: Bools, rounds: int, size_bytes: int) -> Floats:
    limit, free, rent, rows = market
    price, by_row = np.empty((rounds, len(rows))), np.empty(rent.shape[1])
    for step in range(rounds):
        for row in range(len(by_row)):
            by_row[row] = _price(rent[step, row], free[step, row], limit[step, row], size_bytes)
        for link in range(len(rows)):
            price[step, link] = np.inf if closed[link] else by_row[link] + by_row[rows[link, 1]] + by_row[rows[link, 2]]
    return price


@leaf_kernel
def _price_of(market: Market, cells: Ints, size_bytes: int) -> float:
    limit, free, rent, rows = market
    price = 0.0
    for cell in cells:
        if cell != NO_CELL:
            step = cell // len(rows)
            for row in rows[cell % len(rows)]:
                price += _price(rent[step, row], free[step, row], limit[step, row], size_bytes)
    return price


@leaf_kernel
def _add_room(market: Market, cells: Ints, size_bytes: int) -> None:
    for cell in cells:
        if cell != NO_CELL:
            for row in market.rows[cell % len(market.rows)]:
                market.free_bytes[cell // len(market.rows), row] += size_bytes


@leaf_kernel
def _is_overbooked(market: Market, via: Ints, lot: int) -> bool:
    for cell in via[lot]:
        if cell != NO_CELL:
            for row in market.rows[cell % len(market.rows)]:
                if market.free_bytes[cell // len(market.rows), row] < 0:
                    return True
    return False


@leaf_kernel
def _raise_rents(market: Market, room_bytes: int) -> bool:
    """Returns whether anything is overbooked."""
    rent, overbooked = market.rent, False
    for step in range(rent.shape[0]):
        for row in range(rent.shape[1]):
            if market.free_bytes[step, row] < 0:
                rent[step, row], overbooked = min(MOST_RENT, rent[step, row] * RISE), True
            elif market.free_bytes[step, row] >= room_bytes and rent[step, row] * FALL >= 1:
                rent[step, row] *= FALL
    return overbooked
