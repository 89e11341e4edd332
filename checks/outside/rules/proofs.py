"""The proofs that refusals carry. Only their choices are taken from them: the sites, the window and the claims."""

import math
from collections.abc import Collection

from checks.outside.record import CHUNK_BYTES, LINKS, NEVER_S, RATE_BPS, SLOT_S, Ask, Json, Receipt, seconds
from checks.outside.rules.facts import Facts, Findings, sites

_ROUND_S, _BOOKABLE_SHARE, _FILES_PER_S = SLOT_S / 4, 0.95 * 0.9, 2000
_REPORT_S = SLOT_S / 20
"""The allowance of docs/audit.md for chunks that have arrived and are not yet reported."""


def proof_is_true(facts: Facts) -> Findings:
    """A no that says `does_not_fit` has a proof, which holds when every quantity is worked out again"""
    for no in facts.answered:
        refusal = no.body["refusal"] or {}
        if refusal.get("kind") == "does_not_fit" or refusal.get("proof"):
            flaw = _flaw(facts, no, refusal["proof"]) if refusal["proof"] else "it has none"
            where = f"{no.body['id']} at {facts.when(no.answered_s)}"
            yield flaw and f"{where}: {flaw} {facts.context(no.sent_s - _ROUND_S, no.answered_s)}"


def proof_rests_on_no_fault(facts: Facts) -> Findings:
    """No proof's cut has a link that has failed, is measured lower, or ends at a site that is down"""
    for no in (no for no in facts.answered if (no.body["refusal"] or {}).get("proof")):
        decided_s, cut = seconds(no.body["submitted"]), _cut(no.body["refusal"]["proof"]["sites"])
        failed = [set(k.link) for k in facts.record.limits if k.failure and k.start_s < decided_s < k.end_s]
        shown = [
            ask.body
            for ask in facts.record.asks
            if ask.purpose == "movers" and abs(ask.sent_s - decided_s) < 1 and ask.status == 200
        ]
        ailing = [link for link in cut if link in failed or (len(shown) > 3 and all(_ails(s, link) for s in shown))]
        yield f"{no.body['id']} at {facts.when(decided_s)} counts on {ailing}" if ailing else None


def _ails(status: Json, link: set[str]) -> bool:
    measured = any(each["measured"] for each in status["links"] if {each["source"], each["target"]} == link)
    return measured or any(not site["up"] for site in status["sites"] if site["name"] in link)


def _cut(inside: Collection[str]) -> list[set[str]]:
    return [{a, b} for a, b in LINKS if (a in inside) != (b in inside)]


def _flaw(facts: Facts, no: Ask, proof: Json) -> str | None:
    inside, decided_s = set(proof["sites"]), seconds(no.body["submitted"])
    if seconds(proof["start"]) > decided_s + 1.25 * _ROUND_S + 1e-3:
        return "its window begins late"
    if not _must_enter(no.body, "deadline", proof):
        return "this request need not enter its sites within its window"
    needed = {no.body["dataset"]["id"]: _lacking_bytes(facts, no.body, inside, decided_s)}
    for claim in proof["claims"]:
        yes = next((yes for yes in facts.accepted if yes.body["id"] == claim["request"]), None)
        if yes is None or seconds(yes.body["submitted"]) > decided_s or _cancelled_s(facts, yes) < no.sent_s:
            return f"{claim['request']} was no promise then"
        if not _must_enter(yes.body, "promised", proof) or yes.body["dataset"]["id"] in needed:
            return f"{claim['request']} need not enter its sites within its window, or can share a crossing"
        needed[yes.body["dataset"]["id"]] = min(claim["size_bytes"], _lacking_bytes(facts, yes.body, inside, decided_s))
    bookable_bytes = sum(_bookable_bytes(facts, link, proof, no.answered_s) for link in _cut(inside))
    needed_bytes = sum(needed.values())
    return None if needed_bytes > bookable_bytes else f"{needed_bytes} bytes must enter, and {bookable_bytes:.0f} can"


def _must_enter(view: Json, due: str, proof: Json) -> bool:
    """The last round that can be booked ends less than two before the finish, and before the files are created."""
    horizon_s = seconds(proof["end"]) + 2 * _ROUND_S + view["dataset"]["files"] / _FILES_PER_S
    parted = view["source"] not in proof["sites"] and not sites(view).keys().isdisjoint(proof["sites"])
    return parted and seconds(view[due]) <= horizon_s


def _cancelled_s(facts: Facts, yes: Ask) -> float:
    route = f"POST /requests/{yes.body['id']}/cancel"
    return min(
        (ask.answered_s for ask in facts.record.asks if ask.path == route and ask.status == 200), default=NEVER_S
    )


def _lacking_bytes(facts: Facts, view: Json, inside: set[str], time_s: float) -> int:
    """In whole chunks, as bookings are. What a site had is not counted where we have since swapped or hurt its disk."""
    lists = (facts.receipts.get((view["dataset"]["id"], site), []) for site in inside)
    sound = (own for own in lists if own and not facts.spoilt(own[0].dataset, own[0].site, own[0].at_s, time_s))
    receipts = (receipt for own in sound for receipt in own)
    kept = (each for each in receipts if not _removal_granted(facts, each, time_s))
    held = {each.chunk for each in kept if each.at_s + _REPORT_S < time_s < each.freed_s - _ROUND_S}
    return (math.ceil(int(view["dataset"]["size_bytes"]) / CHUNK_BYTES) - len(held)) * CHUNK_BYTES


def _removal_granted(facts: Facts, receipt: Receipt, time_s: float) -> bool:
    """Such a chunk must cross again, even if its site has not heard yet."""
    granted = (ask for ask in facts.removals(receipt.dataset, receipt.site) if 200 <= ask.status < 300)
    return any(receipt.at_s < ask.sent_s and ask.answered_s < time_s for ask in granted)


def _bookable_bytes(facts: Facts, link: set[str], proof: Json, time_s: float) -> float:
    """By the changes that were planned at that time. Each round has its lowest rate, and a link may waste a chunk."""
    planned = [
        (seconds(change["start"]), seconds(change["end"]), change["rate_bps"])
        for ask in facts.record.asks
        if ask.purpose == "declare" and ask.sent_s < time_s and ask.body.get("applied")
        if "start" in (change := ask.question or {}) and {change["a"], change["b"]} == link
    ]
    total_bytes = 0.0
    for number in range(round(seconds(proof["start"]) / _ROUND_S), round(seconds(proof["end"]) / _ROUND_S)):
        rates = [bps for start_s, end_s, bps in planned if start_s - _ROUND_S < number * _ROUND_S < end_s]
        total_bytes += min(rates, default=RATE_BPS) / 8 * _ROUND_S * _BOOKABLE_SHARE
    return max(0.0, total_bytes - CHUNK_BYTES)
