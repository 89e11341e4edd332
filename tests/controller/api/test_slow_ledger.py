"""The shell around a real core, with a ledger whose commits take as long as the test says."""

import asyncio
from collections.abc import Mapping
from types import SimpleNamespace
from typing import Any

import msgspec

from duecast.controller.api.app import _Api
from duecast.controller.api.operations import OPERATIONS
from duecast.model.api import RequestView
from duecast.model.protocol import CLOCK_HEADER
from tests.controller.shell import shell_around
from tests.controller.state_machine.stage import Stage


async def test_a_read_that_is_held_up_past_the_deadline_check_shows_the_miss() -> None:
    stage = Stage("a-b")
    view = stage.promise("a", "b", 10, 60)
    stage.wait(54)

    async def commit(changes: Mapping[str, bytes | None]) -> None:
        await asyncio.sleep(0.1)
        stage.now_s += 2

    call: Any = SimpleNamespace(path={"id": view.id}, token=SimpleNamespace(name="viewer"))
    handle: Any = next(each for each in OPERATIONS if each.name == "get_request").handle
    async with shell_around(stage, commit=commit) as shell:
        shell.commits.save("anything", b"")
        answer = await handle(shell, call)
    assert answer
    assert [each.state for each in msgspec.json.decode(answer, type=RequestView).destinations] == ["will_miss"]
    assert shell.commits.delay_s > 0.19


async def test_an_answer_whose_commit_is_the_last_of_its_term_still_tells_the_time() -> None:
    async def handle(*_: object) -> bytes:
        controller.leadership = None
        return b"{}"

    controller: Any = SimpleNamespace(leadership=SimpleNamespace(clock=SimpleNamespace(now_s=lambda: 7.0)))
    operation: Any = SimpleNamespace(read=lambda *_: None, handle=handle, answer=dict)
    unused: Any = None
    assert float((await _Api(controller)._answer(operation, unused, b"", unused)).headers[CLOCK_HEADER]) == 7.0
