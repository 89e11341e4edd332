"""Estimates how fast a site does its local work, in the terms in which admission books it.

A job takes so many seconds for each dataset, file, byte unpacked and byte hashed. A probe gives the first figures.
After that every real job is compared with its estimate, and each cost is corrected in proportion to its part in that
estimate. So a landing of a million small files says much about files, and nothing about bytes.
"""

from typing import NamedTuple

from msgspec.structs import astuple

from duecast.model.resources import ASSUMED_SPEEDS, Speeds

MARGIN = 3.0
"""A site reports this much less than it has measured. Its jobs share the interpreter and the disk with its links, with
work that has no promise, and with whatever else the machine does."""
PROBE_S, MEMORY_S = 0.1, 10.0
"""Each cost is an average over the work seen so far, up to the second of these. The probe counts as the first."""
MAX_CORRECTION = 2.0
"""By one job, which may have been frozen halfway."""
LANDING_SHARE = 0.4
"""Of a dataset's fixed cost, on a site that does nothing else. The rest is its manifest, first chunk, orders and
reports. In a stream of small datasets all that goes on beside the landings, and so is part of their time."""
TRUSTED_S = 1.0
"""So much real work of a kind counts for more than a probe."""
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
        """None until the site has been probed or has done some work."""
        self._evidence_s = [PROBE_S] * len(Work._fields)

    def take_probe(self, probed_s: Work) -> None:
        kinds = zip(self.costs_s or probed_s, probed_s, self._evidence_s, strict=True)
        self.costs_s = Work(*(own_s if seen_s >= TRUSTED_S else new_s for own_s, new_s, seen_s in kinds))

    def observe(self, work: Work, took_s: float) -> None:
        costs_s = list(self.costs_s or (1 / (MARGIN * speed) for speed in astuple(ASSUMED_SPEEDS)))
        parts_s = [amount * cost_s for amount, cost_s in zip(work, costs_s, strict=True)]
        expected_s = sum(parts_s)
        for kind, part_s in enumerate(parts_s):
            if part_s:
                share, error = part_s / expected_s, (took_s - expected_s) / max(expected_s, self._evidence_s[kind])
                costs_s[kind] *= 1 + share * max(1 / MAX_CORRECTION - 1, min(error, MAX_CORRECTION - 1))
                self._evidence_s[kind] = min(MEMORY_S, self._evidence_s[kind] + share * min(took_s, expected_s))
        self.costs_s = Work(*costs_s)

    @property
    def speeds(self) -> Speeds:
        """To two digits, so that they seldom change."""
        if self.costs_s is None:
            return Speeds()
        dataset_s, *others_s = self.costs_s
        dataset_s = max(dataset_s, 1 / MAX_DATASETS_PER_S / MARGIN)
        return Speeds(*(float(f"{1 / (MARGIN * cost_s):.2g}") for cost_s in (dataset_s, *others_s)))
