"""What the links and sites could do, and when. Capacity is in TB of the declared rate, headers included."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise
from typing import TypeAlias

from msgspec.structs import replace

from duecast.audit.run import Injection
from duecast.model.scenario import Scenario

Arc: TypeAlias = tuple[str, str]
"""One direction of a link: the sender, then the receiver."""

TB_PER_GBIT = 1 / 8000


def until_s(fault: Injection) -> float:
    return math.inf if fault.end_s is None else fault.end_s


def scenario_faults(scenario: Scenario) -> list[Injection]:
    """A simulation suffers exactly the faults that its scenario lists."""
    faults: list[Injection] = []
    down_since_s: dict[str, float] = {}
    for fault in sorted(scenario.faults, key=lambda fault: fault.at_s):
        if fault.kind == "link_capacity":
            faults.append(Injection("link_capacity", fault.at_s, a=fault.a, b=fault.b, gbps=fault.gbps))
        elif fault.kind == "site_down":
            down_since_s.setdefault(fault.site, fault.at_s)
        elif fault.kind == "site_up":
            since_s = down_since_s.pop(fault.site, fault.at_s)
            faults.append(Injection("site_down", since_s, fault.at_s, site=fault.site, disk=fault.disk))
    return faults + [Injection("site_down", since_s, site=site) for site, since_s in down_since_s.items()]


class Capacity:
    """The declared rate of one link over time, from (since_s, gbps) steps."""

    def __init__(self, steps: list[tuple[float, float]]) -> None:
        self._since_s = [since_s for since_s, _ in steps]
        self._gbps = [gbps for _, gbps in steps]
        self._before_tb = [0.0]
        for (since_s, gbps), (next_s, _) in pairwise(steps):
            self._before_tb.append(self._before_tb[-1] + gbps * TB_PER_GBIT * (next_s - since_s))

    @property
    def highest_gbps(self) -> float:
        return max(self._gbps)

    def gbps_at(self, t: float) -> float:
        return self._gbps[self._step(t)]

    def by_tb(self, t: float) -> float:
        """All that the link could have carried from time zero to `t`."""
        step = self._step(t)
        return self._before_tb[step] + self._gbps[step] * TB_PER_GBIT * (t - self._since_s[step])

    def between_tb(self, start_s: float, end_s: float) -> float:
        return self.by_tb(end_s) - self.by_tb(start_s)

    def _step(self, t: float) -> int:
        return max(0, bisect_right(self._since_s, t) - 1)


class Backbone:
    def __init__(self, scenario: Scenario, faults: Iterable[Injection], grace_s: float) -> None:
        """`grace_s` is how long a real change takes to bite: a cut may come that much late, and a raise early."""
        self.grace_s = grace_s
        self.faults: list[Injection] = []
        """Each with its true end, and without the declarations that only restore a link."""
        self.capacity: defaultdict[Arc, Capacity] = defaultdict(lambda: Capacity([(0.0, 0.0)]))
        self.neighbours: defaultdict[str, list[str]] = defaultdict(list)
        self.crashes: defaultdict[str, list[Injection]] = defaultdict(list)
        declared: defaultdict[frozenset[str], list[Injection]] = defaultdict(list)
        for fault in sorted(faults, key=lambda fault: fault.start_s):
            if fault.kind == "link_capacity":
                declared[frozenset((fault.a, fault.b))].append(fault)
            else:
                self.faults.append(fault)
            if fault.kind == "site_down":
                self.crashes[fault.site].append(fault)
        for link in scenario.links:
            self.neighbours[link.a].append(link.b)
            self.neighbours[link.b].append(link.a)
            capacity = self._declare(link.gbps, declared[frozenset((link.a, link.b))])
            self.capacity[link.a, link.b] = self.capacity[link.b, link.a] = capacity

    def _declare(self, nominal_gbps: float, changes: list[Injection]) -> Capacity:
        steps = [(0.0, nominal_gbps)]

        def step(at_s: float, gbps: float) -> None:
            at_s += self.grace_s if gbps < steps[-1][1] else -self.grace_s
            steps.append((max(at_s, steps[-1][0]), gbps))

        for change, next_s in zip(changes, [*(later.start_s for later in changes[1:]), math.inf], strict=False):
            step(change.start_s, change.gbps)
            if until_s(change) < next_s:
                step(until_s(change), nominal_gbps)
            if change.gbps < nominal_gbps:
                self.faults.append(replace(change, end_s=min(until_s(change), next_s)))
        return Capacity(steps)
