"""Real planning workers that are killed, frozen and flooded."""

import asyncio
import signal
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import msgspec
import pytest

from checks.outside.workers import signal_all
from duecast.controller import timing
from duecast.controller.api.operations import OPERATIONS
from duecast.controller.errors import Busy, Failed
from duecast.controller.planning import pool
from duecast.controller.state_machine import Core
from duecast.controller.state_machine.tasks import Search, ShouldStop, Task, search
from duecast.model.api import CapacityAnswer, CapacityChange, RequestView, Submission
from duecast.model.errors import Conflict
from duecast.model.settings import Policy
from duecast.planner.state import Planner
from tests.controller.shell import Shell, shell_around
from tests.controller.state_machine.stage import CALLER, Stage


async def submit(shell: Shell, chunks: int = 10) -> RequestView:
    dataset = shell.cluster.publish("a", chunks)
    submission = Submission(dataset=dataset.id, destinations=("b",), within_s=120)
    return await shell.scheduler.ask(
        "user", lambda core, now_s: core.submit_task(submission, dataset.id, CALLER, now_s)
    )


def parent_of(pid: int) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def take(duration_s: float, _: Planner, should_stop: ShouldStop) -> None:
    until_s = time.monotonic() + duration_s
    while time.monotonic() < until_s and not should_stop():
        time.sleep(0.01)


def searching(duration_s: float, _core: Core, _now_s: float) -> Task[object]:
    return search(Search(partial(take, duration_s)))


async def test_workers_that_die_or_hang_cost_time_and_nothing_else() -> None:
    stage = Stage("a-b")
    async with shell_around(stage, workers=3) as shell:
        assert (await submit(shell, 500)).promised
        signal_all(frozen := shell.pool.pids, signal.SIGSTOP)
        asking = asyncio.create_task(submit(shell, 100))
        await asyncio.sleep(0.1)
        signal_all(frozen, signal.SIGKILL)
        assert (await asking).promised
        refusal = (await submit(shell, 250)).refusal  # so their successors know of both promises
        assert refusal
        assert refusal.proof
        assert len(refusal.proof.claims) == 2

        while len(shell.pool.pids) < 3:
            await asyncio.sleep(0.05)
        for survivor in (pids := shell.pool.pids):
            signal_all([pid for pid in pids if pid != survivor], signal.SIGSTOP)
            try:
                assert (await submit(shell)).promised
            finally:
                signal_all(pids, signal.SIGCONT)
            await asyncio.sleep(0.2)
        assert len(stage.core.planner.promises) == 5


async def test_with_every_worker_frozen_the_deadline_still_brings_an_answer(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(timing, "SEARCH_S", 0.5)
    stage = Stage("a-b")
    async with shell_around(stage, workers=2) as shell:
        signal_all(pids := shell.pool.pids, signal.SIGSTOP)
        try:
            view = await submit(shell)
        finally:
            signal_all(pids, signal.SIGCONT)
        assert view.refusal
        await asyncio.sleep(0.5)
        assert not stage.timetable()


async def test_a_frozen_worker_does_not_count_against_its_caller() -> None:
    async with shell_around(Stage("a-b"), workers=2) as shell:
        for frozen in shell.pool.pids:  # one of the two is the next to be given a search
            signal_all([frozen], signal.SIGSTOP)
            try:
                assert all(view.promised for view in await asyncio.gather(submit(shell), submit(shell)))
            finally:
                signal_all([frozen], signal.SIGCONT)
            await asyncio.sleep(0.2)


async def test_workers_outlive_their_fork_server() -> None:
    async with shell_around(Stage("a-b"), workers=2) as shell:
        first = shell.pool.pids
        signal_all([parent_of(first[0])], signal.SIGKILL)
        await asyncio.sleep(0.3)
        assert shell.pool.pids == first
        assert (await submit(shell)).promised


async def test_a_frozen_fork_server_is_replaced(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(pool, "HUNG_S", 2.0)
    async with shell_around(Stage("a-b"), workers=2) as shell:
        first = shell.pool.pids
        signal_all([parent_of(first[0])], signal.SIGSTOP)
        signal_all(first, signal.SIGKILL)
        async with asyncio.timeout(60):
            while not set(shell.pool.pids) - set(first):
                await asyncio.sleep(0.05)
        assert (await submit(shell)).promised


async def test_searches_that_run_at_once_do_not_exceed_the_limit_on_active_requests() -> None:
    stage = Stage("a-b", policy=Policy(max_active=2))
    async with shell_around(stage, workers=2) as shell:
        answers = await asyncio.gather(*(submit(shell) for _ in range(6)), return_exceptions=True)
        assert len(stage.core.planner.promises) == 2
        assert sum(isinstance(answer, Conflict) for answer in answers) == 4


async def test_a_flood_is_turned_away_and_leaves_a_worker_for_others() -> None:
    async with shell_around(Stage("a-b"), workers=2) as shell:
        await shell.scheduler.ask("flooder", partial(searching, 2.0))
        flood = [asyncio.create_task(shell.scheduler.ask("flooder", partial(searching, 60.0))) for _ in range(100)]
        await asyncio.wait(flood[-1:])
        assert (await submit(shell)).promised
        turned_away = [each for each in flood if each.done()]
        assert 50 < len(turned_away) < 100
        assert all(isinstance(each.exception(), Busy) for each in turned_away)
        assert not flood[0].done()
        for each in flood:
            each.cancel()


async def test_a_bug_in_a_search_fails_that_call_alone() -> None:
    async with shell_around(Stage("a-b"), workers=2) as shell:
        with pytest.raises(Failed, match="TypeError"):
            await shell.scheduler.ask("user", lambda _core, _now_s: search(Search(divmod)))
        assert (await submit(shell)).promised


async def test_a_dry_run_of_draining_a_site_is_made_by_a_worker_while_others_are_answered() -> None:
    stage = Stage("a-r r-b a-s s-t t-b")
    views = [stage.promise("a", "b", 1, 2000) for _ in range(200)]
    crossing, before = {view.id for view in views if "a-r" in stage.links(view)}, stage.timetable()
    handlers: dict[str, Any] = {each.name: each.handle for each in OPERATIONS}

    def call(given: object) -> SimpleNamespace:
        return SimpleNamespace(token=CALLER, caller=CALLER, path={}, given=given, key=None, same_as=None)

    async with asyncio.timeout(120), shell_around(stage, workers=1) as shell:
        signal_all(pids := shell.pool.pids, signal.SIGSTOP)
        try:
            draining = asyncio.create_task(handlers["declare"](shell, call(CapacityChange("r", None, 0, dry_run=True))))
            for _ in range(20):
                assert await handlers["status"](shell, call(None))
            assert not draining.done(), "the leader searched by itself"
        finally:
            signal_all(pids, signal.SIGCONT)
        answer = msgspec.json.decode(await draining, type=CapacityAnswer)
    assert len(crossing) > 100
    assert (answer.applied, set(answer.moved), answer.hurt) == (False, crossing, ())
    assert stage.timetable() == before
