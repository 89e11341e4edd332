"""The receiving end of one link: keeps a connection to the neighbour, and passes on what comes over it."""

import asyncio
import logging
import time
from collections.abc import Callable

from duecast.model.errors import Invalid
from duecast.mover import protocol
from duecast.mover.protocol import Filler, Have, Piece, Pong, Refusal, ToReceiver, ToSender
from duecast.mover.state_machine.state import MoverCore
from duecast.mover.transfer.dialer import Dialer, cut
from duecast.mover.transfer.inbox import Inbox
from duecast.mover.transfer.link import LinkSocket
from duecast.mover.transfer.wire import Wire
from duecast.net.tasks import first_to_end

log = logging.getLogger(__name__)

MAX_UNSENT = 4096
IDLE_RETRY_S = 5.0


class Receiver:
    def __init__(
        self,
        neighbour: str,
        core: MoverCore,
        inbox: Inbox,
        dialer: Dialer,
        act: Callable[[], None],
        charge: Callable[[str, int], None],
    ) -> None:
        """Asks and acknowledgements use the link's other direction. `charge` hears of their size on the wire."""
        self._charge = charge
        self._neighbour, self._core, self._inbox, self._dialer, self._act = neighbour, core, inbox, dialer, act
        self._unsent: asyncio.Queue[ToSender] = asyncio.Queue(MAX_UNSENT)
        self._hung_up = asyncio.Event()

    def send(self, message: ToSender) -> None:
        try:
            self._unsent.put_nowait(message)
        except asyncio.QueueFull:
            self.hang_up()

    def hang_up(self) -> None:
        self._hung_up.set()

    async def run(self) -> None:
        while True:
            try:
                socket = await self._dialer.link(self._neighbour)
            except OSError as error:
                log.debug("cannot reach %s: %s", self._neighbour, error)
                await self._pause()
                continue
            await self._use(socket)
            await self._pause()

    async def _pause(self) -> None:
        """A link that has work is tried again promptly, and an idle one now and then."""
        step_s = self._core.settings.heartbeat_s
        for _ in range(round(IDLE_RETRY_S / step_s)):
            await asyncio.sleep(step_s)
            if self._core.intake.inlets[self._neighbour].needed:
                return

    async def _use(self, socket: LinkSocket) -> None:
        self._act()  # nothing that was meant for the last connection may go over this one
        self._unsent, self._hung_up = asyncio.Queue(MAX_UNSENT), asyncio.Event()
        self._core.intake.connected(self._neighbour, time.monotonic())
        self._act()
        try:
            await first_to_end(self._listen(socket), self._speak(socket), self._hung_up.wait())
        except ConnectionResetError:
            log.debug("%s hung up", self._neighbour)
        except (OSError, Invalid) as error:
            log.warning("the link from %s broke: %s", self._neighbour, error)
        finally:
            self._core.intake.disconnected(self._neighbour)
            await cut(socket)
        self._act()

    async def _speak(self, socket: LinkSocket) -> None:
        while True:
            await socket.send(protocol.encode(await self._unsent.get()))

    async def _listen(self, socket: LinkSocket) -> None:
        wire = Wire(socket.get_extra_info("socket"))
        while (frame := await socket.receive()) and not self._hung_up.is_set():
            self._charge(self._neighbour, wire.take_sent_bytes())
            self._take(protocol.decode(protocol.TO_RECEIVER, frame), time.monotonic())
            self._act()
            await self._inbox.wait_for_room(self._neighbour)

    def _take(self, message: ToReceiver, now_s: float) -> None:
        intake, name = self._core.intake, self._neighbour
        match message:
            case Piece(serial, sent_s, last, data):
                if claim := intake.piece(name, serial, len(data), last=last, sent_s=sent_s, now_s=now_s):
                    self._inbox.put(claim, message)
            case Have():
                intake.offered(name, message, now_s)
            case Refusal(serial):
                intake.refused(name, serial, now_s)
            case Filler(last, data):
                intake.filler(name, len(data), last, now_s)
            case Pong():
                intake.ponged(name, message, now_s)
