"""What a member's supervisor asks of the other members, and what it tells them.

etcd answers `/members` on its peer port even without a quorum. While its etcd is down, a supervisor answers the
same path with the end of its log. One question thus tells whether a member is running, waiting or absent.
"""

import asyncio
import errno
import socket
from base64 import b64decode
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from http import HTTPStatus
from typing import Self

import aiohttp
import msgspec
from aiohttp import web
from msgspec import Struct, field

from duecast.config import Cluster, MemberEntry, split_address
from duecast.ledger.etcd import Etcd, Json, Outcome, created_at, delete, equals, get, put
from duecast.ledger.layout import Keys
from duecast.ledger.lease import LEASE_S
from duecast.ledger.member.process import listen_host, url
from duecast.ledger.member.rules import MIN_VOTERS, Listed, Running, Survey, Waiting, majority_runs
from duecast.ledger.member.store import member_entry
from duecast.model.errors import Unavailable
from duecast.net.tls import identity, server_context

POLL_S = 0.1
SHUT = b"(recovering)"
"""While the leader key holds this and no lease, no controller can lead. It is no controller's name."""
_ANSWER_S = 3.0


class _Member(Struct):
    """A member as etcd lists it. It has no name or client URLs until it has run."""

    id: int
    peer_urls: list[str] = field(name="peerURLs")
    client_urls: list[str] = field(name="clientURLs", default_factory=list)
    learner: bool = field(name="isLearner", default=False)


class Peers:
    def __init__(self, cluster: Cluster, name: str, etcd: Etcd) -> None:
        self._cluster, self.own, self._etcd = cluster, member_entry(cluster, name), etcd
        self._names = {url(entry.peer_address): entry.name for entry in cluster.file.ledger.members}
        self._keys = Keys(cluster.file.ledger.prefix)
        self._absent: set[str] = set()
        self.refusing: set[str] = set()
        """The members whose machines answered the last question by refusing the connection."""
        self._probes: dict[str, asyncio.Task[Waiting | Running | None]] = {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        for probe in self._probes.values():
            probe.cancel()
        await asyncio.gather(*self._probes.values(), return_exceptions=True)

    @asynccontextmanager
    async def announcing(self, waiting: Callable[[], Waiting]) -> AsyncIterator[None]:
        """A connection that is still shaking hands outlives the server, so the news is withdrawn explicitly."""
        withdrawn = False

        async def answer(_: web.BaseRequest) -> web.Response:
            news = b"" if withdrawn else msgspec.json.encode(waiting())
            response = web.Response(status=HTTPStatus.SERVICE_UNAVAILABLE, body=news)
            if withdrawn:
                response.force_close()
            return response

        address, runner = self.own.peer_address, web.ServerRunner(web.Server(answer), shutdown_timeout=POLL_S)
        tls = server_context(self._cluster.certificates, "ledger", self.own.name)
        await runner.setup()
        try:
            await web.SockSite(runner, await _listen(address), ssl_context=tls).start()
            yield
        finally:
            withdrawn = True
            await runner.cleanup()

    async def survey(self) -> Survey:
        """Every answer is to a question of this survey. One that was absent last time is not waited for.

        It stays absent until a question in the background has been answered, and is then asked again.
        """
        members = self._cluster.file.ledger.members
        for entry in (entry for entry in members if entry.name in self._absent):
            if (probe := self._probes.get(entry.name)) and probe.done() and self._probes.pop(entry.name).result():
                self._absent.remove(entry.name)
            elif entry.name not in self._probes:
                self._probes[entry.name] = asyncio.create_task(self._state(entry))
        asked = [entry for entry in members if entry.name not in self._absent]
        states = dict(zip((each.name for each in asked), await asyncio.gather(*map(self._state, asked)), strict=True))
        self._absent |= {name for name, state in states.items() if state is None and name != self.own.name}
        return {entry.name: states.get(entry.name) for entry in members}

    async def still_refuses(self, name: str) -> bool:
        await self._state(member_entry(self._cluster, name))
        return name in self.refusing

    async def have_quorum(self, survey: Survey) -> bool:
        return majority_runs(survey) and await self.can_write(through_own=False)

    async def can_write(self, *, through_own: bool) -> bool:
        """Only a leader with a quorum behind it can finish a write."""
        try:
            await self._committed_revision(self.own.address if through_own else None)
        except Unavailable:
            return False
        return True

    async def leads(self) -> bool:
        """Whether this member's etcd is Raft's leader."""
        status = await self._etcd.ask(self.own.address, "maintenance/status")
        return bool(status.get("leader") == status["header"]["member_id"])

    async def applied_index(self) -> int:
        return int((await self._etcd.ask(self.own.address, "maintenance/status"))["raftAppliedIndex"])

    async def let_controllers_in(self) -> None:
        """After a recovery. A controller that led before it must first have seen its lease run out."""
        key, own = self._keys.leader, self.own.address
        claim = _value(await self._etcd.ask(own, "kv/range", get(key)["request_range"], _ANSWER_S))
        if claim and claim.startswith(SHUT):
            for lease in (leases := (await self._etcd.ask(own, "lease/leases")).get("leases", ())):
                await self._etcd.ask(own, "lease/revoke", lease, _ANSWER_S)
            await asyncio.sleep(LEASE_S if leases else 0)
            await self._etcd.transact([equals(key, claim)], [delete(key)])

    async def leave(self) -> None:
        """Once this returns, a majority of the others holds every write that this member has acknowledged."""
        for member in (await self._membership())[1]:
            if self._is_own(member):
                await self.remove(int(member["ID"]))

    async def remove(self, member_id: int) -> None:
        """Never leaves fewer than two voters, although etcd cannot make a removal depend on anything.

        So a removal is first noted in the ledger, and the next one begins only when the noted member is gone.
        """
        key, (noted, members) = self._keys.removing, await self._membership()
        ids, wanted = {int(member["ID"]) for member in members}, b"%d" % member_id
        voters = {int(member["ID"]) for member in members if not member.get("isLearner")}
        if member_id not in ids:
            return
        if noted and noted != wanted and int(noted) in ids:
            await self._etcd.call("cluster/member/remove", {"ID": noted.decode()})
            raise Unavailable("an earlier removal had to be finished first")
        if noted != wanted:
            if len(voters - {member_id}) < min(MIN_VOTERS, len(voters)):
                raise Unavailable("that would leave a single voter")
            unchanged = equals(key, noted) if noted else created_at(key, 0)
            if not (await self._etcd.transact([unchanged], [put(key, wanted)])).succeeded:
                raise Unavailable("another member is being removed")
        await self._etcd.call("cluster/member/remove", {"ID": str(member_id)})

    async def enrol(self) -> dict[str, str]:
        """Adds this member as a learner, and returns every member's peer URL by name."""
        reply = await self._etcd.call(
            "cluster/member/add", {"peerURLs": [url(self.own.peer_address)], "isLearner": True}
        )
        peer_urls = {member["ID"]: member["peerURLs"][0] for member in reply["members"]}
        return {self._names.get(peer_url, number): peer_url for number, peer_url in peer_urls.items()}

    async def await_promotion(self) -> None:
        """Returns once this learner's etcd knows that it votes. Raises Unavailable if there is no quorum meanwhile.

        It must first have applied all that was committed a moment ago; etcd by itself would settle for nine tenths.
        """
        while True:
            committed = await self._committed_revision()
            await asyncio.sleep(POLL_S)
            with suppress(Unavailable):  # etcd is still starting, or finds the learner too far behind.
                own = await self._etcd.ask(self.own.address, "maintenance/status")
                if not own.get("isLearner"):
                    return
                if int(own["header"]["revision"]) >= committed:
                    await self._etcd.call("cluster/member/promote", {"ID": own["header"]["member_id"]})

    async def _committed_revision(self, address: str | None = None) -> int:
        nothing = {"success": [delete(self._keys.unused)]}
        if address:
            return Outcome(await self._etcd.ask(address, "kv/txn", nothing, _ANSWER_S)).revision
        return Outcome(await self._etcd.call("kv/txn", nothing, patience_s=_ANSWER_S)).revision

    async def _membership(self) -> tuple[bytes | None, list[Json]]:
        """The removal that was last noted, and a list of the members that is no older than that note.

        Any member lists them as it has applied them, so the list must come from the one that answered the read.
        """
        read = await self._etcd.call("kv/range", get(self._keys.removing)["request_range"])
        listed = await self._etcd.call("cluster/member/list", {})
        if listed["header"]["member_id"] != read["header"]["member_id"]:
            raise Unavailable("the members could not be listed by one that is known to be up to date")
        return _value(read), list(listed["members"])

    def _is_own(self, member: Json) -> bool:
        return member.get("name") == self.own.name or url(self.own.peer_address) in member["peerURLs"]

    async def _state(self, entry: MemberEntry) -> Waiting | Running | None:
        try:
            async with (
                asyncio.timeout(_ANSWER_S),
                self._etcd.session.get(
                    f"{url(entry.peer_address)}/members",
                    ssl=self._etcd.tls,
                    server_hostname=identity("ledger", entry.name),
                ) as response,
            ):
                body = await response.read()
            self.refusing.discard(entry.name)
            if not response.ok:
                return msgspec.json.decode(body, type=Waiting)
            members = msgspec.json.decode(body, type=list[_Member])
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            is_refused = isinstance(error, OSError) and error.errno == errno.ECONNREFUSED
            (self.refusing.add if is_refused else self.refusing.discard)(entry.name)
            return None
        listed = [Listed(one.id, one.peer_urls[0], not one.learner, bool(one.client_urls)) for one in members]
        return Running({self._names.get(one.peer_url, str(one.member_id)): one for one in listed}) if listed else None


def _value(reply: Json) -> bytes | None:
    """Of the one key that was read."""
    return next((b64decode(pair["value"]) for pair in reply.get("kvs", ())), None)


async def _listen(address: str) -> socket.socket:
    """A killed etcd can let go of its store's lock a moment before it lets go of its port."""
    host, port = listen_host(address), split_address(address)[1]
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    for _ in range(20):
        with suppress(OSError):
            return socket.create_server((host, port), family=family)
        await asyncio.sleep(POLL_S)
    return socket.create_server((host, port), family=family)
