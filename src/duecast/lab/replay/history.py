"""Writes a replay's history (docs/scenarios.md) from the answers, the events and the movers' records."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from duecast.audit.run import Injection, RunFolder
from duecast.lab.clock import ScenarioClock
from duecast.lab.records import Line, read_record, whole_schedules
from duecast.lab.replay.copies import Answer
from duecast.lab.replay.unwritten import LinkSlot, unwritten_schedules
from duecast.lab.scale import Miniature
from duecast.model.api import Proof, RequestView
from duecast.model.chunks import Chunks, from_runs, runs
from duecast.model.events import Event
from duecast.model.scenario import Fault

_MICROSECOND_S = 1e-6


class History:
    def __init__(
        self, miniature: Miniature, clock: ScenarioClock, answers: Sequence[Answer], events: Sequence[Event]
    ) -> None:
        self._scenario, self._answers, self._events = miniature.scenario, answers, events
        self._clock, self._bytes_per_tb = clock, miniature.bytes_per_tb
        views = {answer.request.id: answer.view for answer in answers if isinstance(answer.view, RequestView)}
        self._lab_settings = miniature.settings()
        self._by_id = {view.id: name for name, view in views.items()}
        self._by_dataset = {view.dataset.id: name for name, view in views.items()}

    def write(self, run: RunFolder, records: Mapping[str, Path]) -> None:
        """Completes the run's folder, given each site's record."""
        encode = msgspec.json.Encoder()
        run.history.write_bytes(encode.encode_lines(self._lines(records, list(run.read(Injection)))))
        (run.path / "events.jsonl").write_bytes(encode.encode_lines(self._events))
        faults = sorted((fault for each in run.read(Injection) for fault in _as_played(each)), key=lambda f: f.at_s)
        run.scenario.write_bytes(encode.encode(replace(self._scenario, faults=tuple(faults))))

    def _lines(self, records: Mapping[str, Path], faults: Sequence[Injection]) -> list[Line]:
        lines, received_tb = [*map(self._answer, self._answers), *self._warnings()], defaultdict[LinkSlot, float](float)
        for site, path in records.items():
            record = list(read_record(path))
            lines += [*self._moves(site, record), *self._schedules(record), *self._bookings(site, record)]
            for line in (line for line in record if line["event"] == "transfer"):
                slot = self._lab_settings.slot_at(line["t"]) - self._clock.zero_slot
                received_tb[line["from"], line["to"], slot] += line["bytes"] / self._bytes_per_tb
        lines += unwritten_schedules(lines, received_tb, faults, self._scenario)
        return [self._settings(), *sorted(lines, key=lambda line: line["t"])]

    def _settings(self) -> Line:
        settings = self._scenario.settings()
        names = ("slot_s", "rounds", "payload_share", "reserve", "ahead_slots")
        return {"t": 0, "event": "settings"} | {name: getattr(settings, name) for name in names}

    def _answer(self, answer: Answer) -> Line:
        view = answer.view
        line: Line = {"t": self._snap(answer.at_s, answer.request.at_s), "event": "refused"}
        line |= {"request": answer.request.id, "wait_s": answer.wait_s}
        if not isinstance(view, RequestView):
            return line | {"reason": view}
        if view.refusal:
            proof = {"proof": self._proof(view.refusal.proof)} if view.refusal.proof else {}
            return line | {"reason": view.refusal.reason, "kind": view.refusal.kind} | proof
        assert view.promised
        return line | {
            "event": "accepted",
            "promised_s": self._snap(self._clock.scenario_s(view.promised), answer.request.deadline_s),
            "chunks": view.dataset.chunks,
            "chunk_tb": view.dataset.chunk_bytes / self._bytes_per_tb,
        }

    def _snap(self, time_s: float, exact_s: float) -> float:
        """The API's times are whole microseconds, so a time may come back that far from the one that was meant."""
        return exact_s if abs(time_s - exact_s) <= _MICROSECOND_S * self._clock.speedup else time_s

    def _proof(self, proof: Proof) -> dict[str, Any]:
        return {
            "sites": proof.sites,
            "start": round(self._clock.scenario_s(proof.start), 3),
            "end": round(self._clock.scenario_s(proof.end), 3),
            "bookable_tb": proof.bookable_bytes / self._bytes_per_tb,
            "needed_tb": proof.needed_bytes / self._bytes_per_tb,
            "claims": [
                {"request": self._by_id[claim.request], "tb": claim.size_bytes / self._bytes_per_tb}
                for claim in proof.claims
            ],
        }

    def _warnings(self) -> Iterator[Line]:
        for event in self._events:
            if event.kind in ("will_miss", "on_track") and event.request:
                where: Line = {"request": self._by_id[event.request], "site": event.site, "cause": event.detail}
                where["why"] = self._in_scenario_time(msgspec.to_builtins(event.cause))
                yield {"t": self._clock.scenario_s(event.at_s), "event": event.kind} | where

    def _in_scenario_time(self, value: Any) -> Any:
        """Converts the times within a cause, which are the fields whose names end in `_s`."""
        if isinstance(value, dict):
            return {
                name: self._clock.scenario_s(each) if name.endswith("_s") else self._in_scenario_time(each)
                for name, each in value.items()
            }
        return [self._in_scenario_time(each) for each in value] if isinstance(value, list | tuple) else value

    def _moves(self, site: str, record: Iterable[Line]) -> Iterator[Line]:
        held: defaultdict[str, Chunks] = defaultdict(int)
        for line in record:
            kind, dataset = line["event"], line.get("dataset", "")
            head = {"t": self._clock.scenario_s(line["t"]), "event": kind, "request": self._by_dataset.get(dataset)}
            if kind == "transfer":
                held[dataset] |= 1 << line["chunk"]
                link = {"from": line["from"], "to": site, "start": self._clock.scenario_s(line["start"])}
                yield head | link | {"chunks": [(line["chunk"], line["chunk"] + 1)]}
            elif kind == "complete" and held[dataset]:
                yield head | {"site": site}
            elif kind == "dropped" and held[dataset]:
                held[dataset] &= ~from_runs(line["chunks"])
                yield head | {"site": site, "chunks": line["chunks"]}
            elif kind == "holds":
                yield from self._losses(head["t"], site, held, line["datasets"])
            elif kind == "will_miss":
                yield head | {"request": self._by_id[line["request"]], "site": site, "cause": line["cause"]}

    def _bookings(self, site: str, record: Iterable[Line]) -> Iterator[Line]:
        """A mover that has just started notes all its bookings afresh, so any that it leaves out have ended."""
        standing, forgotten, round_s = set[str](), set[str](), self._lab_settings.round_s
        for line in record:
            if line["event"] == "holds":
                forgotten = standing.copy()
            elif line["event"] == "booked":
                t = self._clock.scenario_s(line["t"])
                for dataset, booked in (dict.fromkeys(sorted(forgotten), ()) | line["datasets"]).items():
                    (standing.add if booked else standing.discard)(dataset)
                    rows = [(sender, site, self._clock.scenario_s(n * round_s), *run) for sender, n, *run in booked]
                    if request := self._by_dataset.get(dataset):
                        yield {
                            "t": t,
                            "event": "booked",
                            "request": request,
                            "since_s": t,
                            "site": site,
                            "bookings": rows,
                        }
                forgotten = set()

    def _schedules(self, record: Iterable[Line]) -> Iterator[Line]:
        for line in whole_schedules(record, self._lab_settings):
            if (slot := line["slot"] - self._clock.zero_slot) >= 0:
                link = {"from": line["from"], "to": line["to"], "slot": slot, "tb": line["bytes"] / self._bytes_per_tb}
                yield {"t": self._clock.scenario_s(line["t"]), "event": "scheduled"} | link

    def _losses(self, t: float, site: str, held: dict[str, Chunks], found: dict[str, Any]) -> Iterator[Line]:
        """What a mover that has just started no longer finds on its disk."""
        for dataset, chunks in held.items():
            if lost := chunks & ~from_runs(found.get(dataset, ())):
                held[dataset] &= ~lost
                request = self._by_dataset[dataset]
                yield {"t": t, "event": "dropped", "request": request, "site": site, "chunks": list(runs(lost))}


def _as_played(injection: Injection) -> Iterator[Fault]:
    """In a scenario's terms, where it has any, so that an outside judge can be told of random faults too."""
    if injection.kind == "link_capacity":
        yield Fault(injection.start_s, "link_capacity", a=injection.a, b=injection.b, gbps=injection.gbps)
    elif injection.kind == "controller":
        yield Fault(injection.start_s, "controller_crash")
    elif injection.kind == "site_down":
        yield Fault(injection.start_s, "site_down", site=injection.site)
        if injection.end_s is not None:
            emptied = injection.disk == "empty"
            yield Fault(injection.end_s, "site_up", site=injection.site, disk="empty" if emptied else "kept")
