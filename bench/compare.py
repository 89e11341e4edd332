"""Duecast against its peers: `python -m bench.compare [SUITE ...] [--redo Duecast]`.

Plays whatever is not in the cache, prints tables in Markdown, and draws the sweep over load. From an empty cache it
takes about six hours of one core. journal/peers.md has the results.
"""

import argparse
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from bench.contenders import CONTENDERS, Outcomes
from bench.outcome import Outcome
from bench.workloads import workload
from duecast.model.scenario import Scenario
from duecast.simulator.summary import KINDS

TREES = "Duecast", "DaRTree", "DDCCast", "DCCast"
ALL = *TREES, "Amoeba"
SEEDS, LOADS = (1, 2, 3), (0.5, 1, 2, 4, 8, 19)

Suite = dict[str, Sequence[str]]
"""Who plays each workload."""

SUITES: dict[str, Suite] = {
    "reference": {
        f"{name}/{seed}": ALL if name == "urgent" or (name, seed) == ("steady", 1) else TREES
        for name in ("steady", "overload", "urgent", "thousand")
        for seed in SEEDS
    }
    | {f"overload/{seed}": [*TREES, "Duecast with an urgent share"] for seed in SEEDS},
    "first-hours": {
        f"{name}/{seed}/{hours}": ALL
        for name, hours in (("steady", 6), ("overload", 6), ("thousand", 1))
        for seed in SEEDS
    },
    "load": {f"load/{load}": ALL if load <= 2 else TREES for load in LOADS},
    "topohub": {f"topohub/sndlib/{name}": ALL for name in ("geant", "janos-us", "germany50")},
    "papers": {f"dccast/{copies}": ["DCCast"] for copies in (1, 3, 6)}
    | {f"ddccast/{copies}/2": ALL for copies in (1, 3, 5)}
    | {f"ddccast/1/{per_slot}": [*ALL, "Amoeba without rescheduling"] for per_slot in (8, 15)},
}
VOLUME, TRAFFIC, WAIT = "On time, PB", "Link TB per TB on time", "Wait at p99, ms"


def on_time_pb(scenario: Scenario, landed: Sequence[bool]) -> float:
    return float(np.dot([each.size_tb * len(each.destinations) for each in scenario.requests], landed)) / 1000


def figures(scenario: Scenario, outcome: Outcome) -> dict[str, float]:
    volume_pb, landed = on_time_pb(scenario, outcome.landed), np.array(outcome.landed)
    kinds = {name: landed[[is_of(each) for each in scenario.requests]] for name, is_of in KINDS.items()}
    return {
        VOLUME: volume_pb,
        **{f"Landed, %: {name}": 100 * kind.mean() if len(kind) else np.nan for name, kind in kinds.items()},
        TRAFFIC: outcome.link_tb / 1000 / volume_pb if volume_pb else np.nan,
        WAIT: 1000 * float(np.quantile(outcome.wait_s, 0.99)),
    }


Results = dict[str, dict[str, dict[str, float]]]
"""By workload, contender and figure."""


def collect(suite: Suite, outcomes: Outcomes) -> Results:
    results: Results = {}
    for name, players in suite.items():
        scenario = workload(name)
        played = {player: outcome for player in players if (outcome := outcomes.get(name, player))}
        results[name] = {"Offered": {VOLUME: on_time_pb(scenario, [True] * len(scenario.requests))}}
        results[name] |= {player: figures(scenario, outcome) for player, outcome in played.items()}
    return results


def table(head: Sequence[str], rows: Sequence[Sequence[str | float]]) -> str:
    def show(cell: str | float) -> str:
        if isinstance(cell, str):
            return cell
        return "" if np.isnan(cell) else f"{cell:,.{0 if cell >= 100 else 1 if cell >= 10 else 2}f}"

    return "\n".join("| " + " | ".join(map(show, row)) + " |" for row in [head, ["---"] * len(head), *rows])


def volumes(results: Results) -> str:
    players = [each for each in ("Offered", *CONTENDERS) if any(each in row for row in results.values())]
    rows: list[list[str | float]] = [
        [name, *(row[each][VOLUME] if each in row else "" for each in players)] for name, row in results.items()
    ]
    return table([VOLUME, *players], rows)


def details(results: Results) -> str:
    played = [(name, each, row[each]) for name, row in results.items() for each in CONTENDERS if each in row]
    return table(["", "", *played[0][2]], [[name, each, *found.values()] for name, each, found in played])


def draw(results: Results, path: Path) -> None:
    figure = Figure(figsize=(13, 5.6), layout="constrained")
    for player in ALL:
        points = {load: results[f"load/{load}"][player] for load in LOADS if player in results[f"load/{load}"]}
        panels = figure.axes or figure.subplots(2, 4, sharex=True).flat
        for axes, title in zip(panels, next(iter(points.values()), ()), strict=False):
            axes.plot(list(points), [found[title] for found in points.values()], marker="o", markersize=3, label=player)
            axes.set(title=title, xscale="log", yscale="log" if title == WAIT else "linear")
            axes.set_xticks(LOADS, map(str, LOADS))
    figure.legend(handles=figure.axes[0].lines, loc="outside upper center", ncols=len(ALL))
    figure.supxlabel("Offered load, times the backbone's capacity, for one day")
    figure.savefig(path, dpi=80)


def main(arguments: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suites", nargs="*", metavar="SUITE", help=", ".join(SUITES))
    parser.add_argument("--redo", action="append", default=[], choices=CONTENDERS, help="play again, though cached")
    parser.add_argument("--only", action="append", choices=CONTENDERS, help="play no others")
    parser.add_argument("--cache", type=Path, default=Path(".bench"), help="also receives peers.png")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args(arguments)
    if unknown := set(options.suites) - set(SUITES):
        parser.error(f"unknown suite {unknown.pop()!r}")
    outcomes, suites = Outcomes(options.cache), {name: SUITES[name] for name in options.suites or SUITES}
    runs = [(name, player) for suite in suites.values() for name, players in suite.items() for player in players]
    due = [run for run in runs if run[1] in options.redo or not outcomes.get(*run)]
    outcomes.measure([run for run in due if run[1] in (options.only or CONTENDERS)], options.jobs)
    for name, suite in suites.items():
        results = collect(suite, outcomes)
        print(f"## {name}\n\n{volumes(results)}\n\n{details(results)}\n")
        if name == "load":
            draw(results, options.cache / "peers.png")


if __name__ == "__main__":
    main()
