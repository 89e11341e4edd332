import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from duecast.model.chunks import span
from duecast.model.dataset import Dataset
from duecast.model.errors import Invalid
from duecast.model.orders import Duty, Fetch, Pull
from duecast.mover.protocol import MANIFEST, Ask, Cancel, Have, Pace, Probe
from duecast.mover.state_machine.downloads import MAX_SMALL_AHEAD
from duecast.mover.state_machine.instructions import HangUp
from duecast.mover.state_machine.stock import Stored
from tests.mover.state_machine.story import CHUNK_BYTES, DATA, RATE_BPS, Story, fetch, pull


def chunks_of(asks: list[Ask]) -> list[int]:
    return [ask.chunk for ask in asks]


def test_due_bookings_go_first_by_round_and_the_rest_as_listed() -> None:
    story = Story()
    story.wait(5)  # round 2
    story.order(pull("x", fetch(0, 1), fetch(1, 2, 3), fetch(2, 3, 2), fetch(3, 4, 1), fetch(4, 5)))
    story.offer("x")
    order = []
    while asks := story.asks("x"):
        for ask in asks:
            order.append(ask.chunk)
            story.now_s += 0.1
            story.deliver("x", ask)
    assert order == [3, 2, 0, 1, 4]


def test_a_booking_moves_to_the_front_when_its_round_begins_and_waits_behind_two_at_most() -> None:
    story = Story()
    story.order(pull("x", fetch(0, 90), fetch(99, 100, 1)))
    story.wait(2.375)
    story.offer("x")
    ahead = story.asks("x")
    assert chunks_of(ahead) == [0, 1]
    story.wait(0.125)
    story.deliver("x", ahead[0])
    assert chunks_of(story.asks("x")) == [99]


@pytest.mark.parametrize("booked", [True, False])
def test_backfill_that_trickles_in_gives_way_to_a_due_booking_and_to_nothing_else(booked: bool) -> None:
    story = Story()
    story.order(pull("x", fetch(0, 90)))
    story.offer("x")
    slow, _ = story.asks("x")
    story.order(pull("x", fetch(0, 90), fetch(99, 100, 0 if booked else None)))
    for _ in range(4):
        story.piece("x", slow, 1000)
        story.wait(0.125)
    assert chunks_of(story.asks("x"))[:1] == ([99] if booked else [])
    assert bool(story.sent("x", Cancel)) == booked


def test_a_chunk_that_the_neighbour_lacks_blocks_nothing_and_is_asked_for_once_it_is_there() -> None:
    story = Story()
    story.order(pull("x", fetch(0, 1, 0), fetch(7, 8)))
    story.offer("x", span(7, 8))
    assert chunks_of(story.asks("x")) == [7]
    story.offer("x", span(0, 1))
    assert chunks_of(story.asks("x")) == [0]


def test_the_manifest_comes_first_and_from_one_neighbour() -> None:
    story = Story(stored=None)
    story.order(pull("x", fetch()), pull("y", fetch()))
    story.offer("x")
    story.offer("y")
    (ask,) = story.asks("x") + story.asks("y")
    claim = story.piece("x", ask, 3300, last=True)
    assert claim
    assert ask.chunk == MANIFEST
    story.core.holds(Stored(DATA))
    story.core.downloads.settled(claim)
    assert chunks_of(story.asks("x") + story.asks("y")) == [0, 1, 2, 3]


def test_another_link_takes_over_a_stalled_chunk_where_it_stopped() -> None:
    story = Story()
    story.order(pull("x", fetch(0, 1)), pull("y", fetch(0, 1)))
    story.offer("x")
    (stalled,) = story.asks("x")
    story.offer("y")
    story.piece("x", stalled, 40_000)
    story.wait(1.0)
    assert not story.asks("y")
    story.wait(0.5)
    assert [(ask.chunk, ask.offset) for ask in story.asks("y")] == [(0, 40_000)]
    assert story.sent("x", Cancel) == [Cancel(stalled.serial)]
    assert story.piece("x", stalled, 40_000) is None


def test_a_slow_sole_holder_is_not_given_up() -> None:
    story = Story()
    story.order(pull("x", fetch(0, 1)))
    story.offer("x")
    (ask,) = story.asks("x")
    story.wait(20)
    assert not story.asks("x")
    story.deliver("x", ask)


def test_a_refused_chunk_goes_to_another_link_and_starts_afresh() -> None:
    story = Story()
    story.order(pull("x", fetch(0, 1)), pull("y", fetch(0, 1)))
    story.offer("x")
    story.offer("y")
    (ask,) = story.asks("x")
    story.piece("x", ask, 40_000)
    story.core.downloads.refused("x", ask.serial, story.now_s)
    assert [(ask.chunk, ask.offset) for ask in story.asks("y")] == [(0, 0)]


def test_a_silent_link_is_dead_only_if_it_has_work_and_we_were_listening() -> None:
    story = Story()
    story.order(pull("x", fetch()), pull("y"))
    story.now_s += 60  # this mover was frozen
    story.wait(2.25, alive="")
    assert not story.inventory().measured_bps
    story.wait(0.5, alive="")
    assert story.inventory().measured_bps == {"x": 0}
    assert story.take(HangUp) == [HangUp("x")]


def test_a_cut_link_gives_up_its_chunks_at_once() -> None:
    story = Story()
    story.order(pull("x", fetch(0, 1)))
    story.offer("x")
    assert story.asks("x")
    story.order(pull("x", fetch(0, 1), rate_bps=0), pull("y", fetch(0, 1)))
    story.offer("y")
    assert story.sent("x", Pace)[-1] == Pace(0)
    assert chunks_of(story.asks("y")) == [0]


def test_a_sender_that_ignores_the_rate_is_not_asked_for_more_than_it_allows() -> None:
    story, delivered = Story(), 0
    story.order(pull("x", fetch()))
    story.offer("x")
    for _ in range(40):
        while asks := story.asks("x"):
            for ask in asks:
                story.deliver("x", ask)
                delivered += 1
        story.wait(0.125)
    assert 49 <= delivered <= 53


def test_nothing_is_asked_for_that_the_store_has_no_room_for() -> None:
    story = Story()
    story.core.downloads.room_bytes = CHUNK_BYTES + 1
    story.order(pull("x", fetch()))
    story.offer("x")
    assert chunks_of(story.asks("x")) == [0]


def test_planned_maintenance_that_begins_after_the_orders_is_not_probed() -> None:
    story = Story()
    story.order(Pull("x", ((0.0, RATE_BPS), (1.0, 6_000_000)), RATE_BPS, ()))
    story.wait(19)
    assert not story.sent("x", Probe)


@pytest.mark.parametrize(("arrives_bps", "reported_bps"), [(9_500_000, RATE_BPS), (8e6, 8e6), (1e6, 6e6)])
def test_a_lowered_link_is_probed_once_a_slot(arrives_bps: int, reported_bps: int) -> None:
    story = Story()
    story.order(pull("x", rate_bps=6_000_000, probe_bps=RATE_BPS))
    story.wait(19)
    assert story.sent("x", Probe) == [Probe(RATE_BPS)] * 2
    for number in range(24):
        story.core.downloads.filler("x", 10_000, number == 23, story.now_s + number * 80_000 / arrives_bps)
    assert story.inventory().measured_bps == {"x": reported_bps}
    assert not story.inventory().measured_bps


@pytest.mark.parametrize(
    ("size_bytes", "last"), [(CHUNK_BYTES + 1, True), (10, True), (CHUNK_BYTES, False), (0, False)]
)
def test_a_piece_that_does_not_fit_is_an_error(size_bytes: int, last: bool) -> None:
    story = Story()
    story.order(pull("x", fetch()))
    story.offer("x")
    with pytest.raises(Invalid):
        story.piece("x", story.asks("x")[0], size_bytes, last=last)


@given(st.lists(st.tuples(st.sampled_from("xy"), st.sampled_from(["whole", "part", "refuse", "cut", "wait", "order"]))))
def test_whatever_links_do_every_chunk_arrives_exactly_once(steps: list[tuple[str, str]]) -> None:
    story, intake_orders = Story(), (pull("x", fetch(0, 12)), pull("y", fetch(0, 12)))
    downloads, arrived = story.core.downloads, []
    story.order(*intake_orders)
    for neighbour, step in steps + [(n, step) for _ in range(30) for n in "xy" for step in ("whole", "wait")]:
        story.offer(neighbour)
        story.wait(0.75 if step == "wait" else 0.125)
        claim = next(iter(downloads.incoming_links[neighbour].claims.values()), None)
        if step == "cut":
            downloads.disconnected(neighbour)
            downloads.connected(neighbour, story.now_s)
        elif step == "order":
            story.order(*intake_orders)
        elif claim and step == "refuse":
            downloads.refused(neighbour, claim.serial, story.now_s)
        elif claim and step == "part":
            story.piece(neighbour, Ask(claim.serial, DATA.id, claim.chunk, claim.offset), 1)
        elif claim and step == "whole":
            story.deliver(neighbour, Ask(claim.serial, DATA.id, claim.chunk, claim.offset))
            arrived.append(claim.chunk)
    assert sorted(arrived) == list(range(12))


def test_a_disk_that_is_behind_gets_only_bookings_that_are_due() -> None:
    story = Story()
    story.core.downloads.disk_behind = True
    story.order(pull("x", fetch(0, 50), fetch(60, 61, 0), fetch(70, 71, 3)))
    story.offer("x")
    assert chunks_of(story.asks("x")) == [60]


def test_due_bookings_alone_are_asked_for_further_ahead_while_the_mover_lags() -> None:
    for calm_s, booked_round, asked in (0, 0, 5), (20, 0, 2), (0, None, 2):
        story = Story()
        story.order(pull("x", fetch(0, 100, booked_round)))
        story.core.downloads.lagged(1.0)
        story.wait(calm_s)
        story.offer("x")
        assert len(story.asks("x")) == asked


def test_small_datasets_are_fetched_ahead_no_faster_than_the_store_takes_them() -> None:
    story = Story()
    small = [Dataset(f"{number:064x}", "small", 1000, 1000) for number in range(MAX_SMALL_AHEAD + 2)]
    ahead = [Fetch(dataset.id, 0, 1, 0, False) for dataset in small[1:]]
    due = Fetch(small[0].id, 0, 1, 0, True)
    orders = story.orders(pull("x", *ahead, due), pull("y", fetch()))
    story.core.adopt(replace(orders, duties=(*orders.duties, *map(Duty, small))), 0.0)
    story.core.downloads.small_writes = MAX_SMALL_AHEAD - 2
    story.offer("y")
    for dataset in small:
        story.core.downloads.offered("x", Have(dataset.id, (), ((0, 1),)), 0.0)
    assert [ask.dataset for ask in story.asks("x")] == [small[0].id, small[1].id]
    assert story.asks("y")
