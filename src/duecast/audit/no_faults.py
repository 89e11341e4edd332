"""Judges a real run in which nothing failed, so that nothing excuses anything: any late destination breaks a promise.

A replay's history has one dataset for each request. Here requests share datasets, are cancelled, and have their
replicas removed, so the evidence is what users saw, set against the movers' records. Times are dates on one machine.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from duecast.audit.replay import LONGEST_WAIT_S
from duecast.audit.report import Check, Findings, Row
from duecast.audit.witnesses import TIME_ROUNDING_S
from duecast.model.api import RequestView


class Reading(Struct, frozen=True):
    """A request as the API showed it to its owner."""

    t: float
    view: RequestView


class Replica(Struct, frozen=True):
    """What a user found at a destination after reading that it was complete."""

    site: str
    shown_complete_s: float
    hashed_s: float
    digest: str | None
    """None if the tree was missing or unreadable."""


class Request(Struct):
    """One submission, and all that its owner saw of it. The first reading is the answer."""

    name: str
    kind: str
    """The kind of use that it belongs to."""
    asked_s: float
    deadline_s: float | None
    """The date that was asked for, if the submission gave one."""
    original_digest: str
    readings: list[Reading]
    replicas: list[Replica] = []
    cancelled_s: float | None = None
    """When its owner asked to cancel it, if that succeeded."""

    @property
    def answer(self) -> RequestView:
        return self.readings[0].view

    @property
    def promised_s(self) -> float | None:
        return self.answer.promised.timestamp() if self.answer.promised else None

    @property
    def completed_s(self) -> dict[str, float]:
        """When each destination completed, by the controller's last word."""
        return {d.site: d.completed.timestamp() for d in self.readings[-1].view.destinations if d.completed}

    @property
    def due(self) -> bool:
        """Whether its promise stood until the promised time, or until it was kept."""
        return self.promised_s is not None and (self.cancelled_s is None or self.cancelled_s > self.promised_s)


class Call(Struct, frozen=True):
    """Any legal call of the API. One that hashes a large tree may take as long as it needs."""

    what: str
    wait_s: float
    error: str = ""
    may_be_slow: bool = False


class Removal(Struct, frozen=True):
    dataset: str
    site: str
    asked_s: float
    answered_s: float


class StoreChange(Struct, frozen=True, gc=False):
    """From a mover's record. `start_s` is when a chunk was asked for. A `published` tree is there from the start."""

    kind: Literal["transfer", "complete", "dropped", "published"]
    dataset: str
    site: str
    start_s: float
    t: float


class Evidence(Struct):
    slot_s: float
    requests: list[Request] = []
    calls: list[Call] = []
    removals: list[Removal] = []
    changes: list[StoreChange] = []


class Intake(Struct):
    """How much of one kind of use was asked for and accepted, since refusing everything would keep every promise.

    Bytes are sizes times destinations.
    """

    requests: int = 0
    accepted: int = 0
    asked_bytes: int = 0
    accepted_bytes: int = 0
    on_time_bytes: int = 0
    on_time_destinations: int = 0
    late_destinations: int = 0
    false_alarms: int = 0
    """Destinations that were shown as misses, and were on time after all."""

    def add(self, other: "Intake") -> None:
        for name in self.__struct_fields__:
            setattr(self, name, getattr(self, name) + getattr(other, name))


def audit_no_faults(evidence: Evidence) -> tuple[tuple[Row, ...], dict[str, Intake]]:
    """Returns the checks that had anything to examine, and the intake of each kind of use."""
    judge, intake = _Judge(evidence), defaultdict[str, Intake](Intake)
    judge.check_calls(evidence.calls)
    for request in evidence.requests:
        intake[request.kind].add(judge.check_request(request))
    judge.check_movements(evidence.changes)
    return tuple(row for row in judge.findings.rows() if row.verdict != "no evidence"), dict(intake)


class _Judge:
    def __init__(self, evidence: Evidence) -> None:
        self.findings, self._evidence = Findings(), evidence
        self._accepted: defaultdict[str, list[Request]] = defaultdict(list)
        self._trees: defaultdict[tuple[str, str], list[StoreChange]] = defaultdict(list)
        for request in evidence.requests:
            if request.promised_s is not None:
                self._accepted[request.answer.dataset.id].append(request)
        for change in sorted(evidence.changes, key=lambda change: change.t):
            if change.kind != "transfer":
                self._trees[change.dataset, change.site].append(change)

    def _require(self, check: Check, holds: bool, otherwise: str) -> bool:
        self.findings.examined(check)
        if not holds:
            self.findings.violated(check, otherwise)
        return holds

    def check_calls(self, calls: Iterable[Call]) -> None:
        for call in calls:
            self._require(Check.ONE_ANSWER, not call.error, f"{call.what} failed: {call.error}")
            if not call.may_be_slow:
                prompt = call.wait_s <= LONGEST_WAIT_S
                self._require(Check.PROMPT_ANSWER, prompt, f"{call.what} waited {call.wait_s:.1f} s")

    def check_request(self, request: Request) -> Intake:
        answer, promised_s = request.answer, request.promised_s
        size_bytes = answer.dataset.size_bytes
        intake = Intake(requests=1, asked_bytes=size_bytes * len(answer.destinations))
        for reading in request.readings[1:]:
            same = reading.view.id == answer.id and bool(reading.view.refusal) == bool(answer.refusal)
            self._require(Check.YES_SURVIVES, same, f"{request.name} was later shown with another answer")
            self._require(Check.PROMISE_STANDS, reading.view.promised == answer.promised, f"{request.name} moved")
        if promised_s is None:
            return intake
        intake.accepted, intake.accepted_bytes = 1, intake.asked_bytes
        in_time = promised_s <= (request.deadline_s or answer.deadline.timestamp()) + TIME_ROUNDING_S
        self._require(Check.PROMISE_STANDS, in_time, f"{request.name} was promised after its deadline")
        for site in (destination.site for destination in answer.destinations):
            if site in request.completed_s:
                self._check_replica(request, site)
            elif not request.due:
                continue
            if self._check_on_time(request, site, promised_s):
                intake.on_time_destinations += 1
                intake.on_time_bytes += size_bytes
                intake.false_alarms += bool(_warning(request, site))
            else:
                intake.late_destinations += 1
        return intake

    def _check_on_time(self, request: Request, site: str, promised_s: float) -> bool:
        """Both the controller and the destination's own record must say so."""
        done_s = max(request.completed_s.get(site, math.inf), self._landed_s(request, site))
        dataset = request.answer.dataset
        how_late = "never landed" if done_s == math.inf else f"was {done_s - promised_s:.1f} s late"
        problem = (
            f"{request.name} ({dataset.size_bytes:,} bytes in {dataset.files:,} files, promised within "
            f"{promised_s - request.asked_s:.1f} s) {how_late} at {site}: {_warning(request, site) or 'no warning'}"
        )
        return self._require(Check.MISS_EXPLAINED, done_s <= promised_s, problem)

    def _landed_s(self, request: Request, site: str) -> float:
        """When the tree was first in place, leaving out landings that were deleted before the request was made."""
        landed_s = math.inf
        for change in self._trees[request.answer.dataset.id, site]:
            if change.kind != "dropped":
                landed_s = min(landed_s, change.t)
            elif change.t < request.asked_s:
                landed_s = math.inf
        return landed_s

    def _check_replica(self, request: Request, site: str) -> None:
        replica = next((replica for replica in request.replicas if replica.site == site), None)
        if replica is None:
            self._require(Check.FILES_MATCH, False, f"{request.name} at {site}: its files were not shown")
            return
        in_place = self._landed_s(request, site) <= replica.shown_complete_s
        self._require(Check.COMPLETE_IS_WHOLE, in_place, f"{request.name} was shown complete at {site} before it was")
        removed = any(
            (removal.dataset, removal.site) == (request.answer.dataset.id, site)
            and request.completed_s[site] < removal.answered_s
            and removal.asked_s < replica.hashed_s
            for removal in self._evidence.removals
        )
        if not removed:
            problem = f"{request.name} at {site} {'differs from its source' if replica.digest else 'cannot be read'}"
            self._require(Check.FILES_MATCH, replica.digest == request.original_digest, problem)

    def check_movements(self, changes: Iterable[StoreChange]) -> None:
        """A chunk moves only while a request for its dataset stands, and a tree lands only where one named it."""
        for change in changes:
            requests = self._accepted[change.dataset]
            if change.kind == "transfer":
                # Orders take a moment to be withdrawn, and a replan may be what withdraws them.
                wanted = any(r.asked_s <= change.start_s <= r.readings[-1].t + self._evidence.slot_s for r in requests)
            elif change.kind == "complete":
                asked = (r for r in requests if r.asked_s <= change.t)
                wanted = any(destination.site == change.site for r in asked for destination in r.answer.destinations)
            else:
                continue
            problem = f"{change.kind} of {change.dataset[:12]} at {change.site} at {change.t:.1f}: no yes stood"
            self._require(Check.REFUSAL_IS_INERT, wanted, problem)


def _warning(request: Request, site: str) -> str:
    shown = (destination for reading in request.readings for destination in reading.view.destinations)
    return next((f"will_miss, {d.detail}" for d in shown if d.site == site and d.state == "will_miss"), "")
