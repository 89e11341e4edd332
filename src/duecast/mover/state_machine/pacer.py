"""Spreads what a link sends evenly over time.

Every piece is paid for before it goes, with a stretch of the link's time that no other piece uses. That stretch lies
after the piece was asked for, after the rate took hold, and inside the slot in which the piece goes. So no slot is
ever over its budget, and no chunk crosses faster than the link allows, even where nothing else shapes it.
"""

import itertools
import math

from duecast.model.orders import Rates, rate_at

CATCH_UP_S = 0.1
"""Time that was lost to a late timer or a slow read can be made up for this long."""
MAX_DEBT_S = 1.0


def catch_up_s(lag_s: float, chunk_bytes: int, rate_bps: int) -> float:
    """A mover that lags may make up for longer, but that is a burst above the rate, and so never more than a chunk."""
    return max(CATCH_UP_S, min(CATCH_UP_S + lag_s, 8 * chunk_bytes / rate_bps))


class Pacer:
    def __init__(self) -> None:
        self._paid_until_s = -math.inf
        self._bytes_per_s = 0.0

    def pay(
        self, size_bytes: float, bytes_per_s: float, earliest_s: float, now_s: float, back_s: float = CATCH_UP_S
    ) -> float:
        """Returns 0 if the piece may go now. If not, it pays nothing and returns how long to wait."""
        if bytes_per_s != self._bytes_per_s:
            self._bytes_per_s, self._paid_until_s = bytes_per_s, now_s
        if not bytes_per_s:
            return math.inf
        cost_s = size_bytes / bytes_per_s
        ready_s = max(max(self._paid_until_s, earliest_s) + cost_s, now_s - back_s)
        if ready_s > now_s:
            return ready_s - now_s
        self._paid_until_s = ready_s
        return 0.0

    def charge(self, size_bytes: float, now_s: float) -> None:
        """For what has gone without waiting its turn. It delays the next piece, unless idle time has paid for it."""
        if self._bytes_per_s:
            self._paid_until_s = min(self._paid_until_s + size_bytes / self._bytes_per_s, now_s + MAX_DEBT_S)


def capacity_bytes(rates: Rates, start_s: float, end_s: float) -> float:
    """What the declared rates add up to between two times, headers included."""
    edges = [start_s, *(since_s for since_s, _ in rates if start_s < since_s < end_s), end_s]
    return sum(rate_at(rates, a) * (b - a) for a, b in itertools.pairwise(edges)) / 8
