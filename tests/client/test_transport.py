import asyncio
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from duecast.client import AsyncClient, Client, transport
from duecast.model.api import DatasetView, RequestPage, Submission
from duecast.model.errors import Conflict, Denied, Invalid, NotFound, Unavailable
from duecast.model.protocol import LEADER_HEADER
from duecast.net import tls
from tests.client.fakes import Fakes, answering, failing, frozen, in_turn, view

SUBMISSION = Submission(dataset="data", destinations=("b",), within_s=60)


async def test_a_frozen_controller_is_raced_with_the_same_key_and_then_avoided(
    fakes: Fakes, client: AsyncClient
) -> None:
    fakes.all(answering(view(), headers={LEADER_HEADER: "one"}))
    fakes.behaviours["one"] = frozen
    assert await client.submit(SUBMISSION) == view()
    (first, key), (second, same_key) = fakes.calls[:2]
    assert (first, second) == ("one", "two")
    assert key
    assert key == same_key

    fakes.calls.clear()
    await client.submit(SUBMISSION)
    assert fakes.calls[0][0] != "one"
    assert fakes.calls[0][1] != key


async def test_a_controller_that_answers_other_calls_is_raced_only_much_later(
    fakes: Fakes, client: AsyncClient, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(transport, "SLOW_S", 2.0)
    fakes.all(answering(view()))
    fakes.behaviours["one"] = in_turn(frozen, answering(view()))
    began_s, slow = time.monotonic(), asyncio.create_task(client.submit(SUBMISSION))
    while not slow.done():
        if fakes.calls:
            await client.get("r1")
        await asyncio.sleep(0.05)
    assert await slow == view()
    assert time.monotonic() - began_s >= 2


async def test_it_goes_straight_to_the_leader_once_told(fakes: Fakes, client: AsyncClient) -> None:
    fakes.all(answering(view(), headers={LEADER_HEADER: "three"}))
    await client.get("r1")
    await client.get("r1")
    assert fakes.calls == [("one", None), ("three", None)]


async def test_it_asks_until_a_leader_is_elected(fakes: Fakes, client: AsyncClient) -> None:
    fakes.all(in_turn(*[failing(503)] * 7, answering(view())))
    assert await client.submit(SUBMISSION, "k") == view()
    assert {key for _, key in fakes.calls} == {"k"}


async def test_with_no_answer_it_gives_up_and_names_the_key(
    fakes: Fakes, client: AsyncClient, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(transport, "PATIENCE_S", 1.0)
    fakes.all(frozen)
    with pytest.raises(Unavailable, match=r"outcome is unknown.*same key, k7"):
        await client.submit(SUBMISSION, "k7")


async def test_when_told_to_slow_down_it_does_not_try_the_other_doors(fakes: Fakes, client: AsyncClient) -> None:
    fakes.all(in_turn(*[failing(429)] * 5, answering(view())))
    await client.get("r1")
    assert fakes.calls == [("one", None)] * 6


@pytest.mark.parametrize(
    ("status", "error"), [(400, Invalid), (401, Denied), (404, NotFound), (409, Conflict), (500, Unavailable)]
)
async def test_a_definite_error_is_not_retried(
    fakes: Fakes, client: AsyncClient, status: int, error: type[Exception]
) -> None:
    fakes.all(failing(status, "deadline: is past", "deadline"))
    with pytest.raises(error, match=r"^deadline: is past$"):
        await client.submit(SUBMISSION)
    assert len(fakes.calls) == 1


async def test_publishing_asks_again_while_the_mover_hashes(fakes: Fakes, client: AsyncClient) -> None:
    fakes.all(in_turn(answering(None, 202), answering(None, 202), answering(DatasetView(view().dataset, "a", ()))))
    assert await client.publish("a", "/data") == view().dataset
    assert len(fakes.calls) == 3
    assert len(set(fakes.calls)) == 1


async def test_the_blocking_client_turns_pages_and_closes_what_was_left_open(fakes: Fakes) -> None:
    def use() -> int:
        with Client.from_cluster(fakes.cluster, "token") as client:
            next(client.requests())
            return len(list(client.requests()))

    more, last = answering(RequestPage((view(), view()), "r1")), answering(RequestPage((view(),), None))
    fakes.all(in_turn(more, more, last))
    assert await asyncio.to_thread(use) == 3


def test_a_call_that_was_given_up_leaves_no_socket_behind(fakes: Fakes, monkeypatch: pytest.MonkeyPatch) -> None:
    """A frozen controller never answers TLS's goodbye either."""
    monkeypatch.setattr(transport, "PATIENCE_S", 1.0)
    folder = fakes.cluster.certificates
    context = tls.server_context(folder, "controller", "one", anonymous_clients=True)
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as threads:
        accepting = threads.submit(lambda: context.wrap_socket(listener.accept()[0], server_side=True))
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        with Client([address], tls.authority_path(folder), "token") as client, pytest.raises(Unavailable):
            client.status()
        with accepting.result():
            assert listener.getsockname() not in [each.raddr for each in psutil.Process().net_connections()]
