"""The timetable: what every link and disk can carry in every round, and how much of that is booked. All in bytes.

Rows are the links, then one row without a limit, then a writing and a reading row for each site with a slow disk.
A booking takes the same bytes from three rows: its link, its receiver's writing and its sender's reading.
"""

from enum import IntEnum
from typing import NamedTuple

import numpy as np

from duecast.model.orders import Rates
from duecast.model.settings import Settings
from duecast.planner.graph.backbone import Backbone
from duecast.planner.kernel import Bools, Floats, Ints, kernel
from duecast.planner.timetable.limits import ByRow, Limits
from duecast.planner.timetable.plans import END, FIRST, LINK, ROUND


class Limit(IntEnum):
    """How much of a link or disk a search may book."""

    BOOKABLE = 0
    """All but the reserve."""
    STRETCHED = 1
    """And the elbow room, for a request that no cut forbids, but that does not fit the gaps which others left."""
    CAPACITY = 2
    """Only for repairs."""

    @property
    def tolerated(self) -> "Limit":
        """What is in the elbow room may stay there."""
        return max(self, Limit.STRETCHED)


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
        self.stretched_until: Ints = np.zeros(self.links, np.int64)
        """For each link, a round from which nothing has ever been booked beyond `bookable`."""
        self.origin = now_round
        """The round of the first column. Earlier rounds are forgotten."""
        self.booked = np.zeros((self.links + 1 + 2 * len(self._disk_bytes), 0), np.int64)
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
        self._limits = limits = Limits(self._settings, self.rates, self._disk_bytes, self.origin, self.booked.shape[1])
        self.bookable, self.stretched, self.capacity = (ByRow(table, limits.pattern) for table in limits.tables)

    def set_rates(self, link: int, rates: Rates) -> None:
        self.rates[link] = rates
        self._limits.set_rates(link, rates)

    def window(self, first: int, end: int, limit: Limit = Limit.BOOKABLE) -> Window:
        assert self.origin <= first <= end <= self.end_round, "call cover() first"
        return Window(self._limits.tables[limit], self._limits.pattern, self.booked, self.rows, self.origin, first, end)

    def add(self, bookings: Ints, chunk_bytes: int) -> None:
        """A negative size takes the bookings away. The last chunk of a dataset counts as a whole one."""
        bookable, pattern = self.bookable.table, self._limits.pattern
        _add(self.booked, bookable, pattern, self.rows, self.origin, self.stretched_until, bookings, chunk_bytes)


@kernel
def _add(
    booked: Ints, bookable: Ints, pattern: Ints, rows: Ints, origin: int, until: Ints, bookings: Ints, chunk_bytes: int
) -> None:
    for booking in bookings:
        link, column = booking[LINK], booking[ROUND] - origin
        if column >= 0:
            for row in rows[link]:
                booked[row, column] += (booking[END] - booking[FIRST]) * chunk_bytes
            if booked[link, column] > bookable[pattern[link], column]:
                until[link] = max(until[link], booking[ROUND] + 1)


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
def free_bytes(window: Window, rows: Ints, chunk_bytes: int) -> Ints:
    """What each of these rows has free in the window, leaving out gaps that are smaller than a chunk."""
    free = np.zeros(len(rows), np.int64)
    for index, row in enumerate(rows):
        limit = window.limit[window.pattern[row], window.first - window.origin : window.end - window.origin]
        booked = window.booked[row, window.first - window.origin : window.end - window.origin]
        total = 0
        for column in range(len(limit)):
            gap = limit[column] - booked[column]
            total += gap if gap >= chunk_bytes else 0
        free[index] = total
    return free


@kernel
def spare_bytes(window: Window, reach: int, stretched_until: Ints) -> Ints:
    """What each link has free in the window from round `reach` on, less what it owes to the elbow room at any time."""
    spare = np.zeros(len(stretched_until), np.int64)
    for link in range(len(spare)):
        limit, booked = window.limit[window.pattern[link]], window.booked[link]
        first, middle, end = window.first - window.origin, reach - window.origin, window.end - window.origin
        total = min(0, limit[first:middle].sum() - booked[first:middle].sum())
        least = total = total + limit[middle:end].sum() - booked[middle:end].sum()
        for column in range(end, stretched_until[link] - window.origin):
            total += limit[column] - booked[column]
            least = min(least, total)
        spare[link] = max(0, least)
    return spare


@kernel
def earliness(window: Window, links: Ints, chunk_bytes: int, chunks: int) -> Floats:
    """How far before the window's end the last room for so many chunks lies on each link, as a share of the window."""
    shares, rounds = np.ones(len(links)), window.end - window.first
    for index, link in enumerate(links):
        left_bytes, total = chunks * chunk_bytes, 0.0
        for back in range(rounds):
            column = window.end - window.origin - 1 - back
            gap = min(left_bytes, window.limit[window.pattern[link], column] - window.booked[link, column])
            if gap >= min(left_bytes, chunk_bytes):
                left_bytes, total = left_bytes - gap, total + float(gap) * back
                if not left_bytes:
                    break
        shares[index] = (total / max(1, rounds) + left_bytes) / (chunks * chunk_bytes)
    return shares
