"""What is kept of requests, events and datasets is bounded, and one caller's flood costs no other anything."""

from unittest.mock import patch

import pytest

from duecast.controller.state_machine import records, requests
from duecast.controller.state_machine.order_book import OrderBook
from duecast.model.api import Caller, Submission
from duecast.model.errors import Conflict, NotFound, Unavailable
from duecast.model.orders import Holding, Inventory
from duecast.model.protocol import RECOVERY_KEY
from duecast.model.settings import Policy
from tests.controller.state_machine.stage import CALLER, Stage

FLOODER = Caller("flooder", "other")


def test_a_refusal_keeps_none_of_a_long_body() -> None:
    stage = Stage("a-b")
    refused = stage.submit(stage.publish("a", 1000), "b " * 4096, 30)
    assert refused.state == "refused"
    assert len(stage.saved[f"request/{refused.id}"]) < 1000


@pytest.mark.parametrize("within_s", [30, 4000], ids=["refused", "cancelled"])
def test_a_flood_takes_bounded_space_and_pushes_out_no_others_keys_or_events(
    monkeypatch: pytest.MonkeyPatch, within_s: int
) -> None:
    for name in "MAX_ENDED_BYTES", "MAX_REFUSED_BYTES":
        monkeypatch.setattr(requests, name, 50_000)
    monkeypatch.setattr(records, "MAX_CALLERS_EVENTS", 20)
    stage = Stage("a-b")
    dataset = stage.publish("a", 1000)
    submission = Submission(dataset=dataset.id, destinations=("b",), within_s=within_s)

    def ask(key: str, caller: Caller, submission: Submission) -> str:
        view = stage.core.submit(submission, key, caller, stage.now_s)
        if view.state == "active":
            stage.core.cancel(view.id, caller, stage.now_s)
        stage.commit()
        return view.id

    calm, events = ask("calm", CALLER, submission), list(stage.events)
    labels = {f"label-{number}": "x" * 256 for number in range(16)}
    for number in range(100):
        ask(str(number), FLOODER, Submission(dataset=dataset.id, destinations=("b",), within_s=within_s, labels=labels))
    assert sum(map(len, stage.saved.values())) < 60_000
    stage.fail_over()
    assert ask("calm", CALLER, submission) == calm
    assert stage.core.events(0, len(events)) == events


def test_a_tenant_may_have_only_so_many_active_requests_and_datasets() -> None:
    stage = Stage("a-b", policy=Policy(max_active=1, max_datasets=1))
    view = stage.promise("a", "b", 1, 400)
    stage.fail_over()
    with pytest.raises(Conflict, match="max_active"):
        stage.submit(view.dataset, "b", 400)
    with pytest.raises(Conflict, match="max_datasets"):
        stage.core.check_room_to_publish(CALLER.tenant)
    stage.core.check_room_to_publish(FLOODER.tenant)
    assert stage.submit(view.dataset, "b", 400, FLOODER).promised
    stage.core.cancel(view.id, CALLER, stage.now_s)
    assert stage.submit(view.dataset, "b", 400).promised


def test_publishes_that_were_hashed_at_once_do_not_exceed_the_limit_on_datasets() -> None:
    stage = Stage("a-b", policy=Policy(max_datasets=1))
    first = stage.publish("a", 1)
    with pytest.raises(Conflict, match="max_datasets"):
        stage.publish("a", 1)
    assert [view.dataset for view in stage.core.datasets()] == [first]


def test_many_requests_for_one_dataset_are_bounded_and_share_the_making_of_a_duty() -> None:
    stage = Stage("a-b")
    dataset = stage.publish("a", 1)
    submission = Submission(dataset=dataset.id, destinations=("b",), within_s=400)
    for number in range(1000):
        assert stage.core.submit(submission, f"key-{number}", FLOODER, stage.now_s).promised
    with pytest.raises(Conflict, match="1000 active requests for"):
        stage.submit(dataset, "b", 400, FLOODER)
    assert stage.submit(dataset, "b", 400).promised
    with patch.object(OrderBook, "assign", autospec=True, side_effect=OrderBook.assign) as assign:
        stage.fail_over()
        stage.wait(10)
        stage.held["b"][dataset.id] = stage.held["a"][dataset.id]
        stage.wait(1)
    assert not stage.core.planner.promises
    assert assign.call_count < 10


def remove_original(stage: Stage, dataset: str) -> None:
    stage.core.remove_replica(dataset, "a", CALLER, stage.now_s)
    del stage.held["a"][dataset]
    stage.wait(1)


def test_a_removed_dataset_does_not_wait_for_a_site_that_never_had_it() -> None:
    stage = Stage("a-b a-c")
    dataset = stage.publish("a", 1)
    stage.silent = {"c"}
    stage.wait(30)
    remove_original(stage, dataset.id)
    assert not stage.core.datasets()


@pytest.mark.parametrize("has_replica", [False, True])
def test_a_removed_dataset_goes_when_the_site_that_might_have_it_returns_without_it(has_replica: bool) -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 1, 400)
    stage.core.cancel(view.id, CALLER, stage.now_s)
    stage.silent = {"b"}
    stage.wait(30)
    remove_original(stage, view.dataset.id)
    stage.fail_over()
    assert stage.core.datasets()
    stage.silent, stage.held["b"] = set(), {view.dataset.id: Holding(((0, 1),), landed=True)} if has_replica else {}
    stage.wait(1)
    assert (f"dataset/{view.dataset.id}" in stage.saved) == has_replica


def test_a_full_inventory_in_pages_loses_only_what_no_page_lists() -> None:
    stage = Stage("a-b")
    first, second, gone = (stage.publish("a", 1) for _ in range(3))
    stage.commit()
    stage.silent = {"a"}
    stage.fail_over()

    def page(number: int, dataset: str, *, more: bool) -> None:
        inventory = Inventory("a", "boot", number, not number, {dataset: stage.held["a"][dataset]}, 10**9, more=more)
        assert stage.core.report(inventory, stage.now_s)
        stage.wait(0)

    page(0, first.id, more=True)
    assert stage.submit(first, "b", 400).promised
    with pytest.raises(Unavailable, match="still reporting"):
        stage.submit(second, "b", 400)
    page(1, second.id, more=False)
    assert [bool(stage.submit(each, "b", 400).promised) for each in (first, second, gone)] == [True, True, False]
    stage.core.remove_replica(gone.id, "a", CALLER, stage.now_s)
    del stage.held["a"][gone.id]
    stage.silent = set()
    stage.wait(1)
    with pytest.raises(NotFound):
        stage.core.dataset(gone.id)


def test_after_a_forced_recovery_no_event_number_or_request_id_is_used_again() -> None:
    stage = Stage("a-b")
    dataset = stage.publish("a", 1)
    stage.commit()
    backup, forgotten, told = dict(stage.saved), stage.submit(dataset, "b", 400), len(stage.events)
    stage.saved = backup | {RECOVERY_KEY: b"%d" % (stage.now_s * 1000)}
    stage.fail_over()
    assert int(stage.submit(dataset, "b", 400).id[1:]) > int(forgotten.id[1:]) + 1000
    assert stage.events[told].number > stage.events[told - 1].number
