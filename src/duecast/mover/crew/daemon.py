"""A mover of a site that has several. It leads, follows or waits, and starts afresh whenever that changes."""

import asyncio
import logging
import time
import uuid
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress
from typing import TypeVar

from aiohttp import ClientError, ClientSession

from duecast.config import Cluster
from duecast.mover.core.crew.lead import LeadCore
from duecast.mover.core.crew.member import FollowerCore, MemberCore
from duecast.mover.core.timing import Timing
from duecast.mover.crew.follower import Follower, LostLead
from duecast.mover.crew.keepers import FollowerKeeper, LeadKeeper
from duecast.mover.crew.lead import Lead
from duecast.mover.crew.seat import Seat
from duecast.mover.crew.stores import FollowerStore, LeadStore, SharedStore
from duecast.mover.dialer import Dialer, cut
from duecast.mover.keeper import Keeper, Threads, on
from duecast.mover.record import Record
from duecast.mover.store.disk import buckets_of, locked, roots_of
from duecast.net.tasks import first_to_end

log = logging.getLogger(__name__)
_K = TypeVar("_K", bound=Keeper)
_C = TypeVar("_C", bound=MemberCore)

FOLLOWERS_EVENTS = frozenset({"transfer"})
"""All else in a record is about the site, and is for the lead to say."""


async def run_in_crew(cluster: Cluster, name: str, record: Record, session: ClientSession) -> None:
    site = cluster.site_of(name)
    with locked(cluster.resolve(cluster.sites[site].store), shared=True) as folder:
        seat = Seat(folder, cluster.mover_addresses[name], Timing(cluster.settings).lease_s)
        if name == site:
            seat.found()
        with ThreadPoolExecutor(1, "seat") as thread:
            await _Crewman(cluster, name, record, session, seat, thread).run()


class _Crewman:
    def __init__(
        self,
        cluster: Cluster,
        name: str,
        record: Record,
        session: ClientSession,
        seat: Seat,
        thread: ThreadPoolExecutor,
    ) -> None:
        self._cluster, self._name, self._site, self._record = cluster, name, cluster.site_of(name), record
        self._seat, self._thread, self._timing = seat, thread, Timing(cluster.settings)
        self._dialer = Dialer(cluster, name, session)
        self._lead: Lead | None = None
        self._complaint = ""

    async def run(self) -> None:
        seat, in_touch_s = self._seat, time.monotonic()
        while True:
            await self._with_seat(seat.look)
            if await self._with_seat(seat.take):
                await self._take_the_lead()
                in_touch_s = time.monotonic()
            elif seat.token and seat.token.term and await self._follow(seat.token.address):
                in_touch_s = time.monotonic()
            else:
                if time.monotonic() - in_touch_s > 2 * self._timing.lease_s:
                    in_touch_s = time.monotonic()
                    await first_to_end(self._offer_to_lead(), self._watch_seat(for_s=self._timing.lease_s))
                await asyncio.sleep(self._timing.beat_s / 2)

    async def _with_seat(self, work: Callable[[], bool | None]) -> bool | None:
        """None if the store fails."""
        try:
            return await on(self._thread, work)
        except OSError as error:
            self._complain(
                f"cannot use {error.filename}: {error.strerror}. Is the store mounted, and did {self._site} start?"
            )
            return None

    def _complain(self, text: str) -> None:
        if text != self._complaint:
            self._complaint = text
            log.warning("%s", text)

    # Leading.

    async def _take_the_lead(self) -> None:
        log.info("%s leads the movers of %s, in %s", self._name, self._site, self._seat.door.name)
        try:
            await first_to_end(self._work_as_lead(), self._keep_seat())
        except* OSError:
            if self._seat.holds():  # otherwise it has only found the door shut
                raise
        self._lead = None
        self._seat.give_up(self._timing.lease_s)
        log.warning("%s no longer leads", self._name)

    async def _work_as_lead(self) -> None:
        buckets = buckets_of(self._cluster, self._site, self._seat.holds)
        store = LeadStore(self._seat.door, roots_of(self._cluster, self._site), buckets)
        async with self._keeper(LeadKeeper, self._core(LeadCore), store, self._record) as keeper:
            self._lead = Lead(self._cluster, keeper, self._dialer, self._seat)
            await self._lead.run()

    async def _keep_seat(self) -> None:
        """Until another has it, or the store does not answer, or the site would do better with another."""
        seat, lease_s = self._seat, self._timing.lease_s
        with suppress(TimeoutError):
            while True:
                async with asyncio.timeout(seat.until_s + 2 * lease_s - time.monotonic()):
                    while (beaten := await self._with_seat(seat.beat)) is None:
                        await asyncio.sleep(self._timing.beat_s)
                    unheard = await self._with_seat(seat.take_unheard)
                if not beaten or (self._lead and self._lead.should_make_way(asked=bool(unheard))):
                    return
                await asyncio.sleep(self._timing.beat_s)

    # Following.

    async def _follow(self, address: str) -> bool:
        """Returns whether the lead answered."""
        try:
            socket = await self._dialer.lead(address, max(self._timing.beat_s, self._seat.stale_in_s()))
        except (ClientError, OSError) as error:
            self._complain(f"cannot reach the lead at {address}: {str(error) or 'no answer'}")
            return False
        self._complaint = ""
        log.info("%s follows the lead at %s", self._name, address)
        folder = self._cluster.resolve(self._cluster.sites[self._site].store).resolve()
        store = FollowerStore(folder, (), buckets_of(self._cluster, self._site))
        record = self._record.only(FOLLOWERS_EVENTS)
        try:
            async with self._keeper(FollowerKeeper, self._core(FollowerCore), store, record) as keeper:
                await first_to_end(
                    Follower(self._cluster, keeper, self._dialer, socket, address).run(), self._watch_seat()
                )
        except* LostLead as lost:
            log.warning("lost the lead: %s", lost.exceptions[0])
        finally:
            await cut(socket)
        return True

    async def _watch_seat(self, for_s: float | None = None) -> None:
        """So that the wait for a lead that has died has begun by the time that anyone notices."""
        with suppress(TimeoutError):
            async with asyncio.timeout(for_s):
                while True:
                    await self._with_seat(self._seat.look)
                    await asyncio.sleep(self._timing.beat_s / 2)

    async def _offer_to_lead(self) -> None:
        """A lead that has lost its network may still have its disk. It makes way if it hears no controller either."""

        async def call(controller: str) -> None:
            try:
                await cut(await self._dialer.controller(controller))
            except (ClientError, OSError):
                return
            await self._with_seat(self._seat.note_unheard)

        if self._seat.token:
            await asyncio.gather(*map(call, self._cluster.controllers))

    # Either.

    def _core(self, kind: type[_C]) -> _C:
        neighbours, settings = self._cluster.topology.neighbours()[self._site], self._cluster.settings
        return kind(self._site, self._name, uuid.uuid4().hex, neighbours, settings, time.monotonic())

    @asynccontextmanager
    async def _keeper(self, kind: type[_K], core: MemberCore, store: SharedStore, record: Record) -> AsyncIterator[_K]:
        """A chunk that is being written is finished first."""
        threads = Threads()
        try:
            async with asyncio.TaskGroup() as tasks:
                yield kind(core, store, record, threads, tasks)
        finally:
            store.hasher.closed.set()
            await asyncio.to_thread(_close, store, threads)


def _close(store: SharedStore, threads: Threads) -> None:
    threads.write.shutdown()
    threads.commit.shutdown()
    store.close()
    threads.close()
    store.release()
