"""Drives a core by hand. The site is `here`, its neighbours are `x` and `y`, and a chunk takes 0.1 s on a link."""

from typing import TypeVar

from duecast.model.chunks import Chunks, runs
from duecast.model.dataset import Dataset
from duecast.model.orders import Duty, Fetch, Inventory, Orders, Pull
from duecast.model.settings import Settings
from duecast.mover.protocol import Ask, Have
from duecast.mover.state_machine.instructions import Instruction, Send
from duecast.mover.state_machine.state import MoverCore
from duecast.mover.state_machine.stock import Claim, Stored

T = TypeVar("T")

RATE_BPS, CHUNK_BYTES = 10**7, 125_000
SETTINGS = Settings(slot_s=10, chunk_bytes=CHUNK_BYTES, payload_share=1.0)
DATA = Dataset("d" * 64, "data", 100 * CHUNK_BYTES, CHUNK_BYTES)


def fetch(first: int = 0, end: int = 100, booked_round: int | None = None) -> Fetch:
    return Fetch(DATA.id, first, end, booked_round or 0, booked_round is not None)


def pull(neighbour: str, *fetches: Fetch, rate_bps: int = RATE_BPS, probe_bps: int = 0) -> Pull:
    return Pull(neighbour, ((0.0, rate_bps),), probe_bps, fetches)


class Story:
    def __init__(self, stored: Stored | None = Stored(DATA)) -> None:  # noqa: B008
        self.now_s, self._version = 0.0, 0
        self.core = MoverCore("here", "boot", {"x": RATE_BPS, "y": RATE_BPS}, SETTINGS, self.now_s)
        self.core.downloads.room_bytes = 10**12
        self._out: list[Instruction] = []
        if stored:
            self.core.holds(stored)
        for neighbour in "xy":
            self.core.downloads.connected(neighbour, self.now_s)

    def orders(self, *pulls: Pull, promised_s: float | None = None, duty: bool = True, term: int = 1) -> Orders:
        self._version += 1
        duties = (Duty(DATA, () if promised_s is None else (("r1", promised_s),)),) if duty else ()
        return Orders("here", term, self._version, self.now_s, pulls, {}, duties)

    def order(self, *pulls: Pull, promised_s: float | None = None, duty: bool = True) -> None:
        assert self.core.adopt(self.orders(*pulls, promised_s=promised_s, duty=duty), self.now_s)

    def offer(self, neighbour: str, chunks: Chunks = DATA.whole) -> None:
        self.core.downloads.offered(neighbour, Have(DATA.id, (), tuple(runs(chunks))), self.now_s)

    def wait(self, duration_s: float, alive: str = "xy") -> None:
        for _ in range(round(duration_s / self.core.timing.tick_s)):
            self.now_s += self.core.timing.tick_s
            for neighbour in alive:
                self.offer(neighbour, 0)
            self.core.tick(self.now_s)
            self._out += self.core.drain(self.now_s)

    def take(self, kind: type[T]) -> list[T]:
        self._out += self.core.drain(self.now_s)
        taken: list[T] = [item for item in self._out if isinstance(item, kind)]
        self._out = [item for item in self._out if not isinstance(item, kind)]
        return taken

    def sent(self, neighbour: str, kind: type[T]) -> list[T]:
        self._out += self.core.drain(self.now_s)
        found = [i for i in self._out if isinstance(i, Send) and i.neighbour == neighbour and type(i.message) is kind]
        self._out = [item for item in self._out if item not in found]
        return [item.message for item in found if isinstance(item.message, kind)]

    def asks(self, neighbour: str) -> list[Ask]:
        return self.sent(neighbour, Ask)

    def piece(self, neighbour: str, ask: Ask, size_bytes: int, *, last: bool = False) -> Claim | None:
        return self.core.downloads.piece(
            neighbour, ask.serial, size_bytes, last=last, sent_s=self.now_s, now_s=self.now_s
        )

    def deliver(self, neighbour: str, ask: Ask) -> None:
        claim = self.piece(neighbour, ask, CHUNK_BYTES - ask.offset, last=True)
        assert claim
        self.core.holds(Stored(DATA, claim.stock.held | 1 << ask.chunk))
        self.core.downloads.settled(claim)

    def inventory(self, *, full: bool = False) -> Inventory:
        return self.core.inventory(full=full, free_bytes=0, date_s=0.0, now_s=self.now_s)
