"""Simulated runs, judged from outside."""

import io
import json
import random
from itertools import combinations

import pytest

from duecast.audit import Report, audit_history
from duecast.model.resources import Speeds
from duecast.model.scenario import Fault, Scenario, ScenarioDisk, ScenarioLink, ScenarioRequest
from duecast.model.topology import Site
from duecast.planner.timetable.disks import Disks
from duecast.planner.timetable.site_time import SiteTime
from duecast.simulator.history import History
from duecast.simulator.simulation import Simulation
from duecast.simulator.summary import simulate


def audited(scenario: Scenario) -> Report:
    file, settings = io.BytesIO(), scenario.settings()
    Simulation(scenario, settings, History(file, settings)).run()
    return audit_history(scenario, map(json.loads, file.getvalue().splitlines()))


def test_a_replan_in_mid_round_moves_nothing_before_its_yes() -> None:
    request = ScenarioRequest("r1", 10, "a", ("b",), 2, 3600)
    fault = Fault(20, "link_capacity", "a", "b", 60)
    scenario = Scenario("", 300, (Site("a"), Site("b")), (ScenarioLink("a", "b", 100),), (request,), (fault,))
    report = audited(scenario)
    assert not report.broken
    assert report.score.on_time_tb == 2


def run_audited(scenario: Scenario) -> tuple[Simulation, History]:
    file, settings = io.BytesIO(), scenario.settings()
    simulation = Simulation(scenario, settings, history := History(file, settings))
    simulation.run()
    assert not audit_history(scenario, map(json.loads, file.getvalue().splitlines())).broken
    return simulation, history


def test_small_files_are_promised_no_sooner_than_they_can_be_written_twice() -> None:
    sites = Site("a"), Site("b", speeds=Speeds(files_per_s=2e6, unpack_bytes_per_s=0.8e9))
    requests = tuple(ScenarioRequest(f"{hours}h", 0, "a", ("b",), 200, hours * 3600, 10**9) for hours in (24, 72, 90))
    _, history = run_audited(Scenario("", 300, sites, (ScenarioLink("a", "b", 100),), requests))
    assert [answer.landed for answer in history.answers] == [False, False, True]
    assert history.answers[2].completed_s["b"] > 69 * 3600


def crowded(seed: int) -> Scenario:
    """Six sites with slow landings and small disks, asked for far more than they can take."""
    rng, names = random.Random(seed), "abcdef"
    speeds = (Speeds(rng.choice([0.02, 1]), rng.choice([200, 2000]), rng.choice([1e9, 8e9])) for _ in names)
    sites = tuple(Site(name, disk_bps=rng.choice([None, 80 * 10**9]), speeds=next(speeds)) for name in names)
    disks = {name: ScenarioDisk(rng.choice([20, 100, 400]), rng.choice([None, 10**7])) for name in names}
    links = tuple(ScenarioLink(pair[0], pair[1], 100) for pair in ("ab", "bc", "cd", "de", "ef", "fa", "ad"))
    requests = []
    for number in range(150):
        at_s, (source, *to) = number * 120.0, rng.sample(names, rng.randint(2, 4))
        size_tb, files = rng.choice([0.001, 1, 8]), rng.choice([1, 1, 10**5, 10**6])
        due_s = at_s + rng.choice([600, 3600, 14_400])
        requests.append(ScenarioRequest(f"r{number}", at_s, source, tuple(to), size_tb, due_s, files))
    return Scenario("crowded", 300, sites, links, tuple(requests), disks=disks)


@pytest.mark.parametrize("seed", range(3))
def test_every_yes_is_kept_at_sites_with_limits(seed: int) -> None:
    simulation, history = run_audited(crowded(seed))
    assert sum(answer.landed for answer in history.answers) > 30
    assert sum(answer.refusal is not None for answer in history.answers) > 10
    assert not any(answer.missed or answer.warned for answer in history.answers)
    assert not simulation.core.planner.rejected_plans


@pytest.mark.parametrize(("part", "ignored"), [(SiteTime, "to_land"), (Disks, "set_free")])
def test_the_limits_are_physical(part: type, ignored: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(part, ignored, lambda *_, **__: 0)
    _, history = simulate(crowded(0))
    assert any(answer.missed for answer in history.answers)


def mesh_with_a_dead_destination(seed: int) -> Scenario:
    dice = random.Random(seed)
    names = [f"s{number}" for number in range(dice.randint(4, 7))]
    pairs = {(dice.choice(names[:index]), names[index]) for index in range(1, len(names))}
    pairs |= {dice.choice(list(combinations(names, 2))) for _ in range(dice.randint(3, 9))}
    requests = []
    for number in range(dice.randint(1, 8)):
        source, *others = dice.sample(names[1:], dice.randint(2, len(names) - 1))
        terms = dice.randint(5, 30), dice.randint(1500, 5000)
        requests.append(ScenarioRequest(f"q{number}", number, source, (*others, "s0"), *terms))
    faults = Fault(dice.randint(20, 1000), "site_down", site="s0"), Fault(6000, "site_up", site="s0")
    links = tuple(ScenarioLink(a, b, 100) for a, b in sorted(pairs))
    return Scenario("", 300, tuple(map(Site, names)), links, tuple(requests), faults)


@pytest.mark.parametrize("seed", [68, 76, 95, 178])
def test_a_repair_for_a_site_that_is_down_routes_no_other_destination_through_it(seed: int) -> None:
    report = audited(mesh_with_a_dead_destination(seed))
    assert report.score.missed_destinations
    assert not report.broken
