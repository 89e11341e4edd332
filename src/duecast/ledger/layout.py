"""How the map lies in etcd. Under the cluster's prefix:

    leader                                 who leads; it vanishes with that controller's lease
    head                                   the format, and the position at which the log ends
    forced                                 the date of a forced recovery, until a leader has put it in the map
    removing                               the last etcd member whose removal was begun
    log/<offset>                           an entry: one batch of changes, or the count of its pages
    log-pages/<offset>/<term>/<n>
    snapshots/<offset>                     an entry whose batch is the whole map; the last one counts
    snapshots-pages/<offset>/<term>/<n>

Pages mean nothing until their entry is written. A key of the log or of a snapshot never gets a second value, and
is deleted only below a later snapshot, so a write that arrives twice or late does no harm.

Offsets count stored bytes. A range of offsets is thus a read of bounded size, and the distance from the last
snapshot says when the next is due.
"""

import asyncio
from collections.abc import Mapping
from typing import Literal

import msgspec
import zstandard
from msgspec import Struct

from duecast.model.errors import DuecastError

FORMAT = 1
PAGE_BYTES = 512 * 1024
"""A third of etcd's limit on a request, so that one page holds up other writes only briefly."""
_ENTRY_OVERHEAD_BYTES = 512
"""About what etcd spends on an entry's key and on the version of the head that goes with it."""
_INLINE_WORK_BYTES = 256 * 1024

Changes = Mapping[str, bytes | None]
Shelf = Literal["log", "snapshots"]


class Unreadable(DuecastError):
    """The ledger is damaged, or of another format. Guessing could break promises, so the controller stops."""


class Position(Struct, frozen=True, array_like=True):
    """A point in the log. With the term, it also tells apart the histories before and after a forced recovery."""

    offset: int = 0
    term: int = 0

    def after(self, batch: bytes, term: int) -> "Position":
        return Position(self.offset + len(batch) + _ENTRY_OVERHEAD_BYTES, term)


class Entry(Struct, frozen=True, array_like=True):
    """Takes the map from `start` to `end`. A snapshot starts from nothing."""

    start: Position
    end: Position
    batch: bytes = b""
    pages: int = 0


class Keys:
    def __init__(self, prefix: str) -> None:
        self._prefix = prefix
        self.leader, self.head, self.unused = f"{prefix}/leader", f"{prefix}/head", f"{prefix}/unused"
        self.forced, self.removing = f"{prefix}/forced", f"{prefix}/removing"

    def entry(self, shelf: Shelf, offset: int) -> str:
        return f"{self._prefix}/{shelf}/{offset:020}"

    def all_entries(self, shelf: Shelf) -> tuple[str, str]:
        return self.entry(shelf, 0), self.entry(shelf, 10**20 - 1)

    def pages(self, shelf: Shelf, offset: int) -> str:
        return f"{self._prefix}/{shelf}-pages/{offset:020}"

    def page(self, shelf: Shelf, entry: Entry, number: int) -> str:
        return f"{self.pages(shelf, filed_at(shelf, entry))}/{entry.end.term}/{number}"


def filed_at(shelf: Shelf, entry: Entry) -> int:
    return entry.start.offset if shelf == "log" else entry.end.offset


def encode_head(position: Position) -> bytes:
    return msgspec.json.encode({"format": FORMAT, "position": position})


def decode_head(value: bytes) -> Position:
    try:
        head = msgspec.json.decode(value, type=dict[str, object])
        if head.get("format") != FORMAT:
            raise Unreadable(f"the ledger has format {head.get('format')}, and this Duecast reads format {FORMAT}")
        return msgspec.convert(head.get("position"), Position)
    except msgspec.DecodeError as error:
        raise Unreadable(f"the head of the ledger is damaged: {error}") from None


def encode_entry(entry: Entry) -> bytes:
    return msgspec.msgpack.encode(entry)


def decode_entry(value: bytes) -> Entry:
    try:
        return msgspec.msgpack.decode(value, type=Entry)
    except msgspec.DecodeError as error:
        raise Unreadable(f"an entry of the ledger is damaged: {error}") from None


async def pack(changes: Changes) -> bytes:
    small = len(changes) < 1000 and sum(len(value or b"") for value in changes.values()) < _INLINE_WORK_BYTES
    return _pack(changes) if small else await asyncio.to_thread(_pack, changes)


async def unpack(batch: bytes) -> Changes:
    return _unpack(batch) if len(batch) < _INLINE_WORK_BYTES else await asyncio.to_thread(_unpack, batch)


def _pack(changes: Changes) -> bytes:
    return zstandard.ZstdCompressor(level=1, write_checksum=True).compress(msgspec.msgpack.encode(changes))


def _unpack(batch: bytes) -> Changes:
    try:
        return msgspec.msgpack.decode(zstandard.decompress(batch), type=dict[str, bytes | None]) if batch else {}
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise Unreadable(f"a batch in the ledger is damaged: {error}") from None
