"""The orders of every site, kept up to date piece by piece so that a yes costs little."""

import math
from collections import defaultdict
from collections.abc import Iterable
from itertools import chain
from operator import attrgetter

from duecast.controller.state_machine.capacity import Capacity
from duecast.controller.state_machine.sites import Sites
from duecast.model.chunks import Chunks, runs, span
from duecast.model.dataset import Dataset
from duecast.model.orders import Duty, Fetch, Orders, Pull
from duecast.planner.backfill.fetches import Backfill
from duecast.planner.state import Planner
from duecast.planner.timetable.plans import LINK, Promise

ORDER_COST = 40
"""Making and sending a site's orders costs as much as this many duties do, before it lists any."""
DUTIES_PER_S, MIN_SITES = 8000, 40
"""Orders that are in no hurry are spaced so that, to all sites together, they list no more duties than this.
A smaller backbone is counted as one of MIN_SITES, since each mover has to read its own too."""


class OrderBook:
    def __init__(self, planner: Planner, sites: Sites, capacity: Capacity) -> None:
        self._planner, self._backbone, self._sites, self._capacity = planner, planner.backbone, sites, capacity
        self.term = self._version = 0
        self.fill, self._planned_s = Backfill(), 0.0
        self.reach_round = planner.now_round + planner.settings.ahead_slots * planner.settings.rounds
        """Bookings before this round are ordered."""
        self._booked: list[dict[str, list[Fetch]]] = [{} for _ in self._backbone.ends]
        self._links_of: dict[str, list[int]] = {}
        self._fetches: dict[int, tuple[Fetch, ...]] = {}
        """For each link, merged and in order. Missing if out of date."""
        self._granted: list[set[str]] = [set() for _ in self._backbone.ends]
        """For each link, the datasets that its sender's last orders let the receiver fetch."""
        self._duties: list[dict[str, Duty]] = [{} for _ in self._backbone.names]
        self._sites_of: defaultdict[str, set[int]] = defaultdict(set)
        self._due_s: dict[int, float] = {}
        """The sites that need new orders, and how soon."""
        self._sent_s = [-math.inf] * len(self._backbone.names)
        self.withheld: dict[str, str] = {}
        """Requests that may yet be refused, each with its dataset. No orders fetch that, or name the request."""

    @property
    def last_stamp(self) -> tuple[int, int]:
        """The (term, version) of the orders that were issued last."""
        return self.term, self._version

    @property
    def next_stamp(self) -> tuple[int, int]:
        """The (term, version) of the next orders."""
        return self.term, self._version + 1

    def renew(self, site: int, *, at_once: bool = False) -> None:
        """A burst of requests shares its orders: unless it is urgent, a site gets new ones once in a while."""
        if at_once:
            self._due_s[site] = 0.0
        else:
            self._renew_after(site, 0.0)

    def renew_after_takeover(self, site: int) -> None:
        """A new leader's first orders mostly repeat the last one's, so the callers who have waited go first."""
        self._due_s.setdefault(site, self._sites.began_s + self._planner.settings.catch_up_s)

    def _renew_at_leisure(self, site: int) -> None:
        """For news of what is far ahead, or over. Orders list every duty, so a busy site's are costly to repeat."""
        gap_s = (ORDER_COST + len(self._duties[site])) * max(MIN_SITES, len(self._duties)) / DUTIES_PER_S
        self._renew_after(site, min(self._planner.settings.slot_s, gap_s))

    def renew_all_of(self, dataset: str) -> None:
        """Has every site that has a duty for the dataset get new orders soon."""
        for site in self._sites_of.get(dataset, ()):
            self.renew(site)

    def _renew_after(self, site: int, gap_s: float) -> None:
        if self._sent_s[site] == -math.inf:  # its first orders are yet to come
            return
        least_s = min(self._planner.settings.heartbeat_s, self._planner.settings.round_s / 10)
        self._due_s[site] = min(self._sent_s[site] + max(least_s, gap_s), self._due_s.get(site, float("inf")))

    def extend_reach(self) -> bool:
        """Once in a slot, lists the bookings that have come within reach. A leader's replan does so itself."""
        settings = self._planner.settings
        reach_round = self._planner.now_round + settings.ahead_slots * settings.rounds
        if reach_round < self.reach_round + settings.rounds:
            return False
        self.reach_round = reach_round
        for promise in self._planner.promises.values():
            if promise.plan.first_round < reach_round:
                self.list_bookings(promise)
        return True

    def list_bookings(self, promise: Promise) -> None:
        """Order what its plan has within reach, and nothing else for it."""
        fetches: defaultdict[int, list[Fetch]] = defaultdict(list)
        if promise.plan.first_round < self.reach_round:
            dataset = promise.dataset.id
            for link, round_, first, end in promise.plan.until(self.reach_round).tolist():
                fetches[link].append(Fetch(dataset, first, end, round_, True))
        before = {link: self._booked[link].pop(promise.id) for link in self._links_of.pop(promise.id, ())}
        for link, listed in fetches.items():
            self._booked[link][promise.id] = listed
            self._renew_sender(link, promise.dataset.id)
        for link in {**before, **fetches}:
            old, new = before.get(link, []), fetches.get(link, [])
            if new != old:
                self._fetches.pop(link, None)
                (self.renew if _adds_chunks(old, new) else self._renew_at_leisure)(self._backbone.heads[link])
        if fetches:
            self._links_of[promise.id] = list(fetches)

    def hasten(self, promise: Promise) -> bool:
        """Whether it is booked soon. Then its orders go out with the commit of its yes, which may be our last."""
        if soon := promise.plan.first_round < self.reach_round:
            for link in set(promise.plan.until(self.reach_round)[:, LINK].tolist()):
                self.renew(self._backbone.heads[link], at_once=True)
                self._renew_sender(link, promise.dataset.id, at_once=True)
        return soon

    def _renew_sender(self, link: int, dataset: str, *, at_once: bool = False) -> None:
        if dataset not in self._granted[link]:
            self.renew(self._backbone.tails[link], at_once=at_once)

    def pin(self, dataset: Dataset, sites: Iterable[int]) -> None:
        """These sites keep what they get of the dataset until `dismiss`, since a later repair may rely on it."""
        for site in set(sites) - self._sites_of[dataset.id]:
            self.assign(site, Duty(dataset))

    def assign(self, site: int, duty: Duty) -> None:
        if self._duties[site].get(duty.dataset.id) != duty:
            self._duties[site][duty.dataset.id] = duty
            self._sites_of[duty.dataset.id].add(site)
            if self._due_s.get(site) == 0 or self._sent_s[site] == -math.inf:
                return
            settings = self._planner.settings
            if any(promised_s < self.reach_round * settings.round_s for _, promised_s in duty.promises):
                self.renew(site)
            else:
                self._renew_at_leisure(site)

    def has_duty(self, site: int, dataset: str) -> bool:
        return dataset in self._duties[site]

    def dataset_at(self, site: int, dataset: str) -> Dataset | None:
        """None unless the site has a duty for it."""
        duty = self._duties[site].get(dataset)
        return duty.dataset if duty else None

    def stop_withholding(self, request: str) -> None:
        for site in self._sites_of.get(self.withheld.pop(request, ""), ()):
            self.renew(site, at_once=True)

    def unbooked_sites(self, dataset: str) -> set[int]:
        """The destinations that have been told that no promise of the dataset is booked for them any more."""
        return {site for site in self._sites_of.get(dataset, ()) if not self._duties[site][dataset].booked}

    def dismiss(self, dataset: str) -> None:
        for site in self._sites_of.pop(dataset, ()):
            del self._duties[site][dataset]
            for link in self._backbone.links_into[site]:
                self._fetches.pop(link, None)
            self._renew_at_leisure(site)

    def order_backfill(self, fill: Backfill, planned_s: float) -> None:
        self.fill, self._planned_s = fill, planned_s
        self._fetches.clear()
        self._due_s = dict.fromkeys(range(len(self._duties)), 0.0)

    def issue(self, now_s: float) -> dict[str, Orders]:
        # Without a site's inventory its duties might leave out something that it holds, and it would delete that.
        due = sorted(site for site, due_s in self._due_s.items() if due_s <= now_s and self._sites[site].has_reported)
        self._version += bool(due)
        for site in due:
            del self._due_s[site]
            self._sent_s[site] = now_s
        return {self._backbone.names[site]: self._orders(site, now_s) for site in due}

    def _orders(self, site: int, now_s: float) -> Orders:
        backbone, rates, removals = self._backbone, self._capacity.rates, self._sites[site].removals
        pulls, serves, readers = [], {}, {}
        barred = removals.union(self.withheld.values())  # an old replica goes first, and only then may a new one arrive
        for link in backbone.links_into[site]:
            neighbour, fetches = backbone.ends[link][0], self.fetches_on(link)
            if barred:
                fetches = tuple(fetch for fetch in fetches if fetch.dataset not in barred)
            probe_bps, speed_test = self._capacity.probe_bps(link, now_s), self._capacity.speed_test(link)
            pulls.append(Pull(neighbour, rates[link], probe_bps, fetches, speed_test=speed_test))
            back = backbone.reverse(link)
            self._granted[back] = {fetch.dataset for fetch in self.fetches_on(back)}
            serves[neighbour], readers[neighbour] = rates[back], tuple(sorted(self._granted[back]))
        duties = tuple(self._duties[site].values())
        if removals:
            duties = tuple(duty for duty in duties if duty.dataset.id not in removals)
        if self.withheld:
            duties = tuple(map(self._without_withheld, duties))
        stamp = backbone.names[site], self.term, self._version, now_s
        told = self._sites.troubles_told(backbone.names[site])
        return Orders(*stamp, tuple(pulls), serves, duties, tuple(sorted(removals)), self._planned_s, told, readers)

    def _without_withheld(self, duty: Duty) -> Duty:
        return Duty(duty.dataset, tuple(each for each in duty.promises if each[0] not in self.withheld))

    def fetches_on(self, link: int) -> tuple[Fetch, ...]:
        if link not in self._fetches:
            duties = self._duties[self._backbone.heads[link]]
            fetches = _merged(self._booked[link].values())
            fetches += [fetch for fetch in self.fill.fetches.get(link, ()) if fetch.dataset in duties]
            self._fetches[link] = tuple(sorted(fetches, key=attrgetter("round")))  # stable, so booked ones stay first
        return self._fetches[link]


def _adds_chunks(old: list[Fetch], new: list[Fetch]) -> bool:
    """Whether the new fetches book any chunk in a round in which the old ones did not."""
    booked: defaultdict[int, Chunks] = defaultdict(int)
    for fetch in old:
        booked[fetch.round] |= span(fetch.first, fetch.end)
    return any(span(fetch.first, fetch.end) & ~booked[fetch.round] for fetch in new)


def _merged(lists: Iterable[list[Fetch]]) -> list[Fetch]:
    """The booked fetches of several promises on one link. What promises of one dataset share is listed once."""
    by_dataset: defaultdict[str, list[list[Fetch]]] = defaultdict(list)
    for listed in lists:
        by_dataset[listed[0].dataset].append(listed)
    fetches: list[Fetch] = []
    for dataset, shared in by_dataset.items():
        if len(shared) == 1:
            fetches += shared[0]
            continue
        by_round: defaultdict[int, Chunks] = defaultdict(int)
        for fetch in dict.fromkeys(chain(*shared)):
            by_round[fetch.round] |= span(fetch.first, fetch.end)
        fetches += [Fetch(dataset, *run, round_, True) for round_, chunks in by_round.items() for run in runs(chunks)]
    return fetches
