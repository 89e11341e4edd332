"""One link into the site: what the neighbour offers, how much is asked of it, and how well the link is doing."""

import math
from collections import deque
from dataclasses import dataclass

from duecast.model.chunks import Chunks
from duecast.model.orders import FAST_BPS, Fetch, Pull, SpeedTestResult
from duecast.model.settings import Settings
from duecast.mover.protocol import MANIFEST, MAX_ASKS, MAX_STREAMS, Fill, Ping, Pong, Probe, lanes_for
from duecast.mover.state_machine.meter import Meter, burst_bps
from duecast.mover.state_machine.picker import Picker
from duecast.mover.state_machine.speed_test import SpeedTest
from duecast.mover.state_machine.stock import Claim, Stock
from duecast.mover.state_machine.timing import Timing

SLOW = 0.92
"""Below this share of its declared rate, a link is worth one round trip of idleness to find out why."""
SLOW_WHEN_STRIPED = 0.5
"""The same for a link of many streams, whose lanes run dry one by one, and then start slowly."""
CRAWLING = 0.25
"""When its path grows longer, a connection under BBR stays below this share for ten seconds. A new one does not."""
RECOVERED = 0.9
"""A probe that arrives at this share of its rate is taken to have had all of it."""
BUSY_SHARE = 0.7
"""A lane whose worker is busy for more of its time than this may itself be what limits the link."""
MAX_FILLERS = 1 << 14
STREAM_BYTES = 10**6
"""What one stream is expected to have in flight. A stock kernel allows it three times as much, and it needs that room:
while one stream waits for a lost packet, the others of its lane are not read."""
STRIPED_ROUND_TRIPS = 3
RAMP_ROUND_TRIPS = 20
"""Handshakes and slow start take this long to reach STREAM_BYTES. Until then a link shows nothing."""
MIN_ASKS = 64
"""A link may always have this many under way, however small they are."""


@dataclass(slots=True)
class Lane:
    streams: int
    told_s: float = math.inf
    """When its worker last reported. One that waits for the network says so every tick."""
    owed: tuple[int, float] | None = None
    """How many frames the neighbour has said that it has sent, and when it first said so."""
    busy_share: float = 0.0
    wedged: bool = False
    """Those frames do not come, though messages do."""


class IncomingLink:
    def __init__(self, neighbour: str, nominal_bps: int, settings: Settings, timing: Timing, now_s: float) -> None:
        self._nominal_bps, self.is_fast = nominal_bps, nominal_bps >= FAST_BPS
        """A fast link's lanes are processes, and half a chunk is not worth handing from one to another."""
        self.tested = SpeedTestResult(0, 0.0)
        self.max_lanes = 1
        """How many cores the mover has."""
        self.neighbour, self._settings, self._timing = neighbour, settings, timing
        self.pull = Pull(neighbour, ((0.0, 0),), 0, ())
        self.picker = Picker((), 0)
        self.rate_bps = 0
        self.heard_s = self.fed_s = self.needed_since_s = now_s
        self.claims: dict[int, Claim] = {}
        self.slot_bytes = 0
        """Payload received in this slot."""
        self._debt_bytes, self._debt_s, self._sound_s = 0.0, now_s, now_s
        self._drained_s = self._renewed_s = self.ramp_until_s = -math.inf
        self.reset(connected=False)

    def reset(self, *, connected: bool) -> None:
        """Forgets all that belongs to one connection."""
        self.connected = connected
        self.lanes: dict[int, Lane] = {}
        """Each is opened when it is first needed."""
        self._arrived_s = -math.inf
        self.speed_test: SpeedTest | None = None
        self.watched: set[str] = set()
        self.offered: dict[str, Chunks] = {}
        self.shunned: dict[str, tuple[Chunks, float]] = {}
        """Chunks that this neighbour failed to deliver, and until when others get the first try."""
        self.told_bps: int | None = None
        self.pinged_s = -math.inf
        self.cancelled = False
        """An ask was taken back since the last ping. Its pieces may be on their way until the next is answered."""
        self._flushing_s: float | None = None
        """When that ping went."""
        self._quiet_pings_s: deque[float] = deque(maxlen=4)
        self.round_trip_s = 0.0
        self.lag_s = 0.0
        """The neighbour's."""
        self.draining = False
        """Nothing more is asked for until the link is empty, and its round trip can be timed afresh."""
        self.meter = Meter(self._timing.measure_s)
        self.probed_slot: int | None = None
        self._probe = Probe(0)
        self._fillers: list[tuple[float, int]] = []
        self._probe_trusted = True
        self._probed_bps: int | None = None
        self._debt_bytes = 0.0

    @property
    def bytes_per_s(self) -> float:
        return self.rate_bps * self._settings.payload_share / 8

    @property
    def probing(self) -> bool:
        return self.pull.probe_bps > self.rate_bps

    @property
    def needed(self) -> bool:
        return bool(self.pull.fetches or self.claims) or self.probing

    @property
    def width(self) -> int:
        """How many lanes it may use."""
        return min(lanes_for(min(self._top_bps, self._nominal_bps)), self.max_lanes)

    @property
    def streams(self) -> int:
        """How many each lane needs."""
        in_flight_bytes = self._top_bps / 8 / self.width * self.round_trip_s
        return max(1, min(math.ceil(in_flight_bytes / STREAM_BYTES), MAX_STREAMS))

    @property
    def _top_bps(self) -> int:
        return max(self.pull.probe_bps, *(rate_bps for _, rate_bps in self.pull.rates))

    def first_available(self, fetch: Fetch, stock: Stock | None) -> int | None:
        offered = self.offered.get(fetch.dataset)
        if stock is None or offered is None:
            return None
        shunned = self.shunned.get(fetch.dataset, (0, 0.0))[0]
        if stock.stored is None:
            return None if stock.coming or shunned else MANIFEST
        return stock.first_to_ask(offered & self.pull.chunks_of(fetch) & ~shunned)

    def lane_with_room(self, extra_s: float, now_s: float) -> int | None:
        """Asks keep just ahead of what has arrived on each lane, and of what the declared rate could have carried."""
        if not self.connected or self.draining or self.silent_s(now_s) > self._timing.stall_s:
            return None
        self._debt_bytes = max(0.0, self._debt_bytes - (now_s - self._debt_s) * self.bytes_per_s)
        self._debt_s, width, chunk_bytes = now_s, self.width, self._settings.chunk_bytes
        # Streams that share a narrow place keep a queue there, and wait for each other's lost packets.
        in_flight_s = self.round_trip_s * (STRIPED_ROUND_TRIPS if self.is_striped else 1)
        window_bytes = self.bytes_per_s * (in_flight_s + self._timing.queue_s + extra_s)
        max_asks = min(MIN_ASKS * width + 2 * window_bytes // chunk_bytes, MAX_ASKS)
        if len(self.claims) >= max_asks or self._debt_bytes >= 2 * window_bytes + (width - 1) * chunk_bytes:
            return None
        asked_bytes = dict.fromkeys(range(width), 0)
        for claim in self.claims.values():
            if claim.overdue:
                return None
            asked_bytes[claim.lane] = asked_bytes.get(claim.lane, 0) + claim.left_bytes
        lane = min(range(width), key=lambda number: asked_bytes[number] // STREAM_BYTES)  # small things share a lane
        if asked_bytes[lane] >= window_bytes / width:
            lane = min(range(width), key=asked_bytes.__getitem__)
        return lane if asked_bytes[lane] < window_bytes / width else None

    def wait_s(self, lane: int, size_bytes: int) -> float:
        """How long it should take until so much more has come over this lane."""
        ahead_bytes = sum(claim.left_bytes for claim in self.claims.values() if claim.lane == lane)
        return (ahead_bytes + size_bytes) * self.width / self.bytes_per_s

    def piece(self, size_bytes: int, sent_s: float, arrived_s: float, *, held_up: bool) -> None:
        self.slot_bytes += size_bytes
        self.count_for_test(size_bytes, arrived_s)
        # A lane can carry only its part of a link, and a speed test asks for more than is known to be there.
        has_idle_lanes = self.width > 1 and len({claim.lane for claim in self.claims.values()}) < self.width
        if arrived_s < self.ramp_until_s or has_idle_lanes or (self.speed_test and self.owes_test):
            self.meter.distrust(arrived_s)
        # On many streams pieces overlap, and wait for each other's lost packets. That is no queue, unless it is longer.
        slack_s = self.round_trip_s + 2 * self._timing.piece_s if self.is_striped and not held_up else 0.0
        self.meter.piece(size_bytes, sent_s, arrived_s, slack_s)

    def count_for_test(self, size_bytes: int, arrived_s: float) -> None:
        self._arrived_s = arrived_s
        if self.speed_test:
            self.speed_test.count(size_bytes, arrived_s)

    @property
    def owes_test(self) -> bool:
        return self.pull.speed_test not in (0, self.tested.number) and self.rate_bps > 0

    def follow_test(self, now_s: float) -> Fill:
        """Call every tick while it owes a speed test, and its lanes are open."""
        test = self.speed_test
        if test is None or (test.number, test.bytes_per_s) != (self.pull.speed_test, self.bytes_per_s):
            self.ramp_until_s = now_s + RAMP_ROUND_TRIPS * self.round_trip_s
            test = self.speed_test = SpeedTest(
                self.pull.speed_test, self.bytes_per_s, self.ramp_until_s, self.round_trip_s
            )
        if (share := test.share(now_s)) is None:
            return Fill(2 * self.round_trip_s + 4 * self._timing.tick_s)
        busy_share = sum(lane.busy_share for lane in self.lanes.values()) / len(self.lanes)
        self.speed_test, self.lanes[0].wedged = None, not share
        if share:
            self.tested = SpeedTestResult(test.number, share, busy_share > BUSY_SHARE)
        return Fill(0.0)

    def listening(self, number: int, frames: int, quiet_s: float, busy_share: float, now_s: float) -> None:
        """A lane has had so many frames, and nothing at all for `quiet_s`."""
        lane = self.lanes[number]
        lane.told_s, lane.busy_share = now_s, (lane.busy_share + busy_share) / 2
        if lane.owed and frames >= lane.owed[0]:
            lane.owed = None
        lane.wedged = lane.owed is not None and min(quiet_s, now_s - lane.owed[1]) > self._settings.silence_s
        if busy_share > BUSY_SHARE:
            self.distrust(now_s)

    def is_busy(self, now_s: float) -> bool:
        """Whether a lane that has work is not reading, for the store holds it up."""
        long_ago_s = now_s - 3 * self._timing.tick_s
        return any(max(self.lanes[each.lane].told_s, each.asked_s) < long_ago_s for each in self.claims.values())

    @property
    def is_striped(self) -> bool:
        return sum(lane.streams for lane in self.lanes.values()) > 1

    def wake_up(self, now_s: float) -> None:
        """Call before each ask. Streams that have been idle start slowly."""
        if (
            self.is_striped
            and not self.claims
            and now_s - self._arrived_s > 2 * self.round_trip_s + self._timing.queue_s
        ):
            self.ramp_until_s = now_s + RAMP_ROUND_TRIPS * self.round_trip_s

    def add(self, claim: Claim) -> None:
        if not self.claims:
            self.fed_s = claim.asked_s
        self.claims[claim.serial] = claim
        self._debt_bytes += claim.left_bytes

    def remove(self, claim: Claim) -> None:
        del self.claims[claim.serial]
        self._debt_bytes -= claim.left_bytes

    def ping(self, now_s: float) -> Ping:
        self.pinged_s = now_s
        if self.cancelled:
            self.cancelled, self._flushing_s = False, now_s
        if not self.claims and not (self.speed_test and self.owes_test):
            self._quiet_pings_s.append(now_s)
        self.draining &= bool(self.claims)
        return Ping(now_s)

    def pong(self, pong: Pong, now_s: float) -> None:
        """A ping that queued behind this link's own data must not widen the window, which would lengthen the queue."""
        round_trip_s = max(0.0, min(now_s - pong.ping_s, self._timing.stall_s))
        self.lag_s = min(pong.lag_s, self._timing.most_lag_s)
        for number in pong.frames.keys() & self.lanes.keys():
            self.lanes[number].owed = self.lanes[number].owed or (pong.frames[number], now_s)
        if self._flushing_s is not None and pong.ping_s >= self._flushing_s:
            self._flushing_s = None
        if pong.ping_s in self._quiet_pings_s:
            self.round_trip_s = round_trip_s
            self.meter.rebase(pong.sent_s, now_s)
        self.round_trip_s = min(self.round_trip_s, round_trip_s)
        if self.probing and not self.rate_bps:
            # A link that was dead has no budget for a probe. Now that it answers, it gets the least that pays for one.
            self._probed_bps = math.ceil(self.pull.probe_bps / self._timing.probe_gain)

    def probe(self, slot: int) -> Probe | None:
        """Once a slot, and again whenever the rate has risen."""
        if (
            not self.probing
            or not self.rate_bps
            or self.probed_slot == slot
            or (self.is_fast and not self.round_trip_s)
        ):
            return None
        self.probed_slot = slot
        self._probe = Probe(min(self.pull.probe_bps, math.ceil(self.rate_bps * self._timing.probe_gain)))
        return self._probe

    def look_into_slowness(self, now_s: float) -> bool:
        """Drains a link that seems slow, or returns True if it needs a new connection. Each once a slot at most."""
        hint_bps, pace_bps = self.meter.hint_bps(now_s) or math.inf, 8 * self.bytes_per_s
        outgrown = hint_bps < SLOW * pace_bps and any(2 * lane.streams <= self.streams for lane in self.lanes.values())
        self._sound_s = self._sound_s if outgrown or hint_bps < CRAWLING * pace_bps else now_s
        # A lane of many streams stands still whenever one of them times out, and has whole chunks to lose.
        patience_s, slow = (self._timing.measure_s / 2, SLOW_WHEN_STRIPED) if self.is_striped else (0.0, SLOW)
        if now_s - self._sound_s > patience_s and now_s - self._renewed_s > self._settings.slot_s:
            self._renewed_s = self._drained_s = now_s
            return True
        if hint_bps < slow * pace_bps and now_s - self._drained_s > self._settings.slot_s:
            self.draining, self._drained_s = True, now_s
        return False

    def filler(self, size_bytes: int, last: bool, now_s: float) -> None:
        if len(self._fillers) < MAX_FILLERS:
            self._fillers.append((now_s, size_bytes))
        if not last:
            return
        payload_bps = burst_bps(self._fillers) if self._probe_trusted else None
        self._fillers, self._probe_trusted = [], True
        if payload_bps is not None:
            rate_bps = round(payload_bps / self._settings.payload_share)
            # A probe is too short to prove a further loss.
            whole = rate_bps >= RECOVERED * self._probe.rate_bps
            self._probed_bps = max(self._probe.rate_bps if whole else rate_bps, self.rate_bps)

    def distrust(self, now_s: float) -> None:
        self.meter.distrust(now_s)
        self._probe_trusted = not self._fillers

    def wants_ping(self, now_s: float) -> bool:
        if self.needed and now_s - self.pinged_s >= self._settings.silence_s / 5:
            return True
        return self.cancelled and self._should_be_empty

    def is_clogged(self, now_s: float) -> bool:
        """Pieces that an outage has trapped in the sender's kernel would cross later, closed link or not."""
        if any(lane.wedged for lane in self.lanes.values()):
            return True
        if self._flushing_s is None or not self._should_be_empty:
            return False
        return now_s - max(self.heard_s, self._flushing_s) > self._timing.stall_s / 2

    @property
    def _should_be_empty(self) -> bool:
        return not (self.needed and self.rate_bps)

    def silent_s(self, now_s: float) -> float:
        """Nothing is expected of a link that has no work."""
        return now_s - max(self.heard_s, self.needed_since_s) if self.needed else 0.0

    def take_measurement(self, now_s: float) -> int | None:
        probed_bps, self._probed_bps = self._probed_bps, None
        if self.silent_s(now_s) > self._settings.silence_s:
            return 0
        if probed_bps is not None and self.probing:
            return probed_bps
        return self.loss_bps(now_s)

    def loss_bps(self, now_s: float) -> int | None:
        """What the link carries, if that is surely less than its rate."""
        payload_bps = self.meter.payload_bps(self._settings.loss_share * 8 * self.bytes_per_s, now_s)
        return None if payload_bps is None else round(payload_bps / self._settings.payload_share)
