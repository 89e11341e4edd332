"""Careful ways with files: never through a symbolic link, and durable when it says so."""

import ctypes
import errno
import os
import shutil
import stat
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

from duecast.mover.scheduler import give_way
from duecast.mover.state_machine.space import Vacancy
from duecast.mover.storage.interface import Damaged

_T = TypeVar("_T")

MAX_RETRIES = 2
FOLDER = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW
FILE = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK  # opening a pipe that has taken a file's place must not hang
_PASS_THROUGH = FOLDER | getattr(os, "O_PATH", 0)

GONE = frozenset({errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.ELOOP, errno.ENXIO, errno.ESPIPE, errno.ESTALE})
"""Errors that say that a file is not there, or is no longer a file."""
UNREADABLE = frozenset({errno.EACCES, errno.EIO})
"""Errors that keep data from being served, but may pass. They are never a reason to delete it."""


@contextmanager
def opened(path: Path | bytes, flags: int, folder: int | None = None) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o600, dir_fd=folder)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def descend(names: Iterable[bytes]) -> Iterator[int]:
    """Opens a folder one name at a time, so that a link put in the way, at any moment, is an error and no detour."""
    folder: int | None = None
    try:
        for name in names:
            parent, folder = folder, os.open(name, _PASS_THROUGH, dir_fd=folder)
            if parent is not None:
                os.close(parent)
        assert folder is not None
        yield folder
    finally:
        if folder is not None:
            os.close(folder)


def patiently(attempt: Callable[[], _T]) -> _T:
    """Tries again at once after an I/O error. Only for reading: a sync that is tried again succeeds, and lies."""
    for _ in range(MAX_RETRIES):
        try:
            return attempt()
        except OSError as error:
            if error.errno != errno.EIO:
                raise
    return attempt()


def look_up(path: Path | bytes, folder: int | None = None) -> os.stat_result | None:
    """None only if it is not there. Unlike `os.path.lexists`, it takes no other error for that."""
    try:
        return os.stat(path, dir_fd=folder, follow_symlinks=False)
    except (FileNotFoundError, NotADirectoryError):
        return None


def evict(file: int) -> None:
    """Drops a file's clean pages. After a failed sync they hold bytes that the disk does not."""
    with suppress(OSError):
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)


def read_exactly(path: Path | bytes, offset: int, size_bytes: int, folder: int | None = None) -> bytes:
    give_way(size_bytes)
    file = os.open(path, FILE, dir_fd=folder)
    try:
        data = os.pread(file, size_bytes, offset)
    finally:
        os.close(file)
    if len(data) != size_bytes:
        raise Damaged(f"{os.fsdecode(path)!r} is too short, or is no longer a file")
    return data


def disk_bytes(found: os.stat_result) -> int:
    return 512 * found.st_blocks


def vacancy_of(path: Path) -> Vacancy:
    """What is left for an ordinary user."""
    found = os.statvfs(path)
    return Vacancy(found.f_bavail * found.f_frsize, found.f_favail if found.f_files else None, found.f_frsize)


def write_all(file: int, data: bytes | memoryview, offset: int) -> None:
    view = memoryview(data)
    while view:
        written = os.pwrite(file, view, offset)
        view, offset = view[written:], offset + written


def sync_path(path: Path) -> None:
    with opened(path, os.O_RDONLY) as file:
        os.fsync(file)


def sync_filesystem(descriptor: int) -> None:
    libc = ctypes.CDLL(None, use_errno=True)
    if not hasattr(libc, "syncfs"):
        os.sync()
    elif libc.syncfs(descriptor):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def replace_file(path: Path, data: bytes) -> None:
    draft = path.with_suffix(".new")
    draft.unlink(missing_ok=True)  # an earlier mover may still have it open
    with opened(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as file:
        write_all(file, data, 0)
        os.fsync(file)
    draft.replace(path)
    sync_path(path.parent)


def make_folder(path: Path) -> None:
    """It may be there already. A shared file system can say so, and still deny it for a moment when asked."""
    with suppress(FileExistsError):
        path.mkdir()


def move_folder(
    source: Path | bytes, target: Path | bytes, source_in: int | None = None, target_in: int | None = None
) -> None:
    """A folder must be writable to change its parent. Anything else is simply renamed."""
    mode = os.stat(source, dir_fd=source_in, follow_symlinks=False).st_mode
    locked = stat.S_ISDIR(mode) and not mode & stat.S_IWUSR
    if locked:
        os.chmod(source, mode | stat.S_IWUSR, dir_fd=source_in)
    os.rename(source, target, src_dir_fd=source_in, dst_dir_fd=target_in)
    if locked:
        os.chmod(target, mode, dir_fd=target_in)


def delete_tree(path: Path) -> None:
    """Also where it has read-only folders."""
    found = look_up(path)
    if found is None or not stat.S_ISDIR(found.st_mode):
        path.unlink(missing_ok=True)
        return
    path.chmod(0o700)
    for _, folders, files, parent in os.fwalk(path):
        for name in *folders, *files:
            give_way()
            if stat.S_ISDIR(os.stat(name, dir_fd=parent, follow_symlinks=False).st_mode):
                os.chmod(name, 0o700, dir_fd=parent)
            else:
                os.unlink(name, dir_fd=parent)
    shutil.rmtree(path)
