"""Shows how much of its rate a link and the movers at its ends can carry, before anything is promised on it.

For a few seconds the sender fills the link's idle time, within its rate, with filler that both ends treat as they would
a chunk: it is hashed, encrypted, hashed again, written and synced. Chunks that cross meanwhile count too.
"""

from dataclasses import dataclass

SETTLING_S = 0.25
MIN_SPAN_S, SPAN_ROUND_TRIPS = 1.0, 8


@dataclass(slots=True)
class SpeedTest:
    number: int
    bytes_per_s: float
    """The payload that the link's rate allows."""
    from_s: float
    until_s: float
    size_bytes: int = 0

    @classmethod
    def after(cls, ramp_until_s: float, round_trip_s: float, number: int, bytes_per_s: float) -> "SpeedTest":
        from_s = ramp_until_s + SETTLING_S
        return cls(number, bytes_per_s, from_s, from_s + max(MIN_SPAN_S, SPAN_ROUND_TRIPS * round_trip_s))

    def count(self, size_bytes: int, arrived_s: float) -> None:
        if self.from_s <= arrived_s < self.until_s:
            self.size_bytes += size_bytes

    @property
    def share(self) -> float:
        return min(1.0, self.size_bytes / self.bytes_per_s / (self.until_s - self.from_s))
