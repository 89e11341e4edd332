"""Calls from this controller to the other daemons, over mutual TLS."""

from collections.abc import Mapping
from contextlib import AbstractAsyncContextManager
from typing import TypeVar

import aiohttp
import msgspec

from duecast.config import Cluster
from duecast.controller.credentials import Credentials
from duecast.controller.errors import MoverFailed
from duecast.model.protocol import Complaint, Problem
from duecast.net import tls

T = TypeVar("T")
CONNECT_S = 5.0
MAX_ANSWER_BYTES = 1 << 16
"""How much of a mover's answer is read. The longest honest one names two paths."""


def open_session() -> aiohttp.ClientSession:
    """No limit on connections or on time: every caller of it bounds both."""
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        timeout=aiohttp.ClientTimeout(total=None, sock_connect=CONNECT_S),
        auto_decompress=False,
        skip_auto_headers=["Accept-Encoding"],
        cookie_jar=aiohttp.DummyCookieJar(),
    )


class Peers:
    def __init__(self, cluster: Cluster, credentials: Credentials, session: aiohttp.ClientSession) -> None:
        self._cluster, self._credentials, self.session = cluster, credentials, session

    def call_controller(
        self, name: str, method: str, target: str, headers: Mapping[str, str] | None = None, body: bytes | None = None
    ) -> AbstractAsyncContextManager[aiohttp.ClientResponse]:
        return self.session.request(
            method,
            f"https://{self._cluster.controllers[name].address}{target}",
            headers=headers,
            data=body,
            ssl=self._credentials.calling,
            server_hostname=tls.identity("controller", name),
        )

    async def call_mover(self, mover: str, path: str, body: msgspec.Struct | None, answer: type[T]) -> T:
        site = self._cluster.site_of(mover)
        try:
            async with self.session.post(
                f"https://{self._cluster.mover_addresses[mover]}{path}",
                data=msgspec.json.encode(body),
                headers={"Content-Type": "application/json"},
                ssl=self._credentials.calling,
                server_hostname=tls.identity("site", site),
                allow_redirects=False,
            ) as response:
                text = b""
                while part := await response.content.read(MAX_ANSWER_BYTES - len(text)):
                    text += part
            if response.ok:
                return msgspec.json.decode(text, type=answer)
            complaint = msgspec.json.decode(text, type=Complaint)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise MoverFailed(f"the mover of {site} gave no answer ({error or type(error).__name__})") from None
        if response.status not in (400, 404, 409):
            raise MoverFailed(f"the mover of {site} failed: {complaint.detail}")
        raise Problem(response.status, "", complaint.detail, complaint.field).error()
