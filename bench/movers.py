"""Real movers, as processes on the lab's shaped links, under a scripted controller. See journal/mover-*.md.

python -m bench.movers link [ROUND_TRIP_MS]    payload against plain TCP, busy in both directions
python -m bench.movers over                    the kernel's count on a wire twice as fast, full both ways
python -m bench.movers loss [ROUND_TRIP_MS]    how soon and how well a 40% loss is measured, and the recovery
python -m bench.movers detour                  a path that grows longer must not be taken for a loss
python -m bench.movers mesh [SITES]            eight full links into every site: CPU, hop time, false alarms
python -m bench.movers hub [NEIGHBOURS]        one site with many unshaped links, all busy both ways: its memory
python -m bench.movers files [COUNT]           publishing and landing tiny files
"""

import asyncio
import os
import statistics
import sys
import threading
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from bench.throughput import cpu_s
from duecast.lab.delay import carry_late
from duecast.lab.files import write_noise
from duecast.lab.namespaces import leave_host_network
from duecast.lab.network import HUB, WRONG_HARDWARE, Network
from duecast.lab.processes import Child, run_daemon
from duecast.model.dataset import Dataset
from duecast.model.orders import Duty, Fetch, Orders, Pull
from duecast.mover.daemon import run_mover
from tests.cluster.fixtures import backbone
from tests.lab.streams import connect
from tests.mover.rig import Rig, until

RATE_BPS = 10**7


class Bench:
    """Forks all its processes before there is an event loop."""

    def __init__(self, folder: Path, links: str, *, shaped: bool = True, chunk_bytes: int = 125_000) -> None:
        self.rate_bps, hosts = RATE_BPS if shaped else 10**11, {}
        leave_host_network()
        self.network = Network(backbone(links), [])
        if shaped:
            hosts = {"leader" if name == HUB else name: host.address for name, host in self.network.hosts.items()}
        self.rig = Rig(folder, links, slot="10s", rate_bps=self.rate_bps, chunk_bytes=chunk_bytes, hosts=hosts)
        self.movers = {
            site: Child(
                partial(self._run, site), folder / "log", self.network.hosts[site].namespace if shaped else None
            )
            for site in self.rig.sites
        }
        self._carriers: list[Child] = []

    def _run(self, site: str) -> None:
        run_daemon(run_mover(self.rig.cluster, site, record=self.rig.folder / f"{site}.jsonl"))

    def prepare_delay(self, round_trip_ms: int) -> None:
        for a, b in ("ab", "ba") if round_trip_ms else ():
            work = partial(carry_late, self.network.hosts[a].device, round_trip_ms / 2000, 0.0)
            self._carriers.append(Child(work, self.rig.folder / "log", self.network.hosts[b].namespace))

    async def delay(self) -> None:
        for arc in (("a", "b"), ("b", "a")) if self._carriers else ():
            await asyncio.to_thread(self.network.address_frames, arc, WRONG_HARDWARE)

    async def shape(self, rate_bps: int) -> None:
        for arc in ("a", "b"), ("b", "a"):
            await asyncio.to_thread(self.network.shape, arc, rate_bps)

    @asynccontextmanager
    async def running(self) -> AsyncIterator[Rig]:
        try:
            await self.rig.start_leader()
            await until(lambda: all(self.rig.inventories[site] for site in self.movers), 60)
            yield self.rig
        finally:
            for child in [*self.movers.values(), *self._carriers]:
                child.kill()
            await self.rig.stop_leader()

    async def publish(self, size_bytes: int, sites: list[str]) -> dict[str, Dataset]:
        for site in sites:
            await asyncio.to_thread(write_noise, self.rig.data / site / "file", size_bytes)
        return {site: await self.rig.publish(site, self.rig.data / site) for site in sites}

    async def pull_all(self, datasets: dict[str, Dataset], rate_bps: int = 0, probe_bps: int = 0) -> None:
        """Every site fetches each neighbour's dataset."""
        for site, neighbours in self.rig.cluster.topology.neighbours().items():
            wanted = {name: datasets[name] for name in neighbours if name in datasets}
            rates = ((0.0, rate_bps or self.rate_bps),)
            pulls = tuple(Pull(n, rates, probe_bps, (Fetch(d.id, 0, d.chunks, 0, True),)) for n, d in wanted.items())
            duties = tuple(Duty(dataset, (("r", float("inf")),)) for dataset in wanted.values())
            await self.rig.send(Orders(site, 1, 0, 0.0, pulls, {}, duties))

    def verified_bps(self, since_s: float, until_s: float) -> list[float]:
        lines = (
            [t for t in self.rig.recorded(site, "transfer") if since_s <= t["t"] < until_s] for site in self.movers
        )
        return [8 * sum(line["bytes"] for line in own) / (until_s - since_s) for own in lines]

    def cpu_s(self) -> list[float]:
        return [cpu_s(child.pid) for child in self.movers.values()]

    def alarms(self) -> int:
        return sum(bool(i.measured_bps) for inventories in self.rig.inventories.values() for i in inventories)


def plain_tcp_bps(network: Network, warm_s: float, timed_s: float) -> list[float]:
    start_s, received = time.monotonic() + warm_s, {"a": 0, "b": 0}

    def stream(source: str, target: str) -> None:
        def send() -> None:
            with suppress(OSError):
                sender.sendall(bytes(10**8))

        sender, receiver = pairs[source]
        threading.Thread(target=send, daemon=True).start()
        with sender, receiver:
            while (data := receiver.recv(1 << 16)) and time.monotonic() < start_s + timed_s:
                received[target] += len(data) * (time.monotonic() > start_s)

    pairs = {source: connect(network, source, target, 60) for source, target in ("ab", "ba")}
    threads = [threading.Thread(target=stream, args=tuple(arc)) for arc in ("ab", "ba")]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return [8 * size_bytes / timed_s for size_bytes in received.values()]


def peak_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def _mbit(rates_bps: Sequence[float]) -> str:
    return " and ".join(f"{rate_bps / 1e6:.2f}" for rate_bps in rates_bps) + " Mbit/s"


async def link(bench: Bench) -> None:
    await bench.delay()
    async with bench.running():
        tcp_bps = await asyncio.to_thread(plain_tcp_bps, bench.network, 3, 20)
        await bench.pull_all(await bench.publish(40_000_000, ["a", "b"]))
        await asyncio.sleep(24)
        own_bps = bench.verified_bps(time.time() - 20, time.time())
        print(f"TCP {_mbit(tcp_bps)}; verified {_mbit(own_bps)}: {sum(own_bps) / sum(tcp_bps):.1%}")
        print(f"false alarms: {bench.alarms()}")


async def over(bench: Bench) -> None:
    await bench.shape(2 * RATE_BPS)
    async with bench.running():
        await bench.pull_all(await bench.publish(40_000_000, ["a", "b"]))
        await asyncio.sleep(4)
        before, start_s = await asyncio.to_thread(bench.network.sent_bytes), time.time()
        await asyncio.sleep(20)
        after, end_s = await asyncio.to_thread(bench.network.sent_bytes), time.time()
        shares = [f"{8 * (after[arc] - before[arc]) / (end_s - start_s) / RATE_BPS:.1%}" for arc in after]
        print(f"{' and '.join(shares)} of the declared rate; verified {_mbit(bench.verified_bps(start_s, end_s))}")


async def loss(bench: Bench) -> None:
    await bench.delay()
    async with bench.running() as rig:

        async def next_reading(what: str, least_bps: int = 0) -> int:
            start_s, seen = time.monotonic(), len(rig.measurements("b", "a"))
            await until(lambda: max(rig.measurements("b", "a")[seen:], default=-1) >= least_bps, 30)
            print(f"{what}: {_mbit(rig.measurements('b', 'a')[-1:])} after {time.monotonic() - start_s:.1f} s")
            return rig.measurements("b", "a")[-1]

        datasets = await bench.publish(60_000_000, ["a", "b"])
        await bench.pull_all(datasets)
        await asyncio.sleep(5)
        await bench.shape(6 * 10**6)
        await bench.pull_all(datasets, await next_reading("6 Mbit/s left"), RATE_BPS)
        await asyncio.sleep(0.1)
        for _ in range(2):
            await next_reading("probe")
        await bench.shape(RATE_BPS)
        await next_reading("recovered", RATE_BPS)


async def detour(bench: Bench) -> None:
    async with bench.running():
        await bench.pull_all(await bench.publish(40_000_000, ["a", "b"]))
        await asyncio.sleep(4)
        await bench.delay()
        start_s = time.time()
        await asyncio.sleep(20)
        for step_s in range(0, 20, 2):
            print(f"after {step_s} s: {_mbit(bench.verified_bps(start_s + step_s, start_s + step_s + 2))}")
        print(f"alarms: {bench.alarms()}")


async def mesh(bench: Bench) -> None:
    async with bench.running() as rig:
        await bench.pull_all(await bench.publish(25_000_000, rig.sites))
        await asyncio.sleep(3)
        before_s, start_s = sum(bench.cpu_s()), time.time()
        await asyncio.sleep(15)
        all_s, rate_bps = sum(bench.cpu_s()) - before_s, sum(bench.verified_bps(start_s, start_s + 15))
        chunks, links = rate_bps * 15 / 8 / 125_000, 2 * len(rig.cluster.topology.links)
        took_s = [line["t"] - line["start"] for site in rig.sites for line in rig.recorded(site, "transfer")]
        cuts = statistics.quantiles(took_s, n=100)
        print(f"{chunks / 15:.0f} chunks/s, {_mbit([rate_bps / links])} a link, {all_s / chunks * 1e3:.2f} ms CPU each")
        print(f"ask to durable: median {cuts[49]:.2f} s, p99 {cuts[98]:.2f} s, most {max(took_s):.2f} s")
        print(f"false alarms: {bench.alarms()}; machine load {os.getloadavg()[0]:.0f}")


async def hub(bench: Bench) -> None:
    async with bench.running() as rig:
        datasets = await bench.publish(200_000_000, rig.sites)
        await bench.pull_all(datasets)
        await until(
            lambda: all(rig.landed("middle", d) and rig.landed(s, datasets["middle"]) for s, d in datasets.items()), 300
        )
        print(f"the hub took at most {peak_mib(bench.movers['middle'].pid)} MiB")


async def files(bench: Bench, count: int) -> None:
    for number in range(count):
        (bench.rig.data / str(number // 1000)).mkdir(exist_ok=True)
        (bench.rig.data / str(number // 1000) / str(number)).write_bytes(os.urandom(100))
    async with bench.running() as rig:
        start_s = time.time()
        dataset = await rig.publish("a", rig.data)
        published_s = time.time()
        await bench.pull_all({"a": dataset})
        await until(lambda: rig.landed("b", dataset), 600)
        fetched_s = rig.recorded("b", "transfer")[-1]["t"]
        print(f"publish {published_s - start_s:.1f} s, fetch {fetched_s - published_s:.1f} s", end=", ")
        print(f"land {time.time() - fetched_s:.1f} s; {dataset.size_bytes / count - 100:.0f} bytes of listing a file")


def main(folder: Path, name: str, number: int = 0) -> None:
    if name == "mesh":
        sites = number or 32
        links = " ".join(f"s{site}-s{(site + step) % sites}" for site in range(sites) for step in (1, 2, 3, 4))
        asyncio.run(mesh(Bench(folder, links)))
    elif name == "hub":
        links = " ".join(f"middle-s{site}" for site in range(number or 16))
        asyncio.run(hub(Bench(folder, links, shaped=False, chunk_bytes=50 * 10**6)))
    elif name == "files":
        asyncio.run(files(Bench(folder, "a-b", shaped=False), number or 100_000))
    else:
        bench = Bench(folder, "a-b")
        bench.prepare_delay(200 if name == "detour" else number)
        asyncio.run({"link": link, "over": over, "loss": loss, "detour": detour}[name](bench))


if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        main(Path(scratch), sys.argv[1], *map(int, sys.argv[2:]))
