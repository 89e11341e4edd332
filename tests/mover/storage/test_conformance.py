"""What every kind of store must do. Each test runs with directories, and with buckets on a real server."""

import errno
import itertools
import os
import random
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from duecast.model.errors import Invalid
from duecast.mover.storage.buckets.client import Bucket
from duecast.mover.storage.interface import Copy, Damaged
from duecast.mover.storage.tree import Tree
from tests.mover.storage.media import CHUNK_BYTES, BucketSite, FolderSite, fill, lacking, land, read
from tests.mover.trees import TWINS, awkward_tree, describe, flip_bit, twin

FILES = {
    name: random.Random(name).randbytes(size_bytes)
    for name, size_bytes in {"large": 900_000, "a/b/tiny": 3, "a.b": 70, "a/k=1%2F2 #ü+": 5000, "empty": 0}.items()
}


@pytest.fixture(params=["folder", pytest.param("bucket", marks=pytest.mark.cluster)])
def site(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[FolderSite]:
    in_bucket = request.param == "bucket"
    with BucketSite(tmp_path, request.getfixturevalue("weed")) if in_bucket else FolderSite(tmp_path) as site:
        yield site


@pytest.fixture
def other(tmp_path: Path) -> Iterator[FolderSite]:
    with FolderSite(tmp_path) as other:
        yield other


@pytest.fixture
def original(other: FolderSite) -> Copy:
    return other.publish(FILES)


def flipped(data: bytes, offset: int) -> bytes:
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


def test_what_is_published_arrives_and_is_left_alone(site: FolderSite, other: FolderSite) -> None:
    published = site.publish(FILES)
    assert (published.location, published.footprint.replica.size_bytes) == (f"{site.root}/set", 0)
    assert site.store.publish(f"{site.root}/set/", None, CHUNK_BYTES) is published
    assert other.files(land(other, published).location) == FILES
    site.store.remove(published)
    site.store.sweep()
    assert (site.files(published.location), site.start()) == (FILES, [])


def test_a_single_file_lands_in_a_folder(site: FolderSite, other: FolderSite) -> None:
    site.publish(FILES)
    published = site.store.publish(f"{site.root}/set/large", None, CHUNK_BYTES)
    assert published.stored.dataset.name == "large"
    assert other.files(land(other, published).location) == {"large": FILES["large"]}


@pytest.mark.parametrize(
    "path", ["{root}-not", "{root}/../{name}-not", "{root}/no", "{root}/\0", "s3://x", "s3://else/x"]
)
def test_nothing_outside_the_roots_can_be_published(site: FolderSite, path: str) -> None:
    site.put(f"{site.root}-not/secret", b"secret")
    with pytest.raises(Invalid, match=r"^path"):
        site.store.publish(path.format(root=site.root, name=Path(site.root).name), None, CHUNK_BYTES)


@pytest.mark.parametrize("files", [FILES, {"huge": random.Random(1).randbytes(20_000_001)}], ids=["mixed", "huge"])
def test_a_replica_appears_whole_survives_a_restart_and_goes(
    site: FolderSite, other: FolderSite, files: dict[str, bytes]
) -> None:
    original = other.publish(files)
    copy = fill(site.store.create(original.manifest), original)
    assert not site.has_appeared(copy.location)
    copy.land(1.0)
    assert copy.location == f"{site.replicas}/{copy.stored.dataset.folder}"
    assert site.has_appeared(copy.location)
    assert site.files(copy.location) == files

    (copy,) = site.start()
    assert (copy.stored.landed, copy.has_replica, copy.has_vanished(), lacking(copy)) == (True, True, False, 0)
    site.store.remove(copy)
    assert site.start() == []
    site.store.sweep()
    assert not site.files(site.replicas)


def test_what_is_served_onward_is_exact_whatever_the_store_can_express(
    site: FolderSite, other: FolderSite, tmp_path: Path
) -> None:
    source = awkward_tree(Path(other.root), tiny_files=70)
    (source / "tiny\\1").write_text("not the same as tiny/1")
    replica = land(site, other.store.publish(other.root, None, CHUNK_BYTES))
    with FolderSite(tmp_path) as third:
        assert describe(Path(land(third, replica).location)) == describe(source)
    site.store.remove(replica)
    site.store.sweep()
    assert not site.files(site.replicas)


@pytest.mark.parametrize(
    "damage",
    [
        lambda site, top: site.put(f"{top}/large", flipped(FILES["large"], 500_000)),
        lambda site, top: site.put(f"{top}/large", FILES["large"][:100]),
        lambda site, top: site.put(f"{top}/large", FILES["large"] + b"more"),
        lambda site, top: site.put(f"{top}/a.b", b""),
        lambda site, top: site.delete(f"{top}/a/b/tiny"),
        lambda site, top: site.delete(f"{top}/empty"),
    ],
    ids=["flipped", "short", "long", "emptied", "deleted", "empty deleted"],
)
def test_a_damaged_replica_is_found_and_repaired(
    site: FolderSite, original: Copy, damage: Callable[[FolderSite, str], None]
) -> None:
    copy = land(site, original)
    damage(site, copy.location)
    assert lacking(copy)
    assert not copy.stored.landed
    assert site.files(land(site, original).location) == FILES
    assert not lacking(copy)


def test_what_a_user_added_to_a_replica_outlasts_a_repair_and_a_removal(site: FolderSite, original: Copy) -> None:
    copy, added = land(site, original), {"notes": b"mine", "a/b/more": b"mine too"}
    for name, data in added.items():
        site.put(f"{copy.location}/{name}", data)
    site.delete(f"{copy.location}/large")
    assert lacking(copy)
    assert site.files(land(site, original).location) == FILES | added
    site.store.remove(copy)
    site.start()
    site.store.sweep()
    assert site.files(copy.location) == added


def test_datasets_whose_folders_have_one_name_land_apart(site: FolderSite, other: FolderSite) -> None:
    Path(other.root).mkdir()
    sources = [other.store.publish(str(twin(Path(other.root, text), text)), "twin", CHUNK_BYTES) for text in TWINS]
    assert len({source.stored.dataset.folder for source in sources}) == 1
    first = land(site, sources[0])
    site.start()
    second = land(site, sources[1])
    assert [site.files(copy.location) for copy in (first, second)] == [{"number": text.encode()} for text in TWINS]
    site.start()
    site.store.remove(site.store.create(first.manifest))
    site.store.sweep()
    assert (site.files(first.location), lacking(site.store.create(second.manifest))) == ({}, 0)


def test_an_original_that_has_grown_is_not_the_dataset_but_still_has_all_its_chunks(site: FolderSite) -> None:
    published = site.publish(FILES)
    site.put(f"{site.root}/set/large", FILES["large"] + b"more")
    assert not published.land(1.0)
    assert published.land(1.0)
    assert site.files(published.location) == FILES
    assert site.files(f"{site.root}/set")["large"].endswith(b"more")


def test_a_changed_original_is_not_served_and_never_repaired(site: FolderSite, other: FolderSite) -> None:
    published, changed = site.publish(FILES), FILES | {"large": flipped(FILES["large"], 2 * CHUNK_BYTES)}
    replica = land(other, published)
    site.put(f"{site.root}/set/large", changed["large"])
    with pytest.raises(Damaged):
        read(published, 2)
    assert lacking(published) == 1
    assert site.files(land(site, replica).location) == FILES
    assert site.files(f"{site.root}/set") == changed


def test_damage_on_the_way_in_never_appears(site: FolderSite, original: Copy) -> None:
    copy = fill(site.store.create(original.manifest), original)
    flip_bit(next(site.folder.glob("store/datasets/*/*/large-0")), 0)
    copy.land(0.0 if isinstance(site, BucketSite) else 1.0)  # a bucket's landing needs no time for a check beforehand
    assert (copy.stored.landed, site.has_appeared(copy.location), lacking(copy)) == (False, False, 1)
    assert site.files(land(site, original).location) == FILES


def test_a_replica_that_is_removed_and_lands_again_at_once_stays(site: FolderSite, original: Copy) -> None:
    site.store.remove(land(site, original))
    copy = land(site, original)
    site.store.sweep()
    assert (site.files(copy.location), site.has_appeared(copy.location)) == (FILES, True)


@pytest.mark.parametrize("then", ["land", "remove"])
def test_a_crash_at_any_write_leaves_a_whole_replica_or_none(
    site: FolderSite, original: Copy, monkeypatch: pytest.MonkeyPatch, then: str
) -> None:
    def crashing(write: Callable[..., None]) -> Callable[..., None]:
        def instead(*arguments: object) -> None:
            if next(writes) >= crash_at:
                raise OSError(errno.ENOSPC, "crashed")
            write(*arguments)

        return instead

    for name in "fsync", "fdatasync":
        monkeypatch.setattr(os, name, crashing(lambda _: None))
    monkeypatch.setattr(Bucket, "write", crashing(Bucket.write))
    for step in itertools.count():
        writes, crash_at = itertools.count(), 10**9
        copy = fill(site.store.create(original.manifest), original)
        writes, crash_at = itertools.count(), step
        try:
            copy.land(1.0)
            break
        except OSError:
            crash_at = 10**9
        assert not site.has_appeared(copy.location) or site.files(copy.location) == FILES
        (copy,) = site.start()
        assert not lacking(copy)
        if then == "land":
            copy.land(1.0)
            assert (site.has_appeared(copy.location), site.files(copy.location)) == (True, FILES)
        site.store.remove(copy)
        site.store.sweep()
        assert not site.files(site.replicas)
    assert step > 10


@pytest.mark.parametrize("name", ["large", "a.b", "empty"])
@pytest.mark.parametrize("harm", ["changed", "deleted"])
def test_landing_again_finds_what_was_done_to_the_replica(
    site: FolderSite, original: Copy, name: str, harm: str
) -> None:
    copy = land(site, original)
    if harm == "deleted":
        site.delete(f"{copy.location}/{name}")
    else:
        site.put(f"{copy.location}/{name}", flipped(FILES[name] or b"?", 0))
    assert not copy.land(1.0)
    assert fill(copy, original).land(1.0)
    assert site.files(copy.location) == FILES


def test_landing_again_reads_no_file_of_a_replica_that_nobody_touched(
    site: FolderSite, original: Copy, monkeypatch: pytest.MonkeyPatch
) -> None:
    copy = land(site, original)
    monkeypatch.delattr(Tree, "read")
    assert copy.land(1.0)
