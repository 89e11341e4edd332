from collections.abc import Iterator
from itertools import product

import numpy as np
import pytest

from bench.exact_tree import cheapest_cost
from duecast.planner.graph.steiner import FAR, Graph, hops_from, make_graph, steiner_tree
from duecast.planner.graph.steiner.ascent import dual_ascent, earliest_paid
from duecast.planner.graph.steiner.forest import Task, measure, new_forest
from duecast.planner.graph.steiner.graph import pop, push
from duecast.planner.graph.steiner.search import complete, make_labels, reconnect
from duecast.planner.kernel import Bools, Floats, Ints

Case = tuple[Graph, Floats, Bools, Bools, int]


def random_case(seed: int, most_sites: int, spreads: tuple[float, ...] = (0.0, 0.5, 3.0, 20.0)) -> Case:
    rng = np.random.default_rng(seed)
    sites = int(rng.integers(2, most_sites + 1))
    adjacent = rng.random((sites, sites)) < min(0.7, 5 / sites)
    np.fill_diagonal(adjacent, False)
    tail, head = np.nonzero(adjacent)
    weight = np.exp(rng.normal(0, rng.choice(spreads), len(tail)))
    weight[rng.random(len(tail)) < 0.05] = np.inf
    holders = rng.random(sites) < 1 / sites
    holders[rng.integers(sites)] = True
    return make_graph(sites, tail, head), weight, holders, rng.random(sites) < rng.random(), int(rng.integers(0, 9))


def reachable(graph: Graph, weight: Floats, holders: Bools, max_depth: int) -> Bools:
    reached = holders.copy()
    for _ in range(max_depth):
        reached[graph.head[reached[graph.tail] & np.isfinite(weight)]] = True
    return reached


def check_forest(graph: Graph, holders: Bools, wanted: Bools, max_depth: int, tree: Ints) -> None:
    depth = dict.fromkeys(np.flatnonzero(holders).tolist(), 0)
    for link in tree:
        assert graph.head[link] not in depth
        depth[graph.head[link]] = depth[graph.tail[link]] + 1
    assert max(depth.values()) <= max_depth
    assert set(np.flatnonzero(wanted)) <= set(depth)
    assert all(wanted[site] for site in set(graph.head[tree]) - set(graph.tail[tree]))


@pytest.mark.parametrize(("most_sites", "polish"), [(8, True), (60, True), (60, False)])
def test_finds_a_valid_forest_exactly_when_one_exists(most_sites: int, polish: bool) -> None:
    for seed in range(5000):
        graph, weight, holders, wanted, max_depth = random_case(seed, most_sites)
        tree = steiner_tree(graph, weight, holders, wanted, max_depth, polish)
        if reachable(graph, weight, holders, max_depth)[wanted].all():
            check_forest(graph, holders, wanted, max_depth, tree)
            assert np.isfinite(weight[tree]).all()
        else:
            assert len(tree) == 0


def solvable_cases(count: int, most_sites: int) -> Iterator[Case]:
    for seed in range(count):
        graph, weight, holders, wanted, max_depth = case = random_case(seed, most_sites, (0.0, 0.5, 2.0))
        if (wanted & ~holders).any() and reachable(graph, weight, holders, max_depth)[wanted].all():
            yield case


def cheapest_by_trying_all(graph: Graph, weight: Floats, holders: Bools, wanted: Bools, max_depth: int) -> float:
    choices = [[-1, *np.flatnonzero(graph.head == site)] for site in np.flatnonzero(~holders)]
    costs = []
    for parents in product(*choices):
        chosen = np.isin(np.arange(len(weight)), parents)
        if reachable(graph, np.where(chosen, weight, np.inf), holders, max_depth)[wanted].all():
            costs.append(weight[chosen].sum())
    return float(min(costs))


def test_the_exact_solve_agrees_with_trying_every_forest() -> None:
    for case in solvable_cases(100, 5):
        assert cheapest_cost(*case) == pytest.approx(cheapest_by_trying_all(*case), rel=1e-3)


def test_trees_are_close_to_the_optimum_and_the_floor_is_below_it() -> None:
    ratios = []
    for case in solvable_cases(150, 20):
        graph, weight, holders, wanted, _ = case
        optimum = cheapest_cost(*case)
        assert dual_ascent(graph, weight, holders, np.flatnonzero(wanted & ~holders))[0] <= optimum * (1 + 1e-6)
        ratios.append(weight[steiner_tree(*case)].sum() / optimum)
    assert np.mean(ratios) < 1.005
    assert max(ratios) < 1.2


def test_the_ascent_meets_its_floor_when_every_site_is_wanted() -> None:
    """It is then Edmonds' algorithm."""
    for graph, weight, holders, _, _ in solvable_cases(300, 30):
        targets = np.flatnonzero(reachable(graph, weight, holders, len(holders)) & ~holders)
        floor, turn = dual_ascent(graph, weight, holders, targets)
        assert weight[earliest_paid(graph, turn, holders)[targets]].sum() == pytest.approx(floor)


def test_every_move_lowers_the_cost_and_keeps_every_target_within_the_limit() -> None:
    moves = 0
    for graph, weight, holders, wanted, max_depth in solvable_cases(1000, 40):
        task = Task(
            graph, weight, hops_from(graph, weight, holders), wanted, np.flatnonzero(wanted & ~holders), max_depth
        )
        forest, labels = new_forest(np.full(len(holders), -1)), make_labels(graph)
        complete(task, forest, labels, True)
        _, cost = measure(task, forest)
        for target in task.targets:
            if reconnect(task, forest, labels, target):
                before, (count, cost) = cost, measure(task, forest)
                tree = forest.parent[forest.order[:count]]
                check_forest(graph, holders, wanted, max_depth, tree)
                assert cost == pytest.approx(weight[tree].sum())
                assert cost < before
                moves += 1
    assert moves > 500


def test_hops_agree_with_flooding() -> None:
    for graph, weight, holders, _, max_depth in solvable_cases(200, 40):
        hops = hops_from(graph, weight, holders)
        assert np.array_equal(hops <= max_depth, reachable(graph, weight, holders, max_depth))
        assert np.array_equal(hops < FAR, reachable(graph, weight, holders, len(holders)))


def test_the_heap_sorts() -> None:
    values = np.random.default_rng(0).random(100)
    keys, items, size, popped = np.empty(100), np.empty(100, np.int64), 0, []
    for item, key in enumerate(values):
        size = push(keys, items, size, key, item)
    while size:
        popped.append(items[0])
        size = pop(keys, items, size)
    assert popped == np.argsort(values).tolist()
