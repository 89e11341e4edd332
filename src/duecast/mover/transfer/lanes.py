"""The two workers at the ends of a lane. They read, hash, encrypt and write, and decide nothing.

One TCP stream cannot fill a long path, since a stock kernel lets it have only a few megabytes in flight. Nor may each
stream carry a chunk of its own, for then a chunk would take many times as long as the plan allows. So a lane carries
one chunk at a time, in numbered frames, each on whichever stream is free. The ends keep a few frames for each stream,
and that is all the memory that a lane needs. A worker never blocks on a single stream.
"""

import math
import os
import select
import socket
import ssl
import struct
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from tempfile import TemporaryFile
from threading import Semaphore
from typing import IO, Any, NamedTuple, TypeAlias

from blake3 import blake3

from duecast.model.errors import Invalid
from duecast.mover.protocol import FRAME_HEADER, MAX_FRAME_BYTES, TEST_LOAD, Ask, Frame
from duecast.mover.state_machine.outgoing_link import Drop, Grant
from duecast.mover.state_machine.packets import Packets
from duecast.mover.storage.interface import Damaged, Overtaken, Sink, Source
from duecast.mover.transfer.wire import Wire
from duecast.mover.workers import Channel
from duecast.net import tls

MAX_COMMITS = 64
"""With this many chunks waiting to be synced, a lane is not read until the disk has caught up."""
MAX_READS, MAX_DROPPED_READS = 64, 4
"""A read cannot be stopped. With so many of a dataset still under way for asks that were dropped, it is refused."""
MAX_FRAMES_AHEAD = 8
"""How far a stream is read while another is late. One that is not read loses its speed, and is slow to regain it."""
WAKES_PER_PIECE = 8
"""On a slow link, waking for every packet would cost more than all else that a receiving lane does."""
SCRATCH_BYTES = 16 << 20
_HEADER_BYTES = FRAME_HEADER.size
_NOT_NOW = ssl.SSLWantReadError, ssl.SSLWantWriteError


class Terms(NamedTuple):
    """What a worker needs to know of its link."""

    certificates: Path
    site: str
    neighbour: str
    """A site."""
    piece_s: float
    tick_s: float
    silence_s: float
    store: Path


# What a sending lane is told besides Grant and Drop, and what it tells.


class Read(NamedTuple):
    """Comes before an ask's first grant."""

    ask: Ask
    source: Source


class Progress(NamedTuple):
    frames: int
    finished: bool
    """It is done with a grant. If not, it is waiting for the network, or has only just opened."""
    packets: Packets
    resent_bytes: int
    reading_s: float


class Unserved(NamedTuple):
    ask: Ask
    error: Damaged | OSError


# What a receiving lane is told besides Drop, and what it tells.


class Expect(NamedTuple):
    serial: int
    chunk: tuple[str, int]
    """With its dataset."""
    sink: Sink | OSError | None
    """Or why there is none. None for a manifest, which is handed over whole."""
    offset: int
    limit_bytes: int


class Arrived(NamedTuple):
    """A piece. After the last of a chunk comes `Finished`."""

    size_bytes: int
    last_frame: Frame
    arrived_s: float


class Finished(NamedTuple):
    """The chunk is verified and durable, unless there is an error."""

    serial: int
    error: Damaged | OSError | None
    manifest: bytes


class Restart(NamedTuple):
    """The start of the chunk is not at hand."""

    serial: int


class Listening(NamedTuple):
    """Comes every tick while it expects anything, unless the store holds it up."""

    frames: int
    quiet_s: float
    busy_share: float
    """Of the time since the last, in which it did not wait for the network."""
    sent_bytes: int
    """Its acknowledgements."""


@dataclass(slots=True)
class Arrival:
    """A chunk or a manifest on its way in, over one link or over several in turn."""

    sink: Sink | None
    manifest: bytearray
    size_bytes: int = 0
    error: Damaged | OSError | None = None

    def close(self) -> None:
        if self.sink:
            self.sink.close()


Arrivals: TypeAlias = dict[tuple[str, int], Arrival]
"""Lanes that are threads share one. A lane takes an arrival out while it writes to it."""


def forget(arrivals: Arrivals, chunk: tuple[str, int]) -> None:
    if arrival := arrivals.pop(chunk, None):
        arrival.close()


@lru_cache(maxsize=16)
def _context(certificates: Path, site: str, *, sending: bool, _issued_ns: int) -> ssl.SSLContext:
    if not sending:
        return tls.client_context(certificates, ("site", site))
    context = tls.server_context(certificates, "site", site)
    context.num_tickets = 0  # nobody would read them
    return context


class _Stream:
    def __init__(self, secured: ssl.SSLSocket) -> None:
        self.socket, self.wire, self.descriptor = secured, Wire(secured), secured.fileno()
        self.buffer = memoryview(bytearray(0))
        self.start = self.end = 0
        """The part of the buffer that has yet to be written, or read."""
        self.frame: Frame | None = None
        self.frames_ahead = 0

    def make_room(self, size_bytes: int) -> None:
        """A slow link has small frames, and so small buffers."""
        if size_bytes > len(self.buffer):
            self.buffer = memoryview(bytearray(min(2 * size_bytes, _HEADER_BYTES + MAX_FRAME_BYTES)))


class _Lane:
    """Its last event before it ends is the OSError or Invalid that broke it, if any."""

    _sending: bool

    def __init__(self, terms: Terms) -> None:
        self._terms, self._frames = terms, 0

    def __call__(self, channel: Channel, sockets: list[socket.socket]) -> None:
        self._channel, self._poll = channel, select.poll()
        self._bell = _Bell()
        self._poll.register(channel, select.POLLIN)
        self._poll.register(self._bell.descriptor, select.POLLIN)
        try:
            with ExitStack() as stack:
                for raw in sockets:
                    stack.enter_context(raw)
                streams = [_Stream(stack.enter_context(self._wrap(raw))) for raw in sockets]
                self._streams = {stream.descriptor: stream for stream in streams}
                self._shake_hands()
                self._run()
        except EOFError:
            pass
        except (OSError, Invalid) as error:
            channel.send(ConnectionError(str(error) or "it timed out"))

    def _wrap(self, raw: socket.socket) -> ssl.SSLSocket:
        certificates, site, neighbour, *_ = self._terms
        issued_ns = tls.key_pair_paths(certificates, "site", site)[0].stat().st_mtime_ns
        raw.setblocking(False)
        raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # When it is closed, be it by our death, the kernel drops what is queued, and does not go on sending it.
        raw.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        # What the kernel has taken cannot be held back when the rate falls, nor moved to a faster stream.
        raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, MAX_FRAME_BYTES)
        name = None if self._sending else tls.identity("site", neighbour)
        context = _context(certificates, site, sending=self._sending, _issued_ns=issued_ns)
        return tls.wrap(raw, context, name)

    def _shake_hands(self) -> None:
        """All at once, since each takes a round trip."""
        ready, left = list(self._streams.values()), len(self._streams)
        give_up_s = time.monotonic() + 2 * self._terms.silence_s
        while True:
            for stream in ready:
                try:
                    stream.socket.do_handshake()
                except _NOT_NOW as wanted:
                    is_reading = isinstance(wanted, ssl.SSLWantReadError)
                    self._poll.register(stream.descriptor, select.POLLIN if is_reading else select.POLLOUT)
                    continue
                if tls.peer_name(stream.socket.getpeercert(), "site") != self._terms.neighbour:
                    raise ConnectionRefusedError("a stream came from another site")
                self._poll.register(stream.descriptor, 0)
                left -= 1
            if not left:
                return
            if time.monotonic() > give_up_s:
                raise TimeoutError
            ready = self._wait(self._terms.tick_s)

    def _wait(self, limit_s: float | None) -> list[_Stream]:
        """Returns the streams that are ready, and takes any messages."""
        ready = []
        for descriptor, events in self._poll.poll(None if limit_s is None else math.ceil(1000 * limit_s)):
            if descriptor == self._bell.descriptor:
                os.eventfd_read(descriptor)
            elif descriptor not in self._streams:
                self._take_messages()
            elif events & (select.POLLERR | select.POLLHUP):
                raise ConnectionResetError("the neighbour hung up")
            else:
                ready.append(self._streams[descriptor])
        return ready

    def _take_messages(self) -> None:
        for message in self._channel.take():
            self._take(message)

    def _take(self, message: Any) -> None:
        raise NotImplementedError

    def _run(self) -> None:
        raise NotImplementedError


class _Reader:
    """Cuts a source into frames. A thread reads and hashes one buffer ahead, and rings when it has it."""

    def __init__(self, read: Read, threads: ThreadPoolExecutor, ring: Callable[[object], None]) -> None:
        self.ask, self._threads, self._ring = read.ask, threads, ring
        self._buffers, self._rest = _read(read.source, read.ask.offset), memoryview(b"")
        self._read_ahead()

    def _read_ahead(self) -> None:
        self.next: Future[bytes | None] = self._threads.submit(next, self._buffers, None)
        self.next.add_done_callback(self._ring)

    def fill(self, room: memoryview) -> int:
        """With as much as is at hand. Returns how much that is."""
        if not self._rest and self.next.done():
            if (buffer := self.next.result()) is None:
                raise Damaged("it is shorter than it should be")
            self._rest = memoryview(buffer)
            self._read_ahead()
        size_bytes = min(len(room), len(self._rest))
        room[:size_bytes], self._rest = self._rest[:size_bytes], self._rest[size_bytes:]
        return size_bytes


class _Bell:
    """Wakes a lane from another thread."""

    def __init__(self) -> None:
        self.descriptor = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)

    def __del__(self, close: Callable[[int], None] = os.close) -> None:
        close(self.descriptor)

    def ring(self, _: object) -> None:
        os.eventfd_write(self.descriptor, 1)


class SendingLane(_Lane):
    _sending = True

    def __init__(self, terms: Terms) -> None:
        super().__init__(terms)
        self._grants: deque[Grant] = deque()
        self._readers: dict[int, _Reader] = {}
        self._dropped: list[tuple[str, Future[bytes | None]]] = []
        self._free: deque[_Stream] = deque()
        self._delay_s = 0.0  # by which the network has put it behind its grants
        self._held_up, self._reading_s = False, 0.0

    def _take(self, message: Read | Grant | Drop) -> None:
        match message:
            case Read(ask):
                self._dropped = [(dataset, read) for dataset, read in self._dropped if not read.done()]
                if sum(dataset == ask.dataset for dataset, _ in self._dropped) < MAX_DROPPED_READS:
                    self._readers[ask.serial] = _Reader(message, self._threads, self._bell.ring)
                else:
                    self._channel.send(Unserved(ask, Overtaken("its earlier reads have not ended")))
            case Grant():
                self._grants.append(message)
            case Drop(_, serial) if reader := self._readers.pop(serial, None):
                self._dropped.append((reader.ask.dataset, reader.next))

    def _run(self) -> None:
        self._free.extend(self._streams.values())
        self._threads = ThreadPoolExecutor(MAX_READS, "read")
        try:
            self._report(finished=False)
            while True:
                while not self._grants:
                    self._write_more(None)
                self._send(self._grants.popleft())
                self._report(finished=True)
        finally:
            self._threads.shutdown(wait=False, cancel_futures=True)

    def _send(self, grant: Grant) -> None:
        self._delay_s, self._held_up = min(self._delay_s, time.monotonic() - grant.granted_s), False
        left_bytes = grant.size_bytes
        while left_bytes:
            self._wait_for_stream()
            size_bytes, stream = min(left_bytes, MAX_FRAME_BYTES), self._free[0]
            left_bytes -= size_bytes
            last = grant.last and not left_bytes
            stream.make_room(_HEADER_BYTES + size_bytes)
            stream.start, stream.end = 0, _HEADER_BYTES + size_bytes
            if not self._fill(grant.serial, stream.buffer[_HEADER_BYTES : stream.end], last):
                return
            ready_s = time.monotonic() - self._delay_s
            frame = Frame(self._frames % 2**32, grant.serial, size_bytes, not left_bytes, last, self._held_up, ready_s)
            FRAME_HEADER.pack_into(stream.buffer, 0, *frame)
            self._frames += 1
            # Each TLS record is a call to the kernel. Corked, they share segments.
            stream.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            self._write(self._free.popleft())

    def _fill(self, serial: int, room: memoryview, last: bool) -> bool:
        if serial >= TEST_LOAD:
            room[:] = bytes(len(room))  # not what the buffer last held
            blake3(room).digest()
            return True
        began_s = time.monotonic()
        while room and (reader := self._readers.get(serial)):  # a slow read must not hold the lane once it is dropped
            try:
                size_bytes = reader.fill(room)
            except (Damaged, OSError) as error:
                self._channel.send(Unserved(self._readers.pop(serial).ask, error))
                break
            room = room[size_bytes:]
            if not size_bytes and not reader.next.done():
                self._write_more(None)
        self._reading_s += time.monotonic() - began_s
        if last:
            self._readers.pop(serial, None)
        return not room

    def _wait_for_stream(self) -> None:
        self._write_more(0.0)
        began_s = told_s = time.monotonic()
        while not self._free:
            self._held_up = True
            self._write_more(self._terms.tick_s)
            if time.monotonic() - told_s > self._terms.tick_s:
                told_s = time.monotonic()
                self._report(finished=False)
        self._delay_s += time.monotonic() - began_s

    def _write_more(self, limit_s: float | None) -> None:
        for stream in self._wait(limit_s):
            if stream.start < stream.end:
                self._write(stream)
            else:
                self._set_free(stream)

    def _set_free(self, stream: _Stream) -> None:
        self._poll.modify(stream.descriptor, 0)
        self._free.append(stream)

    def _write(self, stream: _Stream) -> None:
        try:
            while stream.start < stream.end:
                stream.start += stream.socket.write(stream.buffer[stream.start : stream.end])
        except _NOT_NOW:
            self._poll.modify(stream.descriptor, select.POLLOUT)
        else:
            stream.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
            if len(self._streams) == 1:
                self._set_free(stream)
            else:  # a slow one gets its next frame only when it has sent most of this, or all would wait for it
                self._poll.modify(stream.descriptor, select.POLLOUT)

    def _report(self, *, finished: bool) -> None:
        wires = [stream.wire for stream in self._streams.values()]
        resent_bytes = sum(wire.take_resent_bytes() for wire in wires)
        self._channel.send(Progress(self._frames, finished, wires[0].packets, resent_bytes, self._reading_s))
        self._reading_s = 0.0


def _read(source: Source, offset: int) -> Iterator[bytes]:
    """Touches the store only when the first buffer is wanted."""
    yield from source.read(offset)


class _Scratch:
    """Takes the load of a speed test at the cost of a chunk, in files that have no name. It ignores failures."""

    def __init__(self, folder: Path, committer: ThreadPoolExecutor) -> None:
        self._folder, self._committer = folder, committer
        self.file: IO[bytes] | None = None
        self._syncing: Future[None] | None = None

    def write(self, data: memoryview) -> None:
        blake3(data).digest()
        with suppress(OSError):
            file = self.file = self.file or TemporaryFile(dir=self._folder, buffering=0)  # noqa: SIM115
            file.write(data)
            if file.tell() >= SCRATCH_BYTES:
                if self._syncing:
                    self._syncing.result()
                self.file, self._syncing = None, self._committer.submit(self._sync, file)

    def _sync(self, file: IO[bytes]) -> None:
        with suppress(OSError), file:
            os.fdatasync(file)

    def close(self) -> None:
        if file := self.file:
            self.file = None
            with suppress(OSError):
                file.close()


class ReceivingLane(_Lane):
    _sending = False

    def __init__(self, terms: Terms, shared: Arrivals | None) -> None:
        super().__init__(terms)
        self._arrivals, self._is_shared = {} if shared is None else shared, shared is not None
        self._expected: dict[int, Expect] = {}
        self._latest_serial = -1
        self._whole: dict[int, tuple[Frame, memoryview, _Stream]] = {}  # by their numbers
        self._spare: list[memoryview] = []
        self._piece_bytes = 0
        self._piece_serial = -1

    def _take(self, message: Expect | Drop) -> None:
        if isinstance(message, Expect):
            self._expected[message.serial], self._latest_serial = message, message.serial
        elif (dropped := self._expected.pop(message.serial, None)) and not self._is_shared:
            forget(self._arrivals, dropped.chunk)

    def _run(self) -> None:
        self._room = Semaphore(MAX_COMMITS)
        self._committer = ThreadPoolExecutor(1, "commit")
        self._scratch = _Scratch(self._terms.store, self._committer)
        try:
            self._listen()
        finally:
            for stream in self._streams.values():
                stream.socket.close()
            self._committer.shutdown()  # or a chunk that is being synced would have to cross its link again
            self._scratch.close()

    def _listen(self) -> None:
        tick_s = self._terms.tick_s
        ready = list(self._streams.values())
        for stream in ready:
            self._begin_frame(stream)
            self._poll.modify(stream.descriptor, select.POLLIN)
        heard_s, told_s, waited_s = time.monotonic(), -math.inf, 0.0
        while True:
            for stream in ready:
                self._read(stream)
            for _ in self._streams:
                if not (whole := self._whole.pop(self._frames % 2**32, None)):
                    break
                frame, buffer, stream = whole
                self._deliver(frame, buffer[: frame.size_bytes])
                self._spare.append(buffer)
                stream.frames_ahead -= 1
                self._poll.modify(stream.descriptor, select.POLLIN)
            now_s = time.monotonic()
            heard_s = now_s if ready else heard_s
            if now_s - told_s >= tick_s:
                busy_share = 1 - waited_s / (now_s - told_s) if waited_s or self._frames else 0.0
                sent_bytes = sum(stream.wire.take_sent_bytes() for stream in self._streams.values())
                self._channel.send(Listening(self._frames, now_s - heard_s, busy_share, sent_bytes))
                told_s, waited_s = now_s, 0.0
            if not ready and now_s - heard_s > tick_s:
                self._scratch.close()
                del self._spare[1:]
            is_active = self._expected or self._scratch.file
            has_next = self._frames % 2**32 in self._whole
            if len(self._whole) == MAX_FRAMES_AHEAD * len(self._streams) and not has_next:
                raise Invalid("frame", "is out of order")
            if self._is_shared and len(self._streams) == 1 and ready and ready[0].frame:
                time.sleep(self._terms.piece_s / WAKES_PER_PIECE)
            ready = self._wait(0.0 if has_next else told_s + tick_s - now_s if is_active else None)
            waited_s += time.monotonic() - now_s

    def _begin_frame(self, stream: _Stream) -> None:
        stream.buffer = self._spare.pop() if self._spare else memoryview(bytearray(_HEADER_BYTES))
        stream.frame, stream.start, stream.end = None, 0, _HEADER_BYTES

    def _read(self, stream: _Stream) -> None:
        """As far as the end of one frame."""
        read: Any = stream.socket.read  # with a buffer it returns a count
        buffer, start, end = stream.buffer, stream.start, stream.end
        try:
            while start < end:
                if not (count := read(end - start, buffer[start:end])):
                    raise ConnectionResetError("the neighbour hung up")
                start += count
        except _NOT_NOW:
            stream.start = start
            return None
        if stream.frame is None:
            frame = stream.frame = Frame(*FRAME_HEADER.unpack_from(buffer))
            if not 0 < frame.size_bytes <= MAX_FRAME_BYTES or not abs(frame.ready_s) <= 1e12:
                raise Invalid("frame", "is out of range")
            stream.make_room(frame.size_bytes)
            stream.start, stream.end = 0, frame.size_bytes
            return self._read(stream)
        if stream.frame.number in self._whole:
            raise Invalid("frame", "came twice")
        self._whole[stream.frame.number] = stream.frame, buffer, stream
        stream.frames_ahead += 1
        if stream.frames_ahead == MAX_FRAMES_AHEAD:
            self._poll.modify(stream.descriptor, 0)
        return self._begin_frame(stream)

    def _deliver(self, frame: Frame, data: memoryview) -> None:
        arrived_s, whole = time.monotonic(), None
        self._frames += 1
        self._take_messages()
        while self._latest_serial < frame.serial < TEST_LOAD:  # the frame has overtaken its Expect
            (poll := select.poll()).register(self._channel, select.POLLIN)
            if not poll.poll(1000 * self._terms.silence_s):
                raise Invalid("frame", "was not asked for")
            self._take_messages()
        if frame.serial == TEST_LOAD:
            self._scratch.write(data)
        elif expected := self._expected.get(frame.serial):
            whole = self._write(expected, data, frame)
        self._piece_bytes = frame.size_bytes + (self._piece_bytes if frame.serial == self._piece_serial else 0)
        self._piece_serial = -1 if frame.ends_piece else frame.serial
        if frame.ends_piece:
            self._channel.send(Arrived(self._piece_bytes, frame, arrived_s))
        if whole:
            self._room.acquire()
            self._committer.submit(self._commit, frame.serial, whole)

    def _write(self, expected: Expect, data: memoryview, frame: Frame) -> Arrival | None:
        """Returns the arrival once it is whole. One that has failed is read to its end all the same."""
        serial, chunk, sink, offset, limit_bytes = expected
        end = offset + len(data)
        fits = frame.ends_chunk == (end == limit_bytes) or sink is None
        if end > limit_bytes or not fits or frame.ends_chunk > frame.ends_piece:
            raise Invalid("frame", "does not fit the chunk that was asked for")
        if not offset:
            forget(self._arrivals, chunk)
            arrival = (
                Arrival(None, bytearray(), error=sink) if isinstance(sink, OSError) else Arrival(sink, bytearray())
            )
        elif not (arrival := self._arrivals.pop(chunk, Arrival(None, bytearray()))).size_bytes >= offset:
            arrival.close()
            del self._expected[serial]
            self._channel.send(Restart(serial))
            return None
        new = data[arrival.size_bytes - offset :]  # the link that had it before may have got further than was known
        arrival.size_bytes += len(new)
        if sink is None:
            arrival.manifest += new
        elif arrival.sink and new and not arrival.error:
            try:
                arrival.sink.write(new)
            except (Damaged, OSError) as error:
                arrival.error = error
        if frame.ends_chunk:
            del self._expected[serial]
            return arrival
        self._arrivals[chunk], self._expected[serial] = arrival, expected._replace(offset=end)
        return None

    def _commit(self, serial: int, arrival: Arrival) -> None:
        try:
            if arrival.sink and not arrival.error:
                arrival.sink.commit()
        except (Damaged, OSError) as error:
            arrival.error = error
        finally:
            arrival.close()
        self._channel.send(Finished(serial, arrival.error, bytes(arrival.manifest)))
        self._room.release()
