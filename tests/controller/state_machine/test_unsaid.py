"""A yes is saved, but its leader never learns that, and tells nobody."""

import pytest

from duecast.controller.state_machine import Core
from duecast.model.api import RequestView, Submission
from duecast.model.dataset import Dataset
from tests.controller.state_machine.stage import CALLER, Stage


def ask(stage: Stage, dataset: Dataset, within_s: float = 120) -> RequestView:
    submission = Submission(dataset=dataset.id, destinations=("b", "c"), within_s=within_s)
    return stage.core.submit(submission, "key", CALLER, stage.now_s)


def unsaid_yes(*, ordered: bool = False) -> tuple[Stage, RequestView]:
    stage = Stage("a-b b-c a-d")
    view, output = ask(stage, stage.publish("a", 100)), stage.save()
    assert view.promised
    assert output.unsaid
    stage.orders |= output.orders if ordered else {}
    return stage, view


def news(stage: Stage, view: RequestView) -> list[str]:
    return [event.kind for event in stage.core.events(0, 1000) if event.request == view.id]


def test_it_is_an_ordinary_yes_if_it_can_still_be_kept() -> None:
    stage, view = unsaid_yes()
    stage.now_s += 20
    stage.fail_over()
    again = ask(stage, view.dataset)
    assert (again.id, again.state, again.promised) == (view.id, "active", view.promised)
    assert news(stage, view) == ["accepted"]
    assert stage.orders["c"].duties


@pytest.mark.parametrize("leaderless_s", range(70, 125, 5))
def test_a_yes_never_rests_on_a_round_that_began_without_orders(leaderless_s: float) -> None:
    stage, view = unsaid_yes()
    stage.now_s += leaderless_s
    stage.fail_over()
    assert all(hop.start.timestamp() >= stage.now_s for hop in stage.view(view).hops)
    assert not stage.told("will_miss")


@pytest.mark.parametrize("leaderless_s", [95, 119, 500])
def test_it_becomes_a_no_if_it_cannot(leaderless_s: float) -> None:
    stage, view = unsaid_yes()
    stage.now_s += leaderless_s
    for _ in range(2):  # and stays one
        stage.fail_over()
        again = ask(stage, view.dataset)
        assert (again.id, again.state, again.promised) == (view.id, "refused", None)
        assert again.refusal
        assert "leader failed" in again.refusal.reason
        assert news(stage, view) == ["refused"]
        assert not stage.timetable()
        assert not any(orders.duties for orders in stage.orders.values())


def test_a_yes_that_was_said_is_never_taken_back() -> None:
    stage, view = unsaid_yes(ordered=True)
    assert not stage.save().unsaid
    stage.now_s += 119
    stage.fail_over()
    assert stage.view(view).promised == view.promised
    assert stage.states(view) == {"b": "will_miss", "c": "will_miss"}


@pytest.mark.parametrize(("landed", "c_is"), [("bc", "complete"), ("b", "will_miss")])
def test_it_stands_if_its_orders_went_out_and_it_has_landed_anywhere(landed: str, c_is: str) -> None:
    stage, view = unsaid_yes(ordered=True)
    for site in landed:
        stage.held[site] = dict(stage.held["a"])
    stage.now_s += 119
    stage.fail_over()
    assert stage.view(view).promised == view.promised
    assert stage.states(view) == {"b": "complete", "c": c_is}


def test_nothing_is_told_or_ordered_until_the_sites_have_reported_however_many_lead() -> None:
    stage, view = unsaid_yes()
    stage.now_s += 117
    stage.silent, told = {"d"}, list(stage.events)
    for _ in range(2):
        stage.fail_over()
        stage.wait(1)
        assert stage.core.undecided
        assert stage.events == told
        assert not stage.orders["b"].duties
    stage.wait(5)
    assert news(stage, view) == ["refused"]
    assert stage.told("site_down")


def test_a_successor_that_lets_it_stand_and_fails_likewise_has_not_said_it_either() -> None:
    stage, view = unsaid_yes()
    stage.core = Core(stage.topology, stage.settings, 50, stage.saved, stage.now_s)
    stage.core.decide_inherited(stage.now_s)
    assert stage.save().unsaid
    stage.now_s += 500
    stage.fail_over()
    assert news(stage, view) == ["refused"]


@pytest.mark.parametrize(("leaderless_s", "state"), [(20, "active"), (500, "refused")])
def test_a_caller_that_can_wait_no_longer_gets_a_final_answer(leaderless_s: float, state: str) -> None:
    stage, view = unsaid_yes()
    stage.now_s += leaderless_s
    stage.silent = {"d"}
    stage.fail_over()
    stage.core.decide_inherited(stage.now_s)
    assert ask(stage, view.dataset).state == state
    stage.commit()
    stage.now_s += 500
    stage.silent = set()
    stage.fail_over()
    assert stage.view(view).state == state


def test_a_marker_that_an_older_version_has_left_lying_counts_for_nothing() -> None:
    stage, view = unsaid_yes()
    marker = {"unsaid/requests": stage.saved.pop("unsaid/requests")}
    stage.fail_over()
    stage.saved |= marker
    stage.now_s += 119
    stage.fail_over()
    assert stage.view(view).promised == view.promised


def test_a_yes_beyond_the_reach_of_orders_takes_one_commit() -> None:
    stage = Stage("a-b b-c")
    assert ask(stage, stage.publish("a", 100), within_s=4000).promised
    assert not stage.save().unsaid
