"""The mover that leads its crew: a whole mover, which also attends to the followers."""

import asyncio
import logging
import re
import time
from contextlib import suppress
from functools import partial

import msgspec
from aiohttp import WSMsgType, web

from duecast.config import MAX_MOVERS, Cluster
from duecast.model.chunks import from_runs
from duecast.model.dataset import NAME_PATTERN
from duecast.model.errors import Invalid
from duecast.model.orders import Orders
from duecast.mover import protocol
from duecast.mover.core.crew.lead import LeadCore, Member
from duecast.mover.core.crew.messages import TO_LEAD, Changed, Grant, Hash, Hashed, Relayed, Report, Suspect, ToLead
from duecast.mover.crew.hashing import CrewHasher
from duecast.mover.crew.keepers import LeadKeeper
from duecast.mover.crew.seat import Seat
from duecast.mover.crew.stores import LeadStore
from duecast.mover.dialer import MAX_ORDERS_BYTES, Dialer, cut
from duecast.mover.mover import Mover
from duecast.mover.sender import caller_of
from duecast.mover.store.lead_copy import LeadCopy
from duecast.net import tls
from duecast.net.tasks import first_to_end

log = logging.getLogger(__name__)

DEAL_GAP_S = 0.01
"""What happens closer together than this shares a round of grants."""


class _Line:
    """One follower's connection. Nothing queues: what is newer replaces what has not been sent."""

    def __init__(self, socket: web.WebSocketResponse, changed: set[str]) -> None:
        self.socket, self.changed = socket, changed
        self.orders: Orders | None = None
        self.grant: Grant | None = None
        self.job: Hash | None = None
        self.hashed: asyncio.Queue[bytes] = asyncio.Queue(1)
        self.wake, self.replaced = asyncio.Event(), asyncio.Event()

    async def hash(self, job: Hash) -> bytes:
        self.job = job
        self.wake.set()
        return await self.hashed.get()


class Lead(Mover):
    _keeper: LeadKeeper
    recovery_s = 0.0  # the site would be given up for down; what is not yet hashed again is checked as it is served
    saving_gap = 0.0  # a successor's first report must own the orders under which any chunk has been fetched

    def __init__(self, cluster: Cluster, keeper: LeadKeeper, dialer: Dialer, seat: Seat) -> None:
        assert isinstance(keeper.core, LeadCore)
        assert isinstance(keeper.store, LeadStore)
        self._crew, self._seat, self._stirred = keeper.core, seat, asyncio.Event()
        super().__init__(cluster, keeper, dialer)
        self._crew.listed = cluster.movers(self._crew.site)
        self._hasher = keeper.store.hasher = CrewHasher(keeper.store.hasher.closed, self._crew.timing.patience_s)
        self._lines: dict[Member, _Line] = {}
        self._to_collect: set[str] = set()
        self._collect_soon = asyncio.Event()
        self._heard_s = time.monotonic()  # when it last had a controller
        self._control.may_speak = seat.holds
        keeper.listeners.append(self._tell_change)

    def should_make_way(self, *, asked: bool) -> bool:
        """Call at every beat. It is `asked` by a mover that reaches a controller, but not this lead."""
        now_s = time.monotonic()
        self._heard_s = now_s if self._control.leader else self._heard_s
        return self._crew.should_make_way(now_s) or (asked and now_s - self._heard_s > self._crew.timing.patience_s)

    def _routes(self) -> list[web.RouteDef]:
        return [web.get("/v1/crew", self._attend)]

    def _start_site_jobs(self) -> None:
        super()._start_site_jobs()
        for dataset, copy in self._keeper.copies.items():
            if isinstance(copy, LeadCopy):
                self._crew.dealer.set_aside(dataset, copy.hinted & ~copy.stored.held)
        self._keeper.spawn(self._grant())
        self._keeper.spawn(self._collect())

    def _act(self) -> None:
        super()._act()
        self._stirred.set()

    def _status(self) -> dict[str, object]:
        return super()._status() | {"mover": self._crew.name, "movers": self._crew.roll_call()}

    def _tell_change(self, dataset: str) -> None:
        for line in self._lines.values():
            line.changed.add(dataset)

    async def _grant(self) -> None:
        while True:
            grants = self._crew.grants(self._seat.until_s, time.monotonic())
            self._act()
            for member, line in self._lines.items():
                line.grant = grants.get(member, line.grant)
                line.wake.set()
            if self._crew.dealer.returned:
                self._collect_soon.set()
            self._stirred.clear()
            await asyncio.sleep(DEAL_GAP_S)
            with suppress(TimeoutError):
                async with asyncio.timeout(self._crew.timing.beat_s):
                    await self._stirred.wait()

    async def _collect(self) -> None:
        keeper, dealer = self._keeper, self._crew.dealer
        while await self._collect_soon.wait():
            self._collect_soon.clear()
            returned, dealer.returned = dealer.returned, {}
            datasets, self._to_collect = self._to_collect | returned.keys(), set()
            for dataset in datasets:
                await keeper.collect(dataset, returned.get(dataset, 0))
            for dataset, chunks in returned.items():
                dealer.collected(dataset, chunks)
            self._stirred.set()

    async def _attend(self, request: web.Request) -> web.StreamResponse:
        name = caller_of(request, self._crew.site)
        if tls.caller(request, "site") != self._crew.site:
            raise web.HTTPForbidden(text="only for this site's movers")
        if not re.fullmatch(NAME_PATTERN, name) or name == self._crew.name or len(self._lines) >= MAX_MOVERS:
            raise web.HTTPConflict(text="the crew is full, or that name cannot join it")
        socket = web.WebSocketResponse(compress=False, max_msg_size=MAX_ORDERS_BYTES)
        try:
            await socket.prepare(request)
            await self._converse(name, socket)
        except (Invalid, OSError) as error:
            log.warning("lost mover %s: %s", name, str(error) or "it has gone silent")
        finally:
            await cut(socket)
        return socket

    async def _converse(self, name: str, socket: web.WebSocketResponse) -> None:
        if not isinstance(first := await self._receive(socket), Report):
            raise Invalid("message", "must be a report")
        if namesakes := [line for member, line in self._lines.items() if member.name == name]:
            namesakes[0].replaced.set()
            raise Invalid("mover", "its last connection was still open")
        member = self._crew.join(name, first, time.monotonic())
        line = self._lines[member] = _Line(socket, set(self._keeper.copies))
        log.info("mover %s has joined", name)
        # It may have finished a chunk while it was away.
        self._to_collect |= {each for each, stock in self._crew.stocks.items() if not stock.landed}
        self._collect_soon.set()
        try:
            hashing = self._hasher.employ(line.hash)
            await first_to_end(self._listen(member, line), self._speak(line), hashing, line.replaced.wait())
        finally:
            del self._lines[member]
            self._crew.leave(member)
            self._stirred.set()

    async def _receive(self, socket: web.WebSocketResponse) -> ToLead:
        frame = await socket.receive(timeout=self._crew.timing.patience_s)
        if frame.type != WSMsgType.BINARY:
            raise ConnectionResetError("it has hung up")
        return protocol.decode(TO_LEAD, frame.data)

    async def _listen(self, member: Member, line: _Line) -> None:
        while True:
            match message := await self._receive(line.socket):
                case Report():
                    self._crew.hear(member, message, time.monotonic())
                    self._stirred.set()
                case Changed(datasets):
                    self._to_collect.update(datasets)
                    self._collect_soon.set()
                case Suspect(dataset, chunks):
                    if copy := self._keeper.copies.get(dataset):
                        self._keeper.check_soon(copy, from_runs(chunks))
                case Hashed(hashes):
                    await line.hashed.put(hashes)

    async def _speak(self, line: _Line) -> None:
        """The orders go first, since a grant is a share of their rates."""
        send = partial(_send, line.socket)
        while await line.wake.wait():
            line.wake.clear()
            if (orders := self._crew.orders) and orders is not line.orders:
                line.orders = orders
                await send(Relayed(msgspec.structs.replace(orders, clock_s=self._crew.leader_s(time.monotonic()))))
            changed, grant, job = line.changed, line.grant, line.job
            line.changed, line.grant, line.job = set(), None, None
            for message in changed and Changed(tuple(changed)), grant, job:
                if message:
                    await send(message)


async def _send(socket: web.WebSocketResponse, message: object) -> None:
    await socket.send_bytes(protocol.encode(message))
