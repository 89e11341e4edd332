"""People who publish, ask, cancel and tidy up, through a client that asks again until it has an answer."""

from collections.abc import Callable, Generator
from contextlib import closing
from functools import partial
from typing import Any, NamedTuple

from duecast.controller.state_machine import Core
from duecast.controller.state_machine.tasks import WAIT, OutOfTime, Task
from duecast.model.api import Caller, CapacityAnswer, CapacityChange, Offer, RequestView, Submission
from duecast.model.dataset import Dataset, chunk_bytes_for
from duecast.model.errors import DuecastError, Unavailable
from duecast.model.units import as_datetime
from duecast.planner.timetable.plans import Plan
from tests.seeded.cluster import Cluster
from tests.seeded.controller import Question
from tests.seeded.world import Action

CALLER = Caller()
RETRY_S = 0.7
DELAY_S = 0.01


class _Offered(NamedTuple):
    """How things stood at a refusal. Its offer must hold for as long as they stay so."""

    plans: dict[str, Plan]
    event: int
    at_s: float


def _plans(core: Core) -> dict[str, Plan]:
    return {id_: promise.plan for id_, promise in core.planner.promises.items()}


def _watching(core: Core, task: Task[RequestView]) -> Task[tuple[RequestView, bool]]:
    """Runs the task, and also tells whether any of its own turns changed a plan."""
    message, changed = None, False
    with closing(task):
        while True:
            before = _plans(core)
            try:
                step = task.throw(message) if isinstance(message, Exception) else task.send(message)
            except StopIteration as end:
                return end.value, changed or _plans(core) != before
            changed |= _plans(core) != before
            try:
                message = yield step
            except OutOfTime as error:
                message = error


class Users:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._world, self._checker, self._rng = (
            cluster,
            cluster.world,
            cluster.checker,
            cluster.world.rng,
        )
        self._sites = [site.name for site in self._world.topology.sites if not site.relay]
        self.sources: dict[Dataset, str] = {}
        self.keys: list[str] = []
        self.unanswered = 0
        self.lost_share = 0.0
        """Of the answers."""

    def call(self, decide: Callable[[Core, float], object], then: Callable[[Any], object]) -> None:
        """`then` gets the first answer, which may be an error. As with the shell's receipts, none follows it."""
        answers: list[object] = []
        turns: dict[Core, object] = {}  # attempts that wait at one leader at one time share their outcome
        running: set[Core] = set()
        self.unanswered += 1

        def reply(answer: object) -> None:
            turns.clear()
            if not answers and not isinstance(answer, Unavailable) and self._rng.random() >= self.lost_share:
                answers.append(answer)
                self.unanswered -= 1
                then(answer)

        def once(core: Core, now_s: float) -> Task[object]:
            while core in running:
                yield WAIT
            if not answers and core not in turns:
                running.add(core)
                try:
                    outcome = decide(core, now_s)
                    turns[core] = (yield from outcome) if isinstance(outcome, Generator) else outcome
                except DuecastError as error:
                    turns[core] = error
                finally:
                    running.remove(core)
            return turns.get(core)

        def attempt() -> None:
            if not answers:
                leader = self._cluster.leader
                leader.after(DELAY_S, partial(leader.ask, Question(once, reply)))
                self._world.after(RETRY_S, attempt)

        attempt()

    def act(self) -> None:
        deeds = {self.copy: 10, self._copy_again: 6, self._cancel: 2, self._remove: 2, self._plan_work: 2}
        deeds |= {self._publish_twin: 2, self._move_source: 1, self._purge: 1}
        deed = self._rng.choices(list(deeds), list(deeds.values()))[0] if self.sources else self.copy
        deed()

    def copy(self) -> None:
        dataset = self._invent()
        self.publish(dataset, partial(self._submit, dataset))

    def _publish_twin(self) -> None:
        """The same files were hashed at another site first, but that call never got through to the controller."""
        dataset = self._invent()
        if (mover := self._cluster.movers[self._rng.choice(self._sites)]).running:
            self._world.tell("twin", f"{dataset.name} at {mover.name}")
            mover.publish(dataset)
        self._world.after(1.0, partial(self.publish, dataset, partial(self._submit, dataset)))

    def _move_source(self) -> None:
        dataset, site = self._rng.choice(list(self.sources)), self._rng.choice(self._sites)
        if (site, dataset.id) not in self._checker.removals and self._cluster.movers[site].running:
            self.sources[dataset] = site
            self.publish(dataset)

    def _invent(self) -> Dataset:
        chunk_bytes = self._world.settings.chunk_bytes
        size_bytes = max(1, int(chunk_bytes * self._rng.choice((1.5, 10, 40, 120)) * self._rng.random()))
        id_, name = f"{self._rng.getrandbits(256):064x}", f"d{len(self.sources)}"
        dataset = Dataset(id_, name, size_bytes, chunk_bytes_for(size_bytes, chunk_bytes))
        self.sources[dataset] = self._rng.choice(self._sites)
        return dataset

    def publish(self, dataset: Dataset, then: Action = lambda: None) -> None:
        source = self.sources[dataset]

        def enter(core: Core, now_s: float) -> object:
            return core.has_reported(source, dataset.id) and core.publish(dataset, source, CALLER, now_s)

        def look(looks_left: int) -> None:
            again = partial(self._world.after, 0.05, partial(look, looks_left - 1))
            self.call(enter, lambda answer: then() if answer or not looks_left else again())

        if (mover := self._cluster.movers[source]).running:
            mover.publish(dataset)
            look(20)

    def _copy_again(self) -> None:
        self._submit(self._rng.choice(list(self.sources)))

    def _submit(self, dataset: Dataset) -> None:
        others = [site for site in self._sites if site != self.sources[dataset]]
        destinations = tuple(self._rng.sample(others, self._rng.randint(1, len(others))))
        within_s = None if self._rng.random() < 0.25 else self._world.settings.slot_s * self._rng.uniform(1, 5)
        self._send(Submission(dataset=dataset.id, destinations=destinations, within_s=within_s, asap=not within_s))

    def _send(self, submission: Submission, offered: _Offered | None = None) -> None:
        key, asked_s = f"key{len(self.keys)}", self._world.now_s
        self.keys.append(key)
        refusals: list[_Offered] = []

        def decide(core: Core, now_s: float) -> Task[RequestView]:
            before, known = _plans(core), {each.id for each in core.requests(now_s, limit=len(self.keys)).requests}
            view, changed = yield from _watching(core, core.submit_task(submission, key, CALLER, now_s))
            if view.refusal:
                self._checker.require(not changed, "a refusal changes nothing", view.id)
            if view.refusal and view.id not in known:
                refusals.append(_Offered(before, int(view.id[1:]), now_s))
                if offered and (offered.plans, offered.event + 1) == refusals[-1][:2] and now_s < offered.at_s + 0.5:
                    calm = self._checker.outages.calm() and _plans(core) == before
                    self._checker.require(not calm, "an offer holds", view.refusal)
            return view

        def answered(answer: RequestView | DuecastError) -> None:
            if isinstance(answer, RequestView):
                self._checker.answered(key, answer, asked_s)
                if answer.refusal and answer.refusal.offer and not offered and refusals:
                    self._take(answer, answer.refusal.offer, refusals.pop())
                if self._rng.random() < 0.2:
                    self._world.after(self._rng.uniform(0, 10), lambda: self.call(decide, answered))

        self.call(decide, answered)

    def _take(self, refused: RequestView, offer: Offer, offered: _Offered) -> None:
        sites, deadline = tuple(each.site for each in refused.destinations), offer.deadline
        if offer.destinations and (not deadline or self._rng.random() < 0.5):
            sites, deadline = offer.destinations, refused.deadline
        self._world.counts["offer taken"] += 1
        self._send(Submission(dataset=refused.dataset.id, destinations=sites, deadline=deadline), offered)

    def _cancel(self) -> None:
        if self._checker.promises:
            promise = self._rng.choice(list(self._checker.promises.values())[-3:])
            promise.cancelled = True
            self.call(lambda core, now_s: core.cancel(promise.view.id, CALLER, now_s), lambda _: None)

    def _remove(self) -> None:
        dataset = self._rng.choice(list(self.sources))
        site = self._rng.choice([site for site in self._sites if site != self.sources[dataset]])
        self._remove_at(dataset, site)

    def _purge(self) -> None:
        """Everywhere, so that the catalogue may forget it. Then it is wanted again."""
        dataset = self._rng.choice(list(self.sources))
        for site in self._sites:
            self._remove_at(dataset, site)
        self._world.after(self._rng.uniform(0, 3), partial(self.publish, dataset, partial(self._submit, dataset)))

    def _remove_at(self, dataset: Dataset, site: str) -> None:
        self._checker.removals.add((site, dataset.id))
        self.call(lambda core, now_s: core.remove_replica(dataset.id, site, CALLER, now_s), lambda _: None)

    def _plan_work(self) -> None:
        """Maintenance that the controller may allow only if it hurts no promise. So it excuses no miss."""
        link, slot_s = self._rng.choice(self._world.topology.links), self._world.settings.slot_s
        start_s = self._world.date_s + slot_s * self._rng.uniform(0.1, 2)
        times = as_datetime(start_s), as_datetime(start_s + slot_s * self._rng.uniform(0.5, 1.5))
        change = CapacityChange(link.a, link.b, int(link.rate_bps * self._rng.choice((0, 0.5))), *times)
        self.call(lambda core, now_s: core.declare_task(change, CALLER, now_s), lambda _: None)

    def declare(self, a: str, b: str, rate_bps: int | None, then: Action) -> None:
        """A failure, or with None its end."""
        link, rates = frozenset((a, b)), self._checker.declared
        rates.pop(link, None)

        def declared(answer: CapacityAnswer) -> None:
            self._checker.require(answer.applied, "a failure is always applied", (a, b))
            if rate_bps is not None:
                rates[link] = self._world.now_s, rate_bps
            then()

        self.call(
            lambda core, now_s: core.declare_task(CapacityChange(a, b, rate_bps, failure=True), CALLER, now_s), declared
        )
