"""How much of a full link's time one mover's fault costs, its return included. See journal/several-movers.md.

python -m bench.crew_gaps [TIMES]

The faults strike site `b`, which has three movers. `a` and `c` have one each, and `d` has three.
"""

import itertools
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial

from duecast.lab import Lab
from tests.cluster.fixtures import RATE_BPS, SETTINGS, backbone
from tests.cluster.test_several_movers import crew
from tests.cluster.witness import MB, promise, wait_until_busy

ARCS = ("a", "b"), ("b", "c"), ("b", "d"), ("d", "b")
AWAY_S, BACK_S = 3.0, 2.5


def lost_s(lab: Lab, strike: Callable[[], None], mend: Callable[[], None]) -> list[float]:
    before, start_s = lab.links.sent_bytes(), time.monotonic()
    strike()
    time.sleep(AWAY_S)
    mend()
    time.sleep(BACK_S)
    after, took_s = lab.links.sent_bytes(), time.monotonic() - start_s
    return [took_s - 8 * (after[arc] - before[arc]) / RATE_BPS for arc in ARCS]


def main(times: int = 3) -> None:
    topology, losses_s = backbone("a-b b-c b-d"), defaultdict[str, list[list[float]]](list)
    with Lab(topology, SETTINGS, movers={"b": 3, "d": 3}, controllers=1, members=1) as lab:
        for link in topology.links:
            lab.links.reshape(link.a, link.b, 2 * RATE_BPS)
        lab.start()
        for source, targets in ("a", "b"), ("b", "cd"), ("d", "b"):
            promise(lab, source, targets, (30 + 30 * times) * MB, 1000)
        wait_until_busy(lab, *ARCS)
        losses_s["no fault"].append(lost_s(lab, lambda: None, lambda: None))
        kinds = (lab.daemons.kill, lab.daemons.start), (lab.daemons.freeze, lab.daemons.wake)
        for turn, state, (strike, mend) in itertools.product(range(times), ("follows", "leads"), kinds):
            names = [mover.name for mover in crew(lab, "b").values() if mover.state == state]
            name = names[turn % len(names)]
            losses_s[f"{strike.__name__}, {state}"].append(lost_s(lab, partial(strike, name), partial(mend, name)))
    for fault, runs in losses_s.items():
        columns = (f"{a}>{b} " + " ".join(f"{run[n]:.2f}" for run in runs) for n, (a, b) in enumerate(ARCS))
        print(f"{fault:16}", " | ".join(columns))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
