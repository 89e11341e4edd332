"""The table of promises, evidence and verdicts."""

import os
from concurrent.futures import ProcessPoolExecutor

import msgspec

from checks.outside.planted import RULES, Plant, Rule, catches
from checks.outside.planted_further import APART_RULES, FURTHER_RULES, LONE_RULES
from checks.outside.planted_machines import MACHINE_RULES
from checks.outside.record import APART, CRITICAL_S, DRILLS, Record, seconds
from checks.outside.rules.facts import Facts
from checks.outside.rules.wires import share_of_full_slots

_SHOWN = 6
_PACKED: list[bytes] = []
"""In each process that plants violations: the record."""


def print_verdict(record: Record) -> bool:
    """True if every promise was kept, and every rule caught its planted violation."""
    if record.phase == DRILLS:
        return _print_drills(record)
    facts, sound, details = Facts(record), True, []
    print(f"\n{record.phase}, seed {record.seed}: {_summary(facts)}\n{'promise':98} evidence  planted  verdict")
    rules, packed = _rules(record.phase), msgspec.json.encode(record)
    with ProcessPoolExecutor(min(4, len(os.sched_getaffinity(0))), initializer=_keep, initargs=(packed,)) as pool:
        for rule, caught in zip(rules, pool.map(_catches, rules.items()), strict=True):
            findings = list(rule(facts))
            wrong = [finding for finding in findings if finding]
            verdict = f"BROKEN x{len(wrong)}" if wrong else "kept" if findings else "not tried"
            print(f"{rule.__doc__:98} {len(findings):8}  {'caught' if caught else 'MISSED':7}  {verdict}")
            details += [f"{rule.__name__}: {finding}" for finding in wrong[:_SHOWN]]
            sound &= caught and not wrong
    print(*details, sep="\n", flush=True)
    return sound


def _rules(phase: str) -> dict[Rule, Plant]:
    return (
        RULES
        | FURTHER_RULES
        | (MACHINE_RULES if phase in CRITICAL_S else LONE_RULES)
        | (APART_RULES if phase == APART else {})
    )


def _keep(packed: bytes) -> None:
    _PACKED[:] = [packed]


def _catches(pair: tuple[Rule, Plant]) -> bool:
    return catches(*pair, msgspec.json.decode(_PACKED[0], type=Record))


def _print_drills(record: Record) -> bool:
    print(f"\n{record.phase}, seed {record.seed}\n{'promise':98} verdict")
    for drill in record.drills:
        wrong = f"BROKEN: {drill.observed} instead of {drill.expected}"
        print(f"{drill.claim:98} {'kept' if drill.observed == drill.expected else wrong}", flush=True)
    return all(drill.observed == drill.expected for drill in record.drills)


def _summary(facts: Facts) -> str:
    record, loads = facts.record, [sample.load for sample in facts.record.samples]
    due = [(seconds(yes.body["promised"]), landed_s, facts.cancelled_s(yes)) for yes, _, landed_s in facts.promises()]
    return (
        f"{len(facts.accepted)} of {len(facts.answered)} requests accepted, "
        f"{sum(min(ends_s) > promised_s for promised_s, *ends_s in due)} of {len(due)} destinations late, "
        f"{len(facts.faults(0, record.samples[-1].at_s))} faults, "
        f"links full in {share_of_full_slots(facts):.0%} of slots, "
        f"slowest answer {max(ask.answered_s - ask.sent_s for ask in facts.answered):.1f} s, "
        f"load average {min(loads):.0f} to {max(loads):.0f}"
    )
