"""A faultless run of one request, in which each test plants one violation."""

from collections.abc import Callable

import pytest
from msgspec.structs import replace

from duecast.audit.no_faults import Call, Evidence, Reading, Removal, Replica, Request, StoreChange, audit_no_faults
from duecast.model.api import Caller, DestinationView, Refusal, RequestView
from duecast.model.dataset import Dataset
from duecast.model.units import as_datetime

DATASET = Dataset("d" * 64, "model", 1000, 1000)
WAITING, WARNED = DestinationView("b", "on_track", 0), DestinationView("b", "will_miss", 0, detail="it is slow")
SUBMITTED, DEADLINE, PROMISED = map(as_datetime, (100, 130, 120))
YES = RequestView("r1", "active", DATASET, "a", SUBMITTED, DEADLINE, PROMISED, (WAITING,), Caller())


def story(completed_s: float = 110, landed_s: float = 110) -> Evidence:
    done = replace(YES, destinations=(DestinationView("b", "complete", 1000, completed=as_datetime(completed_s)),))
    readings = [Reading(100.1, YES), Reading(125, done)]
    request = Request("first", "bulk", 100, 130, "right", readings, [Replica("b", 125, 126, "right")])
    changes = [
        StoreChange("transfer", DATASET.id, "b", 105, 106),
        StoreChange("complete", DATASET.id, "b", 0, landed_s),
    ]
    return Evidence(10, [request], [Call("submitting", 0.1)], [], changes)


def broken(evidence: Evidence) -> set[str]:
    return {row.check for row in audit_no_faults(evidence)[0] if row.violations}


def test_a_run_that_keeps_its_promise_passes_and_is_counted() -> None:
    intake = audit_no_faults(story())[1]["bulk"]
    assert not broken(story())
    assert (intake.accepted, intake.on_time_bytes, intake.late_destinations) == (1, 1000, 0)


@pytest.mark.parametrize(("completed_s", "landed_s"), [(121, 121), (121, 110), (110, 121)])
def test_a_late_destination_fails_even_if_it_was_announced(completed_s: float, landed_s: float) -> None:
    evidence = story(completed_s, landed_s)
    evidence.requests[0].readings.insert(1, Reading(105, replace(YES, destinations=(WARNED,))))
    assert broken(evidence) == {"miss_explained"}


@pytest.mark.parametrize(("cancelled_s", "expected"), [(119, set()), (121, {"miss_explained"})])
def test_only_a_cancellation_before_the_promise_releases_it(cancelled_s: float, expected: set[str]) -> None:
    evidence = story()
    evidence.requests[0].readings[-1] = Reading(125, replace(YES, state="cancelled"))
    evidence.requests[0].cancelled_s = cancelled_s
    assert broken(evidence) == expected


@pytest.mark.parametrize(("removed_s", "expected"), [(125.5, set()), (99, {"files_match"}), (127, {"files_match"})])
def test_a_tree_may_be_gone_only_if_a_user_has_just_removed_it(removed_s: float, expected: set[str]) -> None:
    evidence = story()
    evidence.requests[0].replicas = [Replica("b", 125, 126, None)]
    evidence.removals.append(Removal(DATASET.id, "b", removed_s, removed_s))
    assert broken(evidence) == expected


def test_a_replica_that_was_deleted_earlier_completes_nothing() -> None:
    evidence = story(landed_s=50)
    evidence.changes[1:] = [StoreChange("published", DATASET.id, "b", 0, 50)]
    assert not broken(evidence)
    evidence.changes.append(StoreChange("dropped", DATASET.id, "b", 0, 60))
    assert broken(evidence) == {"complete_is_whole", "miss_explained"}


def refuse(evidence: Evidence) -> None:
    evidence.requests[0].readings = [Reading(100.1, replace(YES, promised=None, refusal=Refusal("too_soon", "")))]


def read(view: RequestView) -> Callable[[Evidence], None]:
    return lambda evidence: evidence.requests[0].readings.insert(1, Reading(101, view))


@pytest.mark.parametrize(
    ("check", "plant"),
    [
        ("one_answer", lambda e: e.calls.append(Call("reading", 0.1, "Unavailable"))),
        ("prompt_answer", lambda e: e.calls.append(Call("publishing 1 kB", 10.1))),
        ("yes_survives", read(replace(YES, id="r2"))),
        ("promise_stands", read(replace(YES, promised=as_datetime(121)))),
        ("promise_stands", lambda e: setattr(e.requests[0], "deadline_s", 119)),
        ("files_match", lambda e: setattr(e.requests[0], "original_digest", "other")),
        ("files_match", lambda e: e.requests[0].replicas.clear()),
        ("complete_is_whole", lambda e: setattr(e.requests[0], "replicas", [Replica("b", 109, 126, "right")])),
        ("refusal_is_inert", refuse),
        ("refusal_is_inert", lambda e: e.changes.append(StoreChange("transfer", DATASET.id, "b", 99, 101))),
        ("refusal_is_inert", lambda e: e.changes.append(StoreChange("transfer", DATASET.id, "b", 136, 137))),
        ("refusal_is_inert", lambda e: e.changes.append(StoreChange("complete", DATASET.id, "c", 0, 110))),
    ],
)
def test_a_planted_violation_fails_its_own_check(check: str, plant: Callable[[Evidence], None]) -> None:
    plant(evidence := story())
    assert broken(evidence) == {check}
