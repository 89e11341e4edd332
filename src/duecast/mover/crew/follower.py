"""A mover that follows its crew's lead. It lives as long as one connection to that lead."""

import asyncio
import time
from contextlib import suppress
from functools import partial

from aiohttp import ClientError, ClientWebSocketResponse, WSMsgType, web
from yarl import URL

from duecast.config import Cluster
from duecast.model.chunks import runs
from duecast.model.errors import Conflict, Invalid
from duecast.mover import protocol
from duecast.mover.core.crew.member import FollowerCore
from duecast.mover.core.crew.messages import TO_FOLLOWER, Changed, Grant, Hash, Hashed, Relayed, Suspect, ToLead
from duecast.mover.crew.keepers import FollowerKeeper
from duecast.mover.crew.stores import FollowerStore
from duecast.mover.dialer import Dialer
from duecast.mover.keeper import on
from duecast.mover.mover import Mover
from duecast.mover.store.interface import Damaged
from duecast.net.tasks import first_to_end


class LostLead(Exception):
    pass


class Follower(Mover):
    def __init__(
        self, cluster: Cluster, keeper: FollowerKeeper, dialer: Dialer, socket: ClientWebSocketResponse, lead: str
    ) -> None:
        """`lead` is the address of the socket's other end."""
        assert isinstance(keeper.core, FollowerCore)
        assert isinstance(keeper.store, FollowerStore)
        super().__init__(cluster, keeper, dialer)
        self._crew, self._store, self._socket, self._lead = keeper.core, keeper.store, socket, lead
        self._suspects = keeper.suspects = {}
        self._to_look_at: set[str] = set()
        self._written: set[str] = set()
        self._jobs: asyncio.Queue[Hash] = asyncio.Queue(1)
        self._look_soon, self._report_soon = asyncio.Event(), asyncio.Event()
        self._inbox.listeners.append(self._note_written)

    async def run(self) -> None:
        """Until it raises LostLead."""
        try:
            await first_to_end(super().run(), self._look(), self._converse())
        except (ClientError, OSError, Invalid) as error:
            raise LostLead(str(error) or "it has gone silent") from None

    async def _converse(self) -> None:
        try:
            await first_to_end(self._listen(), self._report(), self._hash())
        except (ClientError, OSError, Invalid):
            await asyncio.sleep(self._crew.grant.until_s - time.monotonic())  # nobody else can lead before then
            raise

    async def _recover(self) -> None:
        await self._inbox.count_space()

    def _start_site_jobs(self) -> None:
        pass

    def _routes(self) -> list[web.RouteDef]:
        async def pass_on(request: web.Request) -> web.Response:
            self._server.require_controller(request)
            raise web.HTTPTemporaryRedirect(URL(f"https://{self._lead}").with_path(request.path))

        return [web.post("/v1/publish", pass_on), web.post("/v1/verify/{dataset}", pass_on)]

    def _status(self) -> dict[str, object]:
        return super()._status() | {"mover": self._crew.name, "follows": self._lead}

    def _note_written(self, dataset: str) -> None:
        self._written.add(dataset)
        self._report_soon.set()

    async def _send(self, message: ToLead) -> None:
        await self._socket.send_bytes(protocol.encode(message))

    async def _listen(self) -> None:
        while True:
            frame = await self._socket.receive(timeout=self._crew.timing.patience_s)
            if frame.type != WSMsgType.BINARY:
                raise ConnectionResetError("it has hung up")
            match message := protocol.decode(TO_FOLLOWER, frame.data):
                case Grant():
                    self._crew.hear_clock(message.leader_s, time.monotonic())
                    if self._crew.obey(message, time.monotonic()):
                        self._report_soon.set()
                case Relayed(orders):
                    self._crew.follow(orders, time.monotonic())
                case Changed(datasets):
                    self._to_look_at.update(datasets)
                    self._look_soon.set()
                case Hash():
                    await self._jobs.put(message)
            self._act()

    async def _report(self) -> None:
        while True:
            self._report_soon.clear()
            await self._send(self._crew.report(time.monotonic()))
            if written := tuple(self._written):
                self._written.clear()
                await self._send(Changed(written))
            while self._suspects:
                dataset, chunks = self._suspects.popitem()
                await self._send(Suspect(dataset, tuple(runs(chunks))))
            with suppress(TimeoutError):
                async with asyncio.timeout(self._crew.timing.beat_s):
                    await self._report_soon.wait()

    async def _look(self) -> None:
        keeper = self._keeper
        while await self._look_soon.wait():
            self._look_soon.clear()
            datasets, self._to_look_at = self._to_look_at, set()
            for dataset in datasets:
                try:
                    copy = await on(keeper.threads.crew, partial(self._store.look, dataset, keeper.copies.get(dataset)))
                except (OSError, Invalid, Conflict) as error:
                    keeper.trouble(f"cannot read the store: {error}")
                    self._to_look_at.add(dataset)
                    continue
                if copy:
                    keeper.take_in(copy)
                elif dataset in keeper.copies:
                    self._crew.gone(dataset)
                    self._act()
            if self._to_look_at & datasets and not self._look_soon.is_set():
                await asyncio.sleep(self._crew.timing.beat_s)
                self._look_soon.set()

    async def _hash(self) -> None:
        while True:
            job, hashes = await self._jobs.get(), b""
            try:
                hashes = await self._keeper.threads.jobs.run(partial(self._store.hash, job))
            except (OSError, Invalid, Conflict, Damaged) as error:
                self._keeper.trouble(f"cannot help to publish: {error}")
            await self._send(Hashed(hashes))
