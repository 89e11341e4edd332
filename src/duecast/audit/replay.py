"""Follows a history in time order, keeps account of who holds which chunk, and checks each line as it passes."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from heapq import merge
from operator import attrgetter
from typing import Any

from msgspec import Struct

from duecast.audit.backbone import TB_PER_GBIT, Arc, Backbone, until_s
from duecast.audit.history import (
    Accepted,
    Booked,
    Complete,
    Dropped,
    Event,
    OnTrack,
    Refused,
    Scheduled,
    Settings,
    Transfer,
    WillMiss,
)
from duecast.audit.holdings import Copy
from duecast.audit.proofs import flaw_in_proof
from duecast.audit.report import Check, Findings
from duecast.model.chunks import from_runs
from duecast.model.scenario import Scenario
from duecast.model.units import TB

LONGEST_WAIT_S = 10.0


class _Departure(Struct, frozen=True, gc=False):
    t: float
    transfer: Transfer


class _DiskSwap(Struct, frozen=True):
    t: float
    site: str
    empty: bool


class Replay:
    def __init__(self, scenario: Scenario, backbone: Backbone, findings: Findings, *, real: bool) -> None:
        """In a `real` run a sender must hold a chunk when it starts to send. A simulation may stack a slot's hops."""
        self.scenario, self.backbone, self._findings, self._real = scenario, backbone, findings, real
        self.requests = {request.id: request for request in scenario.requests}
        self.settings: Settings | None = None
        self.answers: dict[str, Accepted | Refused] = {}
        self.copies: dict[str, Copy] = {}
        """The accepted requests."""
        self.proven_refusals = 0
        self.chunk_tb = scenario.settings().chunk_bytes / TB
        """The largest so far, and at least the default."""
        self.scheduled_tb: defaultdict[Arc, dict[int, float]] = defaultdict(dict)
        self.carried_tb: defaultdict[Arc, defaultdict[tuple[float, float], float]] = defaultdict(
            lambda: defaultdict(float)
        )
        """For each link, by the start and end of the transfers."""

    def follow(self, events: list[Event]) -> None:
        handlers: dict[type, Callable[[Any], None]] = {
            Settings: self._settings,
            Accepted: self._answer,
            Refused: self._answer,
            Booked: lambda _: None,  # they matter only for a miss
            Scheduled: self._scheduled,
            Transfer: self._transfer,
            Complete: self._complete,
            WillMiss: self._warning,
            OnTrack: self._warning,
            Dropped: self._dropped,
            _Departure: self._departure,
            _DiskSwap: self._disk_swap,
        }
        for step in self._in_order(events):
            handlers[type(step)](step)
        for name in self.requests.keys() - self.answers.keys():
            self._findings.violated(Check.ONE_ANSWER, f"{name} was never answered")
        self._findings.examined(Check.ONE_ANSWER, len(self.requests))
        transfers = sum(type(event) is Transfer for event in events)
        for check in Check.SERVES_VERIFIED, Check.SENT_ONCE, Check.REFUSAL_IS_INERT:
            self._findings.examined(check, transfers)

    def _in_order(self, events: list[Event]) -> Iterator[Event | _Departure | _DiskSwap]:
        """Lines of one instant keep the order of the file, and come before the faults of that instant."""
        extra: list[Event | _Departure | _DiskSwap] = [
            _DiskSwap(until_s(fault), fault.site, fault.disk == "empty")
            for fault in self.backbone.faults
            if fault.disk != "kept"
        ]
        if self._real:
            extra += [_Departure(event.start, event) for event in events if isinstance(event, Transfer)]
        by_time = attrgetter("t")
        return iter(merge(sorted(events, key=by_time), sorted(extra, key=by_time), key=by_time))

    def _settings(self, event: Settings) -> None:
        self.settings = event

    def _answer(self, event: Accepted | Refused) -> None:
        request = self.requests.get(event.request)
        if request is None or event.request in self.answers or event.t < request.at_s:
            self._findings.violated(Check.ONE_ANSWER, f"{event.request} got an answer that was not due, at {event.t}")
            return
        self.answers[event.request] = event
        self._findings.examined(Check.PROMPT_ANSWER)
        leaderless = (f for f in self.backbone.faults if f.leaderless)
        if not any(f.start_s <= event.t and until_s(f) >= request.at_s for f in leaderless):
            # A real run's clock is sped up, and the dataset is published first, so only the client's wait counts.
            wait_s = event.wait_s if self._real else max(event.wait_s, event.t - request.at_s)
            if wait_s > LONGEST_WAIT_S:
                self._findings.violated(Check.PROMPT_ANSWER, f"{event.request} waited {wait_s:.1f} s")
        if isinstance(event, Refused):
            self._refusal(event)
            return
        self.copies[event.request] = Copy(request, event)
        self.chunk_tb = max(self.chunk_tb, event.chunk_tb)
        self._findings.examined(Check.PROMISE_STANDS)
        if event.promised_s > request.deadline_s:
            self._findings.violated(Check.PROMISE_STANDS, f"{event.request} was promised after its deadline")
        if event.chunks * event.chunk_tb < request.size_tb * (1 - 1e-9):
            self._findings.violated(Check.COMPLETE_IS_WHOLE, f"the chunks of {event.request} do not cover its data")

    def _refusal(self, event: Refused) -> None:
        if event.proof is None:
            return
        self._findings.examined(Check.PROOF_HOLDS)
        request = self.requests[event.request]
        if flaw := flaw_in_proof(
            event.proof, event.t, request, self.copies, self.backbone, self.settings, self.chunk_tb
        ):
            self._findings.violated(Check.PROOF_HOLDS, f"{event.request}: {flaw}")
        else:
            self.proven_refusals += 1

    def _scheduled(self, event: Scheduled) -> None:
        """The last of a slot is held to the declared rates in the end. No earlier one may exceed the link itself."""
        slots, arc = self.scheduled_tb[event.sender, event.receiver], f"{event.sender} to {event.receiver}"
        most_tb = self.backbone.capacity[event.sender, event.receiver].highest_gbps * TB_PER_GBIT * self.scenario.slot_s
        if slots.get(event.slot, 0.0) > most_tb * (1 + 1e-9):
            self._findings.violated(Check.SCHEDULE_FITS, f"{arc}, slot {event.slot}: once {slots[event.slot]:.3f} TB")
        slots[event.slot] = event.tb

    def _departure(self, step: _Departure) -> None:
        event = step.transfer
        if copy := self.copies.get(event.request):
            self._check_sender(copy, event, from_runs(event.chunks))

    def _check_sender(self, copy: Copy, event: Transfer, chunks: int) -> None:
        if chunks & ~copy.held.get(event.sender, 0):
            self._findings.violated(Check.SERVES_VERIFIED, f"{_describe(event)}: the sender did not hold them")

    def _transfer(self, event: Transfer) -> None:
        copy = self.copies.get(event.request)
        if copy is None or event.start < copy.answer.t:
            self._findings.violated(Check.REFUSAL_IS_INERT, f"{_describe(event)}: there was no yes")
        if copy is None:
            return
        chunks, arc = from_runs(event.chunks), (event.sender, event.receiver)
        if not self._real:
            self._check_sender(copy, event, chunks)
        if copy.receive(arc, chunks):
            self._findings.violated(Check.SENT_ONCE, f"{_describe(event)}: the receiver held some already")
        self.carried_tb[arc][event.start, event.t] += copy.volume_tb(chunks)
        for site in arc:
            for crash in self.backbone.crashes.get(site, ()):
                if min(event.t, until_s(crash)) - max(event.start, crash.start_s) > self.backbone.grace_s:
                    self._findings.violated(Check.TRANSFERS_FIT, f"{_describe(event)}: {site} was down")

    def _complete(self, event: Complete) -> None:
        self._findings.examined(Check.COMPLETE_IS_WHOLE)
        copy = self.copies.get(event.request)
        if copy is None or copy.held.get(event.site) != copy.whole:
            self._findings.violated(Check.COMPLETE_IS_WHOLE, f"{event.site} lacked chunks of {event.request}")
        else:
            copy.completed_s.setdefault(event.site, event.t)

    def _warning(self, event: WillMiss | OnTrack) -> None:
        if copy := self.copies.get(event.request):
            copy.hear(event)

    def _dropped(self, event: Dropped) -> None:
        if copy := self.copies.get(event.request):
            copy.drop(event.site, from_runs(event.chunks))

    def _disk_swap(self, step: _DiskSwap) -> None:
        for copy in self.copies.values():
            copy.swap_disk(step.site, empty=step.empty)


def _describe(event: Transfer) -> str:
    chunks = ", ".join(f"{first}-{end - 1}" for first, end in event.chunks[:3])
    return f"chunks {chunks} of {event.request} from {event.sender} to {event.receiver} at {event.t:.1f}"
