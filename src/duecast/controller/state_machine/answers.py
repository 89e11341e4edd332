"""The answer to the one question, in an operator's words: a promised finish, or why not and what would fit."""

from collections import OrderedDict
from collections.abc import Mapping
from dataclasses import replace
from typing import NamedTuple

import msgspec

from duecast.controller.state_machine.capacity import Capacity
from duecast.controller.state_machine.records import RequestRecord
from duecast.controller.state_machine.shortages import lacks_space, lacks_time
from duecast.controller.state_machine.sites import Sites
from duecast.controller.state_machine.terms import end_round_for, promised_s_for
from duecast.model.api import Claim, Offer, Proof, Refusal
from duecast.model.dataset import Dataset
from duecast.model.settings import Policy
from duecast.model.units import as_datetime, format_size, format_time
from duecast.planner.admission.cuts import Cut, CutProof, narrow_cuts
from duecast.planner.admission.decide import ASAP, OFFER, admit, earliest, most_destinations
from duecast.planner.admission.policies import objection
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import NO_PLAN, Plan, Promise

MOST_OFFERS = 256
"""Remembered with their plans, since a search need not find the same plan twice."""
MOST_CELLS = 16_000_000
"""Links times rounds. A week of 1,000 sites would take gigabytes, and seconds to lay out while answers wait."""
REPAIRING = "promises are being repaired after a fault, and they come first; ask again"
NO_OFFER = "too many of your questions are waiting to look for an offer"


class Ask(NamedTuple):
    id: str
    dataset: Dataset
    destinations: frozenset[int]
    deadline_s: float | None
    """None for as soon as possible."""


class Answers:
    def __init__(
        self, planner: Planner, capacity: Capacity, sites: Sites, requests: Mapping[str, RequestRecord]
    ) -> None:
        self._planner, self._capacity, self._sites, self._names = planner, capacity, sites, planner.backbone.names
        self._requests = requests
        self._offers: OrderedDict[tuple[int, frozenset[int], int], Plan] = OrderedDict()

    def answer(self, ask: Ask, *, dry_run: bool, claimed_round: int = 0) -> float | Refusal:
        """The promised finish, or a refusal. A repair that is under way has the rounds before `claimed_round`."""
        planner, settings = self._planner, self._planner.settings
        end_round = (
            self._horizon if ask.deadline_s is None else min(self._horizon, end_round_for(ask.deadline_s, settings))
        )
        promise = Promise(ask.id, ask.dataset, ask.destinations, end_round)
        refusal = self._obstacle(promise)
        if refusal is None:
            delay, planned = max(0, claimed_round - planner.first_round), None
            if ask.deadline_s is None:
                planned = earliest(planner, replace(promise, end_round=0), self._horizon, ASAP._replace(delay=delay))
            elif delay and claimed_round < end_round:
                planned = most_destinations(planner, promise, ASAP._replace(delay=delay))
            if planned and planned.destinations == promise.destinations:
                promise.end_round = self._remember(planned).end_round
            elif delay:
                return Refusal("no_plan_found", REPAIRING)
            verdict = admit(planner, promise, self._offers.get(_offer_key(promise)), dry_run=dry_run)
            if verdict.objection:
                return Refusal("policy", f"policy: {verdict.objection}")
            if verdict:
                as_asked = ask.deadline_s is not None and promise.end_round == end_round_for(ask.deadline_s, settings)
                return ask.deadline_s if ask.deadline_s and as_asked else promised_s_for(promise.end_round, settings)
            refusal = self._no_room(promise, ask.deadline_s or promised_s_for(end_round, settings), verdict.proof)
        if planner.hurried:
            return msgspec.structs.replace(refusal, reason=f"{refusal.reason}; {NO_OFFER}")
        return msgspec.structs.replace(refusal, offer=self._offer(promise))

    @property
    def _horizon(self) -> int:
        planner = self._planner
        rounds = planner.settings.horizon_slots * planner.settings.rounds
        return planner.now_round + min(rounds, MOST_CELLS // max(1, planner.timetable.links))

    def _unable(self, promise: Promise) -> frozenset[int]:
        """The destinations that are down or full."""
        planner = self._planner
        return frozenset(
            site for site in promise.destinations if site in planner.down or lacks_space(planner, promise.dataset, site)
        )

    def _obstacle(self, promise: Promise) -> Refusal | None:
        """A reason to refuse that has nothing to do with the links."""
        planner, dataset, holdings = self._planner, promise.dataset, self._planner.holdings[promise.dataset.id]
        missing = dataset.whole
        for site, chunks in holdings.items():
            missing &= ~0 if site in planner.down else ~chunks
        if missing and (down := sorted(holdings.keys() & planner.down)):
            return Refusal("site_down", f"site {self._names[down[0]]}, which holds the dataset, is down")
        if missing:
            return Refusal("no_plan_found", f"no site holds all of {dataset.name} any more; publish it again")
        for site in sorted(self._unable(promise)):
            if site in planner.down:
                return Refusal("site_down", f"site {self._names[site]} is down")
            return Refusal("no_space", lacks_space(planner, dataset, site) or "")
        return None

    def _no_room(self, promise: Promise, deadline_s: float, proof: CutProof | None) -> Refusal:
        planner = self._planner
        if promise.end_round <= planner.first_round:
            return Refusal("too_soon", f"nothing can be planned, sent and verified by {format_time(deadline_s)}")
        if not proof and (reason := lacks_time(planner, promise, deadline_s)):
            return Refusal("no_plan_found", reason)
        window = planner.window(promise.end_round)
        cuts = [proof.cut] if proof else narrow_cuts(planner, promise, window, promise.dataset.whole)
        proof = proof if proof and self._is_firm(proof) and self._covers(proof, deadline_s) else None
        if not cuts:
            return Refusal(
                "no_plan_found", f"no plan was found that reaches every destination by {format_time(deadline_s)}"
            )
        cut = cuts[0]
        reason = (
            f"{self._describe(cut)} can take {format_size(cut.free_bytes)} more by {format_time(deadline_s)}, "
            f"and this needs {format_size(cut.needed_bytes)}"
        )
        bottleneck = tuple(planner.backbone.ends[link] for link in cut.links)
        if proof:
            return Refusal("does_not_fit", reason, bottleneck, self._as_proof(proof))
        return Refusal("no_plan_found", f"no plan was found: as things are booked, {reason}", bottleneck)

    def _covers(self, proof: CutProof, deadline_s: float) -> bool:
        """Its window must not lean on the horizon, which nobody can check."""
        last_s = max([deadline_s, *(self._requests[id_].due_s for id_, _ in proof.claims)])
        return last_s <= (proof.end_round + 2) * self._planner.settings.round_s

    def _is_firm(self, proof: CutProof) -> bool:
        """It rests on no fault, which may end at any moment, and claims no chunk that may have arrived unreported."""
        current = not proof.claims or all(map(self._sites.is_current, proof.cut.inside))
        return current and not any(map(self._capacity.is_impaired, proof.cut.links.tolist()))

    def _describe(self, cut: Cut) -> str:
        """By the smaller side of the cut."""
        outside = set(range(len(self._names))) - cut.inside
        way, sites = ("into", cut.inside) if len(cut.inside) <= len(outside) else ("out of", outside)
        names = sorted(self._names[site] for site in sites)
        listed = ", ".join(names) if len(names) <= 5 else f"{', '.join(names[:4])} and {len(names) - 4} more sites"
        return f"the link {way} {listed}" if len(cut.links) == 1 else f"the {len(cut.links)} links {way} {listed}"

    def _as_proof(self, proof: CutProof) -> Proof:
        round_s = self._planner.settings.round_s
        return Proof(
            sites=tuple(sorted(self._names[site] for site in proof.cut.inside)),
            start=as_datetime(self._planner.first_round * round_s),
            end=as_datetime(proof.end_round * round_s),
            bookable_bytes=proof.bookable_bytes,
            needed_bytes=proof.cut.needed_bytes,
            claims=tuple(Claim(*claim) for claim in proof.claims),
        )

    def _offer(self, promise: Promise) -> Offer | None:
        planner, unable = self._planner, self._unable(promise)
        later = None if unable else earliest(planner, promise, self._horizon, OFFER)
        fewer = most_destinations(planner, replace(promise, destinations=promise.destinations - unable), OFFER)
        later, fewer = (each if each and self._allowed(each) else None for each in (later, fewer))
        if not (later or fewer):
            return None
        return Offer(
            as_datetime(promised_s_for(self._remember(later).end_round, planner.settings)) if later else None,
            tuple(sorted(self._names[site] for site in self._remember(fewer).destinations)) if fewer else (),
        )

    def _allowed(self, planned: Promise) -> bool:
        """An offer that a policy would refuse is no offer."""
        promise = replace(planned, plan=NO_PLAN)
        with self._planner.draft():
            self._planner.set_plan(promise, planned.plan)
            return objection(self._planner, promise) is None

    def _remember(self, planned: Promise) -> Promise:
        self._offers[_offer_key(planned)] = planned.plan
        while len(self._offers) > MOST_OFFERS:
            self._offers.popitem(last=False)
        return planned


def over_quota(ask: Ask, tenant: str, policy: Policy, owed_bytes: Mapping[str, int]) -> Refusal | None:
    quota_bytes = policy.quota_bytes.get(tenant, policy.quota_bytes.get("*"))
    owed, more = owed_bytes.get(tenant, 0), ask.dataset.size_bytes * len(ask.destinations)
    if quota_bytes is None or owed + more <= quota_bytes:
        return None
    return Refusal(
        "policy",
        f"policy: tenant {tenant} may have {format_size(quota_bytes)} on its way to destinations; "
        f"it has {format_size(owed)}, and this is {format_size(more)} more",
    )


def _offer_key(promise: Promise) -> tuple[int, frozenset[int], int]:
    """Without the dataset's id, so that the offer of a quote holds too. The checker sees to the rest."""
    return promise.dataset.chunks, promise.destinations, promise.end_round
