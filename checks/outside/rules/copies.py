"""What lands on the disks, and when."""

import re

from checks.outside.record import LANDED, NEVER_S, SLOT_S, Json, Look, seconds
from checks.outside.rules.facts import Facts, Findings, places, sites

_LEFT_BYTES = 100_000
_NOTICE_S = 1.0
_SHOWN_BY = {
    "chunks_lost": ("bit flip", "spoilt replica", "empty", "old"),
    "source_changed": ("changed source", "empty", "old"),
}
"""The only faults of ours that can truly show as each of these failures."""


def complete_means_verified(facts: Facts) -> Findings:
    """When complete is reported, the whole tree is on disk and equals the source"""
    for look in facts.record.looks:
        if look.request and not _spoilt_by_us(facts, look):
            yield _mismatch(facts, look)


def lands_atomically(facts: Facts) -> Findings:
    """A replica's folder appears whole and right, or not at all"""
    for look in facts.record.looks:
        if not look.request and not _spoilt_by_us(facts, look):
            yield _mismatch(facts, look)


def on_time(facts: Facts) -> Findings:
    """Every destination is on disk by its promise, unless a fault took something that it relied on"""
    for yes, site, landed_s in facts.promises():
        promised_s = seconds(yes.body["promised"])
        if facts.cancelled_s(yes) > promised_s and not facts.capacity_faults(yes, site):
            problem = f"{yes.body['id']} at {site} was {landed_s - promised_s:.3g} s late at {facts.when(promised_s)}"
            yield f"{problem} {facts.context(yes.sent_s, promised_s)}" if landed_s > promised_s else None


def no_silent_miss(facts: Facts) -> Findings:
    """A miss is reported before the promise, with its cause, and is not shown as on time"""
    for yes, site, landed_s in facts.promises():
        request, promised_s = yes.body["id"], seconds(yes.body["promised"])
        if min(landed_s, facts.cancelled_s(yes)) <= promised_s:
            continue
        word = [h for h in facts.events_of(request, "will_miss", "on_track") if h.event.get("site") == site]
        standing = [heard.event for heard in word if heard.heard_s <= promised_s][-1:]
        warned = any(event["kind"] == "will_miss" and event.get("detail") for event in standing)
        # With no leader at the deadline check, it is for the waiting client to raise the miss: it gets no answer.
        unanswered = not any(promised_s - SLOT_S / 8 <= c.answered_s <= promised_s for c in facts.views[request])
        excused = unanswered and facts.faults(promised_s - SLOT_S, promised_s, "controller", "quorum")
        shown = sites(facts.record.final.get(request, yes.body))[site]
        problem = f"{request} at {site}, due at {facts.when(promised_s)}, {'' if warned else 'un'}warned, now {shown}"
        sound = (warned or excused) and shown != "complete"
        yield None if sound else f"{problem} {facts.context(promised_s - SLOT_S, promised_s)}"


def cause_is_true(facts: Facts) -> Findings:
    """The cause of a real miss names a fault that hit that destination's plan, and none that never was"""
    for yes, site, landed_s in facts.promises():
        promised_s = seconds(yes.body["promised"])
        warnings = [h for h in facts.events_of(yes.body["id"], "will_miss") if h.event["site"] == site]
        if warnings and min(landed_s, facts.cancelled_s(yes)) > promised_s:
            hit = {name for fault in facts.capacity_faults(yes, site) for name in fault.targets}
            true = any(hit & named for heard in warnings for named in _named(heard.event))
            true &= all(_really_failed(facts, each, h.heard_s) for h in warnings for each in _failures(h.event))
            causes = [heard.event["detail"] for heard in warnings]
            yield None if true else f"{yes.body['id']} at {site}: {causes} {facts.context(yes.sent_s, promised_s)}"


def _failures(event: Json) -> list[Json]:
    cause = event.get("cause") or {}
    return [*(loss["failure"] for loss in cause.get("losses", ())), *cause.get("blockers", ())]


def _place_of(fact: Json) -> set[str]:
    link = fact.get("link") or (fact.get("relied_on") or {}).get("link")
    return places(*link) if link else {fact.get("site", "")}


def _named(event: Json) -> list[set[str]]:
    """For each failure or delay in a warning, the targets that it may stand for. An old record has only the words."""
    if "cause" not in event:
        found = re.findall(r"\b(?:site|link) (\w)(?:-(\w))?\b", event["detail"])
        return [places(a, b) for a, b in found]
    return [_place_of(fact) for fact in (*_failures(event), event["cause"].get("delay") or {})]


def _really_failed(facts: Facts, failure: Json, told_s: float) -> bool:
    """A mover that we only cut off from the controllers costs no capacity, but to them it is down."""
    if failure["kind"] == "controllers_away":
        return bool(facts.faults(0, told_s, "controller", "quorum"))
    faults = [fault for fault in facts.faults(0, told_s) if _place_of(failure) & set(fault.targets)]
    kinds = _SHOWN_BY.get(failure["kind"])
    return any(kinds is None or fault.kind in kinds for fault in faults)


def no_idle_warning(facts: Facts) -> Findings:
    """A destination that no fault hit, and that lands in time, is neither given up nor called late"""
    for yes, site, landed_s in facts.promises():
        if landed_s <= seconds(yes.body["promised"]) - SLOT_S / 8 and not facts.capacity_faults(yes, site):
            alarms = [
                h for h in facts.events_of(yes.body["id"], "will_miss", "complete_late") if h.event.get("site") == site
            ]
            yield next((f"{h.event} {facts.context(h.heard_s - SLOT_S, h.heard_s)}" for h in alarms), None)


def copy_goes_on(facts: Facts) -> Findings:
    """Once all has healed, every request that was not cancelled has landed"""
    for yes in facts.accepted:
        view = facts.record.final.get(yes.body["id"], yes.body)
        ended = view["state"] in LANDED or (view["state"] == "cancelled" and facts.cancelled_s(yes) < NEVER_S)
        yield None if ended else f"{view['id']} is {view['state']}: {view['destinations']}"


def removal_is_safe(facts: Facts) -> Findings:
    """A replica that a promise relies on is not removed; any other is, and relays free their chunks"""
    for ask in facts.record.asks:
        if ask.purpose != "remove" or not 200 <= ask.status < 300:
            continue
        dataset, site = ask.path.split("/")[2::2]
        wanting = [yes for yes, to, _ in facts.promises() if (yes.body["dataset"]["id"], to) == (dataset, site)]
        for yes in (yes for yes in wanting if yes.answered_s < ask.sent_s):
            active = any(c.sent_s > ask.answered_s and c.body["state"] == "active" for c in facts.views[yes.body["id"]])
            yield f"{ask.key} was removed under {yes.body['id']}" if active else None
        stays = any((stay.dataset, stay.site, stay.gone_s) == (dataset, site, NEVER_S) for stay in facts.record.stays)
        restored = any(f.kind == "old" and site in f.targets for f in facts.faults(ask.sent_s, NEVER_S))
        if not restored and all(yes.answered_s < ask.sent_s for yes in wanting):
            problem = f"{ask.key} at {facts.when(ask.answered_s)} left the replica on disk"
            yield f"{problem} {facts.context(ask.sent_s, ask.answered_s + _NOTICE_S)}" if stays else None
    for relay, size_bytes in facts.record.left_bytes.items():
        yield f"relay {relay} still stores {size_bytes} bytes" if size_bytes > _LEFT_BYTES else None


def _mismatch(facts: Facts, look: Look) -> str | None:
    place = f"{look.request or ''} {look.dataset[:12]} at {look.site}, {facts.when(look.start_s)}"
    return f"{place}: {look.difference} {facts.context(look.start_s - 3, look.start_s)}" if look.difference else None


def _spoilt_by_us(facts: Facts, look: Look) -> bool:
    """It may have been right when it was reported, and we damaged or removed it before we had hashed it."""
    reported_s = look.start_s - _NOTICE_S
    if look.request:
        views = [each for call in facts.views[look.request] for each in call.body["destinations"]]
        times = [seconds(each["completed"]) for each in views if each["site"] == look.site and each["completed"]]
        reported_s = min(times, default=reported_s)
    for fault in facts.faults(reported_s, look.end_s, "capacity"):
        wiped = fault.kind in ("empty", "old") and (fault.struck_s or NEVER_S) >= reported_s
        if look.site in fault.targets and (wiped or look.dataset[:12] in fault.detail):
            return True
    route = f"DELETE /datasets/{look.dataset}/replicas/{look.site}"
    removals = (ask for ask in facts.record.asks if ask.path == route and 200 <= ask.status < 300)
    gone = "missing" in look.difference or "unreadable" in look.difference
    return gone and any(reported_s <= ask.answered_s and ask.sent_s <= look.end_s for ask in removals)
