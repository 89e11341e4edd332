"""One mover at work: its port, its links, its line to the controllers, and the chores between them."""

import asyncio
import logging
import time
from functools import partial

from duecast.config import Cluster
from duecast.model.errors import Invalid
from duecast.model.orders import Orders
from duecast.mover.control import saved_orders
from duecast.mover.control.sessions import Control
from duecast.mover.server import Server
from duecast.mover.state_machine.instructions import (
    DeadlineCheck,
    Free,
    HangUp,
    Instruction,
    Land,
    OpenLane,
    Reoffer,
    Scheduled,
    Send,
)
from duecast.mover.storage.calibration import calibrate
from duecast.mover.storage.keeper import Keeper, on
from duecast.mover.storage.news import News
from duecast.mover.storage.scrubber import scrub
from duecast.mover.transfer.dialer import Dialer
from duecast.mover.transfer.receiver import Receiver
from duecast.mover.transfer.write_buffer import WriteBuffer
from duecast.mover.workers import cores

log = logging.getLogger(__name__)

BUSY_CPU = 0.7
"""An event loop that uses more of a core than this may itself be what limits its links."""


class Mover:
    recovery_s = 5.0
    """How long a start waits for the store to be checked, and for the probe. The rest goes on meanwhile."""
    saving_gap = 0.5
    """Between two savings of the orders, as a share of `stall_s`."""

    def __init__(self, cluster: Cluster, keeper: Keeper, dialer: Dialer) -> None:
        self._cluster, self._keeper, self._core = cluster, keeper, keeper.core
        self._core.space.limit_bytes = cluster.space_bytes(self._core.site)
        self._write_buffer = WriteBuffer(keeper)
        self._control = Control(self._core, dialer, self._obey, len(cluster.sites))
        self._server = Server(cluster, dialer, keeper, self._control, self._status)
        self._receivers = {
            name: Receiver(name, keeper, self._write_buffer, dialer, self._act, self._server.charge)
            for name in self._core.nominal_bps
        }
        self._due = asyncio.Event()
        self._unsaved = asyncio.Event()
        keeper.listeners.append(lambda _: self._due.set())

    async def run(self) -> None:
        """Says nothing to anyone until it knows what it really has."""
        keeper = self._keeper
        for incoming in self._core.downloads.incoming_links.values():
            incoming.max_lanes = cores()
            if incoming.is_fast:
                keeper.threads.workers.warm_up()
        site = self._core.site
        is_shared, folder = self._cluster.shares_store(site), self._cluster.store_of(self._core.mover) / "news"
        news = News(keeper, folder, self._cluster.movers(site)) if is_shared else None
        await self._recover()
        if news:
            await news.identify_store()
        keeper.spawn(self._server.run())
        for job in (
            self._write_buffer.run,
            self._tick,
            self._count_space,
            *(each.run for each in self._receivers.values()),
        ):
            keeper.spawn(job())
        if self._cluster.sites[self._core.site].s3:
            keeper.spawn(keeper.watch_buckets())
        if news:
            keeper.spawn(news.run())
        self._start_site_jobs()
        while await self._due.wait():
            self._due.clear()
            self._act()

    async def _recover(self) -> None:
        keeper, until_s = self._keeper, time.monotonic() + self.recovery_s
        await keeper.recover(self.recovery_s)
        await calibrate(keeper, until_s - time.monotonic())
        await self._write_buffer.count_space()
        await self._restore_orders()

    def _start_site_jobs(self) -> None:
        keeper = self._keeper
        for job in self._sweep, self._recheck, self._save_orders:
            keeper.spawn(job())
        keeper.spawn(scrub(keeper, self._cluster.scrub_s(self._core.site)))
        for controller in self._cluster.controllers:
            keeper.spawn(self._control.call_directly(controller))
            keeper.spawn(self._control.call_through_neighbours(controller))
        log.info("%s is up, with %d dataset(s)", self._core.site, len(keeper.copies))

    def _act(self) -> None:
        for instruction in self._core.drain(time.monotonic()):
            self._carry_out(instruction)
        if self._core.has_news:
            self._control.news.set()

    def _carry_out(self, instruction: Instruction) -> None:
        keeper, site = self._keeper, self._core.site
        match instruction:
            case Send(neighbour, message):
                self._receivers[neighbour].send(message)
            case HangUp(neighbour):
                log.warning("the link from %s is silent or crawling; connecting again", neighbour)
                self._receivers[neighbour].hang_up()
            case OpenLane(neighbour, lane, streams):
                self._receivers[neighbour].open_lane(lane, streams)
            case Land(dataset):
                keeper.spawn(self._land(dataset))
            case Free(dataset):
                keeper.free(dataset)
            case Reoffer():
                self._server.reoffer()
            case DeadlineCheck(request, _, _, cause):
                log.error("%s will miss its promise at %s: %s", request, site, cause)
                keeper.record.write("will_miss", {"request": request, "site": site, "cause": cause})
            case Scheduled(neighbour, slot, size_bytes):
                keeper.record.write("scheduled", {"from": neighbour, "to": site, "slot": slot, "bytes": size_bytes})

    async def _land(self, dataset: str) -> None:
        await self._keeper.land(dataset)
        self._act()  # at once: a removal may have waited for this, and the core has then forgotten what the keeper has

    def _obey(self, orders: Orders) -> None:
        if self._core.adopt(orders, time.monotonic()):
            stamp = {"site": orders.site, "term": orders.term, "version": orders.version}
            times = {"planned_s": orders.planned_s, "leader_s": self._core.leader_s(time.monotonic())}
            self._keeper.record.write("orders", stamp | times)
            self._keeper.record.booked(orders)
            self._unsaved.set()
            self._act()
        elif orders.term < self._core.obeying[0]:
            self._keeper.trouble(f"ignored orders of term {orders.term}, having seen term {self._core.obeying[0]}")

    async def _tick(self) -> None:
        while True:
            before_s, used_s = time.monotonic(), time.thread_time()
            await asyncio.sleep(self._core.timing.tick_s)
            now_s = time.monotonic()
            if time.thread_time() - used_s > BUSY_CPU * (now_s - before_s):
                self._core.strained(now_s)
            self._core.tick(now_s)
            self._act()

    async def _count_space(self) -> None:
        while True:
            await asyncio.sleep(self._core.settings.heartbeat_s)
            await self._write_buffer.count_space()

    async def _sweep(self) -> None:
        while True:
            try:
                await self._keeper.threads.jobs.run(self._keeper.store.sweep)
            except OSError as error:
                self._keeper.trouble(f"cannot delete from the store: {error}")
            await self._keeper.recover_more()
            await asyncio.sleep(self._core.timing.stall_s)

    async def _recheck(self) -> None:
        while True:
            await asyncio.sleep(self._core.settings.slot_s)
            if self._core.orders and not self._core.is_steward:
                continue
            duties = self._core.orders.duties if self._core.orders else ()
            await self._keeper.look_over({duty.dataset.id for duty in duties})

    async def _restore_orders(self) -> None:
        try:
            if data := await on(self._keeper.threads.chores, self._keeper.store.load_orders):
                self._core.adopt(saved_orders.unpack(data), time.monotonic(), fresh=False)
        except (OSError, Invalid) as error:
            log.warning("cannot read the saved orders, and will wait for new ones: %s", error)

    async def _save_orders(self) -> None:
        while await self._unsaved.wait():
            self._unsaved.clear()
            assert self._core.orders is not None
            saved = saved_orders.pack(self._core.orders, self._core.leader_s(time.monotonic()))
            try:
                await on(self._keeper.threads.chores, partial(self._keeper.store.save_orders, saved))
            except OSError as error:
                self._keeper.trouble(f"cannot save the orders: {error.strerror}")
            await asyncio.sleep(self.saving_gap * self._core.timing.stall_s)

    def _status(self) -> dict[str, object]:
        core = self._core
        return {
            "site": core.site,
            "leader": self._control.leader,
            "through": self._control.through,
            "obeying": core.obeying,
            "free_bytes": self._write_buffer.free_bytes,
            "received_bytes": core.downloads.received_bytes,
            "speeds": core.speedometer.speeds,
            "jobs": core.jobs,
            "will_miss": [
                call
                for call in core.deadline_checks.raised.values()
                if call.request not in core.stocks[call.dataset].checked_for
            ],
            "links": {
                name: {
                    "connected": incoming.connected,
                    "rate_bps": incoming.rate_bps,
                    "asked": len(incoming.claims),
                    "streams": [lane.streams for lane in incoming.lanes.values()],
                }
                for name, incoming in core.downloads.incoming_links.items()
            },
            "datasets": {
                dataset: {"chunks": stock.dataset.chunks, "held": stock.held.bit_count(), "landed": stock.landed}
                for dataset, stock in core.stocks.items()
            },
        }
