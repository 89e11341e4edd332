"""The way of a call: token, role, a bound on what one token has under way, then the leader's answer."""

import asyncio
import logging
import time
import zlib
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from functools import partial

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from duecast.config import Role, TokenEntry
from duecast.controller import standing
from duecast.controller.api import openapi, problems, proxy
from duecast.controller.api.calls import Operation
from duecast.controller.api.operations import OPERATIONS
from duecast.controller.api.stream import stream_events
from duecast.controller.console import add_console
from duecast.controller.controller import Controller
from duecast.controller.credentials import require
from duecast.controller.errors import Busy
from duecast.controller.telemetry.metrics import Snapshot
from duecast.model import protocol
from duecast.model.errors import Denied, DuecastError, Invalid, Unavailable
from duecast.model.orders import MAX_INVENTORY_BYTES
from duecast.net import http, patches, tls

audit_log = logging.getLogger("duecast.calls")

UNDER_WAY = 512
"""Calls of one token at one controller. This is what bounds the queues behind it."""
MAX_BODY_BYTES = 1 << 19
MAX_MOVER_SESSIONS = 32
"""How many WebSockets one site may have open at one controller, those through its neighbours included."""


def build_app(controller: Controller) -> web.Application:
    api = _Api(controller)
    app = web.Application(middlewares=[http.guard(api.identify), _as_problems], client_max_size=MAX_BODY_BYTES)
    app.on_response_prepare.append(api.sign_post)
    for operation in OPERATIONS:
        app.router.add_route(operation.method, operation.path, partial(api.call, operation))
    app.router.add_get("/v1/events/stream", api.stream, allow_head=False)
    app.router.add_get("/v1/mover", api.mover)
    app.router.add_get(standing.PATH, api.standing)
    app.router.add_get("/v1/openapi.json", api.describe)
    app.router.add_get("/healthz", api.health)
    app.router.add_get("/readyz", api.readiness)
    app.router.add_get("/metrics", api.metrics)
    add_console(app)
    return app


@web.middleware
async def _as_problems(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except DuecastError as error:
        return problems.from_error(error)
    except web.HTTPClientError as error:
        response = problems.problem(error.status, error.text or error.reason)
        if "Allow" in error.headers:
            response.headers["Allow"] = error.headers["Allow"]
        return response


class _Api:
    def __init__(self, controller: Controller) -> None:
        self._controller = controller
        self._under_way: Counter[str] = Counter()
        self._sessions: Counter[str] = Counter()
        self._rendering = asyncio.Lock()
        self._document = msgspec.json.encode(openapi.document())

    def identify(self, request: web.Request) -> str | None:
        """Names the caller whose throttle a request falls under. A standby throttles the calls that it passes on."""
        if site := tls.caller(request, "site"):
            return f"site {site}"
        with suppress(Denied):
            return None if _from_controller(request) else f"token {self._authenticate(request).name}"
        return None

    async def call(self, operation: Operation, request: web.Request) -> web.Response:
        began_s, token, body = time.monotonic(), None, b""
        try:
            token = self._authenticate(request)
            self._controller.standing.visited(by_controller=False)
            async with self._admitted(token, operation.role):
                body = await _read(request)
                response = await self._answer(operation, request, body, token)
        except DuecastError as error:
            response = problems.from_error(error)
        self._controller.metrics.answered(operation.name, response.status, time.monotonic() - began_s)
        # Where the call came in, and only once it has an outcome: a storm must not fill the disk.
        if token and operation.changes and response.status not in (202, 429, 503) and not _from_controller(request):
            _record(token, operation, request, body, response.status)
        return response

    async def stream(self, request: web.Request) -> web.StreamResponse:
        async with self._admitted(self._authenticate(request), "viewer"):
            return await stream_events(self._controller, request)

    async def mover(self, request: web.Request) -> web.StreamResponse:
        site = tls.caller(request, "site")
        if site is None or site not in self._controller.cluster.sites:
            raise Denied("only a mover of this cluster may connect here, with its certificate")
        if (mover := request.query.get("mover", site)) not in self._controller.cluster.movers(site):
            raise Denied(f"this controller's cluster file lists no mover {mover[:64]!r} at {site}")
        if self._sessions[mover] >= MAX_MOVER_SESSIONS:
            raise Busy(f"mover {mover} already has {MAX_MOVER_SESSIONS} connections to this controller")
        self._sessions[mover] += 1
        try:
            return await self._converse(site, mover, request)
        finally:
            self._sessions[mover] -= 1

    async def _converse(self, site: str, mover: str, request: web.Request) -> web.StreamResponse:
        controller, patient, patched = self._controller, "wait" in request.query, patches.WANTED in request.query
        if not patient and controller.leadership is None:
            controller.standing.turned_away(site)
            raise Unavailable("this controller does not lead")
        socket = web.WebSocketResponse(compress=False, max_msg_size=MAX_INVENTORY_BYTES, timeout=0)
        try:
            await socket.prepare(request)
        except ConnectionError:  # it hung up before we came to it
            return web.Response(status=400)
        if transport := request.transport:
            try:
                await controller.sessions.serve(site, mover, socket, transport, patched=patched)
            finally:
                tls.abort(transport)  # a closing handshake could wait for ever on a frozen mover
        return socket

    async def standing(self, request: web.Request) -> web.Response:
        if not _from_controller(request):
            raise Denied("only a controller of this cluster may ask this, with its certificate")
        self._controller.standing.visited(by_controller=True)
        leadership = self._controller.leadership
        report = self._controller.standing.report(leading=bool(leadership and leadership.begun))
        return web.Response(body=msgspec.json.encode(report), content_type="application/json")

    async def describe(self, _request: web.Request) -> web.Response:
        return web.Response(body=self._document, content_type="application/json")

    async def health(self, _request: web.Request) -> web.Response:
        return web.json_response({"controller": self._controller.name, "leader": self._controller.leader})

    async def readiness(self, request: web.Request) -> web.Response:
        """Ready means that it can get a call answered, and could take over. A rolling restart waits for both."""
        if not (self._controller.warm and self._controller.pool.warm):
            raise Unavailable("this controller is still compiling its planner, or reading the ledger")
        if self._controller.leader is None:
            raise Unavailable("no controller leads")
        return await self.health(request)

    async def metrics(self, request: web.Request) -> web.Response:
        token = self._authenticate(request)
        async with self._admitted(token, "viewer"):
            snapshot = Snapshot(self._controller.clock.own_error_s())
            if leadership := self._controller.leadership:
                with suppress(Unavailable):
                    status = await leadership.scheduler.ask(token.name, lambda core, now_s: core.status(now_s))
                    newest = leadership.commits.newest_event
                    lags = {hook.entry.name: max(0, newest - hook.delivered) for hook in leadership.webhooks}
                    snapshot = Snapshot(snapshot.clock_error_s, status, len(leadership.scheduler), lags)
            # With 1,000 sites that is 30,000 lines, which must not hold up the answers.
            async with self._rendering:
                began_s = time.monotonic()
                text = await asyncio.to_thread(self._controller.metrics.render, snapshot)
                await asyncio.sleep(time.monotonic() - began_s)  # no throttle sees that thread, which takes the GIL
        return web.Response(body=text, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})

    async def sign_post(self, _request: web.Request, response: web.StreamResponse) -> None:
        controller = self._controller
        response.headers[protocol.DEADLINE_CHECK_HEADER] = f"{controller.cluster.settings.deadline_check_s:g}"
        if leader := controller.leader:
            response.headers[protocol.LEADER_HEADER] = leader
            response.headers[protocol.LEADER_ADDRESS_HEADER] = controller.cluster.controllers[leader].address
        if (leadership := controller.leadership) and leadership.begun:
            response.headers[protocol.CLOCK_HEADER] = f"{controller.clock.now_s():.4f}"

    def _authenticate(self, request: web.Request) -> TokenEntry:
        return self._controller.credentials.authenticate(request.headers.get("Authorization"))

    @asynccontextmanager
    async def _admitted(self, token: TokenEntry, role: Role) -> AsyncIterator[None]:
        require(token, role)
        if self._under_way[token.name] >= UNDER_WAY:
            await asyncio.sleep(protocol.LINGER_S)  # slows down a caller that ignores Retry-After
            raise Busy(f"this token already has {UNDER_WAY} calls under way")
        self._under_way[token.name] += 1
        try:
            yield
        finally:
            self._under_way[token.name] -= 1

    async def _answer(self, operation: Operation, request: web.Request, body: bytes, token: TokenEntry) -> web.Response:
        call = operation.read(request, body, token)
        if (leadership := self._controller.leadership) is None:
            return await proxy.forward(self._controller, request, request.method, request.raw_path, body)
        answer = await operation.handle(leadership, call)
        headers = {protocol.CLOCK_HEADER: f"{leadership.clock.now_s():.4f}"}  # its term may have ended just now
        if answer is None or operation.answer is None:
            return web.Response(status=202 if answer is None else 204, headers=headers)
        return web.Response(body=answer, content_type="application/json", headers=headers)


async def _read(request: web.Request) -> bytes:
    try:
        async with asyncio.timeout(protocol.ANSWER_S):
            body = await request.read()
        if (encoding := request.headers.get("Content-Encoding", "identity").lower()) in ("gzip", "deflate"):
            body = zlib.decompressobj(wbits=zlib.MAX_WBITS + 32).decompress(body, MAX_BODY_BYTES + 1)
        elif encoding != "identity":
            raise Invalid("Content-Encoding", "must be gzip or deflate, if it is given")
        if len(body) > MAX_BODY_BYTES:
            raise web.HTTPRequestEntityTooLarge(MAX_BODY_BYTES, len(body))
    except web.HTTPRequestEntityTooLarge:
        raise Invalid("body", f"has more than {MAX_BODY_BYTES} bytes") from None
    except (TimeoutError, web.RequestPayloadError, zlib.error):
        raise Invalid("body", "did not arrive whole") from None
    return body


def _from_controller(request: web.Request) -> bool:
    return tls.caller(request, "controller") is not None


def _record(token: TokenEntry, operation: Operation, request: web.Request, body: bytes, status: int) -> None:
    fields = {
        "who": token.name,
        "tenant": token.tenant,
        "peer": request.remote,
        "operation": operation.name,
        "target": request.path[:256],
        "key": request.headers.get(protocol.KEY_HEADER, "")[:256],
        "body": body[:1024].decode(errors="replace"),
        "status": status,
    }
    audit_log.info("%s called %s: %d", token.name, operation.name, status, extra=fields)
