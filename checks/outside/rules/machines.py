"""What docs/several-movers.md promises beyond the five promises."""

from collections import Counter
from itertools import pairwise

from checks.outside.record import CHUNK_BYTES, RATE_BPS, SILENCE_S, SLOT_S, Ask
from checks.outside.rules.disks import fetched_twice, receipts_in_pairs
from checks.outside.rules.facts import Facts, Findings
from checks.outside.rules.wires import ACKNOWLEDGEMENTS, declared_bytes, sent

_BURST_BYTES = 2 * CHUNK_BYTES
"""What docs/audit.md allows a link's queue and a socket's buffer to hold."""
_HEARTBEAT_S, _JOIN_S = SLOT_S / 40, 1.0
_HEADERS, _ASKS, _CHATTER = 0.06, 0.05, 0.005
"""As in docs/audit.md: shares of the payload, of the payload that flows back, and of the link's capacity."""


def site_stays_up(facts: Facts) -> Findings:
    """While one of its movers runs, a site is never called down, and no request is refused for that"""
    for heard in facts.events.values():
        if heard.event["kind"] == "site_down":
            yield f"{heard.event['site']} at {facts.when(heard.heard_s)} {_lately(facts, heard.heard_s)}"
    for ask in facts.answered:
        refusal = ask.body["refusal"] or {}
        down = refusal.get("kind") == "site_down"
        yield f"{ask.key}: {refusal['reason']} {_lately(facts, ask.answered_s)}" if down else None


def status_is_true(facts: Facts) -> Findings:
    """One mover leads; one that is gone is shown away, and one that starts is at work within a second"""
    for ask in facts.record.asks:
        for site in (site for site in ask.body.get("sites", ()) if ask.purpose == "movers" and site["movers"]):
            states = {mover["name"]: mover["state"] for mover in site["movers"]}
            wrong = [n for n, state in states.items() if _is_away(facts, n, ask) is (state != "away")]
            sound = not wrong and Counter(states.values())["leads"] == 1
            yield None if sound else f"{states} at {facts.when(ask.sent_s)} {_lately(facts, ask.sent_s)}"


def budget_is_shared(facts: Facts) -> Findings:
    """Between any two moments, a site's movers together send no more than a link's declared rate"""
    samples = facts.record.samples
    for arc in samples[0].sent_bytes:
        over_bytes, worst, since_s = 0.0, (0.0, 0.0, 0.0), samples[0].at_s
        for before, after in pairwise(samples):
            if over_bytes <= (doubt_bytes := -before.took_s * RATE_BPS / 8):
                over_bytes, since_s = doubt_bytes, before.at_s
            step = [before, after]
            over_bytes += sent(arc, step) - ACKNOWLEDGEMENTS * sent(arc[::-1], step) - declared_bytes(facts, arc, step)
            worst = max(worst, (over_bytes, since_s, after.at_s))
        window = f"from {facts.when(worst[1])} to {facts.when(worst[2])} {facts.context(worst[1] - 1, worst[2])}"
        yield f"{arc[0]} sent {arc[1]} {worst[0] / 1e3:.0f} kB too much {window}" if worst[0] > _BURST_BYTES else None


def fetched_once(facts: Facts) -> Findings:
    """No site fetches a verified chunk again, unless it freed it when no promise wanted it there"""
    for first, second, twice in receipts_in_pairs(facts):
        yield fetched_twice(facts, first, second) if twice else None


def wires_agree(facts: Facts) -> Findings:
    """The kernel counts the chunks that the movers admit to, and two more for each fault at most"""
    samples, payload = facts.record.samples, Counter[str]()
    for receipt in facts.record.receipts:
        payload[receipt.sender + receipt.site] += receipt.size_bytes
    for arc in samples[0].sent_bytes:
        faults = sum(
            bool({name[0] for name in f.targets} & set(arc)) for f in facts.record.faults if f.harm != "controller"
        )
        most_bytes = (1 + _HEADERS) * payload[arc] + _ASKS * payload[arc[::-1]] + faults * _BURST_BYTES
        most_bytes += _CHATTER * RATE_BPS / 8 * (samples[-1].at_s - samples[0].at_s)
        sound = payload[arc] <= sent(arc, samples) <= most_bytes
        yield None if sound else f"{arc[0]} sent {arc[1]} {sent(arc, samples)} bytes for {payload[arc]} of chunks"


def replicas_stay_right(facts: Facts) -> Findings:
    """A replica that has landed stays whole and right, whichever mover wakes or becomes the steward"""
    for look in facts.record.last_looks:
        route = f"DELETE /datasets/{look.dataset}/replicas/{look.site}"
        if not any(ask.path == route and ask.status < 300 and ask.sent_s < look.end_s for ask in facts.record.asks):
            place = f"{look.dataset[:12]} at {look.site}, {facts.when(look.start_s)}"
            yield f"{place}: {look.difference} {_lately(facts, look.start_s)}" if look.difference else None


def publishing_survives(facts: Facts) -> Findings:
    """A publication ends though movers fail, with the id that a lone mover gives the same tree"""
    ids: dict[str, str] = {}
    for ask in (ask for ask in facts.record.asks if ask.purpose == "publish"):
        dataset = ask.body.get("dataset")
        sound = dataset and ids.setdefault(dataset["name"], dataset["id"]) == dataset["id"]
        yield None if sound else f"{ask.question} got {ask.body} {facts.context(ask.sent_s, ask.answered_s)}"


def _is_away(facts: Facts, mover: str, status: Ask) -> bool | None:
    """None while news may be on its way: after a fault of the mover, of its steward or of the controllers."""
    since_s, until_s = status.sent_s, status.answered_s
    if any(status.body["leader"] in fault.targets for fault in facts.faults(since_s - SILENCE_S, until_s)):
        return None
    for fault in facts.faults(since_s - SILENCE_S, until_s):
        if mover in fault.targets:
            if fault.struck_s and fault.struck_s + SILENCE_S < since_s and until_s < fault.mended_s:
                return True
            if fault.kind == "freeze" or fault.detail == "leads" or since_s < fault.end_s + _JOIN_S + _HEARTBEAT_S:
                return None
    others = (f for f in facts.faults(since_s - SILENCE_S, until_s) if f.targets and f.targets[0][0] == mover[0])
    unsettled = any(f.detail != "follows" for f in others if f.harm == "nothing")
    return None if unsettled or facts.faults(since_s - SILENCE_S, until_s, "controller") else False


def _lately(facts: Facts, time_s: float) -> str:
    return facts.context(time_s - 2 * SILENCE_S, time_s)
