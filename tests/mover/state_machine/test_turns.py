import math
from collections import Counter

import pytest
from msgspec.structs import replace

from duecast.model.orders import Duty
from duecast.mover.state_machine.turns import (
    BACKGROUND_SHARE,
    MAX_SIDE_BY_SIDE,
    MAX_STARTED,
    SHORT_STEPS,
    SLICE_S,
    Job,
    Turns,
)
from tests.mover.state_machine.story import DATA, Story

PATIENCE_S = 0.25


def turns_of(*jobs: Job) -> Turns:
    """A dataset's name is the time at which it is due."""
    turns = Turns(float, PATIENCE_S)
    for job in jobs:
        turns.add(job)
    return turns


def long_job(*, bulk: bool = False) -> Job:
    return Job(bulk=bulk, steps=SHORT_STEPS)


def shares(turns: Turns, *, transferring: bool = False) -> dict[Job, float]:
    """Of a thousand slices, in which every job that may run takes steps."""
    slices: Counter[Job] = Counter()
    for number in range(1000):
        slices.update(turns.choose(number * SLICE_S * 1.001, transferring=transferring))
    return {job: count / 1000 for job, count in slices.items()}


def test_the_earliest_promise_runs_alone_and_preempts_a_later_one() -> None:
    late, early, earliest = Job("300"), Job("200"), Job("100")
    turns = turns_of(late, early)
    assert turns.choose(0, transferring=False) == [early]
    turns.add(earliest)
    assert turns.choose(0, transferring=False) == [earliest]
    turns.remove(earliest)
    turns.remove(early)
    assert turns.choose(0, transferring=False) == [late]


def test_a_blocked_job_holds_up_nobody_until_it_moves_again() -> None:
    early, late, background = Job("100", stepped_s=0), Job("200"), Job()
    turns = turns_of(early, late)
    assert turns.choose(PATIENCE_S, transferring=False) == [early]
    assert turns.choose(2 * PATIENCE_S, transferring=False) == [early, late]
    early.stepped_s = 2 * PATIENCE_S
    assert turns.choose(2 * PATIENCE_S, transferring=False) == [early]
    assert shares(turns_of(Job("100", stepped_s=-1), background))[background] == 1


def test_jobs_that_hang_take_a_bounded_number_of_threads() -> None:
    hung = [Job(dataset, stepped_s=-1) for dataset in ("100", None) for _ in range(2 * MAX_STARTED)]
    assert len(turns_of(*hung).choose(0, transferring=False)) == 2 * MAX_STARTED


@pytest.mark.parametrize("transferring", [False, True])
def test_work_with_no_promise_yields_but_does_not_starve(transferring: bool) -> None:
    promised, background = [] if transferring else [Job("100")], [long_job() for _ in range(3)]
    found = shares(turns_of(*promised, *background), transferring=transferring)
    assert [found[job] for job in promised] == [1] * len(promised)
    assert [found[job] for job in background] == pytest.approx([BACKGROUND_SHARE / 3] * 3, abs=0.01)


def test_jobs_on_small_files_take_turns_and_large_ones_run_side_by_side() -> None:
    small, large = [long_job() for _ in range(5)], [long_job(bulk=True) for _ in range(2 * MAX_SIDE_BY_SIDE)]
    assert list(shares(turns_of(*small)).values()) == pytest.approx([1 / 5] * 5, abs=0.02)
    assert list(shares(turns_of(*large)).values()) == pytest.approx([1 / 2] * len(large), abs=0.01)


def test_short_jobs_run_to_their_end_in_order_however_long_their_syncs_take() -> None:
    jobs = [Job() for _ in range(64)]
    assert shares(turns_of(*jobs)) == dict.fromkeys(jobs[:MAX_SIDE_BY_SIDE], 1)


def test_long_jobs_go_on_taking_turns_beside_a_crowd_of_short_ones() -> None:
    short, long = [Job() for _ in range(64)], [long_job() for _ in range(4)]
    found = shares(turns_of(*short, *long))
    assert [found.get(job, 0) for job in long] == pytest.approx([1 / 4] * 4, abs=0.02)
    assert [found.get(job, 0) for job in short[:MAX_SIDE_BY_SIDE]] == [1] * MAX_SIDE_BY_SIDE


def test_a_promise_that_has_passed_or_was_given_up_goes_after_those_that_can_be_kept() -> None:
    story, (first, second, given_up) = Story(), (replace(DATA, id=digit * 64) for digit in "123")
    duties = Duty(first, (("r1", 5.0),)), Duty(second, (("r2", 60.0), ("r3", 9.0))), Duty(given_up, (("r4", 1),), False)
    story.core.adopt(replace(story.orders(), duties=duties), 0.0)
    jobs = [Job(dataset.id) for dataset in (given_up, first, second)]
    for job in jobs:
        story.core.turns.add(job)
    assert [job.due_s for job in jobs] == [math.inf, 5, 9]
    story.wait(10)
    assert [job.due_s for job in jobs] == [math.inf, math.inf, 60]
    assert story.core.turns.choose(story.now_s, transferring=False) == [jobs[2]]
