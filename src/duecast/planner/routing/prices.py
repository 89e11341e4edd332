"""What each link costs a new tree, apart from how much it has free in the request's own window.

A request with a short window does not see that a link is sold out for the rest of the day. So prices also follow each
link's *backlog*: the share of it that is booked, over the time that holds most of the timetable's bookings. They are
computed from the timetable for every search, and nothing is remembered.
"""

from typing import NamedTuple

import numpy as np

from duecast.planner.kernel import Floats
from duecast.planner.timetable.table import Timetable, free_bytes

BACKLOG_SHARE = 0.9
"""The backlog is measured up to the round by which this share of all booked bytes is due."""
KNEE = 0.3
"""With a smaller backlog a link is all but free."""
WORTH_AT_KNEE = 0.75
SLOPE = 0.5
IN_TREES = 3.0
EARLY = 6.0
"""See `Prices.for_earliness`."""


class Prices(NamedTuple):
    backlog: Floats
    """Of each link, from 0 to 1."""

    @property
    def congestion(self) -> float:
        """The mean backlog."""
        return float(self.backlog.mean()) if len(self.backlog) else 0.0

    @property
    def worth(self) -> Floats:
        """What a byte on each link could earn from other requests, in destination-bytes."""
        rise: Floats = np.minimum(1, self.backlog / KNEE) ** 4
        return WORTH_AT_KNEE * rise * np.exp(SLOPE * (self.backlog - KNEE))

    @property
    def scarcity(self) -> Floats:
        """A factor on each link's price."""
        return 1 + IN_TREES * self.worth

    @property
    def steepness(self) -> float:
        """A link's price grows with this power of how little it has free. When all links are scarce, no detour pays."""
        return 1 - self.congestion

    @property
    def for_earliness(self) -> float:
        """A link costs this much more for each whole window that a stripe would sit early on it, in urgent copies' way.

        Later room is mostly found by a detour, so this too fades as links fill.
        """
        return EARLY * self.steepness**3


def current_prices(timetable: Timetable, first_round: int) -> Prices:
    first = first_round - timetable.origin
    booked_by = timetable.round_bytes[first:].cumsum()
    rounds = int(np.searchsorted(booked_by, BACKLOG_SHARE * booked_by[-1])) + 1
    bookable = timetable.bookable.sums(slice(timetable.links), slice(first, first + rounds))
    free = free_bytes(timetable.window(first_round, first_round + rounds), np.arange(timetable.links), 1)
    return Prices((bookable - free) / np.maximum(1, bookable))
