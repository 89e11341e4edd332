"""Takes chunks from the wire to the disk, in batches: write, verify, place, record, confirm. Runs on threads."""

import time
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from blake3 import blake3

from duecast.dataset.manifest import decode_manifest
from duecast.model.chunks import Chunks
from duecast.model.errors import Invalid
from duecast.mover.state_machine.pulse import Pulse
from duecast.mover.state_machine.stock import Claim
from duecast.mover.storage.interface import Copy, Overtaken, Store
from duecast.mover.storage.record import Record

JOIN_BYTES = 1 << 18
"""Smaller pieces are cheaper to join than to write one by one."""


@dataclass(eq=False)
class Arrival:
    """A chunk or a manifest on its way in, over one link or over several in turn."""

    claim: Claim
    """The latest."""
    copy: Copy | None
    """None for a manifest, until it has been stored."""
    written_bytes: int = 0
    hasher: blake3 = field(default_factory=blake3)
    manifest: bytearray = field(default_factory=bytearray)
    verified_s: float = 0.0
    """The date at which its hash matched. A slow disk may make it durable much later."""
    corrupt: bool = False
    error: OSError | None = None


class Load(NamedTuple):
    arrival: Arrival
    pieces: list[memoryview]
    last: bool


def write_batch(loads: list[Load], store: Store, pulse: Pulse) -> dict[Copy, list[Arrival]]:
    """Returns the chunks that are now verified. Like the later steps, it leaves the outcome in each arrival."""
    verified: defaultdict[Copy, list[Arrival]] = defaultdict(list)
    for arrival, pieces, last in loads:
        try:
            if arrival.copy is None:
                _take_manifest(arrival, pieces, last, store)
            elif not arrival.error and _take_chunk(arrival, arrival.copy, pieces, last):
                arrival.verified_s = time.time()
                if pulse.paused_since(arrival.claim.asked_s, time.monotonic()):
                    raise Overtaken("the mover was paused, and would date the chunk long after it crossed")
                verified[arrival.copy].append(arrival)
        except OSError as error:
            arrival.error = error
    return verified


def place_batch(verified: dict[Copy, list[Arrival]], record: Record, site: str) -> None:
    """Only what is placed outlasts the mover. It is recorded now: a chunk that a crash leaves held has its line."""
    for copy, arrivals in verified.items():
        try:
            copy.place(_chunks(arrivals))
        except OSError as error:
            for arrival in arrivals:
                arrival.error = error
        else:
            for arrival in arrivals:
                record.write("transfer", _describe(arrival, site))


def confirm_batch(verified: dict[Copy, list[Arrival]], record: Record) -> None:
    for copy, arrivals in verified.items():
        chunks = _chunks(arrivals)
        try:
            copy.confirm(chunks)
        except OSError as error:
            if not isinstance(error, Overtaken):  # or else it is for whoever overtook to say what is gone
                record.dropped(copy.stored.dataset.id, chunks)
            for arrival in arrivals:
                arrival.error = arrival.error or error


def _take_manifest(arrival: Arrival, pieces: list[memoryview], last: bool, store: Store) -> None:
    arrival.manifest += b"".join(pieces)
    if last:
        try:
            arrival.copy = store.create(decode_manifest(bytes(arrival.manifest), arrival.claim.stock.dataset.id))
        except Invalid:
            arrival.corrupt = True


def _take_chunk(arrival: Arrival, copy: Copy, pieces: list[memoryview], last: bool) -> bool:
    """Returns whether the chunk is now whole and right."""
    blocks = pieces if len(pieces[0]) >= JOIN_BYTES else [memoryview(b"".join(pieces))]
    for data in blocks:
        arrival.hasher.update(data)
    arrival.corrupt = last and arrival.hasher.digest() != copy.manifest.hash_of(arrival.claim.chunk)
    for data in () if arrival.corrupt else blocks:
        copy.write(arrival.claim.chunk, arrival.written_bytes, data)
        arrival.written_bytes += len(data)
    return last and not arrival.corrupt


def _chunks(arrivals: list[Arrival]) -> Chunks:
    return sum({1 << arrival.claim.chunk for arrival in arrivals if not arrival.error})


def _describe(arrival: Arrival, site: str) -> dict[str, object]:
    claim = arrival.claim
    ago_s = time.monotonic() - claim.asked_s  # first, or a pause here would date the ask before it was made
    times = {"t": arrival.verified_s, "start": time.time() - ago_s}
    link = {"dataset": claim.stock.dataset.id, "from": claim.neighbour, "to": site}
    return {**times, **link, "chunk": claim.chunk, "bytes": claim.size_bytes, "resumed_bytes": claim.resumed_bytes}
