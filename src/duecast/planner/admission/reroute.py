"""Rerouting other promises to make room for one that does not fit. Their promised finish never changes.

This is rip-up and reroute: take out the bookings that block the search, book the blocked promise, and then book what
was taken out again, by other links or in other rounds. If any of it does not fit, all of it is undone.
"""

import numpy as np

from duecast.model.chunks import Chunks
from duecast.planner.admission.cuts import must_cross_bytes, narrow_cuts
from duecast.planner.booking import book
from duecast.planner.budget import Budget
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import END, FIRST, LINK, ROUND, Promise, chunks_of
from duecast.planner.timetable.table import Limit

MAX_REROUTED = 12
"""How many promises may be rerouted for the sake of one."""
BATCH = 4
"""How many are taken out before the blocked promise tries again."""
MAX_PASSES = 3
"""How often they are all booked again. Each pass keeps the blocked promise off the links that the others lacked."""
CANDIDATE_WORK = 30
"""What it costs the budget to weigh one promise. Among many thousands, choosing costs more than rerouting."""


def book_rerouting(
    planner: Planner, promise: Promise, chunks: Chunks, bottlenecks: list[int], limit: Limit, budget: Budget
) -> bool:
    """Book chunks whose search was stopped by these `bottlenecks`. Changes nothing if it fails."""
    ripped_up: dict[Promise, Chunks] = {}
    with planner.draft() as draft:
        while len(ripped_up) < MAX_REROUTED and not budget.exhausted:
            cuts = narrow_cuts(planner, promise, planner.window(promise.end_round, limit), chunks)
            links, inside = (cuts[0].links.tolist(), cuts[0].inside) if cuts else (bottlenecks, frozenset[int]())
            movable = _most_movable(planner, promise, set(links), inside, ripped_up, budget)
            if not movable and not cuts:  # a link also runs full at the end if the one before it starts it late
                backbone = planner.backbone
                feeders = {each for link in links for each in backbone.links_into[backbone.tails[link]]}
                movable = _most_movable(planner, promise, feeders, inside, ripped_up, budget)
            if not movable:
                break
            for other, blocking in movable:
                ripped_up[other] = planner.unbook(other, blocking)
            contested: list[list[int]] = []
            while len(contested) < MAX_PASSES and not budget.exhausted:
                with planner.draft() as attempt:
                    router = planner.router(promise, budget, limit)
                    for links in contested:
                        router.avoid(links)
                    if not book(planner, promise, chunks, router):
                        break
                    lacking = _book_again(planner, ripped_up, limit, budget)
                    attempt.kept = lacking is None
                if lacking is None:
                    return planner.keep(draft, limit)
                contested.append(lacking)
            if contested or budget.exhausted:
                break
            bottlenecks = router.bottlenecks
    return False


def _book_again(planner: Planner, ripped_up: dict[Promise, Chunks], limit: Limit, budget: Budget) -> list[int] | None:
    """Earliest deadline first. Returns None if all fit, and otherwise the links that stopped one."""
    for other in sorted(ripped_up, key=lambda other: other.end_round):
        router = planner.router(other, budget, limit)
        if budget.exhausted or not book(planner, other, ripped_up[other], router):
            return router.bottlenecks
    return None


def _most_movable(
    planner: Planner,
    promise: Promise,
    links: set[int],
    inside: frozenset[int],
    ripped_up: dict[Promise, Chunks],
    budget: Budget,
) -> list[tuple[Promise, Chunks]]:
    """The promises with most on these links that could cross later, or need not cross at all."""
    on_links = np.zeros(planner.timetable.links, np.bool_)
    on_links[list(links)] = True
    candidates = []
    budget.spend(len(planner.promises))
    for other in planner.promises.values():
        if other.plan.first_round >= promise.end_round or links.isdisjoint(other.plan.routes):
            continue
        if other is promise or other in ripped_up or other.given_up:
            continue
        budget.spend(CANDIDATE_WORK)
        bookings = other.plan.until(promise.end_round)
        bookings = bookings[on_links[bookings[:, LINK]] & (bookings[:, ROUND] >= planner.first_round)]
        gain_bytes = int((bookings[:, END] - bookings[:, FIRST]).sum()) * other.dataset.chunk_bytes
        if other.end_round <= promise.end_round:
            gain_bytes -= must_cross_bytes(planner, other, inside)
        if gain_bytes > 0:
            candidates.append((gain_bytes, other, bookings))
    candidates.sort(key=lambda candidate: -candidate[0])
    return [(other, chunks_of(bookings)) for _, other, bookings in candidates[:BATCH]]
