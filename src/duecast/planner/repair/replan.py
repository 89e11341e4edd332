"""Bringing the timetable back in line with what has really happened.

`release` takes in what sites hold. `repair` then mends every damaged promise, by the mildest means that works:

1. other links or rounds, within what may be booked;
2. the reserve as well;
3. moving other promises, which keep their own promised finish;
4. counting on a site that is down to come back.

Only then are destinations given up, and only ones whose own bookings were hit. The rule: the promise that takes most of
the missing capacity for each destination that depends on it goes first, so that as few as possible are lost. Those are
tried again in every replan, smallest promise first.

Both functions yield after each promise. At every yield each plan has passed the checker for the destinations it serves.
"""

from collections.abc import Iterable, Iterator
from functools import reduce
from operator import or_
from typing import NamedTuple

import numpy as np

from duecast.planner.admission.decide import fewer
from duecast.planner.admission.reroute import book_making_room
from duecast.planner.budget import Ration
from duecast.planner.kernel import Bools, Ints
from duecast.planner.routing.router import THOROUGH
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import END, FIRST, LINK, ROUND, SITE, TASK, Plan, Promise, Task, chunks_of
from duecast.planner.timetable.table import Limit, overbooked, overbooked_rows

GRACE_ROUNDS = 1
"""A booking whose chunks are not reported yet stands for this long after its round: they may be on their way."""
MOST_SALVAGE_TRIES = 8


class Means(NamedTuple):
    limit: Limit = Limit.BOOKABLE
    making_room: bool = False
    hopeful: bool = False


MILDEST, ROOMY, UTMOST = Means(), Means(Limit.CAPACITY, making_room=True), Means(Limit.CAPACITY, hopeful=True)
MEANS = (MILDEST, Means(Limit.CAPACITY), ROOMY, UTMOST)


def release(planner: Planner, datasets: set[str]) -> Iterator[None]:
    """Free the bookings that are done, for the datasets whose holdings changed, and drop those that are overdue."""
    graced = planner.now_round - GRACE_ROUNDS
    stale = [
        each for each in planner.promises.values() if each.dataset.id in datasets or each.plan.first_round < graced
    ]
    for promise in still_promised(planner, stale):
        bookings, wanted = promise.plan.bookings, promise.plan.served & promise.destinations
        sifted = planner.sift(promise, bookings[bookings[:, ROUND] >= graced], wanted)
        work = _work_left(planner, promise, sifted.bookings)
        changed = work is not promise.plan.work or not np.array_equal(sifted.bookings, bookings)
        if changed or wanted - sifted.short != promise.plan.served:
            with planner.draft() as draft:
                planner.set_plan(promise, Plan(sifted.bookings, wanted - sifted.short, work))
                planner.keep(draft, Limit.CAPACITY)
        yield


def _work_left(planner: Planner, promise: Promise, bookings: Ints) -> Ints:
    """A landing stands until its destination is complete, and a sender's time for as long as it has a booking."""
    work, backbone = promise.plan.work, planner.backbone
    if not len(work):
        return work
    needed = backbone.mask(promise.destinations)
    needed[backbone.graph.tail[bookings[:, LINK]]] = True
    done = ~np.where(
        work[:, TASK] == Task.LAND, backbone.mask(promise.destinations)[work[:, SITE]], needed[work[:, SITE]]
    )
    return work[~done] if done.any() else work


def repair(planner: Planner, *, after_fault: bool) -> Iterator[None]:
    """With no new fault, it mostly tries again what failed before, and spends less on that."""
    first_tries, last_tries = Ration(3 if after_fault else 1), Ration(2)
    damaged = sorted(find_damaged(planner), key=lambda promise: promise.dataset.size_bytes)
    curable = [promise for promise in damaged if not is_hopeless(planner, promise)]
    for means in MEANS:
        for promise in still_promised(planner, curable):
            if is_damaged(planner, promise, means):
                try_to_mend(planner, promise, promise.destinations, means, first_tries)
                yield
    crowding = {promise: _crowding(planner, promise) for promise in still_promised(planner, damaged)}
    for promise in still_promised(planner, sorted(crowding, key=lambda promise: -crowding[promise])):
        if crowding[promise] and _hit(planner, promise, UTMOST).any():
            yield from _salvage(planner, promise)
    # What was given up has freed more than was missing, so some may fit after all, before any newcomer does.
    for promise in still_promised(planner, curable):
        if promise.given_up and any(crowding.values()):
            try_to_mend(planner, promise, promise.destinations, ROOMY, last_tries)
            yield
        if promise.id in planner.promises and is_damaged(planner, promise, UTMOST):
            yield from _salvage(planner, promise)


def find_damaged(planner: Planner) -> list[Promise]:
    """The promises that lack a destination, or have bookings on links that are too full or on sites that are down."""
    timetable, graph = planner.timetable, planner.backbone.graph
    window = timetable.window(planner.now_round, timetable.end_round, Limit.STRETCHED)
    too_full = overbooked_rows(window)[timetable.rows].any(axis=1)
    down = planner.backbone.mask(planner.down)
    suspect = set(np.flatnonzero(too_full | down[graph.tail] | down[graph.head]).tolist())
    damaged = dict.fromkeys(promise for promise in planner.promises.values() if promise.given_up)
    damaged |= dict.fromkeys(each for each in crossing(planner, suspect) if strained(planner, each).any())
    return list(damaged)


def strained(planner: Planner, promise: Promise) -> Bools:
    """Which of its bookings lie on links that are too full without their reserve, or leave a site that is down."""
    return _hit(planner, promise, MILDEST)


def crossing(planner: Planner, links: set[int]) -> list[Promise]:
    """The promises with bookings on any of these links."""
    return [promise for promise in planner.promises.values() if links and not links.isdisjoint(promise.plan.routes)]


def is_overbooked(planner: Planner, promise: Promise, links: list[int], limit: Limit = Limit.BOOKABLE) -> bool:
    return bool(overbooked_cells(planner, promise, links, limit))


def overbooked_cells(planner: Planner, promise: Promise, links: list[int], limit: Limit) -> set[tuple[int, int]]:
    """The (link, round) of its bookings on these links that lie beyond the limit."""
    hit = promise.plan.bookings[_hit(planner, promise, Means(limit, hopeful=True))]
    return {(link, round_) for link, round_ in hit[:, [LINK, ROUND]].tolist() if link in links}


def is_damaged(planner: Planner, promise: Promise, means: Means) -> bool:
    return bool(promise.given_up or _hit(planner, promise, means).any())


def try_to_mend(planner: Planner, promise: Promise, wanted: frozenset[int], means: Means, ration: Ration) -> bool:
    """The ration is for making room."""
    if means.making_room and not ration.lasts:
        return False
    mended = _mend(planner, promise, wanted, means) is None
    if means.making_room:
        ration.spend(failed=not mended)
    return mended


def _mend(planner: Planner, promise: Promise, wanted: frozenset[int], means: Means) -> frozenset[int] | None:
    """Replace what is broken, to serve `wanted`. If it cannot, it changes nothing and returns who was in the way."""
    with planner.draft() as draft:
        if busy := planner.serve(promise, wanted, later=means.limit == Limit.CAPACITY):
            return busy
        broken = chunks_of(
            promise.plan.bookings[_hit(planner, promise, means) | planner.too_late(promise, promise.plan.bookings)]
        )
        # Its own other chunks are the first to make room.
        chunks = planner.unbook(promise, promise.dataset.whole if means.making_room else broken)
        router = planner.router(promise, THOROUGH, means.limit, hopeful=means.hopeful)
        if means.making_room:
            booked = book_making_room(planner, promise, chunks, means.limit)
        else:
            booked = planner.book(promise, chunks, router)
        return None if booked and planner.keep(draft, means.limit) else router.stranded


def still_promised(planner: Planner, promises: Iterable[Promise]) -> Iterator[Promise]:
    """Between two steps a promise may be cancelled, or completed."""
    return (promise for promise in promises if promise.id in planner.promises)


def _salvage(planner: Planner, promise: Promise) -> Iterator[None]:
    """Keep the destinations that the fault did not touch, and as many of the others as will fit."""
    doubtful = frozenset() if is_hopeless(planner, promise) else promise.destinations
    for tries_left in range(MOST_SALVAGE_TRIES, -1, -1):
        if promise.id not in planner.promises:
            return
        unhurt = promise.plan.bookings[~_hit(planner, promise, UTMOST)]
        safe = promise.plan.served - planner.sift(promise, unhurt, promise.plan.served).short
        if not (doubtful := (doubtful & promise.destinations) - safe) or not tries_left:
            break
        stranded = _mend(planner, promise, safe | doubtful, UTMOST)
        yield
        if stranded is None:
            return
        doubtful = fewer(doubtful, stranded & doubtful)
    with planner.draft() as draft:
        planner.set_plan(promise, promise.plan.rerouted(planner.sift(promise, unhurt, safe).bookings, safe))
        planner.keep(draft, Limit.CAPACITY)


def is_hopeless(planner: Planner, promise: Promise) -> bool:
    """Its time is over, or some chunk is lost everywhere. Such promises pile up, so they must cost no search."""
    held = reduce(or_, planner.holdings[promise.dataset.id].values(), 0)
    return promise.end_round <= planner.first_round or held != promise.dataset.whole


def _hit(planner: Planner, promise: Promise, means: Means) -> Bools:
    """The bookings that cannot stand, by the standard of these means."""
    timetable, graph, bookings = planner.timetable, planner.backbone.graph, promise.plan.bookings
    hit = overbooked(timetable.window(planner.now_round, timetable.end_round, means.limit.tolerated), bookings)
    dead = timetable.capacity[bookings[:, LINK], planner.now_round - timetable.origin] == 0
    hit |= dead & (bookings[:, ROUND] < planner.now_round)
    if planner.down and not means.hopeful:
        hit |= planner.backbone.mask(planner.down)[graph.tail[bookings[:, LINK]]]
    return hit


def _crowding(planner: Planner, promise: Promise) -> float:
    """The bytes on overfull links that giving up would free, for each destination lost."""
    hit, bookings = _hit(planner, promise, UTMOST), promise.plan.bookings
    if not hit.any():
        return 0.0
    lost = planner.sift(promise, bookings[~hit], promise.plan.served).short
    return float((bookings[hit, END] - bookings[hit, FIRST]).sum()) * promise.dataset.chunk_bytes / max(1, len(lost))
