"""Copies of a planner for other processes to search on, and the updates that keep them equal to it.

An update carries the present value of whatever has changed, not the steps that led there. So updates can be taken at
any pace, and a snapshot is merely an update for everything, cut into slices that may be mixed with later updates.
Updates are pickles: they pass only between processes of one controller.
"""

import pickle
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from duecast.model.chunks import Chunks
from duecast.model.orders import Rates
from duecast.model.resources import Space, Speeds
from duecast.model.settings import Settings
from duecast.model.topology import Topology
from duecast.planner.state import Planner, Touched
from duecast.planner.timetable.plans import Holdings, Promise

SHARED = ("down",)
"""The attributes of a planner that are small enough to be copied whole whenever one of them has changed."""
SLICE = 100
"""The promises or the datasets in one slice of a snapshot."""


class _Start(NamedTuple):
    topology: Topology
    settings: Settings
    now_s: float


class _Holding(NamedTuple):
    site: int
    dataset: str
    chunks: Chunks
    landed: bool
    allocated: Space | None


class _Update(NamedTuple):
    now_s: float
    promises: dict[str, Promise | None]
    """None for one that has ended."""
    holdings: list[_Holding]
    resources: dict[int, tuple[Space, int, Speeds]]
    rates: dict[int, Rates] | None = None
    backfill: dict[str, Holdings] | None = None
    shared: bytes | None = None


class Feed:
    """Turns a planner's changes into updates. A planner has at most one."""

    def __init__(self, planner: Planner) -> None:
        self.planner, planner.touched = planner, Touched()
        self._rates, self._backfill = list(planner.timetable.rates), planner.disks.backfill
        self._shared = self._pickle_shared()

    def take(self) -> bytes | None:
        """All that has changed since the deadline check, or None if nothing has."""
        planner, touched, whole = self.planner, self.planner.touched, dict[str, Any]()
        assert touched
        if (rates := planner.timetable.rates) != self._rates:
            whole["rates"] = {link: each for link, each in enumerate(rates) if each != self._rates[link]}
            self._rates = list(rates)
        if planner.disks.backfill is not self._backfill:
            whole["backfill"] = self._backfill = planner.disks.backfill
        if (shared := self._pickle_shared()) != self._shared:
            whole["shared"] = self._shared = shared
        planner.touched = Touched()
        return self._update(touched, **whole) if whole or touched != planner.touched else None

    def snapshot(self) -> Iterator[bytes]:
        """For a new replica, which must also get every update that is taken after the first slice."""
        planner = self.planner
        yield pickle.dumps(_Start(planner.topology, planner.settings, planner.now_s))
        sites, rates = Touched(sites=set(range(len(planner.landed)))), dict(enumerate(planner.timetable.rates))
        yield self._update(sites, rates=rates, backfill=planner.disks.backfill, shared=self._pickle_shared())
        yield self._update(Touched(holdings={(site, dataset) for dataset, site in planner.disks.allocated}))
        for datasets in _slices(planner.holdings):
            held = {(site, dataset) for dataset in datasets for site in planner.holdings.get(dataset, ())}
            yield self._update(Touched(holdings=held))
        for promises in _slices(planner.promises):
            yield self._update(Touched(promises=set(promises)))

    def _update(self, touched: Touched, **whole: Any) -> bytes:
        planner = self.planner

        def holding(site: int, dataset: str) -> _Holding:
            chunks, landed = planner.holdings.get(dataset, {}).get(site, 0), dataset in planner.landed[site]
            return _Holding(site, dataset, chunks, landed, planner.disks.allocated.get((dataset, site)))

        update = _Update(
            planner.now_s,
            {id_: planner.promises.get(id_) for id_ in sorted(touched.promises)},
            [holding(*each) for each in sorted(touched.holdings)],
            {site: planner.resources(site) for site in touched.sites},
            **whole,
        )
        return pickle.dumps(update, pickle.HIGHEST_PROTOCOL)

    def _pickle_shared(self) -> bytes:
        return pickle.dumps([getattr(self.planner, name) for name in SHARED], pickle.HIGHEST_PROTOCOL)


def _slices(keys: Iterable[str]) -> list[list[str]]:
    listed = list(keys)
    return [listed[first : first + SLICE] for first in range(0, len(listed), SLICE)]


class Replica:
    def __init__(self) -> None:
        self._planner: Planner | None = None

    @property
    def planner(self) -> Planner:
        assert self._planner, "a snapshot comes first"
        return self._planner

    def apply(self, message: bytes) -> None:
        update = pickle.loads(message)
        if isinstance(update, _Start):
            self._planner = Planner(*update)
        elif planner := self._planner:  # an update from before the snapshot says nothing that the snapshot does not
            planner.advance(update.now_s)
            _apply(planner, update)
            planner.disks.settle()  # now, or the next search would pay for every update since the last


def _apply(planner: Planner, update: _Update) -> None:
    for link, rates in (update.rates or {}).items():
        if rates != planner.timetable.rates[link]:
            planner.timetable.set_rates(link, rates)
    for site, (free, block_bytes, speeds) in update.resources.items():
        planner.disks.set_free(site, free, block_bytes)
        planner.site_time.count_on(site, speeds)
    for site, dataset, chunks, landed, allocated in update.holdings:
        planner.hold(site, dataset, chunks, landed=landed, allocated=allocated)
        if not (chunks or planner.holdings[dataset]):
            del planner.holdings[dataset]
    if update.backfill is not None:
        planner.disks.set_backfill(update.backfill)
    for id_, promise in update.promises.items():
        if earlier := planner.promises.get(id_):
            planner.withdraw(earlier)
        if promise:
            planner.restore(promise)
        else:
            planner.disks.settle()  # as the leader did, before it took any later request for that dataset
    if update.shared:
        for name, value in zip(SHARED, pickle.loads(update.shared), strict=True):
            setattr(planner, name, value)


def difference(planner: Planner, replica: Planner) -> str | None:
    """Names something in which a replica that has had every update differs from its planner. It is slow, for tests."""

    def state(each: Planner) -> dict[str, object]:
        timetable, promises = each.timetable, each.promises.values()
        rows, columns = timetable.booked[:, max(0, planner.now_round - timetable.origin) :].nonzero()
        columns += max(0, planner.now_round - timetable.origin)
        return {
            "promises": {p.id: (p.dataset, p.destinations, p.end_round, p.plan.served) for p in promises},
            "plans": {p.id: (p.plan.bookings.tolist(), p.plan.work.tolist()) for p in promises},
            "holdings": {dataset: held for dataset, held in each.holdings.items() if held},
            "rates": timetable.rates,
            "booked": [part.tolist() for part in (rows, columns + timetable.origin, timetable.booked[rows, columns])],
            "down": each.down,
            "landed": each.landed,
            "speeds": each.site_time.speeds,
            "room": each.disks.room().tolist(),
        }

    ours, theirs = state(planner), state(replica)
    return next((name for name in ours if ours[name] != theirs[name]), None)
