import math

import pytest
from msgspec.structs import replace

from duecast.model.chunks import span
from duecast.model.errors import Invalid
from duecast.model.orders import Duty, Holding, Pull
from duecast.mover.state_machine.instructions import DeadlineCheck, Free, Land, Scheduled
from duecast.mover.state_machine.stock import Stored
from tests.mover.state_machine.story import CHUNK_BYTES, DATA, Story, fetch, pull

LANDED = Stored(DATA, DATA.whole, landed=True, kept=True)


def test_orders_of_an_older_term_or_version_are_ignored() -> None:
    story = Story()
    old_version, current, old_term = story.orders(term=2), story.orders(term=2), story.orders(term=1)
    assert story.core.adopt(current, 0.0)
    assert not any(story.core.adopt(orders, 0.0) for orders in (old_version, current, old_term))
    assert not story.core.adopt(replace(story.orders(term=3), site="x"), 0.0)
    assert story.inventory().obeying == (2, current.version)


def test_saved_orders_keep_the_fence_and_are_reported_but_delete_nothing() -> None:
    story = Story(Stored(DATA, span(0, 5)))
    saved = story.orders(duty=False, term=2)
    story.core.adopt(saved, 0.0, fresh=False)
    assert not story.core.adopt(story.orders(duty=False, term=1), 0.0)
    story.wait(30)
    assert not story.take(Free)
    assert story.inventory().obeying == (2, saved.version)

    assert story.core.adopt(saved, story.now_s)
    assert story.take(Free) == [Free(DATA.id)]
    assert story.inventory().holdings == {DATA.id: Holding(())}


@pytest.mark.parametrize("stored", [LANDED, Stored(DATA, span(1, 100), kept=True)])
def test_a_replica_goes_only_when_it_is_removed_and_no_promise_needs_it(stored: Stored) -> None:
    story = Story(stored)
    story.order(duty=False)
    story.core.adopt(replace(story.orders(promised_s=99), removals=(DATA.id,)), 0.0)
    assert not story.take(Free)
    for _ in story.take(Land):
        story.core.landing_ended(DATA.id, 0.0)
    story.core.adopt(replace(story.orders(duty=False), removals=(DATA.id,)), 0.0)
    assert story.take(Free) == [Free(DATA.id)]


def test_only_a_promised_dataset_lands_and_a_failed_landing_is_tried_again() -> None:
    story = Story(Stored(DATA, DATA.whole))
    story.order()
    assert not story.take(Land)
    story.order(promised_s=99)
    story.order(duty=False)
    assert (story.take(Land), story.take(Free)) == ([Land(DATA.id)], [])
    story.order(promised_s=99)
    story.core.landing_ended(DATA.id, story.now_s)
    assert not story.take(Land)
    story.wait(1.5)
    assert story.take(Land) == [Land(DATA.id)]


def test_inventories_count_up_and_carry_only_what_changed() -> None:
    story = Story(Stored(DATA, span(0, 5)))
    first, second = story.inventory(full=True), story.inventory()
    story.core.holds(Stored(DATA, span(0, 2) | span(3, 5)))
    third = story.inventory()
    assert [i.number - first.number for i in (second, third)] == [1, 2]
    assert [i.holdings.get(DATA.id) for i in (first, second, third)] == [
        Holding(((0, 5),)),
        None,
        Holding(((0, 2), (3, 5))),
    ]


def test_the_deadline_check_comes_once_on_the_leaders_clock_and_only_if_nothing_has_landed() -> None:
    late, landed = Story(), Story(LANDED)
    for story in late, landed:
        story.core.adopt(replace(story.orders(promised_s=1010), clock_s=1000), 0.0)
        for _ in story.take(Land):
            story.core.landing_ended(DATA.id, 0.0)
        story.core.hear_clock(998, 0.0)  # a heartbeat that was held up
        story.wait(8.625)
        assert not story.take(DeadlineCheck)
        story.wait(0.125)
    assert [call.request for call in late.take(DeadlineCheck)] == ["r1"]
    late.order(promised_s=1010)
    late.wait(1)
    assert not late.take(DeadlineCheck) + landed.take(DeadlineCheck)


def test_a_mover_that_starts_just_before_a_promise_does_not_wait_for_a_controller_to_raise_the_miss() -> None:
    soon, past = Story(), Story()
    for story, promised_s in (soon, 1.0), (past, -1.0):
        story.core.adopt(story.orders(promised_s=promised_s), 0.0, fresh=False)
        story.wait(0.5)
    assert [call.request for call in soon.take(DeadlineCheck)] == ["r1"]
    assert not past.take(DeadlineCheck)
    past.wait(story.core.settings.silence_s)
    assert [call.request for call in past.take(DeadlineCheck)] == ["r1"]


def test_what_is_scheduled_is_what_came_plus_what_is_lacking_and_still_fits() -> None:
    story = Story(Stored(DATA, span(0, 2)))
    story.order(pull("x", fetch(0, 10), fetch(5, 12)))
    assert story.take(Scheduled) == [Scheduled("x", 0, 10 * CHUNK_BYTES), Scheduled("y", 0, 0)]
    story.offer("x")
    story.deliver("x", story.asks("x")[0])
    story.wait(5)
    story.order(pull("x", fetch(), rate_bps=5_000_000))
    assert story.take(Scheduled) == [Scheduled("x", 0, (1 + 25) * CHUNK_BYTES)]
    story.wait(5)
    assert story.take(Scheduled) == [Scheduled("x", 1, 50 * CHUNK_BYTES)]


@pytest.mark.parametrize("late_s", [0.25, 0.01])
def test_chunks_that_come_before_the_end_of_a_slot_is_noticed_are_counted(late_s: float) -> None:
    story = Story()
    story.wait(9.875)
    story.order(pull("x", fetch(0, 3)))
    story.offer("x")
    story.now_s = 10 + late_s
    for ask in story.asks("x")[:2]:
        story.deliver("x", ask)
    story.core.tick(story.now_s)
    said_bytes = {(each.neighbour, each.slot): each.size_bytes for each in story.take(Scheduled)}
    assert sum(said_bytes.values()) == 3 * CHUNK_BYTES


def test_nonsensical_orders_change_nothing() -> None:
    story = Story()
    for orders in replace(story.orders(), clock_s=math.nan), story.orders(Pull("x", (), 0, ())):
        with pytest.raises(Invalid):
            story.core.adopt(orders, 0.0)
    assert story.core.orders is None


def test_a_cut_does_not_shrink_the_budget_of_the_time_before_it() -> None:
    story = Story()
    story.order(pull("x", fetch()))
    story.offer("x")
    asks = []
    for _ in range(40):
        story.wait(0.125)
        asks += story.asks("x")
        story.deliver("x", asks.pop(0))
    story.order(pull("x", fetch(), rate_bps=5_000_000))
    assert story.take(Scheduled)[-1] == Scheduled("x", 0, (40 + 25) * CHUNK_BYTES)


def test_a_landing_is_reported_with_its_time_on_the_leaders_clock() -> None:
    story = Story(Stored(DATA, DATA.whole))
    story.core.adopt(replace(story.orders(promised_s=1010), clock_s=1000), 0.0)
    story.core.holds(LANDED)
    story.core.landing_ended(DATA.id, 2.0)
    story.wait(30)
    assert story.inventory(full=True).holdings[DATA.id].landed_s == 1002


def test_a_replica_counts_for_a_request_only_after_a_check_that_began_after_it() -> None:
    story = Story(LANDED)
    story.order(promised_s=99)
    story.core.adopt(replace(story.orders(), duties=(Duty(DATA, (("r1", 99), ("r2", 99))),)), 0.0)
    for checked_for in (), ("r1",):
        assert story.take(Land) == [Land(DATA.id)]
        assert story.inventory().holdings[DATA.id].checked_for == checked_for
        story.core.landing_ended(DATA.id, story.now_s)
    assert story.inventory().holdings[DATA.id].checked_for == ("r1", "r2")
    assert not story.take(Land)


def test_a_replica_that_cannot_be_checked_is_tried_again_and_ends_in_a_deadline_check() -> None:
    story = Story(LANDED)
    story.order(promised_s=5)
    story.core.landing_ended(DATA.id, story.now_s, sure=False)
    story.wait(4)
    assert len(story.take(Land)) == 2
    assert [call.request for call in story.take(DeadlineCheck)] == ["r1"]
    assert not story.inventory(full=True).holdings[DATA.id].checked_for


@pytest.mark.parametrize("asked_for_again", [False, True])
def test_a_removal_waits_for_the_check_of_a_replica_and_no_longer(asked_for_again: bool) -> None:
    story = Story(LANDED)
    story.order(promised_s=99)
    assert story.take(Land) == [Land(DATA.id)]
    story.core.adopt(replace(story.orders(duty=False), removals=(DATA.id,)), 0.0)
    assert not story.take(Free)
    if asked_for_again:
        story.order(promised_s=99)
    story.core.landing_ended(DATA.id, story.now_s)
    assert story.take(Free) == [Free(DATA.id)] * (not asked_for_again)
    assert story.inventory().holdings[DATA.id].landed == asked_for_again


def test_only_orders_with_a_new_rate_are_confirmed_urgently() -> None:
    story, urgent = Story(), []
    for rate_bps in 10**7, 10**7, 10**6, 10**6:
        story.order(pull("x", rate_bps=rate_bps))
        urgent.append(story.core.has_urgent_news)
        story.inventory()
    assert urgent == [False, False, True, False]


def test_a_landing_and_a_trouble_are_urgent_news_and_a_chunk_is_not() -> None:
    story = Story(Stored(DATA, span(0, 2)))
    assert (story.core.has_news, story.core.has_urgent_news) == (True, False)
    story.core.holds(LANDED)
    assert story.core.has_urgent_news
    story.inventory()
    assert not story.core.has_urgent_news
    story.core.trouble("the store is full")
    assert story.core.has_urgent_news


@pytest.mark.parametrize(("share", "reported"), [(0.88, {"x": 8_800_000}), (0.92, {})])
def test_a_loss_is_reported_if_the_reserve_cannot_cover_it(share: float, reported: dict[str, int]) -> None:
    story = Story()
    story.order(pull("x"))
    for _ in range(48):
        story.wait(0.125)
        story.core.downloads.incoming_links["x"].meter.piece(round(share * 156_250), sent_s=0.0, now_s=story.now_s)
    assert story.inventory().measured_bps == pytest.approx(reported)


def test_a_loss_is_urgent_news_once_and_as_soon_as_it_is_sure() -> None:
    story, urgent, measured = Story(), [], []
    story.order(pull("x"))
    for _ in range(48):
        story.wait(0.125)
        story.core.downloads.incoming_links["x"].meter.piece(
            93_750, sent_s=0.0, now_s=story.now_s
        )  # 6 Mbit/s, from a long queue
        urgent.append(story.core.has_urgent_news and story.core.has_news)
        measured.append(bool(story.inventory().measured_bps))
    assert sum(urgent) == 1
    assert urgent.index(True) == measured.index(True)
