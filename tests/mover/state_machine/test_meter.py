import random
from collections.abc import Callable

import pytest

from duecast.mover.state_machine.meter import Meter

PIECE_BYTES, PACE_BPS = 40_000, 9_500_000


def measure(
    link_bps: float, pause_s: Callable[[], float] = lambda: 0.0, strained: bool = False, for_s: float = 3.6
) -> float | None:
    """A paced sender with six pieces in flight at most, 50 ms away, whose clock is an hour off."""
    meter, sent_s, arrivals = Meter(3.0), 0.0, [0.0] * 6
    while arrivals[-1] < for_s:
        sent_s = max(sent_s + 8 * PIECE_BYTES / PACE_BPS + pause_s(), arrivals[-6] + 0.05)
        arrivals.append(max(sent_s + 0.05, arrivals[-1]) + 8 * PIECE_BYTES / link_bps)
        meter.piece(PIECE_BYTES, sent_s + 3600, arrivals[-1])
        if strained:
            meter.distrust(arrivals[-1])
    return meter.payload_bps(0.85 * PACE_BPS, arrivals[-1])


@pytest.mark.parametrize("link_bps", [5_700_000, 1_000_000])
def test_a_slow_link_is_measured(link_bps: int) -> None:
    assert measure(link_bps) == pytest.approx(link_bps)


def test_a_link_so_slow_that_a_piece_spans_buckets_is_measured_a_little_later() -> None:
    assert measure(300_000, for_s=6) == pytest.approx(300_000)


def test_a_slow_sender_is_not_taken_for_a_slow_link() -> None:
    noise = random.Random(1)
    assert measure(10**7, lambda: 0.03) is None
    for _ in range(50):
        assert measure(10**7, lambda: noise.choice([0, 0, 0, 0.2])) is None


def test_a_strained_receiver_measures_nothing() -> None:
    assert measure(5_700_000, strained=True) is None


def test_what_looked_like_a_queue_is_forgotten_if_the_empty_link_is_as_slow() -> None:
    meter = Meter(3.0)
    meter.rebase(0.0, 0.0)
    for number in range(60):
        meter.piece(PIECE_BYTES, number * 0.06, number * 0.06 + 0.1)
    assert meter.payload_bps(PACE_BPS, 3.7)
    meter.rebase(3.6, 3.7)
    assert meter.payload_bps(PACE_BPS, 3.7) is None


def test_a_loss_that_has_only_just_begun_is_not_averaged_with_what_came_before() -> None:
    meter, now_s, readings = Meter(3.0), 0.0, set()
    meter.rebase(0.0, 0.0)
    while now_s < 10:
        now_s += 8 * PIECE_BYTES / (PACE_BPS if now_s < 4.2 else 5_700_000)
        meter.piece(PIECE_BYTES, now_s - 0.1, now_s)
        readings.add(round(meter.payload_bps(0.85 * PACE_BPS, now_s) or 0))
    assert readings == {0, 5_700_000}
