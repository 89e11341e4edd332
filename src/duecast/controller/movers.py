"""The leader's end of the movers' WebSockets: inventories come up, orders and the time go down."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field

import msgspec
from aiohttp import WSMsgType, web

from duecast.controller import crash_points
from duecast.controller.clock import ClusterClock
from duecast.controller.metrics import Metrics
from duecast.ledger import Term
from duecast.model.orders import Inventory, Orders
from duecast.model.settings import Settings
from duecast.net import tls

log = logging.getLogger(__name__)

MAX_INVENTORY_BYTES = 32 << 20
FRESH_BEATS = 4
_decode_inventory = msgspec.msgpack.Decoder(Inventory).decode


@dataclass(eq=False)
class _Line:
    """One mover's connection. Its whole queue is one set of orders, since newer orders replace all older ones."""

    transport: asyncio.Transport
    heard_s: float = 0.0
    orders: Orders | None = None
    wake: asyncio.Event = field(default_factory=asyncio.Event)


class Movers:
    def __init__(
        self,
        term: Term,
        settings: Settings,
        clock: ClusterClock,
        metrics: Metrics,
        report: Callable[[Inventory], Awaitable[bool]],
    ) -> None:
        self._term, self._settings, self._clock, self._report = term, settings, clock, report
        self._metrics = metrics
        self._lines: dict[str, _Line] = {}
        self._unsent = 0
        self._closed = False

    def __len__(self) -> int:
        return len(self._lines)

    def __contains__(self, site: str) -> bool:
        return site in self._lines

    def heard(self) -> set[str]:
        """Those that have spoken just now. A connection that a partition has cut stays open for much longer."""
        since_s = time.monotonic() - FRESH_BEATS * self._settings.heartbeat_s
        return {site for site, line in self._lines.items() if line.heard_s > since_s}

    def send(self, orders: Mapping[str, Orders]) -> None:
        """A mover that is not connected gets its orders when it comes back, in answer to its full inventory."""
        lines = [(self._lines[site], each) for site, each in orders.items() if site in self._lines]
        self._unsent = len(lines) or self._unsent
        for line, each in lines:
            line.orders = each
            line.wake.set()

    async def beat(self) -> None:
        """One timer for all the lines."""
        while True:
            for line in self._lines.values():
                line.wake.set()
            await asyncio.sleep(self._settings.heartbeat_s)

    def close(self) -> None:
        self._closed = True
        for line in self._lines.values():
            tls.abort(line.transport)

    async def serve(self, site: str, request: web.Request) -> web.StreamResponse:
        socket = web.WebSocketResponse(compress=False, max_msg_size=MAX_INVENTORY_BYTES, timeout=0)
        try:
            await socket.prepare(request)
        except ConnectionError:  # it hung up while we kept it waiting
            return web.Response(status=400)
        if self._closed or request.transport is None:
            return socket
        line = _Line(request.transport)
        try:
            async with asyncio.TaskGroup() as tasks:
                speaking = tasks.create_task(self._speak(line, socket))
                if complaint := await self._listen(site, line, socket):
                    log.warning("dropped the connection of %s: %s", site, complaint, extra={"site": site})
                speaking.cancel()
        finally:
            tls.abort(line.transport)  # a closing handshake could wait for ever on a frozen mover
            if self._lines.get(site) is line:
                del self._lines[site]
        return socket

    async def _listen(self, site: str, line: _Line, socket: web.WebSocketResponse) -> str | None:
        while True:
            try:
                message = await socket.receive(timeout=3 * self._settings.silence_s)
            except TimeoutError:
                return "it is silent"
            if message.type is not WSMsgType.BINARY or line.transport.is_closing():
                return None
            self._metrics.from_movers.inc(len(message.data))
            try:
                inventory = _decode_inventory(message.data)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                return f"that was no inventory ({error})"
            if inventory.site != site:
                return f"it spoke for {inventory.site[:64]!r}"
            self._adopt(site, line)
            if not await self._report(inventory):
                return "its inventory could not be used, so it must send a full one"
            await asyncio.sleep(0)  # buffered frames arrive without a pause, and must not hold up everything else

    def _adopt(self, site: str, line: _Line) -> None:
        """Only once it has spoken: a mover may dial by two ways at once, and drop the second."""
        if (older := self._lines.get(site, line)) is not line:  # from before a restart, or half open
            tls.abort(older.transport)
        self._lines[site], line.heard_s = line, time.monotonic()

    async def _speak(self, line: _Line, socket: web.WebSocketResponse) -> None:
        try:
            while True:
                await line.wake.wait()
                line.wake.clear()
                if not self._term.holds():  # we may have been frozen since the orders were saved
                    continue
                if line.orders is None:
                    await socket.send_str(beat := f"{self._clock.now_s():.4f}")
                    self._metrics.to_movers.inc(len(beat))
                    continue
                orders, line.orders = msgspec.structs.replace(line.orders, clock_s=self._clock.now_s()), None
                await socket.send_bytes(frame := msgspec.msgpack.encode(orders))
                self._metrics.to_movers.inc(len(frame))
                self._unsent -= 1
                if self._unsent > 0:
                    crash_points.reach("orders-half-sent")
        except ConnectionError:
            tls.abort(line.transport)
