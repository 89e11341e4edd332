"""What neighbours say to each other. For each direction of a link the receiver opens all the connections.

*Messages* are msgpack, on a WebSocket that carries no data. The receiver says which datasets it watches, and hears of
every change in what the sender holds of them. It asks for chunks that it knows to be there, a few ahead.

Each ask names a *lane*, which is as much of a link as one core can serve. The sender answers a lane's asks in order, in
*pieces*, at the lower of the two ends' rates. A lane has as many TLS *streams* as the length of the path needs. Its
pieces are cut into *frames*, which go over any of its streams, and are put back in order.
"""

import math
import struct
from typing import Annotated, NamedTuple, TypeAlias, TypeVar

import msgspec
from msgspec import Meta, Struct

from duecast.model.chunks import MAX_CHUNKS
from duecast.model.dataset import DatasetId
from duecast.model.errors import Invalid
from duecast.model.orders import ChunkNumber, Count

MANIFEST = -1
"""The manifest is asked for like a chunk, under this number."""
TEST_LOAD, FILLER = 2**64 - 2, 2**64 - 1
"""The serials of the frames of a speed test, and of a probe."""
MAX_ASKS = 1024
MAX_WATCHED = 1 << 16
MAX_MESSAGE_BYTES = 10 << 20

LINK_PATH = "/v1/link"
LANE_BPS = 10**9
"""A link has a lane for each of these. A core can do two or three times as much."""
MAX_LANES, MAX_STREAMS = 64, 128
"""For a link, and for a lane."""
STREAM_PREFACE = struct.Struct("!8s16sBB")
"""A stream opens with STREAM_MARK, the ticket of its WebSocket, its lane, and how many streams that has. TLS follows.
This much is in the clear because only a bare socket can be handed to a worker process."""
STREAM_MARK = b"\0duecast"
FRAME_HEADER = struct.Struct("!IQI???d")
"""The fields of `Frame`."""
MAX_FRAME_BYTES = (1 << 18) - FRAME_HEADER.size

Runs: TypeAlias = Annotated[tuple[tuple[ChunkNumber, ChunkNumber], ...], Meta(max_length=MAX_CHUNKS // 2)]
Moment: TypeAlias = Annotated[float, Meta(ge=-1e12, le=1e12)]
LaneNumber: TypeAlias = Annotated[int, Meta(ge=0, lt=MAX_LANES)]


def lanes_for(rate_bps: int) -> int:
    return max(1, min(math.ceil(rate_bps / LANE_BPS), MAX_LANES))


class Frame(NamedTuple):
    """What comes before some bytes of a piece."""

    number: int
    """Counts the lane's frames, in 32 bits."""
    serial: int
    size_bytes: int
    ends_piece: bool
    ends_chunk: bool
    held_up: bool
    """The network has made the sender wait during this piece."""
    ready_s: float
    """When it would have left, had the network never made the sender wait. Only differences mean anything."""


class _Message(Struct, frozen=True, array_like=True, tag=True, gc=False):
    pass


class Watch(_Message, frozen=True):
    start: tuple[DatasetId, ...]
    stop: tuple[DatasetId, ...] = ()


class Pace(_Message, frozen=True):
    """The whole link's declared rate, as the receiver knows it. Nothing is sent before the first."""

    rate_bps: Count


class Ask(_Message, frozen=True):
    serial: Count
    dataset: DatasetId
    chunk: Annotated[int, Meta(ge=MANIFEST, lt=MAX_CHUNKS)]
    offset: Count
    """So many bytes of it are here already."""
    lane: LaneNumber = 0


class Cancel(_Message, frozen=True):
    serial: Count


class Probe(_Message, frozen=True):
    """Send a short burst of filler at this rate."""

    rate_bps: Count


class Fill(_Message, frozen=True):
    """For a speed test: use all of the link's rate for this long."""

    duration_s: Annotated[float, Meta(ge=0, le=300)]


class Ping(_Message, frozen=True):
    sent_s: Moment


class Pong(_Message, frozen=True):
    ping_s: Moment
    sent_s: Moment
    lag_s: Annotated[float, Meta(ge=0, le=1e6)]
    """How late the sender has lately been in its own work."""
    frames: dict[LaneNumber, Count] = {}
    """How many it has begun to send on each lane."""


class Have(_Message, frozen=True):
    """The sender has this manifest. Its chunks are those told so far, less `lost`, plus `gained`."""

    dataset: DatasetId
    lost: Runs
    gained: Runs

    def __post_init__(self) -> None:
        if any(first > end for first, end in (*self.lost, *self.gained)):
            raise ValueError("a run ends before it begins")


class Refusal(_Message, frozen=True):
    """The chunk is gone, or damaged. What was sent for this ask is not to be trusted."""

    serial: Count


ToSender: TypeAlias = Watch | Pace | Ask | Cancel | Probe | Fill | Ping
ToReceiver: TypeAlias = Have | Refusal | Pong

encode = msgspec.msgpack.Encoder().encode
TO_SENDER: msgspec.msgpack.Decoder[ToSender] = msgspec.msgpack.Decoder(ToSender)
TO_RECEIVER: msgspec.msgpack.Decoder[ToReceiver] = msgspec.msgpack.Decoder(ToReceiver)

_T = TypeVar("_T")


def decode(decoder: msgspec.msgpack.Decoder[_T], frame: object) -> _T:
    if not isinstance(frame, bytes | memoryview):
        raise Invalid("message", "is not a binary frame")
    try:
        return decoder.decode(frame)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Invalid("message", str(error)) from None
