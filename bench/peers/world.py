"""What a peer is given, what it must offer, and the referee that plays a scenario against it.

Peers get Duecast's capacity: the payload rate, of which all but the reserve may be booked. Everything else is in their
favour. Data is a fluid, and crosses any number of hops at once. A request may use the whole of the slot in which it
arrives, and the whole of the slot in which it is due.
"""

import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from bench.outcome import Outcome
from duecast.model.scenario import Scenario
from duecast.model.units import TB
from duecast.planner.graph.backbone import Backbone
from duecast.planner.graph.steiner import steiner_tree
from duecast.planner.kernel import Floats, Ints

DUST_TB = 1e-7
"""Less than this is a rounding error."""
TOLERANCE_TB = 1e-3
"""What the referee forgives of those errors, once they have added up."""


@dataclass(frozen=True, eq=False)
class Request:
    source: int
    destinations: tuple[int, ...]
    size_tb: float
    first: int
    end: int
    """It may use the slots from `first` up to this one."""


@dataclass(frozen=True, eq=False)
class Route:
    """A path or tree, parents first, that brings whatever is sent over it to these destinations."""

    request: Request
    destinations: tuple[int, ...]
    links: Ints


class World:
    def __init__(self, scenario: Scenario) -> None:
        settings, slot_s = scenario.settings(), scenario.slot_s
        self.backbone = Backbone(scenario.topology())
        self.payload_tb: Floats = np.array(self.backbone.nominal_bps) / 8 / TB * slot_s * settings.payload_share
        """For each link, in one slot."""
        self.bookable_tb = self.payload_tb * (1 - settings.reserve)
        site = self.backbone.site
        self.requests = [
            Request(
                site[each.source],
                tuple(site[name] for name in each.destinations),
                each.size_tb,
                math.floor(each.at_s / slot_s),
                math.ceil(each.deadline_s / slot_s),
            )
            for each in scenario.requests
        ]
        self.slots = max(request.end for request in self.requests)

    def tree(self, request: Request, weight: Floats) -> Route | None:
        """Peers use Duecast's tree search, which is closer to the optimum than their own, with no limit on depth."""
        holders, wanted = self.backbone.mask([request.source]), self.backbone.mask(list(request.destinations))
        links = steiner_tree(self.backbone.graph, weight, holders, wanted, len(holders))
        return Route(request, request.destinations, links) if len(links) else None


class Peer(Protocol):
    promises: bool
    """Whether a yes means that the copy will land in time."""

    def admit(self, request: Request) -> bool: ...

    def send(self, slot: int) -> Iterable[tuple[Route, float]]:
        """Carry out one slot, after its requests have been answered: the TB sent over each route."""


class Infeasible(Exception):
    """A peer did something that the backbone could not, or broke its word."""


def play(make_peer: Callable[[World], Peer], scenario: Scenario) -> Outcome:
    world = World(scenario)
    peer, referee = make_peer(world), _Referee(world)
    arrivals: defaultdict[int, list[Request]] = defaultdict(list)
    for request in world.requests:
        arrivals[request.first].append(request)
    answers: dict[Request, tuple[bool, float]] = {}
    for slot in range(world.slots):
        for request in arrivals[slot]:
            started = time.perf_counter()
            answers[request] = peer.admit(request), time.perf_counter() - started
        referee.watch(slot, peer.send(slot))
    landed = [referee.landed(request) for request in world.requests]
    if peer.promises and landed != [answers[request][0] for request in world.requests]:
        raise Infeasible("what landed in time is not what was accepted")
    return Outcome(landed, [answers[request][1] for request in world.requests], referee.link_tb)


class _Referee:
    def __init__(self, world: World) -> None:
        self._world = world
        self._delivered_tb: defaultdict[tuple[Request, int], float] = defaultdict(float)
        self._checked: set[Route] = set()
        self.link_tb = 0.0

    def watch(self, slot: int, sent: Iterable[tuple[Route, float]]) -> None:
        carried_tb = np.zeros_like(self._world.payload_tb)
        for route, size_tb in sent:
            if route not in self._checked:
                self._check(route)
            if size_tb < 0 or slot < route.request.first:
                raise Infeasible("data was sent that did not exist")
            carried_tb[route.links] += size_tb
            for site in route.destinations if slot < route.request.end else ():
                self._delivered_tb[route.request, site] += size_tb
        if (carried_tb > self._world.payload_tb + TOLERANCE_TB).any():
            raise Infeasible(f"a link carried more than it can in slot {slot}")
        self.link_tb += float(carried_tb.sum())

    def landed(self, request: Request) -> bool:
        needed_tb = request.size_tb - min(TOLERANCE_TB, request.size_tb / 2)
        return all(self._delivered_tb[request, site] >= needed_tb for site in request.destinations)

    def _check(self, route: Route) -> None:
        reached, backbone = {route.request.source}, self._world.backbone
        for link in route.links.tolist():
            if backbone.tails[link] in reached:
                reached.add(backbone.heads[link])
        if not reached.issuperset(route.destinations):
            raise Infeasible("a route does not lead to its destinations")
        self._checked.add(route)
