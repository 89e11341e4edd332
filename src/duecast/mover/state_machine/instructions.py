"""What the core tells its shell to do."""

from typing import TypeAlias

from msgspec import Struct

from duecast.mover.protocol import ToSender


class Send(Struct, frozen=True):
    neighbour: str
    message: ToSender


class HangUp(Struct, frozen=True):
    """The connection is silent, or crawls. Make a new one."""

    neighbour: str


class OpenLane(Struct, frozen=True):
    """Give the connection to the neighbour this lane. Asks for it may follow at once."""

    neighbour: str
    lane: int
    streams: int


class Land(Struct, frozen=True):
    """Put the directory tree in place, or make sure that it still is, and then call `landing_ended`."""

    dataset: str


class Free(Struct, frozen=True):
    """Delete all of a dataset, except for published originals. The core has forgotten it already."""

    dataset: str


class Reoffer(Struct, frozen=True):
    """Which neighbour may fetch what has changed. Tell each what there is for it now."""


class DeadlineCheck(Struct, frozen=True):
    """A promise to this site is about to be missed."""

    request: str
    dataset: str
    promised_s: float
    cause: str


class Scheduled(Struct, frozen=True):
    """What has come over a link in a slot, plus what is still ordered and fits."""

    neighbour: str
    slot: int
    size_bytes: int


Instruction: TypeAlias = Send | HangUp | OpenLane | Land | Free | Reoffer | DeadlineCheck | Scheduled
