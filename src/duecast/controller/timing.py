"""The controller's time limits, in one place so that they can be checked against each other."""

from duecast.model.errors import Invalid
from duecast.model.protocol import ANSWER_S
from duecast.model.settings import Settings

CLOCK_WAIT_S = 1.5
"""How long a new leader waits for most movers to say what time it is."""
SETTLE_S = 5.0
"""How long a question about room is held back while damaged promises have first claim."""
QUEUE_S = 6.0
"""A question that has not had its turn by then is turned away, with nothing done."""
DECISION_S = 8.0
"""A question that is not answered by then has an unknown outcome."""
PROXY_S = 8.5

assert CLOCK_WAIT_S < SETTLE_S < QUEUE_S < DECISION_S < PROXY_S < ANSWER_S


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
    if (lag_s := settings.heartbeat_s + tick_s(settings)) >= settings.last_call_s:
        raise Invalid(
            "settings.rounds",
            f"a miss is called {settings.last_call_s:g} s before the promise, but noticing it can take {lag_s:g} s",
        )
