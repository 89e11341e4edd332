"""Every rule, with a violation of it that is planted in a copy of the real record. A rule that misses it is blind."""

from collections.abc import Callable

import msgspec

from checks.outside.record import LINKS, NEVER_S, RATE_BPS, Ask, Fault, Heard, Limit, Record, Stay
from checks.outside.rules import answers, copies, wires
from checks.outside.rules.facts import Facts, Findings, sites

Rule = Callable[[Facts], Findings]
Plant = Callable[[Record, Ask], None]
"""Gets the record, and in it a yes that landed in time."""


def catches(rule: Rule, plant: Plant, copy: Record) -> bool:
    """Spoils the copy. It loses its faults, so that none excuses the violation."""
    copy.faults.clear()
    before = sum(map(bool, rule(facts := Facts(copy))))
    kept = (yes for yes in facts.accepted if copy.final.get(yes.body["id"], yes.body)["state"] == "complete")
    quiet = (yes for yes in kept if not facts.events_of(yes.body["id"], "will_miss"))
    plant(copy, next(yes for yes in quiet if facts.cancelled_s(yes) == NEVER_S))
    return sum(map(bool, rule(Facts(copy)))) > before


def _slow_answer(record: Record, yes: Ask) -> None:
    yes.answered_s = yes.sent_s + 10.1


def _hung_call(record: Record, yes: Ask) -> None:
    record.calls[0].answered_s = record.calls[0].sent_s + 10.1


def _lost_yes(record: Record, yes: Ask) -> None:
    del record.final[yes.body["id"]]


def _booked_twice(record: Record, yes: Ask) -> None:
    record.final["twin"] = yes.body


def _promise_moved(record: Record, yes: Ask) -> None:
    Facts(record).views[yes.body["id"]][-1].body["promised"] = "2999-01-01T00:00:00Z"


def _stale_read(record: Record, yes: Ask) -> None:
    first = Facts(record).views[yes.body["id"]][0]
    record.calls.append(msgspec.structs.replace(first, sent_s=NEVER_S, answered_s=NEVER_S))


def _unasked_copy(record: Record, yes: Ask) -> None:
    record.stays.append(Stay("refused", "g", yes.sent_s, yes.sent_s))


def _gap(record: Record, yes: Ask) -> None:
    del record.heard[0]


def _break_in(record: Record, yes: Ask) -> None:
    record.intrusions[0].got_in = True


def _bug(record: Record, yes: Ask) -> None:
    record.calls[0].status = 500


def _wrong_bytes(record: Record, yes: Ask) -> None:
    for look in record.looks:
        if look.dataset == yes.body["dataset"]["id"]:
            look.difference = "planted"


def _late_landing(record: Record, yes: Ask) -> None:
    record.stays = [stay for stay in record.stays if stay.dataset != yes.body["dataset"]["id"]]


def _false_alarm(record: Record, yes: Ask) -> None:
    for number, site in enumerate(sites(yes.body)):
        event = {"kind": "will_miss", "request": yes.body["id"], "site": site, "detail": "site g is down"}
        record.heard.append(Heard("planted", yes.answered_s, event | {"number": -number}))


def _wrong_cause(record: Record, yes: Ask) -> None:
    _late_landing(record, yes)
    _false_alarm(record, yes)


def _leaked_booking(record: Record, yes: Ask) -> None:
    record.asks.append(msgspec.structs.replace(yes, purpose="last timetable", body={"percent": [[0, 1]]}))


def _stuck(record: Record, yes: Ask) -> None:
    record.final[yes.body["id"]]["state"] = "active"


def _never_removed(record: Record, yes: Ask) -> None:
    for stay in record.stays:
        stay.gone_s = NEVER_S


def _overfull(record: Record, yes: Ask) -> None:
    for sample in record.samples:
        sample.sent_bytes = {arc: int(1.1 * count) for arc, count in sample.sent_bytes.items()}


def _unnoticed_loss(record: Record, yes: Ask) -> None:
    record.heard.clear()
    record.faults += [Fault("40% lost", "capacity", ["ar"], sample.at_s) for sample in record.samples[:400:40]]


def _limit_ignored(record: Record, yes: Ask) -> None:
    record.limits += [Limit(list(link), RATE_BPS // 10, yes.sent_s + 10, NEVER_S) for link in LINKS]


RULES: dict[Rule, Plant] = {
    answers.answered_in_time: _slow_answer,
    answers.never_left_hanging: _hung_call,
    answers.answers_survive: _lost_yes,
    answers.one_key_one_answer: _booked_twice,
    answers.nothing_taken_back: _stale_read,
    copies.complete_means_verified: _wrong_bytes,
    copies.lands_atomically: _wrong_bytes,
    copies.on_time: _late_landing,
    copies.no_silent_miss: _late_landing,
    copies.cause_is_true: _wrong_cause,
    copies.no_idle_warning: _false_alarm,
    copies.copy_goes_on: _stuck,
    wires.recovers: _leaked_booking,
    wires.within_capacity: _overfull,
    wires.lowered_at_once: _limit_ignored,
    wires.loss_is_noticed: _unnoticed_loss,
    answers.promise_is_fixed: _promise_moved,
    answers.refusals_change_nothing: _unasked_copy,
    copies.removal_is_safe: _never_removed,
    answers.events_are_whole: _gap,
    answers.nobody_gets_in: _break_in,
    answers.nothing_crashes: _bug,
}
