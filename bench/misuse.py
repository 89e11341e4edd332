"""How long an honest submitter waits while one other caller misuses the leader, and what that costs the leader.

    python -m bench.misuse deflate|handshakes|idle|refusals|inventory [--duration 30] [--connections 300]

The attack runs in a process of its own. Each honest submission comes over a new connection, as the command line's do.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import time
import zlib
from contextlib import suppress
from pathlib import Path

import aiohttp
import msgspec
import psutil

from duecast.client import Client
from duecast.config import Cluster, load_cluster, split_address
from duecast.lab import Lab
from duecast.model.api import Submission
from duecast.model.errors import Unavailable
from duecast.model.orders import Holding, Inventory
from duecast.net import tls
from tests.cluster.fixtures import SETTINGS, backbone, publish_noise

ATTACKS = "deflate", "handshakes", "idle", "refusals", "inventory"


class Attacker:
    def __init__(self, cluster: Cluster, token: str, dataset: str, session: aiohttp.ClientSession) -> None:
        self._address, self._token, self._session = cluster.file.controllers[0].address, token, session
        self._anyone, self._relay = (tls.client_context(cluster.certificates, own) for own in (None, ("site", "relay")))
        packer = zlib.compressobj()
        parts = (packer.compress(bytes(10**7)) + packer.flush(zlib.Z_FULL_FLUSH) for _ in range(2))
        self._first, self._again = (b"%x\r\n%s\r\n" % (len(part), part) for part in parts)
        labels = {f"{number:063}": "x" * 256 for number in range(16)}
        terms = {"dataset": dataset, "destinations": ["b"] * 4096, "within_s": 1, "labels": labels}
        self._impossible = msgspec.json.encode(terms).ljust(45_000)
        scattered = Holding(tuple((chunk, chunk + 1) for chunk in range(0, 65536, 2)))
        self._inventories = [
            Inventory("relay", "", 0, True, {dataset: Holding(((0, 65535),) * 4_000_000)}, 10**9),
            Inventory("relay", "", 0, True, {dataset: scattered} | {str(n): scattered for n in range(3)}, 10**9),
        ]
        self._boots = itertools.count()

    async def deflate(self) -> None:
        _, writer = await asyncio.open_connection(*split_address(self._address), ssl=self._anyone)
        writer.write(b"POST /v1/requests HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n")
        writer.write(b"Content-Encoding: deflate\r\n\r\n" + self._first)
        while not writer.is_closing():
            writer.write(self._again)
            await writer.drain()
            await asyncio.sleep(0)

    async def handshakes(self) -> None:
        _, writer = await asyncio.open_connection(*split_address(self._address), ssl=self._anyone)
        tls.abort(writer.transport)

    async def idle(self) -> None:
        reader, writer = await asyncio.open_connection(*split_address(self._address), ssl=self._anyone)
        await reader.read()
        tls.abort(writer.transport)

    async def refusals(self) -> None:
        url, headers = f"https://{self._address}/v1/requests", {"Authorization": f"Bearer {self._token}"}
        async with self._session.post(url, data=self._impossible, headers=headers, ssl=self._anyone) as response:
            await response.read()

    async def inventory(self) -> None:
        """In turn one of 20 MB, and one of just under 1 MB."""
        boot = next(self._boots)
        inventory = msgspec.structs.replace(self._inventories[boot % 2], boot=str(boot), clock_s=time.time())
        async with self._session.ws_connect(f"wss://{self._address}/v1/mover?wait", ssl=self._relay) as socket:
            await socket.send_bytes(msgspec.msgpack.encode(inventory))
            await socket.receive()


def attack(path: Path, token: str, dataset: str, kind: str, connections: int) -> None:
    async def persist(attacker: Attacker) -> None:
        while True:
            with suppress(OSError, aiohttp.ClientError):
                await getattr(attacker, kind)()
            await asyncio.sleep(0)

    async def run() -> None:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
            attacker = Attacker(load_cluster(path), token, dataset, session)
            await asyncio.gather(*(persist(attacker) for _ in range(connections)))

    asyncio.run(run())


def wait_s(lab: Lab, submission: Submission) -> float:
    """Infinite if no answer came."""
    began_s = time.monotonic()
    with suppress(Unavailable), Client.from_cluster(lab.cluster, lab.tokens["admin"]) as client:
        client.submit(submission)
        return time.monotonic() - began_s
    return float("inf")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("attack", choices=ATTACKS)
    parser.add_argument("--duration", type=float, default=30)
    parser.add_argument("--connections", type=int, default=300)
    given = parser.parse_args()
    with Lab(backbone("a-b a-relay", ["relay"]), SETTINGS, shaped=False, controllers=1, members=1) as lab:
        for name in set(lab.names.daemons) - {"relay"}:
            lab.daemons.start(name)
        lab.wait_ready()
        dataset, term, waits_s = publish_noise(lab, "a", "data", 1000).id, lab.client.status().term, []
        leader = psutil.Process(lab.daemons.pid(lab.leader()))
        arguments = lab.layout.cluster_file, lab.tokens["submitter"], dataset, given.attack, given.connections
        attacker = multiprocessing.get_context("spawn").Process(target=attack, args=arguments, daemon=True)
        attacker.start()
        time.sleep(3)
        end_s, memory_bytes = time.monotonic() + given.duration, 0
        leader.cpu_percent()
        while time.monotonic() < end_s:
            waits_s.append(wait_s(lab, Submission(dataset=dataset, destinations=("b",), within_s=600)))
            memory_bytes = max(memory_bytes, leader.memory_info().rss)
            time.sleep(0.2)
        cpu_percent = leader.cpu_percent()
        attacker.kill()
        waits_s.sort()
        print(f"{given.attack}: {len(waits_s)} asked, {waits_s.count(float('inf'))} unanswered", end=", ")
        print(f"median {waits_s[len(waits_s) // 2]:.2f} s, worst {waits_s[-1]:.2f} s", end=", ")
        print(f"{cpu_percent:.0f}% of a core, {memory_bytes / 1e6:.0f} MB", flush=True)
        lab.wait_ready()
        last = lab.client.submit(Submission(dataset=dataset, destinations=("b",), within_s=600))
        print(f"the leader {'stayed' if lab.client.status().term == term else 'was deposed'}; the last id is {last.id}")


if __name__ == "__main__":
    main()
