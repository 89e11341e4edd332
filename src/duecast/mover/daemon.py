"""Starts a mover: alone at its site, or as one of several."""

import asyncio
import time
import uuid
from pathlib import Path

from aiohttp import ClientSession, ClientTimeout, TCPConnector

from duecast.config import Cluster
from duecast.model.errors import DuecastError, Invalid, ungrouped
from duecast.mover.core.state import MoverCore
from duecast.mover.crew.daemon import run_in_crew
from duecast.mover.dialer import Dialer
from duecast.mover.keeper import Keeper, Threads
from duecast.mover.mover import Mover
from duecast.mover.record import Record, open_record
from duecast.mover.store.disk import open_site


async def run_mover(cluster: Cluster, name: str, *, record: Path | None = None) -> None:
    """Runs until it is cancelled."""
    if name not in cluster.mover_addresses:
        raise Invalid("site", f"{cluster.path.name} has no site {name!r}")
    site = cluster.site_of(name)
    with ungrouped(DuecastError), open_record(site, record) as recorder:
        async with ClientSession(connector=TCPConnector(limit=0), timeout=ClientTimeout()) as session:
            if cluster.sites[site].movers:
                await run_in_crew(cluster, name, recorder, session)
            else:
                await _run_alone(cluster, site, recorder, session)


async def _run_alone(cluster: Cluster, site: str, record: Record, session: ClientSession) -> None:
    core = MoverCore(site, uuid.uuid4().hex, cluster.topology.neighbours()[site], cluster.settings, time.monotonic())
    threads = Threads(core.turns)
    with open_site(cluster, site) as store:
        try:
            async with asyncio.TaskGroup() as tasks:
                await Mover(cluster, Keeper(core, store, record, threads, tasks), Dialer(cluster, site, session)).run()
        finally:
            threads.jobs.stop()
            threads.write.shutdown()  # first, or a chunk that is being written would have to cross its link again
            store.close()
            threads.close()
