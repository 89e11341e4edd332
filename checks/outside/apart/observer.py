"""The users' machine, which no fault hits: the load, the operator, an intruder, a webhook, and the time."""

import asyncio
import base64
import hmac
import json
import random
import time
from collections.abc import Awaitable, Callable

import msgspec
from aiohttp import web

from checks.outside.apart.beacon import Beacon
from checks.outside.apart.evidence import Notebook, Started
from checks.outside.apart.kit import HOOK_PORT, Kit
from checks.outside.apart.programme import USERS
from checks.outside.api import Api, open_session
from checks.outside.intruder import intrude
from checks.outside.operators import Operator
from checks.outside.record import SLOT_S, SOURCES, Heard, Hook, Intrusion, Record
from checks.outside.users import Users, last_look

LEAD_S = 3.0
"""Time zero comes this long after the start."""


async def observe(kit: Kit, notebook: Notebook) -> None:
    record, clock = Record("apart", kit.seed), Beacon(kit, USERS, notebook)
    clock.zero_s = clock.now() + LEAD_S
    notebook.note(Started(clock.zero_s, 0))
    print(f"time zero is {clock.zero_s:.3f}", flush=True)
    webhook = await _serve_webhook(kit, record)
    async with open_session(kit.doors()) as session, asyncio.TaskGroup() as tasks:
        api = Api(kit.doors(), session, record, tasks)
        endless = [clock.run(), intrude(api, record), _guest(api, record), *(_hear(api, record, c) for c in api.urls)]
        watchers = list(map(tasks.create_task, endless))
        await clock.until(0)
        await _load(kit, api, record, clock)
        await last_look(api, record)
        clock.end_s = clock.now() + 2
        await asyncio.sleep(1)
        for watcher in watchers:
            watcher.cancel()
    await webhook.cleanup()
    (notebook.folder / "record.json").write_bytes(msgspec.json.encode(record))


async def _load(kit: Kit, api: Api, record: Record, clock: Beacon) -> None:
    operator, until_s = Operator(api, record), clock.zero_s + kit.programme.end_s

    async def lane(number: int, from_s: float, *deeds: Callable[[random.Random], Awaitable[None]]) -> None:
        dice = kit.dice(f"lane {number}")
        await clock.until(from_s)
        while time.time() < until_s:
            await dice.choice(deeds)(random.Random(dice.random()))
            await asyncio.sleep(dice.uniform(3, 7))

    await asyncio.gather(
        Users(api, record, until_s, {site: kit.disk(site) / "data" for site in SOURCES}).run(kit.dice("users")),
        lane(0, SLOT_S, operator.planned_change),
        lane(1, SLOT_S, operator.planned_change),
        lane(2, SLOT_S, operator.stampede, *[operator.pause] * 3),
        lane(3, kit.programme.half_s, operator.declared_loss, operator.pause),
    )


async def _hear(api: Api, record: Record, controller: str) -> None:
    async for event in api.events(controller):
        record.heard.append(Heard(controller, time.time(), event))


async def _guest(api: Api, record: Record) -> None:
    """Another tenant, whose quota allows nothing."""
    while True:
        await asyncio.sleep(SLOT_S)
        answers = (ask.body for ask in reversed(record.asks) if ask.purpose == "submit")
        if yes := next((view for view in answers if view.get("promised")), None):
            cancel = await api.ask("intrude", f"POST /requests/{yes['id']}/cancel", role="guest")
            record.intrusions.append(Intrusion(f"another tenant cancels: {cancel.status}", cancel.status != 403))
            body = {"source": "b", "size_bytes": 1000, "destinations": ["f"], "within_s": 600}
            quote = await api.ask("intrude", "POST /quotes", body, role="guest")
            record.intrusions.append(Intrusion(f"beyond its quota: {quote.body}", not quote.body.get("refusal")))


async def _serve_webhook(kit: Kit, record: Record) -> web.AppRunner:
    """It checks signatures as Standard Webhooks says, and turns one delivery in a hundred away."""
    secret = base64.b64decode(kit.hook_secret)
    dice = kit.dice("webhook")

    async def deliver(request: web.Request) -> web.Response:
        body, header = await request.read(), request.headers.get
        content = f"{header('webhook-id')}.{header('webhook-timestamp')}.".encode() + body
        signature = "v1," + base64.b64encode(hmac.digest(secret, content, "sha256")).decode()
        signed, taken = signature in header("webhook-signature", "").split(), dice.random() > 0.01
        record.hooks.append(Hook(json.loads(body)["data"], signed, taken))
        return web.Response(status=204 if taken else 503)

    application = web.Application()
    application.router.add_post("/", deliver)
    runner = web.AppRunner(application)
    await runner.setup()
    await web.TCPSite(runner, port=HOOK_PORT).start()
    return runner
