"""The replan: at the start of every slot, and at once after a fault.

The leader reconciles the plans with what the sites hold, in small steps between the answers. Repairs and backfill are
searches, so a worker runs them. The leader commits a repair one promise at a time, as the worker proposes them.
"""

import math
from collections.abc import Generator, Iterable
from functools import partial

from duecast.controller.state_machine.capacity import Capacity
from duecast.controller.state_machine.order_book import OrderBook
from duecast.controller.state_machine.requests import Requests
from duecast.controller.state_machine.sites import Sites
from duecast.controller.state_machine.tasks import Found, Search, ShouldStop, Task, search, unstoppable
from duecast.planner.backfill.fetches import Backfill, backfill, claim_space
from duecast.planner.repair.replan import (
    find_damaged,
    is_hopeless,
    leave_reserve,
    release,
    repair,
    still_promised,
    strained,
)
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import END, FIRST, Promise
from duecast.planner.timetable.table import Limit
from duecast.planner.validation import totals_problem

LONG_REPAIR_S = 3.0
"""A newcomer cannot wait for a repair that has taken this long. It gets the rounds that the repair cannot use.
Two such waits, with a failover between them, must leave time for an answer."""
LARGE_PLAN, WORTH_RELEASING = 2000, 0.03
"""A plan of so many bookings keeps those that were done early, until they come to this share of it."""
MAX_REPAIRS = 4
"""In one replan. A repair is run again if a step of it no longer fitted when it reached the leader."""
FEW_PROMISES = 12
"""Among so few, a replan is cheap enough to follow every yes."""


class Replanner:
    def __init__(
        self, planner: Planner, sites: Sites, capacity: Capacity, orders: OrderBook, requests: Requests
    ) -> None:
        self._planner, self._sites, self._capacity = planner, sites, capacity
        self._orders, self._requests = orders, requests
        self._slot: int | None = None
        """In which the last replan began."""
        self._faults = self._faults_repaired = 0
        self._newcomer = False
        self._repairing_since_s = math.inf
        self._depleted: set[str] = set()
        self._claimed_round: int | None = None
        self.note_fault()  # the last leader may have died in the middle of a repair

    @property
    def repairing(self) -> bool:
        """Broken promises have first claim, so newcomers should wait."""
        return self._faults_repaired < self._faults

    def takes_newcomers(self, now_s: float) -> bool:
        """A new leader's wait for the sites counts towards a long repair, as its callers have waited too."""
        if self.repairing:
            self._repairing_since_s = min(self._repairing_since_s, now_s)
        return not self.repairing or (now_s - self._repairing_since_s >= LONG_REPAIR_S and not self._sites.awaited)

    def note_fault(self, depleted: Iterable[str] = ()) -> None:
        """Also for a recovery, which may save destinations that were given up. Some datasets may have lost chunks."""
        self._faults += 1
        self._depleted.update(depleted)
        self._claimed_round = None

    def claimed_round(self, now_s: float) -> int:
        """While it is repairing: the first round that is too late for every broken promise."""
        if self._claimed_round is None:
            self._capacity.refresh(now_s)
            planner = self._planner
            depleted = (each for each in planner.promises.values() if each.dataset.id in self._depleted)
            broken = (*find_damaged(planner, Limit.CAPACITY), *depleted)
            curable = (each for each in broken if not is_hopeless(planner, each))
            self._claimed_round = max((each.end_round for each in curable), default=0)
        return self._claimed_round

    def note_promise(self) -> None:
        """On a quiet backbone its backfill should not wait for the next slot. A busy one has enough to do."""
        self._newcomer |= len(self._planner.promises) <= FEW_PROMISES

    def begin(self) -> Task[None] | None:
        """A replan, if one is due. It must end before the next is asked for."""
        planner = self._planner
        slot = planner.now_round // planner.settings.rounds
        if self.repairing:
            self._repairing_since_s = min(self._repairing_since_s, planner.now_s)
        if self._sites.awaited or (slot == self._slot and not self.repairing and not self._newcomer):
            return None
        if self._slot is None and self._is_inherited_intact():
            self._faults_repaired, self._repairing_since_s = self._faults, math.inf
        routine, self._slot, self._newcomer = slot != self._slot, slot, False
        return self._replan(routine=routine)

    def _is_inherited_intact(self) -> bool:
        """Whether the takeover is the only fault, and has found the plans as they are at the start of any slot.

        Newcomers then need not wait for the first replan, whose length grows with the load.
        """
        planner, reach = self._planner, self._requests.losses.inherited_reach
        recent = reach and planner.now_s - reach.issued_s <= planner.settings.slot_s + planner.settings.round_s
        if self._faults > 1 or not recent:
            return False
        self._capacity.refresh(planner.now_s)
        return all(map(self._is_written_off, find_damaged(planner, Limit.CAPACITY)))

    def _is_written_off(self, promise: Promise) -> bool:
        """Whether all that it lacks was given up by a repair that ended. Any replan tries those again."""
        record, names = self._requests.by_id[promise.id], self._planner.backbone.names
        is_known = all(record.standing(names[site]).state == "will_miss" for site in promise.given_up)
        return is_known and not strained(self._planner, promise, Limit.CAPACITY).any()

    def _replan(self, *, routine: bool) -> Task[None]:
        planner, began_s = self._planner, self._planner.now_s
        yield from self._repair()
        yield None
        yield from self._backfill(began_s)
        yield None
        if routine:
            self._requests.forget_old(planner.now_s)

    def _repair(self) -> Task[None]:
        planner, faults, losses = self._planner, self._faults, self._requests.losses
        self._capacity.refresh(planner.now_s)
        yield from self._attribute_losses()
        damaged = yield from losses.before_repair()
        yield from release(planner, self._take_stale(damaged))
        broken = set(find_damaged(planner, Limit.CAPACITY))
        in_reserve = [promise.id for promise in find_damaged(planner) if promise not in broken]
        for _ in range(MAX_REPAIRS if broken else 0):
            repairs = Search[None](partial(_repair, faults > self._faults_repaired))
            if (yield from self._commit_steps(repairs)):
                break
            self.note_fault()  # so that newcomers stay out of the next one's way
        self._faults_repaired = faults  # newcomers need not wait for the rest
        if not self.repairing:
            self._repairing_since_s, self._depleted = math.inf, set()
        if in_reserve:
            yield from self._commit_steps(Search[None](partial(_leave_reserve, in_reserve)))
        in_danger = yield from losses.after_repair()
        self._requests.warnings.review(damaged, in_danger, planner.now_s)

    def _take_stale(self, damaged: set[str]) -> set[str]:
        """The datasets to reconcile now. A plan that changes is checked, saved and replicated whole."""
        sites, promises = self._sites, self._planner.promises
        stale, sites.stale_datasets = sites.stale_datasets, set()
        for promise in promises.values() if sites.arrivals else ():
            if arrived := sites.arrivals.get(promise.dataset.id):
                bookings = promise.plan.bookings
                is_small = len(bookings) < LARGE_PLAN or promise.id in damaged
                if is_small or arrived >= WORTH_RELEASING * (bookings[:, END] - bookings[:, FIRST]).sum():
                    stale.add(promise.dataset.id)
        for dataset in stale:
            sites.arrivals.pop(dataset, None)
        return stale

    def _attribute_losses(self) -> Task[None]:
        """What a fault took from a plan must be recorded before a repair replaces that plan."""
        while self._requests.losses.step():
            yield None

    def _commit_steps(self, search: Search[None]) -> Task[bool]:
        """Commits each step that the search proposes, if it still fits. Returns whether all did."""
        all_fitted, ended = True, False
        while not ended:
            step = yield search
            ended = isinstance(step, Found)
            if proposal := step.proposal if ended else step:  # its end carries whatever it kept after its last step
                yield from self._attribute_losses()
                with self._planner.draft() as draft:
                    all_fitted &= self._planner.propose(draft, proposal, Limit.CAPACITY, may_give_up=True)
        return all_fitted

    def _backfill(self, began_s: float) -> Task[None]:
        planner, orders, rounds = self._planner, self._orders, self._planner.settings.rounds
        found = yield from search(Search[Backfill](_backfill))
        ahead = found.value
        claim_space(planner, ahead)
        orders.reach_round = planner.now_round + planner.settings.ahead_slots * rounds
        near = [promise for promise in planner.promises.values() if promise.plan.first_round < orders.reach_round]
        for promise in still_promised(planner, near):
            orders.list_bookings(promise)
            yield None
        for dataset, relays in ahead.relays.items():
            for record in self._requests.active.get(dataset, ())[:1]:
                orders.pin(record.dataset, relays)
        orders.order_backfill(ahead, began_s)
        self._requests.losses.orders_reach(orders.reach_round)


def _repair(after_fault: bool, planner: Planner, should_stop: ShouldStop) -> Generator[None, None, None]:
    yield from repair(planner, unstoppable(should_stop), after_fault=after_fault)


def _leave_reserve(ids: list[str], planner: Planner, should_stop: ShouldStop) -> Generator[None, None, None]:
    yield from leave_reserve(planner, ids, unstoppable(should_stop))


def _backfill(planner: Planner, _: ShouldStop) -> Generator[None, None, Backfill]:
    """Up to one round past the slot, so that links stay busy while the next replan runs."""
    if problem := totals_problem(planner.timetable, planner.site_time, planner.settings, planner.promises.values()):
        raise AssertionError(problem)
    rounds = planner.settings.rounds
    return backfill(planner, (planner.now_round // rounds + 1) * rounds + 1)
