"""The scheduler on an event loop whose rounds, answers and steps take as long as the test says."""

import asyncio
from types import SimpleNamespace
from typing import Any

import pytest

from duecast.controller.planning import scheduler as scheduler_module
from duecast.controller.planning.scheduler import Scheduler
from duecast.controller.state_machine import Core
from duecast.controller.state_machine.tasks import Task
from duecast.controller.telemetry.metrics import Metrics
from duecast.model.api import CapacityChange
from tests.controller.state_machine.stage import CALLER, Stage


@pytest.mark.parametrize("round_s", [0.0001, 0.02, 0.2])
async def test_a_starved_leader_still_answers_and_replans(round_s: float, monkeypatch: pytest.MonkeyPatch) -> None:
    """With a thousand movers and a fifth of a core, every round is long. Answers once took a minute there."""
    world, stage, real_sleep = SimpleNamespace(now_s=0.0, steps=100), Stage("a-b"), asyncio.sleep

    async def sleep(duration_s: float) -> None:
        """As on a real loop, a timer that is due in one round wakes its task in the next."""
        until_s = world.now_s + duration_s
        while world.now_s < until_s:
            await real_sleep(0)
        await real_sleep(0)

    def replan() -> Task[None]:
        while world.steps:
            world.now_s, world.steps = world.now_s + 0.005, world.steps - 1
            yield None

    def answer(_core: Core, _now_s: float) -> Any:
        world.now_s += 0.01
        return world.now_s

    async def serve_movers() -> None:
        while True:
            world.now_s += round_s
            await real_sleep(0)

    stage.core.declare(CapacityChange("a", "b", 0, failure=True), CALLER, stage.now_s)  # so the replan is urgent
    monkeypatch.setattr(scheduler_module, "time", SimpleNamespace(monotonic=lambda: world.now_s))
    monkeypatch.setattr(asyncio, "sleep", sleep)
    monkeypatch.setattr(stage.core, "replan_task", lambda _: replan() if world.steps else None)
    commits: Any = SimpleNamespace(touch=lambda **_: None, once_saved=lambda release: release(), stop=bool)
    clock: Any = SimpleNamespace(now_s=lambda: stage.now_s)
    no_pool: Any = None
    scheduler = Scheduler(clock, commits, no_pool, Metrics())
    async with asyncio.TaskGroup() as tasks:
        loops = [tasks.create_task(loop) for loop in (scheduler.run(stage.core), serve_movers())]
        answered_s: list[Any] = await asyncio.gather(*(scheduler.ask("user", answer) for _ in range(60)))
        for loop in loops:
            loop.cancel()
    assert max(answered_s) < 4
    assert world.steps <= 0
