"""The lines of a history, in the scenario's units. Other events, and other fields, are ignored."""

from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Annotated, TypeAlias, get_args

import msgspec
from msgspec import Meta, Struct, field

from duecast.model.causes import Cause
from duecast.model.chunks import MAX_CHUNKS
from duecast.model.errors import Invalid

ChunkNumber = Annotated[int, Meta(ge=0, le=MAX_CHUNKS)]
Runs: TypeAlias = tuple[tuple[ChunkNumber, ChunkNumber], ...]


class _Line(Struct, frozen=True, gc=False, tag_field="event"):
    t: float


class Settings(_Line, frozen=True, tag="settings"):
    slot_s: float
    rounds: Annotated[int, Meta(gt=0)]
    payload_share: float
    reserve: float
    ahead_slots: int = 12


class Accepted(_Line, frozen=True, tag="accepted"):
    request: str
    wait_s: float
    promised_s: float
    chunks: ChunkNumber
    chunk_tb: float


class Claim(Struct, frozen=True):
    request: str
    tb: float


class Proof(Struct, frozen=True):
    sites: frozenset[str]
    start: float
    end: float
    claims: tuple[Claim, ...]


class Refused(_Line, frozen=True, tag="refused"):
    request: str
    wait_s: float
    proof: Proof | None = None


class Scheduled(_Line, frozen=True, tag="scheduled"):
    sender: str = field(name="from")
    receiver: str = field(name="to")
    slot: int
    tb: float


class Transfer(_Line, frozen=True, tag="transfer"):
    request: str
    sender: str = field(name="from")
    receiver: str = field(name="to")
    start: float
    chunks: Runs


class Complete(_Line, frozen=True, tag="complete"):
    request: str
    site: str


class WillMiss(_Line, frozen=True, tag="will_miss"):
    request: str
    site: str
    cause: str = ""
    why: Cause | None = None


class OnTrack(_Line, frozen=True, tag="on_track"):
    request: str
    site: str


class Dropped(_Line, frozen=True, tag="dropped"):
    request: str
    site: str
    chunks: Runs


class Booking(Struct, frozen=True, array_like=True, gc=False):
    """A run of chunks on one link, in the round that begins at `start_s`."""

    sender: str
    receiver: str
    start_s: float
    first: ChunkNumber
    end: ChunkNumber


class Booked(_Line, frozen=True, tag="booked"):
    """A request's bookings from `since_s` on. They replace its earlier ones: those into `site`, or else all of them."""

    request: str
    since_s: float
    bookings: tuple[Booking, ...]
    site: str | None = None


Event: TypeAlias = (
    Settings | Accepted | Refused | Booked | Scheduled | Transfer | Complete | WillMiss | OnTrack | Dropped
)
_KNOWN = {kind.__struct_config__.tag for kind in get_args(Event)}


class _Any(Struct):
    event: str


def parse_history(lines: Iterable[bytes]) -> list[Event]:
    decode = msgspec.json.Decoder(Event).decode
    events: list[Event] = []
    for number, line in enumerate(lines, 1):
        try:
            events.append(decode(line))
        except msgspec.DecodeError as error:
            if not _is_foreign(line):
                raise Invalid(f"history line {number}", str(error)) from None
    return events


def read_history(path: Path) -> list[Event]:
    try:
        with path.open("rb") as file:
            return parse_history(file)
    except OSError as error:
        raise Invalid("history", str(error)) from None


def convert_history(events: Iterable[Mapping[str, object]]) -> list[Event]:
    return parse_history(map(msgspec.json.encode, events))


def _is_foreign(line: bytes) -> bool:
    try:
        return msgspec.json.decode(line, type=_Any).event not in _KNOWN
    except msgspec.DecodeError:
        return not line.strip()
