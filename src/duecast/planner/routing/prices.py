"""What each link costs a new tree, apart from how much it has free in the request's own window.

A request with a short window does not see that a link is sold out for the rest of the day. So prices also follow each
link's *backlog*: what is booked on it, as a share of what it can carry in the time that most of the timetable's
bookings span. Prices are computed from the timetable for every search, and nothing is remembered.
journal/plain-planner.md has what each part is worth.
"""

from typing import NamedTuple

import numpy as np

from duecast.planner.kernel import Floats
from duecast.planner.timetable.table import Timetable

MEASURED_SHARE = 0.9
"""The backlog is measured up to the round before which this share of all booked bytes lies."""
SCARCE_BACKLOG, SCARCE_SURCHARGE = 0.5, 3.0
"""A link costs 1 without a backlog, and so much more with this backlog or a larger one."""
EARLY_SURCHARGE = 6.0
"""On an idle backbone, for a stripe that would be booked a whole window before its deadline."""


class Prices(NamedTuple):
    scarcity: Floats
    """A factor on each link's price. It levels off, since a detour from one scarce link over two others never pays."""
    headroom: float
    """One less the mean backlog. A link's price grows with this power of how little it has free."""

    @property
    def for_earliness(self) -> float:
        """The surcharge on links that have room only early in the window, where urgent requests will need it.

        Later room is mostly found by a detour, so this fades as the backbone fills.
        """
        return EARLY_SURCHARGE * self.headroom**3


def current_prices(timetable: Timetable, first_round: int) -> Prices:
    first = first_round - timetable.origin
    booked_by = timetable.round_bytes[first:].cumsum()
    rounds = int(np.searchsorted(booked_by, MEASURED_SHARE * booked_by[-1])) + 1
    bookable = timetable.bookable.sums(slice(timetable.links), slice(first, first + rounds))
    backlog = np.minimum(1, MEASURED_SHARE * timetable.link_bytes / np.maximum(1, bookable))
    scarcity = 1 + SCARCE_SURCHARGE * np.minimum(1, backlog / SCARCE_BACKLOG)
    return Prices(scarcity, 1 - float(backlog.sum()) / max(1, timetable.links))
