"""The sending end of one link: tells the neighbour what is here, and sends what it asks for, paced and verified."""

import asyncio
import logging
import math
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from aiohttp import WSMsgType, web

from duecast.model.chunks import MAX_CHUNKS, Chunks, runs
from duecast.model.errors import Invalid
from duecast.mover import protocol
from duecast.mover.core.pacer import Pacer, catch_up_s
from duecast.mover.keeper import Keeper, on
from duecast.mover.link import send_frame
from duecast.mover.protocol import MANIFEST, Ask, Cancel, Filler, Have, Pace, Piece, Ping, Pong, Probe, Refusal, Watch
from duecast.mover.store.interface import BLOCK_BYTES, Copy, Damaged
from duecast.mover.wire import Wire
from duecast.net.tasks import first_to_end

log = logging.getLogger(__name__)

PROBE_PIECES = 24
PIECES_BYTES = 24 << 20
"""One piece for each of a site's links, together. Large pieces save CPU, but a mover holds several for every link."""
MANY_FILES, TINY_FILE_BYTES = 100, 16_000
PIECE_FIELDS_BYTES = 27
"""What a piece's message has besides its data."""


def caller_of(request: web.Request, site: str) -> str:
    """Which of a site's movers this is. Its first has the site's name, and does not say so."""
    return request.query.get("mover", site)


def _has_tiny_files(copy: Copy, chunk: int) -> bool:
    """Whether the chunk must be gathered from so many files that opening them is most of the work."""
    manifest, dataset = copy.manifest, copy.stored.dataset
    pack_offset = dataset.size_bytes - manifest.listing_bytes - manifest.pack_bytes
    packed_files = manifest.files - len(manifest.segments)
    is_tiny = packed_files > MANY_FILES and manifest.pack_bytes < packed_files * TINY_FILE_BYTES
    return copy.stored.kept and is_tiny and (chunk + 1) * dataset.chunk_bytes > pack_offset


class Sender:
    """Lives as long as one connection. The pacer outlives it, so that connecting again earns nothing."""

    def __init__(
        self,
        neighbour: str,
        request: web.Request,
        socket: web.WebSocketResponse,
        keeper: Keeper,
        pacer: Pacer,
        links: int,
    ) -> None:
        """`links` is how many the busier of the two sites has."""
        self._largest_bytes = max(BLOCK_BYTES, min(PIECES_BYTES // links, protocol.MAX_PIECE_BYTES))
        self._caller = caller_of(request, neighbour)
        self._neighbour, self._socket, self._keeper, self._pacer = neighbour, socket, keeper, pacer
        self._request, self._core, self._wire = request, keeper.core, Wire(socket.get_extra_info("socket"))
        self._told_bps = self._probe_bps = 0
        self._asks: dict[int, tuple[Ask, float]] = {}
        self._watched: dict[str, Chunks | None] = {}  # what the neighbour has been told of each
        self._untold: set[str] = set()
        self._asked, self._changed, self._probed, self._ended = (asyncio.Event() for _ in range(4))
        self._turn = asyncio.Lock()

    async def run(self) -> None:
        await first_to_end(self._listen(), self._tell(), self._serve(), self._probe(), self._ended.wait())

    def end(self) -> None:
        self._ended.set()

    def notice(self, dataset: str) -> None:
        if dataset in self._watched:
            self._untold.add(dataset)
            self._changed.set()

    def reoffer(self) -> None:
        self._untold.update(self._watched)
        self._changed.set()

    def _copy_of(self, dataset: str) -> Copy | None:
        """To a neighbour that has no order for a dataset, this site has nothing of it."""
        return self._keeper.copies.get(dataset) if self._core.readers.allow(self._neighbour, dataset) else None

    async def _send(self, message: protocol.ToReceiver) -> None:
        head, tail = protocol.encode_apart(message)
        if not isinstance(message, Piece | Filler):  # those are paid for beforehand
            self._charge(self._wire.size_bytes(len(head)))
        await send_frame(self._request, head, tail)

    def _charge(self, wire_bytes: int) -> None:
        self._pacer.charge(wire_bytes * self._core.settings.payload_share, time.monotonic())

    def _cost_bytes(self, size_bytes: int) -> float:
        """A piece costs more than its size if its headers need more of the link than `payload_share` leaves them."""
        return max(
            size_bytes, self._wire.size_bytes(size_bytes + PIECE_FIELDS_BYTES) * self._core.settings.payload_share
        )

    async def _listen(self) -> None:
        async for frame in self._socket:
            if frame.type == WSMsgType.ERROR:
                return
            self._core.callers.heard(self._neighbour, self._caller, time.monotonic())
            match message := protocol.decode(protocol.TO_SENDER, frame.data):
                case Ask(serial):
                    self._asks[serial] = message, time.monotonic()
                    self._asked.set()
                case Cancel(serial):
                    self._asks.pop(serial, None)
                case Watch(start, stop):
                    self._watch(start, stop)
                case Pace(rate_bps):
                    self._told_bps = rate_bps
                case Probe(rate_bps):
                    self._probe_bps = min(rate_bps, self._core.nominal_bps[self._neighbour])
                    self._probed.set()
                case Ping(sent_s):
                    await self._send(Pong(sent_s, time.monotonic(), self._core.intake.lag_s, self._core.movers))
            if len(self._asks) > protocol.MAX_ASKS or len(self._watched) > protocol.MAX_WATCHED:
                raise Invalid("message", "asks for too much at once")

    def _watch(self, start: tuple[str, ...], stop: tuple[str, ...]) -> None:
        for dataset in stop:
            self._watched.pop(dataset, None)
            self._untold.discard(dataset)
        for dataset in start:
            self._watched[dataset] = None
            self.notice(dataset)

    async def _tell(self) -> None:
        while await self._changed.wait():
            self._changed.clear()
            while self._untold:
                dataset = self._untold.pop()
                copy, told = self._copy_of(dataset), self._watched[dataset]
                held = self._core.stocks[dataset].held if copy else None
                if held != told:
                    self._watched[dataset] = held
                    lost = ((0, MAX_CHUNKS),) if told is None else tuple(runs(told & ~(held or 0)))
                    await self._send(Have(dataset, lost, tuple(runs((held or 0) & ~(told or 0)))))

    async def _serve(self) -> None:
        while await self._asked.wait():
            self._asked.clear()
            while self._asks:
                ask, asked_s = next(iter(self._asks.values()))
                if not await self._answer(ask, asked_s):
                    self._asks.pop(ask.serial, None)
                    await self._send(Refusal(ask.serial))

    async def _answer(self, ask: Ask, asked_s: float) -> bool:
        """Returns False if it must be refused."""
        copy = self._copy_of(ask.dataset)
        if copy is None:
            return False
        if ask.chunk == MANIFEST:
            manifest = copy.manifest.encode()
            return await self._stream(ask, asked_s, iter([manifest]), len(manifest), self._keeper.threads.read)
        if self._core.stocks[ask.dataset].lacks(ask.chunk):
            return False
        return await self._stream_chunk(ask, asked_s, copy)

    async def _stream_chunk(self, ask: Ask, asked_s: float, copy: Copy) -> bool:
        size_bytes, threads = copy.stored.dataset.bytes_in(1 << ask.chunk), self._keeper.threads
        try:
            from_disk = threads.gather if _has_tiny_files(copy, ask.chunk) else threads.read
            pool = threads.bucket if copy.in_bucket else from_disk
            blocks = copy.read(ask.chunk, self._piece_bytes(self._bytes_per_s(time.monotonic())))
            return await self._stream(ask, asked_s, blocks, size_bytes, pool)
        except Damaged as damage:
            log.info("not serving chunk %d of %s: %s", ask.chunk, copy.stored.dataset.folder, damage)
            await asyncio.shield(self._keeper.spawn(self._keeper.discard(copy, 1 << ask.chunk)))
        except ConnectionError:
            raise
        except OSError as error:
            self._keeper.failed("read", copy, error)
        return False

    async def _stream(
        self, ask: Ask, asked_s: float, blocks: Iterator[bytes], size_bytes: int, pool: ThreadPoolExecutor
    ) -> bool:
        """The start of a resumed chunk is read too, for its hash, but is not sent."""
        if ask.offset >= size_bytes:
            return False
        read_bytes = 0
        while read_bytes < size_bytes and ask.serial in self._asks:
            before_s = time.monotonic()
            with self._keeper.threads.jobs.transferring():
                block = await self._while_asked(ask, on(pool, partial(next, blocks, b"")))
            self._core.intake.lagged(time.monotonic() - before_s)
            rest = memoryview(block)[max(0, ask.offset - read_bytes) :]
            read_bytes += len(block)
            while rest and ask.serial in self._asks:
                paid_bytes = await self._pay(len(rest), asked_s)
                if paid_bytes and ask.serial in self._asks:
                    piece, rest = rest[:paid_bytes], rest[paid_bytes:]
                    last = read_bytes == size_bytes and not rest
                    if last:
                        del self._asks[ask.serial]
                    await self._send(Piece(ask.serial, time.monotonic(), last, piece))
        return True

    async def _while_asked(self, ask: Ask, reading: asyncio.Future[bytes]) -> bytes:
        """One read can take seconds, as when it must index many files. The link does not wait for a cancelled one."""
        try:
            while not reading.done() and ask.serial in self._asks:
                await asyncio.wait([reading], timeout=self._core.timing.tick_s)
            return reading.result() if reading.done() else b""
        finally:
            reading.cancel()

    def _bytes_per_s(self, now_s: float) -> float:
        rate_bps = min(self._told_bps, self._core.serve_bps(self._neighbour, now_s))
        share = self._core.share(self._neighbour, self._caller, now_s)
        return rate_bps * share * self._core.settings.payload_share / 8

    def _piece_bytes(self, bytes_per_s: float) -> int:
        return max(1, min(int(bytes_per_s * self._core.timing.piece_s), self._largest_bytes))

    async def _pay(self, wanted_bytes: int, asked_s: float) -> int:
        """Returns how much may be sent now: one piece, or nothing if the rate has held it up for a while."""
        core = self._core
        async with self._turn:
            for _ in range(3):
                self._charge(self._wire.take_resent_bytes())
                now_s = time.monotonic()
                bytes_per_s = self._bytes_per_s(now_s)
                largest_bytes = self._piece_bytes(bytes_per_s)
                size_bytes = math.ceil(wanted_bytes / math.ceil(wanted_bytes / largest_bytes))
                size_bytes = min(wanted_bytes, size_bytes + self._wire.spare_bytes(size_bytes + PIECE_FIELDS_BYTES))
                slot_start_s = now_s - core.leader_s(now_s) % core.settings.slot_s
                cost_bytes = self._cost_bytes(size_bytes)
                back_s = catch_up_s(core.intake.lag_s, core.settings.chunk_bytes, core.nominal_bps[self._neighbour])
                wait_s = self._pacer.pay(cost_bytes, bytes_per_s, max(asked_s, slot_start_s), now_s, back_s)
                if not wait_s:
                    return size_bytes
                await asyncio.sleep(min(wait_s, 2 * core.timing.piece_s))
        return 0

    async def _probe(self) -> None:
        while await self._probed.wait():
            probe_s = self._core.timing.probe_s
            burst_bytes = self._probe_bps * self._core.settings.payload_share / 8 * probe_s
            pieces = max(PROBE_PIECES, math.ceil(burst_bytes / protocol.MAX_PIECE_BYTES))
            filler = memoryview(os.urandom(int(burst_bytes / pieces)))
            paid = await self._save_up(len(filler) * pieces) or await self._save_up(len(filler) * pieces)
            self._probed.clear()
            if not paid:
                continue
            async with self._turn:
                start_s = time.monotonic()
                for number in range(1, pieces + 1):
                    await self._send(Filler(number == pieces, filler))
                    await asyncio.sleep(start_s + probe_s * number / pieces - time.monotonic())

    async def _save_up(self, size_bytes: int) -> bool:
        """A probe is paid for in full, in the slot in which it goes. Returns False at the end of a slot that cannot."""
        core, start_s = self._core, time.monotonic()
        end_s = start_s + core.settings.slot_s - core.leader_s(start_s) % core.settings.slot_s
        while time.monotonic() < end_s - core.timing.probe_s:
            if size_bytes <= 0:
                return True
            size_bytes -= await self._pay(size_bytes, start_s)
        await asyncio.sleep(end_s - time.monotonic())
        return False
