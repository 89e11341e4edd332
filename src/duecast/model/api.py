"""The bodies of the HTTP API: what users ask, and what they are told."""

from datetime import datetime
from typing import Annotated, Literal, TypeAlias

from msgspec import Meta, Struct

from duecast.model.causes import Cause
from duecast.model.dataset import Dataset, Name, Size
from duecast.model.orders import Job, MoverState
from duecast.model.resources import Speeds

Time = Annotated[datetime, Meta(tz=True)]
Text = Annotated[str, Meta(max_length=256)]
Destinations = Annotated[tuple[Text, ...], Meta(min_length=1, max_length=4096, description="Sites or groups.")]
RequestState = Literal["refused", "active", "complete", "complete_late", "cancelled"]
DestinationState = Literal["on_track", "at_risk", "will_miss", "complete", "complete_late", "cancelled"]


class Caller(Struct, frozen=True):
    """Who is asking, as their token says."""

    name: str = "anonymous"
    tenant: str = "default"


Symlinks: TypeAlias = Literal["refuse", "keep", "follow"]
"""What to do with a symbolic link that leaves the published tree. Links that stay inside it are always kept."""


class Publication(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    site: Text
    path: Annotated[str, Meta(min_length=1, max_length=4096)]
    name: Name | None = None
    symlinks: Annotated[
        Symlinks,
        Meta(description="For links that leave the tree: refuse them, keep them, or copy what they lead to."),
    ] = "refuse"


class Terms(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Where to, and by when: exactly one of `deadline`, `within_s` and `asap`."""

    destinations: Destinations
    deadline: Time | None = None
    within_s: Annotated[float, Meta(gt=0, le=10**9)] | None = None
    asap: bool = False
    """Promise the earliest finish that can be found."""


class Submission(Terms, frozen=True, kw_only=True):
    dataset: Text
    """Its whole id or, if the caller's tenant has published it, its name or a unique start of its id."""
    labels: Annotated[dict[Name, Text], Meta(max_length=16)] = {}


class Question(Terms, frozen=True, kw_only=True):
    """Would it fit? Books nothing."""

    source: Text
    size_bytes: Size
    files: Annotated[int, Meta(ge=1, le=2**40)] = 1
    """Many files take time and space to land. They are taken to be equally large."""


class Claim(Struct, frozen=True):
    """What an earlier promise must still bring across a cut."""

    request: str
    size_bytes: int


class Proof(Struct, frozen=True):
    """Between `start` and `end`, more must enter `sites` than their links can be booked for, whatever the plan."""

    sites: tuple[str, ...]
    start: Time
    end: Time
    bookable_bytes: int
    needed_bytes: int
    claims: tuple[Claim, ...]


class Offer(Struct, frozen=True):
    """Two ways to a yes. Either is accepted if it is taken before anything else changes."""

    deadline: Time | None = None
    """All the destinations, by this later deadline."""
    destinations: tuple[str, ...] = ()
    """These of them, by the deadline that was asked for."""


class Refusal(Struct, frozen=True):
    kind: Literal["does_not_fit", "no_plan_found", "no_space", "site_down", "too_soon", "policy"]
    reason: str
    bottleneck: tuple[tuple[str, str], ...] = ()
    """Links, as (from, to)."""
    proof: Proof | None = None
    offer: Offer | None = None


class Quote(Struct, frozen=True):
    promised: Time | None
    """The finish that would be promised, or None with a refusal."""
    refusal: Refusal | None = None


class DestinationView(Struct, frozen=True):
    site: str
    state: DestinationState
    verified_bytes: int
    estimate: Time | None = None
    """When it is expected. Not a promise. None if nothing can be said, as when the site is down."""
    completed: Time | None = None
    fed_by: tuple[str, ...] = ()
    detail: str = ""
    """Why it waits, or why it will miss."""
    cause: Cause | None = None
    """The facts behind `detail`, if it is at risk, will miss, or was late."""


class Hop(Struct, frozen=True):
    """What is still booked for a request on one link."""

    source: str
    target: str
    size_bytes: int
    start: Time
    end: Time


class RequestView(Struct, frozen=True):
    id: str
    state: RequestState
    dataset: Dataset
    source: str
    submitted: Time
    """When the answer was decided."""
    deadline: Time
    promised: Time | None
    destinations: tuple[DestinationView, ...]
    caller: Caller
    labels: dict[str, str] = {}
    refusal: Refusal | None = None
    hops: tuple[Hop, ...] = ()
    """Left out of lists."""


class RequestPage(Struct, frozen=True):
    requests: tuple[RequestView, ...]
    next: str | None
    """The cursor of the next page."""


class DatasetView(Struct, frozen=True):
    dataset: Dataset
    source: str
    replicas: tuple[str, ...]
    tenants: tuple[str, ...] = ()
    """The tenants that have published this content, and so may ask for it by name."""


class CapacityChange(Struct, frozen=True, forbid_unknown_fields=True):
    """A new rate for both directions of the link from `a` to `b`, or of all the links of `a` if `b` is None."""

    a: Text
    b: Text | None
    rate_bps: Annotated[int, Meta(ge=0, le=10**15)] | None
    """None goes back to the topology's rate."""
    start: Time | None = None
    end: Time | None = None
    daily: bool = False
    """Repeat from `start` to `end` every day."""
    failure: bool = False
    """It has happened, whatever it costs. Any other change is refused if it would break a promise."""
    dry_run: bool = False


class CapacityAnswer(Struct, frozen=True):
    applied: bool
    moved: tuple[str, ...] = ()
    """Requests whose bookings must move, and can."""
    hurt: tuple[str, ...] = ()
    """Requests whose promise a planned change would break."""
    earliest_start: Time | None = None
    """When a refused change could start."""


class SiteView(Struct, frozen=True):
    name: str
    relay: bool
    lat: float
    lon: float
    groups: tuple[str, ...]
    up: bool
    free_bytes: int | None
    clock_offset_s: float | None
    movers: tuple[MoverState, ...] = ()
    """Empty if the site has only one, or is down."""
    speeds: Speeds = Speeds()
    """What new promises count on: the lower of what is declared and what the site's mover reports."""
    measured_speeds: Speeds = Speeds()
    """What the site's mover reports, which leaves a margin below what it has measured."""
    jobs: tuple[Job, ...] = ()
    """The largest publications and verifications that are under way there."""


class LinkView(Struct, frozen=True):
    """One direction of a link."""

    source: str
    target: str
    nominal_bps: int
    declared_bps: int
    measured: bool
    """The movers found the loss; nobody declared it."""
    confirmed: bool
    """At least one end obeys the declared rate."""
    load: float
    """The share of the declared rate that the orders use in this slot."""
    shown_bps: int | None = None
    """The most that it has carried in a speed test, beyond which nothing is promised. None if it is not tested."""
    receiver_busy: bool = False
    """It fell short in its last speed test, and the receiving mover could hardly have taken more."""


class Status(Struct, frozen=True):
    now: Time
    term: int
    slot_s: float
    reserve: float
    active: int
    at_risk: int
    will_miss: int
    sites: tuple[SiteView, ...]
    links: tuple[LinkView, ...]
    leader: str = ""
    rounds: int = 0
    """The number of rounds in a slot."""


class TimetableView(Struct, frozen=True):
    """How much of what can be promised is booked, in percent, for each link in each step of time."""

    start: Time
    step_s: float
    links: tuple[tuple[str, str], ...]
    percent: list[list[int]]
