"""A warning says what is in the way now, and a copy that cannot land has no estimate."""

import pytest

from duecast.model.api import RequestView
from duecast.model.causes import NO_FAILURE
from duecast.model.chunks import span
from tests.controller.state_machine.stage import RATE_BPS, Stage

SPOILT = "site a lost chunks that it had verified, and no other site is known to hold them"


def shown(stage: Stage, view: RequestView) -> tuple[str, bool]:
    """The cause, and whether there is an estimate."""
    destination = stage.view(view).destinations[-1]
    assert destination.state == "will_miss"
    return destination.detail, destination.estimate is not None


def causes(stage: Stage) -> list[str]:
    return [event.detail for event in stage.told("will_miss")]


def late_copy() -> tuple[Stage, RequestView]:
    """The link that made it late has recovered."""
    stage = Stage("a-b b-c c-d")
    view = stage.promise("a", "d", 400, 120)
    stage.declare("b-c", 0.1, failure=True)
    stage.wait(130)
    stage.declare("b-c", None, failure=True)
    assert shown(stage, view) == ("link b-c fell to 8 kbps", True)
    return stage, view


@pytest.mark.parametrize("leaderless", [False, True])
def test_a_spoilt_source_replaces_an_older_cause_until_it_is_mended(leaderless: bool) -> None:
    stage, view = late_copy()
    if leaderless:
        stage.held["a"] = {}
        stage.fail_over()
    stage.verify("a", view.dataset, span(0, 399))
    for _ in range(2):  # and no leader says it again
        stage.wait(50)
        assert shown(stage, view) == (SPOILT, False)
        assert causes(stage) == ["link b-c fell to 8 kbps", SPOILT]
        stage.fail_over()
    stage.verify("a", view.dataset, span(0, 400), landed=True)
    stage.wait(40)
    assert shown(stage, view) == ("link b-c fell to 8 kbps", True)


def test_the_site_that_lost_the_last_copy_is_named_even_if_it_is_not_the_source() -> None:
    stage, view = late_copy()
    stage.verify("b", view.dataset, span(0, 400))
    stage.verify("a", view.dataset, 0)
    assert shown(stage, view)[1]
    stage.verify("b", view.dataset, span(0, 399))
    stage.fail_over()
    assert causes(stage)[1:] == [shown(stage, view)[0]] == [SPOILT.replace("site a", "site b")]


@pytest.mark.parametrize("site", "abd")
def test_a_site_that_goes_down_in_the_way_is_named_also_by_a_leader_that_never_heard_it(site: str) -> None:
    stage, view = late_copy()
    stage.silent = {site}
    for _ in range(2):
        stage.wait(20)
        assert shown(stage, view) == (f"site {site} is down", False)
        stage.fail_over()
    assert causes(stage)[1:] == [f"site {site} is down"]


def test_every_link_of_a_cut_is_named_and_none_that_is_not_in_the_way() -> None:
    stage = Stage("a-b a-c b-d c-d d-e")
    view = stage.promise("a", "d", 400, 120)
    stage.wait(130)
    for link in "d-e", "a-b":
        stage.declare(link, 0, failure=True)
    assert shown(stage, view)[1]
    stage.declare("a-c", 0, failure=True)
    assert shown(stage, view) == ("link a-b fell to 0 bps, and link a-c fell to 0 bps", False)


def test_a_full_disk_is_an_obstacle() -> None:
    stage, view = late_copy()
    stage.free_bytes["d"] = 0
    stage.wait(40)
    assert shown(stage, view) == ("site d has no room left", False)


def test_a_site_that_is_back_is_not_called_down() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 400, 120)
    stage.silent = {"b"}
    stage.wait(130)
    stage.silent = set()
    stage.wait(1)
    assert shown(stage, view) == ("site b was down", True)


@pytest.mark.parametrize("fails_over", [False, True])
def test_a_destination_is_not_blamed_on_a_fault_that_lies_only_on_the_way_to_another(fails_over: bool) -> None:
    stage = Stage("a-b b-c a-d")
    view = stage.promise("a", "c d", 400, 400)
    stage.report("b", measured_bps={"a": 0})
    stage.wait(10)
    if fails_over:
        stage.fail_over()
    stage.report("d", measured_bps={"a": 0})
    stage.report("b", measured_bps={"a": RATE_BPS // 100})
    stage.wait(90)
    assert {each.site: each.detail for each in stage.view(view).destinations} == {
        "c": "link a-b fell to 0 bps",
        "d": "link a-d fell to 0 bps",
    }


def test_planned_work_is_never_the_cause_of_a_miss() -> None:
    stage = Stage("a-b b-c")
    assert stage.declare("a-b", 0.5).applied
    stage.promise("a", "c", 150, 100)
    stage.wait(100)
    assert causes(stage) == [f"chunks that were booked to reach b are overdue; {NO_FAILURE}"]


def test_a_failure_during_planned_work_is() -> None:
    stage = Stage("a-b")
    assert stage.declare("a-b", 0.5).applied
    stage.promise("a", "b", 150, 100)
    stage.declare("a-b", 0.1, failure=True)
    assert causes(stage) == ["link a-b fell to 8 kbps"]


def test_a_copy_that_falls_behind_after_a_repair_still_names_the_fault() -> None:
    stage = Stage("a-b a-c c-b")
    stage.promise("a", "b", 600, 140)
    stage.declare("a-b", 0, failure=True)
    stage.wait(140)
    assert causes(stage) == ["chunks that were booked to reach c are overdue, after link a-b fell to 0 bps"]
