"""The leader's end of the movers' WebSockets: inventories come up, orders and the time go down."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field

import msgspec
from aiohttp import WSMsgType, web

from duecast.config import Cluster
from duecast.controller import crash_points, timing
from duecast.controller.clock import ClusterClock
from duecast.controller.telemetry.metrics import Metrics
from duecast.ledger import Term
from duecast.model.orders import Inventory, Orders
from duecast.net import tls
from duecast.net.patches import Patches

log = logging.getLogger(__name__)

FRESH_BEATS = 4
LOOKS_PER_BEAT = 4
_decode_inventory = msgspec.msgpack.Decoder(Inventory).decode


@dataclass(eq=False)
class _Line:
    """One mover's connection. Its whole queue is one set of orders, since newer orders replace all older ones."""

    transport: asyncio.Transport
    patches: Patches | None
    heard_s: float = 0.0
    looks_to_beat: int = 0
    orders: Orders | None = None
    wake: asyncio.Event = field(default_factory=asyncio.Event)


class Movers:
    def __init__(
        self,
        term: Term,
        cluster: Cluster,
        clock: ClusterClock,
        metrics: Metrics,
        report: Callable[[Inventory], Awaitable[bool]],
    ) -> None:
        self._term, self._clock, self._metrics, self._report = term, clock, metrics, report
        self._beat_s = cluster.settings.beat_s(len(cluster.sites))
        self._hang_up_s = timing.hang_up_s(cluster.settings)
        self._lines: dict[str, _Line] = {}
        self._unsent = 0
        self._closed = False

    def __len__(self) -> int:
        return len(self._lines)

    def __contains__(self, site: str) -> bool:
        return site in self._lines

    def heard(self) -> set[str]:
        """Those that have spoken just now. A connection that a partition has cut stays open for much longer."""
        since_s = time.monotonic() - FRESH_BEATS * self._beat_s
        return {site for site, line in self._lines.items() if line.heard_s > since_s}

    def send(self, orders: Mapping[str, Orders]) -> None:
        """A mover that is not connected gets its orders when it comes back, in answer to its full inventory."""
        lines = [(self._lines[site], each) for site, each in orders.items() if site in self._lines]
        self._unsent = len(lines) or self._unsent
        for line, each in lines:
            line.orders = each
            line.wake.set()

    async def beat(self) -> None:
        """One timer for all the lines. Orders count as a beat, since they carry the time too."""
        looked_s = time.monotonic()
        while True:
            since_s = looked_s - self._hang_up_s  # by the look before, or a pause of our own would drop them all
            looked_s = time.monotonic()
            for site, line in self._lines.items():
                line.looks_to_beat -= 1
                if line.heard_s < since_s and not line.transport.is_closing():
                    log.warning("dropped the connection of %s: it is silent", site, extra={"site": site})
                    tls.abort(line.transport)
                elif line.looks_to_beat <= 0:
                    line.wake.set()
            await asyncio.sleep(self._beat_s / LOOKS_PER_BEAT)

    def close(self) -> None:
        self._closed = True
        for line in self._lines.values():
            tls.abort(line.transport)

    async def serve(
        self, site: str, socket: web.WebSocketResponse, transport: asyncio.Transport, first: bytes, *, patched: bool
    ) -> None:
        """`first` is the inventory with which the mover has left the lobby."""
        if self._closed:
            return
        line = _Line(transport, Patches() if patched else None)
        try:
            async with asyncio.TaskGroup() as tasks:
                speaking = tasks.create_task(self._speak(line, socket))
                if complaint := await self._listen(site, line, socket, first):
                    log.warning("dropped the connection of %s: %s", site, complaint, extra={"site": site})
                speaking.cancel()
        finally:
            if self._lines.get(site) is line:
                del self._lines[site]

    async def _listen(self, site: str, line: _Line, socket: web.WebSocketResponse, data: bytes) -> str | None:
        while not line.transport.is_closing():
            self._metrics.from_movers.inc(len(data))
            try:
                inventory = _decode_inventory(data)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                return f"that was no inventory ({error})"
            if inventory.site != site:
                return f"it spoke for {inventory.site[:64]!r}"
            self._adopt(site, line)
            if line.patches:
                line.patches.confirm(inventory.obeying)
            if not await self._report(inventory):
                return "its inventory could not be used, so it must send a full one"
            await asyncio.sleep(0)  # buffered frames arrive without a pause, and must not hold up everything else
            while (message := await socket.receive()).type is WSMsgType.TEXT:  # a knock that crossed the invitation
                await asyncio.sleep(0)
            if message.type is not WSMsgType.BINARY:
                break
            data = message.data
        return None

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
                line.looks_to_beat = LOOKS_PER_BEAT
                if line.orders is None:
                    await socket.send_str(beat := f"{self._clock.now_s():.4f}")
                    self._metrics.to_movers.inc(len(beat))
                    continue
                orders, line.orders = msgspec.structs.replace(line.orders, clock_s=self._clock.now_s()), None
                whole = msgspec.msgpack.encode(orders)
                frame = line.patches.make(whole, (orders.term, orders.version)) if line.patches else whole
                await socket.send_bytes(frame)
                self._metrics.to_movers.inc(len(frame))
                self._unsent -= 1
                if self._unsent > 0:
                    crash_points.reach("orders-half-sent")
        except ConnectionError:
            tls.abort(line.transport)
