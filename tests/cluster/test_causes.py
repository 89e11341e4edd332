"""What real movers and an edited cluster file give as the cause of a miss."""

import tomllib

import pytest
import tomli_w

from duecast.lab import Lab
from duecast.model.api import RequestView
from duecast.model.events import Event
from tests.cluster.fixtures import Labs, backbone, eventually
from tests.cluster.witness import MB, events, promise
from tests.programs import needs_namespaces

pytestmark = [pytest.mark.cluster, needs_namespaces()]


def warning(lab: Lab, view: RequestView) -> Event:
    return eventually(lambda: [each for each in events(lab, "will_miss") if each.request == view.id], 40)[0]


def kinds(event: Event) -> list[str]:
    assert event.cause
    return [type(loss.failure).__name__ for loss in event.cause.losses]


def test_a_changed_source_and_a_rate_lowered_in_the_file_are_each_called_that(labs: Labs) -> None:
    lab = labs.start(backbone("a-b b-c"))
    changed, slowed = promise(lab, "a", "b", 20 * MB, 600), promise(lab, "c", "b", 40 * MB, 90)
    with next((lab.layout.root("a") / changed.dataset.name).iterdir()).open("r+b") as file:
        file.write(bytes(20 * MB))
    first = warning(lab, changed)

    for controller in lab.names.controllers:
        lab.daemons.kill(controller)
    edited = tomllib.loads(lab.layout.daemons_file.read_text())
    edited["links"][1]["rate"] = "1Mbps"
    lab.layout.daemons_file.write_text(tomli_w.dumps(edited))
    lab.reread_cluster_file()
    for controller in lab.names.controllers:
        lab.daemons.start(controller)
    lab.wait_ready()
    second = warning(lab, slowed)

    assert [first.detail.split(",")[0], second.detail] == [
        "the published files at site a have changed",
        "the cluster file lowered the rate of link c-b from 10 Mbps to 1 Mbps",
    ]
    assert [kinds(first), kinds(second)] == [["SourceChanged"], ["ClusterFileChanged"]]
    assert lab.client.get(slowed.id).destinations[0].cause == second.cause
