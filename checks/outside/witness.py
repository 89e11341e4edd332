"""Watches the disks, the wires and the event streams."""

import asyncio
import os
import time

from checks.outside.api import Api
from checks.outside.record import LANDED, SINKS, SOURCES, Heard, Json, Look, Record, Sample, Stay
from checks.outside.trees import Fingerprint, difference, folder_name
from duecast.lab import Lab

_READING_S = 0.05


class Witness:
    def __init__(self, lab: Lab, record: Record, tasks: asyncio.TaskGroup) -> None:
        self._lab, self._record, self._tasks = lab, record, tasks
        self._originals: dict[str, tuple[str, Fingerprint]] = {}
        self._folders: dict[str, str] = {}
        self._datasets: dict[str, str] = {}
        self._looked: set[tuple[str, str]] = set()

    def published(self, dataset: Json, original: Fingerprint) -> None:
        folder = folder_name(dataset)
        self._originals[dataset["id"]] = folder, original
        self._folders[folder] = dataset["id"]

    def told(self, view: Json) -> None:
        self._datasets[view["id"]] = view["dataset"]["id"]
        for destination in view["destinations"]:
            if destination["state"] in LANDED:
                self._reported_complete(view["id"], destination["site"])

    async def follow_events(self, api: Api, controller: str) -> None:
        async for event in api.events(controller):
            self._record.heard.append(Heard(controller, time.time(), event))
            if event["kind"] in LANDED and event.get("site") and event["request"] in self._datasets:
                self._reported_complete(event["request"], event["site"])

    async def follow_disks(self) -> None:
        present: dict[tuple[str, str], Stay] = {}
        before_s = time.time()
        while True:
            start_s = time.time()
            found = {(dataset, site) for site in SOURCES + SINKS for dataset in self._replicas_at(site)}
            for dataset, site in found - present.keys():
                present[dataset, site] = Stay(dataset, site, before_s, time.time())
                self._record.stays.append(present[dataset, site])
                self._tasks.create_task(self._look(dataset, site, None))
            for gone in present.keys() - found:
                present.pop(gone).gone_s = time.time()
            before_s = start_s
            await asyncio.sleep(0.05)

    async def follow_wires(self) -> None:
        while True:
            self._record.samples.append(await asyncio.to_thread(self._sample))
            await asyncio.sleep(0.25)

    def _sample(self) -> Sample:
        """A slow reading cannot be dated, so it is taken again."""
        readings = [self._read_counters()]
        while readings[-1].took_s > _READING_S and len(readings) < 5:
            readings.append(self._read_counters())
        return min(readings, key=lambda sample: sample.took_s)

    def _read_counters(self) -> Sample:
        began_s, counters, at_s = time.time(), self._lab.links.sent_bytes(), time.time()
        return Sample(at_s, os.getloadavg()[0], {a + b: count for (a, b), count in counters.items()}, at_s - began_s)

    def _replicas_at(self, site: str) -> list[str]:
        try:
            names = [path.name for path in self._lab.layout.replicas(site).iterdir()]
        except FileNotFoundError:
            return []
        return [self._folders[name] for name in names if name in self._folders]

    def _reported_complete(self, request: str, site: str) -> None:
        if (request, site) not in self._looked:
            self._looked.add((request, site))
            self._tasks.create_task(self._look(self._datasets[request], site, request))

    async def _look(self, dataset: str, site: str, request: str | None) -> None:
        self._record.looks.append(await self.look(dataset, site, request))

    async def look(self, dataset: str, site: str, request: str | None = None) -> Look:
        folder, original = self._originals[dataset]
        start_s = time.time()
        found = await asyncio.to_thread(difference, self._lab.layout.replicas(site) / folder, original)
        return Look(dataset, site, request, start_s, time.time(), found)
