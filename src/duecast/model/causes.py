"""Why a promise is in danger, as typed facts. Only `describe` turns them into words, and nothing reads words back.

A *failure* is something that broke. It becomes a *loss* for one destination only if it takes capacity or data that this
destination's plan relies on. A *cause* is all that is known of one destination: its losses, a delay that no failure
explains, and the failures that block it now. A cause without losses says that no failure made the copy late.
"""

from collections.abc import Container
from typing import Annotated, Literal, TypeAlias

from msgspec import Meta, Struct

from duecast.model.units import format_rate, format_time

MAX_NAMED = 3
"""The most failures that one sentence names."""
MAX_ERROR_LENGTH = 200
NO_FAILURE = "no failure is known, so the promise may have been wrong"


class _Fact(Struct, frozen=True, tag_field="kind", omit_defaults=True):
    """In JSON, `kind` tells the types apart."""


class LinkFailed(_Fact, frozen=True, tag="link_failed"):
    """One direction of a link carries less than was planned for it. Planned maintenance is no failure."""

    link: tuple[str, str]
    rate_bps: int
    measured: bool
    """The movers measured it. Otherwise an operator declared it."""

    def __str__(self) -> str:
        return f"link {'-'.join(self.link)} fell to {format_rate(self.rate_bps)}"


class SiteDown(_Fact, frozen=True, tag="site_down"):
    site: str

    def __str__(self) -> str:
        return f"site {self.site} is down"


class MoverRestarted(_Fact, frozen=True, tag="mover_restarted"):
    """A mover of the site started again or was lost, which may be too brief for the site to be called down."""

    site: str

    def __str__(self) -> str:
        return f"the mover of site {self.site} restarted"


class ChunksLost(_Fact, frozen=True, tag="chunks_lost"):
    """Chunks in a site's own store, or in a replica, are damaged or gone."""

    site: str

    def __str__(self) -> str:
        return f"site {self.site} lost chunks that it had verified"


class SourceChanged(_Fact, frozen=True, tag="source_changed"):
    """The files of a published original are no longer what was published."""

    site: str

    def __str__(self) -> str:
        return f"the published files at site {self.site} have changed, or can no longer be read"


class DiskFull(_Fact, frozen=True, tag="disk_full"):
    site: str

    def __str__(self) -> str:
        return f"site {self.site} has no room left"


class StorageFailed(_Fact, frozen=True, tag="storage_failed"):
    """A site's disk or bucket returns errors."""

    site: str
    error: Annotated[str, Meta(max_length=MAX_ERROR_LENGTH)]

    def __str__(self) -> str:
        return f"the storage of site {self.site} failed ({self.error})"


class ClusterFileChanged(_Fact, frozen=True, tag="cluster_file_changed"):
    """A leader took over with a cluster file that gives less capacity than the promises were made with."""

    setting: Literal["rate", "disk_rate", "reserve", "payload_share", "round"]
    before: float | None
    """None if there was no limit."""
    after: float
    link: tuple[str, str] | None = None
    site: str | None = None

    def __str__(self) -> str:
        if self.link or self.site:
            rates = f"from {format_rate(round(self.before))} " if self.before else ""
            rates += f"to {format_rate(round(self.after))}"
            return f"the cluster file lowered the {self.setting} of {_place(self.link, self.site)} {rates}"
        if self.setting == "round":
            return "the length of a slot was changed in the cluster file"
        return f"the cluster file changed {self.setting} from {self.before} to {self.after}"


class RemovedFromClusterFile(_Fact, frozen=True, tag="removed_from_cluster_file"):
    """A leader took over with a cluster file that lacks this site, or this link."""

    link: tuple[str, str] | None = None
    site: str | None = None

    def __str__(self) -> str:
        return f"{_place(self.link, self.site)} was removed from the cluster file"


class ControllersAway(_Fact, frozen=True, tag="controllers_away"):
    """No controller led, for want of controllers or of the ledger, when bookings should have been ordered."""

    until_s: float

    def __str__(self) -> str:
        return f"no controller led in time to order its bookings; one took over at {format_time(self.until_s)}"


SiteFailure: TypeAlias = DiskFull | StorageFailed
"""The failures that hold up a site's work, and that only its mover can see."""
Failure: TypeAlias = (
    LinkFailed
    | SiteDown
    | MoverRestarted
    | ChunksLost
    | SourceChanged
    | SiteFailure
    | ClusterFileChanged
    | RemovedFromClusterFile
    | ControllersAway
)


class Reliance(Struct, frozen=True):
    """Bookings on one link that were to bring a destination some of its chunks, there or further on."""

    link: tuple[str, str]
    start_s: float
    end_s: float


class Loss(Struct, frozen=True, omit_defaults=True):
    """A failure took capacity or data that this destination's plan relied on."""

    failure: Failure
    since_s: float
    """When the controllers learned of the failure."""
    relied_on: Reliance | None = None
    """The bookings that it took. None if it took data, or struck the destination itself."""


class Overdue(_Fact, frozen=True, tag="overdue"):
    """Booked chunks that the sender held did not arrive in time. That says nothing against the link."""

    relied_on: Reliance
    at_s: float

    def __str__(self) -> str:
        return f"chunks that were booked to reach {self.relied_on.link[1]} are overdue"


class NotLanded(_Fact, frozen=True, tag="not_landed"):
    """The destination has every chunk, and has not finished landing or checking the tree."""

    site: str

    def __str__(self) -> str:
        return f"site {self.site} has not put the files in place"


class Untyped(_Fact, frozen=True, tag="untyped"):
    """A warning in a ledger from before causes had types."""

    text: str

    def __str__(self) -> str:
        return self.text


class Cause(Struct, frozen=True, omit_defaults=True):
    losses: tuple[Loss, ...] = ()
    """The latest first. They are history, and outlast their failures."""
    delay: Overdue | NotLanded | Untyped | None = None
    """Work that was not done in time, after the last loss and with no failure known in that place."""
    blockers: tuple[Failure, ...] = ()
    """What keeps the destination from landing at all just now, whatever made it late. There is then no estimate."""
    in_reserve: Reliance | None = None
    """Its bookings that share a link's reserve just now. Only a repair books there, its own or another promise's."""


def describe(cause: Cause, down: Container[str]) -> str:
    """What made the destination late, or may. `down` has the sites that are down now."""
    losses = _listed([_in_hindsight(loss.failure, down) for loss in cause.losses])
    if cause.delay is None or isinstance(cause.delay, Untyped):
        history = losses or str(cause.delay or "")
    else:
        history = f"{cause.delay}, after {losses}" if losses else f"{cause.delay}; {NO_FAILURE}"
    reserve = ""
    if cause.in_reserve:
        reserve = f"link {'-'.join(cause.in_reserve.link)} is booked into its reserve for repairs"
    return "; ".join(filter(None, (history, reserve))) or f"it has less room than it was promised; {NO_FAILURE}"


def describe_blockers(cause: Cause) -> str:
    """Empty if nothing blocks the destination."""
    last_copy = ", and no other site is known to hold them"
    return _listed([f"{each}{last_copy * isinstance(each, ChunksLost | SourceChanged)}" for each in cause.blockers])


def _in_hindsight(failure: Failure, down: Container[str]) -> str:
    """A loss outlasts its failure, and must then not sound like a blocker."""
    if isinstance(failure, SiteDown) and failure.site not in down:
        return f"site {failure.site} was down"
    return f"site {failure.site} ran out of room" if isinstance(failure, DiskFull) else str(failure)


def _place(link: tuple[str, str] | None, site: str | None) -> str:
    return f"link {'-'.join(link)}" if link else f"site {site}"


def _listed(phrases: list[str]) -> str:
    phrases = list(dict.fromkeys(phrases))
    more = [f"{len(phrases) - MAX_NAMED} more"] if len(phrases) > MAX_NAMED else []
    return ", and ".join(phrases[:MAX_NAMED] + more)
