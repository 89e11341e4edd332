"""A 200 TB dataset at the default chunk size. See journal/huge-datasets.md.

python -m bench.huge messages         orders and inventories of a copy to 30 sites, in the simulator, and the worst case
python -m bench.huge movers [FILES]   real movers publish it, and one fetches its manifest and two of its chunks

The files are sparse, and all zeros. Reading 200 TB of them would take a day, so the publishing mover reads only the
listing, and knows the hash of so many zeros. All else is the real thing.
"""

import asyncio
import functools
import os
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from bench.movers import Bench, peak_mib
from bench.race.course import LAB, draw
from duecast.controller.state_machine import Core, Output
from duecast.dataset.blocks import LISTING, Block
from duecast.dataset.manifest import decode_manifest
from duecast.model.chunks import MAX_CHUNKS, from_runs, runs
from duecast.model.orders import Duty, Fetch, Holding, Inventory, Orders, Pull
from duecast.model.scenario import ScenarioRequest
from duecast.model.settings import Settings
from duecast.model.units import TB
from duecast.mover.scheduler import Where
from duecast.mover.storage import scan
from duecast.mover.storage.chunks import Place
from duecast.simulator.summary import simulate
from tests.mover.rig import until

SIZE_TB, FILES_IN_A_FOLDER = 200, 1000
encode = msgspec.msgpack.encode


def took_ms(work: Callable[..., object], *arguments: object) -> float:
    start_s = time.thread_time()
    work(*arguments)
    return 1000 * (time.thread_time() - start_s)


def simulated(destinations: int) -> None:
    seen, report, drain = defaultdict[str, list[float]](list), Core.report, Core.drain

    def reported(core: Core, inventory: Inventory, now_s: float) -> bool:
        if any(holding.runs for holding in inventory.holdings.values()):
            seen["inventory, kB"].append(len(encode(inventory)) / 1000)
            seen["taking it in, ms"].append(took_ms(report, core, inventory, now_s))
            return True
        return report(core, inventory, now_s)

    def drained(core: Core, now_s: float) -> Output:
        output = drain(core, now_s)
        seen["orders, kB"] += [len(encode(orders)) / 1000 for orders in output.orders.values() if orders.duties]
        seen["ledger value, kB"] += [len(value) / 1000 for value in output.changes.values() if value]
        return output

    (copy,) = draw("one", 0, 1)
    request = ScenarioRequest("huge", 10.0, copy.source, copy.destinations[:destinations], SIZE_TB, 6 * 3600.0)
    with patch.object(Core, "report", reported), patch.object(Core, "drain", drained):
        summary, history = simulate(replace(LAB.scenario, requests=(request,)), Settings())
    assert history.answers[0].landed
    print(f"to {destinations} sites: answer {1000 * history.answers[0].wait_s:.0f} ms; replans, s: {summary.replan_s}")
    for name, values in seen.items():
        print(f"  {name:18} median {statistics.median(values):6.2f}, most {max(values):6.2f}")


def messages() -> None:
    for destinations in 5, 30:
        simulated(destinations)
    every_other = int("01" * (MAX_CHUNKS // 2), 2)
    holding = Holding(tuple(runs(every_other)))
    times = f"{took_ms(tuple, runs(every_other)):.0f} ms to list, {took_ms(from_runs, holding.runs):.0f} ms to take in"
    print(f"every other chunk: {len(encode(holding)) / 1000:.0f} kB, {times}")


@functools.lru_cache
def hash_of_zeros(size_bytes: int) -> bytes:
    return blake3(bytes(size_bytes)).digest()


def hashes_of_zeros(place: Place, blocks: list[Block]) -> tuple[bytes, int]:
    digests = (
        blake3(place.read(*block[:3])).digest() if block.part == LISTING else hash_of_zeros(block.size_bytes)
        for block in blocks
    )
    return b"".join(digests), sum(block.size_bytes for block in blocks)


def write_sparse(top: Path, files: int) -> None:
    for number in range(files):
        folder = f"{top}/run-{number // FILES_IN_A_FOLDER:06}"
        if not number % FILES_IN_A_FOLDER:
            Path(folder).mkdir(parents=True)
        file = os.open(f"{folder}/events-{number:09}.parquet", os.O_WRONLY | os.O_CREAT, 0o644)
        os.ftruncate(file, SIZE_TB * TB // files)
        os.close(file)


async def movers(bench: Bench) -> None:
    async with bench.running() as rig:
        start_s = time.time()
        status, body = await rig.call("a", "/v1/publish", {"site": "a", "path": str(rig.data / "set")})
        assert status == 200, body
        data = (rig.folder / "a" / "datasets" / body["id"] / "manifest").read_bytes()
        manifest = decode_manifest(data, body["id"])
        dataset = manifest.dataset()
        print(
            f"published in {time.time() - start_s:.0f} s: {dataset.chunks} chunks of {dataset.chunk_bytes / 1e9:.2f} GB"
        )
        print(f"manifest {len(data) / 1e6:.2f} MB, checked in {took_ms(decode_manifest, data, dataset.id):.0f} ms")
        print(f"listing {manifest.layout.listing_bytes / 1e6:.0f} MB; headers {manifest.headers_bytes / 1e6:.0f} MB")
        fetches = tuple(Fetch(dataset.id, chunk, chunk + 1, 0, True) for chunk in (0, dataset.chunks - 1))
        start_s = time.time()
        await rig.send(Orders("b", 1, 0, 0.0, (Pull("a", ((0.0, bench.rate_bps),), 0, fetches),), {}, (Duty(dataset),)))
        await until(lambda: rig.held("b", dataset).bit_count() == 2 or rig.troubles("b"), 300)
        asked_s = min(line["start"] for line in rig.recorded("b", "transfer")) - start_s
        print(f"first chunk asked for after {asked_s:.2f} s, and both held after {time.time() - start_s:.0f} s")
        peaks_mib = [peak_mib(child.pid) for child in bench.movers.values()]
        print(f"at most {peaks_mib} MiB; {rig.troubles('b') or 'no trouble'}")


def main(folder: Path, name: str, files: str = "1000000") -> None:
    if name == "messages":
        messages()
        return
    with patch.multiple(
        scan, _hash_blocks=hashes_of_zeros, where_to_hash=lambda *_: Where.HERE
    ):  # the movers are forked here
        bench = Bench(folder, "a-b", shaped=False, chunk_bytes=Settings().chunk_bytes)
    write_sparse(bench.rig.data / "set", int(files))
    asyncio.run(movers(bench))


if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        main(Path(scratch), *sys.argv[1:])
