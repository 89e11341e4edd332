"""Adds up what a site's movers measure, each of its own part of a link, into readings of the whole link."""

from collections.abc import Hashable, Sequence

from duecast.mover.core.inlet import LOSS


class Readings:
    """Of one link."""

    def __init__(self, wait_s: float) -> None:
        self._wait_s, self._since_s = wait_s, 0.0
        self._members: Sequence[Hashable] = ()
        self._parts_bps: dict[Hashable, int] = {}

    def divide(self, members: Sequence[Hashable]) -> None:
        """What was measured of other parts says nothing about these."""
        if members != self._members:
            self._members, self._parts_bps = members, {}

    def add(self, member: Hashable, rate_bps: int, now_s: float) -> None:
        if member in self._members:
            self._since_s = self._since_s if self._parts_bps else now_s
            self._parts_bps[member] = rate_bps

    def take(self, rate_bps: int, now_s: float) -> int | None:
        """A member that has nothing to say, once the others have waited for it, is getting all of its part."""
        silent = len(self._members) - len(self._parts_bps)
        if not self._parts_bps or (silent and now_s - self._since_s < self._wait_s):
            return None
        total_bps = sum(self._parts_bps.values()) + silent * rate_bps // len(self._members)
        self._parts_bps = {}
        if total_bps < LOSS * rate_bps or total_bps > rate_bps:
            return total_bps
        return None if silent else rate_bps
