"""The replan: at the start of every slot, and at once after a fault. It runs in small steps, between the answers."""

import math
from collections.abc import Iterable, Iterator

from duecast.controller.state_machine.capacity import Capacity
from duecast.controller.state_machine.order_book import OrderBook
from duecast.controller.state_machine.requests import Requests
from duecast.controller.state_machine.sites import Sites
from duecast.planner.backfill.fetches import claim_space, fill
from duecast.planner.backfill.spreading import is_quiet
from duecast.planner.repair.improving import improve
from duecast.planner.repair.replan import find_damaged, is_hopeless, release, repair, still_promised
from duecast.planner.state import Planner
from duecast.planner.validation import totals_problem


class Replanner:
    def __init__(
        self, planner: Planner, sites: Sites, capacity: Capacity, orders: OrderBook, requests: Requests
    ) -> None:
        self._planner, self._sites, self._capacity = planner, sites, capacity
        self._orders, self._requests = orders, requests
        self._steps: Iterator[None] | None = None
        self._slot: int | None = None
        """In which the last replan began."""
        self._faults = self._faults_repaired = 0
        self._now_s, self._newcomer = 0.0, False
        self.repairing_since_s = math.inf
        self._depleted: set[str] = set()
        self._claimed_round: int | None = None
        self.note_fault()  # the last leader may have died in the middle of a repair

    @property
    def repairing(self) -> bool:
        """Damaged promises have first claim, so newcomers should wait."""
        return self._faults_repaired < self._faults

    def note_fault(self, depleted: Iterable[str] = ()) -> None:
        """Also for a recovery, which may save destinations that were given up. Some datasets may have lost chunks."""
        self._faults += 1
        self._depleted.update(depleted)
        self._claimed_round = None

    def claimed_round(self, now_s: float) -> int:
        """While it is repairing: the first round that is too late for every damaged promise."""
        if self._claimed_round is None:
            self._capacity.refresh(now_s)
            planner = self._planner
            depleted = (each for each in planner.promises.values() if each.dataset.id in self._depleted)
            curable = (each for each in (*find_damaged(planner), *depleted) if not is_hopeless(planner, each))
            self._claimed_round = max((each.end_round for each in curable), default=0)
        return self._claimed_round

    def note_promise(self) -> None:
        """On a quiet backbone its work ahead should not wait for the next slot. A busy one has enough to do."""
        self._newcomer |= is_quiet(self._planner)

    def step(self, now_s: float) -> bool:
        """Returns whether there was anything to do."""
        self._now_s = now_s
        if self.repairing:
            self.repairing_since_s = min(self.repairing_since_s, now_s)
        if self._requests.losses.step():  # a plan must be looked at before a repair replaces it
            return True
        if self._steps is None:
            slot = self._planner.now_round // self._planner.settings.rounds
            if self._sites.awaited or (slot == self._slot and not self.repairing and not self._newcomer):
                return False
            self._steps = self._replan(routine=slot != self._slot)
            self._slot, self._newcomer = slot, False
        if next(self._steps, True):
            self._steps = None
        return True

    def _replan(self, *, routine: bool) -> Iterator[None]:
        planner, orders, faults = self._planner, self._orders, self._faults
        rounds, began_s, losses = planner.settings.rounds, self._now_s, self._requests.losses
        self._capacity.refresh(self._now_s)
        damaged = yield from losses.before_repair()
        stale, self._sites.stale_datasets = self._sites.stale_datasets, set()
        yield from release(planner, stale)
        yield from repair(planner, after_fault=faults > self._faults_repaired)
        strained = yield from losses.after_repair()
        self._requests.warnings.review(damaged, strained, self._now_s)
        self._faults_repaired = faults
        if not self.repairing:
            self.repairing_since_s, self._depleted = math.inf, set()
        if problem := totals_problem(planner.timetable, planner.site_time, planner.settings, planner.promises.values()):
            raise AssertionError(problem)
        yield
        # One round past the slot, so that links stay busy while the next replan runs.
        ahead = yield from fill(planner, (planner.now_round // rounds + 1) * rounds + 1, orders.fill.packing)
        claim_space(planner, ahead)
        orders.reach_round = planner.now_round + planner.settings.ahead_slots * rounds
        near = [promise for promise in planner.promises.values() if promise.plan.first_round < orders.reach_round]
        for promise in still_promised(planner, near):
            orders.list_bookings(promise)
            yield
        for dataset, relays in ahead.relays.items():
            for record in self._requests.active.get(dataset, ())[:1]:
                orders.pin(record.dataset, relays)
        orders.work_ahead(ahead, began_s)
        losses.orders_reach(orders.reach_round)
        yield
        if routine:
            self._requests.forget_old(self._now_s)
            planner.prices.learn(planner.timetable, planner.promises.values(), planner.first_round)
            for _ in improve(planner):
                if self.repairing:
                    break
                yield
