"""The checker. No plan is used until it has passed, so a fault in the search can cost a yes and never a promise.

It is short, it goes chunk by chunk, and it uses nothing from the code that finds plans.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable

import numpy as np

from duecast.model.chunks import Chunks, span
from duecast.model.dataset import Dataset
from duecast.model.settings import Settings
from duecast.planner.graph.steiner import Graph
from duecast.planner.kernel import Ints, kernel
from duecast.planner.timetable.plans import (
    END,
    FIRST,
    LINK,
    NO_WORK,
    ROUND,
    STEPS_PER_ROUND,
    WHOLE_STEP,
    Holdings,
    Landing,
    Plan,
    Promise,
    as_flags,
    booked_chunk_bytes,
)
from duecast.planner.timetable.site_time import SiteTime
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


def capacity_problem(window: Window, before: Plan, after: Plan, shared: Callable[[], list[Plan]]) -> str | None:
    """Why a change of plan, already in the timetable, takes more than there is.

    A fault can leave old bookings over the limit until they are repaired, and the past cannot be changed. There a plan
    may keep what it had, and share what the dataset's other plans had, and gain nothing.
    """
    doubtful = after.bookings[overbooked(window, after.bookings) | (after.bookings[:, ROUND] < window.first)]
    if not len(doubtful):
        return None
    end_round = doubtful[:, ROUND].max() + 1
    cells, wanted = np.unique(_cell_numbers(doubtful), return_inverse=True)
    old = before.until(end_round)
    had_at = np.searchsorted(cells, _cell_numbers(old)).clip(max=len(cells) - 1)
    had = (old[:, END] - old[:, FIRST]) * (cells[had_at] == _cell_numbers(old))
    grown = np.bincount(wanted, doubtful[:, END] - doubtful[:, FIRST]) > np.bincount(had_at, had, len(cells))
    if not grown.any():
        return None
    all_had = _chunks_by_cell(plan.until(end_round) for plan in (before, *shared()))
    gained = [cell for cell, chunks in _chunks_by_cell([doubtful[grown[wanted]]]).items() if chunks & ~all_had[cell]]
    return f"no room at (link, round) {gained[0]}" if gained else None


def _cell_numbers(bookings: Ints) -> Ints:
    return bookings[:, LINK] << 40 | bookings[:, ROUND]


def _chunks_by_cell(parts: Iterable[Ints]) -> defaultdict[tuple[int, int], Chunks]:
    cells: defaultdict[tuple[int, int], Chunks] = defaultdict(int)
    for bookings in parts:
        for link, round_, first, end in bookings.tolist():
            cells[link, round_] |= span(first, end)
    return cells


def repeat_problem(plan: Plan) -> str | None:
    """A plan that books a chunk twice on one link would take more when it is alone than when it is shared."""
    distinct = sum(chunks.bit_count() for chunks in plan.routes.values())
    return (
        "a chunk crosses a link twice" if (plan.bookings[:, END] - plan.bookings[:, FIRST]).sum() > distinct else None
    )


def landing_problem(graph: Graph, promise: Promise, before: Plan, needed: Callable[[int], int]) -> str | None:
    """Why some destination would not land in time. One that keeps what it had is not held to a newer estimate."""
    plan = promise.plan
    for site in plan.served - before.served if plan.work is before.work else plan.served:
        new, old = (each.landings.get(site, Landing(0, 0, 0)) for each in (plan, before))
        is_kept = site in before.served and new.shares >= old.shares
        is_afresh = site not in before.served or new.first_step != old.first_step
        if not is_kept and not (is_afresh and new.shares >= needed(site)):
            return f"site {site} has too little time booked to land"
    if not plan.landings:
        return None
    last_rounds = np.full(len(graph.in_start), _HELD)
    np.maximum.at(last_rounds, graph.head[plan.bookings[:, LINK]], plan.bookings[:, ROUND])
    for site, landing in plan.landings.items():
        early = landing.first_step < (int(last_rounds[site]) + 1) * STEPS_PER_ROUND
        if site in plan.served and (early or landing.end_step > promise.end_step):
            return f"site {site} is booked to land before its chunks arrive, or too late"
    return None


def sending_problem(graph: Graph, first_round: int, before: Plan, after: Plan, unbooked: set[int]) -> str | None:
    """Why a site that the plan has newly made a sender would not have the time."""
    if not unbooked:
        return None
    senders = set(graph.tail[after.bookings[after.bookings[:, ROUND] >= first_round, LINK]].tolist())
    lacking = (senders & unbooked).difference(graph.tail[before.bookings[:, LINK]].tolist())
    return f"site {min(lacking)} has no time booked to send" if lacking else None


def site_time_problem(
    site_time: SiteTime, first_round: int, before: Plan, after: Plan, shared: Callable[[], list[Plan]]
) -> str | None:
    """Why the work that a plan has gained, already in the timetable, lies in the past or exceeds a site's time."""
    if after.work is before.work:
        return None
    for row in _rows([after]) - _rows([before]):
        site, _, first, end, share = row
        if first >= end or share <= 0:
            return "a row of work is malformed"
        has_room = first >= first_round * STEPS_PER_ROUND and site_time.booked_in(site, first, end).max() <= WHOLE_STEP
        if not has_room and row not in _rows(shared()):
            return f"site {site} has no time in steps {first} to {end}"
    return None


def _rows(plans: Iterable[Plan]) -> Counter[tuple[int, ...]]:
    """Each row of work, as often as any one of the plans has it."""
    rows: Counter[tuple[int, ...]] = Counter()
    for plan in plans:
        for row, count in Counter(map(tuple, plan.work.tolist())).items():
            rows[row] = max(rows[row], count)
    return rows


def space_problem(room_before: Ints, room: Ints) -> str | None:
    """Why a change claims space that a site does not have. A disk that is short already may stay so."""
    short = (room < np.minimum(0, room_before)).any(axis=1)
    return f"site {short.argmax()} has no space" if short.any() else None


def totals_problem(
    timetable: Timetable, site_time: SiteTime, settings: Settings, promises: Iterable[Promise]
) -> str | None:
    """Why the running totals differ from the sum of all plans, in which what a dataset's plans share counts once."""
    by_dataset: defaultdict[Dataset, list[Plan]] = defaultdict(list)
    for promise in promises:
        by_dataset[promise.dataset].append(promise.plan)
    sums = [(booked_chunk_bytes(dataset, settings), *_union(plans)) for dataset, plans in by_dataset.items()]
    all_work = np.concatenate([NO_WORK, *(work for _, _, work in sums)])

    def add_all(sign: int) -> None:
        for chunk_bytes, bookings, _ in sums:
            _total(timetable.booked, timetable.rows, timetable.origin, bookings, sign * chunk_bytes)
        site_time.add(all_work, sign)

    add_all(-1)  # in place, since a week of 1,000 sites is 600 MB
    differ = timetable.booked.any() or site_time.booked.any()
    add_all(1)
    return "the totals differ from the plans" if differ else None


def _union(plans: list[Plan]) -> tuple[Ints, Ints]:
    if len(plans) == 1:
        return plans[0].bookings, plans[0].work
    cells = _chunks_by_cell(plan.bookings for plan in plans)
    bookings = np.array([(*cell, 0, chunks.bit_count()) for cell, chunks in cells.items()], np.int64)
    return bookings.reshape(-1, 4), np.array(list(_rows(plans).elements()), np.int64).reshape(-1, 5)


@kernel
def _total(totals: Ints, rows: Ints, origin: int, bookings: Ints, chunk_bytes: int) -> None:
    for booking in bookings:
        for row in rows[booking[LINK]]:
            if booking[ROUND] >= origin:
                totals[row, booking[ROUND] - origin] += (booking[END] - booking[FIRST]) * chunk_bytes
