import shlex
from datetime import timedelta

import pytest
from msgspec.structs import replace
from rich.console import Console, RenderableType

from duecast.cli import screens
from duecast.cli.answers import exit_for
from duecast.cli.capacity import describe
from duecast.cli.exits import Exit
from duecast.cli.explain import relevant
from duecast.model.api import (
    Caller,
    CapacityAnswer,
    CapacityChange,
    Claim,
    DestinationState,
    DestinationView,
    Hop,
    Offer,
    Proof,
    Refusal,
    RequestState,
    RequestView,
)
from duecast.model.causes import Cause, Loss, SiteDown
from duecast.model.dataset import Dataset
from duecast.model.events import Event
from duecast.model.units import as_datetime

NOW = as_datetime(1_800_000_000)
DUE = NOW + timedelta(hours=1)


def request(state: RequestState, **sites: DestinationState) -> RequestView:
    def destination(site: str, its: DestinationState) -> DestinationView:
        completed = {"complete": DUE - timedelta(minutes=5), "complete_late": DUE + timedelta(minutes=2)}.get(its)
        return DestinationView(site, its, 1000 if completed else 999, completed=completed, detail="a cause")

    destinations = tuple(destination(*each) for each in sites.items())
    return RequestView("r1", state, Dataset("0" * 64, "model", 1000, 1), "ams", NOW, DUE, DUE, destinations, Caller())


def drawn(renderable: RenderableType) -> str:
    console = Console(width=200, color_system=None)
    with console.capture() as capture:
        console.print(renderable)
    return capture.get()


@pytest.mark.parametrize(
    ("view", "told", "code"),
    [
        (request("complete", fra="complete"), "5m before the promise", Exit.OK),
        (
            request("complete_late", fra="complete", syd="complete_late"),
            "syd missed the promise by up to 2m",
            Exit.WILL_MISS,
        ),
        (request("active", fra="at_risk", syd="will_miss"), "Will miss: syd cannot", Exit.WILL_MISS),
        (request("active", fra="on_track", syd="complete_late"), "Will miss: syd", Exit.WILL_MISS),
        (request("active", fra="at_risk"), "At risk: a cause.", Exit.TIMED_OUT),
        (request("active", fra="on_track", syd="complete"), "On track: 99% verified", Exit.TIMED_OUT),
    ],
)
def test_the_last_line_and_the_exit_code_agree(view: RequestView, told: str, code: Exit) -> None:
    assert told in drawn(screens.verdict(view, NOW))
    assert exit_for(view, unfinished=Exit.TIMED_OUT) == code


def test_a_short_terminal_keeps_the_trouble_in_view() -> None:
    view = request("active", a="complete", b="on_track", c="on_track", z="will_miss")
    assert [line.split()[0] for line in drawn(screens.destinations(view, NOW, most=2)).splitlines()] == [
        "SITE",
        "z",
        "b",
        "and",
    ]


def test_a_proof_counts_the_earlier_promises() -> None:
    proof = Proof(("jnb",), NOW, DUE, bookable_bytes=216, needed_bytes=150, claims=(Claim("r1", 60), Claim("r2", 40)))
    told = drawn(screens.refusal(Refusal("does_not_fit", "", proof=proof)))
    assert "with 2 earlier promises, 250 B must enter jnb" in told


def test_offers_are_commands_that_a_shell_reads_back() -> None:
    refusal = Refusal("does_not_fit", "", offer=Offer(DUE + timedelta(seconds=0.25), ("fra", "lon")))
    command = ["duecast", "submit", "x", "--label", "note=it's $HOME"]
    later, fewer = (
        shlex.split(line) for _, line in screens.offers(refusal, command, ["europe"], ["--within", "1h"], NOW)
    )
    assert later == [*command, "--to", "europe", "--by", "2027-01-15T09:00:01Z"]
    assert fewer == [*command, "--to", "fra,lon", "--within", "1h"]


def test_a_story_has_the_faults_that_touch_the_request_or_explain_its_trouble() -> None:
    view = replace(request("active", syd="will_miss"), hops=(Hop("sin", "syd", 1, NOW, DUE),))
    events = [
        Event(1, 0, "accepted", request="r1"),
        Event(2, 10, "site_down", site="gru"),
        Event(3, 20, "capacity_declared", link=("syd", "sin")),
        Event(4, 30, "capacity_declared", link=("syd", "lax")),
        Event(5, 999, "site_down", site="bom"),
        Event(6, 999, "site_down", site="osl"),
        Event(7, 1000, "will_miss", request="r1", site="syd", cause=Cause((Loss(SiteDown("bom"), 999),))),
        Event(8, 1001, "site_down", site="scl"),
    ]
    assert [event.number for event in relevant(view, events)] == [1, 3, 5, 7]


@pytest.mark.parametrize(
    ("failure", "said"), [(True, "Planned changes stand"), (False, "replaces all that was planned")]
)
def test_a_restored_link_says_what_becomes_of_planned_maintenance(failure: bool, said: str) -> None:
    lines = describe(CapacityChange("a", "b", None, failure=failure), CapacityAnswer(applied=True), NOW)
    assert said in str(list(lines)[-1])
