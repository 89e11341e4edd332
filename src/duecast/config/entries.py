"""The tables of the cluster file, as they are written."""

import hashlib
from typing import Annotated, Literal

import msgspec
from msgspec import Struct

from duecast.model.events import Kind
from duecast.model.settings import Policy

Role = Literal["viewer", "submitter", "admin"]
Positive = Annotated[float, msgspec.Meta(gt=0, le=1e12)]


class _Entry(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A table of the file, as written. Addresses are `host:port`, and paths are relative to the file."""


class SettingsEntry(_Entry, frozen=True):
    slot: str | None = None
    rounds: int | None = None
    chunk: str | None = None
    payload_share: float | None = None
    reserve: float | None = None
    elbow_room: float | None = None
    """Has no effect any more. It is accepted so that older files still load."""
    horizon_slots: int | None = None
    ahead_slots: int | None = None
    files_per_s: Positive | None = None
    """For every site that does not declare its own."""
    keep: str | None = None


class PolicyEntry(_Entry, frozen=True):
    congestion_prices: bool = False
    """Has no effect any more. It is accepted so that older files still load."""
    urgent_share: float = 0.0
    urgent_within: str = "3h"
    quotas: dict[str, str] = {}
    max_active: Annotated[int, msgspec.Meta(ge=1)] = Policy().max_active
    max_datasets: Annotated[int, msgspec.Meta(ge=1)] = Policy().max_datasets


class ControllerEntry(_Entry, frozen=True):
    name: str
    address: str
    workers: Annotated[int, msgspec.Meta(ge=1, le=256)] | None = None
    """The processes that search for plans. By default one for each core."""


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
    store: str | None = None
    """At a relay: its own store, if that is not at the site's path."""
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
    datasets_per_s: Positive | None = None
    files_per_s: Positive | None = None
    unpack_rate: str | None = None
    hash_rate: str | None = None
    """These four cap the speeds that the site's mover measures. The rates are sizes for each second."""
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


def token_hash(token: str) -> str:
    """All that the file knows of a token."""
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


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
