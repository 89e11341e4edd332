from datetime import timedelta
from typing import Any

import pytest

from duecast.model.api import Caller, Question, Submission
from duecast.model.errors import Conflict, Invalid, NotFound
from duecast.model.resources import Speeds
from duecast.model.topology import Upload
from duecast.model.units import as_datetime
from tests.controller.state_machine.stage import CALLER, CHUNK_BYTES, START_S, Stage

# Within 120 s there are 12 rounds. The first has begun and the last is spare, so a link can be booked for 800 chunks.


def test_a_link_is_sold_to_the_last_chunk_and_no_further() -> None:
    stage = Stage("a-b")
    assert stage.ask("a", "b", 801, 120).state == "refused"
    yes = stage.ask("a", "b", 800, 120)
    assert (yes.state, yes.promised) == ("active", as_datetime(START_S + 120))
    assert stage.ask("a", "b", 1, 120).state == "refused"
    assert stage.ask("b", "a", 800, 120).state == "active"


def test_each_hop_costs_a_round() -> None:
    assert Stage("a-b b-c c-d").ask("a", "d", 640, 120).state == "active"
    assert Stage("a-b b-c c-d").ask("a", "d", 641, 120).state == "refused"


def test_a_large_copy_takes_several_trees() -> None:
    stage = Stage("a-b a-c b-c")
    assert stage.links(stage.promise("a", "b c", 1400, 120)) == {"a-b", "a-c", "b-c", "c-b"}


def test_a_patient_copy_leaves_the_near_future_to_an_urgent_one() -> None:
    stage = Stage("a-b")
    stage.promise("a", "b", 800, 220)
    stage.promise("a", "b", 800, 120)


def test_a_refusal_is_for_all_destinations_changes_nothing_and_proves_itself() -> None:
    stage = Stage("a-b a-c")
    earlier = stage.promise("a", "c", 700, 120)
    before = stage.timetable()
    refusal = stage.ask("a", "b c", 300, 120).refusal
    assert stage.timetable() == before
    assert refusal
    assert (refusal.kind, refusal.bottleneck) == ("does_not_fit", (("a", "c"),))
    assert refusal.reason.startswith("the link into c can take 100 kB more by ")
    assert refusal.reason.endswith("and this needs 300 kB")
    assert refusal.proof
    assert (refusal.proof.sites, refusal.proof.bookable_bytes) == (("c",), 800_000)
    assert [(claim.request, claim.size_bytes) for claim in refusal.proof.claims] == [(earlier.id, 700_000)]


@pytest.mark.parametrize("take", ["deadline", "destinations"])
def test_an_offer_is_accepted_even_a_round_later(take: str) -> None:
    stage = Stage("a-b a-c")
    stage.promise("a", "c", 500, 120)
    refused = stage.ask("a", "b c", 400, 120)
    assert refused.refusal
    offer = refused.refusal.offer
    assert offer
    assert offer.destinations == ("b",)
    assert offer.deadline
    assert refused.deadline < offer.deadline <= refused.deadline + timedelta(seconds=31)
    stage.now_s += 10
    to, deadline = ("b c", offer.deadline) if take == "deadline" else ("b", refused.deadline)
    assert stage.submit(refused.dataset, to, deadline=deadline).promised == deadline


def test_a_promise_that_can_go_round_makes_room_for_one_that_cannot() -> None:
    stage = Stage("a-b b-z a-c c-d d-e e-z")
    through = stage.promise("a", "z", 150, 120)
    assert stage.links(through) == {"a-b", "b-z"}
    stage.promise("a", "b", 1150, 120)  # all of a-b, and most of the long way round
    assert stage.view(through).promised == through.promised
    assert stage.states(through) == {"z": "on_track"}


def test_asap_promises_the_earliest_finish() -> None:
    view = Stage("a-b").ask("a", "b", 400, asap=True)
    assert view.promised == view.deadline == as_datetime(START_S + 71)


def test_a_quote_answers_like_a_request_and_books_nothing() -> None:
    stage = Stage("a-b")
    for chunks, fits in (700, True), (700, True), (900, False):
        question = Question(source="a", destinations=("b",), size_bytes=chunks * CHUNK_BYTES, within_s=120)
        quote = stage.core.quote(question, CALLER, stage.now_s)
        assert (bool(quote.promised), bool(quote.refusal)) == (fits, not fits)
    assert not stage.timetable()


def test_a_replica_of_an_earlier_request_is_a_source() -> None:
    stage = Stage("a-b b-c")
    first = stage.promise("a", "b", 100, 120)
    stage.verify("b", first.dataset, first.dataset.whole, landed=True)
    second = stage.submit(first.dataset, "b c", 120)
    assert stage.links(second) == {"b-c"}
    stage.wait(1)
    assert stage.states(second) == {"b": "complete", "c": "on_track"}


def test_space_is_part_of_admission() -> None:
    stage = Stage("a-r r-b a-s s-t t-b")
    stage.free_bytes |= {"b": 213_144, "r": 50 * CHUNK_BYTES}
    stage.wait(0)
    assert stage.links(stage.promise("a", "b", 100, 120)) == {"a-s", "s-t", "t-b"}
    refusal = stage.ask("a", "b", 100, 120).refusal
    assert refusal
    assert (refusal.kind, refusal.reason) == ("no_space", "site b has room for 50 kB more, and this needs 163 kB")


@pytest.mark.parametrize("slow", ["a", "b"])
def test_disk_rate_is_part_of_admission(slow: str) -> None:
    stage = Stage("a-b", sites={slow: {"disk_bps": 40_000}})
    assert stage.ask("a", "b", 401, 120).state == "refused"
    assert stage.ask("a", "b", 400, 120).state == "active"


def test_many_files_take_time_to_land() -> None:
    stage = Stage("a-b", sites={"b": {"speeds": Speeds(files_per_s=100)}})
    assert stage.submit(stage.publish("a", 800, files=2000), "b", 120).state == "refused"
    assert stage.submit(stage.publish("a", 800, files=2000), "b", 140).state == "active"


def test_a_promise_allows_for_the_upload_to_a_bucket() -> None:
    stage = Stage("a-b a-c", sites={"b": {"upload": Upload(8 * 80_000, 30)}})
    dataset = stage.publish("a", 800, files=100)  # 30 s for its bytes, and 10 s for its objects
    assert stage.submit(dataset, "c", 121).state == "active"
    assert stage.submit(dataset, "b", 159).state == "refused"
    assert stage.submit(dataset, "b", 161).state == "active"


def test_a_deadline_beyond_the_horizon_gets_an_earlier_promise() -> None:
    view = Stage("a-b", horizon_slots=10).promise("a", "b", 10, 10**6)
    assert view.promised == as_datetime(START_S + 411)


def test_a_group_stands_for_its_members_but_the_source() -> None:
    stage = Stage("a-b b-c c-d", sites={name: {"groups": ("west",)} for name in "abc"})
    assert list(stage.states(stage.promise("a", "west", 10, 120))) == ["b", "c"]


def test_a_retry_gets_the_same_answer_from_the_next_leader() -> None:
    stage = Stage("a-b")
    submission = Submission(dataset=stage.publish("a", 800).id, destinations=("b",), within_s=120)
    first = stage.core.submit(submission, "key", CALLER, stage.now_s)
    stage.commit()
    booked = stage.timetable()
    stage.fail_over()
    again = stage.core.submit(submission, "key", CALLER, stage.now_s + 1)
    assert (again.id, again.promised, stage.timetable()) == (first.id, first.promised, booked)
    with pytest.raises(Conflict, match="Idempotency-Key"):
        stage.core.submit(
            Submission(dataset=submission.dataset, destinations=("b",), asap=True), "key", CALLER, stage.now_s
        )


@pytest.mark.parametrize(
    ("to", "terms", "message"),
    [
        ("x", {"within_s": 100}, "destinations: unknown site or group 'x'"),
        ("a b", {"within_s": 100}, "destinations: a is the source"),
        ("r", {"within_s": 100}, "destinations: r is a relay"),
        ("b", {"deadline": as_datetime(START_S - 1)}, "deadline: it is in the past"),
        ("b", {}, "deadline: give exactly one"),
        ("b", {"within_s": 100, "asap": True}, "deadline: give exactly one"),
    ],
)
def test_bad_input_names_the_field_and_changes_nothing(to: str, terms: dict[str, Any], message: str) -> None:
    stage = Stage("a-r r-b", sites={"r": {"relay": True}})
    dataset = stage.publish("a", 10)
    stage.commit()
    with pytest.raises(Invalid, match=message):
        stage.submit(dataset, to, **terms)
    assert not stage.core.drain(stage.now_s).changes


def test_an_unknown_dataset_is_named() -> None:
    stage = Stage("a-b")
    with pytest.raises(NotFound, match="dataset: nothing has been published as 'ghost'"):
        stage.core.submit(Submission(dataset="ghost", destinations=("b",), asap=True), "key", CALLER, stage.now_s)


@pytest.mark.parametrize(("quotes", "requests"), [(3, 0), (40, 0), (0, 40)])
def test_the_impossible_questions_of_others_do_not_turn_a_yes_into_a_no(quotes: int, requests: int) -> None:
    stage = Stage("a-b b-c c-d d-a b-e")
    stage.promise("a", "c", 640, 120)
    too_many_hops = Question(source="e", destinations=("d",), size_bytes=700 * CHUNK_BYTES, within_s=120)
    for _ in range(quotes):
        assert stage.core.quote(too_many_hops, Caller("viewer"), stage.now_s).refusal
    for _ in range(requests):
        assert stage.submit(stage.publish("e", 700), "d", 120, Caller("other")).refusal
    stage.promise("a", "e", 680, 120)  # only by rerouting the first


def test_no_proof_is_given_across_a_link_whose_reserve_a_repair_uses() -> None:
    stage = Stage("a-b a-c c-b")
    stage.promise("a", "b", 1500, 120)
    stage.declare("a-c", 0.75, failure=True)
    refusal = stage.ask("a", "b", 900, 120).refusal
    assert refusal
    assert (refusal.kind, refusal.proof) == ("no_plan_found", None)


def test_the_narrowest_cut_does_not_hide_another_that_the_request_would_overfill() -> None:
    stage = Stage("a-b b-c", reserve=0.15)
    for asked in ("a", "c b", 20, 120), ("b", "c a", 200, 300), ("a", "b c", 900, 200), ("a", "c b", 200, 300):
        stage.promise(*asked)
    stage.promise("b", "a c", 200, 60)
    refusal = stage.ask("a", "c", 500, 120).refusal
    assert refusal
    assert (refusal.kind, refusal.bottleneck) == ("does_not_fit", (("b", "c"),))


def test_no_proof_is_given_for_a_deadline_beyond_the_horizon() -> None:
    refusal = Stage("a-b", horizon_slots=10).ask("a", "b", 4000, 10**6).refusal
    assert refusal
    assert (refusal.kind, refusal.proof) == ("no_plan_found", None)


def test_no_proof_leans_on_the_time_that_files_take_to_land() -> None:
    stage = Stage("a-b", sites={"b": {"speeds": Speeds(files_per_s=100)}})
    refusal = stage.submit(stage.publish("a", 800, files=2000), "b", 120).refusal
    assert refusal
    assert (refusal.kind, refusal.proof) == ("no_plan_found", None)
