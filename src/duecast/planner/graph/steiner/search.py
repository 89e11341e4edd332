"""One move builds and improves forests: find the cheapest new path from the forest to a site.

The search runs backwards from that site. The path may join the forest wherever the depth limit allows. Elsewhere it
may pass through a site of the forest, which then takes its parent from the path, and whose old link is refunded.
That turns a subtree round to hang from another of its sites, and lifts a branch that is too deep to join.
"""

from typing import NamedTuple

import numpy as np

from duecast.planner.graph.steiner.forest import Forest, Task, is_below, measure, stem
from duecast.planner.graph.steiner.graph import FAR, Graph, pop, push
from duecast.planner.kernel import Floats, Ints, kernel, leaf_kernel

MAX_PASSES = 8
MARGIN = 1 - 1e-9
"""A new path must beat the old one by more than a rounding error."""


class Labels(NamedTuple):
    """Paths to the site being connected. A site may have several: a dearer one is kept if it needs fewer hops."""

    link: Ints
    """By label: the path's first link. Label 0 is the empty path."""
    rest: Ints
    """The label of the path after that link."""
    need: Ints
    """Hops from the path's first site to the deepest site that would hang from it."""
    settled_need: Ints
    """By site: the least need among its settled labels. FAR between searches."""
    offered_cost: Floats
    """By site: the cost of its latest label. Infinite between searches."""
    offered_need: Ints
    keys: Floats
    items: Ints


@kernel
def make_labels(graph: Graph) -> Labels:
    """A site is settled again only while there are fewer labels than links, so this much room is enough."""
    sites, room = len(graph.in_start) - 1, 3 * len(graph.tail) + 1
    return Labels(
        link=np.empty(room, np.int64),
        rest=np.empty(room, np.int64),
        need=np.empty(room, np.int64),
        settled_need=np.full(sites, FAR),
        offered_cost=np.full(sites, np.inf),
        offered_need=np.full(sites, FAR),
        keys=np.empty(room),
        items=np.empty(room, np.int64),
    )


@leaf_kernel
def complete(task: Task, forest: Forest, labels: Labels, farthest_first: bool) -> None:
    """Connect every target that is outside the forest or too deep in it."""
    measure(task, forest)
    for index in range(len(task.targets)):
        target = task.targets[-1 - index if farthest_first else index]
        if forest.depth[target] == FAR:
            reconnect(task, forest, labels, target)
            measure(task, forest)


@kernel
def improve(task: Task, forest: Forest, labels: Labels) -> None:
    """Reconnect the targets and the forks, children first, until none finds a cheaper path."""
    count, _ = measure(task, forest)
    for _ in range(MAX_PASSES):
        changed = False
        for site in forest.order[:count].copy()[::-1]:
            is_key = forest.depth[site] < FAR and (task.wanted[site] or forest.children[site] > 1)
            if is_key and reconnect(task, forest, labels, site):
                count, _ = measure(task, forest)
                changed = True
        if not changed:
            break


@leaf_kernel
def reconnect(task: Task, forest: Forest, labels: Labels, start: int) -> bool:
    """Give `start` a cheaper path than it has, if there is one. The forest must then be measured again.

    A site outside the forest always gets a path: a label is kept only if the fewest hops from a holder leave room
    for its need, and then the same holds for the site before it on that shortest way.
    """
    found, count = _search(task, forest, labels, start)
    labels.settled_need[start] = FAR
    for label in range(1, count):
        site = task.graph.tail[labels.link[label]]
        labels.settled_need[site], labels.offered_cost[site] = FAR, np.inf
    label = found
    while label:
        forest.parent[task.graph.head[labels.link[label]]] = labels.link[label]
        label = labels.rest[label]
    return found > 0


@leaf_kernel
def _search(task: Task, forest: Forest, labels: Labels, start: int) -> tuple[int, int]:
    """The label of the best path that joins the forest, or 0, and the number of labels."""
    graph, weight, hops, _, _, max_depth = task
    parent, depth, height, _, _ = forest
    links, rests, needs, settled_need, offered_cost, offered_need, keys, items = labels
    top, best, needs[0], keys[0], items[0] = -1, np.inf, 0, 0.0, 0
    if depth[start] < FAR:
        top, old_cost = stem(task, forest, start)
        best, needs[0] = old_cost * MARGIN, height[start]
    found, count, size = 0, 1, 1
    while size and keys[0] < best:
        cost, label = keys[0], items[0]
        size = pop(keys, items, size)
        site = graph.tail[links[label]] if label else start
        if needs[label] >= settled_need[site] or (settled_need[site] < FAR and count > len(weight)):
            continue
        settled_need[site] = needs[label]
        for index in range(graph.in_start[site], graph.in_start[site + 1]):
            link = graph.in_links[index]
            above, offer, need, joins = graph.tail[link], cost + weight[link], needs[label] + 1, False
            refund = weight[parent[above]] if 0 < depth[above] < FAR else 0.0
            if offer - refund >= best or hops[above] + need > max_depth or need >= settled_need[above]:
                continue
            if depth[above] < FAR:
                cut_off = top >= 0 and is_below(graph, forest, above, top)
                joins = not cut_off and depth[above] + need <= max_depth
                # The stem's own links are already counted, in what the path has to beat.
                if not joins and not (cut_off and depth[above] < depth[start]):
                    offer, need = offer - refund, max(need, height[above])
            if offer >= best or (offer >= offered_cost[above] and need >= offered_need[above]):
                continue
            links[count], rests[count], needs[count] = link, label, need
            if joins:
                best, found = offer, count
            else:
                offered_cost[above], offered_need[above] = offer, need
                size = push(keys, items, size, offer, count)
            count += 1
    return found, count
