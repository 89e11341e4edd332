"""Holds one caller to a share of the event loop's thread, whatever it sends.

The CPU time that is spent on a caller goes into a leaky bucket. While that overflows, the caller's connections are not
read and its handlers are not resumed. So nothing has to guess in advance which inputs are expensive.
"""

import asyncio
import time
import types
from collections.abc import Awaitable, Generator
from typing import Any, TypeVar

T = TypeVar("T")

SHARE = 0.4
BURST_S = 0.3
"""How much CPU time a caller that has been quiet may use at once."""
MIN_WAIT_S = 0.05
"""Thousands of a caller's connections may be waiting, and each wakes to look again."""


class Throttle:
    def __init__(self) -> None:
        self._empty_s = 0.0
        """When the bucket will have drained."""

    def charge(self, cpu_s: float) -> None:
        self._empty_s = max(self._empty_s, time.monotonic()) + cpu_s / SHARE

    def wait_s(self) -> float:
        """Zero if the caller may be served now."""
        excess_s = self._empty_s - time.monotonic() - BURST_S / SHARE
        return max(MIN_WAIT_S, excess_s) if excess_s > 0 else 0.0

    @types.coroutine
    def run(self, work: Awaitable[T]) -> Generator[Any, None, T]:
        """Awaits the work. Each step between two of its awaits is charged, and waits while the bucket overflows."""
        steps, error = work.__await__(), None
        while True:
            began_s = time.thread_time()
            try:
                awaited = steps.throw(error) if error else steps.send(None)
            except StopIteration as end:
                return end.value  # type: ignore[no-any-return]
            finally:
                error = None
                self.charge(time.thread_time() - began_s)
            try:
                yield awaited
                while wait_s := self.wait_s():
                    yield from asyncio.sleep(wait_s).__await__()
            except BaseException as raised:  # noqa: BLE001  (a cancellation, say, which is for the work to handle)
                error = raised
