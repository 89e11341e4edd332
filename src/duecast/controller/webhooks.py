"""Sends events to a URL: in order, at least once, and signed as in the Standard Webhooks specification.

How far it has got is saved in the ledger, so the next leader carries on from there.
"""

import asyncio
import base64
import hmac
import logging
import time
from collections.abc import Callable, Mapping
from contextlib import suppress

import aiohttp

from duecast.config import Cluster, WebhookEntry
from duecast.controller.planning.scheduler import Scheduler
from duecast.controller.replication.commits import Commits
from duecast.controller.telemetry import cloud_events
from duecast.model.errors import Invalid, Unavailable
from duecast.model.events import Event

log = logging.getLogger(__name__)

PAGE = 100
DELIVERY_S = 10.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.25, 60.0


def read_secret(cluster: Cluster, entry: WebhookEntry) -> bytes:
    field = f"webhooks.{entry.name}.secret_file"
    try:
        text = cluster.resolve(entry.secret_file).read_text()
        secret = base64.b64decode(text.strip().removeprefix("whsec_"), validate=True)
    except (OSError, ValueError) as error:
        raise Invalid(field, f"must name a file that holds a key in base64 ({error})") from None
    if len(secret) < 24:
        raise Invalid(field, "the key must have at least 24 bytes")
    return secret


def sign(secret: bytes, id: str, sent_s: int, body: bytes) -> dict[str, str]:
    digest = hmac.digest(secret, f"{id}.{sent_s}.".encode() + body, "sha256")
    signature = f"v1,{base64.b64encode(digest).decode()}"
    return {"webhook-id": id, "webhook-timestamp": str(sent_s), "webhook-signature": signature}


class Webhook:
    def __init__(
        self, cluster: Cluster, entry: WebhookEntry, saved: Mapping[str, bytes], save: Callable[[str, bytes], None]
    ) -> None:
        self._cluster, self.entry, self._save = cluster, entry, save
        self._key = f"webhook/{entry.name}"
        self._new, self.delivered = self._key not in saved, int(saved.get(self._key, b"0"))

    async def run(self, scheduler: Scheduler, commits: Commits, session: aiohttp.ClientSession) -> None:
        if self._new:  # it is not to be flooded with old alarms
            await commits.wait_for_event(0)
            self._advance(commits.first_event - 1)
        while True:
            await commits.wait_for_event(self.delivered)
            events: list[Event] = []
            with suppress(Unavailable):
                events = await scheduler.ask(self._key, lambda core, _: core.events(self.delivered, PAGE))
            if events and (lost := events[0].number - self.delivered - 1):
                log.error("webhook %s fell so far behind that %d events are gone", self.entry.name, lost)
            for event in events:
                if event.kind in self.entry.kinds or not self.entry.kinds:
                    await self._deliver(event, session)
                self._advance(event.number)

    def _advance(self, number: int) -> None:
        self.delivered = number
        self._save(self._key, b"%d" % number)

    async def _deliver(self, event: Event, session: aiohttp.ClientSession) -> None:
        """Never gives up on one, since it may be a miss. The backlog is bounded by how many events the core keeps."""
        pause_s = FIRST_PAUSE_S
        while trouble := await self._post(event, session):
            log.warning("webhook %s did not take event %d: %s", self.entry.name, event.number, trouble)
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, LONGEST_PAUSE_S)

    async def _post(self, event: Event, session: aiohttp.ClientSession) -> str | None:
        body = cloud_events.encode(event, self._cluster.file.ledger.prefix)
        try:
            secret = read_secret(self._cluster, self.entry)  # each time, so that it can be rotated
            async with session.post(
                self.entry.url,
                data=body,
                headers=sign(secret, event.id, int(time.time()), body) | {"Content-Type": cloud_events.CONTENT_TYPE},
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(total=DELIVERY_S),
            ) as response:
                return None if 200 <= response.status < 300 else f"status {response.status}"
        except (aiohttp.ClientError, OSError, Invalid) as error:
            return str(error) or type(error).__name__
