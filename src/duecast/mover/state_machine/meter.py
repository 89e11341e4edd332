"""Measures a link from the pieces that arrive, without being fooled by a sender that is slow or has little to send.

Each piece carries the time at which it was sent. If it had left early enough to be here when the piece before it
arrived, then it was queueing in the network, and the gap between the two is the link's doing alone. Only such gaps
count, and they must fill most of the time. The receiver's own slowness also makes queues, so it calls `distrust`.

A path that has grown longer looks just like a queue. Only an empty link tells them apart, hence `rebase`.
"""

import math
from dataclasses import dataclass

BUCKETS = 6
BUSY_SHARE = 0.6
LONGER_PATH_S = 0.02
DRIFT = 2e-4
"""How fast two clocks may drift apart, in seconds for each second."""


@dataclass(slots=True)
class _Bucket:
    busy_s: float = 0.0
    size_bytes: float = 0.0
    trusted: bool = True


class Meter:
    def __init__(self, window_s: float) -> None:
        self._bucket_s = window_s / BUCKETS
        self._buckets: dict[int, _Bucket] = {}
        self._least_delay_s = math.inf  # includes the offset between the clocks
        self._arrived_s = self._based_s = -math.inf

    def piece(self, size_bytes: int, sent_s: float, now_s: float, slack_s: float = 0.0) -> None:
        """`slack_s` is how late it may be for other reasons than a queue."""
        now_s = max(now_s, self._arrived_s)  # several lanes report a little out of order
        self._least_delay_s = min(self._least_delay_s + (now_s - self._based_s) * DRIFT, now_s - sent_s)
        self._based_s = now_s
        if sent_s + self._least_delay_s + slack_s <= self._arrived_s:
            self._count(size_bytes, self._arrived_s, now_s)
        self._arrived_s = now_s

    def rebase(self, sent_s: float, now_s: float) -> None:
        """This message crossed the link while it was empty."""
        if now_s - sent_s > self._least_delay_s + LONGER_PATH_S:
            self.forget()
        self._least_delay_s, self._based_s = now_s - sent_s, now_s

    def forget(self) -> None:
        self._buckets.clear()

    def hint_bps(self, now_s: float) -> float | None:
        """The rate of the last moment, if the link seemed to be the limit. Not to be relied on."""
        bucket = self._buckets.get(int(now_s / self._bucket_s) - 1)
        if bucket and bucket.trusted and bucket.busy_s >= BUSY_SHARE * self._bucket_s:
            return 8 * bucket.size_bytes / bucket.busy_s
        return None

    def distrust(self, now_s: float) -> None:
        self._bucket(int(now_s / self._bucket_s)).trusted = False

    def payload_bps(self, below_bps: float, now_s: float) -> float | None:
        """The rate over the last window, if the link was the limit, and was below the given rate, nearly throughout."""
        current = int(now_s / self._bucket_s)
        window = [b for n, b in self._buckets.items() if current - BUCKETS <= n < current and b.trusted and b.busy_s]
        busy_s = sum(bucket.busy_s for bucket in window)
        if len(window) < BUCKETS - 1 or busy_s < BUSY_SHARE * BUCKETS * self._bucket_s:
            return None
        # The upper median, since a hiccup can only make a bucket look slower than the link is.
        rates_bps = sorted(8 * bucket.size_bytes / bucket.busy_s for bucket in window)
        return rates_bps[len(window) // 2] if rates_bps[-2] < below_bps else None

    def _count(self, size_bytes: int, start_s: float, end_s: float) -> None:
        """On a very slow link, one piece spans several buckets."""
        last = int(end_s / self._bucket_s)
        for number in range(max(int(start_s / self._bucket_s), last - BUCKETS), last + 1):
            within_s = max(0.0, min(end_s, (number + 1) * self._bucket_s) - max(start_s, number * self._bucket_s))
            bucket = self._bucket(number)
            bucket.busy_s += within_s
            bucket.size_bytes += size_bytes * (within_s / (end_s - start_s) if end_s > start_s else 1)

    def _bucket(self, number: int) -> _Bucket:
        if number not in self._buckets:
            self._buckets = {kept: bucket for kept, bucket in self._buckets.items() if kept >= number - BUCKETS}
            self._buckets[number] = _Bucket()
        return self._buckets[number]


def burst_bps(arrivals: list[tuple[float, int]]) -> float | None:
    """The rate of a probe, from its (time, size) pairs. Its first third is left out: shapers let a burst through."""
    timed = arrivals[len(arrivals) // 3 :]
    if len(timed) < 3 or timed[-1][0] <= timed[0][0]:
        return None
    return 8 * sum(size_bytes for _, size_bytes in timed[1:]) / (timed[-1][0] - timed[0][0])
