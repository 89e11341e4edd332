"""A link between two sites is one connection for each mover that fetches over it. This is both ends' view of that."""

import zlib
from collections.abc import Sequence

from duecast.model.settings import Settings
from duecast.mover.state_machine.timing import Timing


class Callers:
    """The neighbours' movers that are connected to this one. Those of one neighbour divide what it may send there."""

    def __init__(self, settings: Settings) -> None:
        self._quiet_s = Timing(settings).lease_s  # one that has work pings twice in that time
        self._heard_s: dict[str, dict[str, float]] = {}

    def heard(self, neighbour: str, caller: str, now_s: float) -> None:
        self._heard_s.setdefault(neighbour, {})[caller] = now_s

    def left(self, neighbour: str, caller: str) -> None:
        self._heard_s.get(neighbour, {}).pop(caller, None)

    def share(self, neighbour: str, caller: str, now_s: float) -> float:
        heard_s = self._heard_s.get(neighbour, {})
        if len(heard_s) <= 1:
            return 1.0
        fetching = self._fetching(neighbour, now_s)
        return 1 / len(fetching) if caller in fetching else 0.0

    def counts(self, now_s: float) -> dict[str, tuple[int, int]]:
        """How many are fetching, and how many are connected."""
        return {name: (len(self._fetching(name, now_s)), len(each)) for name, each in self._heard_s.items() if each}

    def _fetching(self, neighbour: str, now_s: float) -> list[str]:
        return [caller for caller, at_s in self._heard_s[neighbour].items() if now_s - at_s < self._quiet_s]


class Choice:
    """Which of a neighbour's movers to fetch from. Any can serve any chunk, so this only spreads the load."""

    def __init__(self, site: str, listed: Sequence[str], settings: Settings) -> None:
        self._listed, self._silence_s = listed, settings.silence_s
        self._offset = zlib.crc32(site.encode())  # or all neighbours that have one mover would choose the same
        self.has_spares = len(listed) > 1
        self._live: Sequence[str] = ()
        self._failed_s: dict[str, float] = {}

    def would_move(self, current: str, live: Sequence[str], rank: int, now_s: float) -> bool:
        """Call when the current mover says which are at work."""
        for name in {current} | set(live) - set(self._live):  # one that has just joined deserves another call
            self._failed_s.pop(name, None)
        self._live = [name for name in live if name in self._listed]
        return current in self._live and self.in_order(rank, now_s)[0] != current

    def failed(self, mover: str, now_s: float) -> None:
        self._failed_s[mover] = now_s

    def in_order(self, rank: int, now_s: float) -> list[str]:
        """For this site's mover of that rank: those at work, then the others, and last those that failed lately."""
        names: list[str] = []
        for group in self._live, self._listed:
            turn = (self._offset + rank) % len(group) if group else 0
            names += [name for name in (*group[turn:], *group[:turn]) if name not in names]
        long_ago_s = now_s - 2 * self._silence_s
        return sorted(names, key=lambda name: max(long_ago_s, self._failed_s.get(name, long_ago_s)))
