"""What blocks with hashes of their own are for: harmless late writers, cheap repairs, and work on all cores."""

import asyncio
import itertools
import os
import pickle
import random
import time
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, TypeVar

import pytest
from blake3 import blake3
from hypothesis import given
from hypothesis import strategies as st

from duecast.dataset.blocks import BLOCK_BYTES, ENTRY_BYTES, PACK, Cutter, encode_header
from duecast.dataset.listing import Entry, Kind
from duecast.lab.files import write_noise, write_tiny_files
from duecast.model.errors import Conflict
from duecast.mover.scheduler import Scheduler
from duecast.mover.state_machine.turns import Turns
from duecast.mover.storage import chunks, index, progress, scan
from duecast.mover.storage.disk import DiskStore, open_store
from duecast.mover.storage.interface import Copy, Damaged, Overtaken
from duecast.mover.storage.tree import Tree
from duecast.mover.workers import Workers
from tests.mover.storage.media import CHUNK_BYTES, fill, lacking, read, write
from tests.mover.trees import awkward_tree, describe, flip_bit

_T = TypeVar("_T")


@pytest.fixture
def source(tmp_path: Path) -> Iterator[DiskStore]:
    with open_store(tmp_path / "source", [tmp_path]) as store:
        yield store


@pytest.fixture
def target(tmp_path: Path) -> Iterator[DiskStore]:
    with open_store(tmp_path / "target", []) as store:
        yield store


@pytest.fixture
def original(source: DiskStore, tmp_path: Path) -> Copy:
    return source.publish(str(awkward_tree(tmp_path / "tree", tiny_files=5)), None, CHUNK_BYTES)


@pytest.fixture
def sharers(tmp_path: Path) -> Iterator[tuple[DiskStore, DiskStore]]:
    with (
        open_store(tmp_path / "shared", [], None, "one") as one,
        open_store(tmp_path / "shared", [], None, "two") as two,
    ):
        one.become_steward((1, 1))
        yield one, two


def as_job(work: Callable[[], _T]) -> _T:
    """As a mover runs it, with worker processes."""
    with closing(Workers()) as workers, closing(Scheduler(Turns(lambda _: 0.0, 60), workers)) as scheduler:
        while not workers.is_ready():
            time.sleep(0.01)
        return asyncio.run(scheduler.run(work, "promised"))


def count_reads(monkeypatch: pytest.MonkeyPatch) -> list[int]:
    """The size of each read from a tree."""
    sizes, real = list[int](), Tree.read

    def counted(tree: Tree, part: int, offset: int, size_bytes: int) -> bytes:
        sizes.append(size_bytes)
        return real(tree, part, offset, size_bytes)

    monkeypatch.setattr(Tree, "read", counted)
    return sizes


def cut(sizes: dict[int, int]) -> Cutter:
    cutter = Cutter()
    cutter.add(Entry(Kind.FOLDER, 0, 0, 0, 0, b""))
    for name, size_bytes in sorted(sizes.items()):
        cutter.add(Entry(Kind.PACKED, 1, 0, 0, size_bytes, b"%09d" % name))
    return cutter


@given(st.lists(st.integers(0, 300) | st.integers(0, 3 * BLOCK_BYTES), max_size=8), st.integers(10**5, 10**7))
def test_chunks_are_full_and_their_blocks_cover_every_part_once(sizes: list[int], chunk_bytes: int) -> None:
    cutter, ends = cut(dict(enumerate(sizes))), dict[int, int]()
    laid = list(cutter.chunks(chunk_bytes))
    for number, (blocks, header_bytes) in enumerate(laid, 1):
        size_bytes = header_bytes + sum(block.size_bytes for block in blocks)
        assert size_bytes == chunk_bytes or (number == len(laid) and size_bytes < chunk_bytes)
        assert 0 <= header_bytes - len(blocks) * ENTRY_BYTES <= ENTRY_BYTES
        for block in blocks:
            assert block.offset == ends.get(block.part, 0)
            assert 0 < block.size_bytes <= BLOCK_BYTES
            ends[block.part] = block.offset + block.size_bytes
    assert sum(ends.values()) == cutter.layout.listing_bytes + sum(sizes)


def test_one_added_small_file_changes_few_blocks() -> None:
    def packed(sizes: dict[int, int]) -> set[int]:
        return {block.size_bytes for blocks, _ in cut(sizes).chunks(2**50) for block in blocks if block.part == PACK}

    noise = random.Random(1)
    sizes = {2 * name: noise.randrange(20_000) for name in range(20_000)}
    assert len(packed(sizes)) > 100
    assert len(packed(sizes | {101: 7777}) - packed(sizes)) <= 3


def test_any_number_of_large_files_are_written_once() -> None:
    assert cut(dict.fromkeys(range(70_000), 1 << 18)).layout.pack_bytes == 0


def test_large_files_beyond_the_first_folder_land_too(
    original: Copy, target: DiskStore, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setattr(chunks, "FILES_PER_FOLDER", 1)
    copy = fill(target.create(original.manifest), original)
    inode = next(tmp_path.glob("target/datasets/*/*/1/large-1")).stat().st_ino
    assert copy.land(1.0)
    assert Path(copy.location, "huge").stat().st_ino == inode
    assert describe(Path(copy.location)) == describe(Path(original.location))


def test_a_late_writer_with_wrong_bytes_harms_nothing(original: Copy, sharers: tuple[DiskStore, DiskStore]) -> None:
    copy, other = (store.create(original.manifest) for store in sharers)
    with closing(pickle.loads(pickle.dumps(other.sink(3)))) as late:
        fill(copy, original)
        data = read(original, 3)
        with pytest.raises(Damaged):
            late.write(data[:1000] + bytes(len(data) - 1000))
    assert copy.land(0.0)
    assert describe(Path(copy.location)) == describe(Path(original.location))


def test_a_forged_header_vouches_for_no_block(original: Copy, target: DiskStore) -> None:
    chunk = original.manifest.chunk(3)
    blocks = chunk.blocks(read(original, 3)[: chunk.header_bytes])
    forged = [block._replace(digest=blake3(bytes(block.size_bytes)).digest()) for block in blocks]
    copy = target.create(original.manifest)
    with pytest.raises(Damaged):
        write(copy, 3, encode_header(forged, chunk.header_bytes), bytes(chunk.size_bytes - chunk.header_bytes))
    assert not copy.stored.held


def test_a_new_name_is_durable_before_anything_rests_on_it(
    original: Copy, target: DiskStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    copy, durable, fsync = target.create(original.manifest), set[Path](), os.fsync
    replica = Path(copy.location)
    [staging] = replica.parent.parent.glob("datasets/*/staging-*")

    def note_names(file: int) -> None:
        if (path := Path(f"/proc/self/fd/{file}").readlink()).is_dir():
            durable.update(path.iterdir())
        fsync(file)

    monkeypatch.setattr(os, "fsync", note_names)
    for number in range(original.manifest.chunks):
        write(copy, number, read(original, number))
        assert durable >= set(staging.iterdir())
    assert copy.land(0.0)
    assert replica in durable


@pytest.mark.parametrize("meanwhile", ["landed", "removed and made again"])
@pytest.mark.parametrize("stopped_before", ["write", "confirm"])
def test_a_late_writer_claims_nothing(
    original: Copy, sharers: tuple[DiskStore, DiskStore], meanwhile: str, stopped_before: str
) -> None:
    steward = sharers[0]
    copy, other = (store.create(original.manifest) for store in sharers)
    with closing(other.sink(3)) as late:
        steps: list[Callable[[], None]] = [lambda: late.write(read(original, 3)), late.commit, lambda: other.confirm(8)]
        while len(steps) > (3 if stopped_before == "write" else 1):
            steps.pop(0)()
        if meanwhile == "landed":
            assert fill(copy, original).land(0.0)
        else:
            steward.remove(copy)
            copy = steward.create(original.manifest)
        before = copy.stored
        with pytest.raises(Overtaken):
            [step() for step in steps]
    for store in sharers:
        seen = store.reload(before.dataset.id)
        assert seen
        assert seen.stored == before
    assert meanwhile != "landed" or not lacking(copy)


def test_a_mover_that_checks_its_chunks_while_another_lands_them_takes_nothing_for_damage(
    original: Copy, sharers: tuple[DiskStore, DiskStore], monkeypatch: pytest.MonkeyPatch
) -> None:
    copy, other = (store.create(original.manifest) for store in sharers)
    fill(other, original)

    def land_first(*terms: Any) -> bytes:
        monkeypatch.undo()
        assert copy.land(0.0)
        return chunks.read_block(*terms)

    monkeypatch.setattr(chunks, "read_block", land_first)
    other.recheck()
    sharers[0].reload(original.stored.dataset.id)
    assert (copy.stored.landed, other.stored.landed) == (True, True)


def test_movers_that_share_a_store_each_write_some_chunks(original: Copy, sharers: tuple[DiskStore, DiskStore]) -> None:
    copies, dataset = [store.create(original.manifest) for store in sharers], original.stored.dataset
    for chunk in range(dataset.chunks):
        write(copies[chunk % 2], chunk, read(original, chunk))
    copies[0].discard(1 << 1)
    assert not copies[0].land(0.0)
    assert sharers[1].reload(dataset.id) is copies[1]
    write(copies[1], 1, read(original, 1))
    serving = copies[1].source(5).read()
    header = next(serving)
    assert copies[0].land(0.0)
    assert header + b"".join(serving) == read(original, 5)
    assert describe(Path(copies[0].location)) == describe(Path(original.location))


@pytest.mark.parametrize("is_touched", [False, True])
def test_a_restart_hashes_only_a_replica_that_has_been_touched(
    original: Copy, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_touched: bool
) -> None:
    with open_store(tmp_path / "target", []) as target:
        copy = fill(target.create(original.manifest), original)
        assert copy.land(0.0)
    time.sleep(0.02)  # a file's times may not change within one tick of the kernel's clock
    if is_touched:
        flip_bit(Path(copy.location, "huge"), 700_000)
    reads = count_reads(monkeypatch)
    with open_store(tmp_path / "target", []) as target:
        [copy], _ = target.recover()
        copy.recheck()
        assert (bool(reads), copy.stored.landed) == (is_touched, not is_touched)


@pytest.mark.parametrize("has_a_users_link", [False, True])
def test_a_rotten_chunk_is_mended_where_it_is(
    original: Copy, target: DiskStore, tmp_path: Path, has_a_users_link: bool
) -> None:
    copy = fill(target.create(original.manifest), original)
    assert copy.land(0.0)
    top = Path(copy.location)
    flip_bit(top / "huge", 700_000)
    if has_a_users_link:
        (tmp_path / "mine").hardlink_to(top / "huge")
    inodes, rotten = {path: path.lstat().st_ino for path in top.rglob("*")}, (top / "huge").read_bytes()
    assert lacking(copy) == 1
    assert fill(copy, original).land(0.0)
    assert (describe(top), lacking(copy)) == (describe(Path(original.location)), 0)
    if has_a_users_link:
        assert (tmp_path / "mine").read_bytes() == rotten
    else:
        assert inodes == {path: path.lstat().st_ino for path in top.rglob("*")}


def test_a_repair_in_place_does_not_pass_over_damage_that_came_later(original: Copy, target: DiskStore) -> None:
    copy = fill(target.create(original.manifest), original)
    assert copy.land(0.0)
    flip_bit(Path(copy.location, "huge"), 700_000)
    assert lacking(copy) == 1
    time.sleep(0.02)
    flip_bit(Path(copy.location, "huge"), 100_000)
    assert not fill(copy, original).land(0.0)
    assert fill(copy, original).land(0.0)
    assert describe(Path(copy.location)) == describe(Path(original.location))


@pytest.mark.parametrize("meanwhile", ["nothing", "the record is torn", "the file is edited"])
def test_publishing_goes_on_after_a_restart(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, meanwhile: str) -> None:
    path, real, batches = write_noise(tmp_path / "file", 2_000_000), scan._hash_blocks, itertools.count()
    monkeypatch.setattr(progress, "MIN_SAVED_BYTES", 0)
    with open_store(tmp_path / "store", [tmp_path]) as store, monkeypatch.context() as patch:

        def stop_late(*terms: object) -> object:
            if next(batches) == 10:
                assert 0.7 < store.jobs[0].done_bytes / store.jobs[0].size_bytes < 0.9
                store.close()
            return real(*terms)  # type: ignore[arg-type]

        patch.setattr(scan, "_hash_blocks", stop_late)
        with pytest.raises(Conflict, match="stopping"):
            store.publish(str(path), None, 10_000)
    time.sleep(0.02)
    if meanwhile != "nothing":
        flip_bit(path if meanwhile == "the file is edited" else next(tmp_path.glob("store/progress/*")), 2000)
    with open_store(tmp_path / "fresh", [tmp_path]) as fresh, open_store(tmp_path / "store", [tmp_path]) as store:
        expected, reads = fresh.publish(str(path), None, 10_000).manifest, count_reads(monkeypatch)
        assert store.publish(str(path), None, 10_000).manifest == expected
    assert (sum(reads) < 500_000) == (meanwhile == "nothing")


def test_verifying_goes_on_after_a_restart_and_then_starts_afresh(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path, real, checks = write_noise(tmp_path / "file", 2_000_000), chunks.read_block, itertools.count()
    monkeypatch.setattr(progress, "MIN_SAVED_BYTES", 0)
    with open_store(tmp_path / "store", [tmp_path]) as store, monkeypatch.context() as patch:
        copy = store.publish(str(path), None, 20_000)
        patch.setattr(chunks, "read_block", lambda *terms: store.close() if next(checks) == 80 else real(*terms))
        with pytest.raises(Overtaken):
            lacking(copy)
    with open_store(tmp_path / "store", [tmp_path]) as store:
        [copy], reads = store.recover()[0], count_reads(monkeypatch)
        assert not lacking(copy)
        assert 400_000 < sum(reads) < 500_000
        assert not lacking(copy)
        assert sum(reads) > 2_400_000


@pytest.mark.parametrize("harm", [None, "an early file", "the pack"])
def test_small_files_are_created_by_workers_while_the_rest_arrives(
    source: DiskStore, target: DiskStore, tmp_path: Path, harm: str | None
) -> None:
    tree = write_tiny_files(awkward_tree(tmp_path / "tree"), index.MANY_FILES + 1000, 200)
    original = as_job(lambda: source.publish(str(tree), None, CHUNK_BYTES))
    with open_store(tmp_path / "serial", [tree]) as serial:
        assert serial.publish(str(tree), None, CHUNK_BYTES).manifest == original.manifest
    copy = target.create(original.manifest)
    for chunk in range(4):
        write(copy, chunk, read(original, chunk))
    assert copy.can_prepare
    as_job(copy.prepare)
    early = sorted(tmp_path.glob("target/scrap/*/0/*"))
    assert (len(early), copy.can_prepare, Path(copy.location).exists()) == (1000, False, False)
    inode = early[0].stat().st_ino
    fill(copy, original)
    time.sleep(0.02)
    if harm:
        flip_bit(early[0], 0) if harm == "an early file" else flip_bit(next(tmp_path.glob("**/pack-0")), 1_000_000)
        with suppress(Damaged):
            assert not as_job(lambda: copy.land(0.0))
        assert not os.path.lexists(copy.location)
        fill(copy, original)
    assert as_job(lambda: copy.land(0.0))
    assert describe(Path(copy.location)) == describe(tree)
    assert harm or Path(copy.location, "0", early[0].name).stat().st_ino == inode


def test_the_replica_of_an_old_store_is_adopted_where_it_lies(
    original: Copy, target: DiskStore, tmp_path: Path
) -> None:
    """A replica is a plain tree in either format."""
    old = fill(target.create(original.manifest), original)
    assert old.land(0.0)
    with open_store(tmp_path / "new", [tmp_path / "target" / "replicas"]) as store:
        adopted = store.publish(old.location, original.stored.dataset.name, CHUNK_BYTES)
        assert (adopted.stored, adopted.location) == (original.stored, old.location)
