"""The connection to the leading controller: inventories go up, orders and the leader's clock come down.

Every controller is called again and again, each by a task of its own, until one accepts; so a frozen one delays
nobody. One that does not answer at all is also called through the neighbours, and so is a leader that falls quiet: the
detour must work before the leader gives the site up. A direct connection replaces a tunnel, and either a quiet one.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections import Counter
from collections.abc import Callable

import msgspec
from aiohttp import ClientError, ClientWebSocketResponse, WSMsgType, WSServerHandshakeError

from duecast.model.errors import Invalid
from duecast.model.orders import Orders
from duecast.model.settings import Settings
from duecast.mover import protocol
from duecast.mover.core.state import MoverCore
from duecast.mover.dialer import Dialer, cut, first_to_end
from duecast.mover.inbox import Inbox
from duecast.mover.tunnel import tunnel

log = logging.getLogger(__name__)

_ORDERS = msgspec.msgpack.Decoder(Orders)
CALLS_PER_S = 1000
"""What all movers together may cost a controller that does not lead yet: each call is a TLS handshake."""
REPORT_GAP_S = 0.04
"""Changes that come closer together than this share an inventory."""


def pause_s(settings: Settings, sites: int) -> float:
    """Between two calls to one controller."""
    return min(settings.silence_s / 4, max(min(0.5, settings.heartbeat_s), sites / CALLS_PER_S))


class Control:
    def __init__(
        self, core: MoverCore, inbox: Inbox, dialer: Dialer, obey: Callable[[Orders], None], sites: int
    ) -> None:
        self._core, self._inbox, self._dialer, self._obey = core, inbox, dialer, obey
        self.leader: str | None = None
        self.through: str | None = None
        """The neighbour that carries the connection, if any does."""
        self.news = asyncio.Event()
        self.may_speak: Callable[[], bool] = lambda: True
        """Not a crew's lead whose lease has run out: it would take the store's shut door for the loss of all data."""
        self._unanswered_s: dict[str, float] = {}  # since when each controller has been called in vain
        self._heard_s = time.monotonic()  # when the leader last spoke
        self._patience_s = core.settings.silence_s / 4
        self._no_direct_leader, self._replaced = asyncio.Event(), asyncio.Event()
        self._no_direct_leader.set()
        self._turn = asyncio.Lock()
        self._detours: Counter[str] = Counter()  # under way, to each controller
        self._had_leader = False
        self._pause_s = pause_s(core.settings, sites)

    async def call_directly(self, controller: str) -> None:
        while await self._no_direct_leader.wait():
            self._unanswered_s.setdefault(controller, time.monotonic())
            try:
                socket = await self._dialer.controller(controller)
            except (ClientError, OSError) as error:
                log.debug("%s did not accept: %s", controller, error)
                if isinstance(error, WSServerHandshakeError):
                    del self._unanswered_s[controller]
            else:
                del self._unanswered_s[controller]
                await self._converse(socket, controller, None)
            if not self._no_direct_leader.is_set():
                self._unanswered_s.pop(controller, None)
            await self._rest(self._core.settings.silence_s / 2)  # soon enough for a new leader not to miss this site

    async def call_through_neighbours(self, controller: str) -> None:
        """A neighbour that hangs does not hold up the next. Each call has a time limit, which bounds their number."""
        neighbours = itertools.cycle(self._core.nominal_bps)
        async with asyncio.TaskGroup() as calls:
            while True:
                await self._rest(2 * self._core.settings.silence_s)
                if self._is_quiet(controller):
                    call = calls.create_task(self._call_through(next(neighbours), controller))
                    await asyncio.wait([call], timeout=self._patience_s / 2)

    async def _rest(self, longest_s: float) -> None:
        """Grows while nobody leads: each call costs a TLS handshake, and all movers' together can stop an election."""
        began_s = time.monotonic()
        while True:  # in steps, so that it ends as soon as a leader is heard
            await asyncio.sleep(self._pause_s)
            overdue_s = began_s - self._heard_s - self._core.settings.silence_s
            if time.monotonic() - began_s + self._pause_s > min(overdue_s / 2, longest_s):
                return

    def _is_quiet(self, controller: str) -> bool:
        if self.leader is None:
            # Detours cost the links' bytes, and at a cold start the controllers are usually just not up yet.
            patience_s = self._patience_s if self._had_leader else 2 * self._core.settings.silence_s
            unanswered_s = time.monotonic() - self._unanswered_s.get(controller, math.inf)
            return unanswered_s >= patience_s and not self._detours[controller]
        return self.leader == controller and time.monotonic() - self._heard_s >= self._patience_s

    async def _call_through(self, neighbour: str, controller: str) -> None:
        self._detours[controller] += 1
        try:
            async with tunnel(self._dialer, neighbour, controller) as address:
                await self._converse(await self._dialer.controller(controller, address), controller, neighbour)
        except (ClientError, OSError) as error:
            log.debug("%s did not accept through %s: %s", controller, neighbour, error)
        finally:
            self._detours[controller] -= 1

    async def _converse(self, socket: ClientWebSocketResponse, controller: str, through: str | None) -> None:
        try:
            if self.leader and (through or not self.through) and not self._is_quiet(self.leader):
                return
            self._heard_s = time.monotonic()
            self._replaced.set()
            async with self._turn:
                self._replaced.clear()
                self._note(controller, through)
                try:
                    await first_to_end(self._listen(socket), self._report(socket), self._replaced.wait())
                finally:
                    self._note(None, None)
        except (ClientError, OSError, Invalid) as error:
            log.warning("lost %s: %s", controller, str(error) or "it has gone silent")
        finally:
            await cut(socket)

    def _note(self, leader: str | None, through: str | None) -> None:
        self.leader, self.through = leader, through
        (self._no_direct_leader.clear if leader and not through else self._no_direct_leader.set)()
        if leader:
            self._had_leader = True
            log.info("reporting to %s%s", leader, f" through {through}" if through else "")

    async def _listen(self, socket: ClientWebSocketResponse) -> None:
        while True:
            frame = await socket.receive(timeout=min(self._core.settings.silence_s, 2.0))
            self._heard_s = time.monotonic()
            if frame.type == WSMsgType.BINARY:
                self._obey(protocol.decode(_ORDERS, frame.data))
                self.news.set()
            elif frame.type == WSMsgType.TEXT:
                self._core.hear_clock(_read_clock(frame.data), time.monotonic())
            else:
                return

    async def _report(self, socket: ClientWebSocketResponse) -> None:
        gap_s = min(REPORT_GAP_S, self._core.timing.tick_s)
        for number in itertools.count():
            while not self.may_speak():
                await asyncio.sleep(gap_s)
            self.news.clear()
            inventory = self._core.inventory(
                full=not number, free_bytes=self._inbox.free_bytes, date_s=time.time(), now_s=time.monotonic()
            )
            await socket.send_bytes(protocol.encode(inventory))
            await asyncio.sleep(gap_s)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._core.settings.heartbeat_s - gap_s):
                    await self.news.wait()


def _read_clock(text: str) -> float:
    try:
        return float(text)
    except ValueError:
        raise Invalid("clock", f"cannot read {text[:40]!r}") from None
