"""Random backbones, traffic and faults, each judged by the audit, which shares nothing with the planner."""

import io
import json
from itertools import combinations
from pathlib import Path

import msgspec
from click.testing import CliRunner
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from duecast.audit import Report, audit_history
from duecast.cli.main import main
from duecast.model.scenario import Fault, Scenario, ScenarioLink, ScenarioRequest
from duecast.model.topology import Site
from duecast.simulator.history import History
from duecast.simulator.simulation import Simulation
from duecast.simulator.summary import Summary, simulate
from tests.controller.state_machine.replicated import differences, replicated_state

thorough = settings(deadline=None, max_examples=60, suppress_health_check=list(HealthCheck))
times = st.integers(0, 36_000).map(lambda tenths: tenths / 10)


@st.composite
def outages(draw: st.DrawFn, names: list[str], links: list[ScenarioLink]) -> list[Fault]:
    at_s, link, site = draw(times), draw(st.sampled_from(links)), draw(st.sampled_from(names))
    until_s, share = at_s + 1 + draw(times), draw(st.sampled_from([0, 0.6]))
    loss = [
        Fault(time_s, "link_capacity", link.a, link.b, link.gbps * k) for time_s, k in ((at_s, share), (until_s, 1))
    ]
    back = Fault(until_s, "site_up", site=site, disk="empty" if draw(st.booleans()) else "kept")
    return draw(st.sampled_from([loss, [Fault(at_s, "site_down", site=site), back], [Fault(at_s, "controller_crash")]]))


@st.composite
def scenarios(draw: st.DrawFn, faults: int) -> Scenario:
    names = [f"s{number}" for number in range(draw(st.integers(2, 8)))]
    pairs = {(draw(st.sampled_from(names[:index])), names[index]) for index in range(1, len(names))}
    pairs |= draw(st.sets(st.sampled_from(list(combinations(names, 2))), max_size=8))
    links = [ScenarioLink(a, b, draw(st.sampled_from([100, 100, 40, 400]))) for a, b in sorted(pairs)]
    ends = names[: draw(st.integers(2, len(names)))]
    requests = []
    for number, at_s in enumerate(sorted(draw(st.lists(times, min_size=1, max_size=25)))):
        source, *destinations = draw(st.lists(st.sampled_from(ends), min_size=2, unique=True))
        size_tb, within_s = draw(st.integers(1, 4000)) / 100, draw(st.integers(10, 9000))
        requests.append(ScenarioRequest(f"q{number}", at_s, source, tuple(destinations), size_tb, at_s + within_s))
    struck = [fault for _ in range(draw(st.integers(0, faults))) for fault in draw(outages(names, links))]
    sites = tuple(Site(name, relay=name not in ends) for name in names)
    return Scenario(
        "random", 300, sites, tuple(links), tuple(requests), tuple(sorted(struck, key=lambda fault: fault.at_s))
    )


def run(scenario: Scenario) -> tuple[Summary, Report]:
    history = io.BytesIO()
    summary, _ = simulate(scenario, history_file=history)
    report = audit_history(scenario, map(json.loads, history.getvalue().splitlines()))
    assert not report.broken, msgspec.json.encode(scenario)
    assert not summary.rejected_plans
    assert abs(report.score.on_time_tb - summary.on_time_tb) <= 1
    return summary, report


@thorough
@given(scenarios(faults=0))
def test_with_no_fault_every_yes_lands_and_every_proof_holds(scenario: Scenario) -> None:
    summary, report = run(scenario)
    assert (summary.missed_destinations, summary.false_alarms) == (0, 0)
    assert report.score.proven_refusals == summary.refusals.get("does_not_fit", 0)


@thorough
@given(scenarios(faults=4))
def test_with_faults_no_promise_is_broken(scenario: Scenario) -> None:
    run(scenario)


def test_a_crash_is_survived_by_a_standby_that_has_the_leaders_state() -> None:
    requests = tuple(ScenarioRequest(f"q{at_s}", at_s, "a", ("b",), 5, at_s + 7200) for at_s in range(0, 6000, 300))
    sites, links = (Site("a"), Site("b")), (ScenarioLink("a", "b", 100),)
    scenario = Scenario("crash", 300, sites, links, requests, (Fault(5000, "controller_crash"),))
    simulation = Simulation(scenario, scenario.settings(), History(None, scenario.settings()))
    simulation.run(4900)
    assert (standby := simulation.standby)
    assert standby.planner.promises
    assert not differences(replicated_state(standby), replicated_state(simulation.core))
    simulation.run()
    assert simulation.core is standby
    assert run(scenario)[0].on_time_tb == 100


def test_the_command_prints_a_summary_and_writes_a_history(tmp_path: Path) -> None:
    request = ScenarioRequest("q", 12.5, "a", ("b",), 12.25, 7212.5)
    scenario = Scenario("example", 300, (Site("a"), Site("b")), (ScenarioLink("a", "b", 100),), (request,))
    (tmp_path / "s.json").write_bytes(msgspec.json.encode(scenario))
    result = CliRunner().invoke(main, ["simulate", str(tmp_path / "s.json"), "--history", str(tmp_path / "h.jsonl")])
    assert "12 of 12 destination-TB" in result.output
    assert '"event":"complete"' in (tmp_path / "h.jsonl").read_text()


def test_a_report_shows_what_a_faster_link_would_buy(tmp_path: Path) -> None:
    request = ScenarioRequest("q", 0, "a", ("b",), 50, 3600)
    scenario = Scenario("example", 300, (Site("a"), Site("b")), (ScenarioLink("a", "b", 100),), (request,))
    (tmp_path / "s.json").write_bytes(msgspec.json.encode(scenario))
    command = ["simulate", str(tmp_path / "s.json"), "--report", str(tmp_path / "r.html"), "--what-if", "b", "a"]
    assert CliRunner().invoke(main, [*command, "200Gbps"]).exit_code == 0
    page = (tmp_path / "r.html").read_text()
    assert "with b-a at 200Gbps<td>50<td>+50" in page
    assert "a → b" in page
    assert "--what-if: unknown site 'x'" in CliRunner().invoke(main, [*command[:-1], "x", "1Gbps"]).output


def test_a_run_ends_although_a_lost_copy_has_a_month_to_go() -> None:
    request = ScenarioRequest("q", 0, "a", ("b",), 100, 30 * 86400)
    faults = Fault(10, "site_down", site="a"), Fault(20, "site_up", site="a", disk="empty")
    scenario = Scenario("lost", 300, (Site("a"), Site("b")), (ScenarioLink("a", "b", 100),), (request,), faults)
    simulation = Simulation(scenario, scenario.settings(), History(None, scenario.settings()))
    simulation.run()
    assert len(simulation.timings.replans_s) < 10
    assert run(scenario)[0].missed_destinations == 1


def test_a_small_disk_refuses_a_copy_until_the_one_before_it_is_removed() -> None:
    requests = tuple(ScenarioRequest(f"q{at_s}", at_s, "a", ("b",), 10, at_s + 7200) for at_s in (0, 60, 3600))
    scenario = Scenario("small", 300, (Site("a"), Site("b")), (ScenarioLink("a", "b", 100),), requests)
    _, history = simulate(scenario, space_bytes=15 * 10**12)
    assert [answer.refusal for answer in history.answers] == [None, "no_space", None]
