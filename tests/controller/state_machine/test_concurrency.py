"""Searches that overlap: each sees the state at its start, and the leader must catch whatever has changed since."""

from typing import Any, Generic, TypeVar

from duecast.controller.state_machine.tasks import WAIT, OutOfTime, Search, Task, results, run_inline
from duecast.model.api import Caller, CapacityChange, RequestView, Submission
from duecast.model.dataset import Dataset
from duecast.model.settings import Policy
from tests.controller.state_machine.stage import CALLER, CHUNK_BYTES, Stage

T = TypeVar("T")


class Searching(Generic[T]):
    """A task whose first search has run, and whose result has not reached the leader yet."""

    def __init__(self, stage: Stage, task: Task[T]) -> None:
        self._stage, self.task = stage, task
        search = next(task)
        assert isinstance(search, Search)
        (self.found,) = filter(None, results(search, stage.core.planner, bool))

    def finish(self, error: Exception | None = None) -> T:
        def rest() -> Task[T]:
            try:
                step: Any = self.task.throw(error) if error else self.task.send(self.found)
                while True:
                    step = self.task.send((yield step))
            except StopIteration as end:
                value: T = end.value
                return value

        outcome = run_inline(rest(), self._stage.core.planner)
        self._stage.commit()
        return outcome


def asking(stage: Stage, dataset: Dataset, to: str, key: str, caller: Caller = CALLER) -> Searching[RequestView]:
    submission = Submission(dataset=dataset.id, destinations=tuple(to.split()), within_s=120)
    return Searching(stage, stage.core.submit_task(submission, key, caller, stage.now_s))


def test_of_two_searches_that_found_the_same_room_only_one_gets_it() -> None:
    stage = Stage("a-b")
    first, second = (asking(stage, stage.publish("a", 600), "b", key) for key in "xy")
    assert first.finish().promised
    booked = stage.timetable()
    assert second.finish().refusal
    assert stage.timetable() == booked


def test_the_loser_of_a_race_is_accepted_if_it_fits_elsewhere() -> None:
    stage = Stage("a-b")
    views = [each.finish() for each in [asking(stage, stage.publish("a", 250), "b", key) for key in "xyz"]]
    assert [view.state for view in views] == ["active"] * 3
    assert len({view.id for view in views}) == 3
    assert max(stage.timetable().values()) <= 80 * CHUNK_BYTES


def test_two_searches_cannot_share_one_disk_or_one_quota() -> None:
    full, limited = Stage("a-b c-b"), Stage("a-b c-b", policy=Policy(quota_bytes={"*": 150 * CHUNK_BYTES}))
    full.free_bytes["b"] = 190 * CHUNK_BYTES
    full.wait(0)
    for stage, kind in (full, "no_space"), (limited, "policy"):
        first, second = (asking(stage, stage.publish(source, 100), "b", source) for source in "ac")
        assert first.finish().promised
        refusal = second.finish().refusal
        assert refusal
        assert refusal.kind == kind


def test_a_plan_over_a_link_that_has_failed_since_is_not_promised() -> None:
    stage = Stage("a-b a-c c-b")
    newcomer = asking(stage, stage.publish("a", 10), "b", "key")
    stage.declare("a-b", 0, failure=True)
    assert stage.links(newcomer.finish()) == {"a-c", "c-b"}


def test_a_destination_that_has_gone_down_since_is_not_promised() -> None:
    stage = Stage("a-b a-c")
    newcomer = asking(stage, stage.publish("a", 10), "b", "key")
    stage.silent = {"b"}
    stage.wait(11)
    refusal = newcomer.finish().refusal
    assert refusal
    assert refusal.kind == "site_down"


def test_a_retry_waits_for_the_answer_to_its_key_and_is_not_booked_again() -> None:
    stage = Stage("a-b")
    first = asking(stage, dataset := stage.publish("a", 10), "b", "key")
    submission = Submission(dataset=dataset.id, destinations=("b",), within_s=120)
    retry = stage.core.submit_task(submission, "key", Caller("another token"), stage.now_s)
    assert next(retry) is WAIT
    view = first.finish()
    assert run_inline(retry, stage.core.planner).id == view.id


def test_a_search_that_runs_out_of_time_is_a_no_that_changes_nothing() -> None:
    stage = Stage("a-b")
    refusal = asking(stage, stage.publish("a", 10), "b", "key").finish(OutOfTime()).refusal
    assert refusal
    assert refusal.kind == "no_plan_found"
    assert not stage.timetable()


def test_a_no_with_no_time_for_an_offer_keeps_its_proof_and_says_so() -> None:
    stage = Stage("a-b a-c")
    stage.promise("a", "c", 500, 120)
    refused = asking(stage, stage.publish("a", 400), "b c", "key")
    assert isinstance(refused.task.send(refused.found), Search)
    refusal = refused.finish(OutOfTime()).refusal
    assert refusal
    assert (refusal.kind, refusal.offer) == ("does_not_fit", None)
    assert "no time to look for an offer" in refusal.reason


def test_a_proof_whose_claim_was_cancelled_since_is_not_given() -> None:
    stage = Stage("a-b")
    earlier = stage.promise("a", "b", 500, 120)
    refused = asking(stage, stage.publish("a", 400), "b", "key")
    stage.core.cancel(earlier.id, CALLER, stage.now_s)
    refusal = refused.finish().refusal
    assert refusal
    assert (refusal.kind, refusal.proof) == ("no_plan_found", None)


def test_a_drain_takes_account_of_a_request_that_was_accepted_while_it_searched() -> None:
    for links, applied in ("a-b a-c c-b", True), ("a-b", False):
        stage = Stage(links)
        drain = Searching(stage, stage.core.declare_task(CapacityChange("a", "b", 0), CALLER, stage.now_s))
        view = stage.promise("a", "b", 10, 120)
        answer = drain.finish()
        stage.wait(0)
        assert (answer.applied, answer.moved + answer.hurt) == (applied, (view.id,))
        assert stage.states(view) == {"b": "on_track"}
        assert ("a-b" in stage.links(view)) != applied


def test_a_drain_of_many_promises_lets_other_calls_in_between_its_moves() -> None:
    stage = Stage("a-b a-c c-b")
    views = [stage.promise("a", "b", 1, 2000) for _ in range(200)]
    crossing = sum("a-b" in stage.links(view) for view in views)
    drain = Searching(stage, stage.core.declare_task(CapacityChange("a", "b", 0), CALLER, stage.now_s))
    assert drain.task.send(drain.found) is None
    assert 0 < crossing - sum("a-b" in stage.links(view) for view in views) < 5
    assert run_inline(drain.task, stage.core.planner).applied
    assert not any("a-b" in stage.links(view) for view in views)


def test_a_request_that_arrives_late_in_a_long_repair_waits_for_its_end() -> None:
    stage = Stage("a-b a-c c-b a-d")
    stage.promise("a", "b", 100, 400)
    stage.core.declare(CapacityChange("a", "b", 0, failure=True), CALLER, stage.now_s)
    assert not stage.core.takes_newcomers(stage.now_s)
    stage.now_s += 5
    stage.core.advance(stage.now_s)
    submission = Submission(dataset=stage.publish("a", 10).id, destinations=("d",), within_s=120)
    task = stage.core.submit_task(submission, "key", CALLER, stage.now_s)
    assert next(task) is WAIT
    stage.wait(0)
    assert run_inline(task, stage.core.planner).promised
