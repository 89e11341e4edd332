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


def test_congestion_prices_give_a_scarce_link_to_the_copy_with_more_destinations() -> None:
    for prices in False, True:
        stage = Stage("a-b b-c b-d b-e b-f b-g b-h", policy=Policy(congestion_prices=prices))
        stage.promise("a", "b", 50_000, 8000)
        stage.wait(40 * 36)
        narrow = stage.ask("a", "b", 100, 8000)
        if prices:
            assert "above all a-b, are congested" in refused_by_policy(narrow)
        else:
            assert narrow.state == "active"
        stage.promise("a", "b c d e f g h", 100, 8000)
