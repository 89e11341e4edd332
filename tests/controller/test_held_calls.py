"""Which calls a new leader holds back while it waits for a site."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from types import SimpleNamespace
from typing import Any

from duecast.controller.api.operations import OPERATIONS, EventFilter, RequestFilter
from duecast.model.api import Submission
from duecast.model.protocol import LINGER_S
from tests.controller.shell import shell_around
from tests.controller.state_machine.stage import CALLER, Stage


@asynccontextmanager
async def serving(stage: Stage) -> AsyncIterator[Callable[..., asyncio.Task[bytes]]]:
    """The real handlers, queue and commits around the stage's core. Gives a function that starts a call."""

    def call(name: str, given: object = None, **path: str) -> asyncio.Task[bytes]:
        handle: Any = next(each.handle for each in OPERATIONS if each.name == name)
        asked = SimpleNamespace(token=CALLER, path=path, given=given, same_as=None)
        return tasks.create_task(handle(leadership, asked))

    async with asyncio.timeout(10), shell_around(stage) as leadership, asyncio.TaskGroup() as tasks:
        yield call


async def test_no_other_call_waits_for_the_decision_on_an_inherited_yes() -> None:
    stage = Stage("a-b a-c")
    older, dataset = stage.promise("a", "b", 10, 4000), stage.publish("a", 10)
    submission = Submission(dataset=dataset.id, destinations=("c",), within_s=120)
    unacknowledged = stage.core.submit(submission, "key", CALLER, stage.now_s)
    stage.save()
    stage.silent = {"c"}
    stage.fail_over()
    async with serving(stage) as call:
        calls = call("events", EventFilter()), call("list_requests", RequestFilter()), call("get_request", id=older.id)
        for answer in await asyncio.gather(*calls):
            assert older.id.encode() in answer
            assert unacknowledged.id.encode() not in answer


async def test_who_follows_the_events_does_not_wait_behind_the_other_calls_of_its_token() -> None:
    stage = Stage("a-b")
    view, heard = stage.promise("a", "b", 10, 120), len(stage.events)
    stage.core.requests = lambda *_, **__: time.sleep(0.001)  # type: ignore[method-assign,assignment]
    async with serving(stage) as call:
        for linger_s in 0, LINGER_S:  # the second poll has given up waiting for news when the backlog comes
            poll = call("events", EventFilter(heard, linger=True))
            await asyncio.sleep(max(0, linger_s - 0.02))
            backlog = [call("list_requests", RequestFilter()) for _ in range(1000)]
            if not linger_s:
                stage.core.cancel(view.id, CALLER, stage.now_s)
            assert (b"cancelled" in await poll) == (not linger_s)
            assert not backlog[-1].done()
            await asyncio.gather(*backlog)
            heard += 1


async def test_a_request_whose_deadline_check_is_put_off_is_not_shown_as_safe() -> None:
    stage = Stage("a-b a-c")
    view = stage.promise("a", "b", 10, 120)
    stage.now_s, stage.silent = stage.now_s + 119, {"b"}
    stage.fail_over()
    async with serving(stage) as call:
        read = call("get_request", id=view.id)
        await asyncio.wait([read], timeout=0.1)
        assert not read.done()
        stage.wait(3)
        assert b"site b is down" in await read
