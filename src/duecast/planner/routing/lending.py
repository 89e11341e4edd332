"""Who gets elbow room. It is a loan from the reserve, and there is little of it. journal/elbow-room.md has the figures.

The fuller the backbone, the fewer get it, and those are the thriftiest: the copies that send least over congested links
into sites that only pass it on. With the mean link 70% booked it is the best 30% of recent requests.
"""

from collections import deque

import numpy as np

from duecast.planner.graph.steiner import Graph, steiner_tree
from duecast.planner.kernel import Bools
from duecast.planner.routing.prices import Prices

REMEMBERED = 100
NEGLIGIBLE = 0.02
"""Of a congested link, for each destination."""


class Lender:
    """Soft state, like the prices."""

    def __init__(self, graph: Graph, prices: Prices) -> None:
        self._graph, self._prices = graph, prices
        self._wastes = deque([0.0], REMEMBERED)

    def waste(self, holders: Bools, wanted: Bools) -> float:
        """On the copy's best tree: the congested links into relays, for each destination."""
        if not self._prices.worth.max(initial=0) > NEGLIGIBLE:
            return 0.0
        congested = np.minimum(1, self._prices.worth) * ~wanted[self._graph.head]
        tree = steiner_tree(self._graph, congested + NEGLIGIBLE, holders, wanted, len(wanted), False)
        return float(congested[tree].sum() / max(1, wanted.sum()))

    def note(self, waste: float) -> None:
        self._wastes.append(waste)

    def lends_to(self, waste: float) -> bool:
        ranked = sorted(self._wastes)
        return waste <= max(NEGLIGIBLE, ranked[int((len(ranked) - 1) * (1 - self._prices.congestion))])
