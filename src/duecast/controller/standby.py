"""A controller while it does not lead. It keeps a live state machine, so that taking over is only a switch.

The state machine is built from a snapshot of the ledger, then applies every change that the ledger's mirror reads, and
takes the movers' standby inventories. It decides nothing and writes nothing. A controller stands for election only from
here, and only at the position that it has applied. So whoever wins is up to date.
"""

import asyncio
import logging
import time

from duecast.config import Cluster
from duecast.controller.clock import ClusterClock
from duecast.controller.planning.pool import Pool
from duecast.controller.state_machine import Core
from duecast.ledger import Changes
from duecast.model.errors import DuecastError
from duecast.model.orders import Inventory

log = logging.getLogger(__name__)


async def build(cluster: Cluster, saved: Changes, now_s: float | None = None) -> Core:
    """A following state machine. It is built on a thread, so that calls are still passed on meanwhile."""
    began_s = time.monotonic()
    core = await asyncio.to_thread(Core, cluster.topology, cluster.settings, None, saved, now_s)
    log.info("read %d records of the ledger in %.2f s", len(saved), time.monotonic() - began_s)
    return core


class Standby:
    """The ledger's `Follower`, and the receiver of standby inventories."""

    def __init__(self, core: Core, sites: int, clock: ClusterClock, pool: Pool) -> None:
        self.core, self._sites, self._clock, self._pool = core, sites, clock, pool
        pool.follow(core.planner)
        self._reported: set[str] = set()
        self._failure: Exception | None = None

    @property
    def warm(self) -> bool:
        """Most sites have told it what they hold, and most planning workers have their replicas."""
        return 2 * len(self._reported) > self._sites and self._pool.warm

    def apply(self, changes: Changes) -> None:
        self.check()
        if changes:
            self.core.apply(changes)

    def check(self) -> None:
        """Raises the error of an inventory that may have left the state machine half changed."""
        if self._failure:
            raise self._failure

    async def report(self, inventory: Inventory) -> bool:
        self._reported.add(inventory.site)
        try:
            return self.core.report(inventory, self._clock.now_s())
        except DuecastError as error:
            log.warning("the inventory of %s is wrong: %s", inventory.site, error)
        except Exception as error:  # noqa: BLE001  (handed on to the campaign, which this task is not part of)
            self._failure = error
        return False
