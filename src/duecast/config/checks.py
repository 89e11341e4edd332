"""What the types of the file cannot say. Each error names the field at fault."""

import re

from duecast.config.addresses import is_bucket_url, split_address, split_bucket_url
from duecast.config.entries import ClusterFile, ControllerEntry, MemberEntry, SiteEntry
from duecast.config.meaning import scrub_period_s
from duecast.model.dataset import NAME_PATTERN
from duecast.model.errors import Invalid
from duecast.model.units import parse_size_bytes

MAX_MOVERS = 64
"""At one site."""


def check(file: ClusterFile) -> None:
    _check_daemons(file)
    _check_stores(file)
    _check_movers(file)


def _check_daemons(file: ClusterFile) -> None:
    if not file.controllers:
        raise Invalid("controllers", "name at least one")
    if bool(file.ledger.members) == bool(file.ledger.endpoints):
        raise Invalid("ledger", "give either members or endpoints")
    tables: dict[str, tuple[ControllerEntry | MemberEntry | SiteEntry, ...]] = {
        "controllers": file.controllers,
        "ledger.members": file.ledger.members,
        "sites": file.sites,
    }
    for table, entries in tables.items():
        names: set[str] = set()
        for index, entry in enumerate(entries):
            split_address(entry.address, f"{table}[{index}].address")
            if entry.name in names or not re.fullmatch(NAME_PATTERN, entry.name):
                raise Invalid(f"{table}[{index}].name", f"{entry.name!r} is used twice, or is not a plain name")
            names.add(entry.name)
    for index, member in enumerate(file.ledger.members):
        split_address(member.peer_address, f"ledger.members[{index}].peer_address")
    for index, address in enumerate(file.ledger.endpoints):
        split_address(address, f"ledger.endpoints[{index}]")


def _check_stores(file: ClusterFile) -> None:
    shelves = [(s3.endpoint, s3.replicas.rstrip("/")) for site in file.sites if (s3 := site.s3) and s3.replicas]
    if len(set(shelves)) < len(shelves):
        raise Invalid("s3.replicas", "two sites have the same, and would delete each other's replicas")
    for index, site in enumerate(file.sites):
        scrub_period_s(site, f"sites[{index}].scrub")
        if site.s3 and not re.fullmatch(r"https?://[\w.:\[\]-]+/?", site.s3.endpoint or "https://default"):
            raise Invalid(f"sites[{index}].s3.endpoint", "write it like https://s3.example.com")
        for root in filter(is_bucket_url, site.roots):
            split_bucket_url(root, f"sites[{index}].roots")
            if site.s3 is None:
                raise Invalid(f"sites[{index}].s3", f"is needed to reach {root}")
        if site.space is not None:
            parse_size_bytes(site.space, f"sites[{index}].space")


def _check_movers(file: ClusterFile) -> None:
    names = {site.name for site in file.sites}
    for index, site in enumerate(file.sites):
        if len(site.movers) >= MAX_MOVERS:
            raise Invalid(f"sites[{index}].movers", f"a site has at most {MAX_MOVERS}")
        for number, mover in enumerate(site.movers):
            field = f"sites[{index}].movers[{number}]"
            split_address(mover.address, f"{field}.address")
            if mover.store is not None and not site.relay:
                raise Invalid(f"{field}.store", "only a relay's movers can have stores of their own")
            if mover.name in names or not re.fullmatch(NAME_PATTERN, mover.name):
                raise Invalid(f"{field}.name", f"{mover.name!r} is a site's or another mover's, or is not a plain name")
            names.add(mover.name)
            neighbours = {end for k in file.links if site.name in (k.a, k.b) for end in (k.a, k.b)} - {site.name}
            if strangers := mover.link_hosts.keys() - neighbours:
                raise Invalid(f"{field}.link_hosts", f"{site.name} has no link to {min(strangers)!r}")
