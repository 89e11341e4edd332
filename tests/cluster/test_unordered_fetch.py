"""A site that has been broken into has a good certificate, and may know any dataset's id. That must get it nothing."""

import asyncio

import pytest

from duecast.config import load_cluster
from duecast.lab import Lab
from duecast.model.api import Submission
from duecast.model.dataset import Dataset
from duecast.mover import protocol
from duecast.mover.protocol import MANIFEST, Ask, Frame, Have, Pace, Refusal, Watch
from duecast.net.tasks import first_to_end
from tests.cluster.fixtures import RATE_BPS, Labs, backbone, eventually, publish_noise
from tests.mover.impostors import read_frame, receiving

pytestmark = pytest.mark.cluster


def what_a_gives(lab: Lab, site: str, dataset: Dataset) -> set[type]:
    """The kinds of message that come back when a site asks `a` for the manifest and a chunk, by hand."""

    async def ask() -> set[type]:
        kinds, ended = set[type](), asyncio.Semaphore(0)

        async def read_messages() -> None:
            while True:
                kinds.add(type(answer := protocol.decode(protocol.TO_RECEIVER, await link.receive_bytes())))
                if isinstance(answer, Refusal):
                    ended.release()

        async def read_frames() -> None:
            while True:
                kinds.add(type(frame := await read_frame(stream)))
                if frame.ends_chunk:
                    ended.release()

        async def send_asks() -> None:
            asks = Ask(1, dataset.id, MANIFEST, 0), Ask(2, dataset.id, 0, 0)
            for message in Pace(RATE_BPS), Watch((dataset.id,)), *asks:
                await link.send_bytes(protocol.encode(message))
            for _ in asks:
                await ended.acquire()
            await asyncio.sleep(0.25)  # for anything else that may be on its way

        async with asyncio.timeout(20), receiving(load_cluster(lab.layout.daemons_file), site, "a") as (link, stream):
            await first_to_end(read_messages(), read_frames(), send_asks())
        await asyncio.sleep(0.25)  # asyncio ends TLS connections in the background, and offers no way to wait
        return kinds

    return asyncio.run(ask())


@pytest.mark.parametrize("movers", [1, 2])
def test_a_site_gets_only_what_it_has_been_ordered_to_fetch(labs: Labs, movers: int) -> None:
    lab = labs.start(backbone("a-b a-c"), shaped=False, controllers=1, members=1, movers={"a": movers})
    dataset = publish_noise(lab, "a", "secret", 50_000_000)
    lab.daemons.kill("c")
    assert what_a_gives(lab, "c", dataset) == {Refusal}

    request = lab.client.submit(Submission(dataset=dataset.id, destinations=("b",), within_s=600))
    eventually(lambda: (lab.layout.store("b") / "datasets" / dataset.id).exists(), 30, "the start of the copy")
    lab.daemons.kill("b")
    assert what_a_gives(lab, "b", dataset) == {Have, Frame}
    assert what_a_gives(lab, "c", dataset) == {Refusal}

    lab.client.cancel(request.id)
    eventually(lambda: what_a_gives(lab, "b", dataset) == {Refusal}, 10, "the end of the right to fetch")
