"""What a lab's daemons are called, where its files lie, and the cluster files that describe it."""

import random
import socket
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import tomli_w

from duecast import config
from duecast.model.dataset import Dataset
from duecast.model.errors import Invalid
from duecast.model.settings import Settings
from duecast.model.topology import Site, Topology

PORT, PEER_PORT = 7400, 7401
"""In a namespace of its own, every daemon can have the same."""


class Names(NamedTuple):
    members: tuple[str, ...]
    controllers: tuple[str, ...]
    sites: tuple[str, ...]
    further_movers: Mapping[str, str] = {}
    """The site of each further mover. It runs on its site's host, at another port, so they share the shaped links."""

    @property
    def everyone(self) -> tuple[str, ...]:
        """Each has a host and a disk."""
        return self.members + self.controllers + self.sites

    @property
    def daemons(self) -> tuple[str, ...]:
        return (*self.everyone, *self.further_movers)

    def movers(self, site: str) -> list[str]:
        return [site, *(name for name, own in self.further_movers.items() if own == site)]

    def host(self, name: str) -> str:
        return self.further_movers.get(name, name)

    def port(self, name: str) -> int:
        return PEER_PORT + self.movers(self.further_movers[name]).index(name) if name in self.further_movers else PORT


def name_daemons(topology: Topology, controllers: int, members: int, movers: Mapping[str, int] = {}) -> Names:
    names = Names(
        tuple(f"ledger-{number + 1}" for number in range(members)),
        tuple(f"controller-{number + 1}" for number in range(controllers)),
        tuple(site.name for site in topology.sites),
        {f"{site}.{number + 1}": site for site, count in movers.items() for number in range(1, count)},
    )
    if taken := set(names.sites) & {*names.members, *names.controllers, *names.further_movers}:
        raise Invalid("sites", f"the lab needs the name {taken.pop()!r} for itself")
    return names


class Layout(NamedTuple):
    folder: Path

    @property
    def daemons_file(self) -> Path:
        """The cluster as its daemons see it."""
        return self.folder / "daemons.toml"

    @property
    def cluster_file(self) -> Path:
        """The same, with the addresses that can be reached from the user's shell."""
        return self.folder / "cluster.toml"

    @property
    def disks(self) -> Path:
        return self.folder / "disks"

    def disk(self, name: str) -> Path:
        """Everything that a daemon would lose with its machine's disk."""
        return self.disks / name

    def store(self, name: str) -> Path:
        return self.disk(name) / "store"

    def root(self, site: str) -> Path:
        """Put files here to publish them."""
        return self.disk(site) / "data"

    def replicas(self, site: str) -> Path:
        return self.store(site) / "replicas"

    def replica(self, site: str, dataset: Dataset) -> Path:
        return self.replicas(site) / dataset.folder

    def log(self, name: str) -> Path:
        return self.folder / "logs" / f"{name}.log"

    def record(self, site: str) -> Path:
        return self.folder / "records" / f"{site}.jsonl"

    def create(self, names: Names) -> None:
        for folder in "logs", "records":
            (self.folder / folder).mkdir(parents=True)
        for name in names.everyone:
            self.format_disk(name)

    def format_disk(self, name: str) -> None:
        self.root(name).mkdir(parents=True, exist_ok=True)


def own_loopback_host() -> str:
    """An address for one lab alone. On a shared one, another lab could take a port while its daemon is not running."""
    return "127." + ".".join(map(str, random.SystemRandom().sample(range(1, 255), 3)))


def free_addresses(host: str = "127.0.0.1") -> Iterator[str]:
    """On loopback, below the range from which the kernel picks, so that no connection takes a dead daemon's port."""
    ports = range(10_000, 32_768)
    for port in random.SystemRandom().sample(ports, len(ports)):
        with suppress(OSError):
            socket.create_server((host, port)).close()
            yield f"{host}:{port}"


class Blueprint(NamedTuple):
    """All of a cluster file but its addresses."""

    layout: Layout
    names: Names
    topology: Topology
    settings: Settings
    tokens: Mapping[config.Role, str]
    space_bytes: Mapping[str, int]
    tenant_tokens: Mapping[str, str] = {}
    workers: int | None = None

    def write(self, path: Path, addresses: Mapping[str, str], peer_addresses: Mapping[str, str]) -> None:
        members = tuple(
            config.MemberEntry(name, addresses[name], peer_addresses[name], self._relative(self.layout.store(name)))
            for name in self.names.members
        )
        file = config.ClusterFile(
            controllers=tuple(
                config.ControllerEntry(name, addresses[name], self.workers) for name in self.names.controllers
            ),
            ledger=config.LedgerEntry(members),
            sites=tuple(self._site(site, addresses) for site in self.topology.sites),
            links=tuple(config.LinkEntry(link.a, link.b, f"{link.rate_bps}bps") for link in self.topology.links),
            tokens=tuple(self._tokens()),
            settings=self._settings(),
            policy=self._policy(),
        )
        path.write_text(tomli_w.dumps(msgspec.to_builtins(file)))

    def _tokens(self) -> Iterator[config.TokenEntry]:
        for role, token in self.tokens.items():
            yield config.TokenEntry(role, role, config.token_hash(token))
        for tenant, token in self.tenant_tokens.items():
            yield config.TokenEntry(tenant, "submitter", config.token_hash(token), tenant)

    def _site(self, site: Site, addresses: Mapping[str, str]) -> config.SiteEntry:
        speeds = site.speeds
        return config.SiteEntry(
            site.name,
            addresses[site.name],
            store=self._relative(self.layout.store(site.name)),
            roots=() if site.relay else (self._relative(self.layout.root(site.name)),),
            space=f"{self.space_bytes[site.name]}B" if site.name in self.space_bytes else None,
            disk_rate=f"{site.disk_bps // 8}B/s" if site.disk_bps else None,
            datasets_per_s=speeds.datasets_per_s,
            files_per_s=speeds.files_per_s,
            unpack_rate=f"{speeds.unpack_bytes_per_s:.0f}B/s" if speeds.unpack_bytes_per_s else None,
            hash_rate=f"{speeds.hash_bytes_per_s:.0f}B/s" if speeds.hash_bytes_per_s else None,
            relay=site.relay,
            lat=site.lat,
            lon=site.lon,
            groups=site.groups,
            movers=tuple(config.MoverEntry(name, addresses[name]) for name in self.names.movers(site.name)[1:]),
        )

    def _settings(self) -> config.SettingsEntry:
        plain = msgspec.structs.asdict(self.settings)
        del plain["policy"]
        slot, keep = (f"{plain.pop(key):.15f}".rstrip("0").rstrip(".") + "s" for key in ("slot_s", "keep_s"))
        return config.SettingsEntry(slot=slot, keep=keep, chunk=f"{plain.pop('chunk_bytes')}B", **plain)

    def _policy(self) -> config.PolicyEntry:
        policy = self.settings.policy
        quotas = {tenant: f"{size_bytes}B" for tenant, size_bytes in policy.quota_bytes.items()}
        return config.PolicyEntry(
            urgent_share=policy.urgent_share,
            urgent_within=f"{policy.urgent_s:f}s",
            quotas=quotas,
            max_active=policy.max_active,
            max_datasets=policy.max_datasets,
        )

    def _relative(self, path: Path) -> str:
        return str(path.relative_to(self.layout.folder))
