"""The checker. No plan is used until it has passed, so a fault in the search can cost a yes and never a promise.

It is short, it goes chunk by chunk, and it uses nothing from the code that finds plans.
"""

from collections import Counter
from collections.abc import Collection

import numpy as np

from duecast.planner.graph.steiner import Graph
from duecast.planner.kernel import Ints, kernel
from duecast.planner.timetable.plans import END, FIRST, LINK, ROUND, Holdings, Plan, Promise, as_flags
from duecast.planner.timetable.table import Timetable, Window, overbooked

_HELD, _NEVER = -(2**62), 2**62
_PROBLEMS = (None, "a booking is malformed or too late", "a chunk is sent before it arrives", "a destination is short")


def delivery_problem(graph: Graph, promise: Promise, holdings: Holdings) -> str | None:
    """Why the promise's plan would not bring every chunk to every destination that it claims to serve."""
    bookings, served = promise.plan.bookings, sorted(promise.plan.served)
    ends = np.concatenate([graph.tail[bookings[:, LINK]], graph.head[bookings[:, LINK]], np.array(served, np.int64)])
    sites = np.flatnonzero(np.bincount(ends))
    tails, heads, wanted = np.split(np.searchsorted(sites, ends), [len(bookings), 2 * len(bookings)])
    held = as_flags((holdings.get(site, 0) for site in sites.tolist()), promise.dataset.chunks)
    return _PROBLEMS[_deliver(bookings, tails, heads, wanted, np.where(held, _HELD, _NEVER), promise.end_round)]


@kernel
def _deliver(bookings: Ints, tails: Ints, heads: Ints, wanted: Ints, arrival: Ints, end_round: int) -> int:
    for index, booking in enumerate(bookings):
        in_order = index == 0 or bookings[index - 1, ROUND] <= booking[ROUND]
        if not (in_order and booking[ROUND] < end_round and 0 <= booking[FIRST] < booking[END] <= arrival.shape[1]):
            return 1
        for chunk in range(booking[FIRST], booking[END]):
            if arrival[tails[index], chunk] >= booking[ROUND]:
                return 2
            arrival[heads[index], chunk] = min(arrival[heads[index], chunk], booking[ROUND])
    for site in wanted:
        if arrival[site].max() == _NEVER:
            return 3
    return 0


def capacity_problem(window: Window, before: Plan, after: Plan) -> str | None:
    """Why a change of plan, already in the timetable, takes more than there is.

    A fault can leave old bookings over the limit until they are repaired, and the past cannot be changed. There a plan
    may keep what it had, and gain nothing.
    """
    doubtful = overbooked(window, after.bookings) | (after.bookings[:, ROUND] < window.first)
    if not doubtful.any():
        return None
    had = before.until(after.bookings[doubtful, ROUND].max() + 1)
    gained = _chunks_by_round(after.bookings[doubtful]) - _chunks_by_round(had)
    return f"no room at (link, round) {next(iter(gained))}" if gained else None


def _chunks_by_round(bookings: Ints) -> Counter[tuple[int, int]]:
    counts: Counter[tuple[int, int]] = Counter()
    for link, round_, first, end in bookings.tolist():
        counts[link, round_] += end - first
    return counts


def totals_problem(timetable: Timetable, promises: Collection[Promise]) -> str | None:
    """Why the timetable's running totals differ from the sum of all plans."""

    def add_all(sign: int) -> None:
        for each in promises:
            _total(
                timetable.booked, timetable.rows, timetable.origin, each.plan.bookings, sign * each.dataset.chunk_bytes
            )

    add_all(-1)  # in place, since a week of 1,000 sites is 600 MB
    differ = timetable.booked.any()
    add_all(1)
    return "the totals differ from the plans" if differ else None


@kernel
def _total(totals: Ints, rows: Ints, origin: int, bookings: Ints, chunk_bytes: int) -> None:
    for booking in bookings:
        for row in rows[booking[LINK]]:
            if booking[ROUND] >= origin:
                totals[row, booking[ROUND] - origin] += (booking[END] - booking[FIRST]) * chunk_bytes
