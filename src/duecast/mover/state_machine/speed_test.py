"""Shows how much of its rate a link and the movers at its ends can carry, before anything is promised on it.

The sender fills the link's idle time, within its rate, with a load that both ends treat as they would a chunk: it is
hashed, encrypted, hashed again, written and synced. Chunks that cross meanwhile count too. The test ends as soon as its
latest spans show the whole rate. Otherwise it goes on for a while, since TCP overshoots a narrow path at first, and
needs seconds to settle.
"""

import math
from collections import Counter
from statistics import fmean, median

SETTLING_S = 0.25
MIN_SPAN_S, SPAN_ROUND_TRIPS = 1.0, 8
MAX_SPANS, COUNTED_SPANS = 6, 3
SHORT_PATH_S = 0.01
WHOLE = 0.96


class SpeedTest:
    def __init__(self, number: int, bytes_per_s: float, ramp_until_s: float, round_trip_s: float) -> None:
        """`bytes_per_s` is the payload that the link's rate allows."""
        self.number, self.bytes_per_s = number, bytes_per_s
        self._from_s, self._span_s = ramp_until_s + SETTLING_S, max(MIN_SPAN_S, SPAN_ROUND_TRIPS * round_trip_s)
        self._min_spans = 1 if round_trip_s < SHORT_PATH_S else COUNTED_SPANS
        self._span_bytes = Counter[int]()

    def count(self, size_bytes: int, arrived_s: float) -> None:
        self._span_bytes[self._span_at(arrived_s)] += size_bytes

    def share(self, now_s: float) -> float | None:
        """Of the link's rate. None until the test has ended."""
        spans = range(min(self._span_at(now_s), MAX_SPANS))
        shares = [self._span_bytes[span] / self.bytes_per_s / self._span_s for span in spans]
        if len(shares) < self._min_spans:
            return None
        # What a stall has held back arrives all at once, and makes one span look better than the link is.
        share = min(fmean(shares[-COUNTED_SPANS:]), median(shares[-COUNTED_SPANS:]))
        return 1.0 if share >= WHOLE else share if len(shares) == MAX_SPANS else None

    def _span_at(self, time_s: float) -> int:
        return math.floor((time_s - self._from_s) / self._span_s)
