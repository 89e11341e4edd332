"""Estimates how fast a site does its local work, in the terms in which admission books it.

A job takes so many seconds for each dataset, file, byte unpacked and byte hashed. A probe gives the first figures.
After that every real job is compared with its estimate, and each cost is corrected in proportion to its part in that
estimate. So a landing of a million small files says much about files, and nothing about bytes.
"""

from typing import NamedTuple

from duecast.model.resources import Speeds

MARGIN = 3.0
"""A site reports this much less than it has measured. Its jobs share the interpreter and the disk with its links, with
work that has no promise, and with whatever else the machine does."""
MEMORY_S = 10.0
"""The estimate is a moving average over about this much work."""
MAX_CORRECTION = 2.0
"""By one job, which may have been frozen halfway."""
ARRIVAL_SHARE, LOOP_S = 1.0, 0.002
"""Beside its landing, a dataset's manifest, first chunk and removal take about as many syncs again. Its asks, orders
and reports take some of the event loop's time."""
MAX_DATASETS_PER_S = 100.0
"""Each takes two asks, of which a link carries 64 in a round trip of up to 200 ms."""


class Work(NamedTuple):
    """How much a job does of each kind of work. Also used for the seconds that one of each costs."""

    datasets: float = 0
    files: float = 0
    unpack_bytes: float = 0
    hash_bytes: float = 0


class Speedometer:
    def __init__(self) -> None:
        self.costs_s: Work | None = None
        """None until the site has been probed."""

    def observe(self, work: Work, took_s: float) -> None:
        if self.costs_s is None:
            return
        parts_s = [amount * cost_s for amount, cost_s in zip(work, self.costs_s, strict=True)]
        if not (expected_s := sum(parts_s)):
            return
        error = (took_s - expected_s) / max(expected_s, MEMORY_S)
        error = max(1 / MAX_CORRECTION - 1, min(error, MAX_CORRECTION - 1))
        shares = (part_s / expected_s for part_s in parts_s)
        self.costs_s = Work(*(cost_s * (1 + error * share) for cost_s, share in zip(self.costs_s, shares, strict=True)))

    @property
    def speeds(self) -> Speeds:
        """To two digits, so that they seldom change."""
        if self.costs_s is None:
            return Speeds()
        landing_s, *others_s = self.costs_s
        dataset_s = max((1 + ARRIVAL_SHARE) * landing_s + LOOP_S, 1 / MAX_DATASETS_PER_S / MARGIN)
        return Speeds(*(float(f"{1 / (MARGIN * cost_s):.2g}") for cost_s in (dataset_s, *others_s)))
