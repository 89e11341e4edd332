"""The few Linux calls that Python 3.11 lacks: namespaces without names, and dying with one's parent."""

import ctypes
import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

_NEW_MOUNTS, _NEW_USER, _NEW_NETWORK = 0x20000, 0x10000000, 0x40000000
_RECURSIVELY_PRIVATE, _DETACH = 0x4000 | 0x40000, 2
_SET_PARENT_DEATH_SIGNAL = 1


def _call(name: str, *arguments: int | bytes | None) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments):
        code = ctypes.get_errno()
        raise OSError(code, f"{name}: {os.strerror(code)}")


def die_with_parent() -> None:
    _call("prctl", _SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)


def leave_host_network() -> None:
    """Move this process, which must have one thread, for good to an empty network that it may configure."""
    _unshare(_NEW_NETWORK)


def leave_host_mounts() -> None:
    """What this process mounts from now on is seen only by it and its new children, and goes when they do."""
    _unshare(_NEW_MOUNTS)
    _call("mount", None, b"/", None, _RECURSIVELY_PRIVATE, None)


def mount_tmpfs(folder: Path, options: str) -> None:
    """The `mount` command cannot be used, since a new program loses the rights that a user namespace gave."""
    _call("mount", b"tmpfs", os.fsencode(folder), b"tmpfs", 0, options.encode())


def unmount(folder: Path) -> None:
    _call("umount2", os.fsencode(folder), _DETACH)


def _unshare(kind: int) -> None:
    try:
        _call("unshare", kind)
    except PermissionError:
        user, group = os.geteuid(), os.getegid()
        _call("unshare", _NEW_USER | kind)
        for name, text in ("setgroups", "deny"), ("uid_map", f"{user} {user} 1"), ("gid_map", f"{group} {group} 1"):
            Path("/proc/self", name).write_text(text)


class Namespace:
    """A network stack, held by a file descriptor alone: the kernel frees it, and its devices, with its last user."""

    def __init__(self) -> None:
        """The one that this thread is in."""
        self.descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)

    @classmethod
    def create(cls) -> "Namespace":
        with _returning():
            _call("unshare", _NEW_NETWORK)
            return cls()

    def join(self) -> None:
        _call("setns", self.descriptor, _NEW_NETWORK)

    @contextmanager
    def visited(self) -> Iterator[None]:
        """Sockets made meanwhile stay in this namespace."""
        with _returning():
            self.join()
            yield


@contextmanager
def _returning() -> Iterator[None]:
    home = Namespace()
    try:
        yield
    finally:
        home.join()
        os.close(home.descriptor)
