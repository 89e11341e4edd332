"""Manifests, listings and messages come from other machines. Whatever they hold, the worst is a clear error."""

import contextlib
import io
import tempfile
from pathlib import Path

import msgspec
import pytest
from blake3 import blake3
from hypothesis import given, settings
from hypothesis import strategies as st

from duecast.dataset.blocks import PACK, Block, encode_header
from duecast.dataset.listing import Entry, Kind, Layout, read_listing
from duecast.dataset.manifest import ROW, Manifest, decode_manifest
from duecast.model.errors import Invalid
from duecast.mover import protocol
from duecast.mover.storage.chunks import Staging
from duecast.mover.storage.files import delete_tree
from duecast.mover.storage.interface import Damaged
from duecast.mover.storage.landing import Builder

TOP = Entry(Kind.FOLDER, 0, 0o755, 0, 0, b"")
GOOD = Manifest(2, "name", 1760, 1000, Layout(2, 0, 52, 1500), ROW.pack(b"", 104, 0, 1) + ROW.pack(b"", 208, 1, 1))
VALUES = st.recursive(
    st.none() | st.integers(-(2**63), 2**64 - 1) | st.floats() | st.binary() | st.text() | st.just("d" * 64),
    lambda inner: st.lists(inner, max_size=4),
)


def manifest_for(entries: list[Entry]) -> tuple[Manifest, bytes, bytes]:
    """Of one chunk, with the listing and the header. Its small files are all zeros."""
    listing = b"".join(entry.encode() for entry in entries)
    pack_bytes = sum(entry.size_bytes for entry in entries if entry.kind == Kind.PACKED)
    blocks = [Block(0, 0, len(listing)), Block(PACK, 0, pack_bytes, blake3(bytes(pack_bytes)).digest())]
    header, layout = encode_header(blocks, 0), Layout(len(entries), 0, len(listing), pack_bytes)
    row = ROW.pack(blake3(header).digest(), len(header), 0, PACK)
    return Manifest(2, "name", len(header) + len(listing) + pack_bytes, 10**6, layout, row), listing, header


def mutations(data: bytes) -> st.SearchStrategy[bytes]:
    edits = st.tuples(st.integers(0, len(data)), st.integers(0, 3), st.binary(max_size=3))
    return edits.map(lambda edit: data[: edit[0]] + edit[2] + data[edit[0] + edit[1] :])


def test_a_manifest_is_accepted_only_under_its_own_hash() -> None:
    assert decode_manifest(GOOD.encode(), GOOD.dataset().id) == GOOD
    with pytest.raises(Invalid, match="hash"):
        decode_manifest(msgspec.structs.replace(GOOD, name="other").encode(), GOOD.dataset().id)


def test_a_manifest_of_another_version_is_refused() -> None:
    data = msgspec.msgpack.encode([3, *msgspec.structs.astuple(GOOD)[1:]])
    with pytest.raises(Invalid, match="enum value 3"):
        decode_manifest(data, blake3(data).hexdigest())


@pytest.mark.parametrize("name", ["../up", "/root", "a/b", "", ".hidden", "line\n"])
def test_a_manifest_cannot_name_a_place_outside_the_store(name: str) -> None:
    data = msgspec.structs.replace(GOOD, name=name).encode()
    with pytest.raises(Invalid):
        decode_manifest(data, blake3(data).hexdigest())


@given(mutations(GOOD.encode()) | st.lists(VALUES, max_size=9).map(msgspec.msgpack.encode))
def test_any_manifest_is_sound_or_refused(data: bytes) -> None:
    with contextlib.suppress(Invalid):
        manifest = decode_manifest(data, blake3(data).hexdigest())
        assert len(manifest.rows) == ROW.size * manifest.dataset().chunks


@pytest.mark.parametrize(
    "entries",
    [
        [Entry(Kind.PACKED, 1, 0o644, 0, 0, b"../escape")],
        [Entry(Kind.FOLDER, 1, 0o755, 0, 0, b"..")],
        [Entry(Kind.PACKED, 1, 0o644, 0, 0, b"")],
        [Entry(Kind.PACKED, 1, 0o4755, 0, 0, b"setuid")],
        [Entry(Kind.PACKED, 0, 0o644, 0, 0, b"beside")],
        [Entry(Kind.LARGE, 1, 0o644, 0, 10**6, b"unlisted")],
        [Entry(Kind.LINK, 1, 0, 0, 0, b"link", b"/etc"), Entry(Kind.PACKED, 2, 0o644, 0, 0, b"through")],
        [Entry(Kind.LINK, 1, 0, 0, 0, b"twice", b"/etc"), Entry(Kind.FOLDER, 1, 0o755, 0, 0, b"twice")],
    ],
)
def test_a_hostile_listing_is_refused(entries: list[Entry]) -> None:
    manifest, listing, _ = manifest_for([TOP, *entries])
    with pytest.raises(Invalid, match="listing"):
        list(read_listing(io.BytesIO(listing).read, manifest.layout))


ENTRIES = st.builds(
    lambda kind, depth, mode, mtime_ns, size_bytes, name: Entry(
        kind, depth, 0 if kind == Kind.LINK else mode, mtime_ns, size_bytes, name, b"../victim" * (kind == Kind.LINK)
    ),
    st.sampled_from(Kind),
    st.integers(1, 2),
    st.sampled_from([0, 0o755]),
    st.integers(-(2**63), 2**63 - 1),
    st.integers(0, 3),
    st.sampled_from([b"a", b"b", b"c", b"..", b"a/x", b"../x"]),
)


@settings(deadline=None)
@given(st.lists(ENTRIES, max_size=5), st.data())
def test_no_listing_writes_outside_its_tree(entries: list[Entry], data: st.DataObject) -> None:
    manifest, listing, header = manifest_for([TOP, *entries])
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "victim").mkdir()
        (folder / "staging").mkdir()
        (folder / "staging" / "pack-0").write_bytes(bytes(manifest.layout.pack_bytes))
        (folder / "headers").write_bytes(header)
        (folder / "listing").write_bytes(data.draw(st.just(listing) | mutations(listing)))
        before = (folder / "victim").stat()
        with (
            contextlib.suppress(Damaged),
            contextlib.closing(Builder(folder / "top", manifest, Staging(folder / "staging"))) as builder,
        ):
            builder.finish(0)
        assert (folder / "victim").stat() == before
        delete_tree(folder / "top")
        assert sorted(path.name for path in folder.rglob("*")) == ["headers", "listing", "pack-0", "staging", "victim"]


TAGS = st.sampled_from(
    ["Watch", "Pace", "Ask", "Cancel", "Probe", "Ping", "Pong", "Have", "Piece", "Refusal", "Filler"]
)


@given(st.binary() | st.builds(lambda tag, fields: protocol.encode([tag, *fields]), TAGS, st.lists(VALUES, max_size=5)))
def test_any_frame_is_a_message_or_a_clear_error(frame: bytes) -> None:
    with contextlib.suppress(Invalid):
        assert isinstance(protocol.decode(protocol.TO_SENDER, frame), protocol.ToSender)
    with contextlib.suppress(Invalid):
        assert isinstance(protocol.decode(protocol.TO_RECEIVER, frame), protocol.ToReceiver)
