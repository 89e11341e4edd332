"""Adding to a plan: `serve` books the landings, and `book` the links and the time of the sites that send.

Landings come first, as late as they can be, since each fixes the round by which its destination needs the last chunk.
The router then works back from those rounds. Both functions must be called within a draft.

Promises of one dataset are siblings. What a sibling has booked early enough costs nothing, so it is taken first.
"""

from collections import defaultdict

import numpy as np

from duecast.model.chunks import Chunks
from duecast.planner.kernel import Bools, Ints
from duecast.planner.routing.router import Demand, Router
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import (
    END_STEP,
    FIRST_STEP,
    LINK,
    ROUND,
    STEPS_PER_ROUND,
    Holdings,
    Plan,
    Promise,
    Task,
    after_arrival,
    booked_chunk_bytes,
    chunks_of,
    in_order,
)
from duecast.planner.timetable.reconcile import Reconciled
from duecast.planner.timetable.table import overbooked

MAX_SIBLINGS = 32
"""With more promises of one dataset than this, a search still shares their bookings, but moves none of them."""


# Landings.


def serve(planner: Planner, promise: Promise, wanted: frozenset[int], *, later: bool = False) -> frozenset[int]:
    """Have the plan serve these destinations, and book their landings. Their chunks are for `book`.

    Returns those that have no time to land, and then the draft must be dropped. With `later`, nothing is shared with
    siblings, and a landing that is booked already moves to a later time if there is one.
    """
    before, busy = promise.plan, set[int]()
    planner.set_plan(promise, before.rerouted(before.bookings, wanted))
    siblings = [] if later else planner.siblings(promise)
    landings: defaultdict[Promise, dict[int, Ints]] = defaultdict(dict)
    for site in sorted(wanted & planner.site_time.limited):
        needed, booked = planner.landing_shares(promise.dataset, site), before.landings.get(site)
        if site in before.served or (booked and booked.shares >= needed):
            rows = _place_landing(planner, [promise], site, needed) if later and booked and needed else None
            if booked and rows is not None and rows[:, FIRST_STEP].min() > booked.first_step:
                landings[promise][site] = rows
        elif (rows := _landing_to_share(planner, promise, siblings, site, needed)) is not None:
            landings[promise][site] = rows
        else:
            group = [promise, *_landing_later(planner, promise, siblings, site)]
            if (rows := _place_landing(planner, group, site, needed)) is None:
                busy.add(site)
                continue
            for each in group:
                landings[each][site] = rows
    for each, rows_by_site in landings.items():
        planner.set_plan(each, each.plan.with_landings(rows_by_site))
    return frozenset(busy)


def _place_landing(planner: Planner, group: list[Promise], site: int, needed: int) -> Ints | None:
    """One landing for all these promises, instead of those that they have. The first is due first."""
    freed = planner.plans[group[0].dataset.id].only_in([each.plan.work_at(site, Task.LAND) for each in group])
    return planner.site_time.place(site, Task.LAND, needed, planner.first_step, group[0].end_step, instead_of=freed)


def _landing_to_share(
    planner: Planner, promise: Promise, siblings: list[Promise], site: int, needed: int
) -> Ints | None:
    """One landing completes every request for the dataset. But the check of a replica must begin after the request."""
    is_check = promise.dataset.id in planner.landed[site]
    for sibling in siblings[-MAX_SIBLINGS:]:
        landing = sibling.plan.landings.get(site)
        if landing and site in sibling.plan.served and landing.shares >= needed:
            is_ahead = planner.first_step <= (landing.first_step if is_check else landing.end_step - 1)
            if is_ahead and landing.end_step <= promise.end_step:
                return sibling.plan.work_at(site, Task.LAND)
    return None


def _landing_later(planner: Planner, promise: Promise, siblings: list[Promise], site: int) -> list[Promise]:
    """The siblings that can do without their own landing at the site, since this promise's will end before it."""
    landings = ((each, each.plan.landings.get(site)) for each in siblings if len(siblings) <= MAX_SIBLINGS)
    return [
        each
        for each, landing in landings
        if landing and planner.first_step < landing.first_step and promise.end_step < landing.end_step
    ]


def too_late(planner: Planner, promise: Promise, bookings: Ints) -> Bools:
    """Which of these bookings end after the promise's own must, or after a landing that it has booked begins."""
    ends = np.full(len(planner.backbone.names), promise.end_round)
    for site in promise.plan.served.intersection(promise.plan.landings):
        ends[site] = promise.arrival_round(site)
    late: Bools = bookings[:, ROUND] >= ends[planner.backbone.graph.head[bookings[:, LINK]]]
    return late


# Links.


def book(planner: Planner, promise: Promise, chunks: Chunks, router: Router) -> bool:
    """Add bookings that bring these chunks to all the destinations that the plan serves, or change nothing."""
    if not planner.siblings(promise):
        with planner.draft() as draft:
            draft.kept = _book_alone(planner, promise, chunks, router)
            return draft.kept
    if _book_sharing(planner, promise, chunks, router):
        return True
    with planner.draft() as draft:  # a sibling's landing may be earlier than this promise needs, and than it can manage
        work = promise.plan.work
        serve(planner, promise, promise.plan.served, later=True)
        draft.kept = promise.plan.work is not work and _book_sharing(planner, promise, chunks, router)
        return draft.kept


def _book_alone(planner: Planner, promise: Promise, chunks: Chunks, router: Router) -> bool:
    found = router.route(_demand(planner, [promise], chunks, planner.holdings[promise.dataset.id]))
    return found is not None and _append(planner, promise, in_order(found))


def _book_sharing(planner: Planner, promise: Promise, chunks: Chunks, router: Router) -> bool:
    """Take the chunks that siblings bring to all its destinations in time. Route the rest with theirs, or alone."""
    siblings, shared = planner.siblings(promise), _bookings_to_share(planner, promise, router)
    movable, lacking = (
        siblings if len(siblings) <= MAX_SIBLINGS else [],
        _part(planner, promise, shared, chunks).lacking,
    )
    with planner.draft() as draft:
        # Since these chunks were taken out of the plan, a sibling's search may have put some back.
        rest = _part(planner, promise, promise.plan.bookings, promise.dataset.whole & ~chunks).bookings
        planner.set_plan(promise, promise.plan.rerouted(rest))
        draft.kept = (
            _append(planner, promise, _part(planner, promise, shared, chunks & ~lacking).bookings)
            and (
                not lacking
                or _book_together(planner, promise, movable, lacking, router)
                or _book_alone(planner, promise, lacking, router)
            )
            and all(_catch_up(planner, each, router) for each in movable)
        )
        return draft.kept


def _book_together(planner: Planner, promise: Promise, siblings: list[Promise], chunks: Chunks, router: Router) -> bool:
    """Route these chunks afresh to the destinations of all the promises, so that each crosses a link once."""
    dataset, backbone = promise.dataset, planner.backbone
    current = (each for each in siblings if each.plan.served and each.end_round > planner.first_round)
    others = [each for each in current if not _part(planner, each, each.plan.bookings, dataset.whole).lacking]
    if not others:
        return False
    # What is under way cannot be booked again, so it stays, and the search starts from where that leads.
    begun = _bookings_to_share(planner, promise, router)
    begun = begun[begun[:, ROUND] < router.window.first]
    for other in others:
        begun = begun[~too_late(planner, other, begun)]
    receivers = frozenset(backbone.graph.head[begun[:, LINK]].tolist())
    begun = planner.reconcile(promise, begun, receivers, without=dataset.whole & ~chunks).bookings
    holdings, group = after_arrival(planner.holdings[dataset.id], backbone.heads, begun), [promise, *others]
    with planner.draft() as draft:
        for other in others:
            planner.unbook(other, chunks)
        if (found := router.route(_demand(planner, group, chunks, holdings))) is not None:
            bookings = in_order([begun, *found])
            draft.kept = all(_append(planner, each, _part(planner, each, bookings, chunks).bookings) for each in group)
        return draft.kept


def _catch_up(planner: Planner, promise: Promise, router: Router) -> bool:
    """A promise that has been given a sibling's earlier landing needs its chunks there earlier too."""
    late = chunks_of(promise.plan.bookings[too_late(planner, promise, promise.plan.bookings)])
    return not late or _book_sharing(planner, promise, planner.unbook(promise, late), router)


def _demand(planner: Planner, promises: list[Promise], chunks: Chunks, holdings: Holdings) -> Demand:
    arrival_rounds: dict[int, int] = {}
    for promise in promises:
        for site in promise.plan.served:
            arrival_rounds[site] = min(promise.arrival_round(site), arrival_rounds.get(site, promise.end_round))
    chunk_bytes = booked_chunk_bytes(promises[0].dataset, planner.settings)
    return Demand(chunks, chunk_bytes, frozenset(arrival_rounds), holdings, arrival_rounds)


def _bookings_to_share(planner: Planner, promise: Promise, router: Router) -> Ints:
    """The bookings of its dataset that are early enough for the promise, and that this search could have made."""
    bookings = planner.plans[promise.dataset.id].bookings()
    unfit = too_late(planner, promise, bookings) | overbooked(router.window._replace(first=planner.now_round), bookings)
    unfit |= (bookings[:, ROUND] < planner.now_round) | np.isinf(router.tolls[bookings[:, LINK]])
    usable: Ints = bookings[~unfit]
    return usable


def _part(planner: Planner, promise: Promise, bookings: Ints, chunks: Chunks) -> Reconciled:
    """What the promise needs of these bookings for these chunks, and the chunks that they do not bring it."""
    return planner.reconcile(promise, bookings, promise.plan.served, without=promise.dataset.whole & ~chunks)


def _append(planner: Planner, promise: Promise, bookings: Ints) -> bool:
    planner.set_plan(promise, promise.plan.rerouted(in_order([promise.plan.bookings, bookings])))
    return not planner.site_time.limited or _book_senders(planner, promise, bookings)


# Senders.


def _book_senders(planner: Planner, promise: Promise, bookings: Ints) -> bool:
    """Book the time of the sources and relays that these bookings have brought into the plan."""
    plan, tails = promise.plan, planner.backbone.graph.tail[bookings[:, LINK]]
    last_rounds, parts = dict(zip(tails.tolist(), bookings[:, ROUND].tolist(), strict=True)), [plan.work]
    for site in sorted(last_rounds.keys() & planner.unbooked_senders(promise)):
        if last_rounds[site] >= planner.first_round:
            if (rows := _sending(planner, promise, site, (last_rounds[site] + 1) * STEPS_PER_ROUND)) is None:
                return False
            parts.append(rows)
    if len(parts) > 1:
        planner.set_plan(promise, Plan(plan.bookings, plan.served, np.concatenate(parts)))
    return True


def _sending(planner: Planner, promise: Promise, site: int, end_step: int) -> Ints | None:
    links = {link for link in promise.plan.routes if planner.backbone.tails[link] == site}
    for sibling in planner.siblings(promise)[-MAX_SIBLINGS:]:
        rows = sibling.plan.work_at(site, Task.SEND)
        if len(rows) and rows[:, END_STEP].max() <= end_step and links <= sibling.plan.routes.keys():
            return rows
    needed = planner.sending_shares(promise.dataset, site, len(links))
    return planner.site_time.place(site, Task.SEND, needed, planner.first_step, end_step)
