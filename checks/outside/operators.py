"""The faults that need nothing but the API, and so are the same on one machine and on many."""

import asyncio
import random
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress

from checks.outside.api import NO_ANSWER, Api
from checks.outside.record import LEAF, LINKS, RATE_BPS, SINKS, Fault, Harm, Limit, Record
from checks.outside.users import rfc3339


class Operator:
    def __init__(self, api: Api, record: Record) -> None:
        self._api, self._record = api, record
        self._hurt: set[str] = set()

    async def pause(self, dice: random.Random) -> None:
        await asyncio.sleep(dice.uniform(5, 15))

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

    @asynccontextmanager
    async def _fault(self, kind: str, harm: Harm, targets: Sequence[str]) -> AsyncIterator[Fault]:
        fault = Fault(kind, harm, list(targets), time.time())
        self._record.faults.append(fault)
        self._hurt.update(targets)
        yield fault
        fault.end_s = time.time()
        self._hurt.difference_update(targets)
