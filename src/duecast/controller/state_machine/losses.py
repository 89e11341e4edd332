"""Which failure took what from which destination: the one place where a loss is put down to a failure.

The rule: a failure is a destination's loss only if it took bookings or chunks that lie on that destination's own way
through the plan. So the plan must be looked at as it stood, before a repair replaces it, and the planner itself needs
to know nothing of causes. There are three occasions:

1. A site reports that chunks are gone. Whoever was to get those chunks from there has lost them.
2. Bookings no longer fit. If a failure has lowered their link, it took them. If the link is healthy, some repair has
   reached into its reserve. That takes slack and no booking, so it is nobody's loss.
3. Bookings are overdue, although the sender holds the chunks. A failure at either end or on the link took them, if one
   is known. Otherwise that is a delay, and no failure is looked for anywhere else.

Losses are saved in the request's record, so they outlast both the failure and the leader.
"""

from collections import defaultdict
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from functools import reduce
from operator import or_
from typing import TypeAlias

from msgspec import Struct
from msgspec.structs import replace

from duecast.controller.state_machine.capacity import Capacity
from duecast.controller.state_machine.records import Outbox, RequestRecord
from duecast.controller.state_machine.sites import Sites
from duecast.model.causes import (
    Cause,
    ControllersAway,
    DiskFull,
    Failure,
    LinkFailed,
    Loss,
    NotLanded,
    Overdue,
    Reliance,
    SiteDown,
)
from duecast.model.chunks import Chunks, Run, from_runs, runs, span
from duecast.planner.kernel import Ints
from duecast.planner.repair.replan import GRACE_ROUNDS, crossing, find_damaged, strained
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import LINK, ROUND, Promise

MAX_LOSSES = 4
"""The most losses that are kept for one destination."""
MAX_SWEEPS = 2
"""The most times that overdue bookings are looked for before one repair, if new rounds keep beginning meanwhile."""

Strained: TypeAlias = dict[str, dict[int, Reliance | None]]
"""For each damaged promise, the destinations whose plan needs a site that is down or the reserve, and where it does."""


class ReachRecord(Struct, frozen=True):
    """How far the last orders reached, from which a later leader knows what was never ordered."""

    issued_s: float
    reach_s: float


class _Taken:
    """The bookings of one promise on one link that one failure took, or that were delayed."""

    def __init__(self, round_: int) -> None:
        self.first_round = self.last_round = round_
        self.runs: list[Run] = []


class Losses:
    def __init__(
        self,
        planner: Planner,
        sites: Sites,
        capacity: Capacity,
        outbox: Outbox,
        requests: Mapping[str, RequestRecord],
    ) -> None:
        self._planner, self._backbone, self._sites, self._capacity = planner, planner.backbone, sites, capacity
        self._outbox, self._requests = outbox, requests
        self.inherited_reach: ReachRecord | None = None
        """The last leader's, until the first repair."""
        self._queue: dict[Promise, None] = {}
        """The promises that a failure may have hit, and that no repair may touch until they have been looked at."""
        self._hurt: set[str] = set()
        """The requests that have had a loss or a delay since the last repair began."""

    # What the state machine reports.

    def chunks_lost(self, records: Iterable[RequestRecord], site: int, chunks: Chunks, loss: Loss) -> None:
        """The site no longer holds these chunks of the dataset that these requests are for."""
        for record in records:
            promise = self._planner.promises[record.id]
            self._add(record, _Routes(self._planner, promise).reliant_on(site, chunks), loss)
            held = reduce(or_, self._planner.holdings[record.dataset.id].values(), 0)
            if chunks & ~held & ~self._sites[site].loose.get(record.dataset.id, 0):
                record.lost_last_copy = loss.failure
                self._outbox.save("request", record.id, record)

    def plan_discarded(self, record: RequestRecord, sites: Iterable[int], failure: Failure) -> None:
        """The saved plan of these destinations makes no sense with this leader's cluster file."""
        self._add(record, sites, Loss(failure, self._planner.now_s))

    def links_failed(self, links: Iterable[int]) -> None:
        """These links may have lost capacity. A repair may be under way, so `step` must come before its next step."""
        if failed := set(links):
            self._queue |= dict.fromkeys(crossing(self._planner, failed))

    def step(self) -> bool:
        """Looks at one promise that `links_failed` has queued. Returns False if there was none."""
        if not self._queue:
            return False
        promise, _ = self._queue.popitem()
        if promise.id in self._planner.promises:
            self._blame_strain(promise)
            self._explain_delays(promise)
        return True

    # Around a repair.

    def before_repair(self) -> Generator[None, None, set[str]]:
        """Records all losses and delays so far, and returns the damaged requests. Yields after each promise."""
        planner, damaged = self._planner, find_damaged(self._planner)
        for promise in self._active(damaged):
            self._blame_strain(promise)
            self._explain_delays(promise)
            yield
        for _ in range(MAX_SWEEPS):
            overdue_round = planner.now_round - GRACE_ROUNDS
            behind = [each for each in planner.promises.values() if each.plan.first_round < overdue_round]
            for promise in self._active(behind):
                self._blame_overdue(promise, overdue_round)
                yield
            if overdue_round == planner.now_round - GRACE_ROUNDS:
                break
        self._capacity.accept_cluster_file()
        self.inherited_reach = None
        hurt, self._hurt = self._hurt, set()
        return hurt | {promise.id for promise in damaged}

    def after_repair(self) -> Generator[None, None, Strained]:
        """Finds who is still in danger, and whose slack the repair has taken. Yields after each promise."""
        found: Strained = {}
        for promise in self._active(find_damaged(self._planner)):
            sites = found.setdefault(promise.id, {})
            rows = self._strained(promise).tolist()
            for loss, reliance, reliant in self._trace(promise, rows, self._took_capacity):
                for site in reliant:
                    sites[site] = sites.get(site) or (None if loss and isinstance(loss.failure, SiteDown) else reliance)
            yield
        return found

    def orders_reach(self, reach_round: int) -> None:
        """Orders have been issued for all bookings before that round."""
        reach_s = reach_round * self._planner.settings.round_s
        self._outbox.save("reach", "orders", ReachRecord(self._planner.now_s, reach_s))

    def orders_withheld(self, promise: Promise) -> None:
        """Its leader failed before it was sure that the orders were out, and they could not be repeated until now."""
        away = self._away(self._requests[promise.id].submitted_s)
        self._blame(promise, promise.plan.until(self._planner.now_round + 1), lambda link, round_: away)
        self._hurt.discard(promise.id)

    def at_deadline(self, promise: Promise, sites: Iterable[int], now_s: float) -> None:
        """These destinations have not landed, and their time is almost up. Whatever is still booked is overdue."""
        record, holdings = self._requests[promise.id], self._planner.holdings[promise.dataset.id]
        self._blame_overdue(promise, promise.end_round)
        for site in sites:
            if holdings.get(site) == promise.dataset.whole and site in promise.plan.served:
                since_s = max(record.submitted_s, now_s - self._planner.settings.slot_s)
                if loss := self._sites.failure(site, since_s):
                    self._add(record, [site], loss)
                else:
                    self._delay(record, [site], NotLanded(self._backbone.names[site]))
        self._hurt.discard(promise.id)

    # Finding the failure.

    def _blame_strain(self, promise: Promise) -> None:
        self._blame(promise, self._strained(promise), self._took_capacity)

    def _took_capacity(self, link: int, round_: int) -> Loss | None:
        return self.outage(link, round_) or self._capacity.lowered_in_file(link)

    def outage(self, link: int, round_: int) -> Loss | None:
        """The failure that keeps the link below its planned rate in that round: of either end, or of its own."""
        tail, head = self._backbone.tails[link], self._backbone.heads[link]
        return self._sites.outage(tail) or self._sites.outage(head) or self._capacity.failure(link, round_)

    def _held_up(self, link: int, round_: int) -> Loss | None:
        """The failure that kept booked chunks from crossing the link in that round."""
        start_s, reach = round_ * self._planner.settings.round_s, self.inherited_reach
        if reach and reach.reach_s <= start_s < self._sites.began_s:
            return self._away(reach.issued_s)
        sender = self._sites.failure(self._backbone.tails[link], start_s)
        return (
            self._took_capacity(link, round_)
            or self._sites.failure(self._backbone.heads[link], start_s)
            or (None if sender and isinstance(sender.failure, DiskFull) else sender)  # a full disk can be read
        )

    def _away(self, since_s: float) -> Loss:
        return Loss(ControllersAway(self._sites.began_s), since_s)

    def _blame_overdue(self, promise: Promise, end_round: int) -> None:
        """Chunks that the sender lacks were held up earlier on their way, and that is where the cause lies."""
        backbone, holdings = self._backbone, self._planner.holdings[promise.dataset.id]
        stuck = [
            [link, round_, *run]
            for link, round_, first, end in promise.plan.until(end_round).tolist()
            if (chunks := span(first, end) & ~holdings.get(backbone.heads[link], 0))
            for run in runs(chunks & holdings.get(backbone.tails[link], 0))
        ]
        if stuck:
            record, found = self._requests[promise.id], list(self._trace(promise, stuck, self._held_up))
            for loss, reliance, sites in found:
                if loss is None:
                    self._delay(record, sites, Overdue(reliance, self._planner.now_s))
            for loss, reliance, sites in found:
                if loss:
                    self._add(record, sites, replace(loss, relied_on=reliance))

    def _explain_delays(self, promise: Promise) -> None:
        """It takes up to a silence to notice a failure, so one that is noticed just after a delay there explains it."""
        record, settings = self._requests[promise.id], self._planner.settings
        for name, standing in list(record.standings.items()):
            delay = standing.cause.delay
            if isinstance(delay, Overdue) and (link := self._backbone.link.get(delay.relied_on.link)) is not None:
                loss = self._held_up(link, settings.round_at(delay.relied_on.start_s))
                declared = loss and isinstance(loss.failure, LinkFailed) and not loss.failure.measured
                if loss and not declared and loss.since_s <= delay.at_s + settings.silence_s:
                    self._set(record, name, _with_loss(standing.cause, replace(loss, relied_on=delay.relied_on)))

    # Finding the destinations.

    def _blame(self, promise: Promise, bookings: Ints, culprit: Callable[[int, int], Loss | None]) -> None:
        taken = [row for row in bookings.tolist() if culprit(row[LINK], row[ROUND])]
        for loss, reliance, sites in self._trace(promise, taken, culprit):
            if loss:
                self._add(self._requests[promise.id], sites, replace(loss, relied_on=reliance))

    def _trace(
        self, promise: Promise, rows: list[list[int]], culprit: Callable[[int, int], Loss | None]
    ) -> Iterator[tuple[Loss | None, Reliance, set[int]]]:
        """Groups bookings by link and culprit, each group with the destinations that need it."""
        if not rows:
            return
        groups: dict[tuple[int, Loss | None], _Taken] = {}
        for link, round_, first, end in rows:
            taken = groups.setdefault((link, culprit(link, round_)), _Taken(round_))
            taken.last_round = round_
            taken.runs.append((first, end))
        routes, round_s = _Routes(self._planner, promise), self._planner.settings.round_s
        for (link, loss), taken in groups.items():
            reliance = Reliance(
                self._backbone.ends[link], taken.first_round * round_s, (taken.last_round + 1) * round_s
            )
            yield loss, reliance, routes.reliant_on(self._backbone.heads[link], from_runs(taken.runs))

    def _strained(self, promise: Promise) -> Ints:
        return promise.plan.bookings[strained(self._planner, promise)]

    def _active(self, promises: Iterable[Promise]) -> Iterator[Promise]:
        return (promise for promise in promises if promise.id in self._planner.promises)

    # Recording.

    def _add(self, record: RequestRecord, sites: Iterable[int], loss: Loss) -> None:
        for name, cause in self._open_causes(record, sites):
            self._set(record, name, _with_loss(cause, loss))

    def _delay(self, record: RequestRecord, sites: Iterable[int], delay: Overdue | NotLanded) -> None:
        for name, cause in self._open_causes(record, sites):
            self._set(record, name, replace(cause, delay=delay))

    def _open_causes(self, record: RequestRecord, sites: Iterable[int]) -> Iterator[tuple[str, Cause]]:
        """What strikes a destination once it is known to miss is not what made it late."""
        for name in (self._backbone.names[site] for site in sorted(sites)):
            standing = record.standing(name)
            if standing.state != "will_miss":
                self._hurt.add(record.id)
                yield name, standing.cause

    def _set(self, record: RequestRecord, name: str, cause: Cause) -> None:
        standing = record.standing(name)
        if cause != standing.cause:
            record.standings[name] = replace(standing, cause=cause)
            self._outbox.save("request", record.id, record)


def _with_loss(cause: Cause, loss: Loss) -> Cause:
    """A later report of the same failure, or of a new rate of the same link, replaces the earlier one."""
    earlier = [each for each in cause.losses if _identity(each.failure) != _identity(loss.failure)]
    if cause.losses and replace(cause.losses[0], relied_on=None) == replace(loss, relied_on=None):
        return replace(cause, delay=None)  # the usual case while a failure lasts, which then costs no write
    return replace(cause, losses=(loss, *earlier)[:MAX_LOSSES], delay=None)


def _identity(failure: Failure) -> object:
    return failure.link if isinstance(failure, LinkFailed) else failure


class _Routes:
    """The ways that a plan's chunks still have to go. Each has its own tree, so this follows chunks, not links."""

    def __init__(self, planner: Planner, promise: Promise) -> None:
        self._heads, self._holdings = planner.backbone.heads, planner.holdings[promise.dataset.id]
        self._served = promise.plan.served & promise.destinations
        self._onward: defaultdict[int, list[tuple[int, Chunks]]] = defaultdict(list)
        for link, chunks in promise.plan.routes.items():
            self._onward[planner.backbone.tails[link]].append((self._heads[link], chunks))

    def reliant_on(self, site: int, chunks: Chunks) -> set[int]:
        """The destinations that go without, if the site does not get these chunks."""
        lacking: dict[int, Chunks] = {}
        pending = [(site, chunks)]
        while pending:
            site, chunks = pending.pop()
            if chunks := chunks & ~self._holdings.get(site, 0) & ~lacking.get(site, 0):
                lacking[site] = lacking.get(site, 0) | chunks
                pending += [(head, chunks & routed) for head, routed in self._onward[site]]
        return lacking.keys() & self._served
