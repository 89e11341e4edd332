"""What a controller and a mover say to each other: orders go down, inventories come up.

Times are on the leader's clock. A mover converts them with `Orders.clock_s`, and never trusts its own date.
"""

from typing import Annotated, Literal, TypeAlias

from msgspec import Meta, Struct

from duecast.model.causes import SiteFailure
from duecast.model.chunks import MAX_CHUNKS, Chunks, span
from duecast.model.dataset import Dataset, Name
from duecast.model.resources import Space, Speeds
from duecast.model.shards import SHARD_SET_BYTES, chunks_in

ChunkNumber = Annotated[int, Meta(ge=0, le=MAX_CHUNKS)]
Count = Annotated[int, Meta(ge=0, le=2**62)]

KNOCK, FOLLOW, INVITATION = "knock", "follow", "report"
"""A mover knocks, and a standby echoes that or asks for standby inventories. A leader invites the mover to obey it."""

MAX_INVENTORY_BYTES = 1 << 20
"""The largest message that a controller takes from a mover. A site with more to report sends several."""

MAX_TROUBLES = 10
"""In one inventory."""

Rates: TypeAlias = tuple[tuple[float, int], ...]
"""A link's declared rate over time, as (since_s, rate_bps) steps in order. The first step is in force already."""
CLOSED: Rates = ((0.0, 0),)
FAST_BPS = 200_000_000
"""A link of this rate or more has processes of its own, and must pass a speed test before it is promised."""


def rate_at(rates: Rates, time_s: float) -> int:
    return next((rate_bps for since_s, rate_bps in reversed(rates) if since_s <= time_s), rates[0][1])


def incarnation(boot: str, pauses: int) -> str:
    """Names a stretch of time for which a mover has run without a break."""
    return f"{boot}/{pauses}"


class Fetch(Struct, frozen=True, array_like=True, gc=False):
    """Pull these chunks over this link, skipping those already held or on their way."""

    dataset: str
    first: int
    end: int
    round: int
    booked: bool
    """A promise depends on it: once its round has begun it goes before everything that is not booked."""


class Pull(Struct, frozen=True):
    """The orders for one link into the site. The receiving mover alone owns this link's budget.

    It takes the first fetch whose chunk the neighbour holds: booked ones whose round has begun, earliest round
    first, and then the rest as listed. It never waits for a round, and never exceeds the declared rate.
    """

    neighbour: str
    """A mover. Where either site has several, each pair of movers is a link of its own, with a share of the rate."""
    rates: Rates
    probe_bps: int
    """Above the declared rate only when that was lowered on a measurement: try this rate briefly, to see recovery."""
    fetches: tuple[Fetch, ...]
    shards: Annotated[bytes, Meta(max_length=SHARD_SET_BYTES)] | None = None
    """If the site has several movers, this one takes only the chunks in these shards. A little-endian set."""
    speed_test: int = 0
    """If not zero, find out how much of its rate the link can carry, and report that under this number."""

    def owned(self, dataset: str) -> Chunks:
        return -1 if self.shards is None else chunks_in(int.from_bytes(self.shards, "little"), dataset)

    def chunks_of(self, fetch: Fetch) -> Chunks:
        """The chunks of the fetch that are for this mover."""
        first, end = max(fetch.first, 0), min(fetch.end, MAX_CHUNKS)
        return span(first, end) & self.owned(fetch.dataset) if first < end else 0


class Duty(Struct, frozen=True, gc=False):
    """A dataset that an active request needs here. Chunks of other datasets may go, unless landed or published."""

    dataset: Dataset
    promises: tuple[tuple[str, float], ...] = ()
    """(request, promised_s) for each request that names this site. If there is any, land the dataset."""
    booked: bool = True
    """False if every one of them has been given up here. Its local work then goes after all that is booked."""


class Orders(Struct, frozen=True):
    """All that one mover is to do. Replaces any orders with a lower (term, version), and is ignored otherwise."""

    site: str
    term: int
    """The leader's fence in the ledger."""
    version: int
    clock_s: float
    pulls: tuple[Pull, ...]
    serves: dict[str, Rates]
    """The declared rate towards each neighbour. The sender enforces it too, in case the receiver is cut off."""
    duties: tuple[Duty, ...]
    removals: tuple[str, ...] = ()
    """Datasets whose replica is to be deleted. For a published one the mover forgets it, and leaves the files."""
    planned_s: float = 0.0
    """When the last replan behind these orders began. They take in every slot and fault until then."""
    troubles_told: tuple[str, int] = ("", 0)
    """A boot of the site's mover, and how many of its troubles are events in the ledger."""
    readers: dict[str, tuple[str, ...]] | None = None
    """For each neighbour, the datasets that it is ordered to fetch from here. It gets no others. None allows all."""
    steward: bool = True
    """Of the movers that share a store, only the steward lands, deletes and scrubs there."""
    incarnation: str = ""
    """If not empty, the orders' links are closed to a mover that has restarted or paused since it reported this."""


class Holding(Struct, frozen=True, array_like=True, gc=False):
    """All that a site holds of one dataset, verified and durable. No runs means nothing."""

    runs: Annotated[tuple[tuple[ChunkNumber, ChunkNumber], ...], Meta(max_length=MAX_CHUNKS // 2)]
    landed: bool = False
    """The whole directory tree is in place: a replica, or the published original."""
    landed_s: float | None = None
    """When it landed, if the mover knows. A report that an outage delayed then does not make the copy look late."""
    checked_for: tuple[str, ...] = ()
    """The requests that this completes: the tree was put in place, or found intact, after the mover heard of them."""
    allocated: Space | None = None
    """What its chunks, metadata and half-built tree take of the disk, but not a tree that has landed.

    The free space in the same inventory must already lack all of this. If None, the verified chunks are counted.
    """
    changed: bool = False
    """It was published here, and the chunks that it lacks are in files that have changed or cannot be read."""


MoverRole: TypeAlias = Literal["leads", "follows", "away"]
"""A site's steward leads, and its other movers that are at work follow."""


class MoverState(Struct, frozen=True):
    """One of a site's several movers."""

    name: Name
    state: MoverRole
    received_bytes: Count = 0
    """Since it started."""


MAX_JOBS = 4


class Job(Struct, frozen=True):
    """Long work on a site's store, and how far it has got."""

    verb: Literal["publishing", "verifying"]
    subject: str
    """The name of the dataset."""
    size_bytes: Count
    done_bytes: Count = 0


class SpeedTestResult(Struct, frozen=True, array_like=True):
    number: Count
    share: Annotated[float, Meta(ge=0, le=1)]
    """Of the rate in the orders."""
    receiver_busy: bool = False
    """The receiving mover could hardly have taken more."""


class Inventory(Struct, frozen=True):
    """A mover's report, and its heartbeat."""

    site: str
    boot: str
    """New at each start of the mover."""
    number: Count
    """Counts up within a boot. After a gap the controller needs a full inventory."""
    full: bool
    """If so, the site holds nothing else, unless there is `more`. If not, `holdings` has only what has changed."""
    holdings: dict[Annotated[str, Meta(max_length=64)], Holding]
    free_bytes: Count
    clock_s: float = 0.0
    """The mover's own date, from which the leader learns whether its clock is the odd one out."""
    obeying: tuple[Count, Count] = (0, 0)
    """The (term, version) of the orders in force."""
    measured_bps: dict[str, Count] = {}
    """A fresh, sure measurement of the link from each of these neighbours, as a link rate. Zero if it is dead."""
    troubles: tuple[str, ...] = ()
    """What an operator should hear of: a damaged chunk, a changed source file, a full disk."""
    first_trouble: Count | None = None
    """Its number within the boot. They are repeated until orders confirm them, but an older mover sends each once."""
    more: bool = False
    """The next inventory goes on with this one's list. A full inventory ends with the first that has no more."""
    free_inodes: Count | None = None
    """None if the file system has no fixed number."""
    block_bytes: Annotated[int, Meta(ge=1, le=2**22)] = 4096
    """The unit in which the store's file system allocates."""
    speeds: Speeds = Speeds()
    """What the mover is sure of: its latest measurements, less a margin. Repeated in every inventory."""
    failures: Annotated[tuple[SiteFailure, ...], Meta(max_length=8)] = ()
    """The latest of each kind within the last slot. Every inventory repeats them, so a new leader knows too."""
    standby: bool = False
    """It is for a controller that the mover does not obey, and has neither measurements nor troubles."""
    mover: str = ""
    """Which of the site's movers this is. Empty for the first."""
    pauses: Count = 0
    """How often it has stood still since its start, long enough for the leader to have given its work to others."""
    received_bytes: Count = 0
    speed_tests: dict[str, SpeedTestResult] | None = None
    """By neighbour, those that the orders ask for and that have ended. None from a mover that runs none."""
    store: Annotated[str, Meta(max_length=64)] = ""
    """Tells which of the site's movers share a store. Except at a relay, one that has another is given no work."""
    stalled: bool = False
    """That store does not answer it."""
    is_behind: bool = False
    """It may not have seen all that others have written there. A steward has, soon after it is appointed."""
    jobs: Annotated[tuple[Job, ...], Meta(max_length=MAX_JOBS)] = ()
    """The largest of those under way."""
