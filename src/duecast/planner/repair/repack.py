"""Moving stripes to cheaper trees. A tree was chosen at the prices of its day, and links have filled since."""

import heapq
from collections.abc import Iterator

import numpy as np

from duecast.planner.booking import book
from duecast.planner.budget import Budget
from duecast.planner.kernel import Floats, Ints
from duecast.planner.repair.replan import still_promised
from duecast.planner.routing.prices import Prices
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import END, FIRST, LINK, ROUND, Plan, Promise, chunks_of
from duecast.planner.timetable.table import free_bytes

MOVES = 20
"""Promises that are looked at again in each slot, if every link is full. With room to spare, moving gains nothing."""
FOR_URGENT_REQUESTS = False
"""Whether to repack for room in the next hours, rather than for cheaper trees."""
CANDIDATES = 1000
WORTH_MOVING = 0.99
"""A move must bring the cost below this share of what it was."""
LEAST_SLOTS_LEFT = 3
CUSHION_CHUNKS = 20
"""Keeps the cost of a full link finite."""


def improve(planner: Planner) -> Iterator[None]:
    """The plans that stand to gain most get their turn most often. Yields after each."""
    if FOR_URGENT_REQUESTS:
        yield from clear_the_near_future(planner)
        return
    prices = planner.prices()
    moves, now = int(MOVES * prices.congestion**2), planner.now_round
    if not moves:
        return
    soonest, graph = now + LEAST_SLOTS_LEFT * planner.settings.rounds, planner.backbone.graph
    settled = (each for each in planner.promises.values() if each.end_round > soonest and not each.given_up)
    candidates = heapq.nlargest(CANDIDATES, settled, lambda each: each.dataset.size_bytes * (now - each.reviewed_round))
    scarcity = prices.scarcity
    cheapest_way_in = np.full(len(planner.backbone.names), np.inf)
    np.minimum.at(cheapest_way_in, graph.head, scarcity)

    def urge(promise: Promise) -> float:
        """What it pays beyond the least that its destinations could cost, times how long it has waited."""
        least = (cheapest_way_in * planner.backbone.mask(promise.plan.served))[graph.head]
        paid = _cost(planner, promise, promise.plan, scarcity, prices)
        regret = paid - _spend(promise.plan.bookings, least, 0, 0.0)
        return regret * promise.dataset.chunk_bytes * (now - promise.reviewed_round)

    for promise in still_promised(planner, heapq.nlargest(moves, candidates, urge)):
        promise.reviewed_round = now
        _move(planner, promise, prices)
        yield


def clear_the_near_future(planner: Planner) -> Iterator[None]:
    """Moves patient plans out of the hours that urgent requests need. Those with most there go first."""
    soon = planner.first_round + int(planner.settings.policy.urgent_s / planner.settings.round_s)
    scarcity = planner.prices().scarcity

    def in_the_way(promise: Promise) -> float:
        near = promise.plan.until(soon)
        return float((near[:, END] - near[:, FIRST]) @ scarcity[near[:, LINK]]) * promise.dataset.chunk_bytes

    patient = [each for each in planner.promises.values() if each.end_round > soon > each.plan.first_round]
    waited = (each for each in patient if not each.given_up)
    chosen = heapq.nlargest(MOVES, waited, lambda each: in_the_way(each) * (planner.now_round - each.reviewed_round))
    for promise in chosen:
        promise.reviewed_round, before = planner.now_round, in_the_way(promise)
        with planner.draft() as draft:
            under_way = chunks_of(promise.plan.until(planner.first_round))
            chunks = planner.unbook(promise, chunks_of(promise.plan.until(soon)) & ~under_way)
            if book(planner, promise, chunks, planner.router(promise, Budget(0))) and in_the_way(promise) < before:
                planner.keep(draft)
        yield


def _move(planner: Planner, promise: Promise, prices: Prices) -> None:
    """Route again all the chunks that are not on their way, and keep that if it is cheaper."""
    before = promise.plan
    with planner.draft() as draft:
        chunks = planner.unbook(promise, promise.dataset.whole & ~chunks_of(before.until(planner.first_round)))
        free = free_bytes(planner.window(promise.end_round), np.arange(planner.timetable.links), 1)
        cushioned = free + CUSHION_CHUNKS * promise.dataset.chunk_bytes
        costs = prices.scarcity / cushioned**prices.steepness
        worth_paying = WORTH_MOVING * _cost(planner, promise, before, costs, prices)
        booked = book(planner, promise, chunks, planner.router(promise, Budget(0)))
        if booked and _cost(planner, promise, promise.plan, costs, prices) < worth_paying:
            planner.keep(draft)


def _cost(planner: Planner, promise: Promise, plan: Plan, costs: Floats, prices: Prices) -> float:
    for_each_round_early = prices.for_earliness / (promise.end_round - planner.first_round)
    return _spend(plan.bookings, costs, promise.end_round, for_each_round_early)


def _spend(bookings: Ints, prices: Floats, end_round: int, for_each_round_early: float) -> float:
    early = 1 + for_each_round_early * (end_round - 1 - bookings[:, ROUND])
    return float(((bookings[:, END] - bookings[:, FIRST]) * early) @ prices[bookings[:, LINK]])
