"""The running cluster: who can be reached from here, who the leader hears from, and whose clock is off."""

import asyncio
import os
import ssl
import time
from collections import defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime

from duecast.cli import words
from duecast.cli.doctor import edits, speeds
from duecast.cli.doctor.certificates import daemons
from duecast.cli.doctor.findings import Finding, expiry, or_else
from duecast.client import AsyncClient
from duecast.config import Cluster, split_address
from duecast.model.api import Status
from duecast.model.errors import DuecastError
from duecast.model.units import as_datetime, format_rate
from duecast.net import tls

PATIENCE_S = 3.0
AT_ONCE = 128
CLOCK_TOLERANCE_S = 2.0
_TITLES: dict[tls.Part, str] = {"controller": "controller", "ledger": "ledger member", "site": "mover"}


async def check(cluster: Cluster, token: str | None) -> list[Finding]:
    reached, heard = await asyncio.gather(_reach(cluster), _ask_leader(cluster, token))
    return reached + heard


async def _reach(cluster: Cluster) -> list[Finding]:
    context, turns = tls.client_context(cluster.certificates), asyncio.Semaphore(AT_ONCE)

    async def greet(daemon: tuple[tls.Part, str], address: str) -> datetime | str:
        part, name = daemon
        async with turns:
            return await _handshake(
                address, tls.identity(part, cluster.site_of(name) if part == "site" else name), context
            )

    addresses = daemons(cluster)
    for name, address in cluster.mover_addresses.items():
        addresses["site", name] = address
    outcomes = dict(zip(addresses, await asyncio.gather(*map(greet, addresses, addresses.values())), strict=True))
    findings: list[Finding] = []
    for part in _TITLES:
        findings += _judge(part, {name: outcome for (kind, name), outcome in outcomes.items() if kind == part})
    return findings


async def _handshake(address: str, identity: str, context: ssl.SSLContext) -> datetime | str:
    """When the daemon's certificate expires, or what went wrong. In TLS 1.3 it shows its own before it wants ours."""
    try:
        async with asyncio.timeout(PATIENCE_S):
            transport, _ = await asyncio.get_running_loop().create_connection(
                asyncio.Protocol, *split_address(address), ssl=context, server_hostname=identity
            )
    except TimeoutError:
        return "no answer"
    except ssl.SSLCertVerificationError as error:
        return f"bad certificate: {error.verify_message}"
    except OSError as error:
        plain = isinstance(error, ConnectionError) and error.errno
        return os.strerror(error.errno or 0).lower() if plain else str(error) or "connection closed"
    certificate = transport.get_extra_info("peercert")
    transport.abort()
    return as_datetime(ssl.cert_time_to_seconds(certificate["notAfter"]))


def _judge(part: tls.Part, outcomes: dict[str, datetime | str]) -> Iterator[Finding]:
    """A firewall may well keep this machine from the movers and the ledger, so their silence is only a warning."""
    troubles: dict[str, list[str]] = defaultdict(list)
    for name, outcome in outcomes.items():
        if isinstance(outcome, str):
            troubles[outcome].append(name)
        else:
            yield from expiry(f"the certificate that {_TITLES[part]} {name} shows", outcome, datetime.now(UTC))
    for trouble, names in troubles.items():
        serious = part == "controller" or trouble.startswith("bad certificate")
        detail = f"from here, {_TITLES[part]} {words.some(names)}: {trouble}"
        yield Finding("failed" if serious else "warning", "reachability", detail)
    if outcomes and not troubles:
        yield Finding(
            "ok", "reachability", f"{words.count(len(outcomes), _TITLES[part])} reached, certificates in order"
        )


async def _ask_leader(cluster: Cluster, token: str | None) -> list[Finding]:
    if not token:
        return [Finding("warning", "leader", "without a token, the leader, the sites and the clocks go unchecked")]
    try:
        async with AsyncClient.from_cluster(cluster, token.strip()) as client:
            status = await client.status()
            findings = judge_status(cluster, status, time.time() - client.now_s())
            return findings + await edits.check(cluster, status, client)
    except DuecastError as error:
        return [Finding("failed", "leader", str(error))]


def _judge_speeds(status: Status) -> list[Finding]:
    tested = [link for link in status.links if link.shown_bps is not None]
    findings = []
    if new := [f"{link.source} to {link.target}" for link in tested if not link.shown_bps]:
        detail = f"not offered until a speed test has ended, for which both ends must be up: {words.some(new)}"
        findings.append(Finding("warning", "links", detail))
    for link in (link for link in tested if link.shown_bps and link.shown_bps < link.nominal_bps):
        rates = f"is declared at {format_rate(link.nominal_bps)}, and has shown {format_rate(link.shown_bps or 0)}"
        remedy = (
            f"{link.target}'s mover is the limit: give it more cores, a faster store or further machines"
            if link.receiver_busy
            else f"the path or {link.source}'s mover is the limit: look for packet loss, a rate limit or busy cores"
        )
        detail = f"{link.source} to {link.target} {rates}; {remedy}, or lower the link's rate in the cluster file"
        findings.append(Finding("warning", "links", detail))
    return or_else(findings, "links", f"{len(tested)} have shown their declared rate") if tested else []


def judge_status(cluster: Cluster, status: Status, own_offset_s: float) -> list[Finding]:
    findings = [Finding("ok", "leader", f"{status.leader} leads, and knows this token")]
    if down := [site.name for site in status.sites if not site.up]:
        findings.append(Finding("failed", "sites", f"the leader does not hear from {words.some(down)}"))
    else:
        findings.append(Finding("ok", "sites", f"all {len(status.sites)} report to the leader"))
    if away := [mover.name for site in status.sites for mover in site.movers if mover.state == "away"]:
        findings.append(Finding("warning", "sites", f"not at work with their site's other movers: {words.some(away)}"))
    findings += _judge_speeds(status) + speeds.check(cluster, status)
    offsets_s = {"this machine": own_offset_s} | {site.name: site.clock_offset_s or 0.0 for site in status.sites}
    off = [f"{name} ({offset_s:+.0f} s)" for name, offset_s in offsets_s.items() if abs(offset_s) > CLOCK_TOLERANCE_S]
    troubles = [Finding("warning", "clocks", f"off the cluster's clock: {words.some(off)}")] if off else []
    return findings + or_else(troubles, "clocks", f"all within {CLOCK_TOLERANCE_S:g} s of the cluster's")
