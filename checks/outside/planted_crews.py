"""The rules of the phase `crews` alone, each with a violation to plant."""

from msgspec.structs import replace

from checks.outside.planted import Plant, Rule
from checks.outside.record import CHUNK_BYTES, LINKS, NEVER_S, RATE_BPS, Ask, Heard, Limit, Look, Record
from checks.outside.rules import crews, proofs
from checks.outside.rules.facts import Facts


def _called_down(record: Record, yes: Ask) -> None:
    record.heard.append(Heard("planted", yes.sent_s, {"number": 0, "kind": "site_down", "site": "a"}))


def _two_leads(record: Record, yes: Ask) -> None:
    last = [ask for ask in record.asks if ask.purpose == "movers"][-1]
    for site in last.body["sites"]:
        site["movers"] = [mover | {"state": "leads"} for mover in site["movers"]]


def _share_lent_twice(record: Record, yes: Ask) -> None:
    """For one second a third of a link is used twice over, which is only 3% of a slot."""
    first = record.samples[-6]
    for sample in record.samples[-5:]:
        extra_bytes = int(4 / 3 * RATE_BPS / 8 * (sample.at_s - first.at_s))
        sample.sent_bytes = {arc: count + extra_bytes * (arc < arc[::-1]) for arc, count in sample.sent_bytes.items()}


def fetched_again(record: Record, yes: Ask) -> None:
    record.receipts.append(replace(record.receipts[0], at_s=record.receipts[0].at_s + 1e-3))


def fetched_in_secret(record: Record, yes: Ask) -> None:
    del record.receipts[::5]


def overwritten(record: Record, yes: Ask) -> None:
    record.last_looks.append(Look("planted", "e", None, yes.sent_s, yes.sent_s, "planted"))


def _misnamed(record: Record, yes: Ask) -> None:
    first = next(ask for ask in record.asks if ask.purpose == "publish")
    record.asks.append(replace(first, body={"dataset": first.body["dataset"] | {"id": "another"}}))


def needless_no(record: Record, yes: Ask) -> None:
    """Each request is made just small enough to fit, and its proof is left as it was."""
    for no in Facts(record).answered:
        if proof := (no.body["refusal"] or {}).get("proof"):
            claimed_bytes = sum(claim["size_bytes"] for claim in proof["claims"])
            no.body["dataset"]["size_bytes"] = proof["bookable_bytes"] - claimed_bytes - len(LINKS) * CHUNK_BYTES


def proved_by_a_failure(record: Record, yes: Ask) -> None:
    record.limits += [Limit(list(link), 0, 0, NEVER_S, failure=True) for link in LINKS]


CREW_RULES: dict[Rule, Plant] = {
    crews.site_stays_up: _called_down,
    crews.status_is_true: _two_leads,
    crews.budget_is_shared: _share_lent_twice,
    crews.fetched_once: fetched_again,
    crews.wires_agree: fetched_in_secret,
    crews.replicas_stay_right: overwritten,
    crews.publishing_survives: _misnamed,
    proofs.proof_is_true: needless_no,
    proofs.proof_rests_on_no_fault: proved_by_a_failure,
}
