"""Naming the fault behind a damaged promise."""

import numpy as np

from duecast.model.orders import rate_at
from duecast.model.units import format_rate
from duecast.planner.kernel import Ints
from duecast.planner.planner import Planner
from duecast.planner.plans import LINK, ROUND, Promise
from duecast.planner.steiner import hops_from

CROWDED_OUT = "repairs of other promises took the reserve"


def fault_on(planner: Planner, bookings: Ints) -> str | None:
    """The first known fault that these bookings run into."""
    firsts = dict(bookings[::-1, : ROUND + 1].tolist())
    return next(filter(None, (fault_at(planner, link, round_) for link, round_ in firsts.items())), None)


def fault_at(planner: Planner, link: int, round_: int) -> str | None:
    backbone = planner.backbone
    for site in backbone.tails[link], backbone.heads[link]:
        if site in planner.down:
            return f"site {backbone.names[site]} is down"
    rates, round_s = planner.timetable.rates[link], planner.settings.round_s
    rate_bps = min(rate_at(rates, round_ * round_s), rate_at(rates, (round_ + 1) * round_s))
    if rate_bps < backbone.nominal_bps[link]:
        return f"link {backbone.describe(link)} fell to {format_rate(rate_bps)}"
    return None


def why_short(planner: Planner, promise: Promise, wanted: frozenset[int], short: frozenset[int]) -> str:
    """Why a plan no longer reaches the sites `short`: work that is overdue, or chunks that are gone."""
    backbone, holdings = planner.backbone, planner.holdings[promise.dataset.id]
    possible = planner.sift(promise, promise.plan.bookings, wanted)
    if not possible.short:
        overdue = possible.bookings[possible.bookings[:, ROUND] < planner.now_round]
        return fault_on(planner, overdue) or f"link {backbone.describe(overdue[0, LINK])} fell behind its orders"
    expected = dict(holdings)
    for link, chunks in promise.plan.routes.items():
        expected[backbone.heads[link]] = expected.get(backbone.heads[link], 0) | chunks
    senders = ((backbone.tails[link], chunks) for link, chunks in promise.plan.routes.items())
    loser = next((site for site, chunks in senders if chunks & ~expected.get(site, 0)), min(short))
    return f"site {backbone.names[loser]} lost chunks that it had verified"


def why_not_landed(planner: Planner, promise: Promise, site: int) -> str:
    """For a destination that still has a plan when its time is almost up."""
    name, left = planner.backbone.names[site], planner.sift(promise, promise.plan.bookings, frozenset([site]))
    if site in planner.down:
        return f"site {name} is down"
    if len(left.bookings):
        behind = f"link {planner.backbone.describe(left.bookings[0, LINK])} fell behind its orders"
        return fault_on(planner, left.bookings) or promise.cause or behind
    return promise.cause if left.short and promise.cause else f"site {name} has not put the files in place"


def behind_crowding(planner: Planner, site: int) -> str:
    """A miss must name a fault, also if the promise ran into none itself. So it is the one nearest to the site."""
    backbone, links = planner.backbone, planner.timetable.links
    hops = hops_from(backbone.graph, np.ones(links), backbone.mask([site]))[backbone.graph.head]
    farthest_first = np.argsort(hops, kind="stable")[::-1]
    fault = fault_on(planner, np.stack([farthest_first, np.full(links, planner.now_round)], axis=1))
    return f"{fault}, and {CROWDED_OUT}" if fault else CROWDED_OUT
