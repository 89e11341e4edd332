"""One trial: a storm of users and faults, then healing, and then everything must come to rest."""

import hashlib
import itertools
import traceback
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from random import Random
from typing import NamedTuple

from duecast.controller.state_machine import warm_up
from duecast.model.api import RequestView
from duecast.model.settings import Settings
from duecast.model.topology import Link, Site, Topology
from tests.seeded.cluster import Cluster
from tests.seeded.faults import Faults
from tests.seeded.machines import MACHINES, MachineFaults, MachinesCluster, with_more_movers
from tests.seeded.mover import ROOMY_BYTES
from tests.seeded.outages import SETTLING_S
from tests.seeded.users import Users
from tests.seeded.world import World

RATE_BPS = 10**7
DISK_RATES = (None,) * 8 + (RATE_BPS, 2 * RATE_BPS)
CHUNKS_PER_SLOT = 50
"""The largest chunks that the design allows, which is the hardest case and the quickest to simulate."""
STORM_SLOTS = 4
IDLE_SLOTS = 4
"""How long a healed cluster that has not converged may move nothing. Planned work can close a link for 3.5."""
PATIENCE_SLOTS = 60


class Outcome(NamedTuple):
    seed: int
    failure: str | None
    story: list[str]
    counts: Counter[str]

    @property
    def digest(self) -> str:
        return hashlib.sha256(repr((self.story, sorted(self.counts.items()))).encode()).hexdigest()[:16]


def run_trial(seed: int, only_fault: str | None = None) -> Outcome:
    rng = Random(seed)
    slot_s = rng.choice((10.0, 10.0, 20.0))
    chunks_per_slot = CHUNKS_PER_SLOT * (rng.choice((1, 2, 3)) if _has_machines(only_fault) else 1)
    chunk_bytes = int(RATE_BPS / 8 * slot_s / chunks_per_slot)
    settings = Settings(slot_s=slot_s, chunk_bytes=chunk_bytes, horizon_slots=12, ahead_slots=rng.choice((2, 12)))
    topology = _backbone(rng)
    world = World(rng, with_more_movers(topology, rng) if _has_machines(only_fault) else topology, settings)
    world.bookings_only = rng.random() < 0.3
    world.tell("backbone", " ".join(f"{k.a}-{k.b}:{k.rate_bps // RATE_BPS}" for k in world.topology.links))
    try:
        _Trial(world, only_fault).run()
    except Exception as error:  # noqa: BLE001  (a crash of the decisions is a finding like any other)
        world.story.append(traceback.format_exc())
        return Outcome(seed, f"{type(error).__name__}: {error}", world.story, world.counts)
    return Outcome(seed, None, world.story, world.counts)


def run_trials(seeds: range, jobs: int, only_fault: str | None = None) -> tuple[dict[int, str], Counter[str]]:
    """The failures by seed, and how often each kind of thing happened."""
    warm_up()  # once, so that the workers find the kernels compiled
    failures: dict[int, str] = {}
    counts: Counter[str] = Counter()
    with ProcessPoolExecutor(jobs, get_context("spawn")) as pool:
        for outcome in pool.map(run_trial, seeds, itertools.repeat(only_fault), chunksize=5):
            counts += outcome.counts
            if outcome.failure:
                failures[outcome.seed] = outcome.failure
    return failures, counts


def _has_machines(only_fault: str | None) -> bool:
    return MACHINES in (only_fault or "").split()


def _backbone(rng: Random) -> Topology:
    names = "abcdef"[: rng.randint(3, 6)]
    pairs = {(rng.choice(names[:index]), name) for index, name in enumerate(names) if index}
    pairs.update(rng.sample(list(itertools.combinations(names, 2)), rng.randint(0, len(names))))
    sites = (
        Site(name, relay=name in names[:-2] and rng.random() < 0.3, disk_bps=rng.choice(DISK_RATES)) for name in names
    )
    return Topology(tuple(sites), tuple(Link(a, b, RATE_BPS * rng.choice((1, 1, 2))) for a, b in sorted(pairs)))


class _Trial:
    def __init__(self, world: World, only_fault: str | None) -> None:
        self._world, self._cluster = world, (MachinesCluster if _has_machines(only_fault) else Cluster)(world)
        self._checker, self._users = self._cluster.checker, Users(self._cluster)
        self._faults = (MachineFaults if _has_machines(only_fault) else Faults)(self._cluster, self._users, only_fault)

    def run(self) -> None:
        world, storm_s = self._world, STORM_SLOTS * self._world.settings.slot_s
        for action, most in (self._users.act, world.rng.choice((10, 20, 50))), (self._faults.strike, 12):
            for _ in range(world.rng.randint(3, most)):
                world.after(world.rng.uniform(0, storm_s), action)
        world.run_for(storm_s)
        self._heal()
        # A last copy shows that the cluster is as good as new. No fault is left to excuse it.
        self._users.copy()
        chunks, moved_s = -1, world.now_s
        while unrest := next(self._unrest(), None):
            if chunks < world.counts["chunk"]:
                chunks, moved_s = world.counts["chunk"], world.now_s
            self._checker.require(world.now_s - moved_s < IDLE_SLOTS * world.settings.slot_s, "it converges", unrest)
            self._checker.require(world.now_s < PATIENCE_SLOTS * world.settings.slot_s, "it converges", unrest)
            world.run_for(world.settings.slot_s / 4)
        self._check_the_end()

    def _heal(self) -> None:
        self._faults.healing = True
        while self._faults.active:
            self._world.run_for(1.0)
        self._world.run_for(SETTLING_S)
        self._world.tell("healed")
        self._world.bookings_only = False
        for mover in self._cluster.movers.values():
            mover.disk.space_bytes = ROOMY_BYTES
        for dataset, source in self._users.sources.items():
            disk = self._cluster.movers[source].disk
            if disk.flipped.get(dataset.id) or dataset.id not in disk.stored or not disk.stored[dataset.id].landed:
                self._users.publish(dataset)  # it may have been the only copy

    def _requests(self) -> tuple[RequestView, ...]:
        return self._cluster.leader.core.requests(self._world.date_s, limit=len(self._users.keys) + 1).requests

    def _unrest(self) -> Iterator[str]:
        core = self._cluster.leader.core
        status = core.status(self._world.date_s)
        if self._users.unanswered:
            yield "a call has no answer"
        yield from (f"{text} at {site} was never told" for text, site in self._checker.untold.items())
        if status.active:
            yield from (f"{view.id} is not complete" for view in self._requests() if view.state == "active")
        yield from (f"site {site.name} is thought to be down" for site in status.sites if not site.up)
        yield from (f"{each.name} is away" for site in status.sites for each in site.movers if each.state == "away")
        for link in status.links:
            if link.declared_bps != link.nominal_bps or not link.confirmed:
                yield f"{link} has not recovered"
        for site, mover in self._cluster.movers.items():
            yield from (f"{site} still has {each.dataset.name}" for each in mover.disk.stored.values() if not each.kept)
            if mover.core.obeying[0] != self._cluster.leader.term:
                yield f"{site} does not obey the leader"

    def _check_the_end(self) -> None:
        core, checker = self._cluster.leader.core, self._checker
        for view in self._requests():
            if view.promised:
                checker.require(view.id in checker.promises, "a retry never books twice", view.id)
                cancelled = view.state == "cancelled"
                checker.require(checker.promises[view.id].cancelled or not cancelled, "only users cancel", view.id)
                checker.shown(view)
        for shown in core.datasets():
            disks = {site: self._cluster.movers[site].disk.stored.get(shown.dataset.id) for site in self._world.peers}
            replicas = tuple(
                site for site, stored in disks.items() if stored and stored.landed and site != shown.source
            )
            checker.require(shown.replicas == replicas, "the catalogue is true", f"{shown}, not {replicas}")
        checker.require(not core.planner.timetable.booked.any(), "bookings are given back", "some stay")
