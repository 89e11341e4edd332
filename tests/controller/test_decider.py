"""The decider on an event loop whose rounds, answers and steps take as long as the test says."""

import asyncio
import math
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import pytest

from duecast.controller.errors import Busy
from duecast.controller.planning import decider as decider_module
from duecast.controller.planning.decider import Decider
from duecast.controller.state_machine import Core
from duecast.controller.telemetry.metrics import Metrics
from tests.controller.state_machine.stage import Stage


class World:
    def __init__(self, monkeypatch: pytest.MonkeyPatch, round_s: float, steps: int = 0) -> None:
        self.now_s, self._round_s, self.steps, self.stage = 0.0, round_s, steps, Stage("a-b")
        monkeypatch.setattr(decider_module, "time", SimpleNamespace(monotonic=lambda: self.now_s))
        monkeypatch.setattr(self.stage.core, "work", self._work)

    async def answered_s(self, calls: int, takes_s: Callable[[Core], float]) -> list[float]:
        """When each of so many calls at once has its answer."""
        commits: Any = SimpleNamespace(touch=lambda **_: None, once_saved=lambda release: release(), stop=bool)
        clock: Any = SimpleNamespace(now_s=lambda: self.stage.now_s)
        decider = Decider(clock, commits, Metrics())

        def answer(core: Core, _now_s: float) -> float:
            self.now_s += takes_s(core)
            return self.now_s

        async def ask() -> float:
            try:
                return await decider.ask("user", answer, needs_room=True)
            except Busy:
                return math.inf

        async with asyncio.TaskGroup() as tasks:
            loops = [tasks.create_task(loop) for loop in (decider.run(self.stage.core), self._serve_movers())]
            times_s = await asyncio.gather(*(ask() for _ in range(calls)))
            for loop in loops:
                loop.cancel()
        return times_s

    def _work(self, _now_s: float) -> bool:
        self.now_s, self.steps = self.now_s + 0.005 * (self.steps > 0), self.steps - 1
        return self.steps > 0

    async def _serve_movers(self) -> None:
        while True:
            self.now_s += self._round_s
            await asyncio.sleep(0)


@pytest.mark.parametrize("round_s", [0.0001, 0.02, 0.2])
async def test_a_starved_leader_still_answers_and_replans(round_s: float, monkeypatch: pytest.MonkeyPatch) -> None:
    """With a thousand movers and a fifth of a core, every round is long. Answers once took a minute there."""
    world = World(monkeypatch, round_s, steps=100)
    assert max(await world.answered_s(60, lambda _: 0.01)) < 4
    assert world.steps <= 0


@pytest.mark.parametrize(("calls", "any_hurry"), [(4, False), (30, True)])
async def test_dear_questions_that_pile_up_are_hurried(
    calls: int, any_hurry: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """As on a thousand sites with full links."""
    world, hurried = World(monkeypatch, round_s=0.0001), []

    def takes_s(core: Core) -> float:
        hurried.append(core.planner.hurried)
        return 0.1 if hurried[-1] else 0.4

    assert max(await world.answered_s(calls, takes_s)) < math.inf
    assert (any(hurried), hurried[-1], world.stage.core.planner.hurried) == (any_hurry, False, False)
