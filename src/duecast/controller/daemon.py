"""Starts a controller, and owns all of its tasks."""

import asyncio
import logging
import signal
from contextlib import AsyncExitStack

from aiohttp import web
from aiohttp.http_exceptions import BadHttpMessage

from duecast.config import Cluster, split_address
from duecast.controller import collector
from duecast.controller.api.app import build_app
from duecast.controller.controller import Controller
from duecast.controller.credentials import Credentials
from duecast.controller.peers import Peers, open_session
from duecast.controller.state_machine import warm_up
from duecast.controller.timing import check_timing
from duecast.controller.webhooks import read_secret
from duecast.ledger import Ledger
from duecast.ledger.lease import LEASE_S
from duecast.model.errors import DuecastError, Invalid, ungrouped
from duecast.net import http
from duecast.net.sockets import serve

log = logging.getLogger(__name__)

USER_CONNECTIONS = 8192
"""How many connections there is room for, beside those of the movers."""
IDLE_S = 75.0


async def run_controller(cluster: Cluster, name: str) -> None:
    """Runs until cancelled. SIGHUP makes it read the tokens and the certificates again."""
    check_timing(cluster.settings, LEASE_S)
    for entry in cluster.file.webhooks:
        read_secret(cluster, entry)
    credentials = Credentials(cluster, name)
    loop = asyncio.get_running_loop()
    async with AsyncExitStack() as stack:
        peers = Peers(cluster, credentials, await stack.enter_async_context(open_session()))
        ledger = await stack.enter_async_context(Ledger(cluster, name))
        controller = Controller(cluster, name, ledger, credentials, peers)
        loop.add_signal_handler(signal.SIGHUP, controller.reload)
        stack.callback(loop.remove_signal_handler, signal.SIGHUP)
        stack.enter_context(collector.bounded(controller.metrics.paused))

        logging.getLogger("aiohttp.server").addFilter(_not_the_callers_fault)
        runner = http.runner(
            build_app(controller), handler_cancellation=True, keepalive_timeout=IDLE_S, shutdown_timeout=0.5
        )
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        await _stand(controller, runner)


async def _listen(controller: Controller, runner: web.AppRunner) -> None:
    assert runner.server
    address, sites = controller.cluster.controllers[controller.name].address, len(controller.cluster.sites)
    log.info("controller %s listens on %s", controller.name, address)
    try:  # when a controller starts, every mover calls at once
        await serve(
            split_address(address), controller.credentials.listening, runner.server, 2 * sites + USER_CONNECTIONS
        )
    except OSError as error:
        raise Invalid("address", f"cannot listen on {address}: {error.strerror}") from None


async def _stand(controller: Controller, runner: web.AppRunner) -> None:
    with ungrouped(DuecastError):  # so that the operator gets its one line
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(_listen(controller, runner))
            tasks.create_task(controller.standing.keep_time(lambda: controller.leader))
            tasks.create_task(controller.pool.run())
            await asyncio.to_thread(warm_up)
            await controller.pool.started.wait()
            collector.sweep()
            await controller.campaign()


def _not_the_callers_fault(record: logging.LogRecord) -> bool:
    """aiohttp logs malformed HTTP with the offending line, which may hold a token. The caller has had a 400."""
    return not (record.exc_info and isinstance(record.exc_info[1], BadHttpMessage))
