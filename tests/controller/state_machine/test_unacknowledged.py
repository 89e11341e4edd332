"""A yes is saved, but its leader never learns that, and tells nobody."""

from contextlib import suppress

import pytest

from duecast.controller.state_machine import Core
from duecast.model.api import RequestView, Submission
from duecast.model.dataset import Dataset
from duecast.model.errors import NotFound, Unavailable
from duecast.model.orders import Holding
from tests.controller.state_machine.stage import CALLER, Stage


def ask(stage: Stage, dataset: Dataset, within_s: float = 120) -> RequestView:
    submission = Submission(dataset=dataset.id, destinations=("b", "c"), within_s=within_s)
    return stage.core.submit(submission, "key", CALLER, stage.now_s)


def unacknowledged_yes(ordered: str = "") -> tuple[Stage, RequestView]:
    """Its orders have reached only the sites in `ordered`."""
    stage = Stage("a-b b-c a-d")
    view, output = ask(stage, stage.publish("a", 100)), stage.save()
    assert view.promised
    assert output.unacknowledged
    stage.orders |= {site: output.orders[site] for site in ordered}
    return stage, view


def news(stage: Stage, view: RequestView) -> list[str]:
    return [event.kind for event in stage.core.events(0, 1000) if event.request == view.id]


def test_it_is_an_ordinary_yes_if_it_can_still_be_kept() -> None:
    stage, view = unacknowledged_yes()
    stage.now_s += 20
    stage.fail_over()
    again = ask(stage, view.dataset)
    assert (again.id, again.state, again.promised) == (view.id, "active", view.promised)
    assert news(stage, view) == ["accepted"]
    assert stage.orders["c"].duties


@pytest.mark.parametrize("leaderless_s", range(70, 125, 5))
def test_a_yes_never_rests_on_a_round_that_began_without_orders(leaderless_s: float) -> None:
    stage, view = unacknowledged_yes()
    stage.now_s += leaderless_s
    stage.fail_over()
    assert all(hop.start.timestamp() >= stage.now_s for hop in stage.view(view).hops)
    assert not stage.told("will_miss")


@pytest.mark.parametrize("leaderless_s", [95, 119, 500])
def test_it_becomes_a_no_if_it_cannot(leaderless_s: float) -> None:
    stage, view = unacknowledged_yes()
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


def test_a_yes_that_was_told_is_never_taken_back() -> None:
    stage, view = unacknowledged_yes("bc")
    assert not stage.save().unacknowledged
    stage.now_s += 119
    stage.fail_over()
    assert stage.view(view).promised == view.promised
    assert stage.states(view) == {"b": "will_miss", "c": "will_miss"}


@pytest.mark.parametrize(("landed", "c_is"), [("bc", "complete"), ("b", "will_miss")])
def test_it_stands_if_its_orders_went_out_and_it_has_landed_anywhere(landed: str, c_is: str) -> None:
    stage, view = unacknowledged_yes("bc")
    for site in landed:
        stage.held[site] = dict(stage.held["a"])
    stage.now_s += 119
    stage.fail_over()
    assert stage.view(view).promised == view.promised
    assert stage.states(view) == {"b": "complete", "c": c_is}


@pytest.mark.parametrize("ordered", ["b", "c"])
def test_it_stands_with_a_warning_if_any_site_has_had_its_orders(ordered: str) -> None:
    stage, view = unacknowledged_yes(ordered)
    stage.held[ordered][view.dataset.id] = Holding(((0, 99),))
    stage.now_s += 119
    stage.fail_over()
    again = ask(stage, view.dataset)
    assert (again.promised, [each.state for each in again.destinations]) == (view.promised, ["will_miss"] * 2)
    assert news(stage, view)[0] == "accepted"


def test_it_stands_if_a_site_that_is_cut_off_may_yet_land_it() -> None:
    stage, view = unacknowledged_yes("b")
    stage.now_s, stage.silent = stage.now_s + 119, {"b"}
    stage.fail_over()
    stage.wait(5)
    assert ask(stage, view.dataset).promised == view.promised
    assert stage.states(view) == {"b": "will_miss", "c": "will_miss"}


def test_it_stands_if_a_mover_has_restarted_and_so_may_have_forgotten_its_orders() -> None:
    stage, view = unacknowledged_yes()
    stage.now_s, stage.boots["b"] = stage.now_s + 119, "another"
    stage.fail_over()
    assert ask(stage, view.dataset).promised == view.promised


def test_it_is_neither_shown_nor_ordered_until_its_sites_have_reported() -> None:
    stage, view = unacknowledged_yes()
    stage.now_s, stage.silent, old_term = stage.now_s + 100, {"c"}, stage.orders["b"].term
    stage.fail_over()
    stage.wait(2)
    assert stage.orders["b"].term > old_term
    with pytest.raises(Unavailable):
        ask(stage, view.dataset)
    with pytest.raises(NotFound):
        stage.view(view)
    assert not news(stage, view)
    assert not any(pull.fetches for pull in stage.orders["b"].pulls)
    assert not any(duty.promises for duty in stage.orders["b"].duties)
    stage.silent = set()
    stage.wait(0)
    assert news(stage, view) == ["refused"]


def test_the_next_request_gets_an_id_of_its_own() -> None:
    stage, view = unacknowledged_yes()
    stage.fail_over()
    dataset = stage.publish("a", 1)
    submission = Submission(dataset=dataset.id, destinations=("b",), within_s=120)
    ids = [stage.core.submit(submission, key, CALLER, stage.now_s).id for key in "xyz"]
    assert len({view.id, *ids}) == 4


def test_a_yes_beyond_the_reach_of_orders_takes_one_commit() -> None:
    stage = Stage("a-b b-c")
    assert ask(stage, stage.publish("a", 100), within_s=4000).promised
    assert not stage.save().unacknowledged


def test_a_retry_is_not_told_yes_before_the_repair_has_shown_that_it_is_lost() -> None:
    stage, view = unacknowledged_yes("b")
    stage.now_s += 110
    stage.core = Core(stage.topology, stage.settings, 10**6, stage.saved, stage.now_s)
    for site in stage.names:
        stage.report(site)
    with pytest.raises(Unavailable):
        ask(stage, view.dataset)
    answers = []
    while stage.core.work(stage.now_s):  # and at no step of it either
        with suppress(Unavailable):
            answers.append(ask(stage, view.dataset))
    assert answers
    assert all("will_miss" in [each.state for each in answer.destinations] for answer in answers)


def test_nothing_is_shown_or_ordered_until_its_sites_have_reported_however_many_lead() -> None:
    stage, view = unacknowledged_yes()
    stage.now_s, stage.silent = stage.now_s + 117, {"c"}
    for _ in range(2):
        stage.fail_over()
        stage.wait(1)
        assert not news(stage, view)
        assert not any(duty.promises for duty in stage.orders["b"].duties)
    stage.silent = set()
    stage.wait(0)
    assert news(stage, view) == ["refused"]


def test_a_successor_that_lets_it_stand_and_fails_likewise_has_not_told_it_either() -> None:
    stage, view = unacknowledged_yes()
    stage.core = Core(stage.topology, stage.settings, 50, stage.saved, stage.now_s)
    for site in stage.names:
        stage.report(site)
    while stage.core.work(stage.now_s):
        pass
    assert stage.view(view).promised == view.promised
    assert stage.save().unacknowledged
    stage.now_s += 500
    stage.fail_over()
    assert news(stage, view) == ["refused"]


def test_a_retry_has_a_final_answer_once_a_silent_site_is_called_down() -> None:
    stage, view = unacknowledged_yes()
    stage.now_s, stage.silent = stage.now_s + 20, {"c"}
    stage.fail_over()
    stage.wait(5)
    assert ask(stage, view.dataset).promised == view.promised
    stage.now_s, stage.silent = stage.now_s + 500, set()
    stage.fail_over()
    assert stage.view(view).promised == view.promised
