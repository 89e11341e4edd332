"""The timetable: what every link and disk can carry in every round, and how much of that is booked. All in bytes.

Rows are the links, then one row without a limit, then a writing and a reading row for each site with a slow disk.
A booking takes the same bytes from three rows: its link, its receiver's writing and its sender's reading.

A search begins by asking what every link has free in its window. Over 1,000 sites and a day that is eight million
cells, so the timetable keeps a summary of each block of rounds, which is worked out again only after it has changed.
"""

from enum import IntEnum
from typing import NamedTuple

import numpy as np

from duecast.model.orders import Rates
from duecast.model.settings import Settings
from duecast.planner.graph.backbone import Backbone
from duecast.planner.kernel import Bools, Floats, Ints, kernel, leaf_kernel
from duecast.planner.timetable.limits import UNLIMITED, ByRow, Limits
from duecast.planner.timetable.plans import END, FIRST, LINK, ROUND

BLOCK_ROUNDS = 32
_TOTAL, _SMALLEST, _LARGEST = range(3)
"""The summary of a block: the sum of its gaps, the smallest (0 if the summary is out of date) and the largest."""


class Limit(IntEnum):
    """How much of a link or disk a search may book."""

    BOOKABLE = 0
    """All but the reserve."""
    CAPACITY = 1
    """The reserve too. Only repairs after a failure may use it."""


class Window(NamedTuple):
    """What a kernel needs in order to book rounds `first` to `end`. Round `r` is in column `r - origin`."""

    limit: Ints
    pattern: Ints
    """For each row of `booked`, its row in `limit`."""
    booked: Ints
    rows: Ints
    origin: int
    first: int
    end: int
    summaries: Ints
    """For each link and each block of columns, the room that is left below this limit."""


class Timetable:
    def __init__(self, backbone: Backbone, settings: Settings, now_round: int) -> None:
        self._settings, self._graph = settings, backbone.graph
        self.links = len(backbone.ends)
        disk_rows = np.full(len(backbone.names), self.links)
        disk_rows[list(backbone.disk_bps)] = self.links + 1 + 2 * np.arange(len(backbone.disk_bps))
        writing, reading = disk_rows, disk_rows + (disk_rows > self.links)
        self.rows: Ints = np.stack(
            [np.arange(self.links), writing[self._graph.head], reading[self._graph.tail]], axis=1
        )
        """For each link, the three rows that it uses."""
        self.rates: list[Rates] = [((0.0, rate_bps),) for rate_bps in backbone.nominal_bps]
        self._disk_bytes = [int(rate_bps / 8 * settings.round_s) for rate_bps in backbone.disk_bps.values()]
        self.origin = now_round
        """The round of the first column. Earlier rounds are forgotten."""
        self.booked = np.zeros((self.links + 1 + 2 * len(self._disk_bytes), 0), np.int64)
        self.round_bytes: Ints = np.zeros(0, np.int64)
        """For each column, what is booked on all links together."""
        self.link_bytes: Ints = np.zeros(self.links, np.int64)
        """For each link, what is booked in all rounds together."""
        self.cover(now_round, now_round + 1)

    @property
    def end_round(self) -> int:
        return self.origin + int(self.booked.shape[1])

    def cover(self, now_round: int, end_round: int) -> None:
        """Have columns for these rounds. Grows by a half at a time, and forgets the past when it does."""
        if end_round <= self.end_round:
            return
        kept = self.booked[:, max(0, now_round - self.origin) :]
        self.origin = max(self.origin, now_round)
        self.booked = np.zeros((len(kept), (end_round - self.origin) * 3 // 2 + 1), np.int64)
        self.booked[:, : kept.shape[1]] = kept
        self.round_bytes = np.zeros(self.booked.shape[1], np.int64)
        self.round_bytes[: kept.shape[1]] = kept[: self.links].sum(axis=0)
        self.link_bytes = kept[: self.links].sum(axis=1)
        self._summaries = np.zeros((len(Limit), self.links, self.booked.shape[1] // BLOCK_ROUNDS + 1, 3), np.int64)
        self._limits = limits = Limits(self._settings, self.rates, self._disk_bytes, self.origin, self.booked.shape[1])
        self.bookable, self.capacity = (ByRow(table, limits.pattern) for table in limits.tables)

    def set_rates(self, link: int, rates: Rates) -> None:
        self.rates[link] = rates
        self._limits.set_rates(link, rates)
        self._summaries[:, link] = 0

    def window(self, first: int, end: int, limit: Limit = Limit.BOOKABLE) -> Window:
        assert self.origin <= first <= end <= self.end_round, "call cover() first"
        limits, summaries = self._limits, self._summaries[limit]
        return Window(limits.tables[limit], limits.pattern, self.booked, self.rows, self.origin, first, end, summaries)

    def add(self, bookings: Ints, chunk_bytes: int) -> None:
        """A negative size takes the bookings away. The last chunk of a dataset counts as a whole one."""
        totals = self.round_bytes, self.link_bytes
        _add(self.booked, totals, self._summaries, self.rows, self.origin, bookings, chunk_bytes)


@kernel
def _add(
    booked: Ints, totals: tuple[Ints, Ints], summaries: Ints, rows: Ints, origin: int, bookings: Ints, chunk_bytes: int
) -> None:
    round_bytes, link_bytes = totals
    for index in range(len(bookings)):
        link, column = bookings[index, LINK], bookings[index, ROUND] - origin
        if column >= 0:
            size_bytes = (bookings[index, END] - bookings[index, FIRST]) * chunk_bytes
            round_bytes[column] += size_bytes
            link_bytes[link] += size_bytes
            for use in range(rows.shape[1]):
                booked[rows[link, use], column] += size_bytes
            for limit in range(len(summaries)):
                summaries[limit, link, column // BLOCK_ROUNDS, _SMALLEST] = 0


@kernel
def overbooked(window: Window, bookings: Ints) -> Bools:
    """Which of these bookings lie within the window, on a link or disk that is booked beyond its limit."""
    over = np.zeros(len(bookings), np.bool_)
    for index, booking in enumerate(bookings):
        if window.first <= booking[ROUND] < window.end:
            for row in window.rows[booking[LINK]]:
                column = booking[ROUND] - window.origin
                over[index] |= window.booked[row, column] > window.limit[window.pattern[row], column]
    return over


@kernel
def overbooked_rows(window: Window) -> Bools:
    """Which links and disks are booked beyond their limit anywhere in the window."""
    over = np.zeros(len(window.booked), np.bool_)
    for row in range(len(over)):
        limit = window.limit[window.pattern[row], window.first - window.origin : window.end - window.origin]
        booked = window.booked[row, window.first - window.origin : window.end - window.origin]
        least = 0
        for column in range(len(limit)):
            least = min(least, limit[column] - booked[column])
        over[row] = least < 0
    return over


@kernel
def free_bytes(window: Window, links: Ints, chunk_bytes: int) -> Ints:
    """What each of these links has free in the window, leaving out gaps that are smaller than a chunk."""
    free = np.zeros(len(links), np.int64)
    first, end = window.first - window.origin, window.end - window.origin
    _sum_gaps(window.limit, window.pattern, window.booked, window.summaries, first, end, links, chunk_bytes, free)
    return free


@leaf_kernel
def _sum_gaps(
    limit: Ints, pattern: Ints, booked: Ints, summaries: Ints, first: int, end: int, links: Ints, least: int, free: Ints
) -> None:
    for index in range(len(links)):
        link, total = links[index], 0
        for block in range(first // BLOCK_ROUNDS, (end + BLOCK_ROUNDS - 1) // BLOCK_ROUNDS):
            start, stop = block * BLOCK_ROUNDS, min(booked.shape[1], (block + 1) * BLOCK_ROUNDS)
            if not summaries[link, block, _SMALLEST]:
                _summarize(limit, pattern, booked, summaries, link, block)
            if first <= start and stop <= end and summaries[link, block, _SMALLEST] >= least:
                total += summaries[link, block, _TOTAL]
            elif summaries[link, block, _LARGEST] >= least:
                limits, taken = (
                    limit[pattern[link], max(first, start) : min(end, stop)],
                    booked[link, max(first, start) :],
                )
                for column in range(len(limits)):
                    gap = limits[column] - taken[column]
                    total += gap if gap >= least else 0
        free[index] = total


@leaf_kernel
def _summarize(limit: Ints, pattern: Ints, booked: Ints, summaries: Ints, link: int, block: int) -> None:
    total, smallest, largest = 0, UNLIMITED, 0
    for column in range(block * BLOCK_ROUNDS, min(booked.shape[1], (block + 1) * BLOCK_ROUNDS)):
        gap = limit[pattern[link], column] - booked[link, column]
        if gap > 0:
            total, smallest, largest = total + gap, min(smallest, gap), max(largest, gap)
    summaries[link, block, _TOTAL] = total
    summaries[link, block, _SMALLEST] = smallest
    summaries[link, block, _LARGEST] = largest


@kernel
def earliness(window: Window, links: Ints, chunk_bytes: int, chunks: int) -> Floats:
    """How far before the window's end the last room for so many chunks lies on each link, as a share of the window."""
    limit, pattern, booked, summaries = window.limit, window.pattern, window.booked, window.summaries
    shares, first, last = np.ones(len(links)), window.first - window.origin, window.end - window.origin - 1
    for index, link in enumerate(links):
        left_bytes, total, column, own = chunks * chunk_bytes, 0.0, last, pattern[link]
        while left_bytes and column >= first:
            block, gap, width = column // BLOCK_ROUNDS, 0, 1
            if not summaries[link, block, _SMALLEST]:
                _summarize(limit, pattern, booked, summaries, link, block)
            whole_block = (column + 1) % BLOCK_ROUNDS == 0 and column + 1 - BLOCK_ROUNDS >= first
            whole_block = whole_block and summaries[link, block, _SMALLEST] >= chunk_bytes
            if summaries[link, block, _LARGEST] < chunk_bytes:
                width = column % BLOCK_ROUNDS + 1
            elif whole_block and summaries[link, block, _TOTAL] <= left_bytes:
                gap, width = summaries[link, block, _TOTAL], BLOCK_ROUNDS  # counted as if it lay in the middle
            elif limit[own, column] - booked[link, column] >= chunk_bytes:
                gap = min(left_bytes, limit[own, column] - booked[link, column])
            left_bytes, total = left_bytes - gap, total + gap * (last - column + (width - 1) / 2)
            column -= width
        shares[index] = (total / max(1, last + 1 - first) + left_bytes) / (chunks * chunk_bytes)
    return shares
