"""What the planner learns about its links from slot to slot. Soft state: a new leader learns it again."""

from collections.abc import Collection

import numpy as np

from duecast.planner.kernel import Floats
from duecast.planner.timetable.plans import Promise
from duecast.planner.timetable.table import Timetable

KNEE = 0.3
"""With a smaller backlog a link is all but free."""
WORTH_AT_KNEE = 0.75
"""A good tree delivers nearly one destination-byte for each byte on a link, and that must stay worthwhile."""
SLOPE = 0.5
TARGET, PACE, MOST_PRESSURE = 0.8, 0.03, 4.0
"""While a link's backlog stays above the target, its worth grows at this pace in every slot."""
IN_TREES = 3.0
"""How much a link's worth counts in the search for trees, beside the 1 that any link costs."""
EARLY = 6.0
"""See `Prices.for_earliness`."""


class Prices:
    """Everything follows from each link's backlog. journal/prices.md has the formulas that were tried."""

    def __init__(self, links: int) -> None:
        self.worth: Floats = np.zeros(links)
        """What a byte on each link could earn from other requests, in destination-bytes."""
        self.scarcity: Floats = np.ones(links)
        """A factor on each link's price in the search for trees. A short window alone would not show a backlog."""
        self.congestion = 0.0
        """The mean backlog, from 0 to 1."""
        self._pressure = np.zeros(links)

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

    def learn(self, timetable: Timetable, promises: Collection[Promise], first_round: int) -> None:
        backlog = _backlog(timetable, promises, first_round)
        self._pressure = (self._pressure + PACE * (backlog - TARGET)).clip(0, MOST_PRESSURE)
        rise = np.minimum(1, backlog / KNEE) ** 4
        self.worth = WORTH_AT_KNEE * rise * np.exp(SLOPE * (backlog - KNEE) + self._pressure)
        self.scarcity = 1 + IN_TREES * self.worth
        self.congestion = float(backlog.mean())


def _backlog(timetable: Timetable, promises: Collection[Promise], first_round: int) -> Floats:
    """The share of each link that is booked, over the time that nine in ten promises have left."""
    if not promises:
        return np.zeros(timetable.links)
    end_round = max(first_round + 1, int(np.quantile([promise.end_round for promise in promises], 0.9)))
    cells = slice(timetable.links), slice(first_round - timetable.origin, end_round - timetable.origin)
    shares: Floats = timetable.booked[cells].sum(axis=1) / np.maximum(1, timetable.bookable.sums(*cells))
    return shares.clip(0, 1)
