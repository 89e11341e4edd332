"""The space at each site: what its mover says is free, and what it may still allocate for each dataset.

Space is a stock, and has no place in time. A site has one claim for each dataset, however many requests name it:

- A destination claims the peak of its landing, less what it has allocated, until the tree is in place. That holds also
  when it has been given up, since it goes on copying.
- Any other site claims the chunks that it lacks, and that a booking or an order for backfill may bring it.

Free space and what is allocated come from the same inventory, so nothing counts twice. Claims are never saved: they
follow from the plans, the holdings and the orders, and are worked out again for each dataset that has changed.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from duecast.model.chunks import Chunks
from duecast.model.dataset import Dataset
from duecast.model.resources import UNLIMITED_SPACE, Footprint, Space, chunks_footprint, landing_footprint
from duecast.model.topology import Topology
from duecast.planner.kernel import Bools, Ints
from duecast.planner.timetable.plans import Holdings
from duecast.planner.timetable.sharing import DatasetPlans

BYTES, INODES = range(2)
"""The columns of an array of space, which has a row for each site."""

NOTHING = Space(0, 0)


class Disks:
    def __init__(
        self,
        topology: Topology,
        heads: Sequence[int],
        plans: Mapping[str, DatasetPlans],
        holdings: Mapping[str, Holdings],
        landed: Sequence[set[str]],
    ) -> None:
        """It only reads the planner's plans, holdings and landed datasets. Call `note_change` when they change."""
        self._heads, self._plans, self._holdings, self._landed = heads, plans, holdings, landed
        self._has_bucket = [site.upload is not None for site in topology.sites]
        self.free = [UNLIMITED_SPACE] * len(topology.sites)
        self.block_bytes = [1] * len(topology.sites)
        self._limited: set[int] = set()
        self.allocated: dict[tuple[str, int], Space] = {}
        self.backfill: dict[str, Holdings] = {}
        """For each dataset, the chunks that each site's orders let it fetch without a booking."""
        self._claims: dict[str, dict[int, Space]] = {}
        self._room = np.array(self.free, np.int64)
        self._stale: set[str] = set()
        self._stale_at: defaultdict[str, set[int]] = defaultdict(set)
        """For datasets whose plans are as they were: the sites whose holdings have changed."""

    def set_free(self, site: int, free: Space, block_bytes: int) -> None:
        if free != self.free[site]:
            self._room[site] += np.subtract(free, self.free[site])
            self.free[site] = free
            (self._limited.discard if free == UNLIMITED_SPACE else self._limited.add)(site)
        if block_bytes != self.block_bytes[site]:
            self.block_bytes[site] = block_bytes
            self._stale.update(dataset for dataset, claims in self._claims.items() if site in claims)

    def set_allocated(self, site: int, dataset: str, allocated: Space | None) -> None:
        if self.allocated.pop((dataset, site), None) != allocated:
            self.note_holding(site, dataset)
        if allocated:
            self.allocated[dataset, site] = allocated

    def note_change(self, dataset: str) -> None:
        if dataset in self._plans or dataset in self._claims:
            self._stale.add(dataset)
        else:
            self._stale.discard(dataset)
            self._stale_at.pop(dataset, None)

    def note_holding(self, site: int, dataset: str) -> None:
        """What a site holds changes its own claim and no other."""
        if self._limited and dataset in self._plans:
            self._stale_at[dataset].add(site)
        else:
            self.note_change(dataset)

    @property
    def are_limited(self) -> bool:
        return bool(self._limited)

    def room(self) -> Ints:
        """What nothing has claimed at each site. It is negative if something else has filled the disk."""
        self.settle()
        return self._room.copy()

    def claim(self, site: int, dataset: str) -> Space:
        self.settle()
        return self._claims.get(dataset, {}).get(site, NOTHING)

    def to_land(self, site: int, dataset: Dataset) -> Space:
        """How much more than now the site would claim as a destination of the dataset."""
        return _less(self._landing_claim(site, dataset), self.claim(site, dataset.id))

    def too_small_to_relay(self, dataset: Dataset) -> Bools:
        """The sites that have no room for what they lack of the dataset."""
        if not self._limited:
            return np.zeros(len(self._room), np.bool_)
        room, footprint = np.maximum(0, self.room()), chunks_footprint(dataset, dataset.whole)
        needed_bytes = footprint.content_bytes + footprint.inodes * np.array(self.block_bytes)
        short: Bools = (room[:, BYTES] < needed_bytes) | (room[:, INODES] < footprint.inodes)
        claims = self._claims.get(dataset.id, {})
        for site in claims.keys() | self._holdings.get(dataset.id, {}).keys():
            more = _less(self._chunks_claim(site, dataset, dataset.whole), claims.get(site, NOTHING))
            short[site] = more.size_bytes > room[site, BYTES] or more.inodes > room[site, INODES]
        return short

    def set_backfill(self, backfill: dict[str, Holdings]) -> None:
        for dataset in self.backfill.keys() | backfill.keys():
            self.note_change(dataset)
        self.backfill = backfill

    def claim_backfill(self, wanted: Mapping[str, Holdings]) -> set[tuple[str, int]]:
        """Replace the claims of all backfill. Returns each (dataset, site) that is refused for lack of room."""
        self.set_backfill({})
        self.settle()
        refused = set()
        for id_, fetches in wanted.items():
            if plans := self._plans.get(id_):
                claims = self._claims.get(id_, {})
                self.backfill[id_] = fetches
                for site, claim in self._claims_of(plans).items():
                    more = _less(claim, claims.get(site, NOTHING))
                    if more != NOTHING and (np.array(more) > np.maximum(0, self._room[site])).any():
                        refused.add((id_, site))
                self.backfill[id_] = {site: chunks for site, chunks in fetches.items() if (id_, site) not in refused}
                self._stale.add(id_)
                self.settle()
        return refused

    def settle(self) -> None:
        """Works out the claims of the datasets that have changed. Every query does so first."""
        if not (self._limited and (self._stale or self._stale_at)):
            return
        sites: list[int] = []
        changes: list[Space] = []
        for dataset in self._stale_at.keys() - self._stale:
            claims = self._claims.setdefault(dataset, {})
            for site, has in self._claims_of(self._plans[dataset], self._stale_at[dataset]).items():
                had, claims[site] = claims.get(site, NOTHING), has
                sites.append(site)
                changes.append(Space(had.size_bytes - has.size_bytes, had.inodes - has.inodes))
        self._stale_at.clear()
        for dataset in self._stale:
            old = self._claims.pop(dataset, {})
            new = self._claims_of(self._plans[dataset]) if dataset in self._plans else {}
            if dataset not in self._plans:  # its orders went with its last request
                self.backfill.pop(dataset, None)
            if new:
                self._claims[dataset] = new
            for site in old.keys() | new.keys():
                if (had := old.get(site, NOTHING)) != (has := new.get(site, NOTHING)):
                    sites.append(site)
                    changes.append(Space(had.size_bytes - has.size_bytes, had.inodes - has.inodes))
        self._stale.clear()
        if sites:
            np.add.at(self._room, sites, changes)

    def _claims_of(self, plans: DatasetPlans, only: set[int] | None = None) -> dict[int, Space]:
        dataset, destinations = plans.dataset, set(plans.destinations())
        coming = defaultdict(int, self.backfill.get(dataset.id, {}))
        for link, chunks in plans.routes():
            coming[self._heads[link]] |= chunks
        relays = coming.keys() - destinations
        if only is not None:
            relays, destinations = relays & only, destinations & only
        claims = {site: self._chunks_claim(site, dataset, coming[site]) for site in relays}
        peak = landing_footprint(dataset)
        return claims | {site: self._landing_claim(site, dataset, peak) for site in destinations}

    def _landing_claim(self, site: int, dataset: Dataset, peak: Footprint | None = None) -> Space:
        if dataset.id in self._landed[site]:
            return NOTHING
        peak = (
            chunks_footprint(dataset, dataset.whole) if self._has_bucket[site] else peak or landing_footprint(dataset)
        )
        needed, allocated = peak.on(self.block_bytes[site]), self.allocated.get((dataset.id, site))
        if allocated is None and (held := self._holdings.get(dataset.id, {}).get(site)):
            allocated = Space(dataset.bytes_in(held), 0)
        return _less(needed, allocated) if allocated else needed

    def _chunks_claim(self, site: int, dataset: Dataset, coming: Chunks) -> Space:
        lacking = coming & ~self._holdings.get(dataset.id, {}).get(site, 0)
        return chunks_footprint(dataset, lacking).on(self.block_bytes[site]) if lacking else NOTHING


def _less(space: Space, other: Space) -> Space:
    return Space(max(0, space.size_bytes - other.size_bytes), max(0, space.inodes - other.inodes))
