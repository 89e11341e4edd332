"""Disks that fail, put in at the system calls so that they do not depend on how a mover is built."""

import errno
import io
import itertools
import os
import threading
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import pytest


class PageCache:
    """Knows which of the bytes written below a folder have not been synced, and can lose them as a kernel does."""

    def __init__(self, top: Path, monkeypatch: pytest.MonkeyPatch) -> None:
        self._top, self._pwrite, self._lock = top, os.pwrite, threading.Lock()
        self._unsynced: defaultdict[Path, list[range]] = defaultdict(list)
        self.fails: Callable[[list[range]], bool] = lambda _: False
        """Says whether a sync of these bytes of a file fails. Only the first that it picks does."""
        self.failures = 0
        monkeypatch.setattr(os, "pwrite", self._write)
        for name in "fsync", "fdatasync":
            monkeypatch.setattr(os, name, partial(self._sync, getattr(os, name)))

    def lose_power(self) -> None:
        for path in list(self._unsynced):
            self._lose(path)

    def _write(self, file: int, data: bytes, offset: int) -> int:
        with self._lock:
            written = self._pwrite(file, data, offset)
            if (path := _path_of(file)).is_relative_to(self._top):
                self._unsynced[path].append(range(offset, offset + written))
        return written

    def _sync(self, sync: Callable[[int], None], file: int) -> None:
        with self._lock:
            path = _path_of(file)
            if not self.failures and path in self._unsynced and self.fails(self._unsynced[path]):
                self.failures += 1
                self._lose(path)
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            self._unsynced.pop(path, None)
        sync(file)

    def _lose(self, path: Path) -> None:
        with suppress(FileNotFoundError), path.open("r+b") as file:
            for lost in self._unsynced.pop(path):
                self._pwrite(file.fileno(), bytes(len(lost)), lost.start)


def _path_of(file: int) -> Path:
    return Path(f"/proc/self/fd/{file}").readlink()


class FlakyCalls:
    """Makes a run of file system calls fail, from the one with a given number on."""

    NAMES = (
        *("open", "stat", "lstat", "listdir", "scandir", "pread", "pwrite", "ftruncate", "fsync", "fdatasync"),
        *("rename", "replace", "link", "symlink", "mkdir", "unlink", "rmdir", "chmod", "fchmod", "utime"),
    )

    def __init__(self, monkeypatch: pytest.MonkeyPatch, code: int) -> None:
        self._code, self._failing, self._calls = code, range(0), itertools.count()
        self.failures = 0
        for module, name in (io, "open"), *((os, name) for name in self.NAMES):
            monkeypatch.setattr(module, name, partial(self._call, getattr(module, name)))

    def fail(self, first: int, count: int) -> None:
        self._failing, self._calls, self.failures = range(first, first + count), itertools.count(), 0

    def heal(self) -> None:
        self._failing = range(0)

    def _call(self, call: Callable[..., Any], *arguments: object, **options: object) -> Any:
        if next(self._calls) in self._failing:
            self.failures += 1
            raise OSError(self._code, os.strerror(self._code))
        return call(*arguments, **options)
