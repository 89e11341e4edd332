"""Gets one call answered by whichever controller can, within the promised time.

Every call that changes anything carries an idempotency key, so it is safe to have it on its way to several
controllers at once. That is how a frozen controller is told from a slow one: it is not, both are raced,
unless the slow one is answering other calls.
"""

import asyncio
import math
import ssl
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp
import msgspec

from duecast.model import protocol
from duecast.model.errors import Invalid, Unavailable
from duecast.model.protocol import Problem
from duecast.net.tls import abort, identity

PATIENCE_S = protocol.ANSWER_S - 0.5
RETRY_S = 0.2
CROWD, CROWDED_HEDGE_S = 32, 2.5
"""With many calls under way we bear a longer silence, up to about the time in which a frozen leader is replaced."""
SLOW_S = 7.0
"""After this another controller is asked in any case, since only this one connection may have died."""
SHUN_S = 30.0
"""A controller that stayed silent is asked last for this long, even if it leads: only we may be cut off from it."""
CONNECTIONS = 256
IDLE_S = 60.0
"""A connection is kept for this long, since a new one costs the controller more than most calls do."""


@dataclass(frozen=True)
class Call:
    method: str
    path: str
    body: bytes | None = None
    query: Mapping[str, str | int] = field(default_factory=dict)
    key: str | None = None


@dataclass(frozen=True)
class Reply:
    status: int
    headers: Mapping[str, str]
    body: bytes

    def problem(self) -> Problem:
        try:
            return msgspec.json.decode(self.body, type=Problem)
        except msgspec.DecodeError:  # from a load balancer, say
            return Problem(self.status, "", f"HTTP status {self.status}")


@dataclass
class _Race:
    """What the attempts at one call share."""

    call: Call
    answer: asyncio.Future[Reply]
    troubles: dict[str, str] = field(default_factory=dict)
    throttled: bool = False


class _Abrupt(aiohttp.ClientResponse):
    """Cuts the connection of a call that is given up. A polite close waits for a peer that may be frozen."""

    def close(self) -> None:
        if self.connection and self.connection.transport:
            abort(self.connection.transport)
        super().close()


class Transport:
    def __init__(self, addresses: Sequence[str], authority: Path, token: str, identities: Mapping[str, str]) -> None:
        if isinstance(addresses, str) or not addresses:
            raise Invalid("addresses", "give a list of at least one host:port")
        if not token.isprintable():
            raise Invalid("token", "must be one line of text")
        try:
            self._tls = ssl.create_default_context(cafile=authority)
        except OSError as error:
            raise Invalid("authority", f"cannot load {authority} ({error})") from None
        self._addresses, self._identities, self._token = list(addresses), identities, token
        self._shunned_until_s: dict[str, float] = {}
        self._answered_s: dict[str, float] = {}
        self._under_way = 0
        self._session: aiohttp.ClientSession | None = None
        self._clock_offset_s = time.time() - time.monotonic()
        self.deadline_check_s = 1.0

    def now_s(self) -> float:
        """The cluster's clock as last heard, carried on by a clock that nobody can set."""
        return time.monotonic() + self._clock_offset_s

    async def close(self) -> None:
        if self._session:
            await self._session.close()
            self._session = None

    async def ask(self, call: Call) -> Reply:
        race = _Race(call, asyncio.get_running_loop().create_future())
        racing = asyncio.create_task(self._race(race))
        self._under_way += 1
        try:
            await asyncio.wait((race.answer, racing), timeout=PATIENCE_S, return_when=asyncio.FIRST_COMPLETED)
            if racing.done():
                racing.result()
        finally:
            self._under_way -= 1
            racing.cancel()
            await asyncio.wait((racing,))
        if not race.answer.done():
            troubles = "; ".join(f"{address}: {trouble}" for address, trouble in race.troubles.items())
            advice = f". The outcome is unknown: ask again with the same key, {call.key}" if call.key else ""
            raise Unavailable(f"no controller could answer ({troubles}){advice}")
        reply = race.answer.result()
        if reply.status >= 400:
            raise reply.problem().error()
        return reply

    async def _race(self, race: _Race) -> None:
        """Brings in one more controller whenever the latest has failed or been silent for HEDGE_S."""
        async with asyncio.TaskGroup() as attempts:
            for address in tuple(self._addresses):
                failed = asyncio.Event()
                attempts.create_task(self._keep_asking(address, race, failed))
                await self._bear_with(address, failed)
                if race.throttled:  # all roads lead to the same leader, which asked us to slow down
                    await failed.wait()
                self._shunned_until_s[address] = time.monotonic() + SHUN_S

    async def _bear_with(self, address: str, failed: asyncio.Event) -> None:
        """One that answers our other calls is only slow. Every call that is raced costs the leader a TLS handshake."""
        asked_s = time.monotonic()
        while not failed.is_set():
            silence_s = min(protocol.HEDGE_S * (1 + self._under_way / CROWD), CROWDED_HEDGE_S)
            until_s = max(asked_s + protocol.HEDGE_S, self._answered_s.get(address, -math.inf) + silence_s)
            if (left_s := min(until_s, asked_s + SLOW_S) - time.monotonic()) <= 0:
                return
            with suppress(TimeoutError):
                async with asyncio.timeout(left_s):
                    await failed.wait()

    async def _keep_asking(self, address: str, race: _Race, failed: asyncio.Event) -> None:
        race.troubles[address] = "no answer"
        while not race.answer.done():
            try:
                reply = await self._send(address, race.call)
            except (aiohttp.ClientError, OSError) as error:
                race.troubles[address] = str(error) or type(error).__name__
            else:
                if reply.status not in (429, 502, 503, 504):
                    self._accept(address, reply, race)
                    return
                race.troubles[address] = reply.problem().detail
                if reply.status == 429:
                    race.throttled = True
                    await asyncio.sleep(_number(reply.headers.get("Retry-After")) or 1.0)
                    continue
            failed.set()
            await asyncio.sleep(RETRY_S)

    async def _send(self, address: str, call: Call) -> Reply:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(
                    ssl=self._tls, limit=0, limit_per_host=CONNECTIONS, keepalive_timeout=IDLE_S
                ),
                headers={"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"},
                cookie_jar=aiohttp.DummyCookieJar(),
                response_class=_Abrupt,
            )
        async with self._session.request(
            call.method,
            f"https://{address}{call.path}",
            data=call.body,
            params=call.query,
            headers={protocol.KEY_HEADER: call.key} if call.key else None,
            server_hostname=self._identities.get(address),
        ) as response:
            return Reply(response.status, response.headers, await response.read())

    def _accept(self, address: str, reply: Reply, race: _Race) -> None:
        self._answered_s[address] = time.monotonic()
        if race.answer.done():
            return
        race.answer.set_result(reply)
        if clock_s := _number(reply.headers.get(protocol.CLOCK_HEADER)):
            self._clock_offset_s = clock_s - time.monotonic()
        self.deadline_check_s = _number(reply.headers.get(protocol.DEADLINE_CHECK_HEADER)) or self.deadline_check_s
        # By name if we can, since we may know the leader at another address than its peers do.
        named = identity("controller", reply.headers.get(protocol.LEADER_HEADER, ""))
        told = reply.headers.get(protocol.LEADER_ADDRESS_HEADER, address)
        leader = next((known for known, name in self._identities.items() if name == named), told)
        reachable = leader in self._addresses and self._shunned_until_s.get(leader, 0) < time.monotonic()
        first = leader if reachable else address
        self._addresses.sort(key=lambda other: (other != first, self._shunned_until_s.get(other, 0)))


def _number(text: str | None) -> float | None:
    try:
        number = float(text or "")
    except ValueError:
        return None
    return number if math.isfinite(number) else None
