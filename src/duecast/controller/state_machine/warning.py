"""What users are told about each destination of a promise: one state machine, and the timers that drive it.

A miss must never be silent, and an alarm that is mostly false is no alarm. So there are two levels of warning.
`at_risk` says that the promise can still be kept, but only if nothing else goes wrong or something comes back.
`will_miss` says that no plan keeps it, and is withdrawn if one is found after all. Three things move a destination:

**A review** follows every repair, and looks at the destination's plan. It is whole, or it leans on the reserve or on a
site that is down, or there is none. In the last round before the promise nothing is withdrawn, since the deadline check
would only raise it again.

**The grace period.** A site or a link that has just fallen silent is often back in a moment. The planner cannot count
on that, and gives the destination up. For users it is only `at_risk` until the silence is two slots old, or until one
slot before even a copy at full speed would be too late. That end is fixed once and saved, so that no further failure
and no new leader can put it off. There is no grace after a declared loss, or when chunks are lost everywhere.

**The deadline check** comes half a round before the promise, and so after the last booking has ended. Whatever has not
landed by then will miss, whatever the plan says. This is why no miss is silent, even if its failure is never noticed.
While the ledger is slow, the check comes early for sites that lack chunks. A new leader knows nothing of a site that
has yet to report, where the copy has most likely landed, so it defers that site's check for as long as a warning would
still be in time. If the check was due before it led, the mover and the waiting client have made it already, and it
waits until the site reports or is down. Meanwhile the request is shown to nobody, which makes a waiting client raise
the miss as if there were no leader.

A warning carries the destination's cause. Its losses and its delay are history, which `losses.py` records. Its blockers
are the present: what keeps it from landing at all, however long it is given. `will_miss` is repeated when a new blocker
appears, since that is what an operator must mend, and when a miss that had no known failure turns out to have one.

All of this state is in the request's record. The timers follow from the records, one at a time, through `note`.
"""

import heapq
import math
from collections.abc import Iterator, Mapping
from enum import Enum, auto
from functools import cached_property, reduce
from operator import or_

import numpy as np
from msgspec.structs import replace

from duecast.controller.state_machine.losses import Losses, Strained
from duecast.controller.state_machine.order_book import OrderBook
from duecast.controller.state_machine.records import Outbox, RequestRecord, Standing
from duecast.controller.state_machine.sites import Sites
from duecast.controller.state_machine.views import estimate_s, in_words
from duecast.model.api import DestinationState
from duecast.model.causes import (
    Cause,
    ChunksLost,
    DiskFull,
    Failure,
    LinkFailed,
    Loss,
    MoverRestarted,
    Reliance,
    RemovedFromClusterFile,
    SiteDown,
    SourceChanged,
    describe,
    describe_blockers,
)
from duecast.model.chunks import Chunks
from duecast.model.events import Kind
from duecast.model.units import format_duration
from duecast.planner.graph.steiner import FAR, hops_from
from duecast.planner.kernel import Bools, Floats, Ints
from duecast.planner.repair.replan import is_hopeless
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Promise

GRACE_SLOTS = 2
"""A silence that lasts longer is taken to stay. So this is also the most notice that a true warning can lose."""
NOTICE_SLOTS = 1
"""The grace period ends this long before even a copy at full speed would be too late."""
MAX_EARLY = 0.8
"""How early a deadline check may come, as a share of its lead. The last booking's chunks are reported by then."""
MAX_DEFERRED = 0.5
"""How long a deadline check may wait for a site, as a share of its lead."""
MAX_BLOCKERS = 16


class Input(Enum):
    PLANNED = auto()
    """It has a plan within what may be booked."""
    STRAINED = auto()
    """It has a plan, which needs the reserve or a site on the way that is down."""
    SUSPENDED = auto()
    """It is down but still has a plan, or it has no plan and is in its grace period."""
    LAST_ROUND = auto()
    """It has a plan, and less than a round is left."""
    NO_PLAN = auto()
    DEADLINE_CHECK = auto()
    LANDED = auto()
    LANDED_LATE = auto()
    CANCELLED = auto()


_ENDINGS: dict[Input, tuple[DestinationState, Kind | None]] = {
    Input.LANDED: ("complete", "complete"),
    Input.LANDED_LATE: ("complete_late", "complete_late"),
    Input.CANCELLED: ("cancelled", None),
}

TRANSITIONS: dict[DestinationState, dict[Input, tuple[DestinationState, Kind | None]]] = {
    "on_track": {
        Input.PLANNED: ("on_track", None),
        Input.STRAINED: ("at_risk", None),
        Input.SUSPENDED: ("at_risk", None),
        Input.LAST_ROUND: ("on_track", None),
        Input.NO_PLAN: ("will_miss", "will_miss"),
        Input.DEADLINE_CHECK: ("will_miss", "will_miss"),
        **_ENDINGS,
    },
    "at_risk": {
        Input.PLANNED: ("on_track", None),
        Input.STRAINED: ("at_risk", None),
        Input.SUSPENDED: ("at_risk", None),
        Input.LAST_ROUND: ("at_risk", None),
        Input.NO_PLAN: ("will_miss", "will_miss"),
        Input.DEADLINE_CHECK: ("will_miss", "will_miss"),
        **_ENDINGS,
    },
    "will_miss": {
        Input.PLANNED: ("on_track", "on_track"),
        Input.STRAINED: ("at_risk", "on_track"),
        Input.SUSPENDED: ("will_miss", None),
        Input.LAST_ROUND: ("will_miss", None),
        Input.NO_PLAN: ("will_miss", None),
        Input.DEADLINE_CHECK: ("will_miss", None),
        **_ENDINGS,
    },
    "complete": {},
    "complete_late": {},
    "cancelled": {},
}
"""For each state and input, the next state and the event about the destination.

A failure puts many destinations at risk at once, so two events are about the whole request instead: `at_risk` when its
first destination is, and `repaired` when it was damaged or at risk and all of them are on track.
"""


class Warnings:
    def __init__(
        self,
        planner: Planner,
        sites: Sites,
        orders: OrderBook,
        outbox: Outbox,
        losses: Losses,
        requests: Mapping[str, RequestRecord],
    ) -> None:
        self._planner, self._sites, self._orders, self._outbox = planner, sites, orders, outbox
        self._losses, self._requests = losses, requests
        self._names, self._lead_s = planner.backbone.names, planner.settings.deadline_check_s
        self.troubled: dict[str, RequestRecord] = {}
        """The active requests with a destination that is at risk or will miss."""
        self.deferred: dict[str, float] = {}
        """The requests whose deadline check is due and not yet made at every site, and when it fell due."""
        self._checks, self._grace_ends = _Timers(), _Timers()

    def note(self, record: RequestRecord) -> None:
        """Call it for every record that is new or has changed. Calling it twice does no harm."""
        active = record.state == "active"
        if record.alert:
            self.troubled[record.id] = record
        else:
            self.troubled.pop(record.id, None)
        in_grace = (each.grace_until_s for each in record.standings.values() if each.state == "at_risk")
        self._grace_ends.set(record.id, min(filter(None, in_grace), default=None) if active else None)
        unwarned = active and any(record.standing(name).state != "will_miss" for name in record.waiting)
        self._checks.set(record.id, record.due_s - self._lead_s if unwarned else None)

    @property
    def next_timer_s(self) -> float:
        return min(self._checks.next_s, self._grace_ends.next_s)

    # The inputs.

    def review(self, damaged: set[str], strained: Strained, now_s: float) -> None:
        """Tells what a repair has lost and won back. `damaged` has the requests that it set out to mend."""
        planner, blockers = self._planner, _Blockers(self._planner, self._sites, self._losses)
        # A destination that is down is at risk even while its bookings lie too far ahead to be damaged.
        stranded = (id_ for id_, each in planner.promises.items() if not each.destinations.isdisjoint(planner.down))
        for id_ in sorted({*damaged, *strained, *(stranded if planner.down else ()), *self.troubled}):
            if promise := planner.promises.get(id_):
                record = self._requests[id_]
                alert, before, strains = record.alert, dict(record.standings), strained.get(id_, {})
                for site in sorted(promise.destinations):
                    input_ = self._assess(record, promise, site, site in strains, now_s)
                    self._step(record, site, input_, now_s, blockers, strains.get(site))
                self._tell_request(record, before, now_s, was_damaged=id_ in damaged and not alert)
                if record.standings != before:
                    self._save(record)

    def tick(self, now_s: float, delay_s: float) -> None:
        """Ends grace periods and makes deadline checks. Users will hear of it up to `delay_s` later."""
        blockers = _Blockers(self._planner, self._sites, self._losses)
        for id_, _ in self._grace_ends.take(now_s):
            record, promise = self._requests[id_], self._planner.promises[id_]
            for site in sorted(promise.destinations):
                name = self._names[site]
                if (standing := record.standings.get(name)) and (standing.grace_until_s or math.inf) <= now_s:
                    if site in promise.plan.served:  # mended a moment ago, and the review is yet to come
                        record.standings[name] = replace(standing, grace_until_s=None)
                    else:
                        self._step(record, site, Input.NO_PLAN, now_s, blockers)
            self._save(record)
        for promise, due in list(self._due_checks(now_s, delay_s)):
            record = self._requests[promise.id]
            if sites := [site for site in sorted(due) if record.standing(self._names[site]).state != "will_miss"]:
                self._losses.at_deadline(promise, sites, now_s)
                for site in sites:
                    self._step(record, site, Input.DEADLINE_CHECK, now_s, blockers)
                self._save(record)

    def landed(self, record: RequestRecord, name: str, at_s: float, now_s: float) -> None:
        """Makes the destination complete. A late one keeps its cause. The caller saves the record."""
        late_s, cause = at_s - record.due_s, replace(record.standing(name).cause, blockers=(), in_reserve=None)
        state, kind = TRANSITIONS[record.standing(name).state][Input.LANDED_LATE if late_s > 0 else Input.LANDED]
        record.completed_s[name] = at_s
        record.standings.pop(name, None)
        assert kind
        if late_s > 0:
            record.standings[name] = Standing(state, cause)
            detail = f"verified, {format_duration(late_s)} late"
        else:
            detail = f"verified, with {format_duration(-late_s)} to spare"
        self._outbox.tell(now_s, kind, detail, request=record.id, site=name, cause=cause if late_s > 0 else None)

    def destination_removed(self, record: RequestRecord, name: str, now_s: float) -> None:
        """The cluster file no longer has this site, so nothing will ever land there."""
        failure = RemovedFromClusterFile(site=name)
        cause = Cause((Loss(failure, now_s),), blockers=(failure,))
        state, _ = TRANSITIONS[record.standing(name).state][Input.NO_PLAN]
        record.standings[name] = Standing(state, cause, excused=True)
        record.dropped.append(name)
        self._outbox.tell(now_s, "will_miss", describe_blockers(cause), request=record.id, site=name, cause=cause)
        self._save(record)

    def cancel(self, record: RequestRecord) -> None:
        """The request is ending, and its destinations that have not landed never will. The caller saves the record."""
        for name in record.standings.keys() - record.completed_s.keys():
            standing = record.standing(name)
            record.standings[name] = Standing(TRANSITIONS[standing.state][Input.CANCELLED][0], standing.cause)

    # The transitions.

    def _assess(self, record: RequestRecord, promise: Promise, site: int, strained: bool, now_s: float) -> Input:
        name, planner = self._names[site], self._planner
        standing = record.standing(name)
        if site not in promise.plan.served:
            if standing.state != "will_miss" and standing.grace_until_s is None:
                until_s = self._grace_until_s(record, site, standing.cause)
                standing = record.standings[name] = replace(standing, grace_until_s=until_s)
            in_grace = now_s < (standing.grace_until_s or -math.inf) and not is_hopeless(planner, promise)
            return Input.SUSPENDED if in_grace else Input.NO_PLAN
        if standing.grace_until_s is not None:
            record.standings[name] = replace(standing, grace_until_s=None)
        last_round = now_s >= record.due_s - planner.settings.round_s
        if site in planner.down or (strained and last_round):
            return Input.SUSPENDED
        return Input.LAST_ROUND if last_round else Input.STRAINED if strained else Input.PLANNED

    def _step(
        self,
        record: RequestRecord,
        site: int,
        input_: Input,
        now_s: float,
        blockers: "_Blockers",
        in_reserve: Reliance | None = None,
    ) -> None:
        name, promise = self._names[site], self._planner.promises[record.id]
        before = record.standing(name)
        state, kind = TRANSITIONS[before.state][input_]
        may_be_blocked = state == "will_miss" or input_ is Input.SUSPENDED
        cause = replace(before.cause, blockers=blockers.of(record, site) if may_be_blocked else ())
        cause = replace(cause, in_reserve=in_reserve if state == "at_risk" else None)
        excused = state == "will_miss" and bool(cause.losses)
        newly_blocked = bool(cause.blockers) and cause.blockers != before.cause.blockers
        if kind == "will_miss" or (state == "will_miss" and (newly_blocked or excused > before.excused)):
            detail = self._announcement(cause, history_is_told=before.excused)
            expected_s = None if cause.blockers else estimate_s(self._planner, self._orders.fill, promise, site, now_s)
            about = {"request": record.id, "site": name, "estimate_s": expected_s}
            self._outbox.tell(now_s, "will_miss", detail, cause=cause, **about)
        elif kind:
            self._outbox.tell(now_s, kind, "it fits again", request=record.id, site=name)
        if (after := Standing(state, cause, before.grace_until_s, excused)) == Standing():
            record.standings.pop(name, None)
        else:
            record.standings[name] = after

    def _announcement(self, cause: Cause, *, history_is_told: bool) -> str:
        """A blocker that came later must not pass for what made the copy late."""
        earlier = replace(cause, losses=tuple(each for each in cause.losses if each.failure not in cause.blockers))
        if cause.blockers and not history_is_told and (earlier.losses or (cause.delay and not cause.losses)):
            down = {self._names[site] for site in self._planner.down}
            return f"{describe_blockers(cause)}; before that, {describe(earlier, down)}"
        return in_words(self._planner, cause)

    def _tell_request(
        self, record: RequestRecord, before: Mapping[str, Standing], now_s: float, *, was_damaged: bool
    ) -> None:
        was_at_risk = [each.cause for each in before.values() if each.state == "at_risk"]
        at_risk = [each.cause for each in record.standings.values() if each.state == "at_risk"]
        if at_risk and not was_at_risk:
            cause = max(at_risk, key=_recency)
            self._outbox.tell(now_s, "at_risk", in_words(self._planner, cause), request=record.id, cause=cause)
        elif not record.alert and (was_at_risk or was_damaged):
            cause = max(was_at_risk or [each.cause for each in before.values()], key=_recency, default=Cause())
            cause = Cause(cause.losses, cause.delay)
            detail = "has a whole plan again" + f", after: {in_words(self._planner, cause)}" * (cause != Cause())
            self._outbox.tell(now_s, "repaired", detail, request=record.id, cause=cause)

    def _save(self, record: RequestRecord) -> None:
        self._outbox.save("request", record.id, record)
        self.note(record)

    # The grace period.

    def _grace_until_s(self, record: RequestRecord, site: int, cause: Cause) -> float | None:
        """None if no silence took its plan."""
        silences = [loss.since_s for loss in cause.losses if _is_silence(loss.failure)]
        latest = cause.losses[0].failure if cause.losses else None
        if not silences or (isinstance(latest, LinkFailed) and not latest.measured):
            return None
        backbone, settings, dataset = self._planner.backbone, self._planner.settings, record.dataset
        lacking_bytes = dataset.bytes_in(dataset.whole & ~self._planner.holdings[dataset.id].get(site, 0))
        rate_bps = sum(backbone.nominal_bps[link] for link in backbone.links_into[site]) * settings.payload_share
        needed_s = 8 * lacking_bytes / max(1, rate_bps) + NOTICE_SLOTS * settings.slot_s
        return min(max(silences) + GRACE_SLOTS * settings.slot_s, record.due_s - needed_s)

    # The deadline check.

    def _due_checks(self, now_s: float, delay_s: float) -> Iterator[tuple[Promise, frozenset[int]]]:
        promises, holdings = self._planner.promises, self._planner.holdings
        self.deferred |= self._checks.take(now_s)
        for id_, at_s in list(self.deferred.items()):
            promise, unheard = promises.get(id_), frozenset[int]()
            if promise:
                unheard = self._worth_waiting_for(promise, at_s, now_s, delay_s)
                yield promise, promise.destinations - unheard
            if not unheard:
                del self.deferred[id_]
        for id_ in () if self._sites.awaited else self._checks.due_by(now_s + min(delay_s, MAX_EARLY * self._lead_s)):
            promise, whole = promises[id_], promises[id_].dataset.whole
            held = holdings[promise.dataset.id]
            yield promise, frozenset(site for site in promise.destinations if held.get(site) != whole)

    def _worth_waiting_for(self, promise: Promise, at_s: float, now_s: float, delay_s: float) -> frozenset[int]:
        if self._sites.awaited and at_s + self._lead_s < now_s:
            return promise.destinations  # too late for a warning, so its cause may as well be a sound one
        may_wait = at_s < self._sites.began_s or now_s + delay_s < at_s + MAX_DEFERRED * self._lead_s
        return promise.destinations & self._sites.awaited if may_wait else frozenset()


def _is_silence(failure: Failure) -> bool:
    dead_link = isinstance(failure, LinkFailed) and failure.measured and not failure.rate_bps
    return dead_link or isinstance(failure, SiteDown | MoverRestarted)


def _recency(cause: Cause) -> tuple[bool, float]:
    """Of several destinations' causes, the greatest speaks for the request."""
    times_s = [loss.since_s for loss in cause.losses] + [getattr(cause.delay, "at_s", -math.inf)]
    return bool(cause.blockers), max(times_s)


class _Timers:
    """At most one timer for each request."""

    def __init__(self) -> None:
        self._at_s: dict[str, float] = {}
        self._heap: list[tuple[float, str]] = []
        """May also hold timers that have since been changed, until they come up or outnumber the rest."""

    def set(self, id_: str, at_s: float | None) -> None:
        if at_s is None:
            self._at_s.pop(id_, None)
        elif self._at_s.get(id_) != at_s:
            self._at_s[id_] = at_s
            heapq.heappush(self._heap, (at_s, id_))
        if len(self._heap) > 2 * len(self._at_s) + 64:
            self._heap = sorted((at_s, id_) for id_, at_s in self._at_s.items())

    @property
    def next_s(self) -> float:
        while self._heap and self._at_s.get(self._heap[0][1]) != self._heap[0][0]:
            heapq.heappop(self._heap)
        return self._heap[0][0] if self._heap else math.inf

    def take(self, now_s: float) -> list[tuple[str, float]]:
        """Removes and returns the timers that have run out, the earliest first."""
        taken = []
        while self.next_s <= now_s:
            _, id_ = heapq.heappop(self._heap)
            taken.append((id_, self._at_s.pop(id_)))
        return taken

    def due_by(self, time_s: float) -> list[str]:
        return sorted(id_ for id_, at_s in self._at_s.items() if at_s <= time_s) if self.next_s <= time_s else []


class _Blockers:
    """Finds what keeps destinations from landing at all. It caches what it learns, so it is good for one moment."""

    def __init__(self, planner: Planner, sites: Sites, losses: Losses) -> None:
        self._planner, self._backbone, self._sites, self._losses = planner, planner.backbone, sites, losses
        self._upstream: dict[int, Bools] = {}
        self._loose: dict[str, Chunks] = {}

    def of(self, record: RequestRecord, site: int) -> tuple[Failure, ...]:
        name, dataset, free_bytes = self._backbone.names[site], record.dataset, self._sites[site].free_bytes
        if site in self._planner.down:
            return (SiteDown(name),)
        holdings, upstream = self._planner.holdings[dataset.id], self._can_reach(site)
        beyond_reach = nowhere = lacking = dataset.whole & ~holdings.get(site, 0)
        for holder, chunks in holdings.items():
            nowhere &= ~chunks
            beyond_reach &= ~chunks if upstream[holder] else -1
        if nowhere:
            return self._last_copy(record, name, nowhere)
        if beyond_reach:
            return self._cut(record, site, beyond_reach)
        if lacking and free_bytes is not None and free_bytes < min(dataset.chunk_bytes, dataset.bytes_in(lacking)):
            return (DiskFull(name),)
        return ()

    def _last_copy(self, record: RequestRecord, name: str, chunks: Chunks) -> tuple[Failure, ...]:
        """A new leader knows what a site holds only once it has reported, and a restarted one may have them."""
        known, dataset = record.standing(name).cause.blockers, record.dataset.id
        if dataset not in self._loose:
            states = (self._sites[site] for site in range(len(self._backbone.names)))
            self._loose[dataset] = reduce(or_, (state.loose.get(dataset, 0) for state in states))
        chunks &= ~self._loose[dataset]
        source = self._backbone.site.get(record.source)
        if self._sites.awaited or not chunks:
            return known
        if record.lost_last_copy:
            return (record.lost_last_copy,)
        if source is None:
            return (RemovedFromClusterFile(site=record.source),)
        if any(isinstance(each, ChunksLost | SourceChanged) for each in known):
            return known
        # No leader saw them go, but the source had them all.
        reported = self._sites[source].has_reported
        return (self._sites.why_lost(source, dataset, chunks) if reported else SiteDown(record.source),)

    def _cut(self, record: RequestRecord, site: int, chunks: Chunks) -> tuple[Failure, ...]:
        """The failures around the destination or those around the holders, whichever are fewer."""
        backbone = self._backbone
        holders = [holder for holder, held in self._planner.holdings[record.dataset.id].items() if held & chunks]
        downstream = hops_from(backbone.graph, self._weights, backbone.mask(holders)) != FAR
        around = backbone.links_entering(~downstream), backbone.links_entering(self._can_reach(site))
        own = {loss.failure for loss in record.standing(backbone.names[site]).cause.losses}
        fewest = min(map(self._failures_on, around), key=len)
        return tuple(sorted(fewest, key=lambda failure: (failure not in own, str(failure)))[:MAX_BLOCKERS])

    def _failures_on(self, links: Ints) -> set[Failure]:
        now_round = self._planner.now_round
        return {loss.failure for link in links.tolist() if (loss := self._losses.outage(link, now_round))}

    def _can_reach(self, site: int) -> Bools:
        if site not in self._upstream:
            backwards = self._weights[np.arange(len(self._weights)) ^ 1]
            self._upstream[site] = hops_from(self._backbone.graph, backwards, self._backbone.mask([site])) != FAR
        return self._upstream[site]

    @cached_property
    def _weights(self) -> Floats:
        """Infinite for a link that carries nothing."""
        planner, timetable, graph = self._planner, self._planner.timetable, self._backbone.graph
        down = self._backbone.mask(planner.down)
        dead = timetable.capacity[: timetable.links, planner.now_round - timetable.origin] == 0
        return np.where(dead | down[graph.tail] | down[graph.head], np.inf, 1.0)
