"""The published datasets, and their replicas."""

from collections import defaultdict
from collections.abc import Mapping

from duecast.controller.state_machine.order_book import OrderBook
from duecast.controller.state_machine.records import DatasetRecord, Outbox, saved_in
from duecast.controller.state_machine.sites import Sites
from duecast.model.api import Caller, DatasetView
from duecast.model.dataset import Dataset
from duecast.model.errors import Conflict, Invalid, NotFound
from duecast.model.units import format_size
from duecast.planner.state import Planner

SHORTEST_ID = 6


class Catalogue:
    def __init__(
        self, planner: Planner, sites: Sites, orders: OrderBook, outbox: Outbox, saved: Mapping[str, bytes]
    ) -> None:
        self._planner, self._sites, self._orders, self._outbox = planner, sites, orders, outbox
        self._number = planner.backbone.site
        self.by_id = dict(saved_in(saved, "dataset", DatasetRecord))
        self._by_name: defaultdict[str, set[str]] = defaultdict(set)
        for id_, record in self.by_id.items():
            self._by_name[record.dataset.name].add(id_)
            for site in self._number.keys() & record.removals:
                sites[self._number[site]].removals.add(id_)
            if self._number.get(record.source) in planner.down and record.source not in record.removals:
                sites.assume(self._number[record.source], id_, record.dataset.whole)

    def publish(self, dataset: Dataset, source: str, caller: Caller, now_s: float) -> DatasetView:
        site, record = self._number[source], self.by_id.get(dataset.id) or DatasetRecord(dataset, source, now_s)
        if record.dataset != dataset:
            raise Conflict(f"site {source} describes dataset {dataset.folder} differently from its first source")
        if source in record.removals:
            raise Conflict(f"site {source} is still removing {dataset.folder}; publish it again in a moment")
        record.source, record.published_s, self.by_id[dataset.id] = source, now_s, record
        self._by_name[dataset.name].add(dataset.id)
        self._outbox.save("dataset", dataset.id, record)
        self._sites.assume(site, dataset.id, dataset.whole)
        self._sites[site].landed.add(dataset.id)
        self._sites[site].loose.pop(dataset.id, None)
        self._outbox.tell(
            now_s, "published", f"{dataset.folder}, {format_size(dataset.size_bytes)}", site=source, who=caller.name
        )
        return self.view(record)

    def find(self, text: str) -> DatasetRecord:
        """By id, by name (the newest), by `name@start-of-id`, or by the start of the id alone."""
        if text in self.by_id:
            return self.by_id[text]
        if text in self._by_name:
            return max((self.by_id[id_] for id_ in sorted(self._by_name[text])), key=lambda record: record.published_s)
        name, _, start = text.rpartition("@")
        among = self._by_name.get(name, ()) if name else self.by_id
        found = [id_ for id_ in among if id_.startswith(start)] if len(start) >= SHORTEST_ID else []
        if len(found) > 1:
            raise Invalid("dataset", f"{text!r} is the start of several ids")
        if not found:
            raise NotFound(f"dataset: nothing has been published as {text!r}")
        return self.by_id[found[0]]

    def view(self, record: DatasetRecord) -> DatasetView:
        id_, names = record.dataset.id, self._planner.backbone.names
        landed = (names[site] for site in self._planner.holdings[id_] if id_ in self._sites[site].landed)
        return DatasetView(record.dataset, record.source, tuple(sorted(set(landed) - {record.source})))

    def remove_replica(self, record: DatasetRecord, name: str, caller: Caller, now_s: float) -> None:
        if (site := self._number.get(name)) is None:
            raise Invalid("site", f"unknown site {name!r}")
        dataset, state = record.dataset, self._sites[site]
        if name in record.removals:
            return
        if dataset.id in self._sites.pinned:
            raise Conflict(f"an active request relies on {dataset.folder}; wait for it, or cancel it")
        if state.has_reported and dataset.id not in state.datasets and dataset.id not in state.loose:
            raise NotFound(f"site: {name} has no replica of {dataset.folder}")
        record.removals.append(name)
        state.removals.add(dataset.id)
        self._sites.assume(site, dataset.id, 0)
        self._outbox.save("dataset", dataset.id, record)
        self._outbox.tell(now_s, "replica_removed", dataset.folder, site=name, who=caller.name)
        self._orders.renew(site)

    def forget_if_gone(self, id_: str) -> None:
        """After a removal: drop a dataset that no site holds any more. A silent site might, so then it stays."""
        record = self.by_id[id_]
        needed = record.removals or id_ in self._sites.pinned
        if not (needed or self._planner.holdings[id_] or self._planner.down or self._sites.awaited):
            del self.by_id[id_], self._planner.holdings[id_]
            self._by_name[record.dataset.name].remove(id_)
            if not self._by_name[record.dataset.name]:
                del self._by_name[record.dataset.name]
            self._outbox.save("dataset", id_, None)
