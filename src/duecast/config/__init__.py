"""The one file that describes a cluster. Every daemon and every client reads the same one; see docs/cluster.md."""

from duecast.config.addresses import is_bucket_url, split_address, split_bucket_url
from duecast.config.checks import MAX_MOVERS
from duecast.config.cluster import Cluster, load_cluster
from duecast.config.entries import (
    ClusterFile,
    ControllerEntry,
    LedgerEntry,
    LinkEntry,
    MemberEntry,
    MoverEntry,
    PolicyEntry,
    Role,
    S3Entry,
    SettingsEntry,
    SiteEntry,
    TokenEntry,
    WebhookEntry,
    token_hash,
)

__all__ = [
    "MAX_MOVERS",
    "Cluster",
    "ClusterFile",
    "ControllerEntry",
    "LedgerEntry",
    "LinkEntry",
    "MemberEntry",
    "MoverEntry",
    "PolicyEntry",
    "Role",
    "S3Entry",
    "SettingsEntry",
    "SiteEntry",
    "TokenEntry",
    "WebhookEntry",
    "is_bucket_url",
    "load_cluster",
    "split_address",
    "split_bucket_url",
    "token_hash",
]
