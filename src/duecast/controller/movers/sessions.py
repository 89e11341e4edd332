"""A controller's end of the movers' WebSockets: inventories come up, and the leader's orders and time go down.

Every mover keeps a session with every controller, so a failover costs no TLS handshake and no full inventory. A session
goes through these stages, and never back:

| Stage | The controller says | The mover sends |
|---|---|---|
| open | `KNOCK` to each knock | knocks |
| standby | `FOLLOW`, once it has a state machine | a full inventory and then changes, marked `standby` |
| leading | `INVITATION`, once it leads; then orders and the time | the next changes, or a full inventory if none yet |

A controller that discards its state machine ends all its sessions, and the movers call again.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec
from aiohttp import WSMsgType, web

from duecast.config import Cluster
from duecast.controller import crash_points, timing
from duecast.controller.clock import ClusterClock
from duecast.controller.telemetry.metrics import Metrics
from duecast.ledger import Term
from duecast.model.orders import FOLLOW, INVITATION, KNOCK, Inventory, Orders
from duecast.net import tls
from duecast.net.patches import Patches

log = logging.getLogger(__name__)

Report = Callable[[Inventory], Awaitable[bool]]
"""Hands an inventory to the state machine. False means that it is of no use, and the mover must begin again."""

FRESH_BEATS = 4
GREETING_GAP_S = 0.01
"""Knocks that come faster share an answer, since answers are not charged to the mover's throttle."""
LOOKS_PER_BEAT = 4
_decode_inventory = msgspec.msgpack.Decoder(Inventory).decode


@dataclass(eq=False)
class _Session:
    """One mover's connection. Its whole queue is one set of orders, since newer orders replace all older ones."""

    site: str
    mover: str
    socket: web.WebSocketResponse
    transport: asyncio.Transport
    patches: Patches | None
    following: bool = False
    """The mover has been asked for standby inventories."""
    heard_s: float = 0.0
    looks_to_beat: int = 0
    orders: Orders | None = None
    wake: asyncio.Event = field(default_factory=asyncio.Event)


class Sessions:
    def __init__(self, cluster: Cluster, clock: ClusterClock, metrics: Metrics, knocked: Callable[[str], None]) -> None:
        """`knocked` is told of each site that knocks while this controller does not lead."""
        self._clock, self._metrics, self._knocked = clock, metrics, knocked
        self._beat_s = cluster.settings.beat_s(len(cluster.sites))
        self._hang_up_s = timing.hang_up_s(cluster.settings)
        self._all: set[_Session] = set()
        self._leading: dict[str, _Session] = {}
        """For each mover, the session on which it reports to this controller as its leader."""
        self._report: Report | None = None
        self._term: Term | None = None
        self._disconnected: Callable[[str, str], None] = lambda site, mover: None
        self._unsent = 0

    def __len__(self) -> int:
        return len(self._leading)

    def __contains__(self, mover: str) -> bool:
        return mover in self._leading

    def heard(self) -> set[str]:
        """The sites that have just reported to this leader. A connection that a partition has cut stays open longer."""
        since_s = time.monotonic() - FRESH_BEATS * self._beat_s
        return {session.site for session in self._leading.values() if session.heard_s > since_s}

    def follow(self, report: Report) -> None:
        """Asks every mover for standby inventories."""
        self._report = report
        for session in self._all:
            session.wake.set()

    def lead(self, term: Term, report: Report, disconnected: Callable[[str, str], None]) -> None:
        """Invites every mover unasked, since one whose leader is frozen has not noticed yet."""
        self._term, self._disconnected = term, disconnected
        self.follow(report)

    def reset(self) -> None:
        """The state machine is discarded, and with it all that the movers have reported."""
        for session in self._all if self._report else ():
            tls.abort(session.transport)
        self._report = self._term = None
        self._leading.clear()

    def send(self, orders: Mapping[str, Orders]) -> None:
        """A mover that is not connected gets its orders when it comes back, in answer to its first inventory."""
        addressed = [(self._leading[mover], each) for mover, each in orders.items() if mover in self._leading]
        self._unsent = len(addressed) or self._unsent
        for session, each in addressed:
            session.orders = each
            session.wake.set()

    async def beat(self) -> None:
        """The leader's one timer for all sessions. Orders count as a beat, since they carry the time too."""
        looked_s = time.monotonic()
        while True:
            since_s = looked_s - self._hang_up_s  # by the look before, or a pause of our own would drop them all
            looked_s = time.monotonic()
            for mover, session in self._leading.items():
                session.looks_to_beat -= 1
                if session.heard_s < since_s and not session.transport.is_closing():
                    log.warning("dropped the connection of %s: it is silent", mover, extra={"site": session.site})
                    tls.abort(session.transport)
                elif session.looks_to_beat < 0:
                    session.wake.set()
            await asyncio.sleep(self._beat_s / LOOKS_PER_BEAT)

    async def serve(
        self, site: str, mover: str, socket: web.WebSocketResponse, transport: asyncio.Transport, *, patched: bool
    ) -> None:
        self._all.add(session := _Session(site, mover, socket, transport, Patches() if patched else None))
        try:
            async with asyncio.TaskGroup() as tasks:
                speaking = tasks.create_task(self._speak(session))
                with suppress(TimeoutError, ConnectionError):
                    if complaint := await self._listen(session):
                        log.warning("dropped the connection of %s: %s", mover, complaint, extra={"site": site})
                speaking.cancel()
        finally:
            self._all.remove(session)
            if self._is_led(session):
                del self._leading[mover]
                self._disconnected(site, mover)

    def _is_led(self, session: _Session) -> bool:
        return self._leading.get(session.mover) is session

    @property
    def _leads(self) -> bool:
        return self._term is not None and self._term.holds()

    async def _listen(self, session: _Session) -> str | None:
        """Returns the complaint, if the mover is at fault."""
        while True:
            message = await session.socket.receive(timeout=None if self._is_led(session) else self._hang_up_s)
            if session.transport.is_closing() or message.type not in (WSMsgType.TEXT, WSMsgType.BINARY):
                return None
            if message.type is WSMsgType.BINARY:
                if complaint := await self._take(session, message.data):
                    return complaint
            elif not self._is_led(session):  # or else the knock has crossed the invitation
                if not self._leads:
                    self._knocked(session.site)
                session.wake.set()
            await asyncio.sleep(0)  # buffered frames arrive without a pause, and must not hold up everything else

    async def _take(self, session: _Session, data: bytes) -> str | None:
        self._metrics.from_movers.inc(len(data))
        try:
            inventory = _decode_inventory(data)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            return f"that was no inventory ({error})"
        if inventory.site != session.site:
            return f"it spoke for {inventory.site[:64]!r}"
        if (inventory.mover or inventory.site) != session.mover:
            return f"it spoke for {inventory.mover[:64]!r}"
        if not self._report or not (session.following if inventory.standby else self._term):
            return "this controller has not asked for that inventory"
        if not inventory.standby:
            self._adopt(session)
            if session.patches:
                session.patches.confirm(inventory.obeying)
        return None if await self._report(inventory) else "its inventory could not be used, so it must send a full one"

    def _adopt(self, session: _Session) -> None:
        """Only once it has spoken: a mover may dial by two ways at once, and drop the second."""
        if (older := self._leading.get(session.mover, session)) is not session:  # from before a restart, or half open
            tls.abort(older.transport)
        self._leading[session.mover], session.heard_s = session, time.monotonic()

    async def _speak(self, session: _Session) -> None:
        try:
            while await session.wake.wait():
                session.wake.clear()
                if not self._is_led(session):
                    await session.socket.send_str(self._greeting(session))
                    await asyncio.sleep(GREETING_GAP_S)
                elif self._leads:  # we may have been frozen since the orders were saved
                    await self._command(session)
        except ConnectionError:
            tls.abort(session.transport)

    def _greeting(self, session: _Session) -> str:
        if self._leads:
            return INVITATION
        if self._report and not session.following:
            session.following = True
            return FOLLOW
        return KNOCK

    async def _command(self, session: _Session) -> None:
        """Sends the orders that wait, or else the time if a beat is due."""
        if session.orders is None:
            if session.looks_to_beat < 0:  # never before `beat` runs, which is once the clock is set
                session.looks_to_beat = LOOKS_PER_BEAT - 1
                await session.socket.send_str(beat := f"{self._clock.now_s():.4f}")
                self._metrics.to_movers.inc(len(beat))
            return
        session.looks_to_beat = LOOKS_PER_BEAT - 1
        orders, session.orders = msgspec.structs.replace(session.orders, clock_s=self._clock.now_s()), None
        whole = msgspec.msgpack.encode(orders)
        frame = session.patches.make(whole, (orders.term, orders.version)) if session.patches else whole
        await session.socket.send_bytes(frame)
        self._metrics.to_movers.inc(len(frame))
        self._unsent -= 1
        if self._unsent > 0:
            crash_points.reach("orders-half-sent")
