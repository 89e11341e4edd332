"""The schedule lines that nobody was there to write.

A link's receiver says what is scheduled on it, and says it again when the rate is lowered. One that is dead or frozen
from then until the slot's end cannot, and asks for nothing either. So its last line is written again, less exactly what
the lower rate took from the rest of the slot. A line that was too high before is still too high after.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import TypeAlias

from duecast.audit.backbone import TB_PER_GBIT, until_s
from duecast.audit.judge import GRACE_SLOTS
from duecast.audit.run import Injection
from duecast.lab.records import Line
from duecast.model.scenario import Scenario

LinkSlot: TypeAlias = tuple[str, str, int]


def unwritten_schedules(
    history: Iterable[Line], received_tb: Mapping[LinkSlot, float], faults: Sequence[Injection], scenario: Scenario
) -> list[Line]:
    """None is for less than the link really brought in that slot."""
    lines, added = [line for line in history if line["event"] == "scheduled"], list[Line]()
    share, grace_s = scenario.settings().payload_share, GRACE_SLOTS * scenario.slot_s
    gbps = {frozenset((link.a, link.b)): link.gbps for link in scenario.links}
    absences = [fault for fault in faults if fault.kind in ("site_down", "site_freeze")]
    for change in sorted((fault for fault in faults if fault.kind == "link_capacity"), key=lambda fault: fault.start_s):
        link, t, slot = frozenset((change.a, change.b)), change.start_s, int(change.start_s // scenario.slot_s)
        end_s = (slot + 1) * scenario.slot_s
        lost_tb = (gbps[link] - change.gbps) * TB_PER_GBIT * share * (end_s - t)
        absent = {f.site for f in absences if f.start_s <= t and until_s(f) > max(t, end_s - grace_s)}
        gbps[link] = change.gbps
        for sender, receiver in (change.a, change.b), (change.b, change.a):
            if lost_tb > 0 and receiver in absent:
                key = sender, receiver, slot
                said = [old for old in lines + added if (old["from"], old["to"], old["slot"]) == key and old["t"] <= t]
                if last := max(said, key=lambda line: line["t"], default=None):
                    added.append(last | {"t": t, "tb": max(last["tb"] - lost_tb, received_tb.get(key, 0.0))})
    return added
