"""Chooses the next chunk for a link, in the order that `Pull` lays down.

Most fetches cannot be served at any one time: they are done, or the neighbour lacks their chunks. Such a fetch is
parked when it first comes up, and is looked at again only when one of its own chunks may have become available.
"""

import heapq
from collections import defaultdict
from collections.abc import Callable
from typing import TypeAlias

from duecast.model.chunks import MAX_CHUNKS, Chunks, span
from duecast.model.orders import Fetch

ANY: Chunks = -1
_NOT_DUE = 1 << 62
_Rank: TypeAlias = tuple[int, int]
"""The round of a booked fetch that is due, or _NOT_DUE; then its place in the orders."""


def chunks_of(fetch: Fetch) -> Chunks:
    first, end = max(fetch.first, 0), min(fetch.end, MAX_CHUNKS)
    return span(first, end) if first < end else 0


class Picker:
    def __init__(self, fetches: tuple[Fetch, ...], current_round: int) -> None:
        self.fetches, self.round = fetches, current_round
        self.awake: list[_Rank] = [
            (fetch.round if fetch.booked and fetch.round <= current_round else _NOT_DUE, place)
            for place, fetch in enumerate(fetches)
        ]
        heapq.heapify(self.awake)
        self._parked: defaultdict[str, list[_Rank]] = defaultdict(list)

    @property
    def is_due(self) -> bool:
        """Whether what was just picked is."""
        return self.awake[0][0] != _NOT_DUE

    def pick(self, first_available: Callable[[Fetch], int | None], *, due_only: bool) -> tuple[str, int] | None:
        while self.awake and not (due_only and self.awake[0][0] == _NOT_DUE):
            fetch = self.fetches[self.awake[0][1]]
            chunk = first_available(fetch)
            if chunk is not None:
                return fetch.dataset, chunk
            self._parked[fetch.dataset].append(heapq.heappop(self.awake))
        return None

    def wake(self, dataset: str, chunks: Chunks) -> None:
        for rank in self._parked.pop(dataset, ()):
            if chunks == ANY or chunks & chunks_of(self.fetches[rank[1]]):
                heapq.heappush(self.awake, rank)
            else:
                self._parked[dataset].append(rank)
