"""Each compiled kernel against an obvious slow version."""

import random
from itertools import combinations, pairwise

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from duecast.model.chunks import span
from duecast.model.settings import Settings
from duecast.model.topology import Link, Site, Topology
from duecast.planner.graph.backbone import Backbone
from duecast.planner.graph.flows import short_site, smallest_cuts
from duecast.planner.graph.steiner import make_graph
from duecast.planner.kernel import Ints
from duecast.planner.routing.stripes import book_late, carry, numbered
from duecast.planner.timetable.plans import Plan, in_order
from duecast.planner.timetable.reconcile import reconcile
from duecast.planner.timetable.table import BLOCK_ROUNDS, Limit, Timetable, earliness, free_bytes

SITES, CHUNKS = 5, 12
ENDS = [ends for a, b in combinations(range(SITES), 2) for ends in ((a, b), (b, a))]
GRAPH = make_graph(SITES, *zip(*ENDS, strict=True))
patient = settings(deadline=None, max_examples=300)


@st.composite
def trees(draw: st.DrawFn) -> tuple[Ints, Ints]:
    links, rounds = draw(st.integers(1, 5)), draw(st.integers(1, 8))
    room = draw(st.lists(st.integers(0, 4), min_size=links * rounds, max_size=links * rounds))
    return np.array(room).reshape(links, rounds), np.array([draw(st.integers(-1, link - 1)) for link in range(links)])


@st.composite
def bookings(draw: st.DrawFn) -> Ints:
    ends = st.lists(st.integers(0, CHUNKS), min_size=2, max_size=2, unique=True).map(sorted)
    rows = draw(st.lists(st.tuples(st.integers(0, len(ENDS) - 1), st.integers(0, 4), ends), max_size=25))
    return in_order([np.array([[link, round_, *run] for link, round_, run in rows], np.int64).reshape(-1, 4)])


def sent_greedily(room: Ints, parents: Ints) -> int:
    held = [0] * len(parents)
    for column in room.T:
        held = [held[k] + column[k] if p < 0 else min(held[k] + column[k], held[p]) for k, p in enumerate(parents)]
    return min(held)


@patient
@given(trees())
def test_a_tree_carries_what_sending_greedily_would_and_no_booking_could_be_later(tree: tuple[Ints, Ints]) -> None:
    room, parents = tree
    most, _ = carry(room, parents)
    assert most == sent_greedily(room, parents)
    if not most:
        return
    round_of: dict[tuple[int, int], int] = {}
    for link, round_, first, end in book_late(room, np.arange(len(parents)), parents, 0, 7, 7 + most).tolist():
        room[link, round_] -= end - first
        round_of |= {(link, chunk): round_ for chunk in range(first, end)}
    assert room.min() >= 0
    assert round_of.keys() == {(link, chunk) for link in range(len(parents)) for chunk in range(7, 7 + most)}
    for (link, chunk), round_ in round_of.items():
        needed = min(
            (round_of[child, chunk] for child in np.flatnonzero(parents == link).tolist()), default=room.shape[1]
        )
        assert round_ < needed
        assert not room[link, round_ + 1 : min(needed, round_of.get((link, chunk + 1), needed) + 1)].any()


@patient
@given(st.lists(st.integers(0, 30), min_size=1, unique=True).map(sorted), st.sets(st.integers(0, 31)))
def test_numbering_books_exactly_the_listed_chunks(chunks: list[int], cuts: set[int]) -> None:
    edges = sorted({0, len(chunks), *(cut for cut in cuts if cut < len(chunks))})
    rows = [[link, round_, *run] for link in (0, 1) for round_, run in enumerate(pairwise(edges))]
    found = numbered(np.array(rows), np.array(chunks)).tolist()
    assert [(link, round_, chunk) for link, round_, first, end in found for chunk in range(first, end)] == [
        (link, round_, chunk) for link, round_, first, end in rows for chunk in chunks[first:end]
    ]


def reached(rows: list[list[int]], holdings: dict[int, int]) -> dict[int, int]:
    held = dict.fromkeys(range(SITES), 0) | holdings
    for now in range(5):
        before = dict(held)
        for link, round_, first, end in rows:
            if round_ == now:
                held[ENDS[link][1]] |= span(first, end) & before[ENDS[link][0]]
    return held


chunk_sets = st.integers(0, 2**CHUNKS - 1)
sites = st.integers(0, SITES - 1)


@patient
@given(bookings(), st.dictionaries(sites, chunk_sets), st.frozensets(sites), chunk_sets)
def test_reconciling_delivers_the_same_with_nothing_to_spare(
    plan: Ints, holdings: dict[int, int], wanted: frozenset[int], among: int
) -> None:
    def delivered(rows: list[list[int]]) -> dict[int, int]:
        return {site: held & among for site, held in reached(rows, holdings).items() if site in wanted}

    reconciled, expected = reconcile(GRAPH, plan, holdings, wanted, among), delivered(plan.tolist())
    singly = [
        [link, round_, chunk, chunk + 1]
        for link, round_, first, end in reconciled.bookings.tolist()
        for chunk in range(first, end)
    ]
    assert delivered(singly) == expected
    assert all(delivered(singly[:index] + singly[index + 1 :]) != expected for index in range(len(singly)))
    assert reconciled.short == {site for site in wanted if expected[site] != among}
    assert reconciled.lacking == among & ~np.bitwise_and.reduce([among, *expected.values()])


@patient
@given(bookings())
def test_routes_are_the_union_of_the_bookings(plan: Ints) -> None:
    expected: dict[int, int] = {}
    for link, _, first, end in plan.tolist():
        expected[link] = expected.get(link, 0) | span(first, end)
    assert Plan(plan, frozenset()).routes == expected


@patient
@given(st.lists(st.integers(0, 9), min_size=len(ENDS), max_size=len(ENDS)), st.integers(1, 30))
def test_the_smallest_cut_is_the_smallest_of_all(free: list[int], enough: int) -> None:
    def into(inside: set[int]) -> int:
        return sum(size for size, (tail, head) in zip(free, ENDS, strict=True) if head in inside and tail not in inside)

    smallest = min(into({4, *others}) for size in range(4) for others in combinations((1, 2, 3), size))
    for side in smallest_cuts(GRAPH, np.array(free), np.arange(SITES) == 0, 4, enough):
        inside = set(np.flatnonzero(side).tolist())
        assert (4 in inside and 0 not in inside and into(inside) == smallest) if smallest < enough else not inside
    wanted, sets = (
        np.isin(np.arange(SITES), (3, 4)),
        ({*each} for size in range(5) for each in combinations(range(1, 5), size)),
    )
    found = set(np.flatnonzero(short_site(GRAPH, np.array(free), np.arange(SITES) == 0, wanted, enough, True)).tolist())
    assert found in ([inside for inside in sets if inside & {3, 4} and into(inside) < enough] or [set()])


@pytest.mark.parametrize("seed", range(5))
def test_the_summaries_of_the_timetable_follow_every_change(seed: int) -> None:
    rng, backbone = random.Random(seed), Backbone(Topology((Site("a"), Site("b")), (Link("a", "b", 800),)))
    timetable, links, now = Timetable(backbone, Settings(slot_s=4, chunk_bytes=10, payload_share=1), 5), np.arange(2), 5
    for _ in range(300):
        now += rng.random() < 0.2
        first = now + rng.randrange(100)
        timetable.cover(now, end := first + rng.randrange(200))
        if rng.random() < 0.05:
            timetable.set_rates(rng.randrange(2), ((0.0, 800), (float(first), rng.choice([0, 400, 800]))))
        rounds = range(start := rng.randint(first, end), rng.randint(start, end))
        link = rng.randrange(2)
        added = np.array([[link, round_, 0, 1] for round_ in rounds], np.int64).reshape(-1, 4)
        timetable.add(added, rng.choice([-30, -7, 7, 30]))

        window, chunk_bytes = timetable.window(first, end, rng.choice(list(Limit))), rng.choice([1, 10, 25])
        gaps = (window.limit[window.pattern] - window.booked)[:2, first - window.origin : end - window.origin]
        gaps *= gaps >= chunk_bytes
        assert free_bytes(window, links, chunk_bytes).tolist() == gaps.sum(axis=1).tolist()
        assert timetable.link_bytes.tolist() == timetable.booked[:2].sum(axis=1).tolist()
        assert timetable.round_bytes.tolist() == timetable.booked[:2].sum(axis=0).tolist()

        wanted_bytes, width = 300 * chunk_bytes, max(1, end - first)
        taken = np.diff(np.minimum(wanted_bytes, gaps[:, ::-1].cumsum(axis=1)), prepend=0)
        exact = (taken @ np.arange(end - first) / width + wanted_bytes - taken.sum(axis=1)) / wanted_bytes
        assert earliness(window, links, chunk_bytes, 300) == pytest.approx(exact, abs=BLOCK_ROUNDS / 2 / width)
