from functools import partial

import msgspec
import pytest

from duecast.controller.state_machine import Core
from duecast.controller.state_machine.records import ClusterRecord
from duecast.model.api import Submission
from duecast.model.causes import NO_FAILURE
from duecast.model.chunks import span
from duecast.model.dataset import Dataset
from duecast.model.errors import Conflict, Invalid, NotFound
from duecast.model.orders import Holding, Inventory
from tests.controller.state_machine.stage import CALLER, START_S, Stage


def fetched(stage: Stage, site: str, neighbour: str) -> int:
    pull = next(pull for pull in stage.orders[site].pulls if pull.neighbour == neighbour)
    return sum(fetch.end - fetch.first for fetch in pull.fetches if not fetch.booked)


def test_backfill_is_ordered_but_only_a_verified_chunk_frees_its_booking() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 800, 1000)
    stage.wait(40)
    assert fetched(stage, "b", "a") == 500  # the whole link, for a slot and a round
    assert stage.view(view).hops[0].size_bytes == 800_000
    stage.verify("b", view.dataset, span(0, 300))
    stage.wait(40)
    assert stage.view(view).hops[0].size_bytes == 500_000


def test_a_receiver_feeds_its_neighbour_over_a_link_that_was_never_booked() -> None:
    stage = Stage("a-b a-c b-c")
    view = stage.promise("a", "b c", 1000, 4000)
    first, second = ("b", "c") if "c-b" not in stage.links(view) else ("c", "b")
    stage.verify(second, view.dataset, view.dataset.whole, landed=True)
    stage.wait(40)
    assert f"{second}-{first}" not in stage.links(view) or fetched(stage, first, "a")
    assert fetched(stage, first, "a") + fetched(stage, first, second) == 1000


def test_complete_needs_the_files_in_place() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 10, 120)
    stage.verify("b", view.dataset, span(0, 9), landed=True)
    stage.verify("b", view.dataset, view.dataset.whole)
    assert stage.states(view) == {"b": "on_track"}
    stage.verify("b", view.dataset, view.dataset.whole, landed=True)
    assert stage.view(view).state == "complete"
    assert stage.core.dataset("data").replicas == ("b",)
    assert not stage.timetable()


def test_a_relay_is_told_to_keep_chunks_until_the_request_ends() -> None:
    stage = Stage("a-r r-b")
    view = stage.promise("a", "b", 10, 120)
    stage.verify("r", view.dataset, view.dataset.whole)
    stage.wait(40)
    assert [(duty.dataset, duty.promises) for duty in stage.orders["r"].duties] == [(view.dataset, ())]
    assert stage.orders["b"].duties[0].promises == ((view.id, START_S + 120),)
    stage.core.cancel(view.id, CALLER, stage.now_s)
    stage.wait(1)
    assert not stage.orders["r"].duties
    assert not any(pull.fetches for orders in stage.orders.values() for pull in orders.pulls)
    assert not stage.timetable()


def test_no_plan_relies_on_chunks_that_a_relay_was_told_it_may_delete() -> None:
    stage = Stage("a-r r-b")
    first = stage.promise("a", "b", 10, 400)
    stage.verify("r", first.dataset, first.dataset.whole)
    stage.core.cancel(first.id, CALLER, stage.now_s)
    stage.wait(1)
    second = stage.submit(first.dataset, "b", 400)
    assert stage.links(second) == {"a-r", "r-b"}
    stage.wait(40)  # it still has them, and now obeys orders that pin them
    assert stage.links(second) == {"r-b"}


def test_a_replica_is_pinned_while_a_request_is_active() -> None:
    stage = Stage("a-b b-c")
    first = stage.promise("a", "b", 10, 120)
    stage.verify("b", first.dataset, first.dataset.whole, landed=True)
    second = stage.submit(first.dataset, "c", 120)
    with pytest.raises(Conflict, match="an active request relies on"):
        stage.core.remove_replica("data", "b", CALLER, stage.now_s)
    stage.core.cancel(second.id, CALLER, stage.now_s)
    for site in "ba":
        stage.core.remove_replica("data", site, CALLER, stage.now_s)
        stage.commit()
        stage.fail_over()
        assert stage.orders[site].removals == (first.dataset.id,)
        stage.verify(site, first.dataset, 0)
        assert not stage.orders[site].removals
    with pytest.raises(NotFound):
        stage.core.dataset("data")


def test_a_copy_that_stalls_for_no_known_reason_is_reported_before_its_deadline() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 10, 120)
    stage.wait(114)
    assert not stage.told("will_miss")
    stage.wait(2)
    assert [(event.site, event.detail) for event in stage.told("will_miss")] == [
        ("b", f"chunks that were booked to reach b are overdue; {NO_FAILURE}")
    ]
    stage.wait(60)
    assert fetched(stage, "b", "a") == 10
    stage.verify("b", view.dataset, view.dataset.whole, landed=True)
    assert stage.view(view).state == "complete_late"


def test_a_copy_that_landed_while_no_controller_led_is_not_called_late() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 10, 120)
    stage.wait(1)
    stage.held["b"][view.dataset.id] = Holding(((0, 10),), True, landed_s=START_S + 100)
    stage.now_s += 500
    stage.fail_over()
    assert stage.view(view).state == "complete"
    assert not stage.told("will_miss")


def test_a_successor_keeps_the_plan_of_a_site_that_has_not_reported() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 2000, 800)
    stage.verify("b", view.dataset, span(0, 1500))
    stage.wait(40)
    booked = stage.timetable()
    stage.silent = {"b"}
    stage.fail_over()
    stage.wait(5)
    assert stage.told("site_down")
    assert stage.timetable() == booked


def test_an_inventory_after_a_gap_is_rejected() -> None:
    stage = Stage("a-b")
    assert stage.core.report(Inventory("b", "new", 1, True, {}, 0), stage.now_s)
    assert stage.core.report(Inventory("b", "new", 2, False, {}, 0), stage.now_s)
    for boot, number in ("new", 2), ("new", 4), ("other", 3):
        assert not stage.core.report(Inventory("b", boot, number, False, {}, 0), stage.now_s)


def test_lists_page_filter_and_forget() -> None:
    stage = Stage("a-b", keep_s=50)
    ids = [stage.ask("a", "b", chunks, 4000, labels={"team": str(chunks % 2)}).id for chunks in (1, 2, 3, 10**4 * 6, 5)]
    first = stage.core.requests(stage.now_s, limit=3)
    second = stage.core.requests(stage.now_s, limit=3, after=first.next)
    assert ([view.id for view in first.requests + second.requests], second.next) == (ids[::-1], None)
    assert [view.id for view in stage.core.requests(stage.now_s, "active", label="team=0").requests] == [ids[1]]
    stage.wait(81)
    assert f"request/{ids[3]}" not in stage.saved
    assert len(stage.core.requests(stage.now_s).requests) == 4


def test_events_count_on_across_a_failover() -> None:
    stage = Stage("a-b")
    stage.promise("a", "b", 1, 120)
    stage.fail_over()
    assert [(event.number, event.kind) for event in stage.core.events(1, 10)] == [
        (2, "published"),
        (3, "accepted"),
        (4, "leader"),
    ]
    assert [event.number for event in stage.core.events(3, 10)] == [4]


def test_records_of_another_format_are_not_read() -> None:
    stage = Stage("a-b")
    saved = {"cluster/format": msgspec.msgpack.encode(ClusterRecord(2, stage.settings.round_s))}
    with pytest.raises(Invalid, match="it has format 2"):
        Core(stage.topology, stage.settings, 9, saved, stage.now_s)


def test_promises_survive_a_larger_topology() -> None:
    small, large = Stage("b-c"), Stage("a-b a-c b-c")
    view = small.promise("b", "c", 700, 120)
    large.saved, large.held["b"] = small.saved, small.held["b"]
    large.fail_over()
    assert large.view(view).hops == view.hops


def test_a_site_that_had_the_files_before_they_were_published_completes() -> None:
    stage = Stage("a-b")
    dataset = Dataset("f" * 64, "twin", 10_000, 1000)
    report = partial(Inventory, "b", "boot", free_bytes=10**9)
    assert stage.core.report(report(1, True, {dataset.id: Holding(((0, 10),), landed=True)}), stage.now_s)
    stage.core.publish(dataset, "a", CALLER, stage.now_s)
    view = stage.submit(dataset, "b", 1000)
    checked = Holding(((0, 10),), landed=True, checked_for=(view.id,))
    assert stage.core.report(report(2, False, {dataset.id: checked}), stage.now_s)
    assert stage.states(view) == {"b": "complete"}


def test_publishing_at_a_waiting_destination_completes_it() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 10, 1000)
    stage.core.publish(view.dataset, "b", CALLER, stage.now_s)
    stage.verify("b", view.dataset, view.dataset.whole, landed=True)
    assert stage.states(view) == {"b": "complete"}


def test_a_removed_original_does_not_count_as_reported_until_it_is_back() -> None:
    stage = Stage("a-b")
    dataset = stage.publish("a", 10)
    stage.core.remove_replica(dataset.id, "a", CALLER, stage.now_s)
    original = stage.held["a"].pop(dataset.id)
    stage.report("a")
    assert not stage.core.has_reported("a", dataset.id)
    stage.held["a"][dataset.id] = original
    stage.report("a")
    assert stage.core.has_reported("a", dataset.id)


def test_a_replica_that_is_being_removed_completes_no_later_request() -> None:
    stage = Stage("a-b")
    dataset = stage.promise("a", "b", 10, 120).dataset
    stage.verify("b", dataset, dataset.whole, landed=True)
    stage.core.remove_replica(dataset.id, "b", CALLER, stage.now_s)
    view = stage.submit(dataset, "b", 120)
    stage.wait(1)
    assert (stage.states(view), stage.links(view)) == ({"b": "on_track"}, {"a-b"})


@pytest.mark.parametrize("intact", [True, False])
def test_an_old_replica_completes_nothing_until_its_mover_has_looked_at_it(intact: bool) -> None:
    stage = Stage("a-b")
    dataset = stage.promise("a", "b", 10, 120).dataset
    stage.verify("b", dataset, dataset.whole, landed=True)
    stage.checking = {"b"}
    again = stage.submit(dataset, "b", 120)
    stage.fail_over()
    stage.wait(5)
    assert (again.state, stage.view(again).state, stage.links(again)) == ("active", "active", set())
    stage.checking = set()
    if not intact:
        stage.verify("b", dataset, span(0, 7))
        assert [hop.size_bytes for hop in stage.view(again).hops] == [3000]
    stage.verify("b", dataset, dataset.whole, landed=True)
    assert stage.view(again).state == "complete"
    assert not stage.told("will_miss")


def test_a_busy_site_hears_of_a_distant_promise_soon_and_of_a_near_one_at_once() -> None:
    stage = Stage("a-b")
    for _ in range(1000):
        stage.promise("a", "b", 1, 40_000)
    stage.now_s += 6
    stage.commit()
    assert len(stage.orders["b"].duties) == 1000
    stage.now_s += 2
    stage.promise("a", "b", 1, 40_000)
    assert len(stage.orders["b"].duties) == 1000
    stage.promise("a", "b", 1, 120)
    assert len(stage.orders["b"].duties) == 1002


def test_a_busy_site_is_not_sent_all_its_orders_for_each_completion_but_hears_of_a_cancellation_soon() -> None:
    stage = Stage("a-b")
    *_, done, cancelled = [stage.promise("a", "b", 1, 40_000) for _ in range(1000)]
    stage.wait(6)
    stage.promise("a", "b", 1, 120)
    before = stage.orders["b"]
    landed = {done.dataset.id: Holding(((0, 1),), True, checked_for=(done.id,))}
    assert stage.core.report(Inventory("b", "", stage.core._sites[1].number + 1, False, landed, 10**12), stage.now_s)
    stage.now_s += 2
    stage.commit()
    assert stage.view(done).state == "complete"
    assert stage.orders["b"] is before
    stage.core.cancel(cancelled.id, CALLER, stage.now_s)
    stage.commit()
    assert len(stage.orders["b"].duties) == 999


@pytest.mark.parametrize(("within_s", "ordered"), [(120, {"a", "b", "c"}), (4000, set())])
def test_a_yes_that_is_due_soon_is_ordered_by_the_commit_that_saves_it(within_s: float, ordered: set[str]) -> None:
    stage = Stage("a-b b-c")
    stage.now_s += 40
    stage.wait(0)  # every site has just had orders
    submission = Submission(dataset=stage.publish("a", 10).id, destinations=("c",), within_s=within_s)
    assert stage.core.submit(submission, "key", CALLER, stage.now_s).promised
    assert set(stage.core.drain(stage.now_s).orders) == ordered
