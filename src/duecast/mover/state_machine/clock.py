"""The leader's clock, on which orders are written: the mover's own monotonic clock plus an offset."""

from collections import deque

from duecast.model.errors import Invalid

MAX_CLOCK_S = 1e12


class LeaderClock:
    def __init__(self, heartbeat_s: float) -> None:
        self._heartbeat_s, self._heard_beat = heartbeat_s, 0.0
        self._offsets_s: deque[float] = deque(maxlen=8)

    def hear(self, leader_s: float, now_s: float) -> None:
        """A backlog after a pause is all stale, and counts as one reading, so that it cannot push out the good ones."""
        if not abs(leader_s) < MAX_CLOCK_S:
            raise Invalid("clock", f"{leader_s} is out of range")
        beat = now_s // self._heartbeat_s
        if self._offsets_s and beat == self._heard_beat:
            self._offsets_s[-1] = max(self._offsets_s[-1], leader_s - now_s)
        else:
            self._offsets_s.append(leader_s - now_s)
        self._heard_beat = beat

    def read_s(self, now_s: float) -> float:
        """Delay only ever makes the leader's clock look slow, so the highest recent reading is the best."""
        return now_s + max(self._offsets_s, default=0.0)

    def forget(self) -> None:
        self._offsets_s.clear()
