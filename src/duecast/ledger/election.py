"""Following the log, and taking the lead.

The transaction that takes the leader key also appends an entry, on condition that the log ends where the
candidate's mirror does. So whoever wins has read everything, and its follower has applied it.
"""

import asyncio
import logging
import time
from contextlib import suppress
from functools import partial
from typing import Protocol, Self

from duecast.config import Cluster
from duecast.ledger import layout
from duecast.ledger.etcd import Etcd, created_at, delete, equals, get, put
from duecast.ledger.layout import Changes, Entry, Keys, Position, Unreadable
from duecast.ledger.lease import Lease
from duecast.ledger.mirror import Mirror
from duecast.ledger.term import Term
from duecast.ledger.writer import Writer, appending
from duecast.model.errors import Unavailable
from duecast.model.protocol import RECOVERY_KEY

_POLL_S = 0.1
_HEAD_START_S = 0.5
"""How long a candidate that is not warm leaves a vacancy to the others."""

log = logging.getLogger(__name__)


class Outdated(Exception):
    """The log was trimmed or rewritten past the follower's position, so it must start again from a snapshot."""


class Follower(Protocol):
    """State that was built from `Ledger.snapshot`, and is kept up to date during a campaign."""

    @property
    def warm(self) -> bool:
        """Whether it could answer at once if it won."""

    def apply(self, changes: Changes) -> None:
        """Takes what one or more whole entries have changed, or nothing. An exception ends the campaign."""


class Ledger:
    """One controller's handle on the ledger. While open it follows the log, so that a standby is warm."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self._name, self._keys = name, Keys(cluster.file.ledger.prefix)
        self._new_client = partial(Etcd, cluster, "controller", name)
        self._etcd = self._new_client()
        self._mirror = Mirror(self._etcd, self._keys)
        self._term: Term | None = None
        self._seen_leader: str | None = None
        self._forced: bytes | None = None
        """The date of a forced recovery that no leader has put in the map yet."""
        self._reachable = True
        self._reading = asyncio.Lock()

    async def __aenter__(self) -> Self:
        await self._etcd.__aenter__()
        self._following = asyncio.create_task(self._follow())
        return self

    async def __aexit__(self, *_: object) -> None:
        try:
            self._following.cancel()
            await asyncio.wait([self._following])
            if self._term:
                await self._term.resign()
        finally:
            await self._etcd.__aexit__()

    @property
    def leader(self) -> str | None:
        """The leading controller, as far as known. A key left over from this one's earlier term does not count."""
        if self._leading:
            return self._name
        return None if self._seen_leader == self._name else self._seen_leader

    def reload_certificates(self) -> None:
        """For new connections. A lease is renewed with the certificates that its term began with."""
        self._etcd.tls = self._new_client().tls

    async def snapshot(self) -> dict[str, bytes]:
        """Everything committed so far, however long it takes to read. The next campaign's follower gets the rest."""
        async with self._reading:
            while await self._look() is None:
                await asyncio.sleep(_POLL_S)
            self._mirror.unapplied = {}
            return dict(self._mirror.values)

    async def campaign(self, follower: Follower | None = None) -> Term:
        """Returns when this controller leads, however long that takes. Ends its previous term first."""
        if self._term:
            await self._term.resign()
        async with self._reading:
            led_s = time.monotonic()
            while True:
                if not (vacant := await self._look()):
                    led_s = time.monotonic()
                if follower:
                    self._update(follower)
                ready = not follower or follower.warm or time.monotonic() - led_s > _HEAD_START_S
                if vacant and ready and (term := await self._stand()):
                    break
                await asyncio.sleep(_POLL_S)
            self._term = term
            if follower:  # the term's first entry may tell of a forced recovery
                self._update(follower)
            self._mirror.unapplied = None
        log.info("leading", extra={"term": term.number, "keys": len(term.saved)})
        return term

    def _update(self, follower: Follower) -> None:
        changes, self._mirror.unapplied = self._mirror.unapplied, {}
        if changes is None:
            raise Outdated("the ledger's log no longer continues from what this controller has applied")
        follower.apply(changes)

    @property
    def _leading(self) -> bool:
        return self._term is not None and not self._term.over

    async def _follow(self) -> None:
        with suppress(Unreadable):  # A campaign meets the same error, and has a caller to tell.
            while True:
                async with self._reading:
                    if not self._leading:
                        await self._look()
                await asyncio.sleep(_POLL_S)

    async def _look(self) -> bool | None:
        """Catches up. True if nobody leads, and None if the ledger cannot be read."""
        keys = self._keys
        try:
            leader, head, forced = await self._etcd.read(get(keys.leader), get(keys.head), get(keys.forced))
            self._forced = forced.get(keys.forced)
            self._seen_leader = leader[keys.leader].decode().partition(" ")[0] if leader else None
            await self._mirror.catch_up(layout.decode_head(head[keys.head]) if head else Position())
        except Unavailable as error:
            if self._reachable:
                log.warning("cannot follow the ledger: %s", error)
            self._reachable, self._seen_leader = False, None
            return None
        self._reachable = True
        return not leader

    async def _stand(self) -> Term | None:
        keys, start = self._keys, self._mirror.position
        changes = {RECOVERY_KEY: self._forced} if self._forced else {}
        batch = await layout.pack(changes) if changes else b""
        # Movers refuse a lower term than they have seen. The clock keeps terms rising even if the ledger goes back.
        entry = Entry(start, start.after(batch, max(start.term + 1, int(time.time()))), batch)
        as_seen = equals(keys.forced, self._forced) if self._forced else created_at(keys.forced, 0)
        caught_up = equals(keys.head, layout.encode_head(start)) if start.offset else created_at(keys.head, 0)
        try:
            lease = await Lease.grant(self._etcd)
            claim = f"{self._name} {lease.number}".encode()
            outcome = await self._etcd.transact(
                [created_at(keys.leader, 0), caught_up, as_seen],
                [put(keys.leader, claim, lease.number), *appending(keys, entry), delete(keys.forced), get(keys.leader)],
                [get(keys.leader)],
            )
        except Unavailable as error:
            log.warning("cannot stand for leader: %s", error)
            return None
        if outcome.ranges[0].get(keys.leader) != claim:
            return None
        self._mirror.advance(entry, changes)
        # Revisions repeat after a forced recovery, and the claim does not.
        fence = [created_at(keys.leader, outcome.created[keys.leader]), equals(keys.leader, claim)]
        return Term(self._mirror, Writer(self._etcd, keys, fence), lease, self._etcd, self._new_client())
