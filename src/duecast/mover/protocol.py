"""What neighbours say to each other: msgpack, on one WebSocket for each direction of a link, opened by the receiver.

The receiver says which datasets it watches, and hears of every change in what the sender holds of them. It asks for
chunks that it knows to be there, a few ahead. The sender answers in order, in small pieces, at the lower of the two
ends' rates.
"""

from typing import Annotated, TypeAlias, TypeVar

import msgspec
from msgspec import Meta, Struct

from duecast.model.chunks import MAX_CHUNKS
from duecast.model.dataset import DatasetId
from duecast.model.errors import Invalid
from duecast.model.orders import ChunkNumber, Count

MANIFEST = -1
"""The manifest is asked for like a chunk, under this number."""
MAX_ASKS = 64
MAX_WATCHED = 1 << 16
MAX_PIECE_BYTES = 4 << 20
MAX_FRAME_BYTES = 10 << 20

Runs: TypeAlias = Annotated[tuple[tuple[ChunkNumber, ChunkNumber], ...], Meta(max_length=MAX_CHUNKS // 2)]
Moment: TypeAlias = Annotated[float, Meta(ge=-1e12, le=1e12)]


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


class Cancel(_Message, frozen=True):
    serial: Count


class Probe(_Message, frozen=True):
    """Send a short burst of filler at this rate."""

    rate_bps: Count


class Ping(_Message, frozen=True):
    sent_s: Moment


class Pong(_Message, frozen=True):
    ping_s: Moment
    sent_s: Moment
    lag_s: Annotated[float, Meta(ge=0, le=1e6)]
    """How late the sender has lately been in its own work."""


class Have(_Message, frozen=True):
    """The sender has this manifest. Its chunks are those told so far, less `lost`, plus `gained`."""

    dataset: DatasetId
    lost: Runs
    gained: Runs

    def __post_init__(self) -> None:
        if any(first > end for first, end in (*self.lost, *self.gained)):
            raise ValueError("a run ends before it begins")


class Piece(_Message, frozen=True):
    serial: Count
    sent_s: Moment
    """On the sender's own clock. Only differences mean anything."""
    last: bool
    data: memoryview


class Refusal(_Message, frozen=True):
    """The chunk is gone, or damaged. What was sent for this ask is not to be trusted."""

    serial: Count


class Filler(_Message, frozen=True):
    last: bool
    data: memoryview


ToSender: TypeAlias = Watch | Pace | Ask | Cancel | Probe | Ping
ToReceiver: TypeAlias = Have | Piece | Refusal | Filler | Pong

encode = msgspec.msgpack.Encoder().encode
TO_SENDER: msgspec.msgpack.Decoder[ToSender] = msgspec.msgpack.Decoder(ToSender)
TO_RECEIVER: msgspec.msgpack.Decoder[ToReceiver] = msgspec.msgpack.Decoder(ToReceiver)

_T = TypeVar("_T")


def encode_apart(message: ToReceiver) -> tuple[bytes, bytes | memoryview]:
    """Joined, they are what `encode` gives. A large piece's data is not copied."""
    if not isinstance(message, Piece) or len(message.data) < 1 << 16:
        return encode(message), b""
    # The data comes last. In place of the two bytes of an empty binary goes the start of one with a 32-bit length.
    empty = encode(msgspec.structs.replace(message, data=memoryview(b"")))
    return empty[:-2] + b"\xc6" + len(message.data).to_bytes(4), message.data


def decode(decoder: msgspec.msgpack.Decoder[_T], frame: object) -> _T:
    if not isinstance(frame, bytes | memoryview):
        raise Invalid("message", "is not a binary frame")
    try:
        return decoder.decode(frame)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Invalid("message", str(error)) from None
