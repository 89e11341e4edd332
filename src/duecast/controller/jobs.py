"""Calls that can take hours: publishing, verifying, and draining a site.

No caller waits on one connection for that long, since it could not tell a frozen controller from a busy mover. It is
told "still working" and asks again with the same call. Jobs are soft state: after a failover that starts a new one.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass, field

from duecast.controller.errors import Busy
from duecast.model.errors import DuecastError, Unavailable
from duecast.model.protocol import LINGER_S

RUNNING_PER_CALLER = 256
KEPT = 4096
KEEP_S = 60.0
"""How long an outcome waits to be fetched."""


@dataclass(eq=False)
class _Job:
    outcome: bytes | DuecastError | None = None
    ended: asyncio.Event = field(default_factory=asyncio.Event)


class Jobs:
    def __init__(self, tasks: asyncio.TaskGroup) -> None:
        self._tasks = tasks
        self._jobs: dict[Hashable, _Job] = {}
        self._ended_s: dict[Hashable, float] = {}
        self._running: Counter[str] = Counter()

    async def outcome(
        self, who: str, key: Hashable, work: Callable[[], Awaitable[bytes]], keep: bool, linger_s: float = LINGER_S
    ) -> bytes | None:
        """None while it is still running. With `keep`, a success is also told to those who ask later."""
        self._expire()
        job = self._jobs.get(key) or self._start(who, key, work)
        try:
            async with asyncio.timeout(linger_s):
                await job.ended.wait()
        except TimeoutError:
            return None
        if self._jobs.get(key) is job and not (keep and isinstance(job.outcome, bytes)):
            del self._jobs[key], self._ended_s[key]
        if isinstance(job.outcome, bytes):
            return job.outcome
        raise job.outcome or Unavailable("the leader changed")

    def _start(self, who: str, key: Hashable, work: Callable[[], Awaitable[bytes]]) -> _Job:
        async def run() -> None:
            try:
                job.outcome = await work()
            except DuecastError as error:
                job.outcome = error
            finally:
                self._running[who] -= 1
                self._ended_s[key] = time.monotonic()
                job.ended.set()

        if self._running[who] >= RUNNING_PER_CALLER:
            raise Busy(f"this token already has {RUNNING_PER_CALLER} slow calls under way")
        job, running = _Job(), run()
        try:
            self._tasks.create_task(running)
        except RuntimeError:  # the group has begun to end
            running.close()
            raise Unavailable("the leader is changing") from None
        self._running[who] += 1
        self._jobs[key] = job
        return job

    def _expire(self) -> None:
        while self._ended_s:
            key, ended_s = next(iter(self._ended_s.items()))
            if len(self._ended_s) <= KEPT and time.monotonic() - ended_s < KEEP_S:
                return
            del self._jobs[key], self._ended_s[key]
