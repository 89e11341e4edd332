"""Yes or no, for all the destinations or none. And with a no, what would fit instead."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from duecast.planner.admission.cuts import CutProof, narrow_cuts, prove
from duecast.planner.admission.policies import objection
from duecast.planner.admission.reroute import book_making_room
from duecast.planner.routing.router import QUICK, ROUGH, THOROUGH, Effort
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import NO_PLAN, Plan, Promise
from duecast.planner.timetable.table import Limit

FEW_PROMISES = 200
"""Among more, a long search takes longer and finds less, so its failure counts for more."""
MOST_TRIES = 6
"""Searches for fewer destinations."""


class Care(NamedTuple):
    """How hard to look for the earliest finish, or for the most destinations.

    Such a plan is tight on many links at once, so it gets no elbow room.
    """

    effort: Effort
    precision: float
    """A share of the wait."""
    work: int
    """For finding a first plan, after which all searches are rough. And as much again for bettering it."""
    delay: int
    """The plan leaves this many rounds alone, so it can be taken that late."""


ASAP = Care(THOROUGH, precision=0.02, work=1_000_000, delay=0)
OFFER = Care(ROUGH, precision=0.1, work=100_000, delay=1)
"""Every no pays for its offer, so that is rougher."""


class Verdict(NamedTuple):
    fits: bool
    objection: str | None = None
    """Of a policy, to a request that fits."""
    proof: CutProof | None = None

    def __bool__(self) -> bool:
        return self.fits and not self.objection


def admit(planner: Planner, promise: Promise, offered: Plan | None = None, *, dry_run: bool = False) -> Verdict:
    """Book a new promise, or leave the timetable exactly as it was. `offered` is a plan that fitted a moment ago."""
    verdict = _admit(planner, promise, offered, dry_run=dry_run)
    if not dry_run:
        planner.lender.note(_waste(planner, promise))
    return verdict


def _admit(planner: Planner, promise: Promise, offered: Plan | None, *, dry_run: bool) -> Verdict:
    """The cuts are asked first. Bookings may use elbow room, so only they keep a bottleneck's reserve whole."""
    with planner.draft() as draft:
        if offered and planner.still_fits(promise, offered):
            planner.set_plan(promise, offered)
        elif not planner.siblings(promise) and (proof := prove(planner, promise)):
            return Verdict(fits=False, proof=proof)
        elif planner.serve(promise, promise.destinations) or not _search(planner, promise, dry_run=dry_run):
            planner.set_plan(promise, NO_PLAN)  # cuts know nothing of shared bookings, so here they come last
            return Verdict(fits=False, proof=prove(planner, promise) if planner.siblings(promise) else None)
        verdict = Verdict(fits=True, objection=objection(planner, promise))
        if dry_run or not verdict:
            return verdict
        if not planner.keep(draft):
            return Verdict(fits=False)
    planner.promises[promise.id], promise.reviewed_round = promise, planner.now_round
    return verdict


def _search(planner: Planner, promise: Promise, *, dry_run: bool) -> bool:
    """A quick search, another with elbow room, and if those fail a long one which may move other promises.

    Where a no is rare the long search turns one in four into a yes. Under overload it is one in fifty, it takes most
    of the leader's time, and what it squeezes in costs more than it brings. So its failures are rationed.
    """
    if planner.book(promise, promise.dataset.whole, planner.router(promise, QUICK)):
        return True
    # An offer may have rested on moving the dataset's other plans, which a search like its own will do again.
    for effort in (OFFER.effort, ASAP.effort) if planner.siblings(promise) else ():
        if planner.book(promise, promise.dataset.whole, planner.router(promise, effort)):
            return True
    limit = _limit_for(planner, promise)
    if limit > Limit.BOOKABLE and planner.book(promise, promise.dataset.whole, planner.router(promise, QUICK, limit)):
        return True
    if planner.hurried or not (planner.failed_searches.lasts and planner.recent_searches.lasts):
        return False
    found = book_making_room(planner, promise, promise.dataset.whole, limit)
    planner.recent_searches.spend(failed=not found)
    if not (found or dry_run):
        planner.failed_searches.spend(failed=True, weight=max(1, len(planner.promises) / FEW_PROMISES))
    return found


def _waste(planner: Planner, promise: Promise) -> float:
    holders = planner.backbone.mask(list(planner.holdings[promise.dataset.id]))
    return planner.lender.waste(holders, planner.backbone.mask(promise.destinations))


def _limit_for(planner: Planner, promise: Promise) -> Limit:
    lent = planner.settings.elbow_room and planner.lender.lends_to(_waste(planner, promise))
    return Limit.STRETCHED if lent else Limit.BOOKABLE


def earliest(planner: Planner, promise: Promise, last_round: int, care: Care) -> Promise | None:
    """The promise with a plan that ends as early as can be found, from its own end to `last_round`. Books nothing."""
    first = planner.first_round + care.delay
    too_early = max(first, promise.end_round - 1, _cut_bound(planner, promise, last_round) - 1)
    stride, found, work = max(4, int(care.precision * (too_early - first))), None, care.work
    while found is None:
        if too_early >= last_round:
            return None
        end_round = min(last_round, too_early + stride)
        if work > 0:
            with planner.at_most(work):
                found = _planned(planner, replace(promise, end_round=end_round), care)[0]
                work = int(planner.allowance.left)
        if found is None and work <= 0:
            care = care._replace(effort=ROUGH)
            found = _planned(planner, replace(promise, end_round=end_round), care)[0]
        if found is None:
            too_early, stride = end_round, stride * 2
    with planner.at_most(care.work):
        while found.end_round - too_early > max(1, care.precision * (found.end_round - first)):
            middle = (too_early + found.end_round) // 2
            if sooner := _planned(planner, replace(promise, end_round=middle), care)[0]:
                found = sooner
            else:
                too_early = middle
    return found


def most_destinations(planner: Planner, promise: Promise, care: Care) -> Promise | None:
    """The promise with a plan for as many of its destinations as can be found. Books nothing."""
    cuts = narrow_cuts(planner, promise, planner.window(promise.end_round), promise.dataset.whole)
    closed = () if planner.siblings(promise) else (cut.inside for cut in cuts if cut.nearest)
    destinations = promise.destinations.difference(*closed)
    with planner.at_most(2 * care.work):
        for _ in range(MOST_TRIES):
            if not destinations:
                break
            found, stranded = _planned(planner, replace(promise, destinations=destinations), care)
            if found:
                return found
            destinations = fewer(destinations, stranded)
    return None


def fewer(destinations: frozenset[int], stranded: frozenset[int]) -> frozenset[int]:
    """The destinations to try next. If all of them were in trouble, half may yet fit."""
    return destinations - stranded if stranded and destinations - stranded else frozenset(sorted(destinations)[1::2])


def _planned(planner: Planner, promise: Promise, care: Care) -> tuple[Promise | None, frozenset[int]]:
    """A copy of the promise with a plan. Or None, and the destinations that were in the way."""
    promise.plan, router = NO_PLAN, planner.router(promise, care.effort, delay=care.delay)
    with planner.draft():
        if busy := planner.serve(promise, promise.destinations):
            return None, busy
        return replace(promise) if planner.book(promise, promise.dataset.whole, router) else None, router.stranded


def _cut_bound(planner: Planner, promise: Promise, last_round: int) -> int:
    """No plan can end before the narrowest cuts have had room for the whole dataset."""
    timetable, end_round = planner.timetable, max(promise.end_round, planner.first_round + 1)
    for _ in range(0 if planner.siblings(promise) else MOST_TRIES):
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
