"""A new leader reads the ledger with a cluster file that was edited while requests were active."""

import pytest
from msgspec.structs import replace

from duecast.model.topology import Topology
from tests.controller.state_machine.stage import CALLER, Stage


def restart_without(stage: Stage, gone: str) -> None:
    """`gone` is a site, or a link such as `a-b`."""
    sites = tuple(site for site in stage.topology.sites if site.name != gone)
    links = tuple(link for link in stage.topology.links if gone not in (link.a, link.b, f"{link.a}-{link.b}"))
    stage.topology, stage.names = Topology(sites, links), [site.name for site in sites]
    stage.fail_over()


def test_a_removed_destination_is_a_miss_and_the_others_still_land() -> None:
    stage = Stage("a-b a-c")
    view, alone = stage.promise("a", "b c", 10, 400), stage.promise("a", "c", 10, 400)
    restart_without(stage, "c")
    for _ in range(2):
        assert stage.states(view) == {"b": "on_track", "c": "will_miss"}
        assert stage.view(alone).state == "cancelled"
        assert stage.view(alone).destinations[0].detail == "site c was removed from the cluster file"
        assert [(event.request, event.site) for event in stage.told("will_miss")] == [(view.id, "c"), (alone.id, "c")]
        stage.fail_over()
    stage.verify("b", view.dataset, view.dataset.whole, landed=True)
    assert (stage.view(view).state, stage.states(view)) == ("cancelled", {"b": "complete", "c": "cancelled"})


@pytest.mark.parametrize("what", ["link", "site"])
def test_a_plan_that_used_what_was_removed_is_made_again(what: str) -> None:
    stage = Stage("a-b a-c b-d c-d")
    view = stage.promise("a", "d", 1, 400)
    through = "b" if "a-b" in stage.links(view) else "c"
    restart_without(stage, through if what == "site" else f"a-{through}")
    assert stage.states(view) == {"d": "on_track"}
    assert stage.links(view) == {"a-b", "b-d", "a-c", "c-d"} - {f"a-{through}", f"{through}-d"}
    assert not stage.told("will_miss")


@pytest.mark.parametrize(("gone", "chunks"), [("a-b", 1000), ("a", 10)])
def test_a_promise_that_the_new_file_cannot_keep_is_a_miss_that_names_the_edit(gone: str, chunks: int) -> None:
    stage = Stage("a-b a-c b-c")
    view = stage.promise("a", "b", chunks, 120)
    restart_without(stage, gone)
    (warning,) = stage.told("will_miss")
    assert f"{gone} was removed from the cluster file" in warning.detail
    assert stage.core.cancel(view.id, CALLER, stage.now_s).state == "cancelled"


@pytest.mark.parametrize("edit", [{"slot_s": 16}, {"slot_s": 100}, {"rounds": 8}, {"horizon_slots": 2}], ids=str)
def test_bookings_still_end_before_the_promise_when_the_settings_change(edit: dict[str, int]) -> None:
    stage = Stage("a-b b-c")
    view = stage.promise("a", "c", 500, 400)
    stage.settings = replace(stage.settings, **edit)
    for _ in range(2):
        stage.fail_over()
        now = stage.view(view)
        assert (now.promised, stage.states(view), stage.links(view)) == (
            view.promised,
            {"c": "on_track"},
            {"a-b", "b-c"},
        )
        assert now.promised
        assert all(hop.end.timestamp() <= now.promised.timestamp() - stage.settings.round_s for hop in now.hops)


def test_a_rate_that_was_declared_does_not_outlast_a_lower_one_in_the_file() -> None:
    stage = Stage("a-b")
    stage.declare("a-b", 0.9)
    stage.topology = replace(stage.topology, links=(replace(stage.topology.links[0], rate_bps=8000),))
    stage.fail_over()
    assert {link.declared_bps for link in stage.core.status(stage.now_s).links} == {8000}


def test_a_removal_does_not_wait_for_a_site_that_was_taken_out_of_the_file() -> None:
    stage = Stage("a-b a-c")
    dataset = stage.publish("c", 1)
    stage.silent = {"c"}
    stage.core.remove_replica(dataset.id, "c", CALLER, stage.now_s)
    stage.commit()
    restart_without(stage, "c")
    assert not stage.core.datasets()
