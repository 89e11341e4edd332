"""What is saved in the ledger, and under which keys. Sites and links go by name, so the topology may grow."""

from collections import deque
from collections.abc import Iterator, Mapping
from itertools import islice
from typing import Any, Literal, TypeVar

import msgspec
import numpy as np
from msgspec import Struct

from duecast.model.api import Caller, Refusal, RequestState
from duecast.model.dataset import Dataset
from duecast.model.errors import Invalid
from duecast.model.events import Event, Kind
from duecast.model.settings import Settings
from duecast.model.units import format_size
from duecast.planner.graph.backbone import Backbone
from duecast.planner.timetable.plans import LINK, ROUND, Plan, Promise

FORMAT = 1
MOST_EVENTS = 100_000

Table = Literal["cluster", "dataset", "request", "plan", "link", "site", "event", "unacknowledged", "troubles", "doubt"]
_T = TypeVar("_T")


class ClusterRecord(Struct, frozen=True):
    format: int
    round_s: float


class DatasetRecord(Struct):
    dataset: Dataset
    source: str
    published_s: float
    removals: list[str] = []
    """Sites that are to delete their replica, and have not yet reported that they did."""


class RequestRecord(Struct, omit_defaults=True):
    id: str
    key: str
    body: bytes
    """As it was submitted, to tell a retry from a reused key."""
    caller: Caller
    dataset: Dataset
    source: str
    destinations: tuple[str, ...]
    submitted_s: float
    deadline_s: float
    promised_s: float | None = None
    refusal: Refusal | None = None
    labels: dict[str, str] = {}
    completed_s: dict[str, float] = {}
    warned: dict[str, str] = {}
    """The destinations that will miss, each with its cause."""
    obstacles: dict[str, str] = {}
    """For those that will miss or have no plan: what keeps each from landing at all, if anything does just now."""
    risk: str | None = None
    """Why the promise is at risk."""
    doubt_until_s: float | None = None
    """Until then, destinations without a plan are only at risk."""
    state: RequestState = "active"
    ended_s: float | None = None

    @property
    def due_s(self) -> float:
        return self.promised_s or self.deadline_s

    @property
    def summary(self) -> str:
        sites = len(self.destinations)
        return f"{self.dataset.folder}, {format_size(self.dataset.size_bytes)} to {sites} site{'s' * (sites > 1)}"

    @property
    def waiting(self) -> list[str]:
        return [site for site in self.destinations if site not in self.completed_s]


class PlanRecord(Struct, frozen=True):
    links: list[tuple[str, str]]
    origin: int
    bookings: bytes
    """Columns of 32-bit numbers: position in `links`, round less `origin`, first chunk, end chunk."""
    served: list[str]
    end_round: int
    cause: str
    causes: dict[str, str] = {}


def plan_record(promise: Promise, backbone: Backbone) -> PlanRecord:
    plan = promise.plan
    links, rows = sorted(plan.routes), plan.bookings.copy()
    origin = int(plan.first_round) if links else 0
    rows[:, LINK], rows[:, ROUND] = np.searchsorted(links, rows[:, LINK]), rows[:, ROUND] - origin
    served, ends = [backbone.names[site] for site in sorted(plan.served)], [backbone.ends[link] for link in links]
    causes = {backbone.names[site]: cause for site, cause in promise.causes.items() if site in promise.destinations}
    return PlanRecord(ends, origin, rows.T.astype("<i4").tobytes(), served, promise.end_round, promise.cause, causes)


def plan_from(record: PlanRecord, backbone: Backbone) -> Plan:
    if gone := [ends for ends in record.links if ends not in backbone.link]:
        raise Invalid("links", f"promises still use {'-'.join(gone[0])}; declare its capacity 0 before removing it")
    rows = np.ascontiguousarray(np.frombuffer(record.bookings, "<i4").reshape(4, -1).T, np.int64)
    rows[:, LINK] = np.array([backbone.link[ends] for ends in record.links], np.int64)[rows[:, LINK]]
    rows[:, ROUND] += record.origin
    return Plan(rows, frozenset(backbone.site[name] for name in record.served))


def saved_in(saved: Mapping[str, bytes], table: Table, kind: type[_T]) -> Iterator[tuple[str, _T]]:
    decoder, prefix = msgspec.msgpack.Decoder(kind), f"{table}/"
    for key in sorted(key for key in saved if key.startswith(prefix)):
        yield key.removeprefix(prefix), decoder.decode(saved[key])


class Outbox:
    """What has changed since the last drain, and the recent events."""

    def __init__(self, saved: Mapping[str, bytes]) -> None:
        self._recent = deque(event for _, event in saved_in(saved, "event", Event))
        self._changed: dict[str, Struct | None] = {}
        self._fresh: list[Event] = []
        self._held: dict[str, Event] = {}

    def save(self, table: Table, name: str, record: Struct | None) -> None:
        """None deletes. The record is encoded as it is at the next drain."""
        self._changed[f"{table}/{name}"] = record

    @property
    def next_event(self) -> int:
        return self._recent[-1].number + 1 if self._recent else 1

    def tell(self, at_s: float, kind: Kind, detail: str, **about: Any) -> None:
        self.release(about.get("request", ""))
        self._append(Event(self.next_event, at_s, kind, detail, **about))

    def hold(self, at_s: float, kind: Kind, detail: str, request: str, **about: Any) -> None:
        """Keeps a request's first event back until it is released, or until there is other news of that request."""
        self._held[request] = Event(0, at_s, kind, detail, request=request, **about)

    def is_held(self, request: str) -> bool:
        return request in self._held

    def release(self, request: str) -> None:
        if event := self._held.pop(request, None):
            at_s = max(event.at_s, self._recent[-1].at_s) if self._recent else event.at_s
            self._append(msgspec.structs.replace(event, number=self.next_event, at_s=at_s))

    def _append(self, event: Event) -> None:
        self._recent.append(event)
        self._fresh.append(event)
        self.save("event", f"{event.number:012}", event)
        if len(self._recent) > MOST_EVENTS:
            self.save("event", f"{self._recent.popleft().number:012}", None)

    def events(self, after: int, limit: int) -> list[Event]:
        newer = min(len(self._recent), max(0, self._recent[-1].number - after)) if self._recent else 0
        if newer < len(self._recent) // 2:  # most readers are near the end
            return list(islice(reversed(self._recent), newer))[::-1][:limit]
        return list(islice(self._recent, len(self._recent) - newer, len(self._recent) - newer + limit))

    def drain_changes(self) -> dict[str, bytes | None]:
        changes = {key: msgspec.msgpack.encode(record) if record else None for key, record in self._changed.items()}
        self._changed = {}
        return changes

    def drain_events(self) -> list[Event]:
        events, self._fresh = self._fresh, []
        return events


def check_compatible(saved: Mapping[str, bytes], settings: Settings, outbox: Outbox) -> None:
    """Refuse to misread a ledger: bookings are counted in rounds, so a round must keep its length."""
    own = ClusterRecord(FORMAT, settings.round_s)
    for _, record in saved_in(saved, "cluster", ClusterRecord):
        if record.format != FORMAT:
            raise Invalid("ledger", f"it has format {record.format}, and this controller reads format {FORMAT}")
        if record != own and any(key.startswith("plan/") for key in saved):
            raise Invalid("settings.slot", f"a round must stay {record.round_s} s long while requests are active")
    outbox.save("cluster", "format", own)
