"""A failover meets a deadline check, which is 5 s before the promise. A new leader waits 3 s for a site."""

import pytest

from duecast.model.api import RequestView
from tests.controller.state_machine.stage import Stage


def take_over(before_promise_s: float) -> tuple[Stage, RequestView]:
    """The new leader has not heard `b`."""
    stage = Stage("a-b a-c")
    view = stage.promise("a", "b", 100, 120)
    assert view.promised
    stage.wait(1)
    stage.now_s, stage.silent = view.promised.timestamp() - before_promise_s, {"b"}
    stage.fail_over()
    return stage, view


@pytest.mark.parametrize("before_promise_s", [5.5, 4, 0.5, -10])
def test_a_copy_that_landed_while_nobody_led_raises_no_alarm(before_promise_s: float) -> None:
    stage, view = take_over(before_promise_s)
    stage.wait(2)
    assert stage.core.deadline_check_is_put_off(view.id)
    stage.held["b"], stage.silent = dict(stage.held["a"]), set()
    stage.wait(0)
    assert not stage.told("will_miss")
    assert stage.view(view).state != "active"
    assert not stage.core.deadline_check_is_put_off(view.id)


def test_a_leader_that_was_there_at_the_deadline_check_warns_in_time_of_a_site_that_it_has_not_heard() -> None:
    stage, view = take_over(5.1)
    stage.wait(2.7)
    assert not stage.told("site_down")
    assert stage.states(view) == {"b": "will_miss"}
    assert not stage.core.deadline_check_is_put_off(view.id)


def test_a_later_leader_warns_as_soon_as_the_site_is_down() -> None:
    stage, _ = take_over(4)
    stage.wait(3)
    assert [event.detail for event in stage.told("will_miss")] == ["site b is down"]


def test_a_promise_that_is_past_does_not_hold_up_the_deadline_check_of_the_next() -> None:
    stage = Stage("a-b a-c")
    stage.promise("a", "b", 100, 120)
    view = stage.promise("a", "c", 100, 140)
    assert view.promised
    stage.now_s, stage.silent = view.promised.timestamp() - 2, {"b"}
    stage.fail_over()
    assert [event.request for event in stage.told("will_miss")] == [view.id]
