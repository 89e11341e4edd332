"""What becomes of a landing's booked time when it ends early, by completion or cancellation.

A mover works in the order of its promises, not of its bookings. So a landing whose chunks came early may have run in
steps that were booked for one with a later promise, which is now behind and needs the first one's steps instead. If
those were sold to a newcomer, somebody would be late with nothing broken. They therefore go first to the landings that
should have begun by now, earliest promise first, until each again has time for all its work. Only the rest is free.
"""

from collections import defaultdict

import numpy as np

from duecast.planner.kernel import Ints
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import END_STEP, FIRST_STEP, SHARE, STEPS_PER_ROUND, Promise, Task


class Handover:
    def __init__(self, planner: Planner) -> None:
        self._planner = planner
        self._begun: dict[int, list[Promise]] = {}
        """For each site, the promises with a landing booked there before the end of round `_round`."""
        self._round: int | None = None

    def end_landing(self, promise: Promise, site: int) -> None:
        """Call before the promise is completed at the site, or withdrawn."""
        planner, past_step = self._planner, (self._planner.now_round + 1) * STEPS_PER_ROUND
        landing = promise.plan.landings.get(site)
        if not landing or landing.end_step <= planner.first_step or not (behind := self._begun_at(site, past_step)):
            return
        spare = planner.plans[promise.dataset.id].only_in([promise.plan.work_at(site, Task.LAND)])
        spare[:, FIRST_STEP] = np.maximum(spare[:, FIRST_STEP], planner.first_step)
        with planner.draft() as draft:
            for other in behind:
                if not len(spare := spare[spare[:, FIRST_STEP] < spare[:, END_STEP]]):
                    break
                if other.dataset != promise.dataset and other.id in planner.promises and site in other.destinations:
                    own = other.plan.work_at(site, Task.LAND)
                    ahead = np.maximum(0, own[:, END_STEP] - np.maximum(own[:, FIRST_STEP], past_step)) @ own[:, SHARE]
                    lacking = planner.landing_shares(other.dataset, site) - int(ahead)
                    if len(taken := _take(spare, lacking, other.end_step)):
                        planner.set_plan(other, other.plan.with_landings({site: np.concatenate([own, taken])}))
            if draft.before:  # time changes hands and nothing else, so there is nothing for the checker to refuse
                planner.set_plan(promise, promise.plan.with_landings({site: spare[:0]}))
                draft.kept = True

    def _begun_at(self, site: int, past_step: int) -> list[Promise]:
        if self._round != self._planner.now_round:
            self._round, self._begun = self._planner.now_round, defaultdict(list)
            begun = (each for each in self._planner.promises.values() if each.plan.first_work_step < past_step)
            for promise in sorted(begun, key=lambda each: each.end_round):
                for each, landing in promise.plan.landings.items():
                    if landing.first_step < past_step < promise.end_step:
                        self._begun[each].append(promise)
        return self._begun.get(site, [])


def _take(spare: Ints, shares: int, end_step: int) -> Ints:
    """Cut rows that come to at least so many shares, if there are any, off the ends of those before `end_step`."""
    taken = []
    for row in spare:
        if shares > 0 and row[END_STEP] <= end_step:
            taken.append(part := row.copy())
            row[END_STEP] = part[FIRST_STEP] = max(row[FIRST_STEP], row[END_STEP] + shares // -row[SHARE])
            shares -= (part[END_STEP] - part[FIRST_STEP]) * part[SHARE]
    return np.array(taken, np.int64).reshape(-1, 5)
