"""Bringing the timetable back in line with what has really happened.

`release` takes in what sites hold. `repair` then rebooks every broken promise, taking the first of these that works:

1. other links or rounds, within what may be booked;
2. the reserve as well;
3. rerouting other promises, which keep their own promised finish;
4. counting on a site that is down to come back, but not for a destination that has done without it so far.

Only then are destinations given up, and only ones whose own bookings were hit. The rule: the promise that takes most of
the missing capacity for each destination that depends on it goes first, so that as few as possible are lost. Those are
tried again in every replan, smallest promise first.

A promise that only shares a link whose reserve is in use is not broken. `leave_reserve` moves those, with less effort.

These functions yield after each promise. At every yield each plan has passed the checker for those it serves.
"""

from collections.abc import Iterable, Iterator
from functools import reduce
from operator import or_

import numpy as np

from duecast.planner.admission.decide import fewer
from duecast.planner.admission.reroute import book_rerouting
from duecast.planner.booking import book, serve, too_late
from duecast.planner.budget import Budget
from duecast.planner.kernel import Bools, Ints
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import END, FIRST, LINK, ROUND, SITE, TASK, Plan, Promise, Task, chunks_of
from duecast.planner.timetable.table import Limit, overbooked, overbooked_rows

GRACE_ROUNDS = 1
"""A booking whose chunks are not reported yet stands for this long after its round: they may be on their way."""
MAX_SALVAGE_TRIES = 8
SEARCH_WORK = 700_000
"""The budget for one promise. All the rerouting of one repair gets as much, or three times that after a failure."""
RESERVE_WORK = 2 * SEARCH_WORK
"""For all that `leave_reserve` does in one replan."""


def release(planner: Planner, datasets: set[str]) -> Iterator[None]:
    """Free the bookings that are done, for the datasets whose holdings changed, and drop those that are overdue."""
    graced = planner.now_round - GRACE_ROUNDS
    stale = [
        each for each in planner.promises.values() if each.dataset.id in datasets or each.plan.first_round < graced
    ]
    for promise in still_promised(planner, stale):
        bookings, wanted = promise.plan.bookings, promise.plan.served & promise.destinations
        reconciled = planner.reconcile(promise, bookings[bookings[:, ROUND] >= graced], wanted)
        work = _work_left(planner, promise, reconciled.bookings)
        changed = work is not promise.plan.work or not np.array_equal(reconciled.bookings, bookings)
        if changed or wanted - reconciled.short != promise.plan.served:
            with planner.draft() as draft:
                planner.set_plan(promise, Plan(reconciled.bookings, wanted - reconciled.short, work))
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


def repair(planner: Planner, budget: Budget, *, after_fault: bool) -> Iterator[None]:
    """Repair all broken promises. With no new fault it mostly retries what failed before, so it reroutes less."""
    rerouting = budget.part(SEARCH_WORK * (3 if after_fault else 1))
    damaged = sorted(find_damaged(planner, Limit.CAPACITY), key=lambda promise: promise.dataset.size_bytes)
    curable = [promise for promise in damaged if not is_hopeless(planner, promise)]
    for limit, reroute, via_down_sites in (
        (Limit.BOOKABLE, False, False),
        (Limit.CAPACITY, False, False),
        (Limit.CAPACITY, True, False),
        (Limit.CAPACITY, False, True),
    ):
        for promise in still_promised(planner, curable):
            if promise.given_up or strained(planner, promise, limit, via_down_sites=via_down_sites).any():
                wanted, allowed = promise.destinations, rerouting if reroute else budget
                repair_promise(planner, promise, wanted, limit, allowed, reroute=reroute, via_down_sites=via_down_sites)
                yield
    crowding = {promise: _crowding(planner, promise) for promise in still_promised(planner, damaged)}
    for promise in still_promised(planner, sorted(crowding, key=lambda promise: -crowding[promise])):
        if crowding[promise] and _impossible(planner, promise).any():
            yield from _salvage(planner, promise, budget)
    # What was given up has freed more than was missing, so some may fit after all, before any newcomer does.
    rerouting = budget.part(2 * SEARCH_WORK)
    for promise in still_promised(planner, curable):
        if promise.given_up and any(crowding.values()):
            repair_promise(planner, promise, promise.destinations, Limit.CAPACITY, rerouting, reroute=True)
            yield
        if promise.id in planner.promises and (promise.given_up or _impossible(planner, promise).any()):
            yield from _salvage(planner, promise, budget)


def leave_reserve(planner: Planner, ids: list[str], budget: Budget) -> Iterator[None]:
    """Move these promises back within what may be booked. Each slot starts elsewhere, as the budget may not last."""
    budget, first = budget.part(RESERVE_WORK), planner.now_round % max(1, len(ids))
    for id_ in ids[first:] + ids[:first]:
        promise = planner.promises.get(id_)
        if promise and not budget.exhausted and strained(planner, promise).any() and not is_hopeless(planner, promise):
            repair_promise(planner, promise, promise.destinations, Limit.BOOKABLE, budget)
            yield


def find_damaged(planner: Planner, limit: Limit = Limit.BOOKABLE) -> list[Promise]:
    """The promises that lack a destination, or have bookings beyond the limit or on sites that are down.

    With the whole capacity as the limit, these are the broken ones: they miss unless something changes.
    """
    timetable, graph = planner.timetable, planner.backbone.graph
    window = timetable.window(planner.now_round, timetable.end_round, limit)
    too_full = overbooked_rows(window)[timetable.rows].any(axis=1)
    down = planner.backbone.mask(planner.down)
    suspect = set(np.flatnonzero(too_full | down[graph.tail] | down[graph.head]).tolist())
    damaged = dict.fromkeys(
        promise for promise in planner.promises.values() if not promise.destinations <= promise.plan.served
    )
    damaged |= dict.fromkeys(each for each in crossing(planner, suspect) if strained(planner, each, limit).any())
    return list(damaged)


def crossing(planner: Planner, links: set[int]) -> list[Promise]:
    """The promises with bookings on any of these links."""
    return [promise for promise in planner.promises.values() if links and not links.isdisjoint(promise.plan.routes)]


def is_overbooked(planner: Planner, promise: Promise, links: list[int], limit: Limit = Limit.BOOKABLE) -> bool:
    return bool(overbooked_cells(planner, promise, links, limit))


def overbooked_cells(planner: Planner, promise: Promise, links: list[int], limit: Limit) -> set[tuple[int, int]]:
    """The (link, round) of its bookings on these links that lie beyond the limit."""
    hit = promise.plan.bookings[strained(planner, promise, limit, via_down_sites=True)]
    return {(link, round_) for link, round_ in hit[:, [LINK, ROUND]].tolist() if link in links}


def repair_promise(
    planner: Planner,
    promise: Promise,
    wanted: frozenset[int],
    limit: Limit,
    budget: Budget,
    *,
    reroute: bool = False,
    via_down_sites: bool = False,
) -> frozenset[int] | None:
    """Replace the broken bookings, to serve `wanted`. With `reroute`, other promises may move too.

    Returns None if that worked. Otherwise it changes nothing, and returns the destinations that could not be reached.
    """
    if reroute and budget.exhausted:
        return wanted
    budget = budget.part(SEARCH_WORK)
    unhurt = _need_no_down_site(planner, promise) & wanted if via_down_sites and planner.down else None
    with planner.draft() as draft:
        if busy := serve(planner, promise, wanted, later=limit == Limit.CAPACITY):
            return busy
        bookings = promise.plan.bookings
        void = strained(planner, promise, limit, via_down_sites=via_down_sites) | too_late(planner, promise, bookings)
        # Before any other promise is rerouted, its own other chunks are.
        chunks = planner.unbook(promise, promise.dataset.whole if reroute else chunks_of(bookings[void]))
        router = planner.router(promise, budget, limit, via_down_sites=via_down_sites)
        booked = book(planner, promise, chunks, router)
        if reroute and not booked:
            booked = book_rerouting(planner, promise, chunks, router.bottlenecks, limit, budget)
        if booked and unhurt and not unhurt <= _need_no_down_site(planner, promise):
            return wanted - unhurt
        return None if booked and planner.keep(draft, limit) else router.stranded


def _need_no_down_site(planner: Planner, promise: Promise) -> frozenset[int]:
    """The running destinations that its plan serves even if no site comes back."""
    plan, void = promise.plan, strained(planner, promise, Limit.CAPACITY)
    served = (plan.served & promise.destinations).difference(planner.down)
    return served - planner.reconcile(promise, plan.bookings[~void], served).short


def still_promised(planner: Planner, promises: Iterable[Promise]) -> Iterator[Promise]:
    """Those of the promises that are still active when their turn comes. Some end between two steps."""
    return (promise for promise in promises if promise.id in planner.promises)


def _salvage(planner: Planner, promise: Promise, budget: Budget) -> Iterator[None]:
    """Keep the destinations that the fault did not touch, and as many of the others as will fit."""
    doubtful = frozenset() if is_hopeless(planner, promise) else promise.destinations
    for tries_left in range(MAX_SALVAGE_TRIES, -1, -1):
        if promise.id not in planner.promises:
            return
        unhurt = promise.plan.bookings[~_impossible(planner, promise)]
        safe = promise.plan.served - planner.reconcile(promise, unhurt, promise.plan.served).short
        if not (doubtful := (doubtful & promise.destinations) - safe) or not tries_left:
            break
        stranded = repair_promise(planner, promise, safe | doubtful, Limit.CAPACITY, budget, via_down_sites=True)
        yield
        if stranded is None:
            return
        doubtful = fewer(doubtful, stranded & doubtful)
    with planner.draft() as draft:
        planner.set_plan(promise, promise.plan.rerouted(planner.reconcile(promise, unhurt, safe).bookings, safe))
        planner.keep(draft, Limit.CAPACITY)


def is_hopeless(planner: Planner, promise: Promise) -> bool:
    """Whether its time is over, or some chunk is lost everywhere. Such promises pile up, and must cost no search."""
    held = reduce(or_, planner.holdings[promise.dataset.id].values(), 0)
    return promise.end_round <= planner.first_round or held != promise.dataset.whole


def strained(
    planner: Planner, promise: Promise, limit: Limit = Limit.BOOKABLE, *, via_down_sites: bool = False
) -> Bools:
    """Which of its bookings lie beyond the limit, or rely on a site that is down (unless that is allowed)."""
    timetable, graph, bookings = planner.timetable, planner.backbone.graph, promise.plan.bookings
    hit = overbooked(timetable.window(planner.now_round, timetable.end_round, limit), bookings)
    dead = timetable.capacity[bookings[:, LINK], planner.now_round - timetable.origin] == 0
    hit |= dead & (bookings[:, ROUND] < planner.now_round)
    if planner.down and not via_down_sites:
        hit |= planner.backbone.mask(planner.down)[graph.tail[bookings[:, LINK]]]
    return hit


def _impossible(planner: Planner, promise: Promise) -> Bools:
    """Which of its bookings cannot be carried even with the reserve, and with every site back."""
    return strained(planner, promise, Limit.CAPACITY, via_down_sites=True)


def _crowding(planner: Planner, promise: Promise) -> float:
    """The bytes on overfull links that giving up would free, for each destination lost."""
    hit, bookings = _impossible(planner, promise), promise.plan.bookings
    if not hit.any():
        return 0.0
    lost = planner.reconcile(promise, bookings[~hit], promise.plan.served).short
    return float((bookings[hit, END] - bookings[hit, FIRST]).sum()) * promise.dataset.chunk_bytes / max(1, len(lost))
