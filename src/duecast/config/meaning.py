"""From the file's words and units to the model's types."""

import math
from typing import Any

import msgspec

from duecast.config.addresses import split_bucket_url
from duecast.config.entries import ClusterFile, PolicyEntry, S3Entry, SiteEntry
from duecast.model.errors import Invalid
from duecast.model.resources import Speeds
from duecast.model.settings import Policy, Settings
from duecast.model.topology import Link, Site, Topology, Upload
from duecast.model.units import parse_duration_s, parse_rate_bps, parse_size_bytes


def settings_of(file: ClusterFile) -> Settings:
    policy, written = _policy(file.policy), msgspec.structs.asdict(file.settings)
    given: dict[str, Any] = {key: value for key, value in written.items() if value is not None}
    given.pop("files_per_s", None)  # it goes into the topology
    given.pop("elbow_room", None)
    for key, unit, parse in (
        ("slot", "s", parse_duration_s),
        ("keep", "s", parse_duration_s),
        ("chunk", "bytes", parse_size_bytes),
    ):
        if key in given:
            given[f"{key}_{unit}"] = parse(given.pop(key), f"settings.{key}")
    return Settings(**given, policy=policy)


def topology_of(file: ClusterFile) -> Topology:
    def site(index: int, entry: SiteEntry) -> Site:
        disk_bps = _rate_bps(entry.disk_rate, f"sites[{index}].disk_rate") if entry.disk_rate else None
        upload = _upload(entry.s3, f"sites[{index}].s3")
        speeds = _speeds(entry, file.settings.files_per_s, f"sites[{index}]")
        movers = tuple(mover.name for mover in entry.movers)
        return Site(entry.name, entry.relay, entry.lat, entry.lon, disk_bps, entry.groups, upload, speeds, movers)

    return Topology(
        tuple(site(index, entry) for index, entry in enumerate(file.sites)),
        tuple(Link(k.a, k.b, parse_rate_bps(k.rate, f"links[{index}].rate")) for index, k in enumerate(file.links)),
    )


def scrub_period_s(site: SiteEntry, field: str) -> float:
    period_s = math.inf if site.scrub == "never" else parse_duration_s(site.scrub, field)
    if not period_s:
        raise Invalid(field, 'must be above zero, or "never"')
    return period_s


def _policy(entry: PolicyEntry) -> Policy:
    return Policy(
        urgent_share=entry.urgent_share,
        urgent_s=parse_duration_s(entry.urgent_within, "policy.urgent_within"),
        quota_bytes={name: parse_size_bytes(size, f"policy.quotas.{name}") for name, size in entry.quotas.items()},
        max_active=entry.max_active,
        max_datasets=entry.max_datasets,
    )


def _speeds(entry: SiteEntry, usual_files_per_s: float | None, field: str) -> Speeds:
    def bytes_per_s(text: str | None, key: str) -> float | None:
        if text is not None and not _rate_bps(text, f"{field}.{key}"):
            raise Invalid(f"{field}.{key}", "must be above zero")
        return None if text is None else _rate_bps(text, f"{field}.{key}") / 8

    rates = bytes_per_s(entry.unpack_rate, "unpack_rate"), bytes_per_s(entry.hash_rate, "hash_rate")
    return Speeds(entry.datasets_per_s, entry.files_per_s or usual_files_per_s, *rates)


def _upload(entry: S3Entry | None, field: str) -> Upload | None:
    if entry is None or entry.replicas is None:
        return None
    split_bucket_url(entry.replicas, f"{field}.replicas")
    rate_bps = _rate_bps(entry.rate, f"{field}.rate") if entry.rate else 0
    if not rate_bps:
        raise Invalid(f"{field}.rate", "must say how fast the bucket is, since promises allow for the upload")
    return Upload(rate_bps, entry.objects_per_s)


def _rate_bps(text: str, field: str) -> int:
    """Disks and buckets are rated in bytes, as in `2GB/s`."""
    return 8 * parse_size_bytes(text.removesuffix("/s"), field)
