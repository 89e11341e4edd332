"""Starts a mover."""

import asyncio
import time
import uuid
from pathlib import Path

from aiohttp import ClientSession, ClientTimeout, TCPConnector

from duecast.config import Cluster
from duecast.model.errors import DuecastError, Invalid, ungrouped
from duecast.mover.mover import Mover
from duecast.mover.state_machine.state import MoverCore
from duecast.mover.storage.disk import open_site
from duecast.mover.storage.keeper import Keeper, Threads
from duecast.mover.storage.record import Record, open_record
from duecast.mover.transfer.dialer import Dialer


async def run_mover(cluster: Cluster, name: str, *, record: Path | None = None) -> None:
    """Runs until it is cancelled."""
    if name not in cluster.mover_addresses:
        raise Invalid("site", f"{cluster.path.name} has no site {name!r}")
    with ungrouped(DuecastError), open_record(cluster, name, record) as recorder:
        async with ClientSession(connector=TCPConnector(limit=0), timeout=ClientTimeout()) as session:
            await _run(cluster, name, recorder, session)


async def _run(cluster: Cluster, name: str, record: Record, session: ClientSession) -> None:
    site = cluster.site_of(name)
    core = MoverCore(site, uuid.uuid4().hex, cluster.topology.peers(site), cluster.settings, time.monotonic(), name)
    threads = Threads(core.turns)
    with open_site(cluster, name) as store:
        try:
            async with asyncio.TaskGroup() as tasks:
                await Mover(cluster, Keeper(core, store, record, threads, tasks), Dialer(cluster, name, session)).run()
        finally:
            threads.jobs.stop()
            threads.write.shutdown()  # first, or a chunk that is being written would have to cross its link again
            store.close()
            threads.close()
