"""Turns a directory tree into a listing, headers and a manifest, and copies nothing."""

import errno
import itertools
import os
import re
import stat
from collections.abc import Generator, Iterable, Iterator, Sequence
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from threading import Event
from typing import NamedTuple

from blake3 import blake3

from duecast.dataset.blocks import BLOCK_BYTES, HASH_BYTES, Block, Cutter, encode_header
from duecast.dataset.listing import MAX_DEPTH, Entry, Kind, kept_mode
from duecast.dataset.manifest import ROW, Manifest
from duecast.model.api import Symlinks
from duecast.model.errors import Conflict, Invalid
from duecast.model.orders import Job
from duecast.mover.scheduler import give_way, spread
from duecast.mover.storage.chunks import Place, headers_of
from duecast.mover.storage.files import FILE, FOLDER, descend, opened, sync_filesystem
from duecast.mover.storage.index import Names
from duecast.mover.storage.interface import Damaged
from duecast.mover.storage.links import confine, leaves
from duecast.mover.storage.progress import Jobs, Progress
from duecast.mover.storage.replicas import DISPLACED
from duecast.mover.storage.tree import (
    TASK_BLOCKS,
    FolderTree,
    Role,
    Tree,
    names_of,
    path_of,
    walk_listing,
    where_to_hash,
)

MAX_FOLLOWED_FOLDERS = 1 << 16
"""Links to folders that themselves have such links can multiply a small tree without end."""
_KINDS = {stat.S_IFDIR: Kind.FOLDER, stat.S_IFREG: Kind.PACKED, stat.S_IFLNK: Kind.LINK}
FEW_FILES = 64
"""Up to this many are synced one by one. For more, one sync of the whole file system is far quicker."""


class Hasher:
    """Hashes a tree's blocks on all cores, and writes its headers beside its listing."""

    def __init__(self, closed: Event, jobs: Jobs) -> None:
        self._closed, self._jobs = closed, jobs

    def manifest(self, tree: Tree, cutter: Cutter, name: str, chunk_bytes: int, fingerprint: bytes | None) -> Manifest:
        """It goes on from where an earlier run stopped, if the tree still has the same `fingerprint`."""
        chunk_bytes, rows = cutter.chunk_bytes(chunk_bytes), bytearray()
        identity = None
        if fingerprint:
            identity = blake3(b"%d " % chunk_bytes + fingerprint).update_mmap(tree.listing).digest()
        with (
            self._jobs.begin(Job("publishing", name, cutter.content_bytes), identity) as progress,
            headers_of(tree.listing.parent).open("wb") as headers,
            closing(self._digests(tree, cutter.chunks(chunk_bytes), progress)) as digests,
        ):
            for blocks, header_bytes in cutter.chunks(chunk_bytes):
                header = encode_header([Block(*block[:3], next(digests)) for block in blocks], header_bytes)
                headers.write(header)
                rows += ROW.pack(blake3(header).digest(), headers.tell(), blocks[0].part, blocks[-1].part)
            size_bytes = headers.tell() + cutter.content_bytes
        return Manifest(2, name, size_bytes, min(chunk_bytes, size_bytes), cutter.layout, bytes(rows))

    def _digests(
        self, tree: Tree, chunks: Iterator[tuple[list[Block], int]], progress: Progress
    ) -> Generator[bytes, None, None]:
        blocks = (block for own, _ in chunks for block in own)
        batches = iter(lambda: list(itertools.islice(blocks, TASK_BLOCKS)), [])
        for batch in batches:
            if (saved := progress.replay(len(batch) * HASH_BYTES)) is None:
                break
            progress.advance(sum(block.size_bytes for block in batch))
            yield from _split(saved)
        else:
            return
        tasks = (partial(_hash_blocks, tree, each) for each in itertools.chain([batch], batches))
        where = where_to_hash(tree.layout, progress.job.size_bytes, tree)
        with closing(spread(tasks, where, BLOCK_BYTES)) as results:
            for digests, size_bytes in results:
                if self._closed.is_set():
                    raise Conflict("the mover is stopping")
                progress.save(digests)
                progress.advance(size_bytes)
                yield from _split(digests)


def _hash_blocks(place: Place, blocks: list[Block]) -> tuple[bytes, int]:
    digests = b"".join(blake3(place.read(*block[:3])).digest() for block in blocks)
    return digests, sum(block.size_bytes for block in blocks)


def _split(digests: bytes) -> Iterator[bytes]:
    return (digests[start : start + HASH_BYTES] for start in range(0, len(digests), HASH_BYTES))


class Bounds(NamedTuple):
    """What may be published at a site."""

    roots: Sequence[Path]
    store: Path

    def admit(self, path: str) -> Path:
        """Returns the real path. In the store, only a replica or what has been displaced stays long enough."""
        real = confine(path, self.roots)
        if self.store.is_relative_to(real):
            raise Invalid("path", f"{path!r} contains the site's store, which changes all the time")
        if real.is_relative_to(self.store) and not {self.store / "replicas", self.store / DISPLACED} & {*real.parents}:
            raise Invalid("path", f"{path!r} is part of the site's store")
        return real


def scan(
    path: str, name: str | None, chunk_bytes: int, listing: Path, hasher: Hasher, bounds: Bounds, symlinks: Symlinks
) -> tuple[FolderTree, Manifest, bytes]:
    """Writes the listing, and returns the tree with its manifest and fingerprint. A file gets a folder around it."""
    real = bounds.admit(path)
    try:
        walk = _Walk(bounds, symlinks)
        top, role, entries = walk.begin(Path(path), real)
        own_name = Path(path).name if walk.has_followed else real.name
        cutter = write_listing(entries, listing)
        follows_within = bounds.roots if walk.has_followed else ()
        tree = FolderTree(top, listing, cutter.layout, role, follows_within)
        fingerprint = tree.fingerprint()
        manifest = hasher.manifest(tree, cutter, name or name_after(Path(own_name)), chunk_bytes, fingerprint)
        _sync(tree)
        if not tree.has_its_shape() or fingerprint is None or tree.fingerprint() != fingerprint:
            raise Damaged
    except Damaged:
        raise Conflict(f"{str(real)!r} changed while it was being published") from None
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):  # the store's fault, not the path's
            raise
        raise Invalid("path", f"cannot read {os.fsdecode(error.filename or real)!r}: {error.strerror}") from None
    return tree, manifest, fingerprint


def name_after(path: Path) -> str:
    return re.sub(r"[^A-Za-z0-9_.-]+", "-", path.name).lstrip("_.-")[:63] or "dataset"


def write_listing(entries: Iterable[Entry], listing: Path) -> Cutter:
    cutter = Cutter()
    with listing.open("wb") as out:
        out.writelines(map(cutter.add, entries))
    return cutter


class _Walk:
    """Lists a tree. A link that leaves it is refused, kept, or listed as what it leads to."""

    def __init__(self, bounds: Bounds, symlinks: Symlinks) -> None:
        self._bounds, self._symlinks = bounds, symlinks
        self.has_followed = False
        self._followed_folders = 0
        self._open_folders: list[Names] = []  # by their real paths, to notice a loop

    def begin(self, given: Path, real: Path) -> tuple[Path, Role, Iterator[Entry]]:
        """Returns the top folder, what it is, and the entries. A file that is given by a link keeps the link's name."""
        with descend(names_of(real.parent)) as parent:
            own = _entry(parent, os.fsencode(real.name) or b".", 0)
        if own.kind == Kind.FOLDER:
            return real, Role.FOLDER, self._below(own._replace(name=b""), names_of(real), (), Path())
        top = real.parent
        if given.is_symlink() and not real.is_relative_to(self._bounds.store):
            with suppress(Invalid):
                top, self.has_followed = confine(str(given.parent), self._bounds.roots), True
                own = own._replace(name=os.fsencode(given.name))
        return top, Role.FILE, iter([Entry(Kind.FOLDER, 0, 0o755, own.mtime_ns, 0, b""), own._replace(depth=1)])

    def _below(self, own: Entry, top: Names, inside: Names, shown: Path) -> Iterator[Entry]:
        """A folder and all in it. `top` is the tree's, or that of the followed folder that it is `inside`."""
        if top + inside in self._open_folders:
            raise Invalid("path", f"following links to {str(shown)!r} leads round in a loop")
        yield own
        self._open_folders.append(top + inside)
        with descend(top + inside) as place, opened(b".", FOLDER, place) as folder:
            for name in sorted(map(os.fsencode, os.listdir(folder))):  # noqa: PTH208 (it takes a descriptor)
                if own.depth >= MAX_DEPTH:
                    raise Invalid("path", f"has folders more than {MAX_DEPTH} deep")
                entry = _entry(folder, name, own.depth + 1)
                if entry.kind == Kind.FOLDER:
                    yield from self._below(entry, top, (*inside, name), shown / os.fsdecode(name))
                elif entry.kind == Kind.LINK and self._symlinks != "keep" and leaves(top, inside, entry.target):
                    yield from self._follow(entry, path_of((*top, *inside, name)), shown / os.fsdecode(name))
                else:
                    yield entry
        self._open_folders.pop()

    def _follow(self, link: Entry, path: Path, shown: Path) -> Iterator[Entry]:
        described = f"the link {str(shown)!r} -> {os.fsdecode(link.target)!r}"
        if self._symlinks == "refuse":
            raise Invalid(
                "path",
                f"{described} leaves the tree, so a copy would lack what it points to; "
                "publish with `--symlinks follow` to copy that, or with `--symlinks keep` to copy the link as it is",
            )
        try:
            real = self._bounds.admit(str(path))
        except Invalid:
            raise Invalid("path", f"{described} leads outside this site's roots, or to its store") from None
        if real.is_relative_to(self._bounds.store):  # a removal would not know that this dataset needs the file
            raise Invalid("path", f"{described} leads into the site's store")
        if not path.exists():
            raise Invalid("path", f"{described} leads nowhere")
        with descend(names_of(real.parent)) as parent:
            entry = _entry(parent, os.fsencode(real.name), link.depth)._replace(name=link.name)
        self.has_followed = True
        self._followed_folders += entry.kind == Kind.FOLDER
        if self._followed_folders > MAX_FOLLOWED_FOLDERS:
            raise Invalid("path", f"has more than {MAX_FOLLOWED_FOLDERS} links to folders outside it")
        yield from self._below(entry, names_of(real), (), shown) if entry.kind == Kind.FOLDER else [entry]


def _entry(folder: int, name: bytes, depth: int) -> Entry:
    give_way()
    found = os.stat(name, dir_fd=folder, follow_symlinks=False)
    kind = _KINDS.get(stat.S_IFMT(found.st_mode))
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


def _sync(tree: FolderTree) -> None:
    """Syncs the files, since they may be the only copy there is."""
    few = tree.layout.files <= FEW_FILES
    for folder, entry, _ in tree.on_disk(walk_listing(tree.listing, tree.layout, ())) if few else ():
        if entry.kind != Kind.LINK:
            with opened(entry.name, FILE, folder) as file:
                _sync_if_writable(file)
    with descend(tree.top_names) as folder, opened(b".", FOLDER, folder) as top:
        (_sync_if_writable if few else sync_filesystem)(top)
