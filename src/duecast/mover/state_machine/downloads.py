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
from duecast.mover.state_machine.incoming_link import IncomingLink, Lane
from duecast.mover.state_machine.instructions import HangUp, Instruction, OpenLane, Send
from duecast.mover.state_machine.picker import ANY, Picker
from duecast.mover.state_machine.pulse import Pulse
from duecast.mover.state_machine.stock import Claim, Stock, as_chunks, is_small
from duecast.mover.state_machine.timing import Timing

MAX_SMALL_AHEAD = 64
"""The store writes in order of arrival, so a booking that is due waits behind no more small datasets than this."""
LAG_FADE = 0.97
"""With every tick: a lag is half forgotten in about a quarter of a slot."""


class DownloadScheduler:
    def __init__(
        self,
        neighbours: dict[str, int],
        settings: Settings,
        stocks: dict[str, Stock],
        out: list[Instruction],
        now_s: float,
    ) -> None:
        self._settings, self._timing, self._stocks, self._out = settings, Timing(settings), stocks, out
        self.incoming_links = {
            name: IncomingLink(name, rate, settings, self._timing, now_s) for name, rate in neighbours.items()
        }
        self.pulse = Pulse(settings.silence_s / 2, now_s)
        self.room_bytes = 0
        """How much more the store can take."""
        self.short_of_room = False
        self.disk_behind = False
        """Backfill then waits, since it would take the disk's time from bookings that are due."""
        self.small_writes = 0
        """Claims that are small, have arrived, and wait for the store."""
        self.lag_s = 0.0
        """How late this mover has lately been in its own work. Bookings are asked for that much sooner."""
        self.received_bytes = 0
        self._claims: dict[tuple[str, int], Claim] = {}
        self._serials = itertools.count()
        self._stirred: dict[str, IncomingLink] = {}

    # What neighbours do.

    def connected(self, neighbour: str, now_s: float) -> None:
        incoming = self.incoming_links[neighbour]
        incoming.reset(connected=True)
        incoming.heard_s = now_s
        self._send(incoming, incoming.ping(now_s))  # first, since the round trip decides how many streams a lane gets
        self._watch(incoming)
        self._tell_rate(incoming)

    def disconnected(self, neighbour: str) -> None:
        incoming = self.incoming_links[neighbour]
        for claim in list(incoming.claims.values()):
            self._release(claim)
        incoming.reset(connected=False)

    def offered(self, neighbour: str, have: Have, now_s: float) -> None:
        incoming = self._heard(neighbour, now_s)
        if have.dataset in incoming.watched:
            before, gained = incoming.offered.get(have.dataset), from_runs(have.gained)
            incoming.offered[have.dataset] = (before or 0) & ~from_runs(have.lost) | gained
            incoming.picker.wake(have.dataset, ANY if before is None else gained)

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
        incoming = self._heard(neighbour, now_s)
        incoming.fed_s = now_s
        self.received_bytes += size_bytes
        incoming.piece(size_bytes, sent_s, now_s - age_s, held_up=held_up)
        if (claim := incoming.claims.get(serial)) is None:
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
        incoming = self._heard(neighbour, now_s)
        incoming.fed_s = now_s
        incoming.filler(size_bytes, last, now_s - age_s)

    def restart(self, neighbour: str, serial: int) -> None:
        """The bytes from which this ask was to go on are no longer at hand."""
        if claim := self.incoming_links[neighbour].claims.get(serial):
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
        shunned, dataset = self.incoming_links[claim.neighbour].shunned, claim.stock.dataset.id
        chunks, until_s = shunned.get(dataset, (0, now_s + self._timing.stall_s))
        shunned[dataset] = chunks | as_chunks(claim.chunk), until_s

    def wake(self, dataset: str, chunks: Chunks) -> None:
        self._stirred |= self.incoming_links
        for incoming in self.incoming_links.values():
            incoming.picker.wake(dataset, chunks)

    def cancel_needless(self) -> None:
        for (dataset, chunk), claim in list(self._claims.items()):
            if self._stocks.get(dataset) is not claim.stock or not claim.stock.lacks(chunk):
                self._cancel(claim)

    # What orders and time do.

    def order(self, pulls: tuple[Pull, ...], leader_s: float, now_s: float) -> None:
        self._stirred |= self.incoming_links
        given = {pull.neighbour: pull for pull in pulls}
        for name, incoming in self.incoming_links.items():
            if not incoming.needed:
                incoming.needed_since_s = now_s
            incoming.pull = given.get(name) or Pull(name, incoming.pull.rates, 0, ())
            incoming.picker = Picker(incoming.pull.fetches, self._settings.round_at(leader_s))
            for claim in list(incoming.claims.values()):
                if claim.chunk != MANIFEST and not incoming.pull.owned(claim.stock.dataset.id) >> claim.chunk & 1:
                    self._cancel(claim)
            self._watch(incoming)
            self._follow_rate(incoming, leader_s)

    def lagged(self, late_s: float) -> None:
        self.lag_s = max(self.lag_s, min(2 * late_s, self._timing.most_lag_s))

    def tick(self, leader_s: float, now_s: float) -> None:
        self.lag_s *= LAG_FADE
        self.short_of_room = False
        self._stirred |= self.incoming_links
        current_round, slot = self._settings.round_at(leader_s), self._settings.slot_at(leader_s)
        for incoming in self.incoming_links.values():
            self._follow_rate(incoming, leader_s)
            if incoming.picker.round != current_round:
                incoming.picker = Picker(incoming.pull.fetches, current_round)
            if not incoming.connected:
                continue
            if incoming.is_busy(now_s):  # its silence is no fault of the neighbour's
                incoming.fed_s = now_s
                incoming.distrust(now_s)
            self._expire(incoming, now_s)
            self._preempt(incoming, now_s)
            if incoming.wants_ping(now_s):
                self._send(incoming, incoming.ping(now_s))
            if incoming.owes_test and incoming.round_trip_s and self._open_all(incoming):
                self._send(incoming, incoming.follow_test(now_s))
            if probe := incoming.probe(slot):
                self._open_all(incoming)
                self._send(incoming, probe)
            silent = incoming.silent_s(now_s) > self._settings.silence_s or incoming.is_clogged(now_s)
            if silent or (incoming.needed and incoming.look_into_slowness(now_s)):
                self._out.append(HangUp(incoming.neighbour))
                self.disconnected(incoming.neighbour)

    def ask(self, now_s: float) -> None:
        """Fills every link on which something has happened. A tick counts for all of them."""
        stirred, self._stirred = self._stirred, {}
        for incoming in stirred.values():
            if incoming.draining and not incoming.claims:
                self._send(incoming, incoming.ping(now_s))
            if (
                incoming.round_trip_s and incoming.pull.fetches and incoming.rate_bps
            ):  # its handshakes need not wait for an ask
                self._open(incoming, 0)
            while incoming.picker.awake and self._ask_next(incoming, now_s):
                pass

    def _ask_next(self, incoming: IncomingLink, now_s: float) -> bool:
        if (lane := incoming.lane_with_room(self.lag_s + incoming.lag_s, now_s)) is None:
            return False
        # The room that lag adds is for due bookings alone, so that they never queue behind much backfill.
        due_only = self.disk_behind or incoming.lane_with_room(0.0, now_s) is None
        picked = incoming.picker.pick(lambda fetch: self._first_available(incoming, fetch), due_only=due_only)
        if picked is None:
            return False
        stock, chunk = self._stocks[picked[0]], picked[1]
        if is_small(stock, chunk) and not incoming.picker.is_due and self._small_under_way() >= MAX_SMALL_AHEAD:
            return False
        size_bytes = stock.dataset.chunks * ROW.size if chunk == MANIFEST else stock.dataset.bytes_in(1 << chunk)
        if size_bytes + sum(claim.size_bytes for claim in self._claims.values()) > self.room_bytes:
            self.short_of_room = not self._claims
            return False
        if overdue := self._claims.get(picked):
            self._cancel(overdue)
        if incoming.is_fast:
            stock.received_bytes.pop(chunk, None)
        offset = stock.received_bytes.get(chunk, 0)
        claim = Claim(
            next(self._serials), incoming.neighbour, stock, chunk, now_s, 0.0, offset, size_bytes, offset, lane
        )
        if overdue and overdue.offset > offset:  # or two slow links could take it from each other for ever
            claim.patience = 2 * overdue.patience
        self._open(incoming, lane)
        incoming.wake_up(now_s)
        ample_until_s = max(now_s, incoming.ramp_until_s) + claim.patience * incoming.wait_s(lane, claim.left_bytes)
        claim.due_s = ample_until_s + self._timing.stall_s
        if not incoming.picker.is_due and chunk != MANIFEST:
            claim.yields_s = ample_until_s + incoming.round_trip_s + self._timing.queue_s
        self._claims[picked] = claim
        incoming.add(claim)
        stock.coming |= as_chunks(chunk)
        self._send(incoming, Ask(claim.serial, picked[0], chunk, offset, lane))
        return True

    def _open_all(self, incoming: IncomingLink) -> bool:
        """Returns whether they are ready."""
        for lane in range(incoming.width):
            self._open(incoming, lane)
        return all(lane.told_s < math.inf for lane in incoming.lanes.values())

    def _open(self, incoming: IncomingLink, lane: int) -> None:
        if lane not in incoming.lanes:
            incoming.lanes[lane] = Lane(incoming.streams)
            self._out.append(OpenLane(incoming.neighbour, lane, incoming.streams))

    def _small_under_way(self) -> int:
        asked = (is_small(claim.stock, claim.chunk) for claim in self._claims.values() if not claim.overdue)
        return self.small_writes + sum(asked)

    def _first_available(self, incoming: IncomingLink, fetch: Fetch) -> int | None:
        return incoming.first_available(fetch, self._stocks.get(fetch.dataset))

    def _expire(self, incoming: IncomingLink, now_s: float) -> None:
        stalled = now_s - max(incoming.fed_s, incoming.ramp_until_s) > self._timing.stall_s
        for claim in incoming.claims.values():
            if not claim.overdue and (stalled or now_s > claim.due_s):
                claim.overdue = True
                self._offer_again(claim)
        for dataset, (chunks, until_s) in list(incoming.shunned.items()):
            if until_s <= now_s:
                del incoming.shunned[dataset]
                incoming.picker.wake(dataset, chunks)

    def _preempt(self, incoming: IncomingLink, now_s: float) -> None:
        """Backfill that the sender is slow to read, as from many tiny files, must not hold up a due booking."""
        ahead = [claim for claim in incoming.claims.values() if claim.yields_s is not None]
        if not any(claim.yields_s and claim.yields_s < now_s for claim in ahead):
            return
        waiting = any(claim.yields_s is None and claim.chunk != MANIFEST for claim in incoming.claims.values())
        if waiting or incoming.picker.pick(lambda fetch: self._first_available(incoming, fetch), due_only=True):
            for claim in ahead:
                self._cancel(claim)

    def _follow_rate(self, incoming: IncomingLink, leader_s: float) -> None:
        rate_bps = rate_at(incoming.pull.rates, leader_s)
        if rate_bps * self._settings.loss_share > incoming.rate_bps:
            incoming.meter.forget()  # what the old rate allowed would now look like a loss
            incoming.probed_slot = None
        incoming.rate_bps = rate_bps
        self._tell_rate(incoming)
        if not incoming.rate_bps:
            for claim in list(incoming.claims.values()):
                self._cancel(claim)

    def _tell_rate(self, incoming: IncomingLink) -> None:
        if incoming.told_bps != incoming.rate_bps:
            incoming.told_bps = incoming.rate_bps
            self._send(incoming, Pace(incoming.rate_bps))

    def _watch(self, incoming: IncomingLink) -> None:
        wanted = {fetch.dataset for fetch in incoming.pull.fetches} & self._stocks.keys()
        start, stop = sorted(wanted - incoming.watched), sorted(incoming.watched - wanted)
        incoming.watched = wanted
        for dataset in stop:
            incoming.offered.pop(dataset, None)
        if start or stop:
            self._send(incoming, Watch(tuple(start), tuple(stop)))

    def _heard(self, neighbour: str, now_s: float) -> IncomingLink:
        incoming = self._stirred[neighbour] = self.incoming_links[neighbour]
        incoming.heard_s = now_s
        return incoming

    def _send(self, incoming: IncomingLink, message: ToSender) -> None:
        if incoming.connected:
            self._out.append(Send(incoming.neighbour, message))

    def _cancel(self, claim: Claim) -> None:
        self.incoming_links[claim.neighbour].cancelled = True
        self._send(self.incoming_links[claim.neighbour], Cancel(claim.serial))
        self._release(claim)

    def _release(self, claim: Claim) -> None:
        self._remove(claim)
        self._offer_again(claim)

    def _remove(self, claim: Claim) -> None:
        del self._claims[claim.stock.dataset.id, claim.chunk]
        self.incoming_links[claim.neighbour].remove(claim)

    def _offer_again(self, claim: Claim) -> None:
        claim.stock.coming &= ~as_chunks(claim.chunk)
        self.wake(claim.stock.dataset.id, as_chunks(claim.chunk))
