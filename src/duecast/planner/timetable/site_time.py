"""The time of each site: how much of every step is booked for local work, and how long that work takes there.

A mover does its promised work one job at a time, preemptively, earliest promise first. That order meets every deadline
whenever any order does. So bookings need only show that some order exists: no step is booked twice over, and each job
lies between the moment when it can begin and its promise. The mover is never told of them, and mostly works earlier.
"""

import math

import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from duecast.model.dataset import Dataset
from duecast.model.resources import ASSUMED_SPEEDS, Speeds
from duecast.model.settings import Settings
from duecast.model.topology import Topology
from duecast.planner.kernel import Bools, Ints, kernel
from duecast.planner.timetable.plans import END_STEP, FIRST_STEP, NO_WORK, SHARE, STEPS_PER_ROUND, WHOLE_STEP, Task

LONG_WORK_SHARE = WHOLE_STEP * 9 // 10
"""Work that outlasts a step fills none beyond this, or a site could do nothing else for as long as it lands."""
SPEED_TOLERANCE = 0.1
"""A measurement that moves by less is ignored, so that a plan which was found a moment ago still passes the checker."""
MAX_SHARES = 2**60

Shares = NDArray[np.int32]


class SiteTime:
    def __init__(self, topology: Topology, settings: Settings) -> None:
        self._sites, self.step_s = topology.sites, settings.round_s / STEPS_PER_ROUND
        self.speeds = [site.declared_speeds for site in self._sites]
        """What new bookings count on. Those that stand are never worked out again."""
        self._measured: dict[int, Speeds] = {}
        self._relaying = np.zeros(len(self._sites), np.int64)
        self.limited: set[int] = set()
        """The sites at which some work takes time."""
        for site, speeds in enumerate(self.speeds):
            self.count_on(site, speeds)
        self._now_step = self._origin = 0
        self.booked = np.zeros((len(self._sites), 0), np.int32)
        """The share of each step at each site. Steps before `_origin` are forgotten."""

    def advance(self, now_step: int) -> None:
        self._now_step = now_step

    def set_measured(self, site: int, measured: Speeds) -> None:
        """Count on the lower of what is declared and what the site's mover reports."""
        last = self._measured.get(site)
        if last is None or (last != measured and _differ(last, measured)):
            self._measured[site] = measured
            self.count_on(site, self._sites[site].declared_speeds.lower(measured).otherwise(ASSUMED_SPEEDS))

    def count_on(self, site: int, speeds: Speeds) -> None:
        self.speeds[site], self._relaying[site] = speeds, self._shares(speeds.sending_s(0))
        is_limited = self._sites[site].upload or any(speed and speed < math.inf for speed in astuple(speeds))
        (self.limited.add if is_limited else self.limited.discard)(site)

    def to_land(self, site: int, dataset: Dataset, *, replica: bool) -> int:
        """The shares that a destination needs to land the dataset, or to check the replica that it has."""
        if site not in self.limited:
            return 0
        return self._shares(self._sites[site].landing_s(dataset, self.speeds[site], replica=replica))

    def to_send(self, site: int, files: int) -> int:
        """The shares that a site needs to serve one dataset, if it must open so many files."""
        return self._shares(self.speeds[site].sending_s(files))

    def _shares(self, duration_s: float) -> int:
        return math.ceil(min(MAX_SHARES, duration_s / self.step_s * WHOLE_STEP))

    def seconds(self, shares: int) -> float:
        return shares / WHOLE_STEP * self.step_s

    def add(self, work: Ints, sign: int) -> None:
        """A sign of -1 takes the work away."""
        if len(work):
            self._cover(int(work[:, END_STEP].max()))
            _add(self.booked, self._origin, work, sign)

    def booked_in(self, site: int, first: int, end: int) -> Ints:
        """The booked share of each of these steps, which must not be past."""
        self._cover(end)
        return self.booked[site, first - self._origin : max(first, end) - self._origin].astype(np.int64)

    def free_for(self, site: int, shares: int, first: int, end: int) -> int:
        """How much of these steps is open to a job of that length."""
        return int(np.maximum(0, _limit_for(shares) - self.booked_in(site, first, end)).sum())

    def place(
        self, site: int, task: Task, shares: int, first: int, end: int, instead_of: Ints = NO_WORK
    ) -> Ints | None:
        """The latest rows of work that come to so many shares within these steps, if there are any. Books nothing."""
        self._cover(end)
        self.add(instead_of, -1)
        runs, lacking = _place(self.booked[site], self._origin, first, end, shares, _limit_for(shares))
        self.add(instead_of, 1)
        runs[:, :2] = site, task
        return None if lacking else runs

    def too_busy_to_relay(self, first: int, end: int) -> Bools:
        self._cover(end)
        return _too_busy(self.booked, first - self._origin, end - self._origin, self._relaying)

    def _cover(self, end_step: int) -> None:
        """Have columns up to that step. Grows by a half at a time, and forgets the past when it does."""
        if max(end_step, self._now_step) > self._origin + self.booked.shape[1]:
            kept, self._origin = self.booked[:, self._now_step - self._origin :], self._now_step
            self.booked = np.zeros((len(kept), max(0, end_step - self._origin) * 3 // 2 + 1), np.int32)
            self.booked[:, : kept.shape[1]] = kept


def _limit_for(shares: int) -> int:
    return LONG_WORK_SHARE if shares > WHOLE_STEP else WHOLE_STEP


def _differ(old: Speeds, new: Speeds) -> bool:
    pairs = zip(astuple(old), astuple(new), strict=True)
    return not all(math.isclose(a or 0, b or 0, rel_tol=SPEED_TOLERANCE) for a, b in pairs)


@kernel
def _add(booked: Shares, origin: int, work: Ints, sign: int) -> None:
    for site, _, first, end, share in work:
        for column in range(max(0, first - origin), end - origin):
            booked[site, column] += sign * share


@kernel
def _place(booked: Shares, origin: int, first: int, end: int, shares: int, limit: int) -> tuple[Ints, int]:
    """Rows of work that lack their site and task, and the shares that found no room."""
    work, count = np.zeros((4, 5), np.int64), 0
    for step in range(end - 1, first - 1, -1):
        if not shares:
            break
        share = min(shares, limit - booked[step - origin])
        if share <= 0:
            continue
        if not count or work[count - 1, FIRST_STEP] != step + 1 or work[count - 1, SHARE] != share:
            work = np.concatenate((work, work)) if count == len(work) else work
            work[count, END_STEP], work[count, SHARE], count = step + 1, share, count + 1
        work[count - 1, FIRST_STEP], shares = step, shares - share
    return work[:count], shares


@kernel
def _too_busy(booked: Shares, first: int, end: int, needed: Ints) -> Bools:
    lacking = needed.copy()
    for site in range(len(lacking)):
        column = first
        while column < end and lacking[site] > 0:
            lacking[site] -= WHOLE_STEP - booked[site, column]
            column += 1
    return lacking > 0
