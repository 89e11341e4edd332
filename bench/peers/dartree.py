"""DaRTree (IWQoS 2019, JSAC 2020) on a fixed network: a few trees for each request, each at one steady rate.

It is the variant that also updates rates and routes as it runs: idle capacity carries backfill, which lowers the
steady rates, and every request gets fresh trees now and then.
"""

from collections import defaultdict

import numpy as np

from bench.peers.calendar import Calendar
from bench.peers.world import DUST_TB, Request, Route, World

MAX_TREES = 32
"""If the usual number cannot carry the rate."""


class DaRTree:
    promises = True

    def __init__(self, world: World) -> None:
        self._world, self._calendar = world, Calendar(world)
        # More trees and more rerouting both help. On a large backbone they would take hours.
        self._trees, self._reroute_slots = (8, 6) if len(world.backbone.names) <= 100 else (4, 36)

    def admit(self, request: Request) -> bool:
        return self._book(request, request.size_tb, request.first)

    def send(self, slot: int) -> list[tuple[Route, float]]:
        sent = self._calendar.send(slot, evenly=True)
        due: defaultdict[Request, list[Route]] = defaultdict(list)
        for route in self._calendar.booked:
            if (slot + 1 - route.request.first) % self._reroute_slots == 0:
                due[route.request].append(route)
        for request, routes in due.items():
            before = {route: self._calendar.unbook(route, slot + 1) for route in routes}
            if not self._book(request, sum(sizes_tb.sum() for sizes_tb in before.values()), slot + 1):
                for route, sizes_tb in before.items():
                    self._calendar.book(route, sizes_tb, slot + 1)
        return sent

    def _book(self, request: Request, size_tb: float, now: int) -> bool:
        """Every booking is steady from now until its end, so the current slot is the fullest."""
        free_tb, rates_tb = self._calendar.free_tb[:, now].copy(), {}
        needed_tb = size_tb / (request.end - now)
        for count in range(MAX_TREES):
            weight = np.where(free_tb > DUST_TB, 1 / np.maximum(free_tb, DUST_TB), np.inf)
            route = self._world.tree(request, weight)
            if not route:
                return False
            rates_tb[route] = min(needed_tb / max(1, self._trees - count), free_tb[route.links].min())
            free_tb[route.links] -= rates_tb[route]
            needed_tb -= rates_tb[route]
            if needed_tb <= 0:
                for route, rate_tb in rates_tb.items():
                    self._calendar.book(route, np.where(np.arange(request.end) >= now, rate_tb, 0.0), now)
                return True
        return False
