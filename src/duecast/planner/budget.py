"""The search budget: how much work one search may do before it gives up.

A budget belongs to a single search, and nothing is carried over to the next. So an answer depends only on the planner's
state and on the question, never on what other callers have asked. Work is counted rather than timed, so that a
simulation can be repeated exactly. One unit is one link looked at by one pass over the backbone.
"""

import math
from collections.abc import Callable


class Budget:
    def __init__(self, work: float = math.inf, should_stop: Callable[[], bool] | None = None) -> None:
        """`should_stop` lets the caller cut the search off from outside, for example at a wall-clock deadline."""
        self._left, self._should_stop = work, should_stop
        self._whole: Budget | None = None

    def part(self, work: float) -> "Budget":
        """A budget of at most this much for one stage of the search. What it spends is also taken from this one."""
        part = Budget(min(work, self._left), self._should_stop)
        part._whole = self
        return part

    def spend(self, work: int) -> None:
        self._left -= work
        if self._whole:
            self._whole.spend(work)

    @property
    def stopped(self) -> bool:
        """The caller wants the search to end now, even if that costs a yes."""
        return self._should_stop is not None and self._should_stop()

    @property
    def exhausted(self) -> bool:
        """No optional work may be started: retries, rerouting, or refining a result."""
        return self._left <= 0 or self.stopped
