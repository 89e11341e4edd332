from hypothesis import given
from hypothesis import strategies as st

from duecast.mover.state_machine.pacer import Pacer, capacity_bytes, catch_up_s


def send(lateness_s: list[float], until_s: float) -> list[float]:
    """Pieces of 40 bytes at 1,000 a second, in slots of one second, by a sender whose timer is late."""
    pacer, now_s, sent_s = Pacer(), 0.0, []
    for turn in range(10_000):
        if wait_s := pacer.pay(40, 1000, now_s // 1, now_s):
            now_s += wait_s + lateness_s[turn % len(lateness_s)]
        elif now_s < until_s:
            sent_s.append(now_s)
    return sent_s


@given(st.lists(st.floats(1e-6, 0.5), min_size=1))
def test_no_slot_is_ever_over_its_budget(lateness_s: list[float]) -> None:
    sent_s = send(lateness_s, 5)
    assert all(40 * sum(slot <= at_s < slot + 1 for at_s in sent_s) <= 1000 for slot in range(5))


def test_late_timers_cost_no_more_than_the_end_of_a_slot() -> None:
    assert len(send([0.001, 0.03], 5)) >= 5 * 23


def test_however_long_a_mover_lags_it_makes_up_for_no_more_than_a_chunk_at_once() -> None:
    pacer, back_s = Pacer(), catch_up_s(lag_s=5.0, chunk_bytes=400, rate_bps=8000)
    assert pacer.pay(40, 1000, 0.0, 0.0, back_s)
    assert 400 <= sum(40 for _ in range(1000) if not pacer.pay(40, 1000, 0.0, 9.0, back_s)) <= 440


def test_time_before_a_rate_took_hold_buys_nothing() -> None:
    pacer = Pacer()
    assert pacer.pay(40, 0, 0.0, 0.0)
    assert pacer.pay(500, 1000, 0.0, 9.0) == 0.5


def test_what_went_unpaid_delays_the_next_piece_unless_the_link_was_idle_meanwhile() -> None:
    pacer = Pacer()
    assert pacer.pay(500, 1000, 0.0, 0.0) == 0.5
    pacer.charge(250, 0.0)
    assert pacer.pay(500, 1000, 0.0, 0.0) == 0.75
    pacer.charge(5000, 9.0)
    assert pacer.pay(500, 1000, 9.0, 9.0) == 0.5


def test_capacity_follows_the_steps_of_the_rate() -> None:
    assert capacity_bytes(((5.0, 80), (10.0, 0), (12.0, 8)), 0, 20) == 108
