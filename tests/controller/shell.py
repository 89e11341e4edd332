"""The real scheduler, commits and planning workers around a stage's state machine, with a ledger that never waits."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager
from types import SimpleNamespace
from typing import Any, NamedTuple

from duecast.controller.planning.pool import Pool
from duecast.controller.planning.scheduler import Scheduler
from duecast.controller.replication.commits import Commits
from duecast.controller.telemetry.metrics import Metrics
from tests.controller.state_machine.stage import Stage


class Shell(NamedTuple):
    """It can stand in for a `Leadership` in the API's handlers."""

    scheduler: Scheduler
    commits: Commits
    pool: Pool
    clock: Any
    cluster: Stage
    name: str = "leader"


async def _at_once(_: Mapping[str, bytes | None]) -> None:
    pass


@asynccontextmanager
async def shell_around(
    stage: Stage, workers: int = 0, commit: Callable[[Mapping[str, bytes | None]], Awaitable[None]] = _at_once
) -> AsyncIterator[Shell]:
    """Without workers no search ever ends, which will do for calls that need none."""
    term: Any = SimpleNamespace(commit=commit, holds=lambda: True)
    clock: Any = SimpleNamespace(now_s=lambda: stage.now_s)
    commits, pool = Commits(term, clock, Metrics(), lambda _: None), Pool(workers, clock.now_s, Metrics())
    scheduler = Scheduler(clock, commits, pool, Metrics())
    pool.follow(stage.core.planner)
    async with asyncio.TaskGroup() as tasks:
        loops = [tasks.create_task(each.run(stage.core)) for each in (commits, scheduler)]
        loops += [tasks.create_task(pool.run())] if workers else []
        while len(pool.pids) < workers:
            await asyncio.sleep(0.05)
        try:
            yield Shell(scheduler, commits, pool, clock, stage)
        finally:
            scheduler.close()
            for loop in loops:
                loop.cancel()
