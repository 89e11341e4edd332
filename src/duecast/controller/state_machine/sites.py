"""What the movers have reported: who is up, and what they hold. Soft state, but for who is down and what is told.

A standby takes in the chunks that sites gain, and *defers* whatever a leader would have to act on: a loss, a landing
that completes a request, a removal. It defers too where the ledger and an inventory may have come in the wrong order.
A site's first inventory to the new leader is then taken as if it repeated the deferred holdings. So the leader ends up
knowing just what a full inventory would have told it, at a cost that does not depend on how much the site holds.
"""

import math
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import islice
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from duecast.controller.state_machine.records import Changes, DatasetRecord, Outbox, deleted_in, saved_in
from duecast.model.api import SiteView
from duecast.model.causes import ChunksLost, Failure, Loss, MoverRestarted, SiteDown, SourceChanged
from duecast.model.chunks import Chunks, from_runs, runs
from duecast.model.orders import MAX_TROUBLES, Holding, Inventory, Job, MoverState
from duecast.model.resources import Space, Speeds
from duecast.model.topology import Site
from duecast.planner.state import Planner

TAKEOVER_S, LONGEST_TAKEOVER_S = 3.0, 5.0
"""How long a new leader waits for sites to report before it plans without them. Longer while they keep coming."""
STRAGGLE_S = 1.0
"""After the last that came. If nine in ten are in, the rest get no more: every answer waits meanwhile."""
MAX_UNKNOWN = 10_000
"""How many datasets are remembered that a site holds and the catalogue lacks. The newest may be being published."""
MAX_UNKNOWN_ITEMS = 64
"""A standby keeps no holding of an unknown dataset that lists more runs and requests than this."""
LONGEST_BOOT = 200


class DownRecord(Struct, frozen=True):
    since_s: float


class TroublesRecord(Struct, frozen=True):
    """How many troubles of a mover's boot have become events."""

    boot: str = ""
    told: int = 0


class Interruption(NamedTuple):
    """A failure that has held up a site's work, and the last time at which it is known to have done so."""

    loss: Loss
    until_s: float


@dataclass
class SiteState:
    heard_s: float = 0.0
    boot: str | None = None
    """None until its first inventory."""
    has_reported: bool = False
    """It has reported to this controller as its leader, and so obeys no earlier one."""
    standby_holdings: dict[str, Holding] = field(default_factory=dict)
    """Until then, what its standby inventories have said."""
    deferred: set[str] = field(default_factory=set)
    """The datasets of which those may say something else than is believed."""
    checked: set[str] = field(default_factory=set)
    """The datasets of which those say that they complete a request."""
    number: int = 0
    free_bytes: int | None = None
    clock_offset_s: float | None = None
    speeds: Speeds = field(default_factory=Speeds)
    jobs: tuple[Job, ...] = ()
    obeying: tuple[int, int] = (0, 0)
    first_obeyed: tuple[int, int] = (0, 0)
    """The orders that it obeyed when it first reported to this leader, which are the last of any earlier leader."""
    datasets: set[str] = field(default_factory=set)
    loose: dict[str, Chunks] = field(default_factory=dict)
    """What it holds that nothing pins. It may be deleting those at this moment, so no plan may rely on them."""
    unknown: dict[str, Holding] = field(default_factory=dict)
    """What it has in one piece of datasets that are not in the catalogue, the most recently reported last."""
    unlisted: set[str] | None = None
    """While a full inventory is arriving in pages: what the site was thought to hold, and has not yet listed."""
    removals: set[str] = field(default_factory=set)
    interruptions: dict[type[Failure], Interruption] = field(default_factory=dict)
    """The latest of each kind."""
    changed_originals: set[str] = field(default_factory=set)
    """The datasets whose published files are no longer what they were."""

    def holds_any(self, dataset: str) -> bool:
        return dataset in self.datasets or dataset in self.loose or dataset in self.unknown

    @property
    def has_listed_all(self) -> bool:
        return self.has_reported and self.unlisted is None


class Change(NamedTuple):
    holdings: dict[str, Holding]
    """Of the known datasets that were reported on."""
    lost: dict[str, tuple[Chunks, Loss]]
    """For each pinned dataset of which the site holds less than it did: the chunks that are gone, and why."""
    failed: bool
    """The site has a failure that it did not have a moment ago."""
    regained: bool
    """Chunks that were loose can now be relied on, as happens just after a site's return."""


class Sites:
    def __init__(self, planner: Planner, outbox: Outbox) -> None:
        self._planner, self._outbox, self._names = planner, outbox, planner.backbone.names
        self._down_s: dict[int, float] = {}
        """When each site was last called down."""
        self._states = [SiteState() for _ in self._names]
        self.awaited: set[int] = set()
        """Sites that are thought to be up, and have not yet reported to this leader."""
        self._missed: set[int] = set()
        """Those of them whose links have died meanwhile. They were away, though never called down."""
        self._heard_any_s = -math.inf
        self._troubles: dict[str, TroublesRecord] = {}
        self.arrivals: Counter[str] = Counter()
        """For each pinned dataset, the chunks that have arrived anywhere since its plans were last reconciled."""
        self.stale_datasets: set[str] = set()
        """The datasets whose plans the next replan must reconcile, however few chunks have arrived."""
        self.pinned: dict[str, tuple[int, int]] = {}
        """For each dataset with an active request, the (term, version) of the first orders that say to keep it."""
        self.began_s = self._checked_s = 0.0
        self._arrived_s: float | None = None
        """When an awaited site reported, if any has since the last check."""

    def apply(self, changes: Changes) -> None:
        numbers, down = self._planner.backbone.site, self._planner.down
        for name, record in saved_in(changes, "site", DownRecord):
            if name in numbers:
                down.add(numbers[name])
                self._down_s[numbers[name]] = record.since_s
        down.difference_update(numbers[name] for name in deleted_in(changes, "site") if name in numbers)
        self._troubles.update(saved_in(changes, "troubles", TroublesRecord))

    def note_removal(self, site: int, dataset: str) -> None:
        """The site is to delete its replica."""
        state = self._states[site]
        state.removals.add(dataset)
        if not state.has_reported:
            state.deferred.add(dataset)
        self.assume(site, dataset, 0)

    def deduce(self, site: int, dataset: str, chunks: Chunks) -> None:
        """The ledger implies that the site holds at least these chunks. Its own word will overrule that."""
        if chunks & ~(held := self._planner.holdings[dataset].get(site, 0)):
            self._states[site].deferred.add(dataset)
            self.assume(site, dataset, held | chunks)

    def forget(self, dataset: str) -> None:
        """The dataset has left the catalogue. Only a standby can still think that some site holds it."""
        for site in list(self._planner.holdings[dataset]):
            self.assume(site, dataset, 0)
        del self._planner.holdings[dataset]
        for state in (each for each in self._states if not each.has_reported):
            state.loose.pop(dataset, None)
            (state.deferred.add if dataset in state.standby_holdings else state.deferred.discard)(dataset)

    def lead(self, now_s: float) -> None:
        silence_s = self._planner.settings.silence_s
        for state in self._states:
            state.heard_s = now_s - silence_s + min(silence_s, TAKEOVER_S)
        self.awaited = set(range(len(self._names))) - self._planner.down
        self.began_s = self._checked_s = now_s

    def __getitem__(self, site: int) -> SiteState:
        return self._states[site]

    def is_silent(self, site: int) -> bool:
        """Whether the site may hold something that this leader has not heard of."""
        return site in self._planner.down or not self._states[site].has_listed_all

    def was_away(self, site: int) -> bool:
        """Ask before taking its report."""
        return site in self._planner.down or (site in self.awaited and site in self._missed)

    def note_dead_links(self, links: list[int]) -> None:
        self._missed |= self.awaited.intersection(self._planner.backbone.tails[link] for link in links)

    def can_take(self, site: int, inventory: Inventory, known: Mapping[str, DatasetRecord]) -> bool:
        """Whether the inventory is in sequence, and within what a standby keeps of datasets that it does not know."""
        state = self._states[site]
        if inventory.standby:
            unknown = (each for dataset, each in inventory.holdings.items() if dataset not in known)
            too_long = any(len(each.runs) + len(each.checked_for) > MAX_UNKNOWN_ITEMS for each in unknown)
            too_many = not inventory.full and len(state.standby_holdings) > len(known) + MAX_UNKNOWN
            if state.has_reported or too_long or too_many:
                return False
        if inventory.full:
            return inventory.boot != state.boot or inventory.number > state.number
        return inventory.boot == state.boot and inventory.number == state.number + 1

    def take(self, site: int, inventory: Inventory, known: Mapping[str, DatasetRecord], now_s: float) -> Change:
        state = self._states[site]
        failed = not inventory.standby and self._take_failures(site, inventory, now_s)
        if inventory.standby:
            self._defer(state, inventory, known)
        else:
            inventory = inventory if state.has_reported else self._with_deferred(state, inventory)
            self._hear(site, inventory, now_s)
        state.boot, state.number, state.obeying = inventory.boot, inventory.number, inventory.obeying
        state.free_bytes, state.clock_offset_s = inventory.free_bytes, inventory.clock_s - now_s
        state.speeds, state.jobs = inventory.speeds, inventory.jobs
        self._planner.set_resources(site, inventory)
        loose = sorted(state.loose.keys() & self.pinned.keys())
        holdings = self._reported(state, inventory, known, loose)
        state.changed_originals.difference_update(inventory.holdings)
        state.changed_originals |= {each for each, held in inventory.holdings.items() if held.changed and each in known}
        gone = {dataset: self._hold(site, known[dataset], holding) for dataset, holding in holdings.items()}
        lost = {
            dataset: (chunks, Loss(self.why_lost(site, dataset, chunks), now_s))
            for dataset, chunks in gone.items()
            if chunks
        }
        return Change(holdings, lost, failed, not state.datasets.isdisjoint(loose))

    def _defer(self, state: SiteState, inventory: Inventory, known: Mapping[str, DatasetRecord]) -> None:
        if inventory.full:
            state.standby_holdings, state.deferred, state.checked = {}, set(state.removals), set()
        for dataset, holding in inventory.holdings.items():
            if holding.runs:
                state.standby_holdings[dataset] = holding
            else:
                state.standby_holdings.pop(dataset, None)
            early = dataset in state.removals or (dataset not in known and holding.runs)
            (state.deferred.add if early else state.deferred.discard)(dataset)
            (state.checked.add if holding.checked_for else state.checked.discard)(dataset)

    def _with_deferred(self, state: SiteState, inventory: Inventory) -> Inventory:
        """The site's first inventory to this leader, with all that was deferred."""
        said, datasets = state.standby_holdings, state.deferred | state.checked.intersection(self.pinned)
        state.standby_holdings, state.deferred, state.checked = {}, set(), set()
        state.has_reported, state.first_obeyed = True, inventory.obeying
        if inventory.full:
            return inventory
        listed = sorted(each for each in datasets if each in said or state.unlisted is None)
        if state.unlisted is not None:  # the later pages settle the rest
            state.unlisted.update(datasets)
        return replace(inventory, holdings={each: said.get(each, Holding(())) for each in listed} | inventory.holdings)

    def _hear(self, site: int, inventory: Inventory, now_s: float) -> None:
        """The site is up, and obeys this leader."""
        self._states[site].heard_s = self._heard_any_s = now_s
        if site in self.awaited:
            self.awaited.remove(site)
            self._arrived_s = now_s
        if site in self._planner.down:
            self._planner.down.remove(site)
            self._outbox.save("site", inventory.site, None)
            self._outbox.tell(now_s, "site_up", f"site {inventory.site} is back", site=inventory.site)
        if inventory.troubles:
            self.tell_troubles(inventory, now_s)

    def _reported(
        self, state: SiteState, inventory: Inventory, known: Mapping[str, DatasetRecord], loose: list[str]
    ) -> dict[str, Holding]:
        """The holdings of known datasets that this inventory states or implies, or that need a second look."""
        if inventory.full:
            state.unlisted, state.unknown = {*state.datasets, *state.loose, *state.removals}, {}
        # A site reports a dataset only when that changes, so what has been pinned or published since is taken anew.
        unlisted = state.unlisted or ()
        reported = {each: Holding(tuple(runs(state.loose[each]))) for each in loose if each not in unlisted}
        reported |= {each: state.unknown[each] for each in sorted(state.unknown.keys() & known.keys())}
        if state.unlisted is not None:
            state.unlisted.difference_update(inventory.holdings)
            if not inventory.more:
                reported, state.unlisted = dict.fromkeys(sorted(state.unlisted), Holding(())) | reported, None
        reported |= inventory.holdings
        for dataset, holding in reported.items():
            state.loose.pop(dataset, None)
            state.unknown.pop(dataset, None)
            if dataset not in known and len(holding.runs) == 1:
                state.unknown[dataset] = Holding(holding.runs, holding.landed, holding.landed_s)
        for dataset in list(islice(state.unknown, max(0, len(state.unknown) - MAX_UNKNOWN))):
            del state.unknown[dataset]
        return {dataset: holding for dataset, holding in reported.items() if dataset in known}

    def _take_failures(self, site: int, inventory: Inventory, now_s: float) -> bool:
        """Returns whether any is new. A mover speaks only for its own site, whichever it names."""
        state, name, round_s = self._states[site], self._names[site], self._planner.settings.round_s
        losses = [Loss(replace(failure, site=name), now_s) for failure in inventory.failures]
        if outage := self.outage(site):
            losses.append(outage)
        elif state.has_reported and inventory.boot != state.boot:
            losses.append(Loss(MoverRestarted(name), now_s))
        failed = False
        for loss in losses:
            earlier = state.interruptions.get(type(loss.failure))
            goes_on = earlier if earlier and earlier.until_s >= now_s else None
            # Work does not resume at once: the mover has yet to get its orders, and to reach its neighbours.
            state.interruptions[type(loss.failure)] = Interruption(goes_on.loss if goes_on else loss, now_s + round_s)
            failed |= not goes_on
        return failed

    def outage(self, site: int) -> Loss | None:
        """None unless the site is down."""
        return Loss(SiteDown(self._names[site]), self._down_s[site]) if site in self._planner.down else None

    def failure(self, site: int, since_s: float) -> Loss | None:
        """The latest failure that has held up the site's work since that time."""
        recent = (each.loss for each in self._states[site].interruptions.values() if each.until_s >= since_s)
        return self.outage(site) or max(recent, key=lambda loss: loss.since_s, default=None)

    def why_lost(self, site: int, dataset: str, chunks: Chunks) -> Failure:
        """A mover that has restarted without its orders may still have the chunks, although no plan can count on it."""
        state, name = self._states[site], self._names[site]
        if not chunks & ~state.loose.get(dataset, 0):
            return MoverRestarted(name)
        return SourceChanged(name) if dataset in state.changed_originals else ChunksLost(name)

    def tell_troubles(self, inventory: Inventory, now_s: float) -> None:
        mover = inventory.mover or inventory.site
        troubles, boot, first = (
            inventory.troubles[:MAX_TROUBLES],
            inventory.boot[:LONGEST_BOOT],
            inventory.first_trouble,
        )
        if first is not None:
            told_boot, told = self.troubles_told(mover)
            troubles, told = troubles[max(0, told - first) if boot == told_boot else 0 :], first + len(troubles)
            if troubles:
                self._troubles[mover] = record = TroublesRecord(boot, told)
                self._outbox.save("troubles", mover, record)
        for trouble in troubles:
            self._outbox.tell(now_s, "site_trouble", trouble[:500], site=inventory.site)

    def troubles_told(self, mover: str) -> tuple[str, int]:
        record = self._troubles.get(mover, TroublesRecord())
        return record.boot, record.told

    def _hold(self, site: int, record: DatasetRecord, holding: Holding) -> Chunks:
        """Returns the chunks of a pinned dataset that the site no longer holds."""
        dataset, state = record.dataset, self._states[site]
        chunks = from_runs(holding.runs) & dataset.whole
        landed = holding.landed and chunks == dataset.whole
        if dataset.id in state.removals:
            if not chunks and state.has_reported:
                state.removals.remove(dataset.id)
                record.removals.remove(self._names[site])
                self._outbox.save("dataset", dataset.id, record)
            chunks = 0
        elif chunks and not landed and not (dataset.id in self.pinned and state.obeying >= self.pinned[dataset.id]):
            state.loose[dataset.id], chunks = chunks, 0
        before = self._planner.holdings[dataset.id].get(site, 0)
        if not state.has_reported and dataset.id in self.pinned and before & ~chunks:
            state.deferred.add(dataset.id)
            chunks |= before
        self.assume(site, dataset.id, chunks, landed=landed, allocated=holding.allocated if holding.runs else None)
        return before & ~chunks if dataset.id in self.pinned else 0

    def unpin(self, dataset: str) -> None:
        del self.pinned[dataset]
        self.arrivals.pop(dataset, None)
        for site, chunks in list(self._planner.holdings[dataset].items()):
            state = self._states[site]
            if dataset not in self._planner.landed[site] and state.boot is not None:
                state.loose[dataset] = chunks
                self.assume(site, dataset, 0)

    def assume(
        self, site: int, dataset: str, chunks: int, *, landed: bool = False, allocated: Space | None = None
    ) -> None:
        """Take this to be what the site holds, until it says otherwise."""
        if (before := self._planner.holdings[dataset].get(site, 0)) & ~chunks:
            self.stale_datasets.add(dataset)
        elif chunks != before and dataset in self.pinned:
            self.arrivals[dataset] += (chunks ^ before).bit_count()
        self._planner.hold(site, dataset, chunks, landed=landed, allocated=allocated)
        (self._states[site].datasets.add if chunks else self._states[site].datasets.discard)(dataset)

    def is_current(self, site: int) -> bool:
        """Whether the planner knows all that it holds: it has not fallen quiet, nor just restarted."""
        state = self._states[site]
        quiet = state.heard_s < self._checked_s - 2 * self._planner.settings.heartbeat_s
        return not quiet and state.unlisted is None and state.loose.keys().isdisjoint(self.pinned.keys())

    def find_silent(self, now_s: float) -> list[int]:
        """Mark the sites that have fallen silent as down, and return them."""
        settings = self._planner.settings
        passed_s, self._checked_s = now_s - self._checked_s, now_s
        self._wait_for_stragglers()
        # A controller that was paused knows nothing of the sites. One that hears none of them doubts itself for a time.
        paused, deaf = passed_s > settings.silence_s / 2, 1 / 3 < (now_s - self._heard_any_s) / settings.silence_s < 2
        silent = []
        for site, state in enumerate(self._states):
            if deaf and not paused and state.heard_s > self._heard_any_s - settings.silence_s / 3:
                state.heard_s = now_s  # it fell silent with the rest, and TCP may wait as long again before it retries
            elif deaf or paused:
                state.heard_s = min(now_s, state.heard_s + passed_s)
            elif now_s - state.heard_s >= settings.silence_s and site not in self._planner.down:
                silent.append(site)
        for site in silent:
            self.mark_down(site, now_s)
        return silent

    def _wait_for_stragglers(self) -> None:
        arrived_s, self._arrived_s = self._arrived_s, None
        if arrived_s is None:
            return
        few, silence_s = 10 * len(self.awaited) <= len(self._states), self._planner.settings.silence_s
        for state in (self._states[site] for site in self.awaited):
            latest_s = max(state.heard_s + silence_s, min(arrived_s + STRAGGLE_S, self.began_s + LONGEST_TAKEOVER_S))
            state.heard_s = (arrived_s + STRAGGLE_S if few else latest_s) - silence_s

    def mark_down(self, site: int, now_s: float) -> None:
        self._planner.down.add(site)
        self._down_s[site] = now_s
        self.awaited.discard(site)
        self._outbox.save("site", self._names[site], DownRecord(now_s))
        self._outbox.tell(now_s, "site_down", f"site {self._names[site]} is down", site=self._names[site])

    def view(self, number: int, site: Site, movers: tuple[MoverState, ...]) -> SiteView:
        state, up = self._states[number], number not in self._planner.down
        place, speeds = (site.name, site.relay, site.lat, site.lon, site.groups), self._planner.site_time.speeds[number]
        work = speeds, state.speeds, state.jobs if up else ()
        return SiteView(*place, up, state.free_bytes, state.clock_offset_s, movers if up else (), *work)
