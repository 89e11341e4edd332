"""The connections to the controllers: inventories go up, and the leader's orders and clock come down.

A mover keeps a session with every controller, each by a task of its own, and obeys the one that invited it last. The
others get standby inventories, so that whichever takes over needs only what has changed since.

One that does not answer at all is also called through the neighbours, and so is a leader that falls quiet: the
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
from contextlib import AbstractAsyncContextManager

import msgspec
from aiohttp import ClientError, ClientWebSocketResponse, WSMsgType

from duecast.model.errors import Invalid
from duecast.model.orders import FOLLOW, INVITATION, KNOCK, Inventory, Orders
from duecast.model.settings import MESSAGES_PER_S, Settings
from duecast.mover import protocol
from duecast.mover.control.tunnel import tunnel
from duecast.mover.state_machine.state import MoverCore, ReportStream
from duecast.mover.transfer.dialer import MAX_ORDERS_BYTES, Dialer, cut, is_acknowledged
from duecast.net.patches import Patches
from duecast.net.tasks import first_to_end

log = logging.getLogger(__name__)

_ORDERS = msgspec.msgpack.Decoder(Orders)
REPORT_GAP_S = 0.04
"""Changes that come closer together than this share an inventory, however urgent they are."""


def pause_s(settings: Settings, sites: int) -> float:
    """Between two calls or knocks at one controller."""
    return min(settings.silence_s / 4, max(min(0.5, settings.heartbeat_s), sites / MESSAGES_PER_S / 2))


class Control:
    def __init__(self, core: MoverCore, dialer: Dialer, obey: Callable[[Orders], None], sites: int) -> None:
        self._core, self._dialer, self._obey = core, dialer, obey
        self.leader: str | None = None
        self.through: str | None = None
        """The neighbour that carries the connection, if any does."""
        self.news = asyncio.Event()
        self._unanswered_s: dict[str, float] = {}  # since when each controller has been called in vain
        self._heard_s = time.monotonic()  # when the leader last spoke
        self._lost_s = time.monotonic()
        self._direct: ClientWebSocketResponse | None = None
        self._acknowledged = True  # the inventory before the last, by the time that the last was sent
        self._beat_s, self._pause_s = core.settings.beat_s(sites), pause_s(core.settings, sites)
        self._routine_gap_s = min(self._beat_s, sites / MESSAGES_PER_S)
        self._patience_s = max(core.settings.silence_s / 4, 1.5 * self._beat_s)
        self._replaced, self._turn = asyncio.Event(), asyncio.Lock()
        self._detours: Counter[str] = Counter()  # under way, to each controller
        self._had_leader = False

    async def call_directly(self, controller: str) -> None:
        while True:
            self._unanswered_s.setdefault(controller, time.monotonic())
            try:
                socket = await self._dialer.controller(controller)
            except (ClientError, OSError) as error:
                log.debug("%s did not accept: %s", controller, error)
            else:
                try:
                    with self._core.standby_stream() as stream:
                        await self._stand_by(socket, controller, stream)
                        await self._converse(socket, controller, None, stream)
                except (ClientError, OSError) as error:
                    log.debug("no longer waiting at %s: %s", controller, error)
                finally:
                    await cut(socket)
            await self._rest_until_wanted()

    async def _stand_by(self, socket: ClientWebSocketResponse, controller: str, stream: ReportStream) -> None:
        """Returns when the controller invites this mover to obey it."""
        asked = asyncio.Event()

        async def report() -> None:
            await asked.wait()
            while True:
                if stream.has_news:
                    await socket.send_bytes(protocol.encode(self._inventory(full=not stream.number, standby=stream)))
                await asyncio.sleep(REPORT_GAP_S if stream.unlisted else self._beat_s)

        await first_to_end(self._knock(socket, controller), self._hear_invitation(socket, controller, asked), report())

    async def _knock(self, socket: ClientWebSocketResponse, controller: str) -> None:
        """A standby learns from it who has no leader, and we whether the connection still works."""
        while True:
            self._unanswered_s.setdefault(controller, knocked_s := time.monotonic())
            await socket.send_str(KNOCK)
            while controller in self._unanswered_s:
                if time.monotonic() - knocked_s > self._core.settings.silence_s:
                    raise TimeoutError
                await asyncio.sleep(self._pause_s / 2)
            await self._rest_until_wanted()

    async def _hear_invitation(self, socket: ClientWebSocketResponse, controller: str, asked: asyncio.Event) -> None:
        while (frame := await socket.receive()).type is WSMsgType.TEXT:
            self._unanswered_s.pop(controller, None)
            if frame.data == INVITATION:
                return
            if frame.data == FOLLOW:
                asked.set()
        raise ConnectionResetError

    async def _rest_until_wanted(self) -> None:
        """Briefly if we lack a leader, and long if all is well."""
        until_s = time.monotonic() + self._core.settings.silence_s
        await self._rest(self._core.settings.silence_s / 2)  # soon enough for a new leader not to miss this site
        while self._direct and time.monotonic() < min(until_s, self._heard_s + self._patience_s):
            await asyncio.sleep(self._pause_s)

    async def call_through_neighbours(self, controller: str) -> None:
        """A neighbour that hangs does not hold up the next. Each call has a time limit, which bounds their number."""
        neighbours = itertools.cycle(self._core.nominal_bps)
        async with asyncio.TaskGroup() as calls:
            while True:
                await self._rest(2 * self._core.settings.silence_s)
                turns = itertools.islice(neighbours, len(self._core.nominal_bps))
                if self._is_quiet(controller) and (neighbour := next(filter(self._is_open, turns), None)):
                    call = calls.create_task(self._call_through(neighbour, controller))
                    await asyncio.wait([call], timeout=self._patience_s / 2)

    def way_for(self, neighbour: str, controller: str) -> AbstractAsyncContextManager[tuple[str, int] | None]:
        """Where a neighbour's detour goes on from here: None for straight on, or along this site's own detour."""
        if self.leader == controller and self.through and self.through != neighbour:
            return tunnel(self._dialer, self.through, controller)
        return contextlib.nullcontext()

    def _is_open(self, neighbour: str) -> bool:
        return not self._core.is_closed(neighbour, time.monotonic())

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
            unanswered_s = time.monotonic() - max(self._lost_s, self._unanswered_s.get(controller, math.inf))
            return unanswered_s >= patience_s and not self._detours[controller]
        if self.through and not self._is_open(self.through):
            return self.leader == controller
        return self.leader == controller and time.monotonic() - self._heard_s >= self._patience_s and self._is_cut_off

    @property
    def _is_cut_off(self) -> bool:
        """A leader that is merely busy is left alone: every mover's detour would cost it a handshake."""
        return not (self._direct and self._acknowledged)

    async def _call_through(self, neighbour: str, controller: str) -> None:
        self._detours[controller] += 1
        try:
            async with tunnel(self._dialer, neighbour, controller) as address:
                socket = await self._dialer.controller(controller, address)
                try:
                    if not self.leader or self._is_quiet(self.leader):
                        await self._converse(socket, controller, neighbour, ReportStream())
                finally:
                    await cut(socket)
        except (ClientError, OSError) as error:
            log.debug("%s did not accept through %s: %s", controller, neighbour, error)
        finally:
            self._detours[controller] -= 1

    async def _converse(
        self, socket: ClientWebSocketResponse, controller: str, through: str | None, stream: ReportStream
    ) -> None:
        self._heard_s = time.monotonic()
        self._replaced.set()
        replaced = self._replaced = asyncio.Event()
        async with self._turn:
            self.leader, self.through, self._direct = controller, through, None if through else socket
            self._had_leader = True
            log.info("reporting to %s%s", controller, f" through {through}" if through else "")
            try:
                await first_to_end(self._listen(socket), self._report(socket, stream), self._watch(), replaced.wait())
            except (ClientError, OSError, Invalid) as error:
                log.warning("lost %s: %s", controller, str(error) or "it has gone silent")
            finally:
                self.leader = self.through = self._direct = None
                self._lost_s = time.monotonic()

    async def _listen(self, socket: ClientWebSocketResponse) -> None:
        patches = Patches()
        async for frame in socket:
            self._heard_s = time.monotonic()
            if frame.type == WSMsgType.BINARY:
                self._obey(protocol.decode(_ORDERS, patches.apply(frame.data, MAX_ORDERS_BYTES)))
                self.news.set()
            elif frame.type != WSMsgType.TEXT:
                return
            elif frame.data not in (KNOCK, FOLLOW, INVITATION):  # which may have crossed our first inventory
                self._core.hear_clock(_read_clock(frame.data), time.monotonic())

    async def _watch(self) -> None:
        """Waits longer for a leader that can be reached. If that one is frozen, its successor will invite us."""
        silence_s, open_s = self._core.settings.silence_s, time.monotonic()
        while time.monotonic() - min(self._heard_s, open_s) < (
            max(2.0, 2 * self._patience_s) if self._is_cut_off else 3 * silence_s
        ):
            await asyncio.sleep(self._patience_s / 2)
            if not self.through or self._is_open(self.through):  # or else it is as good as silent
                open_s = time.monotonic()
        raise TimeoutError

    async def _report(self, socket: ClientWebSocketResponse, stream: ReportStream) -> None:
        gap_s = min(REPORT_GAP_S, self._core.timing.tick_s)
        self._core.report_to_leader(stream)
        while True:
            self.news.clear()
            sent_s, self._acknowledged = time.monotonic(), is_acknowledged(socket)
            inventory = self._inventory(full=not stream.number)
            await socket.send_bytes(protocol.encode(inventory))
            await asyncio.sleep(gap_s)
            if inventory.more:
                continue
            with contextlib.suppress(TimeoutError):  # the loop's clock is the monotonic one
                async with asyncio.timeout_at(self._in_step(sent_s, gap_s, self._beat_s)) as waiting:
                    while await self.news.wait() and not self._core.has_urgent_news:
                        self.news.clear()
                        waiting.reschedule(self._in_step(sent_s, gap_s, self._routine_gap_s))

    def _inventory(self, *, full: bool, standby: ReportStream | None = None) -> Inventory:
        free_bytes, now_s = self._core.space.vacancy.free_bytes, time.monotonic()
        return self._core.inventory(full=full, free_bytes=free_bytes, date_s=time.time(), now_s=now_s, standby=standby)

    def _in_step(self, sent_s: float, gap_s: float, period_s: float) -> float:
        """Movers report together, which costs the leader less than being woken by each, and just before a replan."""
        phase_s = (self._core.leader_s(sent_s) + gap_s + period_s / 4) % period_s
        return sent_s + min(period_s, gap_s + period_s - phase_s)


def _read_clock(text: str) -> float:
    try:
        return float(text)
    except ValueError:
        raise Invalid("clock", f"cannot read {text[:40]!r}") from None
