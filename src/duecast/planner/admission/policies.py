"""Opt-in reasons to refuse a request that fits. Each looks at a plan that is in the timetable, within a draft."""

import numpy as np

from duecast.model.units import format_duration
from duecast.planner.graph.steiner import steiner_tree
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import LINK, Promise
from duecast.planner.timetable.table import free_bytes

MEMORY_S = 6 * 3600
MAX_LEARNED_SHARE = 0.3


def note_request(planner: Planner, promise: Promise) -> None:
    """Counts an urgent request, accepted or not, against the links of its cheapest tree."""
    settings, backbone = planner.settings, planner.backbone
    holders = backbone.mask(list(planner.holdings[promise.dataset.id]))
    wanted = backbone.mask(promise.destinations) & ~holders
    is_urgent = (promise.end_round - planner.first_round) * settings.round_s <= settings.policy.urgent_s
    if settings.policy.learned_share and is_urgent and wanted.any() and holders.any():
        # The size is capped, since much of a huge request would be refused whatever was kept for it.
        size_bytes = min(promise.dataset.size_bytes, int(planner.timetable.bookable[:1, 0].sum()) * 48)
        tree = steiner_tree(backbone.graph, planner.prices().scarcity, holders, wanted, len(wanted), False)
        planner.urgent_demand[tree] += size_bytes * _weight(planner)


def _weight(planner: Planner) -> float:
    """Only for the simulator, whose clock starts at zero."""
    return float(np.exp(min(600, planner.now_s / MEMORY_S)))


def objection(planner: Planner, promise: Promise) -> str | None:
    policy = planner.settings.policy
    return (_too_dear(planner, promise) if policy.congestion_prices else None) or (
        _crowds_out_urgent_copies(planner, promise) if policy.urgent_share or policy.learned_share else None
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
    rate = planner.urgent_demand[links] / _weight(planner) * policy.urgent_s / MEMORY_S
    kept_bytes = np.minimum(MAX_LEARNED_SHARE * bookable, policy.learned_share * rate)
    crowded = links[free_bytes(planner.window(soon), links, 1) < np.maximum(policy.urgent_share * bookable, kept_bytes)]
    if not len(crowded):
        return None
    kept = f"{policy.urgent_share:.0%} of link {planner.backbone.describe(crowded[0])}"
    return f"{kept} is kept for copies that are due within {format_duration(policy.urgent_s)}"
