"""Deals a site's chunks to its movers, a few ahead, in the order in which one mover would ask for them.

    free --deal--> dealt --held--> gone
                     |  nothing has come of it for a while, or others are many times quicker
                     v
                 withdrawn --its mover has left, or obeys and is idle or hung--> returned --collected--> free

A chunk is with one mover at a time, and is dealt again only after a look in the store has shown that it is not there.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial

from duecast.model.chunks import Chunks, from_runs, span
from duecast.model.orders import Fetch
from duecast.model.settings import Settings
from duecast.mover.core.crew.messages import Report
from duecast.mover.core.inlet import Inlet
from duecast.mover.core.picker import ANY, Picker, chunks_of
from duecast.mover.core.stock import Stock
from duecast.mover.core.timing import Timing
from duecast.mover.protocol import MAX_ASKS

GROWTH = 1.5
"""A mover is dealt enough to go this much faster than it has lately gone."""
STRAGGLING = 4
"""A mover that takes this many times as long as another loses the chunk, and what it has of it."""


@dataclass(slots=True)
class _Deal:
    member: Hashable
    link: str
    size_bytes: int
    dealt_s: float
    busy_s: float
    """When it was dealt, or last seen to be under way."""
    withdrawn_in: int | None = None
    """The number of the first grant that leaves it out."""
    given_up_s: float = math.inf
    """A write that has not ended by then may never. If it does, it stores the same bytes as the next mover's."""


@dataclass(slots=True)
class _Link:
    picker: Picker = field(default_factory=lambda: Picker((), 0))
    offered: dict[str, Chunks] = field(default_factory=dict)
    """As the lead last heard. It outlives the lead's connection, which says nothing about the others'."""
    resting_s: dict[Hashable, float] = field(default_factory=dict)
    """Members that got nothing done here, and until when the others get the first try."""
    last_done: dict[Hashable, tuple[int, float]] = field(default_factory=dict)
    """The size of each member's last chunk, and how long it took."""
    lately: dict[Hashable, tuple[float, float]] = field(default_factory=dict)
    """The bytes that each has delivered, fading with time, and as of when."""


class Dealer:
    def __init__(self, settings: Settings, stocks: dict[str, Stock], inlets: dict[str, Inlet]) -> None:
        self._timing, self._stocks, self._inlets = Timing(settings), stocks, inlets
        self._links = {name: _Link() for name in inlets}
        self._deals: dict[tuple[str, int], _Deal] = {}
        self._taken: dict[str, Chunks] = {}  # all that is not free
        self.short_of_room = False
        self.returned: dict[str, Chunks] = {}
        """Take these away, collect what the store has of them, and then call `collected`."""

    def dealt(self) -> dict[Hashable, dict[str, Chunks]]:
        hands: defaultdict[Hashable, dict[str, Chunks]] = defaultdict(dict)
        for (dataset, chunk), deal in self._deals.items():
            if deal.withdrawn_in is None:
                hands[deal.member][dataset] = hands[deal.member].get(dataset, 0) | 1 << chunk
        return hands

    def hear(self, member: Hashable, report: Report, next_number: int, now_s: float) -> None:
        busy = {dataset: from_runs(runs) for dataset, runs in report.busy.items()}
        own = {key: deal for key, deal in self._deals.items() if deal.member == member}
        under_way = {key for key in own if busy.get(key[0], 0) >> key[1] & 1}
        working = {own[key].link for key in under_way}
        straggling = {own[key].link for key in under_way if self._is_straggling(own[key], now_s)}
        for key, deal in own.items():
            deal.busy_s = now_s if key in under_way else deal.busy_s
            if deal.withdrawn_in is not None:
                if report.obeying >= deal.withdrawn_in and (key not in under_way or now_s > deal.given_up_s):
                    self._return(*key)
            elif deal.link in straggling or now_s - deal.busy_s > self._timing.stall_s:
                deal.withdrawn_in, deal.given_up_s = next_number, now_s + 2 * self._timing.stall_s
                if deal.link in straggling or deal.link not in working:
                    self._links[deal.link].resting_s[member] = now_s + 2 * self._timing.stall_s
        for name in straggling:  # if it is the link that has slowed down, no chunk may be given up again and again
            self._links[name].last_done.clear()

    def leave(self, member: Hashable) -> None:
        for key, deal in list(self._deals.items()):
            if deal.member == member:
                self._return(*key)
        for link in self._links.values():
            link.resting_s.pop(member, None)
            link.last_done.pop(member, None)
            link.lately.pop(member, None)

    def set_aside(self, dataset: str, chunks: Chunks) -> None:
        """As if returned: the last lead's movers may have been writing them."""
        if chunks:
            self._taken[dataset] = self._taken.get(dataset, 0) | chunks
            self.returned[dataset] = self.returned.get(dataset, 0) | chunks

    def collected(self, dataset: str, chunks: Chunks) -> None:
        self._free(dataset, chunks)
        self.wake(dataset, chunks)

    def wake(self, dataset: str, chunks: Chunks) -> None:
        for link in self._links.values():
            link.picker.wake(dataset, chunks)

    def deal(
        self, fetchers: Mapping[str, Sequence[Hashable]], room_bytes: int, current_round: int, now_s: float
    ) -> None:
        """`fetchers` has the members that are connected to each neighbour."""
        for dataset, chunk in list(self._deals):
            stock = self._stocks.get(dataset)
            if stock is None or not stock.lacks(chunk):
                self._note_done(self._deals.pop((dataset, chunk)), now_s)
                self._free(dataset, 1 << chunk)
        self.short_of_room = False
        queued_bytes: defaultdict[str, Counter[Hashable]] = defaultdict(Counter)
        for deal in self._deals.values():
            queued_bytes[deal.link][deal.member] += deal.size_bytes
            room_bytes -= deal.size_bytes
        for name, link in self._links.items():
            self._follow(link, self._inlets[name], current_round)
            members = fetchers.get(name, ())
            members = [member for member in members if link.resting_s.get(member, now_s) <= now_s] or members
            while members and (size_bytes := self._deal_one(name, members, queued_bytes[name], room_bytes, now_s)):
                room_bytes -= size_bytes

    def _deal_one(
        self, name: str, members: Sequence[Hashable], queued_bytes: Counter[Hashable], room_bytes: int, now_s: float
    ) -> int:
        """Returns the size of the chunk, or 0 if there is none to deal."""
        link, inlet = self._links[name], self._inlets[name]
        # A mover that cannot fill its part of the link must not hoard.
        part_bytes = inlet.bytes_per_s * self._ahead_s(name)
        able_bytes = {each: min(part_bytes, GROWTH * self._lately_bytes(name, each, now_s)) for each in members}
        member = min(members, key=lambda each: (queued_bytes[each] - able_bytes[each], queued_bytes[each]))
        place = members.index(member) / len(members)
        picked = link.picker.pick(partial(self._first_free, link, place), due_only=False)
        if picked is None or not inlet.rate_bps:
            return 0
        dataset = self._stocks[picked[0]].dataset
        size_bytes = dataset.bytes_in(1 << picked[1])
        depth = min(max(1.0, able_bytes[member] / dataset.chunk_bytes), 2 * MAX_ASKS) + 1 + link.picker.is_due
        if queued_bytes[member] >= depth * dataset.chunk_bytes:
            return 0
        if size_bytes > room_bytes:
            self.short_of_room = not self._deals
            return 0
        self._deals[picked] = _Deal(member, name, size_bytes, now_s, now_s)
        self._taken[dataset.id] = self._taken.get(dataset.id, 0) | 1 << picked[1]
        queued_bytes[member] += size_bytes
        return size_bytes

    def _first_free(self, link: _Link, place: float, fetch: Fetch) -> int | None:
        """Each member works from its own place in a fetch, since writers of one file wait for each other."""
        stock = self._stocks.get(fetch.dataset)
        if stock is None or stock.stored is None:
            return None
        free = link.offered.get(fetch.dataset, 0) & chunks_of(fetch) & ~self._taken.get(fetch.dataset, 0)
        start = max(0, fetch.first + int(place * (min(fetch.end, stock.dataset.chunks) - fetch.first)))
        own = stock.first_to_ask(free & ~span(0, start)) if free else None
        return stock.first_to_ask(free) if own is None else own

    def _follow(self, link: _Link, inlet: Inlet, current_round: int) -> None:
        if link.picker.fetches is not inlet.pull.fetches or link.picker.round != current_round:
            link.picker = Picker(inlet.pull.fetches, current_round)
            link.offered = {f.dataset: link.offered[f.dataset] for f in inlet.pull.fetches if f.dataset in link.offered}
        if link.offered != inlet.offered:
            for dataset, chunks in inlet.offered.items():
                if chunks != link.offered.get(dataset):
                    link.picker.wake(dataset, chunks & ~link.offered[dataset] if dataset in link.offered else ANY)
                    link.offered[dataset] = chunks

    def _ahead_s(self, name: str) -> float:
        """Twice what a mover keeps asked for, since a chunk counts until it is written."""
        return 2 * (self._inlets[name].round_trip_s + self._timing.queue_s)

    def _lately_bytes(self, name: str, member: Hashable, now_s: float) -> float:
        """About what it delivers in `_ahead_s`."""
        size_bytes, at_s = self._links[name].lately.get(member, (0.0, now_s))
        return size_bytes * math.exp((at_s - now_s) / self._ahead_s(name))

    def _note_done(self, deal: _Deal, now_s: float) -> None:
        link = self._links[deal.link]
        link.last_done[deal.member] = deal.size_bytes, now_s - deal.dealt_s
        link.lately[deal.member] = self._lately_bytes(deal.link, deal.member, now_s) + deal.size_bytes, now_s

    def _is_straggling(self, deal: _Deal, now_s: float) -> bool:
        return deal.withdrawn_in is None and any(
            member != deal.member
            and size_bytes >= deal.size_bytes
            and now_s - deal.dealt_s > self._timing.stall_s + STRAGGLING * took_s
            for member, (size_bytes, took_s) in self._links[deal.link].last_done.items()
        )

    def _return(self, dataset: str, chunk: int) -> None:
        del self._deals[dataset, chunk]
        self.returned[dataset] = self.returned.get(dataset, 0) | 1 << chunk

    def _free(self, dataset: str, chunks: Chunks) -> None:
        if rest := self._taken.pop(dataset, 0) & ~chunks:
            self._taken[dataset] = rest
