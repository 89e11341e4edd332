"""Trials in which sites have several movers, each on a machine that fails by itself."""

from collections import defaultdict
from collections.abc import Callable, Mapping
from functools import partial
from random import Random

from msgspec.structs import replace

from duecast.controller.state_machine import Core
from duecast.model.dataset import Dataset
from duecast.model.events import Event
from duecast.model.orders import Inventory, Orders
from duecast.model.topology import Topology
from duecast.mover.protocol import MANIFEST, Ask, ToSender
from duecast.mover.state_machine.stock import Claim, Stored
from tests.seeded.checker import Checker
from tests.seeded.cluster import Cluster
from tests.seeded.faults import Faults
from tests.seeded.mover import Disk, Mover
from tests.seeded.outages import SETTLING_S
from tests.seeded.parts import Parts
from tests.seeded.users import Users
from tests.seeded.world import CONTROL, Action, World

MACHINES = "machines"
"""Stands for the faults of single machines, beside one or two of the controllers' and the links'."""


def with_more_movers(topology: Topology, rng: Random) -> Topology:
    counts = [rng.choice((1, 2, 3, 3, 4)) for _ in topology.sites]
    further = [
        tuple(f"{site.name}.{n + 1}" for n in range(1, count))
        for site, count in zip(topology.sites, counts, strict=True)
    ]
    sites = (replace(site, further_movers=names) for site, names in zip(topology.sites, further, strict=True))
    return Topology(tuple(sites), topology.links)


class SharingMover(Mover):
    """Its disk is also its site's other movers'. It sees what they do there a little late."""

    def _tick(self) -> None:
        self._reload()
        super()._tick()

    def hear(self, message: Orders | float) -> None:
        """Orders may free a dataset, and a real mover reads that afresh before it deletes it."""
        self._reload()
        super().hear(message)

    def _reload(self) -> None:
        for dataset in [
            each for each, stock in self.core.stocks.items() if stock.stored and each not in self.disk.stored
        ]:
            self.core.gone(dataset)
            self._parts.pop(dataset, None)
            self._tell_neighbours(dataset)
        for dataset, stored in self.disk.stored.items():
            if dataset not in self.core.stocks or self.core.stocks[dataset].stored != stored:
                self.core.holds(stored)
                self._tell_neighbours(dataset)

    def _parts_of(self, dataset: Dataset) -> Parts:
        """What it wrote into a staging folder that another mover has since taken away counts for nothing."""
        if dataset.id in self._parts and self._parts[dataset.id].file is not self.disk.files[dataset.id]:
            del self._parts[dataset.id]
        return super()._parts_of(dataset)

    def _write(self, claim: Claim) -> None:
        stored = self.disk.stored.get(claim.stock.dataset.id)
        if claim.chunk == MANIFEST or (stored and not stored.held >> claim.chunk & 1):
            super()._write(claim)
        else:
            self.core.downloads.settled(claim)

    def _land(self, dataset: str) -> None:
        if dataset in self.disk.stored:
            super()._land(dataset)
        else:
            self.core.landing_ended(dataset, self.clock_s, sure=False)


class SiteChecker(Checker):
    """Hears from movers, and judges their sites."""

    def __init__(self, world: World) -> None:
        super().__init__(world)
        self.movers: Mapping[str, Mover] = {}
        self._site_of = world.site_of
        self._several = {site.name for site in world.topology.sites if site.further_movers}
        self._relays = {site.name for site in world.topology.sites if site.relay}
        self._watch_budgets()

    def _watch_budgets(self) -> None:
        """What every pair that is running would carry, at the lower of its two ends' rates, fits the link."""
        world, allowed_bps = self._world, defaultdict[tuple[str, str], int](int)
        world.after(0.02, self._watch_budgets)
        for name, receiver in self.movers.items():
            for peer, incoming in receiver.core.downloads.incoming_links.items() if receiver.running else ():
                sender = self.movers[peer]
                if incoming.rate_bps and sender.running and not (self._is_cut_off(name) and self._is_cut_off(peer)):
                    serve_bps = sender.core.serve_bps(name, sender.clock_s) if sender.core.orders else 0
                    allowed_bps[self._site_of[peer], self._site_of[name]] += min(incoming.rate_bps, serve_bps)
        for (a, b), rate_bps in allowed_bps.items():
            self.require(rate_bps <= world.neighbours[a][b], "movers share a link's budget", (a, b, rate_bps))
            since_s, declared_bps = self.declared.get(frozenset((a, b)), (0.0, rate_bps))
            if rate_bps > declared_bps and world.now_s > since_s + world.settings.slot_s / 20:
                deaf = all(self.outages.deaf_since_s(site, world.now_s) < world.now_s for site in (a, b))
                self.require(deaf, "a declared rate binds", f"{a} may send to {b} at {rate_bps} bps")

    def _is_cut_off(self, mover: str) -> bool:
        """From the controllers, now or lately. A real one would reach them through its neighbours."""
        return self._site_of[mover] in self._several and self._world.now_s < self._world.cut_off_until_s[mover]

    def _store_of(self, mover: str) -> str:
        return mover if self._site_of[mover] in self._relays else self._site_of[mover]

    def sent(self, sender: str, receiver: str, rate_bps: int) -> None:
        super().sent(self._site_of[sender], self._site_of[receiver], rate_bps)

    def drained(self, issued: Mapping[str, Orders], *, settled: bool) -> None:
        """A pair's fetches are its whole link's, at only a part of the rate."""
        whole = {
            mover: replace(
                orders, pulls=tuple(p for p in orders.pulls if self._site_of[p.neighbour] not in self._several)
            )
            for mover, orders in issued.items()
            if orders.site not in self._several
        }
        super().drained(whole, settled=settled)

    def first_report(self, inventory: Inventory, core: Core) -> None:
        if inventory.site not in self._several:
            super().first_report(inventory, core)

    def _read(self, event: Event) -> None:
        if event.kind == "site_trouble" and event.detail.startswith("mover "):
            self._world.tell("mover away" if "is away" in event.detail else "mover left out", event.detail)
            self.require(
                self.outages.all or self._world.counts["connection reset"], "no warning without a fault", event
            )
            if any(each.start_s < self._world.now_s < each.end_s + SETTLING_S for each in self.garblings):
                self.outages.begin(event.site or "").end_s = self._world.now_s  # nobody can tell that from a crash
        else:
            super()._read(event)

    def stored(self, site: str, stored: Stored) -> None:
        super().stored(self._store_of(site), stored)
        holders = self._holders[stored.dataset.id]
        self._holders[stored.dataset.id] = {self._site_of[each] for each in holders}

    def freed(self, site: str, dataset: str) -> None:
        super().freed(self._store_of(site), dataset)

    def asked(self, site: str, message: ToSender) -> None:
        """A chunk that is on its way when it passes to another mover may come twice. That must stay rare."""
        if self._site_of[site] not in self._several:
            super().asked(site, message)
        elif isinstance(message, Ask) and message.chunk != MANIFEST:
            disks = (each.disk for each in self.movers.values() if each.core.site == self._site_of[site])
            copies = (disk.stored.get(message.dataset) for disk in disks)
            is_held = any(each and each.held >> message.chunk & 1 for each in copies)
            self._world.counts["asked twice" if is_held else "asked once"] += 1

    def damaged(self, site: str) -> None:
        super().damaged(self._site_of[site])

    def deadline_check(self, request: str, site: str) -> None:
        super().deadline_check(request, self._site_of[site])

    def adopted(self, mover: str, orders: Orders) -> None:
        super().adopted(mover, orders)
        self._told[orders.site] |= self._told[mover]


class MachinesCluster(Cluster):
    checker: SiteChecker

    def __init__(self, world: World) -> None:
        super().__init__(world, SiteChecker(world))
        self.checker.movers = self.movers
        for site in world.topology.sites:
            disk = self.movers[site.name].disk
            for mover in site.further_movers:
                own = Disk() if site.relay else Disk(disk.stored, disk.flipped, None, disk.originals, files=disk.files)
                own.space_bytes = disk.space_bytes
                self.boot(mover, own)

    def boot(self, site: str, disk: Disk) -> None:
        super().boot(site, disk)
        mover = self.movers[site]
        mover.core.store = mover.core.site if isinstance(mover, SharingMover) else site

    def kind_of(self, mover: str) -> type[Mover]:
        site = next(site for site in self.world.topology.sites if mover in site.movers)
        return SharingMover if site.further_movers and not site.relay else Mover


class MachineFaults(Faults):
    def __init__(self, cluster: Cluster, users: Users, only: str | None) -> None:
        super().__init__(cluster, users, (only or "").removeprefix(MACHINES).strip() or None)
        own: list[Callable[[], None]] = [
            self._crash,
            self._freeze_mover,
            self._cut_off_machine,
            self._cut_machine_from_neighbours,
        ]
        own += [self._freeze_pair, self._cut_off_pair]
        others = [self._failover, self._freeze_leader, self._reset_connection, self._declared_loss, self._cut_link]
        others += [self._lose_ledger, self._flip_bit, self._garble_control]
        if only == MACHINES:
            self._kinds = self._rng.sample(own, self._rng.randint(0, 3)) + self._rng.sample(
                others, self._rng.randint(1, 2)
            )

    def _site(self) -> str:
        return self._rng.choice(list(self._cluster.movers))

    def _begin(self, name: str, *place: str) -> Action | None:
        """Several of a site's machines can fail at once. Each is an outage of the site."""
        end = super()._begin(name, *place)
        if end and place != (CONTROL,):
            self._hit[place].place = tuple(self._world.site_of[each] for each in place)
        return end

    def _restart(self, name: str, site: str, disk: Disk) -> None:
        super()._restart(name, site, disk)
        self._world.after(self._world.settings.silence_s, partial(self._expect_replaced, self._cluster.movers[site]))

    def _expect_replaced(self, mover: Mover) -> None:
        """Unless it is back, or something else went wrong at its site or with the controllers meanwhile."""
        world, checker, site = self._world, self._cluster.checker, mover.core.site
        since_s = world.now_s - world.settings.silence_s
        faults = checker.outages.at(site, since_s) + checker.outages.at(CONTROL, since_s)
        if self._cluster.movers[mover.name] is mover and not mover.alive and len(faults) == 1:
            (view,) = (each for each in self._cluster.leader.core.status(world.date_s).sites if each.name == site)
            states = {each.name: each.state for each in view.movers}
            checker.require(states.get(mover.name, "away") == "away", "a lost mover is replaced", mover.name)

    def _pair(self) -> tuple[str, str]:
        mover = self._site()
        return mover, self._rng.choice(list(self._world.peers[self._world.site_of[mover]]))

    def _freeze_pair(self) -> None:
        """Both wake at once, so that neither end's new orders hold the other back."""
        frozen_s = self._rng.uniform(1, 3) * self._world.settings.silence_s
        for mover in (self._cluster.movers[name] for name in self._pair()):
            if end := self._begin("mover frozen", mover.name):
                mover.freeze()
                self._world.after(frozen_s, mover.wake)
                self._world.after(frozen_s, end)

    def _cut_off_pair(self) -> None:
        for mover in self._pair():
            self._cut_off_machine(mover)

    def _cut_off_machine(self, name: str | None = None) -> None:
        """It loses the controllers, and goes on with its neighbours by its old orders."""
        mover, world = name or self._site(), self._world

        def mended(end: Action) -> None:
            world.cut_off_until_s[mover] = world.now_s + SETTLING_S
            end()

        if end := self._begin("machine cut off", mover):
            world.cut_off_until_s[mover] = float("inf")
            self._block([(CONTROL, mover), (mover, CONTROL)], partial(mended, end))

    def _cut_machine_from_neighbours(self) -> None:
        mover = self._site()
        peers = self._world.peers[self._world.site_of[mover]]
        if end := self._begin("machine isolated", mover):
            self._block([path for peer in peers for path in ((mover, peer), (peer, mover))], end)

    def _cut_link(self) -> None:
        link, site_of = self._rng.choice(self._world.topology.links), self._world.site_of
        paths = [(a, b) for a in site_of for b in site_of if {site_of[a], site_of[b]} == {link.a, link.b}]
        if end := self._begin("hidden loss", link.a, link.b):
            self._block(paths, end)
