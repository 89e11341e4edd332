"""A client written from docs/api.md alone, which writes down every exchange."""

import asyncio
import itertools
import json
import random
import socket
import ssl
import time
from collections.abc import AsyncIterator, Coroutine, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp

from checks.outside.record import Ask, Call, Json, Record

NO_ANSWER = (aiohttp.ClientError, OSError, TimeoutError)
_INDEFINITE = (0, 202, 424, 429, 503)
_CALL_S, _ASK_S, _NEXT_CONTROLLER_S = 12.0, 90.0, 1.0


class Doors(NamedTuple):
    """The ways into a cluster."""

    controllers: Mapping[str, str]
    tokens: Mapping[str, str]
    certificates: Path
    member: str
    mover: str
    root: Path
    """Of site `a`, like the mover."""


class Api:
    def __init__(self, doors: Doors, session: aiohttp.ClientSession, record: Record, tasks: asyncio.TaskGroup) -> None:
        self.doors, self.session, self._record, self._tasks, self._tokens = doors, session, record, tasks, doors.tokens
        self.urls = {name: f"https://{address}/v1" for name, address in doors.controllers.items()}

    def credentials(self, role: str) -> dict[str, str]:
        return {"Authorization": f"Bearer {self._tokens[role]}"}

    def meanwhile(self, calls: Coroutine[None, None, object]) -> None:
        self._tasks.create_task(calls)

    async def call(
        self, purpose: str, controller: str, route: str, body: Json | None, key: str | None, headers: dict[str, str]
    ) -> Call:
        """`route` is a method and a path, as in `GET /status`."""
        method, path = route.split()
        headers = headers | ({"Idempotency-Key": key} if key else {})
        call = Call(purpose, controller, key, time.time(), 0.0, 0, {})
        try:
            async with (
                asyncio.timeout(_CALL_S),
                self.session.request(method, self.urls[controller] + path, json=body, headers=headers) as response,
            ):
                text = await response.text()
            answer = json.loads(text) if text.startswith("{") else {"text": text}
            answer.pop("hops", None)
            call.status, call.body = response.status, answer
            call.clock = response.headers.get("Duecast-Clock", "")
        except NO_ANSWER as error:
            call.body = {"error": repr(error)}
        call.answered_s = time.time()
        self._record.calls.append(call)
        return call

    async def ask(
        self, purpose: str, route: str, body: Json | None = None, key: str | None = None, role: str = "submitter"
    ) -> Ask:
        """Goes on to the next controller after a second of silence. Overtaken calls run on, and are recorded."""
        ask = Ask(purpose, route, key, body, time.time(), 0.0, 0, {})
        controllers = itertools.cycle(random.sample(list(self.urls), len(self.urls)))
        pending: set[asyncio.Task[Call]] = set()
        while not ask.status and time.time() < ask.sent_s + _ASK_S:
            call = self.call(purpose, next(controllers), route, body, key, self.credentials(role))
            pending.add(self._tasks.create_task(call))
            done, pending = await asyncio.wait(pending, timeout=_NEXT_CONTROLLER_S, return_when="FIRST_COMPLETED")
            if definite := [task.result() for task in done if task.result().status not in _INDEFINITE]:
                ask.status, ask.body = definite[0].status, definite[0].body
            elif done:
                await asyncio.sleep(0.2)
        ask.answered_s = time.time()
        self._record.asks.append(ask)
        return ask

    async def events(self, controller: str, after: int = 0) -> AsyncIterator[Json]:
        """Resumes after every break, until it is cancelled."""
        while True:
            url = f"{self.urls[controller]}/events/stream?after={after}"
            try:
                async with self.session.get(url, headers=self.credentials("viewer")) as response:
                    async for line in response.content:
                        if line.startswith(b"data:"):
                            event = json.loads(line[5:])["data"]
                            after = event["number"]
                            yield event
            except NO_ANSWER:
                pass
            await asyncio.sleep(0.2)


def open_session(doors: Doors) -> aiohttp.ClientSession:
    trust = ssl.create_default_context(cafile=doors.certificates / "authority.crt")
    connector = aiohttp.TCPConnector(ssl=trust, limit=0, socket_factory=_probing_socket)
    return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout())


def _probing_socket(address: tuple[Any, ...]) -> socket.socket:
    """A machine that loses its power closes no connection, so a stream would wait for it for ever."""
    made = socket.socket(*address[:3])
    made.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in (socket.TCP_KEEPIDLE, 1), (socket.TCP_KEEPINTVL, 1), (socket.TCP_KEEPCNT, 60):
        made.setsockopt(socket.IPPROTO_TCP, option, value)
    return made
