"""The share kept for urgent copies: an opt-in reason to refuse a request that fits.

It is trunk reservation. First come, first served favours whoever asks furthest ahead, so under load the next hours are
always sold out. With this policy a request that is not urgent must leave free, on each link that it uses, a share of
what the link carries in the time that counts as urgent. It must do so within that time, if it books any of it, and by
its own deadline. Without the second rule the later hours sell out, and become the next hours.
"""

import numpy as np

from duecast.model.units import format_duration
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import LINK, Promise
from duecast.planner.timetable.table import free_bytes


def objection(planner: Planner, promise: Promise) -> str | None:
    """Why the policy refuses this promise, whose plan is in the timetable within a draft."""
    policy, timetable, first = planner.settings.policy, planner.timetable, planner.first_round
    soon = first + int(policy.urgent_s / planner.settings.round_s)
    if not policy.urgent_share or promise.end_round <= soon:
        return None
    columns = slice(first - timetable.origin, soon - timetable.origin)
    kept_bytes = policy.urgent_share * timetable.bookable.sums(slice(timetable.links), columns)
    for end_round in soon, promise.end_round:
        links = np.unique(promise.plan.until(end_round)[:, LINK])
        crowded = links[free_bytes(planner.window(end_round), links, 1) < kept_bytes[links]]
        if len(crowded):
            share = f"{policy.urgent_share:.0%} of link {planner.backbone.describe(crowded[0])}"
            return f"{share} is kept for copies that are due within {format_duration(policy.urgent_s)}"
    return None
