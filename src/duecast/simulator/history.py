"""Writes what happens as a history (docs/scenarios.md), and keeps the score."""

from collections import Counter
from typing import Any, BinaryIO

import msgspec

from duecast.model.api import RequestView
from duecast.model.chunks import Chunks, runs
from duecast.model.events import Event
from duecast.model.scenario import ScenarioRequest
from duecast.model.settings import Settings
from duecast.model.units import TB
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Plan
from duecast.simulator.movers import Transfer


class Answer(msgspec.Struct):
    request: ScenarioRequest
    wait_s: float
    promised_s: float | None = None
    refusal: str | None = None
    """Its kind."""
    bottleneck: tuple[tuple[str, str], ...] = ()
    completed_s: dict[str, float] = {}
    warned: set[str] = set()

    @property
    def missed(self) -> list[str]:
        due_s = self.promised_s
        return [site for site in self.request.destinations if due_s and self.completed_s.get(site, due_s + 1) > due_s]

    @property
    def landed(self) -> bool:
        return self.promised_s is not None and not self.missed

    @property
    def worth_tb(self) -> float:
        return self.request.size_tb * len(self.request.destinations)


class History:
    def __init__(self, file: BinaryIO | None, settings: Settings) -> None:
        self._file, self._encoder = file, msgspec.json.Encoder()
        self.answers: list[Answer] = []
        self.link_bytes: Counter[tuple[str, str]] = Counter()
        self._by_id: dict[str, Answer] = {}
        """By the controller's request id, and by the dataset's."""
        self._plans: dict[str, list[tuple[float, Plan]]] = {}
        """For each request that may yet be late, its plans around the times of faults, and once it is in danger."""
        self._endangered: set[str] = set()
        shown = "slot_s", "rounds", "payload_share", "reserve", "ahead_slots"
        self._write(0, "settings", {name: getattr(settings, name) for name in shown})

    def _write(self, time_s: float, event: str, fields: dict[str, Any]) -> None:
        if self._file:
            self._file.write(self._encoder.encode({"t": time_s, "event": event} | fields) + b"\n")

    def rejected(self, request: ScenarioRequest, now_s: float, wait_s: float, reason: str) -> None:
        self.answers.append(Answer(request, wait_s, refusal="invalid"))
        self._write(now_s, "refused", {"request": request.id, "wait_s": wait_s, "reason": reason})

    def answered(self, request: ScenarioRequest, view: RequestView, now_s: float, wait_s: float) -> None:
        self.answers.append(answer := Answer(request, wait_s))
        self._by_id[view.id] = self._by_id[view.dataset.id] = answer
        fields: dict[str, Any] = {"request": request.id, "wait_s": wait_s}
        if view.promised:
            answer.promised_s = min(request.deadline_s, view.promised.timestamp())  # times are in microseconds
            chunks = {"chunks": view.dataset.chunks, "chunk_tb": view.dataset.chunk_bytes / TB}
            self._write(now_s, "accepted", fields | {"promised_s": answer.promised_s} | chunks)
        elif refusal := view.refusal:
            answer.refusal, answer.bottleneck = refusal.kind, refusal.bottleneck
            if proof := refusal.proof:
                fields["proof"] = {
                    "sites": proof.sites,
                    "start": proof.start.timestamp(),
                    "end": proof.end.timestamp(),
                    "bookable_tb": proof.bookable_bytes / TB,
                    "needed_tb": proof.needed_bytes / TB,
                    "claims": [
                        {"request": self._name(each.request), "tb": each.size_bytes / TB} for each in proof.claims
                    ],
                }
            self._write(now_s, "refused", fields | {"kind": refusal.kind, "reason": refusal.reason})

    def _name(self, id_: str) -> str:
        return self._by_id[id_].request.id

    def told(self, event: Event) -> None:
        if event.kind in ("at_risk", "will_miss") and event.request:
            self._endangered.add(event.request)
        if event.kind in ("will_miss", "on_track") and event.request and event.site:
            self._by_id[event.request].warned.add(event.site)
            fields = {"request": self._name(event.request), "site": event.site, "cause": event.detail}
            self._write(event.at_s, event.kind, fields | {"estimate_s": event.estimate_s, "why": event.cause})

    def note_plans(self, planner: Planner, now_s: float, *, near_fault: bool) -> None:
        """Plans are large, and matter only for a miss, so `write_plans` writes only those of late requests."""
        if not self._file:
            return
        for id_ in [id_ for id_ in self._plans if not self._by_id[id_].missed] if near_fault else ():
            del self._plans[id_]
        self._endangered = {id_ for id_ in self._endangered if id_ in planner.promises}
        for id_ in [id_ for id_ in planner.promises if id_ in self._by_id] if near_fault else sorted(self._endangered):
            noted, plan = self._plans.setdefault(id_, []), planner.promises[id_].plan
            if not noted or noted[-1][1] is not plan:
                noted.append((now_s, plan))

    def write_plans(self, planner: Planner, now_s: float) -> None:
        ends, round_s = planner.backbone.ends, planner.settings.round_s
        for id_, noted in self._plans.items():
            for since_s, plan in noted if self._by_id[id_].missed else ():
                rows = [(*ends[link], round_ * round_s, *run) for link, round_, *run in plan.bookings.tolist()]
                self._write(now_s, "booked", {"request": self._name(id_), "since_s": since_s, "bookings": rows})
        self._plans.clear()

    def is_destination(self, dataset: str, site: str) -> bool:
        return site in self._by_id[dataset].request.destinations

    def transferred(self, transfer: Transfer, start_s: float, end_s: float) -> None:
        if self._file:
            fields = {"request": self._name(transfer.dataset.id), "from": transfer.sender, "to": transfer.receiver}
            self._write(end_s, "transfer", fields | {"start": start_s, "chunks": list(runs(transfer.chunks))})

    def scheduled(self, sender: str, receiver: str, slot: int, size_bytes: int, now_s: float) -> None:
        self.link_bytes[sender, receiver] += size_bytes
        self._write(now_s, "scheduled", {"from": sender, "to": receiver, "slot": slot, "tb": size_bytes / TB})

    def completed(self, dataset: str, site: str, now_s: float) -> None:
        self._by_id[dataset].completed_s.setdefault(site, now_s)
        self._write(now_s, "complete", {"request": self._name(dataset), "site": site})

    def dropped(self, dataset: str, site: str, chunks: Chunks, now_s: float) -> None:
        self._write(now_s, "dropped", {"request": self._name(dataset), "site": site, "chunks": list(runs(chunks))})
