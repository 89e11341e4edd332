"""Which movers are at work at a site that has several, and the one inventory that their reports add up to.

Each of them has a session of its own, and none knows of the others. The leader keeps the site's *roster* in the ledger:

| A mover that is | and | becomes |
|---|---|---|
| away | reports | joining: it gets orders, with no share of any link |
| joining | obeys those orders | a member, the last in the roster |
| a member | is silent while another is not, or restarts, or its store stalls | away |

The roster is never empty. When all are silent it stands, and the site is down like one whose only mover is silent.

Of the members that share a store, only the first, the *steward*, lands and deletes there, and the store holds what the
steward reports. The site holds what its stores do. Only a relay may have several, and if the last member with one of
them leaves, that is lost chunks. `Sites` is given the sum as if a single mover had sent it.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import reduce

from msgspec import Struct
from msgspec.structs import replace

from duecast.controller.state_machine.order_book import OrderBook
from duecast.controller.state_machine.records import Changes, DatasetRecord, Outbox, saved_in
from duecast.controller.state_machine.sites import MAX_UNKNOWN, Sites
from duecast.model.chunks import Chunks, from_runs, runs
from duecast.model.orders import Holding, Inventory, MoverRole, MoverState, incarnation
from duecast.model.resources import Space, Speeds
from duecast.model.settings import Settings
from duecast.model.topology import Site, Topology

Stamp = tuple[int, int]
"""The (term, version) of some orders."""


class RosterRecord(Struct, frozen=True):
    members: tuple[str, ...]


@dataclass
class MoverReports:
    """What one mover has told this controller."""

    latest: Inventory | None = None
    heard_s: float = -math.inf
    """When it last reported to this leader, and was fit for work."""
    has_reported: bool = False
    """It has reported to this controller as its leader."""
    is_known_astray: bool = False
    """The operator has been told that it has another store than the steward."""
    holdings: dict[str, Holding] = field(default_factory=dict)
    unlisted: set[str] | None = None
    """While a full inventory is arriving in pages: what it was thought to hold, and has not yet listed."""

    @property
    def obeying(self) -> Stamp:
        return self.latest.obeying if self.latest else (0, 0)

    @property
    def store(self) -> str:
        return self.latest.store if self.latest else ""

    @property
    def incarnation(self) -> str:
        return incarnation(self.latest.boot, self.latest.pauses) if self.latest else ""

    def held(self, dataset: str) -> Chunks:
        return from_runs(self.holdings[dataset].runs) if dataset in self.holdings else 0

    def can_take(self, inventory: Inventory) -> bool:
        if inventory.standby and self.has_reported:
            return False
        if self.latest is None or inventory.boot != self.latest.boot:
            return inventory.full
        return inventory.number > self.latest.number if inventory.full else inventory.number == self.latest.number + 1

    def take(self, inventory: Inventory, known: Mapping[str, DatasetRecord]) -> set[str]:
        """Returns the datasets that it has reported on."""
        self.latest, self.has_reported = replace(inventory, holdings={}), not inventory.standby
        reported = dict(inventory.holdings)
        if inventory.full:
            self.unlisted = set(self.holdings)
        if self.unlisted is not None:
            self.unlisted.difference_update(reported)
            if not inventory.more:
                reported, self.unlisted = dict.fromkeys(self.unlisted, Holding(())) | reported, None
        for dataset, holding in reported.items():
            self.holdings.pop(dataset, None)
            has_room = len(holding.runs) == 1 and len(self.holdings) < len(known) + MAX_UNKNOWN
            if (holding.runs or holding.changed) and (dataset in known or has_room):
                self.holdings[dataset] = holding
        return set(reported)


class Roster:
    """The movers of one site."""

    def __init__(self, site: Site) -> None:
        self.site = site
        self.reports = {mover: MoverReports() for mover in site.movers}
        self.members: tuple[str, ...] = (site.name,)
        self.joining: dict[str, Stamp] = {}
        """Each with the first orders that it must obey."""
        self.departures = 0
        """How often a member has left or restarted under this leader."""
        self.holders: dict[str, str] = {}
        """For each store, the mover whose holdings count: its steward, or the one before until that has caught up."""
        self._unsummed: set[str] | None = None
        """The datasets that may have changed since the last sum. None for all."""

    @property
    def stewards(self) -> dict[str, str]:
        """For each store, the first member that has it."""
        return {self.reports[mover].store: mover for mover in reversed(self.members)}

    def note_changes(self, mover: str, datasets: set[str]) -> None:
        if mover in self.holders.values() and self._unsummed is not None:
            self._unsummed |= datasets

    def _choose_holders(self) -> None:
        """A new steward's report may lack the last chunks that its predecessor wrote, and they would count as lost."""
        holders = self.stewards
        for store, steward in holders.items():
            latest, before = self.reports[steward].latest, self.holders.get(store, steward)
            if latest and latest.is_behind and self.reports[before].store == store:
                holders[store] = before
        if holders != self.holders:
            self.holders, self._unsummed = holders, None

    def sum_up(self, boot: str, *, standby: bool) -> Inventory | None:
        """None until every member has listed what it holds. A standby's sums are continued by the leader's."""
        reports = [self.reports[mover] for mover in self.members]
        latest = [each.latest for each in reports if each.latest and (standby or each.has_reported)]
        if len(latest) < len(reports):
            return None
        self._choose_holders()
        holders = [self.reports[mover] for mover in self.holders.values()]
        if self._unsummed is None and any(each.unlisted is not None for each in holders):
            return None
        full = self._unsummed is None
        datasets = set().union(*(each.holdings for each in holders)) if self._unsummed is None else self._unsummed
        self._unsummed = set()
        holdings = {d: _sum([each.holdings[d] for each in holders if d in each.holdings]) for d in sorted(datasets)}
        # Any one of a relay's stores may be left with all the chunks, so no more is promised than each has room for.
        stores = [each.latest for each in holders if each.latest]
        inodes = [each.free_inodes for each in stores if each.free_inodes is not None]
        failures = {type(failure): failure for each in latest for failure in each.failures}
        return Inventory(
            self.site.name,
            boot,
            0,
            full,
            holdings,
            min(each.free_bytes for each in stores),
            obeying=min(each.obeying for each in latest),
            free_inodes=min(inodes, default=None),
            block_bytes=max(each.block_bytes for each in stores),
            speeds=reduce(Speeds.lower, (each.speeds for each in stores)),
            failures=tuple(failures.values()),
            jobs=max((each.jobs for each in latest), key=len),
            standby=standby,
        )


def _sum(holdings: list[Holding]) -> Holding:
    if len(holdings) == 1:
        return holdings[0]
    spaces = [each.allocated for each in holdings if each.allocated]
    allocated = Space(*map(sum, zip(*spaces, strict=True))) if spaces else None
    return Holding(tuple(runs(from_runs(run for each in holdings for run in each.runs))), allocated=allocated)


class Rosters:
    """The rosters of all the sites that have several movers."""

    def __init__(self, topology: Topology, settings: Settings, sites: Sites, orders: OrderBook, outbox: Outbox) -> None:
        self._sites, self._orders, self._outbox = sites, orders, outbox
        self.by_site = {number: Roster(site) for number, site in enumerate(topology.sites) if site.further_movers}
        self._away_s = settings.silence_s / 2
        """A mover that has stood still for this long notices that itself, and closes its links."""
        self._checked_s = 0.0
        self._obsolete: set[str] = set()
        """The sites with a roster in the ledger that have only one mover now."""
        self.changed: set[int] = set()
        """The sites whose members have changed since their links were last divided."""

    def apply(self, changes: Changes) -> None:
        by_name = {roster.site.name: roster for roster in self.by_site.values()}
        for name, record in saved_in(changes, "roster", RosterRecord):
            if roster := by_name.get(name):
                roster.members = tuple(mover for mover in record.members if mover in roster.reports) or (name,)
            else:
                self._obsolete.add(name)

    def lead(self, now_s: float) -> None:
        self._checked_s = now_s
        for name in sorted(self._obsolete):
            self._outbox.save("roster", name, None)
        for roster in self.by_site.values():
            for mover in roster.members:
                roster.reports[mover].heard_s = now_s

    def take(self, site: int, inventory: Inventory, known: Mapping[str, DatasetRecord], now_s: float) -> bool:
        """Returns False if the inventory is out of sequence."""
        roster, mover = self.by_site[site], inventory.mover or inventory.site
        reports = roster.reports.get(mover)
        if reports is None or not reports.can_take(inventory):
            return False
        before, had_reported = reports.latest, reports.has_reported
        roster.note_changes(mover, reports.take(inventory, known))
        if inventory.standby:
            return True
        if inventory.troubles:
            self._sites.tell_troubles(inventory, now_s)
            self._orders.renew(site)  # they confirm them
        has_restarted = before is not None and before.boot != inventory.boot
        if has_restarted or (before and before.pauses != inventory.pauses) or (had_reported and inventory.full):
            self._orders.renew(site, at_once=True)
        if mover in roster.members and (before is None or before.store != inventory.store):
            self.changed.add(site)
        if has_restarted:
            roster.joining.pop(mover, None)
        if mover in roster.members and (has_restarted or inventory.stalled):
            roster.departures += has_restarted
            if len(roster.members) > 1:
                self._remove(site, mover, now_s)
        if not inventory.stalled:
            reports.heard_s = now_s
            self._admit(site, mover, now_s)
        return True

    def _admit(self, site: int, mover: str, now_s: float) -> None:
        """A newcomer's old orders would make the site's look old, so it waits for new ones if any other is there."""
        roster = self.by_site[site]
        if mover in roster.members:
            return
        if all(now_s - roster.reports[member].heard_s > self._away_s for member in roster.members):
            roster.joining.pop(mover, None)
            roster.departures += 1
            self._seat(site, (mover,))
        elif not roster.site.relay and roster.reports[mover].store not in roster.stewards:
            if "" not in roster.stewards and not roster.reports[mover].is_known_astray:
                roster.reports[mover].is_known_astray = True
                detail = f"mover {mover} gets no work, since it does not share the store of {roster.members[0]}"
                self._outbox.tell(now_s, "site_trouble", detail, site=roster.site.name)
        elif mover not in roster.joining:
            roster.joining[mover] = self._orders.next_stamp
            self._orders.renew(site, at_once=True)
        elif roster.reports[mover].obeying >= roster.joining[mover] and roster.reports[mover].unlisted is None:
            del roster.joining[mover]
            self._seat(site, (*roster.members, mover))

    def note_disconnection(self, site: int, mover: str, now_s: float) -> None:
        """Its process has probably ended, so it is not waited for as long as one that is merely silent."""
        if roster := self.by_site.get(site):
            reports = roster.reports[mover]
            reports.heard_s = min(reports.heard_s, now_s - self._away_s)

    def remove_silent(self, now_s: float) -> None:
        """Silence counts only while another of the site's movers is heard."""
        passed_s, self._checked_s = now_s - self._checked_s, now_s
        for site, roster in self.by_site.items():
            if passed_s > self._away_s / 2:  # this controller was paused, and their reports may be waiting to be read
                for each in roster.reports.values():
                    each.heard_s = min(now_s, each.heard_s + passed_s)
            since_s = max(roster.reports[mover].heard_s for mover in roster.members) - self._away_s
            roster.joining = {m: stamp for m, stamp in roster.joining.items() if roster.reports[m].heard_s >= since_s}
            for mover in [mover for mover in roster.members if roster.reports[mover].heard_s < since_s]:
                self._remove(site, mover, now_s)

    def _remove(self, site: int, mover: str, now_s: float) -> None:
        roster = self.by_site[site]
        roster.departures += 1
        self._seat(site, tuple(member for member in roster.members if member != mover))
        detail = f"mover {mover} is away, and the site's others take over its work"
        self._outbox.tell(now_s, "site_trouble", detail, site=roster.site.name)

    def _seat(self, site: int, members: tuple[str, ...]) -> None:
        roster = self.by_site[site]
        roster.members = members
        self._outbox.save("roster", roster.site.name, RosterRecord(members))
        self._orders.renew(site, at_once=True)
        self.changed.add(site)

    def sum_up(self, site: int, *, standby: bool) -> Inventory | None:
        """Its boot is new with every departure, which makes that a restart of the site's mover to everything else."""
        roster = self.by_site[site]
        if standby and self._sites[site].has_reported:
            return None
        return roster.sum_up(f"{self._orders.term}/{roster.departures}", standby=standby)

    def view(self, site: int) -> tuple[MoverState, ...]:
        if (roster := self.by_site.get(site)) is None:
            return ()
        heard = [mover for mover in roster.members if roster.reports[mover].has_reported] or roster.members[:1]
        states: dict[str, MoverRole] = {mover: "leads" if mover == heard[0] else "follows" for mover in heard}
        return tuple(
            MoverState(mover, states.get(mover, "away"), each.latest.received_bytes if each.latest else 0)
            for mover, each in roster.reports.items()
        )
