"""Runs calls and the replan on the one thread that owns the state machine, and holds every call to one deadline.

That thread only looks things up, validates and commits. Searches go to the pool, so a turn on it is short, and callers
take turns by the time that they have used. The bound on an answer follows from three rules:

1. A call's searches end `timing.SEARCH_S` after it arrived, whatever the workers do. It is then answered from what is
   known: a refusal if its search had begun, and "busy", with nothing recorded, if it had not.
2. An answer is released by the next commit. If that takes until `timing.DECISION_S`, the outcome is called unknown.
3. Deciding and the rest of the event loop take turns too, so neither starves the other when the CPU is short.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Callable, Generator, Hashable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar, overload

from duecast.controller import crash_points, timing
from duecast.controller.clock import ClusterClock
from duecast.controller.errors import Busy, Failed
from duecast.controller.planning.fair_queue import FairQueue
from duecast.controller.planning.pool import REPLAN, Job, Pool
from duecast.controller.replication.commits import Commits
from duecast.controller.state_machine import Core
from duecast.controller.state_machine.tasks import STILL_WAITING, WAIT, Found, OutOfTime, Search, Task
from duecast.controller.telemetry.metrics import Metrics
from duecast.model.errors import DuecastError, Unavailable

log = logging.getLogger(__name__)
T = TypeVar("T")

MIN_SLICE_S, MAX_SLICE_S = 0.004, 0.25
"""The thread decides for one slice, and then serves its sockets. A slice is as long as that took the last time."""
PAUSE_SHARE = 0.25
"""Of a slice: the least that the sockets get after it. An answer needs some twenty rounds of the event loop."""
POLL_S = 0.02
GRACE_S = 0.25
"""After its deadline, a search has this long to hand in what it has."""


@dataclass(eq=False)
class _Call:
    caller: Hashable
    begin: Callable[[Core, float], object]
    deadline_s: float
    task: Task[object] | None = None
    job: Job | None = None
    """The search that the task is in the middle of."""
    messages: deque[object] = field(default_factory=deque)
    """From that search, and not yet given to the task."""
    listening: bool = False
    """The task has asked for the next of them."""
    asleep: bool = False
    """It has asked, and there is none yet."""
    timer: asyncio.TimerHandle | None = None
    has_searched: bool = False
    waiters: int = 0
    outcome: object = field(default_factory=lambda: Unavailable("the leader changed; the outcome is unknown"))
    released: asyncio.Event = field(default_factory=asyncio.Event)
    began_s: float = field(default_factory=time.monotonic)
    busy_s: float = 0.0
    longest_turn_s: float = 0.0


class Scheduler:
    def __init__(self, clock: ClusterClock, commits: Commits, pool: Pool, metrics: Metrics) -> None:
        self._clock, self._commits, self._pool, self._metrics = clock, commits, pool, metrics
        self._queue: FairQueue[_Call] = FairQueue()
        self._open: dict[Hashable, _Call] = {}
        self._replan: _Call | None = None
        self._postponed: _Call | None = None
        self._postponed_until_s = 0.0
        self._wake = asyncio.Event()
        self._closed = self._has_replanned = False

    def __len__(self) -> int:
        """The calls that wait for the thread or for a worker."""
        return len(self._queue) + self._pool.waiting

    @overload
    async def ask(
        self, caller: str, decide: Callable[[Core, float], Task[T]], *, same_as: Hashable = None, slow: bool = False
    ) -> T: ...

    @overload
    async def ask(
        self, caller: str, decide: Callable[[Core, float], T], *, same_as: Hashable = None, slow: bool = False
    ) -> T: ...

    async def ask(
        self, caller: str, decide: Callable[[Core, float], object], *, same_as: Hashable = None, slow: bool = False
    ) -> Any:
        """What `decide` or its task returned or raised, once all that it saw is saved.

        Calls with an equal `same_as` are run once. A `slow` one has no deadline. One that nobody waits for is dropped.
        """
        if self._closed:
            raise Unavailable("the leader is changing")
        key = object() if same_as is None else same_as
        if (call := self._open.get(key)) is None:
            call = self._open[key] = _Call(caller, decide, math.inf if slow else time.monotonic() + timing.SEARCH_S)
            self._enqueue(call)
        call.waiters += 1
        try:
            async with asyncio.timeout(None if slow else timing.DECISION_S):
                await call.released.wait()
        except TimeoutError:
            raise Unavailable("the ledger did not confirm in time; the outcome is unknown") from None
        finally:
            call.waiters -= 1
            if not call.waiters:
                del self._open[key]
                self._drop(call)
        if isinstance(call.outcome, DuecastError):
            raise call.outcome
        return call.outcome

    def look_for_work(self) -> None:
        """The state machine was told something, and may have changes to save or a replan to do."""
        self._commits.touch()
        self._wake.set()

    def close(self) -> None:
        self._closed = True
        for call in filter(None, (*self._open.values(), self._replan)):
            self._drop(call)
            call.released.set()

    async def run(self, core: Core) -> None:
        try:
            slice_s, began_s = MIN_SLICE_S, time.monotonic()
            while True:
                self._begin_replan(core)
                if not self._queue:
                    self._wake.clear()
                    await self._wake.wait()
                    began_s = time.monotonic()
                    continue
                self._take_turn(core, self._queue.pop())
                if (busy_s := time.monotonic() - began_s) > slice_s:
                    await asyncio.sleep(PAUSE_SHARE * busy_s)
                    paused_s = time.monotonic() - began_s - busy_s
                    slice_s, began_s = min(max(MIN_SLICE_S, paused_s), MAX_SLICE_S), time.monotonic()
        finally:
            self._commits.stop()

    def _begin_replan(self, core: Core) -> None:
        """The first of a term lets the callers who have waited for a leader go first, unless something is damaged."""
        if self._postponed and (not core.settled or time.monotonic() >= self._postponed_until_s):
            self._enqueue(self._postponed)
            self._postponed = None
        if self._replan is None and (task := core.replan_task(self._clock.now_s())):
            self._replan = _Call(REPLAN, lambda _core, _now_s: task, math.inf, waiters=1)
            if self._has_replanned or not core.settled:
                self._enqueue(self._replan)
            else:
                self._postponed = self._replan
                self._postponed_until_s = time.monotonic() + core.planner.settings.catch_up_s
            self._has_replanned = True

    def _enqueue(self, call: _Call) -> None:
        call.asleep = False
        self._queue.push(call.caller, call)
        self._wake.set()

    def _take_turn(self, core: Core, call: _Call) -> None:
        began_s, first = time.monotonic(), call.task is None
        try:
            if call.waiters:
                self._resume(core, call)
        except StopIteration as end:
            self._finish(call, end.value)
        except DuecastError as error:
            if call is self._replan:
                raise RuntimeError("the replan failed") from error
            self._finish(call, error)
        except Exception:
            # The state may be half changed, so the term ends. A retry would only end the next leader's too.
            _release(call, Failed("the controller failed on this call, and saved nothing of it; see its log"))
            raise
        took_s = time.monotonic() - began_s
        call.busy_s, call.longest_turn_s = call.busy_s + took_s, max(call.longest_turn_s, took_s)
        self._queue.charge(call.caller, took_s)
        self._commits.touch(replanned=call.caller is REPLAN)
        if first and call.caller is REPLAN:
            crash_points.reach("replan-begun")

    def _resume(self, core: Core, call: _Call) -> None:
        now_s = self._clock.now_s()
        core.advance(now_s)
        if call.task is None:
            if time.monotonic() > call.deadline_s:
                raise Busy("this token asks more than its share of the controller can answer")
            if not isinstance(outcome := call.begin(core, now_s), Generator):
                raise StopIteration(outcome)
            call.task = outcome
        message = call.messages.popleft() if call.listening else None
        if isinstance(message, Found | Exception):
            self._end_search(call)
        step = call.task.throw(message) if isinstance(message, Exception) else call.task.send(message)
        while step is WAIT and time.monotonic() > call.deadline_s:
            step = call.task.throw(Unavailable(STILL_WAITING))
        call.listening = isinstance(step, Search)
        if step is WAIT:
            call.timer = asyncio.get_running_loop().call_later(POLL_S, self._enqueue, call)
        elif step is None or call.messages:
            self._enqueue(call)
        else:
            call.asleep = True
            if call.job is None and isinstance(step, Search):
                self._begin_search(call, step)

    def _begin_search(self, call: _Call, search: Search[object]) -> None:
        now_s = time.monotonic()
        deadline_s = min(call.deadline_s, now_s + search.limit_s)
        call.job = Job(call.caller, search, deadline_s, partial(self._deliver, call), again=call.has_searched)
        call.has_searched = True
        if deadline_s <= now_s or (search.optional and self._pool.has_backlog(call.caller)):
            self._deliver(call, OutOfTime())
            return
        if deadline_s < math.inf:
            call.timer = asyncio.get_running_loop().call_later(deadline_s + GRACE_S - now_s, self._expire, call)
        self._pool.start(call.job)

    def _expire(self, call: _Call) -> None:
        assert call.job
        searched = call.job.again or call.job.begun
        self._pool.cancel(call.job)
        self._deliver(call, OutOfTime() if searched else Busy("no planning worker was free in time"))

    def _deliver(self, call: _Call, message: object) -> None:
        call.messages.append(message)
        if call.asleep:
            self._enqueue(call)

    def _end_search(self, call: _Call) -> None:
        if call.timer:
            call.timer.cancel()
        if call.job:
            self._pool.cancel(call.job)
        call.job = call.timer = None
        call.messages.clear()

    def _drop(self, call: _Call) -> None:
        self._end_search(call)
        if call.task:
            call.task.close()

    def _finish(self, call: _Call, outcome: object) -> None:
        self._drop(call)
        if call is not self._replan:
            self._commits.once_saved(partial(_release, call, outcome))
            return
        self._replan, took_s = None, time.monotonic() - call.began_s
        self._metrics.replanned(took_s)
        log.info(
            "replanned in %.3f s, of which %.3f s on the leader's thread and %.0f ms in its longest turn",
            *(took_s, call.busy_s, 1000 * call.longest_turn_s),
            extra={"replan_s": round(took_s, 4)},
        )


def _release(call: _Call, outcome: object) -> None:
    call.outcome = outcome
    call.released.set()
