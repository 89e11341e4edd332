"""Backfill: what to send in the coming slot over the capacity that bookings leave idle, the reserve included.

Nothing is promised on the strength of it, but every chunk that arrives early frees its bookings, so this is how most
chunks move. It is planned round by round, one hop in a round, and earliest deadline first:

1. each link sends early what is booked on it for later;
2. each link sends any chunk that its receiver is to get by another way, and that its sender holds;
3. a link that is still not full may pass on chunks as they arrive, since real movers need not wait a round.

Where a link has more to choose from than it can carry, it takes the rarest chunks first. That keeps the links out of a
source, or into a site, from all offering the same ones, and so lets a lone copy use them all.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Generator, Iterable, Iterator
from dataclasses import dataclass, field

import numpy as np

from duecast.model.chunks import Chunks, lowest, runs, span
from duecast.model.orders import Fetch
from duecast.planner.graph.steiner import FAR, hops_from, steiner_tree
from duecast.planner.routing.router import by_holders
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import Promise

PROMISES_PER_STEP = 200
MAX_LATE_TREES = 8
"""The most trees for a promise's destinations that were given up."""


@dataclass
class Backfill:
    first_round: int = 0
    end_round: int = 0
    fetches: defaultdict[int, list[Fetch]] = field(default_factory=lambda: defaultdict(list))
    """For each link, in order of their rounds."""
    used_bytes: list[int] = field(default_factory=list)
    """On each link in these rounds, bookings included."""
    idle_bytes: list[int] = field(default_factory=list)
    gains: defaultdict[str, Counter[int]] = field(default_factory=lambda: defaultdict(Counter))
    """For each dataset, how many chunks each link is to carry in these rounds."""
    relays: defaultdict[str, set[int]] = field(default_factory=lambda: defaultdict(set))
    """For each dataset, the sites on the way to a destination that was given up."""


@dataclass
class _Flow:
    """One promise, as it is expected to progress."""

    promise: Promise
    held: dict[int, Chunks]
    """What each site holds at the start of the round."""
    coming: dict[int, Chunks]
    """What each site holds, or has on its way."""
    routes: dict[int, Chunks]
    """The chunks that are booked on each link."""
    needs: dict[int, Chunks] = field(default_factory=dict)
    """The chunks that each site is to get, over any of its links. It is filled in when first wanted."""
    several: Chunks | None = None
    """The chunks that more than one site holds or has on its way. It too is filled in when first wanted."""


def backfill(planner: Planner, end_round: int) -> Generator[None, None, Backfill]:
    """Plan the rounds from now to `end_round`. Yields now and then, and changes nothing in the planner."""
    builder = _Builder(planner, end_round)
    for count, promise in enumerate(sorted(planner.promises.values(), key=lambda promise: promise.end_round), 1):
        builder.include(promise)
        if not count % PROMISES_PER_STEP:
            yield
    for round_ in range(planner.now_round, end_round):
        yield from builder.plan_round(round_)
    yield from builder.pass_on()
    return builder.backfill


def claim_space(planner: Planner, backfill: Backfill) -> None:
    """Claim space for the backfill that is about to be ordered, and leave out what some site has no room for."""
    if not planner.disks.are_limited:
        return
    heads, wanted = planner.backbone.heads, defaultdict[str, Counter[int]](Counter)
    for link, fetches in backfill.fetches.items():
        for fetch in fetches:
            wanted[fetch.dataset][heads[link]] |= span(fetch.first, fetch.end)
    if refused := planner.disks.claim_backfill(wanted):
        for link, fetches in backfill.fetches.items():
            fetches[:] = [fetch for fetch in fetches if (fetch.dataset, heads[link]) not in refused]


class _Builder:
    def __init__(self, planner: Planner, end_round: int) -> None:
        self._planner, self._backbone = planner, planner.backbone
        self._rows: list[list[int]] = planner.timetable.rows.tolist()
        self._flows: list[_Flow] = []
        self._datasets: dict[str, tuple[dict[int, Chunks], dict[int, Chunks]]] = {}
        self._booked: defaultdict[int, list[tuple[_Flow, int, Chunks]]] = defaultdict(list)
        self._room: list[int] = []
        """The bytes that each row of the timetable has left in this round."""
        self._least_chunk_bytes = min((each.dataset.chunk_bytes for each in planner.promises.values()), default=0)
        self._open_out: list[list[int]] = []
        """For each site, its links that still had room when this pass began."""
        self._arriving: list[tuple[_Flow, int]] = []
        self.backfill = Backfill(
            planner.now_round, end_round, used_bytes=[0] * len(self._rows), idle_bytes=[0] * len(self._rows)
        )

    def include(self, promise: Promise) -> None:
        if promise.dataset.id not in self._datasets:
            holdings = self._planner.holdings[promise.dataset.id]
            self._datasets[promise.dataset.id] = dict(holdings), dict(holdings)
        routes, end_round = promise.plan.routes, self.backfill.end_round
        if promise.given_up:
            routes = dict(routes)
            for link, chunks in late_routes(self._planner, promise):
                routes[link] = routes.get(link, 0) | chunks
                self.backfill.relays[promise.dataset.id].add(self._backbone.heads[link])
        flow = _Flow(promise, *self._datasets[promise.dataset.id], routes)
        self._flows.append(flow)
        if promise.plan.first_round < end_round:
            for link, round_, first, end in promise.plan.until(end_round).tolist():
                self._booked[max(round_, self.backfill.first_round)].append((flow, link, span(first, end)))

    def plan_round(self, round_: int) -> Iterator[None]:
        timetable = self._planner.timetable
        capacity = timetable.capacity[:, max(0, round_ - timetable.origin)].tolist()
        if self._room:  # a chunk may begin in one round and end in the next
            chunk_bytes = self._planner.settings.chunk_bytes
            capacity = [
                size + left if size and 0 < left < chunk_bytes else size
                for size, left in zip(capacity, self._room, strict=True)
            ]
        self._room = capacity.copy()
        for flow, link, chunks in self._booked[round_]:
            self._send(flow, link, chunks & ~flow.coming.get(self._backbone.heads[link], 0))
        yield from self._fill(round_, self._along_routes)
        yield from self._fill(round_, self._from_any_neighbour)
        for flow, site in self._arriving:
            flow.held[site] = flow.coming[site]
        self._arriving.clear()
        for link in range(timetable.links):
            self.backfill.used_bytes[link] += capacity[link] - self._room[link]
            self.backfill.idle_bytes[link] += max(0, self._room[link])

    def _fill(self, round_: int, options: Callable[[_Flow], Iterable[tuple[int, Chunks]]]) -> Iterator[None]:
        room, tails, heads = self._room, self._backbone.tails, self._backbone.heads
        self._open_out = [[] for _ in self._backbone.names]
        for link, tail in enumerate(tails):
            if room[link] >= self._least_chunk_bytes:
                self._open_out[tail].append(link)
        for count, flow in enumerate(self._flows, 1):
            dataset = flow.promise.dataset
            for link, chunks in options(flow):
                if ready := chunks & flow.held[tails[link]] & ~flow.coming.get(heads[link], 0):
                    _, writing, reading = self._rows[link]
                    most = max(0, min(room[link], room[writing], room[reading]) // dataset.chunk_bytes)
                    if most < ready.bit_count():
                        ready = self._rarest(flow, heads[link], ready, most)
                    self._send(flow, link, ready)
                    self.backfill.fetches[link] += [Fetch(dataset.id, *run, round_, False) for run in runs(ready)]
            if not count % PROMISES_PER_STEP:
                yield

    def _along_routes(self, flow: _Flow) -> Iterable[tuple[int, Chunks]]:
        room, held, tails, chunk_bytes = self._room, flow.held, self._backbone.tails, flow.promise.dataset.chunk_bytes
        return [route for route in flow.routes.items() if room[route[0]] >= chunk_bytes and tails[route[0]] in held]

    def _from_any_neighbour(self, flow: _Flow) -> Iterable[tuple[int, Chunks]]:
        heads, chunk_bytes = self._backbone.heads, flow.promise.dataset.chunk_bytes
        links = [link for site in flow.held for link in self._open_out[site] if self._room[link] >= chunk_bytes]
        needs = self._needs(flow) if links else {}
        return [(link, needs[heads[link]]) for link in links if heads[link] in needs]

    def _needs(self, flow: _Flow) -> dict[int, Chunks]:
        if not flow.needs:
            for link, chunks in flow.routes.items():
                receiver = self._backbone.heads[link]
                flow.needs[receiver] = flow.needs.get(receiver, 0) | chunks
        return flow.needs

    def _rarest(self, flow: _Flow, receiver: int, ready: Chunks, count: int) -> Chunks:
        """So many of the chunks: first those that only one site has, then those that only one neighbour has."""
        if flow.several is None:
            flow.several = _in_several(flow.coming.values())
        picked = lowest(ready & ~flow.several, count)
        if picked.bit_count() < count:
            coming, tails = flow.coming, self._backbone.tails
            nearby = _in_several([coming.get(tails[link], 0) for link in self._backbone.links_into[receiver]])
            picked |= lowest(ready & ~picked & ~nearby, count - picked.bit_count())
        if picked.bit_count() < count:
            picked |= lowest(ready & ~picked, count - picked.bit_count())
        return picked

    def pass_on(self) -> Iterator[None]:
        """Each link with room to spare gets one open order, for the most urgent copy that both its ends are getting."""
        heads, result = self._backbone.heads, self.backfill
        idle: list[list[int]] = [[] for _ in self._backbone.names]
        for link, tail in enumerate(self._backbone.tails):
            if result.idle_bytes[link] > self._planner.settings.chunk_bytes * (result.end_round - result.first_round):
                idle[tail].append(link)
        for count, flow in enumerate(self._flows, 1):
            needs = self._needs(flow)
            for sender in needs:
                for link in [link for link in idle[sender] if heads[link] in needs]:
                    idle[sender].remove(link)
                    result.fetches[link] += [
                        Fetch(flow.promise.dataset.id, *run, result.end_round, False)
                        for run in runs(needs[heads[link]])
                    ]
            if not count % PROMISES_PER_STEP:
                yield

    def _send(self, flow: _Flow, link: int, chunks: Chunks) -> None:
        if chunks:
            receiver, dataset, count = self._backbone.heads[link], flow.promise.dataset, chunks.bit_count()
            flow.coming[receiver] = flow.coming.get(receiver, 0) | chunks
            if flow.several is not None:
                flow.several |= chunks
            self._arriving.append((flow, receiver))
            self.backfill.gains[dataset.id][link] += count
            for row in self._rows[link]:
                self._room[row] -= count * dataset.chunk_bytes


def _in_several(holdings: Iterable[Chunks]) -> Chunks:
    """The chunks that are in more than one of these sets."""
    once = several = 0
    for chunks in holdings:
        several |= once & chunks
        once |= chunks
    return several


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
    for chunks, holders in [group for group in by_holders(missing, holdings) if group[1] - planner.down][
        :MAX_LATE_TREES
    ]:
        wanted = backbone.mask(late - holders) & (hops_from(backbone.graph, prices, backbone.mask(holders)) < FAR)
        if wanted.any():
            tree = steiner_tree(backbone.graph, prices, backbone.mask(holders), wanted, len(backbone.names), True)
            routes += [(link, chunks) for link in tree.tolist()]
    return routes
