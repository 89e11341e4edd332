"""Imitates the sending end of a link (transfer.sender), with the real pacer, over a wire that may be slow."""

from dataclasses import dataclass, field
from typing import TYPE_CHECKING, NamedTuple

from duecast.model.chunks import MAX_CHUNKS, Chunks, runs
from duecast.mover.protocol import MANIFEST, Ask, Cancel, Have, Pace, Ping, Pong, Probe, Refusal, ToSender, Watch
from duecast.mover.state_machine.pacer import Pacer
from duecast.mover.state_machine.stock import Stored
from tests.seeded.world import End

if TYPE_CHECKING:
    from tests.seeded.mover import Mover

MANIFEST_BYTES = 1000
PROBE_PIECES = 9


class Piece(NamedTuple):
    serial: int
    sent_s: float
    last: bool
    size_bytes: int


class Filler(NamedTuple):
    last: bool
    size_bytes: int


@dataclass
class Wire:
    """One direction of a link as it really is."""

    rate_bps: int
    busy_until_s: float = 0.0
    pacer: Pacer = field(default_factory=Pacer)


class Sender:
    def __init__(self, mover: "Mover", end: End, wire: Wire) -> None:
        self._mover, self._world, self._core, self._wire, self.end = mover, mover.world, mover.core, wire, end
        self._told_bps = 0
        self._asks: dict[int, tuple[Ask, float]] = {}
        self._sent_bytes: dict[int, int] = {}
        self._watched: dict[str, Chunks | None] = {}
        self._serving = False
        end.on_message = self._listen

    def _listen(self, message: ToSender) -> None:
        match message:
            case Ask(serial):
                self._asks[serial] = message, self._mover.clock_s
                if not self._serving:
                    self._serve()
            case Cancel(serial):
                self._asks.pop(serial, None)
            case Watch(start, stop):
                for dataset in stop:
                    self._watched.pop(dataset, None)
                for dataset in start:
                    self._watched[dataset] = None
                    self.notice(dataset)
            case Pace(rate_bps):
                self._told_bps = rate_bps
            case Probe(rate_bps):
                self._probe(rate_bps)
            case Ping(sent_s):
                self.end.send(Pong(sent_s, self._mover.clock_s, self._core.intake.lag_s))

    def reoffer(self) -> None:
        for dataset in self._watched:
            self.notice(dataset)

    def _stored(self, dataset: str) -> Stored | None:
        allowed = self._core.readers.allow(self.end.far_machine, dataset)
        return self._mover.disk.stored.get(dataset) if allowed else None

    def notice(self, dataset: str) -> None:
        stored = self._stored(dataset)
        held = stored.held if stored else None
        if dataset in self._watched and held != (told := self._watched[dataset]):
            self._watched[dataset] = held
            lost = ((0, MAX_CHUNKS),) if told is None else tuple(runs(told & ~(held or 0)))
            self.end.send(Have(dataset, lost, tuple(runs((held or 0) & ~(told or 0)))))

    def _serve(self) -> None:
        while self._asks and self.end.open:
            ask, asked_s = next(iter(self._asks.values()))
            size_bytes = self._mover.read(ask.dataset, ask.chunk) if ask.chunk != MANIFEST else MANIFEST_BYTES
            if not size_bytes or not self._stored(ask.dataset):
                del self._asks[ask.serial]
                self.end.send(Refusal(ask.serial))
            elif wait_s := self._send_piece(ask, asked_s, size_bytes):
                self._serving = True
                self._mover.after(min(wait_s + 1e-6, self._core.timing.tick_s), self._serve)
                return
        self._serving = False

    def _send_piece(self, ask: Ask, asked_s: float, chunk_bytes: int) -> float:
        """Returns how long to wait, if the pacer does not allow it yet. Two pieces make a chunk, so it can resume."""
        settings, now_s, neighbour = self._core.settings, self._mover.clock_s, self.end.far_machine
        offset = self._sent_bytes.get(ask.serial, ask.offset)
        size_bytes = min(chunk_bytes - offset, settings.chunk_bytes // 2)
        rate_bps = min(self._told_bps, self._core.serve_bps(neighbour, now_s))
        earliest_s = max(asked_s, now_s - self._core.leader_s(now_s) % settings.slot_s)
        if wait_s := self._wire.pacer.pay(size_bytes, rate_bps * settings.payload_share / 8, earliest_s, now_s):
            return wait_s
        self._sent_bytes[ask.serial] = offset + size_bytes
        if last := offset + size_bytes == chunk_bytes:
            del self._asks[ask.serial]
        self._mover.checker.sent(self._mover.name, neighbour, rate_bps)
        self._transmit(Piece(ask.serial, now_s, last, size_bytes))
        return 0.0

    def _probe(self, rate_bps: int) -> None:
        gap_s = self._core.timing.probe_s / PROBE_PIECES
        size_bytes = int(rate_bps * self._core.settings.payload_share / 8 * gap_s)
        for number in range(1, PROBE_PIECES + 1):
            self._transmit(Filler(number == PROBE_PIECES, size_bytes), number * gap_s)

    def _transmit(self, piece: Piece | Filler, later_s: float = 0.0) -> None:
        wire, now_s = self._wire, self._world.now_s
        crossing_s = piece.size_bytes * 8 / (wire.rate_bps * self._core.settings.payload_share)
        wire.busy_until_s = max(wire.busy_until_s, now_s + later_s) + crossing_s
        # A shaper lets a piece through at once if the link has been idle for as long as it takes.
        self.end.send(piece, wire.busy_until_s - crossing_s - now_s)
