"""Notices that the mover itself stood still: it was stopped, swapped out, or moved to another machine."""

import math


class Pulse:
    def __init__(self, pause_s: float, now_s: float) -> None:
        """A gap of more than `pause_s` between two beats is a pause."""
        self._pause_s, self._woke_s = pause_s, -math.inf
        self.beat_s = now_s

    def beat(self, now_s: float) -> None:
        if now_s - self.beat_s > self._pause_s:
            self._woke_s = now_s  # first, since the writer's thread may look between the two
        self.beat_s = now_s

    def paused_since(self, since_s: float, now_s: float) -> bool:
        """Also right before the first beat after a pause, which is when the sockets' backlog is read."""
        return now_s - self.beat_s > self._pause_s or since_s < self._woke_s
