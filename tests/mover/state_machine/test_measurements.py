import pytest

from duecast.model.resources import Space
from duecast.mover.state_machine.space import Footprint, StoreSpace, Vacancy
from duecast.mover.state_machine.speedometer import MARGIN, MAX_CORRECTION, Speedometer, Work

PROBED_S = Work(0.005, 1e-4, 4e-9, 1e-9)


def probed() -> Speedometer:
    speedometer = Speedometer()
    speedometer.costs_s = PROBED_S
    return speedometer


@pytest.mark.parametrize("files_per_s", [500, 50_000])
def test_real_landings_correct_the_cost_that_they_depend_on(files_per_s: int) -> None:
    speedometer, before = probed(), probed().speeds
    for _ in range(30):
        speedometer.observe(Work(1, 100_000, 10**6), 100_000 / files_per_s)
    after = speedometer.speeds
    assert after.files_per_s == pytest.approx(files_per_s / MARGIN, rel=0.1)
    assert (after.datasets_per_s, after.hash_bytes_per_s) == (before.datasets_per_s, before.hash_bytes_per_s)


def test_one_job_that_was_frozen_does_not_make_a_site_refuse_everything() -> None:
    speedometer = probed()
    speedometer.observe(Work(1, 1, 1000), 3600)
    assert speedometer.costs_s
    assert speedometer.costs_s.datasets <= MAX_CORRECTION * PROBED_S.datasets


def test_a_probe_that_was_far_too_slow_is_soon_outweighed() -> None:
    speedometer = Speedometer()
    speedometer.costs_s = PROBED_S._replace(datasets=50 * PROBED_S.datasets)
    for _ in range(30):
        speedometer.observe(Work(1, 2, 1000), PROBED_S.datasets)
    assert speedometer.costs_s.datasets < 2 * PROBED_S.datasets


def test_growth_counts_at_once_and_only_once() -> None:
    space = StoreSpace()
    space.counted(Vacancy(1000, 100, 10), space.growth)
    space.note("data", Footprint(Space(300, 3)))
    asked_at = space.growth
    space.note("data", Footprint(Space(40, 3), Space(460, 20)))
    assert space.vacancy == Vacancy(500, 77, 10)
    space.counted(Vacancy(700, 97, 10), asked_at)  # an answer from before the landing
    assert space.vacancy == Vacancy(500, 77, 10)
    space.counted(Vacancy(500, 77, 10), space.growth)
    assert space.vacancy == Vacancy(500, 77, 10)
