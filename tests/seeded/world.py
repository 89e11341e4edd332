"""Virtual time, processes that can be killed or frozen, and connections between them."""

import heapq
import itertools
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from random import Random
from typing import Any, TypeAlias

from duecast.model.settings import Settings
from duecast.model.topology import Topology

Action: TypeAlias = Callable[[], object]
Path: TypeAlias = tuple[str, str]
"""From one machine to another. All controllers are on the machine CONTROL."""

CONTROL = "control"
EPOCH_S = 1_800_000_000.0
"""The leader's clock when a trial begins. A real date, so that rounding is as coarse as it really is."""
RETRANSMIT_S = 0.3


class World:
    def __init__(self, rng: Random, topology: Topology, settings: Settings) -> None:
        self.rng, self.topology, self.settings, self.neighbours = rng, topology, settings, topology.neighbours()
        self.site_of = {mover: site.name for site in topology.sites for mover in site.movers}
        self.peers = {site: topology.peers(site) for site in self.neighbours}
        self.cut_off_until_s: defaultdict[str, float] = defaultdict(float)
        self.now_s = 0.0
        self.bookings_only = False
        """Movers are told of no backfill, so that idle links cannot hide a bad plan."""
        self.story: list[str] = []
        self.counts: Counter[str] = Counter()
        """How often each kind of thing happened, to show that a set of trials reached what it is meant to."""
        self.processes: dict[str, Process] = {}
        """What answers on each machine."""
        self.standby: Process | None = None
        """The controller that follows the leader, if any does."""
        self.blocked: Counter[Path] = Counter()
        self.delay_s: dict[Path, float] = {}
        for a, b in itertools.combinations([CONTROL, *self.site_of], 2):
            self.delay_s[a, b] = self.delay_s[b, a] = rng.uniform(0.001, 0.03)
        self._agenda: list[tuple[float, int, Action]] = []
        self._serials = itertools.count()

    @property
    def date_s(self) -> float:
        return EPOCH_S + self.now_s

    def after(self, delay_s: float, action: Action) -> None:
        heapq.heappush(self._agenda, (self.now_s + delay_s, next(self._serials), action))

    def run_for(self, duration_s: float) -> None:
        end_s = self.now_s + duration_s
        while self._agenda and self._agenda[0][0] <= end_s:
            self.now_s, _, action = heapq.heappop(self._agenda)
            action()
        self.now_s = end_s

    def tell(self, kind: str, detail: str = "") -> None:
        self.counts[kind] += 1
        self.story.append(f"{self.now_s:8.3f}  {kind} {detail}")

    def dial(self, caller: "Process", machine: str, *, standby: bool = False) -> "End | None":
        callee = self.standby if standby else self.processes.get(machine)
        if not callee or not callee.running or self.blocked[caller.name, machine] or self.blocked[machine, caller.name]:
            return None
        near, far = End(caller, machine), End(callee, caller.name)
        near.peer, far.peer = far, near
        callee.accept(far)
        return near


class Process:
    """One life of a daemon. A frozen one does nothing, and catches up when it is woken."""

    def __init__(self, world: World, name: str) -> None:
        self.world, self.name = world, name
        self.alive = self.running = True
        self._backlog: deque[Action] = deque()
        if name != CONTROL:  # of the controllers, only the one that leads answers there
            world.processes[name] = self

    def accept(self, end: "End") -> None:
        raise NotImplementedError

    def do(self, action: Action) -> None:
        if self.running:
            action()
        elif self.alive:
            self._backlog.append(action)

    def after(self, delay_s: float, action: Action) -> None:
        self.world.after(delay_s, lambda: self.do(action))

    def every(self, period_s: float, action: Action) -> None:
        def repeat() -> None:
            action()
            self.after(period_s, repeat)

        self.after(period_s, repeat)

    def kill(self) -> None:
        self.alive = self.running = False

    def freeze(self) -> None:
        self.running = False

    def wake(self) -> None:
        self.running = self.alive
        while self.running and self._backlog:
            self._backlog.popleft()()


class End:
    """One end of a connection. Messages keep their order, and wait out a partition, as with TCP."""

    peer: "End"

    def __init__(self, process: Process, far_machine: str) -> None:
        self._process, self._world, self.far_machine = process, process.world, far_machine
        self._path = process.name, far_machine
        self.open = True
        self.on_message: Callable[[Any], object] = lambda _: None
        self.on_close: Action = lambda: None
        self._in_flight: deque[tuple[float, object]] = deque()

    def send(self, message: object, queued_s: float = 0.0) -> None:
        if self.open:
            delay_s = queued_s + self._world.delay_s[self._path]
            self._in_flight.append((self._world.now_s + delay_s, message))
            if len(self._in_flight) == 1:
                self._world.after(delay_s, self._arrive)

    def close(self) -> None:
        self.send(None)
        self._closed()

    def _closed(self) -> None:
        if self.open:
            self.open = False
            self.on_close()

    def _arrive(self) -> None:
        if self._world.blocked[self._path]:
            self._world.after(RETRANSMIT_S, self._arrive)
            return
        _, message = self._in_flight.popleft()
        if self._in_flight:
            self._world.after(max(0.0, self._in_flight[0][0] - self._world.now_s), self._arrive)
        if self.peer._process.alive:
            self.peer._process.do(lambda: self.peer._receive(message))
        else:
            self._process.do(self._closed)

    def _receive(self, message: object) -> None:
        if message is None:
            self._closed()
        elif self.open:
            self.on_message(message)
