"""A copy from `a` is booked to reach `e` through `r`, and `c` directly. It is late at `e`. What excuses that?"""

import pytest

from checks.outside.record import Ask, Booked, Booking, Fault, Heard, Json, Receipt, Record, Sample, Stay
from checks.outside.rules import copies
from checks.outside.rules.facts import Facts

DATASET = "d" * 64


def late_copy(*faults: Fault, cause: Json | None = None) -> Facts:
    view = {
        "id": "r1",
        "dataset": {"id": DATASET, "name": "set-1"},
        "promised": "1970-01-01T00:03:00Z",
        "destinations": [{"site": site, "state": "on_track"} for site in "ec"],
    }
    record = Record("storm", 1, faults=list(faults), samples=[Sample(0, 0, {})])
    record.asks.append(Ask("submit", "POST /requests", "key", {}, 100, 100.1, 200, view))
    record.stays += [Stay(DATASET, "c", 150, 150), Stay(DATASET, "e", 190, 190)]
    for sender, site, start_s in ("a", "r", 160), ("r", "e", 170), ("a", "c", 170):
        record.booked.append(Booked(site, DATASET, 100.1, [Booking(sender, site, start_s, 0, 1)]))
    record.receipts.append(Receipt("r", "a", DATASET, 0, 1000, 162))
    warning = {"number": 1, "kind": "will_miss", "request": "r1", "site": "e", "detail": "", "cause": cause or {}}
    record.heard.append(Heard("controller-1", 178, warning))
    return Facts(record)


def fault(kind: str, target: str, start_s: float = 150, end_s: float = 175, detail: str = "") -> Fault:
    return Fault(kind, "capacity", [target], start_s, end_s, detail)


@pytest.mark.parametrize(
    ("struck", "excuses"),
    [
        (fault("cut", "re"), True),
        (fault("cut", "ar"), True),
        (fault("kill", "r"), True),
        (fault("kill", "e"), True),
        (fault("bit flip", "r", detail=DATASET), True),
        (fault("changed source", "a", detail="/data/set-1/file"), True),
        (fault("cut", "ef"), False),
        (fault("cut", "ac"), False),
        (fault("kill", "s"), False),
        (fault("cut", "ar", 165), False),
        (fault("cut", "re", 110, 120), False),
        (fault("kill", "r", 80, 95), False),
        (fault("bit flip", "c", detail=DATASET), False),
        (fault("changed source", "a", detail="/data/set-2/file"), False),
        (fault("changed source", "a", 20, 30, "/data/set-1/file"), False),
    ],
)
def test_only_a_fault_that_hit_its_own_plan_excuses_a_late_destination(struck: Fault, excuses: bool) -> None:
    assert any(copies.on_time(late_copy(struck))) != excuses


@pytest.mark.parametrize(
    ("failures", "true"),
    [
        ([{"kind": "link_failed", "link": ["r", "e"]}], True),
        ([], False),
        ([{"kind": "site_down", "site": "s"}], False),
        ([{"kind": "link_failed", "link": ["r", "e"]}, {"kind": "site_down", "site": "b"}], False),
        ([{"kind": "link_failed", "link": ["r", "e"]}, {"kind": "chunks_lost", "site": "s"}], False),
    ],
)
def test_a_cause_names_that_fault_and_invents_none(failures: list[Json], true: bool) -> None:
    cause = {"losses": [{"failure": failure} for failure in failures]}
    assert any(copies.cause_is_true(late_copy(fault("cut", "re"), fault("kill", "s"), cause=cause))) != true
