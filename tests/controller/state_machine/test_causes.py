"""A warning names the failures that took something from that very destination, or says that there is none."""

import msgspec
import pytest
from msgspec.structs import replace

from duecast.controller.state_machine.warning import TRANSITIONS, Input
from duecast.model import causes
from duecast.model.api import RequestView
from duecast.model.chunks import span
from duecast.model.orders import Holding, Inventory
from tests.controller.state_machine.stage import CALLER, RATE_BPS, START_S, Stage


def cause(stage: Stage, view: RequestView, site: str) -> causes.Cause:
    found = next(each.cause for each in stage.view(view).destinations if each.site == site)
    assert found
    return found


def failures(stage: Stage, view: RequestView, site: str) -> list[causes.Failure]:
    return [loss.failure for loss in cause(stage, view, site).losses]


def words(stage: Stage) -> list[str]:
    return [event.detail for event in stage.told("will_miss")]


def test_a_miss_that_no_failure_caused_blames_no_link_and_no_failure_elsewhere() -> None:
    stage = Stage("a-b b-c c-d")
    view, other = stage.promise("a", "b", 100, 120), stage.promise("c", "b", 400, 120)
    stage.declare("b-c", 0.1, failure=True)
    stage.core.cancel(other.id, CALLER, stage.now_s)
    stage.silent = {"d"}
    stage.wait(120)
    (warning,) = (event for event in stage.told("will_miss") if event.request == view.id)
    assert "link" not in warning.detail
    assert "no failure is known" in warning.detail
    assert warning.cause
    assert (warning.cause.losses, warning.cause.blockers, type(warning.cause.delay)) == ((), (), causes.Overdue)


@pytest.mark.parametrize(
    ("edit", "said"),
    [
        ("rate", "the cluster file lowered the rate of link a-b from 80 kbps to 8 kbps"),
        ("disk_rate", "the cluster file lowered the disk_rate of site b to 8 kbps"),
        ("payload_share", "the cluster file changed payload_share from 1.0 to 0.1"),
    ],
)
def test_capacity_that_the_cluster_file_takes_away_is_named_by_every_later_leader(edit: str, said: str) -> None:
    stage = Stage("a-b b-c c-d")
    view = stage.promise("a", "b", 400, 120)
    stage.declare("c-d", 0, failure=True)
    (first, *links), (a, b, *sites) = stage.topology.links, stage.topology.sites
    if edit == "rate":
        stage.topology = replace(stage.topology, links=(replace(first, rate_bps=RATE_BPS // 10), *links))
    elif edit == "disk_rate":
        stage.topology = replace(stage.topology, sites=(a, replace(b, disk_bps=RATE_BPS // 10), *sites))
    else:
        stage.settings = replace(stage.settings, payload_share=0.1)
    for _ in range(2):
        stage.fail_over()
        assert words(stage) == [stage.view(view).destinations[0].detail] == [said]
    later = stage.promise("a", "b", 1, 120)
    stage.fail_over()
    stage.wait(120)
    assert not failures(stage, later, "b"), "it was promised with the new file"


def test_a_destination_whose_plan_a_failure_did_not_touch_is_not_at_risk() -> None:
    stage = Stage("a-b a-c")
    view = stage.promise("a", "b c", 800, 120)
    stage.declare("a-b", 0.85, failure=True)
    assert stage.states(view) == {"b": "at_risk", "c": "on_track"}
    (loss,) = cause(stage, view, "b").losses
    assert loss.relied_on
    assert (loss.failure, loss.since_s) == (causes.LinkFailed(("a", "b"), 68_000, measured=False), START_S)
    assert loss.relied_on.link == ("a", "b")


def test_a_failure_upstream_is_not_the_loss_of_a_destination_whose_chunks_have_passed_it() -> None:
    stage = Stage("a-b b-c b-d")
    view = stage.promise("a", "c d", 400, 400)
    stage.verify("b", view.dataset, span(0, 200))
    stage.verify("c", view.dataset, span(200, 400))
    stage.declare("a-b", 0, failure=True)
    stage.wait(400)
    assert not [each for each in failures(stage, view, "c") if isinstance(each, causes.LinkFailed)]


def test_a_promise_whose_reserve_went_to_a_repair_is_at_risk_and_has_lost_nothing() -> None:
    stage = Stage("a-b a-c c-b")
    stage.declare("a-c", 0)
    bystander, hit = stage.promise("c", "b", 750, 120), stage.promise("a", "b", 180, 120)
    stage.declare("a-c", None)
    stage.declare("a-b", 0, failure=True)
    assert stage.states(bystander) == {"b": "at_risk"}
    assert stage.view(bystander).destinations[0].detail == "link c-b is booked into its reserve for repairs"
    assert not failures(stage, bystander, "b")
    assert failures(stage, hit, "b") == [causes.LinkFailed(("a", "b"), 0, measured=False)]


@pytest.mark.parametrize("leaderless", [False, True])
def test_a_changed_source_is_not_called_lost_chunks(leaderless: bool) -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 400, 4000)
    stage.held["a"][view.dataset.id] = Holding(((0, 399),), changed=True)
    stage.fail_over() if leaderless else stage.wait(0)
    assert cause(stage, view, "b").blockers == (*failures(stage, view, "b"),) == (causes.SourceChanged("a"),)


@pytest.mark.parametrize("failure", [causes.DiskFull("x"), causes.StorageFailed("x", "Input/output error")])
@pytest.mark.parametrize(("site", "chunks", "blamed"), [("b", 0, True), ("b", 100, True), ("c", 0, False)])
def test_failing_storage_is_blamed_only_at_the_site_that_reports_it(
    failure: causes.SiteFailure, site: str, chunks: int, blamed: bool
) -> None:
    stage = Stage("a-b a-c")
    view = stage.promise("a", "b", 100, 60)
    stage.verify("b", view.dataset, span(0, chunks))
    for _ in range(60):
        stage.report(site, failures=(failure,))
        stage.wait(1)
    assert failures(stage, view, "b") == [replace(failure, site=site)] * blamed


def test_a_restart_too_brief_to_be_called_down_explains_the_bookings_that_it_held_up() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 100, 60)
    stage.wait(45)
    assert stage.core.report(Inventory("b", "another boot", 1, True, {}, 10**12), stage.now_s)
    stage.wait(15)
    assert failures(stage, view, "b") == [causes.MoverRestarted("b")]


@pytest.mark.parametrize(("noticed_after_s", "explains"), [(3, True), (30, False)])
def test_a_failure_explains_a_miss_that_was_told_just_before_it_was_noticed_but_no_older_one(
    noticed_after_s: int, explains: bool
) -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 100, 60)
    stage.wait(55 + noticed_after_s)
    stage.report("b", measured_bps={"a": RATE_BPS // 2})
    stage.wait(1)
    assert "no failure is known" in words(stage)[0]
    assert words(stage)[1:] == ["link a-b fell to 40 kbps"] * explains
    assert bool(failures(stage, view, "b")) == explains


def test_a_blocker_that_comes_later_does_not_pass_for_what_made_the_copy_late() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 100, 60)
    stage.wait(100)
    stage.silent = {"b"}
    stage.wait(15)
    assert words(stage)[1] == f"site b is down; before that, {words(stage)[0]}"
    assert not failures(stage, view, "b")


@pytest.mark.parametrize(("ahead_slots", "blamed"), [(1, True), (12, False)])
def test_absent_controllers_are_blamed_only_for_bookings_that_they_never_ordered(
    ahead_slots: int, blamed: bool
) -> None:
    stage = Stage("a-b", ahead_slots=ahead_slots)
    view = stage.promise("a", "b", 400, 400)
    stage.wait(1)
    stage.now_s += 385
    stage.fail_over()
    assert failures(stage, view, "b") == [causes.ControllersAway(stage.now_s)] * blamed


def test_a_late_copy_keeps_its_cause() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 400, 120)
    stage.declare("a-b", 0.1, failure=True)
    stage.wait(130)
    stage.verify("b", view.dataset, view.dataset.whole, landed=True)
    stage.fail_over()
    assert stage.states(view) == {"b": "complete_late"}
    assert cause(stage, view, "b") == stage.told("complete_late")[0].cause == stage.told("will_miss")[0].cause


def test_a_warning_from_before_causes_had_types_still_stands() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 400, 120)
    stage.declare("a-b", 0.1, failure=True)
    record = msgspec.msgpack.decode(stage.saved[f"request/{view.id}"])
    del record["standings"]
    stage.saved[f"request/{view.id}"] = msgspec.msgpack.encode(record | {"warned": {"b": "as it was"}, "risk": "old"})
    stage.fail_over()
    assert (stage.states(view), stage.view(view).destinations[0].detail) == ({"b": "will_miss"}, "as it was")
    assert len(stage.told("will_miss")) == 1


def test_the_table_leaves_no_input_out_and_no_miss_unannounced() -> None:
    for state in "on_track", "at_risk", "will_miss":
        assert TRANSITIONS[state].keys() == set(Input)
        assert TRANSITIONS[state][Input.DEADLINE_CHECK][0] == "will_miss"
        for after, event in TRANSITIONS[state].values():
            assert (event == "will_miss") == (after == "will_miss" != state)
            assert (event == "on_track") == (state == "will_miss" and after in ("on_track", "at_risk"))
