"""A copy to most of the sites, on a backbone that has nothing else to do."""

from itertools import takewhile

from duecast.model.chunks import Chunks, lowest, span
from tests.controller.state_machine.stage import CHUNK_BYTES, Stage

WHEEL = "s-a s-b s-c s-x a-b b-c c-x x-a"


def first_fetches(stage: Stage, site: str) -> Chunks:
    """What the site is to take from the source in the first round of work ahead."""
    fetches = [f for pull in stage.orders[site].pulls if pull.neighbour == "s" for f in pull.fetches if not f.booked]
    return sum(span(fetch.first, fetch.end) for fetch in fetches if fetch.round == fetches[0].round)


def test_every_link_of_the_source_carries_other_chunks_also_to_a_site_that_wants_none() -> None:
    stage = Stage(WHEEL)
    stage.promise("s", "a b c", 2000, 10_000)
    stage.promise("a", "b", 1, 10_000)  # alone, it would be packed
    stage.wait(stage.settings.slot_s)
    shares = [first_fetches(stage, site) for site in "abcx"]
    assert all(shares)
    assert sum(shares).bit_count() == sum(share.bit_count() for share in shares), "two links carry the same chunk"


def test_a_copy_to_one_site_is_not_spread() -> None:
    stage = Stage(WHEEL)
    stage.promise("s", "a", 2000, 10_000)
    stage.wait(stage.settings.slot_s)
    assert not any(first_fetches(stage, site) for site in "bcx")


def test_space_that_spreading_will_take_is_not_promised_and_a_full_site_is_spared() -> None:
    for room_chunks, helps in (5000, True), (3000, False):
        stage = Stage(WHEEL)
        stage.free_bytes["x"] = room_chunks * CHUNK_BYTES
        stage.promise("s", "a b c", 2000, 10_000)
        stage.wait(stage.settings.slot_s)
        assert bool(first_fetches(stage, "x")) == helps
        assert stage.ask("s", "x", room_chunks - 200, 10_000).state == ("refused" if helps else "active")


def test_a_site_that_only_helps_leaves_its_thin_links_alone() -> None:
    stage = Stage(WHEEL)
    stage.declare("x-a", 0.2)
    stage.promise("s", "a b c", 2000, 10_000)
    stage.wait(stage.settings.slot_s)
    assert {pull.neighbour for pull in stage.orders["x"].pulls if pull.fetches} == {"s", "c"}


def test_a_copy_with_a_far_deadline_starts_at_once_and_may_take_whatever_a_neighbour_has() -> None:
    stage = Stage(WHEEL)
    stage.wait(1.1 * stage.settings.slot_s)
    stage.promise("s", "a b c", 2000, 10_000)
    stage.wait(0.1 * stage.settings.slot_s)
    assert all(first_fetches(stage, site) for site in "abcx")
    assert [(pull.fetches[-1].first, pull.fetches[-1].end) for pull in stage.orders["b"].pulls] == [(0, 2000)] * 3


RING = "s-a s-b a-c b-d c-e d-e"
"""Every site has two links, and the only way to fill them all is a tree each way round."""


def stripes(stage: Stage, link: str) -> Chunks:
    """What the link is to carry before any other work ahead, up to 200 chunks of it."""
    sender, receiver = link.split("-")
    (fetches,) = (pull.fetches for pull in stage.orders[receiver].pulls if pull.neighbour == sender)
    chunks = 0
    for fetch in takewhile(lambda fetch: fetch.end - fetch.first <= 4, (each for each in fetches if not each.booked)):
        chunks |= span(fetch.first, fetch.end) if chunks.bit_count() < 200 else 0
    return chunks


def test_a_copy_that_is_alone_has_each_stripe_ordered_all_the_way_down_its_tree() -> None:
    stage = Stage(RING)
    stage.promise("s", "a b c d e", 2000, 10_000)
    stage.wait(1)
    one_way = {stripes(stage, link) for link in ("s-a", "a-c", "c-e", "e-d", "d-b")}
    other_way = {stripes(stage, link) for link in ("s-b", "b-d", "d-e", "e-c", "c-a")}
    assert len(one_way) == len(other_way) == 1
    assert (one_way.pop() | other_way.pop()).bit_count() == 400


def test_a_stripe_stays_on_its_tree_from_one_replan_to_the_next() -> None:
    stage = Stage(RING)
    dataset = stage.promise("s", "a b c d e", 2000, 10_000).dataset
    stage.wait(1)
    before = stripes(stage, "a-c"), stripes(stage, "b-d")
    stage.verify("b", dataset, lowest(before[1], 100) & ~lowest(before[1], 30))
    stage.wait(stage.settings.slot_s)
    assert (stripes(stage, "a-c"), stripes(stage, "b-d")) == before


def test_the_source_first_sends_over_each_link_what_is_first_booked_there() -> None:
    stage = Stage(RING)
    stage.ask("s", "a b c d e", 2000, asap=True)
    stage.wait(1)
    for site in "ab":
        (fetches,) = (pull.fetches for pull in stage.orders[site].pulls if pull.neighbour == "s")
        booked = next(span(fetch.first, fetch.end) for fetch in fetches if fetch.booked)
        assert (booked & stripes(stage, f"s-{site}")).bit_count() >= 0.9 * booked.bit_count()


def test_the_trees_go_round_a_site_that_is_down() -> None:
    stage = Stage(RING)
    stage.promise("s", "a b c d e", 2000, 10_000)
    stage.wait(1)
    stage.silent.add("a")
    stage.wait(stage.settings.slot_s)
    (chunks,) = {stripes(stage, link) for link in ("s-b", "b-d", "d-e", "e-c")}
    assert chunks == span(0, 200)


def test_the_trees_use_a_thin_link_into_a_destination() -> None:
    stage = Stage(RING)
    stage.declare("c-e", 0.25)
    stage.promise("s", "a b c d e", 2000, 10_000)
    stage.wait(1)
    assert stripes(stage, "c-e")
