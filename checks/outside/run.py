"""One phase: a fresh cluster, load and faults, then healing, and a last look."""

import asyncio
import random
import time
from collections.abc import Callable, Coroutine
from pathlib import Path

from checks.outside.api import Api, Doors, open_session
from checks.outside.faults import Faults
from checks.outside.intruder import intrude
from checks.outside.lab_users import LabUsers
from checks.outside.receipts import add_receipts
from checks.outside.record import (
    CHUNK_BYTES,
    CRITICAL_S,
    LINKS,
    MOVER_COUNTS,
    RATE_BPS,
    RELAYS,
    SINKS,
    SLOT_S,
    SOURCES,
    WIRE_BPS,
    Record,
)
from checks.outside.trees import stored_bytes
from checks.outside.users import last_look
from checks.outside.witness import Witness
from duecast.lab import Lab
from duecast.lab.records import read_record
from duecast.model.settings import Settings
from duecast.model.topology import Link, Site, Topology

Strike = Callable[[Faults, random.Random], Coroutine[None, None, None]]
Lane = tuple[Strike, ...]
"""The faults of one lane follow each other. Lanes overlap."""

TOPOLOGY = Topology(
    tuple(Site(name, relay=name in RELAYS) for name in SOURCES + SINKS + RELAYS),
    tuple(Link(a, b, RATE_BPS) for a, b in LINKS),
)
SETTINGS = Settings(slot_s=SLOT_S, chunk_bytes=CHUNK_BYTES)

_PLANNED: list[Lane] = [(Faults.planned_change,)] * 2
PHASES: dict[str, list[Lane]] = {
    "failover": [(Faults.controller, Faults.controller, Faults.member), (Faults.stampede, Faults.pause), *_PLANNED],
    "blackout": [(Faults.blackout, Faults.blackout, Faults.member), (Faults.controller, Faults.pause), *_PLANNED],
    "unheard": [(Faults.unheard_mover,), (Faults.unheard_mover, Faults.controller), *_PLANNED],
    "workers": [(Faults.workers,), (Faults.workers, Faults.workers, Faults.controller), (Faults.stampede,), *_PLANNED],
    "leaf": [(Faults.leaf,), (Faults.controller, Faults.member, Faults.pause), *_PLANNED],
    "storm": [
        (Faults.controller, Faults.member, Faults.pause),
        (Faults.mover,),
        (Faults.mover, Faults.unheard_mover, Faults.pause),
        (Faults.link, Faults.declared_loss),
        (Faults.bit_flip, Faults.bit_flip, Faults.changed_source),
        (Faults.planned_change, Faults.declared_loss),
    ],
    "machines": [
        *[(Faults.machine,)] * 4,
        (Faults.publishing_machine,),
        (Faults.controller, Faults.controller, Faults.member),
        (Faults.leaf_loss, Faults.pause),
        *_PLANNED,
    ],
}
"""The first four take no capacity away, so no miss is excusable. In `leaf` and `machines`, only one at the leaf is."""
PHASES["silences"] = PHASES["machines"]


def run_phase(phase: str, seed: int, seconds: float, folder: Path) -> Record:
    record, movers = Record(phase, seed), MOVER_COUNTS if phase in CRITICAL_S else {}
    with Lab(TOPOLOGY, SETTINGS, folder, movers=movers) as lab:
        start_on_fast_wires(lab)
        asyncio.run(_play(lab, record, time.time() + seconds))
        record.left_bytes = {relay: stored_bytes(lab.layout.store(relay)) for relay in RELAYS}
        record.crashed += lab.daemons.crashed()
        for site in lab.names.sites:
            add_receipts(record, site, read_record(lab.layout.record(site)))
    return record


def start_on_fast_wires(lab: Lab) -> None:
    if lab.why_not_shaped:
        raise SystemExit(f"this check needs the kernel's link counters: {lab.why_not_shaped}")
    for a, b in LINKS:
        lab.links.reshape(a, b, WIRE_BPS)
    lab.start()


def doors_of(lab: Lab) -> Doors:
    cluster = lab.cluster
    return Doors(
        controllers={name: str(entry.address) for name, entry in cluster.controllers.items()},
        tokens={str(role): token for role, token in lab.tokens.items()},
        certificates=cluster.certificates,
        member=str(cluster.ledger_addresses[0]),
        mover=str(cluster.sites["a"].address),
        root=lab.layout.root("a"),
    )


async def _play(lab: Lab, record: Record, until_s: float) -> None:
    def dice(purpose: object) -> random.Random:
        return random.Random(f"{record.phase} {record.seed} {purpose}")

    doors = doors_of(lab)
    (doors.root / "way-out").symlink_to(lab.layout.folder / "logs")
    async with open_session(doors) as session, asyncio.TaskGroup() as tasks:
        api, witness = Api(doors, session, record, tasks), Witness(lab, record, tasks)
        endless = [witness.follow_disks(), witness.follow_wires(), intrude(api, record)]
        watchers = [tasks.create_task(job) for job in endless + [witness.follow_events(api, c) for c in api.urls]]
        faults = Faults(lab, api, record)
        if lab.names.further_movers:
            watchers.append(tasks.create_task(faults.machines.follow_status()))
        await asyncio.gather(
            LabUsers(lab, api, witness, record, until_s).run(dice("users")),
            *(_strike(faults, lane, dice(n), until_s) for n, lane in enumerate(PHASES[record.phase])),
        )
        await last_look(api, record)
        for watcher in watchers:
            watcher.cancel()


async def _strike(faults: Faults, lane: Lane, dice: random.Random, until_s: float) -> None:
    await asyncio.sleep(SLOT_S)
    while time.time() < until_s:
        await dice.choice(lane)(faults, random.Random(dice.random()))
        await asyncio.sleep(dice.uniform(3, 7))
