"""A site does its own work in the order of its promises, and no long job holds up a short one."""

import asyncio
from contextlib import suppress

import pytest

from duecast.lab.files import write_noise, write_tiny_files
from duecast.model.api import Submission
from duecast.model.errors import Conflict
from tests.cluster.fixtures import Labs, backbone, eventually, publish_noise
from tests.cluster.witness import MB, assert_kept, recorded

pytestmark = pytest.mark.cluster


def test_an_urgent_copy_lands_ahead_of_patient_ones_that_arrived_first(labs: Labs) -> None:
    lab = labs.start(backbone("a-b c-b", rate_bps=10**8), shaped=False, controllers=1, members=1)
    tree = write_tiny_files(lab.layout.root("c") / "tiny", 20_000)
    patient = [lab.client.publish("c", tree, f"tiny-{number}") for number in range(8)]
    dataset = publish_noise(lab, "a", "urgent", MB)
    views = [lab.client.submit(Submission(dataset=each.id, destinations=("b",), within_s=3600)) for each in patient]
    chunks = sum(each.chunks for each in patient)
    eventually(lambda: len(recorded(lab, "b", "transfer")) >= chunks, 60, "the patient copies' arrival")
    assert_kept(lab, lab.client.submit(Submission(dataset=dataset.id, destinations=("b",), within_s=20)))

    arrived_s = max(line["t"] for line in recorded(lab, "b", "transfer") if line["dataset"] == dataset.id)
    landed = [line["dataset"] for line in recorded(lab, "b", "complete")]
    meanwhile = [line for line in recorded(lab, "b", "complete")[: landed.index(dataset.id)] if line["t"] > arrived_s]
    assert len(meanwhile) <= 1, "only one that was being synced can have got in first"
    assert landed.index(dataset.id) < len(patient) - 1, "there was nothing left to overtake"

    for view in reversed(views):  # and what is cancelled while it waits to land takes no space
        with suppress(Conflict):
            lab.client.cancel(view.id)
    eventually(lambda: len(recorded(lab, "b", "dropped")) >= 1, 30, "the deletion of a cancelled copy")


async def test_large_publishes_hold_up_no_small_one(labs: Labs) -> None:
    lab = await asyncio.to_thread(labs.start, backbone("a-b"), shaped=False, controllers=1, members=1)
    with (large := lab.layout.root("a") / "large").open("wb") as file:
        file.truncate(10**12)
    async with lab.async_client() as client:
        publishing = [asyncio.create_task(client.publish("a", large, f"large-{number}")) for number in range(12)]
        try:
            await asyncio.sleep(1)
            async with asyncio.timeout(20):
                await client.publish("a", write_noise(lab.layout.root("a") / "small", 1000))
            assert not any(each.done() for each in publishing)
        finally:
            for each in publishing:
                each.cancel()
            await asyncio.wait(publishing)


async def test_publishing_tiny_files_does_not_make_a_promise_of_the_source_late(labs: Labs) -> None:
    """The interpreter is what they compete for, so the link must be fast enough to need a good part of it."""
    lab = await asyncio.to_thread(
        labs.start, backbone("a-b", rate_bps=4 * 10**8), shaped=False, controllers=1, members=1
    )
    tree = await asyncio.to_thread(write_tiny_files, lab.layout.root("a") / "tiny", 20_000)
    async with lab.async_client() as client:
        dataset = await client.publish("a", write_noise(lab.layout.root("a") / "urgent" / "file", 400 * MB).parent)
        view = await client.submit(Submission(dataset=dataset.id, destinations=("b",), asap=True))
        publishing = [asyncio.create_task(client.publish("a", tree, f"tiny-{number}")) for number in range(16)]
        try:
            await asyncio.to_thread(assert_kept, lab, view)
        finally:
            for each in publishing:
                each.cancel()
            await asyncio.wait(publishing)
