"""How much of a refused copy would fit if every promise were repacked? `python -m bench.repack SCENARIO [--hours H]`.

A linear programme over trees, solved by column generation, for a sample of the refusals that carry no proof. It counts
no hops, so it is generous. A column is a whole plan for one promise, as a load on each link. A row says that the
promises due by some round fit on some link by then, and is added only when a solution breaks it.
"""

import argparse
import time
from pathlib import Path

import highspy
import numpy as np
from msgspec.structs import replace

from duecast.model.scenario import ScenarioRequest, parse_scenario
from duecast.model.units import TB
from duecast.planner.admission.cuts import secured
from duecast.planner.graph.steiner import steiner_tree
from duecast.planner.kernel import Bools, Floats
from duecast.planner.routing.router import by_holders
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import END, FIRST, LINK, ROUND, Promise
from duecast.simulator.history import History
from duecast.simulator.simulation import Simulation

PATIENCE_S = 20
MOST_TB = 1000.0
Parts = list[tuple[float, Bools, Bools]]
"""What a copy has yet to do: so many TB, from these holders to those sites."""


class Repacking:
    """Copy 0 is the newcomer. Its columns carry 1 TB, and their sum is what is maximised."""

    def __init__(self, planner: Planner, request: ScenarioRequest) -> None:
        backbone, timetable, first = planner.backbone, planner.timetable, planner.first_round
        self._graph, promises = backbone.graph, list(planner.promises.values())
        source, wanted = backbone.site[request.source], [backbone.site[name] for name in request.destinations]
        self._parts = [[(1.0, backbone.mask([source]), backbone.mask(wanted))], *(_left(planner, p) for p in promises)]
        ends = [planner.settings.round_at(request.deadline_s) - 1, *(each.end_round for each in promises)]
        self._ends = np.maximum(1, np.array(ends) - first)
        columns = slice(first - timetable.origin, first - timetable.origin + self._ends.max())
        self._room_tb = timetable.stretched[: timetable.links, columns].cumsum(axis=1) / TB
        self._loads: list[Floats] = []
        self._owners: list[int] = []
        self.links, self._rounds = np.zeros(0, np.int64), np.zeros(0, np.int64)
        self._solver = highspy.Highs()  # type: ignore[no-untyped-call]
        self._solver.setOptionValue("output_flag", False)
        self._solver.setOptionValue("time_limit", float(PATIENCE_S))
        for copy in range(len(self._parts)):
            self._solver.addRow(1.0 if copy else 0.0, 1.0 if copy else MOST_TB, 0, np.zeros(0, np.int32), np.zeros(0))
        for copy, promise in enumerate(promises, 1):
            ahead = promise.plan.bookings[promise.plan.bookings[:, ROUND] >= first]
            sizes_tb = (ahead[:, END] - ahead[:, FIRST]) * (promise.dataset.chunk_bytes / TB)
            self._add(copy, np.bincount(ahead[:, LINK], sizes_tb, timetable.links).astype(np.float64))

    def solve(self) -> tuple[float, Floats]:
        """The TB that fit, at least, and the price of each row."""
        give_up_s, duals = time.monotonic() + PATIENCE_S, np.zeros(len(self._parts))
        while self._add_cheaper_plans(duals) and time.monotonic() < give_up_s:
            self._solver.run()
            while self._add_broken_rows(np.array(self._solver.getSolution().col_value)):
                self._solver.run()
            duals = np.array(self._solver.getSolution().row_dual)
        return -self._solver.getObjectiveValue(), -duals[len(self._parts) :]

    def _add_cheaper_plans(self, duals: Floats) -> bool:
        known = len(self._loads)
        for copy, parts in enumerate(self._parts):
            binding = -duals[len(self._parts) :] * (self._rounds >= self._ends[copy])
            prices, load = np.full(len(self._room_tb), 1e-6), np.zeros(len(self._room_tb))
            np.add.at(prices, self.links, binding)
            for size_tb, holders, wanted in parts:
                load[steiner_tree(self._graph, prices, holders, wanted, len(holders))] += size_tb
            if load @ (prices - 1e-6) - (copy == 0) - duals[copy] < -1e-5:
                self._add(copy, load)
        return len(self._loads) > known

    def _add(self, copy: int, load: Floats) -> None:
        values = load[self.links] * (self._rounds >= self._ends[copy])
        used = np.flatnonzero(values)
        rows = np.r_[copy, len(self._parts) + used].astype(np.int32)
        self._solver.addCol(-float(copy == 0), 0.0, highspy.kHighsInf, len(rows), rows, np.r_[1, values[used]])
        self._loads.append(load)
        self._owners.append(copy)

    def _add_broken_rows(self, shares: Floats) -> bool:
        loads, ends = np.array(self._loads), self._ends[self._owners]
        due = np.zeros(self._room_tb.shape[::-1])
        np.add.at(due, ends - 1, loads * shares[:, None])
        excess = due.cumsum(axis=0).T - self._room_tb
        known = set(zip(self.links.tolist(), self._rounds.tolist(), strict=True))
        worst = ((link, int(excess[link].argmax()) + 1) for link in np.flatnonzero(excess.max(axis=1) > 1e-4).tolist())
        broken = [row for row in worst if row not in known]
        for link, rounds in broken:
            values = loads[:, link] * (ends <= rounds)
            used = np.flatnonzero(values).astype(np.int32)
            self._solver.addRow(-highspy.kHighsInf, self._room_tb[link, rounds - 1], len(used), used, values[used])
            self.links, self._rounds = np.r_[self.links, link], np.r_[self._rounds, rounds]
        return bool(broken)


def _left(planner: Planner, promise: Promise) -> Parts:
    mask, chunk_tb = planner.backbone.mask, promise.dataset.chunk_bytes / TB
    groups = by_holders(promise.dataset.whole, secured(planner, promise))
    return [
        (chunks.bit_count() * chunk_tb, mask(holders), mask(promise.destinations - holders))
        for chunks, holders in groups
        if promise.destinations - holders
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--hours", type=float, default=36)
    parser.add_argument("--every", type=int, default=20)
    parser.add_argument("--elbow-room", type=float, default=0)
    args = parser.parse_args()
    scenario = parse_scenario(args.scenario.read_bytes())
    history = History(None, settings := replace(scenario.settings(), elbow_room=args.elbow_room))
    simulation, seen = Simulation(scenario, settings, history), 0
    for round_ in range(1, settings.round_at(args.hours * 3600)):
        simulation.run(round_ * settings.round_s)
        unproved = [each.request for each in history.answers if each.refusal == "no_plan_found"]
        if len(unproved) >= seen + args.every:  # measured at the end of the refusal's round
            planner, request, seen = simulation.core.planner, unproved[-1], len(unproved)
            fits_tb, prices = (repacking := Repacking(planner, request)).solve()
            full = sorted({planner.backbone.describe(link) for link in repacking.links[: len(prices)][prices > 1e-6]})
            print(f"Hour {request.at_s / 3600:.0f}: {request.size_tb} TB refused, {fits_tb:.0f} fit; full:", *full)


if __name__ == "__main__":
    main()
