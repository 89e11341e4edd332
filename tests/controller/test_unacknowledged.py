"""The two commits of a yes that is due soon."""

import asyncio
import os
import time
from collections.abc import Mapping
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

from duecast.controller.replication.commits import Commits
from duecast.controller.telemetry.metrics import Metrics
from duecast.model.api import Submission
from duecast.model.errors import Unavailable
from duecast.model.orders import Orders
from duecast.model.settings import Settings
from tests.cluster.fixtures import SQUARE, Labs, publish_noise
from tests.controller.records import bugs, record_of
from tests.controller.state_machine.stage import CALLER, Stage


async def test_orders_go_between_the_commits_and_each_commit_serves_two_answers() -> None:
    stage, done = Stage("a-b"), asyncio.Event()
    story: list[str] = []

    def ask(key: str) -> None:
        submission = Submission(dataset=stage.publish("a", 10).id, destinations=("b",), within_s=120)
        assert stage.core.submit(submission, key, CALLER, stage.now_s).promised
        commits.once_saved(lambda: story.append(key))

    async def commit(changes: Mapping[str, bytes | None]) -> None:
        story.append("commit")
        if story.count("commit") == 1:
            ask("second")
        elif story.count("commit") == 2:
            commits.once_saved(lambda: story.append("read"))
            commits.once_saved(done.set)
            assert "accepted" not in [event.kind for event in commits.released_after(commits.first_event - 1, 100)]

    def send(orders: Mapping[str, Orders]) -> None:
        story.extend(["orders"] if orders else [])

    term: Any = SimpleNamespace(commit=commit, holds=lambda: True)
    clock: Any = SimpleNamespace(now_s=lambda: stage.now_s)
    commits = Commits(term, clock, Metrics(), send)
    ask("first")
    async with asyncio.timeout(10), asyncio.TaskGroup() as tasks:
        loop = tasks.create_task(commits.run(stage.core))
        await done.wait()
        loop.cancel()
    assert story == ["commit", "orders", "commit", "orders", "first", "commit", "second", "read"]


@pytest.mark.cluster
@pytest.mark.parametrize("signal", ["SIGKILL", "SIGSTOP"])
def test_a_yes_that_is_committed_twice_is_kept_with_no_leader_and_a_late_retry_gets_it(
    labs: Labs, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, signal: str
) -> None:
    monkeypatch.setitem(os.environ, "DUECAST_CRASH_FILE", str(crash_file := tmp_path / "crash"))
    lab = labs.start(SQUARE, Settings(slot_s=4, chunk_bytes=50_000), shaped=False, controllers=1, members=1)
    submission = Submission(dataset=publish_noise(lab, "a", "data", 200_000).id, destinations=("d",), within_s=8)
    pid = lab.daemons.pid(leader := lab.leader())
    crash_file.write_text(f"answer-vouched {signal}")
    due_s = time.time() + 8
    with pytest.raises(Unavailable):
        lab.client.submit(submission, "once")
    assert Path(f"{crash_file}.{pid}").exists()
    time.sleep(max(0, due_s - time.time()))
    (landing,) = record_of(lab, "d", "complete")
    (lab.daemons.restart if signal == "SIGKILL" else lab.daemons.wake)(leader)
    lab.wait_ready()
    view = lab.client.submit(submission, "once")
    assert view.promised
    assert landing["t"] < view.promised.timestamp()
    assert lab.client.wait(view, timeout_s=20).state == "complete"
    assert [event.kind for event in lab.client.events() if event.request] == ["accepted", "complete"]
    assert not bugs(lab)


@pytest.mark.cluster
def test_a_retry_gets_a_no_if_nobody_led_until_it_was_too_late(
    labs: Labs, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setitem(os.environ, "DUECAST_CRASH_FILE", str(crash_file := tmp_path / "crash"))
    lab = labs.start(SQUARE, Settings(slot_s=4, chunk_bytes=50_000), shaped=False, controllers=1, members=1)
    submission = Submission(dataset=publish_noise(lab, "a", "data", 200_000).id, destinations=("d",), within_s=8)
    crash_file.write_text("answer-saved SIGKILL")
    due_s = time.time() + 8
    with pytest.raises(Unavailable):
        lab.client.submit(submission, "once")
    time.sleep(max(0, due_s - time.time()))
    lab.daemons.restart(*lab.names.controllers)
    lab.wait_ready()
    view = lab.client.submit(submission, "once")
    assert view.refusal
    assert "leader failed" in view.refusal.reason
    assert [event.kind for event in lab.client.events() if event.request] == ["refused"]
    assert not record_of(lab, "d", "transfer")
    assert not bugs(lab)
