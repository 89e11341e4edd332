"""The published datasets, and their replicas.

A dataset's id is the hash of its content, so tenants that publish the same content share one record. Each has its own
publication in it. A name, or the start of an id, is looked up among the caller's tenant's publications, so nothing that
another tenant publishes can change what it means. A whole id means the same to everyone.
"""

import heapq
import re
from collections.abc import Iterable

from duecast.controller.state_machine.order_book import OrderBook
from duecast.controller.state_machine.records import (
    Changes,
    DatasetRecord,
    Outbox,
    PublicationRecord,
    deleted_in,
    saved_in,
)
from duecast.controller.state_machine.sites import Sites
from duecast.model.api import Caller, DatasetView
from duecast.model.dataset import Dataset
from duecast.model.errors import Conflict, Invalid, NotFound, Unavailable
from duecast.model.units import format_size
from duecast.planner.state import Planner

_ID_START = re.compile("[0-9a-f]{6,64}")
_EVERYONE = None
"""Stands for the tenant of the datasets that were published before they had one."""


class Catalogue:
    def __init__(self, planner: Planner, sites: Sites, orders: OrderBook, outbox: Outbox) -> None:
        self._planner, self._sites, self._orders, self._outbox = planner, sites, orders, outbox
        self._number = planner.backbone.site
        self.by_id: dict[str, DatasetRecord] = {}
        self._names: dict[str | None, dict[str, set[str]]] = {}
        """For each tenant and each of its names, the ids."""
        self._ids: dict[str | None, set[str]] = {}
        """For each tenant, the ids of all that it has published."""
        self._orphans: set[str] = set()
        """Removed datasets that no site is known to hold, but that a silent site might."""
        self._silent: set[int] | None = None
        """The sites that were silent when those were last looked at."""

    def apply(self, changes: Changes) -> None:
        for id_ in deleted_in(changes, "dataset"):
            self._remove(id_)
        for id_, record in saved_in(changes, "dataset", DatasetRecord):
            record.removals = [site for site in record.removals if site in self._number]
            record.removed |= bool(record.removals)
            self._unindex(id_)
            self.by_id[id_] = record
            self._index(record)
            for site in record.removals:
                self._sites.note_removal(self._number[site], id_)
            if record.removed:
                self._orphans.add(id_)

    def lead(self) -> None:
        """A source that is down cannot say what it holds, so it is taken to hold what was published there.

        One that is waiting for the dataset to be copied back is known to have lost it.
        """
        down = {self._planner.backbone.names[site]: site for site in self._planner.down}
        promises = self._planner.promises.values() if down else ()
        awaited = {(each.dataset.id, site) for each in promises for site in each.destinations & self._planner.down}
        for id_, record in self.by_id.items() if down else ():
            site = down.get(record.source)
            if site is not None and record.source not in record.removals and (id_, site) not in awaited:
                self._sites.deduce(site, id_, record.dataset.whole)

    def _unindex(self, id_: str) -> None:
        if (record := self.by_id.get(id_)) is None:
            return
        for site in record.removals:
            self._sites[self._number[site]].removals.discard(id_)
        for tenant in _tenants(record):
            self._ids[tenant].remove(id_)
            self._names[tenant][record.dataset.name].remove(id_)
            if not self._names[tenant][record.dataset.name]:
                del self._names[tenant][record.dataset.name]

    def _remove(self, id_: str) -> None:
        self._unindex(id_)
        self._orphans.discard(id_)
        self.by_id.pop(id_, None)
        self._sites.forget(id_)

    def _index(self, record: DatasetRecord) -> None:
        for tenant in _tenants(record):
            self._names.setdefault(tenant, {}).setdefault(record.dataset.name, set()).add(record.dataset.id)
            self._ids.setdefault(tenant, set()).add(record.dataset.id)

    def check_room(self, tenant: str) -> None:
        """Raises if the tenant may publish nothing more."""
        if len(self._ids.get(tenant, ())) >= (limit := self._planner.settings.policy.max_datasets):
            raise Conflict(f"tenant {tenant} has {limit} datasets; remove some, or raise policy.max_datasets")

    def publish(self, dataset: Dataset, source: str, caller: Caller, now_s: float) -> DatasetView:
        site = self._number[source]
        record = self.by_id.get(dataset.id) or DatasetRecord(dataset, source, now_s, unowned=False, sites=[])
        if record.dataset != dataset:
            raise Conflict(f"site {source} describes dataset {dataset.folder} differently from its first source")
        if source in record.removals:
            raise Conflict(f"site {source} is still removing {dataset.folder}; publish it again in a moment")
        if caller.tenant not in record.publications:  # others may have been hashed at the same time
            self.check_room(caller.tenant)
        record.publications[caller.tenant] = PublicationRecord(source, now_s)
        if next(iter(record.publications)) == caller.tenant and not record.unowned:
            record.source, record.published_s = source, now_s
        self.by_id[dataset.id] = record
        self._index(record)
        self.note_sites(record, [source])
        self._outbox.save("dataset", dataset.id, record)
        self._sites.assume(site, dataset.id, dataset.whole, landed=True)
        self._sites[site].loose.pop(dataset.id, None)
        self._sites[site].unknown.pop(dataset.id, None)
        self._outbox.tell(
            now_s, "published", f"{dataset.folder}, {format_size(dataset.size_bytes)}", site=source, who=caller.name
        )
        return self.view(record, caller.tenant)

    def check_reported(self, record: DatasetRecord, source: str) -> None:
        """Raises if the dataset seems lost only because the pages of its source's inventory are still arriving."""
        listing = source in self._number and self._sites[self._number[source]].unlisted is not None
        if listing and not self._planner.holdings[record.dataset.id]:
            raise Unavailable(f"site {source} is still reporting what it holds; ask again")

    def note_sites(self, record: DatasetRecord, sites: Iterable[str]) -> None:
        """The dataset is published at these sites, or promised to them."""
        if record.sites is not None and (new := set(sites).difference(record.sites)):
            record.sites += sorted(new)
            self._outbox.save("dataset", record.dataset.id, record)

    def find(self, text: str, tenant: str, *, of_anyone: bool = False) -> DatasetRecord:
        """By id, by name (the newest), by `name@start-of-id`, or by the start of the id alone.

        With `of_anyone`, the start of an id that matches none of the tenant's own may match another tenant's.
        """
        if text in self.by_id:
            return self.by_id[text]
        for owner in tenant, _EVERYONE:
            names = self._names.get(owner, {})
            named = (self.by_id[id_] for id_ in sorted(names.get(text, ())))
            newest = max(named, key=lambda record: record.publication(tenant).published_s, default=None)
            found = self._by_start(
                text, names.get(text.partition("@")[0], ()) if "@" in text[1:] else self._ids.get(owner, ())
            )
            if newest and found and found is not newest:
                raise Invalid("dataset", f"{text!r} is a name, and also the start of the id of {found.dataset.folder}")
            if record := found or newest:
                return record
        if of_anyone and (record := self._by_start(text, self.by_id)):
            return record
        raise NotFound(
            f"dataset: nothing has been published as {text!r} by the tenant {tenant}; another's goes by its whole id"
        )

    def _by_start(self, text: str, ids: Iterable[str]) -> DatasetRecord | None:
        name, _, start = text.rpartition("@")
        records = [self.by_id[id_] for id_ in ids if id_.startswith(start)] if _ID_START.fullmatch(start) else []
        found = [record for record in records if name in ("", record.dataset.name)]
        if len(found) > 1:
            raise Invalid("dataset", f"{text!r} is the start of several ids")
        return found[0] if found else None

    def page(self, after: str, limit: int) -> list[DatasetRecord]:
        """In order of their ids."""
        return [self.by_id[id_] for id_ in heapq.nsmallest(limit, filter(after.__lt__, self.by_id))]

    def view(self, record: DatasetRecord, tenant: str) -> DatasetView:
        id_, names, source = record.dataset.id, self._planner.backbone.names, record.publication(tenant).source
        landed = (names[site] for site in self._planner.holdings[id_] if id_ in self._planner.landed[site])
        return DatasetView(record.dataset, source, tuple(sorted(set(landed) - {source})), tuple(record.publications))

    def remove_replica(self, record: DatasetRecord, name: str, caller: Caller, now_s: float) -> None:
        if (site := self._number.get(name)) is None:
            raise Invalid("site", f"unknown site {name!r}")
        dataset, state = record.dataset, self._sites[site]
        if name in record.removals:
            return
        if dataset.id in self._sites.pinned:
            raise Conflict(f"an active request relies on {dataset.folder}; wait for it, or cancel it")
        # Removing a dataset that has been lost everywhere is how its record is dropped.
        absent = state.has_listed_all and not state.holds_any(dataset.id)
        if absent and self._planner.holdings[dataset.id]:
            raise NotFound(f"site: {name} has no replica of {dataset.folder}")
        record.removed = True
        self._outbox.save("dataset", dataset.id, record)
        self._outbox.tell(now_s, "replica_removed", dataset.folder, site=name, who=caller.name)
        if absent:  # the site has nothing to delete, and so would never report that it has
            self.forget_if_gone(dataset.id)
        else:
            record.removals.append(name)
            self._sites.note_removal(site, dataset.id)
            self._orders.renew(site)

    def forget_if_gone(self, id_: str) -> None:
        """After a removal: drop a dataset that no site holds any more. While a silent site might, that is put off."""
        record = self.by_id[id_]
        self._orphans.discard(id_)
        if record.removals or id_ in self._sites.pinned or self._planner.holdings[id_]:
            return
        names = self._number.keys() if record.sites is None else self._number.keys() & record.sites
        if any(self._sites.is_silent(self._number[name]) for name in names):
            self._orphans.add(id_)
            self._silent = None
            return
        self._remove(id_)
        self._outbox.save("dataset", id_, None)

    def forget_orphans(self) -> None:
        """Looks again at what `forget_if_gone` has put off, if any site has been heard from since."""
        if self._orphans and not self._sites.awaited:
            silent = set(filter(self._sites.is_silent, self._number.values()))
            if silent != self._silent:
                for id_ in sorted(self._orphans):
                    self.forget_if_gone(id_)
                self._silent = silent


def _tenants(record: DatasetRecord) -> list[str | None]:
    return [*record.publications, *[_EVERYONE] * record.unowned]
