"""Admission: a request is promised for all its destinations or for none.

The router looks for a plan in the capacity that is free. If it finds none, a cut may prove that none exists. If there
is no such proof, other promises are rerouted for as long as the search's budget lasts.

The searches for the earliest finish and for the most destinations serve `--asap`, and the offer that comes with a no.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from duecast.planner.admission.cuts import Cut, CutProof, narrow_cuts, prove
from duecast.planner.admission.policies import objection
from duecast.planner.admission.reroute import book_rerouting
from duecast.planner.booking import book, serve
from duecast.planner.budget import Budget
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import FIRST_STEP, NO_PLAN, SITE, STEPS_PER_ROUND, Plan, Promise
from duecast.planner.timetable.table import Limit

ADMISSION_WORK = 700_000
"""The budget of one request on an idle backbone. It pays for 900 trees on 40 sites, and 36 on 1,000."""
HEADROOM_POWER = 4
"""That work is scaled by this power of the backbone's headroom: on a full one there is nowhere to reroute to."""
ASAP_WORK, OFFER_WORK = 2_000_000, 100_000
ASAP_PRECISION, OFFER_PRECISION = 0.02, 0.1
"""How close to the earliest finish the search must come, as a share of the wait."""
OFFER_DELAY_ROUNDS = 1
"""An offer's plan leaves this many rounds alone, so that it can still be taken a little later."""
MAX_TRIES = 6
"""The most sets of destinations that an offer tries, and the most cuts that are asked for a bound on the finish."""


class Verdict(NamedTuple):
    fits: bool
    objection: str | None = None
    """Why a policy refuses the request, although it fits."""
    proof: CutProof | None = None
    bottleneck: Cut | None = None
    """The narrowest cut that has too little free as things are booked, if there is one."""

    def __bool__(self) -> bool:
        return self.fits and not self.objection


def admit(planner: Planner, promise: Promise, budget: Budget, offered: Plan | None = None) -> Verdict:
    """Book a new promise, or leave the timetable exactly as it was. `offered` is a plan that fitted a moment ago."""
    with planner.draft() as draft:
        if offered and planner.still_fits(promise, offered):
            planner.set_plan(promise, offered)
        elif not (found := _search(planner, promise, budget)):
            return found
        verdict = Verdict(fits=True, objection=objection(planner, promise))
        if not verdict:
            return verdict
        if not planner.keep(draft):
            return Verdict(fits=False)
    planner.register(promise)
    return verdict


def _search(planner: Planner, promise: Promise, budget: Budget) -> Verdict:
    budget, whole = budget.part(ADMISSION_WORK * planner.prices().headroom ** HEADROOM_POWER), promise.dataset.whole
    router, has_time = planner.router(promise, budget), not serve(planner, promise, promise.destinations)
    routers = [router]
    if planner.siblings(promise):  # an offer may have moved their plans, which only a search like its own will do again
        routers.append(planner.router(promise, budget, rough=True))
    if has_time and any(book(planner, promise, whole, each) for each in routers):
        return Verdict(fits=True)
    cuts = narrow_cuts(planner, promise, planner.window(promise.end_round), whole)
    if proof := prove(planner, promise, cuts):
        return Verdict(fits=False, proof=proof, bottleneck=proof.cut)
    if has_time and book_rerouting(planner, promise, whole, router.bottlenecks, Limit.BOOKABLE, budget):
        return Verdict(fits=True)
    return Verdict(fits=False, bottleneck=cuts[0] if cuts else None)


def asap(planner: Planner, promise: Promise, last_round: int, budget: Budget, delay: int = 0) -> Promise | None:
    """The promise with a plan that ends as early as can be found, and by `last_round`. Books nothing."""
    search = _Trial(planner, budget.part(ASAP_WORK), delay, rough=False)
    return search.earliest(replace(promise, end_round=0), last_round, ASAP_PRECISION)


def delayed(planner: Planner, promise: Promise, budget: Budget, delay: int) -> Promise | None:
    """The promise with a plan that leaves the next `delay` rounds alone. Books nothing."""
    return _Trial(planner, budget.part(ADMISSION_WORK), delay, rough=False).plan(promise)[0]


def offer_later(planner: Planner, promise: Promise, last_round: int, budget: Budget) -> Promise | None:
    """The promise with a later end, by `last_round`, and a plan for that. Books nothing."""
    search = _Trial(planner, budget.part(OFFER_WORK), OFFER_DELAY_ROUNDS, rough=True)
    return search.earliest(promise, last_round, OFFER_PRECISION)


def offer_fewer(planner: Planner, promise: Promise, budget: Budget) -> Promise | None:
    """The promise with a plan for as many of its destinations as can be found. Books nothing."""
    return _Trial(planner, budget.part(OFFER_WORK), OFFER_DELAY_ROUNDS, rough=True).most_destinations(promise)


def fewer(destinations: frozenset[int], stranded: frozenset[int]) -> frozenset[int]:
    """The destinations to try next. If all of them were stranded, half may yet fit."""
    return destinations - stranded if stranded and destinations - stranded else frozenset(sorted(destinations)[1::2])


class _Trial:
    """Tries variants of a request against the free capacity, without booking them or moving anything else."""

    def __init__(self, planner: Planner, budget: Budget, delay: int, *, rough: bool) -> None:
        self._planner, self._budget, self._delay, self._rough = planner, budget, delay, rough

    def plan(self, promise: Promise) -> tuple[Promise | None, frozenset[int]]:
        """A copy of the promise with a plan. Or None, and the destinations that could not be reached."""
        planner, promise, rough = self._planner, replace(promise, plan=NO_PLAN), self._rough or self._budget.exhausted
        router = planner.router(promise, self._budget, delay=self._delay, rough=rough)
        with planner.draft():
            if busy := serve(planner, promise, promise.destinations):
                return None, busy
            if not book(planner, promise, promise.dataset.whole, router):
                return None, router.stranded
            if self._delay and (busy := self._working_too_soon(promise)):
                return None, busy & promise.destinations
            return replace(promise), frozenset()

    def _working_too_soon(self, promise: Promise) -> frozenset[int]:
        """The sites at which the plan books time of its own within the rounds that it is to leave alone."""
        planner, work = self._planner, promise.plan.work
        own = planner.plans[promise.dataset.id].only_in([work])
        return frozenset(own[own[:, FIRST_STEP] < planner.first_step + self._delay * STEPS_PER_ROUND, SITE].tolist())

    def earliest(self, promise: Promise, last_round: int, precision: float) -> Promise | None:
        """Doubles the step from the cuts' lower bound until a plan is found, then bisects while the budget lasts."""
        first = self._planner.first_round + self._delay
        too_early = max(first, promise.end_round - 1, _cut_bound(self._planner, promise, last_round) - 1)
        stride, found = max(4, int(precision * (too_early - first))), None
        while found is None:
            if too_early >= last_round or self._budget.stopped:
                return None
            end_round = min(last_round, too_early + stride)
            if not (found := self.plan(replace(promise, end_round=end_round))[0]):
                too_early, stride = end_round, stride * 2
        while found.end_round - too_early > max(1, precision * (found.end_round - first)):
            if self._budget.exhausted:
                break
            middle = (too_early + found.end_round) // 2
            if sooner := self.plan(replace(promise, end_round=middle))[0]:
                found = sooner
            else:
                too_early = middle
        return found

    def most_destinations(self, promise: Promise) -> Promise | None:
        cuts = narrow_cuts(self._planner, promise, self._planner.window(promise.end_round), promise.dataset.whole)
        closed = () if self._planner.siblings(promise) else (cut.inside for cut in cuts if cut.nearest)
        destinations = promise.destinations.difference(*closed)
        for _ in range(MAX_TRIES):
            if not destinations:
                break
            found, stranded = self.plan(replace(promise, destinations=destinations))
            if found or self._budget.exhausted:
                return found
            destinations = fewer(destinations, stranded)
        return None


def _cut_bound(planner: Planner, promise: Promise, last_round: int) -> int:
    """No plan can end before the narrowest cuts have had room for the whole dataset."""
    timetable, end_round = planner.timetable, max(promise.end_round, planner.first_round + 1)
    for _ in range(0 if planner.siblings(promise) else MAX_TRIES):  # cuts know nothing of shared bookings
        window = planner.window(end_round)
        cuts = narrow_cuts(planner, promise, window, promise.dataset.whole)
        if not cuts:
            break
        # Beyond the timetable nothing is booked, so its last round tells how the links go on.
        links, columns = cuts[0].links, slice(end_round - timetable.origin, None)
        free = np.maximum(0, timetable.bookable[links, columns] - timetable.booked[links, columns]).sum(axis=0)
        short_bytes = cuts[0].needed_bytes - cuts[0].free_bytes - np.concatenate([[0], free.cumsum()])
        end_round += int(np.count_nonzero(short_bytes[:-1] > 0))
        if short_bytes[-1] > 0:
            end_round += int(short_bytes[-1] // max(1, timetable.bookable[links, -1].sum())) + 1
        if end_round > last_round:
            break
    return end_round
