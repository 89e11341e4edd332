"""Nobody gets in where they don't belong."""

import asyncio
import hashlib
import os
import re
import signal
import ssl
import tomllib
import uuid
from contextlib import AbstractAsyncContextManager, suppress
from typing import Any

import aiohttp
import msgspec
import pytest
import tomli_w

from duecast.client import Client
from duecast.config import load_cluster, split_address
from duecast.controller.api.operations import OPERATIONS
from duecast.lab import Lab
from duecast.model.api import Submission
from duecast.model.errors import Denied
from duecast.model.orders import Holding, Inventory, Orders
from duecast.net import tls
from duecast.net.certificates import issue
from duecast.net.patches import WANTED, Patches
from tests.cluster.fixtures import eventually, publish_noise
from tests.controller.records import bugs, log_of, session, standby

pytestmark = pytest.mark.cluster

FORBIDDEN = {
    "viewer": {"submit", "cancel", "publish", "verify", "declare", "remove_replica"},
    "submitter": {"declare", "remove_replica"},
    "admin": set(),
}


def rewrite_and_reload(lab: Lab, text: str, logged: str) -> None:
    lab.layout.daemons_file.write_text(text)
    for name in lab.names.controllers:
        before = len(log_of(lab, name, logged))
        os.kill(lab.daemons.pid(name), signal.SIGHUP)
        eventually(lambda: len(log_of(lab, name, logged)) > before, 10, "the reload")  # noqa: B023


@pytest.mark.parametrize("role", [None, *FORBIDDEN])
async def test_each_role_may_do_only_its_part(lab: Lab, role: Any) -> None:
    for name in lab.names.controllers:
        async with session(lab, name, role) as direct:
            statuses = {
                each.name: (await direct.request(each.method, re.sub(r"{\w+}", "none", each.path))).status
                for each in OPERATIONS
            }
            if role is None:
                statuses |= {path: (await direct.get(path)).status for path in ("/metrics", "/v1/events/stream")}
                assert set(statuses.values()) == {401}
            else:
                assert {name for name, status in statuses.items() if status in (401, 403)} == FORBIDDEN[role]


def test_tokens_come_and_go_without_a_restart_and_cancel_only_for_their_tenant(lab: Lab) -> None:
    original = lab.layout.daemons_file.read_text()
    file = tomllib.loads(original)
    sha256 = hashlib.sha256(b"new").hexdigest()
    file["tokens"].append({"name": "guest", "role": "submitter", "tenant": "guests", "sha256": sha256})
    submission = Submission(dataset=publish_noise(lab, "a", "slow", 20_000_000).id, destinations=("b",), within_s=600)
    with Client.from_cluster(lab.cluster, "new") as guest:
        rewrite_and_reload(lab, tomli_w.dumps(file), "read 5 tokens")
        ours, theirs, also_theirs = lab.client.submit(submission), guest.submit(submission), guest.submit(submission)
        with pytest.raises(Denied, match="tenant"):
            guest.cancel(ours.id)
        ended = guest.cancel(theirs.id), lab.client.cancel(also_theirs.id), lab.client.cancel(ours.id)
        assert {view.state for view in ended} == {"cancelled"}

        rewrite_and_reload(lab, "not a cluster file", "kept the old tokens")
        guest.status()
        rewrite_and_reload(lab, original, "read 4 tokens")
        with pytest.raises(Denied):
            guest.status()


def test_a_renewed_certificate_is_served_without_a_restart(lab: Lab) -> None:
    address = split_address(lab.cluster.controllers[name := lab.leader()].address)
    before = ssl.get_server_certificate(address)
    issue(load_cluster(lab.layout.daemons_file), renew=(name,))
    rewrite_and_reload(lab, lab.layout.daemons_file.read_text(), "the certificates again")
    assert ssl.get_server_certificate(address) != before


def as_site(lab: Lab, controller: str, site: str = "idle") -> AbstractAsyncContextManager[aiohttp.ClientSession]:
    return session(lab, controller, None, tls.client_context(lab.cluster.certificates, ("site", site)))


def inventory(site: str = "idle", holdings: dict[str, Holding] | None = None) -> bytes:
    return msgspec.msgpack.encode(Inventory(site, uuid.uuid4().hex, 0, True, holdings or {}, 10**9))


async def orders_until_dropped(socket: aiohttp.ClientWebSocketResponse) -> list[Any]:
    async with asyncio.timeout(3):  # sooner than a silent mover is dropped
        return [message.data async for message in socket if message.type is aiohttp.WSMsgType.BINARY]


async def test_only_a_mover_may_connect_and_only_to_the_leader(lab: Lab) -> None:
    leader = lab.leader()
    controller = tls.client_context(lab.cluster.certificates, ("controller", leader))
    callers = (
        (session(lab, leader), 403),
        (session(lab, leader, None, controller), 403),
        (as_site(lab, standby(lab)), 503),
    )
    for caller, status in callers:
        async with caller as direct:
            with pytest.raises(aiohttp.WSServerHandshakeError) as raised:
                await direct.ws_connect("/v1/mover")
        assert raised.value.status == status
        assert raised.value.headers
        assert raised.value.headers["Duecast-Leader"] == leader


async def test_a_mover_can_speak_only_for_its_own_site(lab: Lab) -> None:
    publish_noise(lab, "a", "precious", 1000)
    async with as_site(lab, leader := lab.leader()) as mover, mover.ws_connect("/v1/mover") as socket:
        await socket.send_bytes(inventory("a"))  # "a holds nothing"
        assert await orders_until_dropped(socket) == []
    assert log_of(lab, leader, "idle: it spoke for 'a'")
    assert lab.client.submit(Submission(dataset="precious", destinations=("b",), within_s=60)).promised


async def test_the_newest_connection_of_a_site_gets_its_orders(lab: Lab) -> None:
    async with as_site(lab, lab.leader()) as mover, mover.ws_connect("/v1/mover") as old:
        await old.send_bytes(inventory())
        await old.receive()
        async with mover.ws_connect("/v1/mover") as new, asyncio.timeout(5):
            await new.send_bytes(inventory())
            await orders_until_dropped(old)
            while (message := await new.receive()).type is aiohttp.WSMsgType.TEXT:
                assert float(message.data) == pytest.approx(lab.client.now_s(), abs=5)
        assert msgspec.msgpack.decode(message.data, type=Orders).site == "idle"


async def test_a_mover_that_asks_for_patches_gets_only_what_has_changed(lab: Lab) -> None:
    async with as_site(lab, lab.leader()) as mover, mover.ws_connect(f"/v1/mover?{WANTED}") as socket:
        frames, patches = list[bytes](), Patches()
        while len(frames) < 2:
            await socket.send_bytes(inventory())
            while (message := await socket.receive(timeout=5)).type is aiohttp.WSMsgType.TEXT:
                pass
            frames.append(message.data)
    assert [msgspec.msgpack.decode(patches.apply(frame, 10**6), type=Orders).site for frame in frames] == ["idle"] * 2
    assert len(frames[1]) < len(frames[0]) / 2


async def test_movers_that_hang_up_in_the_handshake_are_no_bug(lab: Lab) -> None:
    leader, context = lab.leader(), tls.client_context(lab.cluster.certificates, ("site", "idle"))
    host, port = split_address(lab.cluster.controllers[leader].address)
    for _ in range(10):
        _, writer = await asyncio.open_connection(host, port, ssl=context)
        lab.daemons.freeze(leader)  # so that it reads the call and its end together
        writer.write(
            b"GET /v1/mover HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: websocket\r\n"
            b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
        )
        writer.close()
        await asyncio.sleep(0.01)
        lab.daemons.wake(leader)
        with suppress(OSError):
            await writer.wait_closed()
    lab.client.status()
    assert not bugs(lab)


async def test_nonsense_from_a_mover_harms_nobody(lab: Lab) -> None:
    known = publish_noise(lab, "a", "known", 1000).id
    odd = Holding(((9, 2),), True), Holding(((0, 65536),), True), Holding((), True)
    frames = [b"", b"\xc1", b"\x91" * 100_000, inventory()[:-3]]
    frames += [inventory(holdings={id: holding}) for id in (known, "unknown") for holding in odd]
    wild = Inventory("idle", "wild", 0, True, {}, 0, float("nan"), (2**62, 2**62), {"mars": 5, "c": 2**62})
    async with as_site(lab, lab.leader()) as mover:
        for frame in *frames, msgspec.msgpack.encode(wild), inventory():
            async with mover.ws_connect("/v1/mover") as socket:
                await socket.send_bytes(frame)
                await socket.receive()
    request = lab.client.submit(Submission(dataset=known, destinations=("c",), within_s=60))
    assert lab.client.wait(request, timeout_s=60).state == "complete"
