"""Each site's local speeds: what the cluster file declares, beside what its mover has measured."""

from collections.abc import Iterator

from msgspec.structs import astuple

from duecast.cli import words
from duecast.cli.doctor.findings import Finding
from duecast.config import Cluster
from duecast.model.api import Status
from duecast.model.units import format_size

KEYS = "datasets_per_s", "files_per_s", "unpack_rate", "hash_rate"
MAX_SITES_SHOWN = 30
FAR_BELOW = 0.5
"""A declared speed under this share of the measured one turns away copies that the site could take."""


def check(cluster: Cluster, status: Status) -> list[Finding]:
    declared = {site.name: site.declared_speeds for site in cluster.topology.sites}
    findings, unmeasured = [], []
    for site in (site for site in status.sites if site.up and site.name in declared):
        kinds = list(zip(KEYS, astuple(declared[site.name]), astuple(site.measured_speeds), strict=True))
        if not any(measured for _, _, measured in kinds):
            unmeasured.append(site.name)
            continue
        shown = (f"{key} {_say(key, measured)} (declared: {_say(key, own)})" for key, own, measured in kinds)
        findings.append(Finding("ok", "site speeds", f"{site.name} has shown {', '.join(shown)}"))
        findings += _advice(site.name, kinds)
    if len(status.sites) > MAX_SITES_SHOWN:
        findings = [finding for finding in findings if finding.result != "ok"]
    if unmeasured:
        detail = f"{words.some(unmeasured)}: not measured yet, as on a crowded machine or a nearly full disk"
        findings.append(Finding("ok", "site speeds", detail))
    return findings


def _advice(site: str, kinds: list[tuple[str, float | None, float | None]]) -> Iterator[Finding]:
    for key, declared, measured in kinds:
        if not declared or not measured:
            continue
        keys = f"`{key}`" + " or `disk_rate`" * key.endswith("rate")
        if measured < declared * FAR_BELOW:
            change = "give its store a faster disk or its mover more cores, or declare less"
            detail = f"{site} has shown far less than its {keys}, and is promised only {_say(key, measured)}: {change}"
            yield Finding("warning", "site speeds", detail)
        elif declared < measured * FAR_BELOW:
            detail = f"{site} could be promised {_say(key, measured)}: raise or remove its {keys}"
            yield Finding("ok", "site speeds", detail)


def _say(key: str, speed: float | None) -> str:
    if speed is None:
        return "none"
    return f"{format_size(speed)}/s" if key.endswith("rate") else f"{speed:,g}"
