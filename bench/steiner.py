"""Cost over the optimum, and speed, of the planner's trees: `python -m bench.steiner [PACE_FOLDER]`.

The folder is a checkout of PACE-challenge/SteinerTree-PACE-2018-instances. journal/trees.md has the results.
"""

import argparse
import csv
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from bench import scenarios
from bench.exact_tree import cheapest_cost
from duecast.planner.graph.steiner import Graph, hops_from, make_graph, steiner_tree
from duecast.planner.kernel import Bools, Floats


class Case(NamedTuple):
    graph: Graph
    weight: Floats
    holders: Bools
    wanted: Bools
    max_depth: int


def pace_cases(folder: Path) -> Iterator[tuple[Case, float]]:
    """Track 1's instances with at most 200 nodes and 1,000 edges, rooted at the first terminal, and their optima."""
    for name, optimum in list(csv.reader((folder / "track1.csv").read_text().splitlines()))[1:]:
        lines = [line.split() for line in (folder / "Track1" / name.strip()).read_text().splitlines() if line]
        sites = next(int(line[1]) for line in lines if line[0] == "Nodes")
        edges = np.array([line[1:] for line in lines if line[0] == "E"], np.int64)
        terminals = [int(line[1]) - 1 for line in lines if line[0] == "T"]
        if sites <= 200 and len(edges) <= 1000:
            graph = make_graph(sites, edges[:, [0, 1]].T.ravel() - 1, edges[:, [1, 0]].T.ravel() - 1)
            holders, wanted = (np.isin(np.arange(sites), chosen) for chosen in (terminals[:1], terminals))
            yield Case(graph, np.tile(edges[:, 2], 2).astype(float), holders, wanted, sites), float(optimum)


def backbone_cases(backbone: dict[str, Any], max_depth: int, count: int) -> list[Case]:
    """5 to 30 wanted sites, and log-normal prices of three spreads, with a part shared by the links into a site."""
    index = {site["name"]: number for number, site in enumerate(backbone["sites"])}
    a, b = ([index[link[end]] for link in backbone["links"]] for end in "ab")
    sites, graph, rng = len(index), make_graph(len(index), a + b, b + a), np.random.default_rng(2)
    cases: list[Case] = []
    while len(cases) < count:
        spread = (0.3, 1.0, 2.5)[len(cases) % 3]
        weight = np.exp(spread * (0.8 * rng.normal(size=len(graph.head)) + 0.6 * rng.normal(size=sites)[graph.head]))
        rank = rng.permutation(sites)
        holders, wanted = rank == 0, rank <= rng.integers(5, 31)
        if hops_from(graph, weight, holders)[wanted].max() <= max_depth:
            cases.append(Case(graph, weight, holders, wanted, max_depth))
    return cases


def report(name: str, cases: Sequence[Case], optima: Sequence[float] = ()) -> None:
    steiner_tree(*cases[0])
    started = time.perf_counter()
    trees = [steiner_tree(*case) for case in cases]
    mean_us = (time.perf_counter() - started) / len(cases) * 1e6
    ratios = [case.weight[tree].sum() / optimum for case, tree, optimum in zip(cases, trees, optima, strict=False)]
    quality = f"{np.mean(ratios):.4f} | {max(ratios):.3f}" if ratios else " | "
    print(f"| {name} | {len(cases)} | {quality} | {mean_us:.0f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pace", type=Path, nargs="?")
    folder = parser.parse_args().pace
    print("| Graphs | Cases | Mean over optimum | Worst | Microseconds |\n|---|---|---|---|---|")
    if folder:
        report("PACE 2018, small", *zip(*pace_cases(folder), strict=True))
    for max_depth in 4, 6, 8, 10, 39:
        cases = backbone_cases(scenarios.halvorsen(), max_depth, 90)
        report(f"40 sites, depth {max_depth}", cases, [cheapest_cost(*case) for case in cases])
    thousand = scenarios.thousand_sites()
    for max_depth in 10, 15, 999:
        report(f"1,000 sites, depth {max_depth}", backbone_cases(thousand, max_depth, 90))


if __name__ == "__main__":
    main()
