import random
from functools import partial
from typing import Any

import pytest
from msgspec.structs import replace

from bench.oracle import Copy
from bench.refusals import SETTINGS, ask, random_copy, small_backbone
from duecast.model.dataset import Dataset
from duecast.model.topology import Link, Site, Topology
from duecast.model.units import GBPS
from duecast.planner.admission.decide import admit, asap
from duecast.planner.admission.reroute import book_rerouting
from duecast.planner.budget import Budget
from duecast.planner.graph.steiner import steiner_tree
from duecast.planner.kernel import Ints
from duecast.planner.repair.replan import release, repair
from duecast.planner.routing import router as routing
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Promise
from duecast.planner.timetable.table import Limit
from duecast.planner.validation import delivery_problem, totals_problem


def planner_on(links: str) -> Planner:
    sites = tuple(map(Site, sorted(set(links) - {" "})))
    return Planner(Topology(sites, tuple(Link(pair[0], pair[1], 100 * GBPS) for pair in links.split())), SETTINGS, 0.0)


def assert_sound(planner: Planner) -> None:
    assert planner.rejected_plans == 0
    assert totals_problem(planner.timetable, planner.site_time, planner.settings, planner.promises.values()) is None
    window = planner.window(planner.timetable.end_round, Limit.CAPACITY)
    assert (window.booked <= window.limit[window.pattern])[:, window.first - window.origin :].all()
    for promise in planner.promises.values():
        assert delivery_problem(planner.backbone.graph, promise, planner.holdings[promise.dataset.id]) is None


def test_a_promise_gives_up_its_route_to_a_newcomer_that_has_no_other() -> None:
    planner = planner_on("ab bc cd da be")
    assert ask(planner, "either way round", Copy(0, [2], 940, 20))
    assert ask(planner, "all of a to b", Copy(0, [4], 940, 20))
    assert_sound(planner)


@pytest.mark.parametrize("seed", range(8))
def test_a_no_changes_nothing_and_a_yes_breaks_nothing(seed: int) -> None:
    """With slow disks, chunks of several sizes, copies that several sites hold in part, and a link that fails."""
    rng = random.Random(seed)
    topology = small_backbone(rng)
    sites = tuple(replace(site, disk_bps=rng.choice([None, 150 * GBPS])) for site in topology.sites)
    planner = Planner(replace(topology, sites=sites), SETTINGS, 0.0)
    for number in range(14):
        copy, chunk_bytes = random_copy(rng, len(sites)), SETTINGS.chunk_bytes * rng.choice([1, 2, 3]) // 2
        dataset = Dataset(str(number), "data", int(copy.size) * SETTINGS.chunk_bytes, chunk_bytes)
        planner.holdings[dataset.id] = {rng.randrange(len(sites)): dataset.whole // 7, copy.source: dataset.whole}
        before = {promise: promise.plan for promise in planner.promises.values()}
        promise = Promise(dataset.id, dataset, frozenset(copy.destinations), planner.first_round + copy.rounds)
        if admit(planner, promise, Budget()):
            assert all(each.plan.served == plan.served for each, plan in before.items())
        else:
            assert all(each.plan is plan for each, plan in before.items())
        if number == 9:
            planner.advance(SETTINGS.round_s)
            planner.timetable.set_rates(rng.randrange(planner.timetable.links), ((0.0, 20 * GBPS),))
            list(release(planner, set()))
            list(repair(planner, Budget(), after_fault=True))
        assert_sound(planner)


def test_choosing_whom_to_reroute_counts_against_the_budget() -> None:
    """Here nobody can be moved, so looking them over is all that the search does."""
    planner, budget = planner_on("ab"), Budget(100)
    assert all(ask(planner, str(number), Copy(0, [1], 10, 10)) for number in range(20))
    dataset = Dataset("more", "data", 10_000 * SETTINGS.chunk_bytes, SETTINGS.chunk_bytes)
    planner.holdings[dataset.id] = {0: dataset.whole}
    promise = Promise(dataset.id, dataset, frozenset({1}), planner.first_round + 20)
    planner.timetable.cover(planner.now_round, promise.end_round)
    assert not book_rerouting(planner, promise, dataset.whole, [0], Limit.BOOKABLE, budget)
    assert budget.exhausted


def test_a_search_without_a_budget_reroutes_nobody_and_costs_the_next_search_nothing() -> None:
    planner = planner_on("ab bc cd da be")
    assert ask(planner, "either way round", Copy(0, [2], 940, 20), Budget(0))
    assert not ask(planner, "no budget", Copy(0, [4], 940, 20), Budget(0))
    assert_sound(planner)
    assert ask(planner, "a full budget", Copy(0, [4], 940, 20))


def test_a_search_that_is_stopped_at_any_point_changes_nothing() -> None:
    for polls in range(200):
        planner, left = planner_on("ab bc cd da be"), iter([False] * polls)
        assert ask(planner, "either way round", Copy(0, [2], 940, 20))
        before = planner.promises["either way round"].plan
        accepted = ask(planner, "all of a to b", Copy(0, [4], 940, 20), Budget(should_stop=partial(next, left, True)))
        assert_sound(planner)
        if accepted:
            break
        assert planner.promises["either way round"].plan is before
    assert accepted
    assert polls > 3


def test_the_search_for_the_earliest_finish_turns_rough_once_its_work_is_done(monkeypatch: pytest.MonkeyPatch) -> None:
    """On a thousand sites, each of its thorough tries can take seconds."""
    planner, polished = planner_on("ab bc cd da be"), []
    assert ask(planner, "either way round", Copy(0, [2], 940, 20))
    dataset = replace(planner.promises["either way round"].dataset, id="another")
    planner.hold(0, dataset.id, dataset.whole)

    def search(*arguments: Any) -> Ints:
        polished.append(arguments[-1])
        return steiner_tree(*arguments)

    monkeypatch.setattr(routing, "steiner_tree", search)
    found = asap(planner, Promise("soon", dataset, frozenset({2, 4}), 0), 1000, Budget(0))
    assert found
    assert planner.still_fits(Promise("soon", dataset, found.destinations, found.end_round), found.plan)
    assert polished
    assert not any(polished)
