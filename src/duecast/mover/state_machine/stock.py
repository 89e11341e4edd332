"""What a site has of each dataset, and what is on its way."""

from dataclasses import dataclass, field
from typing import NamedTuple

from duecast.model.chunks import Chunks, runs
from duecast.model.dataset import Dataset
from duecast.model.orders import Holding
from duecast.mover.protocol import MANIFEST
from duecast.mover.state_machine.picker import ANY


class Stored(NamedTuple):
    """What the store has of a dataset whose manifest it knows. All of it is verified and durable."""

    dataset: Dataset
    held: Chunks = 0
    landed: bool = False
    kept: bool = False
    """It was published or landed here, so it stays until it is removed, even if it is damaged."""


def as_chunks(chunk: int) -> Chunks:
    """Every chunk waits for the manifest."""
    return ANY if chunk == MANIFEST else 1 << chunk


@dataclass(slots=True)
class Stock:
    dataset: Dataset
    stored: Stored | None = None
    coming: Chunks = 0
    """Asked for and not overdue, or being written. ANY while that goes for the manifest."""
    received_bytes: dict[int, int] = field(default_factory=dict)
    """How far each partly received chunk has got."""
    landed_s: float | None = None
    """On the leader's clock. Not kept across a restart."""
    checked_for: frozenset[str] = frozenset()
    """See `Holding`. Empty unless it has landed, and not kept across a restart."""
    changed: bool = False
    """See `Holding`."""

    @property
    def held(self) -> Chunks:
        return self.stored.held if self.stored else 0

    @property
    def landed(self) -> bool:
        return self.stored is not None and self.stored.landed

    def holding(self) -> Holding:
        checked_for = tuple(sorted(self.checked_for))
        return Holding(tuple(runs(self.held)), self.landed, self.landed_s, checked_for, changed=self.changed)

    def lacks(self, chunk: int) -> bool:
        return self.stored is None if chunk == MANIFEST else not self.held >> chunk & 1

    def first_to_ask(self, chunks: Chunks) -> int | None:
        chunks &= ~(self.held | self.coming) & self.dataset.whole
        return (chunks & -chunks).bit_length() - 1 if chunks else None


def is_small(stock: Stock, chunk: int) -> bool:
    """Whether it is a manifest or a whole dataset, which costs the store far more than its size suggests."""
    return chunk == MANIFEST or stock.dataset.chunks == 1


@dataclass(slots=True)
class Claim:
    """One ask. A chunk has at most one, on one link, so it is never fetched twice."""

    serial: int
    neighbour: str
    stock: Stock
    chunk: int
    asked_s: float
    due_s: float
    resumed_bytes: int
    size_bytes: int
    """For the manifest, an estimate."""
    offset: int
    lane: int = 0
    patience: int = 3
    """It is overdue once it has taken this many times as long as it should."""
    overdue: bool = False
    """Any other link may take it over. Until one does it goes on, so a sole holder is never given up."""
    yields_s: float | None = None
    """For backfill, when it has taken so long that a due booking may cancel it."""

    @property
    def left_bytes(self) -> int:
        return max(0, self.size_bytes - self.offset)
