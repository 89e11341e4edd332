"""Real members under a write load that remembers what was acknowledged."""

import asyncio
import json
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager, suppress

import psutil

from duecast.config import Cluster
from duecast.lab import Lab
from duecast.ledger import Deposed, Ledger
from duecast.ledger.etcd import Etcd, Json
from duecast.ledger.member.store import Store
from duecast.model.errors import Unavailable
from duecast.model.protocol import RECOVERY_KEY

SETTLE_S = 45.0
"""For what has no promised time, on a busy machine."""


async def until(probe: Callable[[], Awaitable[object]], what: str, timeout_s: float = SETTLE_S) -> None:
    give_up_s = time.monotonic() + timeout_s
    while not await probe():
        assert time.monotonic() < give_up_s, f"{what} did not happen within {timeout_s} s"
        await asyncio.sleep(0.05)


async def saved(cluster: Cluster, name: str = "controller-3") -> Mapping[str, bytes]:
    """What a controller with no memory finds."""
    async with Ledger(cluster, name) as ledger, asyncio.timeout(SETTLE_S):
        return (await ledger.campaign()).saved


class Members:
    def __init__(self, lab: Lab) -> None:
        self.lab, self.names = lab, lab.names.members
        self._addresses = {entry.name: entry.address for entry in lab.cluster.file.ledger.members}

    async def start(self, *names: str) -> None:
        """Returns when they vote."""
        for name in names:
            self.lab.daemons.start(name)
        await self.voting(*names)

    async def voting(self, *names: str) -> None:
        async def all_vote() -> bool:
            statuses = await asyncio.gather(*map(self.status, names))
            return all(status and status.get("leader") and not status.get("isLearner") for status in statuses)

        await until(all_vote, f"the return of {names}")

    async def status(self, name: str) -> Json | None:
        async with Etcd(self.lab.cluster, "controller", "controller-1") as etcd:
            with suppress(Unavailable):
                return await etcd.ask(self._addresses[name], "maintenance/status")
        return None

    async def settle_on(self, *names: str) -> None:
        """Waits until each of these has noted on its disk that they alone are the voters."""

        async def settled() -> bool:
            notes = [Store(self.lab.cluster, name).data / "settled" for name in names]
            with suppress(FileNotFoundError):
                return all(set(json.loads(note.read_text())["names"]) == set(names) for note in notes)
            return False

        await until(settled, f"the settling of {names}")

    async def leader_first(self) -> list[str]:
        await self.voting(*self.names)
        statuses = {name: await self.status(name) or {} for name in self.names}
        return sorted(self.names, key=lambda name: statuses[name]["leader"] != statuses[name]["header"]["member_id"])

    async def level(self) -> None:
        """Waits until every member has applied the same writes."""

        async def same() -> bool:
            statuses = await asyncio.gather(*map(self.status, self.names))
            return len({status and status["header"]["revision"] for status in statuses}) == 1

        await until(same, "agreement")

    def etcd_of(self, name: str) -> list[psutil.Process]:
        return psutil.Process(self.lab.daemons.pid(name)).children()

    async def kill(self, *names: str) -> None:
        for name in names:
            self.lab.daemons.kill(name)
        for name in names:
            assert await self.status(name) is None

    async def says(self, name: str, words: str) -> None:
        """Waits until this is the last that the supervisor has logged."""

        async def said() -> bool:
            lines = [line for line in self.lab.log_tail(name, 200).splitlines() if '"part": "duecast' in line]
            return bool(lines) and words in lines[-1]

        await until(said, f"{name} saying {words!r}")


class Load:
    """A controller that commits two keys at a time, as fast as a busy one would, and leads again when deposed."""

    def __init__(self) -> None:
        self.acknowledged: dict[str, bytes] = {}
        self.terms: list[int] = []
        self.slowest_s = 0.0
        self.depositions = 0
        self.lost: set[str] = set()

    async def run(self, cluster: Cluster) -> None:
        async with Ledger(cluster, "controller-1") as ledger:
            while True:
                term = await ledger.campaign()
                self.terms.append(term.number)
                self.compare(term.saved)
                with suppress(Deposed):
                    while True:
                        await self._commit(term.commit)
                self.depositions += 1

    async def _commit(self, commit: Callable[[dict[str, bytes]], Awaitable[None]]) -> None:
        key, start_s = os.urandom(8).hex(), time.monotonic()
        changes = dict.fromkeys((f"{key}/a", f"{key}/b"), os.urandom(200))
        try:
            await commit(changes)
        finally:
            self.slowest_s = max(self.slowest_s, time.monotonic() - start_s)
        self.acknowledged |= changes
        await asyncio.sleep(0.005)

    def compare(self, found: Mapping[str, bytes]) -> None:
        self.lost |= {key for key, value in self.acknowledged.items() if found.get(key) != value}
        self.lost |= {
            f"the other half of {key}"
            for key in found.keys() - {RECOVERY_KEY}
            if not {key[:-1] + end for end in "ab"} <= found.keys()
        }

    async def progresses(self, commits: int = 20) -> None:
        wanted = len(self.acknowledged) + 2 * commits

        async def reached() -> bool:
            return len(self.acknowledged) >= wanted

        await until(reached, "a run of commits")

    async def stalls(self) -> None:
        """Confirms that the quorum is gone."""
        before = self.depositions

        async def deposed() -> bool:
            return self.depositions > before

        await until(deposed, "a failed commit")


@asynccontextmanager
async def under_load(cluster: Cluster) -> AsyncIterator[Load]:
    """At the end the ledger must take writes, and must hold every one that it ever acknowledged."""
    load = Load()
    async with asyncio.TaskGroup() as group:
        writing = group.create_task(load.run(cluster))
        await load.progresses()
        yield load
        await load.progresses()
        writing.cancel()
    load.compare(await saved(cluster))
    assert not load.lost
    assert load.terms == sorted(set(load.terms))
