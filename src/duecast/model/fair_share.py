"""A bounded space that many owners fill, in which a flood pushes out only the flooder's own items.

This is longest queue drop: when the space is full, the owner that holds most of it loses its oldest item. So an owner
keeps all that it has for as long as that is less than an equal share, and one that is alone may use the whole space.
"""

from collections import OrderedDict
from collections.abc import Hashable
from typing import Generic, TypeVar

K = TypeVar("K", bound=Hashable)


class FairShare(Generic[K]):
    """Keeps only the keys. Whoever keeps the items drops those whose keys `put` returns."""

    def __init__(self, capacity: int) -> None:
        self._capacity, self._total = capacity, 0
        self._weights: dict[Hashable, OrderedDict[K, int]] = {}
        """For each owner, its keys from the oldest to the newest."""
        self._totals: dict[Hashable, int] = {}
        self._owners: dict[K, Hashable] = {}

    def put(self, owner: Hashable, key: K, weight: int = 1) -> list[K]:
        """Adds the key as its owner's newest, or moves it there. Returns the other keys that had to make way."""
        self.discard(key)
        self._owners[key] = owner
        self._weights.setdefault(owner, OrderedDict())[key] = weight
        self._totals[owner] = self._totals.get(owner, 0) + weight
        self._total += weight
        evicted = []
        while self._total > self._capacity and len(self._owners) > 1:
            candidates = (each for each in self._totals if each != owner or len(self._weights[each]) > 1)
            evicted.append(next(iter(self._weights[max(candidates, key=self._totals.__getitem__)])))
            self.discard(evicted[-1])
        return evicted

    def discard(self, key: K) -> None:
        if key in self._owners:
            owner = self._owners.pop(key)
            weight = self._weights[owner].pop(key)
            self._totals[owner] -= weight
            self._total -= weight
            if not self._weights[owner]:
                del self._weights[owner], self._totals[owner]
