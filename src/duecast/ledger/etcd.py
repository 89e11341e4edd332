"""etcd's JSON gateway, over mutual TLS, on whichever member answers first.

A frozen member, or one that has passed a write to a dead leader, says nothing for many seconds. So a call that is
not answered soon is sent to the next member as well. Every call must therefore be safe to apply twice, and late.
"""

import asyncio
import ssl
from base64 import b64decode, b64encode
from typing import Any, Self

import aiohttp
import msgspec

from duecast.config import Cluster
from duecast.model.errors import Unavailable
from duecast.net.tls import Part, client_context, identity

Json = dict[str, Any]

PATIENCE_S = 3.5
"""Outlasts two of etcd's elections, and leaves a client time for its answer."""
_HEDGE_S = 0.25
"""Or twice the usual time of a call, so that a slow network does not get every call three times."""
_PAUSE_S = 0.03
_SLOWEST_BYTES_PER_S = 10**6
_NEEDS_LEADER = {"Grpc-Metadata-hasleader": "true"}
"""With this header a member that knows of no leader says so at once."""
_FINAL_CODES = {3, 5, 6, 9, 11}
"""gRPC's codes for a call that another member would refuse too."""


class Refused(Unavailable):
    """etcd understood the call, and said no."""


class Etcd:
    def __init__(self, cluster: Cluster, part: Part, name: str) -> None:
        self.tls = client_context(cluster.certificates, (part, name))
        self._addresses = cluster.ledger_addresses
        self._identities = {entry.address: identity("ledger", entry.name) for entry in cluster.file.ledger.members}
        self._preferred, self._usual_s = 0, 0.0
        if (foreign := cluster.certificates / "authority-etcd.crt").exists():
            self.tls.load_verify_locations(foreign)

    async def __aenter__(self) -> Self:
        self.session = aiohttp.ClientSession()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.session.close()
        await asyncio.sleep(_PAUSE_S)  # Lets TLS take its leave on abandoned connections, should the loop end now.

    async def call(self, path: str, body: Json, *, patience_s: float = PATIENCE_S, reply_bytes: int = 0) -> Json:
        """Raises Unavailable when no member answers in time. The call may then still take effect."""
        request, clock = msgspec.json.encode(body), asyncio.get_running_loop().time
        transfer_s = (len(request) + reply_bytes) / _SLOWEST_BYTES_PER_S
        left_s, turn, problem = patience_s + transfer_s, self._preferred, "no answer"
        hedge_s = min(max(_HEDGE_S, 2 * self._usual_s), patience_s / 3) + transfer_s
        attempts: dict[asyncio.Task[Json], tuple[int, float]] = {}
        try:
            while left_s > 0:
                sent_s, wait_s = clock(), min(left_s, hedge_s)
                posting = self._post(self._addresses[turn], path, request, _NEEDS_LEADER)
                attempts[asyncio.create_task(posting)] = turn, sent_s
                turn = (turn + 1) % len(self._addresses)
                done, _ = await asyncio.wait(attempts, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                for attempt in done:
                    (member, since_s), error = attempts.pop(attempt), attempt.exception()
                    if isinstance(error, Refused) or not isinstance(error, Unavailable):
                        self._preferred = member
                        self._usual_s += (min(clock() - since_s, 1.0) - self._usual_s) / 4
                        return attempt.result()
                    problem = str(error)
                if done:
                    await asyncio.sleep(_PAUSE_S)
                # Time in which this event loop was busy with something else is not held against etcd.
                left_s -= min(clock() - sent_s, wait_s + _PAUSE_S)
            raise Unavailable(f"the ledger has no quorum, or cannot be reached ({problem})")
        finally:
            for attempt in attempts:
                attempt.cancel()
            await asyncio.gather(*attempts, return_exceptions=True)

    async def ask(self, address: str, path: str, body: Json | None = None, patience_s: float = 1.0) -> Json:
        """Asks one member, and no other."""
        try:
            async with asyncio.timeout(patience_s):
                return await self._post(address, path, msgspec.json.encode(body or {}), {})
        except TimeoutError:
            raise Unavailable(f"{address}: no answer") from None

    async def transact(
        self, conditions: list[Json], then: list[Json], otherwise: list[Json] | None = None, *, reply_bytes: int = 0
    ) -> "Outcome":
        body = {"compare": conditions, "success": then, "failure": otherwise or []}
        return Outcome(await self.call("kv/txn", body, reply_bytes=reply_bytes))

    async def read(self, *ranges: Json, reply_bytes: int = 0) -> list[dict[str, bytes]]:
        """Reads all the ranges at one moment, which is no earlier than the call.

        It uses no transaction, since etcd 3.5.1 panics if a caller hangs up during one that only reads. Hedged calls do
        that to a healthy member just as a new leader is elected, which would turn one lost member into two.
        """
        first, *others = (each["request_range"] for each in ranges)
        reply = await self.call("kv/range", first, reply_bytes=reply_bytes)
        replies = [reply]
        for other in others:
            at_that_moment = other | {"revision": reply["header"]["revision"]}
            replies.append(await self.call("kv/range", at_that_moment, reply_bytes=reply_bytes))
        return [_values(each.get("kvs", ())) for each in replies]

    async def _post(self, address: str, path: str, request: bytes, headers: dict[str, str]) -> Json:
        url, hostname = f"https://{address}/v3/{path}", self._identities.get(address)
        try:
            async with self.session.post(
                url, data=request, headers=headers, ssl=self.tls, server_hostname=hostname
            ) as response:
                reply = msgspec.json.decode(await response.read(), type=Json)
        except (aiohttp.ClientError, ssl.SSLError, OSError, msgspec.DecodeError) as error:
            raise Unavailable(f"{address}: {error}") from None
        if response.ok and "error" not in reply:
            return reply
        message = f"{address}: {reply.get('message') or reply.get('error')}"
        final = reply.get("code") in _FINAL_CODES and "not supported for learner" not in message
        raise Refused(message) if final else Unavailable(message)


class Outcome:
    """The result of a transaction."""

    def __init__(self, reply: Json) -> None:
        self.succeeded = bool(reply.get("succeeded"))
        self.revision = int(reply["header"]["revision"])
        found = [one["response_range"].get("kvs", ()) for one in reply.get("responses", ()) if "response_range" in one]
        self.ranges = [_values(pairs) for pairs in found]
        self.created = {_key(pair): int(pair["create_revision"]) for pairs in found for pair in pairs}


def get(key: str, end: str = "") -> Json:
    return {"request_range": {"key": _text(key), "range_end": _text(end)}}


def put(key: str, value: bytes, lease: int = 0) -> Json:
    return {"request_put": {"key": _text(key), "value": value, "lease": str(lease)}}


def delete(key: str, end: str = "") -> Json:
    return {"request_delete_range": {"key": _text(key), "range_end": _text(end)}}


def created_at(key: str, revision: int) -> Json:
    """A key that does not exist was created at revision 0."""
    return {"key": _text(key), "target": "CREATE", "create_revision": str(revision)}


def equals(key: str, value: bytes) -> Json:
    return {"key": _text(key), "target": "VALUE", "value": value}


def _text(key: str) -> str:
    return b64encode(key.encode()).decode()


def _values(pairs: list[Json]) -> dict[str, bytes]:
    return {_key(pair): b64decode(pair.get("value", "")) for pair in pairs}


def _key(pair: Json) -> str:
    return b64decode(pair["key"]).decode()
