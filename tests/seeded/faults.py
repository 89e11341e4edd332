"""Everything that goes wrong. Each fault says what it may excuse, and is undone after a while."""

from collections.abc import Callable
from functools import partial
from typing import get_args

from duecast.model.chunks import span
from tests.seeded.cluster import Cluster
from tests.seeded.controller import Controller, Point
from tests.seeded.mover import Disk
from tests.seeded.outages import Outage
from tests.seeded.users import Users
from tests.seeded.world import CONTROL, Action, Path

STORAGE = "storage"
"""Stands for all the faults of files at once, beside one or two of the usual kinds."""
LEASE_S = 2.0
LONGEST_SLOTS = 3


class Faults:
    def __init__(self, cluster: Cluster, users: Users, only: str | None) -> None:
        """`only` names some of the methods below, with spaces between, to hunt for a bug that needs those faults."""
        self._cluster, self._users, self._world, self._rng = cluster, users, cluster.world, cluster.world.rng
        self._hit: dict[tuple[str, ...], Outage] = {}
        """Sites, links and CONTROL: each suffers one fault at a time."""
        self._images: dict[str, Disk] = {}
        self.healing = False
        harmless = [self._failover, self._freeze_leader, self._lose_answers, self._reset_connection]
        harmful = [self._crash, self._freeze_mover, self._partition, self._garble_control, self._lose_ledger]
        harmful += [self._declared_loss, self._hidden_loss, self._spoil_disk, self._flip_bit, self._swap_disk]
        # With every kind of fault in every trial, something would always excuse a miss. So each trial has a few.
        kinds = harmless + (harmful if self._rng.random() < 0.75 else [])
        self._kinds = self._rng.sample(kinds, self._rng.randint(1, min(6, len(kinds))))
        if only == STORAGE:
            self._kinds = [*self._kinds[:2], self._fail_syncs, self._fill_disk, self._shorten_file]
        elif only:
            self._kinds = [getattr(self, f"_{name}") for name in only.split()]

    @property
    def active(self) -> bool:
        return bool(self._hit)

    def strike(self) -> None:
        site = self._rng.choice(list(self._world.neighbours))
        if self._rng.random() < 0.5:
            self._images[site] = self._cluster.movers[site].disk.image()
        self._rng.choice(self._kinds)()

    def _begin(self, name: str, *place: str) -> Action | None:
        """Returns what ends the fault, or None if the place has one already."""
        if place in self._hit or self.healing:
            return None
        self._world.tell(name, "-".join(place))
        self._hit[place] = self._cluster.checker.outages.begin(*place)

        def end() -> None:
            self._world.tell("over", f"{name} {'-'.join(place)}")
            self._hit.pop(place).end_s = self._world.now_s

        return end

    def _later(self, *actions: Action) -> None:
        delay_s = self._world.settings.slot_s * LONGEST_SLOTS * self._rng.random() ** 3
        for action in actions:
            self._world.after(delay_s, action)

    def _site(self) -> str:
        return self._rng.choice(list(self._world.neighbours))

    # Controllers and the ledger.

    def _ambush(self, strike: Callable[[Controller], None]) -> None:
        """Now, or at one of the moments that matter."""
        leader = self._cluster.leader
        if point := self._rng.choice((None, *get_args(Point))):
            leader.trap = point, partial(self._spring, point, partial(strike, leader))
        else:
            strike(leader)

    def _spring(self, point: str, strike: Action) -> None:
        self._world.tell(f"struck {point}")
        strike()

    def _failover(self) -> None:
        def strike(leader: Controller) -> None:
            if leader is self._cluster.leader and (end := self._begin("leader killed", CONTROL)):
                leader.kill()
                self._world.after(self._rng.uniform(0, 0.6), partial(self._succeed, end))

        self._ambush(strike)

    def _freeze_leader(self) -> None:
        def strike(leader: Controller) -> None:
            if leader is self._cluster.leader and (end := self._begin("leader frozen", CONTROL)):
                leader.freeze()
                frozen_s = self._rng.uniform(0, 3 * LEASE_S)
                self._world.after(frozen_s, leader.wake)
                self._world.after(min(frozen_s, LEASE_S), partial(self._succeed, end) if frozen_s > LEASE_S else end)

        self._ambush(strike)

    def _lose_ledger(self) -> None:
        """No quorum. The leader finds out at its next commit."""
        if end := self._begin("ledger lost", CONTROL):
            self._cluster.ledger.term += 1
            self._later(partial(self._succeed, end))

    def _succeed(self, end: Action) -> None:
        self._cluster.elect()
        end()

    # Messages.

    def _lose_answers(self) -> None:
        self._world.tell("answers lost")
        self._users.lost_share = 0.3
        self._world.after(2.0, partial(setattr, self._users, "lost_share", 0.0))

    def _reset_connection(self) -> None:
        if line := self._cluster.leader.lines.get(self._site()):
            self._world.tell("connection reset", line.far_machine)
            self._cluster.leader.do(line.close)

    def _garble_control(self) -> None:
        """Worse than TCP: inventories and orders are lost, late or repeated, on connections that stay open."""
        leader, rng = self._cluster.leader, self._rng

        def tamper(deliver: Action) -> None:
            fate = rng.choices(("lost", "late", "repeated", "prompt"), (1, 1, 1, 9))[0]
            self._world.counts[f"message {fate}"] += 1
            if fate in ("late", "repeated"):
                leader.after(rng.uniform(0, 2), deliver)
            if fate in ("repeated", "prompt"):
                deliver()

        def mend() -> None:
            leader.tamper = honest
            for line in leader.lines.values():  # what was lost is sent again only on a new connection
                leader.do(line.close)

        if end := self._begin("messages garbled", CONTROL):
            self._cluster.checker.garblings.append(self._hit[CONTROL,])
            honest, leader.tamper = leader.tamper, tamper
            self._later(mend, end)

    def _partition(self) -> None:
        site = self._site()
        others = self._rng.choice(([CONTROL], [CONTROL, *self._world.neighbours[site]]))
        inward, outward = [(other, site) for other in others], [(site, other) for other in others]
        if end := self._begin("partition", site):
            self._block(self._rng.choice((inward, outward, inward + outward)), end)

    def _block(self, paths: list[Path], end: Action) -> None:
        self._world.blocked.update(paths)
        self._later(partial(self._world.blocked.subtract, paths), end)

    # Links.

    def _declared_loss(self) -> None:
        link = self._rng.choice(self._world.topology.links)

        def confirmed(end: Action) -> None:
            self._hit[link.a, link.b].known_s = self._world.now_s
            self._later(partial(self._users.declare, link.a, link.b, None, end))

        if end := self._begin("declared loss", link.a, link.b):
            rate_bps = int(link.rate_bps * self._rng.choice((0, 0.3, 0.6)))
            self._users.declare(link.a, link.b, rate_bps, partial(confirmed, end))

    def _hidden_loss(self) -> None:
        link, share = self._rng.choice(self._world.topology.links), self._rng.choice((0, 0.3, 0.6))
        paths = [(link.a, link.b), (link.b, link.a)]
        if not (end := self._begin("hidden loss", link.a, link.b)):
            return
        if not share:
            self._block(paths, end)
            return
        wires = [self._cluster.wires[path] for path in paths]
        for wire in wires:
            wire.rate_bps = int(link.rate_bps * share)
        self._later(*(partial(setattr, wire, "rate_bps", link.rate_bps) for wire in wires), end)

    # Movers and their disks.

    def _crash(self) -> None:
        self._restart("mover killed", site := self._site(), self._cluster.movers[site].disk)

    def _swap_disk(self) -> None:
        if self._images and self._rng.random() < 0.5:
            site = self._rng.choice(list(self._images))
            self._restart("old disk", site, self._images[site].image())
        else:
            self._restart("empty disk", self._site(), Disk())

    def _restart(self, name: str, site: str, disk: Disk) -> None:
        if end := self._begin(name, site):
            self._cluster.movers[site].kill()
            self._later(partial(self._cluster.boot, site, disk), end)

    def _freeze_mover(self) -> None:
        mover = self._cluster.movers[self._site()]
        if end := self._begin("mover frozen", mover.name):
            mover.freeze()
            self._later(mover.wake, end)

    def _spoil_disk(self) -> None:
        spoilt = ("disk full", "space_bytes", 0), ("disk slow", "write_s", 1.0), ("bad wire", "garbled_share", 0.3)
        self._set_on_disk(*self._rng.choice(spoilt))

    def _fail_syncs(self) -> None:
        self._set_on_disk("syncs failing", "failing_sync_share", self._rng.choice((0.05, 0.3, 1.0)))

    def _fill_disk(self) -> None:
        self._set_on_disk("disk filled unseen", "failing_write_share", self._rng.choice((0.05, 0.3, 1.0)))

    def _shorten_file(self) -> None:
        """Somebody truncates a file that chunks are arriving in. The next write may make it as long as before."""
        movers = self._cluster.movers.values()
        partial_copies = [(m, each) for m in movers for each in m.disk.stored.values() if each.held and not each.kept]
        if partial_copies and not self.healing:
            mover, stored = self._rng.choice(partial_copies)
            self._world.tell("file shortened", f"{stored.dataset.name} at {mover.name}")
            file = mover.disk.files[stored.dataset.id]
            file.cut_off |= span(self._rng.randrange(stored.held.bit_length()), stored.dataset.chunks)
            file.touch()

    def _set_on_disk(self, name: str, attribute: str, value: float) -> None:
        site = self._site()
        if end := self._begin(name, site):
            disk = self._cluster.movers[site].disk
            self._later(partial(setattr, disk, attribute, getattr(disk, attribute)), end)
            setattr(disk, attribute, value)

    def _flip_bit(self) -> None:
        mover = self._cluster.movers[self._site()]
        if mover.disk.stored:
            stored = self._rng.choice(list(mover.disk.stored.values()))
            self._world.tell("bit flipped", f"{stored.dataset.name} at {mover.name}")
            mover.disk.flipped[stored.dataset.id] = stored.held & 1 << self._rng.randrange(stored.dataset.chunks)
