"""What one answer costs on 1,000 sites with full links and far deadlines: `python -m bench.full_links [REQUESTS]`.

The first requests of `thousand` are made 30 times as large, are given 7 times as long, and all arrive at once. They are
answered one at a time in the simulator, so the times are the planner's alone. The last third of them is measured.
"""

import statistics
import sys

from msgspec.structs import replace

from bench.burst import stretched
from bench.workloads import workload
from duecast.simulator.history import History
from duecast.simulator.simulation import Simulation

ARRIVAL_S = 20.0


def main(count: int = 900) -> None:
    scenario = stretched(workload("thousand/1/4"), later=7, larger=30)
    requests = tuple(
        replace(each, at_s=ARRIVAL_S, deadline_s=ARRIVAL_S + each.deadline_s - each.at_s)
        for each in scenario.requests[:count]
    )
    history = History(None, scenario.settings())
    Simulation(replace(scenario, requests=requests), scenario.settings(), history).run(ARRIVAL_S + 1)
    accepted = [each for each in history.answers if not each.refusal]
    print(f"{len(accepted)} of {count} accepted, {sum(each.worth_tb for each in accepted) / 1000:.0f} PB")
    for name, refused in ("yes", False), ("no, with its offer", True):
        waits_ms = [1000 * each.wait_s for each in history.answers[2 * count // 3 :] if bool(each.refusal) == refused]
        if waits_ms:
            mean, median = statistics.mean(waits_ms), statistics.median(waits_ms)
            print(f"{name}: {len(waits_ms)}, median {median:.0f} ms, mean {mean:.0f} ms, worst {max(waits_ms):.0f} ms")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
