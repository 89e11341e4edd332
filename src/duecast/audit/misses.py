"""Holds each late destination to promise 3: it was announced in time, a failure excuses it, and its cause is true.

A fault excuses a miss only if it took capacity or data that this destination's plan relied on. That is established
from the faults that were injected and from the recorded bookings and transfers. What the warning says plays no part in
it. The warning is then checked against the same evidence.
"""

import re
from collections.abc import Iterator, Sequence
from functools import cache, partial

from msgspec import Struct
from msgspec.structs import replace

from duecast.audit.backbone import until_s
from duecast.audit.history import Booking, Event, Settings, WillMiss
from duecast.audit.holdings import Copy
from duecast.audit.reliance import Plans
from duecast.audit.replay import Replay
from duecast.audit.report import Check, Findings
from duecast.audit.run import Injection
from duecast.model import causes

EVIDENT = ("link_capacity", "site_down")
"""The faults that a controller must know of within a slot, and must be able to name."""
UNEXPLAINED = "no fault explains it"

_SILENCING = ("site_down", "site_freeze", "site_cut_off")
_SPOILING = ("bit_flip", "source_changed")
_ON_CONTROL = ("controller", "ledger")
_RECOVERY_SLOTS = 1
"""After a fault has ended, connections must be made again, and a link that was measured lower must be probed."""
_DOUBT_SLOTS = 2
"""A controller waits this long after a silence before it announces what it gave up."""


class Miss(Struct, frozen=True):
    request: str
    site: str
    cause: str
    notice_s: float


def check_misses(replay: Replay, events: Sequence[Event], findings: Findings) -> list[Miss]:
    promised = sum(len(copy.request.destinations) for copy in replay.copies.values())
    for check in Check.MISS_ANNOUNCED, Check.MISS_EXPLAINED, Check.CAUSE_IS_TRUE:
        findings.examined(check, promised)
    late = {name: list[Event]() for name, copy in replay.copies.items() if copy.late()}
    for event in events if late else ():
        if (own := late.get(getattr(event, "request", ""))) is not None:
            own.append(event)
    misses = []
    for name, own in late.items():
        copy = replay.copies[name]
        plans = Plans(copy, sorted(own, key=lambda event: event.t), replay.backbone.grace_s)
        misses += [_LateDestination(replay, copy, plans, site).judge(findings) for site in copy.late()]
    return misses


class _LateDestination:
    def __init__(self, replay: Replay, copy: Copy, plans: Plans, site: str) -> None:
        self._backbone, self._copy, self._plans, self._site = replay.backbone, copy, plans, site
        self._slot_s, self._grace_s = replay.scenario.slot_s, replay.backbone.grace_s
        self._settings = replay.settings or Settings(0.0, self._slot_s, 1, 1.0, 0.0)
        self._warnings = copy.warnings.get(site) or []
        self._given_s = copy.answer.t
        self._given_up_s = self._warnings[0].t if self._warnings else copy.answer.promised_s
        self._relied_on = cache(partial(plans.relied_on, site))

    def judge(self, findings: Findings) -> Miss:
        due_s, who = self._copy.answer.promised_s, f"{self._copy.request.id} at {self._site}"
        notice_s = due_s - self._given_up_s
        if not self._warnings:
            findings.violated(Check.MISS_ANNOUNCED, f"{who} was late, and no warning stood at {due_s:.0f}")
        excuses = [fault for fault in self._backbone.faults if self._excuses(fault)]
        if not excuses:
            findings.violated(Check.MISS_EXPLAINED, f"{who} was late, and no fault took anything that it relied on")
            return Miss(self._copy.request.id, self._site, UNEXPLAINED, notice_s)
        named = [fault for fault in excuses if any(self._names(warning, fault) for warning in self._warnings)]
        # A hidden fault cannot be named, and a deadline check with no typed cause says only that time is up.
        must_name = notice_s > self._slot_s / 2 or any(warning.why for warning in self._warnings)
        if false := next(self._false_claims(), None):
            findings.violated(Check.CAUSE_IS_TRUE, f"{who} was blamed on {false}")
        elif must_name and not named and all(fault.kind in EVIDENT for fault in excuses):
            findings.violated(Check.CAUSE_IS_TRUE, f"{who} was blamed on {self._warnings[0].cause!r}")
        fault = max(named or excuses, key=lambda fault: fault.start_s)
        return Miss(self._copy.request.id, self._site, _describe(fault), notice_s)

    # What a fault took.

    def _excuses(self, fault: Injection) -> bool:
        """A fault that came after the destination was given up is not why it was."""
        if fault.kind == "clock" or fault.start_s > self._given_up_s + self._grace_s:
            return False
        if fault.start_s >= self._copy.answer.promised_s:
            return False
        if fault.kind in _ON_CONTROL:
            return self._outlasted_the_orders(fault)
        if _loses_data(fault) and self._took_data(fault):
            return True
        known = fault.kind in EVIDENT and fault.start_s + self._slot_s < self._given_s
        if known or self._within_reserve(fault):
            return False
        # A lowered link is assumed to stay low, so while a fault lasts a controller may give up later bookings too.
        given_up_for_it = self._warnings and self._given_up_s <= until_s(fault) + _DOUBT_SLOTS * self._slot_s
        before_s = until_s(fault) + _RECOVERY_SLOTS * self._slot_s
        if fault.kind in EVIDENT:  # bookings that are put there once it is known were not taken by it
            fault = replace(fault, end_s=min(until_s(fault), fault.start_s + self._slot_s))
        return self._stood_in_the_way(fault, self._copy.answer.promised_s if given_up_for_it else before_s)

    def _outlasted_the_orders(self, fault: Injection) -> bool:
        """Movers go on without a leader for as long as their orders reach."""
        end_s = min(until_s(fault), self._copy.answer.promised_s)
        reach_s = (self._settings.ahead_slots - 1) * self._slot_s
        return fault.leaderless and end_s - max(fault.start_s, self._given_s) > reach_s

    def _within_reserve(self, fault: Injection) -> bool:
        """A link that keeps all that can be promised of it has lost nothing that a plan relied on."""
        if fault.kind != "link_capacity":
            return False
        return fault.gbps >= self._backbone.capacity[fault.a, fault.b].highest_gbps * (1 - self._settings.reserve)

    def _took_data(self, fault: Injection) -> bool:
        """Whether the site held chunks that the destination had received, or was to get from there."""
        # Damage lies in wait until the chunk is read, and a plan that is made meanwhile may rely on it.
        end_s = self._given_up_s if fault.kind in _SPOILING else until_s(fault)
        struck = self._plans.held(fault.start_s + self._grace_s)[fault.site]
        if not struck or end_s < self._given_s:
            return False
        relied = self._relied_on(max(fault.start_s, self._given_s), min(end_s, self._given_up_s))
        if any(booking.sender == fault.site and chunks & struck for booking, chunks in relied.items()):
            return True
        return fault.site == self._site or self._cut_off_by(fault)

    def _stood_in_the_way(self, fault: Injection, before_s: float) -> bool:
        """Whether, while it lasted, the destination relied on a booking at its place that begins before that time."""
        start_s, end_s = self._while_promised(fault)
        if end_s < start_s:
            return False
        relied = self._relied_on(start_s, end_s)
        if any(booking.start_s < before_s and _crosses(booking, fault) for booking in relied):
            return True
        if relied and before_s < self._copy.answer.promised_s:
            return False
        # It may have had no bookings left, or none within the reach of orders. It still needs its own site, and a way.
        return fault.site == self._site or self._cut_off_by(fault)

    def _while_promised(self, fault: Injection) -> tuple[float, float]:
        """When the fault and the promise both stood. A real declaration is dated a moment after its repair."""
        start_s = max(fault.start_s - self._grace_s, self._given_s)
        return start_s, min(until_s(fault), self._copy.answer.promised_s) + self._grace_s

    def _cut_off_by(self, fault: Injection) -> bool:
        """Whether every path from a holder of some chunk that it lacked led through the fault's place."""
        held = self._plans.held(max(fault.start_s, self._given_s) - self._grace_s)
        reached, frontier, within_reach = {self._site}, [self._site], 0
        while frontier:
            within_reach |= held[site := frontier.pop()]
            for neighbour in self._backbone.neighbours[site]:
                if neighbour not in reached and not _crosses(Booking(neighbour, site, 0.0, 0, 0), fault):
                    reached.add(neighbour)
                    frontier.append(neighbour)
        return within_reach != self._copy.whole

    # What the warnings said.

    def _names(self, warning: WillMiss, fault: Injection) -> bool:
        if fault.start_s > warning.t + self._grace_s:
            return False
        if warning.why:
            failures = [*(loss.failure for loss in warning.why.losses), *warning.why.blockers]
            return any(_shows_as(fault, failure) for failure in failures)
        words = (rf"(?<![A-Za-z0-9]){re.escape(place)}(?![A-Za-z0-9])" for place in _places(fault))
        return bool(_places(fault)) and all(re.search(word, warning.cause) for word in words)

    def _false_claims(self) -> Iterator[str]:
        """Every failure in a cause must have happened, and one that is called its own loss must have hit its plan."""
        for warning in self._warnings:
            for failure in warning.why.blockers if warning.why else ():
                if not self._faults_behind(failure, warning.t, warning.t):
                    yield f"{str(failure)!r}, which was not so at {warning.t:.0f}"
            losses = warning.why.losses if warning.why else ()
            for loss in losses:
                # The plan of a repair that another fault overtook at once was never ordered, and so is in no record.
                overtook = any(0 < loss.since_s - earlier.since_s < self._grace_s for earlier in losses)
                if not (faults := self._faults_behind(loss.failure, loss.since_s, warning.t)):
                    yield f"{str(loss.failure)!r}, which was not so at {loss.since_s:.0f}"
                elif not overtook and not any(map(self._touched, faults)):
                    yield f"{str(loss.failure)!r}, which took nothing that it relied on"

    def _faults_behind(self, failure: causes.Failure, since_s: float, told_s: float) -> list[Injection]:
        lag_s = _DOUBT_SLOTS * self._slot_s
        lasting = isinstance(failure, causes.ChunksLost | causes.SourceChanged)
        faults = (f for f in self._backbone.faults if _shows_as(f, failure) and f.start_s <= told_s + self._grace_s)
        return [fault for fault in faults if lasting or until_s(fault) + lag_s >= since_s]

    def _touched(self, fault: Injection) -> bool:
        """A controller cannot know when a fault will end, so here every booking at its place counts, however late."""
        if fault.kind in _ON_CONTROL or (_loses_data(fault) and self._took_data(fault)):
            return True
        as_known = replace(fault, end_s=until_s(fault) + _RECOVERY_SLOTS * self._slot_s)
        return self._stood_in_the_way(as_known, self._copy.answer.promised_s) or self._cannot_be_traced(as_known)

    def _cannot_be_traced(self, fault: Injection) -> bool:
        """The request was booked at that place, while a site on this destination's way could record no orders."""
        start_s, end_s = self._while_promised(fault)
        on_the_way = {self._site, *(booking.sender for booking in self._relied_on(start_s, end_s))}
        silences = (each for each in self._backbone.faults if each.kind in _SILENCING and each.site in on_the_way)
        if self._grace_s and any(each.start_s <= end_s and start_s <= until_s(each) for each in silences):
            return any(_crosses(booking, fault) for booking in self._plans.bookings(start_s, end_s))
        return False


def _loses_data(fault: Injection) -> bool:
    return bool(fault.site) and (fault.disk != "kept" or fault.kind in _SPOILING)


def _places(fault: Injection) -> list[str]:
    return [place for place in (fault.site, fault.a, fault.b) if place]


def _crosses(booking: Booking, fault: Injection) -> bool:
    return {booking.sender, booking.receiver}.issuperset(_places(fault))


def _shows_as(fault: Injection, failure: causes.Failure) -> bool:
    """Whether a controller that reports this failure may be telling the truth about that fault."""
    match failure:
        case causes.LinkFailed(link=link, measured=measured):  # a link is silent when one of its ends is
            return {fault.a, fault.b} == set(link) or (measured and fault.kind in _SILENCING and fault.site in link)
        case causes.SiteDown(site=site):
            return fault.kind in _SILENCING and fault.site == site
        case causes.MoverRestarted(site=site):
            return fault.kind == "site_down" and fault.site == site
        case causes.ChunksLost(site=site) | causes.SourceChanged(site=site):
            return _loses_data(fault) and fault.site == site
        case causes.DiskFull(site=site) | causes.StorageFailed(site=site):
            return fault.kind == "disk" and fault.site == site
        case causes.ControllersAway():
            return fault.kind in _ON_CONTROL
    return False


def _describe(fault: Injection) -> str:
    place = f"{fault.a}-{fault.b}" if fault.a else fault.site
    rate = f"to {fault.gbps:g} Gbps" if fault.kind == "link_capacity" else ""
    disk = f"({fault.disk} disk)" if fault.disk != "kept" else ""
    return " ".join(filter(None, (fault.kind, place, rate, disk, f"at {fault.start_s:.0f}")))
