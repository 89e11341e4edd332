"""The best of up to three starts, each improved by local search."""

import numpy as np

from duecast.planner.graph.steiner.ascent import dual_ascent, earliest_paid
from duecast.planner.graph.steiner.forest import Task, measure, new_forest
from duecast.planner.graph.steiner.graph import Graph, hops_from
from duecast.planner.graph.steiner.search import complete, improve, make_labels
from duecast.planner.kernel import Bools, Floats, Ints, kernel

CLOSE_ENOUGH = 1.01
"""No further start is tried once a tree is this close to the floor."""


@kernel
def steiner_tree(
    graph: Graph, weight: Floats, holders: Bools, wanted: Bools, max_depth: int, polish: bool = True
) -> Ints:
    """The links of a cheap forest that leads from any holders to all wanted sites, parents before children.

    No link enters a holder, and no site is more than `max_depth` hops from one. Weights are positive; an infinite
    one bars the link. The answer is empty only if there is no such forest, or if every wanted site is a holder.
    Without `polish` it is the first start, as it comes.
    """
    sites, hops, best = len(holders), hops_from(graph, weight, holders), np.empty(0, np.int64)
    task = Task(graph, weight, hops, wanted, _nearest_first(hops, wanted), min(max_depth, sites))
    if len(task.targets) == 0 or hops[task.targets[-1]] > task.max_depth:
        return best
    floor, turn = dual_ascent(graph, weight, holders, task.targets)
    labels, best_cost = make_labels(graph), np.inf
    # The ascent's tree wins when the depth limit is loose. When it binds, growing afresh often does better.
    for start in range(3):
        forest = new_forest(earliest_paid(graph, turn, holders) if start == 0 else np.full(sites, -1))
        complete(task, forest, labels, start != 1)
        if polish:
            improve(task, forest, labels)
        count, cost = measure(task, forest)
        if start == 0 or cost < best_cost:
            best, best_cost = forest.parent[forest.order[:count]], cost
        if not polish or best_cost <= floor * CLOSE_ENOUGH:
            break
    return best


@kernel
def _nearest_first(hops: Ints, wanted: Bools) -> Ints:
    """The wanted sites that are not holders, by hops. An insertion sort, as numpy's takes a second to compile."""
    targets, count = np.empty(len(hops), np.int64), 0
    for site in range(len(hops)):
        if wanted[site] and hops[site]:
            place = count
            while place and hops[targets[place - 1]] > hops[site]:
                targets[place] = targets[place - 1]
                place -= 1
            targets[place] = site
            count += 1
    return targets[:count]
