"""An operator edits the cluster file, and restores the ledger from a backup, while requests are active."""

import asyncio
import json
import tomllib
from typing import Any

import pytest
import tomli_w

from duecast.cli.exits import Exit
from duecast.lab import Lab
from duecast.model.api import Submission
from tests.cli.running import Shell
from tests.cluster.fixtures import Labs, backbone, publish_noise
from tests.controller.records import bugs, session

pytestmark = pytest.mark.cluster


def edit(file: dict[str, Any]) -> dict[str, Any]:
    """Removes the site d and the link a-b, halves every rate, makes c a relay, and shortens the slot."""
    file["sites"] = [site for site in file["sites"] if site["name"] != "d"]
    file["sites"][2] |= {"relay": True, "roots": []}
    links = (link for link in file["links"] if "d" not in (link["a"], link["b"]) and link["a"] + link["b"] != "ab")
    file["links"] = [link | {"rate": "5Mbps"} for link in links]
    file["settings"]["slot"] = "8s"
    return file


def test_an_edited_cluster_file_is_foretold_by_doctor_and_stops_no_daemon(labs: Labs) -> None:
    lab = labs.start(backbone("a-b a-c b-c a-d"), shaped=False, controllers=1, members=1)
    dataset = publish_noise(lab, "a", "data", 6_000_000)
    for site in "bcd":
        lab.daemons.freeze(site)  # so that nothing lands before the edit
    both, alone = (
        lab.client.submit(Submission(dataset=dataset.id, destinations=to, within_s=600))
        for to in (("b", "c", "d"), ("d",))
    )
    for path in lab.layout.daemons_file, lab.layout.cluster_file:
        path.write_text(tomli_w.dumps(edit(tomllib.loads(path.read_text()))))
    findings = Shell(lab.environment()).json("doctor", Exit.ERROR)
    failed = " ".join(
        each["detail"] for each in findings if (each["result"], each["check"]) == ("failed", "configuration")
    )
    assert all(words in failed for words in (both.id, alone.id, "lacks d", "a→", "length of round")), findings

    lab.daemons.kill("d")
    lab.reread_cluster_file()
    for name in "a", "b", "c", *lab.names.controllers:
        lab.daemons.restart(name)
    lab.wait_ready()
    assert lab.client.get(alone.id).state == lab.client.cancel(alone.id).state == "cancelled"
    ended = lab.client.wait(both.id, timeout_s=90, stop_on_miss=False)
    assert [each.state for each in ended.destinations] == ["complete", "complete", "cancelled"]
    assert ended.destinations[2].detail == "site d was removed from the cluster file"
    assert {event.request for event in lab.client.events() if (event.kind, event.site) == ("will_miss", "d")} == {
        both.id,
        alone.id,
    }
    assert not bugs(lab)


async def streamed_until(lab: Lab, name: str) -> dict[str, Any]:
    """Publishes a dataset, and gives the events up to that one by their ids."""
    await asyncio.to_thread(publish_noise, lab, "a", name, 10)
    events: dict[str, Any] = {}
    async with session(lab, lab.leader()) as direct, direct.get("/v1/events/stream") as stream, asyncio.timeout(30):
        while not any(f"{name}@" in event["detail"] for event in events.values()):
            if (line := await stream.content.readline()).startswith(b"data: "):
                event = json.loads(line.removeprefix(b"data: "))
                events[event["id"]] = event["data"]
    return events


async def test_no_event_id_is_used_again_after_the_ledger_has_gone_back(labs: Labs) -> None:
    lab = labs.start(backbone("a-b"), shaped=False, controllers=1, members=1)
    (member,) = lab.names.members
    lab.daemons.save_disk(member)
    before = await streamed_until(lab, "forgotten")
    lab.daemons.roll_back_disk(member)
    for name in member, *lab.names.controllers:
        lab.daemons.restart(name)
    lab.wait_ready()
    after = await streamed_until(lab, "new")
    assert before.keys() - after.keys()
    assert all(after[id_] == before[id_] for id_ in before.keys() & after.keys())
