"""Finds each fault of the programme in the evidence. It counts from when it was seen to hit, and not as planned."""

from collections.abc import Iterator
from itertools import pairwise

from msgspec.structs import replace

from checks.outside.apart.evidence import Beat, Notebook, Silence, Started, Struck
from checks.outside.apart.programme import PARTITIONS, POWER, SITES, Strike
from checks.outside.record import NEVER_S, Fault

_EARLY_S, _LATE_S = 2.0, 15.0


def confirm(number: int, strike: Strike, zero_s: float, notebooks: dict[str, Notebook]) -> list[Fault]:
    """A fault whose `proof` is empty left no trace, or not the right one."""
    due_s = zero_s + strike.at_s
    planned = Fault(strike.kind, strike.harm, strike.targets, due_s, due_s + strike.lasts_s)
    if strike.kind in PARTITIONS:
        return [_partition(strike, planned, notebooks)]
    if strike.kind in POWER:
        return [_power_loss(number, planned, name, notebooks[name]) for name in strike.targets]
    if strike.kind == "freeze":
        before, after = _gap(notebooks[strike.targets[0]], planned)
        return [replace(planned, start_s=before.at_s, end_s=after.at_s, proof=_stood_still(before, after))]
    ends = [own[-1] for name in strike.machines() if (own := _own(number, notebooks[name]))]
    if not ends or any(each.end_s == NEVER_S for each in ends):
        return [planned]
    start_s, end_s = min(each.start_s for each in ends), max(each.end_s for each in ends)
    return [replace(ends[0], start_s=start_s, end_s=end_s)]


def _own(number: int, notebook: Notebook) -> list[Fault]:
    return [line.fault for line in notebook.read(Struck) if line.number == number]


def _near(time_s: float, planned: Fault) -> bool:
    return -_EARLY_S < time_s - planned.start_s < _LATE_S


def _gap(notebook: Notebook, planned: Fault) -> tuple[Beat, Beat]:
    """The machine's longest silence that began at about that time."""
    gaps = [pair for pair in pairwise(notebook.read(Beat)) if _near(pair[0].at_s, planned)]
    nothing = Beat(planned.start_s, 0, 0, {}, 0)
    return max(gaps, key=lambda pair: pair[1].at_s - pair[0].at_s, default=(nothing, nothing))


def _stood_still(before: Beat, after: Beat) -> str:
    return f"it stood still for {after.at_s - before.at_s:.1f} s" if after.at_s > before.at_s + 1 else ""


def _power_loss(number: int, planned: Fault, name: str, notebook: Notebook) -> Fault:
    before, after = _gap(notebook, planned)
    back = next((each for each in notebook.read(Started) if before.at_s < each.at_s < after.at_s), None)
    fault = replace(planned, kind="power loss", targets=[name], harm="capacity" if name in SITES else planned.harm)
    if not back:
        return fault
    fault.start_s, fault.struck_s, fault.end_s = before.at_s, back.at_s, back.at_s
    if lost_bytes := before.canary_bytes - back.canary_bytes:
        fault.proof = f"{lost_bytes} bytes that we had not synced were gone"
    if planned.kind != "power loss" and name == planned.targets[0]:
        own = _own(number, notebook)
        fault.kind = planned.kind
        fault.proof = f"{fault.proof}; {own[-1].proof}" if fault.proof and own and own[-1].proof else ""
        if name in SITES and own:
            fault.start_s = min(fault.start_s, own[0].start_s)
    return fault


def _partition(strike: Strike, planned: Fault, notebooks: dict[str, Notebook]) -> Fault:
    def silences(senders: list[str], hearers: list[str]) -> Iterator[Silence | None]:
        for hearer in hearers:
            near = [each for each in notebooks[hearer].read(Silence) if _near(each.at_s, planned)]
            for sender in senders:
                yield next((each for each in near if each.peer == sender), None)

    first, second = strike.sides()
    wanted = [*silences(first, second), *(() if strike.one_way() else silences(second, first))]
    found = [each for each in wanted if each]
    if len(found) < len(wanted):
        return planned
    start_s, end_s = min(each.at_s for each in found), max(each.end_s for each in found)
    other_way = [each for each in silences(second, first) if each and each.at_s < end_s - 1]
    proof = f"{len(found)} paths fell silent" + (", and none the other way" if strike.one_way() else "")
    return replace(planned, start_s=start_s, end_s=end_s, proof="" if strike.one_way() and other_way else proof)
