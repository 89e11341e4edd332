"""The sending end of one link: carries out what its `OutgoingLink` decides, and passes on what its lanes report."""

import asyncio
import logging
import math
import socket
import time
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

from aiohttp import WSMsgType, web

from duecast.model.orders import FAST_BPS
from duecast.mover import protocol
from duecast.mover.protocol import MANIFEST, MAX_STREAMS, ToReceiver, lanes_for
from duecast.mover.state_machine.outgoing_link import Drop, Grant, OutgoingLink
from duecast.mover.state_machine.pacer import Pacer
from duecast.mover.storage.interface import Copy, Damaged, Source
from duecast.mover.storage.keeper import Keeper
from duecast.mover.transfer.lanes import Progress, Read, SendingLane, Terms, Unserved
from duecast.mover.transfer.wire import Wire
from duecast.mover.workers import Worker
from duecast.net.tasks import first_to_end

log = logging.getLogger(__name__)

MAX_UNSENT = 1 << 18


class _Manifest(NamedTuple):
    data: bytes

    @property
    def size_bytes(self) -> int:
        return len(self.data)

    def read(self, offset: int = 0) -> Iterator[bytes]:
        yield self.data[offset:]


def _source(copy: Copy, chunk: int) -> Source:
    return _Manifest(copy.manifest.encode()) if chunk == MANIFEST else copy.source(chunk)


class Sender:
    """Lives as long as one connection."""

    def __init__(self, peer: str, messages: web.WebSocketResponse, keeper: Keeper, pacer: Pacer, terms: Terms) -> None:
        self._messages, self._keeper, self._terms = messages, keeper, terms
        self._nominal_bps = keeper.core.nominal_bps[peer]
        self._outgoing, self._wire = (
            OutgoingLink(peer, keeper.core, pacer, self._size_of),
            Wire(messages.get_extra_info("socket")),
        )
        self._streams: defaultdict[int, list[socket.socket]] = defaultdict(list)  # of lanes that still lack some
        self._begun: set[int] = set()
        self._ready: asyncio.Queue[int] = asyncio.Queue()
        self._lanes: dict[int, Worker] = {}
        self._unsent: asyncio.Queue[ToReceiver] = asyncio.Queue()
        self._timer: asyncio.TimerHandle | None = None
        self._ended = asyncio.Event()

    async def run(self) -> None:
        try:
            await first_to_end(self._listen(), self._speak(), self._start_lanes(), self._ended.wait())
        finally:
            self.end()
            for lane in self._lanes.values():
                lane.close()
            for streams in self._streams.values():
                for stream in streams:
                    stream.close()

    def end(self) -> None:
        self._ended.set()

    def attach(self, stream: socket.socket, lane: int, streams: int) -> None:
        """Takes over a stream that the neighbour has opened."""
        fits = lane < lanes_for(self._nominal_bps) and 0 < streams <= MAX_STREAMS
        if self._ended.is_set() or lane in self._begun or not fits:
            return stream.close()
        self._streams[lane].append(stream)
        if len(self._streams[lane]) >= streams:
            self._begun.add(lane)
            self._ready.put_nowait(lane)
        return None

    def notice(self, dataset: str) -> None:
        if self._outgoing.notice(dataset):
            self._act_at(0.0)

    def reoffer(self) -> None:
        self._outgoing.reoffer()
        self._act_at(0.0)

    def charge(self, wire_bytes: int) -> None:
        self._outgoing.charge(wire_bytes, time.monotonic())

    async def _listen(self) -> None:
        async for frame in self._messages:
            if frame.type == WSMsgType.ERROR or self._unsent.qsize() > MAX_UNSENT:
                return
            self._outgoing.hear(protocol.decode(protocol.TO_SENDER, frame.data), time.monotonic())
            self.charge(self._wire.take_sent_bytes())
            self._act()

    async def _speak(self) -> None:
        while True:
            await self._messages.send_bytes(protocol.encode(await self._unsent.get()))

    async def _start_lanes(self) -> None:
        start = partial(self._keeper.threads.workers.start, apart=self._nominal_bps >= FAST_BPS)
        while True:
            lane = await self._ready.get()
            self._lanes[lane] = await start(
                SendingLane(self._terms), self._streams.pop(lane), partial(self._hear, lane)
            )

    def _hear(self, lane: int, event: Progress | Unserved | ConnectionError | None) -> None:
        match event:
            case Progress(frames, finished, packets, resent_bytes, reading_s):
                self._outgoing.progressed(lane, frames, packets, finished=finished)
                self.charge(resent_bytes)
                self._keeper.core.downloads.lagged(reading_s)
                self._keeper.threads.jobs.note_transfer(reading_s)
            case Unserved(ask, error) if not self._ended.is_set():
                self._outgoing.refuse(ask.serial)
                if copy := self._keeper.copies.get(ask.dataset):
                    self._note_failure(copy, ask.chunk, error)
            case _:
                log.debug("a lane to %s ended: %s", self._terms.neighbour, event)
                self.end()
        self._act()

    def _note_failure(self, copy: Copy, chunk: int, error: Damaged | OSError) -> None:
        if isinstance(error, Damaged):
            log.info("not serving chunk %d of %s: %s", chunk, copy.stored.dataset.folder, error)
            self._keeper.spawn(self._keeper.discard(copy, 1 << chunk))
        else:
            self._keeper.failed("read", copy, error)

    def _size_of(self, dataset: str, chunk: int) -> int:
        copy = self._keeper.copies.get(dataset)
        if copy is None:
            return 0
        return len(copy.manifest.encode()) if chunk == MANIFEST else copy.stored.dataset.bytes_in(1 << chunk)

    def _act(self) -> None:
        if self._ended.is_set():
            return
        for step in self._outgoing.drain(time.monotonic()):
            if isinstance(step, Grant) and (ask := step.start) and (copy := self._keeper.copies.get(ask.dataset)):
                self._lanes[step.lane].send(Read(ask, _source(copy, ask.chunk)))
            if isinstance(step, Grant | Drop):
                self._lanes[step.lane].send(step)
            else:
                self._unsent.put_nowait(step)
        self._act_at(self._outgoing.wake_s)

    def _act_at(self, wake_s: float) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_at(wake_s, self._act) if wake_s < math.inf else None
