"""What crosses the links, by the kernel's count."""

from collections.abc import Iterator
from itertools import groupby, pairwise

from checks.outside.record import CHUNK_BYTES, RATE_BPS, SLOT_S, Fault, Limit, Sample
from checks.outside.rules.facts import Facts, Findings

ACKNOWLEDGEMENTS = 66 / 1514
"""The counters include at most one small frame for each full one that goes the other way."""
_AT_ONCE_S = 1.0


def within_capacity(facts: Facts) -> Findings:
    """No link carries more than its declared rate in any slot, on wires twice as fast"""
    for samples in _slots(facts):
        for arc in samples[0].sent_bytes:
            yield _excess(facts, arc, samples)


def lowered_at_once(facts: Facts) -> Findings:
    """A lower rate applies on the dot if planned, and otherwise within a second"""
    for limit in facts.record.limits:
        binding_s = _binding_s(facts, limit)
        start_s = max(each.at_s for each in facts.record.samples if each.at_s <= binding_s)
        samples = [each for each in facts.record.samples if start_s <= each.at_s <= min(limit.end_s, start_s + SLOT_S)]
        if len(samples) > 1:
            for arc in "".join(limit.link), "".join(reversed(limit.link)):
                yield _excess(facts, arc, samples)


def loss_is_noticed(facts: Facts) -> Findings:
    """An undeclared 40% loss on a full link is announced within a slot"""
    for fault in facts.record.faults:
        arc, end_s = "".join(fault.targets), fault.start_s + SLOT_S
        if (
            fault.kind != "40% lost"
            or fault.end_s < end_s
            or facts.faults(fault.start_s, end_s, "controller", "quorum")
        ):
            continue
        samples = [each for each in facts.record.samples if fault.start_s <= each.at_s <= end_s]
        lowered = any(
            set(k.link) == set(arc) and k.start_s < end_s and fault.start_s < k.end_s for k in facts.record.limits
        )
        if not lowered and max(sent(arc, samples), sent(arc[::-1], samples)) > 0.5 * RATE_BPS / 8 * SLOT_S:
            news = [heard.event for heard in facts.events.values() if fault.start_s <= heard.heard_s <= end_s]
            told = any(event["kind"] == "capacity_measured" and set(event["link"]) == set(arc) for event in news)
            yield None if told else f"{arc} at {facts.when(fault.start_s)} {facts.context(fault.start_s, end_s)}"


def recovers(facts: Facts) -> Findings:
    """Once all has healed, every site is up, every rate is restored, and nothing stays booked"""
    for ask in facts.record.asks:
        if ask.purpose == "last status":
            yield from (None if site["up"] else f"{site} is down" for site in ask.body["sites"])
            yield from (None if k["declared_bps"] == RATE_BPS else f"{k} stays low" for k in ask.body["links"])
        elif ask.purpose == "last timetable":
            yield "bookings are left" if any(map(any, ask.body["percent"])) else None


def share_of_full_slots(facts: Facts) -> float:
    """Shows that the load was heavy: how often a direction of a link ran at 85% or more for a whole slot."""
    full = [sent(arc, each) > 0.85 * RATE_BPS / 8 * SLOT_S for each in _slots(facts) for arc in each[0].sent_bytes]
    return sum(full) / len(full)


def _slots(facts: Facts) -> Iterator[list[Sample]]:
    return (list(samples) for _, samples in groupby(facts.record.samples, lambda sample: sample.at_s // SLOT_S))


def sent(arc: str, samples: list[Sample]) -> int:
    return samples[-1].sent_bytes[arc] - samples[0].sent_bytes[arc]


def _binding_s(facts: Facts, limit: Limit) -> float:
    """A planned rate binds on the dot, and any other a second after the answer, whatever else has failed."""
    planned = any(set(f.targets[0]) == set(limit.link) for f in facts.record.faults if _plans(f, limit.start_s))
    return limit.start_s + (0 if planned else _AT_ONCE_S)


def _plans(fault: Fault, time_s: float) -> bool:
    return fault.kind == "planned change" and fault.start_s <= time_s <= fault.end_s


def declared_bytes(facts: Facts, arc: str, samples: list[Sample]) -> float:
    limits = [(_binding_s(facts, limit), limit) for limit in facts.record.limits if set(limit.link) == set(arc)]
    total_bytes = 0.0
    for before, after in pairwise(sample.at_s for sample in samples):
        lower = [each.rate_bps for binding_s, each in limits if binding_s <= before and after <= each.end_s]
        total_bytes += min(lower, default=RATE_BPS) / 8 * (after - before)
    return total_bytes


def _excess(facts: Facts, arc: str, samples: list[Sample]) -> str | None:
    """One chunk may be under way when the window opens."""
    start_s, end_s, most_bytes = samples[0].at_s, samples[-1].at_s, declared_bytes(facts, arc, samples)
    sent_bytes = sent(arc, samples) - ACKNOWLEDGEMENTS * sent(arc[::-1], samples)
    if sent_bytes <= most_bytes + CHUNK_BYTES:
        return None
    window = f"{facts.when(start_s)} to {facts.when(end_s)} {facts.context(start_s, end_s)}"
    return f"{arc[0]} sent {arc[1]} {sent_bytes / 1e6:.2f} MB for {most_bytes / 1e6:.2f} declared, {window}"
