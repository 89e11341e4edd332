"""The load: more than the links can carry, in bursts, mostly from one site, by users who change their minds."""

import asyncio
import itertools
import random
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

from checks.outside.api import Api
from checks.outside.record import ENDED, LANDED, SINKS, SLOT_S, SOURCES, Json, Record

HASHING_S = 1.0
"""A replica is left alone this long, so that its removal cannot excuse a wrong hash."""
_PATIENCE_S = 100.0
"""How long after the last arrival every accepted copy must have landed."""


def rfc3339(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).isoformat()


def arrivals(dice: random.Random) -> Iterator[tuple[str, random.Random, float]]:
    """Each dataset's name, its own dice, and the seconds until the next."""
    for number in itertools.count():
        yield f"set-{number}", random.Random(dice.random()), dice.expovariate(dice.choice((0.6, 6.0)))


def source_and_size(dice: random.Random) -> tuple[str, int]:
    source = dice.choices(SOURCES, (5, 2, 1, 1))[0]
    return source, int(dice.choice((3e3, 1e6, 6e6, 15e6, 15e6, 40e6)) * dice.uniform(0.3, 1)) + 1


class Users:
    """They reach no disk, and find their files at the sources. `LabUsers` write them, and look at the replicas."""

    def __init__(self, api: Api, record: Record, until_s: float, roots: dict[str, Path]) -> None:
        self._api, self._record, self._until_s, self._roots = api, record, until_s, roots

    async def run(self, dice: random.Random) -> None:
        async with asyncio.TaskGroup() as stories:
            for name, own, gap_s in arrivals(dice):
                if time.time() > self._until_s:
                    break
                stories.create_task(self._story(name, own))
                await asyncio.sleep(gap_s)

    async def _publish(self, source: str, path: Path, size_bytes: int, dice: random.Random) -> Json | None:
        body = {"site": source, "path": str(path), "name": path.name, "symlinks": "keep"}
        published = await self._api.ask("publish", "POST /datasets", body)
        return published.body["dataset"] if published.status == 200 else None

    def _told(self, view: Json) -> None:
        pass

    async def _before_removal(self, dataset: Json, holders: list[str], dice: random.Random) -> None:
        pass

    async def _story(self, name: str, dice: random.Random) -> None:
        """One dataset: published, copied by several requests at once, removed, and sometimes wanted back."""
        source, size_bytes = source_and_size(dice)
        if not (dataset := await self._publish(source, self._roots[source] / name, size_bytes, dice)):
            return
        others = [site for site in SOURCES + SINKS if site != source]
        copies = [
            self._copy(f"{name}.{n}", dataset, dice.sample(others, dice.randint(1, 6)), n * dice.uniform(0, 8), own)
            for n, own in enumerate(random.Random(dice.random()) for _ in range(dice.choice((1, 1, 2, 3))))
        ]
        holders = sorted(set[str]().union(*await asyncio.gather(*copies)))
        await asyncio.sleep(HASHING_S)
        await self._before_removal(dataset, holders, dice)
        for site in holders:
            await self._remove(f"{name}.remove.{site}", dataset, site)
        if holders and dice.random() < 0.4:
            await self._copy(f"{name}.again", dataset, holders[-2:], dice.choice((0, 0, 0.3)), dice)

    async def _copy(self, key: str, dataset: Json, sites: list[str], after_s: float, dice: random.Random) -> set[str]:
        """Returns the sites where it landed."""
        await asyncio.sleep(after_s)
        if time.time() > self._until_s:
            return set()
        body = {"dataset": dataset["id"], "destinations": sites, "labels": {"key": key}} | _terms(dataset, dice)
        view = await self._submit(key, body, dice)
        if offered := ((view.get("refusal") or {}).get("offer") or {}).get("deadline"):
            key += ".offer"
            if offered < rfc3339(time.time() + 45):
                terms = {"dataset": dataset["id"], "destinations": sites, "labels": {"key": key}, "deadline": offered}
                view = await self._submit(key, terms, dice)
        return await self._follow(key, view, dice) if view.get("promised") else set()

    async def _submit(self, key: str, body: Json, dice: random.Random) -> Json:
        route, headers = "POST /requests", self._api.credentials("submitter")
        everywhere = self._api.urls if dice.random() < 0.4 else ()
        for controller in everywhere:
            self._api.meanwhile(self._api.call("submit", controller, route, body, key, headers))
        answer = await self._api.ask("submit", route, body, key)
        if answer.status != 200:
            return {}
        self._told(answer.body)
        self._api.meanwhile(self._ask_again(key, body, dice.uniform(0, 20)))
        return answer.body

    async def _ask_again(self, key: str, body: Json, after_s: float) -> None:
        await asyncio.sleep(after_s)
        await self._api.ask("repeat", "POST /requests", body, key)
        await self._api.ask("reuse", "POST /requests", body | {"labels": {"key": key, "other": "body"}}, key)

    async def _follow(self, key: str, view: Json, dice: random.Random) -> set[str]:
        cancel_s = time.time() + (dice.uniform(0, 10) if dice.random() < 0.15 else 1e9)
        meddles = dice.random() < 0.25
        while view["state"] not in ENDED and time.time() < self._until_s + _PATIENCE_S:
            if time.time() > cancel_s:
                answer = await self._api.ask("cancel", f"POST /requests/{view['id']}/cancel", None, f"{key}.cancel")
                cancel_s += 1e9
            else:
                answer = await self._api.ask("get", f"GET /requests/{view['id']}")
            if answer.status == 200:
                view = answer.body
                self._told(view)
            if meddles and _landed(view) and view["state"] == "active":
                meddles = False
                await self._remove(f"{key}.meddle", view["dataset"], min(_landed(view)))
            await asyncio.sleep(0.7)
        return _landed(view)

    async def _remove(self, key: str, dataset: Json, site: str) -> None:
        await self._api.ask("remove", f"DELETE /datasets/{dataset['id']}/replicas/{site}", None, key, "admin")


async def last_look(api: Api, record: Record) -> None:
    """Once all has healed."""
    await asyncio.sleep(2 * SLOT_S)
    query: str | None = ""
    while query is not None:
        page = (await api.ask("list", f"GET /requests{query}")).body
        record.final |= {view["id"]: view for view in page.get("requests", ())}
        query = f"?after={page['next']}" if page.get("next") else None
    await api.ask("last status", "GET /status")
    await api.ask("last timetable", "GET /timetable")


def _landed(view: Json) -> set[str]:
    return {each["site"] for each in view["destinations"] if each["state"] in LANDED}


def _terms(dataset: Json, dice: random.Random) -> Json:
    tight_s = dataset["size_bytes"] / 1e6 * dice.uniform(0.5, 1.2) + dice.uniform(3, 14)
    choices: tuple[Json, ...] = (
        {"asap": True},
        {"within_s": tight_s},
        {"deadline": rfc3339(time.time() + tight_s + 5)},
        {"within_s": dice.uniform(30, 60)},
    )
    return dice.choices(choices, (2 if dataset["size_bytes"] < 5e6 else 0.3, 3, 2, 3))[0]
