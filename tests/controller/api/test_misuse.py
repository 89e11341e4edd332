"""One caller, with or without a token, can neither stop the others' answers nor change what they ask for."""

import asyncio
import gzip
import itertools
import socket
import ssl
import time
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, suppress

import aiohttp
import msgspec
import psutil
import pytest

from duecast.client import Client
from duecast.config import split_address
from duecast.lab import Lab
from duecast.lab.files import write_noise
from duecast.model.api import CapacityChange, Submission
from duecast.model.chunks import MAX_CHUNKS
from duecast.model.errors import Invalid, NotFound
from duecast.model.orders import Holding, Inventory
from duecast.mover.transfer.dialer import cut
from duecast.net import tls
from tests.cluster.fixtures import RATE_BPS, publish_noise
from tests.controller.api.test_access import as_site, inventory
from tests.controller.records import session

pytestmark = pytest.mark.cluster


@pytest.fixture
def other(lab: Lab) -> Iterator[Client]:
    """A submitter of another tenant than `lab.client`'s."""
    with Client.from_cluster(lab.cluster, lab.tenant_tokens["other"]) as client:
        yield client


def ask(dataset: str, *destinations: str) -> Submission:
    return Submission(dataset=dataset, destinations=destinations or ("b",), within_s=600)


def test_nothing_that_another_tenant_publishes_changes_what_a_name_or_an_id_means(lab: Lab, other: Client) -> None:
    ours = publish_noise(lab, "a", "ranker", 1000)
    theirs = write_noise(lab.layout.root("a") / "theirs" / "file", 2000).parent
    for name in "ranker", ours.id[:6], ours.id[:12], ours.id[:63]:
        published = other.publish("a", theirs, name)
        assert lab.client.submit(ask(name)).dataset == ours
        assert other.submit(ask(name)).dataset == published


def test_only_a_whole_id_asks_for_another_tenants_dataset(lab: Lab, other: Client) -> None:
    ours = publish_noise(lab, "a", "private", 1000)
    for text in "private", ours.folder, ours.id[:12]:
        with pytest.raises(NotFound):
            other.submit(ask(text))
    assert other.submit(ask(ours.id)).dataset == ours


def test_publishing_another_tenants_content_again_changes_nothing_for_that_tenant(lab: Lab, other: Client) -> None:
    old = lab.client.publish("a", write_noise(lab.layout.root("a") / "v1" / "file", 1000).parent, "model")
    new = lab.client.publish("a", write_noise(lab.layout.root("a") / "v2" / "file", 2000).parent, "model")
    assert other.publish("a", lab.layout.root("a") / "v1", "model") == old
    assert lab.client.wait(lab.client.submit(ask("model", "c")), timeout_s=60).dataset == new
    copy = lab.layout.root("c") / "v2"
    lab.layout.replica("c", new).rename(copy)
    assert other.publish("c", copy, "model") == new
    assert (lab.client.dataset("model").source, other.dataset("model").source) == ("a", "c")
    assert lab.client.wait(lab.client.submit(ask("model")), timeout_s=60).dataset == new


def test_a_name_that_is_also_the_start_of_an_id_is_not_guessed_at(lab: Lab) -> None:
    first = publish_noise(lab, "a", "first", 1000)
    second = publish_noise(lab, "a", first.id[:12], 1000)
    with pytest.raises(Invalid, match="also the start of the id"):
        lab.client.submit(ask(first.id[:12]))
    assert [lab.client.dataset(each.folder).dataset for each in (first, second)] == [first, second]


def test_a_link_cannot_be_declared_faster_than_the_cluster_file_says(lab: Lab) -> None:
    for neighbour, failure in itertools.product(("b", None), (False, True)):
        with pytest.raises(Invalid, match="cluster file"):
            lab.client.declare(CapacityChange("a", neighbour, 100 * RATE_BPS, failure=failure))
    assert max(link.declared_bps for link in lab.client.status().links) == RATE_BPS


async def test_datasets_can_be_listed_a_page_at_a_time(lab: Lab) -> None:
    ids = {publish_noise(lab, "a", f"listed-{number}", 10).id for number in range(3)}
    async with session(lab, lab.leader(), "viewer") as direct:
        whole = await (await direct.get("/v1/datasets")).json()
        first = await (await direct.get("/v1/datasets?limit=2")).json()
        rest = await (await direct.get("/v1/datasets", params={"after": first[-1]["dataset"]["id"]})).json()
    assert ids <= {view["dataset"]["id"] for view in whole}
    assert (len(first), [view["dataset"] for view in first + rest]) == (2, [view["dataset"] for view in whole])


async def test_a_compressed_body_is_inflated_only_up_to_the_limit(lab: Lab) -> None:
    question = b'{"source": "a", "destinations": ["b"], "size_bytes": 1, "asap": true}'
    async with session(lab, lab.leader(), "viewer") as direct:
        for body, status in (question, 200), (b" " * 10**8 + question, 400):
            answer = await direct.post("/v1/quotes", data=gzip.compress(body), headers={"Content-Encoding": "gzip"})
            assert answer.status == status


@asynccontextmanager
async def attack(attacker: Callable[[], Awaitable[None]], connections: int) -> AsyncIterator[None]:
    """Each connection is made again whenever the daemon ends it."""

    async def persist() -> None:
        while True:
            with suppress(OSError, aiohttp.ClientError):
                await attacker()
            await asyncio.sleep(0.01)

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(persist()) for _ in range(connections)]
        await asyncio.sleep(1)
        yield
        for task in tasks:
            task.cancel()


async def send_for_ever(address: str, context: ssl.SSLContext, head: bytes, part: bytes) -> None:
    """On a plain socket, since asyncio's transport may not close its own before the test ends."""
    with socket.socket() as raw:
        raw.setblocking(False)
        await asyncio.get_running_loop().sock_connect(raw, split_address(address))
        talker = context.wrap_socket(raw, server_hostname="anyone", do_handshake_on_connect=False)
    with talker:
        for data in itertools.chain([head], itertools.repeat(part)):
            while data:
                with suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
                    data = data[talker.send(data) :]
                await asyncio.sleep(0.01)


async def cpu_share_while_others_are_served(lab: Lab, daemon: str, name: str) -> float:
    """The share of one core that the daemon takes, while a copy is made over new connections."""

    def copy() -> None:
        with Client.from_cluster(lab.cluster, lab.tokens["admin"]) as client:
            dataset = client.publish("a", write_noise(lab.layout.root("a") / name / "file", 1000).parent)
            assert client.wait(client.submit(ask(dataset.id)), timeout_s=30).state == "complete"

    process = psutil.Process(lab.daemons.pid(daemon))
    began_s, before_s = time.monotonic(), sum(process.cpu_times()[:2])
    await asyncio.gather(asyncio.to_thread(copy), asyncio.sleep(3))
    return (sum(process.cpu_times()[:2]) - before_s) / (time.monotonic() - began_s)


async def test_an_anonymous_connection_carries_one_request(lab: Lab) -> None:
    address = split_address(lab.cluster.controllers[lab.leader()].address)
    reader, writer = await asyncio.open_connection(*address, ssl=tls.client_context(lab.cluster.certificates))
    writer.write(b"GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n" * 100)
    assert (await asyncio.wait_for(reader.read(), 10)).count(b"200 OK") == 1
    tls.abort(writer.transport)


async def test_a_huge_inventory_is_not_read(lab: Lab) -> None:
    scattered = Holding(tuple((chunk, chunk + 1) for chunk in range(0, MAX_CHUNKS, 2)))
    huge = inventory(holdings={f"{number:064x}": scattered for number in range(90)})
    assert len(huge) > 20_000_000
    async with as_site(lab, lab.leader()) as mover, mover.ws_connect("/v1/mover") as socket:
        with suppress(OSError):
            await socket.send_bytes(huge)
        assert (await socket.receive(timeout=10)).type not in (aiohttp.WSMsgType.TEXT, aiohttp.WSMsgType.BINARY)


@pytest.mark.parametrize("flood", ["inventories", "knocks", "pings"])
async def test_a_mover_that_floods_takes_a_bounded_share_of_the_leader(lab: Lab, flood: str) -> None:
    known, numbers = publish_noise(lab, "a", f"known-{flood}", 1000).id, itertools.count()
    holdings = {known: Holding(((0, MAX_CHUNKS),) * 30_000)} | {f"{n:064x}": Holding(((0, 1),)) for n in range(10_000)}
    costly = msgspec.Raw(msgspec.msgpack.encode(holdings))

    async def send() -> None:
        socket = await mover.ws_connect("/v1/mover?wait")
        try:
            while True:
                if flood == "inventories":
                    head = msgspec.to_builtins(Inventory("idle", flood, next(numbers), True, {}, 10**9, time.time()))
                    await socket.send_bytes(msgspec.msgpack.encode(head | {"holdings": costly}))
                else:
                    for _ in range(2000):
                        await (socket.ping() if flood == "pings" else socket.send_str(""))
                await asyncio.sleep(0.001)
        finally:
            await cut(socket)

    async with as_site(lab, leader := lab.leader()) as mover, attack(send, 1):
        assert await cpu_share_while_others_are_served(lab, leader, flood) < 0.8


def chunked(*parts: bytes) -> bytes:
    return b"".join(b"%x\r\n%s\r\n" % (len(part), part) for part in parts)


@pytest.mark.parametrize("body", ["deflate", "tiny-chunks"])
@pytest.mark.parametrize("target", ["controller", "mover", "controller-with-token"])
async def test_endless_bodies_take_a_bounded_share_of_a_daemon(lab: Lab, target: str, body: str) -> None:
    daemon = "a" if target == "mover" else lab.leader()
    address = lab.cluster.sites["a"].address if target == "mover" else lab.cluster.controllers[daemon].address
    head = b"POST /v1/requests HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n"
    head += f"Authorization: Bearer {lab.tokens['submitter']}\r\n".encode() * target.endswith("token")
    if body == "deflate":
        packer = zlib.compressobj()
        first, again = (packer.compress(bytes(10**7)) + packer.flush(zlib.Z_FULL_FLUSH) for _ in range(2))
        head, part = head + b"Content-Encoding: deflate\r\n\r\n" + chunked(first), chunked(again)
    else:
        head, part = head + b"\r\n", chunked(b" ") * 5000
    context = tls.client_context(lab.cluster.certificates)
    context.check_hostname = False
    async with attack(lambda: send_for_ever(address, context, head, part), 100):
        assert await cpu_share_while_others_are_served(lab, daemon, f"{target}-{body}") < 0.8
