"""Turns a directory tree into a listing and a manifest, and copies nothing."""

import errno
import os
import re
import stat
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from threading import Event

import msgspec
from blake3 import blake3

from duecast.model.dataset import chunk_bytes_for
from duecast.model.errors import Conflict, Invalid
from duecast.mover.listing import MAX_DEPTH, Entry, Kind, kept_mode
from duecast.mover.manifest import HASH_BYTES, MAX_SEGMENTS, Manifest
from duecast.mover.scheduler import give_way
from duecast.mover.store.files import FILE, FOLDER, descend, opened, sync_filesystem
from duecast.mover.store.interface import Damaged
from duecast.mover.store.tree import FolderTree, Tree, is_as_listed, names_of

FEW_FILES = 64
"""Up to this many are synced one by one. For more, one sync of the whole file system is far quicker."""
SEGMENT_BYTES = 1 << 18
"""A file of this size or more is written once, in place. Smaller ones are packed, and written again on landing."""


class Hasher:
    """Hashes the chunks of a tree whose manifest still lacks that."""

    def __init__(self, closed: Event) -> None:
        self.closed = closed

    def hashed(self, tree: Tree) -> Manifest:
        return msgspec.structs.replace(tree.manifest, hashes=self.hashes(tree))

    def hashes(self, tree: Tree) -> bytes:
        return self.hash_range(tree, 0, len(tree.manifest.hashes) // HASH_BYTES)

    def hash_range(self, tree: Tree, first: int, end: int) -> bytes:
        return b"".join(self._hash_chunk(tree, chunk * tree.manifest.chunk_bytes) for chunk in range(first, end))

    def _hash_chunk(self, tree: Tree, start: int) -> bytes:
        hasher, end = blake3(), min(start + tree.manifest.chunk_bytes, tree.size_bytes)
        for offset in range(start, end, tree.block_bytes):
            if self.closed.is_set():
                raise Conflict("the mover is stopping")
            hasher.update(tree.read(offset, min(tree.block_bytes, end - offset)))
        return hasher.digest()


def confine(path: str, roots: Sequence[Path]) -> Path:
    """The real path. Links are followed here and never again, so one that is swapped in later leads nowhere."""
    try:
        real = Path(os.path.realpath(path))
    except ValueError:
        raise Invalid("path", "is not a possible name for a file") from None
    if not Path(path).is_absolute():
        raise Invalid("path", f"{path!r} must be absolute")
    if not any(real.is_relative_to(os.path.realpath(root)) for root in roots):
        raise Invalid("path", f"{path!r} is outside this site's roots ({', '.join(map(str, roots)) or 'it has none'})")
    return real


def survey(path: Path, name: str | None, preferred_chunk_bytes: int, listing: Path, hasher: Hasher) -> FolderTree:
    """Writes the listing. A single file is published as a folder that holds just that file."""
    try:
        top, draft = _list(path, name or name_after(path), preferred_chunk_bytes, listing)
        tree = FolderTree(top, listing, draft)
        manifest = hasher.hashed(tree)
        _settle(tree)
    except Damaged:
        raise Conflict(f"{str(path)!r} changed while it was being published") from None
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):  # the store's fault, not the path's
            raise
        raise Invalid("path", f"cannot read {os.fsdecode(error.filename or path)!r}: {error.strerror}") from None
    return FolderTree(top, listing, manifest)


def name_after(path: Path) -> str:
    return re.sub(r"[^A-Za-z0-9_.-]+", "-", path.name).lstrip("_.-")[:63] or "dataset"


def _list(path: Path, name: str, preferred_chunk_bytes: int, listing: Path) -> tuple[Path, Manifest]:
    with descend(names_of(path.parent)) as parent:
        own_name = os.fsencode(path.name) or b"."
        own = _entry(parent, own_name, 0)
        if own.kind == Kind.FOLDER:
            top, entries = path, _walk(parent, own)
        else:
            folder = Entry(Kind.FOLDER, 0, 0o755, own.mtime_ns, 0, b"")
            top, entries = path.parent, iter([folder, own._replace(depth=1)])
        return top, write_listing(entries, name, preferred_chunk_bytes, listing)


def write_listing(entries: Iterable[Entry], name: str, preferred_chunk_bytes: int, listing: Path) -> Manifest:
    """Returns a manifest that lacks only its hashes."""
    segments: list[int] = []
    files = pack_bytes = 0
    with listing.open("wb") as out:
        for entry in entries:
            large = entry.size_bytes >= SEGMENT_BYTES and len(segments) < MAX_SEGMENTS
            if large:
                segments.append(entry.size_bytes)
            else:
                pack_bytes += entry.size_bytes
            out.write((entry._replace(kind=Kind.SEGMENT) if large else entry).encode())
            files += 1
        listing_bytes = out.tell()
    size_bytes = sum(segments) + pack_bytes + listing_bytes
    chunk_bytes = chunk_bytes_for(size_bytes, preferred_chunk_bytes)
    no_hashes = bytes(HASH_BYTES * -(-size_bytes // chunk_bytes))
    return Manifest(1, name, chunk_bytes, files, tuple(segments), pack_bytes, listing_bytes, no_hashes)


def _walk(parent: int, entry: Entry) -> Iterator[Entry]:
    if entry.depth > MAX_DEPTH:
        raise Invalid("path", f"has folders more than {MAX_DEPTH} deep")
    yield entry if entry.depth else entry._replace(name=b"")
    if entry.kind == Kind.FOLDER:
        with opened(entry.name, FOLDER, parent) as folder:
            for name in sorted(map(os.fsencode, os.listdir(folder))):  # noqa: PTH208 (it takes a descriptor)
                yield from _walk(folder, _entry(folder, name, entry.depth + 1))


def _entry(folder: int, name: bytes, depth: int) -> Entry:
    give_way()
    found = os.stat(name, dir_fd=folder, follow_symlinks=False)
    kinds = {stat.S_IFDIR: Kind.FOLDER, stat.S_IFREG: Kind.PACKED, stat.S_IFLNK: Kind.LINK}
    kind = kinds.get(stat.S_IFMT(found.st_mode))
    if kind is None:
        raise Invalid("path", f"{os.fsdecode(name)!r} is not a file, a folder or a symbolic link")
    target = os.readlink(name, dir_fd=folder) if kind == Kind.LINK else b""
    size_bytes = found.st_size if kind == Kind.PACKED else 0
    mtime_ns = max(-(2**63), min(found.st_mtime_ns, 2**63 - 1))
    return Entry(kind, depth, kept_mode(kind, found.st_mode), mtime_ns, size_bytes, name, target)


def _sync_if_writable(descriptor: int) -> None:
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.EROFS):
            raise


def _settle(tree: FolderTree) -> None:
    """Checks that nothing changed under the hashing, and syncs the files: they may be the only copy there is."""
    few = tree.manifest.files <= FEW_FILES
    for folder, entry, found in tree.entries_on_disk():
        if not is_as_listed(folder, entry, found):
            raise Damaged
        if few and entry.kind != Kind.LINK:
            with opened(entry.name, FILE, folder) as file:
                _sync_if_writable(file)
    with descend(tree.top_names) as folder, opened(b".", FOLDER, folder) as top:
        (_sync_if_writable if few else sync_filesystem)(top)
