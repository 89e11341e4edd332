"""Decides which of a site's local jobs may run: landing, checking, publishing, scrubbing and deleting.

Admission books a site's work as if it were done one job at a time. Preemptive earliest-deadline-first meets every
deadline that any order can meet, so that is the rule:

1. The job with the earliest promise runs, and other promised jobs wait. One whose promise has passed goes after those
   that can still be kept.
2. Jobs with no promise take turns, round robin. While there is promised work, or chunks are being read or written for
   a link, they get `BACKGROUND_SHARE` of the time together. The rates that a site reports leave room for that.
3. A job that has taken no step for `patience_s` is blocked, on a sync or a bucket, and holds up nobody.
"""

import bisect
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from operator import attrgetter

SLICE_S = 0.01
"""Turns are given out afresh this often."""
BACKGROUND_SHARE = 0.15
MAX_SIDE_BY_SIDE = 4
"""Of the jobs with no promise, if all but one of them `can_share`. If they are all short, a long one runs too."""
SHORT_STEPS = 200
"""A job keeps its turn for so many steps. Taking turns would only make all of a crowd of short jobs end last."""
MAX_STARTED = 128
"""Of the promised jobs, and of the others. Each holds a thread and a few open files."""

_DUE = attrgetter("due_s")


@dataclass(eq=False)
class Job:
    dataset: str | None = None
    """The one whose promises wait for this job, if any do."""
    due_s: float = math.inf
    stepped_s: float = math.inf
    """When it began its present step. Infinity while it waits for a turn."""
    bulk: bool = False
    """Its last step was a large block, which needs little of the interpreter. Small files need all of it."""
    is_abandoned: bool = False
    """No request names its dataset here any more, so the space that it would fill may be another's."""
    steps: int = 0
    """So far. A large block counts as several."""
    is_awaited: bool = False
    """Another promised job has had to wait for it."""

    @property
    def is_short(self) -> bool:
        return self.steps < SHORT_STEPS

    @property
    def can_share(self) -> bool:
        """Two jobs on small files take longer side by side than in turn. A short job mostly waits for its syncs."""
        return self.bulk or self.is_short


class Turns:
    def __init__(self, due_s: Callable[[str], float | None], patience_s: float) -> None:
        """`due_s` gives a dataset's earliest promise that can still be kept, or else infinity. None if it has none."""
        self._due_s, self._patience_s = due_s, patience_s
        self._promised: list[Job] = []  # earliest first
        self._started: set[Job] = set()  # of those
        self._background: deque[Job] = deque()  # in the order of their turns
        self._waiting: deque[Job] = deque()  # for a place among those
        self._running: list[Job] = []  # of the background
        self._credit_s = self._chosen_s = self._rotated_s = 0.0
        self._on_credit = False

    def __bool__(self) -> bool:
        return bool(self._promised or self._background or self._waiting)

    def add(self, job: Job) -> None:
        if job.dataset is None:
            self._waiting.append(job)
        else:
            self._date(job)
            bisect.insort(self._promised, job, key=_DUE)

    def remove(self, job: Job) -> None:
        self._started.discard(job)
        next(queue for queue in (self._promised, self._background, self._waiting) if job in queue).remove(job)

    def reorder(self) -> None:
        """Call when promises may have been made, cancelled or missed."""
        for job in self._promised:
            self._date(job)
        self._promised.sort(key=_DUE)

    def choose(self, now_s: float, *, transferring: bool) -> list[Job]:
        """All that may run from now on. Call it when a job comes or goes, and every `SLICE_S` while there are any."""
        promised = self._choose_promised(now_s)
        pressed = transferring or any(not self._is_blocked(job, now_s) for job in promised)
        self._running = self._choose_background(now_s, pressed=pressed)
        return promised + self._running

    def _date(self, job: Job) -> None:
        assert job.dataset
        due_s = self._due_s(job.dataset)
        job.due_s, job.is_abandoned = math.inf if due_s is None else due_s, due_s is None

    def _is_blocked(self, job: Job, now_s: float) -> bool:
        return now_s - job.stepped_s > self._patience_s

    def _choose_promised(self, now_s: float) -> list[Job]:
        chosen = []
        for job in self._promised:
            if job in self._started or len(self._started) < MAX_STARTED:
                self._started.add(job)
                chosen.append(job)
                if not self._is_blocked(job, now_s):
                    job.is_awaited |= job is not self._promised[-1]
                    break
        return chosen

    def _choose_background(self, now_s: float, *, pressed: bool) -> list[Job]:
        elapsed_s, self._chosen_s = now_s - self._chosen_s, now_s
        earned_s = elapsed_s * (BACKGROUND_SHARE - self._on_credit)
        self._credit_s = max(-self._patience_s, min(self._credit_s + earned_s, SLICE_S))
        while self._waiting and len(self._background) < MAX_STARTED:
            self._background.append(self._waiting.popleft())
        if now_s - self._rotated_s >= SLICE_S:
            self._rotated_s = now_s
            self._background = deque(
                sorted(self._background, key=lambda job: job in self._running and not job.is_short)
            )
        self._on_credit = False
        if pressed and self._credit_s <= 0:
            return []
        blocked = [job for job in self._background if self._is_blocked(job, now_s)]
        ready: list[Job] = []
        for job in self._background:
            if len(ready) == MAX_SIDE_BY_SIDE:
                break
            if job not in blocked and (job.can_share or all(other.can_share for other in ready)):
                ready.append(job)
        if all(job.is_short for job in ready):  # or a long job would get one slice for each crowd of short ones
            ready += [job for job in self._background if not job.is_short and job not in blocked][:1]
        self._on_credit = pressed and bool(ready)
        return blocked + ready
