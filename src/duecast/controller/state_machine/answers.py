"""The answer to the one question, in an operator's words: a promised finish, or why not and what would fit.

`Answers` runs on the leader, and `_Inquiry` on a replica, where it does the searching. Several searches run at once,
each on the state at its start, so two may propose the same room. The leader takes the first, and searches again for
the second. A refusal needs no such care: it was true at a moment between the question and the answer.
"""

import math
from collections import OrderedDict, defaultdict
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import msgspec

from duecast.controller.state_machine.capacity import Capacity
from duecast.controller.state_machine.replanning import LONG_REPAIR_S, Replanner
from duecast.controller.state_machine.requests import Requests
from duecast.controller.state_machine.shortages import lacks_space, lacks_time
from duecast.controller.state_machine.sites import Sites
from duecast.controller.state_machine.tasks import WAIT, OutOfTime, Search, ShouldStop, Task, search
from duecast.controller.state_machine.terms import end_round_for, promised_s_for
from duecast.model.api import Claim, Offer, Proof, Refusal
from duecast.model.dataset import Dataset
from duecast.model.errors import Unavailable
from duecast.model.settings import Policy
from duecast.model.units import as_datetime, format_size, format_time
from duecast.planner.admission.cuts import Cut, CutProof, must_cross_bytes
from duecast.planner.admission.decide import Verdict, admit, asap, delayed, offer_fewer, offer_later
from duecast.planner.admission.policies import objection
from duecast.planner.admission.rebook import rebook
from duecast.planner.budget import Budget
from duecast.planner.state import Planner, Proposal
from duecast.planner.timetable.plans import NO_PLAN, Plan, Promise
from duecast.planner.timetable.table import Limit, overbooked

MAX_OFFERS = 256
"""For each tenant. They are remembered with their plans, since a search need not find the same plan twice."""
MAX_CELLS = 16_000_000
"""Links times rounds. A week of 1,000 sites would take gigabytes, and seconds to lay out while answers wait."""
MAX_SEARCHES = 100
"""For one answer. On a real controller the call's deadline comes first."""
OFFER_S = 1.5
"""The most by which looking for an offer delays a refusal."""
MAX_PAUSE_S = 2.0
NEWCOMER = "newcomer"
"""Stands for the id of a request until it is accepted."""
REPAIRING = "promises are being repaired after a fault, and they come first; ask again"
NO_OFFER = "there was no time to look for an offer"
OUT_OF_TIME = Refusal("no_plan_found", "no plan was found in the time that an answer may take")

_OfferKey = tuple[int, frozenset[int], int]


class Ask(NamedTuple):
    dataset: Dataset
    destinations: frozenset[int]
    deadline_s: float | None
    """None for as soon as possible."""
    source: int | None = None
    """Only for a quote, whose dataset is just a size: the site that is supposed to hold it."""


class Yes(NamedTuple):
    promised_s: float
    promise: Promise


class _No(NamedTuple):
    refusal: Refusal
    proof: CutProof | None = None
    """As found on the replica. Until the leader has confirmed it, the refusal is only `no_plan_found`."""
    proved_reason: str = ""


class Answers:
    def __init__(
        self, planner: Planner, capacity: Capacity, sites: Sites, requests: Requests, replanner: Replanner
    ) -> None:
        self._planner, self._capacity, self._sites = planner, capacity, sites
        self._requests, self._replanner = requests, replanner
        self._offers: defaultdict[str, OrderedDict[_OfferKey, Plan]] = defaultdict(OrderedDict)
        self._paused_until_s = -math.inf

    def answer(self, ask: Ask, tenant: str) -> Task[Yes | Refusal]:
        """With a yes the planner has the promise, under the next request's id, unless it is for a quote."""
        planner, asked_s = self._planner, self._planner.now_s
        for _ in range(MAX_SEARCHES):
            claimed_round = yield from self._wait_for_repairs()
            if refusal := over_quota(ask, tenant, planner.settings.policy, self._requests.owed_bytes):
                return refusal
            inquiry = _Inquiry(planner, ask)
            if claimed_round >= inquiry.promise.end_round > planner.first_round:
                if (yield from self._outlast_repair(asked_s + LONG_REPAIR_S)):
                    continue
                return inquiry.obstacle() or Refusal("no_plan_found", REPAIRING)
            offered = self._offers[tenant].get(_offer_key(inquiry.promise))
            try:
                answer, moves = yield from search(Search(partial(_find_plan, ask, offered, claimed_round)))
            except OutOfTime:
                break
            if isinstance(answer, _No):
                return (yield from self._refuse(ask, tenant, answer))
            if ask.source is not None:
                return answer
            if (yield from self._wait_for_repairs()) <= claimed_round and self._commit(ask, tenant, answer, moves):
                return answer
        return OUT_OF_TIME

    @contextmanager
    def paused(self) -> Iterator[None]:
        """Newcomers wait, though only for a moment, so that a change of capacity can catch up with them."""
        self._paused_until_s = self._planner.now_s + MAX_PAUSE_S
        try:
            yield
        finally:
            self._paused_until_s = -math.inf

    def _wait_for_repairs(self) -> Task[int]:
        """Damaged promises have first claim. Returns the first round that a repair which is still going cannot use."""
        while not self._replanner.takes_newcomers(self._planner.now_s) or self._planner.now_s < self._paused_until_s:
            yield WAIT
        return self._replanner.claimed_round(self._planner.now_s) if self._replanner.repairing else 0

    def _outlast_repair(self, until_s: float) -> Task[bool]:
        """For a request that a long repair leaves no rounds for. Returns whether the repair has ended by then."""
        with suppress(Unavailable):  # the call cannot wait
            while self._replanner.repairing and self._planner.now_s < until_s:
                yield WAIT
        return not self._replanner.repairing

    def _commit(self, ask: Ask, tenant: str, yes: Yes, moves: Proposal) -> bool:
        """Makes the promise, if all that its search took for granted is still so."""
        self._requests.check_room(tenant, ask.dataset)
        planner, promise, plan = self._planner, yes.promise, yes.promise.plan
        promise.id, promise.plan = self._requests.next_id(), NO_PLAN
        if _Inquiry(planner, ask).obstacle() or over_quota(
            ask, tenant, planner.settings.policy, self._requests.owed_bytes
        ):
            return False
        planner.timetable.cover(planner.now_round, promise.end_round)
        if planner.closed_links(promise)[list(plan.routes)].any():
            return False
        for as_found in (True,) if moves else (True, False):
            with planner.draft() as draft:
                planner.set_plan(promise, plan)
                draft.kept = (
                    (bool(moves) or not _collides(planner, promise) if as_found else rebook(planner, promise, plan))
                    and planner.propose(draft, moves, Limit.BOOKABLE)
                    and not objection(planner, promise)
                )
            if draft.kept:
                planner.register(promise)
                return True
        return False

    def _refuse(self, ask: Ask, tenant: str, no: _No) -> Task[Refusal]:
        refusal, offer, remark = no.refusal, None, ""
        if refusal.kind != "policy" and refusal.reason != REPAIRING:
            try:
                found = yield from search(Search(partial(_find_offer, ask), limit_s=OFFER_S, optional=True))
                offer = self._remember(tenant, *found.value)
            except OutOfTime:
                remark = f"; {NO_OFFER}"
        if proof := no.proof and self._confirm(no.proof, ask):
            refusal = Refusal("does_not_fit", no.proved_reason, refusal.bottleneck, proof)
        return msgspec.structs.replace(refusal, reason=refusal.reason + remark, offer=offer)

    def _remember(self, tenant: str, offer: Offer | None, planned: list[Promise]) -> Offer | None:
        offers = self._offers[tenant]
        offers.update((_offer_key(each), each.plan) for each in planned)
        while len(offers) > MAX_OFFERS:
            offers.popitem(last=False)
        return offer

    def _confirm(self, found: CutProof, ask: Ask) -> Proof | None:
        """The proof with its sums taken again, as things are now, if it still holds and anyone could check it."""
        planner, timetable, cut = self._planner, self._planner.timetable, found.cut
        promises = (planner.promises[id_] for id_, _ in found.claims if id_ in planner.promises)
        claims = [Claim(each.id, size) for each in promises if (size := must_cross_bytes(planner, each, cut.inside))]
        timetable.cover(planner.now_round, found.end_round)
        rounds = slice(planner.first_round - timetable.origin, found.end_round - timetable.origin)
        bookable_bytes, round_s = int(timetable.bookable[cut.links, rounds].sum()), planner.settings.round_s
        inside_holds = not cut.inside.isdisjoint(planner.holdings.get(ask.dataset.id, ()))
        if inside_holds or bookable_bytes - sum(claim.size_bytes for claim in claims) >= cut.needed_bytes:
            return None
        # Its window must not lean on the horizon, which nobody can check.
        due_s = [ask.deadline_s or found.end_round * round_s, *(self._requests.by_id[c.request].due_s for c in claims)]
        if max(due_s) > (found.end_round + 2) * round_s or found.end_round <= planner.first_round:
            return None
        # It must not rest on a fault, which may end at any moment, nor claim a chunk that may have arrived unreported.
        if any(map(self._capacity.is_impaired, cut.links.tolist())):
            return None
        if claims and not all(map(self._sites.is_current, cut.inside)):
            return None
        return Proof(
            sites=tuple(sorted(planner.backbone.names[site] for site in cut.inside)),
            start=as_datetime(planner.first_round * round_s),
            end=as_datetime(found.end_round * round_s),
            bookable_bytes=bookable_bytes,
            needed_bytes=cut.needed_bytes,
            claims=tuple(claims),
        )


def _collides(planner: Planner, promise: Promise) -> bool:
    """A quick look that spares the checker most lost races. What it shares with another request may stay overbooked."""
    window = planner.window(promise.end_round)
    return not planner.siblings(promise) and bool(overbooked(window, promise.plan.bookings).any())


def _find_plan(ask: Ask, offered: Plan | None, claimed_round: int, planner: Planner, stop: ShouldStop) -> Yes | _No:
    with _supposing(planner, ask):
        return _Inquiry(planner, ask, stop).answer(offered, claimed_round)


def _find_offer(ask: Ask, planner: Planner, stop: ShouldStop) -> tuple[Offer | None, list[Promise]]:
    with _supposing(planner, ask):
        return _Inquiry(planner, ask, stop).offer()


@contextmanager
def _supposing(planner: Planner, ask: Ask) -> Iterator[None]:
    if ask.source is not None:
        planner.hold(ask.source, ask.dataset.id, ask.dataset.whole, landed=True)
    try:
        yield
    finally:
        if ask.source is not None:
            planner.hold(ask.source, ask.dataset.id, 0)


class _Inquiry:
    """One question, put to one state of the planner."""

    def __init__(self, planner: Planner, ask: Ask, should_stop: ShouldStop = bool) -> None:
        self._planner, self._ask, self._names = planner, ask, planner.backbone.names
        self._budget = Budget(should_stop=should_stop)
        rounds = planner.settings.horizon_slots * planner.settings.rounds
        self._horizon = horizon = planner.now_round + min(rounds, MAX_CELLS // max(1, planner.timetable.links))
        end_round = horizon if ask.deadline_s is None else min(horizon, end_round_for(ask.deadline_s, planner.settings))
        self.promise = Promise(NEWCOMER, ask.dataset, ask.destinations, end_round)

    def answer(self, offered: Plan | None, claimed_round: int) -> Yes | _No:
        """A repair that is under way has the rounds before `claimed_round`. Plans that must move are left as kept."""
        planner, promise, deadline_s = self._planner, self.promise, self._ask.deadline_s
        settings = planner.settings
        if refusal := self.obstacle():
            return _No(refusal)
        delay, planned, end_round = max(0, claimed_round - planner.first_round), None, promise.end_round
        if deadline_s is None:
            planned = asap(planner, promise, self._horizon, self._budget, delay)
        elif delay and claimed_round < end_round:
            planned = delayed(planner, promise, self._budget, delay)
        if planned:
            promise.end_round, offered = planned.end_round, planned.plan
        elif delay:
            return _No(Refusal("no_plan_found", REPAIRING))
        verdict = admit(planner, promise, self._budget, offered)
        if verdict.objection:
            return _No(Refusal("policy", f"policy: {verdict.objection}"))
        if not verdict:
            return self._no_room(promise, deadline_s or promised_s_for(end_round, settings), verdict)
        as_asked = deadline_s is not None and promise.end_round == end_round_for(deadline_s, settings)
        promised = replace(promise)
        planner.withdraw(promise)
        return Yes(deadline_s if deadline_s and as_asked else promised_s_for(promise.end_round, settings), promised)

    def _unable(self, promise: Promise) -> frozenset[int]:
        """The destinations that are down or full."""
        planner, dataset = self._planner, promise.dataset
        return frozenset(
            site for site in promise.destinations if site in planner.down or lacks_space(planner, dataset, site)
        )

    def obstacle(self) -> Refusal | None:
        """A reason to refuse that has nothing to do with the links."""
        promise = self.promise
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

    def _no_room(self, promise: Promise, deadline_s: float, verdict: Verdict) -> _No:
        planner, deadline = self._planner, format_time(deadline_s)
        if promise.end_round <= planner.first_round:
            return _No(Refusal("too_soon", f"nothing can be planned, sent and verified by {deadline}"))
        cut, proof = verdict.bottleneck, verdict.proof
        if not proof and (reason := lacks_time(planner, promise, deadline_s)):
            return _No(Refusal("no_plan_found", reason))
        if cut is None:
            return _No(Refusal("no_plan_found", f"no plan was found that reaches every destination by {deadline}"))
        reason = (
            f"{self._describe(cut)} can take {format_size(cut.free_bytes)} more by {deadline}, "
            f"and this needs {format_size(cut.needed_bytes)}"
        )
        bottleneck = tuple(planner.backbone.ends[link] for link in cut.links)
        unproved = Refusal("no_plan_found", f"no plan was found: as things are booked, {reason}", bottleneck)
        return _No(unproved, proof, reason)

    def _describe(self, cut: Cut) -> str:
        """By the smaller side of the cut."""
        outside = set(range(len(self._names))) - cut.inside
        way, sites = ("into", cut.inside) if len(cut.inside) <= len(outside) else ("out of", outside)
        names = sorted(self._names[site] for site in sites)
        listed = ", ".join(names) if len(names) <= 5 else f"{', '.join(names[:4])} and {len(names) - 4} more sites"
        return f"the link {way} {listed}" if len(cut.links) == 1 else f"the {len(cut.links)} links {way} {listed}"

    def offer(self) -> tuple[Offer | None, list[Promise]]:
        """What would fit instead, and the plans behind that."""
        planner, promise, unable = self._planner, self.promise, self._unable(self.promise)
        later = None if unable else offer_later(planner, promise, self._horizon, self._budget)
        fewer = offer_fewer(planner, replace(promise, destinations=promise.destinations - unable), self._budget)
        later, fewer = (each if each and self._allowed(each) else None for each in (later, fewer))
        offer = Offer(
            as_datetime(promised_s_for(later.end_round, planner.settings)) if later else None,
            tuple(sorted(self._names[site] for site in fewer.destinations)) if fewer else (),
        )
        return offer if later or fewer else None, [each for each in (later, fewer) if each]

    def _allowed(self, planned: Promise) -> bool:
        """An offer that a policy would refuse is no offer."""
        promise = replace(planned, plan=NO_PLAN)
        with self._planner.draft():
            self._planner.set_plan(promise, planned.plan)
            return objection(self._planner, promise) is None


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


def _offer_key(promise: Promise) -> _OfferKey:
    """Without the dataset's id, so that the offer of a quote holds too. The checker sees to the rest."""
    return promise.dataset.chunks, promise.destinations, promise.end_round
