"""Moving other promises' bookings out of the way. Their promised finish never changes, only the way to it."""

import numpy as np

from duecast.model.chunks import Chunks
from duecast.planner.admission.cuts import Cut, must_cross_bytes, narrow_cuts
from duecast.planner.admission.negotiation import negotiate
from duecast.planner.routing.router import THOROUGH, Router
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import END, FIRST, LINK, ROUND, Promise, chunks_of
from duecast.planner.timetable.table import Limit

MOST_MOVED = 12
"""Promises, for one newcomer. It bounds the time that an answer takes."""
BATCH = 4
MOST_WORK = 700_000
"""For one newcomer: 900 trees on 40 sites, and 36 on 1,000."""


def book_making_room(planner: Planner, promise: Promise, chunks: Chunks, limit: Limit) -> bool:
    """Book these chunks by the mildest means that works. Call it within a draft, and drop that if it fails."""
    with planner.at_most(MOST_WORK):
        return _book(planner, promise, chunks, limit)


def _book(planner: Planner, promise: Promise, chunks: Chunks, limit: Limit) -> bool:
    if planner.book(promise, chunks, router := planner.router(promise, THOROUGH, limit)):
        return True
    cuts = narrow_cuts(planner, promise, planner.window(promise.end_round, limit), chunks)
    with planner.draft() as draft:
        if _lift_others(planner, promise, chunks, cuts, router, limit):
            return planner.keep(draft, limit)
    return negotiate(planner, promise, limit)


def _lift_others(
    planner: Planner, promise: Promise, chunks: Chunks, cuts: list[Cut], router: Router, limit: Limit
) -> bool:
    """Lift out what stopped the router until the chunks fit, and then put it back."""
    lifted: dict[Promise, Chunks] = {}

    def book(whose: Promise, which: Chunks) -> bool:
        nonlocal router
        router = planner.router(whose, THOROUGH._replace(attempts=2), limit)
        return planner.book(whose, which, router)

    while len(lifted) < MOST_MOVED and planner.allowance.lasts:
        links = cuts[0].links.tolist() if cuts else router.in_the_way
        movable = _most_movable(planner, promise, set(links), cuts[0].inside if cuts else frozenset(), lifted)
        if not movable:
            break
        for other, in_the_way in movable:
            lifted[other] = planner.unbook(other, in_the_way)
        if book(promise, chunks):
            return all(book(other, lifted[other]) for other in sorted(lifted, key=lambda other: other.end_round))
        cuts = narrow_cuts(planner, promise, planner.window(promise.end_round, limit), chunks)
    return False


def _most_movable(
    planner: Planner, promise: Promise, links: set[int], inside: frozenset[int], lifted: dict[Promise, Chunks]
) -> list[tuple[Promise, Chunks]]:
    """The promises with most on these links that could cross later, or need not cross at all."""
    on_links = np.zeros(planner.timetable.links, np.bool_)
    on_links[list(links)] = True
    candidates = []
    for other in planner.promises.values():
        if other.plan.first_round >= promise.end_round or links.isdisjoint(other.plan.routes):
            continue
        if other is promise or other in lifted or other.given_up:
            continue
        bookings = other.plan.until(promise.end_round)
        bookings = bookings[on_links[bookings[:, LINK]] & (bookings[:, ROUND] >= planner.first_round)]
        gain_bytes = int((bookings[:, END] - bookings[:, FIRST]).sum()) * other.dataset.chunk_bytes
        if other.end_round <= promise.end_round:
            gain_bytes -= must_cross_bytes(planner, other, inside)
        if gain_bytes > 0:
            candidates.append((gain_bytes, other, bookings))
    candidates.sort(key=lambda candidate: -candidate[0])
    return [(other, chunks_of(bookings)) for _, other, bookings in candidates[:BATCH]]
