"""What several rules need to know of a record."""

import re
from collections import defaultdict
from collections.abc import Iterator

from checks.outside.record import (
    NEVER_S,
    SILENCE_S,
    SLOT_S,
    Ask,
    Booked,
    Booking,
    Call,
    Fault,
    Harm,
    Heard,
    Json,
    Receipt,
    Record,
    seconds,
)

Findings = Iterator[str | None]

_DAMAGE = ("bit flip", "spoilt replica", "changed source")
_RECOVERY_S = SILENCE_S
"""After we have mended something, a mover may still be starting, or its connections timing out."""
_REPORT_S = SLOT_S / 20
"""A controller may not yet know of a chunk that is younger than this."""


class Facts:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.views: dict[str, list[Call]] = defaultdict(list)
        """For each request, every answer that showed it, in the order of arrival."""
        for call in record.calls:
            if call.status == 200 and "submitted" in call.body:
                self.views[call.body["id"]].append(call)
        self.answered = [ask for ask in record.asks if ask.purpose == "submit" and ask.status == 200]
        self.accepted = [ask for ask in self.answered if ask.body["promised"]]
        self.events: dict[int, Heard] = {}
        """As first heard, on any stream."""
        for heard in record.heard:
            self.events.setdefault(heard.event["number"], heard)
        self._events_of: dict[str | None, list[Heard]] = defaultdict(list)
        for number in sorted(self.events):
            self._events_of[self.events[number].event.get("request")].append(self.events[number])
        self.asks: dict[str, list[Ask]] = defaultdict(list)
        """By method and path, without an intruder's."""
        for ask in (ask for ask in record.asks if ask.purpose != "intrude"):
            self.asks[ask.path].append(ask)
        self.receipts: dict[tuple[str, str], list[Receipt]] = defaultdict(list)
        """By dataset and site."""
        for receipt in record.receipts:
            self.receipts[receipt.dataset, receipt.site].append(receipt)
        self._booked: dict[str, list[Booked]] = defaultdict(list)
        for booked in sorted(record.booked, key=lambda booked: booked.at_s):
            self._booked[booked.dataset].append(booked)

    def when(self, time_s: float) -> str:
        return f"{time_s - self.record.samples[0].at_s:.1f}s"

    def context(self, start_s: float, end_s: float) -> str:
        faults = [f"{f.kind} {'+'.join(f.targets)} at {self.when(f.start_s)}" for f in self.faults(start_s, end_s)]
        load = min(self.record.samples, key=lambda sample: abs(sample.at_s - end_s)).load
        return f"[load {load:.0f}; {', '.join(faults) or 'no fault'}]"

    def faults(self, start_s: float, end_s: float, *harms: Harm) -> list[Fault]:
        during = [fault for fault in self.record.faults if fault.start_s <= end_s and start_s <= fault.end_s]
        return [fault for fault in during if (fault.harm in harms if harms else fault.kind != "planned change")]

    def may_be_leaderless(self, start_s: float, end_s: float) -> bool:
        """In a blackout or the slot after it."""
        return bool(self.faults(start_s - SLOT_S, end_s, "quorum"))

    def capacity_faults(self, yes: Ask, site: str) -> list[Fault]:
        """The faults that took capacity or data that this destination relied on, by the movers' orders and receipts."""
        return [f for f in self.faults(0, seconds(yes.body["promised"]), "capacity") if self._took(f, yes, site)]

    def _took(self, fault: Fault, yes: Ask, site: str) -> bool:
        dataset, promised_s = yes.body["dataset"], seconds(yes.body["promised"])
        if fault.kind == "changed source" and fault.end_s < yes.sent_s - SLOT_S:
            return False  # it was put back
        if fault.kind in _DAMAGE:  # it stays until something reads it
            named = bool(re.search(rf"{dataset['id'][:12]}|/{dataset['name']}\b", fault.detail))
            senders = {booking.sender for booking in self._relied_on(yes, site, yes.sent_s, promised_s)}
            return named and not {site, *senders}.isdisjoint(fault.targets)
        if fault.end_s + _RECOVERY_S < yes.sent_s:
            return False
        if site in fault.targets:
            return True
        warnings = (heard for heard in self.events_of(yes.body["id"], "will_miss") if heard.event.get("site") == site)
        # Bookings for later are taken too if their chunks went with a disk, or if they were given up meanwhile.
        for_good = fault.kind in ("empty", "old") or any(h.heard_s <= fault.end_s + 2 * SLOT_S for h in warnings)
        return any(
            places(booking.sender, booking.site) & set(fault.targets)
            and (for_good or booking.start_s <= fault.end_s + SLOT_S)
            for booking in self._relied_on(yes, site, max(fault.start_s, yes.sent_s), fault.end_s + _RECOVERY_S)
        )

    def _relied_on(self, yes: Ask, site: str, start_s: float, end_s: float) -> Iterator[Booking]:
        """At some moment of that time, each was to bring chunks that the site lacked, to it or on their way to it."""
        dataset, end_s = yes.body["dataset"]["id"], min(end_s, seconds(yes.body["promised"]))
        changes_s = (each.at_s for each in self._booked[dataset] if start_s < each.at_s <= end_s)
        for at_s in start_s, *changes_s:
            standing = {each.site: each.bookings for each in self._booked[dataset] if each.at_s <= at_s}
            followed: dict[str, set[int]] = defaultdict(set)
            wanted = [(site, {chunk for b in standing.get(site, ()) for chunk in range(b.first, b.end)})]
            while wanted:
                receiver, chunks = wanted.pop()
                held = {r.chunk for r in self.receipts[dataset, receiver] if r.at_s + _REPORT_S <= at_s < r.freed_s}
                followed[receiver] |= (chunks := chunks - held - followed[receiver])
                for booking in standing.get(receiver, ()):
                    if brought := chunks.intersection(range(booking.first, booking.end)):
                        wanted.append((booking.sender, brought))
                        yield booking

    def promises(self) -> Iterator[tuple[Ask, str, float]]:
        """Each yes with each of its destinations, and when the copy can first have been on its disk."""
        for yes in self.accepted:
            dataset = yes.body["dataset"]["id"]
            stays = [stay for stay in self.record.stays if stay.dataset == dataset and stay.gone_s > yes.sent_s]
            for site in sites(yes.body):
                yield yes, site, min((stay.absent_s for stay in stays if stay.site == site), default=NEVER_S)

    def cancelled_s(self, yes: Ask) -> float:
        cancels = self.asks[f"POST /requests/{yes.body['id']}/cancel"]
        return min((ask.sent_s for ask in cancels), default=NEVER_S)

    def events_of(self, request: str, *kinds: str) -> list[Heard]:
        return [heard for heard in self._events_of[request] if heard.event["kind"] in kinds]

    def removals(self, dataset: str, site: str) -> list[Ask]:
        return [ask for ask in self.asks[f"DELETE /datasets/{dataset}/replicas/{site}"] if ask.status != 409]

    def spoilt(self, dataset: str, site: str, start_s: float, end_s: float) -> bool:
        """We swapped the site's disk in that time, or had damaged the dataset there before its end."""
        return any(
            dataset[:12] in fault.detail or (fault.kind in ("empty", "old") and fault.end_s >= start_s)
            for fault in self.faults(0, end_s, "capacity")
            if site in fault.targets
        )


def places(a: str, b: str) -> set[str]:
    """The targets whose fault stops a link."""
    return {a, b, a + b, b + a}


def sites(view: Json) -> dict[str, str]:
    """The state of each destination."""
    return {each["site"]: each["state"] for each in view["destinations"]}
