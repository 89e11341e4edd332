"""The race's one copy from each of the 40 sites: the real controller, and a model of real movers. See journal/race.md.

python -m bench.race.modelled [MEGABYTES] [lax] [uneven]

Unlike the simulator's, these movers pass a chunk on as soon as they have it. They choose with the real `Picker`.
With `uneven` every link gets a quarter, a half or all of its rate, at random.
"""

import heapq
import itertools
import random
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from bench.race.course import SETTINGS, TOPOLOGY, Copy, draw
from duecast.controller.state_machine import Core
from duecast.model.api import Caller, Submission
from duecast.model.chunks import Chunks
from duecast.model.dataset import Dataset
from duecast.model.orders import Fetch
from duecast.model.scenario import ScenarioDisk
from duecast.model.topology import Topology
from duecast.mover.state_machine.picker import Picker, chunks_of
from duecast.simulator.movers import Disk, Mover

PAYLOAD_SHARE, ASKS = 0.935, 2
"""As measured on links that are full both ways."""
ORDER_S, ASK_S, STORE_S = 0.2, 0.01, 0.12
"""From the yes to the orders, from an ask to its first byte, and on average from the last byte to the offer."""


class Race:
    def __init__(self, topology: Topology, copy: Copy, seed: int) -> None:
        self._copy, self._rng, self._rates_bps = copy, random.Random(seed), topology.neighbours()
        self._dataset = Dataset("d" * 64, "copy", copy.size_bytes, SETTINGS.chunk_bytes)
        self._now_s = self._rng.uniform(0, SETTINGS.slot_s)
        self._core = Core(topology, SETTINGS, 1, {}, self._now_s)
        self._movers = {site.name: Mover(site, Disk(ScenarioDisk())) for site in topology.sites}
        self._coming: defaultdict[str, Chunks] = defaultdict(int)
        self._pickers: dict[tuple[str, str], Picker] = {}
        self._asks: Counter[tuple[str, str]] = Counter()
        self._busy_until_s: defaultdict[tuple[str, str], float] = defaultdict(float)
        self._agenda: list[tuple[float, int, Callable[[], None]]] = []
        self._order, self._waiting = itertools.count(), set(copy.destinations)

    def run(self, within_s: float | None) -> float:
        """How long it takes. With no deadline it asks for the earliest promise."""
        copy, dataset, start_s = self._copy, self._dataset, self._now_s
        self._core.publish(dataset, copy.source, Caller(), start_s)
        self._movers[copy.source].held[dataset.id] = dataset.whole
        self._movers[copy.source].landed.add(dataset.id)
        self._tick()
        terms = Submission(dataset=dataset.id, destinations=copy.destinations, asap=not within_s, within_s=within_s)
        assert self._core.submit(terms, "key", Caller(), start_s).promised
        self._at(start_s + ORDER_S, self._tick)
        while self._waiting:
            self._now_s, _, action = heapq.heappop(self._agenda)
            action()
        return self._now_s - start_s

    def _at(self, time_s: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._agenda, (time_s, next(self._order), action))

    def _tick(self) -> None:
        core, now_s, round_ = self._core, self._now_s, SETTINGS.round_at(self._now_s)
        for mover in self._movers.values():
            core.report(mover.inventory(now_s, full=True), now_s)
        core.tick(now_s)
        while core.work(now_s):
            pass
        for site, orders in core.drain(now_s + SETTINGS.heartbeat_s).orders.items():
            self._movers[site].orders = orders
        for site, mover in self._movers.items():
            for pull in mover.orders.pulls if mover.orders else ():
                self._pickers[pull.neighbour, site] = Picker(pull.fetches, round_)
                self._ask(pull.neighbour, site)
        if not any(action == self._tick for *_, action in self._agenda):
            self._at((round_ + 1.01) * SETTINGS.round_s, self._tick)

    def _ask(self, sender: str, receiver: str) -> None:
        link, ready = (sender, receiver), self._movers[sender].held.get(self._dataset.id, 0) & ~self._coming[receiver]
        picker = self._pickers[link]
        chunk_s = 8 * SETTINGS.chunk_bytes / PAYLOAD_SHARE / self._rates_bps[sender][receiver]

        def first_available(fetch: Fetch) -> int | None:
            chunks = ready & chunks_of(fetch)
            return (chunks & -chunks).bit_length() - 1 if chunks else None

        while ready and self._asks[link] < ASKS and (picked := picker.pick(first_available, due_only=False)):
            self._coming[receiver] |= 1 << picked[1]
            ready &= ~self._coming[receiver]
            self._asks[link] += 1
            end_s = self._busy_until_s[link] = max(self._busy_until_s[link], self._now_s + ASK_S) + chunk_s
            self._at(end_s - 0.8 * chunk_s, partial(self._make_room, sender, receiver))
            self._at(end_s + STORE_S * self._rng.uniform(0.5, 1.5), partial(self._store, receiver, 1 << picked[1]))

    def _make_room(self, sender: str, receiver: str) -> None:
        self._asks[sender, receiver] -= 1
        self._ask(sender, receiver)

    def _store(self, site: str, chunk: Chunks) -> None:
        mover, dataset = self._movers[site], self._dataset
        mover.receive(dataset.id, chunk)
        if mover.held[dataset.id] == dataset.whole and site in self._waiting:
            mover.landed.add(dataset.id)
            self._waiting.remove(site)
        for neighbour in self._rates_bps[site]:
            if chunk & ~self._coming[neighbour]:
                self._pickers[site, neighbour].wake(dataset.id, chunk)
                self._ask(site, neighbour)


def from_every_site(size_bytes: int) -> dict[int, Copy]:
    """For each source, the first seed that leaves out the one site with four links: that makes the limit tightest."""
    found: dict[str, tuple[int, Copy]] = {}
    for seed in range(1, 1000):
        (copy,) = draw("one", size_bytes, seed)
        if "sto" not in copy.destinations:
            found.setdefault(copy.source, (seed, copy))
    return dict(found.values())


def uneven(seed: int) -> Topology:
    rng = random.Random(seed)
    links = (replace(link, rate_bps=link.rate_bps // rng.choice((1, 2, 4))) for link in TOPOLOGY.links)
    return replace(TOPOLOGY, links=tuple(links))


def main(megabytes: str = "250", *ways: str) -> None:
    times = []
    for seed, copy in from_every_site(int(megabytes) * 10**6).items():
        topology = uneven(seed) if "uneven" in ways else TOPOLOGY
        limit_s = copy.limit_on(topology)
        times.append(Race(topology, copy, seed).run(40 * limit_s if "lax" in ways else None) / limit_s)
        print(f"seed {seed}, from {copy.source}: {times[-1]:.2f} x the limit of {limit_s:.1f} s", flush=True)
    print(f"mean {statistics.mean(times):.2f}, worst {max(times):.2f}, {sum(each > 1.2 for each in times)} over 1.2")


if __name__ == "__main__":
    main(*sys.argv[1:])
