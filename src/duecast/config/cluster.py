"""Reads the cluster file, and answers what daemons and clients ask of it."""

import tomllib
from pathlib import Path

import msgspec

from duecast.config.addresses import split_address
from duecast.config.checks import check
from duecast.config.entries import ClusterFile
from duecast.config.meaning import scrub_period_s, settings_of, topology_of
from duecast.model.errors import Invalid
from duecast.model.units import parse_size_bytes


class Cluster:
    """A cluster file that has been checked."""

    def __init__(self, file: ClusterFile, path: Path) -> None:
        self.file, self.path = file, path.absolute()
        self.settings = settings_of(file)
        self.topology = topology_of(file)
        self.sites = {site.name: site for site in file.sites}
        self.controllers = {controller.name: controller for controller in file.controllers}
        self._hosts = {(k.a, k.b): k.a_host for k in file.links} | {(k.b, k.a): k.b_host for k in file.links}
        self._hosts |= {(m.name, n): host for s in file.sites for m in s.movers for n, host in m.link_hosts.items()}
        self.mover_addresses = {s.name: s.address for s in file.sites}
        self.mover_addresses |= {mover.name: mover.address for site in file.sites for mover in site.movers}
        self._site_of = {mover: site for site in self.sites for mover in self.movers(site)}
        check(file)

    def movers(self, site: str) -> list[str]:
        return [site, *(mover.name for mover in self.sites[site].movers)]

    def site_of(self, mover: str) -> str:
        return self._site_of[mover]

    def shares_store(self, site: str) -> bool:
        """Whether other movers may be using the same store."""
        return bool(self.sites[site].movers)

    def store_of(self, mover: str) -> Path:
        site = self.sites[self.site_of(mover)]
        return self.resolve(next((each.store for each in site.movers if each.name == mover), None) or site.store)

    def resolve(self, path: str) -> Path:
        return self.path.parent / path

    @property
    def certificates(self) -> Path:
        return self.resolve(self.file.certificates)

    @property
    def ledger_addresses(self) -> tuple[str, ...]:
        return self.file.ledger.endpoints or tuple(member.address for member in self.file.ledger.members)

    def space_bytes(self, site: str) -> int | None:
        space = self.sites[site].space
        return None if space is None else parse_size_bytes(space)

    def scrub_s(self, site: str) -> float:
        return scrub_period_s(self.sites[site], "scrub")

    def address_over_link(self, mover: str, seen_from: str) -> tuple[str, int]:
        host, port = split_address(self.mover_addresses[mover])
        return self._hosts.get((mover, seen_from)) or host, port


def load_cluster(path: Path) -> Cluster:
    try:
        return Cluster(msgspec.convert(tomllib.loads(path.read_text()), ClusterFile), path)
    except OSError as error:
        raise Invalid(str(path), error.strerror or "cannot be read") from None
    except (tomllib.TOMLDecodeError, UnicodeDecodeError, msgspec.ValidationError, Invalid) as error:
        raise Invalid(str(path), str(error).replace("`$.", "`")) from None
