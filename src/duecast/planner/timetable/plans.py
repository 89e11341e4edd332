"""Promises, and the plans that keep them.

A plan is a list of bookings. A booking sends a run of chunks over one link in one round. That is all the time-expanded
network needs: storage is implied, since a site keeps what it has received. Trees and stripes are how plans are found,
and are not kept.

A plan also books local work at sites. Their time is cut into steps of half a round, and a row of work takes the same
share of every step in a run.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from functools import cached_property
from typing import NamedTuple, TypeAlias

import numpy as np

from duecast.model.chunks import Chunks, span
from duecast.model.dataset import Dataset
from duecast.model.settings import Settings
from duecast.planner.kernel import Bools, Ints, kernel

LINK, ROUND, FIRST, END = range(4)
"""The columns of an array of bookings."""

NO_BOOKINGS: Ints = np.empty((0, 4), np.int64)

DATASET_WIRE_BYTES = 1000
"""What a dataset costs a link however small it is: its manifest, the requests and their headers."""

SITE, TASK, FIRST_STEP, END_STEP, SHARE = range(5)
"""The columns of an array of work."""

NO_WORK: Ints = np.empty((0, 5), np.int64)

STEPS_PER_ROUND = 2
WHOLE_STEP = 1_000_000
"""Shares of a step are counted in millionths."""


class Task(IntEnum):
    """A kind of local work. Each has its own rule for when it may be done."""

    LAND = 0
    """Put the tree in place, or check the one that is there: after the last chunk, and before the deadline check."""
    SEND = 1
    """Serve or relay the dataset: by the end of the site's last booking."""


Holdings: TypeAlias = Mapping[int, Chunks]
"""What each site holds of one dataset."""


class Landing(NamedTuple):
    """The work that a plan books for one destination, in sum."""

    first_step: int
    end_step: int
    shares: int


@dataclass(frozen=True, eq=False)
class Plan:
    bookings: Ints
    """In order of their rounds. Never changed in place."""
    served: frozenset[int]
    """The destinations that these bookings complete in time."""
    work: Ints = field(default_factory=lambda: NO_WORK)
    """Never changed in place. A destination that was given up keeps its landing, since its chunks still come."""

    def rerouted(self, bookings: Ints, served: frozenset[int] | None = None) -> "Plan":
        """The plan with other bookings, and the same work."""
        return Plan(bookings, self.served if served is None else served, self.work)

    def with_landings(self, landings: Mapping[int, Ints]) -> "Plan":
        """The plan with other rows of work for the landings at these sites."""
        kept = [site not in landings or task != Task.LAND for site, task in self.work[:, : TASK + 1].tolist()]
        return Plan(
            self.bookings, self.served, np.concatenate([self.work[np.array(kept, np.bool_)], *landings.values()])
        )

    def work_at(self, site: int, task: Task) -> Ints:
        rows: Ints = self.work[(self.work[:, SITE] == site) & (self.work[:, TASK] == task)]
        return rows

    @cached_property
    def landings(self) -> dict[int, "Landing"]:
        """For each destination that has time booked to land."""
        landings: dict[int, Landing] = {}
        for site, task, first, end, share in self.work.tolist():
            if task == Task.LAND:
                known = landings.get(site, Landing(first, end, 0))
                shares = known.shares + (end - first) * share
                landings[site] = Landing(min(known.first_step, first), max(known.end_step, end), shares)
        return landings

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

    @cached_property
    def first_work_step(self) -> float:
        return float(self.work[:, FIRST_STEP].min()) if len(self.work) else np.inf

    def until(self, end_round: int) -> Ints:
        """The bookings before that round."""
        return self.bookings[: np.searchsorted(self.bookings[:, ROUND], end_round)]


NO_PLAN = Plan(NO_BOOKINGS, frozenset())


@dataclass(eq=False)
class Promise:
    id: str
    dataset: Dataset
    destinations: frozenset[int]
    """The destinations that are not complete yet."""
    end_round: int
    """Every booking lies before this round. The promised finish is at its end or later."""
    plan: Plan = NO_PLAN

    @property
    def given_up(self) -> frozenset[int]:
        return self.destinations - self.plan.served

    @property
    def end_step(self) -> int:
        """All work ends before this step, with which the deadline check may come."""
        return self.end_round * STEPS_PER_ROUND + 1

    def arrival_round(self, site: int) -> int:
        """Every chunk must reach the site before this round, so that its landing can begin as booked."""
        landing = self.plan.landings.get(site)
        return min(self.end_round, landing.first_step // STEPS_PER_ROUND) if landing else self.end_round


def booked_chunk_bytes(dataset: Dataset, settings: Settings) -> int:
    """What one chunk takes of a link. A dataset smaller than a usual chunk must also pay for what it costs once."""
    if dataset.size_bytes > dataset.chunk_bytes:
        return dataset.chunk_bytes
    return max(dataset.chunk_bytes, min(settings.chunk_bytes, dataset.chunk_bytes + DATASET_WIRE_BYTES))


def after_arrival(holdings: Holdings, heads: Sequence[int], bookings: Ints) -> Holdings:
    """What each site will hold once these bookings are done."""
    later = dict(holdings)
    for link, _, first, end in bookings.tolist():
        later[heads[link]] = later.get(heads[link], 0) | span(first, end)
    return later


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
