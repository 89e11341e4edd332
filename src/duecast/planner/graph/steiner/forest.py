"""A forest under construction, and the measurements that changes to it are judged by."""

from typing import NamedTuple

from duecast.planner.graph.steiner.graph import FAR, Graph
from duecast.planner.kernel import Bools, Floats, Ints, kernel, leaf_kernel


class Task(NamedTuple):
    graph: Graph
    weight: Floats
    hops: Ints
    """For each site, its distance from the nearest holder, so 0 marks the holders."""
    wanted: Bools
    targets: Ints
    """The wanted sites that are not holders, nearest first."""
    max_depth: int


class Forest(NamedTuple):
    """Arrays by site. `parent` defines the forest, and `measure` derives the rest. Outside it only `depth` is set."""

    parent: Ints
    """The link into the site, or -1."""
    depth: Ints
    """Hops from the root, or FAR outside the forest."""
    height: Ints
    """Hops down to the farthest site below."""
    children: Ints
    order: Ints
    """The sites that have a parent, parents first."""


@kernel
def new_forest(parent: Ints) -> Forest:
    """A forest that is yet to be measured."""
    return Forest(parent, parent.copy(), parent.copy(), parent.copy(), parent.copy())


@leaf_kernel
def measure(task: Task, forest: Forest) -> tuple[int, float]:
    """Measure the forest, leaving out what leads to no target within the depth limit. Returns its links and cost."""
    parent, depth, height, children, order = forest
    tail, hops, weight = task.graph.tail, task.hops, task.weight
    for site in range(len(depth)):
        depth[site] = FAR if hops[site] else 0
    count, cost = 0, 0.0
    for target in task.targets:
        site, steps = target, 0
        while depth[site] == FAR and parent[site] >= 0 and steps <= task.max_depth:
            site, steps = tail[parent[site]], steps + 1
        if depth[site] + steps > task.max_depth:
            continue
        top, site = depth[site], target
        for step in range(steps, 0, -1):
            depth[site], height[site], children[site], order[count + step - 1] = top + step, 0, 0, site
            site = tail[parent[site]]
        count += steps
    for index in range(count - 1, -1, -1):
        site = order[index]
        above = tail[parent[site]]
        height[above] = max(height[above], height[site] + 1)
        children[above] += 1
        cost += weight[parent[site]]
    return count, cost


@leaf_kernel
def stem(task: Task, forest: Forest, site: int) -> tuple[int, float]:
    """The highest site that is in the forest only for the sake of `site`, and the cost of the links that they use."""
    cost = task.weight[forest.parent[site]]
    above = task.graph.tail[forest.parent[site]]
    while forest.depth[above] and forest.children[above] == 1 and not task.wanted[above]:
        site, cost = above, cost + task.weight[forest.parent[above]]
        above = task.graph.tail[forest.parent[site]]
    return site, cost


@leaf_kernel
def is_below(graph: Graph, forest: Forest, site: int, top: int) -> bool:
    """Whether `site` is `top` or hangs from it."""
    for _ in range(forest.depth[site] - forest.depth[top]):
        site = graph.tail[forest.parent[site]]
    return site == top
