"""The controller's time limits, in one place so that they can be checked against each other."""

from duecast.model.errors import Invalid
from duecast.model.protocol import ANSWER_S
from duecast.model.settings import Settings

CLOCK_WAIT_S = 1.5
"""How long a new leader waits for most movers to say what time it is."""
QUEUE_S = 3.0
"""A search that would wait longer than this behind its own caller's others is turned away at once."""
SEARCH_S = 5.5
"""The searches for a call end this long after it arrived. What is left of ANSWER_S is for a failover and a commit."""
DECISION_S = 8.0
"""A question that is not answered by then has an unknown outcome."""
PROXY_S = 8.5

assert CLOCK_WAIT_S < QUEUE_S < SEARCH_S < DECISION_S < PROXY_S < ANSWER_S


def tick_s(settings: Settings) -> float:
    return settings.heartbeat_s / 2


def hang_up_s(settings: Settings) -> float:
    """A mover's connection that has been silent for this long is closed."""
    return 3 * settings.silence_s


def check_timing(settings: Settings, lease_s: float) -> None:
    """Refuses settings under which a promise could be broken without any fault but a failover."""
    failover_s = lease_s + CLOCK_WAIT_S
    assert failover_s < ANSWER_S
    if (reach_s := settings.ahead_slots * settings.slot_s) <= failover_s:
        raise Invalid(
            "settings.ahead_slots", f"orders reach {reach_s:g} s ahead, but a failover can take {failover_s:g} s"
        )
    if (lag_s := settings.heartbeat_s + tick_s(settings)) >= settings.deadline_check_s:
        raise Invalid(
            "settings.rounds",
            f"a miss is called {settings.deadline_check_s:g} s before the promise, but noticing can take {lag_s:g} s",
        )
