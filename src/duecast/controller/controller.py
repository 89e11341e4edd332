"""One controller: a standby until it wins a term, then the leader, and after that a new standby."""

import asyncio
import logging
import math
import time
from collections import deque

from duecast.config import Cluster
from duecast.controller import collector
from duecast.controller.clock import ClockAhead, ClusterClock
from duecast.controller.credentials import Credentials
from duecast.controller.errors import Failed
from duecast.controller.leadership import Leadership
from duecast.controller.movers.sessions import Sessions
from duecast.controller.peers import Peers
from duecast.controller.planning.pool import Pool, default_size
from duecast.controller.standby import Standby, build
from duecast.controller.standing import CutOff, Standing
from duecast.controller.telemetry.metrics import Metrics
from duecast.ledger import Deposed, Ledger, Outdated
from duecast.ledger.layout import Unreadable
from duecast.model.errors import Invalid

log = logging.getLogger(__name__)

REST_S = 0.5
"""The pause after a term. It lets another controller win, in case the trouble is with this one."""
MAX_FAILURES, FAILURES_S = 10, 120.0


class Controller:
    def __init__(self, cluster: Cluster, name: str, ledger: Ledger, credentials: Credentials, peers: Peers) -> None:
        self.cluster, self.name, self.credentials, self.peers = cluster, name, credentials, peers
        self.clock = ClusterClock(len(cluster.sites))
        self.metrics = Metrics()
        self.pool = Pool(cluster.controllers[name].workers or default_size(), self.clock.now_s, self.metrics)
        self.standing = Standing(cluster, name, peers, self.clock, self.pool)
        self.sessions = Sessions(cluster, self.clock, self.metrics, self.standing.turned_away)
        self.warm = False
        """It has a live state machine, and so could take over."""
        self._ledger = ledger
        self._leadership: Leadership | None = None

    @property
    def leadership(self) -> Leadership | None:
        leadership = self._leadership
        return leadership if leadership and leadership.serving and leadership.term.holds() else None

    @property
    def leader(self) -> str | None:
        """Who can answer, as far as we know."""
        if self.leadership:
            return self.name
        leader = self._ledger.leader
        return leader if leader != self.name and leader in self.cluster.controllers else None

    def reload(self) -> None:
        if self.credentials.reload():
            self._ledger.reload_certificates()

    async def campaign(self) -> None:
        """Ends only with an error that another term would meet again."""
        failed_s: deque[float] = deque([-math.inf] * MAX_FAILURES, MAX_FAILURES)
        while time.monotonic() - failed_s[0] > FAILURES_S:
            try:
                await self._follow_and_lead()
            except* Outdated as causes:
                log.info("starting again from the ledger: %s", causes.exceptions[0])
            except* (Invalid, Unreadable) as causes:  # the ledger is damaged, or the cluster file is at odds with it
                raise causes.exceptions[0] from None
            except* Exception:  # nothing unsaved was released, so it is safe to start again from the ledger
                failed_s.append(time.monotonic())
                self.metrics.failures.inc()
                log.exception("the state machine ended in a bug")
            await asyncio.sleep(REST_S)
            collector.sweep()
        raise Failed(f"the state machine has ended in a bug {MAX_FAILURES} times in {FAILURES_S:.0f} s; see the log")

    async def _follow_and_lead(self) -> None:
        """The life of one state machine. A leader's holds changes that were never saved, so it cannot follow again."""
        term = None
        try:
            core = await build(self.cluster, await self._ledger.snapshot())
            standby = Standby(core, len(self.cluster.sites), self.clock, self.pool)
            self.sessions.follow(standby.report)
            self.warm = True
            term = await self._ledger.campaign(standby)
            standby.check()
            self.metrics.terms.inc()
            self._leadership = Leadership(
                self.cluster, self.name, term, self.clock, self.peers, self.sessions, self.pool, self.metrics
            )
            await self._leadership.run(core, self.standing)
        except* (Deposed, ClockAhead, CutOff) as causes:
            log.warning("term %d is over: %s", term.number if term else 0, causes.exceptions[0])
        finally:
            self._leadership, self.warm = None, False
            self.sessions.reset()
            if term:
                await term.resign()
