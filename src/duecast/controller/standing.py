"""What controllers ask each other directly: the leader's time, and which movers look for a leader in vain.

The ledger elects whoever reaches the ledger. A leader that the movers cannot reach would keep its lease for ever, and
call every site down. It cannot tell that from a real outage by itself, but the standbys can: movers knock there.
One that no caller and no standby can reach would keep it too. That one can tell: the standbys stop asking the time.
And so would one that has lost its planning workers, without which it can answer no request.
"""

import asyncio
import time
from collections.abc import Callable

import aiohttp
import msgspec

from duecast.config import Cluster
from duecast.controller.clock import ClusterClock
from duecast.controller.movers.sessions import Sessions
from duecast.controller.peers import Peers
from duecast.controller.planning.pool import Pool

PATH = "/v1/standing"
ASK_EVERY_S = 0.5
PATIENCE_S = 1.0
KNOCK_S = 5.0
"""A mover with no leader knocks at every controller more often than this."""
CONVINCED_AFTER = 4
"""So many checks in a row must agree. After an ordinary failover, movers find the new leader sooner."""
IDLE_CHECKS, MAX_IDLE_CHECKS = 10, 10_000
"""The leader resigns after so many checks with no call from anyone. A pause of its own counts as only one."""


class CutOff(Exception):
    """Another controller would reach more movers or users, or could plan, so the term must end."""


class Report(msgspec.Struct, frozen=True):
    clock_s: float | None = None
    """The cluster's clock, which only the leader tells."""
    turned_away: frozenset[str] = frozenset()
    """The sites that have knocked here lately, while this controller did not lead."""
    can_plan: bool = False
    """Most of its planning workers could run a search."""


class Standing:
    def __init__(self, cluster: Cluster, name: str, peers: Peers, clock: ClusterClock, pool: Pool) -> None:
        self._cluster, self._name, self._peers, self._clock, self._pool = cluster, name, peers, clock, pool
        self._others = [other for other in cluster.controllers if other != name]
        self._knocked_s: dict[str, float] = {}
        self._idle_checks, self._max_idle_checks = 0, IDLE_CHECKS

    def visited(self, *, by_controller: bool) -> None:
        self._idle_checks = 0
        if by_controller:
            self._max_idle_checks = IDLE_CHECKS

    def turned_away(self, site: str) -> None:
        self._knocked_s[site] = time.monotonic()

    def report(self, *, leading: bool) -> Report:
        since_s = time.monotonic() - KNOCK_S
        sites = frozenset(site for site, knocked_s in self._knocked_s.items() if knocked_s > since_s)
        return Report(self._clock.now_s() if leading else None, sites, self._pool.warm)

    async def keep_time(self, leader: Callable[[], str | None]) -> None:
        """While a standby, takes the time from the leader."""
        while True:
            if (name := leader()) and name != self._name:
                clock_s = (await self._ask(name)).clock_s
                if clock_s is not None and leader() == name:  # not if we have taken over meanwhile
                    self._clock.hear(clock_s)
            await asyncio.sleep(ASK_EVERY_S)

    async def watch_reach(self, movers: Sessions) -> None:
        """While the leader, raises CutOff if more movers reach only a standby than reach us."""
        looks = 0
        while looks < CONVINCED_AFTER:
            await asyncio.sleep(ASK_EVERY_S)
            few = 2 * len(movers.heard()) < len(self._cluster.sites)
            reports = await asyncio.gather(*map(self._ask, self._others)) if few else []
            heard = movers.heard()
            strays = max((len(report.turned_away - heard) for report in reports), default=0)
            looks = looks + 1 if strays > len(heard) else 0
        raise CutOff(f"{strays} movers cannot reach this controller, but can reach another")

    async def watch_workers(self) -> None:
        """While the leader, raises CutOff if it has no planning worker, nor gets one at once, and a standby has."""
        looks = 0
        while looks < CONVINCED_AFTER:
            await asyncio.sleep(ASK_EVERY_S)
            reports = await asyncio.gather(*map(self._ask, self._others)) if self._pool.is_empty else []
            looks = looks + 1 if any(report.can_plan for report in reports) else 0
        raise CutOff("this controller has no planning workers, and another has")

    async def watch_visits(self) -> None:
        """While the leader, raises CutOff if nobody calls. The standbys may be dead, so it waits longer each time."""
        if len(self._cluster.controllers) == 1:
            return
        self._idle_checks = 0
        while self._idle_checks < self._max_idle_checks:
            await asyncio.sleep(ASK_EVERY_S)
            self._idle_checks += 1
        self._max_idle_checks = min(4 * self._max_idle_checks, MAX_IDLE_CHECKS)
        raise CutOff("no user and no other controller has reached this one for a while")

    async def _ask(self, name: str) -> Report:
        try:
            async with asyncio.timeout(PATIENCE_S), self._peers.call_controller(name, "GET", PATH) as response:
                return msgspec.json.decode(await response.read(), type=Report)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError):
            return Report()
