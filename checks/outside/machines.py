"""Faults of sites that have several movers. One mover is always left, so none of them excuses anything."""

import asyncio
import os
import random
import shutil
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from checks.outside.api import Api
from checks.outside.record import CRITICAL_S, MOVER_COUNTS, SILENCE_S, SOURCES, Fault, Record
from checks.outside.trees import write_sparse_tree
from duecast.lab import Lab

_STOP_S = 10.0


class Machines:
    def __init__(self, lab: Lab, api: Api, record: Record) -> None:
        self._lab, self._api, self._record = lab, api, record
        self._turns = {site: asyncio.Lock() for site in MOVER_COUNTS}

    async def strike(self, dice: random.Random) -> None:
        async with self._turn(dice.choice(list(MOVER_COUNTS))) as site:
            await self._hurt(await self._victims(site, dice), dice)

    async def publish_under_fire(self, dice: random.Random) -> None:
        """The same tree is also published by a lone mover that nobody hurts. Both must give it the same id."""
        name, lone = f"twin-{dice.getrandbits(32)}", next(site for site in SOURCES if site not in MOVER_COUNTS)
        async with self._turn(dice.choice([site for site in SOURCES if site in MOVER_COUNTS])) as site:
            here, there = (self._lab.layout.root(each) / name for each in (site, lone))
            await asyncio.to_thread(write_sparse_tree, here, 200_000_000, dice)
            await asyncio.to_thread(shutil.copytree, here, there, copy_function=os.link)
            victims = await self._victims(site, dice)
            await asyncio.gather(
                self._api.ask("publish", "POST /datasets", {"site": site, "path": str(here), "name": name}),
                self._hurt(victims, dice, after_s=dice.uniform(0.02, 0.2)),
            )
        await self._api.ask("publish", "POST /datasets", {"site": lone, "path": str(there), "name": name})

    async def follow_status(self) -> None:
        while True:
            await self._api.ask("movers", "GET /status")
            await asyncio.sleep(0.25)

    @asynccontextmanager
    async def _turn(self, site: str) -> AsyncIterator[str]:
        """The site's movers are given time to be back at work before the next strike."""
        async with self._turns[site]:
            yield site
            await asyncio.sleep(SILENCE_S + CRITICAL_S["machines"])

    async def _victims(self, site: str, dice: random.Random) -> dict[str, str]:
        """More often than not the steward, and at times all but one. With the state that each was last shown in."""
        sites = (await self._api.ask("status", "GET /status")).body["sites"]
        states = {mover["name"]: mover["state"] for each in sites if each["name"] == site for mover in each["movers"]}
        names = dice.sample(self._lab.names.movers(site), MOVER_COUNTS[site])
        if dice.random() < 0.4:
            names.sort(key=lambda name: states.get(name) != "leads")
        return {name: states.get(name, "unknown") for name in names[: dice.choice((1, 1, MOVER_COUNTS[site] - 1))]}

    async def _hurt(self, victims: dict[str, str], dice: random.Random, after_s: float = 0.0) -> None:
        await asyncio.sleep(after_s)
        await asyncio.gather(*(self._fail(*victim, random.Random(dice.random())) for victim in victims.items()))

    async def _fail(self, name: str, state: str, dice: random.Random) -> None:
        """A third of the faults end about when the leader gives the mover up, and they are most likely to disagree."""
        daemons, kind = self._lab.daemons, dice.choice(("leave", "kill", "freeze", "freeze"))
        lasts_s = CRITICAL_S[self._record.phase] * dice.choice(
            (dice.uniform(0.7, 1.4), dice.uniform(0.1, 4), dice.uniform(4, 9))
        )
        fault = Fault(kind, "nothing", [name], time.time(), detail=state)
        self._record.faults.append(fault)
        await asyncio.to_thread(
            {"leave": daemons.terminate, "kill": daemons.kill, "freeze": daemons.freeze}[kind], name
        )
        while kind == "leave" and await asyncio.to_thread(daemons.running, name):
            if time.time() > fault.start_s + _STOP_S:
                self._record.crashed.append(f"{name} ignored SIGTERM, was killed, and so")
                await asyncio.to_thread(daemons.kill, name)
            await asyncio.sleep(0.05)
        fault.struck_s = time.time()
        await asyncio.sleep(lasts_s)
        fault.mended_s = time.time()
        await asyncio.to_thread(daemons.wake if kind == "freeze" else daemons.start, name)
        fault.end_s = time.time()
