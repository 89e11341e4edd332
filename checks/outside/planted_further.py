"""Further rules, each with a violation to plant: for every phase, for lone movers, and for separate machines."""

from checks.outside.planted import Plant, Rule
from checks.outside.planted_machines import fetched_again, overwritten
from checks.outside.record import CHUNK_BYTES, LINKS, NEVER_S, Ask, Fault, Holding, Limit, Record
from checks.outside.rules import disks, machines, news, proofs
from checks.outside.rules.facts import Facts, sites


def _told_too_soon(record: Record, yes: Ask) -> None:
    for stay in record.stays:
        stay.absent_s += 1


def _forgotten_chunks(record: Record, yes: Ask) -> None:
    seen_s = next(call.answered_s for call in Facts(record).views[yes.body["id"]] if call.body["state"] == "complete")
    record.asks = [ask for ask in record.asks if ask.purpose not in ("remove", "cancel")]
    record.holdings += [Holding(site, seen_s + 1e-3, {}) for site in sites(yes.body)]


def _unnoticed_death(record: Record, yes: Ask) -> None:
    record.faults.append(Fault("kill", "capacity", ["e"], record.samples[0].at_s, NEVER_S))


def _false_no(record: Record, yes: Ask) -> None:
    yes.body["refusal"] = {"kind": "site_down"}


def _clock_jumps(record: Record, yes: Ask) -> None:
    call = Facts(record).views[yes.body["id"]][0]
    call.clock = str(call.answered_s + 1)


def _id_reused(record: Record, yes: Ask) -> None:
    Facts(record).answered[-1].body["id"] = yes.body["id"]


def _event_not_sent(record: Record, yes: Ask) -> None:
    record.hooks = [hook for hook in record.hooks if hook.event.get("request") != yes.body["id"]]


def _fault_missed(record: Record, yes: Ask) -> None:
    record.unconfirmed.append("planted")


def _fetched_in_secret(record: Record, yes: Ask) -> None:
    del record.receipts[::5]


def _needless_no(record: Record, yes: Ask) -> None:
    """Each request is made just small enough to fit, and its proof is left as it was."""
    for no in Facts(record).answered:
        if proof := (no.body["refusal"] or {}).get("proof"):
            claimed_bytes = sum(claim["size_bytes"] for claim in proof["claims"])
            no.body["dataset"]["size_bytes"] = proof["bookable_bytes"] - claimed_bytes - len(LINKS) * CHUNK_BYTES


def _proved_by_a_failure(record: Record, yes: Ask) -> None:
    record.limits += [Limit(list(link), 0, 0, NEVER_S, failure=True) for link in LINKS]


FURTHER_RULES: dict[Rule, Plant] = {
    proofs.proof_is_true: _needless_no,
    proofs.proof_rests_on_no_fault: _proved_by_a_failure,
    machines.wires_agree: _fetched_in_secret,
    disks.lands_before_it_is_told: _told_too_soon,
    disks.verified_is_kept: _forgotten_chunks,
    news.no_needs_a_dead_site: _false_no,
    news.clock_is_right: _clock_jumps,
    news.answers_are_well_formed: _id_reused,
}
LONE_RULES: dict[Rule, Plant] = {
    disks.fetched_once_alone: fetched_again,
    news.dead_site_is_known: _unnoticed_death,
}
APART_RULES: dict[Rule, Plant] = {
    disks.replicas_outlast_power: overwritten,
    news.webhook_gets_everything: _event_not_sent,
    news.every_fault_hit: _fault_missed,
}
