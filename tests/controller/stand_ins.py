"""Stands in for the movers of a cluster, so that real controllers can be loaded at full size without the bytes.

    python -m tests.controller.stand_ins CLUSTER_FILE SITE...

A stand-in publishes the path `/<size in bytes>/<name>`, and reports each ordered chunk when its round has ended.
"""

import asyncio
import gc
import hashlib
import itertools
import ssl
import sys
import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from duecast.config import Cluster, load_cluster, split_address
from duecast.lab.layout import Layout
from duecast.lab.records import append_line
from duecast.model import chunks
from duecast.model.api import Publication
from duecast.model.dataset import Dataset, chunk_bytes_for
from duecast.model.orders import FOLLOW, INVITATION, KNOCK, Duty, Fetch, Holding, Inventory, Orders
from duecast.mover.control.sessions import pause_s
from duecast.mover.transfer.dialer import MAX_ORDERS_BYTES, cut
from duecast.net import tls
from duecast.net.patches import WANTED, Patches
from duecast.net.tasks import first_to_end

PAGE_HOLDINGS = 2000


@dataclass
class _Stream:
    """What one controller has yet to be told."""

    number: int = 0
    changed: set[str] = field(default_factory=set)


class StandIn:
    def __init__(self, cluster: Cluster, site: str, session: aiohttp.ClientSession) -> None:
        self._cluster, self._site, self._session = cluster, site, session
        self._held: dict[str, int] = {}
        self._landed: set[str] = set()
        self._streams: dict[aiohttp.ClientWebSocketResponse, _Stream] = {}
        self._orders = Orders(site, 0, 0, 0.0, (), {}, ())
        self._fetches: list[Fetch] = []
        self._duties: dict[str, Duty] = {}
        self._promises: dict[str, tuple[str, ...]] = {}
        self._numbers = itertools.count(1)
        self._socket: aiohttp.ClientWebSocketResponse | None = None

    async def run(self) -> None:
        folder, site = self._cluster.certificates, self._site
        runner = web.ServerRunner(web.Server(self._publish))
        await runner.setup()
        address = split_address(self._cluster.sites[site].address)
        await web.TCPSite(runner, *address, ssl_context=tls.server_context(folder, "site", site)).start()
        context = tls.client_context(folder, ("site", site))
        await asyncio.gather(*(self._call(entry.address, context) for entry in self._cluster.file.controllers))

    async def _call(self, address: str, context: ssl.SSLContext) -> None:
        """As a mover does, it reports to every controller, and obeys the one that invited it last."""
        settings, url = self._cluster.settings, f"wss://{address}/v1/mover?wait&{WANTED}"
        while True:
            with suppress(aiohttp.ClientError, OSError):
                async with asyncio.timeout(5):
                    socket = await self._session.ws_connect(url, ssl=context, max_msg_size=0)
                try:
                    await first_to_end(self._knock(socket), self._listen(socket))
                finally:
                    self._streams.pop(socket, None)
                    await cut(socket)
            await asyncio.sleep(pause_s(settings, len(self._cluster.sites)))

    async def _knock(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        settings = self._cluster.settings
        beat_s = settings.beat_s(len(self._cluster.sites))
        for beats in itertools.count():
            if socket is not self._socket and not beats % round(settings.silence_s / beat_s):
                await socket.send_str(KNOCK)
            if socket is not self._socket and socket in self._streams and self._streams[socket].changed:
                await self._report(socket)
            await asyncio.sleep(beat_s)

    async def _listen(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        """Answers each frame with a report: the leader sends one every beat."""
        patches = Patches()
        async for message in socket:
            if message.data == KNOCK or (message.data == INVITATION and socket is self._socket):
                continue
            if message.data == INVITATION:
                if self._socket:
                    self._streams.pop(self._socket, None)
                self._socket = socket
            if message.data in (FOLLOW, INVITATION):
                self._streams.setdefault(socket, _Stream(changed=set(self._held)))
            elif socket is not self._socket:
                return
            self._carry_out()
            if message.type is aiohttp.WSMsgType.BINARY:
                self._obey(msgspec.msgpack.decode(patches.apply(message.data, MAX_ORDERS_BYTES), type=Orders))
            await self._report(socket)

    def _obey(self, orders: Orders) -> None:
        self._orders = orders
        self._fetches = sorted((f for pull in orders.pulls for f in pull.fetches), key=lambda f: -f.round)
        self._duties = {duty.dataset.id: duty for duty in orders.duties if duty.promises}
        self._promises = {id: tuple(dict(self._duties[id].promises)) for id in self._landed & self._duties.keys()}
        for id in self._promises:
            self._note_change(id)
        line = {"event": "orders", "site": self._site, "planned_s": orders.planned_s, "leader_s": time.time()}
        append_line(Layout(self._cluster.path.parent).record(self._site), line)

    def _carry_out(self) -> None:
        while self._fetches and self._fetches[-1].round < self._cluster.settings.round_at(time.time()):
            fetch = self._fetches.pop()
            self._held[fetch.dataset] = self._held.get(fetch.dataset, 0) | chunks.span(fetch.first, fetch.end)
            self._note_change(fetch.dataset)
            if (duty := self._duties.get(fetch.dataset)) and self._held[fetch.dataset] == duty.dataset.whole:
                self._landed.add(fetch.dataset)
                self._promises[fetch.dataset] = tuple(dict(duty.promises))

    def _note_change(self, dataset: str) -> None:
        for stream in self._streams.values():
            stream.changed.add(dataset)

    def _holding(self, id: str) -> Holding:
        landed = id in self._landed
        return Holding(tuple(chunks.runs(self._held[id])), landed, checked_for=self._promises.get(id, ()) * landed)

    async def _report(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        more = True
        while more and (stream := self._streams.get(socket)):
            full, issued = not stream.number, next(self._numbers)
            stream.number = issued if full else stream.number + 1
            ids = [stream.changed.pop() for _ in range(min(PAGE_HOLDINGS, len(stream.changed)))]
            holdings, more = {id: self._holding(id) for id in ids}, bool(stream.changed)
            obeying, standby = (self._orders.term, self._orders.version), socket is not self._socket
            head = self._site, "boot", stream.number, full
            inventory = Inventory(*head, holdings, 2**60, time.time(), obeying, more=more, standby=standby)
            await socket.send_bytes(msgspec.msgpack.encode(inventory))

    async def _publish(self, request: web.BaseRequest) -> web.Response:
        path = msgspec.json.decode(await request.read(), type=Publication).path
        _, size, name = path.split("/")
        chunk_bytes = chunk_bytes_for(int(size), self._cluster.settings.chunk_bytes)
        dataset = Dataset(hashlib.sha256(path.encode()).hexdigest(), name, int(size), chunk_bytes)
        self._held[dataset.id] = dataset.whole
        self._landed.add(dataset.id)
        self._note_change(dataset.id)
        if self._socket and not self._socket.closed:
            await self._report(self._socket)
        return web.Response(body=msgspec.json.encode(dataset))


async def main(cluster: Cluster, sites: list[str]) -> None:
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        await asyncio.gather(*(StandIn(cluster, site, session).run() for site in sites))


if __name__ == "__main__":
    gc.set_threshold(1_000_000)  # one process reads the orders of many sites
    asyncio.run(main(load_cluster(Path(sys.argv[1])), sys.argv[2:]))
