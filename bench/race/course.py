"""What is raced: the copies, the limit that the backbone sets for them, and what a finish looks like."""

import os
import random
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from scipy.sparse import csr_array
from scipy.sparse.csgraph import maximum_flow

from duecast.lab.files import write_noise
from duecast.lab.network import Arc
from duecast.lab.scale import Miniature, halvorsen
from duecast.model.topology import Topology

FILES = 16
LAB = Miniature(halvorsen(), speedup=30)
TOPOLOGY, SETTINGS = LAB.topology(), LAB.settings()


class Copy(NamedTuple):
    name: str
    source: str
    destinations: tuple[str, ...]
    size_bytes: int

    def write(self, root: Path) -> Path:
        for number in range(FILES):
            write_noise(root / self.name / str(number), self.size_bytes // FILES)
        return root / self.name

    @property
    def limit_s(self) -> float:
        return self.limit_on(TOPOLOGY)

    def limit_on(self, topology: Topology) -> float:
        """Alone on the backbone, no way of sending it can be quicker than its smallest cut."""
        rates = topology.neighbours()
        names = list(rates)
        graph = csr_array([[rates[a].get(b, 0) for b in names] for a in names], dtype="int32")
        flows = (maximum_flow(graph, names.index(self.source), names.index(site)) for site in self.destinations)
        return float(8 * self.size_bytes / SETTINGS.payload_share / min(flow.flow_value for flow in flows))


class Finish(NamedTuple):
    took_s: list[float]
    """For each copy, until its last destination had all of it."""
    sent_bytes: dict[Arc, int]

    def describe(self, copies: list[Copy]) -> str:
        delivered_bytes = sum(copy.size_bytes * len(copy.destinations) for copy in copies)
        link_bytes = sum(self.sent_bytes.values())
        links = f"links {link_bytes / 1e6:.0f} MB, {link_bytes / delivered_bytes:.2f} x delivered"
        if len(copies) > 1:
            time = f"last {max(self.took_s):.1f} s, mean {sum(self.took_s) / len(copies):.1f} s"
            return f"{time}; {links}; load {os.getloadavg()[0]:.0f}"
        (copy,), (took_s,) = copies, self.took_s
        source_bytes = sum(sent for (site, _), sent in self.sent_bytes.items() if site == copy.source)
        time = f"{took_s:.1f} s, {took_s / copy.limit_s:.2f} x the limit of {copy.limit_s:.1f} s"
        return f"{time}; {links}; source {source_bytes / copy.size_bytes:.2f} x the size; load {os.getloadavg()[0]:.0f}"


def since(before: Mapping[Arc, int], now: Mapping[Arc, int]) -> dict[Arc, int]:
    return {arc: now[arc] - before[arc] for arc in now}


def draw(kind: str, size_bytes: int, seed: int) -> list[Copy]:
    """One copy to 30 sites, or a mix of ten at once, to 5 to 30 sites, of a tenth of the size up to all of it."""
    rng, sites = random.Random(seed), [site.name for site in TOPOLOGY.sites if not site.relay]

    def one(number: int, destinations: int, size_bytes: int) -> Copy:
        source, *others = rng.sample(sites, destinations + 1)
        return Copy(f"copy-{number}", source, tuple(others), size_bytes)

    if kind == "one":
        return [one(0, 30, size_bytes)]
    return [one(number, rng.randint(5, 30), rng.randint(size_bytes // 10, size_bytes)) for number in range(10)]
