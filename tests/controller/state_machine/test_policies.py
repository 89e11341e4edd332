from duecast.model.api import Caller, RequestView
from duecast.model.settings import Policy
from tests.controller.state_machine.stage import Stage


def refused_by_policy(view: RequestView) -> str:
    assert view.refusal
    assert view.refusal.kind == "policy"
    assert "does not fit" not in view.refusal.reason
    return view.refusal.reason


def test_a_quota_holds_one_tenant_back_until_its_copies_land() -> None:
    stage = Stage("a-b a-c", policy=Policy(quota_bytes={"*": 300_000, "storage": 10**9}))
    first = stage.ask("a", "b c", 100, 400, caller=Caller("x", "ml"))
    stage.fail_over()
    reason = refused_by_policy(stage.ask("a", "b", 101, 400, caller=Caller("y", "ml")))
    assert (
        reason == "policy: tenant ml may have 300 kB on its way to destinations; it has 200 kB, and this is 101 kB more"
    )
    assert stage.ask("a", "b", 400, 400, caller=Caller("z", "storage")).state == "active"
    stage.verify("b", first.dataset, first.dataset.whole, landed=True)
    assert stage.ask("a", "b", 101, 400, caller=Caller("y", "ml")).state == "active"


def test_a_share_is_kept_for_urgent_copies() -> None:
    stage = Stage("a-b", policy=Policy(urgent_share=0.5, urgent_s=100))
    assert "50% of link a-b is kept" in refused_by_policy(stage.ask("a", "b", 1201, 220))
    assert not stage.timetable()
    stage.promise("a", "b", 1200, 220)
    stage.promise("a", "b", 400, 120)


def test_the_later_hours_do_not_sell_out_while_urgent_copies_have_taken_the_next_ones() -> None:
    stage = Stage("a-b", policy=Policy(urgent_share=0.5, urgent_s=100))
    stage.promise("a", "b", 800, 120)
    assert "50% of link a-b is kept" in refused_by_policy(stage.ask("a", "b", 401, 220))
    stage.promise("a", "b", 400, 220)
