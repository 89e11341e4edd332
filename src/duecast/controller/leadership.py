"""One term as leader. All that it starts ends with it, and so does its state machine."""

import asyncio
import logging
import time
from contextlib import suppress

from duecast.config import Cluster
from duecast.controller import timing
from duecast.controller.clock import TOLERANCE_S, ClusterClock
from duecast.controller.jobs import Jobs
from duecast.controller.movers.sessions import Sessions
from duecast.controller.peers import Peers
from duecast.controller.planning.pool import Pool
from duecast.controller.planning.scheduler import Scheduler
from duecast.controller.replication.commits import Commits
from duecast.controller.replication.receipts import Receipts
from duecast.controller.standby import build
from duecast.controller.standing import Standing
from duecast.controller.state_machine import Core
from duecast.controller.telemetry.metrics import Metrics
from duecast.controller.webhooks import Webhook
from duecast.ledger import Deposed, Term
from duecast.model.errors import DuecastError
from duecast.model.orders import Inventory

log = logging.getLogger(__name__)


class Leadership:
    def __init__(
        self, cluster: Cluster, name: str, term: Term, clock: ClusterClock, peers: Peers, movers: Sessions,
        pool: Pool, metrics: Metrics,
    ) -> None:  # fmt: skip
        self.cluster, self.name, self.term, self.clock, self.peers = cluster, name, term, clock, peers
        self._tasks, self._pool, self._metrics = asyncio.TaskGroup(), pool, metrics
        self.movers = movers
        self.commits = Commits(term, clock, metrics, self.movers.send)
        self.scheduler = Scheduler(clock, self.commits, pool, metrics)
        self.receipts = Receipts(term.saved, self.commits.save)
        self.jobs = Jobs(self._tasks)
        self.webhooks = [Webhook(cluster, entry, term.saved, self.commits.save) for entry in cluster.file.webhooks]
        self._core: Core | None = None
        self._clock_known, self._begun = asyncio.Event(), asyncio.Event()
        self._failure: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.serving = False

    @property
    def begun(self) -> bool:
        """The clock is set and the state machine leads."""
        return self._core is not None

    async def run(self, core: Core, standing: Standing) -> None:
        """Takes the standby's state machine. Ends only by raising, with a group of the causes."""
        self.clock.open_vote()
        async with self._tasks as tasks:
            try:
                self.serving = True
                tasks.create_task(self._watch_lease())
                self.movers.lead(self.term, self._report, self._disconnected)
                tasks.create_task(self._metrics.tell_load(self.cluster.settings.slot_s))
                core = await self._take_over(core)
                for loop in self.scheduler.run(core), self.commits.run(core), self._tick(core):
                    tasks.create_task(loop)
                tasks.create_task(standing.watch_reach(self.movers))
                tasks.create_task(standing.watch_visits())
                tasks.create_task(standing.watch_workers())
                for webhook in self.webhooks:
                    tasks.create_task(webhook.run(self.scheduler, self.commits, self.peers.session))
                await self._failure
            finally:
                self.serving, self._core = False, None
                self._begun.set()
                self.scheduler.close()
                self.movers.reset()

    async def _take_over(self, core: Core) -> Core:
        began_s = time.monotonic()
        with suppress(TimeoutError):
            async with asyncio.timeout(timing.CLOCK_WAIT_S):
                await self._clock_known.wait()
        self.clock.begin_term()
        if abs(error_s := self.clock.own_error_s()) > TOLERANCE_S:
            log.warning("this machine's date is off by %+.0f s; using the cluster's clock instead", error_s)
        self._tasks.create_task(self.movers.beat())
        term = self.term
        if core.is_ahead_of(self.clock.now_s()):  # the clock was set back, and a state machine's time never is
            core = await build(self.cluster, term.saved, self.clock.now_s())
            self._pool.follow(core.planner)
        core.lead(term.number, self.clock.now_s())
        self._core = core
        self._begun.set()
        self.scheduler.look_for_work()
        log.info("leading in term %d, after %.2f s to take over", term.number, time.monotonic() - began_s)
        return core

    async def _watch_lease(self) -> None:
        await self.term.lost()
        raise Deposed("the lease is lost")

    async def _tick(self, core: Core) -> None:
        try:
            while True:
                await asyncio.sleep(timing.tick_s(self.cluster.settings))
                self.clock.steer()
                core.tick(self.clock.now_s(), self.commits.delay_s)
                self.scheduler.look_for_work()
        finally:
            self.commits.stop()

    def _disconnected(self, site: str, mover: str) -> None:
        if self._core:
            self._core.disconnected(site, mover, self.clock.now_s())

    async def _report(self, inventory: Inventory) -> bool:
        self.clock.vote(inventory.site, inventory.clock_s)
        if not self._clock_known.is_set() and self.clock.known:
            self._clock_known.set()
        await self._begun.wait()
        if self._core is None:
            return False
        try:
            return self._core.report(inventory, self.clock.now_s())
        except DuecastError as error:
            log.warning("the inventory of %s is wrong: %s", inventory.site, error)
            return False
        except Exception as error:  # noqa: BLE001  (handed on to the term's owner, which this task is not)
            self._core = None
            self.commits.stop()
            self._failure.set_exception(error)
            return False
        finally:
            self.scheduler.look_for_work()
