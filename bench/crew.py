"""What 1, 2, 4 and 8 movers at each of two sites carry over one unshaped link. See journal/several-movers.md.

python -m bench.crew [RUNS] [FILES] [CHUNK_MB] [MOVERS ...]

Each mover is held to a core of its own, which stands for its machine, so eight need 16 idle cores. The stores are in
/dev/shm, since one disk would be the limit. There are 2 GB for each mover, in one dataset of so many files.
"""

import asyncio
import os
import shutil
import sys
import time
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

import psutil

from duecast.lab.files import write_noise
from duecast.lab.processes import Child, run_daemon
from duecast.model.dataset import Dataset
from duecast.mover.daemon import run_mover
from tests.mover.rig import Rig, until

EACH_BYTES, RATE_BPS = 2 * 10**9, 10**11


class Outcome(NamedTuple):
    """In MB/s."""

    published: float
    first: float
    """What movers carried that had just started, and whose spools had yet to get their memory."""
    carried: float
    """The same again: from the orders until the last chunk is verified and durable."""
    landed: float
    sent_per_cpu: float
    received_per_cpu: float
    """For each second of CPU, which other work on the machine disturbs less."""


def work(rig: Rig, name: str, core: int) -> None:
    os.sched_setaffinity(0, {core})
    run_daemon(run_mover(rig.cluster, name, record=rig.folder / f"{rig.cluster.site_of(name)}.jsonl"))


def idlest_cores() -> list[int]:
    busy = psutil.cpu_percent(0.5, percpu=True)
    return sorted(os.sched_getaffinity(0), key=busy.__getitem__)


def lay_out(folder: Path, size_bytes: int, files: int) -> None:
    """Also touches the memory that the replica will take, since a virtual machine pays dearly for cold pages."""
    block = write_noise(folder / "block", 10**7).read_bytes()
    (folder / "block").unlink()
    for name, size in *((str(number), size_bytes // files) for number in range(files)), ("warm", size_bytes):
        with (folder / name).open("wb") as file:
            for offset in range(0, size, len(block)):
                file.write(block[: size - offset])


async def carry(rig: Rig, dataset: Dataset) -> float:
    start_s = time.monotonic()
    await rig.order("b", dataset, "a", rate_bps=RATE_BPS)
    await until(lambda: rig.held("b", dataset) == dataset.whole, 300)
    return time.monotonic() - start_s


async def measure(rig: Rig, movers: dict[str, Child]) -> Outcome:
    def cpu_s() -> list[float]:
        crews = (rig.cluster.movers(site) for site in "ab")
        return [sum(sum(psutil.Process(movers[name].pid).cpu_times()[:2]) for name in crew) for crew in crews]

    await rig.start_leader()
    try:
        await until(lambda: all(map(rig.is_at_work, rig.cluster.mover_addresses)), 60)
        await asyncio.sleep(2)
        (rig.data / "warm").rename(rig.folder / "warm")
        start_s = time.monotonic()
        dataset = await rig.publish("a", rig.data)
        size_mb, publishing_s = dataset.size_bytes / 1e6, time.monotonic() - start_s
        await asyncio.to_thread((rig.folder / "warm").unlink)
        await rig.order("a", serve_bps=RATE_BPS)
        first_s = await carry(rig, dataset)
        await until(lambda: rig.landed("b", dataset), 300)
        await rig.order("b", removals=(dataset.id,))
        await until(lambda: not rig.held("b", dataset) and not any(rig.folder.glob("b/*/*/[0-9]*")), 60)
        start_s, before_s = time.monotonic(), cpu_s()
        carrying_s = await carry(rig, dataset)
        used_s = [after - before for before, after in zip(before_s, cpu_s(), strict=True)]
        await until(lambda: rig.landed("b", dataset), 300)
        landing_s = time.monotonic() - start_s
        assert len(rig.recorded("b", "transfer")) == 2 * dataset.chunks, "a chunk crossed twice"
        return Outcome(*(size_mb / took_s for took_s in (publishing_s, first_s, carrying_s, landing_s, *used_s)))
    finally:
        await rig.stop_leader()


def run(folder: Path, count: int, files: int, chunk_bytes: int) -> Outcome:
    folder.mkdir()
    rig = Rig(folder, "a-b", slot="5m", rate_bps=RATE_BPS, chunk_bytes=chunk_bytes, movers=dict.fromkeys("ab", count))
    lay_out(rig.data, count * EACH_BYTES, files)
    places = zip(rig.cluster.mover_addresses, idlest_cores(), strict=False)
    movers = {name: Child(partial(work, rig, name, core), folder / "log") for name, core in places}
    try:
        return asyncio.run(measure(rig, movers))
    except AssertionError:
        print((folder / "log").read_text())
        raise
    finally:
        for child in movers.values():
            child.kill()
        shutil.rmtree(folder)


def main(folder: Path, runs: int = 3, files: int = 64, chunk_mb: int = 16, *counts: int) -> None:
    outcomes: dict[int, list[Outcome]] = {count: [] for count in counts or (1, 2, 4, 8)}
    for _ in range(runs):
        for count, own in outcomes.items():
            busy = psutil.cpu_percent(0.5) * (os.cpu_count() or 1) / 100
            own.append(run(folder / "run", count, files, chunk_mb * 10**6))
            figures = ", ".join(f"{name} {value:.0f}" for name, value in own[-1]._asdict().items())
            print(f"{count} mover(s): {figures}; {busy:.0f} cores were busy before", flush=True)
    first = outcomes[min(outcomes)]
    for count, own in outcomes.items():
        ratios = (f"{each.carried / alone.carried:.1f}" for each, alone in zip(own, first, strict=True))
        print(f"{count} carried {', '.join(ratios)} times what {min(outcomes)} did")


if __name__ == "__main__":
    with TemporaryDirectory(dir="/dev/shm") as scratch:
        main(Path(scratch), *map(int, sys.argv[1:]))
