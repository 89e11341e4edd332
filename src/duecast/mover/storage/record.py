"""The record of a run, for the lab and the audit: one JSON object a line. Any thread may write to it.

It never claims less than the disk holds: a transfer is noted before it counts, and a drop after it is done. Each start
then notes what is really there, so a reader can tell what a crash or a changed disk took.
"""

import logging
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from duecast.config import Cluster
from duecast.model.chunks import Chunks, runs
from duecast.model.orders import Orders
from duecast.mover.storage.interface import Copy

log = logging.getLogger(__name__)


class Record:
    def __init__(self, cluster: Cluster, mover: str, file: int | None) -> None:
        self._cluster, self._site, self._file = cluster, cluster.site_of(mover), file
        self._signature = {"mover": mover} if cluster.sites[self._site].movers else {}
        self._booked: dict[str, list[tuple[str, int, int, int]]] = {}

    def write(self, event: str, fields: dict[str, object]) -> None:
        """A line's `from` is given as a mover. It is written as that mover's site, with `peer` if that has several."""
        if self._file is None:
            return
        line = {"event": event, "t": time.time()} | fields | self._signature
        if peer := fields.get("from"):
            site = line["from"] = self._cluster.site_of(str(peer))
            line |= {"peer": peer} if self._cluster.sites[site].movers else {}
        try:
            os.write(self._file, msgspec.json.encode(line) + b"\n")
        except OSError as error:
            log.warning("cannot write to the record: %s", error)

    def holds(self, copies: list[Copy]) -> None:
        datasets = {copy.stored.dataset.id: list(runs(copy.stored.held)) for copy in copies}
        self.write("holds", {"site": self._site, "datasets": datasets})
        self._booked = {}

    def booked(self, orders: Orders) -> None:
        """Notes (neighbour, round, first, end) of each booking, for the datasets whose bookings have changed."""
        if self._file is None:
            return
        booked: dict[str, list[tuple[str, int, int, int]]] = {}
        for pull in orders.pulls:
            neighbour = self._cluster.site_of(pull.neighbour)
            for fetch in pull.fetches:
                if fetch.booked:
                    booked.setdefault(fetch.dataset, []).append((neighbour, fetch.round, fetch.first, fetch.end))
        before = self._booked
        changed = {each: booked.get(each, []) for each in before | booked if booked.get(each) != before.get(each)}
        self._booked = booked
        if changed:
            self.write("booked", {"site": self._site, "datasets": changed})

    def dropped(self, dataset: str, chunks: Chunks) -> None:
        if chunks:
            self.write("dropped", {"dataset": dataset, "site": self._site, "chunks": list(runs(chunks))})

    def complete(self, copy: Copy) -> None:
        self.write("complete", {"dataset": copy.stored.dataset.id, "site": self._site, "path": copy.location})


@contextmanager
def open_record(cluster: Cluster, mover: str, path: Path | None) -> Iterator[Record]:
    if path is None:
        yield Record(cluster, mover, None)
        return
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("a+b", buffering=0) as file:
        if file.tell() and os.pread(file.fileno(), 1, file.tell() - 1) != b"\n":
            file.write(b"\n")  # a power loss cut the last line short
        yield Record(cluster, mover, file.fileno())
