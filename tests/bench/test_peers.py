from collections.abc import Callable, Iterable
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from bench.contenders import CONTENDERS
from bench.peers.amoeba import Amoeba
from bench.peers.world import Infeasible, Request, Route, World, play
from bench.workloads import workload
from duecast.model.scenario import Scenario, ScenarioLink, ScenarioRequest
from duecast.model.topology import Site

BOOKABLE_TB = 3.75 * 0.95 * 0.9
"""On one link in one slot."""


def scenario(links: str, *requests: tuple[str, str, float, int]) -> Scenario:
    """Sites are letters. A request is a source, destinations, a size in bookable link-slots, and a number of slots."""
    return Scenario(
        "test",
        300,
        tuple(map(Site, sorted(set(links) - {" "}))),
        tuple(ScenarioLink(pair[0], pair[1], 100) for pair in links.split()),
        tuple(
            ScenarioRequest(f"r{index}", 0, source, tuple(destinations), size * BOOKABLE_TB, slots * 300)
            for index, (source, destinations, size, slots) in enumerate(requests)
        ),
    )


@pytest.mark.parametrize("name", ["Duecast", "DaRTree", "DDCCast", "Amoeba"])
def test_all_who_promise_have_the_same_capacity(name: str) -> None:
    outcome = CONTENDERS[name](scenario("ab", ("a", "b", 20.2, 20), ("a", "b", 19, 20)))
    assert outcome.landed == [False, True]


@pytest.mark.parametrize(("name", "crossings"), [("DaRTree", 3), ("DDCCast", 3), ("DCCast", 3), ("Amoeba", 4)])
def test_a_tree_crosses_a_shared_link_once(name: str, crossings: int) -> None:
    outcome = CONTENDERS[name](scenario("ab bc bd", ("a", "cd", 2, 10)))
    assert outcome.link_tb == pytest.approx(crossings * 2 * BOOKABLE_TB)


@pytest.mark.parametrize(
    ("name", "lands"), [("DaRTree", True), ("Amoeba", True), ("DDCCast", False), ("DCCast", False)]
)
def test_only_some_use_two_routes_at_once(name: str, lands: bool) -> None:
    assert CONTENDERS[name](scenario("ab bc ac", ("a", "b", 18, 10))).landed == [lands]


@pytest.mark.parametrize(
    "case",
    [
        pytest.param(scenario("ab", ("a", "b", 10, 20), ("a", "b", 10, 10)), id="shifting"),
        pytest.param(scenario("ab bc ad de ec", ("a", "c", 5, 5), ("b", "c", 5, 5), ("b", "a", 5, 5)), id="rerouting"),
    ],
)
def test_amoeba_reschedules_to_fit_all(case: Scenario) -> None:
    assert all(play(Amoeba, case).landed)
    assert not all(play(partial(Amoeba, reschedule=False), case).landed)


@pytest.mark.parametrize("name", CONTENDERS)
def test_every_contender_is_feasible_under_congestion(name: str) -> None:
    busy = workload("ddccast/3/15")
    outcome = CONTENDERS[name](replace(busy, requests=busy.requests[:120]))
    assert 0.1 < np.mean(outcome.landed) < 1


class Cheat:
    promises = True

    def __init__(self, links: list[int], size_tb: float, world: World) -> None:
        self._sent = Route(world.requests[0], world.requests[0].destinations, np.array(links)), size_tb

    def admit(self, request: Request) -> bool:
        return True

    def send(self, slot: int) -> Iterable[tuple[Route, float]]:
        return [self._sent]


@pytest.mark.parametrize(
    ("cheat", "complaint"),
    [
        (partial(Cheat, [0, 2], 3.6), "more than it can"),
        (partial(Cheat, [2], 3), "does not lead"),
        (partial(Cheat, [0, 2], 1), "not what was accepted"),
    ],
)
def test_the_referee_catches_a_cheat(cheat: Callable[[World], Cheat], complaint: str) -> None:
    with pytest.raises(Infeasible, match=complaint):
        play(cheat, scenario("ab bc", ("a", "c", 1, 2)))
