"""What only a bucket can do wrong, and buckets on a running cluster. The rest is in store/test_conformance.py."""

import asyncio
import json
import os
import shutil
import subprocess
import sys
import time
import tomllib
from functools import partial
from pathlib import Path

import pytest
import tomli_w

from duecast.lab.records import read_record
from duecast.model.errors import Conflict, Invalid
from duecast.model.resources import Space
from duecast.mover.scheduler import Scheduler
from duecast.mover.state_machine.space import Footprint
from duecast.mover.state_machine.turns import Turns
from duecast.mover.storage.buckets.client import Bucket
from duecast.mover.storage.buckets.tree import REQUESTS_AT_ONCE
from duecast.mover.storage.copy import DiskCopy
from duecast.mover.storage.interface import Damaged
from tests.cluster.fixtures import Labs, backbone, eventually
from tests.mover.rig import Rig, until
from tests.mover.storage.media import BucketSite, FolderSite, fill, lacking, land
from tests.mover.weed import Weed

pytestmark = pytest.mark.cluster


def test_a_bucket_that_garbles_what_it_is_given_gets_no_marker(
    weed: Weed, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    write = Bucket.write
    with FolderSite(tmp_path) as source, BucketSite(tmp_path, weed) as site:
        original = source.publish({"file": b"right"})
        copy = fill(site.store.create(original.manifest), original)
        with monkeypatch.context() as patch:
            patch.setattr(Bucket, "write", lambda bucket, key, data: write(bucket, key, data.upper()))
            with pytest.raises(Damaged, match="does not give back"):
                copy.land(1.0)
        assert not site.has_appeared(copy.location)
        assert site.files(land(site, original).location) == {"file": b"right"}
        assert copy.footprint == Footprint(
            Space(4 * 4096, 6)
        )  # its folder, manifest, held, origin, listing and headers
        assert json.loads(weed.get(f"{copy.location}.complete"))["id"] == copy.stored.dataset.id
        weed.delete(f"{copy.location}.complete")
        assert (copy.has_vanished(), lacking(copy)) == (True, 1)


def test_an_object_that_changes_while_it_is_hashed_is_refused(
    weed: Weed, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    read = Bucket.read

    def meddle(bucket: Bucket, key: str, offset: int, size_bytes: int) -> bytes:
        weed.objects.put(key, b"after!")
        return read(bucket, key, offset, size_bytes)

    monkeypatch.setattr(Bucket, "read", meddle)
    with BucketSite(tmp_path, weed) as site, pytest.raises(Conflict, match="changed"):
        site.publish({"file": b"before"})


def test_wrong_credentials_or_settings_lose_nothing(weed: Weed, tmp_path: Path) -> None:
    with FolderSite(tmp_path) as source, BucketSite(tmp_path, weed) as site:
        land(site, source.publish({"file": b"right"}))
        (tmp_path / "wrong").write_text('access_key_id = "x"\nsecret_access_key = "y"')
        right, site.s3 = site.s3, weed.settings() | {"credentials_file": str(tmp_path / "wrong")}
        with pytest.raises(OSError, match="403"):
            lacking(*site.start())
        root, site.root, site.s3 = site.root, "data", None
        with pytest.raises(Conflict, match="no `s3` table"):
            site.start()
        site.root, site.s3 = root, right
        assert site.start()[0].stored.landed


@pytest.mark.parametrize(
    ("table", "field"),
    [
        ({"roots": ["s3://bucket/data"]}, r"s3: is needed"),
        ({"roots": ["s3://bucket/../data"], "s3": {}}, "roots"),
        ({"s3": {"endpoint": "host:9000"}}, "endpoint"),
        ({"s3": {"replicas": "s3://bucket"}}, "rate"),
        ({"s3": {"replicas": "s3://bucket", "rate": "1GB/s"}}, "two sites"),
    ],
)
def test_mistakes_in_the_cluster_file_are_named(tmp_path: Path, table: dict[str, object], field: str) -> None:
    with pytest.raises(Invalid, match=field):
        Rig(tmp_path, "a-b", sites={"a": table, "b": table})


def test_other_movers_never_load_obstore() -> None:
    code = "import sys, duecast.mover.daemon; sys.exit('obstore' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


async def test_a_bucket_that_hangs_holds_up_nothing_else_and_loses_nothing(weed: Weed, tmp_path: Path) -> None:
    root = weed.new_prefix()
    weed.put(f"{root}/file", content := os.urandom(500_000))
    rig = Rig(tmp_path, "a-b a-c", sites={"a": {"roots": ["data", root], "s3": weed.settings()}})
    try:
        await rig.start_leader()
        await rig.start("a", "b", "c")
        in_bucket, on_disk = await rig.publish("a", root), await rig.publish_noise("a", 500_000)
        with weed.frozen():
            await rig.order("b", in_bucket, "a")
            await asyncio.sleep(0.5)
            await rig.order("c", on_disk, "a")
            await until(lambda: rig.landed("c", on_disk))
            assert rig.landed("a", in_bucket), "the disk's copy had to wait for the bucket's timeout"
            await until(lambda: not rig.held("a", in_bucket), 30)
            assert "cannot use bucket" in rig.troubles("a")
        await until(lambda: rig.landed("a", in_bucket) and rig.landed("b", in_bucket))
        assert (rig.replica("b", in_bucket) / "file").read_bytes() == content
    finally:
        await rig.close()


def test_a_user_copies_from_bucket_to_bucket_and_onward(labs: Labs, weed: Weed) -> None:
    lab = labs.make(backbone("a-b b-c"), shaped=False, controllers=1, members=1)
    root, replicas = weed.new_prefix(), weed.new_prefix()
    file = tomllib.loads(lab.layout.daemons_file.read_text())
    file["sites"][0] |= {"roots": [root], "s3": weed.settings()}
    file["sites"][1] |= {"s3": weed.settings(replicas)}
    lab.layout.daemons_file.write_text(tomli_w.dumps(file))
    lab.reread_cluster_file()
    lab.start()

    def duecast(*arguments: str) -> str:
        command = [str(Path(sys.executable).with_name("duecast")), *arguments]
        done = subprocess.run(command, env=os.environ | lab.environment(), capture_output=True, text=True, check=False)
        assert not done.returncode, done.stdout + done.stderr
        return done.stdout

    files = {"weights/0.bin": os.urandom(3_000_000), "config.json": b"{}"}
    for name, data in files.items():
        weed.put(f"{root}/model/{name}", data)
    duecast("copy", f"a:{root}/model", "--to", "b", "--within", "60s")
    dataset = lab.client.dataset("model").dataset
    assert {name: weed.get(f"{replicas}/{dataset.folder}/{name}") for name in files} == files
    assert f"{dataset.folder}.complete" in weed.below(replicas)

    duecast("remove", "model", "--at", "a", "--yes")
    restarted_s = time.time()
    lab.daemons.restart("b")
    eventually(
        lambda: any(
            line["event"] == "orders" and line["t"] > restarted_s for line in read_record(lab.layout.record("b"))
        ),
        30,
    )
    duecast("submit", "model", "--to", "c", "--within", "60s", "--wait")
    assert {name: (lab.layout.replica("c", dataset) / name).read_bytes() for name in files} == files
    assert json.loads(duecast("verify", "model", "--at", "b", "--json"))[0]["path"] == f"{replicas}/{dataset.folder}"

    duecast("remove", "model", "--at", "b", "--yes")
    eventually(lambda: not weed.below(replicas), 30, "the deletion")
    assert weed.below(f"{root}/model") == sorted(files)


async def test_an_upload_stands_still_while_an_earlier_promise_runs(
    weed: Weed, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Small files and a large one go different ways."""
    scheduler, reads, read = Scheduler(Turns(float, 60)), [], DiskCopy._read_parts

    def slow_read(copy: DiskCopy, part: int, offset: int, size_bytes: int) -> bytes:
        reads.append(offset)
        time.sleep(0.02 if size_bytes > 1 else 0.1)
        return read(copy, part, offset, size_bytes)

    def reads_meanwhile() -> int:
        before = len(reads)
        time.sleep(1)
        return len(reads) - before

    monkeypatch.setattr(DiskCopy, "_read_parts", slow_read)
    with FolderSite(tmp_path) as source, BucketSite(tmp_path, weed) as site:
        for files in {"large": bytes(50 << 20)}, {f"small-{number}": b"x" for number in range(200)}:
            shutil.rmtree(source.root, ignore_errors=True)
            original = source.publish(files)
            copy = fill(site.store.create(original.manifest), original)
            reads.clear()
            landing = asyncio.create_task(scheduler.run(partial(copy.land, 0.0), "200"))
            await until(lambda: reads)
            assert await scheduler.run(reads_meanwhile, "100") <= REQUESTS_AT_ONCE
            assert await landing
    scheduler.close()
