"""How many refusals the exact solve could have fitted: `python -m bench.refusals [--cases N]`.

A case is a small random backbone with the default settings. Random requests are put to the planner until it has
refused one to three that would fit if they were alone, and the last of those goes to the oracle (bench/oracle.py).
"""

import argparse
import random
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from itertools import combinations, count
from typing import NamedTuple

import numpy as np

from bench.oracle import Copy, share_that_fits
from duecast.model.dataset import Dataset
from duecast.model.settings import Settings
from duecast.model.topology import Link, Site, Topology
from duecast.model.units import GBPS
from duecast.planner.admission.decide import admit
from duecast.planner.budget import Budget
from duecast.planner.kernel import Floats
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Promise

SETTINGS = Settings(chunk_bytes=15 * 10**9, reserve=0.15)
"""A hundred chunks in a slot on the slowest link, as in a simulation. The reserve makes that a round number."""
CHUNKS_PER_ROUND = 50
"""Bookable on a link of 100 Gbps."""
FITS = 1 - 1e-6


class Refusal(NamedTuple):
    seed: int
    promises: int
    newcomer: Copy
    share_fixed: float
    """Of the newcomer, that fits with the other promises' bookings left as they are."""
    share_rearranged: float


def small_backbone(rng: random.Random) -> Topology:
    """A ring of 4 to 7 sites with some chords. One link in four is slow."""
    names = [f"s{number}" for number in range(rng.randint(4, 7))]
    ring = {frozenset(pair) for pair in zip(names, names[1:] + names[:1], strict=True)}
    pairs = [pair for pair in combinations(names, 2) if frozenset(pair) in ring or rng.random() < 0.3]
    return Topology(
        tuple(map(Site, names)), tuple(Link(*pair, rng.choice([40, 100, 100, 100]) * GBPS) for pair in pairs)
    )


def random_copy(rng: random.Random, sites: int) -> Copy:
    """Due in 6 to 24 rounds, and a tenth to all of what one fast link can carry by then."""
    source, *destinations = rng.sample(range(sites), rng.randint(2, min(5, sites)))
    rounds = rng.randint(6, 24)
    return Copy(source, destinations, round(CHUNKS_PER_ROUND * rounds * 10 ** rng.uniform(-1, 0)), rounds)


def ask(planner: Planner, name: str, copy: Copy, budget: Budget | None = None) -> bool:
    dataset = Dataset(name, name, int(copy.size) * SETTINGS.chunk_bytes, SETTINGS.chunk_bytes)
    planner.holdings[name][copy.source] = dataset.whole
    promise = Promise(name, dataset, frozenset(copy.destinations), planner.first_round + copy.rounds)
    return bool(admit(planner, promise, budget or Budget()))


def room_chunks(planner: Planner, *, less_booked: bool) -> Floats:
    window = planner.window(planner.first_round + 24)
    room_bytes = (window.limit[window.pattern] - window.booked * less_booked)[: planner.timetable.links]
    return (room_bytes[:, window.first - window.origin : window.end - window.origin] // SETTINGS.chunk_bytes) * 1.0


def examine(seed: int) -> Refusal:
    rng = random.Random(seed)
    topology, refusals = small_backbone(rng), rng.randint(1, 3)
    planner, promised = Planner(topology, SETTINGS, 0.0), list[Copy]()
    graph, whole = planner.backbone.graph, room_chunks(planner, less_booked=False)
    for number in count():  # each yes takes room for good, so this ends
        copy = random_copy(rng, len(topology.sites))
        if ask(planner, str(number), copy):
            promised.append(copy)
        elif share_that_fits(graph, whole, [], copy) >= FITS and not (refusals := refusals - 1):
            break
    fixed = share_that_fits(graph, room_chunks(planner, less_booked=True), [], copy)
    return Refusal(seed, len(promised), copy, fixed, share_that_fits(graph, whole, promised, copy))


def report(refusals: Sequence[Refusal]) -> str:
    lines = [
        f"{len(refusals)} refusals, after {np.mean([each.promises for each in refusals]):.1f} promises on average.",
        "",
        "| Other promises' bookings | Could fit | With 5% to spare | With 25% to spare |",
        "|---|---|---|---|",
    ]
    fixed, rearranged = np.array([(each.share_fixed, each.share_rearranged) for each in refusals]).T
    for name, shares in ("fixed", fixed), ("freely rearranged", rearranged):
        lines.append(f"| {name} | " + " | ".join(f"{np.mean(shares >= by):.1%}" for by in (FITS, 1.05, 1.25)) + " |")
    worst = sorted(
        (each for each in refusals if each.share_rearranged >= FITS), key=lambda each: -each.share_rearranged
    )
    return "\n".join([*lines, "", f"Seeds with most to spare: {[each.seed for each in worst[:10]]}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", type=int, default=1000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs) as pool:
        print(report(list(pool.map(examine, range(arguments.first_seed, arguments.first_seed + arguments.cases)))))


if __name__ == "__main__":
    main()
