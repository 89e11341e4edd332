"""The load: more than the links can carry, in bursts, mostly from one site, by users who change their minds."""

import asyncio
import itertools
import random
import shutil
import time
from datetime import UTC, datetime

from checks.outside.api import Api
from checks.outside.record import ENDED, LANDED, SINKS, SOURCES, Fault, Json, Record
from checks.outside.trees import flip_a_bit, write_tree
from checks.outside.witness import Witness, folder_name
from duecast.lab import Lab

_HASHING_S = 1.0
"""A replica is left alone this long, so that its removal cannot excuse a wrong hash."""
_KEPT_S = 8.0
"""Where sites have several movers, a replica is kept this long, for those that were frozen to wake."""
_PATIENCE_S = 100.0
"""How long after the last arrival every accepted copy must have landed."""


def rfc3339(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).isoformat()


class Users:
    def __init__(self, lab: Lab, api: Api, witness: Witness, record: Record, until_s: float) -> None:
        self._lab, self._api, self._witness, self._record, self._until_s = lab, api, witness, record, until_s

    async def run(self, dice: random.Random) -> None:
        async with asyncio.TaskGroup() as stories:
            for number in itertools.count():
                if time.time() > self._until_s:
                    break
                stories.create_task(self._story(f"set-{number}", random.Random(dice.random())))
                await asyncio.sleep(dice.expovariate(dice.choice((0.6, 6.0))))

    async def _story(self, name: str, dice: random.Random) -> None:
        """One dataset: published, copied by several requests at once, removed, and sometimes wanted back."""
        source = dice.choices(SOURCES, (5, 2, 1, 1))[0]
        path = self._lab.layout.root(source) / name
        size_bytes = int(dice.choice((3e3, 1e6, 6e6, 15e6, 15e6, 40e6)) * dice.uniform(0.3, 1)) + 1
        original = await asyncio.to_thread(write_tree, path, size_bytes, dice)
        published = await self._api.ask("publish", "POST /datasets", {"site": source, "path": str(path), "name": name})
        if published.status != 200:
            return
        dataset = published.body["dataset"]
        self._witness.published(dataset, original)
        others = [site for site in SOURCES + SINKS if site != source]
        copies = [
            self._copy(f"{name}.{n}", dataset, dice.sample(others, dice.randint(1, 6)), n * dice.uniform(0, 8), own)
            for n, own in enumerate(random.Random(dice.random()) for _ in range(dice.choice((1, 1, 2, 3))))
        ]
        holders = sorted(set[str]().union(*await asyncio.gather(*copies)))
        await asyncio.sleep(_HASHING_S)
        if holders and self._record.phase == "storm" and dice.random() < 0.2:
            await self._spoil_and_ask_again(f"{name}.spoilt", dataset, holders[0], dice)
        if self._record.phase == "crews":
            await asyncio.sleep(_KEPT_S)
            for site in holders:
                self._record.last_looks.append(await self._witness.look(dataset["id"], site))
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
        self._witness.told(answer.body)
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
                self._witness.told(view)
            if meddles and _landed(view) and view["state"] == "active":
                meddles = False
                await self._remove(f"{key}.meddle", view["dataset"], min(_landed(view)))
            await asyncio.sleep(0.7)
        return _landed(view)

    async def _spoil_and_ask_again(self, key: str, dataset: Json, site: str, dice: random.Random) -> None:
        replica = self._lab.layout.replicas(site) / folder_name(dataset)
        self._record.faults.append(
            Fault("spoilt replica", "capacity", [site], time.time(), time.time(), ascii(replica))
        )
        if dice.random() < 0.5:
            flip_a_bit(replica, dice)
        else:
            shutil.rmtree(replica, ignore_errors=True)
        await self._copy(key, dataset, [site], dice.uniform(1, 12), dice)
        await asyncio.sleep(_HASHING_S)

    async def _remove(self, key: str, dataset: Json, site: str) -> None:
        await self._api.ask("remove", f"DELETE /datasets/{dataset['id']}/replicas/{site}", None, key, "admin")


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
