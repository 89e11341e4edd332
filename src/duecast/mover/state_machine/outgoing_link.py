"""One link out of the site: what the neighbour has been told and has asked for, and which piece goes when.

Each lane sends its asks in order, a piece at a time, and the lanes take turns. A piece is *granted* to its lane once
the pacer has paid for it, and no lane has more than two grants. So however many streams a link has, they keep to one
budget, and a lower rate takes hold within two pieces.

Tell it what happened, then carry out what `drain` returns, and call that again at `wake_s`.
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple, TypeAlias

from duecast.model.chunks import MAX_CHUNKS, Chunks, runs
from duecast.model.errors import Invalid
from duecast.mover import protocol
from duecast.mover.protocol import (
    FILLER,
    TEST_LOAD,
    Ask,
    Cancel,
    Fill,
    Have,
    Pace,
    Ping,
    Pong,
    Probe,
    Refusal,
    ToReceiver,
    Watch,
)
from duecast.mover.state_machine.pacer import Pacer, catch_up_s
from duecast.mover.state_machine.packets import Packets
from duecast.mover.state_machine.state import MoverCore

MAX_GRANTS = 2
"""For each lane: one that it is sending, and one so that it never waits for the next."""
MAX_PIECE_BYTES = 16 << 20
PROBE_PIECES = 24


class Grant(NamedTuple):
    """Send the next bytes of an ask, or filler."""

    lane: int
    serial: int
    size_bytes: int
    last: bool
    granted_s: float
    start: Ask | None = None
    """Given with an ask's first piece."""


class Drop(NamedTuple):
    """Send no more of this ask."""

    lane: int
    serial: int


Step: TypeAlias = ToReceiver | Grant | Drop


@dataclass(slots=True)
class _Answer:
    ask: Ask
    asked_s: float
    left_bytes: int
    begun: bool = False


@dataclass(slots=True, eq=False)
class _Lane:
    number: int
    answers: dict[int, _Answer] = field(default_factory=dict)
    packets: Packets | None = None
    """None until its streams are open."""
    grants: int = 0
    frames: int = 0


@dataclass(slots=True)
class _Probe:
    """A burst of filler. It is paid for in full beforehand, in the slot in which it goes."""

    pieces: int
    piece_bytes: int
    unpaid_bytes: int = 0
    saving_since_s: float = 0.0
    tries: int = 0
    began_s: float = math.inf
    sent: int = 0


class OutgoingLink:
    """Lives as long as one connection. The pacer outlives it, so that connecting again earns nothing."""

    def __init__(self, neighbour: str, core: MoverCore, pacer: Pacer, size_of: Callable[[str, int], int]) -> None:
        """`size_of` gives the bytes in a chunk, or in the manifest, of a dataset that is stored."""
        self._neighbour, self._core, self._pacer, self._size_of = neighbour, core, pacer, size_of
        self._settings, self._timing = core.settings, core.timing
        self._told_bps = 0
        self._watched: dict[str, Chunks | None] = {}  # what the neighbour has been told of each
        self._untold: dict[str, None] = {}
        self._lanes: dict[int, _Lane] = {}
        self._lane_of: dict[int, _Lane] = {}  # for each ask that has not been granted in full
        self._turns: deque[_Lane | None] = deque([None])  # None is the turn to save up for a probe
        self._probe: _Probe | None = None
        self._filling_s = (0.0, -math.inf)  # from when until when
        self._out: list[Step] = []
        self.wake_s = math.inf

    # What the neighbour does.

    def hear(self, message: protocol.ToSender, now_s: float) -> None:
        match message:
            case Ask():
                self._take(message, now_s)
            case Cancel(serial):
                self._drop(serial)
            case Watch(start, stop):
                for dataset in stop:
                    self._watched.pop(dataset, None)
                    self._untold.pop(dataset, None)
                self._watched |= dict.fromkeys(start)
                self._untold.update(dict.fromkeys(start))
            case Pace(rate_bps):
                self._told_bps = rate_bps
            case Probe(rate_bps) if self._probe is None:
                rate_bps = min(rate_bps, self._core.nominal_bps[self._neighbour])
                burst_bytes = rate_bps * self._settings.payload_share / 8 * self._timing.probe_s
                pieces = max(PROBE_PIECES, math.ceil(burst_bytes / MAX_PIECE_BYTES))
                self._probe = _Probe(pieces, max(1, int(burst_bytes / pieces)))
                self._save_afresh(self._probe, now_s)
            case Fill(duration_s):
                since_s, until_s = self._filling_s
                self._filling_s = since_s if now_s < until_s else now_s, now_s + duration_s
            case Ping(sent_s):
                frames = {number: lane.frames for number, lane in self._lanes.items()}
                self._out.append(Pong(sent_s, now_s, self._core.downloads.lag_s, frames))
        if len(self._lane_of) > protocol.MAX_ASKS or len(self._watched) > protocol.MAX_WATCHED:
            raise Invalid("message", "asks for too much at once")

    def _take(self, ask: Ask, now_s: float) -> None:
        if ask.serial in self._lane_of:
            raise Invalid("message", "repeats an ask")
        left_bytes = self._size_of(ask.dataset, ask.chunk) - ask.offset if self._may_have(ask) else 0
        if left_bytes > 0:
            lane = self._lane_of[ask.serial] = self._lane(ask.lane)
            lane.answers[ask.serial] = _Answer(ask, now_s, left_bytes)
        else:
            self._out.append(Refusal(ask.serial))

    def _held(self, dataset: str) -> Chunks | None:
        """To a neighbour that has no order for a dataset, this site has nothing of it."""
        stock = self._core.stocks.get(dataset)
        return stock.held if stock and stock.stored and self._core.readers.allow(self._neighbour, dataset) else None

    def _may_have(self, ask: Ask) -> bool:
        return self._held(ask.dataset) is not None and not self._core.stocks[ask.dataset].lacks(ask.chunk)

    # What the store and the orders do.

    def notice(self, dataset: str) -> bool:
        """What is held of the dataset may have changed. Returns whether the neighbour watches it."""
        if dataset in self._watched:
            self._untold[dataset] = None
        return dataset in self._watched

    def reoffer(self) -> None:
        self._untold.update(dict.fromkeys(self._watched))

    # What the lanes do.

    def progressed(self, number: int, frames: int, packets: Packets, *, finished: bool) -> None:
        """The lane is open, has begun so many frames in all, and may have finished a grant."""
        lane = self._lane(number)
        lane.frames, lane.packets, lane.grants = frames, packets, lane.grants - finished

    def refuse(self, serial: int) -> None:
        self._drop(serial)
        self._out.append(Refusal(serial))

    def charge(self, wire_bytes: int, now_s: float) -> None:
        """For what has gone to the neighbour without a grant: messages, acknowledgements, and what was sent again."""
        self._pacer.charge(wire_bytes * self._settings.payload_share, now_s)

    # What to do.

    def rate_bps(self, now_s: float) -> int:
        return min(self._told_bps, self._core.serve_bps(self._neighbour, now_s))

    def drain(self, now_s: float) -> list[Step]:
        while self._untold:
            self._tell(self._untold.popitem()[0])
        while not (wait_s := self._grant_next(now_s)):
            pass
        self.wake_s = now_s + wait_s
        out, self._out = self._out, []
        return out

    def _tell(self, dataset: str) -> None:
        held, told = self._held(dataset), self._watched[dataset]
        if held != told:
            self._watched[dataset] = held
            lost = ((0, MAX_CHUNKS),) if told is None else tuple(runs(told & ~(held or 0)))
            self._out.append(Have(dataset, lost, tuple(runs((held or 0) & ~(told or 0)))))

    def _grant_next(self, now_s: float) -> float:
        """Returns how long to wait, or zero if it has done something."""
        probe, idle_s = self._probe, math.inf
        if probe and probe.began_s <= now_s:
            return self._burst(probe, now_s)
        if probe and now_s >= self._slot_start_s(probe.saving_since_s) + self._settings.slot_s - self._timing.probe_s:
            self._save_afresh(probe, self._slot_start_s(probe.saving_since_s) + self._settings.slot_s)
            return 0.0
        for _ in range(len(self._turns)):
            lane, wait_s = self._turns[0], None
            if lane and lane.packets and lane.answers and lane.grants < MAX_GRANTS:
                wait_s = self._answer(lane, lane.packets, now_s)
            elif lane and lane.packets and now_s < self._filling_s[1] and lane.grants < MAX_GRANTS:
                size_bytes, wait_s = self._pay(MAX_PIECE_BYTES, lane.packets, self._filling_s[0], now_s)
                if not wait_s:
                    self._grant(lane, Grant(lane.number, TEST_LOAD, size_bytes, False, now_s))
            elif probe and not lane and probe.saving_since_s <= now_s and self._open_lanes():
                wait_s = self._save_up(probe, now_s)
            elif probe and not lane:
                idle_s = self._timing.tick_s
            if not wait_s:
                self._turns.rotate(-1)
            if wait_s is not None:
                return min(wait_s, 2 * self._timing.piece_s)  # the rate may change meanwhile
        return idle_s

    def _answer(self, lane: _Lane, packets: Packets, now_s: float) -> float:
        answer = next(iter(lane.answers.values()))
        ask = answer.ask
        if not self._may_have(ask):
            self.refuse(ask.serial)
            return 0.0
        size_bytes, wait_s = self._pay(answer.left_bytes, packets, answer.asked_s, now_s)
        if not wait_s:
            answer.left_bytes -= size_bytes
            start, answer.begun = None if answer.begun else ask, True
            self._grant(lane, Grant(lane.number, ask.serial, size_bytes, not answer.left_bytes, now_s, start))
            if not answer.left_bytes:
                del lane.answers[ask.serial], self._lane_of[ask.serial]
        return wait_s

    def _pay(self, wanted_bytes: int, packets: Packets, asked_s: float, now_s: float) -> tuple[int, float]:
        """Returns the size of the next piece, and how long it must wait. If it need not, it has been paid for."""
        core, share = self._core, self._settings.payload_share
        bytes_per_s = self.rate_bps(now_s) * share / 8
        largest_bytes = max(1, min(int(bytes_per_s * self._timing.piece_s / len(self._lanes)), MAX_PIECE_BYTES))
        size_bytes = math.ceil(wanted_bytes / math.ceil(wanted_bytes / largest_bytes))
        size_bytes = min(wanted_bytes, size_bytes + packets.spare_bytes(size_bytes))
        # A piece costs more than its size if its headers need more of the link than `payload_share` leaves them.
        cost_bytes = max(size_bytes, packets.wire_bytes(size_bytes) * share)
        back_s = catch_up_s(core.downloads.lag_s, self._settings.chunk_bytes, core.nominal_bps[self._neighbour])
        earliest_s = max(asked_s, self._slot_start_s(now_s))
        return size_bytes, self._pacer.pay(cost_bytes, bytes_per_s, earliest_s, now_s, back_s)

    def _save_afresh(self, probe: _Probe, since_s: float) -> None:
        """What an earlier slot has saved is forfeited. If two slots cannot pay for a probe, it is given up."""
        probe.unpaid_bytes, probe.saving_since_s = probe.pieces * probe.piece_bytes, since_s + 1e-3
        probe.tries += 1
        self._probe = probe if probe.tries <= 2 else None

    def _save_up(self, probe: _Probe, now_s: float) -> float:
        packets = self._open_lanes()[0].packets
        assert packets
        size_bytes, wait_s = self._pay(probe.unpaid_bytes, packets, probe.saving_since_s, now_s)
        if not wait_s:
            probe.unpaid_bytes -= size_bytes
            probe.began_s = math.inf if probe.unpaid_bytes else now_s
        return wait_s

    def _burst(self, probe: _Probe, now_s: float) -> float:
        """Nothing else is sent meanwhile."""
        wait_s = probe.began_s + self._timing.probe_s * probe.sent / probe.pieces - now_s
        if wait_s > 0:
            return wait_s
        lanes, probe.sent = self._open_lanes(), probe.sent + 1
        lane, last = lanes[probe.sent % len(lanes)], probe.sent == probe.pieces
        if lane.grants > MAX_GRANTS + probe.pieces:  # the last probe has still not gone
            last = True
        else:
            self._grant(lane, Grant(lane.number, FILLER, probe.piece_bytes, last, now_s))
        self._probe = None if last else probe
        return 0.0

    def _grant(self, lane: _Lane, grant: Grant) -> None:
        lane.grants += 1
        self._out.append(grant)

    def _drop(self, serial: int) -> None:
        if lane := self._lane_of.pop(serial, None):
            del lane.answers[serial]
        # Its last pieces may have been granted, and still be waiting.
        busy = (each for each in self._open_lanes() if each is lane or each.grants)
        self._out += [Drop(each.number, serial) for each in busy]

    def _lane(self, number: int) -> _Lane:
        if number not in self._lanes:
            self._lanes[number] = _Lane(number)
            self._turns.append(self._lanes[number])
        return self._lanes[number]

    def _open_lanes(self) -> list[_Lane]:
        return [lane for lane in self._lanes.values() if lane.packets]

    def _slot_start_s(self, time_s: float) -> float:
        return time_s - self._core.leader_s(time_s) % self._settings.slot_s
