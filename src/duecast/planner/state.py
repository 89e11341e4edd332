"""What the planner knows, and the one way to change it: a draft, which is kept whole or undone whole.

Between drafts the timetable holds a checked plan for every promise. Admission, repair and improvement are functions
over this state, in modules of their own.
"""

import logging
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

import numpy as np

from duecast.model.chunks import Chunks
from duecast.model.dataset import Dataset
from duecast.model.settings import Settings
from duecast.model.topology import Topology
from duecast.planner.budget import Allowance, Ration
from duecast.planner.graph.backbone import Backbone
from duecast.planner.kernel import Bools, Floats, Ints
from duecast.planner.routing.lending import Lender
from duecast.planner.routing.prices import Prices
from duecast.planner.routing.router import Demand, Effort, Router
from duecast.planner.timetable.limits import UNLIMITED
from duecast.planner.timetable.plans import NO_PLAN, Plan, Promise, in_order
from duecast.planner.timetable.reconcile import Sifted, sift
from duecast.planner.timetable.table import Limit, Timetable, Window
from duecast.planner.validation import capacity_problem, delivery_problem

log = logging.getLogger(__name__)

LEAD_ROUNDS = 0.25
"""Time for a new booking to be saved and ordered before its round begins."""


@dataclass
class Draft:
    before: dict[Promise, Plan] = field(default_factory=dict)
    kept: bool = False


class Planner:
    def __init__(self, topology: Topology, settings: Settings, now_s: float) -> None:
        self.settings, self.backbone = settings, Backbone(topology)
        self.timetable = Timetable(self.backbone, settings, settings.round_at(now_s))
        self.promises: dict[str, Promise] = {}
        self.holdings: defaultdict[str, dict[int, Chunks]] = defaultdict(dict)
        """For each dataset, what each site has verified."""
        self.down: set[int] = set()
        """Sites that no plan should rely on, if it has a choice."""
        self.space_bytes: Ints = np.full(len(self.backbone.names), UNLIMITED)
        """Free at each site, before what is booked to arrive."""
        self.spread_bytes: Ints = np.zeros_like(self.space_bytes)
        """Set aside at each site for the work ahead that it only passes on."""
        self.prices = Prices(self.timetable.links)
        self.lender = Lender(self.backbone.graph, self.prices)
        self.changed: dict[Promise, None] = {}
        """Promises whose plan has changed, in order, until the caller has saved them."""
        self.failed_searches = Ration(most=20, comes_back_s=4 * settings.slot_s)
        """Long searches that end in a no. Under overload they are not worth their time."""
        self.recent_searches = Ration(most=3, comes_back_s=3)
        """All long searches for newcomers, so that a burst of them cannot keep answers waiting."""
        self.allowance = Allowance()
        self.hurried = False
        """So many questions wait that each gets only a short search, with trees that are a little dearer."""
        self._now_s = now_s
        self.rejected_plans = 0
        """By the checker. Anything but zero is a fault in the search."""
        self._drafts: list[Draft] = []
        self.now_round = self.first_round = 0
        """The round that is running, and the first that can still be booked."""
        self.advance(now_s)

    @property
    def now_s(self) -> float:
        return self._now_s

    def advance(self, now_s: float) -> None:
        for ration in self.failed_searches, self.recent_searches:
            ration.wait(max(0, now_s - self._now_s))
        self._now_s, self.now_round = max(self._now_s, now_s), max(self.now_round, self.settings.round_at(now_s))
        self.first_round = max(
            self.first_round, self.settings.round_at(now_s + LEAD_ROUNDS * self.settings.round_s) + 1
        )
        self.timetable.cover(self.now_round, self.first_round + 2 * self.settings.rounds)

    def window(self, end_round: int, limit: Limit = Limit.BOOKABLE, delay: int = 0) -> Window:
        self.timetable.cover(self.now_round, end_round)
        first = self.first_round + delay
        return self.timetable.window(first, max(first, end_round), limit)

    @contextmanager
    def draft(self) -> Iterator[Draft]:
        """Plans set within are undone at the end, unless `keep` has passed them. Drafts nest."""
        draft = Draft()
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

    @contextmanager
    def at_most(self, work: int) -> Iterator[None]:
        """Searches within fail once they have done this much. So a no takes no longer on a large backbone."""
        outer, self.allowance = self.allowance, Allowance(work)
        try:
            yield
        finally:
            self.allowance = outer

    @contextmanager
    def hurrying(self, hurried: bool) -> Iterator[None]:
        self.hurried = hurried
        try:
            yield
        finally:
            self.hurried = False

    def keep(self, draft: Draft, limit: Limit = Limit.BOOKABLE) -> bool:
        for promise, before in draft.before.items():
            if problem := self._problem(promise, before, limit.tolerated):
                log.error("The checker rejected a plan for %s: %s.", promise.id, problem)
                self.rejected_plans += 1
                return False
        draft.kept = True
        return True

    def still_fits(self, promise: Promise, plan: Plan) -> bool:
        """Whether a plan that was found a while ago would pass the checker now."""
        self.timetable.cover(self.now_round, promise.end_round)
        tolls = self.tolls(promise, hopeful=False)
        with self.draft() as draft:
            self.set_plan(promise, plan)
            is_open = np.isfinite(tolls[list(plan.routes)]).all()
            return bool(is_open) and not self._problem(promise, draft.before[promise], Limit.STRETCHED)

    def _problem(self, promise: Promise, before: Plan, limit: Limit) -> str | None:
        window = self.window(self.timetable.end_round, limit)
        problem = delivery_problem(self.backbone.graph, promise, self.holdings[promise.dataset.id])
        return problem or capacity_problem(window, before, promise.plan)

    def set_plan(self, promise: Promise, plan: Plan) -> None:
        self._drafts[-1].before.setdefault(promise, promise.plan)
        self._swap(promise, plan)

    def _swap(self, promise: Promise, plan: Plan) -> None:
        self.timetable.add(promise.plan.bookings, -promise.dataset.chunk_bytes)
        self.timetable.add(plan.bookings, promise.dataset.chunk_bytes)
        promise.plan = plan

    def restore(self, promise: Promise) -> None:
        """Take in a promise with the plan that was saved for it."""
        self.timetable.cover(self.now_round, promise.end_round)
        self.timetable.add(promise.plan.bookings, promise.dataset.chunk_bytes)
        self.promises[promise.id] = promise

    def withdraw(self, promise: Promise) -> None:
        self._swap(promise, NO_PLAN)
        self.changed.pop(promise, None)
        del self.promises[promise.id]

    def sift(self, promise: Promise, bookings: Ints, wanted: frozenset[int], without: Chunks = 0) -> Sifted:
        holdings = self.holdings[promise.dataset.id]
        return sift(self.backbone.graph, bookings, holdings, wanted, promise.dataset.whole & ~without)

    def unbook(self, promise: Promise, chunks: Chunks) -> Chunks:
        """Take these chunks out of the plan. Returns them, with any others that the plan has lost on the way."""
        rest = self.sift(promise, promise.plan.bookings, promise.plan.served, without=chunks)
        if rest.lacking:
            return self.unbook(promise, chunks | rest.lacking)
        self.set_plan(promise, Plan(rest.bookings, promise.plan.served))
        return chunks

    def book(self, promise: Promise, chunks: Chunks, router: Router) -> bool:
        """Add bookings that bring these chunks to all the destinations that the plan serves."""
        dataset, plan = promise.dataset, promise.plan
        found = router.route(Demand(chunks, dataset.chunk_bytes, plan.served, self.holdings[dataset.id]))
        if found is not None:
            self.set_plan(promise, Plan(in_order([plan.bookings, *found]), plan.served))
        return found is not None

    def router(
        self, promise: Promise, effort: Effort, limit: Limit = Limit.BOOKABLE, *, hopeful: bool = False, delay: int = 0
    ) -> Router:
        """A hopeful search also uses sites that are down, from the time at which they might be back."""
        window = self.window(promise.end_round, limit, delay)
        return Router(
            self.backbone,
            self.timetable,
            window,
            self.tolls(promise, hopeful=hopeful),
            self.prices,
            effort._replace(polish=False) if self.hurried else effort,
            self.allowance,
        )

    def tolls(self, promise: Promise, *, hopeful: bool) -> Floats:
        closed = self.short_of_space(promise.dataset)
        closed[list(promise.destinations)] = False
        tolls = np.where(closed[self.backbone.graph.head], np.inf, self.prices.scarcity)
        if self.down:
            tolls[self.backbone.mask(self.down)[self.backbone.graph.tail]] *= 1000 if hopeful else np.inf
        return tolls

    def room_bytes(self) -> Ints:
        """The space at each site that nothing has claimed."""
        return self.space_bytes - self.timetable.inbound_bytes - self.spread_bytes

    def short_of_space(self, dataset: Dataset, *, landing: bool = False) -> Bools:
        """The sites that have no room for what they lack of this dataset."""
        room_bytes = self.room_bytes()
        for site, held in self.holdings[dataset.id].items():
            room_bytes[site] = UNLIMITED if held == dataset.whole else room_bytes[site] + dataset.bytes_in(held)
        return room_bytes < dataset.size_bytes + landing * dataset.packed_bytes
