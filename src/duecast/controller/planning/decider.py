"""Gives the core's one thread to callers and to the replan in turn, so that none can shut out another."""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar

from duecast.controller import crash_points, timing
from duecast.controller.clock import ClusterClock
from duecast.controller.errors import Busy, Failed
from duecast.controller.planning.fair_queue import FairQueue
from duecast.controller.replication.commits import Commits
from duecast.controller.state_machine import Core
from duecast.controller.telemetry.metrics import Metrics
from duecast.model.errors import DuecastError, Unavailable

log = logging.getLogger(__name__)
T = TypeVar("T")

BREATH_S = 0.002
BREATHS = 8
"""After deciding for BREATH_S, let the event loop go round this often. An answer needs some twenty rounds on its
way in, to the ledger and out; if each had to wait for a step of the replan, that would be most of its time."""
FEWEST_BREATHS, LONG_BREATH_S = 4, 0.25
"""On a leader that is short of CPU, every round serves hundreds of movers. Counted in rounds alone, a breath then took
seconds, and deciding got a fiftieth of the thread. So a breath ends after this, and if none of its rounds was
short, the next stint of deciding is as long."""
HURRY_S = 2.0
"""A token whose questions about room would take longer than this at their usual pace has them answered in a hurry."""
REPLAN_TURN_S = 0.01
"""A step takes about 0.1 ms. With a breath after every few, a busy loop would stretch a replan fivefold."""


@dataclass(eq=False)
class _Turn:
    decide: Callable[[Core, float], object]
    needs_room: bool
    asked_s: float = field(default_factory=time.monotonic)
    waiters: int = 0
    outcome: object = field(default_factory=lambda: Unavailable("the leader changed; the outcome is unknown"))
    released: asyncio.Event = field(default_factory=asyncio.Event)


@dataclass
class _Replan:
    began_s: float
    steps: int = 0
    busy_s: float = 0.0
    longest_s: float = 0.0
    answers: int = 0


class Decider:
    def __init__(self, clock: ClusterClock, commits: Commits, metrics: Metrics) -> None:
        self._clock, self._commits, self._metrics = clock, commits, metrics
        self._queue: FairQueue[_Turn | None] = FairQueue()  # None stands for a step of the replan
        self._open: dict[Hashable, _Turn] = {}
        self._wake = asyncio.Event()
        self._step_queued = self._closed = False
        self._replan: _Replan | None = None
        self._usual_s = 0.0  # for a question about room, of late, without hurry

    def __len__(self) -> int:
        return len(self._queue)

    async def ask(
        self, who: str, decide: Callable[[Core, float], T], *,
        needs_room: bool = False, same_as: Hashable = None,
    ) -> T:  # fmt: skip
        """What `decide` returned or raised, once all that it saw is saved. Equal `same_as` share one turn."""
        if self._closed:
            raise Unavailable("the leader is changing")
        key = object() if same_as is None else same_as
        if (turn := self._open.get(key)) is None:
            turn = self._open[key] = _Turn(decide, needs_room)
            self._queue.push((who, needs_room), turn)  # so that none waits behind one that is held
            self._wake.set()
        turn.waiters += 1
        try:
            async with asyncio.timeout(timing.DECISION_S):
                await turn.released.wait()
        except TimeoutError:
            raise Unavailable("the ledger did not confirm in time; the outcome is unknown") from None
        finally:
            turn.waiters -= 1
            if not turn.waiters:
                del self._open[key]
        if isinstance(turn.outcome, DuecastError):
            raise turn.outcome
        answer: Any = turn.outcome
        return answer  # type: ignore[no-any-return]

    def look_for_work(self) -> None:
        """The core was told something, and may have a replan or a repair to do."""
        self._commits.touch()
        if not self._step_queued:
            self._step_queued = True
            self._queue.push(None, None)
        self._wake.set()

    def close(self) -> None:
        self._closed = True
        for turn in self._open.values():
            turn.released.set()

    async def run(self, core: Core) -> None:
        try:
            await self._take_turns(core)
        finally:
            self._commits.stop()

    async def _take_turns(self, core: Core) -> None:
        rested_s, stint_s = time.monotonic(), BREATH_S
        while True:
            ready = partial(_ready, core.takes_newcomers(self._clock.now_s()))
            if (popped := self._queue.pop(ready)) is None:
                self._wake.clear()
                await self._wake.wait()
                rested_s = time.monotonic()
                continue
            (lane, turn), began_s = popped, time.monotonic()
            if turn is None:
                self._step_queued = False
                while self._step(core) and time.monotonic() - began_s < REPLAN_TURN_S:
                    pass
            elif turn.waiters:
                self._answer(core, turn, behind=self._queue.waiting(lane))
            self._queue.charge(lane, time.monotonic() - began_s)
            if (busy_s := time.monotonic() - rested_s) > stint_s:
                stint_s = await _breathe(busy_s)
                rested_s = time.monotonic()

    def _answer(self, core: Core, turn: _Turn, behind: int) -> None:
        outcome: object
        if time.monotonic() - turn.asked_s > timing.QUEUE_S:
            _release(turn, Busy("this token asks more than its share of the controller can answer"))
            return
        began_s, hurried = time.monotonic(), turn.needs_room and behind * self._usual_s > HURRY_S
        try:
            with core.planner.hurrying(hurried):
                outcome = turn.decide(core, self._clock.now_s())
        except DuecastError as error:
            outcome = error
        except Exception:
            # The core may be half changed, so the term ends. A retry would only end the next leader's too.
            _release(turn, Failed("the controller failed on this call, and saved nothing of it; see its log"))
            raise
        if turn.needs_room and not hurried:
            self._usual_s += (time.monotonic() - began_s - self._usual_s) / 8
        self._commits.once_saved(partial(_release, turn, outcome))
        if self._replan:
            self._replan.answers += 1
        self.look_for_work()

    def _step(self, core: Core) -> bool:
        """Returns whether the replan goes on."""
        began_s = time.monotonic()
        more = core.work(self._clock.now_s())
        if not more and self._replan is None:
            self._commits.touch()
            return False
        replan = self._replan = self._replan or _Replan(began_s)
        took_s = time.monotonic() - began_s
        replan.steps += 1
        replan.busy_s += took_s
        replan.longest_s = max(replan.longest_s, took_s)
        self._commits.touch(replanned=True)
        if replan.steps == 1:
            crash_points.reach("replan-begun")
        if more:
            self.look_for_work()
        else:
            self._replan = None
            self._tell(replan)
        return more

    def _tell(self, replan: _Replan) -> None:
        took_s = time.monotonic() - replan.began_s
        self._metrics.replanned(took_s)
        log.info(
            "replanned in %.3f s: %d steps took %.3f s, the longest %.0f ms, with %d answers in between",
            *(took_s, replan.steps, replan.busy_s, 1000 * replan.longest_s, replan.answers),
            extra={"replan_s": round(took_s, 4)},
        )


async def _breathe(busy_s: float) -> float:
    """Returns the next stint. More rounds after a long turn: a mover's reader takes one inventory in each."""
    began_s = ended_s = time.monotonic()
    quickest_s = math.inf
    for count in range(1, 1 + BREATHS + int(busy_s / BREATH_S)):
        await asyncio.sleep(0)
        quickest_s, ended_s = min(quickest_s, time.monotonic() - ended_s), time.monotonic()
        if count >= FEWEST_BREATHS and ended_s - began_s > max(busy_s, LONG_BREATH_S):
            break
    caught_up = quickest_s < BREATH_S
    return BREATH_S if caught_up else min(ended_s - began_s, 2 * LONG_BREATH_S)


def _ready(room: bool, turn: _Turn | None) -> bool:
    if turn is None or room or not turn.needs_room:
        return True
    return time.monotonic() - turn.asked_s > timing.SETTLE_S


def _release(turn: _Turn, outcome: object) -> None:
    turn.outcome = outcome
    turn.released.set()
