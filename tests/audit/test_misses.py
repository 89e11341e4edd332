"""r1 is late in every story here. The question is whether anything excuses it."""

from itertools import pairwise
from typing import Literal

import msgspec
import pytest
from msgspec.structs import replace

from duecast.audit import audit_history
from duecast.audit.report import Misses
from duecast.model.causes import Cause, ChunksLost, Failure, LinkFailed, Loss, SiteDown
from duecast.model.scenario import Fault
from tests.audit.story import Line, history, hop, line, scenario, warning

LATE = 11


def loss(at_s: float, link: str, gbps: float = 60) -> Fault:
    a, b = link.split("-")
    return Fault(at_s, "link_capacity", a, b, gbps)


def broken(warnings: list[Line], *faults: Fault) -> set[str]:
    return set(audit_history(scenario(*faults), history(LATE) + warnings).broken)


def test_an_announced_miss_is_tied_to_its_fault() -> None:
    faults = loss(1000, "hub-fra"), loss(1100, "ams-hub")
    report = audit_history(scenario(*faults), [*history(LATE), warning(1200, "link fra-hub fell to 60 Gbps")])
    assert not report.broken
    assert report.score.misses == (Misses("link_capacity hub-fra to 60 Gbps at 1000", 1, 1800, 1800),)
    assert (report.score.on_time_tb, report.score.false_alarms) == (0, 0)


def test_a_warning_before_a_timely_landing_is_a_false_alarm() -> None:
    report = audit_history(scenario(), [*history(), warning(500, "")])
    assert not report.broken
    assert report.score.false_alarms == 1


@pytest.mark.parametrize(
    "warnings",
    [[], [warning(3000, "hub-fra")], [warning(1200, "hub-fra"), line(1300, "on_track", request="r1", site="fra")]],
    ids=["none", "too late", "withdrawn"],
)
def test_a_silent_miss(warnings: list[Line]) -> None:
    assert broken(warnings, loss(1000, "hub-fra")) == {"miss_announced"}


@pytest.mark.parametrize(
    ("cause", "faults"),
    [
        ("link hub-fra fell", []),
        ("the controller failed over", [Fault(1000, "controller_crash")]),
        ("link hub-osl fell", [loss(1000, "hub-osl")]),
        ("site osl is down", [Fault(1000, "site_down", site="osl")]),
        ("link hub-fra fell", [loss(3001, "hub-fra")]),
        ("link hub-fra fell", [loss(200, "hub-fra"), loss(300, "hub-fra", 100)]),
        ("link hub-fra fell", [loss(10, "hub-fra")]),
        ("time is up", [loss(1000, "par-mad")]),
    ],
    ids=["invented", "failover", "dead end", "dead-end site", "after", "before", "known at the yes", "off the route"],
)
def test_a_fault_that_cannot_have_touched_the_promise_excuses_nothing(cause: str, faults: list[Fault]) -> None:
    assert broken([warning(1200, cause)], *faults) == {"miss_explained"}


def test_a_fault_off_the_route_excuses_nothing_though_the_warning_names_it() -> None:
    assert broken([warning(1200, "site mad is down")], Fault(1000, "site_down", site="mad")) == {"miss_explained"}


def test_a_warning_must_name_the_true_fault_unless_it_is_a_deadline_check() -> None:
    assert broken([warning(1200, "link ams-par fell to 60 Gbps")], loss(1000, "hub-fra")) == {"cause_is_true"}
    assert not broken([warning(2960, "not complete 40 s before the promise")], loss(1000, "hub-fra"))


def plan(since_s: float, path: str, start_s: float = 2000, chunks: tuple[int, int] = (0, 4)) -> Line:
    bookings = [(*arc, start_s + 75 * hops, *chunks) for hops, arc in enumerate(pairwise(path.split("-")))]
    return line(4000, "booked", request="r1", since_s=since_s, bookings=bookings)


def down(site: str, start_s: float, end_s: float, disk: Literal["kept", "empty"] = "kept") -> list[Fault]:
    return [Fault(start_s, "site_down", site=site), Fault(end_s, "site_up", site=site, disk=disk)]


def blamed(t: float, *losses: Failure, blockers: tuple[Failure, ...] = ()) -> Line:
    why = Cause(tuple(Loss(failure, t) for failure in losses), blockers=blockers)
    return warning(t, "hub-fra") | {"why": msgspec.to_builtins(why)}


SHORT_WAY, LONG_WAY = "ams-hub-fra", "ams-par-mad-lon-fra"


@pytest.mark.parametrize(
    ("plans", "faults", "excuses"),
    [
        ([plan(400, LONG_WAY)], [loss(1000, "par-mad")], True),
        ([plan(1000, LONG_WAY), plan(1000, "")], [loss(1000, "par-mad")], True),
        ([plan(400, LONG_WAY)], [loss(1000, "hub-fra")], False),
        ([plan(400, LONG_WAY), plan(700, SHORT_WAY)], [loss(1000, "par-mad")], False),
        ([plan(400, SHORT_WAY), plan(1100, LONG_WAY)], [loss(500, "par-mad"), loss(600, "par-mad", 100)], False),
        ([plan(400, SHORT_WAY), plan(1500, LONG_WAY)], down("mad", 1000, 2900), False),
        ([plan(400, SHORT_WAY)], [loss(1000, "ams-hub")], False),
        ([plan(400, SHORT_WAY)], down("ams", 1000, 2950, "empty"), False),
        ([plan(400, SHORT_WAY)], [loss(1000, "hub-fra", 90)], False),
        ([plan(400, SHORT_WAY)], [loss(2600, "hub-fra")], False),
        ([plan(400, SHORT_WAY)], down("hub", 1000, 1100), False),
        ([plan(400, SHORT_WAY)], down("hub", 1000, 2100), True),
        ([plan(400, SHORT_WAY)], down("hub", 1000, 1100, "empty"), True),
        ([plan(400, LONG_WAY)], down("mad", 1000, 1100, "empty"), False),
        ([plan(400, SHORT_WAY)], down("fra", 1000, 1100), False),
    ],
    ids=[
        "a booked link",
        "a booked link, given up in the same instant",
        "a link that the plan did not use",
        "a link that the plan had left",
        "a link that was back before the plan came to it",
        "a site that the plan was moved to when it was known to be down",
        "a link that the chunks had already crossed",
        "a source that was no longer needed",
        "a loss within the reserve",
        "a loss after it was given up",
        "a relay that was back long before its bookings",
        "a relay that was down during its bookings",
        "a relay that lost the chunks",
        "a relay that lost its disk before it had any",
        "a destination that was back long before its bookings",
    ],
)
def test_a_fault_excuses_only_what_it_took_from_the_plan(plans: list[Line], faults: list[Fault], excuses: bool) -> None:
    """The chunks reach hub at 890. The warning names the fault, whether it matters or not."""
    said = warning(2500, " ".join((faults[0].a, faults[0].b, faults[0].site)))
    again = hop("ams", "hub", 9) if (faults[-1].site, faults[-1].disk) == ("hub", "empty") else []
    assert broken([*plans, said, *again], *faults) == (set() if excuses else {"miss_explained"})


def test_a_fault_on_the_way_to_one_destination_excuses_no_other() -> None:
    played = scenario(loss(1000, "ams-par"))
    played = replace(played, requests=(replace(played.requests[0], destinations=("fra", "par")), played.requests[1]))
    bookings = plan(400, SHORT_WAY)["bookings"] + plan(400, "ams-par")["bookings"]
    lines = [plan(400, "") | {"bookings": bookings}]
    lines += [warning(1200, "link ams-par fell") | {"site": site} for site in ("fra", "par")]
    assert audit_history(played, history(LATE) + lines).broken == {
        "miss_explained": ("r1 at fra was late, and no fault took anything that it relied on",)
    }


HUB_FRA, PAR_MAD = (LinkFailed(link, 60 * 10**9, measured=False) for link in (("hub", "fra"), ("par", "mad")))


@pytest.mark.parametrize(
    ("said", "true"),
    [
        (blamed(1200, HUB_FRA), True),
        (blamed(1200), False),
        (blamed(2960), False),
        (blamed(1200, PAR_MAD), False),
        (blamed(1200, HUB_FRA, PAR_MAD), False),
        (blamed(1200, HUB_FRA, SiteDown("hub")), False),
        (blamed(1200, HUB_FRA, ChunksLost("hub")), False),
        (blamed(1200, HUB_FRA, blockers=(SiteDown("fra"),)), False),
    ],
    ids=[
        "the true one",
        "none",
        "none at the deadline check",
        "a real fault elsewhere",
        "that as well as the true one",
        "a site that was never down",
        "chunks that were never lost",
        "a blocker that is not there",
    ],
)
def test_a_typed_cause_must_be_true_in_every_part_whatever_its_words(said: Line, true: bool) -> None:
    faults = loss(1000, "hub-fra"), loss(1100, "par-mad")
    assert broken([plan(400, SHORT_WAY), said], *faults) == (set() if true else {"cause_is_true"})
