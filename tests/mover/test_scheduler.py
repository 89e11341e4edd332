"""The scheduler with real threads."""

import asyncio
import threading
import time
from collections.abc import AsyncIterator
from functools import partial

import pytest

from duecast.mover.scheduler import Lock, Scheduler, give_way, spare_time, timed_s
from duecast.mover.state_machine.turns import Turns
from tests.mover.rig import until


@pytest.fixture
async def scheduler() -> AsyncIterator[Scheduler]:
    """A dataset's name is the time at which it is due. No job counts as blocked, however slow the machine."""
    scheduler = Scheduler(Turns(float, 60))
    yield scheduler
    scheduler.stop()
    await asyncio.to_thread(scheduler.close)


class Spinner:
    """A job that takes steps until it is told to end."""

    def __init__(self) -> None:
        self.steps, self.end = 0, threading.Event()

    def __call__(self) -> None:
        while not self.end.wait(0.001):
            give_way()
            self.steps += 1


async def test_a_job_stands_still_while_an_earlier_promise_runs_and_is_not_charged_for_it(scheduler: Scheduler) -> None:
    late, began_s = Spinner(), time.monotonic()
    running = asyncio.create_task(scheduler.run(partial(timed_s, late), "200"))
    await until(lambda: late.steps)

    def early() -> int:
        before = late.steps
        time.sleep(0.5)
        return late.steps - before

    assert await scheduler.run(early, "100") <= 1
    late.end.set()
    assert (await running)[1] < time.monotonic() - began_s - 0.25


async def test_a_job_that_holds_a_lock_runs_on_the_turn_of_whoever_needs_it(scheduler: Scheduler) -> None:
    lock, late = Lock(), Spinner()

    def hold() -> None:
        with lock:
            late()

    def need() -> None:
        with lock:
            pass

    holding = asyncio.create_task(scheduler.run(hold, "200"))
    await until(lambda: late.steps)
    needing, before = asyncio.create_task(scheduler.run(need, "100")), late.steps
    try:
        await until(lambda: late.steps > before + 100)
    finally:
        late.end.set()
    await asyncio.gather(holding, needing)


async def test_optional_work_ends_when_another_promise_waits(scheduler: Scheduler) -> None:
    def optional() -> None:
        with spare_time(30) as is_over:
            while not is_over():
                time.sleep(0.001)

    async with asyncio.timeout(10):
        await asyncio.gather(scheduler.run(optional, "100"), scheduler.run(lambda: None, "200"))


async def test_a_job_that_is_cancelled_before_its_turn_never_runs(scheduler: Scheduler) -> None:
    early, ran = Spinner(), threading.Event()
    running = asyncio.create_task(scheduler.run(early, "100"))
    waiting = asyncio.create_task(scheduler.run(ran.set, "200"))
    await until(lambda: early.steps)
    waiting.cancel()
    await asyncio.wait([waiting])
    early.end.set()
    await running
    await scheduler.run(lambda: None, "300")
    assert not ran.is_set()
