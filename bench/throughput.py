"""Movers on loopback with nothing to hold them back. See journal/lanes.md.

    PYTHONPATH=. .venv/bin/python PATH/TO/bench/throughput.py FOLDER GB FILES CHUNK_MB SITES [RIVAL ...]

It measures the checkout in whose top it is run, so it can be used on an older one. SITES is 2 for one mover to another,
and 3 for a chain. The time is from the orders until the last site has landed. A RIVAL is `rclone`, or the path of a
program that takes a file and the name of its copy, and prints its Gbps.
"""

import asyncio
import filecmp
import resource
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory, TemporaryFile

import psutil

from duecast.lab.files import write_noise
from duecast.lab.processes import Child, run_daemon
from duecast.mover.daemon import run_mover
from duecast.net import tls
from tests.mover.rig import Rig, free_port, until

RATE_BPS = 10**11
RCLONE = shutil.which("rclone") or str(Path(sys.executable).with_name("rclone"))


def warm_memory(folder: Path, size_bytes: int) -> None:
    """A virtual machine pays dearly for pages that it has not used lately, so whoever went first would lose."""
    with TemporaryFile(dir=folder) as file:
        for _ in range(size_bytes >> 24):
            file.write(bytes(1 << 24))


def family(pid: int) -> list[psutil.Process]:
    process = psutil.Process(pid)
    return [process, *process.children(recursive=True)]


def cpu_s(*pids: int) -> float:
    total_s = 0.0
    for process in (each for pid in pids for each in family(pid)):
        with suppress(psutil.Error):
            total_s += sum(process.cpu_times()[:2])
    return total_s


def memory_mib(pid: int) -> int:
    """Pages that its processes share count once."""
    total_bytes = 0
    for process in family(pid):
        with suppress(psutil.Error):
            total_bytes += process.memory_full_info().pss
    return total_bytes >> 20


def report(name: str, size_bytes: int, took_s: float, used_s: float) -> None:
    print(
        f"{name}: {size_bytes / used_s / 1e6:.0f} MB a CPU-second, {8 * size_bytes / took_s / 1e9:.2f} Gbps", flush=True
    )


async def duecast(rig: Rig, movers: dict[str, Child], size_bytes: int) -> None:
    await rig.start_leader()
    await until(lambda: all(rig.inventories[site] for site in movers), 60)
    dataset, pids = await rig.publish("a", rig.data / "set"), [child.pid for child in movers.values()]
    warm_memory(rig.folder, (len(movers) - 1) * size_bytes)
    await rig.order("a", serve_bps=RATE_BPS)
    before_s, start_s = cpu_s(*pids), time.monotonic()
    for source, site in pairwise(movers):
        await rig.order(site, dataset, [source], rate_bps=RATE_BPS, serve_bps=RATE_BPS)
    await until(lambda: rig.held(site, dataset).bit_count() >= dataset.chunks // 3, 600)
    halfway_mib = asyncio.create_task(asyncio.to_thread(lambda: list(map(memory_mib, pids))))
    await until(lambda: all(rig.landed(site, dataset) for site in movers), 600)
    took_s, used_s = time.monotonic() - start_s, cpu_s(*pids) - before_s
    for original in (rig.data / "set").iterdir():
        assert filecmp.cmp(original, rig.replica(site, dataset) / original.name, shallow=False)
    alarms = sum(bool(each.measured_bps) for inventories in rig.inventories.values() for each in inventories)
    print(f"{await halfway_mib} MiB under way, {alarms} false alarms")
    report("Duecast", size_bytes, took_s, used_s)
    await rig.stop_leader()


def rclone(rig: Rig, size_bytes: int) -> None:
    """Over HTTPS in parallel ranges, and then BLAKE3 of the copy. It hashes once, not twice, and syncs nothing."""
    program, port, source = [RCLONE, "--config=", "--no-check-certificate"], free_port(), rig.data / "set"
    certificate, key = tls.key_pair_paths(rig.cluster.certificates, "site", "a")
    sums, target = rig.folder / "sums", rig.folder / "target"
    subprocess.run([*program, "hashsum", "blake3", source, "--output-file", sums], check=True)
    serve = ["serve", "http", source, "--cert", certificate, "--key", key, f"--addr=127.0.0.1:{port}", "-q"]
    with subprocess.Popen([*program, *map(str, serve)]) as server:
        time.sleep(1)
        for streams in 4, 16:
            warm_memory(rig.folder, size_bytes)
            before_s = cpu_s(server.pid) + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
            copy = [
                f"--multi-thread-streams={streams}",
                "--multi-thread-write-buffer-size=1M",
                "--multi-thread-cutoff=1M",
            ]
            start_s = time.monotonic()
            for name, command in (
                ("no checksum", ["copy", f"--http-url=https://127.0.0.1:{port}", ":http:", target, *copy]),
                ("then BLAKE3", ["checksum", "blake3", sums, target, "-q"]),
            ):
                subprocess.run([*program, *map(str, command)], check=True)
                used_s = cpu_s(server.pid) + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before_s
                report(f"rclone, {streams} streams, {name}", size_bytes, time.monotonic() - start_s, used_s)
            shutil.rmtree(target)
        server.kill()


def main(folder: Path, size_bytes: int, files: int, chunk_bytes: int, sites: str, rivals: list[str]) -> None:
    rig = Rig(folder, " ".join(map("-".join, pairwise(sites))), slot="300s", rate_bps=RATE_BPS, chunk_bytes=chunk_bytes)
    with ThreadPoolExecutor() as threads:
        paths = [rig.data / "set" / str(number) for number in range(files)]
        list(threads.map(partial(write_noise, size_bytes=size_bytes // files), paths))

    def run(site: str) -> None:
        run_daemon(run_mover(rig.cluster, site))

    for rival in rivals:
        if rival == "rclone":
            rclone(rig, size_bytes)
        else:
            with (source := folder / "whole").open("wb") as whole:
                subprocess.run(["cat", *paths], stdout=whole, check=True)
            warm_memory(folder, size_bytes)
            gbps = float(subprocess.check_output([sys.executable, rival, source, folder / "copy"]))
            print(f"{Path(rival).name}: {gbps:.2f} Gbps")
            source.unlink()
    movers = {site: Child(partial(run, site), folder / "log") for site in sites}
    try:
        asyncio.run(duecast(rig, movers, size_bytes))
    finally:
        for child in movers.values():
            child.kill()


if __name__ == "__main__":
    with TemporaryDirectory(dir=sys.argv[1]) as scratch:
        sizes = int(float(sys.argv[2]) * 10**9), int(sys.argv[3]), int(sys.argv[4]) * 10**6
        main(Path(scratch), *sizes, "abc"[: int(sys.argv[5])], sys.argv[6:])
