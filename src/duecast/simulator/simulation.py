"""A scenario, played against the controller's own decisions. It stands in for the shell, the ledger and the movers."""

import hashlib
import heapq
import math
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count

from msgspec.structs import replace

from duecast.controller.state_machine import Core, warm_up
from duecast.model.api import Caller, CapacityChange, Submission
from duecast.model.dataset import Dataset, described
from duecast.model.errors import Conflict, Invalid, NotFound
from duecast.model.events import Event
from duecast.model.scenario import Fault, Scenario, ScenarioDisk, ScenarioRequest
from duecast.model.settings import Settings
from duecast.model.units import GBPS, TB, as_datetime
from duecast.simulator.history import History
from duecast.simulator.movers import Mover, Network

TAKEOVER_S = 4.0
"""With no leader, after a controller crash. Requests that arrive then wait."""
FOLLOW_S = 3600.0
"""How long before a controller crash a standby starts. Following all the time would only cost CPU."""
OVERTIME_SLOTS = 288
"""How long late copies are followed after the last deadline."""
CALLER = Caller("simulator")


@dataclass
class Timings:
    """In real seconds."""

    replans_s: list[float] = field(default_factory=list)
    longest_step_s: float = 0.0
    most_active: int = 0


class Simulation:
    def __init__(
        self, scenario: Scenario, settings: Settings, history: History, space_bytes: int | None = None
    ) -> None:
        """With `space_bytes` every site has so much, and users remove their replicas soon after a request is over."""
        warm_up()
        self._topology, self._settings, self._history = scenario.topology(), settings, history
        usual = {site.name: ScenarioDisk(space_bytes / TB) for site in scenario.sites} if space_bytes else {}
        self._network = Network(self._topology, settings, usual | scenario.disks)
        self._tidy_users = space_bytes is not None
        self._saved: dict[str, bytes] = {}
        self._terms, self._order = count(1), count()
        self._agenda: list[tuple[float, int, Callable[[], None]]] = []
        self._now_s = self._carried_s = self._last_change_s = self._leader_from_s = 0.0
        self._last_fault_s = -math.inf
        self._sent_bytes: Counter[tuple[str, str]] = Counter()
        self.timings = Timings()
        self.standby: Core | None = None
        for fault in scenario.faults:
            self.schedule(fault)
        for request in scenario.requests:
            self._at(request.at_s, partial(self._submit, request))
        self._end_s = max((each.deadline_s for each in scenario.requests), default=0) + OVERTIME_SLOTS * settings.slot_s
        self._take_over()

    def schedule(self, fault: Fault) -> None:
        self._at(fault.at_s, partial(self._fail, fault))
        if fault.kind == "controller_crash":
            self._at(max(self._now_s, fault.at_s - FOLLOW_S), self._start_standby)

    def _at(self, time_s: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._agenda, (time_s, next(self._order), action))

    def run(self, until_s: float | None = None) -> None:
        """May be called again, to go on from there."""
        round_s = self._settings.round_s
        while (self._agenda or self._is_busy) and self._now_s < (until_s or self._end_s):
            round_ = self._settings.round_at(self._now_s + 1e-6) + 1
            while min(self._agenda[0][0] if self._agenda else math.inf, self._alarm_s) < round_ * round_s:
                self._next_action()
            self._now_s = round_ * round_s
            self._carry()
            if round_ % self._settings.rounds == 0:
                self._close_slot()
            self._tick()
        self._close_slot()
        self._history.write_plans(self.core.planner, self._now_s)

    @property
    def _is_busy(self) -> bool:
        """A copy whose only source is gone stays active, but is not waited for."""
        promises = self.core.planner.promises.values()
        recently = self._now_s - self._last_change_s < 2 * self._settings.slot_s
        return any(recently or promise.plan.served for promise in promises)

    @property
    def _alarm_s(self) -> float:
        return max(self.core.next_deadline_check_s, self._leader_from_s)

    def _next_action(self) -> None:
        if self._agenda and self._agenda[0][0] <= self._alarm_s:
            self._now_s, _, action = heapq.heappop(self._agenda)
            self._last_change_s = self._now_s
            action()
        else:
            self._now_s = max(self._now_s, self._alarm_s)
            self._tick()

    # The shell.

    def _start_standby(self) -> None:
        if self.standby is None and self._now_s >= self._leader_from_s:
            self.standby = Core(self._topology, self._settings, None, self._saved)
            for mover in self._network.movers.values():
                self._report(mover, full=True)

    def _take_over(self) -> None:
        """The standby does, if there is one. Otherwise a controller starts cold, and needs full inventories."""
        standby, self.standby = self.standby, None
        self.core = standby or Core(self._topology, self._settings, None, self._saved)
        self.core.lead(next(self._terms), self._now_s)
        for mover in self._network.movers.values():
            self._report(mover, full=standby is None)
        self._watch()

    def _watch(self) -> None:
        """Tick often for a while, as a real controller always does, so that a silent site is noticed."""
        self._tick()
        for step in range(1, 5):
            self._at(self._now_s + step * self._settings.silence_s / 3.9, self._tick)

    def _report(self, mover: Mover, *, full: bool = False) -> None:
        if mover.up and self._now_s >= self._leader_from_s:
            inventory = mover.inventory(self._now_s, full=full)
            accepted = self.core.report(inventory, self._now_s)
            if self.standby:
                accepted &= self.standby.report(replace(inventory, standby=True), self._now_s)
            assert accepted, "no inventory is lost here"

    def _tick(self) -> None:
        if self._now_s < self._leader_from_s:
            return
        for mover in self._network.movers.values():
            self._report(mover)
        self.core.tick(self._now_s)
        self._work()

    def _work(self) -> None:
        started_s = step_s = time.perf_counter()
        steps = 0
        while self.core.work(self._now_s):
            steps, last_s, step_s = steps + 1, step_s, time.perf_counter()
            self.timings.longest_step_s = max(self.timings.longest_step_s, step_s - last_s)
        events = self._commit()
        if steps:
            self.timings.replans_s.append(time.perf_counter() - started_s)
            self.timings.most_active = max(self.timings.most_active, len(self.core.planner.promises))
        self._tell(events)

    def _commit(self) -> list[Event]:
        # A real shell drains again within a heartbeat, so orders that are held back for a moment go out here too.
        changes, events, orders, unacknowledged = self.core.drain(self._now_s + self._settings.heartbeat_s)
        for key, value in changes.items():
            if value is None:
                self._saved.pop(key, None)
            else:
                self._saved[key] = value
        if self.standby and changes:
            self.standby.apply(changes)
        for site, each in orders.items():
            if self._network.movers[site].up:
                self._network.movers[site].orders = each
        return events + self._commit() if unacknowledged else events

    def _tell(self, events: list[Event]) -> None:
        near_fault = self._now_s <= self._last_fault_s + self._settings.slot_s  # a plan may not know of it yet
        self._history.note_plans(self.core.planner, self._now_s, near_fault=near_fault)
        for event in events:
            self._history.told(event)
            if self._tidy_users and event.request and event.kind in ("complete", "complete_late"):
                self._at(self._now_s, partial(self._tidy, event.request))

    # The scenario.

    def _submit(self, request: ScenarioRequest) -> None:
        if self._now_s < self._leader_from_s or not self.core.settled:
            self._at(max(self._leader_from_s, self._now_s + 0.5), partial(self._submit, request))
            return
        size_bytes, now_s = max(1, round(request.size_tb * TB)), self._now_s
        id_ = hashlib.sha256(request.id.encode()).hexdigest()
        dataset = described(id_, id_[:12], size_bytes, request.files, self._settings.chunk_bytes)
        submission = Submission(
            dataset=id_, destinations=request.destinations, deadline=as_datetime(request.deadline_s)
        )
        started_s = time.perf_counter()
        try:
            self.core.publish(dataset, request.source, CALLER, now_s)
            view = self.core.submit(submission, request.id, CALLER, now_s)
        except (Invalid, Conflict) as error:
            self._history.rejected(request, now_s, time.perf_counter() - started_s, str(error))
            return
        events = self._commit()
        self._history.answered(request, view, now_s, time.perf_counter() - started_s + now_s - request.at_s)
        self._tell(events)
        source = self._network.movers[request.source]
        self._network.datasets[id_], source.held[id_] = dataset, dataset.whole
        source.landed.add(id_)
        source.unreported[id_] = None
        self._network.published_s[id_] = now_s

    def _tidy(self, request: str) -> None:
        view = self.core.request(request, self._now_s)
        for destination in view.destinations if view.state != "active" else ():
            with suppress(Conflict, NotFound):  # the last destinations often complete together
                self.core.remove_replica(view.dataset.id, destination.site, CALLER, self._now_s)

    def _fail(self, fault: Fault) -> None:
        if fault.kind == "controller_crash":
            if self._now_s >= self._leader_from_s:
                self._leader_from_s = self._now_s + TAKEOVER_S
                self._at(self._leader_from_s, self._take_over)
            return
        self._last_fault_s = self._now_s
        self._history.note_plans(self.core.planner, self._now_s, near_fault=True)
        self._network.strike(fault, self._now_s)
        if fault.kind == "link_capacity":
            self._declare(CapacityChange(fault.a, fault.b, round(fault.gbps * GBPS), failure=True))
            return
        if fault.kind == "site_up":
            self._report(self._network.movers[fault.site], full=True)
        self._watch()

    def _declare(self, change: CapacityChange) -> None:
        if self._now_s < self._leader_from_s:
            self._at(self._leader_from_s, partial(self._declare, change))
        else:
            self.core.declare(change, CALLER, self._now_s)
            self._at(self._now_s, self._work)  # after any other faults of this moment

    # The movers.

    def _carry(self) -> None:
        start_s, self._carried_s = self._carried_s, self._now_s
        for transfer in self._network.carry(start_s):
            self._last_change_s = self._now_s
            dataset, receiver = transfer.dataset, self._network.movers[transfer.receiver]
            receiver.receive(dataset.id, transfer.chunks)
            self._sent_bytes[transfer.sender, transfer.receiver] += dataset.bytes_in(transfer.chunks)
            self._history.transferred(transfer, start_s, self._now_s)
            if receiver.held[dataset.id] == dataset.whole and self._history.is_destination(dataset.id, receiver.site):
                receiver.begin_landing(dataset)
        for mover in [mover for mover in self._network.movers.values() if mover.up and mover.landings_s]:
            left_s = dict(mover.landings_s)
            for dataset, after_s in mover.work(self._network.datasets, self._settings.round_s):
                if after_s:
                    self._at(self._now_s + after_s, partial(self._land_and_report, mover, dataset))
                else:
                    self._land(mover, dataset)
            if mover.landings_s != left_s:
                self._last_change_s = self._now_s

    def _land(self, mover: Mover, dataset: Dataset) -> None:
        mover.land(dataset)
        self._history.completed(dataset.id, mover.site, self._now_s)

    def _land_and_report(self, mover: Mover, dataset: Dataset) -> None:
        if mover.held.get(dataset.id) != dataset.whole:
            return
        if mover.up:
            self._land(mover, dataset)
            self._report(mover)
        else:
            mover.begin_landing(dataset)

    def _close_slot(self) -> None:
        slot = self._settings.slot_at(self._carried_s - 1e-6)
        for (sender, receiver), size_bytes in self._sent_bytes.items():
            self._history.scheduled(sender, receiver, slot, size_bytes, self._now_s)
        self._sent_bytes.clear()
        for mover in self._network.movers.values():
            for dataset in mover.unneeded() if mover.up else ():
                self._history.dropped(dataset, mover.site, mover.held[dataset], self._now_s)
                mover.drop(dataset)
