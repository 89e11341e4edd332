"""Runs a site's local jobs in the order that `state_machine.turns` decides.

Each job is plain blocking code on a thread of its own, which calls `give_way` between small steps. That returns at once
while it is the job's turn, and otherwise waits for the next. The event loop gives out the turns. A large job uses
its turn to `spread` short tasks over the cores.
"""

import asyncio
import math
import threading
import time
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from enum import Enum, auto
from functools import partial
from typing import TypeVar

from duecast.mover.state_machine.turns import BACKGROUND_SHARE, MAX_STARTED, SLICE_S, Job, Turns
from duecast.mover.workers import Workers, cores

_T = TypeVar("_T")

MAX_PRESSED_S = 1.0
BULK_BYTES = 1 << 16
"""A step of this size is mostly spent in the kernel or in hashing, where other threads can run beside it."""
NARROW_S = 0.5
"""After it has had to wait for a turn, a job keeps to the background's share of the cores for this long."""
MAX_TIMED_SPEEDUP = 2.0
"""Promises count on no more than this from spreading a job, since links and other programs may take the cores."""


class _Runner(Job):
    def __init__(self, dataset: str | None, workers: Workers | None = None) -> None:
        super().__init__(dataset)
        self.workers = workers
        self.begin: Callable[[], None] | None = None
        """Set until it has had its first turn."""
        self.has_turn = threading.Event()
        self.lent_until_s = 0.0
        """Until then it runs on the turn of whoever waits for one of its locks."""
        self.waited_s = 0.0

    def wait_for_turn(self) -> None:
        if not self.has_turn.is_set():
            began_s, self.stepped_s = time.monotonic(), math.inf
            # Only a holder of locks can be lent a turn, so only that has to keep looking.
            while time.monotonic() > self.lent_until_s and not self.has_turn.wait(SLICE_S if _own.locks else None):
                pass
            self.stepped_s = time.monotonic()
            self.waited_s += self.stepped_s - began_s


class _Own(threading.local):
    job: _Runner | None = None
    locks = 0


_own = _Own()


def give_way(step_bytes: int = 0) -> None:
    """Call before each small step of any long loop. On a thread that runs no job it does nothing."""
    if job := _own.job:
        job.bulk, job.steps = step_bytes >= BULK_BYTES, job.steps + 1 + step_bytes // BULK_BYTES
        job.wait_for_turn()
        job.stepped_s = time.monotonic()


class Where(Enum):
    HERE = auto()
    PROCESSES = auto()


def spread(tasks: Iterable[Callable[[], _T]], where: Where, step_bytes: int = BULK_BYTES) -> Generator[_T, None, None]:
    """Yields the results of picklable tasks in order. None is still under way when it ends, however it ends.

    Tasks begin only in the job's turn, so each should take a fraction of a second. Outside a job they run here.
    """
    job = _own.job
    if where == Where.HERE or job is None or job.workers is None:
        yield from (task() for task in tasks)
        return
    tasks = iter(tasks)
    while not job.workers.is_ready():  # nobody has booked the time to start them
        if (task := next(tasks, None)) is None:
            return
        yield task()
    begun, running, narrow_until_s = deque[Future[tuple[_T, float]]](), set[Future[tuple[_T, float]]](), 0.0
    began_s, busy_s, all_cores = time.monotonic() - job.waited_s, 0.0, cores()

    def take() -> _T:
        nonlocal busy_s
        result, took_s = begun.popleft().result()
        busy_s += took_s
        return result

    with ThreadPoolExecutor(all_cores, "task") as pool:
        for task in tasks:
            width = all_cores if time.monotonic() > narrow_until_s else max(1, int(BACKGROUND_SHARE * all_cores))
            while len(running) >= width:
                running = wait(running, return_when=FIRST_COMPLETED).not_done
            while begun and (begun[0].done() or len(begun) > 4 * all_cores):
                yield take()
            if not job.has_turn.is_set():
                narrow_until_s = math.inf
            give_way(step_bytes)
            narrow_until_s = min(narrow_until_s, time.monotonic() + NARROW_S)
            begun.append(pool.submit(job.workers.call, partial(_timed_task, task)))
            running.add(begun[-1])
        while begun:
            yield take()
    job.waited_s -= max(0.0, busy_s / MAX_TIMED_SPEEDUP - (time.monotonic() - job.waited_s - began_s))


def _timed_task(task: Callable[[], _T]) -> tuple[_T, float]:
    began_s = time.monotonic()
    return task(), time.monotonic() - began_s


def is_abandoned() -> bool:
    """Whether this thread's job was for promises that have all been cancelled."""
    return _own.job is not None and _own.job.is_abandoned


def timed_s(work: Callable[[], _T]) -> tuple[_T, float]:
    """Also returns how long it took, leaving out its waits for turns and its `spare_time`."""
    job = _own.job or _Runner(None)
    began_s = time.monotonic() - job.waited_s
    return work(), time.monotonic() - job.waited_s - began_s


@contextmanager
def spare_time(limit_s: float) -> Iterator[Callable[[], bool]]:
    """For optional work, which nobody has booked. Gives a test of whether it must end: another promise may wait."""
    job, began_s = _own.job or _Runner(None), time.monotonic()
    waited_s = job.waited_s
    try:
        yield lambda: job.is_awaited or time.monotonic() - began_s > limit_s
    finally:
        job.waited_s = waited_s + time.monotonic() - began_s


class Lock:
    """A reentrant lock with priority inheritance: a job that holds it runs for as long as a waiter would have."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._holder: _Runner | None = None

    def __enter__(self) -> None:
        waiter, timeout_s = _own.job, 0.0
        while not self._lock.acquire(timeout=timeout_s):
            timeout_s = SLICE_S
            if waiter:
                waiter.wait_for_turn()
            if holder := self._holder:
                holder.lent_until_s = time.monotonic() + 3 * SLICE_S
                if waiter:  # which is blocked only if the holder is
                    waiter.stepped_s = min(holder.stepped_s, time.monotonic())
        self._holder = waiter
        _own.locks += 1

    def __exit__(self, *_: object) -> None:
        self.release()

    def try_acquire(self) -> bool:
        _own.locks += (is_acquired := self._lock.acquire(blocking=False))
        return is_acquired

    def release(self) -> None:
        _own.locks -= 1
        self._lock.release()


class Scheduler:
    def __init__(self, turns: Turns, workers: Workers | None = None) -> None:
        self._workers = workers
        self._turns, self._pool = turns, ThreadPoolExecutor(2 * MAX_STARTED, "job")
        self._started: set[_Runner] = set()
        self._pressed_until_s = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._closed = False

    async def run(self, work: Callable[[], _T], dataset: str | None = None) -> _T:
        """Give the `dataset` if its promises wait for this work. Once begun, it goes on even if this is cancelled."""
        loop, job = asyncio.get_running_loop(), _Runner(dataset, self._workers)
        outcome: asyncio.Future[_T] = loop.create_future()

        def on_thread() -> _T:
            _own.job, job.stepped_s = job, time.monotonic()
            try:
                return work()
            finally:
                _own.job = None

        def end(done: asyncio.Future[_T]) -> None:
            self._started.remove(job)
            self._turns.remove(job)
            self._give_turns()
            if done.cancelled():
                outcome.cancel()
            elif (error := done.exception()) and not outcome.done():
                outcome.set_exception(error)
            elif not outcome.done():
                outcome.set_result(done.result())

        job.begin = lambda: loop.run_in_executor(self._pool, on_thread).add_done_callback(end)
        self._turns.add(job)
        self._give_turns()
        try:
            return await outcome
        finally:
            if job.begin is not None:
                self._turns.remove(job)

    def note_transfer(self, busy_s: float) -> None:
        """A lane, which never waits for a turn, has worked for so long. Work with no promise yields for as long."""
        now_s = time.monotonic()
        self._pressed_until_s = min(max(self._pressed_until_s, now_s) + busy_s, now_s + MAX_PRESSED_S)

    def stop(self) -> None:
        """Begins nothing more, and lets all that has begun run to its end."""
        self._closed = True
        for job in self._started:
            job.has_turn.set()

    def close(self) -> None:
        self._pool.shutdown()

    def _give_turns(self) -> None:
        if self._closed:
            return
        chosen = self._turns.choose(now_s := time.monotonic(), transferring=now_s < self._pressed_until_s)
        for job in self._started.difference(chosen):
            job.has_turn.clear()
        for each in chosen:
            assert isinstance(each, _Runner)
            each.has_turn.set()
            if begin := each.begin:
                each.begin = None
                self._started.add(each)
                begin()
        if self._turns and self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(SLICE_S, self._end_slice)

    def _end_slice(self) -> None:
        self._timer = None
        self._give_turns()
