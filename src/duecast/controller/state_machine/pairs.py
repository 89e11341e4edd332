"""Derives each mover's orders from its site's, where either end of a link has several movers.

The receiving site's members divide the chunks by shards, and the link's rate into equal *shares*. Each takes its
chunks from the sending movers that own or hold them, and divides its share among those by *weight*. So to the movers,
every pair of them is an ordinary link with a rate of its own, which both ends enforce. A link that carries
only a few chunks in a round is left to fewer movers, since a chunk would take too long at a small part of its rate.

**No mix of old and new orders exceeds the link's rate.** A receiver's weights add up to one in any orders, so only the
shares matter. When the receivers change, shares are at first only cut, and the senders stop serving any that has left.
Shares rise once the members at both ends obey those orders. They are in the ledger, so a new leader goes on from there.
A mover that has stood still or restarted closes its links until it has new orders, since it may have missed a cut.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from operator import attrgetter

from msgspec import Struct
from msgspec.structs import replace

from duecast.controller.state_machine.capacity import Capacity
from duecast.controller.state_machine.order_book import OrderBook
from duecast.controller.state_machine.records import Changes, Outbox, saved_in
from duecast.controller.state_machine.rosters import Roster, Rosters, Stamp
from duecast.controller.state_machine.sites import Sites
from duecast.model.chunks import Chunks, lowest, runs, span
from duecast.model.orders import CLOSED, Duty, Fetch, Inventory, Orders, Pull, Rates, SpeedTestResult, rate_at
from duecast.model.shards import SHARD_SET_BYTES, SHARDS, Shards, assign_shards, chunks_in
from duecast.planner.state import Planner

Pair = tuple[str, str]
"""A sending mover and a receiving one."""

LEFT_OUT_SLOTS = 2
"""A mover that cannot reach the other end of a link is given a part of it again after this long."""
WEIGHINGS_PER_ROUND = 5
MIN_CHUNKS_PER_SHARE, MIN_CHUNKS_PER_PAIR = 6, 3
"""What a receiver, and a pair, must be able to carry in a round. With fewer, chance makes one of them finish late."""


class SharesRecord(Struct, frozen=True):
    shares: dict[str, float]


@dataclass
class Split:
    """How one direction of a link is divided."""

    shares: dict[str, float]
    """For each receiver, the part of the link's rate that it may use."""
    stamp: Stamp = (0, 0)
    """The first orders with these shares."""
    chunks_per_round: float = 0.0
    """What the whole link carried when it was divided."""
    sending: dict[str, Shards] = field(default_factory=dict)
    receiving: dict[str, Shards] = field(default_factory=dict)
    weights: dict[Pair, float] = field(default_factory=dict)
    """The part of its share that the receiver takes from that sender. Only pairs that have one."""
    is_uneven: bool = False
    """The weights follow where a relay's chunks lie, and not who owns their shards."""
    dead: dict[Pair, float] = field(default_factory=dict)
    """When each of these pairs was reported to carry nothing."""
    readings: dict[Pair, tuple[int, float]] = field(default_factory=dict)
    """The rate of the whole link that each pair's last measurement implies, and when that came."""

    def part(self, pair: Pair) -> float:
        return self.shares.get(pair[1], 0.0) * self.weights.get(pair, 0.0)


def _scaled(rates: Rates, part: float) -> Rates:
    return tuple((since_s, int(rate_bps * part)) for since_s, rate_bps in rates)


class Pairs:
    def __init__(
        self, planner: Planner, sites: Sites, rosters: Rosters, capacity: Capacity, orders: OrderBook, outbox: Outbox
    ) -> None:
        self._planner, self._backbone, self._sites, self._rosters = planner, planner.backbone, sites, rosters
        self._capacity, self._orders, self._outbox = capacity, orders, outbox
        links = sorted({link for site in rosters.by_site for link in self._backbone.links_at(site)})
        self._splits = {link: Split({self._backbone.ends[link][1]: 1.0}) for link in links}
        self._unsettled: set[int] = set()
        """The links whose shares are still to rise."""
        self._weighed_s = 0.0

    def apply(self, changes: Changes) -> None:
        for name, record in saved_in(changes, "shares", SharesRecord):
            sender, _, receiver = name.partition(">")
            if (link := self._backbone.link.get((sender, receiver), -1)) in self._splits:
                self._splits[link].shares = record.shares

    def lead(self, now_s: float) -> None:
        for link in self._splits:
            self._divide(link, now_s)

    # Dividing the links.

    def follow_rosters(self, now_s: float) -> None:
        for link in sorted({link for site in self._rosters.changed for link in self._backbone.links_at(site)}):
            self._splits[link].dead.clear()
            self._divide(link, now_s)
        self._rosters.changed.clear()

    def update(self, now_s: float) -> None:
        """Call before orders are issued."""
        self.follow_rosters(now_s)
        for link in sorted(self._unsettled):
            split, ends = self._splits[link], (self._backbone.tails[link], self._backbone.heads[link])
            if all(self._obeying(site) >= split.stamp for site in ends):
                self._share(link, dict.fromkeys(split.receiving, 1 / len(split.receiving)))
        settings = self._planner.settings
        if now_s - self._weighed_s >= settings.round_s / WEIGHINGS_PER_ROUND:
            self._weighed_s = now_s
            for link, split in self._splits.items():
                if split.dead and now_s - max(split.dead.values()) > LEFT_OUT_SLOTS * settings.slot_s:
                    split.dead.clear()
                    self._divide(link, now_s)
                elif split.chunks_per_round != self._chunks_per_round(link, now_s):
                    self._divide(link, now_s)
                elif self._relay_at(self._backbone.tails[link]):
                    self._weigh(link, now_s)

    def _divide(self, link: int, now_s: float) -> None:
        split, tail, head = self._splits[link], self._backbone.tails[link], self._backbone.heads[link]
        chunks = split.chunks_per_round = self._chunks_per_round(link, now_s)
        senders, receivers = self._candidates(link, tail), self._candidates(link, head)
        if not self._relay_at(tail):  # any of them can serve any chunk
            senders = senders[: max(1, int(chunks / MIN_CHUNKS_PER_SHARE))]
        split.sending = assign_shards(self._listed(tail), senders)
        for count in range(max(1, min(len(receivers), int(chunks / MIN_CHUNKS_PER_SHARE))), 0, -1):
            split.receiving = assign_shards(self._listed(head), receivers[:count])
            weights = [weight for each in split.receiving for weight in self._even_weights(link, each).values()]
            if min(weights) / count * chunks >= MIN_CHUNKS_PER_PAIR:
                break
        split.readings.clear()
        equal = 1 / len(split.receiving)
        self._share(link, {mover: min(equal, split.shares.get(mover, 0.0)) for mover in split.receiving})
        self._weigh(link, now_s)

    def _chunks_per_round(self, link: int, now_s: float) -> float:
        """At the lowest of its rates, unless that closes it."""
        rates_bps, settings = [rate_bps for _, rate_bps in self._capacity.rates[link]], self._planner.settings
        rate_bps = min(filter(None, rates_bps), default=self._capacity.probe_bps(link, now_s))
        return rate_bps / 8 * settings.round_s / settings.chunk_bytes

    def _candidates(self, link: int, site: int) -> list[str]:
        """The members at one end that can use the link."""
        members, left_out = self._members(site), self._culprit(link)
        return [mover for mover in self._listed(site) if mover in members and mover != left_out]

    def _share(self, link: int, shares: dict[str, float]) -> None:
        split = self._splits[link]
        if shares != split.shares:
            self._outbox.save("shares", ">".join(self._backbone.ends[link]), SharesRecord(shares))
        split.shares, split.stamp = shares, self._orders.next_stamp
        (self._unsettled.add if min(shares.values()) < 1 / len(shares) else self._unsettled.discard)(link)
        self._renew(link)

    def _weigh(self, link: int, now_s: float) -> None:
        split, weights = self._splits[link], dict[Pair, float]()
        split.is_uneven = False
        for receiver, shards in split.receiving.items():
            even = self._even_weights(link, receiver)
            is_too_fine = min(even.values()) / len(split.receiving) * split.chunks_per_round < MIN_CHUNKS_PER_PAIR
            loads = self._uneven_loads(link, shards, now_s, always=is_too_fine)
            split.is_uneven |= bool(loads)
            own = {sender: load / loads.total() for sender, load in loads.items() if load} if loads else even
            weights |= {(sender, receiver): weight for sender, weight in own.items()}
        if weights != split.weights:
            split.weights = weights
            self._renew(link)

    def _even_weights(self, link: int, receiver: str) -> dict[str, float]:
        """A relay's mover serves only the chunks in its shards. Others are matched with as few receivers as will do."""
        split = self._splits[link]
        if self._relay_at(self._backbone.tails[link]):
            loads = {sender: (own & split.receiving[receiver]).bit_count() for sender, own in split.sending.items()}
        else:
            # Lay both ends' movers side by side along one line, and pair those that overlap by more than a sliver.
            senders, receivers, place = len(split.sending), len(split.receiving), list(split.receiving).index(receiver)
            overlaps = (
                (sender, min((at + 1) * receivers, (place + 1) * senders) - max(at * receivers, place * senders))
                for at, sender in enumerate(split.sending)
            )
            loads = {sender: overlap for sender, overlap in overlaps if 4 * overlap > min(senders, receivers)}
        return {sender: load / sum(loads.values()) for sender, load in loads.items() if load}

    def _uneven_loads(self, link: int, shards: Shards, now_s: float, *, always: bool) -> Counter[str] | None:
        """The bytes that each of a relay's movers has to send next, of what it holds in these shards.

        Unless `always`, None if those chunks lie with the owners of their shards, as they do until members change.
        """
        split, relay, settings = self._splits[link], self._relay_at(self._backbone.tails[link]), self._planner.settings
        if relay is None:
            return None
        left_bytes = rate_at(self._capacity.rates[link], now_s) / 8 * settings.round_s / 2 * shards.bit_count() / SHARDS
        loads, counted, is_uneven = Counter[str](), dict[str, Chunks](), always
        now_round = self._planner.now_round
        for fetch in sorted(self._orders.fetches_on(link), key=lambda each: not each.booked or each.round > now_round):
            if left_bytes <= 0:
                break
            site, name = self._backbone.heads[link], fetch.dataset
            if (dataset := self._orders.dataset_at(site, name)) is None:
                continue
            wanted = self._lacking(site, fetch) & chunks_in(shards, name) & ~counted.get(name, 0)
            wanted &= self._planner.holdings.get(name, {}).get(self._backbone.tails[link], 0)
            wanted = lowest(wanted, int(left_bytes // dataset.chunk_bytes) + 1)
            if not wanted:
                continue
            counted[name] = counted.get(name, 0) | wanted
            left_bytes -= dataset.bytes_in(wanted)
            held = {sender: relay.reports[sender].held(name) for sender in split.sending}
            owned = {sender: chunks_in(own, name) for sender, own in split.sending.items()}
            in_place = sum(held[sender] & owned[sender] for sender in held)
            for sender, chunks in held.items():
                if misplaced := wanted & chunks & ~in_place:
                    loads[sender] += dataset.bytes_in(misplaced)
                    wanted, is_uneven = wanted & ~misplaced, True
            loads.update({sender: dataset.bytes_in(wanted & chunks) for sender, chunks in owned.items()})
        # A small chunk must not be left to crawl at a tiny part of the rate.
        return (
            Counter({each: max(load, settings.chunk_bytes) for each, load in (+loads).items()}) if is_uneven else None
        )

    def _renew(self, link: int) -> None:
        for site in self._backbone.tails[link], self._backbone.heads[link]:
            if self._sites[site].has_reported:
                self._orders.renew(site, at_once=True)

    # Measurements.

    def measurements(self, site: int, inventory: Inventory, now_s: float) -> Mapping[str, int]:
        """Turns what a mover has measured of its pairs into rates of whole links, by the neighbouring site."""
        measured_bps, receiver = dict(inventory.measured_bps), inventory.mover or inventory.site
        for link in (link for link in self._backbone.links_into[site] if link in self._splits) if measured_bps else ():
            split, neighbour = self._splits[link], self._backbone.tails[link]
            rates = {(sender, receiver): measured_bps.pop(sender, None) for sender in self._listed(neighbour)}
            for pair, rate_bps in rates.items():
                if rate_bps is None or not split.part(pair) or neighbour in self._planner.down:
                    continue
                if (link_bps := self._whole_bps(link, pair, rate_bps, inventory.obeying, now_s)) is not None:
                    measured_bps[self._backbone.names[neighbour]] = link_bps
        return measured_bps

    def speed_tests(self, link: int, inventory: Inventory) -> list[SpeedTestResult]:
        """All pairs are tested at once, each at its part of the rate. So any one stands for the link."""
        results = inventory.speed_tests or {}
        return [results[sender] for sender in self._listed(self._backbone.tails[link]) if sender in results]

    def _whole_bps(self, link: int, pair: Pair, rate_bps: int, obeying: Stamp, now_s: float) -> int | None:
        """None if the measurement says nothing about the link. Every pair has its part of each round to carry."""
        split = self._splits[link]
        if rate_bps:
            link_bps = round(rate_bps / split.part(pair))
            # While the weights keep changing, a pair's part is too unsure to prove a loss. A recovery must be seen.
            is_unsure = split.is_uneven and link_bps <= rate_at(self._capacity.rates[link], now_s)
            if is_unsure or obeying < split.stamp:
                return None
            split.readings[pair] = link_bps, now_s
            since_s = now_s - self._planner.settings.silence_s
            return min(link_bps for link_bps, at_s in split.readings.values() if at_s >= since_s)
        if self._capacity.record(link).measured_bps == 0:
            return None
        had_culprit, split.dead[pair] = bool(split.dead), now_s
        if (culprit := self._culprit(link)) is None:
            split.dead.clear()
        else:
            detail = f"mover {culprit} gets nothing over link {self._backbone.describe(link)}, which the others divide"
            site = self._backbone.ends[link][culprit == pair[1]]
            self._outbox.tell(now_s, "site_trouble", detail, site=site)
        if culprit or had_culprit:
            self._divide(link, now_s)
        return None if culprit else 0

    def _culprit(self, link: int) -> str | None:
        """A mover that is in every dead pair, and that its site can do without. If there is none, the link is dead."""
        dead = self._splits[link].dead
        for end, site in (1, self._backbone.heads[link]), (0, self._backbone.tails[link]):
            if len(movers := {pair[end] for pair in dead}) == 1 and len(self._members(site)) > 1:
                return movers.pop()
        return None

    # Orders.

    def derive(self, issued: Mapping[str, Orders]) -> dict[str, Orders]:
        """From the orders of sites, those of their movers."""
        if not self._splits:
            return dict(issued)
        numbers = self._backbone.site
        return {mover: each for name, orders in issued.items() for mover, each in self._derive(numbers[name], orders)}

    def _derive(self, site: int, orders: Orders) -> Iterator[tuple[str, Orders]]:
        if (roster := self._rosters.by_site.get(site)) is None:
            yield orders.site, self._with_pairs(site, orders.site, orders)
            return
        orders = replace(orders, pulls=self._without_overlaps(orders))
        plain = tuple(Duty(duty.dataset) if duty.promises else duty for duty in orders.duties)
        for mover in *roster.members, *roster.joining:
            own = self._with_pairs(site, mover, orders)
            own = replace(
                own, incarnation=roster.reports[mover].incarnation, troubles_told=self._sites.troubles_told(mover)
            )
            is_steward = mover == roster.stewards.get(roster.reports[mover].store)
            yield mover, own if is_steward else replace(own, duties=plain, removals=(), steward=False)

    def _without_overlaps(self, orders: Orders) -> tuple[Pull, ...]:
        """A chunk may be ordered over several links only if the same mover would take it, or it could come twice."""
        links = [self._backbone.link[pull.neighbour, orders.site] for pull in orders.pulls]
        divisions = [tuple(self._splits[link].receiving) for link in links]
        if len(set(divisions)) == 1:
            return orders.pulls
        taken: defaultdict[str, defaultdict[tuple[str, ...], Chunks]] = defaultdict(lambda: defaultdict(int))
        left: list[list[Fetch]] = [[] for _ in links]
        listed = [(at, fetch) for at, pull in enumerate(orders.pulls) for fetch in pull.fetches]
        for at, fetch in sorted(listed, key=lambda each: (not each[1].booked, each[1].round)):
            chunks = span(fetch.first, fetch.end)
            for division, others in () if fetch.booked else taken[fetch.dataset].items():
                chunks &= -1 if division == divisions[at] else ~others
            taken[fetch.dataset][divisions[at]] |= chunks
            left[at] += (replace(fetch, first=first, end=end) for first, end in runs(chunks))
        in_order = (tuple(sorted(fetches, key=attrgetter("round"))) for fetches in left)
        return tuple(replace(pull, fetches=fetches) for pull, fetches in zip(orders.pulls, in_order, strict=True))

    def _with_pairs(self, site: int, mover: str, orders: Orders) -> Orders:
        pulls, serves, readers = list[Pull](), dict[str, Rates](), dict[str, tuple[str, ...]]()
        for pull in orders.pulls:
            link, datasets = self._backbone.link[pull.neighbour, orders.site], (orders.readers or {})[pull.neighbour]
            if link not in self._splits:
                pulls.append(pull)
                serves[pull.neighbour], readers[pull.neighbour] = orders.serves[pull.neighbour], datasets
                continue
            inward, outward = self._splits[link], self._splits[self._backbone.reverse(link)]
            fetches, shards = pull.fetches, None
            if site in self._rosters.by_site:
                owned = inward.receiving.get(mover, 0)
                fetches, shards = (
                    tuple(self._own_fetches(site, owned, fetches)),
                    owned.to_bytes(SHARD_SET_BYTES, "little"),
                )
            for peer in self._listed(self._backbone.tails[link]):
                if part := inward.part((peer, mover)):
                    rates, probe_bps = _scaled(pull.rates, part), int(pull.probe_bps * part)
                    pulls.append(Pull(peer, rates, probe_bps, fetches, shards, pull.speed_test))
                else:
                    pulls.append(Pull(peer, CLOSED, 0, ()))
                rates = orders.serves[pull.neighbour]
                # A peer that is not named is served nothing, but may carry a detour to the controllers.
                if (mover, peer) in outward.weights or not all(rate_bps for _, rate_bps in rates):
                    serves[peer], readers[peer] = _scaled(rates, outward.part((mover, peer))), datasets
        return replace(orders, pulls=tuple(pulls), serves=serves, readers=readers)

    def _own_fetches(self, site: int, shards: Shards, fetches: tuple[Fetch, ...]) -> Iterator[Fetch]:
        """Without the chunks in these shards that the site has, since another of its movers may be the one to know."""
        for fetch in fetches:
            owned = chunks_in(shards, fetch.dataset) & span(fetch.first, fetch.end)
            if (wanted := owned & self._lacking(site, fetch)) == owned:
                yield from [fetch] if wanted else []
            else:
                pieces = runs(span(fetch.first, fetch.end) & (wanted | ~owned)) if wanted else ()
                yield from (replace(fetch, first=first, end=end) for first, end in pieces if wanted & span(first, end))

    def _lacking(self, site: int, fetch: Fetch) -> Chunks:
        return span(fetch.first, fetch.end) & ~self._planner.holdings.get(fetch.dataset, {}).get(site, 0)

    def _listed(self, site: int) -> tuple[str, ...]:
        roster = self._rosters.by_site.get(site)
        return roster.site.movers if roster else (self._backbone.names[site],)

    def _members(self, site: int) -> tuple[str, ...]:
        roster = self._rosters.by_site.get(site)
        return roster.members if roster else (self._backbone.names[site],)

    def _relay_at(self, site: int) -> Roster | None:
        """The site's roster, if its members have several stores."""
        roster = self._rosters.by_site.get(site)
        return roster if roster and roster.site.relay and len(roster.stewards) > 1 else None

    def _obeying(self, site: int) -> Stamp:
        """The oldest orders in force at any of the site's members."""
        roster = self._rosters.by_site.get(site)
        return min(roster.reports[m].obeying for m in roster.members) if roster else self._sites[site].obeying
