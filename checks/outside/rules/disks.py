"""What a site keeps once it has said that it has it."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from checks.outside.record import CHUNK_BYTES, LANDED, NEVER_S, SLOT_S, Receipt, seconds
from checks.outside.rules.facts import Facts, Findings

_CLOCK_S = 0.5
_UNSYNCED_S = SLOT_S / 4
"""A chunk is in a mover's record once its hash has matched, which is a moment before it is durable."""


def lands_before_it_is_told(facts: Facts) -> Findings:
    """Nobody hears of a landing before its folder is there, and its time is not backdated"""
    for yes, site, landed_s in facts.promises():
        request = yes.body["id"]
        told = [heard.heard_s for heard in facts.events_of(request, *LANDED) if heard.event.get("site") == site]
        for call in facts.views[request]:
            own = next(each for each in call.body["destinations"] if each["site"] == site)
            if own["state"] in LANDED:
                told += [call.answered_s, seconds(own["completed"]) + _CLOCK_S]
        if told:
            problem = f"{request} at {site} was complete by {facts.when(min(told))}, and still absent later"
            yield f"{problem} {facts.context(min(told) - 1, min(told))}" if min(told) < landed_s else None


def verified_is_kept(facts: Facts) -> Findings:
    """After a crash or a power loss, a site holds every chunk that was shown as verified there"""
    for yes, site, _ in facts.promises():
        dataset = yes.body["dataset"]["id"]
        until_s = min([facts.cancelled_s(yes), *(ask.sent_s for ask in facts.removals(dataset, site))])
        for holding in facts.record.holdings:
            if holding.site != site or not yes.answered_s < holding.at_s < until_s:
                continue
            views = [call.body for call in facts.views[yes.body["id"]] if call.answered_s < holding.at_s]
            shown = max(
                (d["verified_bytes"] for view in views for d in view["destinations"] if d["site"] == site), default=0
            )
            if shown and not facts.spoilt(dataset, site, yes.sent_s - SLOT_S, holding.at_s):
                held = holding.chunks.get(dataset, 0) * CHUNK_BYTES
                problem = (
                    f"{yes.body['id']} showed {shown} bytes at {site}, which held {held} at {facts.when(holding.at_s)}"
                )
                yield f"{problem} {facts.context(holding.at_s - 1, holding.at_s)}" if held < shown else None


def replicas_outlast_power(facts: Facts) -> Findings:
    """After a power loss, every replica is whole, and each that was called complete is still there"""
    for look in facts.record.last_looks:
        if not facts.spoilt(look.dataset, look.site, look.start_s - SLOT_S, look.end_s):
            yield (
                look.difference and f"{look.dataset[:12]} at {look.site}, {facts.when(look.start_s)}: {look.difference}"
            )
    for look in (look for look in facts.record.looks if look.request and not look.difference):
        for stay in facts.record.stays:
            if (stay.dataset, stay.site) == (look.dataset, look.site) and stay.absent_s < look.end_s < stay.gone_s:
                asked = any(ask.sent_s < stay.gone_s for ask in facts.removals(look.dataset, look.site))
                sound = (
                    asked or stay.gone_s == NEVER_S or facts.spoilt(look.dataset, look.site, look.end_s, stay.gone_s)
                )
                yield None if sound else f"{look.dataset[:12]} vanished from {look.site} at {facts.when(stay.gone_s)}"


def fetched_once_alone(facts: Facts) -> Findings:
    """No site fetches a verified chunk again, unless it freed it, we damaged it, or it crashed just then"""
    for first, second, twice in receipts_in_pairs(facts):
        if twice and not facts.spoilt(first.dataset, first.site, first.at_s, second.at_s):
            faults = facts.faults(first.at_s, first.at_s + _UNSYNCED_S, "capacity")
            unsynced = any(f.kind in ("kill", "power loss", "full disk") and first.site in f.targets for f in faults)
            yield None if unsynced else fetched_twice(facts, first, second)
        else:
            yield None


def receipts_in_pairs(facts: Facts) -> Iterator[tuple[Receipt, Receipt, bool]]:
    """With whether they are of the same chunk, which was not freed in between, or while a promise wanted it there."""
    wanted = defaultdict(list)
    for yes, site, landed_s in facts.promises():
        wanted[yes.body["dataset"]["id"], site].append((yes.answered_s, min(landed_s, facts.cancelled_s(yes))))
    for (dataset, site), receipts in facts.receipts.items():
        for first, second in pairwise(sorted(receipts, key=lambda receipt: (receipt.chunk, receipt.at_s))):
            kept = any(
                since_s < first.freed_s < until_s for since_s, until_s in wanted[dataset, site] if since_s < first.at_s
            )
            yield first, second, first.chunk == second.chunk and (kept or first.freed_s > second.at_s)


def fetched_twice(facts: Facts, first: Receipt, second: Receipt) -> str:
    times = f"{facts.when(first.at_s)} and {facts.when(second.at_s)} {facts.context(first.at_s, second.at_s)}"
    return f"{first.site} got chunk {first.chunk} of {first.dataset[:12]} at {times}"
