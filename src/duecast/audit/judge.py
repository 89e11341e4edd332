"""The audit's entry points: a simulated run is its history, and a real run is a folder with more witnesses."""

from collections.abc import Iterable, Mapping
from pathlib import Path

from duecast.audit.backbone import Backbone, scenario_faults
from duecast.audit.history import Event, convert_history, read_history
from duecast.audit.links import check_counters, check_links
from duecast.audit.misses import check_misses
from duecast.audit.replay import Replay
from duecast.audit.report import Findings, Report
from duecast.audit.run import Call, Counters, Injection, RunFolder, Tree
from duecast.audit.score import score
from duecast.audit.witnesses import check_calls, check_trees
from duecast.model.scenario import Scenario, parse_scenario

GRACE_SLOTS = 1 / 20
"""In a real run a fault takes a moment to bite, and bytes are in flight."""


def audit_history(scenario: Scenario, events: Iterable[Mapping[str, object]]) -> Report:
    """Audits a simulated run, given as the objects of its history."""
    return _audit_simulation(scenario, convert_history(events))


def audit_history_file(scenario: Scenario, history: Path) -> Report:
    return _audit_simulation(scenario, read_history(history))


def audit_run(path: Path) -> Report:
    """Audits a real run. Its faults are those that were injected, not those that the scenario asked for."""
    folder, findings = RunFolder(path), Findings()
    scale = folder.scale()
    scenario = parse_scenario(folder.scenario.read_bytes())
    backbone = Backbone(scenario, folder.read(Injection), GRACE_SLOTS * scenario.slot_s)
    replay = Replay(scenario, backbone, findings, real=True)
    replay.follow(events := read_history(folder.history))
    check_calls(replay, folder.read(Call), findings)
    check_trees(replay, folder.read(Tree), findings)
    wire_per_payload = check_counters(replay, list(folder.read(Counters)), scale.bytes_per_tb, findings)
    return _conclude(replay, events, findings, wire_per_payload)


def _audit_simulation(scenario: Scenario, events: list[Event]) -> Report:
    findings = Findings()
    replay = Replay(scenario, Backbone(scenario, scenario_faults(scenario), 0.0), findings, real=False)
    replay.follow(events)
    return _conclude(replay, events, findings, None)


def _conclude(replay: Replay, events: list[Event], findings: Findings, wire_per_payload: float | None) -> Report:
    check_links(replay, findings)
    misses = check_misses(replay, events, findings)
    return Report(replay.scenario.name, findings.rows(), score(replay, misses, wire_per_payload))
