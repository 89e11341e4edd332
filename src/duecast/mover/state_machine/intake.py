"""Decides what to ask of which neighbour.

The life of a chunk:   lacking --ask--> claimed --last piece--> being written --settled--> held, or lacking again.
A claim that is overdue, refused or cut off goes back to lacking, and keeps the bytes that it got. So does one that
this mover slept through: nobody knows when the pieces in its socket came, so it could not say when the chunk crossed.
"""

import itertools
import math

from duecast.dataset.manifest import MAX_MANIFEST_BYTES, ROW
from duecast.model.chunks import Chunks, from_runs
from duecast.model.errors import Invalid
from duecast.model.orders import Fetch, Pull, rate_at
from duecast.model.settings import Settings
from duecast.mover.protocol import MANIFEST, Ask, Cancel, Have, Pace, Pong, ToSender, Watch
from duecast.mover.state_machine.inlet import Inlet, Lane
from duecast.mover.state_machine.instructions import HangUp, Instruction, OpenLane, Send
from duecast.mover.state_machine.picker import ANY, Picker
from duecast.mover.state_machine.pulse import Pulse
from duecast.mover.state_machine.stock import Claim, Stock, as_chunks, is_small
from duecast.mover.state_machine.timing import Timing

MAX_SMALL_AHEAD = 64
"""The store writes in order of arrival, so a booking that is due waits behind no more small datasets than this."""
LAG_FADE = 0.97
"""With every tick: a lag is half forgotten in about a quarter of a slot."""


class Intake:
    def __init__(
        self,
        neighbours: dict[str, int],
        settings: Settings,
        stocks: dict[str, Stock],
        out: list[Instruction],
        now_s: float,
    ) -> None:
        self._settings, self._timing, self._stocks, self._out = settings, Timing(settings), stocks, out
        self.inlets = {name: Inlet(name, rate, settings, self._timing, now_s) for name, rate in neighbours.items()}
        self.pulse = Pulse(settings.silence_s / 2, now_s)
        self.room_bytes = 0
        """How much more the store can take."""
        self.short_of_room = False
        self.disk_behind = False
        """Work ahead then waits, since it would take the disk's time from bookings that are due."""
        self.small_writes = 0
        """Claims that are small, have arrived, and wait for the store."""
        self.lag_s = 0.0
        """How late this mover has lately been in its own work. Bookings are asked for that much sooner."""
        self.received_bytes = 0
        self._claims: dict[tuple[str, int], Claim] = {}
        self._serials = itertools.count()
        self._stirred: dict[str, Inlet] = {}

    # What neighbours do.

    def connected(self, neighbour: str, now_s: float) -> None:
        inlet = self.inlets[neighbour]
        inlet.reset(connected=True)
        inlet.heard_s = now_s
        self._send(inlet, inlet.ping(now_s))  # first, since the round trip decides how many streams a lane gets
        self._watch(inlet)
        self._tell_rate(inlet)

    def disconnected(self, neighbour: str) -> None:
        inlet = self.inlets[neighbour]
        for claim in list(inlet.claims.values()):
            self._release(claim)
        inlet.reset(connected=False)

    def offered(self, neighbour: str, have: Have, now_s: float) -> None:
        inlet = self._heard(neighbour, now_s)
        if have.dataset in inlet.watched:
            before, gained = inlet.offered.get(have.dataset), from_runs(have.gained)
            inlet.offered[have.dataset] = (before or 0) & ~from_runs(have.lost) | gained
            inlet.picker.wake(have.dataset, ANY if before is None else gained)

    def piece(
        self,
        neighbour: str,
        serial: int,
        size_bytes: int,
        *,
        last: bool,
        sent_s: float,
        now_s: float,
        age_s: float = 0.0,
        held_up: bool = False,
    ) -> Claim | None:
        """Returns the claim that the piece belongs to, if it still stands. After the last piece, call `settled`.

        It arrived `age_s` ago. `sent_s` and `held_up` are from its last frame.
        """
        inlet = self._heard(neighbour, now_s)
        inlet.fed_s = now_s
        self.received_bytes += size_bytes
        inlet.piece(size_bytes, sent_s, now_s - age_s, held_up=held_up)
        if (claim := inlet.claims.get(serial)) is None:
            return None
        if self.pulse.paused_since(claim.asked_s, now_s):
            self._cancel(claim)
            return None
        end = claim.offset + size_bytes
        limit_bytes = MAX_MANIFEST_BYTES if claim.chunk == MANIFEST else claim.size_bytes
        if not size_bytes or end > limit_bytes or (claim.chunk != MANIFEST and last != (end == limit_bytes)):
            raise Invalid("piece", "does not fit the chunk that was asked for")
        claim.offset = claim.stock.received_bytes[claim.chunk] = end
        if last:
            self._remove(claim)
            del claim.stock.received_bytes[claim.chunk]
            claim.stock.coming |= as_chunks(claim.chunk)
        return claim

    def refused(self, neighbour: str, serial: int, now_s: float) -> None:
        if claim := self._heard(neighbour, now_s).claims.get(serial):
            claim.stock.received_bytes.pop(claim.chunk, None)
            self.shun(claim, now_s)
            self._release(claim)

    def ponged(self, neighbour: str, pong: Pong, now_s: float) -> None:
        self._heard(neighbour, now_s).pong(pong, now_s)

    def filler(self, neighbour: str, size_bytes: int, last: bool, now_s: float, age_s: float = 0.0) -> None:
        inlet = self._heard(neighbour, now_s)
        inlet.fed_s = now_s
        inlet.filler(size_bytes, last, now_s - age_s)

    def restart(self, neighbour: str, serial: int) -> None:
        """The bytes from which this ask was to go on are no longer at hand."""
        if claim := self.inlets[neighbour].claims.get(serial):
            claim.stock.received_bytes.pop(claim.chunk, None)
            self._cancel(claim)

    # What the store does.

    def settled(self, claim: Claim) -> None:
        """The chunk has been written, or could not be. Which of the two, its stock says."""
        claim.stock.coming &= ~as_chunks(claim.chunk)
        if claim.chunk == MANIFEST or claim.stock.lacks(claim.chunk):
            self.wake(claim.stock.dataset.id, as_chunks(claim.chunk))

    def shun(self, claim: Claim, now_s: float) -> None:
        """The neighbour did not deliver this chunk intact."""
        shunned, dataset = self.inlets[claim.neighbour].shunned, claim.stock.dataset.id
        chunks, until_s = shunned.get(dataset, (0, now_s + self._timing.stall_s))
        shunned[dataset] = chunks | as_chunks(claim.chunk), until_s

    def wake(self, dataset: str, chunks: Chunks) -> None:
        self._stirred |= self.inlets
        for inlet in self.inlets.values():
            inlet.picker.wake(dataset, chunks)

    def cancel_needless(self) -> None:
        for (dataset, chunk), claim in list(self._claims.items()):
            if self._stocks.get(dataset) is not claim.stock or not claim.stock.lacks(chunk):
                self._cancel(claim)

    # What orders and time do.

    def order(self, pulls: tuple[Pull, ...], leader_s: float, now_s: float) -> None:
        self._stirred |= self.inlets
        given = {pull.neighbour: pull for pull in pulls}
        for name, inlet in self.inlets.items():
            if not inlet.needed:
                inlet.needed_since_s = now_s
            inlet.pull = given.get(name) or Pull(name, inlet.pull.rates, 0, ())
            inlet.picker = Picker(inlet.pull.fetches, self._settings.round_at(leader_s))
            for claim in list(inlet.claims.values()):
                if claim.chunk != MANIFEST and not inlet.pull.owned(claim.stock.dataset.id) >> claim.chunk & 1:
                    self._cancel(claim)
            self._watch(inlet)
            self._follow_rate(inlet, leader_s)

    def lagged(self, late_s: float) -> None:
        self.lag_s = max(self.lag_s, min(2 * late_s, self._timing.most_lag_s))

    def tick(self, leader_s: float, now_s: float) -> None:
        self.lag_s *= LAG_FADE
        self.short_of_room = False
        self._stirred |= self.inlets
        current_round, slot = self._settings.round_at(leader_s), self._settings.slot_at(leader_s)
        for inlet in self.inlets.values():
            self._follow_rate(inlet, leader_s)
            if inlet.picker.round != current_round:
                inlet.picker = Picker(inlet.pull.fetches, current_round)
            if not inlet.connected:
                continue
            if inlet.is_busy(now_s):  # its silence is no fault of the neighbour's
                inlet.fed_s = now_s
                inlet.distrust(now_s)
            self._expire(inlet, now_s)
            self._preempt(inlet, now_s)
            if inlet.wants_ping(now_s):
                self._send(inlet, inlet.ping(now_s))
            if inlet.owes_test and inlet.round_trip_s and self._open_all(inlet):
                self._send(inlet, inlet.follow_test(now_s))
            if probe := inlet.probe(slot):
                self._open_all(inlet)
                self._send(inlet, probe)
            silent = inlet.silent_s(now_s) > self._settings.silence_s or inlet.is_clogged(now_s)
            if silent or (inlet.needed and inlet.look_into_slowness(now_s)):
                self._out.append(HangUp(inlet.neighbour))
                self.disconnected(inlet.neighbour)

    def ask(self, now_s: float) -> None:
        """Fills every link on which something has happened. A tick counts for all of them."""
        stirred, self._stirred = self._stirred, {}
        for inlet in stirred.values():
            if inlet.draining and not inlet.claims:
                self._send(inlet, inlet.ping(now_s))
            if inlet.round_trip_s and inlet.pull.fetches and inlet.rate_bps:  # its handshakes need not wait for an ask
                self._open(inlet, 0)
            while inlet.picker.awake and self._ask_next(inlet, now_s):
                pass

    def _ask_next(self, inlet: Inlet, now_s: float) -> bool:
        if (lane := inlet.lane_with_room(self.lag_s + inlet.lag_s, now_s)) is None:
            return False
        # The room that lag adds is for due bookings alone, so that they never queue behind much work ahead.
        due_only = self.disk_behind or inlet.lane_with_room(0.0, now_s) is None
        picked = inlet.picker.pick(lambda fetch: self._first_available(inlet, fetch), due_only=due_only)
        if picked is None:
            return False
        stock, chunk = self._stocks[picked[0]], picked[1]
        if is_small(stock, chunk) and not inlet.picker.is_due and self._small_under_way() >= MAX_SMALL_AHEAD:
            return False
        size_bytes = stock.dataset.chunks * ROW.size if chunk == MANIFEST else stock.dataset.bytes_in(1 << chunk)
        if size_bytes + sum(claim.size_bytes for claim in self._claims.values()) > self.room_bytes:
            self.short_of_room = not self._claims
            return False
        if overdue := self._claims.get(picked):
            self._cancel(overdue)
        if inlet.is_fast:
            stock.received_bytes.pop(chunk, None)
        offset = stock.received_bytes.get(chunk, 0)
        claim = Claim(next(self._serials), inlet.neighbour, stock, chunk, now_s, 0.0, offset, size_bytes, offset, lane)
        if overdue and overdue.offset > offset:  # or two slow links could take it from each other for ever
            claim.patience = 2 * overdue.patience
        self._open(inlet, lane)
        inlet.wake_up(now_s)
        ample_until_s = max(now_s, inlet.ramp_until_s) + claim.patience * inlet.wait_s(lane, claim.left_bytes)
        claim.due_s = ample_until_s + self._timing.stall_s
        if not inlet.picker.is_due and chunk != MANIFEST:
            claim.yields_s = ample_until_s + inlet.round_trip_s + self._timing.queue_s
        self._claims[picked] = claim
        inlet.add(claim)
        stock.coming |= as_chunks(chunk)
        self._send(inlet, Ask(claim.serial, picked[0], chunk, offset, lane))
        return True

    def _open_all(self, inlet: Inlet) -> bool:
        """Returns whether they are ready."""
        for lane in range(inlet.width):
            self._open(inlet, lane)
        return all(lane.told_s < math.inf for lane in inlet.lanes.values())

    def _open(self, inlet: Inlet, lane: int) -> None:
        if lane not in inlet.lanes:
            inlet.lanes[lane] = Lane(inlet.streams)
            self._out.append(OpenLane(inlet.neighbour, lane, inlet.streams))

    def _small_under_way(self) -> int:
        asked = (is_small(claim.stock, claim.chunk) for claim in self._claims.values() if not claim.overdue)
        return self.small_writes + sum(asked)

    def _first_available(self, inlet: Inlet, fetch: Fetch) -> int | None:
        return inlet.first_available(fetch, self._stocks.get(fetch.dataset))

    def _expire(self, inlet: Inlet, now_s: float) -> None:
        stalled = now_s - max(inlet.fed_s, inlet.ramp_until_s) > self._timing.stall_s
        for claim in inlet.claims.values():
            if not claim.overdue and (stalled or now_s > claim.due_s):
                claim.overdue = True
                self._offer_again(claim)
        for dataset, (chunks, until_s) in list(inlet.shunned.items()):
            if until_s <= now_s:
                del inlet.shunned[dataset]
                inlet.picker.wake(dataset, chunks)

    def _preempt(self, inlet: Inlet, now_s: float) -> None:
        """Work ahead that the sender is slow to read, as from many tiny files, must not hold up a due booking."""
        ahead = [claim for claim in inlet.claims.values() if claim.yields_s is not None]
        if not any(claim.yields_s and claim.yields_s < now_s for claim in ahead):
            return
        waiting = any(claim.yields_s is None and claim.chunk != MANIFEST for claim in inlet.claims.values())
        if waiting or inlet.picker.pick(lambda fetch: self._first_available(inlet, fetch), due_only=True):
            for claim in ahead:
                self._cancel(claim)

    def _follow_rate(self, inlet: Inlet, leader_s: float) -> None:
        rate_bps = rate_at(inlet.pull.rates, leader_s)
        if rate_bps * self._settings.loss_share > inlet.rate_bps:
            inlet.meter.forget()  # what the old rate allowed would now look like a loss
            inlet.probed_slot = None
        inlet.rate_bps = rate_bps
        self._tell_rate(inlet)
        if not inlet.rate_bps:
            for claim in list(inlet.claims.values()):
                self._cancel(claim)

    def _tell_rate(self, inlet: Inlet) -> None:
        if inlet.told_bps != inlet.rate_bps:
            inlet.told_bps = inlet.rate_bps
            self._send(inlet, Pace(inlet.rate_bps))

    def _watch(self, inlet: Inlet) -> None:
        wanted = {fetch.dataset for fetch in inlet.pull.fetches} & self._stocks.keys()
        start, stop = sorted(wanted - inlet.watched), sorted(inlet.watched - wanted)
        inlet.watched = wanted
        for dataset in stop:
            inlet.offered.pop(dataset, None)
        if start or stop:
            self._send(inlet, Watch(tuple(start), tuple(stop)))

    def _heard(self, neighbour: str, now_s: float) -> Inlet:
        inlet = self._stirred[neighbour] = self.inlets[neighbour]
        inlet.heard_s = now_s
        return inlet

    def _send(self, inlet: Inlet, message: ToSender) -> None:
        if inlet.connected:
            self._out.append(Send(inlet.neighbour, message))

    def _cancel(self, claim: Claim) -> None:
        self.inlets[claim.neighbour].cancelled = True
        self._send(self.inlets[claim.neighbour], Cancel(claim.serial))
        self._release(claim)

    def _release(self, claim: Claim) -> None:
        self._remove(claim)
        self._offer_again(claim)

    def _remove(self, claim: Claim) -> None:
        del self._claims[claim.stock.dataset.id, claim.chunk]
        self.inlets[claim.neighbour].remove(claim)

    def _offer_again(self, claim: Claim) -> None:
        claim.stock.coming &= ~as_chunks(claim.chunk)
        self.wake(claim.stock.dataset.id, as_chunks(claim.chunk))
