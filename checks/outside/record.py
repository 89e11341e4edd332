"""What was seen from outside. Every time is this machine's clock, unless it is inside an answer."""

from datetime import datetime
from typing import Any, Literal

from msgspec import Struct

Json = dict[str, Any]
Harm = Literal["capacity", "controller", "quorum", "nothing"]
"""What a fault may cost: a promise; a failover; every answer while it lasts; or nothing at all."""

SLOT_S, CHUNK_BYTES, RATE_BPS = 10.0, 125_000, 10**7
LINKS = tuple(tuple(pair) for pair in ["ar", "ab", "ac", "br", "bs", "cs", "cd", "ds", "rs", "re", "ef", "sf", "rg"])
SOURCES, SINKS, RELAYS = tuple("abcd"), tuple("efg"), tuple("rs")
LEAF = ("g", "rg")
"""A site with one link, and that link. No copy to anywhere else needs them."""
MOVER_COUNTS = {"a": 3, "b": 2, "r": 2, "s": 3, "e": 3, "f": 2}
"""How many movers these sites have in the phases `machines` and `silences`."""
CRITICAL_S = {"machines": SLOT_S / 10, "silences": SLOT_S / 8}
"""The phases with several movers, and when a third of their faults end: just before, or as, a mover is given up."""
ROUND_S = SLOT_S / 4
SILENCE_S = SLOT_S / 4
"""After this a site counts as down."""
WIRE_BPS = 2 * RATE_BPS
"""Wires are faster than declared. Otherwise the kernel would keep the promise about capacity for Duecast."""
SKEW_S = 240
HOOKED = ("accepted", "at_risk", "will_miss", "on_track", "leader")
"""The events that our webhook asks for."""
DRILLS, APART = "drills", "apart"
"""The phase that tries one statement at a time, and the one on separate machines."""
NEVER_S = 1e18
ENDED = ("refused", "complete", "complete_late", "cancelled")
LANDED = ("complete", "complete_late")


class Call(Struct):
    """One HTTP exchange. Status 0 is no answer."""

    purpose: str
    controller: str
    key: str | None
    sent_s: float
    answered_s: float
    status: int
    body: Json
    clock: str = ""
    """The header `Duecast-Clock`."""


class Ask(Struct):
    """A call that was repeated, with the same key, until it had a definite answer."""

    purpose: str
    path: str
    key: str | None
    question: Json | None
    sent_s: float
    answered_s: float
    status: int
    body: Json


class Heard(Struct):
    controller: str
    heard_s: float
    event: Json


class Look(Struct):
    """A replica, hashed because it was reported complete for `request`, or with None because it appeared."""

    dataset: str
    site: str
    request: str | None
    start_s: float
    end_s: float
    difference: str


class Stay(Struct):
    """A replica's folder existed. It was last seen missing at `absent_s`."""

    dataset: str
    site: str
    absent_s: float
    seen_s: float
    gone_s: float = NEVER_S


class Fault(Struct):
    kind: str
    harm: Harm
    targets: list[str]
    start_s: float
    end_s: float = NEVER_S
    detail: str = ""
    struck_s: float | None = None
    """By when it was dead or frozen, or its disk was emptied or rolled back."""
    mended_s: float = NEVER_S
    """When we began to bring back one of a site's several movers."""
    proof: str = ""
    """On separate machines: what shows that it hit."""


class Limit(Struct):
    """From `start_s` to `end_s`, the link's declared rate was certainly no more than this."""

    link: list[str]
    rate_bps: int
    start_s: float
    end_s: float
    failure: bool = False


class Receipt(Struct):
    """A chunk that a site verified, by its movers' `--record`."""

    site: str
    sender: str
    dataset: str
    chunk: int
    size_bytes: int
    """Without what had come before, over any link."""
    at_s: float
    freed_s: float = NEVER_S


class Booking(Struct, frozen=True, array_like=True):
    """A site is ordered to fetch a run of chunks from `sender`, in the round that begins at `start_s`."""

    sender: str
    site: str
    start_s: float
    first: int
    end: int


class Booked(Struct):
    """All of a site's bookings for a dataset from `at_s` on, by its movers' `--record`."""

    site: str
    dataset: str
    at_s: float
    bookings: list[Booking]


class Holding(Struct):
    """How many chunks of each dataset a mover found when it started, by its `--record`."""

    site: str
    at_s: float
    chunks: dict[str, int]


class Hook(Struct):
    """A delivery to our webhook."""

    event: Json
    signed: bool
    taken: bool


class Drill(Struct):
    """One statement of the documents, put to the test."""

    claim: str
    expected: object
    observed: object


class Sample(Struct):
    at_s: float
    load: float
    sent_bytes: dict[str, int]
    """By the names of a link's two ends, the sender's first."""
    took_s: float = 0.0
    """The counters were read at most this long before `at_s`."""


class Intrusion(Struct):
    what: str
    got_in: bool


class Record(Struct):
    phase: str
    seed: int
    calls: list[Call] = []
    asks: list[Ask] = []
    heard: list[Heard] = []
    looks: list[Look] = []
    last_looks: list[Look] = []
    """Just before we removed the replica."""
    stays: list[Stay] = []
    receipts: list[Receipt] = []
    booked: list[Booked] = []
    holdings: list[Holding] = []
    hooks: list[Hook] = []
    drills: list[Drill] = []
    unconfirmed: list[str] = []
    """Faults of the programme of which the evidence shows no trace."""
    faults: list[Fault] = []
    limits: list[Limit] = []
    samples: list[Sample] = []
    intrusions: list[Intrusion] = []
    final: dict[str, Json] = {}
    """Every request that the cluster lists after all has healed."""
    left_bytes: dict[str, int] = {}
    """What each relay still stores then."""
    crashed: list[str] = []


def seconds(rfc3339: str) -> float:
    return datetime.fromisoformat(rfc3339).timestamp()
