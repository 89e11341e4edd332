"""What the movers' `--record` says. The kernel's counters show whether it leaves anything out."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

from checks.outside.record import ROUND_S, SKEW_S, Booked, Booking, Holding, Json, Receipt, Record


def add_receipts(record: Record, site: str, lines: Iterable[Json]) -> None:
    """A dataset that a mover finds gone at its start was freed. Chunks that it finds gone were not.

    The site's bookings are the latest of all its movers.
    """
    held: dict[str, list[Receipt]] = defaultdict(list)
    ordered: dict[str, dict[str, list[Any]]] = defaultdict(dict)
    restarted: set[str] = set()
    for line in _on_the_right_date(lines):
        mover = line.get("mover", "")
        if line["event"] == "booked":  # after a start, the first such line leaves out what is no longer booked
            changed = dict.fromkeys(ordered[mover] if mover in restarted else (), ()) | line["datasets"]
            ordered[mover] = {dataset: rows for dataset, rows in (ordered[mover] | changed).items() if rows}
            restarted.discard(mover)
            for dataset in changed:
                rows = [row for each in ordered.values() for row in each.get(dataset, ())]
                bookings = [Booking(sender, site, round_ * ROUND_S, *run) for sender, round_, *run in rows]
                record.booked.append(Booked(site, dataset, line["t"], bookings))
        elif line["event"] == "transfer":
            size_bytes = line["bytes"] - line["resumed_bytes"]
            receipt = Receipt(site, line["from"], line["dataset"], line["chunk"], size_bytes, line["t"])
            record.receipts.append(receipt)
            held[line["dataset"]].append(receipt)
        elif line["event"] in ("dropped", "holds"):
            for dataset in [line["dataset"]] if line["event"] == "dropped" else list(held):
                for each in (each for each in held[dataset] if _frees(line, each)):
                    each.freed_s = line["t"]
                held[dataset] = [each for each in held[dataset] if not _frees(line, each)]
        if line["event"] == "holds":
            restarted.add(mover)
            chunks = {dataset: sum(end - first for first, end in runs) for dataset, runs in line["datasets"].items()}
            record.holdings.append(Holding(site, line["t"], chunks))


def _on_the_right_date(lines: Iterable[Json]) -> Iterator[Json]:
    """A mover writes in every slot, so a jump of minutes from one line to the next is the wrong date that we set."""
    before_s = None
    for line in lines:
        if before_s:
            line["t"] -= round((line["t"] - before_s) / SKEW_S) * SKEW_S
        before_s = line["t"]
        yield line


def _frees(line: Json, receipt: Receipt) -> bool:
    if line["event"] == "holds":
        return receipt.dataset not in line["datasets"]
    return receipt.dataset == line["dataset"] and any(first <= receipt.chunk < end for first, end in line["chunks"])
