import pytest

from checks.outside.record import RATE_BPS, Fault, Limit, Record, Sample
from checks.outside.rules.facts import Facts
from checks.outside.rules.wires import lowered_at_once, within_capacity

CLOSED_S = 22


@pytest.mark.parametrize(
    "faults",
    [
        [],
        [Fault("isolate", "controller", ["controller-1"], CLOSED_S)],
        [Fault("kill", "quorum", ["ledger-1"], CLOSED_S)],
    ],
)
@pytest.mark.parametrize(("obeyed_after_s", "broken"), [(1, False), (1.5, True)])
def test_no_other_fault_earns_a_closed_link_more_than_a_second(
    faults: list[Fault], obeyed_after_s: float, broken: bool
) -> None:
    samples = [
        Sample(n / 4, 0, {"ar": int(min(n / 4, CLOSED_S + obeyed_after_s) * RATE_BPS / 8), "ra": 0}) for n in range(160)
    ]
    facts = Facts(Record("storm", 1, faults=faults, limits=[Limit(["a", "r"], 0, CLOSED_S, 40)], samples=samples))
    assert [any(rule(facts)) for rule in (lowered_at_once, within_capacity)] == [broken, broken]
