"""The rules for several movers, each with a violation to plant."""

from msgspec.structs import replace

from checks.outside.planted import Plant, Rule
from checks.outside.record import RATE_BPS, Ask, Heard, Look, Record
from checks.outside.rules import machines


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


def overwritten(record: Record, yes: Ask) -> None:
    record.last_looks.append(Look("planted", "e", None, yes.sent_s, yes.sent_s, "planted"))


def _misnamed(record: Record, yes: Ask) -> None:
    first = next(ask for ask in record.asks if ask.purpose == "publish")
    record.asks.append(replace(first, body={"dataset": first.body["dataset"] | {"id": "another"}}))


MACHINE_RULES: dict[Rule, Plant] = {
    machines.site_stays_up: _called_down,
    machines.status_is_true: _two_leads,
    machines.budget_is_shared: _share_lent_twice,
    machines.fetched_once: fetched_again,
    machines.replicas_stay_right: overwritten,
    machines.publishing_survives: _misnamed,
}
