"""Imitates a mover's shell (duecast.mover.mover and what it starts) around the real MoverCore."""

from collections import defaultdict
from contextlib import ExitStack
from copy import deepcopy
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from duecast.model.chunks import Chunks
from duecast.model.dataset import Dataset
from duecast.model.orders import INVITATION, Inventory, Orders
from duecast.mover.control.sessions import REPORT_GAP_S
from duecast.mover.protocol import MANIFEST, Have, Pong, Refusal
from duecast.mover.state_machine.instructions import DeadlineCheck, Free, HangUp, Land, Reoffer, Send
from duecast.mover.state_machine.picker import ANY
from duecast.mover.state_machine.state import MoverCore, ReportStream
from duecast.mover.state_machine.stock import Claim, Stored
from tests.seeded.checker import Checker
from tests.seeded.parts import File, Parts
from tests.seeded.sender import Filler, Piece, Sender, Wire
from tests.seeded.world import CONTROL, End, Path, Process, World

ROOMY_BYTES = 10**12
PIECES_PER_SLOT = 90
"""Far fewer than in a real mover, to save time, but a chunk still has several, and so can resume."""


@dataclass
class Disk:
    stored: dict[str, Stored] = field(default_factory=dict)
    flipped: dict[str, Chunks] = field(default_factory=dict)
    """Damage that nobody has noticed yet."""
    orders: Orders | None = None
    originals: set[str] = field(default_factory=set)
    space_bytes: int = ROOMY_BYTES
    write_s: float = 0.01
    garbled_share: float = 0.0
    """Of the chunks that arrive."""
    files: defaultdict[str, File] = field(default_factory=lambda: defaultdict(File))
    failing_sync_share: float = 0.0
    failing_write_share: float = 0.0
    """Another program keeps filling the disk, so writes and landings fail though there seemed to be room."""

    @property
    def free_bytes(self) -> int:
        if self.space_bytes == ROOMY_BYTES:
            return ROOMY_BYTES
        copies = (stored for dataset, stored in self.stored.items() if dataset not in self.originals)
        return max(0, self.space_bytes - sum(stored.dataset.bytes_in(stored.held) for stored in copies))

    def image(self) -> "Disk":
        return Disk(dict(self.stored), dict(self.flipped), self.orders, set(self.originals), files=deepcopy(self.files))


class Mover(Process):
    def __init__(self, world: World, checker: Checker, name: str, disk: Disk, wires: dict[Path, Wire]) -> None:
        super().__init__(world, name)
        self.checker, self.disk, self._wires = checker, disk, wires
        self._clock_offset_s = world.rng.uniform(0, 10**5)
        boot = f"{world.rng.getrandbits(64):x}"
        self.core = MoverCore(site := world.site_of[name], boot, world.peers[site], world.settings, self.clock_s, name)
        self.core.timing.piece_s = world.settings.slot_s / PIECES_PER_SLOT
        self._incoming_links: dict[str, End] = {}
        self._senders: dict[str, Sender] = {}
        self._parts: dict[str, Parts] = {}
        self.control: End | None = None
        self._standby: End | None = None
        self._to_leader, self._stream, self._streams = ReportStream(), ReportStream(), ExitStack()
        self._connected_s = self._heard_s = self._reported_s = self._written_s = 0.0
        self._quiet_until_s = 0.0
        self._report_due = False
        checker.booted(name, disk.stored, disk.orders)
        for dataset in list(disk.stored):
            self._verify(dataset)
        if disk.orders:
            self.core.adopt(replace(disk.orders, clock_s=world.date_s), self.clock_s, fresh=False)
        self.every(self.core.timing.tick_s, self._tick)
        self.every(world.settings.heartbeat_s, self._beat)

    @property
    def clock_s(self) -> float:
        return self.world.now_s + self._clock_offset_s

    def _tick(self) -> None:
        self.core.downloads.room_bytes = self.disk.free_bytes
        self.core.tick(self.clock_s)
        self._act()

    def _beat(self) -> None:
        for neighbour in self.core.nominal_bps:
            if neighbour not in self._incoming_links and (end := self.world.dial(self, neighbour)):
                self._incoming_links[neighbour] = end
                end.on_message, end.on_close = partial(self._take, neighbour), partial(self._lose, neighbour)
                self.core.downloads.connected(neighbour, self.clock_s)
                self._act()
        if self.control and self.world.now_s - self._heard_s > min(self.world.settings.silence_s, 2.0):
            self.control.close()
        self._report_to_standby()
        if self.control and self.control.open:
            self._report()
        elif end := self.world.dial(self, CONTROL):
            self._obey(end, ReportStream())

    def _report_to_standby(self) -> None:
        if not (self._standby and self._standby.open):
            self._streams.close()
            self._stream = self._streams.enter_context(self.core.standby_stream())
            self._standby = self.world.dial(self, CONTROL, standby=True)
        if (end := self._standby) and self._stream.has_news:
            end.on_message = lambda message: self._obey(end, self._stream) if message == INVITATION else None
            end.send(self._inventory(self._stream, standby=True))

    def _obey(self, end: End, stream: ReportStream) -> None:
        """It listens to one leader at a time."""
        if self.control:
            self.control.close()
        if end is self._standby:
            self._standby = None
        self.control, self._to_leader, end.on_message = end, stream, self.hear
        self._connected_s = self._heard_s = self.world.now_s
        self.core.report_to_leader(stream)
        self._report()

    def _act(self) -> None:
        for instruction in self.core.drain(self.clock_s):
            match instruction:
                case Send(neighbour, message) if neighbour in self._incoming_links:
                    self.checker.asked(self.name, message)
                    self._incoming_links[neighbour].send(message)
                case HangUp(neighbour):
                    self._incoming_links[neighbour].close()
                case Land(dataset):
                    self.after(self.disk.write_s, partial(self._land, dataset))
                case Free(dataset):
                    self.checker.freed(self.name, dataset)
                    self.disk.stored.pop(dataset, None)
                    self.disk.flipped.pop(dataset, None)
                    self._delete_parts(dataset)
                    self._tell_neighbours(dataset)
                case Reoffer():
                    for sender in self._senders.values():
                        sender.reoffer()
                case DeadlineCheck(request):
                    self.checker.deadline_check(request, self.name)
        if self.core.has_news and not self._report_due and self.control and self.control.open:
            self._report_due = True
            self.after(max(0.0, self._reported_s + REPORT_GAP_S - self.world.now_s), self._report)

    # The controller.

    def hear(self, message: Orders | float) -> None:
        self._heard_s = self.world.now_s
        if isinstance(message, float):
            self.core.hear_clock(message, self.clock_s)
            self.checker.heard_leader(self.name, self._connected_s)
        elif self.core.adopt(message, self.clock_s):
            self.checker.adopted(self.name, message)
            self.after(self.disk.write_s, partial(setattr, self.disk, "orders", message))
            self._act()

    def _report(self) -> None:
        self._report_due, self._reported_s = False, self.world.now_s
        if self.control and self.control.open:
            self.control.send(inventory := self._inventory(self._to_leader, standby=False))
            self.checker.reported(inventory, {id_: stock.held for id_, stock in self.core.stocks.items() if stock.held})

    def _inventory(self, stream: ReportStream, *, standby: bool) -> Inventory:
        return self.core.inventory(
            full=not stream.number, free_bytes=self.disk.free_bytes, date_s=self.world.date_s, now_s=self.clock_s,
            standby=stream if standby else None,
        )  # fmt: skip

    # Neighbours.

    def accept(self, end: End) -> None:
        if older := self._senders.get(end.far_machine):
            older.end.close()
        self._senders[end.far_machine] = Sender(self, end, self._wires[self.name, end.far_machine])

    def _lose(self, neighbour: str) -> None:
        del self._incoming_links[neighbour]
        self.core.downloads.disconnected(neighbour)

    def _take(self, neighbour: str, message: Piece | Filler | Have | Refusal | Pong) -> None:
        downloads, now_s = self.core.downloads, self.clock_s
        match message:
            case Piece(serial, sent_s, last, size_bytes):
                claim = downloads.piece(neighbour, serial, size_bytes, last=last, sent_s=sent_s, now_s=now_s)
                if claim and claim.chunk != MANIFEST:
                    fails = self._happens("write failed", self.disk.failing_write_share)
                    self._parts_of(claim.stock.dataset).write(
                        claim.chunk, claim.offset - size_bytes, size_bytes, fails=fails
                    )
                if claim and last:
                    self._written_s = max(self._written_s, self.world.now_s + self.disk.write_s)
                    self.after(self._written_s - self.world.now_s, partial(self._write, claim))
            case Filler(last, size_bytes):
                downloads.filler(neighbour, size_bytes, last, now_s)
            case Have():
                downloads.offered(neighbour, message, now_s)
            case Refusal(serial):
                downloads.refused(neighbour, serial, now_s)
            case Pong():
                downloads.ponged(neighbour, message, now_s)
        self._act()

    def _tell_neighbours(self, dataset: str) -> None:
        for sender in self._senders.values():
            sender.notice(dataset)

    # The store.

    def publish(self, dataset: Dataset) -> None:
        self.disk.flipped.pop(dataset.id, None)
        self._delete_parts(dataset.id)
        self.disk.originals.add(dataset.id)
        self._store(Stored(dataset, dataset.whole, landed=True, kept=True))
        self.core.published(dataset.id, self.clock_s)
        self._act()

    def read(self, dataset: str, chunk: int) -> int:
        """The size of the chunk, or 0 if it cannot be served."""
        if (self.disk.flipped.get(dataset, 0) | self.disk.files[dataset].hollow) >> chunk & 1:
            self._verify(dataset)
        stored = self.disk.stored.get(dataset)
        return stored.dataset.bytes_in(1 << chunk) if stored and stored.held >> chunk & 1 else 0

    def _write(self, claim: Claim) -> None:
        dataset = claim.stock.dataset
        if self.core.stocks.get(dataset.id) is not claim.stock:
            return
        stored = self.disk.stored.get(dataset.id, Stored(dataset))
        if self.disk.garbled_share and self.world.rng.random() < self.disk.garbled_share:
            self.core.downloads.shun(claim, self.clock_s)
            self.core.trouble(self.checker.troubled(self.name))
        elif claim.chunk == MANIFEST:
            self._store(stored)
        elif self._parts_of(dataset).sync(
            claim.chunk, fails=self._happens("sync failed", self.disk.failing_sync_share)
        ):
            self.checker.confirmed(self.name, claim.chunk, self.disk.files[dataset.id])
            self.world.counts["chunk resumed" if claim.resumed_bytes else "chunk"] += 1
            self._store(stored._replace(held=stored.held | 1 << claim.chunk))
        self.core.downloads.settled(claim)
        self.core.downloads.room_bytes = self.disk.free_bytes
        self._act()

    def _land(self, dataset: str) -> None:
        """There is no time to hash what is not suspect, though a flipped bit is always found."""
        self._verify(dataset, self._parts_of(self.disk.stored[dataset].dataset).suspects())
        stored = self.disk.stored[dataset]
        if stored.held == stored.dataset.whole and not self._happens("landing failed", self.disk.failing_write_share):
            self.checker.landed(self.name, self.disk.files[dataset])
            self._delete_parts(dataset)
            self._store(stored._replace(landed=True, kept=True))
        self.core.landing_ended(dataset, self.clock_s)
        self._act()

    def _happens(self, failure: str, share: float) -> bool:
        if happens := bool(share) and self.world.rng.random() < share:
            self.world.tell(failure, self.name)
            if self.world.now_s > self._quiet_until_s:  # a real mover does not repeat itself either
                self._quiet_until_s = self.world.now_s + self.world.settings.round_s
                self.core.trouble(self.checker.troubled(self.name))
        return happens

    def _parts_of(self, dataset: Dataset) -> Parts:
        if dataset.id not in self._parts:
            self._parts[dataset.id] = Parts(dataset, self.disk.files[dataset.id])
        return self._parts[dataset.id]

    def _delete_parts(self, dataset: str) -> None:
        self._parts.pop(dataset, None)
        self.disk.files.pop(dataset, None)

    def _verify(self, dataset: str, in_parts: Chunks = ANY) -> None:
        stored = self.disk.stored[dataset]
        if damaged := stored.held & (self.disk.flipped.pop(dataset, 0) | self.disk.files[dataset].hollow & in_parts):
            self.checker.damaged(self.name)
            self.core.trouble(self.checker.troubled(self.name))
        self._store(stored._replace(held=stored.held & ~damaged, landed=False) if damaged else stored)

    def _store(self, stored: Stored) -> None:
        self.disk.stored[stored.dataset.id] = stored
        self.checker.stored(self.name, stored)
        self.core.holds(stored)
        self._tell_neighbours(stored.dataset.id)
