import numpy as np
import pytest

from bench.oracle import Copy, share_that_fits
from bench.refusals import examine, report
from duecast.planner.graph.steiner import make_graph

FORK = make_graph(4, [0, 1, 1], [1, 2, 3])
ROOM = np.full((3, 10), 5.0)


def test_each_hop_costs_a_round_and_a_shared_link_is_crossed_once() -> None:
    assert share_that_fits(FORK, ROOM, [], Copy(0, [1], 100, 10)) == pytest.approx(0.5)
    assert share_that_fits(FORK, ROOM, [], Copy(0, [2, 3], 100, 10)) == pytest.approx(0.45)


def test_a_site_stores_until_its_next_link_has_room() -> None:
    room = np.zeros((3, 10))
    room[0, 0] = room[1, 9] = room[2, 0] = 5
    assert share_that_fits(FORK, room, [], Copy(0, [2], 10, 10)) == pytest.approx(0.5)
    assert share_that_fits(FORK, room, [], Copy(0, [3], 10, 10)) == pytest.approx(0)


def test_promises_make_way_only_as_far_as_their_deadlines_allow() -> None:
    assert share_that_fits(FORK, ROOM, [Copy(0, [1], 40, 10)], Copy(0, [1], 100, 4)) == pytest.approx(0.1)


def test_the_oracle_fits_all_that_the_planner_accepted_and_no_less_when_free_to_rearrange() -> None:
    refusals = [examine(seed) for seed in range(5)]
    assert all(each.share_rearranged >= each.share_fixed - 1e-6 for each in refusals)
    assert report(refusals).startswith("5 refusals")
