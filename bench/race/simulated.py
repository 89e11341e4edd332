"""The race's one copy in the simulator, from many sources. See journal/race.md.

python -m bench.race.simulated [MEGABYTES] [SEEDS]

Sizes and times are the lab's, so seed N here is seed N there. But a simulated chunk makes only one hop in a round.
"""

import statistics
import sys

from msgspec.structs import replace

from bench.race.course import LAB, Copy, draw
from duecast.controller.state_machine import Core
from duecast.model.api import Question
from duecast.model.scenario import ScenarioRequest
from duecast.model.units import TB
from duecast.simulator.history import History
from duecast.simulator.simulation import CALLER, Simulation
from duecast.simulator.summary import simulate

ASKED_S, DAY_S = 320.0, 86400.0
SETTINGS = LAB.scenario.settings()


def earliest_s(request: ScenarioRequest) -> float:
    simulation = Simulation(replace(LAB.scenario, requests=(request,)), SETTINGS, History(None, SETTINGS))
    simulation.run(ASKED_S - SETTINGS.round_s)
    core: Core = simulation.core
    size_bytes = round(request.size_tb * TB)
    question = Question(source=request.source, size_bytes=size_bytes, destinations=request.destinations, asap=True)
    quote = core.quote(question, CALLER, ASKED_S)
    assert quote.promised
    return quote.promised.timestamp()


def race(copy: Copy, *, lax: bool) -> tuple[float, float, float]:
    """The promise and the finish, as multiples of the limit, and link bytes for each byte delivered."""
    request = ScenarioRequest(
        "copy", ASKED_S, copy.source, copy.destinations, copy.size_bytes / LAB.bytes_per_tb, DAY_S
    )
    request = request if lax else replace(request, deadline_s=earliest_s(request))
    summary, history = simulate(replace(LAB.scenario, requests=(request,)), SETTINGS)
    while history.answers[0].refusal:  # the search for a deadline is not the one that the quote made
        request = replace(request, deadline_s=request.deadline_s + SETTINGS.round_s)
        summary, history = simulate(replace(LAB.scenario, requests=(request,)), SETTINGS)
    (answer,), limit_s = history.answers, copy.limit_s * LAB.speedup
    assert answer.landed
    took_s = max(answer.completed_s.values()) - ASKED_S
    return (request.deadline_s - ASKED_S) / limit_s, took_s / limit_s, summary.link_tb / answer.worth_tb


def main(megabytes: int = 250, seeds: int = 10) -> None:
    rows = []
    print("seed  limit  promise   asap  bytes    lax  bytes")
    for seed in range(1, seeds + 1):
        (copy,) = draw("one", megabytes * 10**6, seed)
        rows.append((*race(copy, lax=False), *race(copy, lax=True)[1:]))
        print(f"{seed:4} {copy.limit_s:5.0f} s", *(f"{figure:6.2f}" for figure in rows[-1]), flush=True)
    print("mean        ", *(f"{statistics.mean(column):6.2f}" for column in zip(*rows, strict=True)))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
