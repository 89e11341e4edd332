"""Keeps a steward that has been replaced from deleting in the store that it shares.

It may freeze between any look and the step that follows, so only the file system can refuse it. Each steward therefore
has an empty folder, `stewards/TERM-VERSION-RANDOM`, named after the orders that appointed it, and every rename that
takes something away goes by a path through that folder. Its successor removes the folder before it does anything else.
"""

import time
import uuid
from contextlib import suppress
from pathlib import Path

from duecast.mover.storage.interface import Overtaken


class Fence:
    def __init__(self, store: Path) -> None:
        self._store, self._stewards = store, store / "stewards"
        self._own = self._stewards / "none"
        self.taken_s = time.monotonic()

    def take(self, stamp: tuple[int, int]) -> None:
        """Shuts out every steward that earlier orders have appointed. Raises Overtaken if there is a later one."""
        own = self._stewards / f"{stamp[0]:020}-{stamp[1]:020}-{uuid.uuid4().hex}"
        own.mkdir(parents=True)
        *earlier, latest = sorted(self._stewards.iterdir())
        for folder in earlier:
            with suppress(FileNotFoundError):
                folder.rmdir()
        self.taken_s, self._own = time.monotonic(), own
        if latest != own:
            raise Overtaken("another mover is the steward")

    @property
    def is_held(self) -> bool:
        return self._own.is_dir()

    def check(self) -> None:
        if not self.is_held:
            raise Overtaken("another mover is the steward")

    def through(self, path: Path) -> Path:
        """The same place in the store, by a path that leads nowhere once this mover has been replaced."""
        return self._own / "../.." / path.relative_to(self._store)
