"""The directed graph, and the two tools that every search on it needs: hop counts and a heap."""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from duecast.planner.kernel import Bools, Floats, Ints, kernel, leaf_kernel

FAR = 1 << 30
"""More hops than any path has."""


class Graph(NamedTuple):
    """Directed links, indexed by site. The links out of `s` are `out_links[out_start[s]:out_start[s + 1]]`."""

    tail: Ints
    head: Ints
    out_start: Ints
    out_links: Ints
    in_start: Ints
    in_links: Ints


def make_graph(sites: int, tail: ArrayLike, head: ArrayLike) -> Graph:
    tails, heads = np.array(tail, dtype=np.int64), np.array(head, dtype=np.int64)
    return Graph(tails, heads, *_by_site(sites, tails), *_by_site(sites, heads))


def _by_site(sites: int, ends: Ints) -> tuple[Ints, Ints]:
    links = np.argsort(ends, kind="stable")
    return np.searchsorted(ends[links], np.arange(sites + 1)), links


@kernel
def hops_from(graph: Graph, weight: Floats, holders: Bools) -> Ints:
    """For each site, the fewest links of finite weight that lead to it from a holder, or FAR."""
    hops, queue, count = np.full(len(holders), FAR), np.empty(len(holders), np.int64), 0
    for site in range(len(holders)):
        if holders[site]:
            hops[site], queue[count] = 0, site
            count += 1
    done = 0
    while done < count:
        site = queue[done]
        done += 1
        for index in range(graph.out_start[site], graph.out_start[site + 1]):
            link = graph.out_links[index]
            head = graph.head[link]
            if hops[head] == FAR and weight[link] < np.inf:
                hops[head], queue[count] = hops[site] + 1, head
                count += 1
    return hops


@leaf_kernel
def push(keys: Floats, items: Ints, size: int, key: float, item: int) -> int:
    """Add to the binary heap in the first `size` places. Returns the new size."""
    place = size
    while place > 0 and keys[(place - 1) >> 1] > key:
        above = (place - 1) >> 1
        keys[place], items[place] = keys[above], items[above]
        place = above
    keys[place], items[place] = key, item
    return size + 1


@leaf_kernel
def pop(keys: Floats, items: Ints, size: int) -> int:
    """Remove the heap's smallest entry, which is at place 0. Returns the new size."""
    size -= 1
    key, item, place = keys[size], items[size], 0
    while 2 * place + 1 < size:
        below = 2 * place + 1
        below += keys[below + 1] < keys[below]
        if keys[below] >= key:
            break
        keys[place], items[place] = keys[below], items[below]
        place = below
    keys[place], items[place] = key, item
    return size
