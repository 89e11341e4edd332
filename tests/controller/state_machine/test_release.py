"""A booking is given up only when its round and one more have passed: until then its chunks may be on their way."""

import pytest

from duecast.model.api import RequestView
from tests.controller.state_machine.stage import Stage


def report_late(lag_s: int) -> tuple[Stage, RequestView]:
    """A full link that keeps every booking, and reports each chunk that much later. It replans every second."""
    stage = Stage("a-b b-c c-d")
    view = stage.promise("a", "b", 800, 120)
    stage.wait(1)
    fetches = [fetch for fetch in stage.orders["b"].pulls[0].fetches if fetch.booked]
    arrivals_s = {
        chunk: (fetch.round + (chunk + 1 - fetch.first) / (fetch.end - fetch.first)) * stage.settings.round_s
        for fetch in fetches
        for chunk in range(fetch.first, fetch.end)
    }
    for _ in range(108):
        stage.wait(1)
        reported = (chunk for chunk, at_s in arrivals_s.items() if at_s + lag_s <= stage.now_s)
        stage.verify("b", view.dataset, sum(1 << chunk for chunk in reported))
        stage.declare("c-d", None)
    return stage, view


@pytest.mark.parametrize("lag_s", [2, 9])
def test_chunks_that_are_reported_within_a_round_after_their_own_cost_a_promise_nothing(lag_s: int) -> None:
    stage, view = report_late(lag_s)
    assert [event.kind for event in stage.events if event.request == view.id] == ["accepted"]


def test_chunks_that_are_later_than_that_are_missed() -> None:
    stage, view = report_late(12)
    assert {event.kind for event in stage.events if event.request == view.id} & {"at_risk", "will_miss"}
