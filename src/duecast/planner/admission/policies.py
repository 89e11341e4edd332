"""Opt-in reasons to refuse a request that fits. Each looks at a plan that is in the timetable, within a draft."""

import numpy as np

from duecast.model.units import format_duration
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import LINK, Promise
from duecast.planner.timetable.table import free_bytes


def objection(planner: Planner, promise: Promise) -> str | None:
    policy = planner.settings.policy
    return (_too_dear(planner, promise) if policy.congestion_prices else None) or (
        _crowds_out_urgent_copies(planner, promise) if policy.urgent_share else None
    )


def _too_dear(planner: Planner, promise: Promise) -> str | None:
    """Its share of congested links would deliver more if it went to other requests."""
    worth = planner.prices().worth
    costs = {link: worth[link] * chunks.bit_count() for link, chunks in promise.plan.routes.items()}
    ratio = sum(costs.values()) / (promise.dataset.chunks * len(promise.destinations))
    if ratio <= 1:
        return None
    dearest = planner.backbone.describe(max(costs, key=costs.__getitem__))
    return f"its links, above all {dearest}, are congested: other requests would deliver {ratio:.2f} times as much"


def _crowds_out_urgent_copies(planner: Planner, promise: Promise) -> str | None:
    policy, timetable = planner.settings.policy, planner.timetable
    soon = planner.first_round + int(policy.urgent_s / planner.settings.round_s)
    if promise.end_round <= soon:
        return None
    links = np.unique(promise.plan.until(soon)[:, LINK])
    bookable = timetable.bookable[links, planner.first_round - timetable.origin : soon - timetable.origin].sum(axis=1)
    crowded = links[free_bytes(planner.window(soon), links, 1) < policy.urgent_share * bookable]
    if not len(crowded):
        return None
    kept = f"{policy.urgent_share:.0%} of link {planner.backbone.describe(crowded[0])}"
    return f"{kept} is kept for copies that are due within {format_duration(policy.urgent_s)}"
