"""The one file that describes a cluster. Every daemon and every client reads the same one; see docs/cluster.md."""

import math
import re
import tomllib
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Struct

from duecast.model.errors import Invalid
from duecast.model.events import Kind
from duecast.model.settings import Policy, Settings
from duecast.model.topology import NAME_PATTERN, Link, Site, Topology, Upload
from duecast.model.units import parse_duration_s, parse_rate_bps, parse_size_bytes

Role = Literal["viewer", "submitter", "admin"]
MAX_MOVERS = 64
"""At one site."""


class _Entry(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A table of the file, as written. Addresses are `host:port`, and paths are relative to the file."""


class SettingsEntry(_Entry, frozen=True):
    slot: str | None = None
    rounds: int | None = None
    chunk: str | None = None
    payload_share: float | None = None
    reserve: float | None = None
    elbow_room: float | None = None
    horizon_slots: int | None = None
    ahead_slots: int | None = None
    files_per_s: int | None = None
    keep: str | None = None


class PolicyEntry(_Entry, frozen=True):
    congestion_prices: bool = False
    urgent_share: float = 0.0
    urgent_within: str = "3h"
    quotas: dict[str, str] = {}


class ControllerEntry(_Entry, frozen=True):
    name: str
    address: str


class MemberEntry(_Entry, frozen=True):
    """An etcd member that `duecast ledger` runs."""

    name: str
    address: str
    peer_address: str
    store: str


class LedgerEntry(_Entry, frozen=True):
    members: tuple[MemberEntry, ...] = ()
    endpoints: tuple[str, ...] = ()
    """The addresses of an existing etcd, instead of members."""
    prefix: str = "duecast"


class S3Entry(_Entry, frozen=True):
    """How a site reaches its buckets. What is left out comes from `AWS_` variables, or the machine's role."""

    endpoint: str | None = None
    region: str | None = None
    credentials_file: str | None = None
    replicas: str | None = None
    """Replicas land under this `s3://bucket/prefix`, and not in the store."""
    rate: str | None = None
    """A size for each second that the mover can count on, writing or reading. Needed with `replicas`."""
    objects_per_s: Annotated[int, msgspec.Meta(ge=1)] = 100


class MoverEntry(_Entry, frozen=True):
    name: str
    address: str
    link_hosts: dict[str, str] = {}
    """Where each of these neighbours reaches it, if not at the host of its address."""


class SiteEntry(_Entry, frozen=True):
    name: str
    address: str
    store: str
    """The mover's own folder. Replicas land in `replicas` inside it."""
    roots: tuple[str, ...] = ()
    """Only what lies under these can be published. Each is a folder, or `s3://bucket/prefix`."""
    space: str | None = None
    """Use no more of the disk than this."""
    disk_rate: str | None = None
    """A size for each second, such as `2GB/s`."""
    scrub: str = "30d"
    """Hash everything that has landed or was published once in this time, or `never`."""
    relay: bool = False
    lat: float = 0.0
    lon: float = 0.0
    groups: tuple[str, ...] = ()
    s3: S3Entry | None = None
    movers: tuple[MoverEntry, ...] = ()
    """Besides the first, which has the site's name and address. All must see the same store and roots."""


class LinkEntry(_Entry, frozen=True):
    a: str
    b: str
    rate: str
    a_host: str | None = None
    """Where `b` reaches `a` over this link, if not at the host of its address."""
    b_host: str | None = None


class TokenEntry(_Entry, frozen=True):
    name: str
    role: Role
    sha256: str
    tenant: str = "default"


class WebhookEntry(_Entry, frozen=True):
    name: str
    url: str
    secret_file: str
    """Holds the signing key, as `whsec_` and base64."""
    kinds: tuple[Kind, ...] = ()
    """The events to send. All, if empty."""


class ClusterFile(_Entry, frozen=True):
    controllers: tuple[ControllerEntry, ...]
    ledger: LedgerEntry
    sites: tuple[SiteEntry, ...]
    links: tuple[LinkEntry, ...]
    certificates: str = "certificates"
    """The folder that `duecast certs` fills."""
    tokens: tuple[TokenEntry, ...] = ()
    webhooks: tuple[WebhookEntry, ...] = ()
    settings: SettingsEntry = SettingsEntry()
    policy: PolicyEntry = msgspec.field(default_factory=PolicyEntry)


class Cluster:
    """A cluster file that has been checked."""

    def __init__(self, file: ClusterFile, path: Path) -> None:
        self.file, self.path = file, path.absolute()
        self.settings = _settings(file.settings, _policy(file.policy))
        self.topology = _topology(file)
        self.sites = {site.name: site for site in file.sites}
        self.controllers = {controller.name: controller for controller in file.controllers}
        self._hosts = {(k.a, k.b): k.a_host for k in file.links} | {(k.b, k.a): k.b_host for k in file.links}
        self._hosts |= {(m.name, n): host for s in file.sites for m in s.movers for n, host in m.link_hosts.items()}
        self.mover_addresses = {s.name: s.address for s in file.sites}
        self.mover_addresses |= {mover.name: mover.address for site in file.sites for mover in site.movers}
        _check_deployment(file)
        _check_movers(file)

    def movers(self, site: str) -> list[str]:
        return [site, *(mover.name for mover in self.sites[site].movers)]

    def site_of(self, mover: str) -> str:
        return mover if mover in self.sites else next(site for site in self.sites if mover in self.movers(site))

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
        return _scrub_s(self.sites[site], "scrub")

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


def split_address(address: str, field: str = "address") -> tuple[str, int]:
    match = re.fullmatch(r"(\S+):(\d{1,5})", address)
    if not match or not 0 < int(match[2]) < 65536:
        raise Invalid(field, f"cannot read {address!r}; write it like host:7400")
    return match[1].strip("[]"), int(match[2])


def is_bucket_url(text: str) -> bool:
    return text.startswith("s3://")


def split_bucket_url(url: str, field: str) -> tuple[str, str]:
    """The bucket and the prefix. Nothing that a server might read as another place gets through."""
    match = re.fullmatch(r"s3://([a-z0-9][a-z0-9.-]{1,62})((?:/[^/\\\x00-\x1f\x7f\ud800-\udfff]+)*)/?", url)
    if not match or {".", ".."} & set(match[2].split("/")):
        raise Invalid(field, f"cannot read {url!r}; write it like s3://bucket/prefix")
    return match[1], match[2].removeprefix("/")


def _upload(entry: S3Entry | None, field: str) -> Upload | None:
    if entry is None or entry.replicas is None:
        return None
    split_bucket_url(entry.replicas, f"{field}.replicas")
    rate_bps = 8 * parse_size_bytes(entry.rate.removesuffix("/s"), f"{field}.rate") if entry.rate else 0
    if not rate_bps:
        raise Invalid(f"{field}.rate", "must say how fast the bucket is, since promises allow for the upload")
    return Upload(rate_bps, entry.objects_per_s)


def _scrub_s(site: SiteEntry, field: str) -> float:
    period_s = math.inf if site.scrub == "never" else parse_duration_s(site.scrub, field)
    if not period_s:
        raise Invalid(field, 'must be above zero, or "never"')
    return period_s


def _policy(entry: PolicyEntry) -> Policy:
    return Policy(
        congestion_prices=entry.congestion_prices,
        urgent_share=entry.urgent_share,
        urgent_s=parse_duration_s(entry.urgent_within, "policy.urgent_within"),
        quota_bytes={name: parse_size_bytes(size, f"policy.quotas.{name}") for name, size in entry.quotas.items()},
    )


def _settings(entry: SettingsEntry, policy: Policy) -> Settings:
    given: dict[str, Any] = {key: value for key, value in msgspec.structs.asdict(entry).items() if value is not None}
    for key, unit, parse in (
        ("slot", "s", parse_duration_s),
        ("keep", "s", parse_duration_s),
        ("chunk", "bytes", parse_size_bytes),
    ):
        if key in given:
            given[f"{key}_{unit}"] = parse(given.pop(key), f"settings.{key}")
    return Settings(**given, policy=policy)


def _topology(file: ClusterFile) -> Topology:
    def site(index: int, entry: SiteEntry) -> Site:
        rate = entry.disk_rate
        disk_bps = 8 * parse_size_bytes(rate.removesuffix("/s"), f"sites[{index}].disk_rate") if rate else None
        upload = _upload(entry.s3, f"sites[{index}].s3")
        return Site(entry.name, entry.relay, entry.lat, entry.lon, disk_bps, entry.groups, upload)

    return Topology(
        tuple(site(index, entry) for index, entry in enumerate(file.sites)),
        tuple(Link(k.a, k.b, parse_rate_bps(k.rate, f"links[{index}].rate")) for index, k in enumerate(file.links)),
    )


def _check_movers(file: ClusterFile) -> None:
    names = {site.name for site in file.sites}
    for index, site in enumerate(file.sites):
        if len(site.movers) >= MAX_MOVERS:
            raise Invalid(f"sites[{index}].movers", f"a site has at most {MAX_MOVERS}")
        for number, mover in enumerate(site.movers):
            field = f"sites[{index}].movers[{number}]"
            split_address(mover.address, f"{field}.address")
            if mover.name in names or not re.fullmatch(NAME_PATTERN, mover.name):
                raise Invalid(f"{field}.name", f"{mover.name!r} is a site's or another mover's, or is not a plain name")
            names.add(mover.name)
            neighbours = {end for k in file.links if site.name in (k.a, k.b) for end in (k.a, k.b)} - {site.name}
            if strangers := mover.link_hosts.keys() - neighbours:
                raise Invalid(f"{field}.link_hosts", f"{site.name} has no link to {min(strangers)!r}")


def _check_deployment(file: ClusterFile) -> None:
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
    for index, address in enumerate(file.ledger.endpoints):
        split_address(address, f"ledger.endpoints[{index}]")
    shelves = [(s3.endpoint, s3.replicas.rstrip("/")) for site in file.sites if (s3 := site.s3) and s3.replicas]
    if len(set(shelves)) < len(shelves):
        raise Invalid("s3.replicas", "two sites have the same, and would delete each other's replicas")
    for index, site in enumerate(file.sites):
        _scrub_s(site, f"sites[{index}].scrub")
        if site.s3 and not re.fullmatch(r"https?://[\w.:\[\]-]+/?", site.s3.endpoint or "https://default"):
            raise Invalid(f"sites[{index}].s3.endpoint", "write it like https://s3.example.com")
        for root in filter(is_bucket_url, site.roots):
            split_bucket_url(root, f"sites[{index}].roots")
            if site.s3 is None:
                raise Invalid(f"sites[{index}].s3", f"is needed to reach {root}")
        if site.space is not None:
            parse_size_bytes(site.space, f"sites[{index}].space")
