import random
from collections import defaultdict
from collections.abc import Hashable

import pytest

from duecast.mover.core.crew.readings import Readings
from duecast.mover.core.crew.shares import Shares

BUSY, IDLE = {"x": (1, 1)}, {"x": (0, 1)}


def until(end_s: float) -> dict[Hashable, float]:
    return defaultdict(lambda: end_s)


def test_a_newcomer_gets_its_share_only_when_the_other_has_obeyed_its_cut() -> None:
    shares = Shares()
    assert shares.lend({"old": BUSY}, 1, until(1.0), 0.0) == {"old": {"x": 1.0}}
    assert shares.lend({"old": BUSY, "new": BUSY}, 2, until(1.1), 0.1) == {"old": {"x": 0.5}, "new": {"x": 0.0}}
    shares.obeyed("old", 1)
    assert shares.lend({"old": BUSY, "new": BUSY}, 3, until(1.2), 0.2)["new"] == {"x": 0.0}
    shares.obeyed("old", 2)
    assert shares.lend({"old": BUSY, "new": BUSY}, 4, until(1.3), 0.3)["new"] == {"x": 0.5}


def test_what_a_silent_mover_has_is_lent_again_only_when_it_has_run_out() -> None:
    shares = Shares()
    shares.lend({"silent": BUSY, "other": BUSY}, 1, until(1.0), 0.0)
    assert shares.lend({"other": BUSY}, 2, until(1.9), 0.9) == {"other": {"x": 0.5}}
    assert shares.lend({"other": BUSY}, 3, until(2.0), 1.0) == {"other": {"x": 1.0}}


def test_a_link_goes_to_those_who_are_being_fetched_from() -> None:
    assert Shares().lend({1: BUSY, 2: IDLE, 3: {}}, 1, until(1.0), 0.0) == {1: {"x": 1.0}, 2: {"x": 0.0}, 3: {}}
    assert Shares().lend({1: IDLE, 2: IDLE}, 1, until(1.0), 0.0) == {1: {"x": 0.5}, 2: {"x": 0.5}}


@pytest.mark.parametrize("seed", range(20))
def test_the_shares_in_force_never_exceed_the_link_however_late_grants_arrive(seed: int) -> None:
    dice, shares = random.Random(seed), Shares()
    on_the_way: dict[Hashable, list[tuple[int, float, float]]] = {member: [] for member in range(4)}
    in_force = dict.fromkeys(on_the_way, (0, 0.0, 0.0))
    most = 0.0
    for number in range(1, 500):
        now_s = number / 10
        callers = {member: {"x": (dice.randrange(3), 2)} for member in on_the_way if dice.random() < 0.8}
        for member, own in shares.lend(callers, number, until(now_s + 1), now_s).items():
            on_the_way[member].append((number, now_s + 1, own["x"]))
        for member, grants in on_the_way.items():
            while grants and dice.random() < 0.6:
                in_force[member] = grants.pop(0)
            if dice.random() < 0.5:
                shares.obeyed(member, in_force[member][0])
        most = max(most, sum(share for _, until_s, share in in_force.values() if until_s > now_s))
    assert most == pytest.approx(1.0)


def test_parts_of_a_link_are_added_up_and_one_that_says_nothing_is_getting_all_of_its_own() -> None:
    readings = Readings(wait_s=1.0)
    readings.divide("abcd")
    for member in "abcd":
        assert readings.take(400, 0.0) is None
        readings.add(member, 60, 0.0)
    assert readings.take(400, 0.0) == 240
    readings.add("a", 70, 5.0)
    assert readings.take(400, 6.0) is None  # 370 is no loss
    readings.add("a", 10, 7.0)
    assert (readings.take(400, 7.5), readings.take(400, 8.0)) == (None, 310)
