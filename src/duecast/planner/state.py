"""What the planner knows, and the one way to change it: a draft, which is kept whole or undone whole.

Between drafts the timetable holds a checked plan for every promise. Admission, repair and backfill are functions
over this state, in modules of their own.
"""

import logging
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import partial
from typing import TypeAlias

import numpy as np

from duecast.model.chunks import Chunks
from duecast.model.dataset import Dataset
from duecast.model.orders import Inventory
from duecast.model.resources import UNLIMITED_SPACE, Space, Speeds
from duecast.model.settings import Settings
from duecast.model.topology import Topology
from duecast.planner.budget import Budget
from duecast.planner.graph.backbone import Backbone
from duecast.planner.kernel import Bools, Ints
from duecast.planner.routing.prices import Prices, current_prices
from duecast.planner.routing.router import Router
from duecast.planner.timetable.disks import Disks
from duecast.planner.timetable.plans import (
    NO_PLAN,
    STEPS_PER_ROUND,
    Plan,
    Promise,
    Task,
    booked_chunk_bytes,
)
from duecast.planner.timetable.reconcile import Reconciled, reconcile
from duecast.planner.timetable.sharing import DatasetPlans
from duecast.planner.timetable.site_time import SiteTime
from duecast.planner.timetable.table import Limit, Timetable, Window
from duecast.planner.validation import (
    capacity_problem,
    delivery_problem,
    landing_problem,
    repeat_problem,
    sending_problem,
    site_time_problem,
    space_problem,
)

log = logging.getLogger(__name__)

LEAD_ROUNDS = 0.25
"""Time for a new booking to be saved and ordered before its round begins."""
DOWN_SITE_TOLL = 1000
"""A repair that may count on a site's return still avoids that site if it can."""


Proposal: TypeAlias = dict[str, Plan]
"""New plans for some promises, by their ids, to be taken all together or not at all."""


@dataclass
class Touched:
    """What has changed since the planner's replicas were last told."""

    promises: set[str] = field(default_factory=set)
    holdings: set[tuple[int, str]] = field(default_factory=set)
    sites: set[int] = field(default_factory=set)


@dataclass
class Draft:
    room: Ints
    """The unclaimed space at each site when the outermost draft began."""
    before: dict[Promise, Plan] = field(default_factory=dict)
    kept: bool = False


class Planner:
    def __init__(self, topology: Topology, settings: Settings, now_s: float) -> None:
        self.topology, self.settings, self.backbone = topology, settings, Backbone(topology)
        self.timetable = Timetable(self.backbone, settings, settings.round_at(now_s))
        self.promises: dict[str, Promise] = {}
        self.holdings: defaultdict[str, dict[int, Chunks]] = defaultdict(dict)
        """For each dataset, what each site has verified."""
        self.down: set[int] = set()
        """Sites that no plan should rely on, if it has a choice."""
        self.landed: list[set[str]] = [set() for _ in self.backbone.names]
        """For each site, the datasets whose tree is in place there."""
        self.site_time = SiteTime(topology, settings)
        self.plans: dict[str, DatasetPlans] = {}
        """For each dataset, the promises that have a plan in the timetable, those of open drafts included."""
        self.disks = Disks(topology, self.backbone.heads, self.plans, self.holdings, self.landed)
        self.changed: dict[Promise, None] = {}
        """Promises whose plan has changed, in order, until the caller has saved them."""
        self.now_s = now_s
        self.touched: Touched | None = None
        """None unless the planner has replicas."""
        self._sandboxed: dict[Promise, Plan] | None = None
        self.rejected_plans = 0
        """How many plans the checker has rejected. Anything but zero is a bug in the search."""
        self._drafts: list[Draft] = []
        self.now_round = self.first_round = 0
        """The round that is running, and the first that can still be booked."""
        self.advance(now_s)

    def advance(self, now_s: float) -> None:
        self.now_s, self.now_round = max(self.now_s, now_s), max(self.now_round, self.settings.round_at(now_s))
        self.first_round = max(
            self.first_round, self.settings.round_at(now_s + LEAD_ROUNDS * self.settings.round_s) + 1
        )
        self.timetable.cover(self.now_round, self.first_round + 2 * self.settings.rounds)
        self.site_time.advance(self.now_round * STEPS_PER_ROUND)

    @property
    def first_step(self) -> int:
        """The first step of a site's time that can still be booked."""
        return self.first_round * STEPS_PER_ROUND

    def window(self, end_round: int, limit: Limit = Limit.BOOKABLE, delay: int = 0) -> Window:
        self.timetable.cover(self.now_round, end_round)
        first = self.first_round + delay
        return self.timetable.window(first, max(first, end_round), limit)

    @contextmanager
    def draft(self) -> Iterator[Draft]:
        """Plans set within are undone at the end, unless `keep` has passed them. Drafts nest."""
        draft = Draft(self._drafts[0].room if self._drafts else self.disks.room())
        self._drafts.append(draft)
        try:
            yield draft
        finally:
            self._drafts.pop()
            for promise, plan in draft.before.items():
                if not draft.kept:
                    self._swap(promise, plan)
                elif self._drafts:
                    self._drafts[-1].before.setdefault(promise, plan)
                else:
                    self.changed[promise] = None
                    if self._sandboxed is not None:
                        self._sandboxed.setdefault(promise, plan)

    @contextmanager
    def sandbox(self) -> Iterator[None]:
        """For a search: even the drafts that it keeps are undone at the end. `take_proposal` tells what they were."""
        changed, self.changed, self._sandboxed = self.changed, {}, {}
        try:
            yield
        finally:
            for promise, plan in self._sandboxed.items():
                self._swap(promise, plan)
            self.changed, self._sandboxed = changed, None

    def take_proposal(self) -> Proposal:
        """The plans that were kept in the sandbox since the deadline check."""
        changed, self.changed = self.changed, {}
        return {promise.id: promise.plan for promise in changed}

    def propose(self, draft: Draft, proposal: Proposal, limit: Limit, *, may_give_up: bool = False) -> bool:
        """Puts plans that were found on an older state into the draft, and keeps it if they pass the checker now.

        Promises that have ended since are skipped. Only a repair may serve fewer destinations than a promise has now.
        """
        for id_, plan in proposal.items():
            if promise := self.promises.get(id_):
                if not (may_give_up or promise.plan.served & promise.destinations <= plan.served):
                    return False
                self.set_plan(promise, plan)
        draft.kept = not any(self._problem(each, draft, limit) for each in draft.before)
        return draft.kept

    def keep(self, draft: Draft, limit: Limit = Limit.BOOKABLE) -> bool:
        for promise in draft.before:
            if problem := self._problem(promise, draft, limit):
                log.error("The checker rejected a plan for %s: %s.", promise.id, problem)
                self.rejected_plans += 1
                return False
        draft.kept = True
        return True

    def still_fits(self, promise: Promise, plan: Plan) -> bool:
        """Whether a plan that was found a while ago would pass the checker now."""
        self.timetable.cover(self.now_round, promise.end_round)
        closed = self.closed_links(promise)
        with self.draft() as draft:
            self.set_plan(promise, plan)
            is_closed = closed[list(plan.routes)].any()
            return not is_closed and not self._problem(promise, draft, Limit.BOOKABLE)

    def _problem(self, promise: Promise, draft: Draft, limit: Limit) -> str | None:
        window, before, dataset = self.window(self.timetable.end_round, limit), draft.before[promise], promise.dataset

        def shared() -> list[Plan]:
            return [draft.before.get(each, each.plan) for each in self.siblings(promise)]

        return (
            delivery_problem(self.backbone.graph, promise, self.holdings[dataset.id])
            or capacity_problem(window, before, promise.plan, shared)
            or repeat_problem(promise.plan)
            or landing_problem(self.backbone.graph, promise, before, partial(self.landing_shares, dataset))
            or sending_problem(self.backbone.graph, window.first, before, promise.plan, self.unbooked_senders(promise))
            or site_time_problem(self.site_time, window.first, before, promise.plan, shared)
            or space_problem(self._drafts[0].room, self.disks.room())
        )

    def set_plan(self, promise: Promise, plan: Plan) -> None:
        self._drafts[-1].before.setdefault(promise, promise.plan)
        self._swap(promise, plan)

    def _swap(self, promise: Promise, plan: Plan) -> None:
        dataset = promise.dataset
        plans = self.plans.get(dataset.id) or DatasetPlans(dataset)
        if promise.plan is not NO_PLAN:
            self._add(dataset, *plans.leave(promise), -1)
        promise.plan = plan
        if plan is not NO_PLAN:
            self._add(dataset, *plans.enter(promise), 1)
        if plans.promises:
            self.plans[dataset.id] = plans
        else:
            self.plans.pop(dataset.id, None)
        self._note_change(promise)

    def _add(self, dataset: Dataset, bookings: Ints, work: Ints, sign: int) -> None:
        self.timetable.add(bookings, sign * booked_chunk_bytes(dataset, self.settings))
        self.site_time.add(work, sign)

    def _note_change(self, promise: Promise) -> None:
        self.disks.note_change(promise.dataset.id)
        if self.touched is not None:
            self.touched.promises.add(promise.id)

    def complete(self, promise: Promise, site: int) -> None:
        """The promise has been kept at this destination."""
        promise.destinations -= {site}
        self.plans[promise.dataset.id].complete(promise, site)
        self._note_change(promise)

    def restore(self, promise: Promise) -> None:
        """Take in a promise with the plan that was saved for it."""
        self.timetable.cover(self.now_round, promise.end_round)
        plan, promise.plan = promise.plan, NO_PLAN
        self._swap(promise, replace(plan) if plan is NO_PLAN else plan)  # with no bookings it still claims space
        self.register(promise)

    def register(self, promise: Promise) -> None:
        """List a promise whose plan is in the timetable already."""
        self.promises[promise.id] = promise

    def withdraw(self, promise: Promise) -> None:
        self._swap(promise, NO_PLAN)
        self.changed.pop(promise, None)
        del self.promises[promise.id]

    def hold(
        self, site: int, dataset: str, chunks: Chunks, *, landed: bool = False, allocated: Space | None = None
    ) -> None:
        """Take this to be all that the site has of the dataset."""
        holdings, landed = self.holdings[dataset], landed and bool(chunks)
        if changed := holdings.get(site, 0) != chunks or landed != (dataset in self.landed[site]):
            self.disks.note_holding(site, dataset)
        if self.touched is not None and (changed or self.disks.allocated.get((dataset, site)) != allocated):
            self.touched.holdings.add((site, dataset))
        if chunks:
            holdings[site] = chunks
        else:
            holdings.pop(site, None)
        (self.landed[site].add if landed else self.landed[site].discard)(dataset)
        self.disks.set_allocated(site, dataset, None if landed else allocated)

    def set_resources(self, site: int, inventory: Inventory) -> None:
        """Take in the free space and the speeds that the site reports."""
        inodes = UNLIMITED_SPACE.inodes if inventory.free_inodes is None else inventory.free_inodes
        free = Space(min(inventory.free_bytes, UNLIMITED_SPACE.size_bytes), min(inodes, UNLIMITED_SPACE.inodes))
        before = self.resources(site)
        self.disks.set_free(site, free, inventory.block_bytes)
        self.site_time.set_measured(site, inventory.speeds)
        if self.touched is not None and self.resources(site) != before:
            self.touched.sites.add(site)

    def resources(self, site: int) -> tuple[Space, int, Speeds]:
        """The site's free space, the size of its blocks, and the speeds that new bookings count on."""
        return self.disks.free[site], self.disks.block_bytes[site], self.site_time.speeds[site]

    def siblings(self, promise: Promise) -> list[Promise]:
        """The other promises of the same dataset, with which it may share bookings."""
        plans = self.plans.get(promise.dataset.id)
        return [each for each in plans.promises if each is not promise] if plans else []

    def reconcile(self, promise: Promise, bookings: Ints, wanted: frozenset[int], without: Chunks = 0) -> Reconciled:
        holdings = self.holdings[promise.dataset.id]
        return reconcile(self.backbone.graph, bookings, holdings, wanted, promise.dataset.whole & ~without)

    def unbook(self, promise: Promise, chunks: Chunks) -> Chunks:
        """Take these chunks out of the plan. Returns them, with any others that the plan has lost on the way."""
        rest = self.reconcile(promise, promise.plan.bookings, promise.plan.served, without=chunks)
        if rest.lacking:
            return self.unbook(promise, chunks | rest.lacking)
        self.set_plan(promise, promise.plan.rerouted(rest.bookings))
        return chunks

    def landing_shares(self, dataset: Dataset, site: int) -> int:
        """The time that a destination needs for the dataset once every chunk is there."""
        return self.site_time.to_land(site, dataset, replica=dataset.id in self.landed[site])

    def sending_shares(self, dataset: Dataset, site: int, links: int = 1) -> int:
        """The time that a site needs to send the dataset. One that has the tree opens every file, for each link."""
        return self.site_time.to_send(site, dataset.files * links if dataset.id in self.landed[site] else 0)

    def unbooked_senders(self, promise: Promise) -> set[int]:
        """The sites that would need time booked in order to send. A landing pays for passing on what arrives."""
        if not self.site_time.limited:
            return set()
        plan, dataset = promise.plan, promise.dataset
        senders = self.site_time.limited.intersection(self.backbone.tails[link] for link in plan.routes)
        paid = {
            site for site, task, *_ in plan.work.tolist() if task == Task.SEND or dataset.id not in self.landed[site]
        }
        return {site for site in senders - paid if self.sending_shares(dataset, site)}

    def router(
        self,
        promise: Promise,
        budget: Budget,
        limit: Limit = Limit.BOOKABLE,
        *,
        via_down_sites: bool = False,
        delay: int = 0,
        rough: bool = False,
    ) -> Router:
        """A search for this promise, which leaves the next `delay` rounds alone."""
        window, prices = self.window(promise.end_round, limit, delay), self.prices()
        tolls = np.where(self.closed_links(promise, via_down_sites=via_down_sites), np.inf, prices.scarcity)
        if via_down_sites:
            tolls[self._links_from_down_sites()] *= DOWN_SITE_TOLL
        return Router(self.backbone, self.timetable, window, tolls, prices, budget, rough=rough)

    def prices(self) -> Prices:
        return current_prices(self.timetable, self.first_round)

    def closed_links(self, promise: Promise, *, via_down_sites: bool = False) -> Bools:
        """The links that its plan may not use: those into a relay with no room or time, or from a site that is down."""
        full = self.disks.too_small_to_relay(promise.dataset)
        if self.site_time.limited:
            full |= self.site_time.too_busy_to_relay(self.first_step, promise.end_step)
        full[list(promise.destinations)] = False
        closed = full[self.backbone.graph.head]
        return closed if via_down_sites else closed | self._links_from_down_sites()

    def _links_from_down_sites(self) -> Bools:
        return self.backbone.mask(self.down)[self.backbone.graph.tail]
