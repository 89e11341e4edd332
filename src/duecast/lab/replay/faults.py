"""The faults of a replay. Each strikes, lasts until `end_s`, undoes itself, and notes what it did."""

import asyncio
import math
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any, Literal, NamedTuple

from duecast.audit.run import FaultKind, Injection
from duecast.lab.lab import Lab
from duecast.lab.replay.stage import Stage, insist
from duecast.model.api import CapacityChange
from duecast.model.scenario import Scenario

Disk = Literal["kept", "empty", "old"]
Mishap = Literal["crash", "freeze", "cut_off", "mute", "deaf"]
"""The last three are partitions: both ways, of what it sends, and of what it should hear."""

STRIKE_S = 0.1
"""Real seconds. A scenario says when a loss has happened, so the lab sets about it this much earlier."""
FLAP_S = 0.7


class Episode(NamedTuple):
    start_s: float
    strike: Callable[["Faults"], Coroutine[None, None, None]]


class Faults:
    def __init__(self, stage: Stage, lab: Lab) -> None:
        self._stage, self._lab, self._clock = stage, lab, stage.clock
        self.struck = 0

    async def play(self, episode: Episode) -> None:
        await self._clock.sleep_until(episode.start_s)
        await episode.strike(self)

    async def declare(self, a: str, b: str, gbps: float, lower: bool) -> None:
        """The link really changes, and then an operator says so."""
        rate_bps, changed_s = self._stage.miniature.rate_bps(gbps), self._clock.now_s()
        if not self._lab.why_not_shaped:
            await asyncio.to_thread(self._lab.links.reshape, a, b, rate_bps)
        await insist(lambda: self._stage.client.declare(CapacityChange(a, b, rate_bps, failure=True)))
        declared_s = self._clock.now_s() if lower else changed_s
        self._stage.run.append(Injection("link_capacity", declared_s, a=a, b=b, gbps=gbps))
        if declared_s - changed_s > 2 * STRIKE_S * self._clock.speedup:
            self._stage.run.append(Injection("link_loss", changed_s, declared_s, a=a, b=b, detail="not yet declared"))
        self.struck += lower

    async def lose_capacity(self, a: str, b: str, gbps: float, end_s: float) -> None:
        with self._noted("link_loss", a=a, b=b, gbps=gbps, detail="undeclared"):
            await asyncio.to_thread(self._lab.links.reshape, a, b, self._stage.miniature.rate_bps(gbps))
            await self._clock.sleep_until(end_s)
            await asyncio.to_thread(self._lab.links.reshape, a, b, None)

    async def flap(self, a: str, b: str, end_s: float) -> None:
        with self._noted("link_loss", a=a, b=b, detail="flapping"):
            while self._clock.wait_s(end_s):
                for rate_bps in 0, None:
                    await asyncio.to_thread(self._lab.links.reshape, a, b, rate_bps)
                    await asyncio.sleep(FLAP_S)

    async def delay(self, a: str, b: str, end_s: float) -> None:
        with self._noted("link_loss", a=a, b=b, detail="200 ms of delay, 1% loss"):
            await asyncio.to_thread(self._lab.links.delay, a, b, 0.2, 0.01)
            await self._clock.sleep_until(end_s)
            await asyncio.to_thread(self._lab.links.delay, a, b, 0.0)

    async def cut_one_way(self, a: str, b: str, end_s: float) -> None:
        with self._noted("link_loss", a=a, b=b, detail="cut one way"):
            await self._partition([a], [b], True, end_s)

    async def hit_site(self, site: str, mishap: Mishap, end_s: float, disk: Disk = "kept") -> None:
        """A partition cuts it off from the controllers, and leaves its links."""
        kinds: dict[Mishap, FaultKind] = {"crash": "site_down", "freeze": "site_freeze"}
        await self._save(site, disk)
        with self._noted(kinds.get(mishap, "site_cut_off"), site=site, disk=disk, detail=mishap):
            await self._suffer(site, list(self._lab.names.controllers), mishap, disk, end_s)

    async def skew_site(self, site: str, offset_s: float, end_s: float) -> None:
        with self._noted("clock", site=site, detail=f"{offset_s:+.0f} s"):
            for until_s, offset in (end_s, offset_s), (0.0, 0.0):
                with self._noted("site_down", counts=False, site=site, detail="restarted with another clock"):
                    await asyncio.to_thread(self._lab.daemons.skew_clock, site, offset)
                await self._clock.sleep_until(until_s)

    async def hit_leader(self, mishap: Mishap, end_s: float) -> None:
        leader = (await insist(self._stage.client.status)).leader
        with self._noted("controller", detail=f"{leader}, the leader: {mishap}"):
            await self._suffer(leader, self._all_but(leader), mishap, "kept", end_s)

    async def hit_member(self, member: str, mishap: Mishap, end_s: float, disk: Disk = "kept") -> None:
        await self._save(member, disk)
        with self._noted("ledger", detail=f"{member}: {mishap}, disk {disk}"):
            await self._suffer(member, self._all_but(member), mishap, disk, end_s)

    async def _save(self, name: str, disk: Disk) -> None:
        if disk == "old":
            await asyncio.to_thread(self._lab.daemons.save_disk, name)
            await asyncio.sleep(self._lab.settings.round_s)

    async def _suffer(self, name: str, others: list[str], mishap: Mishap, disk: Disk, end_s: float) -> None:
        daemons = self._lab.daemons
        if mishap == "crash":
            strike = {"kept": daemons.kill, "empty": daemons.empty_disk, "old": daemons.roll_back_disk}[disk]
            await self._between(strike, daemons.start, name, end_s)
        elif mishap == "freeze":
            await self._between(daemons.freeze, daemons.wake, name, end_s)
        elif mishap == "deaf":
            await self._partition(others, [name], True, end_s)
        else:
            await self._partition([name], others, mishap == "mute", end_s)

    async def _between(self, do: Callable[[str], None], undo: Callable[[str], None], name: str, end_s: float) -> None:
        await asyncio.to_thread(do, name)
        await self._clock.sleep_until(end_s)
        await asyncio.to_thread(undo, name)

    async def _partition(self, side: list[str], others: list[str], one_way: bool, end_s: float) -> None:
        partition = await asyncio.to_thread(self._lab.links.partition, side, others, one_way=one_way)
        await self._clock.sleep_until(end_s)
        await asyncio.to_thread(self._lab.links.heal, partition)

    def _all_but(self, name: str) -> list[str]:
        return [other for other in self._lab.names.everyone if other != name]

    @contextmanager
    def _noted(self, kind: FaultKind, counts: bool = True, **fields: Any) -> Iterator[None]:
        start_s, end_s = self._clock.now_s(), None
        self.struck += counts
        try:
            yield
            end_s = self._clock.now_s()
        finally:  # the replay may end first
            if kind == "site_down" and (killed_s := self._lab.daemons.killed_s.get(fields["site"])):
                start_s = max(start_s, self._clock.scenario_s(killed_s))
            self._stage.run.append(Injection(kind, start_s, end_s, **fields))


def scripted(scenario: Scenario, speedup: float) -> Iterator[Episode]:
    """The scenario's own faults. A crashed controller is started again after a slot."""
    faults, early_s = sorted(scenario.faults, key=lambda fault: fault.at_s), STRIKE_S * speedup
    gbps = {frozenset((link.a, link.b)): link.gbps for link in scenario.links}
    down: set[str] = set()
    for index, fault in enumerate(faults):
        if fault.kind == "link_capacity":
            lower = fault.gbps < gbps[link := frozenset((fault.a, fault.b))]
            gbps[link] = fault.gbps
            change = partial(Faults.declare, a=fault.a, b=fault.b, gbps=fault.gbps, lower=lower)
            yield Episode(fault.at_s - lower * early_s, change)
        elif fault.kind == "controller_crash":
            yield Episode(fault.at_s, partial(Faults.hit_leader, mishap="crash", end_s=fault.at_s + scenario.slot_s))
        elif fault.kind == "site_down" and fault.site not in down:
            down.add(fault.site)
            ups = ((up.at_s, up.disk) for up in faults[index:] if (up.kind, up.site) == ("site_up", fault.site))
            end_s, disk = next(ups, (math.inf, fault.disk))
            crash = partial(Faults.hit_site, site=fault.site, mishap="crash", end_s=end_s, disk=disk)
            yield Episode(fault.at_s - early_s, crash)
        elif fault.kind == "site_up":
            down.discard(fault.site)
