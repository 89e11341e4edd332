"""All of a mover's decisions: which orders stand, what to land, free and report, and when to raise a miss.

Tell it what happened (what neighbours do goes to its `downloads`), then carry out what `drain` returns. `now_s` is
always the mover's own monotonic clock.
"""

import math
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from msgspec.msgpack import encode
from msgspec.structs import replace

from duecast.model.causes import SiteFailure
from duecast.model.dataset import Dataset
from duecast.model.errors import Invalid
from duecast.model.orders import CLOSED, MAX_INVENTORY_BYTES, Holding, Inventory, Job, Orders, incarnation, rate_at
from duecast.model.settings import Settings
from duecast.mover.state_machine.clock import MAX_CLOCK_S, LeaderClock
from duecast.mover.state_machine.deadline_checks import DeadlineChecks
from duecast.mover.state_machine.downloads import DownloadScheduler
from duecast.mover.state_machine.instructions import Free, Instruction, Land, Reoffer
from duecast.mover.state_machine.readers import Readers
from duecast.mover.state_machine.schedule import Schedule
from duecast.mover.state_machine.space import Footprint, StoreSpace
from duecast.mover.state_machine.speedometer import Speedometer
from duecast.mover.state_machine.stock import Stock, Stored
from duecast.mover.state_machine.timing import Timing
from duecast.mover.state_machine.troubles import Troubles
from duecast.mover.state_machine.turns import Turns

PAGE_BYTES = MAX_INVENTORY_BYTES // 8
"""An inventory takes no further holding once it is this large. That leaves room for the largest single holding."""


@dataclass(eq=False)
class ReportStream:
    """What one session with a controller has yet to be told."""

    number: int = 0
    """That of its last inventory, or zero before the first."""
    changed: set[str] = field(default_factory=set)
    unlisted: list[str] = field(default_factory=list)
    """What is left for the next pages of an inventory, the most pressing last."""

    @property
    def has_news(self) -> bool:
        return not self.number or bool(self.changed or self.unlisted)


def _check(orders: Orders) -> None:
    if not abs(orders.clock_s) < MAX_CLOCK_S or not all(0 <= n <= 2**62 for n in (orders.term, orders.version)):
        raise Invalid("orders", "their clock, term or version is out of range")
    for rates in (*orders.serves.values(), *(pull.rates for pull in orders.pulls)):
        if not rates or not all(0 <= rate_bps <= 2**62 for _, rate_bps in rates):
            raise Invalid("orders", "a link's rate is missing or out of range")


def _rates(orders: Orders) -> object:
    return orders.serves, [pull.rates for pull in orders.pulls]


def _without_idle_probes(orders: Orders) -> Orders:
    """Only a link that was below `probe_bps` when the orders were given is probed: a planned step is no loss."""
    pulls = (p if p.probe_bps > rate_at(p.rates, orders.clock_s) else replace(p, probe_bps=0) for p in orders.pulls)
    return replace(orders, pulls=tuple(pulls))


def _suspended(orders: Orders) -> Orders:
    """With every link closed, and no steward's rights."""
    pulls = tuple(replace(pull, rates=CLOSED, probe_bps=0, fetches=()) for pull in orders.pulls)
    return replace(orders, pulls=pulls, serves=dict.fromkeys(orders.serves, CLOSED), steward=False)


class MoverCore:
    def __init__(
        self, site: str, boot: str, neighbours: dict[str, int], settings: Settings, now_s: float, mover: str = ""
    ) -> None:
        """`neighbours` has each mover of the neighbouring sites, with the rate of the link to it in the topology."""
        self.site, self.mover, self.settings, self.timing = site, mover or site, settings, Timing(settings)
        self._boot, self.nominal_bps = boot, neighbours
        self.stocks: dict[str, Stock] = {}
        self.orders: Orders | None = None
        self.deadline_checks = DeadlineChecks(settings, self.stocks)
        self._out: list[Instruction] = []
        self.downloads = DownloadScheduler(neighbours, settings, self.stocks, self._out, now_s)
        self.readers = Readers()
        self.turns = Turns(self._due_s, self.timing.blocked_s)
        self.space, self.speedometer = StoreSpace(), Speedometer()
        self.jobs: tuple[Job, ...] = ()
        self.store, self.stalled = "", False
        """See `Inventory`."""
        self.shares_store, self.may_delete = False, True
        """In a shared store, only a steward that has caught up and shut its predecessors out may land and delete."""
        self.tenure = 0
        """Goes up whenever the mover is found not to be the steward."""
        self._pauses = 0
        self._schedule = Schedule(settings, self.downloads.incoming_links, self.stocks, self._out)
        self._fresh = False  # the orders came from a controller, not from the disk
        self._clock = LeaderClock(settings.heartbeat_s)
        self._duties: dict[str, Dataset] = {}
        self._promised: dict[str, frozenset[str]] = {}  # for each dataset, the requests that name this site
        self._booked: dict[str, tuple[tuple[str, float], ...]] = {}  # their promises, unless all were given up
        self._ordered_s = 0.0  # on the leader's clock, when the local jobs were last put in order
        self._landing: dict[str, frozenset[str]] = {}  # and those of them that were known when its landing began
        self._land_again_s: dict[str, float] = {}
        self._removals: set[str] = set()  # one that finds a landing under way waits for its end
        self._to_leader = ReportStream()
        self._new_leader = False
        self._to_standbys: list[ReportStream] = []
        self._troubles = Troubles()
        self._reports, self._new_rates = 0, False
        self._slow: set[str] = set()
        self._new_loss = False
        self._started_s = now_s

    def drain(self, now_s: float) -> list[Instruction]:
        self.downloads.ask(now_s)
        out = self._out.copy()
        self._out.clear()
        return out

    # Orders and time.

    def hear_clock(self, leader_s: float, now_s: float) -> None:
        self._clock.hear(leader_s, now_s)

    def leader_s(self, now_s: float) -> float:
        return self._clock.read_s(now_s)

    def adopt(self, orders: Orders, now_s: float, *, fresh: bool = True) -> bool:
        """Returns False if they are ignored. Orders saved before a restart are not `fresh`, and delete nothing."""
        _check(orders)
        given = orders.term, orders.version
        if orders.site != self.site or given < self.obeying or (given == self.obeying and self._fresh):
            return False
        if not self._fresh or orders.term != self.obeying[0]:
            self._clock.forget()
        self._new_rates |= self.orders is not None and _rates(orders) != _rates(self.orders)
        orders = _without_idle_probes(orders)  # now, since orders that are saved or relayed get a later clock
        is_waking = self.downloads.pulse.paused_since(now_s, now_s)  # these may have waited in its socket meanwhile
        if orders.incarnation not in ("", incarnation(self._boot, self._pauses + is_waking)):
            orders = _suspended(orders)
        self.orders, self._fresh = orders, fresh
        self.tenure += not orders.steward
        self.may_delete = orders.steward and (self.may_delete or not self.shares_store)
        self.hear_clock(orders.clock_s, now_s)
        if orders.troubles_told[0] == self._boot:
            self._troubles.confirm(orders.troubles_told[1])
        self._promised = {duty.dataset.id: frozenset(dict(duty.promises)) for duty in orders.duties if duty.promises}
        self._booked = {duty.dataset.id: duty.promises for duty in orders.duties if duty.promises and duty.booked}
        self._order_jobs(now_s)
        self.deadline_checks.watch(orders.duties)
        if self.readers.update(orders):
            self._out.append(Reoffer())
        self._tidy(orders)
        self.downloads.order(orders.pulls, self.leader_s(now_s), now_s)
        self._schedule.update(self.leader_s(now_s))
        return True

    @property
    def obeying(self) -> tuple[int, int]:
        return (self.orders.term, self.orders.version) if self.orders else (0, 0)

    @property
    def is_steward(self) -> bool:
        return bool(self.orders and self.orders.steward)

    def allow_deleting(self) -> None:
        self.may_delete = self.is_steward
        if self.orders:
            self._tidy(self.orders)

    def serve_bps(self, neighbour: str, now_s: float) -> int:
        """Nothing just after a freeze, since news of a lower rate may be waiting to be read."""
        if self.downloads.pulse.paused_since(now_s - self.timing.tick_s, now_s):
            return 0
        if not (self.orders and (self.orders.serves or self.orders.incarnation)):
            return self.nominal_bps[neighbour]
        return rate_at(self.orders.serves.get(neighbour, CLOSED), self.leader_s(now_s))

    def is_closed(self, neighbour: str, now_s: float) -> bool:
        """An operator has declared that the link carries nothing. One that was only measured dead may be tried."""
        rates = self.orders.serves.get(neighbour) if self.orders else None
        return bool(
            rates and not rate_at(rates, self.leader_s(now_s)) and not self.downloads.incoming_links[neighbour].probing
        )

    def tick(self, now_s: float) -> None:
        """Call every `timing.tick_s`."""
        late_s = now_s - self.downloads.pulse.beat_s - self.timing.tick_s
        woken = self.downloads.pulse.paused_since(now_s, now_s)
        self._pauses += woken
        self.downloads.pulse.beat(now_s)
        self.downloads.lagged(late_s)
        if late_s > self.timing.strain_s:
            self.strained(now_s)
            for (
                incoming
            ) in self.downloads.incoming_links.values():  # a neighbour is not silent just because nobody listened
                incoming.heard_s, incoming.fed_s = (
                    min(now_s, incoming.heard_s + late_s),
                    min(now_s, incoming.fed_s + late_s),
                )
        if self.orders is None:
            return
        if woken and self.orders.incarnation:  # its shares of the links may be others' by now
            self.orders, self._new_rates = _suspended(self.orders), True
            self.may_delete, self.tenure = False, self.tenure + 1
            self.downloads.order(self.orders.pulls, self.leader_s(now_s), now_s)
        (self._schedule.update if woken else self._schedule.tick)(self.leader_s(now_s))
        self.downloads.tick(self.leader_s(now_s), now_s)
        self._order_jobs(now_s)
        slow = {
            name for name, incoming in self.downloads.incoming_links.items() if incoming.loss_bps(now_s) is not None
        }
        self._slow, self._new_loss = slow, self._new_loss or not slow <= self._slow
        for dataset in [dataset for dataset, again_s in self._land_again_s.items() if again_s <= now_s]:
            del self._land_again_s[dataset]
            self._land_if_whole(dataset)
        starting = not self._fresh and now_s - self._started_s <= self.settings.silence_s
        self._out.extend(self.deadline_checks.take(self.leader_s(now_s), starting=starting, fresh=self._fresh))

    def strained(self, now_s: float) -> None:
        """This mover is short of CPU or disk, so what it sees just now says nothing about its links."""
        for incoming in self.downloads.incoming_links.values():
            incoming.distrust(now_s)

    # The store.

    def holds(self, stored: Stored) -> None:
        dataset = stored.dataset.id
        stock = self.stocks.setdefault(dataset, Stock(stored.dataset))
        if stock.stored == stored:
            return
        gained, lost, was_known = stored.held & ~stock.held, stock.held & ~stored.held, stock.stored is not None
        stock.dataset, stock.stored = stored.dataset, stored
        self._note_change(dataset)
        if not stored.landed:
            stock.landed_s, stock.checked_for = None, frozenset()
        if lost:
            self.downloads.wake(dataset, lost)
        if not was_known or gained & ~stock.coming or stored.landed:
            self.downloads.cancel_needless()
            stock.received_bytes = {chunk: got for chunk, got in stock.received_bytes.items() if stock.lacks(chunk)}
        self._land_if_whole(dataset)

    def gone(self, dataset: str) -> None:
        """Another of the site's movers has deleted the dataset from the store that they share."""
        if dataset in self.stocks and dataset in self._landing:
            self.holds(Stored(self.stocks[dataset].dataset))
        elif self.stocks.pop(dataset, None):
            self._note_change(dataset)
            self.downloads.cancel_needless()
            if dataset in self._duties:
                self.stocks[dataset] = Stock(self._duties[dataset])
                self.downloads.wake(dataset, -1)

    def takes(self, dataset: str, footprint: Footprint) -> None:
        """Call before `holds`, and from time to time while a tree is built."""
        if footprint != self.space.footprints.get(dataset):
            self.space.note(dataset, footprint)
            self._note_change(dataset)

    def landing_ended(self, dataset: str, now_s: float, *, sure: bool = True) -> None:
        """Call `holds` first. Unless that says that it has landed, and the store is `sure`, it is tried again later."""
        requests, stock = self._landing.pop(dataset), self.stocks[dataset]
        if self._is_unwanted(stock):
            self._free(dataset)
        elif sure and stock.landed:
            stock.landed_s, stock.checked_for = stock.landed_s or self.leader_s(now_s), requests
            self._note_change(dataset)
            self._land_if_whole(dataset)  # for a request that came meanwhile
        elif requests.isdisjoint(self._promised.get(dataset, ())):  # it was abandoned, so nothing has gone wrong
            self._land_if_whole(dataset)
        else:
            self._land_again_s[dataset] = now_s + self.timing.stall_s

    def published(self, dataset: str, now_s: float) -> None:
        """Call `holds` first. A promise may be waiting for these very files, and then this is when it was kept."""
        if self.orders and self.stocks[dataset].landed and self.stocks[dataset].landed_s is None:
            self.stocks[dataset].landed_s = self.leader_s(now_s)

    def trouble(self, text: str) -> None:
        self._troubles.add(text)

    def failed(self, failure: SiteFailure, now_s: float) -> None:
        """Call it each time that the failure shows, since it counts as over a slot after the last."""
        self._troubles.note_failure(failure, now_s)

    # Reports.

    @property
    def has_news(self) -> bool:
        return bool(self._to_leader.changed) or self._troubles.has_unsent or self._new_loss or self._new_rates

    @property
    def has_urgent_news(self) -> bool:
        """Somebody waits for a landing, a loss, or a new rate to be obeyed. Mere chunks matter to the next replan."""
        landed = (self.stocks[each].landed for each in self._to_leader.changed & self.stocks.keys())
        return self._new_rates or self._new_loss or self._troubles.has_unsent or any(landed)

    def _note_change(self, dataset: str) -> None:
        for stream in self._to_leader, *self._to_standbys:
            stream.changed.add(dataset)

    @contextmanager
    def standby_stream(self) -> Iterator[ReportStream]:
        """Collects the changes for a new session, for as long as that lasts."""
        self._to_standbys.append(stream := ReportStream())
        try:
            yield stream
        finally:
            self._to_standbys.remove(stream)

    def report_to_leader(self, stream: ReportStream) -> None:
        """The session's controller leads now. Its inventories go on from where the standby ones have stopped."""
        self._to_leader, self._new_leader = stream, True

    def inventory(
        self, *, full: bool, free_bytes: int, date_s: float, now_s: float, standby: ReportStream | None = None
    ) -> Inventory:
        """For the leader, or for a standby. Each must be sent. After any that may have been lost, send a full one."""
        stream, self._reports = standby or self._to_leader, self._reports + 1
        stream.number = self._reports if full else stream.number + 1  # so a full one is newer than any before it
        if full:  # what promises depend on goes first
            duties = {duty.dataset.id for duty in self.orders.duties} if self.orders else set()
            held = [dataset for dataset, stock in self.stocks.items() if stock.held or stock.changed]
            stream.unlisted = sorted(held, key=lambda each: self.stocks[each].landed and each not in duties)[::-1]
        else:
            stream.unlisted += sorted(stream.changed, reverse=True)
        holdings, size_bytes = {}, 0
        while stream.unlisted and size_bytes < PAGE_BYTES:
            dataset = stream.unlisted.pop()
            holdings[dataset] = self._holding(dataset)
            size_bytes += len(dataset) + len(encode(holdings[dataset]))
        stream.changed.clear()
        measured_bps: dict[str, int] = {}
        first_trouble, troubles = None, tuple[str, ...]()
        if not standby:
            afresh = full or self._new_leader
            measured_bps, (first_trouble, troubles) = self._measurements(now_s), self._troubles.send(afresh=afresh)
            self._new_leader = self._new_rates = self._new_loss = False
        obeying = self.obeying  # saved ones too, or all its chunks would count as lost for a moment after a restart
        head = self.site, self._boot, stream.number, full
        tail = measured_bps, troubles, first_trouble
        inventory = Inventory(
            *head, holdings, free_bytes, date_s, obeying, *tail, more=bool(stream.unlisted), standby=bool(standby)
        )
        _, free_inodes, block_bytes = self.space.vacancy
        inventory = replace(inventory, free_inodes=free_inodes, block_bytes=block_bytes, speeds=self.speedometer.speeds)
        mover, received_bytes = "" if self.mover == self.site else self.mover, self.downloads.received_bytes
        inventory = replace(inventory, mover=mover, pauses=self._pauses, received_bytes=received_bytes)
        inventory = replace(inventory, store=self.store, stalled=self.stalled, jobs=self.jobs)
        inventory = replace(inventory, is_behind=not self.may_delete)
        if fast := [incoming for incoming in self.downloads.incoming_links.values() if incoming.is_fast]:
            tested = {each.neighbour: each.tested for each in fast if 0 < each.tested.number == each.pull.speed_test}
            inventory = replace(inventory, speed_tests=tested)
        return replace(inventory, failures=self._troubles.failures(now_s - self.settings.slot_s))

    def _measurements(self, now_s: float) -> dict[str, int]:
        readings = {name: incoming.take_measurement(now_s) for name, incoming in self.downloads.incoming_links.items()}
        return {name: rate_bps for name, rate_bps in readings.items() if rate_bps is not None}

    def _holding(self, dataset: str) -> Holding:
        stock = self.stocks.get(dataset)
        holding, footprint = stock.holding() if stock else Holding(()), self.space.footprints.get(dataset)
        return replace(holding, allocated=footprint.allocated) if footprint and holding.runs else holding

    def _tidy(self, orders: Orders) -> None:
        self._duties = {duty.dataset.id: duty.dataset for duty in orders.duties}
        self._removals = set(orders.removals) - self._promised.keys() if self._fresh else set()
        for dataset in self._removals - self.stocks.keys():  # the leader waits to hear that nothing is left of them
            self._note_change(dataset)
        for dataset, stock in list(self.stocks.items()):
            stock.checked_for = stock.checked_for.intersection(self._promised.get(dataset, ()))
            if self._is_unwanted(stock) and dataset not in self._landing:
                self._free(dataset)
        self.downloads.cancel_needless()
        for dataset, description in self._duties.items():
            if dataset not in self.stocks:
                self.stocks[dataset] = Stock(description)
            self._land_if_whole(dataset)

    def _is_unwanted(self, stock: Stock) -> bool:
        dataset, kept = stock.dataset.id, stock.stored and stock.stored.kept
        if stock.stored and not self.may_delete:
            return False
        return self._fresh and (dataset in self._removals if kept else dataset not in self._duties)

    def _order_jobs(self, now_s: float) -> None:
        self._ordered_s = self.leader_s(now_s)
        self.turns.reorder()

    def is_to_land(self, dataset: str) -> bool:
        """Whether a request names this site for the dataset, and this mover would land it."""
        return self.is_steward and dataset in self._promised

    def _due_s(self, dataset: str) -> float | None:
        """The earliest promise that waits for this dataset's local work, and can still be kept."""
        if dataset not in self._promised:
            return None
        kept = self.stocks[dataset].checked_for if dataset in self.stocks else frozenset()
        waiting_s = (at_s for request, at_s in self._booked.get(dataset, ()) if request not in kept)
        return min((at_s for at_s in waiting_s if at_s > self._ordered_s), default=math.inf)

    def _free(self, dataset: str) -> None:
        del self.stocks[dataset]
        self._note_change(dataset)
        self._out.append(Free(dataset))

    def _land_if_whole(self, dataset: str) -> None:
        if dataset not in self._promised or dataset in self._landing or dataset in self._land_again_s:
            return
        stock = self.stocks[dataset]
        if self.may_delete and stock.held == stock.dataset.whole and not self._promised[dataset] <= stock.checked_for:
            self._landing[dataset] = self._promised[dataset]
            self._out.append(Land(dataset))
