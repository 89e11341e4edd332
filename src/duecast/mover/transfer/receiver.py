"""The receiving end of one link: keeps a connection to the neighbour, and passes on what its messages and lanes say."""

import asyncio
import logging
import os
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial

from aiohttp import ClientError, ClientWebSocketResponse, WSMsgType

from duecast.model.errors import Invalid, ungrouped
from duecast.mover import protocol
from duecast.mover.protocol import (
    FILLER,
    MANIFEST,
    STREAM_MARK,
    STREAM_PREFACE,
    TEST_LOAD,
    Ask,
    Cancel,
    Have,
    Pong,
    Refusal,
    ToSender,
)
from duecast.mover.state_machine.outgoing_link import Drop
from duecast.mover.storage.interface import Copy
from duecast.mover.storage.keeper import Keeper
from duecast.mover.transfer.dialer import Dialer, cut
from duecast.mover.transfer.lanes import Arrived, Expect, Finished, Listening, ReceivingLane, Restart
from duecast.mover.transfer.wire import Wire
from duecast.mover.transfer.write_buffer import WriteBuffer
from duecast.mover.workers import Worker
from duecast.net.tasks import first_to_end

log = logging.getLogger(__name__)

MAX_UNSENT = 8192
IDLE_RETRY_S = 5.0


class _Connection:
    """One WebSocket to the neighbour, with its lanes."""

    def __init__(self) -> None:
        self.ticket = os.urandom(16)
        self.unsent: asyncio.Queue[ToSender] = asyncio.Queue(MAX_UNSENT)
        self.wanted: asyncio.Queue[tuple[int, int]] = asyncio.Queue()
        """The lanes that are to be opened, each with its number of streams."""
        self.lanes: dict[int, Worker] = {}
        self.early: defaultdict[int, list[Expect | Drop]] = defaultdict(list)
        self.asked: dict[int, tuple[int, Copy | None]] = {}
        """For each ask, its lane and the copy that it is for."""
        self.ended = asyncio.Event()

    def tell(self, lane: int, message: Expect | Drop) -> None:
        (self.lanes[lane].send if lane in self.lanes else self.early[lane].append)(message)

    def drop(self, serial: int) -> None:
        if serial in self.asked:
            lane, _ = self.asked.pop(serial)
            self.tell(lane, Drop(lane, serial))


class Receiver:
    def __init__(
        self,
        neighbour: str,
        keeper: Keeper,
        write_buffer: WriteBuffer,
        dialer: Dialer,
        act: Callable[[], None],
        charge: Callable[[str, int], None],
    ) -> None:
        """Asks and acknowledgements use the link's other direction. `charge` hears of their size on the wire."""
        self._neighbour, self._keeper, self._write_buffer, self._dialer, self._act = (
            neighbour,
            keeper,
            write_buffer,
            dialer,
            act,
        )
        self._charge, self._downloads = partial(charge, neighbour), keeper.core.downloads
        self._incoming = self._downloads.incoming_links[neighbour]
        self._connection = _Connection()

    def send(self, message: ToSender) -> None:
        connection = self._connection
        if isinstance(message, Ask):
            copy = None if message.chunk == MANIFEST else self._keeper.copies.get(message.dataset)
            connection.asked[message.serial] = message.lane, copy
            connection.tell(message.lane, self._write_buffer.expect(self._incoming.claims[message.serial], copy))
        elif isinstance(message, Cancel):
            connection.drop(message.serial)
        try:
            connection.unsent.put_nowait(message)
        except asyncio.QueueFull:
            self.hang_up()

    def open_lane(self, lane: int, streams: int) -> None:
        self._connection.wanted.put_nowait((lane, streams))

    def hang_up(self) -> None:
        self._connection.ended.set()

    async def run(self) -> None:
        while True:
            connection = _Connection()
            try:
                messages = await self._dialer.neighbour(
                    self._neighbour, f"{protocol.LINK_PATH}?ticket={connection.ticket.hex()}"
                )
            except (ClientError, OSError) as error:
                log.debug("cannot reach %s: %s", self._neighbour, error)
            else:
                await self._use(connection, messages)
            await self._pause()

    async def _pause(self) -> None:
        """A link that has work is tried again promptly, and an idle one now and then."""
        step_s = self._keeper.core.settings.heartbeat_s
        for _ in range(round(IDLE_RETRY_S / step_s)):
            await asyncio.sleep(step_s)
            if self._incoming.needed or self._incoming.owes_test:
                return

    async def _use(self, connection: _Connection, messages: ClientWebSocketResponse) -> None:
        self._act()  # nothing that was meant for the last connection may go over this one
        self._connection = connection
        self._downloads.connected(self._neighbour, time.monotonic())
        self._act()
        try:
            jobs = self._listen(messages), self._speak(messages), self._open_lanes(messages), connection.ended.wait()
            await first_to_end(*jobs)
        except ConnectionResetError:
            log.debug("%s hung up", self._neighbour)
        except (ClientError, OSError, Invalid) as error:
            log.warning("the link from %s broke: %s", self._neighbour, error)
        finally:
            connection.ended.set()
            self._downloads.disconnected(self._neighbour)
            for lane in connection.lanes.values():
                lane.close()
            await cut(messages)
        self._act()

    async def _speak(self, messages: ClientWebSocketResponse) -> None:
        while True:
            await messages.send_bytes(protocol.encode(await self._connection.unsent.get()))

    async def _listen(self, messages: ClientWebSocketResponse) -> None:
        wire, downloads, name = Wire(messages.get_extra_info("socket")), self._downloads, self._neighbour
        async for frame in messages:
            if frame.type == WSMsgType.ERROR or self._connection.ended.is_set():
                return
            self._charge(wire.take_sent_bytes())
            match message := protocol.decode(protocol.TO_RECEIVER, frame.data):
                case Have():
                    downloads.offered(name, message, time.monotonic())
                case Refusal(serial):
                    self._connection.drop(serial)
                    downloads.refused(name, serial, time.monotonic())
                case Pong():
                    downloads.ponged(name, message, time.monotonic())
            self._act()

    async def _open_lanes(self, messages: ClientWebSocketResponse) -> None:
        with ungrouped(OSError):
            async with asyncio.TaskGroup() as openings:
                while True:
                    lane, streams = await self._connection.wanted.get()
                    openings.create_task(self._open_lane(self._connection, messages, lane, streams))

    async def _open_lane(
        self, connection: _Connection, messages: ClientWebSocketResponse, lane: int, streams: int
    ) -> None:
        preface = STREAM_PREFACE.pack(STREAM_MARK, connection.ticket, lane, streams)
        sockets = await self._dialer.streams(messages, preface, streams)
        apart = self._incoming.is_fast
        work = ReceivingLane(self._dialer.terms(self._neighbour), None if apart else self._write_buffer.arrivals)
        hear = partial(self._hear, connection, lane)
        connection.lanes[lane] = await self._keeper.threads.workers.start(work, sockets, hear, apart=apart)
        for message in connection.early.pop(lane, ()):
            connection.tell(lane, message)

    def _hear(
        self, connection: _Connection, lane: int, event: Arrived | Finished | Restart | Listening | OSError | None
    ) -> None:
        now_s = time.monotonic()
        match event:
            case Finished():
                self._write_buffer.finish(event)
            case None:
                connection.ended.set()
                self._write_buffer.abandon((connection, lane))
            case _ if connection.ended.is_set():
                pass
            case Arrived():
                try:
                    self._take(connection, lane, event, now_s)
                except Invalid as error:
                    self._hear(connection, lane, ConnectionError(error))
            case Restart(serial):
                self._downloads.restart(self._neighbour, serial)
            case Listening(frames, quiet_s, busy_share, sent_bytes):
                self._charge(sent_bytes)
                self._incoming.listening(lane, frames, quiet_s, busy_share, now_s)
                self._keeper.threads.jobs.note_transfer(busy_share * self._keeper.core.timing.tick_s)
            case _:
                log.info("a lane from %s broke: %s", self._neighbour, event)
                connection.ended.set()
        self._act()

    def _take(self, connection: _Connection, lane: int, piece: Arrived, now_s: float) -> None:
        size_bytes, (_, serial, _, _, last, held_up, sent_s), arrived_s = piece
        if serial == TEST_LOAD:
            return self._incoming.count_for_test(size_bytes, arrived_s)
        if serial == FILLER:
            return self._downloads.filler(self._neighbour, size_bytes, last, now_s, now_s - arrived_s)
        asked_lane, copy = connection.asked.get(serial, (lane, None))
        if asked_lane != lane:
            raise Invalid("piece", "came over another lane than was asked for")
        claim = self._downloads.piece(
            self._neighbour, serial, size_bytes, last=last, sent_s=sent_s, now_s=now_s, age_s=now_s - arrived_s,
            held_up=held_up,
        )  # fmt: skip
        if last:
            connection.asked.pop(serial, None)
        return self._write_buffer.put(claim, copy, (connection, lane), arrived_s) if claim and last else None
