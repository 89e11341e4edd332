"""The folders of a store's replicas. Users can write there too, so nothing is deleted that the store did not write.

A file is the store's own if the listing has it, with that size and mtime. A repair replaces those and a removal deletes
them. What users have added stays where it is. What they have edited, or put in the place of a listed entry, is moved to
`displaced/`, and the operator is told.
"""

import errno
import os
import stat
import uuid
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from duecast.dataset.blocks import Block
from duecast.dataset.listing import Entry, Kind, Layout
from duecast.model.errors import Invalid
from duecast.mover.scheduler import give_way
from duecast.mover.storage.files import FILE, FOLDER, descend, look_up, move_folder, opened, write_all
from duecast.mover.storage.index import Names
from duecast.mover.storage.interface import BLOCK_BYTES, Damaged
from duecast.mover.storage.tree import Tree, same_shape, same_time, walk_listing

DISPLACED = "displaced"


class Displacer:
    """Keeps what was in the way in one replica, under the same paths, in a new folder of `displaced/`."""

    def __init__(self, store: Path, replica_name: str, tell: Callable[[str], None]) -> None:
        self._store, self._replica_name, self._tell = store, replica_name, tell
        self._own_name, self._has_told = uuid.uuid4().hex[:12], False

    def take(self, source: Path | bytes, folder: int | None = None, names: Names = ()) -> None:
        """`names` is its path below the replica's top."""
        *parents, name = *map(os.fsencode, (DISPLACED, self._own_name, self._replica_name)), *names
        with ExitStack() as stack:
            target = stack.enter_context(opened(self._store, os.O_RDONLY | os.O_DIRECTORY))
            for parent in parents:
                with suppress(FileExistsError):
                    os.mkdir(parent, dir_fd=target)
                    os.fsync(target)
                target = stack.enter_context(opened(parent, FOLDER, target))
            move_folder(source, name, folder, target)
            if not self._has_told:
                self._has_told, kept = True, self._store.resolve() / DISPLACED / self._own_name
                self._tell(f"what was changed by hand in {self._replica_name} is kept in {str(kept)!r}")
            os.fsync(target)


@contextmanager
def _writable(name: Path | bytes, parent: int | None) -> Iterator[int]:
    """Opens a folder, with a mode that lets its entries be changed."""
    mode = os.stat(name, dir_fd=parent, follow_symlinks=False).st_mode
    if stat.S_ISDIR(mode) and mode & stat.S_IRWXU != stat.S_IRWXU:
        os.chmod(name, mode | stat.S_IRWXU, dir_fd=parent)
    with opened(name, FOLDER, parent) as folder:
        yield folder


def merge(staged: Path, replica: Path, displacer: Displacer) -> None:
    """Moves the entries of a new tree into the folder of a damaged one, each in one rename. Does not sync."""
    _merge(staged, None, replica, None, (), displacer)


def _merge(
    new: Path | bytes, new_in: int | None, old: Path | bytes, old_in: int | None, names: Names, displacer: Displacer
) -> None:
    give_way()
    wanted, found = os.stat(new, dir_fd=new_in, follow_symlinks=False), look_up(old, old_in)
    if found and stat.S_ISDIR(wanted.st_mode) and stat.S_ISDIR(found.st_mode):
        with _writable(new, new_in) as source, _writable(old, old_in) as target:
            for name in map(os.fsencode, os.listdir(source)):  # noqa: PTH208 (it takes a descriptor)
                _merge(name, source, name, target, (*names, name), displacer)
            os.fchmod(target, stat.S_IMODE(wanted.st_mode))
            os.utime(target, ns=(wanted.st_atime_ns, wanted.st_mtime_ns))
        return
    if found is None:
        is_in_the_way = False
    elif (stat.S_IFMT(found.st_mode), found.st_size) != (stat.S_IFMT(wanted.st_mode), wanted.st_size):
        is_in_the_way = True
    elif stat.S_ISLNK(found.st_mode):
        is_in_the_way = os.readlink(bytes(old), dir_fd=old_in) != os.readlink(bytes(new), dir_fd=new_in)
    else:
        is_in_the_way = not same_time(found, wanted.st_mtime_ns) and not _have_same_bytes(new, new_in, old, old_in)
    if is_in_the_way:
        displacer.take(old, old_in, names)
    move_folder(new, old, new_in, old_in)


def _have_same_bytes(one: Path | bytes, one_in: int | None, other: Path | bytes, other_in: int | None) -> bool:
    with suppress(PermissionError), opened(one, FILE, one_in) as first, opened(other, FILE, other_in) as second:
        while (block := os.read(first, BLOCK_BYTES)) == os.read(second, BLOCK_BYTES):
            if not block:
                return True
    return False


def patch(replica: Tree, block: Block, data: bytes) -> None:
    """Writes a block into the files of a replica that have other bytes there. Their modes and mtimes stay."""
    rest = memoryview(data)
    for inside, name, offset, size_bytes in replica.index().find(*block[:3]):
        own, rest = rest[:size_bytes], rest[size_bytes:]
        with descend(replica.top_names + inside) as folder, opened(name, FILE, folder) as old:
            with suppress(OSError):  # a sector that cannot be read is mended by writing to it
                if os.pread(old, size_bytes, offset) == own:
                    continue
            if not stat.S_ISREG((found := os.fstat(old)).st_mode) or found.st_nlink > 1:
                raise Damaged("a user has a link to the file, so it must be replaced and not written to")
            os.fchmod(old, found.st_mode | stat.S_IWUSR)
            try:
                with opened(name, os.O_WRONLY | os.O_NOFOLLOW | os.O_NONBLOCK, folder) as file:
                    write_all(file, own, offset)
            finally:
                os.fchmod(old, found.st_mode)
                os.utime(old, ns=(found.st_atime_ns, found.st_mtime_ns))
            os.fsync(old)


def prune(top: Path, listing: Path, layout: Layout, displacer: Displacer, spared: Collection[Names] = ()) -> bool:
    """Deletes a replica's own files, except at or below the `spared` paths. Returns whether its folder is gone."""
    found = look_up(top)
    if found is None or not stat.S_ISDIR(found.st_mode) or () in spared:
        return found is None
    pruner = _Pruner(walk_listing(listing, layout, ()), displacer, spared)
    with _writable(top, None) as folder:
        pruner.empty(folder, ())
    return _remove_if_empty(top, None)


class _Pruner:
    def __init__(self, entries: Iterator[tuple[Names, Entry]], displacer: Displacer, spared: Collection[Names]) -> None:
        self._entries, self._displacer, self._spared = entries, displacer, spared
        self._next: Entry | None = None
        self._advance()

    def _advance(self) -> None:
        self._next = None
        with suppress(StopIteration, Invalid, FileNotFoundError):  # with no listing, nothing is known to be the store's
            _, self._next = next(self._entries)

    def empty(self, folder: int, names: Names) -> None:
        while (entry := self._next) and entry.depth > len(names):
            give_way()
            self._advance()
            path = (*names, entry.name)
            if entry.depth > len(path) or path in self._spared or not (found := look_up(entry.name, folder)):
                continue
            if not same_shape(folder, entry, found) or (
                stat.S_ISREG(found.st_mode) and not same_time(found, entry.mtime_ns)
            ):
                if not any(kept[: len(path)] == path for kept in self._spared):
                    self._displace(entry.name, folder, path)
            elif entry.kind == Kind.FOLDER:
                with _writable(entry.name, folder) as child:
                    self.empty(child, path)
                _remove_if_empty(entry.name, folder)
            else:
                os.unlink(entry.name, dir_fd=folder)

    def _displace(self, name: bytes, folder: int, path: Names) -> None:
        """On a full disk it stays where it is, since the removal may be what is to make room."""
        try:
            self._displacer.take(name, folder, path)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise


def _remove_if_empty(name: Path | bytes, parent: int | None) -> bool:
    try:
        os.rmdir(name, dir_fd=parent)
    except OSError as error:
        if error.errno not in (errno.ENOTEMPTY, errno.EEXIST, errno.EBUSY):
            raise
        return False
    return True


def would_change(listing: Path, layout: Layout, paths: Collection[Names]) -> bool:
    """Whether a repair could touch a file at or below one of these paths, which start below the replica's top."""
    for folder, entry in walk_listing(listing, layout, ()) if paths else ():
        own = (*folder, entry.name)
        for path in paths:
            if own[: len(path)] == path or (entry.kind != Kind.FOLDER and path[: len(own)] == own):
                return True
    return False
