"""The shell's one rule: drain, commit, and only then release the answers, the events and the orders.

One commit is under way at a time, and takes along whatever was decided during the one before (group commit).
A yes that is due soon is told only after a second commit (state_machine/unacknowledged.py): the next one.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import suppress
from itertools import islice

from duecast.controller import crash_points
from duecast.controller.clock import ClusterClock
from duecast.controller.state_machine import Core
from duecast.controller.telemetry.metrics import Metrics
from duecast.ledger import Term
from duecast.model.events import Event
from duecast.model.orders import Orders

GATHER_S = 0.02
"""Changes that nobody waits for are gathered for at least this long, or 1,000 movers would cause a write each."""
RECENT_S = 10.0
"""How long a slow commit is remembered."""
FRESH_EVENTS = 2000


class Commits:
    def __init__(
        self, term: Term, clock: ClusterClock, metrics: Metrics, send: Callable[[Mapping[str, Orders]], None]
    ) -> None:
        self._term, self._clock, self._metrics, self._send = term, clock, metrics, send
        self._releases: list[Callable[[], None]] = []
        self._held: list[Callable[[], None]] = []
        """The releases of the last commit, if it left a yes unacknowledged."""
        self._own_changes: dict[str, bytes | None] = {}
        self._touched, self._awaited, self._news = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self._replanned = self._stopped = False
        self._slowest_s = self._slowest_at_s = 0.0
        self._held_at_s = -math.inf
        self.first_event = self.newest_event = 0
        """The numbers of the first and the newest event that were released in this term."""
        self._fresh: deque[Event] = deque(maxlen=FRESH_EVENTS)

    @property
    def delay_s(self) -> float:
        """How long news may take to get out just now: the commit under way, its own, and one more beside a yes."""
        return (3 if time.monotonic() - self._held_at_s < RECENT_S else 2) * self._commit_s

    @property
    def _commit_s(self) -> float:
        return self._slowest_s if time.monotonic() - self._slowest_at_s < RECENT_S else 0.0

    def touch(self, *, replanned: bool = False) -> None:
        """Notes that the state machine may have something to drain."""
        self._replanned |= replanned
        self._touched.set()

    def save(self, key: str, value: bytes | None) -> None:
        """A change of the shell's own, saved atomically with whatever the core has decided by now."""
        self._own_changes[key] = value
        self.touch()

    def once_saved(self, release: Callable[[], None]) -> None:
        self._releases.append(release)
        self._awaited.set()
        self.touch()

    def stop(self) -> None:
        """The core has failed halfway. Its term takes a moment to end, and in that moment nothing may be saved."""
        self._stopped = True

    async def wait_for_event(self, after: int) -> None:
        while self.newest_event <= after:
            await self._news.wait()

    def released_after(self, after: int, limit: int) -> tuple[Event, ...]:
        """For a reader that is keeping up. They are saved and final, so they need no turn and no further commit."""
        start = after + 1 - self._fresh[0].number if self._fresh else -1
        return tuple(islice(self._fresh, start, start + limit)) if 0 <= start < len(self._fresh) else ()

    async def run(self, core: Core) -> None:
        while True:
            await self._touched.wait()
            with suppress(TimeoutError):
                async with asyncio.timeout(max(GATHER_S, core.planner.settings.heartbeat_s / 10)):
                    await self._awaited.wait()
            self._touched.clear()
            self._awaited.clear()
            if not self._stopped:
                await self._commit(core)

    async def _commit(self, core: Core) -> None:
        releases, own_changes, replanned = self._releases, self._own_changes, self._replanned
        output = core.drain(self._clock.now_s())
        self._releases, self._own_changes, self._replanned = [], {}, replanned and not output.orders
        ordering = replanned and bool(output.orders)
        accepting = not self._held and any(event.kind == "accepted" for event in output.events)
        answering = output.unacknowledged or accepting

        _reach(("orders-planned", ordering), ("answer-decided", answering))
        if changes := output.changes | own_changes:
            began_s = time.monotonic()
            await self._term.commit(changes)
            took_s = time.monotonic() - began_s
            self._metrics.committed(took_s, sum(len(value or b"") for value in changes.values()))
            if took_s > self._commit_s:
                self._slowest_s, self._slowest_at_s = took_s, began_s + took_s
        _reach(("orders-saved", ordering), ("answer-saved", answering), ("answer-vouched", bool(self._held)))
        if not self._term.holds():  # without this, a woken ex-leader would answer reads from its old state
            await self._term.commit({})

        self._send(output.orders)
        self._announce(output.events)
        due, self._held = (self._held, releases) if output.unacknowledged else (self._held + releases, [])
        for release in due:
            release()
        if output.unacknowledged:
            self._held_at_s = time.monotonic()
            self._awaited.set()
            self.touch()
            await asyncio.sleep(0)  # the orders leave before the commit that acknowledges the yes

    def _announce(self, events: list[Event]) -> None:
        if events:
            self._metrics.happened(events)
            self._fresh.extend(events)
            self.first_event = self.first_event or events[0].number
            self.newest_event = events[-1].number
            self._news.set()
            self._news = asyncio.Event()


def _reach(*points: tuple[crash_points.CrashPoint, bool]) -> None:
    for point, reached in points:
        if reached:
            crash_points.reach(point)
