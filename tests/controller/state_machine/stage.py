"""A controller's core with pretend movers, for tests that read like a story.

A slot is 40 s and a round 10 s. A link carries 100 chunks of 1 kB in a round, of which 80 may be booked.
"""

import hashlib
from itertools import count
from typing import Any

from msgspec.structs import replace

from duecast.controller.state_machine import Core, Output
from duecast.model.api import Caller, CapacityAnswer, CapacityChange, RequestView, Submission
from duecast.model.chunks import runs
from duecast.model.dataset import Dataset
from duecast.model.events import Event
from duecast.model.orders import Holding, Inventory, Orders
from duecast.model.settings import Settings
from duecast.model.topology import Link, Site, Topology

RATE_BPS = 80_000
CHUNK_BYTES = 1000
START_S = 4000.0
CALLER = Caller("tester")


class Stage:
    def __init__(self, links: str, *, sites: dict[str, dict[str, Any]] | None = None, **settings: Any) -> None:
        pairs = [pair.split("-") for pair in links.split()]
        self.names = sorted({name for pair in pairs for name in pair})
        self.topology = Topology(
            tuple(Site(name, **(sites or {}).get(name, {})) for name in self.names),
            tuple(Link(a, b, RATE_BPS) for a, b in pairs),
        )
        usual: dict[str, Any] = {"slot_s": 40, "chunk_bytes": CHUNK_BYTES, "payload_share": 1.0, "reserve": 0.2}
        self.settings = Settings(**(usual | settings))
        self.now_s = START_S
        self.saved: dict[str, bytes] = {}
        self.events: list[Event] = []
        self.orders: dict[str, Orders] = {}
        self.held: dict[str, dict[str, Holding]] = {name: {} for name in self.names}
        self.free_bytes = dict.fromkeys(self.names, 10**12)
        self.boots = dict.fromkeys(self.names, "")
        self.reports: dict[str, dict[str, Any]] = {}
        """Further fields of every inventory of a site."""
        self.silent: set[str] = set()
        self.checking: set[str] = set()
        """Sites that have not yet made sure of their replicas."""
        self._numbers = count(1)
        self.fail_over()

    def fail_over(self) -> None:
        self.core = Core(self.topology, self.settings, next(self._numbers), self.saved, self.now_s)
        self.wait(0)

    def report(self, site: str, **extra: Any) -> None:
        obeying = (self.orders[site].term, self.orders[site].version) if site in self.orders else (0, 0)
        number, free_bytes = next(self._numbers), self.free_bytes[site]
        held = dict(self.held[site])
        for duty in self.orders[site].duties if site in self.orders and site not in self.checking else ():
            if (holding := held.get(duty.dataset.id)) and holding.landed:
                held[duty.dataset.id] = replace(holding, checked_for=tuple(dict(duty.promises)))
        extra = self.reports.get(site, {}) | extra
        assert self.core.report(
            Inventory(site, self.boots[site], number, True, held, free_bytes, self.now_s, obeying, **extra), self.now_s
        )

    def wait(self, duration_s: float) -> None:
        """Time passes, and nothing moves."""
        end_s = self.now_s + duration_s
        while True:
            for site in self.names:
                if site not in self.silent:
                    self.report(site)
            self.core.tick(self.now_s)
            while self.core.work(self.now_s):
                pass
            self.commit()
            if self.now_s >= end_s:
                return
            self.now_s = min(end_s, self.now_s + 1)

    def save(self) -> Output:
        """A commit whose leader releases nothing."""
        output = self.core.drain(self.now_s + 1)
        self.saved = {key: value for key, value in (self.saved | output.changes).items() if value is not None}
        return output

    def commit(self) -> None:
        output = self.save()
        self.events += output.events
        self.orders |= {site: each for site, each in output.orders.items() if site not in self.silent}
        if output.unacknowledged:
            self.commit()

    def publish(self, site: str, chunks: int, **extra: int) -> Dataset:
        id_ = hashlib.sha256(str(next(self._numbers)).encode()).hexdigest()
        dataset = Dataset(id_, "data", chunks * CHUNK_BYTES, CHUNK_BYTES, **({"files": 0} | extra))
        self.core.publish(dataset, site, CALLER, self.now_s)
        self.held[site][id_] = Holding(((0, chunks),), landed=True)
        return dataset

    def submit(
        self, dataset: Dataset, to: str, within_s: float | None = None, caller: Caller = CALLER, **terms: Any
    ) -> RequestView:
        submission = Submission(dataset=dataset.id, destinations=tuple(to.split()), within_s=within_s, **terms)
        view = self.core.submit(submission, str(next(self._numbers)), caller, self.now_s)
        self.commit()
        return view

    def ask(self, source: str, to: str, chunks: int, within_s: float | None = None, **terms: Any) -> RequestView:
        return self.submit(self.publish(source, chunks), to, within_s, **terms)

    def promise(self, source: str, to: str, chunks: int, within_s: float) -> RequestView:
        view = self.ask(source, to, chunks, within_s)
        assert view.state == "active", view.refusal
        return view

    def verify(self, site: str, dataset: Dataset, chunks: int, *, landed: bool = False) -> None:
        """The site now holds exactly these chunks."""
        if landed:
            self.wait(0)  # it lands nothing before it has its orders
        self.held[site][dataset.id] = Holding(tuple(runs(chunks)), landed)
        self.wait(0)

    def declare(self, link: str, share: float | None, **options: Any) -> CapacityAnswer:
        a, _, b = link.partition("-")
        change = CapacityChange(a, b or None, None if share is None else round(share * RATE_BPS), **options)
        answer = self.core.declare(change, CALLER, self.now_s)
        self.wait(0)
        return answer

    def view(self, request: RequestView) -> RequestView:
        return self.core.request(request.id, self.now_s)

    def states(self, request: RequestView) -> dict[str, str]:
        return {each.site: each.state for each in self.view(request).destinations}

    def links(self, request: RequestView) -> set[str]:
        return {f"{hop.source}-{hop.target}" for hop in self.view(request).hops}

    def told(self, kind: str) -> list[Event]:
        return [event for event in self.events if event.kind == kind]

    def timetable(self) -> dict[tuple[int, int], int]:
        timetable = self.core.planner.timetable
        cells = zip(*timetable.booked[: timetable.links].nonzero(), strict=True)
        return {(link, timetable.origin + column): timetable.booked[link, column] for link, column in cells}
