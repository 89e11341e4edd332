"""Checks the proof of a refusal: more must enter a set of sites than the links into it can be booked for.

Only the proof's choices are taken from it: the sites, the window and the claims. Every quantity is recomputed.
"""

import math
from collections.abc import Mapping

from duecast.audit.backbone import TB_PER_GBIT, Backbone
from duecast.audit.history import Proof, Settings
from duecast.audit.holdings import Copy
from duecast.model.scenario import ScenarioRequest

FIRST_BOOKABLE_ROUNDS = 1.25
"""The first round that can still be booked begins at most this many rounds after the answer."""
ROUNDING = 1e-6
RATE_ROUNDING = 1e-3


def flaw_in_proof(
    proof: Proof,
    t: float,
    request: ScenarioRequest,
    copies: Mapping[str, Copy],
    backbone: Backbone,
    settings: Settings | None,
    chunk_tb: float,
) -> str | None:
    """Judged by the rates declared at `t`. A site that is down counts as up, and a hidden fault closes nothing."""
    if settings is None:
        return "the history does not state its settings"
    round_s = settings.slot_s / settings.rounds
    # `end` is the last boundary a whole round before the horizon, so the horizon is less than two rounds after it.
    horizon_s = proof.end + 2 * round_s + ROUNDING
    if request.source in proof.sites or proof.sites.isdisjoint(request.destinations):
        return "its sites do not part the source from a destination"
    if proof.start > t + FIRST_BOOKABLE_ROUNDS * round_s + ROUNDING or request.deadline_s > horizon_s:
        return "its window leaves out time that could be booked"
    if len({claim.request for claim in proof.claims}) < len(proof.claims):
        return "it counts a claim twice"

    entering_tb_s = [
        TB_PER_GBIT * min(backbone.capacity[sender, site].gbps_at(t + lag) for lag in (-backbone.grace_s, 0))
        for site in proof.sites
        for sender in backbone.neighbours[site]
        if sender not in proof.sites
    ]
    unreported_tb = sum(entering_tb_s) * backbone.grace_s  # a real run's last chunks, for all the claims together
    for claim in proof.claims:
        if (copy := copies.get(claim.request)) is None or copy.answer.promised_s > horizon_s:
            return f"the claim of {claim.request} is no promise that falls due in the window"
        if proof.sites.isdisjoint(copy.request.destinations):
            return f"the claim of {claim.request} has no destination among the sites"
        missing_tb = _missing_tb(copy, proof.sites)
        unreported_tb -= max(0.0, claim.tb - missing_tb * (1 + ROUNDING) - ROUNDING)
        if unreported_tb < 0:
            return f"the claim of {claim.request} is {claim.tb:.2f} TB, but only {missing_tb:.2f} TB had yet to enter"
    # Only whole chunks are booked: the last one counts in full, and each link may have part of one left over.
    needed_tb = math.ceil(request.size_tb / chunk_tb - ROUNDING) * chunk_tb + sum(claim.tb for claim in proof.claims)
    window_s = (proof.end - proof.start) * settings.payload_share * (1 - settings.reserve) * (1 - RATE_ROUNDING)
    bookable_tb = sum(max(0.0, tb_s * window_s - chunk_tb) for tb_s in entering_tb_s)
    return None if needed_tb > bookable_tb else f"{needed_tb:.2f} TB are needed, and {bookable_tb:.2f} can be booked"


def _missing_tb(copy: Copy, sites: frozenset[str]) -> float:
    missing = copy.whole
    for site in sites:
        missing &= ~copy.held.get(site, 0)
    return missing.bit_count() * copy.answer.chunk_tb
