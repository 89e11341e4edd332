import errno
import itertools
import os
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

from duecast.dataset.blocks import BLOCK_BYTES
from duecast.lab.files import dataset_bytes
from duecast.model.chunks import span
from duecast.model.errors import Conflict, Invalid
from duecast.mover.storage import chunks, index, scan, syncing
from duecast.mover.storage.disk import DiskStore, open_store
from duecast.mover.storage.files import delete_tree
from duecast.mover.storage.interface import Copy, Damaged, Overtaken
from duecast.mover.storage.tree import FolderTree
from tests.mover.storage.media import CHUNK_BYTES, fill, lacking, read
from tests.mover.trees import awkward_tree, describe, flip_bit


@pytest.fixture
def root(tmp_path: Path) -> Path:
    (tmp_path / "root").mkdir()
    return tmp_path / "root"


@pytest.fixture
def store(tmp_path: Path, root: Path) -> Iterator[DiskStore]:
    with open_store(tmp_path / "source", [root]) as store:
        yield store


@pytest.fixture
def original(store: DiskStore, root: Path) -> Copy:
    return store.publish(str(awkward_tree(root / "tree", tiny_files=5)), None, CHUNK_BYTES)


@pytest.fixture
def copy(tmp_path: Path, original: Copy) -> Iterator[Copy]:
    """Whole, at another site, and not landed yet."""
    with open_store(tmp_path / "target", []) as target:
        yield fill(target.create(original.manifest), original)


def test_publishing_copies_nothing_and_a_single_file_has_a_known_overhead(store: DiskStore, root: Path) -> None:
    (root / "one.bin").write_bytes(bytes(1_000_000))
    published = store.publish(str(root / "one.bin"), None, CHUNK_BYTES)
    dataset = published.stored.dataset
    assert (dataset.name, dataset.size_bytes) == ("one.bin", dataset_bytes("one.bin", 1_000_000, CHUNK_BYTES))
    assert sum(path.stat().st_size for path in root.parent.glob("source/**/*") if path.is_file()) < 1500
    assert (published.footprint.replica.size_bytes, dataset.packed_bytes) == (0, 0)


@pytest.mark.parametrize("tiny_files", [None, 0, 300])
def test_a_replica_equals_its_source(store: DiskStore, root: Path, tiny_files: int | None) -> None:
    source = store.publish(str(root if tiny_files is None else awkward_tree(root, tiny_files)), "n", CHUNK_BYTES)
    with open_store(root.parent / "target", []) as target:
        copy = fill(target.create(source.manifest), source)
        copy.land(1.0)
        assert describe(Path(copy.location)) == describe(root)
        assert (copy.stored.landed, lacking(copy)) == (True, 0)
        target.remove(copy)
        target.sweep()
    assert not list(root.parent.glob("target/*/*"))


@pytest.mark.parametrize(
    "path", ["{root}/../secret", "{root}/link", "{root}-not", "{root}/no", "{root}/pipe", "x", "/\0"]
)
def test_only_real_things_under_the_roots_can_be_published(store: DiskStore, root: Path, path: str) -> None:
    for outside in "secret", "root-not":
        (root.parent / outside).write_text("secret")
    (root / "link").symlink_to("../secret")
    os.mkfifo(root / "pipe")
    with pytest.raises(Invalid, match=r"^path"):
        store.publish(path.format(root=root), None, CHUNK_BYTES)
    assert not list(root.parent.glob("source/datasets/*"))


@pytest.mark.parametrize("swapped", ["in", "in/file", "."])
def test_a_link_swapped_in_later_leaks_nothing(store: DiskStore, root: Path, swapped: str) -> None:
    for top, byte in (root / "tree", b"p"), (root.parent / "secret", b"s"):
        (top / "in").mkdir(parents=True)
        (top / "in" / "file").write_bytes(byte * 3 * BLOCK_BYTES)
    published = store.publish(str(root / "tree"), None, 10**9)
    delete_tree(root / "tree" / swapped)
    (root / "tree" / swapped).symlink_to(root.parent / "secret" / swapped)
    given = list[bytes]()
    with pytest.raises(Damaged):
        given.extend(published.source(0).read())
    assert b"s" * 100 not in b"".join(given)


def test_a_file_that_changes_while_it_is_hashed_is_refused(
    store: DiskStore, root: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    class Meddled(FolderTree):
        def read(self, part: int, offset: int, size_bytes: int) -> bytes:
            (root / "file").write_bytes(b"after!")
            return super().read(part, offset, size_bytes)

    (root / "file").write_bytes(b"before")
    os.utime(root / "file", (1, 1))
    monkeypatch.setattr(scan, "FolderTree", Meddled)
    with pytest.raises(Conflict, match="changed"):
        store.publish(str(root), None, CHUNK_BYTES)


@pytest.mark.parametrize(
    "meddle",
    [
        lambda top: flip_bit(top / "in" / "file", 0),
        lambda top: (top / "new").touch(),
        lambda top: (top / "in").chmod(0o700),
    ],
    ids=["edited with its time kept", "file added", "mode changed"],
)
def test_a_tree_that_changes_once_it_has_been_hashed_is_refused(
    store: DiskStore, root: Path, monkeypatch: pytest.MonkeyPatch, meddle: Callable[[Path], None]
) -> None:
    def hash_and_meddle(*terms: Any) -> object:
        hashes = real(*terms)
        time.sleep(0.02)  # a file's times may not change within one tick of the kernel's clock
        meddle(root)
        return hashes

    (root / "in").mkdir(0o755)
    (root / "in" / "file").write_bytes(b"before")
    real = scan.Hasher.manifest
    monkeypatch.setattr(scan.Hasher, "manifest", hash_and_meddle)
    with pytest.raises(Conflict, match="changed"):
        store.publish(str(root), None, CHUNK_BYTES)


def test_a_followed_link_that_is_turned_outside_the_roots_leaks_nothing(store: DiskStore, root: Path) -> None:
    for path in root / "blob", root.parent / "secret":
        path.write_bytes(bytes(3 * BLOCK_BYTES))
    (link := root / "tree" / "link").parent.mkdir()
    link.symlink_to("../blob")
    published = store.publish(str(link.parent), None, 10**9, "follow")
    assert read(published, 0)
    link.unlink()
    link.symlink_to("../../secret")
    with pytest.raises(Damaged):
        read(published, 0)


def test_no_byte_of_a_damaged_block_is_ever_given_out(store: DiskStore, root: Path) -> None:
    (root / "file").write_bytes(bytes(3 * BLOCK_BYTES))
    blocks = store.publish(str(root), None, 10**9).source(0).read()
    flip_bit(root / "file", 2 * BLOCK_BYTES - 1)
    assert [next(blocks) for _ in range(3)][-1] == bytes(BLOCK_BYTES)  # after the header and the listing
    with pytest.raises(Damaged):
        next(blocks)


def test_an_original_that_comes_back_is_held_again(original: Copy, root: Path) -> None:
    (root / "tree").rename(root / "away")
    assert original.has_vanished()
    assert lacking(original) == original.stored.dataset.chunks
    (root / "away").rename(root / "tree")
    assert (lacking(original), original.stored.landed) == (0, True)


def test_a_bit_that_flips_before_the_landing_stops_it(copy: Copy, original: Copy, tmp_path: Path) -> None:
    flip_bit(next(tmp_path.glob("target/datasets/*/*/large-0")), 0)
    copy.land(1.0)
    assert copy.stored.held == span(1, copy.stored.dataset.chunks)
    assert not Path(copy.location).exists()


@pytest.mark.parametrize(
    "damage",
    [
        lambda top: flip_bit(top / "huge", 700_000),
        lambda top: flip_bit(top / "tiny" / "3", 0),
        lambda top: (top / "nothing").unlink(),
        lambda top: (top / "nothing").write_text("something"),
        lambda top: shutil.rmtree(top / "deep"),
        lambda top: flip_bit(next(top.parent.parent.glob("datasets/*/listing")), 30),
        delete_tree,
    ],
)
def test_a_damaged_replica_is_repaired(copy: Copy, original: Copy, damage: Callable[[Path], None]) -> None:
    copy.land(1.0)
    damage(Path(copy.location))
    assert lacking(copy)
    assert not copy.stored.landed
    fill(copy, original).land(1.0)
    assert copy.stored.landed
    assert describe(Path(copy.location)) == describe(Path(original.location))


def test_a_repair_never_touches_an_original(copy: Copy, original: Copy, root: Path) -> None:
    good = describe(root / "tree")
    flip_bit(root / "tree" / "huge", 700_000)
    changed = describe(root / "tree")
    assert lacking(original) == 1
    fill(original, copy).land(1.0)
    assert (describe(root / "tree"), describe(Path(original.location))) == (changed, good)


def test_a_removal_makes_room_on_a_full_disk_even_if_the_replica_was_edited(
    original: Copy, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def full(*_: object, dir_fd: int | None = None) -> None:
        raise OSError(errno.ENOSPC if dir_fd else errno.EEXIST, "full")

    with open_store(tmp_path / "target", []) as target:
        copy = fill(target.create(original.manifest), original)
        assert copy.land(1.0)
        Path(copy.location, "-rf").write_text("edited")
        monkeypatch.setattr(os, "mkdir", full)
        target.remove(copy)
        target.sweep()
    assert [path.read_text() for path in Path(copy.location).iterdir()] == ["edited"]


def test_a_removal_in_the_middle_of_a_check_is_not_taken_for_damage(
    original: Copy, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with open_store(tmp_path / "target", []) as target:
        copy = fill(target.create(original.manifest), original)
        assert copy.land(1.0)
        monkeypatch.setattr(FolderTree, "has_its_shape", lambda _: target.remove(copy))
        with pytest.raises(Overtaken):
            copy.verify(copy.stored.dataset.whole)
        assert copy.stored.held == copy.stored.dataset.whole  # which the record then gives as dropped


@pytest.mark.parametrize("unwritten_bytes", [0, 10**10])
def test_a_landing_syncs_each_of_its_own_files_rather_than_wait_for_all_that_others_have_written(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, unwritten_bytes: int
) -> None:
    tree, synced, landed = awkward_tree(tmp_path / "tree", tiny_files=200), set[int](), threading.Event()
    with open_store(tmp_path / "source", [tree]) as source, open_store(tmp_path / "target", []) as target:
        original = source.publish(str(tree), None, CHUNK_BYTES)
        copy = fill(target.create(original.manifest), original)
        monkeypatch.setattr(syncing, "unwritten_bytes", lambda: unwritten_bytes)
        monkeypatch.setattr(syncing, "sync_filesystem", lambda _: landed.wait(20))
        monkeypatch.setattr(os, "fsync", lambda file: synced.add(os.fstat(file).st_ino))
        assert copy.land(1.0)
        landed.set()
    top = Path(copy.location)
    assert synced >= {path.stat().st_ino for path in (top, *top.rglob("*")) if not path.is_symlink()}


@pytest.mark.parametrize("hindrance", ["a busy disk", "a file that cannot be opened"])
def test_a_tree_whose_files_cannot_be_synced_one_by_one_is_synced_with_the_whole_file_system(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, hindrance: str
) -> None:
    def entries(_: Path) -> Iterator[tuple[bytes, int]]:
        if hindrance == "a busy disk":
            ended.wait(20)
        else:
            raise PermissionError
        yield from ()

    ended, synced = threading.Event(), list[int]()
    monkeypatch.setattr(syncing, "_entries", entries)
    monkeypatch.setattr(syncing, "sync_filesystem", synced.append)
    syncing.sync_tree(tmp_path, files=1)
    ended.set()
    assert synced


def test_a_crash_at_any_sync_leaves_a_whole_replica_or_none_and_loses_no_chunk(
    original: Copy, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def sync(_: int) -> None:
        if next(syncs) >= crash_at:
            raise OSError(errno.ENOSPC, "crashed")

    for name in "fsync", "fdatasync":
        monkeypatch.setattr(os, name, sync)
    for step in itertools.count():
        folder, syncs, crash_at = tmp_path / "target", itertools.count(), 10**9
        with open_store(folder, []) as target:
            copy = fill(target.create(original.manifest), original)
            syncs, crash_at = itertools.count(), step
            try:
                copy.land(1.0)
                break
            except OSError:
                crash_at = 10**9
        assert all(describe(path) == describe(Path(original.location)) for path in folder.glob("replicas/*"))
        with open_store(folder, []) as target:
            (copy,), _ = target.recover()
            assert lacking(copy) == 0
            copy.land(1.0)
        assert describe(Path(copy.location)) == describe(Path(original.location))
        delete_tree(folder)
    assert step > 10


def test_a_restart_trusts_neither_a_damaged_manifest_nor_damaged_orders(original: Copy, tmp_path: Path) -> None:
    with open_store(tmp_path / "target", []) as target:
        target.create(original.manifest)
        target.save_orders(b"orders")
        assert target.load_orders() == b"orders"
        with pytest.raises(Conflict, match="another mover"), open_store(tmp_path / "target", []):
            pass
    flip_bit(next(tmp_path.glob("target/datasets/*/manifest")), 100)
    flip_bit(tmp_path / "target" / "orders", 34)
    with open_store(tmp_path / "target", []) as target:
        copies, losses = target.recover()
        assert (copies, len(losses), target.load_orders()) == ([], 1, None)


@pytest.mark.parametrize("other", ["format-1", "format-3"])
def test_a_store_of_another_format_is_refused_and_left_alone(original: Copy, tmp_path: Path, other: str) -> None:
    with open_store(folder := tmp_path / "target", []) as target:
        fill(target.create(original.manifest), original).land(1.0)
    (folder / "format-2").rename(folder / other)
    before = describe(folder)
    with pytest.raises(Invalid, match=f"has {other}, and this mover reads format-2"), open_store(folder, []):
        pass
    assert describe(folder) == before


@pytest.mark.parametrize(("page_entries", "pack_file_bytes"), [(1, 1), (2, 1000), (7, 4096)])
def test_pages_of_the_index_and_files_of_the_pack_change_nothing(
    store: DiskStore, root: Path, monkeypatch: pytest.MonkeyPatch, page_entries: int, pack_file_bytes: int
) -> None:
    awkward_tree(root, tiny_files=min(pack_file_bytes, 150))
    with open_store(root.parent / "plain", [root]) as plain:
        expected = plain.publish(str(root), "n", CHUNK_BYTES).manifest
    monkeypatch.setattr(index, "PAGE_ENTRIES", page_entries)
    monkeypatch.setattr(chunks, "PACK_FILE_BYTES", pack_file_bytes)
    source = store.publish(str(root), "n", CHUNK_BYTES)
    assert source.manifest == expected
    with open_store(root.parent / "target", []) as target:
        copy = fill(target.create(source.manifest), source)
        assert max(path.stat().st_size for path in root.parent.glob("target/datasets/*/*/pack*")) == pack_file_bytes
        assert copy.land(1.0)
        assert describe(Path(copy.location)) == describe(root)
        assert not list(root.parent.glob("target/datasets/*/*/pack*"))


def test_a_listing_that_changes_after_it_was_checked_is_not_followed(original: Copy, root: Path) -> None:
    list(original.source(1).read())
    index._files_on.cache_clear()
    listing = next(root.parent.glob("source/datasets/*/listing"))
    before = listing.stat()
    listing.write_bytes(listing.read_bytes().replace(b"deep", b"../."))
    os.utime(listing, ns=(before.st_atime_ns, before.st_mtime_ns))
    with pytest.raises(Damaged, match="listing has changed"):
        list(original.source(1).read())
