"""The plans of one dataset, and what they take together.

Every promise has a whole plan of its own, so that it can be cancelled, repaired and saved without regard to any other.
But a chunk that two plans book on the same link in the same round crosses once, and one landing completes them both.
So the timetable counts the union of a dataset's plans, and a booking stays there for as long as any plan has it.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from functools import reduce
from operator import or_
from typing import TypeVar

import numpy as np

from duecast.model.chunks import Chunks, runs, span
from duecast.model.dataset import Dataset
from duecast.planner.kernel import Ints
from duecast.planner.timetable.plans import Promise, in_order

_T = TypeVar("_T")


class DatasetPlans:
    def __init__(self, dataset: Dataset) -> None:
        self.dataset = dataset
        self.promises: dict[Promise, frozenset[int]] = {}
        """Each with the destinations that it is counted for."""
        self._is_counted = False
        """Most datasets have one promise, so references are counted only from the second on."""
        self._cells: defaultdict[tuple[int, int], Counter[Chunks]] = defaultdict(Counter)
        """For each link and round, how many plans book each run of chunks."""
        self._work: Counter[tuple[int, ...]] = Counter()
        self._routes: Counter[tuple[int, Chunks]] = Counter()
        self._destinations: Counter[int] = Counter()

    def enter(self, promise: Promise) -> tuple[Ints, Ints]:
        """Count the promise's plan. Returns the bookings and the work that no other plan has."""
        if self.promises and not self._is_counted:
            self._count(next(iter(self.promises)), 1)
        self._is_counted, self.promises[promise] = bool(self.promises), promise.destinations
        return self._count(promise, 1) if self._is_counted else (promise.plan.bookings, promise.plan.work)

    def leave(self, promise: Promise) -> tuple[Ints, Ints]:
        """Stop counting the promise's plan. Returns the bookings and the work that no other plan has."""
        freed = self._count(promise, -1) if self._is_counted else (promise.plan.bookings, promise.plan.work)
        del self.promises[promise]
        return freed

    def complete(self, promise: Promise, site: int) -> None:
        if self._is_counted and site in self.promises[promise]:
            _tally(self._destinations, [site], -1)
        self.promises[promise] -= {site}

    def destinations(self) -> Collection[int]:
        """The sites that any of the promises still waits for."""
        return self._destinations.keys() if self._is_counted else next(iter(self.promises.values()))

    def routes(self) -> Iterable[tuple[int, Chunks]]:
        """The links that any of the plans uses, and for which chunks. A link may come more than once."""
        return self._routes if self._is_counted else next(iter(self.promises)).plan.routes.items()

    def _count(self, promise: Promise, sign: int) -> tuple[Ints, Ints]:
        """The bookings that it returns have the right number of chunks, but not the right chunks."""
        plan, bookings = promise.plan, []
        _tally(self._destinations, self.promises[promise], sign)
        _tally(self._routes, plan.routes.items(), sign)
        for link, round_, first, end in plan.bookings.tolist():
            cell, chunks = self._cells[link, round_], span(first, end)
            if _tally(cell, [chunks], sign):
                others = reduce(or_, (each for each in cell if each != chunks), 0)
                bookings.append((link, round_, 0, (chunks & ~others).bit_count()))
            if not cell:
                del self._cells[link, round_]
        work = [key[:-1] for key in _tally(self._work, _keys(plan.work), sign)]
        return np.array(bookings, np.int64).reshape(-1, 4), np.array(work, np.int64).reshape(-1, 5)

    def bookings(self) -> Ints:
        """All that is booked for a dataset with several plans."""
        rows = [(*cell, *run) for cell, counts in sorted(self._cells.items()) for run in runs(reduce(or_, counts))]
        return in_order([np.array(rows, np.int64).reshape(-1, 4)])

    def only_in(self, parts: list[Ints]) -> Ints:
        """The rows of work in these parts of plans that no further plan has, each once."""
        counts = Counter(key for work in parts for key in _keys(work))
        return np.array([key[:-1] for key, count in counts.items() if self._work[key] <= count], np.int64).reshape(
            -1, 5
        )


def _tally(counts: Counter[_T], keys: Iterable[_T], sign: int) -> list[_T]:
    """Count each key once more, or once less. Returns those that this has brought in or taken out."""
    changed = []
    for key in keys:
        counts[key] += sign
        if counts[key] == max(0, sign):
            changed.append(key)
        if not counts[key]:
            del counts[key]
    return changed


def _keys(work: Ints) -> list[tuple[int, ...]]:
    """Each row with a number, since one plan may have several that are alike, and those are not shared."""
    return [(*row, number) for row, count in Counter(map(tuple, work.tolist())).items() for number in range(count)]
