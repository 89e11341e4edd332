"""The state as users see it."""

import math
from collections import Counter

import numpy as np

from duecast.controller.state_machine.records import RequestRecord
from duecast.model.api import DestinationState, DestinationView, Hop, RequestView, TimetableView
from duecast.model.causes import Cause, describe, describe_blockers
from duecast.model.units import as_datetime, format_duration, format_time
from duecast.planner.backfill.fetches import Backfill
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import LINK, ROUND, Promise

TIMETABLE_STEPS = 96
TIMETABLE_SLOTS = 288


def request_view(planner: Planner, fill: Backfill, record: RequestRecord, now_s: float, *, hops: bool) -> RequestView:
    promise = planner.promises.get(record.id)
    times = _booked_rounds(promise) if promise else {}
    return RequestView(
        id=record.id,
        state=record.state,
        dataset=record.dataset,
        source=record.source,
        submitted=as_datetime(record.submitted_s),
        deadline=as_datetime(record.deadline_s),
        promised=as_datetime(record.promised_s) if record.promised_s else None,
        destinations=tuple(
            _waiting(planner, fill, record, name, times, now_s)
            if promise and name not in record.completed_s and name not in record.dropped
            else _ended(record, name)
            for name in record.destinations
        ),
        caller=record.caller,
        labels=record.labels,
        refusal=record.refusal,
        hops=_hops(planner, promise, times) if promise and hops else (),
    )


def _ended(record: RequestRecord, name: str) -> DestinationView:
    if name in record.dropped:
        standing = record.standing(name)
        return DestinationView(name, standing.state, 0, detail=describe_blockers(standing.cause), cause=standing.cause)
    if (completed_s := record.completed_s.get(name)) is None:
        return DestinationView(name, "cancelled", 0, detail="refused" if record.refusal else "")
    state: DestinationState = "complete" if completed_s <= record.due_s else "complete_late"
    cause = record.standing(name).cause if state == "complete_late" else None
    return DestinationView(name, state, record.dataset.size_bytes, completed=as_datetime(completed_s), cause=cause)


def _waiting(
    planner: Planner, fill: Backfill, record: RequestRecord, name: str, times: dict[int, tuple[int, int]], now_s: float
) -> DestinationView:
    backbone, dataset, round_s = planner.backbone, record.dataset, planner.settings.round_s
    site = backbone.site[name]
    held, gains = planner.holdings[dataset.id].get(site, 0), fill.gains.get(dataset.id, Counter())
    booked = [times[link] for link in backbone.links_into[site] if link in times]
    feeding = [k for k in backbone.links_into[site] if k in gains or (k in times and times[k][0] < fill.end_round)]
    expected_s = estimate_s(
        planner, fill, planner.promises[record.id], site, now_s, max((end for _, end in booked), default=None)
    )
    standing = record.standing(name)
    cause = None if standing.state == "on_track" else standing.cause
    if cause:
        detail = in_words(planner, cause)
    elif held == dataset.whole:
        detail = "every chunk is verified, and the files are being put in place"
    elif booked and not feeding:
        start = format_time(min(first for first, _ in booked) * round_s)
        slot = format_duration(planner.settings.slot_s)
        detail = f"booked from {start}; until then it waits for idle links, shared out every {slot}, most urgent first"
    else:
        detail = ""
    return DestinationView(
        site=name,
        state=standing.state,
        verified_bytes=dataset.bytes_in(held),
        estimate=as_datetime(expected_s) if expected_s and not standing.cause.blockers else None,
        fed_by=tuple(backbone.ends[link][0] for link in feeding),
        detail=detail,
        cause=cause,
    )


def in_words(planner: Planner, cause: Cause) -> str:
    """What blocks the destination now, or else what made it late."""
    return describe_blockers(cause) or describe(cause, {planner.backbone.names[site] for site in planner.down})


def estimate_s(
    planner: Planner, fill: Backfill, promise: Promise, site: int, now_s: float, booked_end: int | None = None
) -> float | None:
    """When the site should be complete: at the pace of this slot's orders, or by its bookings if they are sooner."""
    if site in planner.down:
        return None
    dataset, round_s, links = promise.dataset, planner.settings.round_s, planner.backbone.links_into[site]
    site_time = planner.site_time
    lacking = dataset.chunks - planner.holdings[dataset.id].get(site, 0).bit_count()
    gains = fill.gains.get(dataset.id, Counter())
    expected_s = math.inf if lacking else now_s
    if gain := sum(gains.get(link, 0) for link in links):
        expected_s = now_s + lacking / gain * (fill.end_round - fill.first_round) * round_s
    if site in promise.plan.served:
        arrival_s = max(now_s, min(expected_s, (booked_end or promise.end_round) * round_s))
        if not (landing := promise.plan.landings.get(site)):
            return arrival_s
        return max(arrival_s, min(arrival_s + site_time.seconds(landing.shares), landing.end_step * site_time.step_s))
    # Given up. Late work goes first on idle links, and those are at least the reserve.
    capacity = planner.timetable.capacity[links, planner.first_round - planner.timetable.origin]
    if not gain and (idle_bytes := int(capacity.sum()) * planner.settings.reserve):
        expected_s = now_s + lacking * dataset.chunk_bytes / idle_bytes * round_s
    return max(expected_s, (promise.end_round + 1) * round_s) if expected_s < now_s + 10**9 else None


def _booked_rounds(promise: Promise) -> dict[int, tuple[int, int]]:
    """For each link, its first booked round and the one after its last."""
    bookings = promise.plan.bookings
    links, first = np.unique(bookings[:, LINK], return_index=True)
    last = len(bookings) - 1 - np.unique(bookings[::-1, LINK], return_index=True)[1]
    spans = zip(bookings[first, ROUND].tolist(), (bookings[last, ROUND] + 1).tolist(), strict=True)
    return dict(zip(links.tolist(), spans, strict=True))


def _hops(planner: Planner, promise: Promise, times: dict[int, tuple[int, int]]) -> tuple[Hop, ...]:
    round_s, ends = planner.settings.round_s, planner.backbone.ends
    return tuple(
        Hop(
            *ends[link],
            promise.dataset.bytes_in(promise.plan.routes[link]),
            as_datetime(first * round_s),
            as_datetime(end * round_s),
        )
        for link, (first, end) in times.items()
    )


def timetable_view(planner: Planner) -> TimetableView:
    timetable, settings = planner.timetable, planner.settings
    step = TIMETABLE_SLOTS // TIMETABLE_STEPS * settings.rounds
    timetable.cover(planner.now_round, planner.now_round + step * TIMETABLE_STEPS)
    first = planner.now_round - timetable.origin
    booked, bookable = (
        rows[: timetable.links, first : first + step * TIMETABLE_STEPS].reshape(timetable.links, -1, step).sum(axis=2)
        for rows in (timetable.booked, timetable.bookable)
    )
    percent = (
        np.where(bookable > 0, np.ceil(100.0 * booked / np.maximum(bookable, 1)), 100).clip(0, 100).astype(np.int64)
    )
    start = as_datetime(planner.now_round * settings.round_s)
    return TimetableView(start, step * settings.round_s, tuple(planner.backbone.ends), percent.tolist())
