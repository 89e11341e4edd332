"""Decides what to ask of which neighbour.

The life of a chunk:   lacking --ask--> claimed --last piece--> being written --settled--> held, or lacking again.
A claim that is overdue, refused or cut off goes back to lacking, and keeps the bytes that it got. So does one that
this mover slept through: nobody knows when the pieces in its socket came, so it could not say when the chunk crossed.
"""

import itertools

from duecast.model.chunks import Chunks, from_runs
from duecast.model.errors import Invalid
from duecast.model.orders import Fetch, Pull, rate_at
from duecast.model.settings import Settings
from duecast.mover.core.inlet import LOSS, Inlet
from duecast.mover.core.instructions import HangUp, Instruction, Send
from duecast.mover.core.picker import ANY, Picker
from duecast.mover.core.pulse import Pulse
from duecast.mover.core.stock import Claim, Stock, as_chunks, is_small
from duecast.mover.core.timing import Timing
from duecast.mover.manifest import HASH_BYTES, MAX_MANIFEST_BYTES
from duecast.mover.protocol import MANIFEST, Ask, Cancel, Have, Pace, Pong, ToSender, Watch

MAX_SMALL_AHEAD = 64
"""The store writes in order of arrival, so a booking that is due waits behind no more small datasets than this."""
LAG_FADE = 0.97
"""With every tick: a lag is half forgotten in about a quarter of a slot."""


class Intake:
    def __init__(
        self, neighbours: list[str], settings: Settings, stocks: dict[str, Stock], out: list[Instruction], now_s: float
    ) -> None:
        self._settings, self._timing, self._stocks, self._out = settings, Timing(settings), stocks, out
        self.inlets = {name: Inlet(name, settings, self._timing, now_s) for name in neighbours}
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
        self.dealt: dict[str, Chunks] | None = None
        """All that it may ask for, if the site has other movers."""
        self.fetches_manifests = True
        self._claims: dict[tuple[str, int], Claim] = {}
        self._serials = itertools.count()
        self._stirred: dict[str, Inlet] = {}

    # What neighbours do.

    def connected(self, neighbour: str, now_s: float) -> None:
        inlet = self.inlets[neighbour]
        inlet.reset(connected=True)
        inlet.heard_s = now_s
        self._watch(inlet)
        self._tell_rate(inlet)
        self._send(inlet, inlet.ping(now_s))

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
        self, neighbour: str, serial: int, size_bytes: int, *, last: bool, sent_s: float, now_s: float
    ) -> Claim | None:
        """Returns the claim that the piece belongs to, if it still stands. After the last piece, call `settled`."""
        inlet = self._heard(neighbour, now_s)
        inlet.fed_s = now_s
        inlet.slot_bytes += size_bytes
        self.received_bytes += size_bytes
        inlet.meter.piece(size_bytes, sent_s, now_s)
        if (claim := inlet.claims.get(serial)) is None:
            return None
        too_late = self.pulse.lapsed_since(claim.asked_s, now_s + self._timing.beat_s)  # to be placed within its grant
        if self.pulse.paused_since(claim.asked_s, now_s) or (too_late and claim.chunk != MANIFEST):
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
            if claim.offset > claim.resumed_bytes or claim.chunk == MANIFEST:
                claim.stock.received_bytes.pop(claim.chunk, None)
            self.shun(claim, now_s)
            self._release(claim)

    def ponged(self, neighbour: str, pong: Pong, now_s: float) -> None:
        self._heard(neighbour, now_s).pong(pong, now_s)

    def filler(self, neighbour: str, size_bytes: int, last: bool, now_s: float) -> None:
        inlet = self._heard(neighbour, now_s)
        inlet.fed_s = now_s
        inlet.filler(size_bytes, last, now_s)

    # What the store does.

    def settled(self, claim: Claim) -> None:
        """The chunk has been written, or could not be. Which of the two, its stock says."""
        claim.stock.coming &= ~as_chunks(claim.chunk)
        if claim.chunk == MANIFEST or claim.stock.lacks(claim.chunk):
            self.wake(claim.stock.dataset.id, as_chunks(claim.chunk))

    def not_listening(self, neighbour: str, now_s: float) -> None:
        """The link is not being read, for want of memory. Its silence is no fault of the neighbour's."""
        inlet = self._heard(neighbour, now_s)
        inlet.fed_s = now_s
        inlet.distrust(now_s)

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
            self._watch(inlet)
            self._follow_rate(inlet, leader_s)

    def deal(self, dealt: dict[str, Chunks]) -> None:
        before, self.dealt = self.dealt or {}, dealt
        for (dataset, chunk), claim in list(self._claims.items()):
            if chunk != MANIFEST and not dealt.get(dataset, 0) >> chunk & 1:
                self._cancel(claim)
        for dataset, chunks in dealt.items():
            if gained := chunks & ~before.get(dataset, 0):
                self.wake(dataset, gained)

    def lagged(self, late_s: float) -> None:
        self.lag_s = max(self.lag_s, min(2 * late_s, self._timing.most_lag_s))

    def tick(self, leader_s: float, now_s: float) -> None:
        self.lag_s *= LAG_FADE
        self.short_of_room = False
        self._stirred |= self.inlets
        current_round, slot = self._settings.round_at(leader_s), self._settings.slot_at(leader_s)
        for inlet in self.inlets.values():
            inlet.gap_s *= LAG_FADE
            self._follow_rate(inlet, leader_s)
            if inlet.picker.round != current_round:
                inlet.picker = Picker(inlet.pull.fetches, current_round)
            if not inlet.connected:
                continue
            self._expire(inlet, now_s)
            self._preempt(inlet, now_s)
            if inlet.wants_ping(now_s, in_crew=self.dealt is not None):
                self._send(inlet, inlet.ping(now_s))
            if probe := inlet.probe(slot):
                self._send(inlet, probe)
            silent = inlet.silent_s(now_s) > inlet.patience_s or inlet.is_clogged(now_s)
            if silent or (inlet.needed and inlet.look_into_slowness(now_s)):
                self._out.append(HangUp(inlet.neighbour))
                inlet.gap_s = max(inlet.gap_s, inlet.silent_s(now_s))
                self.disconnected(inlet.neighbour)

    def ask(self, now_s: float) -> None:
        """Fills every link on which something has happened. A tick counts for all of them."""
        stirred, self._stirred = self._stirred, {}
        for inlet in stirred.values():
            if inlet.draining and not inlet.claims:
                self._send(inlet, inlet.ping(now_s))
            while (
                inlet.picker.awake and inlet.has_room(self.lag_s + inlet.lag_s, now_s) and self._ask_next(inlet, now_s)
            ):
                pass

    def _ask_next(self, inlet: Inlet, now_s: float) -> bool:
        # The room that lag adds is for due bookings alone, so that they never queue behind much work ahead.
        due_only = self.disk_behind or not inlet.has_room(0.0, now_s)
        picked = inlet.picker.pick(lambda fetch: self._first_available(inlet, fetch), due_only=due_only)
        if picked is None:
            return False
        stock, chunk = self._stocks[picked[0]], picked[1]
        if is_small(stock, chunk) and not inlet.picker.is_due and self._small_under_way() >= MAX_SMALL_AHEAD:
            return False
        size_bytes = stock.dataset.chunks * HASH_BYTES if chunk == MANIFEST else stock.dataset.bytes_in(1 << chunk)
        if size_bytes + sum(claim.size_bytes for claim in self._claims.values()) > self.room_bytes:
            self.short_of_room = not self._claims
            return False
        if overdue := self._claims.get(picked):
            self._cancel(overdue)
        offset = stock.received_bytes.get(chunk, 0)
        ample_s = 3 * (inlet.asked_bytes + size_bytes - offset) / inlet.bytes_per_s
        due_s = now_s + self._timing.stall_s + ample_s
        claim = Claim(next(self._serials), inlet.neighbour, stock, chunk, now_s, due_s, offset, size_bytes, offset)
        if not inlet.picker.is_due and chunk != MANIFEST:
            claim.yields_s = now_s + inlet.round_trip_s + self._timing.queue_s + ample_s
        self._claims[picked] = claim
        inlet.add(claim)
        stock.coming |= as_chunks(chunk)
        self._send(inlet, Ask(claim.serial, picked[0], chunk, offset))
        return True

    def _small_under_way(self) -> int:
        asked = (is_small(claim.stock, claim.chunk) for claim in self._claims.values() if not claim.overdue)
        return self.small_writes + sum(asked)

    def _first_available(self, inlet: Inlet, fetch: Fetch) -> int | None:
        dealt = ANY if self.dealt is None else self.dealt.get(fetch.dataset, 0)
        chunk = inlet.first_available(fetch, self._stocks.get(fetch.dataset), dealt)
        return chunk if chunk != MANIFEST or self.fetches_manifests else None

    def _expire(self, inlet: Inlet, now_s: float) -> None:
        stalled = now_s - inlet.fed_s > self._timing.stall_s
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
        if rate_bps * LOSS > inlet.rate_bps:
            inlet.meter.forget()  # what the old rate allowed would now look like a loss
            inlet.probed_slot = None
        inlet.rate_bps = rate_bps
        self._tell_rate(inlet)
        if not inlet.rate_bps:
            for claim in list(inlet.claims.values()):
                self._cancel(claim)

    def _tell_rate(self, inlet: Inlet) -> None:
        if inlet.told_bps != (whole_bps := inlet.rate_bps * inlet.parts):
            inlet.told_bps = whole_bps
            self._send(inlet, Pace(whole_bps))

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
        inlet.gap_s, inlet.heard_s = max(inlet.gap_s, inlet.silent_s(now_s)), now_s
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
