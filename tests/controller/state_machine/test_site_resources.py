"""Admission books a site's space and time, and what requests for one dataset have in common is booked once."""

import random
from typing import Any

import numpy as np
import pytest
from msgspec.structs import replace

from duecast.model.api import Question, RequestView
from duecast.model.chunks import span
from duecast.model.errors import Conflict
from duecast.model.orders import Holding
from duecast.model.resources import Space, Speeds
from duecast.planner.validation import totals_problem
from tests.controller.state_machine.stage import CALLER, CHUNK_BYTES, START_S, Stage

MB = 10**6


def slow(links: str, site: str = "b", **speeds: float) -> Stage:
    return Stage(links, sites={site: {"speeds": Speeds(**speeds)}})


def reporting(stage: Stage, site: str, **fields: Any) -> None:
    stage.reports[site] = fields
    stage.wait(0)


def why_not(view: RequestView) -> str:
    assert view.refusal, "it was accepted"
    return view.refusal.reason


def wait_s(view: RequestView) -> float:
    assert view.promised, view.refusal
    return view.promised.timestamp() - view.submitted.timestamp()


def booked_chunks(stage: Stage) -> int:
    return int(sum(stage.timetable().values())) // CHUNK_BYTES


# Space.


def test_tiny_files_take_whole_blocks() -> None:
    stage = Stage("a-b")
    stage.free_bytes["b"] = 100 * MB
    stage.wait(0)
    assert "site b has room for 100 MB" in why_not(stage.submit(stage.publish("a", 1100, files=30_000), "b", 9000))
    assert stage.submit(stage.publish("a", 1100, files=20_000), "b", 9000).state == "active"


def test_files_take_inodes() -> None:
    stage = Stage("a-b")
    reporting(stage, "b", free_inodes=1000)
    assert stage.submit(stage.publish("a", 10, files=600), "b", 9000).state == "active"
    assert "site b has room for 386 more files" in why_not(stage.submit(stage.publish("a", 10, files=600), "b", 9000))


@pytest.mark.parametrize("fail_over", [False, True])
@pytest.mark.parametrize("site", ["b", "r"])
def test_a_destination_that_was_given_up_keeps_its_space_and_so_does_its_relay(site: str, fail_over: bool) -> None:
    stage = Stage("a-r r-b c-b c-r")
    stage.free_bytes[site] = MB
    stage.declare("c-b", 0)
    first = stage.promise("a", "b", 600, 130)
    stage.declare("a-r", 0.1, failure=True)
    if fail_over:
        stage.fail_over()
    assert stage.states(first) == {"b": "will_miss"}
    # The relay claims only the backfill that it has been ordered to fetch, which is a slot's worth.
    assert f"site {site} has room" in why_not(stage.ask("c", site, 600 if site == "b" else 900, 9000))


@pytest.mark.parametrize("reports_allocated", [False, True])
def test_chunks_that_have_arrived_count_once(reports_allocated: bool) -> None:
    stage = Stage("a-b")
    stage.free_bytes["b"] = MB
    stage.wait(0)
    first = stage.promise("a", "b", 600, 9000)
    stage.wait(0)
    stage.free_bytes["b"] -= 500 * CHUNK_BYTES
    allocated = Space(500 * CHUNK_BYTES, 1) if reports_allocated else None
    stage.held["b"][first.dataset.id] = Holding(((0, 500),), allocated=allocated)
    stage.report("b")
    assert "site b has room for 308 kB" in why_not(stage.ask("a", "b", 300, 9000))
    stage.promise("a", "b", 235, 9000)


def test_a_publish_may_not_take_the_space_of_a_promise() -> None:
    stage = Stage("a-b")
    stage.free_bytes["b"] = 700_000
    stage.wait(0)
    stage.core.check_room_to_publish(CALLER.tenant, "b")
    request = stage.promise("a", "b", 600, 9000)
    with pytest.raises(Conflict, match="site b"):
        stage.core.check_room_to_publish(CALLER.tenant, "b")
    stage.core.cancel(request.id, CALLER, stage.now_s)
    stage.core.check_room_to_publish(CALLER.tenant, "b")


# Time.


def test_landings_at_one_site_take_turns() -> None:
    stage = slow("a-b c-b", files_per_s=100)
    asked = [stage.submit(stage.publish(source, 10, files=4000), "b", 130) for source in "aca"]
    assert [each.state for each in asked] == ["active", "active", "refused"]
    assert "site b needs 40s to put the files in place" in why_not(asked[2])
    stage.fail_over()
    assert stage.submit(stage.publish("c", 10, files=4000), "b", 130).state == "refused"
    stage.core.cancel(asked[0].id, CALLER, stage.now_s)
    assert stage.submit(stage.publish("c", 10, files=4000), "b", 130).state == "active"


@pytest.mark.parametrize("ending", ["complete", "cancelled"])
def test_a_landing_that_ran_ahead_leaves_its_time_to_the_one_that_it_kept_waiting(ending: str) -> None:
    stage = slow("a-b", files_per_s=100)
    first, second = (stage.submit(stage.publish("a", 10, files=9000), "b", within_s) for within_s in (260, 270))
    for each in first, second:
        stage.verify("b", each.dataset, each.dataset.whole)
    stage.wait(150)  # the second was booked to land by now, but the mover has been busy with the first
    if ending == "complete":
        stage.verify("b", first.dataset, first.dataset.whole, landed=True)
    else:
        stage.core.cancel(first.id, CALLER, stage.now_s)
    stage.wait(10)
    stage.fail_over()
    assert stage.submit(stage.publish("a", 10, files=4000), "b", 100).state == "refused"
    stage.verify("b", second.dataset, second.dataset.whole, landed=True)
    assert stage.submit(stage.publish("a", 10, files=4000), "b", 100).state == "active"


def test_a_long_landing_leaves_time_for_short_work() -> None:
    stage = slow("a-b b-c", files_per_s=100)
    assert wait_s(stage.submit(stage.publish("a", 10, files=100_000), "b", asap=True)) > 1000
    stage.wait(30)
    assert wait_s(stage.ask("a", "b c", 10, asap=True)) < 60


@pytest.mark.parametrize("site", "arb")
def test_every_dataset_costs_each_site_on_its_way_a_fixed_time(site: str) -> None:
    stage = slow("a-r r-b", site, datasets_per_s=1)
    asked = [stage.ask("a", "b", 1, 60) for _ in range(60)]
    assert 20 <= sum(each.state == "active" for each in asked) <= 40
    assert f"site {site} " in why_not(asked[-1])


def test_a_tiny_dataset_costs_a_link_more_than_its_bytes() -> None:
    stage = Stage("a-b", chunk_bytes=8000)
    tiny = (replace(stage.publish("a", 1), id=f"{number:064}", size_bytes=50, chunk_bytes=50) for number in range(100))
    accepted = 0
    for dataset in tiny:
        stage.core.publish(dataset, "a", CALLER, stage.now_s)
        accepted += stage.submit(dataset, "b", 30).state == "active"
    assert 50 < accepted < 80


def test_bytes_that_are_written_twice_take_their_time() -> None:
    stage = Stage("a-b")
    reporting(stage, "b", speeds=Speeds(unpack_bytes_per_s=100))
    dataset = stage.publish("a", 800, packed_bytes=700_000)
    refused = stage.submit(dataset, "b", 3600)
    assert "site b needs 1h57m to put the files in place" in why_not(refused).replace("1h56m", "1h57m")
    assert refused.refusal
    assert refused.refusal.offer
    assert stage.submit(dataset, "b", deadline=refused.refusal.offer.deadline).state == "active"


def test_each_destination_has_its_own_landing_time() -> None:
    stage = slow("a-b a-c", files_per_s=100)
    stage.declare("a-c", 0.25)
    assert stage.submit(stage.publish("a", 200, files=6000), "b c", 130).state == "active"


def test_a_replica_that_is_there_may_have_to_be_hashed() -> None:
    stage = slow("a-b", hash_bytes_per_s=1000)
    dataset = stage.publish("a", 100)
    stage.verify("b", dataset, dataset.whole, landed=True)
    assert "site b needs 1m40s to check its replica" in why_not(stage.submit(dataset, "b", 60))
    assert 100 < wait_s(stage.submit(dataset, "b", asap=True)) < 140


def test_the_lower_of_declared_and_measured_counts_and_a_change_touches_no_promise() -> None:
    stage = slow("a-b", files_per_s=100)

    def quoted_s() -> float:
        question = Question(source="a", destinations=("b",), size_bytes=10_000, files=10_000, asap=True)
        promised = stage.core.quote(question, CALLER, stage.now_s).promised
        assert promised
        return promised.timestamp() - START_S

    reporting(stage, "b", speeds=Speeds(files_per_s=1000))
    assert 110 < quoted_s() < 150
    reporting(stage, "b", speeds=Speeds(files_per_s=50))
    assert 220 < quoted_s() < 270
    request = stage.submit(stage.publish("a", 10, files=10_000), "b", asap=True)
    reporting(stage, "b", speeds=Speeds(files_per_s=40))
    stage.declare("a-b", 0.5, failure=True)
    assert stage.states(request) == {"b": "on_track"}


# Sharing.


@pytest.mark.parametrize("fail_over", [False, True])
def test_a_second_request_shares_the_bookings_and_they_outlive_the_first(fail_over: bool) -> None:
    stage = slow("a-b", files_per_s=100)
    stage.free_bytes["b"] = 11 * MB
    dataset = stage.publish("a", 800, files=2000)
    first, second = stage.submit(dataset, "b", 140), stage.submit(dataset, "b", 150)
    assert (first.state, second.state, booked_chunks(stage)) == ("active", "active", 800)
    if fail_over:
        stage.fail_over()
    stage.core.cancel(first.id, CALLER, stage.now_s)
    stage.wait(1)
    assert booked_chunks(stage) == 800
    assert stage.states(second) == {"b": "on_track"}
    assert sum(each.end - each.first for each in stage.orders["b"].pulls[0].fetches if each.booked) == 800
    assert stage.ask("a", "b", 200, 120).state == "refused"
    stage.core.cancel(second.id, CALLER, stage.now_s)
    assert not booked_chunks(stage)
    assert not stage.core.planner.site_time.booked.any()


def test_a_copy_that_is_under_way_on_a_full_link_is_shared() -> None:
    stage = Stage("a-b b-c")
    first = stage.promise("a", "b", 800, 120)
    stage.wait(15)
    stage.verify("b", first.dataset, span(0, 40))
    assert stage.submit(first.dataset, "b", 105).state == "active"
    assert stage.submit(first.dataset, "c", 125).state == "active"


def test_a_patient_request_is_not_tied_to_a_sibling_that_has_fallen_behind() -> None:
    stage = slow("a-b", files_per_s=100)
    first = stage.submit(stage.publish("a", 400, files=2000), "b", asap=True)
    stage.wait(35)
    assert stage.submit(first.dataset, "b", 9000).state == "active"


@pytest.mark.parametrize("files", [0, 9000])
def test_an_earlier_deadline_takes_the_later_one_along(files: int) -> None:
    stage = slow("a-b", files_per_s=100)
    dataset, landing_s = stage.publish("a", 800, files=files), files / 90
    later = stage.submit(dataset, "b", 160 + landing_s)
    assert stage.submit(dataset, "b", 130 + landing_s).state == "active"
    assert booked_chunks(stage) == 800
    assert stage.states(later) == {"b": "on_track"}


@pytest.mark.parametrize(("first", "second"), [("b", "b c"), ("c", "b"), ("c", "d"), ("b c", "c d")])
def test_overlapping_requests_cross_a_link_once(first: str, second: str) -> None:
    stage = Stage("a-b b-c b-d")
    dataset = stage.publish("a", 800)
    assert [stage.submit(dataset, to, 140).state for to in (first, second)] == ["active", "active"]
    assert booked_chunks(stage) == 800 * len({"b", *first.split(), *second.split()})


def test_shared_bookings_are_repaired_once_and_a_later_promise_survives_an_earlier_one() -> None:
    stage = slow("a-b a-r r-b", files_per_s=100)
    stage.declare("a-r", 0)
    dataset = stage.publish("a", 800, files=2000)
    first, second, third = (stage.submit(dataset, "b", within_s) for within_s in (150, 150, 400))
    stage.declare("a-r", None)
    stage.declare("a-b", 0, failure=True)
    assert [stage.states(each) for each in (first, second, third)] == [{"b": "on_track"}] * 3
    assert booked_chunks(stage) == 1600
    stage.declare("a-r", 0.4, failure=True)
    assert [stage.states(each)["b"] == "will_miss" for each in (first, second, third)] == [True, True, False]
    assert not stage.core.planner.rejected_plans


def test_the_landing_of_a_destination_that_was_given_up_goes_after_booked_work() -> None:
    stage = Stage("a-b")
    stage.promise("a", "b", 600, 130)
    for share, booked in (0.1, False), (None, True):
        stage.declare("a-b", share, failure=True)
        assert stage.orders["b"].duties[0].booked == booked


@pytest.mark.parametrize("seed", range(6))
def test_no_mix_of_requests_faults_and_takeovers_overbooks_a_site(seed: int) -> None:
    rng = random.Random(seed)
    speeds = {site: {"speeds": Speeds(rng.choice([0.5, 5]), rng.choice([20, 200]))} for site in "abcde"}
    stage = Stage("a-b b-c c-d d-a a-e e-c", sites=speeds)
    stage.free_bytes = {site: rng.choice([2, 8, 100]) * MB for site in stage.names}
    stage.wait(0)
    datasets = [stage.publish("a", rng.choice([1, 30, 300]), files=rng.choice([1, 300, 900])) for _ in range(8)]
    active: list[RequestView] = []
    for step in range(80):
        to, within_s = " ".join(rng.sample("bcde", rng.randint(1, 3))), rng.choice([None, 60, 120, 400])
        view = stage.submit(rng.choice(datasets), to, within_s, asap=not within_s)
        active += [view] * (view.state == "active")
        if active and rng.random() < 0.3:
            stage.core.cancel(active.pop(rng.randrange(len(active))).id, CALLER, stage.now_s)
            stage.commit()
        if step > 40 and rng.random() < 0.3:
            stage.declare(rng.choice(["a-b", "d-a", "e-c"]), rng.choice([0, 0.3, None]), failure=True)
            stage.wait(rng.choice([0, 7]))
        planner = stage.core.planner
        assert not planner.rejected_plans
        assert not totals_problem(planner.timetable, planner.site_time, planner.settings, planner.promises.values())
        assert planner.site_time.booked.max(initial=0) <= 10**6
        assert (planner.disks.room() >= 0).all()
        if step <= 40:
            assert not any(promise.given_up for promise in planner.promises.values())
        if step == 30:
            stage.wait(0)
            room, timetable = planner.disks.room(), stage.timetable()
            stage.fail_over()
            assert stage.timetable() == timetable
            assert np.array_equal(stage.core.planner.disks.room(), room)
    assert stage.told("accepted")


@pytest.mark.parametrize("within_s", range(20, 110, 10))
def test_an_offer_leaves_the_next_round_of_a_sites_time_alone_too(within_s: int) -> None:
    stage = slow("a-b", hash_bytes_per_s=1000)
    dataset = stage.publish("a", 100)
    stage.verify("b", dataset, dataset.whole, landed=True)
    refusal = stage.submit(dataset, "b", within_s).refusal
    assert refusal
    assert refusal.offer
    stage.now_s += 10
    assert stage.submit(dataset, "b", deadline=refusal.offer.deadline).state == "active"
