"""The worker pool: calls in other processes, and workers with a channel."""

import asyncio
import os
import select
import signal
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import psutil
import pytest

from duecast.mover.workers import BEAT_S, MAX_MISSED_BEATS, Channel, Workers
from tests.mover.rig import until


@pytest.fixture
def workers() -> Iterator[Workers]:
    yield (pool := Workers())
    pool.close()


def test_a_call_runs_in_another_process_and_returns_or_raises(workers: Workers) -> None:
    assert workers.call(os.getpid) == workers.call(os.getpid) != os.getpid()
    with pytest.raises(FileNotFoundError):
        workers.call(partial(os.stat, "/no/such/file"))
    with ThreadPoolExecutor(4) as threads:
        sizes = [0, 1, 1 << 16, 5 << 20] * 2
        assert list(threads.map(lambda size: len(workers.call(partial(bytes, bytes(size)))), sizes)) == sizes


def test_a_killed_process_fails_its_own_call_and_no_other(workers: Workers) -> None:
    with pytest.raises(ChildProcessError):
        workers.call(partial(signal.raise_signal, signal.SIGKILL))
    idle = psutil.Process(workers.call(os.getpid))
    idle.kill()
    assert workers.call(os.getpid) != idle.pid


def test_a_frozen_process_holds_up_no_call_for_ever(workers: Workers, monkeypatch: pytest.MonkeyPatch) -> None:
    idle = psutil.Process(workers.call(os.getpid))
    threads, limit_s = ThreadPoolExecutor(1), 30
    idle.suspend()
    assert threads.submit(workers.call, os.getpid).result(limit_s) != idle.pid
    server = psutil.Process(workers.call(os.getppid))
    with pytest.raises(ChildProcessError):
        threads.submit(workers.call, partial(signal.raise_signal, signal.SIGSTOP)).result(limit_s)
    server.suspend()
    with monkeypatch.context() as patch:
        patch.setattr("duecast.mover.workers.MAX_STARTING_BEATS", 1)
        with pytest.raises(ChildProcessError):
            threads.submit(workers.call, os.getpid).result(limit_s)
    assert workers.call(os.getppid) != server.pid


def test_a_call_may_wait_long_for_its_disk(workers: Workers) -> None:
    workers.call(partial(time.sleep, (MAX_MISSED_BEATS + 2) * BEAT_S))


def echo(channel: Channel, sockets: list[socket.socket]) -> None:
    with sockets[0] as line:
        channel.send(line.recv(10))
        try:
            while select.select([channel], [], []):
                for message in channel.take():
                    channel.send(message)
        except EOFError:
            channel.send("goodbye")


@pytest.mark.parametrize("apart", [False, True])
async def test_a_worker_gets_its_sockets_and_messages_and_its_last_events_come(workers: Workers, apart: bool) -> None:
    events: list[object] = []
    own, far = socket.socketpair()
    with own:
        own.send(b"hello")
        worker = await workers.start(echo, [far], events.append, apart=apart)
        worker.send(large := bytes(3 << 20))
        await until(lambda: len(events) == 2)
        worker.close()
        await until(lambda: events[-1] is None)
        assert events == [b"hello", large, "goodbye", None]
        assert await asyncio.to_thread(own.recv, 1) == b""
