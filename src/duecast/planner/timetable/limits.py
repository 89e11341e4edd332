"""How much each row of the timetable may carry in each round. Links with the same steady rate share their limits.

Nearly all links have one of a few rates. With limits of their own, two days of 1,000 sites took 600 MB, and seconds to
lay out while answers waited.
"""

from collections.abc import Sequence

import numpy as np

from duecast.model.orders import Rates
from duecast.model.settings import Settings
from duecast.planner.kernel import Ints

UNLIMITED = 2**62
_TURN = 1024
"""The pattern of whole chunks in a row repeats after this many rounds."""


class Limits:
    """The limits of so many rounds from `origin`. Row `r` of the timetable has `tables[:, pattern[r]]`."""

    def __init__(
        self, settings: Settings, rates: Sequence[Rates], disk_bytes: Sequence[int], origin: int, rounds: int
    ) -> None:
        self._settings, self._origin, self._rounds = settings, origin, rounds
        self._steady_rows: dict[int, Ints] = {}
        steadies: set[Rates] = {each for each in rates if len(each) == 1}
        self._shared = {steady: index for index, steady in enumerate(steadies)}
        unlimited = len(self._shared)
        self._first_own = unlimited + 1 + len(disk_bytes)
        self._own: dict[int, int] = {}
        self.tables: Ints = np.empty((2, self._first_own + len(rates), rounds), np.int64)
        """Indexed by `Limit`. The room for every link's own takes no memory until it is used."""
        disks = np.arange(unlimited + 1, self._first_own).repeat(2)
        self.pattern: Ints = np.concatenate([np.full(len(rates) + 1, unlimited), disks])
        for steady, index in self._shared.items():
            self._lay_out(index, steady)
        self.tables[:, unlimited] = UNLIMITED
        for index, size_bytes in enumerate(disk_bytes, unlimited + 1):
            self.tables[:, index] = self._steady(size_bytes)
        for link, each in enumerate(rates):
            self.set_rates(link, each)

    def set_rates(self, link: int, rates: Rates) -> None:
        if (index := self._shared.get(rates)) is None:
            self._lay_out(index := self._own.setdefault(link, self._first_own + len(self._own)), rates)
        self.pattern[link] = index

    def _lay_out(self, index: int, rates: Rates) -> None:
        """A round in which the rate changes gets the lowest of its rates."""
        capacity, round_s = self.tables[1, index], self._settings.round_s
        for step, (since_s, rate_bps) in enumerate(rates):
            size_bytes = int(rate_bps / 8 * round_s * self._settings.payload_share)
            column = max(0, self._settings.round_at(since_s) - self._origin) if step else 0
            begun = step and column < len(capacity) and since_s > (self._origin + column) * round_s
            column += bool(begun and capacity[column] < size_bytes)
            self.tables[:, index, column:] = self._steady(size_bytes)[:, column:]

    def _steady(self, size_bytes: int) -> Ints:
        """Each limit in each round, of a steady capacity."""
        if size_bytes not in self._steady_rows:
            bookable = self._less(size_bytes, self._settings.reserve)
            self._steady_rows[size_bytes] = np.stack([bookable, np.full_like(bookable, size_bytes)])
        return self._steady_rows[size_bytes]

    def _less(self, size_bytes: int, reserve: float) -> Ints:
        """Room for 20.5 chunks would waste half a chunk in every round. If it can, it gives 20 and 21 in turn."""
        chunk_bytes, even = self._settings.chunk_bytes, int(size_bytes * (1 - reserve))
        if min(even, size_bytes - even) < 2 * chunk_bytes:
            return np.full(self._rounds, even)
        rounds = np.arange(self._rounds + 1) + self._origin % _TURN
        steps = even % chunk_bytes * _TURN // chunk_bytes * rounds
        row: Ints = (even // chunk_bytes + np.diff(steps // _TURN)) * chunk_bytes
        return row


class ByRow:
    """One of the limits, to be read as if every row had its own: `[rows, columns]`."""

    def __init__(self, table: Ints, pattern: Ints) -> None:
        self.table, self._pattern = table, pattern

    def __getitem__(self, cells: tuple[int | slice | Ints | list[int], int | slice]) -> Ints:
        found: Ints = self.table[self._pattern[cells[0]], cells[1]]
        return found

    def sums(self, rows: slice, columns: slice) -> Ints:
        """The sum over these columns for each of these rows, without a copy of each row."""
        pattern = self._pattern[rows]
        totals: Ints = self.table[: pattern.max(initial=0) + 1, columns].sum(axis=1)[pattern]
        return totals
