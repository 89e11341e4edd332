"""The figures of a simulated run. `duecast audit` recomputes them from the history, and checks the promises too."""

from collections import Counter
from collections.abc import Callable, Sequence
from typing import BinaryIO

from msgspec import Struct

from duecast.model.scenario import Scenario, ScenarioRequest
from duecast.model.settings import Settings
from duecast.model.units import TB
from duecast.simulator.history import History
from duecast.simulator.simulation import Simulation

KINDS: dict[str, Callable[[ScenarioRequest], bool]] = {
    "all": lambda _: True,
    "under 10 TB": lambda request: request.size_tb < 10,
    "over 50 TB": lambda request: request.size_tb > 50,
    "due within 3 h": lambda request: request.deadline_s - request.at_s <= 3 * 3600,
    "due after 12 h": lambda request: request.deadline_s - request.at_s > 12 * 3600,
}


class Summary(Struct, frozen=True):
    scenario: str
    on_time_tb: int
    """Size times destinations, over the requests that landed everywhere in time."""
    offered_tb: int
    link_tb: int
    requests: int
    accepted: int
    share_landed: dict[str, float]
    refusals: dict[str, int]
    promised_destinations: int
    missed_destinations: int
    false_alarms: int
    most_active: int
    wait_s: dict[str, float]
    replan_s: dict[str, float]
    longest_step_s: float
    """Of a replan: the longest that a request could have had to wait for it."""
    rejected_plans: int


def simulate(
    scenario: Scenario,
    settings: Settings | None = None,
    history_file: BinaryIO | None = None,
    space_bytes: int | None = None,
) -> tuple[Summary, History]:
    settings = settings or scenario.settings()
    history = History(history_file, settings)
    simulation = Simulation(scenario, settings, history, space_bytes)
    simulation.run()
    answers = history.answers
    kinds = {name: [answer.landed for answer in answers if wanted(answer.request)] for name, wanted in KINDS.items()}
    summary = Summary(
        scenario=scenario.name,
        on_time_tb=round(sum(answer.worth_tb for answer in answers if answer.landed)),
        offered_tb=round(sum(answer.worth_tb for answer in answers)),
        link_tb=round(history.link_bytes.total() / TB),
        requests=len(answers),
        accepted=sum(not answer.refusal for answer in answers),
        share_landed={name: round(sum(landed) / len(landed), 3) for name, landed in kinds.items() if landed},
        refusals=dict(Counter(answer.refusal for answer in answers if answer.refusal)),
        promised_destinations=sum(len(answer.request.destinations) for answer in answers if not answer.refusal),
        missed_destinations=sum(len(answer.missed) for answer in answers),
        false_alarms=sum(len(answer.warned.difference(answer.missed)) for answer in answers),
        most_active=simulation.timings.most_active,
        wait_s=_spread([answer.wait_s for answer in answers]),
        replan_s=_spread(simulation.timings.replans_s),
        longest_step_s=round(simulation.timings.longest_step_s, 4),
        rejected_plans=simulation.core.planner.rejected_plans,
    )
    return summary, history


def _spread(values: Sequence[float]) -> dict[str, float]:
    ordered = sorted(values) or [0.0]
    shares = {"p50": 0.5, "p99": 0.99, "max": 1}
    return {name: round(ordered[min(len(ordered) - 1, int(share * len(ordered)))], 4) for name, share in shares.items()}
