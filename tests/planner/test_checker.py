"""The checker must be able to say no."""

import numpy as np
import pytest

from duecast.model.dataset import Dataset
from duecast.model.settings import Settings
from duecast.model.topology import Link, Site, Topology
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Plan, Promise
from duecast.planner.validation import totals_problem

AB, BC = 0, 2
DATASET = Dataset("d", "d", 100, 10)


def offer(rows: list[list[int]]) -> tuple[Planner, bool]:
    """A plan for 10 chunks along a-b-c, on links that take 8 in each of rounds 1 to 5."""
    topology = Topology((Site("a"), Site("b"), Site("c")), (Link("a", "b", 800), Link("b", "c", 800)))
    planner = Planner(topology, Settings(slot_s=4, chunk_bytes=10, payload_share=1, reserve=0.2), 0)
    planner.holdings["d"][0] = DATASET.whole
    planner.promises["p"] = promise = Promise("p", DATASET, frozenset([2]), end_round=6)
    with planner.draft() as draft:
        planner.set_plan(promise, Plan(np.array(rows), promise.destinations))
        return planner, planner.keep(draft)


GOOD = [[AB, 1, 0, 8], [AB, 2, 8, 10], [BC, 2, 0, 8], [BC, 5, 8, 10]]


def test_a_good_plan_passes_and_drifting_totals_are_noticed() -> None:
    planner, kept = offer(GOOD)
    assert kept
    assert totals_problem(planner.timetable, planner.site_time, planner.settings, planner.promises.values()) is None
    planner.timetable.booked[AB, 3] += 1
    assert totals_problem(planner.timetable, planner.site_time, planner.settings, planner.promises.values())


@pytest.mark.parametrize(
    ("row", "instead", "problem"),
    [
        (0, [AB, 1, 0, 9], "no room"),
        (0, [AB, 0, 0, 8], "no room"),
        (0, [AB, 1, 1, 8], "sent before it arrives"),
        (2, [BC, 2, 2, 10], "sent before it arrives"),
        (3, [BC, 5, 8, 9], "a destination is short"),
        (3, [BC, 5, 7, 10], "twice"),
        (3, [BC, 6, 8, 10], "too late"),
        (3, [BC, 5, 8, 11], "malformed"),
    ],
)
def test_a_bad_plan_is_rejected_and_undone(
    row: int, instead: list[int], problem: str, caplog: pytest.LogCaptureFixture
) -> None:
    planner, kept = offer([instead if index == row else each for index, each in enumerate(GOOD)])
    assert not kept
    assert problem in caplog.text
    assert not planner.timetable.booked.any()
