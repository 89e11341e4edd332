"""A link between two sites is one connection for each mover that fetches over it. This is both ends' view of that."""

import zlib
from collections.abc import Sequence

from duecast.model.settings import Settings


class Callers:
    """The neighbours' movers that are connected to this one. Those of one neighbour divide what it may send there."""

    def __init__(self, settings: Settings) -> None:
        self._quiet_s = settings.silence_s / 2  # one that has work pings more often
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
        self._live: Sequence[str] = ()
        self._failed_s: dict[str, float] = {}

    def would_move(self, current: str, live: Sequence[str], rank: int, now_s: float) -> bool:
        """Call when the current mover says which are at work."""
        self._live = [name for name in live if name in self._listed]
        self._failed_s.pop(current, None)
        return current in self._live and self.best(rank, now_s)[0] != current

    def failed(self, mover: str, now_s: float) -> None:
        self._failed_s[mover] = now_s

    def best(self, rank: int, now_s: float) -> tuple[str, float]:
        """For this site's mover of that rank. Also how long to wait for an answer: not long, if there are others."""
        for names in self._live, self._listed:
            turn = (self._offset + rank) % len(names) if names else 0
            for name in (*names[turn:], *names[:turn]) if len(self._listed) > 1 else ():
                if name not in self._failed_s or now_s - self._failed_s[name] > 2 * self._silence_s:
                    return name, self._silence_s / 4
        longest_ago = min(self._listed, key=lambda name: self._failed_s.get(name, now_s))
        return longest_ago, self._silence_s
