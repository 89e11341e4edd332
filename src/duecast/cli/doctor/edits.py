"""How this cluster file differs from the leader's, and what a restart with it would do to the active requests."""

from collections.abc import Iterator

from duecast.cli import words
from duecast.cli.doctor.findings import Finding
from duecast.client import AsyncClient
from duecast.config import Cluster
from duecast.model.api import LinkView, RequestView, Status
from duecast.model.units import format_duration

_UNFINISHED = ("on_track", "at_risk", "will_miss")


async def check(cluster: Cluster, status: Status, client: AsyncClient) -> list[Finding]:
    if not (differences := list(_differences(cluster, status))):
        return []
    findings = [Finding("warning", "configuration", f"the leader's file differs in {words.some(differences)}")]
    if status.active:
        requests, timetable = [each async for each in client.requests("active")], await client.timetable()
        booked = {link for link, percent in zip(timetable.links, timetable.percent, strict=True) if any(percent)}
        harms = [*_stranded(cluster, status, requests), *_replanned(cluster, status, booked)]
        findings += [Finding("failed", "configuration", harm) for harm in harms]
    return findings


def _differences(cluster: Cluster, status: Status) -> Iterator[str]:
    known = {site.name: site for site in status.sites}
    yield from sorted(known.keys() ^ cluster.sites.keys())
    rates = {(link.source, link.target): link.nominal_bps for link in status.links}
    listed = {(a, b): bps for a, others in cluster.topology.neighbours().items() for b, bps in others.items()}
    for a, b in sorted(rates.keys() | listed.keys()):
        if a < b and rates.get((a, b)) != listed.get((a, b)):
            yield f"the rate of {a}–{b}" if (a, b) in rates and (a, b) in listed else f"{a}–{b}"
    for site in cluster.topology.sites:
        if site.name in known and (site.relay, site.groups) != (known[site.name].relay, known[site.name].groups):
            yield f"the {'groups' if site.relay == known[site.name].relay else 'relay flag'} of {site.name}"
    if cluster.settings.slot_s != status.slot_s:
        yield f"settings.slot ({format_duration(status.slot_s)} there)"
    if cluster.settings.rounds != (status.rounds or cluster.settings.rounds):
        yield "settings.rounds"
    if cluster.settings.reserve != status.reserve:
        yield "settings.reserve"


def _stranded(cluster: Cluster, status: Status, requests: list[RequestView]) -> Iterator[str]:
    for site in (site.name for site in status.sites if site.name not in cluster.sites):
        needing = [
            request.id
            for request in requests
            if request.source == site or any(to.site == site and to.state in _UNFINISHED for to in request.destinations)
        ]
        if needing:
            yield f"this file lacks {site}, which {words.some(needing)} still need; wait for them, or cancel them"


def _replanned(cluster: Cluster, status: Status, booked: set[tuple[str, str]]) -> Iterator[str]:
    rates = cluster.topology.neighbours()

    def is_cut(link: LinkView) -> bool:
        return rates.get(link.source, {}).get(link.target, 0) < link.declared_bps

    # The timetable shows only the next day, so a link that looks idle may still be booked after that.
    if cut := [f"{k.source}→{k.target}" for k in status.links if is_cut(k) and (k.source, k.target) in booked]:
        yield f"this file takes booked capacity from {words.some(cut)}; declare that first, with `duecast capacity`"
    if cluster.settings.round_s != status.slot_s / (status.rounds or cluster.settings.rounds):
        active = words.count(status.active, "active request")
        yield f"with another length of round, {active} must be planned again and may miss"
