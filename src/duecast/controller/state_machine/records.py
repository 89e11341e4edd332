"""What is saved in the ledger, and under which keys. Sites and links go by name, so the topology may grow."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Mapping
from operator import attrgetter
from typing import Any, Literal, TypeVar

import msgspec
import numpy as np
from msgspec import Struct

from duecast.model.api import Caller, DestinationState, Refusal, RequestState
from duecast.model.causes import Cause, Failure, Untyped
from duecast.model.dataset import Dataset
from duecast.model.errors import Invalid
from duecast.model.events import Event, Kind
from duecast.model.fair_share import FairShare
from duecast.model.protocol import RECOVERY_KEY
from duecast.model.units import format_size
from duecast.planner.graph.backbone import Backbone
from duecast.planner.kernel import Ints
from duecast.planner.timetable.plans import (
    END_STEP,
    FIRST_STEP,
    LINK,
    NO_WORK,
    ROUND,
    SITE,
    STEPS_PER_ROUND,
    Plan,
    Promise,
)

FORMAT = 1
MAX_EVENTS = 100_000
"""How many of the cluster's own events are kept: warnings, completions, and changes of sites and leaders."""
MAX_CALLERS_EVENTS = 50_000
"""How many events are kept of those that a token or a mover can cause at will. Tokens and movers share them fairly."""

Table = Literal[
    "cluster",
    "dataset",
    "request",
    "plan",
    "roster",
    "shares",
    "link",
    "site",
    "event",
    "unacknowledged",
    "troubles",
    "reach",
    "configured",
]
Changes = Mapping[str, bytes | None]
"""What one or more commits have changed in the ledger. None stands for a deleted key."""
_T = TypeVar("_T")
_NUMBER = attrgetter("number")


class ClusterRecord(Struct, frozen=True):
    format: int
    round_s: float


class PublicationRecord(Struct, frozen=True, array_like=True):
    """Where and when one tenant last published a dataset."""

    source: str
    published_s: float


class DatasetRecord(Struct):
    dataset: Dataset
    source: str
    published_s: float
    removals: list[str] = []
    """Sites that are to delete their replica, and have not yet reported that they did."""
    publications: dict[str, PublicationRecord] = {}
    """For each tenant that has published this content. `source` and `published_s` repeat those of the first."""
    unowned: bool = True
    """It was published before datasets had tenants, so that every tenant may use its name."""
    sites: list[str] | None = None
    """Every site at which it was ever published or promised, or None if an earlier version did not note them."""
    removed: bool = False
    """A replica has been removed, so the record goes when no site holds it any more."""

    def publication(self, tenant: str) -> PublicationRecord:
        """The tenant's own publication, or else the first."""
        return self.publications.get(tenant) or PublicationRecord(self.source, self.published_s)


class Standing(Struct, frozen=True, omit_defaults=True):
    """A destination's place in the state machine of `warning.py`, and what has happened to it."""

    state: DestinationState = "on_track"
    cause: Cause = Cause()
    grace_until_s: float | None = None
    """Until then it is only at risk, although it has no plan."""
    excused: bool = False
    """The `will_miss` that stands has named a loss."""


_UNTROUBLED = Standing()


class RequestRecord(Struct, omit_defaults=True):
    id: str
    key: str
    body: bytes
    """The hash of the submission, to tell a retry from a reused key. Earlier versions saved the submission itself."""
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
    standings: dict[str, Standing] = {}
    """By destination. One that is left out has met no trouble, or has landed in time."""
    lost_last_copy: Failure | None = None
    """The latest failure that destroyed chunks which no other site held."""
    state: RequestState = "active"
    ended_s: float | None = None
    dropped: list[str] = []
    """The destinations that the cluster file no longer has."""
    warned: dict[str, str] = {}
    """Only in a ledger from before `standings`, into which it is moved at once."""

    def __post_init__(self) -> None:
        while self.warned:
            site, text = self.warned.popitem()
            self.standings[site] = Standing("will_miss", Cause(delay=Untyped(text)))

    def standing(self, site: str) -> Standing:
        """Where a destination stands that has not landed."""
        return self.standings.get(site, _UNTROUBLED)

    @property
    def alert(self) -> DestinationState | None:
        """The gravest warning that stands for any destination."""
        states = {standing.state for standing in self.standings.values()} if self.state == "active" else ()
        return "will_miss" if "will_miss" in states else "at_risk" if "at_risk" in states else None

    @property
    def due_s(self) -> float:
        return self.promised_s or self.deadline_s

    @property
    def summary(self) -> str:
        sites = len(self.destinations)
        return f"{self.dataset.folder}, {format_size(self.dataset.size_bytes)} to {sites} site{'s' * (sites > 1)}"

    @property
    def waiting(self) -> list[str]:
        return [site for site in self.destinations if site not in self.completed_s and site not in self.dropped]


class PlanRecord(Struct, frozen=True):
    links: list[tuple[str, str]]
    origin: int
    bookings: bytes
    """Columns of 32-bit numbers: position in `links`, round less `origin`, first chunk, end chunk."""
    served: list[str]
    end_round: int
    round_s: float | None = None
    """The length of the rounds that it counts in. Earlier versions saved that once, in the `ClusterRecord`."""
    sites: list[str] = []
    work: bytes = b""
    """Columns of 32-bit numbers: position in `sites`, task, first and end step counted from `end_round`, and share."""


def plan_record(promise: Promise, backbone: Backbone, round_s: float) -> PlanRecord:
    plan = promise.plan
    links, rows = sorted(plan.routes), plan.bookings.copy()
    origin = int(plan.first_round) if links else 0
    rows[:, LINK], rows[:, ROUND] = np.searchsorted(links, rows[:, LINK]), rows[:, ROUND] - origin
    served, ends = [backbone.names[site] for site in sorted(plan.served)], [backbone.ends[link] for link in links]
    record = PlanRecord(ends, origin, rows.T.astype("<i4").tobytes(), served, promise.end_round, round_s)
    return _with_work(record, plan.work, backbone) if len(plan.work) else record


def _with_work(record: PlanRecord, work: Ints, backbone: Backbone) -> PlanRecord:
    rows = work.copy()
    sites, rows[:, SITE] = np.unique(work[:, SITE], return_inverse=True)
    rows[:, FIRST_STEP : END_STEP + 1] -= record.end_round * STEPS_PER_ROUND
    names = [backbone.names[site] for site in sites.tolist()]
    return msgspec.structs.replace(record, sites=names, work=rows.T.astype("<i4").tobytes())


def _work_from(record: PlanRecord, backbone: Backbone) -> Ints:
    """Work at a site that has left the cluster file is dropped."""
    if not record.work:
        return NO_WORK
    rows = np.ascontiguousarray(np.frombuffer(record.work, "<i4").reshape(5, -1).T, np.int64)
    rows[:, SITE] = np.array([backbone.site.get(name, -1) for name in record.sites], np.int64)[rows[:, SITE]]
    rows[:, FIRST_STEP : END_STEP + 1] += record.end_round * STEPS_PER_ROUND
    known: Ints = rows[rows[:, SITE] >= 0]
    return known


def plan_from(record: PlanRecord, backbone: Backbone) -> Plan:
    rows = np.ascontiguousarray(np.frombuffer(record.bookings, "<i4").reshape(4, -1).T, np.int64)
    rows[:, LINK] = np.array([backbone.link[ends] for ends in record.links], np.int64)[rows[:, LINK]]
    rows[:, ROUND] += record.origin
    served = frozenset(backbone.site[name] for name in record.served if name in backbone.site)
    return Plan(rows, served, _work_from(record, backbone))


def saved_in(changes: Changes, table: Table, kind: type[_T]) -> Iterator[tuple[str, _T]]:
    """The new and changed records of one table, each with its name."""
    decoder, prefix = msgspec.msgpack.Decoder(kind), f"{table}/"
    for key in sorted(key for key in changes if key.startswith(prefix)):
        if (value := changes[key]) is not None:
            yield key.removeprefix(prefix), decoder.decode(value)


def deleted_in(changes: Changes, table: Table) -> list[str]:
    """The names of one table's deleted records. Some may have come and gone within these changes."""
    prefix = f"{table}/"
    return sorted(
        key.removeprefix(prefix) for key, value in changes.items() if value is None and key.startswith(prefix)
    )


class Outbox:
    """What has changed since the last drain, and the recent events."""

    def __init__(self) -> None:
        self.term = 0
        self._recent: list[Event] = []
        """In order of their numbers."""
        self._own, self._callers = FairShare[int](MAX_EVENTS), FairShare[int](MAX_CALLERS_EVENTS)
        self._changed: dict[str, Struct | None] = {}
        self._fresh: list[Event] = []
        self._held: dict[str, Event] = {}
        self._lowest_number = 1

    def apply(self, changes: Changes) -> None:
        for number in map(int, deleted_in(changes, "event")):
            self._discard(number)
        for event in sorted((event for _, event in saved_in(changes, "event", Event)), key=_NUMBER):
            if (index := bisect_left(self._recent, event.number, key=_NUMBER)) < len(self._recent):
                self._recent[index] = event  # a leader of an earlier version may turn `accepted` into `refused`
            else:
                self._keep(event)
        # A recovered ledger may have lost events, and with them requests, whose numbers must not be used again.
        self._lowest_number = int(changes.get(RECOVERY_KEY) or self._lowest_number)

    @property
    def newest_s(self) -> float:
        """The time of the newest event."""
        return self._recent[-1].at_s if self._recent else 0.0

    def save(self, table: Table, name: str, record: Struct | None) -> None:
        """None deletes. The record is encoded as it is at the next drain."""
        self._changed[f"{table}/{name}"] = record

    @property
    def next_event(self) -> int:
        return max(self._lowest_number, self._recent[-1].number + 1 if self._recent else 1)

    def tell(self, at_s: float, kind: Kind, detail: str, **about: Any) -> None:
        self.release(about.get("request", ""))
        self._append(Event(self.next_event, at_s, kind, detail, term=self.term, **about))

    def hold(self, at_s: float, kind: Kind, detail: str, request: str, **about: Any) -> None:
        """Keeps a request's first event back until it is released, or until there is other news of that request."""
        self._held[request] = Event(0, at_s, kind, detail, request=request, term=self.term, **about)

    def is_held(self, request: str) -> bool:
        return request in self._held

    def release(self, request: str) -> None:
        if event := self._held.pop(request, None):
            at_s = max(event.at_s, self.newest_s)
            self._append(msgspec.structs.replace(event, number=self.next_event, at_s=at_s))

    def _append(self, event: Event) -> None:
        self._fresh.append(event)
        self.save("event", f"{event.number:012}", event)
        self._keep(event)

    def _keep(self, event: Event) -> None:
        self._recent.append(event)
        reporter = event.link or event.site if event.kind in ("site_trouble", "capacity_measured") else None
        share = self._callers if event.who or reporter else self._own
        for number in share.put((event.who, reporter), event.number):
            self._discard(number)
            self.save("event", f"{number:012}", None)

    def _discard(self, number: int) -> None:
        index = bisect_left(self._recent, number, key=_NUMBER)
        if index < len(self._recent) and self._recent[index].number == number:
            del self._recent[index]
        self._own.discard(number)
        self._callers.discard(number)

    def events(self, after: int, limit: int) -> list[Event]:
        start = bisect_right(self._recent, after, key=_NUMBER)
        return self._recent[start : start + limit]

    def drain_changes(self) -> dict[str, bytes | None]:
        changes = {key: msgspec.msgpack.encode(record) if record else None for key, record in self._changed.items()}
        self._changed = {}
        return changes

    def drain_events(self) -> list[Event]:
        events, self._fresh = self._fresh, []
        return events


def read_format(changes: Changes) -> ClusterRecord | None:
    """Refuses a ledger that this controller would misread."""
    record = next((record for _, record in saved_in(changes, "cluster", ClusterRecord)), None)
    if record and record.format != FORMAT:
        raise Invalid("ledger", f"it has format {record.format}, and this controller reads format {FORMAT}")
    return record
