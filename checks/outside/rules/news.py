"""What the API, the events and the webhook say besides a yes or a no."""

from checks.outside.record import HOOKED, SILENCE_S, SLOT_S
from checks.outside.rules.facts import Facts, Findings, sites

_CLOCK_S = 0.5
_DEAD = ("kill", "freeze", "power loss", "empty", "isolate")


def dead_site_is_known(facts: Facts) -> Findings:
    """A site that dies is called down within half a slot, and nothing new is promised to it"""
    for fault in facts.record.faults:
        known_s, site = (fault.struck_s if fault.kind == "kill" else None) or fault.start_s, "".join(fault.targets)
        known_s += 2 * SILENCE_S
        dead = fault.harm == "capacity" and fault.kind in _DEAD and fault.end_s > known_s + 1
        if dead and not facts.faults(fault.start_s - SLOT_S, known_s, "controller", "quorum"):
            news = [
                h.event["kind"] for h in facts.events.values() if h.event.get("site") == site and h.heard_s < known_s
            ]
            told = [kind for kind in news if kind in ("site_down", "site_up")][-1:] == ["site_down"]
            yield None if told else f"{site} was not called down {facts.context(fault.start_s, known_s)}"
            for ask in facts.answered:
                if (
                    known_s < ask.sent_s
                    and ask.answered_s < fault.end_s - 1
                    and site in (ask.question or {})["destinations"]
                ):
                    problem = f"{ask.body['id']} was promised to {site} {facts.context(fault.start_s, ask.answered_s)}"
                    yield problem if site in sites(ask.body) and ask.body["promised"] else None


def no_needs_a_dead_site(facts: Facts) -> Findings:
    """No request is refused as `site_down` while every site runs and has a way to the controllers"""
    for ask in facts.answered:
        if not facts.faults(ask.sent_s - SLOT_S, ask.answered_s, "capacity"):
            refusal = ask.body["refusal"] or {}
            problem = f"{ask.body['id']} at {facts.when(ask.answered_s)}: {refusal.get('reason')}"
            down = refusal.get("kind") == "site_down"
            yield f"{problem} {facts.context(ask.sent_s - SLOT_S, ask.answered_s)}" if down else None


def clock_is_right(facts: Facts) -> Findings:
    """The cluster's clock, in every answer, stays right through wrong dates and failovers"""
    for call in (call for call in facts.record.calls if call.status == 200 and call.purpose != "intrude"):
        sound = call.clock and call.sent_s - _CLOCK_S <= float(call.clock) <= call.answered_s + _CLOCK_S
        if sound:
            yield None
        else:
            problem = (
                f"{call.controller} said {call.clock and facts.when(float(call.clock))!r} at {facts.when(call.sent_s)}"
            )
            yield f"{problem} {facts.context(call.sent_s - SLOT_S, call.answered_s)}"


def answers_are_well_formed(facts: Facts) -> Findings:
    """Errors are RFC 9457 problems, ids rise across failovers, and events name who caused them"""
    for call in (call for call in facts.record.calls if call.status >= 400):
        sound = call.body.get("status") == call.status and call.body.get("title") and call.body.get("detail")
        yield None if sound else f"{call.purpose} got {call.status} with {call.body}"
    for ask in facts.answered:
        earlier = max((each.body["id"] for each in facts.answered if each.answered_s < ask.sent_s), default="")
        yield None if ask.body["id"] > earlier else f"{ask.body['id']} came after {earlier}"
    for heard in facts.events.values():
        if heard.event["kind"] in ("accepted", "refused", "cancelled", "published", "capacity_declared"):
            yield None if heard.event.get("who") in ("submitter", "admin") else f"{heard.event} names nobody"


def webhook_gets_everything(facts: Facts) -> Findings:
    """A webhook gets each event that it asked for, signed and in order, until it has taken it"""
    due = iter(number for number in sorted(facts.events) if facts.events[number].event["kind"] in HOOKED)
    next_number, taken = next(due, None), set[int]()
    for hook in facts.record.hooks:
        number = hook.event["number"]
        sound = hook.signed and (number == next_number or number in taken) and hook.event == facts.events[number].event
        yield None if sound else f"{hook} came when {next_number} was due"
        if hook.taken and number == next_number:
            next_number = next(due, None)
            taken.add(number)
    yield f"event {next_number} never came" if next_number else None


def every_fault_hit(facts: Facts) -> Findings:
    """(Of the check itself:) the evidence shows that every fault of the programme hit"""
    yield from (None for fault in facts.record.faults if fault.proof)
    yield from facts.record.unconfirmed
