"""Duecast as a contender: the controller's own decisions in the simulator, with chunks, rounds and default settings."""

from msgspec.structs import replace

from bench.outcome import Outcome
from bench.peers.world import Infeasible
from duecast.model.scenario import Scenario
from duecast.model.settings import Policy
from duecast.simulator.summary import simulate


def play_duecast(scenario: Scenario, *, urgent_share: float = 0.0) -> Outcome:
    settings = replace(scenario.settings(), policy=Policy(urgent_share=urgent_share))
    summary, history = simulate(scenario, settings)
    if summary.missed_destinations:
        raise Infeasible(f"{summary.missed_destinations} promised destinations were missed")
    by_id = {answer.request.id: answer for answer in history.answers}
    answers = [by_id[request.id] for request in scenario.requests]
    return Outcome([answer.landed for answer in answers], [answer.wait_s for answer in answers], summary.link_tb)
