"""A mover's one port. Neighbours pull chunks, controllers publish and verify, and its own machine may ask how it is."""

import asyncio
import ipaddress
import logging
from collections import Counter
from collections.abc import Callable
from socket import socket as Socket

import msgspec
from aiohttp import ClientError, web
from aiohttp.typedefs import Handler

from duecast.config import Cluster, split_address
from duecast.model.api import Publication
from duecast.model.errors import Conflict, Invalid, NotFound, Unavailable
from duecast.model.protocol import Complaint, Verification
from duecast.mover.control.sessions import Control
from duecast.mover.control.tunnel import splice
from duecast.mover.protocol import LINK_PATH, MAX_MESSAGE_BYTES, STREAM_MARK, STREAM_PREFACE
from duecast.mover.state_machine.pacer import Pacer
from duecast.mover.storage.keeper import Keeper
from duecast.mover.transfer.dialer import Dialer, cut, leave_nothing_behind
from duecast.mover.transfer.sender import Sender
from duecast.mover.transfer.wire import Wire
from duecast.net import http, tls
from duecast.net.sockets import Detour, serve

log = logging.getLogger(__name__)

MAX_TUNNELS = 8
"""For each neighbour."""
CONTROLLER_CALLS = 2048
"""How many connections there is room for beside the neighbours'. Each publish under way takes one."""


def _json(body: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), status=status, content_type="application/json")


def _legible(text: str) -> str:
    """A file's name need not be UTF-8, but an answer must."""
    return text.encode(errors="backslashreplace").decode()


def _complaint(status: int, detail: str, field: str | None = None) -> web.Response:
    return _json(Complaint(_legible(detail), field), status)


@web.middleware
async def _errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except Invalid as error:
        return _complaint(400, error.problem, error.field)
    except NotFound as error:
        return _complaint(404, str(error))
    except Conflict as error:
        return _complaint(409, str(error))
    except Unavailable as error:
        return _complaint(503, str(error))
    except OSError as error:
        return _complaint(409, f"the site's store failed: {error.strerror or error}")


class Server:
    def __init__(
        self, cluster: Cluster, dialer: Dialer, keeper: Keeper, control: Control, status: Callable[[], object]
    ) -> None:
        self._cluster, self._name, self._keeper, self._status = cluster, dialer.mover, keeper, status
        self._control, self._dialer = control, dialer
        self._pacers = {peer: Pacer() for peer in keeper.core.nominal_bps}
        self._senders: dict[str, Sender] = {}
        self._tickets: dict[bytes, Sender] = {}
        self._tunnels: Counter[str] = Counter()
        keeper.listeners.append(self._notice)

    async def run(self) -> None:
        app = web.Application(middlewares=[http.guard(), _errors], client_max_size=1 << 16)
        app.router.add_get(LINK_PATH, self._link)
        app.router.add_get("/v1/tunnel/{controller}", self._tunnel)
        app.router.add_post("/v1/publish", self._publish)
        app.router.add_post("/v1/verify/{dataset}", self._verify)
        app.router.add_get("/v1/status", self._show_status)
        site = self._keeper.core.site
        context = tls.server_context(self._cluster.certificates, "site", site, anonymous_clients=True)
        runner = http.runner(app, shutdown_timeout=0.05)
        await runner.setup()
        try:
            assert runner.server
            await serve(
                self._own_address(),
                context,
                runner.server,
                CONTROLLER_CALLS + len(self._pacers) * (1 + MAX_TUNNELS),
                Detour(STREAM_MARK, STREAM_PREFACE.size, self._attach),
            )
        except OSError as error:
            raise Invalid(
                "address", f"cannot listen on {self._cluster.mover_addresses[self._name]}: {error.strerror}"
            ) from None
        finally:
            await runner.cleanup()

    def charge(self, neighbour: str, wire_bytes: int) -> None:
        """For what else has gone to this neighbour, over the same link as its chunks."""
        if sender := self._senders.get(neighbour):
            sender.charge(wire_bytes)

    def _attach(self, stream: Socket, preface: bytes) -> None:
        _, ticket, lane, streams = STREAM_PREFACE.unpack(preface)
        if sender := self._tickets.get(ticket):
            sender.attach(stream, lane, streams)
        else:
            stream.close()

    def _own_address(self) -> tuple[str | None, int]:
        """Every interface, unless everyone reaches this mover at the same loopback address."""
        host, port = split_address(self._cluster.mover_addresses[self._name])
        sites = map(self._cluster.site_of, self._pacers)
        hosts = {host} | {self._cluster.address_over_link(self._name, site)[0] for site in sites}
        return (host if len(hosts) == 1 and host.startswith(("127.", "localhost", "::1")) else None), port

    def reoffer(self) -> None:
        for sender in self._senders.values():
            sender.reoffer()

    def _notice(self, dataset: str) -> None:
        for sender in self._senders.values():
            sender.notice(dataset)

    def _neighbour(self, request: web.Request) -> str:
        """The mover that is calling. Its certificate names only its site, whose first mover has the site's name."""
        site = tls.caller(request, "site")
        peer = request.query.get("mover", site)
        if peer is None or peer not in self._pacers or self._cluster.site_of(peer) != site:
            raise web.HTTPForbidden(text="only for this site's neighbours")
        return peer

    def require_controller(self, request: web.Request) -> None:
        if tls.caller(request, "controller") not in self._cluster.controllers:
            raise web.HTTPForbidden(text="only for controllers")

    async def _link(self, request: web.Request) -> web.StreamResponse:
        neighbour = self._neighbour(request)
        try:
            ticket = bytes.fromhex(request.query["ticket"])
        except (KeyError, ValueError):
            raise Invalid("ticket", "is missing; a mover of an earlier version must be upgraded") from None
        socket = web.WebSocketResponse(compress=False, max_msg_size=MAX_MESSAGE_BYTES)
        await socket.prepare(request)
        leave_nothing_behind(socket)
        if older := self._senders.get(neighbour):
            older.end()
        sender = Sender(neighbour, socket, self._keeper, self._pacers[neighbour], self._dialer.terms(neighbour))
        self._senders[neighbour] = sender
        self._tickets.setdefault(ticket, sender)
        try:
            await sender.run()
        except (Invalid, OSError) as error:
            log.warning("the link to %s broke: %s", neighbour, error)
        finally:
            if self._senders.get(neighbour) is sender:
                del self._senders[neighbour]
            if self._tickets.get(ticket) is sender:
                del self._tickets[ticket]
            await cut(socket)
        return socket

    async def _tunnel(self, request: web.Request) -> web.StreamResponse:
        neighbour = self._neighbour(request)
        controller = self._cluster.controllers.get(request.match_info["controller"])
        if controller is None:
            raise NotFound("no such controller")
        if self._tunnels[neighbour] >= MAX_TUNNELS:
            raise web.HTTPTooManyRequests
        silence_s = self._cluster.settings.silence_s
        socket = web.WebSocketResponse(compress=False, receive_timeout=2 * silence_s)
        self._tunnels[neighbour] += 1
        try:
            await socket.prepare(request)
            async with self._control.way_for(neighbour, controller.name) as onward:
                async with asyncio.timeout(silence_s):
                    streams = await asyncio.open_connection(*(onward or split_address(controller.address)))
                wire = Wire(socket.get_extra_info("socket"))
                await splice(
                    socket, *streams, lambda size_bytes: self.charge(neighbour, wire.packets.wire_bytes(size_bytes))
                )
        except (ClientError, OSError):
            await cut(socket)
        finally:
            self._tunnels[neighbour] -= 1
        return socket

    async def _publish(self, request: web.Request) -> web.Response:
        self.require_controller(request)
        try:
            publication = msgspec.json.decode(await request.read(), type=Publication)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise Invalid("body", str(error)) from None
        if publication.site != self._keeper.core.site:
            raise Invalid("site", f"this is {self._keeper.core.site}")
        if publication.name and publication.name.endswith("\n"):
            raise Invalid("name", "is not a plain name")
        return _json(await self._keeper.publish(publication))

    async def _verify(self, request: web.Request) -> web.Response:
        self.require_controller(request)
        damaged_chunks, path = await self._keeper.verify(request.match_info["dataset"])
        return _json(Verification(damaged_chunks, _legible(path)))

    async def _show_status(self, request: web.Request) -> web.Response:
        peer, own = request.remote or "0.0.0.0", request.get_extra_info("sockname", ("",))[0]
        if peer != own and not ipaddress.ip_address(peer).is_loopback:
            self.require_controller(request)
        return _json(self._status())
