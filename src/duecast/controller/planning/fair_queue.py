"""Shares one thread between lanes by the time that their items take (start-time fair queueing).

Taking turns by count would not do: listing a thousand sites costs a thousand times as much as a look-up.
"""

from collections import deque
from collections.abc import Hashable
from typing import Generic, TypeVar

Item = TypeVar("Item")


class FairQueue(Generic[Item]):
    def __init__(self) -> None:
        self._lanes: dict[Hashable, deque[Item]] = {}
        self._used_s: dict[Hashable, float] = {}
        self._level_s = 0.0

    def __len__(self) -> int:
        return sum(map(len, self._lanes.values()))

    def __bool__(self) -> bool:
        return bool(self._lanes)

    def push(self, lane: Hashable, item: Item) -> None:
        self._lanes.setdefault(lane, deque()).append(item)

    def pop(self) -> Item:
        """The first item of the lane that has used least."""
        lane = min(self._lanes, key=lambda lane: self._used_s.get(lane, 0.0))
        # A lane saves up nothing while it is idle, or it could later shut out all the others.
        self._level_s = self._used_s[lane] = max(self._level_s, self._used_s.get(lane, 0.0))
        item = self._lanes[lane].popleft()
        if not self._lanes[lane]:
            del self._lanes[lane]
        return item

    def charge(self, lane: Hashable, took_s: float) -> None:
        self._used_s[lane] += took_s
