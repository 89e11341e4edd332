"""Promises, and the plans that keep them.

A plan is a list of bookings. A booking sends a run of chunks over one link in one round. That is all the time-expanded
network needs: storage is implied, since a site keeps what it has received. Trees and stripes are how plans are found,
and are not kept.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import TypeAlias

import numpy as np

from duecast.model.chunks import Chunks, span
from duecast.model.dataset import Dataset
from duecast.planner.kernel import Bools, Ints, kernel

LINK, ROUND, FIRST, END = range(4)
"""The columns of an array of bookings."""

NO_BOOKINGS: Ints = np.empty((0, 4), np.int64)

Holdings: TypeAlias = Mapping[int, Chunks]
"""What each site holds of one dataset."""


@dataclass(frozen=True, eq=False)
class Plan:
    bookings: Ints
    """In order of their rounds. Never changed in place."""
    served: frozenset[int]
    """The destinations that these bookings complete in time."""

    @cached_property
    def routes(self) -> dict[int, Chunks]:
        """All the chunks that are booked on each link."""
        routes: dict[int, Chunks] = {}
        for link, first, end in _merge_runs(self.bookings).tolist():
            routes[link] = routes.get(link, 0) | span(first, end)
        return routes

    @cached_property
    def first_round(self) -> float:
        return float(self.bookings[0, ROUND]) if len(self.bookings) else np.inf

    def until(self, end_round: int) -> Ints:
        """The bookings before that round."""
        return self.bookings[: np.searchsorted(self.bookings[:, ROUND], end_round)]


NO_PLAN = Plan(NO_BOOKINGS, frozenset())


@dataclass(eq=False)
class Promise:
    id: str
    dataset: Dataset
    destinations: frozenset[int]
    """Those that are not complete yet."""
    end_round: int
    """Every booking lies before this round."""
    plan: Plan = NO_PLAN
    reviewed_round: int = 0
    """When its trees were last chosen."""

    @property
    def given_up(self) -> frozenset[int]:
        return self.destinations - self.plan.served


def in_order(parts: Iterable[Ints]) -> Ints:
    bookings = np.concatenate([NO_BOOKINGS, *parts])
    return bookings[np.argsort(bookings[:, ROUND], kind="stable")]


def chunks_of(bookings: Ints) -> Chunks:
    chunks = 0
    for _, first, end in _merge_runs(bookings).tolist():
        chunks |= span(first, end)
    return chunks


def as_flags(sets: Iterable[Chunks], chunks: int) -> Bools:
    """One row for each set, and one column for each chunk."""
    width = (chunks + 7) // 8
    packed = np.frombuffer(b"".join(each.to_bytes(width, "little") for each in sets), np.uint8).reshape(-1, width)
    return np.unpackbits(packed, axis=1, count=chunks, bitorder="little").view(np.bool_)


def from_flags(flags: Bools) -> Chunks:
    return int.from_bytes(np.packbits(flags, bitorder="little").tobytes(), "little")


@kernel
def _merge_runs(bookings: Ints) -> Ints:
    """Rows of (link, first, end), with the runs that touch on one link joined."""
    merged, count = np.empty((len(bookings), 3), np.int64), 0
    for index in np.argsort((bookings[:, LINK] << 32) + bookings[:, FIRST]):
        link, first, end = bookings[index, LINK], bookings[index, FIRST], bookings[index, END]
        if count and merged[count - 1, 0] == link and merged[count - 1, 2] >= first:
            merged[count - 1, 2] = max(merged[count - 1, 2], end)
        else:
            merged[count, 0], merged[count, 1], merged[count, 2] = link, first, end
            count += 1
    return merged[:count]
