"""What keeps a destination from landing at all, however long it is given.

A promise's cause says what made it late, which stays true. An obstacle is about the present: it comes and goes with the
faults, and while there is one no estimate means anything.
"""

import re
from functools import cached_property

import numpy as np

from duecast.controller.state_machine.records import RequestRecord
from duecast.controller.state_machine.sites import Sites
from duecast.model.chunks import Chunks
from duecast.planner.graph.steiner import FAR, hops_from
from duecast.planner.kernel import Bools, Floats, Ints
from duecast.planner.repair.causes import fault_at
from duecast.planner.state import Planner

NO_OTHER_COPY = ", and no other site is known to hold them"
MOST_NAMED = 3


def in_hindsight(planner: Planner, cause: str) -> str:
    """A cause outlasts its fault, and must then not sound like an obstacle."""

    def tense(found: re.Match[str]) -> str:
        return found[0] if planner.backbone.site.get(found[1]) in planner.down else f"site {found[1]} was down"

    return re.sub(r"site (\S+) is down", tense, cause)


class Obstacles:
    """Good for one moment."""

    def __init__(self, planner: Planner, sites: Sites) -> None:
        self._planner, self._backbone, self._sites = planner, planner.backbone, sites
        self._upstream: dict[int, Bools] = {}

    def before(self, record: RequestRecord, site: int) -> str | None:
        name, dataset, free_bytes = self._backbone.names[site], record.dataset, self._sites[site].free_bytes
        if site in self._planner.down:
            return f"site {name} is down"
        holdings, upstream = self._planner.holdings[dataset.id], self._can_reach(site)
        beyond_reach = lost = lacking = dataset.whole & ~holdings.get(site, 0)
        for holder, chunks in holdings.items():
            lost &= ~chunks
            beyond_reach &= ~chunks if upstream[holder] else -1
        if lost:
            return self._loss(record, name, lost)
        if beyond_reach:
            return self._cut(record, site, beyond_reach)
        if lacking and free_bytes is not None and free_bytes < min(dataset.chunk_bytes, dataset.bytes_in(lacking)):
            return f"site {name} has no room left"
        return None

    def _loss(self, record: RequestRecord, name: str, lost: Chunks) -> str | None:
        """A new leader knows what a site holds only once that has reported, and not who lost what before."""
        source = self._backbone.site.get(record.source)
        loser = self._sites.lost_last_copy.get(record.dataset.id, source)
        if loser is None and not self._sites.awaited:
            return f"site {record.source} was removed from the cluster file with its chunks{NO_OTHER_COPY}"
        if loser is None or self._sites.awaited or not lost & ~self._sites[loser].loose.get(record.dataset.id, 0):
            return record.obstacles.get(name)
        if record.dataset.id not in self._sites.lost_last_copy and NO_OTHER_COPY in record.obstacles.get(name, ""):
            return record.obstacles[name]
        if not self._sites[loser].has_reported:
            return f"site {self._backbone.names[loser]} is down"
        return f"site {self._backbone.names[loser]} lost chunks that it had verified{NO_OTHER_COPY}"

    def _cut(self, record: RequestRecord, site: int, chunks: Chunks) -> str | None:
        """The faults around the destination or those around the holders, whichever are fewer."""
        backbone, promise = self._backbone, self._planner.promises[record.id]
        holders = [holder for holder, held in self._planner.holdings[record.dataset.id].items() if held & chunks]
        downstream = hops_from(backbone.graph, self._weights, backbone.mask(holders)) != FAR
        around = backbone.links_entering(~downstream), backbone.links_entering(self._can_reach(site))
        fewest = min(map(self._faults_on, around), key=len)
        faults = sorted(fewest, key=lambda fault: (fault != promise.cause_at(site), fault))
        more = [f"{len(faults) - MOST_NAMED} more"] if len(faults) > MOST_NAMED else []
        return ", and ".join(faults[:MOST_NAMED] + more) or None

    def _faults_on(self, links: Ints) -> set[str]:
        return {fault for link in links.tolist() if (fault := fault_at(self._planner, link, self._planner.now_round))}

    def _can_reach(self, site: int) -> Bools:
        if site not in self._upstream:
            backwards = self._weights[np.arange(len(self._weights)) ^ 1]
            self._upstream[site] = hops_from(self._backbone.graph, backwards, self._backbone.mask([site])) != FAR
        return self._upstream[site]

    @cached_property
    def _weights(self) -> Floats:
        """Infinite for a link that carries nothing."""
        planner, timetable, graph = self._planner, self._planner.timetable, self._backbone.graph
        down = self._backbone.mask(planner.down)
        dead = timetable.capacity[: timetable.links, planner.now_round - timetable.origin] == 0
        return np.where(dead | down[graph.tail] | down[graph.head], np.inf, 1.0)
