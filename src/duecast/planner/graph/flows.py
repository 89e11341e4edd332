"""Maximum flows over what the links have free in a whole window, with no regard to when."""

import numpy as np

from duecast.planner.graph.steiner import Graph
from duecast.planner.kernel import Bools, Ints, kernel


@kernel
def short_site(graph: Graph, free: Ints, holders: Bools, wanted: Bools, enough: int, thorough: bool) -> Bools:
    """A set with a wanted site in it, into which less than `enough` can flow. Empty if none is found.

    Unless it is to be thorough, it looks only at the links around each wanted site, and around the holders.
    """
    into, out_of_holders, inside = np.zeros(len(wanted), np.int64), 0, np.zeros(len(wanted), np.bool_)
    for link in range(len(free)):
        into[graph.head[link]] += free[link]
        if holders[graph.tail[link]] and not holders[graph.head[link]]:
            out_of_holders += free[link]
    for site in np.flatnonzero(wanted):
        if into[site] < enough:
            inside[site] = True
            return inside
    if out_of_holders < enough:
        return ~holders
    if thorough:
        sources = holders.copy()
        for site in np.flatnonzero(wanted):
            inside = smallest_cuts(graph, free, sources, int(site), enough)[0]
            if inside[site]:
                break
            sources[site] = True  # no narrow cut parts it from the holders, so the next search may end there
    return inside


@kernel
def smallest_cuts(graph: Graph, free: Ints, holders: Bools, site: int, enough: int) -> Bools:
    """Two rows: the smallest cut nearest to the site, and that nearest to the holders. Empty sets if `enough` can flow.

    Edmonds-Karp, searching back from the site. A link's opposite is `link ^ 1`.
    """
    left, flow, sides = free.copy(), 0, np.zeros((2, len(holders)), np.bool_)
    while flow < enough:
        onward, found = _search(graph.in_start, graph.in_links, graph.tail, left, np.array([site]), holders)
        if found < 0:
            sides[0] = onward != _UNSEEN
            nowhere = np.zeros(len(holders), np.bool_)
            sides[1] = (
                _search(graph.out_start, graph.out_links, graph.head, left, np.flatnonzero(holders), nowhere)[0]
                == _UNSEEN
            )
            break
        step, at = enough - flow, found
        while at != site:
            step, at = min(step, left[onward[at]]), graph.head[onward[at]]
        while found != site:
            left[onward[found]] -= step
            left[onward[found] ^ 1] += step
            found = graph.head[onward[found]]
        flow += step
    return sides


_UNSEEN, _START = -1, -2


@kernel
def _search(start: Ints, links: Ints, far_end: Ints, left: Ints, origins: Ints, goals: Bools) -> tuple[Ints, int]:
    """Breadth first over links with something left. The link that reached each site, and a goal if one was reached."""
    via, queue = np.full(len(goals), _UNSEEN), np.empty(len(goals), np.int64)
    count, done = len(origins), 0
    via[origins], queue[:count] = _START, origins
    while done < count:
        site, done = queue[done], done + 1
        if goals[site]:
            return via, site
        for link in links[start[site] : start[site + 1]]:
            if left[link] > 0 and via[far_end[link]] == _UNSEEN:
                via[far_end[link]], queue[count] = link, far_end[link]
                count += 1
    return via, -1
