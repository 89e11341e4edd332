"""The users of a lab, who can reach every disk."""

import asyncio
import random
import shutil
import time
from pathlib import Path

from checks.outside.api import Api
from checks.outside.record import CRITICAL_S, SOURCES, Fault, Json, Record
from checks.outside.trees import flip_a_bit, folder_name, write_tree
from checks.outside.users import HASHING_S, Users
from checks.outside.witness import Witness
from duecast.lab import Lab

_KEPT_S = 8.0
"""Where sites have several movers, a replica is kept this long, for those that were frozen to wake."""


class LabUsers(Users):
    def __init__(self, lab: Lab, api: Api, witness: Witness, record: Record, until_s: float) -> None:
        super().__init__(api, record, until_s, {site: lab.layout.root(site) for site in SOURCES})
        self._lab, self._witness = lab, witness

    async def _publish(self, source: str, path: Path, size_bytes: int, dice: random.Random) -> Json | None:
        original = await asyncio.to_thread(write_tree, path, size_bytes, dice)
        if dataset := await super()._publish(source, path, size_bytes, dice):
            self._witness.published(dataset, original)
        return dataset

    def _told(self, view: Json) -> None:
        self._witness.told(view)

    async def _before_removal(self, dataset: Json, holders: list[str], dice: random.Random) -> None:
        if holders and self._record.phase == "storm" and dice.random() < 0.2:
            await self._spoil_and_ask_again(f"{dataset['name']}.spoilt", dataset, holders[0], dice)
        if self._record.phase in CRITICAL_S:
            await asyncio.sleep(_KEPT_S)
            for site in holders:
                self._record.last_looks.append(await self._witness.look(dataset["id"], site))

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
        await asyncio.sleep(HASHING_S)
