"""A mover of a site that has several. It leads, follows or waits, and starts afresh whenever that changes."""

import asyncio
import logging
import time
import uuid
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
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
from duecast.mover.crew.usher import Usher
from duecast.mover.dialer import Dialer, cut
from duecast.mover.keeper import Keeper, Threads
from duecast.mover.record import Record
from duecast.mover.store.disk import buckets_of, locked, roots_of
from duecast.net.tasks import at_most, first_to_end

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
        await _Crewman(cluster, name, record, session, seat).run()


class _Crewman:
    def __init__(self, cluster: Cluster, name: str, record: Record, session: ClientSession, seat: Seat) -> None:
        self._cluster, self._name, self._site, self._record = cluster, name, cluster.site_of(name), record
        self._seat, self._timing = seat, Timing(cluster.settings)
        self._usher = Usher(seat, self._timing, self._complain_of_store)
        self._dialer = Dialer(cluster, name, session)
        self._lead: Lead | None = None
        self._complaint, self._in_touch_s = "", 0.0

    async def run(self) -> None:
        await first_to_end(self._usher.run(), self._take_turns())

    async def _take_turns(self) -> None:
        usher = self._usher
        while True:
            turn = self._take_the_lead(usher.term) if usher.leads else self._stand_by(usher.address)
            await first_to_end(turn, usher.wait_for_change(usher.term, usher.leads))

    def _complain_of_store(self, error: OSError) -> None:
        self._complain(
            f"cannot use {error.filename}: {error.strerror}. Is the store mounted, and did {self._site} start?"
        )

    def _complain(self, text: str) -> None:
        if text != self._complaint:
            self._complaint = text
            log.warning("%s", text)

    # Leading.

    async def _take_the_lead(self, term: int) -> None:
        door = self._seat.door_of(term)
        log.info("%s leads the movers of %s, in %s", self._name, self._site, door.name)
        try:
            await first_to_end(self._work_as_lead(door), self._wait_to_make_way())
        except* OSError:
            if self._seat.holds():  # otherwise it has only found the door shut
                raise
        finally:
            self._lead = None
            self._usher.make_way(term)
            log.warning("%s no longer leads", self._name)

    async def _work_as_lead(self, door: Path) -> None:
        buckets = buckets_of(self._cluster, self._site, door)
        store = LeadStore(door, roots_of(self._cluster, self._site), buckets)
        async with self._keeper(LeadKeeper, self._core(LeadCore), store, self._record) as keeper:
            keeper.door = door
            self._lead = Lead(self._cluster, keeper, self._dialer, self._seat)
            await self._lead.run()

    async def _wait_to_make_way(self) -> None:
        """Until the store does not answer, or the site would do better with another lead."""
        while time.monotonic() < self._seat.until_s + 2 * self._timing.patience_s:
            asked, self._usher.asked = self._usher.asked, False
            if self._lead and self._lead.should_make_way(asked=asked):
                return
            await asyncio.sleep(self._timing.beat_s)

    # Following.

    async def _stand_by(self, address: str) -> None:
        """A new lead takes a moment to open its port. There is no address until somebody has led."""
        self._in_touch_s = time.monotonic()
        while True:
            if address and self._usher.has_store():
                # In a task of its own: a task group that is failing swallows a cancellation, and so would a SIGTERM.
                await first_to_end(self._follow(address))
                if time.monotonic() - self._in_touch_s > 2 * self._timing.patience_s:
                    await at_most(self._timing.patience_s, self._offer_to_lead())
                    self._in_touch_s = time.monotonic()
            await asyncio.sleep(self._timing.beat_s / 2)

    async def _follow(self, address: str) -> None:
        try:
            socket = await self._dialer.lead(address, self._timing.patience_s)
        except (ClientError, OSError) as error:
            self._complain(f"cannot reach the lead at {address}: {str(error) or 'no answer'}")
            return
        self._complaint = ""
        log.info("%s follows the lead at %s", self._name, address)
        folder = self._cluster.resolve(self._cluster.sites[self._site].store).resolve()
        store = FollowerStore(folder, roots_of(self._cluster, self._site), buckets_of(self._cluster, self._site))
        record = self._record.only(FOLLOWERS_EVENTS)
        try:
            async with self._keeper(FollowerKeeper, self._core(FollowerCore), store, record) as keeper:
                follower = Follower(self._cluster, keeper, self._dialer, socket, address)
                await first_to_end(follower.run(), self._wait_to_lose_store())
        except* LostLead as lost:
            log.warning("lost the lead: %s", lost.exceptions[0])
        finally:
            await cut(socket)
        self._in_touch_s = time.monotonic()

    async def _wait_to_lose_store(self) -> None:
        """It would go on answering the lead and the neighbours, and keep its chunks and its share of the links."""
        while self._usher.has_store():
            await asyncio.sleep(self._timing.beat_s)
        raise LostLead("the store does not answer, so this mover has left the crew until it does")

    async def _offer_to_lead(self) -> None:
        """A lead that has lost its network may still have its disk. It makes way if it hears no controller either."""

        async def call(controller: str) -> None:
            with suppress(ClientError, OSError):
                await cut(await self._dialer.controller(controller))
                await asyncio.to_thread(self._seat.note_unheard)

        await asyncio.gather(*map(call, self._cluster.controllers))

    # Either.

    def _core(self, kind: type[_C]) -> _C:
        neighbours, settings = self._cluster.topology.neighbours()[self._site], self._cluster.settings
        return kind(self._site, self._name, uuid.uuid4().hex, neighbours, settings, time.monotonic())

    @asynccontextmanager
    async def _keeper(self, kind: type[_K], core: MemberCore, store: SharedStore, record: Record) -> AsyncIterator[_K]:
        """A chunk that is being written is finished first."""
        threads = Threads(core.turns)
        try:
            async with asyncio.TaskGroup() as tasks:
                yield kind(core, store, record, threads, tasks)
        finally:
            store.hasher.closed.set()
            threads.jobs.stop()
            await asyncio.to_thread(_close, store, threads)


def _close(store: SharedStore, threads: Threads) -> None:
    threads.write.shutdown()
    threads.commit.shutdown()
    store.close()
    threads.close()
    store.release()
