"""Naming the fault behind a damaged promise."""

from collections import defaultdict

import numpy as np

from duecast.model.orders import rate_at
from duecast.model.units import format_rate
from duecast.planner.graph.steiner import hops_from
from duecast.planner.kernel import Ints
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import LINK, ROUND, Promise

CROWDED_OUT = "repairs of other promises took the reserve"
_AFTER = ", after "


def fault_on(planner: Planner, bookings: Ints) -> str | None:
    """The first known fault that these bookings run into."""
    return next(iter(_faults(planner, bookings).values()), None)


def _faults(planner: Planner, bookings: Ints) -> dict[int, str]:
    firsts = dict(bookings[::-1, : ROUND + 1].tolist())
    return {link: fault for link, round_ in firsts.items() if (fault := fault_at(planner, link, round_))}


def fault_at(planner: Planner, link: int, round_: int) -> str | None:
    """Planned work is no fault: it was accepted only because it broke no promise."""
    backbone = planner.backbone
    for site in backbone.tails[link], backbone.heads[link]:
        if site in planner.down:
            return f"site {backbone.names[site]} is down"
    rates, round_s = planner.timetable.rates[link], planner.settings.round_s
    planned = planner.planned_rates.get(link, ((0.0, backbone.nominal_bps[link]),))
    edges_s = round_ * round_s, (round_ + 1) * round_s
    low_bps = [rate_at(rates, at_s) for at_s in edges_s if rate_at(rates, at_s) < rate_at(planned, at_s)]
    return f"link {backbone.describe(link)} fell to {format_rate(min(low_bps))}" if low_bps else None


def blame_hit(planner: Planner, promise: Promise, hit: Ints) -> None:
    """These bookings cannot stand. Where no fault lies on them, an earlier cause says more than the crowding."""
    if faults := _faults(planner, hit):
        planner.last_fault = promise.cause = next(iter(faults.values()))
    promise.cause = promise.cause or CROWDED_OUT
    crowded = _downstream(planner, promise, dict.fromkeys(hit[:, LINK].tolist(), CROWDED_OUT))
    promise.causes = crowded | promise.causes | _downstream(planner, promise, faults)


def blame_shortfall(planner: Planner, promise: Promise, wanted: frozenset[int]) -> None:
    """Its plan no longer reaches all of `wanted`: work is overdue, or chunks are gone."""
    possible = planner.sift(promise, promise.plan.bookings, wanted)
    overdue = possible.bookings[possible.bookings[:, ROUND] < planner.now_round]
    behind = {link: _fell_behind(planner, link) for link in dict.fromkeys(overdue[:, LINK].tolist())}
    faults = _faults(planner, overdue)
    for site, cause in _downstream(planner, promise, behind).items():
        # A repair leaves less slack, so what made it necessary is still worth naming.
        root = promise.causes.get(site, cause).rpartition(_AFTER)[2]
        promise.causes[site] = cause if root == cause else f"{cause}{_AFTER}{root}"
    promise.causes |= _downstream(planner, promise, faults)
    if possible.short:
        promise.cause = _who_lost_chunks(planner, promise, possible.short)
        promise.causes |= dict.fromkeys(possible.short & wanted, promise.cause)
    else:
        promise.cause = next(iter((faults or behind).values()))
    if possible.short or faults:
        planner.last_fault = promise.cause


def _downstream(planner: Planner, promise: Promise, causes: dict[int, str]) -> dict[int, str]:
    """Gives each destination the cause of the first of these links that the plan leads from to there."""
    backbone, onward = planner.backbone, defaultdict[int, list[int]](list)
    for link in promise.plan.routes:
        onward[backbone.tails[link]].append(backbone.heads[link])
    reached: dict[int, str] = {}
    for link, cause in causes.items():
        sites = [backbone.heads[link]]
        while sites:
            if (site := sites.pop()) not in reached:
                reached[site] = cause
                sites += onward[site]
    return {site: cause for site, cause in reached.items() if site in promise.plan.served}


def _fell_behind(planner: Planner, link: int) -> str:
    return f"link {planner.backbone.describe(link)} fell behind its orders"


def _who_lost_chunks(planner: Planner, promise: Promise, short: frozenset[int]) -> str:
    backbone, expected = planner.backbone, dict(planner.holdings[promise.dataset.id])
    for link, chunks in promise.plan.routes.items():
        expected[backbone.heads[link]] = expected.get(backbone.heads[link], 0) | chunks
    senders = ((backbone.tails[link], chunks) for link, chunks in promise.plan.routes.items())
    loser = next((site for site, chunks in senders if chunks & ~expected.get(site, 0)), min(short))
    return f"site {backbone.names[loser]} lost chunks that it had verified"


def why_not_landed(planner: Planner, promise: Promise, site: int) -> str:
    """For a destination whose time is almost up."""
    name, left = planner.backbone.names[site], planner.sift(promise, promise.plan.bookings, frozenset([site]))
    if site in planner.down:
        return f"site {name} is down"
    if len(left.bookings):
        earlier = promise.causes.get(site)
        return fault_on(planner, left.bookings) or earlier or _fell_behind(planner, left.bookings[0, LINK])
    return (left.short and promise.cause_at(site)) or f"site {name} has not put the files in place"


def with_a_fault(planner: Planner, site: int, cause: str) -> str:
    """A miss must name one, also if the promise ran into none itself: the nearest to the site, or else the latest."""
    if not cause.endswith(CROWDED_OUT):
        return cause
    backbone, links = planner.backbone, planner.timetable.links
    hops = hops_from(backbone.graph, np.ones(links), backbone.mask([site]))[backbone.graph.head]
    farthest_first = np.argsort(hops, kind="stable")[::-1]
    fault = fault_on(planner, np.stack([farthest_first, np.full(links, planner.now_round)], axis=1))
    return (
        cause.replace(CROWDED_OUT, f"{fault}, and {CROWDED_OUT}") if (fault := fault or planner.last_fault) else cause
    )
