"""Each link's rate over time: the lowest of what was planned, what has failed, and what its movers have measured.

They measure in two ways. A *speed test* says how much a fast link has ever shown that it can carry, with the movers at
its ends. Nothing more is promised, and a new link has shown nothing. A *loss* is a later fall, which is a failure.
"""

import math
from collections.abc import Iterable, Iterator, Mapping

from msgspec import Struct
from msgspec.structs import replace

from duecast.controller.state_machine.records import Changes, Outbox, deleted_in, saved_in
from duecast.model.causes import ClusterFileChanged, LinkFailed, Loss
from duecast.model.orders import FAST_BPS, Rates, SpeedTestResult, rate_at
from duecast.model.units import format_rate
from duecast.planner.state import Planner

DAY_S = 86400
SURE_GAIN = 1.1
RELIED_ON = 0.85
"""Of what a link has carried in a speed test that it did not pass. At its limit, a path varies by this much."""
SURE_IMPROVEMENT = 1.25
"""A later test must be this much better to count, or promises would come to rest on the link's luckiest moment."""
MAX_RETEST_DOUBLINGS = 8
"""A link that falls short is tested again after one slot, then after two, and so on."""


class Declaration(Struct, frozen=True):
    start_s: float
    end_s: float | None
    rate_bps: int | None
    """None lifts earlier declarations for this time."""
    daily: bool = False

    def spans(self, start_s: float, end_s: float) -> Iterator[tuple[float, float]]:
        """The times within these in which it applies."""
        first_s, last_s = self.start_s, math.inf if self.end_s is None else self.end_s
        days = (
            range(max(0, int((start_s - last_s) // DAY_S)), int((end_s - first_s) // DAY_S) + 1) if self.daily else [0]
        )
        spans = ((first_s + day * DAY_S, last_s + day * DAY_S) for day in days)
        return (span for span in spans if span[1] > start_s and span[0] <= end_s)


class Tested(Struct, frozen=True):
    """What the speed tests of a link have shown."""

    shown_bps: int | None = None
    """The most. None if it is not held to any, being slow, or having had promises before its first test."""
    number: int = 0
    """Of the latest."""
    running_bps: int = 0
    """If that has not ended, the rate at which it began. Until then, movers may go beyond `shown_bps`."""
    shortfalls: int = 0
    again_s: float = 0.0
    receiver_busy: bool = False


class LinkRecord(Struct, frozen=True):
    """For one direction. Within each list, a later declaration overrides the earlier ones."""

    planned: tuple[Declaration, ...] = ()
    failed: tuple[Declaration, ...] = ()
    measured_bps: int | None = None
    measured_s: float = 0.0
    """When that measurement was made."""
    tested: Tested = Tested()

    @property
    def without_failures(self) -> "LinkRecord":
        return LinkRecord(self.planned, tested=self.tested)

    @property
    def for_movers(self) -> "LinkRecord":
        """They need not keep the margin that promises do, nor any bound while they are testing it."""
        shown_bps = self.tested.shown_bps
        return replace(
            self, tested=Tested(None if self.tested.running_bps or not shown_bps else int(shown_bps / RELIED_ON))
        )

    def with_declaration(self, new: Declaration, nominal_bps: int, now_s: float, *, failure: bool) -> "LinkRecord":
        def added(earlier: tuple[Declaration, ...], one: Declaration) -> tuple[Declaration, ...]:
            if one.start_s <= now_s and one.end_s is None:
                return () if one.rate_bps is None else (one,)
            return (*(old for old in earlier if old != one and any(old.spans(now_s, now_s + 10**9))), one)

        if failure:
            return replace(self if new.start_s > now_s else self.without_failures, failed=added(self.failed, new))
        rate_bps = nominal_bps if new.rate_bps is None else new.rate_bps
        # Only a lasting raise says that it has been mended. Maintenance that begins during a failure does not.
        if (
            new.start_s <= now_s
            and new.end_s is None
            and rate_bps > replace(self, tested=Tested()).rate_bps(nominal_bps, now_s)
        ):
            failed = added(self.failed, replace(new, rate_bps=None))
            return LinkRecord(added(self.planned, new), failed, tested=replace(self.tested, again_s=0.0))
        return replace(self, planned=added(self.planned, new))

    def rate_bps(self, nominal_bps: int, now_s: float) -> int:
        return self.rates(nominal_bps, now_s, now_s)[0][1]

    def rates(self, nominal_bps: int, now_s: float, until_s: float) -> Rates:
        layers = [
            [(*span, one.rate_bps) for one in layer for span in one.spans(now_s, until_s)]
            for layer in (self.planned, self.failed)
        ]
        edges = {edge_s for layer in layers for span in layer for edge_s in span[:2] if now_s < edge_s < math.inf}
        steps: list[tuple[float, int]] = []
        for time_s in [now_s, *sorted(edges)]:
            latest = (next((bps for start, end, bps in layer[::-1] if start <= time_s < end), None) for layer in layers)
            rate_bps = min(
                bps for bps in (nominal_bps, *latest, self.measured_bps, self.tested.shown_bps) if bps is not None
            )
            if not steps or rate_bps != steps[-1][1]:
                steps.append((time_s if steps else 0.0, rate_bps))
        return tuple(steps)


UNTOUCHED = LinkRecord()


class ConfiguredRecord(Struct, frozen=True):
    """The capacity that the cluster file gave the last leader, which is what the promises were made with."""

    links: list[tuple[str, str, int]]
    disks_bps: dict[str, int]
    reserve: float
    payload_share: float


def put_in_force(planner: Planner, link: int, record: LinkRecord, now_s: float) -> Rates:
    """Gives the timetable the link's rates, and returns them as movers are told them."""
    settings, backbone = planner.settings, planner.backbone
    until_s = now_s + (settings.horizon_slots + 2) * settings.slot_s
    rates = record.rates(backbone.nominal_bps[link], now_s, until_s)
    declared = record.for_movers.rates(backbone.nominal_bps[link], now_s, until_s) if record.tested.number else rates
    if not planner.down.isdisjoint((backbone.tails[link], backbone.heads[link])):
        # A site that is down may be back in a slot. Until that is too late, its promises keep their bookings.
        back_s = (planner.now_round + settings.rounds + 1) * settings.round_s
        rates = ((0.0, 0), (back_s, rate_at(rates, back_s)), *(step for step in rates if step[0] > back_s))
    if rates != planner.timetable.rates[link]:
        planner.timetable.set_rates(link, rates)
    return declared


class Capacity:
    def __init__(self, planner: Planner, outbox: Outbox) -> None:
        self._planner, self._backbone, self._outbox = planner, planner.backbone, outbox
        self._records: dict[int, LinkRecord] = {}
        self.rates: list[Rates] = list(planner.timetable.rates)
        """As movers are told them."""
        self._closed: set[int] = set()
        self._back_s: dict[int, float] = {}
        self._lowered: dict[object, Loss] = {}
        """What this leader's cluster file has lowered: by a link's ends, by a site's name, and for all under None."""
        self._configured: ConfiguredRecord | None = None
        self._is_file_new = True

    def apply(self, changes: Changes, now_s: float) -> None:
        self._configured = dict(saved_in(changes, "configured", ConfiguredRecord)).get("capacity", self._configured)
        records = dict.fromkeys(deleted_in(changes, "link"), UNTOUCHED) | dict(saved_in(changes, "link", LinkRecord))
        for name, record in records.items():
            sender, _, receiver = name.partition(" ")
            if (link := self._backbone.link.get((sender, receiver))) is not None:
                self._records[link] = record
                self.try_out(link, record, now_s)

    @property
    def touched(self) -> list[int]:
        """The links of which anything has been declared or measured."""
        return list(self._records)

    def record(self, link: int) -> LinkRecord:
        return self._records.get(link, UNTOUCHED)

    def keep(self, link: int, record: LinkRecord, now_s: float) -> None:
        self._records[link] = record
        self._outbox.save("link", " ".join(self._backbone.ends[link]), None if record == UNTOUCHED else record)
        self.try_out(link, record, now_s)

    def try_out(self, link: int, record: LinkRecord, now_s: float) -> None:
        """Put a record in force without keeping it. The next `refresh` or `try_out` of the link replaces it."""
        self.rates[link] = put_in_force(self._planner, link, record, now_s)

    def refresh(self, now_s: float) -> None:
        """Follow the passing of time, and the sites that are down."""
        closed = {link for site in self._planner.down for link in self._backbone.links_at(site)}
        for link in closed | self._closed | self._records.keys():
            self.try_out(link, self.record(link), now_s)
        self._closed = closed

    def probe_bps(self, link: int, now_s: float) -> int:
        """The rate that the link would have, but for a measurement."""
        if link not in self._records:
            return self._backbone.nominal_bps[link]
        return replace(self._records[link].for_movers, measured_bps=None).rate_bps(
            self._backbone.nominal_bps[link], now_s
        )

    def is_impaired(self, link: int) -> bool:
        """By a fault: it has failed, has been measured lower, or has an end that is down."""
        backbone, record = self._backbone, self.record(link)
        now_s = self._planner.now_round * self._planner.settings.round_s
        failed = (one.rate_bps for one in record.failed if any(one.spans(now_s, now_s + 10**9)))
        return (
            record.measured_bps is not None
            or any(rate_bps is not None and rate_bps < backbone.nominal_bps[link] for rate_bps in failed)
            or not self._planner.down.isdisjoint((backbone.tails[link], backbone.heads[link]))
        )

    def failure(self, link: int, round_: int) -> Loss | None:
        """What keeps the link below its planned rate in that round, or now if that round is over."""
        record, settings, nominal_bps = self.record(link), self._planner.settings, self._backbone.nominal_bps[link]
        if record.measured_bps is None and not record.failed:
            return None
        for at_s in (max(self._planner.now_s, edge * settings.round_s) for edge in (round_, round_ + 1)):
            rate_bps = record.rate_bps(nominal_bps, at_s)
            if rate_bps < record.without_failures.rate_bps(nominal_bps, at_s):
                measured = rate_bps == record.measured_bps
                declared_s = max((each.start_s for each in record.failed if each.start_s <= at_s), default=at_s)
                failure = LinkFailed(self._backbone.ends[link], rate_bps, measured)
                return Loss(failure, record.measured_s if measured else declared_s)
        return None

    def compare_cluster_file(self, now_s: float) -> None:
        """Finds what this leader's cluster file has taken from the capacity that the last leader had."""
        if (before := self._configured) is None:
            return
        after, changes = self._configured_now(), list[ClusterFileChanged]()
        if after.reserve > before.reserve:
            changes.append(ClusterFileChanged("reserve", before.reserve, after.reserve))
        if after.payload_share < before.payload_share:
            changes.append(ClusterFileChanged("payload_share", before.payload_share, after.payload_share))
        for site, rate_bps in after.disks_bps.items():
            if rate_bps < before.disks_bps.get(site, math.inf):
                changes.append(ClusterFileChanged("disk_rate", before.disks_bps.get(site), rate_bps, site=site))
        earlier_bps = {(tail, head): rate_bps for tail, head, rate_bps in before.links}
        for tail, head, rate_bps in after.links:
            if rate_bps < earlier_bps.get((tail, head), 0):
                changes.append(ClusterFileChanged("rate", earlier_bps[tail, head], rate_bps, link=(tail, head)))
        self._lowered = {change.link or change.site: Loss(change, now_s) for change in changes}

    def lowered_in_file(self, link: int) -> Loss | None:
        """The change in the cluster file that has taken capacity from this link, until `accept_cluster_file`."""
        ends = self._backbone.ends[link]
        return next((self._lowered[place] for place in (ends, *ends, None) if place in self._lowered), None)

    def accept_cluster_file(self) -> None:
        """Whoever lost by the cluster file has that on record now, so later leaders compare theirs with this one."""
        if self._is_file_new:
            self._lowered, self._is_file_new = {}, False
            if (configured := self._configured_now()) != self._configured:
                self._outbox.save("configured", "capacity", configured)

    def _configured_now(self) -> ConfiguredRecord:
        backbone, settings = self._backbone, self._planner.settings
        links = [(*ends, rate_bps) for ends, rate_bps in zip(backbone.ends, backbone.nominal_bps, strict=True)]
        disks_bps = {backbone.names[site]: rate_bps for site, rate_bps in backbone.disk_bps.items()}
        return ConfiguredRecord(links, disks_bps, settings.reserve, settings.payload_share)

    def measure_at(self, site: int, measured_bps: Mapping[str, int] | None, now_s: float) -> list[int]:
        """Take in a mover's measurements, and return the links whose rate changed.

        None is for a site that is back: its links seemed dead while it was, which says nothing about them now.
        For a moment neither end knows that. They report the silence, and then the least rate that pays for a probe.
        """
        backbone = self._backbone
        if measured_bps is None:
            self._back_s[site] = now_s
            return [link for link in backbone.links_at(site) if self._measure(link, None, now_s)]
        links = {backbone.link.get((neighbour, backbone.names[site])): bps for neighbour, bps in measured_bps.items()}
        news = {link: bps for link, bps in links.items() if link is not None and self._is_news(link, now_s)}
        return [link for link, bps in news.items() if self._measure(link, bps, now_s)]

    def speed_test(self, link: int) -> int:
        """The number of the one that its movers are to run, or zero."""
        tested = self.record(link).tested
        return tested.number if tested.running_bps else 0

    def follow_speed_tests(self, link: int, results: Iterable[SpeedTestResult], now_s: float) -> bool:
        """Call with each report of a receiving mover that can run them. Returns whether one has begun or ended."""
        record, nominal_bps = self.record(link), self._backbone.nominal_bps[link]
        tested = record.tested
        if nominal_bps < FAST_BPS or (not tested.running_bps and (tested.shown_bps or 0) >= nominal_bps):
            return False
        rate_bps = replace(record, tested=Tested()).rate_bps(nominal_bps, now_s)
        if tested.running_bps:
            if not (ended := [result for result in results if result.number == tested.number]):
                return False
            tested = self._conclude(link, min(ended, key=lambda result: result.share), rate_bps, now_s)
        elif now_s >= tested.again_s and rate_bps > (tested.shown_bps or 0):
            is_new = not tested.number and not self._planner.timetable.booked[link].any()
            # The number comes from the clock, so that no result can outlast a ledger that was lost.
            number = max(tested.number + 1, int(now_s))
            tested = replace(tested, shown_bps=0 if is_new else tested.shown_bps, number=number, running_bps=rate_bps)
        else:
            return False
        self.keep(link, replace(record, tested=tested), now_s)
        return True

    def _conclude(self, link: int, result: SpeedTestResult, rate_bps: int, now_s: float) -> Tested:
        tested = self.record(link).tested
        rate_bps, shown_bps = min(rate_bps, tested.running_bps), tested.shown_bps or 0
        if result.share == 1:
            return Tested(max(shown_bps, rate_bps), tested.number)
        if (sure_bps := int(rate_bps * result.share * RELIED_ON)) > SURE_IMPROVEMENT * shown_bps:
            shown_bps = sure_bps
        if shown_bps != tested.shown_bps:
            detail = (
                f"link {self._backbone.describe(link)} has shown {format_rate(shown_bps)} of {format_rate(rate_bps)}"
            )
            ends = self._backbone.ends[link]
            self._outbox.tell(now_s, "capacity_measured", f"{detail}, and no more is promised", link=ends)
        again_s = now_s + self._planner.settings.slot_s * 2 ** min(tested.shortfalls, MAX_RETEST_DOUBLINGS)
        return Tested(shown_bps, tested.number, 0, tested.shortfalls + 1, again_s, result.receiver_busy)

    def _is_news(self, link: int, now_s: float) -> bool:
        """A true loss is reported again and again, so none is missed."""
        sender, receiver = self._backbone.tails[link], self._backbone.heads[link]
        back_s = max(self._back_s.get(site, -math.inf) for site in (sender, receiver))
        return sender not in self._planner.down and now_s - back_s >= self._planner.settings.silence_s

    def _measure(self, link: int, measured_bps: int | None, now_s: float) -> bool:
        rate_bps, full_bps = rate_at(self.rates[link], now_s), self.probe_bps(link, now_s)
        if shown_bps := self.record(link).tested.shown_bps:  # to fall short of more than that is no loss
            rate_bps, full_bps = min(rate_bps, shown_bps), min(full_bps, shown_bps)
        loss_share = self._planner.settings.loss_share
        if measured_bps is None or measured_bps >= loss_share * full_bps:
            measured_bps = None
        elif loss_share * rate_bps <= measured_bps <= SURE_GAIN * rate_bps:
            return False
        if measured_bps == self.record(link).measured_bps:
            return False
        measured_s = 0.0 if measured_bps is None else now_s
        self.keep(link, replace(self.record(link), measured_bps=measured_bps, measured_s=measured_s), now_s)
        new_bps = rate_at(self.rates[link], now_s)
        detail = (
            f"link {self._backbone.describe(link)} {'fell' if new_bps < rate_bps else 'rose'} to {format_rate(new_bps)}"
        )
        self._outbox.tell(
            now_s, "capacity_measured", f"{detail}, as its movers measure it", link=self._backbone.ends[link]
        )
        return True
