"""The faults. Each is a coroutine that hurts one thing, waits, and mends it. No two hurt the same thing at once."""

import asyncio
import random
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from checks.outside.api import NO_ANSWER, Api
from checks.outside.crews import Crews
from checks.outside.record import (
    LEAF,
    LINKS,
    RATE_BPS,
    RELAYS,
    SINKS,
    SOURCES,
    Fault,
    Harm,
    Limit,
    Record,
)
from checks.outside.trees import flip_a_bit
from checks.outside.users import rfc3339
from duecast.lab import Lab

WIRE_BPS = 2 * RATE_BPS
"""Wires are faster than declared. Otherwise the kernel would keep the promise about capacity for Duecast."""

_DAEMON_FAULTS = ("kill", "freeze", "isolate", "mute", "deafen")
_REJOIN_S = 8.0


class Faults:
    def __init__(self, lab: Lab, api: Api, record: Record) -> None:
        self._lab, self._api, self._record = lab, api, record
        self._hurt: set[str] = set()
        self.crews = Crews(lab, api, record)

    async def pause(self, dice: random.Random) -> None:
        await asyncio.sleep(dice.uniform(5, 15))

    async def controller(self, dice: random.Random) -> None:
        status = await self._api.ask("status", "GET /status")
        leader = status.body.get("leader") if dice.random() < 0.8 else None
        name = leader or dice.choice(self._lab.names.controllers)
        await self._daemon(dice.choice((*_DAEMON_FAULTS, "skew")), name, "controller", dice.uniform(1, 12), dice)

    async def member(self, dice: random.Random) -> None:
        kind = dice.choice((*_DAEMON_FAULTS, "empty", "old"))
        await self._daemon(kind, dice.choice(self._lab.names.members), "controller", dice.uniform(1, 8), dice)
        await asyncio.sleep(_REJOIN_S)

    async def blackout(self, dice: random.Random) -> None:
        """All controllers, most or all members, or both. One member may lose its disk meanwhile."""
        names = self._lab.names
        members = dice.sample(names.members, 3)
        targets = dice.choice((members[:2], members, list(names.controllers), [*members, *names.controllers]))
        kinds = [dice.choice(("kill", "kill", "freeze", "isolate")) for _ in targets]
        if targets[0] in members:
            kinds[0] = dice.choice(("kill", "empty", "old"))
        await asyncio.gather(
            *(
                self._daemon(kind, name, "quorum", dice.uniform(5, 12), dice)
                for kind, name in zip(kinds, targets, strict=True)
            )
        )
        await asyncio.sleep(2 * _REJOIN_S)

    async def leaf(self, dice: random.Random) -> None:
        """Its promises may suffer, and no others."""
        strike = dice.choice((self.mover, self.mover, self.link, self.declared_loss))
        await strike(dice, leaf=True)

    async def leaf_loss(self, dice: random.Random) -> None:
        await self.declared_loss(dice, leaf=True)

    async def crew(self, dice: random.Random) -> None:
        await self.crews.strike(dice)

    async def publishing_crew(self, dice: random.Random) -> None:
        await self.crews.publish_under_fire(dice)

    async def mover(self, dice: random.Random, *, leaf: bool = False) -> None:
        kind = dice.choice((*_DAEMON_FAULTS, "skew", "empty", "old"))
        # The only copy is never destroyed, so every accepted request must land in the end.
        name = LEAF[0] if leaf else dice.choice(SINKS + RELAYS + (() if kind in ("empty", "old") else SOURCES))
        await self._daemon(kind, name, "capacity", dice.uniform(1, 15), dice)

    async def unheard_mover(self, dice: random.Random) -> None:
        name = dice.choice(SOURCES + SINKS + RELAYS)
        if name not in self._hurt:
            async with self._fault("cut off from the controllers", "nothing", [name]):
                cut = self._lab.links.partition([name], self._lab.names.controllers, one_way=dice.random() < 0.5)
                await asyncio.sleep(dice.uniform(3, 15))
                self._lab.links.heal(cut)

    async def link(self, dice: random.Random, *, leaf: bool = False) -> None:
        a, b = tuple(LEAF[1]) if leaf else dice.choice(LINKS)
        kind, links = dice.choice(("40% lost", "cut", "flapping", "delay")), self._lab.links
        if a + b in self._hurt:
            return
        async with self._fault(kind, "capacity", [a + b]):
            for _ in range(4 if kind == "flapping" else 1):
                if kind == "delay":
                    links.delay(a, b, 0.2, 0.01)
                else:
                    links.reshape(a, b, int(0.6 * RATE_BPS) if kind == "40% lost" else 0)
                await asyncio.sleep(dice.uniform(0.5, 2) if kind == "flapping" else dice.uniform(8, 22))
                links.delay(a, b, 0.0)
                links.reshape(a, b, WIRE_BPS)
                await asyncio.sleep(1)

    async def planned_change(self, dice: random.Random) -> None:
        """Refused if it would break a promise, so it excuses nothing."""
        a, b = dice.choice(LINKS)
        if a + b in self._hurt:
            return
        rate_bps, start_s = dice.choice((0, 3, 6, 8)) * RATE_BPS // 10, time.time() + dice.uniform(2, 25)
        end_s = start_s + dice.uniform(8, 25)
        change = {"a": a, "b": b, "rate_bps": rate_bps, "start": rfc3339(start_s), "end": rfc3339(end_s)}
        async with self._fault("planned change", "nothing", [a + b]):
            answer = await self._api.ask("declare", "POST /capacity", change, f"plan.{start_s}", "admin")
            if answer.body.get("applied"):
                self._record.limits.append(Limit([a, b], rate_bps, max(start_s, answer.answered_s), end_s))
                await asyncio.sleep(end_s - time.time())

    async def declared_loss(self, dice: random.Random, *, leaf: bool = False) -> None:
        a, b = tuple(LEAF[1]) if leaf else dice.choice(LINKS)
        if a + b in self._hurt:
            return
        rate_bps, key = dice.choice((0, 6, 6)) * RATE_BPS // 10, f"loss.{dice.random()}"
        async with self._fault("declared loss", "capacity", [a + b]):
            change = {"a": a, "b": b, "rate_bps": rate_bps, "failure": True}
            answer = await self._api.ask("declare", "POST /capacity", change, key, "admin")
            await asyncio.sleep(dice.uniform(10, 25))
            if answer.body.get("applied"):
                self._record.limits.append(Limit([a, b], rate_bps, answer.answered_s, time.time(), failure=True))
            await self._api.ask("declare", "POST /capacity", {"a": a, "b": b, "rate_bps": None}, f"{key}.end", "admin")

    async def bit_flip(self, dice: random.Random) -> None:
        """In a landed replica, or in what a site has received so far."""
        name = dice.choice(SOURCES + SINKS + RELAYS)
        if name not in self._hurt:
            async with self._fault("bit flip", "capacity", [name]) as fault:
                if flip := await asyncio.to_thread(flip_a_bit, self._lab.layout.store(name), dice):
                    fault.detail = ascii(flip.path)

    async def changed_source(self, dice: random.Random) -> None:
        """One of the newest originals is edited once it is published, and put back as docs/runbooks/miss.md says."""
        if (name := dice.choice(SOURCES)) not in self._hurt:
            originals = sorted(self._lab.layout.root(name).glob("set-*"), key=lambda path: int(path.name[4:]))[-4:-1]
            async with self._fault("changed source", "capacity", [name]):
                if originals and (flip := flip_a_bit(await self._once_published(dice.choice(originals)), dice)):
                    await asyncio.sleep(dice.uniform(3, 10))
                    flip.toggle()

    async def _once_published(self, original: Path) -> Path:
        """An earlier edit could become part of the dataset, and putting it back would then spoil the only copy."""
        while not any((ask.question or {}).get("path") == str(original) for ask in self._record.asks):
            await asyncio.sleep(0.05)
        return original

    async def stampede(self, dice: random.Random) -> None:
        """Impossible questions, 100 at a time, with a token that no other user has."""
        question = {"source": "a", "destinations": list(SINKS), "size_bytes": 10**9, "within_s": 60}
        until_s, headers = time.time() + 5, self._api.credentials("viewer")

        async def pester(url: str) -> None:
            while time.time() < until_s:
                with suppress(*NO_ANSWER):
                    async with (
                        asyncio.timeout(10),
                        self._api.session.post(url, json=question, headers=headers) as reply,
                    ):
                        await reply.read()
                await asyncio.sleep(0.2)

        async with self._fault("stampede", "nothing", []):
            await asyncio.gather(*(pester(dice.choice(list(self._api.urls.values())) + "/quotes") for _ in range(100)))

    async def _daemon(self, kind: str, name: str, harm: Harm, lasts_s: float, dice: random.Random) -> None:
        daemons, links = self._lab.daemons, self._lab.links
        if name in self._hurt:
            return
        async with self._fault(kind, harm, [name]) as fault:
            if kind in ("isolate", "mute", "deafen"):
                rest = [other for other in self._lab.names.everyone if other != name]
                sides = (rest, [name]) if kind == "deafen" else ([name], rest)
                cut = await asyncio.to_thread(links.partition, *sides, one_way=kind != "isolate")
                await asyncio.sleep(lasts_s)
                await asyncio.to_thread(links.heal, cut)
            elif kind == "freeze":
                await asyncio.to_thread(daemons.freeze, name)
                await asyncio.sleep(lasts_s)
                await asyncio.to_thread(daemons.wake, name)
            elif kind == "skew":
                await asyncio.to_thread(daemons.skew_clock, name, dice.choice((-240, 240)))
                await asyncio.sleep(lasts_s + 5)
                await asyncio.to_thread(daemons.skew_clock, name, 0)
            else:
                if kind == "old":
                    await asyncio.to_thread(daemons.save_disk, name)
                    await asyncio.sleep(lasts_s / 2)
                strike = {"kill": daemons.kill, "empty": daemons.empty_disk, "old": daemons.roll_back_disk}[kind]
                await asyncio.to_thread(strike, name)
                fault.struck_s = time.time()
                await asyncio.sleep(lasts_s / 2 if kind == "old" else lasts_s)
                await asyncio.to_thread(daemons.start, name)

    @asynccontextmanager
    async def _fault(self, kind: str, harm: Harm, targets: Sequence[str]) -> AsyncIterator[Fault]:
        fault = Fault(kind, harm, list(targets), time.time())
        self._record.faults.append(fault)
        self._hurt.update(targets)
        yield fault
        fault.end_s = time.time()
        self._hurt.difference_update(targets)
