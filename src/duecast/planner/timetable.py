"""The timetable: what every link and disk can carry in every round, and how much of that is booked. All in bytes.

Rows are the links, then one row without a limit, then a writing and a reading row for each site with a slow disk.
A booking takes the same bytes from three rows: its link, its receiver's writing and its sender's reading.
"""

from enum import IntEnum
from typing import NamedTuple

import numpy as np

from duecast.model.orders import Rates
from duecast.model.settings import Settings
from duecast.planner.backbone import Backbone
from duecast.planner.kernel import Bools, Floats, Ints, kernel
from duecast.planner.plans import END, FIRST, LINK, ROUND

UNLIMITED = 2**62
_TURN = 1024
"""The pattern of whole chunks in a row repeats after this many rounds."""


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
        self.inbound_bytes: Ints = np.zeros(len(backbone.names), np.int64)
        """For each site, all that is booked to arrive: space that is spoken for."""
        self.stretched_until: Ints = np.zeros(self.links, np.int64)
        """For each link, a round from which nothing has ever been booked beyond `bookable`."""
        self.origin = now_round
        """The round of the first column. Earlier rounds are forgotten."""
        self.booked = np.zeros((self.links + 1 + 2 * len(self._disk_bytes), 0), np.int64)
        self._steady_rows: dict[int, Ints] = {}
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
        self._limits = np.empty((len(Limit), *self.booked.shape), np.int64)
        self.bookable, self.stretched, self.capacity = self._limits
        self._steady_rows.clear()
        for link, rates in enumerate(self.rates):
            self.set_rates(link, rates)
        self._limits[:, self.links] = UNLIMITED
        for index, size_bytes in enumerate(self._disk_bytes):
            rows = slice(self.links + 1 + 2 * index, self.links + 3 + 2 * index)
            self._limits[:, rows] = self._steady(size_bytes)[:, None]
            self.stretched[rows] = self.bookable[rows]  # no cut watches over a disk

    def set_rates(self, link: int, rates: Rates) -> None:
        """A round in which the rate changes gets the lowest of its rates."""
        self.rates[link] = rates
        capacity, round_s = self.capacity[link], self._settings.round_s
        for step, (since_s, rate_bps) in enumerate(rates):
            size_bytes = int(rate_bps / 8 * round_s * self._settings.payload_share)
            column = max(0, self._settings.round_at(since_s) - self.origin) if step else 0
            begun = step and column < len(capacity) and since_s > (self.origin + column) * round_s
            column += bool(begun and capacity[column] < size_bytes)
            self._limits[:, link, column:] = self._steady(size_bytes)[:, column:]

    def _steady(self, size_bytes: int) -> Ints:
        """Each limit in each round, of a steady capacity."""
        if size_bytes not in self._steady_rows:
            reserve = self._settings.reserve
            bookable = self._less(size_bytes, reserve)
            stretched = self._less(size_bytes, reserve - min(self._settings.elbow_room, reserve / 3))
            rows = bookable, np.maximum(bookable, stretched), np.full_like(bookable, size_bytes)
            self._steady_rows[size_bytes] = np.stack(rows)
        return self._steady_rows[size_bytes]

    def _less(self, size_bytes: int, reserve: float) -> Ints:
        """Room for 20.5 chunks would waste half a chunk in every round. If it can, it gives 20 and 21 in turn."""
        chunk_bytes, even = self._settings.chunk_bytes, int(size_bytes * (1 - reserve))
        if min(even, size_bytes - even) < 2 * chunk_bytes:
            return np.full(self.booked.shape[1], even)
        rounds = np.arange(self.booked.shape[1] + 1) + self.origin % _TURN
        steps = even % chunk_bytes * _TURN // chunk_bytes * rounds
        row: Ints = (even // chunk_bytes + np.diff(steps // _TURN)) * chunk_bytes
        return row

    def window(self, first: int, end: int, limit: Limit = Limit.BOOKABLE) -> Window:
        assert self.origin <= first <= end <= self.end_round, "call cover() first"
        return Window(self._limits[limit], self.booked, self.rows, self.origin, first, end)

    def add(self, bookings: Ints, chunk_bytes: int) -> None:
        """A negative size takes the bookings away. The last chunk of a dataset counts as a whole one."""
        _add(self.booked, self.bookable, self.rows, self.origin, self.stretched_until, bookings, chunk_bytes)
        _add_inbound(self.inbound_bytes, self._graph.head, bookings, chunk_bytes)


@kernel
def _add(booked: Ints, bookable: Ints, rows: Ints, origin: int, until: Ints, bookings: Ints, chunk_bytes: int) -> None:
    for booking in bookings:
        link, column = booking[LINK], booking[ROUND] - origin
        if column >= 0:
            for row in rows[link]:
                booked[row, column] += (booking[END] - booking[FIRST]) * chunk_bytes
            if booked[link, column] > bookable[link, column]:
                until[link] = max(until[link], booking[ROUND] + 1)


@kernel
def _add_inbound(inbound_bytes: Ints, head: Ints, bookings: Ints, chunk_bytes: int) -> None:
    for booking in bookings:
        inbound_bytes[head[booking[LINK]]] += (booking[END] - booking[FIRST]) * chunk_bytes


@kernel
def overbooked(window: Window, bookings: Ints) -> Bools:
    """Which of these bookings lie within the window, on a link or disk that is booked beyond its limit."""
    over = np.zeros(len(bookings), np.bool_)
    for index, booking in enumerate(bookings):
        if window.first <= booking[ROUND] < window.end:
            for row in window.rows[booking[LINK]]:
                column = booking[ROUND] - window.origin
                over[index] |= window.booked[row, column] > window.limit[row, column]
    return over


@kernel
def overbooked_rows(window: Window) -> Bools:
    """Which links and disks are booked beyond their limit anywhere in the window."""
    over = np.zeros(len(window.booked), np.bool_)
    for row in range(len(over)):
        limit = window.limit[row, window.first - window.origin : window.end - window.origin]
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
        limit = window.limit[row, window.first - window.origin : window.end - window.origin]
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
        limit, booked = window.limit[link], window.booked[link]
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
            gap = min(left_bytes, window.limit[link, column] - window.booked[link, column])
            if gap >= min(left_bytes, chunk_bytes):
                left_bytes, total = left_bytes - gap, total + float(gap) * back
                if not left_bytes:
                    break
        shares[index] = (total / max(1, rounds) + left_bytes) / (chunks * chunk_bytes)
    return shares
