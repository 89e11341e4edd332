"""Work ahead: what to send over the capacity that the bookings of the coming slot leave idle, the reserve included.

Nothing is promised on the strength of it. It is planned like bookings, one hop in a round, so that movers can do it:
first each link works ahead on its own bookings, and then it carries anything that a site needs and a neighbour holds.
Both go earliest deadline first. The second is where finished receivers feed the others.

A copy that is spread (see `spreading`) then also goes to the sites that do not need it. If it is alone, it is `packing`
that says which way each chunk goes first.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass, field

import numpy as np

from duecast.model.chunks import Chunks, lowest, runs, span
from duecast.model.orders import Fetch
from duecast.planner.backfill.packing import Packing, pack
from duecast.planner.backfill.spreading import Swarm, is_quiet, spreading_links
from duecast.planner.graph.steiner import FAR, hops_from, steiner_tree
from duecast.planner.routing.router import by_holders
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Promise

PROMISES_PER_STEP = 200
LINKS_PER_STEP = 50
LATE_TREES = 8
"""For each promise with a destination that was given up."""


@dataclass
class Fill:
    first_round: int = 0
    end_round: int = 0
    fetches: defaultdict[int, list[Fetch]] = field(default_factory=lambda: defaultdict(list))
    """For each link, in order of their rounds."""
    used_bytes: list[int] = field(default_factory=list)
    """On each link, in the rounds that were filled, bookings included."""
    idle_bytes: list[int] = field(default_factory=list)
    gains: defaultdict[str, Counter[int]] = field(default_factory=lambda: defaultdict(Counter))
    """For each dataset, the chunks that each link is to carry in those rounds."""
    relays: defaultdict[str, set[int]] = field(default_factory=lambda: defaultdict(set))
    """For each dataset, the sites that help to spread it, or to serve a destination that was given up."""
    packing: Packing | None = None


@dataclass
class _Flow:
    """One promise, as the fill expects it to move on."""

    promise: Promise
    held: dict[int, Chunks]
    """By the start of the round."""
    coming: dict[int, Chunks]
    """Held, or on its way."""
    routes: dict[int, Chunks]
    """For each link, as booked."""
    swarm: Swarm | None
    """If it is spread."""
    needs: dict[int, Chunks] = field(default_factory=dict)
    """For each site, over any of its links. Worked out when it is first wanted."""


def fill(planner: Planner, end_round: int, last_packing: Packing | None = None) -> Generator[None, None, Fill]:
    """Fill the rounds from now to `end_round`. Yields now and then, and changes nothing in the planner."""
    filler = _Filler(planner, end_round)
    for count, promise in enumerate(sorted(planner.promises.values(), key=lambda promise: promise.end_round), 1):
        filler.include(promise)
        if not count % PROMISES_PER_STEP:
            yield
    for round_ in range(filler.fill.first_round, end_round):
        yield from filler.fill_round(round_)
    yield from filler.pack(last_packing)
    filler.let_go()
    return filler.fill


def claim_space(planner: Planner, fill: Fill) -> None:
    """Claim space for the backfill that is about to be ordered, and leave out what some site has no room for."""
    if not planner.disks.are_limited:
        return
    heads, wanted = planner.backbone.heads, defaultdict[str, Counter[int]](Counter)
    for link, fetches in fill.fetches.items():
        for fetch in fetches:
            wanted[fetch.dataset][heads[link]] |= span(fetch.first, fetch.end)
    if refused := planner.disks.claim_backfill(wanted):
        for link, fetches in fill.fetches.items():
            fetches[:] = [fetch for fetch in fetches if (fetch.dataset, heads[link]) not in refused]


class _Filler:
    def __init__(self, planner: Planner, end_round: int) -> None:
        self._planner, self._backbone = planner, planner.backbone
        self._rows: list[list[int]] = planner.timetable.rows.tolist()
        self._flows: list[_Flow] = []
        self._datasets: dict[str, tuple[dict[int, Chunks], dict[int, Chunks]]] = {}
        self._booked: defaultdict[int, list[tuple[_Flow, int, Chunks]]] = defaultdict(list)
        self._room: list[int] = []
        self._least_chunk_bytes = min((each.dataset.chunk_bytes for each in planner.promises.values()), default=0)
        self._open_out: defaultdict[int, list[int]] = defaultdict(list)
        """For each site, its links that still had room when this pass began."""
        self._arriving: list[tuple[_Flow, int]] = []
        self.fill = Fill(
            planner.now_round, end_round, used_bytes=[0] * len(self._rows), idle_bytes=[0] * len(self._rows)
        )

    def include(self, promise: Promise) -> None:
        if promise.dataset.id not in self._datasets:
            holdings = self._planner.holdings[promise.dataset.id]
            self._datasets[promise.dataset.id] = dict(holdings), dict(holdings)
        routes, end_round = promise.plan.routes, self.fill.end_round
        if promise.given_up:
            routes = dict(routes)
            for link, chunks in late_routes(self._planner, promise):
                routes[link] = routes.get(link, 0) | chunks
                self.fill.relays[promise.dataset.id].add(self._backbone.heads[link])
        flow = _Flow(promise, *self._datasets[promise.dataset.id], routes, None)
        if links := spreading_links(self._planner, promise):
            self._spread(flow, links)
        self._flows.append(flow)
        if promise.plan.first_round < end_round:
            for link, round_, first, end in promise.plan.until(end_round).tolist():
                self._booked[max(round_, self.fill.first_round)].append((flow, link, span(first, end)))

    def _spread(self, flow: _Flow, links: list[int]) -> None:
        dataset = flow.promise.dataset
        flow.swarm = Swarm(self._planner, flow.promise, links, flow.coming, self.fill.end_round)
        flow.routes = flow.routes | {link: dataset.whole for link in links if link in flow.routes}
        for site in {self._backbone.heads[link] for link in links} - flow.promise.plan.served:
            self.fill.relays[dataset.id].add(site)

    def fill_round(self, round_: int) -> Generator[None, None, None]:
        timetable = self._planner.timetable
        capacity = timetable.capacity[:, max(0, round_ - timetable.origin)].tolist()
        if self._room:  # a chunk may begin in one round and end in the next
            crumb = self._planner.settings.chunk_bytes
            capacity = [
                size + left if size and 0 < left < crumb else size
                for size, left in zip(capacity, self._room, strict=True)
            ]
        self._room = capacity.copy()
        for flow, link, chunks in self._booked[round_]:
            self._send(flow, link, chunks & ~flow.coming.get(self._backbone.heads[link], 0))
        yield from self._work_ahead(round_, self._along_routes)
        yield from self._work_ahead(round_, self._from_any_neighbour)
        if is_quiet(self._planner):
            yield from self._work_ahead(round_, self._to_any_site)
        for flow, site in self._arriving:
            flow.held[site] = flow.coming[site]
        self._arriving.clear()
        for link in range(timetable.links):
            self.fill.used_bytes[link] += capacity[link] - self._room[link]
            self.fill.idle_bytes[link] += max(0, self._room[link])

    def _work_ahead(self, round_: int, options: Callable[[_Flow], Iterator[tuple[int, Chunks]]]) -> Iterator[None]:
        room, tails, heads = self._room, self._backbone.tails, self._backbone.heads
        self._open_out = defaultdict(list)
        for link, tail in enumerate(tails):
            if room[link] >= self._least_chunk_bytes:
                self._open_out[tail].append(link)
        for count, flow in enumerate(self._flows, 1):
            dataset = flow.promise.dataset
            for link, chunks in options(flow):
                if ready := chunks & flow.held[tails[link]] & ~flow.coming.get(heads[link], 0):
                    most = max(0, min(room[row] for row in self._rows[link]) // dataset.chunk_bytes)
                    ready = flow.swarm.choose(heads[link], ready, most) if flow.swarm else lowest(ready, most)
                    self._send(flow, link, ready)
                    self.fill.fetches[link] += [Fetch(dataset.id, *run, round_, False) for run in runs(ready)]
            if not count % PROMISES_PER_STEP:
                yield

    def _along_routes(self, flow: _Flow) -> Iterator[tuple[int, Chunks]]:
        room, held, tails, chunk_bytes = self._room, flow.held, self._backbone.tails, flow.promise.dataset.chunk_bytes
        return (route for route in flow.routes.items() if room[route[0]] >= chunk_bytes and tails[route[0]] in held)

    def _from_any_neighbour(self, flow: _Flow) -> Iterator[tuple[int, Chunks]]:
        heads, chunk_bytes = self._backbone.heads, flow.promise.dataset.chunk_bytes
        links = [link for site in flow.held for link in self._open_out[site] if self._room[link] >= chunk_bytes]
        if links and not flow.needs:
            for link, chunks in flow.routes.items():
                flow.needs[heads[link]] = flow.needs.get(heads[link], 0) | chunks
        return ((link, flow.needs[heads[link]]) for link in links if heads[link] in flow.needs)

    def _to_any_site(self, flow: _Flow) -> Iterator[tuple[int, Chunks]]:
        dataset, tails = flow.promise.dataset, self._backbone.tails
        for link in flow.swarm.links if flow.swarm else ():
            if tails[link] in flow.held and self._room[link] >= dataset.chunk_bytes:
                yield link, dataset.whole

    def pack(self, last: Packing | None) -> Iterator[None]:
        """The trees go before all other work ahead, which is left for links whose trees have nothing for them yet."""
        if len(self._flows) != 1 or not (swarm := self._flows[0].swarm):
            return
        fill, promise = self.fill, self._flows[0].promise
        fill.packing = yield from pack(self._planner, promise, swarm.links, last)
        if fill.packing:
            for link, listed in fill.packing.runs(self._planner, promise, fill.end_round - fill.first_round):
                fill.fetches[link][:0] = [Fetch(promise.dataset.id, *run, fill.first_round, False) for run in listed]
                if not (link + 1) % LINKS_PER_STEP:
                    yield

    def let_go(self) -> None:
        """A real mover need not wait a round to pass a chunk on. So last of all, it may take whatever is there."""
        for flow in self._flows:
            dataset = flow.promise.dataset
            for link in flow.swarm.links if flow.swarm else ():
                self.fill.fetches[link].append(Fetch(dataset.id, 0, dataset.chunks, self.fill.end_round, False))

    def _send(self, flow: _Flow, link: int, chunks: Chunks) -> None:
        if chunks:
            receiver = self._backbone.heads[link]
            if flow.swarm:
                flow.swarm.copies.add(chunks)
            flow.coming[receiver] = flow.coming.get(receiver, 0) | chunks
            self._arriving.append((flow, receiver))
            self.fill.gains[flow.promise.dataset.id][link] += chunks.bit_count()
            for row in self._rows[link]:
                self._room[row] -= chunks.bit_count() * flow.promise.dataset.chunk_bytes


def late_routes(planner: Planner, promise: Promise) -> list[tuple[int, Chunks]]:
    """Trees without bookings, over which idle capacity still serves the destinations that were given up."""
    backbone, timetable, holdings = planner.backbone, planner.timetable, planner.holdings[promise.dataset.id]
    late = promise.given_up - planner.down
    missing = 0
    for site in late:
        missing |= promise.dataset.whole & ~holdings.get(site, 0)
    capacity = timetable.capacity[: timetable.links, planner.first_round - timetable.origin]
    closed = planner.disks.too_small_to_relay(promise.dataset) & ~backbone.mask(late) | backbone.mask(planner.down)
    usable = (capacity > 0) & ~closed[backbone.graph.head] & ~backbone.mask(planner.down)[backbone.graph.tail]
    prices = np.where(usable, planner.prices().scarcity * capacity.max() / np.maximum(capacity, 1), np.inf)
    routes: list[tuple[int, Chunks]] = []
    for chunks, holders in [group for group in by_holders(missing, holdings) if group[1] - planner.down][:LATE_TREES]:
        wanted = backbone.mask(late - holders) & (hops_from(backbone.graph, prices, backbone.mask(holders)) < FAR)
        if wanted.any():
            tree = steiner_tree(backbone.graph, prices, backbone.mask(holders), wanted, len(backbone.names), True)
            routes += [(link, chunks) for link in tree.tolist()]
    return routes
