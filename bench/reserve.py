"""Does the reserve hold? `python -m bench.reserve SCENARIO [--reserve R] [--all-links] [--at-hour H]`.

Takes 40% from one link for two hours at the scenario's peak, for each of the 20 busiest links in turn; or from all
links at once. The peak is the slot at which the next two hours are most booked, which takes a first run to find.
"""

import argparse
import multiprocessing
from pathlib import Path

import msgspec
import numpy as np

from duecast.model.scenario import Fault, Scenario, ScenarioLink, parse_scenario
from duecast.model.settings import Settings
from duecast.planner.kernel import Ints
from duecast.simulator.history import History
from duecast.simulator.simulation import Simulation

LOSS, LOSS_S, BUSIEST = 0.4, 2 * 3600, 20

_at_peak: tuple[Simulation, History, float]
"""Forked workers inherit it, so each starts from the same state."""


def booked_soon(simulation: Simulation) -> Ints:
    """For each link of the scenario, in its busier direction."""
    planner = simulation.core.planner
    window = planner.window(planner.now_round + int(LOSS_S / planner.settings.round_s))
    booked = window.booked[: planner.timetable.links, window.first - window.origin : window.end - window.origin]
    sizes: Ints = booked.sum(axis=1).reshape(-1, 2).max(axis=1)
    return sizes


def find_peak_s(scenario: Scenario, settings: Settings) -> float:
    simulation, load = Simulation(scenario, settings, History(None, settings)), {}
    for slot in range(1, int(scenario.requests[-1].at_s / settings.slot_s)):
        simulation.run(slot * settings.slot_s)
        load[slot * settings.slot_s] = int(booked_soon(simulation).sum())
    return max(load, key=load.__getitem__)


def lose(links: list[ScenarioLink]) -> tuple[int, int, float]:
    """The destinations that were warned, those that missed, and the longest replan. Requests go on arriving."""
    simulation, history, peak_s = _at_peak
    simulation.timings.replans_s.clear()
    for link in links:
        simulation.schedule(Fault(peak_s + 10, "link_capacity", link.a, link.b, link.gbps * (1 - LOSS)))
        simulation.schedule(Fault(peak_s + 10 + LOSS_S, "link_capacity", link.a, link.b, link.gbps))
    simulation.run(end_s := peak_s + LOSS_S + 3600)
    simulation.run(end_s := max([end_s, *(each.request.deadline_s for each in history.answers if each.warned)]))
    due = [each for each in history.answers if each.request.deadline_s <= end_s]
    warned, missed = sum(len(each.warned) for each in history.answers), sum(len(each.missed) for each in due)
    return warned, missed, max(simulation.timings.replans_s)


def main() -> None:
    global _at_peak
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--reserve", type=float, default=Settings().reserve)
    parser.add_argument("--all-links", action="store_true")
    parser.add_argument("--at-hour", type=float, help="the peak, if it is known")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    scenario = parse_scenario(args.scenario.read_bytes())
    settings = msgspec.structs.replace(scenario.settings(), reserve=args.reserve)
    peak_s = round(args.at_hour * 3600) if args.at_hour else find_peak_s(scenario, settings)
    history = History(None, settings)
    simulation = Simulation(scenario, settings, history)
    simulation.run(peak_s)
    _at_peak, booked = (simulation, history, peak_s), booked_soon(simulation)
    print(f"Hour {peak_s / 3600:.2f}, {len(simulation.core.planner.promises)} active, reserve {args.reserve}")
    cases = [list(scenario.links)] if args.all_links else [[scenario.links[k]] for k in np.argsort(-booked)[:BUSIEST]]
    with multiprocessing.get_context("fork").Pool(args.jobs, maxtasksperchild=1) as pool:
        for links, (warned, missed, replan_s) in zip(cases, pool.imap(lose, cases), strict=True):
            name = "all links" if args.all_links else f"{links[0].a}-{links[0].b}"
            print(f"{name}: {warned} destinations warned, {missed} missed; longest replan {replan_s:.1f} s", flush=True)


if __name__ == "__main__":
    main()
