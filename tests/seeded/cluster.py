"""The machines of a trial, and whatever is running on them now."""

from duecast.mover.state_machine.pacer import Pacer
from tests.seeded.checker import Checker
from tests.seeded.controller import Controller, Ledger
from tests.seeded.mover import ROOMY_BYTES, Disk, Mover
from tests.seeded.sender import Wire
from tests.seeded.world import World


class Cluster:
    def __init__(self, world: World, checker: Checker | None = None) -> None:
        self.world, self.checker, self.ledger = world, checker or Checker(world), Ledger()
        self.wires = {(a, b): Wire(bps) for a, site in world.site_of.items() for b, bps in world.peers[site].items()}
        self.movers: dict[str, Mover] = {}
        for site in world.neighbours:
            small_bytes = world.settings.chunk_bytes * world.rng.randint(20, 300)
            self.boot(site, Disk(space_bytes=small_bytes if world.rng.random() < 0.15 else ROOMY_BYTES))
        self._standby: Controller | None = None
        self.elect()

    def boot(self, site: str, disk: Disk) -> None:
        for neighbour in self.world.peers[self.world.site_of[site]]:
            self.wires[site, neighbour].pacer = Pacer()
        self.movers[site] = self.kind_of(site)(self.world, self.checker, site, disk, self.wires)

    def kind_of(self, mover: str) -> type[Mover]:
        return Mover

    def elect(self) -> None:
        """The standby takes over. If the next one has not started yet, a controller starts cold."""
        standby, self._standby, self.world.standby = self._standby, None, None
        self.world.counts["warm takeover" if standby else "cold takeover"] += 1
        self.leader = standby or Controller(self.world, self.checker, self.ledger)
        self.leader.lead()
        self.world.after(self.world.settings.slot_s * self.world.rng.random() ** 2, self._start_standby)

    def _start_standby(self) -> None:
        self.world.standby = self._standby = self._standby or Controller(self.world, self.checker, self.ledger)
