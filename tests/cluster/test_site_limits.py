"""A yes allows for a site's blocks, inodes and time, and a no is not given for what is booked already."""

import asyncio
import time
from typing import Any

import pytest

from duecast.lab import Lab
from duecast.lab.files import write_noise, write_tiny_files
from duecast.lab.volumes import Volume
from duecast.model.api import CapacityChange, RequestView, Submission
from duecast.model.dataset import Dataset
from duecast.model.resources import Speeds
from duecast.model.topology import Link, Site, Topology
from tests.cluster.fixtures import Labs, backbone, eventually, publish_noise
from tests.cluster.witness import MB, ask, assert_kept, events, promise, promised_s, recorded

pytestmark = pytest.mark.cluster

SMALL: dict[str, Any] = {"shaped": False, "controllers": 1, "members": 1}


def submit(lab: Lab, dataset: Dataset, site: str, within_s: float) -> RequestView:
    return lab.client.submit(Submission(dataset=dataset.id, destinations=(site,), within_s=within_s))


def assert_no_space(view: RequestView, words: str) -> None:
    assert view.refusal, "it was accepted"
    assert view.refusal.kind == "no_space"
    assert words in view.refusal.reason


def test_tiny_files_are_refused_where_blocks_or_inodes_would_run_out(labs: Labs) -> None:
    volumes = {"b": Volume(100 * MB, 60_000), "c": Volume(200 * MB, 4000)}
    lab = labs.start(backbone("a-b a-c", rate_bps=10**8), volumes=volumes, controllers=1, members=1)
    many, few = (lab.client.publish("a", write_tiny_files(lab.layout.root("a") / f"n{n}", n)) for n in (30_000, 5000))
    large = promise(lab, "a", "b", 30 * MB, 60)
    assert_no_space(submit(lab, many, "b", 600), "site b has room for")
    if "c" in lab.file_systems:
        assert_no_space(submit(lab, few, "c", 600), "inodes")
    assert_kept(lab, large, submit(lab, few, "b", 60))


def test_a_destination_that_was_given_up_keeps_its_space(labs: Labs) -> None:
    lab = labs.start(backbone("a-b b-c"), space_bytes={"b": 10 * MB}, **SMALL)
    given_up = promise(lab, "a", "b", 6 * MB, 20)
    lab.client.declare(CapacityChange("a", "b", 400_000, failure=True))
    eventually(lambda: events(lab, "will_miss"), 10, "the warning")
    assert_no_space(ask(lab, "c", "b", 6 * MB, 60), "site b has room for")
    lab.client.cancel(given_up.id)
    eventually(lambda: ask(lab, "c", "b", 6 * MB, 60).promised, 10, "a yes")


def test_chunks_that_have_arrived_count_once(labs: Labs) -> None:
    lab = labs.start(backbone("a-b"), space_bytes={"b": 10 * MB}, **SMALL)
    rest, first = publish_noise(lab, "a", "rest", 1_600_000), promise(lab, "a", "b", 8 * MB, 60)
    eventually(lambda: len(recorded(lab, "b", "transfer")) >= 16, 30, "the first chunks")
    time.sleep(2 * lab.settings.heartbeat_s)
    second = submit(lab, rest, "b", 60)
    assert second.promised, second.refusal
    assert_kept(lab, first, second)


def test_a_second_request_shares_a_full_link_and_outlives_the_first(labs: Labs) -> None:
    lab = labs.start(backbone("a-b"), **SMALL)
    dataset = publish_noise(lab, "a", "data", 14 * MB)
    first, second = submit(lab, dataset, "b", 23), submit(lab, dataset, "b", 25)
    assert first.promised
    assert second.promised, second.refusal
    lab.client.cancel(first.id)
    assert ask(lab, "a", "b", 14 * MB, 24).refusal
    assert_kept(lab, second)
    assert len(recorded(lab, "b", "transfer")) == dataset.chunks


async def test_only_as_many_tiny_datasets_are_accepted_as_can_land(labs: Labs) -> None:
    lab = labs.start(backbone("a-b"), **SMALL)
    paths = [write_noise(lab.layout.root("a") / f"d{number}" / "file", 1000).parent for number in range(1500)]
    at_once = asyncio.Semaphore(8)
    async with lab.async_client() as client:

        async def publish(number: int) -> Dataset:
            async with at_once:
                return await client.publish("a", paths[number])

        async def submit_soon(dataset: Dataset) -> RequestView:
            async with at_once:
                return await client.submit(Submission(dataset=dataset.id, destinations=("b",), within_s=10))

        datasets = await asyncio.gather(*map(publish, range(len(paths))))
        accepted = [view for view in await asyncio.gather(*map(submit_soon, datasets)) if view.promised]
    assert len(accepted) >= 30
    last_s = max(map(promised_s, accepted))
    eventually(lambda: time.time() > last_s or len(recorded(lab, "b", "complete")) == len(accepted), 20)
    landed_s = {line["dataset"]: line["t"] for line in recorded(lab, "b", "complete")}
    late = [view for view in accepted if landed_s.get(view.dataset.id, last_s + 1) > promised_s(view)]
    assert not late, f"{len(late)} of {len(accepted)} are late"


def test_a_promise_allows_for_the_time_that_packed_files_take_to_be_written_again(labs: Labs) -> None:
    """The link needs 2 s for these 2 MB, and the site 200 s to unpack them."""
    topology = Topology((Site("a"), Site("b", speeds=Speeds(unpack_bytes_per_s=10_000))), (Link("a", "b", 10**7),))
    lab = labs.start(topology, **SMALL)
    packed = lab.client.publish("a", write_tiny_files(lab.layout.root("a") / "packed", 100, 20_000))
    assert submit(lab, packed, "b", 190).refusal
    assert submit(lab, publish_noise(lab, "a", "whole", 2 * MB), "b", 190).promised
    assert submit(lab, packed, "b", 400).promised
