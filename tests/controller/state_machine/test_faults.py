from datetime import timedelta

import pytest

from duecast.model.api import CapacityChange, RequestView
from duecast.model.chunks import span
from duecast.model.errors import Invalid, Unavailable
from duecast.model.orders import rate_at
from duecast.model.units import as_datetime
from tests.controller.state_machine.stage import CALLER, RATE_BPS, START_S, Stage


def ordered_rates(stage: Stage, sender: str, receiver: str) -> set[int]:
    """As the two ends have them."""
    pull = next(pull for pull in stage.orders[receiver].pulls if pull.neighbour == sender)
    return {rate_at(rates, stage.now_s) for rates in (pull.rates, stage.orders[sender].serves[receiver])}


def test_a_cut_reaches_both_ends_before_any_repair_and_newcomers_wait_for_the_repair() -> None:
    stage = Stage("a-b a-c c-b")
    view, newcomer = stage.promise("a", "b", 100, 120), stage.publish("a", 700)
    stage.core.declare(CapacityChange("a", "b", 0, failure=True), CALLER, stage.now_s)
    stage.commit()
    assert ordered_rates(stage, "a", "b") == {0}
    with pytest.raises(Unavailable):
        stage.submit(newcomer, "b", 120)
    stage.wait(0)
    assert stage.links(view) == {"a-c", "c-b"}
    assert stage.states(view) == {"b": "on_track"}
    assert stage.submit(newcomer, "b", 120).state == "refused"
    assert [event.detail for event in stage.told("repaired")] == [
        "has a whole plan again, after: link a-b fell to 0 bps"
    ]


@pytest.mark.parametrize("fault", ["cut", "lost chunks"])
def test_in_a_long_repair_a_newcomer_gets_the_rounds_that_no_damaged_promise_can_use(fault: str) -> None:
    stage = Stage("a-b a-c c-b")
    damaged = stage.promise("a", "b", 700, 120)
    if fault == "cut":
        stage.core.declare(CapacityChange("a", "b", 0, failure=True), CALLER, stage.now_s)
    else:
        stage.verify("b", damaged.dataset, span(0, 600))
        stage.wait(0)
        stage.held["b"].clear()
        stage.report("b")
    stage.core.work(stage.now_s)
    stage.now_s += 5
    rival, lax, asap = stage.ask("a", "c", 1, 120), stage.ask("a", "c", 700, 300), stage.ask("a", "c", 9, asap=True)
    assert rival.refusal
    assert "being repaired" in rival.refusal.reason
    assert min(view.hops[0].start for view in (lax, asap)) >= as_datetime(START_S + 110)
    stage.wait(0)
    assert [stage.view(view).state for view in (damaged, lax, asap)] == ["active"] * 3
    assert not stage.told("will_miss")


def test_faults_that_damage_nothing_cost_a_newcomer_nothing_however_long_they_go_on() -> None:
    stage = Stage("a-b b-c")
    stage.promise("a", "b", 100, 400)
    stage.core.declare(CapacityChange("b", "c", 0, failure=True), CALLER, stage.now_s)
    assert not stage.core.takes_newcomers(stage.now_s)
    stage.now_s += 5
    assert not stage.core.settled
    stage.promise("a", "b", 100, 60)


def test_the_reserve_saves_a_promise_and_it_is_called_at_risk_until_the_link_is_mended() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 800, 120)
    stage.declare("a-b", 0.85, failure=True)
    assert stage.states(view) == {"b": "at_risk"}
    stage.declare("a-b", None)
    assert stage.states(view) == {"b": "on_track"}


def test_the_fewest_destinations_are_given_up_and_never_an_untouched_one() -> None:
    stage = Stage("a-b a-c b-d b-e")
    large, wide = stage.promise("a", "b c", 500, 120), stage.promise("a", "b d e", 200, 120)
    untouched = stage.promise("a", "c", 300, 120)
    stage.declare("a-b", 0.6, failure=True)
    assert stage.states(large) == {"b": "will_miss", "c": "on_track"}
    assert "will_miss" not in stage.states(wide).values()
    assert stage.states(untouched) == {"c": "on_track"}
    (warning,) = stage.told("will_miss")
    assert warning.detail == "link a-b fell to 48 kbps"
    assert warning.estimate_s
    assert warning.estimate_s >= START_S + 120
    stage.fail_over()
    assert stage.states(large)["b"] == "will_miss"
    stage.declare("a-b", None, failure=True)
    assert stage.states(large)["b"] == "on_track"
    assert [event.site for event in stage.told("on_track")] == ["b"]


def test_a_relay_that_falls_silent_is_replaced() -> None:
    stage = Stage("a-r r-b a-s s-t t-b")
    view = stage.promise("a", "b", 50, 400)
    stage.verify("r", view.dataset, view.dataset.whole)
    stage.silent = {"r"}
    stage.wait(11)
    assert stage.links(view) == {"a-s", "s-t", "t-b"}
    assert stage.states(view) == {"b": "on_track"}


def test_a_destination_that_is_down_keeps_its_bookings_until_it_is_too_late() -> None:
    stage = Stage("a-b a-c")
    view = stage.promise("a", "b c", 400, 400)
    stage.verify("c", view.dataset, view.dataset.whole, landed=True)
    stage.silent = {"b"}
    stage.wait(200)
    assert (stage.states(view)["b"], stage.links(view)) == ("at_risk", {"a-b"})
    refusal = stage.ask("a", "b c", 1, 4000).refusal
    assert refusal
    assert refusal.offer
    assert (refusal.kind, refusal.offer.destinations) == ("site_down", ("c",))
    stage.wait(160)
    assert [(event.site, event.detail) for event in stage.told("will_miss")] == [("b", "site b is down")]


def test_a_controller_that_was_paused_does_not_blame_the_sites() -> None:
    stage = Stage("a-b")
    stage.core.tick(stage.now_s + 100)
    stage.commit()
    assert not stage.told("site_down")


def test_lost_chunks_are_booked_again() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 400, 400)
    stage.verify("b", view.dataset, span(0, 300))
    stage.wait(40)
    stage.verify("b", view.dataset, 0)
    assert stage.view(view).hops[0].size_bytes == 400_000
    assert stage.states(view) == {"b": "on_track"}


def test_losing_the_only_copy_is_reported_at_once() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 400, 4000)
    stage.verify("a", view.dataset, span(0, 399))
    (warning,) = stage.told("will_miss")
    assert warning.detail == "site a lost chunks that it had verified, and no other site is known to hold them"
    assert warning.estimate_s is None
    assert stage.submit(view.dataset, "b", 4000).state == "refused"


def test_a_lost_original_is_copied_back_and_a_new_leader_does_not_take_it_to_be_there() -> None:
    stage = Stage("a-b b-c", sites={name: {"groups": ("all",)} for name in "abc"})
    dataset = stage.publish("a", 100)
    stage.verify("b", dataset, dataset.whole, landed=True)
    stage.verify("a", dataset, span(0, 10))
    assert stage.states(stage.submit(dataset, "all", 4000)).keys() == {"b", "c"}
    view = stage.submit(dataset, "a", 4000)
    assert (stage.states(view), stage.links(view)) == ({"a": "on_track"}, {"b-a"})
    stage.silent = {"a"}
    stage.wait(20)
    stage.fail_over()
    assert stage.core.planner.holdings[dataset.id].get(stage.core.planner.backbone.site["a"]) != dataset.whole
    stage.silent = set()
    stage.verify("a", dataset, dataset.whole, landed=True)
    assert stage.view(view).state == "complete"


@pytest.mark.parametrize(
    ("reserve", "share", "lowered"),
    [(0.1, 0.88, True), (0.1, 0.91, False), (0.15, 0.88, False), (0.45, 0.8, True), (0.0, 0.95, False)],
)
def test_a_measured_loss_counts_if_the_reserve_cannot_cover_it(reserve: float, share: float, lowered: bool) -> None:
    stage, measured_bps = Stage("a-b", reserve=reserve), round(share * RATE_BPS)
    stage.report("b", measured_bps={"a": measured_bps})
    stage.wait(0)
    assert ordered_rates(stage, "a", "b") == {measured_bps if lowered else RATE_BPS}


def test_a_measured_loss_lowers_the_rate_until_a_probe_sees_recovery() -> None:
    stage = Stage("a-b")
    for measured_bps, declared_bps in (76_000, RATE_BPS), (48_000, 48_000), (47_000, 48_000), (RATE_BPS, RATE_BPS):
        stage.report("b", measured_bps={"a": measured_bps})
        stage.wait(0)
        assert ordered_rates(stage, "a", "b") == {declared_bps}
        assert stage.orders["b"].pulls[0].probe_bps == RATE_BPS
    assert [event.detail.split(",")[0] for event in stage.told("capacity_measured")] == [
        "link a-b fell to 48 kbps",
        "link a-b rose to 80 kbps",
    ]


def test_a_site_that_is_back_keeps_its_links_while_its_neighbours_catch_up() -> None:
    stage = Stage("a-b")
    stage.silent = {"a"}
    stage.wait(stage.settings.silence_s + 2)
    stage.silent = set()
    stage.wait(0)
    assert stage.told("site_up")
    stage.report("b", measured_bps={"a": 0})
    stage.wait(stage.settings.silence_s)
    assert ordered_rates(stage, "a", "b") == {RATE_BPS}
    stage.report("b", measured_bps={"a": 0})  # by now it is the link that is dead
    stage.wait(0)
    assert ordered_rates(stage, "a", "b") == {0}


@pytest.mark.parametrize(("site", "stale"), [("b", {"a": RATE_BPS // 4}), ("a", {"b": 0})])
def test_what_either_end_measured_of_a_site_that_was_away_is_no_loss(site: str, stale: dict[str, int]) -> None:
    stage = Stage("a-b b-c")
    stage.silent = {"a"}
    stage.wait(15)
    stage.silent = set()
    stage.wait(1)
    stage.report(site, measured_bps=stale)
    stage.wait(stage.settings.silence_s)
    assert not stage.told("capacity_measured")
    stage.report(site, measured_bps=stale)
    stage.wait(0)
    assert stage.told("capacity_measured")


@pytest.mark.parametrize(("found_dead", "rate_bps"), [("before", 0), ("after", RATE_BPS)])
def test_a_site_that_is_back_before_a_new_leader_calls_it_down_gets_its_links_back(
    found_dead: str, rate_bps: int
) -> None:
    stage = Stage("a-b b-c")
    if found_dead == "before":  # while `a` was heard, so it is the link that is dead
        stage.report("b", measured_bps={"a": 0})
        stage.wait(0)
    stage.silent = {"a"}
    stage.fail_over()
    stage.report("b", measured_bps={"a": 0})
    stage.silent = set()
    stage.wait(1)
    assert not stage.told("site_down")
    assert next(link.declared_bps for link in stage.core.status(stage.now_s).links if link.source == "a") == rate_bps


def test_the_operator_hears_when_neither_end_confirms_a_cut() -> None:
    stage = Stage("a-b b-c")
    stage.silent = {"a", "b"}
    stage.declare("a-b", 0.5, failure=True)
    stage.declare("b-c", 0.5, failure=True)
    stage.wait(11)
    assert {event.link for event in stage.told("capacity_unconfirmed")} == {("a", "b"), ("b", "a")}


def test_maintenance_moves_bookings_and_admission_plans_around_it() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 400, 220)
    window = {"start": as_datetime(START_S + 160), "end": as_datetime(START_S + 1000)}
    before = stage.timetable()
    assert stage.declare("a-b", 0, dry_run=True, **window).moved == (view.id,)
    assert stage.timetable() == before
    assert stage.declare("a-b", 0, **window).applied
    assert stage.view(view).hops[0].end == window["start"]
    assert stage.ask("a", "b", 801, 1000).state == "refused"
    assert stage.ask("a", "b", 800, 1000).state == "active"
    assert ordered_rates(stage, "a", "b") == {RATE_BPS}


def test_maintenance_that_would_break_a_promise_is_refused_with_the_earliest_start() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 400, 220)
    before = stage.timetable()
    answer = stage.declare("b", 0)
    assert (answer.applied, answer.hurt, answer.earliest_start) == (False, (view.id,), as_datetime(START_S + 60))
    assert (stage.timetable(), ordered_rates(stage, "a", "b")) == (before, {RATE_BPS})
    assert stage.declare("b", 0, start=answer.earliest_start).applied
    assert stage.states(view) == {"b": "on_track"}


def test_maintenance_may_not_take_what_a_repaired_promise_has_of_the_reserve() -> None:
    stage = Stage("a-b a-c c-b")
    view = stage.promise("a", "b", 900, 125)
    stage.declare("a-c", 0, failure=True)
    assert stage.states(view) == {"b": "at_risk"}
    assert stage.declare("a-b", 0, start=as_datetime(START_S + 200), end=as_datetime(START_S + 300)).applied
    answer = stage.declare("a-b", 0.5, start=as_datetime(START_S + 50), end=as_datetime(START_S + 150))
    assert (answer.applied, stage.states(view)) == (False, {"b": "at_risk"})


def test_a_daily_pattern_comes_back_and_outlasts_a_failure() -> None:
    stage = Stage("a-b", horizon_slots=5000)
    start = as_datetime(START_S + 100)
    stage.declare("a-b", 0.5, start=start, end=start + timedelta(hours=1), daily=True)
    stage.declare("a-b", 0.75, failure=True)
    stage.declare("a-b", None, failure=True)
    rates = stage.orders["a"].serves["b"]
    assert [rate_at(rates, START_S + after_s) / RATE_BPS for after_s in (0, 200, 4000, 86_600, 91_000)] == [
        1,
        0.5,
        1,
        0.5,
        1,
    ]


@pytest.mark.parametrize(("link", "message"), [("a-x", "b: unknown site 'x'"), ("a-c", "b: no link joins a and c")])
def test_a_change_names_a_real_link(link: str, message: str) -> None:
    with pytest.raises(Invalid, match=message):
        Stage("a-b b-c").declare(link, 0)


def test_maintenance_that_begins_during_a_failure_does_not_lift_it() -> None:
    stage = Stage("a-b")
    stage.declare("a-b", 0, failure=True)
    assert stage.declare("a-b", 0.5, end=as_datetime(stage.now_s + 100)).applied
    assert {link.declared_bps for link in stage.core.status(stage.now_s).links} == {0}


def test_what_a_restarted_relay_holds_is_used_without_waiting_for_the_next_slot() -> None:
    stage = Stage("a-r r-b")
    view = stage.promise("a", "b", 100, 1000)
    stage.verify("r", view.dataset, view.dataset.whole)
    stage.silent = {"r"}
    stage.wait(15)
    del stage.orders["r"]  # its first report obeys no orders, so its chunks do not count yet
    stage.silent = set()
    stage.wait(2)
    assert stage.links(view) == {"r-b"}


@pytest.mark.parametrize("fault", ["measured", "declared", "down"])
def test_a_no_that_rests_on_a_fault_claims_no_proof(fault: str) -> None:
    stage = Stage("a-b a-c c-b")
    if fault == "measured":
        stage.report("b", measured_bps={"c": 0})
    elif fault == "declared":
        stage.declare("c-b", 0, failure=True)
    stage.silent = {"c"} if fault == "down" else set()
    stage.wait(11)
    refusal = stage.ask("a", "b", 5000, 120).refusal
    assert refusal
    assert (refusal.kind, refusal.proof, bool(refusal.bottleneck)) == ("no_plan_found", None, True)
    stage.silent = set()
    stage.declare("c-b", None, failure=True)
    refusal = stage.ask("a", "b", 5000, 120).refusal
    assert refusal
    assert refusal.proof


def test_the_answer_to_a_cut_waits_for_one_end_or_until_the_operator_is_warned() -> None:
    stage, cuts = Stage("a-b b-c"), [CapacityChange(*link, 0, failure=True) for link in (("a", "b"), ("b", "c"))]
    stage.silent = {"a", "b"}
    for cut in cuts:
        stage.core.declare(cut, CALLER, stage.now_s)
    for wait_s, awaited in (0, [True, True]), (1, [True, False]), (10, [False, False]):
        stage.wait(wait_s)
        assert [stage.core.awaits_confirmation(cut, stage.now_s) for cut in cuts] == awaited


def cut_silently(within_s: float) -> tuple[Stage, RequestView]:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 100, within_s)
    stage.report("b", measured_bps={"a": 0})
    stage.wait(0)
    return stage, view


def test_a_silence_that_heals_soon_raises_no_alarm() -> None:
    stage, view = cut_silently(400)
    assert [event.detail for event in stage.told("at_risk")] == ["link a-b fell to 0 bps"]
    stage.wait(70)
    assert stage.states(view) == {"b": "at_risk"}
    stage.report("b", measured_bps={"a": RATE_BPS})
    stage.wait(20)
    assert (stage.states(view), stage.told("will_miss")) == ({"b": "on_track"}, [])


@pytest.mark.parametrize(("within_s", "warned_after_s"), [(400, 80), (100, 50), (45, 0)])
def test_a_silence_that_lasts_is_reported_after_two_slots_or_a_slot_before_it_is_too_late(
    within_s: float, warned_after_s: float
) -> None:
    stage, _ = cut_silently(within_s)
    stage.wait(30)
    stage.fail_over()
    stage.wait(60)
    assert [(event.at_s - START_S, event.detail) for event in stage.told("will_miss")] == [
        (warned_after_s, "link a-b fell to 0 bps")
    ]


@pytest.mark.parametrize("meanwhile", ["a declared loss elsewhere", "a failover"])
def test_a_silence_stays_fresh_for_promises_that_it_hits_later(meanwhile: str) -> None:
    stage = Stage("a-b a-c")
    view = stage.promise("a", "b", 400, 400)
    stage.report("b", measured_bps={"a": 0})
    if meanwhile == "a failover":
        stage.save()
        stage.fail_over()
    else:
        stage.declare("a-c", 0, failure=True)
    assert stage.states(view) == {"b": "at_risk"}
    stage.wait(80)
    assert stage.states(view) == {"b": "will_miss"}


def test_there_is_no_doubt_about_a_lost_copy_or_a_declared_loss() -> None:
    stage = Stage("a-b a-c a-d")
    lost, declared = stage.promise("a", "b", 100, 400), stage.promise("a", "c", 100, 400)
    stage.report("b", measured_bps={"a": 0})
    stage.verify("a", lost.dataset, 0)
    assert stage.states(lost) == {"b": "will_miss"}
    stage.declare("a-c", 0, failure=True)
    assert stage.states(declared) == {"c": "will_miss"}


def test_a_slow_ledger_brings_the_deadline_check_forward_for_a_site_that_lacks_chunks() -> None:
    stage = Stage("a-b a-c")
    view = stage.promise("a", "b c", 10, 60)
    stage.verify("c", view.dataset, view.dataset.whole)
    for wait_s, delay_s, warned in (50, 100, []), (2, 1, []), (0, 3, ["b"]):
        stage.wait(wait_s)
        stage.core.tick(stage.now_s, delay_s)
        stage.wait(0)
        assert [event.site for event in stage.told("will_miss")] == warned
    stage.declare("a-c", None)  # a replan, which must not take the warning back
    assert stage.states(view) == {"b": "will_miss", "c": "on_track"}


@pytest.mark.parametrize("lapse", ["none", "quiet", "restarted"])
def test_no_proof_claims_chunks_that_a_site_may_hold_unknown_to_the_planner(lapse: str) -> None:
    stage = Stage("a-b")
    earlier = stage.promise("a", "b", 700, 120)
    stage.verify("b", earlier.dataset, span(0, 10))
    if lapse == "restarted":
        del stage.orders["b"]
        stage.report("b")
    stage.silent = set() if lapse == "none" else {"b"}
    stage.wait(3 if lapse == "quiet" else 0)
    refusal = stage.ask("a", "b", 300, 120).refusal
    assert refusal
    assert bool(refusal.proof) == (lapse == "none")


@pytest.mark.parametrize(("silent", "down_after_s"), [("a", 1), ("ab", 3)])
def test_a_new_leader_waits_only_briefly_for_the_last_tenth_of_the_sites(silent: str, down_after_s: int) -> None:
    stage = Stage(" ".join(f"{site}-z" for site in "abcdefghi"))
    stage.silent = set(silent)
    stage.fail_over()
    for _ in range(down_after_s):
        assert not stage.core.settled
        stage.wait(1)
    assert stage.core.settled
    assert {event.site for event in stage.events if event.kind == "site_down"} == set(silent)


def test_a_new_leader_waits_longer_while_sites_keep_coming() -> None:
    stage = Stage(" ".join(f"{site}-z" for site in "abcdefghi"))
    stage.silent = set("abcdefghi")
    stage.fail_over()
    for site in "abcdefghi":
        stage.silent.remove(site)
        stage.wait(0.5)
    assert stage.core.settled
    assert not [event for event in stage.events if event.kind == "site_down"]


def test_a_new_leaders_wait_for_a_silent_site_is_not_added_to_the_time_that_a_repair_may_take() -> None:
    stage = Stage("a-b b-c")
    stage.promise("a", "b", 100, 400)
    stage.silent = {"c"}
    stage.fail_over()
    stage.wait(2)
    assert not stage.core.takes_newcomers(stage.now_s + 100)
    stage.now_s += 2
    stage.core.tick(stage.now_s)
    assert not stage.core.settled
    stage.promise("a", "b", 100, 60)


def test_a_controller_that_hears_nobody_doubts_itself_before_it_calls_every_site_down() -> None:
    stage = Stage("a-b b-c")
    for silent, wait_s, down in ("abc", 15, 0), ("bc", 3, 0), ("", 1, 0), ("abc", 30, 3):
        stage.silent = set(silent)
        stage.wait(wait_s)
        assert len(stage.told("site_down")) == down


def test_after_it_has_heard_nobody_a_site_has_a_whole_silence_to_get_through_again() -> None:
    stage = Stage("a-b b-c")
    for silent, wait_s, down in ("abc", 8, 0), ("c", 9, 0), ("c", 2, 1):
        stage.silent = set(silent)
        stage.wait(wait_s)
        assert len(stage.told("site_down")) == down


def test_a_loss_that_leaves_no_round_to_repair_in_is_reported_at_once() -> None:
    stage = Stage("a-b")
    request = stage.promise("a", "b", 50, 35)
    stage.wait(12)
    stage.declare("a-b", 0, failure=True)
    assert stage.states(request) == {"b": "will_miss"}
