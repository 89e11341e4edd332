"""How a scenario shrinks to fit one machine.

Rates and sizes both shrink 10,000 times, which leaves time as it is: 100 Gbps becomes 10 Mbit/s, and a TB 100 MB.
A speed-up then divides times and sizes, and leaves the rates.
"""

import math
import time
from collections.abc import Callable
from importlib import resources

from msgspec import Struct
from msgspec.structs import replace

from duecast.lab.clock import ScenarioClock
from duecast.model.scenario import Scenario, parse_scenario
from duecast.model.settings import Settings
from duecast.model.topology import Topology
from duecast.model.units import GBPS, TB

SHRINK = 10_000


def halvorsen() -> Scenario:
    """The reference backbone: 40 sites and 130 links, with no requests."""
    return parse_scenario(resources.files(__package__).joinpath("halvorsen.json").read_bytes())


class Miniature(Struct, frozen=True):
    scenario: Scenario
    speedup: float

    @property
    def bytes_per_tb(self) -> float:
        return TB / SHRINK / self.speedup

    def topology(self) -> Topology:
        return self.scenario.topology(1 / SHRINK)

    def settings(self) -> Settings:
        full = self.scenario.settings()
        return replace(full, slot_s=full.slot_s / self.speedup, chunk_bytes=self.size_bytes(full.chunk_bytes / TB))

    def clock(self, not_before_s: float, date: Callable[[], float] = time.time) -> ScenarioClock:
        return ScenarioClock(self.settings().slot_s, self.speedup, not_before_s, date)

    def size_bytes(self, size_tb: float) -> int:
        """Rounded up, but not by a floating-point residue, which could add a chunk that the simulator lacks."""
        return max(1, math.ceil(round(size_tb * self.bytes_per_tb, 4)))

    def rate_bps(self, gbps: float) -> int:
        return round(gbps * GBPS / SHRINK)
