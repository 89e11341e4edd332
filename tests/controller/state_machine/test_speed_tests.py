"""A fast link is promised only what it has shown."""

import pytest

from duecast.controller.state_machine import capacity
from duecast.model.orders import SpeedTestResult, rate_at
from tests.controller.state_machine.stage import RATE_BPS, Stage


@pytest.fixture
def stage(monkeypatch: pytest.MonkeyPatch) -> Stage:
    monkeypatch.setattr(capacity, "FAST_BPS", RATE_BPS)
    stage = Stage("a-b")
    stage.reports["b"] = {"speed_tests": {}}
    return stage


def show(stage: Stage, share: float, older_by: int = 0) -> None:
    (pull,) = stage.orders["b"].pulls
    assert pull.speed_test
    assert rate_at(pull.rates, stage.now_s) == RATE_BPS
    stage.report("b", speed_tests={"a": SpeedTestResult(pull.speed_test - older_by, share)})
    stage.wait(1)


def fits(stage: Stage, chunks: int) -> bool:
    """Within twenty rounds, in which the whole rate could be booked for 1,600."""
    view = stage.submit(stage.publish("a", chunks), "b", 200)
    return bool(view.promised)


def test_a_new_link_is_not_offered_before_its_test_and_then_only_at_what_it_showed(stage: Stage) -> None:
    stage.wait(1)
    assert not fits(stage, 1)
    show(stage, 1.0, older_by=1)
    stage.fail_over()
    assert not fits(stage, 1)
    show(stage, 0.5)
    stage.fail_over()
    assert not fits(stage, 800)
    assert fits(stage, 600)


def test_a_link_that_fell_short_is_tested_again_and_a_worse_result_takes_nothing_back(stage: Stage) -> None:
    stage.wait(1)
    show(stage, 0.5)
    assert fits(stage, 600)
    assert not stage.orders["b"].pulls[0].speed_test
    stage.wait(stage.settings.slot_s)
    stage.report("b", measured_bps={"a": RATE_BPS // 2})
    show(stage, 0.1)
    assert not [event for event in stage.events if "fell" in event.detail]
    stage.wait(2 * stage.settings.slot_s)
    show(stage, 1.0)
    assert rate_at(stage.core.planner.timetable.rates[0], stage.now_s) == RATE_BPS
    stage.wait(10 * stage.settings.slot_s)
    assert not stage.orders["b"].pulls[0].speed_test


def test_promises_from_before_the_first_test_keep_their_link(stage: Stage) -> None:
    del stage.reports["b"]
    assert fits(stage, 1000)
    stage.reports["b"] = {"speed_tests": {}}
    stage.wait(2)
    assert not [event for event in stage.events if event.kind in ("will_miss", "at_risk")]
    assert fits(stage, 100)
