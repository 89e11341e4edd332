"""The plans of one dataset, and what they take together.

Every promise has a whole plan of its own, so that it can be cancelled, repaired and saved without regard to any other.
But a chunk that two plans book on the same link in the same round crosses once, and one landing completes them both.
So the timetable counts the union of a dataset's plans, and a booking stays there for as long as any plan has it.
"""

from collections import Counter, defaultdict
from functools import reduce
from operator import or_

import numpy as np

from duecast.model.chunks import Chunks, runs, span
from duecast.model.dataset import Dataset
from duecast.planner.kernel import Ints
from duecast.planner.timetable.plans import Plan, Promise, in_order


class DatasetPlans:
    def __init__(self, dataset: Dataset) -> None:
        self.dataset = dataset
        self.promises: dict[Promise, None] = {}
        self._is_counted = False
        """Most datasets have one promise, so references are counted only from the second on."""
        self._cells: defaultdict[tuple[int, int], Counter[Chunks]] = defaultdict(Counter)
        """For each link and round, how many plans book each run of chunks."""
        self._work: Counter[tuple[int, ...]] = Counter()

    def enter(self, promise: Promise) -> tuple[Ints, Ints]:
        """Count the promise's plan. Returns the bookings and the work that no other plan has."""
        if self.promises and not self._is_counted:
            self._count(next(iter(self.promises)).plan, 1)
        self._is_counted, self.promises[promise] = bool(self.promises), None
        return self._count(promise.plan, 1) if self._is_counted else (promise.plan.bookings, promise.plan.work)

    def leave(self, promise: Promise) -> tuple[Ints, Ints]:
        """Stop counting the promise's plan. Returns the bookings and the work that no other plan has."""
        del self.promises[promise]
        return self._count(promise.plan, -1) if self._is_counted else (promise.plan.bookings, promise.plan.work)

    def _count(self, plan: Plan, sign: int) -> tuple[Ints, Ints]:
        """The bookings that it returns have the right number of chunks, but not the right chunks."""
        bookings, work = [], []
        for link, round_, first, end in plan.bookings.tolist():
            cell, chunks = self._cells[link, round_], span(first, end)
            cell[chunks] += sign
            if cell[chunks] == max(0, sign):
                others = reduce(or_, (each for each in cell if each != chunks), 0)
                bookings.append((link, round_, 0, (chunks & ~others).bit_count()))
            if not cell[chunks]:
                del cell[chunks]
            if not cell:
                del self._cells[link, round_]
        for row in _keys(plan.work):
            self._work[row] += sign
            if self._work[row] == max(0, sign):
                work.append(row[:-1])
            if not self._work[row]:
                del self._work[row]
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


def _keys(work: Ints) -> list[tuple[int, ...]]:
    """Each row with a number, since one plan may have several that are alike, and those are not shared."""
    return [(*row, number) for row, count in Counter(map(tuple, work.tolist())).items() for number in range(count)]
