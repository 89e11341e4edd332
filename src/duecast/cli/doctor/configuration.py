"""What a cluster file may say, and an operator would still regret."""

import re
from collections import Counter
from collections.abc import Iterator

from duecast.cli import words
from duecast.cli.doctor.findings import Finding
from duecast.config import Cluster
from duecast.controller.timing import check_timing
from duecast.ledger.lease import LEASE_S
from duecast.model.errors import Invalid
from duecast.model.units import format_size

FEWEST_CHUNKS_PER_SLOT = 50
"""On the slowest link. With fewer, rounding to whole chunks wastes much of each round."""
FEWEST_CHUNKS_PER_ROUND = 6
"""For each of a site's movers, which gets an equal part of a link. With fewer, some of them stay idle."""
THREE_MEMBERS = "three ledger members survive the loss of one; five would also take a second fault without a pause"


def check(cluster: Cluster) -> list[Finding]:
    file = cluster.file
    tables = words.count(len(file.sites), "site"), words.count(len(file.links), "link")
    return [
        Finding("ok", "configuration", f"{cluster.path} is valid: {', '.join(tables)}"),
        *[Finding("ok", "configuration", THREE_MEMBERS)] * (len(file.ledger.members) == 3),
        *(Finding("failed", "configuration", detail) for detail in _mistakes(cluster)),
        *(Finding("warning", "configuration", detail) for detail in _risks(cluster)),
    ]


def _mistakes(cluster: Cluster) -> Iterator[str]:
    file = cluster.file
    addresses = Counter(
        [
            *cluster.mover_addresses.values(),
            *(controller.address for controller in file.controllers),
            *(address for member in file.ledger.members for address in (member.address, member.peer_address)),
        ]
    )
    if shared := [address for address, users in addresses.items() if users > 1]:
        yield f"several daemons would listen on {words.some(shared)}"
    for index, token in enumerate(file.tokens):
        if not re.fullmatch("[0-9a-fA-F]{64}", token.sha256):
            yield f"tokens[{index}].sha256 is not a hash, so {token.name} cannot sign in; `duecast token` makes one"
    try:
        check_timing(cluster.settings, LEASE_S)
    except Invalid as error:
        yield str(error)


def _risks(cluster: Cluster) -> Iterator[str]:
    file, settings = cluster.file, cluster.settings
    if file.settings.elbow_room:
        yield "settings.elbow_room has no effect any more; every request is held to settings.reserve"
    if file.policy.congestion_prices:
        yield "policy.congestion_prices has no effect any more"
    if len(file.controllers) == 1:
        yield "there is one controller, so nobody answers while it is down"
    if 0 < len(file.ledger.members) < 3:
        yield "with fewer than three ledger members, the loss of one stops all answers"
    if not file.tokens:
        yield "there is no token, so nobody can use the API; `duecast token` makes one"
    if not any(site.roots for site in file.sites):
        yield "no site has roots, so nothing can be published"
    if lonely := [name for name, links in cluster.topology.neighbours().items() if len(links) == 1]:
        yield f"only one link reaches {words.some(lonely)}, so no repair can go round its failure"
    slot_bytes = min(link.rate_bps for link in cluster.topology.links) / 8 * settings.slot_s
    if settings.chunk_bytes > (largest_bytes := slot_bytes / FEWEST_CHUNKS_PER_SLOT):
        yield f"settings.chunk is too large for the slowest link; make it {format_size(largest_bytes)} or less"
    for site, links in cluster.topology.neighbours().items():
        movers = len(cluster.movers(site))
        largest_bytes = min(links.values(), default=0) / movers / 8 * settings.round_s / FEWEST_CHUNKS_PER_ROUND
        if movers > 1 and settings.chunk_bytes > largest_bytes:
            yield f"for {movers} movers at {site}, make settings.chunk {format_size(largest_bytes)} or less"
