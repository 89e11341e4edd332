"""Real movers on loopback, in the test's own event loop, under a stand-in for the controller that tests script."""

import asyncio
import json
import math
import os
import random
import socket
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import ClientSession, web

from duecast.config import Cluster, ClusterFile
from duecast.model.chunks import Chunks, from_runs
from duecast.model.dataset import Dataset
from duecast.model.orders import INVITATION, KNOCK, Duty, Fetch, Holding, Inventory, Orders, Pull, Rates
from duecast.mover.daemon import run_mover
from duecast.net import certificates, tls

RATE_BPS = 80_000_000
CHUNK_BYTES = 100_000


MAX_CLAIMS = 64
_claims: deque[int] = deque()


def free_port() -> int:
    """Below the range from which the kernel picks the ports of outgoing connections.

    Its mover may start much later. Meanwhile a Unix socket that is named after the port keeps other tests off it.
    """
    while True:
        with socket.socket() as probe, socket.socket(socket.AF_UNIX) as claim, suppress(OSError):
            port = random.SystemRandom().randrange(10_000, 30_000)
            claim.bind(f"\0duecast-port-{port}")
            if probe.connect_ex(("127.0.0.1", port)):
                _claims.append(claim.detach())
                if len(_claims) > MAX_CLAIMS:
                    os.close(_claims.popleft())
                return port


async def until(probe: Callable[[], object], timeout_s: float = 20.0) -> None:
    give_up_s = time.monotonic() + timeout_s
    while not probe():
        assert time.monotonic() < give_up_s, "it did not happen in time"
        await asyncio.sleep(0.01)


class Rig:
    def __init__(
        self,
        folder: Path,
        links: str,
        *,
        space: str | None = None,
        slot: str = "4s",
        rate_bps: int = RATE_BPS,
        chunk_bytes: int = CHUNK_BYTES,
        hosts: Mapping[str, str] = {},
        sites: Mapping[str, dict[str, object]] = {},
        movers: Mapping[str, int] = {},
    ) -> None:
        """`sites` has further keys for some sites' tables in the cluster file. `movers` is as for the lab."""
        self._hosts = defaultdict(lambda: "127.0.0.1", hosts)
        self.folder, pairs = folder, [link.split("-") for link in links.split()]
        self.ports = {name: free_port() for name in sorted({"leader", *(name for pair in pairs for name in pair)})}
        self.sites = [name for name in self.ports if name != "leader"]
        further = {site: [f"{site}.{n + 1}" for n in range(1, movers.get(site, 1))] for site in self.sites}
        self.ports |= {name: free_port() for names in further.values() for name in names}
        self._file: dict[str, Any] = {
            "controllers": [{"name": "leader"}],
            "ledger": {"endpoints": ["127.0.0.1:1"]},
            "sites": [
                {"name": n, "store": n, "roots": ["data"], "space": space} | sites.get(n, {}) for n in self.sites
            ],
            "links": [{"a": a, "b": b, "rate": f"{rate_bps}bps"} for a, b in pairs],
            "settings": {"slot": slot, "chunk": f"{chunk_bytes}B"},
        }
        for entry in self._file["sites"]:
            entry["movers"] = [{"name": name} for name in further[entry["name"]]]
        self.cluster = self.cluster_seeing()
        self.data = folder / "data"
        self.data.mkdir()
        certificates.issue(self.cluster)
        self.holdings: defaultdict[str, dict[str, Holding]] = defaultdict(dict)
        self.inventories: defaultdict[str, list[Inventory]] = defaultdict(list)
        self.ahead_s = 0.0
        self._sockets: dict[str, web.WebSocketResponse] = {}
        self._movers: dict[str, asyncio.Task[None]] = {}
        self._runner: web.AppRunner | None = None
        self._ordered: set[str] = set()
        self._version = 0

    def cluster_seeing(self, **ports: int) -> Cluster:
        """The cluster as a mover sees it for which some daemons are at other ports."""
        file = json.loads(json.dumps(self._file))
        for entry in (
            file["controllers"] + file["sites"] + [mover for site in file["sites"] for mover in site["movers"]]
        ):
            entry["address"] = f"{self._hosts[entry['name']]}:{(self.ports | ports)[entry['name']]}"
        return Cluster(msgspec.convert(file, ClusterFile), self.folder / "cluster.toml")

    async def start_leader(self) -> None:
        app = web.Application()
        app.router.add_get("/v1/mover", self._attend)
        self._runner = web.AppRunner(app, shutdown_timeout=0.05)
        await self._runner.setup()
        context = tls.server_context(self.cluster.certificates, "controller", "leader")
        await web.TCPSite(self._runner, self._hosts["leader"], self.ports["leader"], ssl_context=context).start()

    async def stop_leader(self) -> None:
        for connection in list(self._sockets.values()):
            await connection.close()
        if self._runner:
            await self._runner.cleanup()
        self._runner = None

    async def start(self, *names: str, cluster: Cluster | None = None) -> None:
        for name in names:
            site = self.cluster.site_of(name)
            self.inventories[site].clear()
            mover = run_mover(cluster or self.cluster, name, record=self.folder / f"{site}.jsonl")
            self._movers[name] = asyncio.create_task(mover)
        if self._runner:
            await until(lambda: all(self.is_at_work(name) or self._movers[name].done() for name in names))

    def is_at_work(self, name: str) -> bool:
        site = self.cluster.site_of(name)
        return any((inventory.mover or site) == name for inventory in self.inventories[site])

    async def stop(self, *sites: str) -> None:
        movers = [self._movers.pop(site) for site in sites]
        for mover in movers:
            mover.cancel()
        for mover in movers:
            await asyncio.wait([mover])
            assert mover.cancelled(), mover.result()

    async def close(self) -> None:
        try:
            await self.stop(*self._movers)
        finally:
            await self.stop_leader()
            await asyncio.sleep(0.25)  # asyncio ends TLS connections in the background, and offers no way to wait

    def clock_s(self) -> float:
        return time.time() + self.ahead_s

    async def order(
        self,
        site: str,
        dataset: Dataset | None = None,
        sources: Iterable[str] = (),
        *,
        land: bool = True,
        promised_s: float = math.inf,
        rate_bps: int = RATE_BPS,
        serve_bps: int = RATE_BPS,
        probe_bps: int = 0,
        removals: tuple[str, ...] = (),
        term: int = 1,
    ) -> None:
        """Orders a site to fetch all of a dataset from whichever of the sources has it."""
        fetches = (Fetch(dataset.id, 0, dataset.chunks, 0, True),) if dataset else ()
        pulls = tuple(Pull(source, ((0.0, rate_bps),), probe_bps, fetches) for source in sources)
        duties = (Duty(dataset, (("r1", promised_s),) if land else ()),) if dataset else ()
        serves: dict[str, Rates] = dict.fromkeys(self.sites, ((0.0, serve_bps),))
        await self.send(Orders(site, term, 0, 0.0, pulls, serves, duties, removals))

    async def send(self, orders: Orders) -> None:
        """A mover that has never had orders serves nobody. So such a source first gets empty ones, which allow all."""
        self._ordered.add(orders.site)
        for source in {pull.neighbour for pull in orders.pulls} & self._sockets.keys() - self._ordered:
            with suppress(ConnectionError):
                await self.send(Orders(source, 1, 0, 0.0, (), {}, ()))
        self._version += 1
        stamped = msgspec.structs.replace(orders, version=self._version, clock_s=self.clock_s())
        await self._sockets[orders.site].send_bytes(msgspec.msgpack.encode(stamped))

    async def call(
        self,
        site: str,
        path: str,
        body: object = None,
        *,
        caller: tuple[tls.Part, str] | None = ("controller", "leader"),
    ) -> tuple[int, Any]:
        context, url = (
            tls.client_context(self.cluster.certificates, caller),
            f"https://{self._hosts[site]}:{self.ports[site]}",
        )
        method = "POST" if path.startswith(("/v1/publish", "/v1/verify")) else "GET"
        async with ClientSession(url) as session, session.request(method, path, json=body, ssl=context) as answer:
            return answer.status, await (answer.json() if answer.content_type.endswith("json") else answer.text())

    async def publish(self, site: str, path: Path | str) -> Dataset:
        status, body = await self.call(site, "/v1/publish", {"site": site, "path": str(path), "symlinks": "keep"})
        assert status == 200, body
        dataset = msgspec.convert(body, Dataset)
        await until(lambda: self.landed(site, dataset))
        return dataset

    async def publish_noise(self, site: str, size_bytes: int) -> Dataset:
        (self.data / "noise").mkdir()
        (self.data / "noise" / "file").write_bytes(random.Random(1).randbytes(size_bytes))
        return await self.publish(site, self.data / "noise")

    def held(self, site: str, dataset: Dataset) -> Chunks:
        return from_runs(self.holdings[site].get(dataset.id, Holding(())).runs)

    def landed(self, site: str, dataset: Dataset) -> bool:
        return self.holdings[site].get(dataset.id, Holding(())).landed

    def replica(self, site: str, dataset: Dataset) -> Path:
        return self.folder / site / "replicas" / dataset.folder

    def troubles(self, site: str) -> str:
        return "\n".join(trouble for inventory in self.inventories[site] for trouble in inventory.troubles)

    def measurements(self, site: str, neighbour: str) -> list[int]:
        return [i.measured_bps[neighbour] for i in self.inventories[site] if neighbour in i.measured_bps]

    def recorded(self, site: str, event: str) -> list[dict[str, Any]]:
        lines = map(json.loads, (self.folder / f"{site}.jsonl").read_text().splitlines())
        return [line for line in lines if line["event"] == event]

    async def _attend(self, request: web.Request) -> web.StreamResponse:
        site = tls.caller(request, "site")
        assert site
        connection = self._sockets[site] = web.WebSocketResponse()
        await connection.prepare(request)
        async for frame in connection:
            if frame.data == KNOCK:
                await connection.send_str(INVITATION)
                continue
            inventory = msgspec.msgpack.decode(frame.data, type=Inventory)
            self.holdings[site] = ({} if inventory.full else self.holdings[site]) | inventory.holdings
            self.inventories[site].append(inventory)
            try:
                await connection.send_str(str(self.clock_s()))
            except ConnectionError:
                break
        return connection
