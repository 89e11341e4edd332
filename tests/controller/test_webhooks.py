import asyncio
import base64
import json
from typing import Any

import pytest
from aiohttp import web

from duecast.config import split_address
from duecast.controller.webhooks import sign
from duecast.lab.layout import free_addresses
from duecast.model.api import Submission
from tests.cluster.fixtures import Labs, backbone, eventually, publish_noise
from tests.controller.records import bugs, session, standby

SECRET = base64.b64decode("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw")


def test_the_signature_is_that_of_the_standard_webhooks_test_vector() -> None:
    headers = sign(SECRET, "msg_p5jXN8AQM9LWM0D4loKWxJek", 1614265330, b'{"test": 2432232314}')
    assert headers["webhook-signature"] == "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="


class Receiver:
    def __init__(self) -> None:
        self.taken: list[dict[str, Any]] = []
        self.refused, self.open = 0, True

    async def handle(self, request: web.BaseRequest) -> web.Response:
        body, headers = await request.read(), request.headers
        expected = sign(SECRET, headers["webhook-id"], int(headers["webhook-timestamp"]), body)
        if self.open and expected["webhook-signature"] == headers["webhook-signature"]:
            self.taken.append(json.loads(body))
            return web.Response()
        self.refused += 1
        return web.Response(status=500)


@pytest.mark.cluster
async def test_webhooks_and_the_stream_miss_no_event_across_a_failover(labs: Labs) -> None:
    receiver, address = Receiver(), next(free_addresses())
    runner = web.ServerRunner(web.Server(receiver.handle))
    await runner.setup()
    await web.TCPSite(runner, *split_address(address)).start()
    lab = labs.make(backbone("a-b"), shaped=False, controllers=2, members=1)
    (lab.layout.folder / "secret").write_text(f"whsec_{base64.b64encode(SECRET).decode()}\n")
    with lab.layout.daemons_file.open("a") as file:
        file.write(f'\n[[webhooks]]\nname = "hook"\nurl = "http://{address}/"\nsecret_file = "secret"\n')
        file.write('kinds = ["accepted", "refused"]\n')
    lab.reread_cluster_file()
    lab.start()

    submission = Submission(dataset=publish_noise(lab, "a", "data", 10**6).id, destinations=("b",), within_s=60)
    first = lab.client.submit(submission)
    await asyncio.to_thread(eventually, lambda: receiver.taken, 10)
    receiver.open = False
    second = lab.client.submit(submission)
    await asyncio.to_thread(eventually, lambda: receiver.refused, 10)

    async with session(lab, standby(lab), "viewer") as direct, asyncio.timeout(30):
        stream = await direct.get("/v1/events/stream", headers={"Last-Event-ID": receiver.taken[0]["id"]})
        lab.daemons.kill(lab.leader())
        receiver.open = True
        third = await asyncio.to_thread(lab.client.submit, submission)
        streamed: list[dict[str, Any]] = []
        while not streamed or streamed[-1].get("subject") != third.id:
            if (line := await stream.content.readline()).startswith(b"data: "):
                streamed.append(json.loads(line.removeprefix(b"data: ")))
    await asyncio.to_thread(eventually, lambda: len(receiver.taken) >= 3, 10)
    await runner.cleanup()

    assert [event["subject"] for event in receiver.taken] == [first.id, second.id, third.id]
    assert {(event["specversion"], event["type"]) for event in receiver.taken} == {("1.0", "duecast.accepted")}
    after = receiver.taken[0]["data"]["number"]
    assert len({event["id"] for event in streamed}) == len(streamed)
    assert [event["data"]["number"] for event in streamed] == list(range(after + 1, after + 1 + len(streamed)))
    assert receiver.taken[1] in streamed
    assert "duecast.leader" in {event["type"] for event in streamed}
    assert not bugs(lab)
