"""One phase: a fresh cluster, load and faults, then healing, and a last look."""

import asyncio
import random
import ssl
import time
from collections.abc import Callable, Coroutine
from pathlib import Path

import aiohttp

from checks.outside.api import Api
from checks.outside.faults import WIRE_BPS, Faults
from checks.outside.intruder import intrude
from checks.outside.record import CHUNK_BYTES, CREWS, LINKS, RATE_BPS, RELAYS, SINKS, SLOT_S, SOURCES, Record
from checks.outside.users import Users
from checks.outside.witness import Witness, read_receipts, stored_bytes
from duecast.lab import Lab
from duecast.model.settings import Settings
from duecast.model.topology import Link, Site, Topology

Strike = Callable[[Faults, random.Random], Coroutine[None, None, None]]
Lane = tuple[Strike, ...]
"""The faults of one lane follow each other. Lanes overlap."""

_PLANNED: list[Lane] = [(Faults.planned_change,)] * 2
PHASES: dict[str, list[Lane]] = {
    "failover": [(Faults.controller, Faults.controller, Faults.member), (Faults.stampede, Faults.pause), *_PLANNED],
    "blackout": [(Faults.blackout, Faults.blackout, Faults.member), (Faults.controller, Faults.pause), *_PLANNED],
    "unheard": [(Faults.unheard_mover,), (Faults.unheard_mover, Faults.controller), *_PLANNED],
    "leaf": [(Faults.leaf,), (Faults.controller, Faults.member, Faults.pause), *_PLANNED],
    "storm": [
        (Faults.controller, Faults.member, Faults.pause),
        (Faults.mover,),
        (Faults.mover, Faults.unheard_mover, Faults.pause),
        (Faults.link, Faults.declared_loss),
        (Faults.bit_flip, Faults.bit_flip, Faults.changed_source),
        (Faults.planned_change, Faults.declared_loss),
    ],
    "crews": [
        *[(Faults.crew,)] * 4,
        (Faults.publishing_crew,),
        (Faults.controller, Faults.controller, Faults.member),
        (Faults.leaf_loss, Faults.pause),
        *_PLANNED,
    ],
}
"""The first three take no capacity away, so no miss is excusable. In `leaf` and `crews`, only one at the leaf is."""


def run_phase(phase: str, seed: int, seconds: float, folder: Path) -> Record:
    sites = tuple(Site(name, relay=name in RELAYS) for name in SOURCES + SINKS + RELAYS)
    topology = Topology(sites, tuple(Link(a, b, RATE_BPS) for a, b in LINKS))
    record, movers = Record(phase, seed), CREWS if phase == "crews" else {}
    with Lab(topology, Settings(slot_s=SLOT_S, chunk_bytes=CHUNK_BYTES), folder, movers=movers) as lab:
        if lab.why_not_shaped:
            raise SystemExit(f"this check needs the kernel's link counters: {lab.why_not_shaped}")
        for a, b in LINKS:
            lab.links.reshape(a, b, WIRE_BPS)
        lab.start()
        asyncio.run(_play(lab, record, time.time() + seconds))
        record.left_bytes = {relay: stored_bytes(lab.layout.store(relay)) for relay in RELAYS}
        record.crashed += lab.daemons.crashed()
        if movers:
            record.receipts = [receipt for site in lab.names.sites for receipt in read_receipts(lab, site)]
    return record


async def _play(lab: Lab, record: Record, until_s: float) -> None:
    def dice(purpose: object) -> random.Random:
        return random.Random(f"{record.phase} {record.seed} {purpose}")

    trust = ssl.create_default_context(cafile=lab.cluster.certificates / "authority.crt")
    connector, timeout = aiohttp.TCPConnector(ssl=trust, limit=0), aiohttp.ClientTimeout()
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session, asyncio.TaskGroup() as tasks:
        api, witness = Api(lab, session, record, tasks), Witness(lab, record, tasks)
        endless = [witness.follow_disks(), witness.follow_wires(), intrude(lab, api, record)]
        watchers = [tasks.create_task(job) for job in endless + [witness.follow_events(api, c) for c in api.urls]]
        faults = Faults(lab, api, record)
        if lab.names.crew:
            watchers.append(tasks.create_task(faults.crews.follow_status()))
        await asyncio.gather(
            Users(lab, api, witness, record, until_s).run(dice("users")),
            *(_strike(faults, lane, dice(n), until_s) for n, lane in enumerate(PHASES[record.phase])),
        )
        await asyncio.sleep(2 * SLOT_S)
        await _list_requests(api, record)
        await api.ask("last status", "GET /status")
        await api.ask("last timetable", "GET /timetable")
        for watcher in watchers:
            watcher.cancel()


async def _strike(faults: Faults, lane: Lane, dice: random.Random, until_s: float) -> None:
    await asyncio.sleep(SLOT_S)
    while time.time() < until_s:
        await dice.choice(lane)(faults, random.Random(dice.random()))
        await asyncio.sleep(dice.uniform(3, 7))


async def _list_requests(api: Api, record: Record) -> None:
    query: str | None = ""
    while query is not None:
        page = (await api.ask("list", f"GET /requests{query}")).body
        record.final |= {view["id"]: view for view in page.get("requests", ())}
        query = f"?after={page['next']}" if page.get("next") else None
