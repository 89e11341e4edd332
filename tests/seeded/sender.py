"""Stands in for a sender's shell and lanes around the real OutgoingLink, on a wire that may be slow."""

import math
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, NamedTuple

from duecast.mover.protocol import FILLER, MANIFEST, Ask, Probe, ToSender
from duecast.mover.state_machine.outgoing_link import Drop, Grant, OutgoingLink
from duecast.mover.state_machine.pacer import Pacer
from duecast.mover.state_machine.packets import Packets
from tests.seeded.world import End

if TYPE_CHECKING:
    from tests.seeded.mover import Mover

MANIFEST_BYTES = 1000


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
        self._outgoing = OutgoingLink(end.far_machine, mover.core, wire.pacer, self._size_of)
        self._reading: dict[int, Ask] = {}
        self._wake_s = math.inf
        end.on_message = self._listen

    def _size_of(self, dataset: str, chunk: int) -> int:
        return MANIFEST_BYTES if chunk == MANIFEST else self._core.stocks[dataset].dataset.bytes_in(1 << chunk)

    def _listen(self, message: ToSender) -> None:
        if isinstance(message, Ask | Probe):  # a lane opens in no time
            self._outgoing.progressed(getattr(message, "lane", 0), 0, Packets(), finished=False)
        self._outgoing.hear(message, self._mover.clock_s)
        self._act()

    def reoffer(self) -> None:
        self._outgoing.reoffer()
        self._act_after(0.0)

    def notice(self, dataset: str) -> None:
        if self._outgoing.notice(dataset):
            self._act_after(0.0)

    def _act(self) -> None:
        while self.end.open and (steps := self._outgoing.drain(self._mover.clock_s)):
            for step in steps:
                if isinstance(step, Grant):
                    self._send(step)
                    self._outgoing.progressed(step.lane, 0, Packets(), finished=True)
                elif isinstance(step, Drop):
                    self._reading.pop(step.serial, None)
                else:
                    self.end.send(step)
        if self.end.open:
            self._act_after(self._outgoing.wake_s - self._mover.clock_s + 1e-6)

    def _act_after(self, wait_s: float) -> None:
        def wake() -> None:
            if self._wake_s == wake_s:
                self._wake_s = math.inf
                self._act()

        if (wake_s := self._world.now_s + wait_s) < self._wake_s:
            self._wake_s = wake_s
            self._mover.after(wait_s, wake)

    def _send(self, grant: Grant) -> None:
        now_s = self._mover.clock_s
        if grant.serial == FILLER:
            return self._transmit(Filler(grant.last, grant.size_bytes))
        if (ask := grant.start or self._reading.pop(grant.serial, None)) is None:
            return None
        if ask.chunk != MANIFEST and not self._mover.read(ask.dataset, ask.chunk):
            return self._outgoing.refuse(ask.serial)
        if not grant.last:
            self._reading[ask.serial] = ask
        self._mover.checker.sent(self._mover.name, self.end.far_machine, self._outgoing.rate_bps(now_s))
        return self._transmit(Piece(grant.serial, now_s, grant.last, grant.size_bytes))

    def _transmit(self, piece: Piece | Filler) -> None:
        wire, now_s = self._wire, self._world.now_s
        crossing_s = piece.size_bytes * 8 / (wire.rate_bps * self._core.settings.payload_share)
        wire.busy_until_s = max(wire.busy_until_s, now_s) + crossing_s
        # A shaper lets a piece through at once if the link has been idle for as long as it takes.
        self.end.send(piece, wire.busy_until_s - crossing_s - now_s)
