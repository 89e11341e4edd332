"""Keeps a crew's seat, or waits for it, on a thread of its own.

A lease is short, so that a frozen lead costs little. A busy event loop must not lose the seat for that, and a new lead
must keep it while it is still putting away what it did as a follower.
"""

import asyncio
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from duecast.mover.core.timing import Timing
from duecast.mover.crew.seat import Seat
from duecast.mover.keeper import on


class Usher:
    def __init__(self, seat: Seat, timing: Timing, complain: Callable[[OSError], None]) -> None:
        self._seat, self._timing, self._complain = seat, timing, complain
        self.term, self.address, self.leads = 0, "", False
        """The lead's, as the event loop was last told."""
        self.asked = False
        """To make way, by a mover that reaches a controller but not this lead."""
        self._leaving_term = 0
        self._awake_s = time.monotonic()  # when the event loop last ran
        self._answered_s = time.monotonic()  # when the store last did
        self._changed, self._stop = asyncio.Event(), threading.Event()

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        with ThreadPoolExecutor(1, "seat") as thread:
            try:
                work = on(thread, lambda: self._attend(loop))
                while not work.done():
                    self._awake_s = time.monotonic()
                    await asyncio.sleep(self._timing.patience_s / 4)
                work.result()
            finally:
                self._stop.set()

    async def wait_for_change(self, term: int, leads: bool) -> None:
        while (self.term, self.leads) == (term, leads):
            self._changed.clear()
            await self._changed.wait()

    def has_store(self) -> bool:
        """A network file system that has lost its server gives no error. It hangs."""
        return time.monotonic() - self._answered_s < 2 * self._timing.patience_s

    def make_way(self, term: int) -> None:
        self._leaving_term = term
        self.leads &= self.term != term

    def _attend(self, loop: asyncio.AbstractEventLoop) -> None:
        seat, leads, told = self._seat, False, (0, "", False)
        while True:
            try:
                leads = self._keep() if leads else self._wait()
                self._answered_s = time.monotonic()
            except OSError as error:
                loop.call_soon_threadsafe(self._complain, error)
            if seat.token and (news := (seat.token.term, seat.token.address, leads)) != told:
                loop.call_soon_threadsafe(self._tell, *(told := news))
            if self._stop.wait(self._timing.beat_s / (1 if leads else 2)):
                return

    def _keep(self) -> bool:
        seat = self._seat
        assert seat.token
        if seat.token.term == self._leaving_term or (self._is_awake() and not seat.beat()):
            seat.give_up(self._timing.patience_s)
            return False
        self.asked |= seat.take_unheard()
        return True

    def _wait(self) -> bool:
        self._seat.look()
        return self._is_awake() and self._seat.take()

    def _is_awake(self) -> bool:
        """An event loop that hangs must not hold the seat for ever."""
        return time.monotonic() - self._awake_s < 2 * self._timing.patience_s

    def _tell(self, term: int, address: str, leads: bool) -> None:
        self.term, self.address, self.leads, self.asked = term, address, leads, False
        self._changed.set()
