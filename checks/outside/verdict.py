"""The table of promises, evidence and verdicts."""

from checks.outside.planted import RULES, catches
from checks.outside.planted_crews import CREW_RULES
from checks.outside.record import Record, seconds
from checks.outside.rules.facts import Facts
from checks.outside.rules.wires import share_of_full_slots

_SHOWN = 6


def print_verdict(record: Record) -> bool:
    """True if every promise was kept, and every rule caught its planted violation."""
    facts, sound, details = Facts(record), True, []
    print(f"\n{record.phase}, seed {record.seed}: {_summary(facts)}\n{'promise':98} evidence  planted  verdict")
    for rule, plant in (RULES | CREW_RULES if record.phase == "crews" else RULES).items():
        findings = list(rule(facts))
        wrong, caught = [finding for finding in findings if finding], catches(rule, plant, record)
        verdict = f"BROKEN x{len(wrong)}" if wrong else "kept" if findings else "not tried"
        print(f"{rule.__doc__:98} {len(findings):8}  {'caught' if caught else 'MISSED':7}  {verdict}")
        details += [f"{rule.__name__}: {finding}" for finding in wrong[:_SHOWN]]
        sound &= caught and not wrong
    print(*details, sep="\n", flush=True)
    return sound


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
