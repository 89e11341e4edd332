"""The timetable: what every link and disk can carry in every round, and how much of that is booked. All in bytes.

Rows are the links, then one row without a limit, then a writing and a reading row for each site with a slow disk.
A booking takes the same bytes from three rows: its link, its receiver's writing and its sender's reading.
"""

from typing import NamedTuple

import numpy as np

from duecast.model.orders import Rates
from duecast.model.settings import Settings
from duecast.planner.backbone import Backbone
from duecast.planner.kernel import Bools, Ints, kernel
from duecast.planner.plans import END, FIRST, LINK, ROUND

UNLIMITED = 2**62
_TURN = 1024
"""The pattern of whole chunks in a row repeats after this many rounds."""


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
        self.origin = now_round
        """The round of the first column. Earlier rounds are forgotten."""
        self.booked = self.capacity = self.bookable = np.zeros(
            (self.links + 1 + 2 * len(self._disk_bytes), 0), np.int64
        )
        """`bookable` is `capacity` less the reserve."""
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
        self.capacity, self.bookable = np.empty_like(self.booked), np.empty_like(self.booked)
        self._steady_rows.clear()
        for link, rates in enumerate(self.rates):
            self.set_rates(link, rates)
        self.capacity[self.links] = self.bookable[self.links] = UNLIMITED
        for index, size_bytes in enumerate(self._disk_bytes):
            rows = slice(self.links + 1 + 2 * index, self.links + 3 + 2 * index)
            self.capacity[rows], self.bookable[rows] = size_bytes, self._less_reserve(size_bytes)

    def set_rates(self, link: int, rates: Rates) -> None:
        """A round in which the rate changes gets the lowest of its rates."""
        self.rates[link] = rates
        capacity, bookable, round_s = self.capacity[link], self.bookable[link], self._settings.round_s
        for step, (since_s, rate_bps) in enumerate(rates):
            size_bytes = int(rate_bps / 8 * round_s * self._settings.payload_share)
            column = max(0, self._settings.round_at(since_s) - self.origin) if step else 0
            begun = step and column < len(capacity) and since_s > (self.origin + column) * round_s
            column += bool(begun and capacity[column] < size_bytes)
            capacity[column:], bookable[column:] = size_bytes, self._less_reserve(size_bytes)[column:]

    def _less_reserve(self, size_bytes: int) -> Ints:
        """What may be booked in each round, of a steady capacity.

        Room for 20.5 chunks would waste half a chunk in every round. Where the reserve can absorb it, the rounds
        get 20 and 21 in turn instead.
        """
        if size_bytes not in self._steady_rows:
            chunk_bytes, even = self._settings.chunk_bytes, int(size_bytes * (1 - self._settings.reserve))
            row = np.full(self.booked.shape[1], even)
            if min(even, size_bytes - even) >= 2 * chunk_bytes:
                steps = even % chunk_bytes * _TURN // chunk_bytes * (np.arange(len(row) + 1) + self.origin % _TURN)
                row = (even // chunk_bytes + np.diff(steps // _TURN)) * chunk_bytes
            self._steady_rows[size_bytes] = row
        return self._steady_rows[size_bytes]

    def window(self, first: int, end: int, *, with_reserve: bool = False) -> Window:
        assert self.origin <= first <= end <= self.end_round, "call cover() first"
        return Window(self.capacity if with_reserve else self.bookable, self.booked, self.rows, self.origin, first, end)

    def add(self, bookings: Ints, chunk_bytes: int) -> None:
        """A negative size takes the bookings away. The last chunk of a dataset counts as a whole one."""
        _add(self.booked, self.rows, self.origin, self.inbound_bytes, self._graph.head, bookings, chunk_bytes)


@kernel
def _add(booked: Ints, rows: Ints, origin: int, inbound: Ints, head: Ints, bookings: Ints, chunk_bytes: int) -> None:
    for booking in bookings:
        size_bytes = (booking[END] - booking[FIRST]) * chunk_bytes
        inbound[head[booking[LINK]]] += size_bytes
        if booking[ROUND] >= origin:
            for row in rows[booking[LINK]]:
                booked[row, booking[ROUND] - origin] += size_bytes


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
