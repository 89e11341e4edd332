"""The cheapest tree of bounded depth, solved exactly by HiGHS."""

import numpy as np
from scipy.optimize import Bounds, LinearConstraint, milp
from scipy.sparse import block_diag, csr_array, eye_array, hstack, vstack

from duecast.planner.graph.steiner import Graph
from duecast.planner.kernel import Bools, Floats, Ints


def cheapest_cost(graph: Graph, weight: Floats, holders: Bools, wanted: Bools, max_depth: int) -> float:
    """Buy copies of links, one for each depth, so that a unit can flow over them from a holder to each target."""
    sites, targets = len(holders), np.flatnonzero(wanted & ~holders)
    links, tail, head = _copies(graph, np.isfinite(weight) & ~holders[graph.head], holders, max_depth)
    count, nodes = len(links), (max_depth + 1) * sites
    into, out_of = (csr_array((np.ones(count), (end, np.arange(count))), shape=(nodes, count)) for end in (head, tail))
    site_of = np.arange(nodes) % sites
    balances, demands = [], []
    for target in targets:
        passing = np.flatnonzero(~holders[site_of] & (site_of != target))
        arriving = csr_array((site_of == target).astype(float)[None, :]) @ (into - out_of)
        balances.append(vstack([(into - out_of)[passing], out_of[np.flatnonzero(site_of == target)], arriving]))
        demands += [0] * (balances[-1].shape[0] - 1) + [1]
    flows = len(targets) * count
    conserved = LinearConstraint(hstack([csr_array((len(demands), count)), block_diag(balances)]), demands, demands)
    bought = LinearConstraint(hstack([-vstack([eye_array(count)] * len(targets)), eye_array(flows)]), ub=0)
    result = milp(
        np.concatenate([weight[links], np.zeros(flows)]),
        constraints=[conserved, bought],
        integrality=np.arange(count + flows) < count,
        bounds=Bounds(0, 1),
    )
    assert result.success, result.message
    return float(result.fun)


def _copies(graph: Graph, usable: Bools, holders: Bools, max_depth: int) -> tuple[Ints, Ints, Ints]:
    """Links, with their ends numbered `depth * sites + site`. One copy is enough if the limit cannot bind."""
    sites = len(holders)
    if max_depth >= sites - 1:
        return np.flatnonzero(usable), graph.tail[usable], graph.head[usable]
    layers, here = [], holders
    for _ in range(max_depth):
        layers.append(np.flatnonzero(usable & here[graph.tail]))
        here = np.isin(np.arange(sites), graph.head[layers[-1]])
    links, offset = np.concatenate(layers), np.repeat(np.arange(max_depth), [len(layer) for layer in layers]) * sites
    return links, graph.tail[links] + offset, graph.head[links] + offset + sites
