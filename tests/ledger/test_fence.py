"""The fence, against an etcd that is a dictionary, so that it is checked in milliseconds and without any daemon."""

import os
from base64 import b64decode, b64encode
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

from duecast.config import Cluster
from duecast.ledger import Deposed, Ledger
from duecast.ledger.etcd import Etcd, Json
from duecast.ledger.layout import PAGE_BYTES, Changes, Keys
from duecast.model.protocol import RECOVERY_KEY
from tests.mover.rig import Rig

LEADER = Keys("duecast").leader.encode()


class FakeEtcd:
    """Answers the calls that a controller makes. Its leases never run out."""

    def __init__(self) -> None:
        self.values: dict[bytes, tuple[bytes, int]] = {}
        """Each key's value, and the revision at which the key was created."""
        self._revision = 1

    async def call(self, path: str, body: Json, **_: Any) -> Json:
        if path == "kv/range":
            return {"header": {"revision": self._revision}, **self._apply("request_range", body)["response_range"]}
        if path != "kv/txn":
            return {"ID": self._revision, "result": {"TTL": 2}}
        succeeded = all(map(self._holds, body["compare"]))
        self._revision += 1
        responses = [self._apply(*each.popitem()) for each in map(dict, body["success" if succeeded else "failure"])]
        return {"succeeded": succeeded, "header": {"revision": self._revision}, "responses": responses}

    def _holds(self, condition: Json) -> bool:
        value, created = self.values.get(b64decode(condition["key"]), (None, 0))
        return bool(
            value == condition["value"] if "value" in condition else created == int(condition["create_revision"])
        )

    def _apply(self, kind: str, operation: Json) -> Json:
        first, end = b64decode(operation["key"]), b64decode(operation.get("range_end", ""))
        found = {key: self.values[key] for key in sorted(self.values) if key == first or first < key < end}
        if kind == "request_put":
            self.values[first] = operation["value"], found[first][1] if found else self._revision
        elif kind == "request_delete_range":
            self.values = {key: each for key, each in self.values.items() if key not in found}
        else:
            pairs = [
                {"key": b64encode(key), "value": b64encode(value), "create_revision": created}
                for key, (value, created) in found.items()
            ]
            return {"response_range": {"kvs": pairs}}
        return {}


@pytest.fixture
def etcd(monkeypatch: pytest.MonkeyPatch) -> FakeEtcd:
    monkeypatch.setattr(Etcd, "call", (fake := FakeEtcd()).call)
    return fake


@pytest.fixture
def cluster(tmp_path: Path) -> Cluster:
    return Rig(tmp_path, "a-b").cluster


@pytest.mark.parametrize(
    "changes", [{}, {"key": b"1"}, {"key": os.urandom(2 * PAGE_BYTES)}], ids=["proof", "entry", "pages"]
)
@pytest.mark.parametrize("leader_key", ["gone", "created again", "of another at the same revision"])
async def test_a_leader_that_has_lost_its_key_can_write_nothing(
    etcd: FakeEtcd, cluster: Cluster, changes: Changes, leader_key: str
) -> None:
    async with Ledger(cluster, next(iter(cluster.controllers))) as ledger:
        term = await ledger.campaign()
        await term.commit({"before": b"1"})
        claim, created = etcd.values.pop(LEADER)
        if leader_key != "gone":  # revisions repeat after a forced recovery
            etcd.values[LEADER] = (claim, created + 1) if leader_key == "created again" else (b"another 1", created)
        before = dict(etcd.values)
        with pytest.raises(Deposed):
            await term.commit(changes)
        assert etcd.values == before


async def test_the_first_leader_after_a_forced_recovery_hears_of_it_before_it_leads(
    etcd: FakeEtcd, cluster: Cluster
) -> None:
    applied: dict[str, bytes | None] = {}
    follower: Any = SimpleNamespace(warm=True, apply=applied.update)
    etcd.values[Keys("duecast").forced.encode()] = b"1234", 1
    async with Ledger(cluster, next(iter(cluster.controllers))) as ledger:
        await ledger.snapshot()
        await ledger.campaign(follower)
        assert applied == {RECOVERY_KEY: b"1234"}
