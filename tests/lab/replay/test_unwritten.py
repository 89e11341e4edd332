import pytest

from duecast.audit import audit_history
from duecast.audit.run import Injection
from duecast.lab.replay.unwritten import unwritten_schedules
from duecast.model.scenario import Fault
from tests.audit.story import history, line, scenario

DEAD = Injection("site_down", 1590, site="osl")


@pytest.mark.parametrize(
    ("fault", "said_tb", "received_tb", "fits"),
    [
        (DEAD, 3.56, 1, True),
        (Injection("site_freeze", 1590, 2000, site="osl"), 3.56, 1, True),
        (DEAD, 3.8, 1, False),
        (DEAD, 3.56, 3, False),
        (Injection("site_down", 1610, site="osl"), 3.56, 1, False),
        (Injection("site_freeze", 1590, 1780, site="osl"), 3.56, 1, False),
        (Injection("site_down", 1590, site="hub"), 3.56, 1, False),
        (Injection("site_cut_off", 1590, site="osl"), 3.56, 1, False),
    ],
    ids=[
        "dead",
        "frozen",
        "too high anyway",
        "received too much",
        "died later",
        "back in time to say so",
        "the sender",
        "cut off",
    ],
)
def test_a_schedule_is_lowered_only_for_a_receiver_that_could_not_and_only_by_what_was_lost(
    fault: Injection, said_tb: float, received_tb: float, fits: bool
) -> None:
    played = scenario(Fault(1600, "link_capacity", "hub", "osl", 60))
    lines = [*history(), line(1500, "scheduled", slot=5, tb=said_tb, **{"from": "hub", "to": "osl"})]
    faults = [fault, Injection("link_capacity", 1600, a="hub", b="osl", gbps=60)]
    lines += unwritten_schedules(lines, {("hub", "osl", 5): received_tb}, faults, played)
    assert set(audit_history(played, lines).broken) == (set() if fits else {"schedule_fits"})
