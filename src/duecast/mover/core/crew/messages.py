"""What a crew's lead and its followers say to each other: msgpack, on one WebSocket that the follower opens.

The lead is a member of its own crew, and exchanges the same reports and grants with itself.
"""

from typing import Annotated, TypeAlias

import msgspec
from msgspec import Meta, Struct

from duecast.model.causes import SiteFailure
from duecast.model.dataset import DatasetId
from duecast.model.orders import ChunkNumber, Count, Orders
from duecast.mover.protocol import Moment, Runs


class _Message(Struct, frozen=True, tag=True, omit_defaults=True):
    pass


class Report(_Message, frozen=True):
    sent_s: Moment
    """On the member's own clock."""
    obeying: Count = 0
    """The number of the last grant that it has taken."""
    busy: dict[DatasetId, Runs] = {}
    """The chunks that it is getting or writing."""
    connected: tuple[str, ...] = ()
    """The neighbours that it can fetch from."""
    callers: dict[str, tuple[Count, Count]] = {}
    """For each neighbour, how many of its movers are fetching here, and how many are connected."""
    measured_bps: dict[str, Count] = {}
    """Of its own part of each link."""
    received_bytes: Count = 0
    troubles: tuple[str, ...] = ()
    failures: tuple[SiteFailure, ...] = ()


class Grant(_Message, frozen=True):
    """Replaces the one before."""

    number: Count
    until_s: Moment
    """On the member's own clock. After this it neither sends nor asks."""
    leader_s: Moment
    movers: tuple[str, ...]
    fetchers: dict[str, Count]
    """Among how many the link from each neighbour is divided."""
    shares: dict[str, Annotated[float, Meta(ge=0, le=1)]]
    """This member's share of the link to each neighbour."""
    dealt: dict[DatasetId, Runs]
    """The chunks that it alone may ask for."""


class Relayed(_Message, frozen=True):
    """The site's orders."""

    orders: Orders


class Changed(_Message, frozen=True):
    """Look in the store, which has news of these."""

    datasets: tuple[DatasetId, ...]


class Suspect(_Message, frozen=True):
    """A follower could not read these as they should be. Only the lead may judge."""

    dataset: DatasetId
    chunks: Runs


class Hash(_Message, frozen=True):
    """Hash these chunks of a tree that is being published."""

    location: bytes
    listing: Annotated[str, Meta(pattern=r"^[0-9a-f]{32}$")]
    """A name in the store's scrap."""
    first: ChunkNumber
    end: ChunkNumber
    follows_links: bool = False
    """Links that leave the tree were listed as what they lead to."""


class Hashed(_Message, frozen=True):
    hashes: bytes
    """Empty if it could not."""


ToLead: TypeAlias = Report | Changed | Suspect | Hashed
ToFollower: TypeAlias = Grant | Relayed | Changed | Hash

TO_LEAD: msgspec.msgpack.Decoder[ToLead] = msgspec.msgpack.Decoder(ToLead)
TO_FOLLOWER: msgspec.msgpack.Decoder[ToFollower] = msgspec.msgpack.Decoder(ToFollower)
