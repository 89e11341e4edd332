"""What each rule for booking a site's time, and for sharing bookings, is worth. See journal/site-resources.md.

python -m bench.site_booking
"""

import random
from collections.abc import Iterator
from contextlib import AbstractContextManager, nullcontext
from unittest.mock import patch

from msgspec.structs import replace

from duecast.lab.scale import halvorsen
from duecast.model.dataset import described
from duecast.model.resources import Speeds
from duecast.model.scenario import Scenario, ScenarioRequest
from duecast.model.units import TB
from duecast.planner import booking
from duecast.planner.admission.decide import admit
from duecast.planner.budget import Budget
from duecast.planner.state import Planner
from duecast.planner.timetable import site_time
from duecast.planner.timetable.plans import WHOLE_STEP, Promise
from duecast.simulator.summary import simulate

SEEDS = 1, 2, 3
HOUR_S = 3600


def repeated(seed: int, *, same_id: bool = True) -> int:
    """Of 300 requests, five for each of 60 datasets, with overlapping destinations and unequal deadlines."""
    rng, scenario = random.Random(seed), halvorsen()
    planner, sites = Planner(scenario.topology(), scenario.settings(), 0), range(len(scenario.sites))
    asked = [(number, rng.uniform(10, 60), rng.sample(sites, 13)) for number in range(60)] * 5
    rng.shuffle(asked)
    accepted = 0
    for index, (number, size_tb, (source, *region)) in enumerate(asked):
        id_ = str(number if same_id else -1 - index)
        dataset = described(id_, "data", int(size_tb * TB), 1, planner.settings.chunk_bytes)
        planner.hold(source, id_, dataset.whole, landed=True)
        end_round = planner.settings.round_at(rng.uniform(2, 6) * HOUR_S)
        promise = Promise(str(index), dataset, frozenset(rng.sample(region, 6)), end_round)
        accepted += bool(admit(planner, promise, Budget()))
    return accepted


def mixed(seed: int) -> Scenario:
    """Twelve hours in which one request in five has a million files, on sites of which half unpack slowly."""
    rng, scenario = random.Random(seed), halvorsen()
    sites = tuple(replace(site, speeds=Speeds(30, 2000, rng.choice([0.7e9, 10e9]))) for site in scenario.sites)
    names = [site.name for site in sites if not site.relay]

    def requests() -> Iterator[ScenarioRequest]:
        for number in range(400):
            at_s, (source, *to) = number * 108.0, rng.sample(names, 6)
            size_tb, files, hours = (rng.uniform(5, 30), 10**6, 12) if number % 5 == 0 else (1, 100, 1)
            yield ScenarioRequest(f"r{number}", at_s, source, tuple(to), size_tb, at_s + hours * HOUR_S, files)

    return replace(scenario, sites=sites, requests=tuple(requests()))


def landed(seed: int) -> str:
    answers = simulate(mixed(seed))[1].answers
    small, large = (
        sum(each.landed for each in answers if (each.request.files > 100) == many) for many in (False, True)
    )
    return f"{small} small, {large} large, {sum(bool(each.missed) for each in answers)} late"


def main() -> None:
    print("Accepted, with nothing shared:", [repeated(seed, same_id=False) for seed in SEEDS])
    with patch.object(booking, "MAX_SIBLINGS", 0):
        print("Accepted, taking siblings' bookings:", [repeated(seed) for seed in SEEDS])
    print("Accepted, also routing with siblings:", [repeated(seed) for seed in SEEDS])
    variants: dict[str, AbstractContextManager[object]] = {
        "no time booked": patch.object(site_time.SiteTime, "to_land", lambda *_, **__: 0),
        "long work fills a step": patch.object(site_time, "LONG_WORK_SHARE", WHOLE_STEP),
        "as it is": nullcontext(),
    }
    for name, variant in variants.items():
        with variant:
            print(f"Landed, {name}:", [landed(seed) for seed in SEEDS])


if __name__ == "__main__":
    main()
