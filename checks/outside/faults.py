"""The faults. Each is a coroutine that hurts one thing, waits, and mends it. No two hurt the same thing at once."""

import asyncio
import random
import time
from pathlib import Path

from checks.outside.api import Api
from checks.outside.machines import Machines
from checks.outside.operators import Operator
from checks.outside.record import (
    LEAF,
    LINKS,
    RATE_BPS,
    RELAYS,
    SINKS,
    SKEW_S,
    SOURCES,
    WIRE_BPS,
    Harm,
    Record,
)
from checks.outside.trees import flip_a_bit
from checks.outside.workers import WORKER_FAULTS, strike_workers
from duecast.lab import Lab

_DAEMON_FAULTS = ("kill", "freeze", "isolate", "mute", "deafen")
_REJOIN_S = 8.0


class Faults(Operator):
    def __init__(self, lab: Lab, api: Api, record: Record) -> None:
        super().__init__(api, record)
        self._lab = lab
        self.machines = Machines(lab, api, record)

    async def controller(self, dice: random.Random) -> None:
        status = await self._api.ask("status", "GET /status")
        leader = status.body.get("leader") if dice.random() < 0.8 else None
        name = leader or dice.choice(self._lab.names.controllers)
        await self._daemon(dice.choice((*_DAEMON_FAULTS, "skew")), name, "controller", dice.uniform(1, 12), dice)

    async def workers(self, dice: random.Random) -> None:
        """One of the leader's planning workers is killed or frozen, or all are killed, or their fork server."""
        leader = (await self._api.ask("status", "GET /status")).body.get("leader")
        if leader and leader not in self._hurt:
            kind = dice.choice(WORKER_FAULTS)
            async with self._fault(kind, "nothing", [f"{leader}'s workers"]):
                await strike_workers(self._lab, leader, kind, dice)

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

    async def machine(self, dice: random.Random) -> None:
        await self.machines.strike(dice)

    async def publishing_machine(self, dice: random.Random) -> None:
        await self.machines.publish_under_fire(dice)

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
            async with self._fault("changed source", "capacity", [name]) as fault:
                if originals and (flip := flip_a_bit(await self._once_published(dice.choice(originals)), dice)):
                    fault.detail = ascii(flip.path)
                    await asyncio.sleep(dice.uniform(3, 10))
                    flip.toggle()

    async def _once_published(self, original: Path) -> Path:
        """An earlier edit could become part of the dataset, and putting it back would then spoil the only copy."""
        while not any((ask.question or {}).get("path") == str(original) for ask in self._record.asks):
            await asyncio.sleep(0.05)
        return original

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
                await asyncio.to_thread(daemons.skew_clock, name, dice.choice((-SKEW_S, SKEW_S)))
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
