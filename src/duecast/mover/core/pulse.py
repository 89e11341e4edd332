"""Notices that the mover itself stood still: it was stopped, swapped out, or moved to another machine."""

import math


class Pulse:
    def __init__(self, pause_s: float, now_s: float) -> None:
        """A gap of more than `pause_s` between two beats is a pause."""
        self._pause_s, self._woke_s = pause_s, -math.inf
        self.beat_s = now_s
        self._granted_s = -math.inf, math.inf  # from and until; replaced whole, since other threads look

    def beat(self, now_s: float) -> None:
        if now_s - self.beat_s > self._pause_s:
            self._woke_s = now_s  # first, since the writer's thread may look between the two
        self.beat_s = now_s

    def paused_since(self, since_s: float, now_s: float) -> bool:
        """Also right before the first beat after a pause, which is when the sockets' backlog is read."""
        return now_s - self.beat_s > self._pause_s or since_s < self._woke_s

    def granted(self, until_s: float, now_s: float) -> None:
        """One of several movers has its chunks only while one grant follows another without a gap."""
        since_s, before_s = self._granted_s
        self._granted_s = since_s if now_s < before_s else now_s, until_s

    def lapsed_since(self, since_s: float, now_s: float) -> bool:
        granted_s, until_s = self._granted_s
        return since_s < granted_s or now_s >= until_s
