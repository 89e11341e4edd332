"""What the faults of a trial can excuse."""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from tests.seeded.world import CONTROL, World

SETTLING_S = 3.0
"""After a fault is undone, connections time out and are made again, and the news goes round."""


@dataclass(eq=False)
class Outage:
    place: tuple[str, ...]
    """A site, the two ends of a link, or CONTROL while no controller leads."""
    start_s: float
    end_s: float = math.inf
    known_s: float = math.inf
    """From then on the controller has said so itself, and must not promise as if it had not happened."""


class Outages:
    def __init__(self, world: World) -> None:
        self._world = world
        self.all: list[Outage] = []

    def begin(self, *place: str) -> Outage:
        self.all.append(outage := Outage(place, self._world.now_s))
        return outage

    def at(self, place: str, since_s: float) -> list[Outage]:
        """Those of a site, or of CONTROL, that were still felt at that time or have begun since."""
        return [each for each in self.all if each.place == (place,) and each.end_s + SETTLING_S >= since_s]

    def calm(self) -> bool:
        return all(each.end_s + SETTLING_S < self._world.now_s for each in self.all)

    def leaderless_s(self, since_s: float) -> float:
        now_s = self._world.now_s
        return sum(max(0.0, min(now_s, each.end_s) - max(since_s, each.start_s)) for each in self.at(CONTROL, since_s))

    def deaf_since_s(self, site: str, at_s: float) -> float:
        """Since when, at that time, the controller may have had no news of the site."""
        return min([at_s, *(each.start_s for each in self.at(site, at_s) + self.at(CONTROL, at_s))])

    def on_the_way(self, holders: Iterable[str], destination: str, since_s: float) -> list[Outage]:
        neighbours = self._world.neighbours
        between = {destination}.union(*(sites_between(neighbours, each, destination) for each in holders))
        return [each for each in self.all if each.end_s + SETTLING_S >= since_s and between.issuperset(each.place)]


def sites_between(neighbours: Mapping[str, Iterable[str]], source: str, destination: str) -> set[str]:
    """The sites on some path from `source` to `destination` that visits no site twice.

    With an extra link between the two, these are the sites that share a cycle with it: its biconnected block.
    """
    if source == destination:
        return {source}
    order, lowest = {source: 0, destination: 1}, {source: 0, destination: 0}
    block, trail = [source, destination], [(destination, iter(neighbours[destination]))]
    while trail:
        site, ahead = trail[-1]
        if (neighbour := next(ahead, None)) is None:
            trail.pop()
            if trail and lowest[site] >= order[trail[-1][0]]:
                del block[block.index(site) :]  # a dead end: the only way out is the way in
            elif trail:
                lowest[trail[-1][0]] = min(lowest[trail[-1][0]], lowest[site])
        elif neighbour in order:
            lowest[site] = min(lowest[site], order[neighbour])
        else:
            order[neighbour] = lowest[neighbour] = len(order)
            block.append(neighbour)
            trail.append((neighbour, iter(neighbours[neighbour])))
    return set(block)
