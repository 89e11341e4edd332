"""Plays a workload on a lab, through the public API alone, and writes down all that its users see."""

import asyncio
import shutil
import subprocess
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from duecast.audit.no_faults import Call, Evidence, Reading, Removal, Replica, Request, StoreChange
from duecast.audit.trees import digest_tree
from duecast.client import AsyncClient
from duecast.lab.lab import Lab
from duecast.lab.records import read_record
from duecast.lab.search.trees import digest_if_readable, write_tree
from duecast.lab.search.workload import Ask, Maintenance, Tree, Workload
from duecast.model.api import CapacityChange, RequestView, Submission
from duecast.model.dataset import Dataset
from duecast.model.errors import Conflict, DuecastError, NotFound
from duecast.model.events import Event
from duecast.model.units import as_datetime

T = TypeVar("T")

MAX_CALLS = 32
"""Under way for each tenant, which is far below the limit at which the API may say that it is busy."""
MAX_HASHING_S = 120.0
_NEWS = ("complete", "complete_late", "will_miss")


class _CallFailed(Exception):
    """It is in the evidence already, and its user can go no further."""


class Users:
    def __init__(self, lab: Lab, workload: Workload, disk_work: Executor) -> None:
        self.evidence = Evidence(workload.settings.slot_s)
        self.events: list[Event] = []
        self._lab, self._workload, self._disk_work = lab, workload, disk_work
        self._clients: dict[str, AsyncClient] = {}
        self._turns = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(MAX_CALLS))
        self._news = defaultdict[str, asyncio.Event](asyncio.Event)
        self._digests: dict[str, str] = {}
        self._datasets: dict[Tree, asyncio.Task[Dataset]] = {}
        self._zero_s = 0.0

    def write_files(self) -> None:
        """Call this before the daemons start, so that making the files does not compete with them."""
        for tree in self._workload.trees:
            write_tree(tree, self._path(tree), self._workload.seed)
        self._digests = {tree.name: digest_tree(self._path(tree)) for tree in {ask.tree for ask in self._workload.asks}}
        for site in {tree.site for tree in self._workload.trees}:
            subprocess.run(["sync", "--file-system", self._lab.layout.root(site)], check=True)

    async def play(self) -> None:
        """Returns when every request is over."""
        async with AsyncExitStack() as ending:
            for tenant, token in (self._lab.tenant_tokens | {"admin": self._lab.tokens["admin"]}).items():
                client = AsyncClient.from_cluster(self._lab.cluster, token)
                self._clients[tenant] = await ending.enter_async_context(client)
            following = asyncio.create_task(self._follow_events())
            await self._publish_beforehand()
            self._zero_s = time.time()
            later = [tree for tree in self._workload.trees if tree.publish_s is not None]
            self._datasets |= {tree: asyncio.create_task(self._publish(tree)) for tree in later}
            work = [*self._datasets.values(), *(self._play(ask, self._zero_s) for ask in self._workload.asks)]
            await asyncio.gather(*map(_unless_a_call_fails, [*work, *map(self._declare, self._workload.maintenance)]))
            following.cancel()
            await asyncio.wait([following])
        self._read_records()

    async def _publish_beforehand(self) -> None:
        """Of two trees that are the same dataset, the later in the workload is published last."""
        by_name: dict[str, asyncio.Task[Dataset]] = {}
        for tree in self._workload.trees:
            if tree.publish_s is None:
                if tree.name in by_name:
                    await _unless_a_call_fails(by_name[tree.name])
                by_name[tree.name] = self._datasets[tree] = asyncio.create_task(self._publish(tree))
        await asyncio.gather(*map(_unless_a_call_fails, self._datasets.values()))

    async def _publish(self, tree: Tree) -> Dataset:
        if tree.publish_s is not None:
            await _sleep_until(self._zero_s + tree.publish_s)

        def publish(client: AsyncClient) -> Awaitable[Dataset]:
            return asyncio.wait_for(client.publish(tree.site, self._path(tree), tree.name), MAX_HASHING_S)

        # A small disk may be full of promised copies, and then has no room for the list of files.
        legal = [Conflict] if self._workload.has_small_disk(tree.site) else []
        what = f"publishing {tree.folder}"
        try:
            dataset = await self._call(what, tree.tenant, publish, *legal, may_be_slow=not tree.is_small)
        except Conflict as error:
            raise _CallFailed from error
        self.evidence.changes.append(StoreChange("published", dataset.id, tree.site, time.time(), time.time()))
        if tree.deleted_s is not None:
            await asyncio.sleep(tree.deleted_s)
            await self._on_disk(partial(shutil.rmtree, self._path(tree)))
        return dataset

    async def _play(self, ask: Ask, since_s: float) -> None:
        await _sleep_until(since_s + ask.at_s)
        dataset = await self._datasets[ask.tree]
        terms = Submission(dataset=dataset.id, destinations=ask.destinations, within_s=ask.within_s)
        request = await self._submit(ask, replace(terms, asap=ask.within_s is None))
        if ask.takes_offer and (refusal := request.answer.refusal) and (offer := refusal.offer):
            taken = replace(ask, name=f"{ask.name}.offer", kind="taken_offer")
            if offer.deadline and (ask.takes_offer == "deadline" or not offer.destinations):
                request = await self._submit(taken, replace(terms, within_s=None, deadline=offer.deadline))
            else:
                request = await self._submit(taken, replace(terms, destinations=offer.destinations))
        if request.promised_s is not None:
            await self._follow(ask, request, request.promised_s)
        if ask.verifies_replicas:
            for site in request.completed_s:
                await self._verify(ask, dataset, site)
        if ask.removes_replicas:
            for site in request.completed_s:
                await self._remove(dataset, site)
        if ask.then and time.time() + ask.then.at_s < self._zero_s + self._workload.end_s:
            await self._play(ask.then, time.time())

    async def _submit(self, ask: Ask, terms: Submission) -> Request:
        def submit(client: AsyncClient) -> Awaitable[RequestView]:
            return client.submit(terms, ask.name)

        asked_s, deadline_s = time.time(), terms.deadline.timestamp() if terms.deadline else None
        view = await self._call(f"submitting {ask.name}", ask.tree.tenant, submit)
        if terms.within_s:
            deadline_s = time.time() + terms.within_s
        readings = [Reading(time.time(), view)]
        request = Request(ask.name, ask.kind, asked_s, deadline_s, self._digests[ask.tree.name], readings)
        self.evidence.requests.append(request)
        if ask.repeats_key:
            await self._read(ask, request, "repeating", submit)
        return request

    async def _follow(self, ask: Ask, request: Request, promised_s: float) -> None:
        """Waits a slot beyond the promise, to learn how late a late copy is."""
        id_, news = request.answer.id, self._news[request.answer.id]
        cancel_s = min(promised_s + self._workload.settings.slot_s, self._zero_s + self._workload.end_s)
        if ask.cancel_after_s is not None:
            cancel_s = min(cancel_s, time.time() + ask.cancel_after_s)
        while request.readings[-1].view.state == "active" and time.time() < cancel_s:
            with suppress(TimeoutError):
                await asyncio.wait_for(news.wait(), cancel_s - time.time())
            news.clear()
            await self._read(ask, request, "reading", lambda client: client.get(id_))
        if request.readings[-1].view.state == "active":
            asked_s = time.time()
            try:
                await self._read(ask, request, "cancelling", lambda client: client.cancel(id_), Conflict)
                request.cancelled_s = asked_s
            except Conflict:  # it has just ended
                await self._read(ask, request, "reading", lambda client: client.get(id_))
        for site in request.completed_s:
            await self._hash_replica(ask, request, site)

    async def _read(
        self,
        ask: Ask,
        request: Request,
        verb: str,
        call: Callable[[AsyncClient], Awaitable[RequestView]],
        *legal: type[DuecastError],
    ) -> None:
        view = await self._call(f"{verb} {request.name}", ask.tree.tenant, call, *legal)
        request.readings.append(Reading(time.time(), view))

    async def _hash_replica(self, ask: Ask, request: Request, site: str) -> None:
        """Where the same dataset was published at the destination, that tree may stand for the replica."""
        path = self._lab.layout.replica(site, request.answer.dataset)
        if not path.exists():
            twins = (tree for tree in self._workload.trees if (tree.name, tree.site) == (ask.tree.name, site))
            path = next(map(self._path, twins), path)
        shown_s = next(r.t for r in request.readings for d in r.view.destinations if d.site == site and d.completed)
        digest = await self._on_disk(partial(digest_if_readable, path))
        request.replicas.append(Replica(site, shown_s, time.time(), digest))

    async def _verify(self, ask: Ask, dataset: Dataset, site: str) -> None:
        def verify(client: AsyncClient) -> Awaitable[object]:
            return asyncio.wait_for(client.verify(dataset.id, site), MAX_HASHING_S)

        await self._call(f"verifying {dataset.name} at {site}", ask.tree.tenant, verify, may_be_slow=True)

    async def _declare(self, work: Maintenance) -> None:
        await _sleep_until(self._zero_s + work.at_s)
        start, end = (as_datetime(time.time() + work.notice_s + after_s) for after_s in (0, work.lasts_s))
        change = CapacityChange(work.link.a, work.link.b, work.link.rate_bps, start, end)
        await self._call(f"planning work on {change.a}-{change.b}", "admin", lambda client: client.declare(change))

    async def _remove(self, dataset: Dataset, site: str) -> None:
        asked_s, what = time.time(), f"removing {dataset.name} at {site}"
        with suppress(Conflict, NotFound):  # another request relies on it, or another user was quicker
            await self._call(what, "admin", lambda client: client.remove_replica(dataset.id, site), Conflict, NotFound)
            self.evidence.removals.append(Removal(dataset.id, site, asked_s, time.time()))

    async def _call(
        self,
        what: str,
        tenant: str,
        call: Callable[[AsyncClient], Awaitable[T]],
        *legal: type[DuecastError],
        may_be_slow: bool = False,
    ) -> T:
        """Never asks twice. `legal` are the errors that are a right answer to this call."""
        async with self._turns[tenant]:
            asked_s, problem = time.monotonic(), ""
            try:
                return await call(self._clients[tenant])
            except legal:
                raise
            except (DuecastError, TimeoutError) as error:
                problem = repr(error)
                raise _CallFailed from error
            finally:
                self.evidence.calls.append(Call(what, time.monotonic() - asked_s, problem, may_be_slow))

    async def _follow_events(self) -> None:
        async for event in self._clients["admin"].events(follow=True):
            self.events.append(event)
            if event.request and event.kind in _NEWS:
                self._news[event.request].set()

    def _read_records(self) -> None:
        for site in self._lab.names.sites:
            for line in read_record(self._lab.layout.record(site)):
                if line["event"] in ("transfer", "complete", "dropped"):
                    start_s = line["start" if "start" in line else "t"]
                    self.evidence.changes.append(StoreChange(line["event"], line["dataset"], site, start_s, line["t"]))

    def _path(self, tree: Tree) -> Path:
        return self._lab.layout.root(tree.site) / tree.folder

    async def _on_disk(self, work: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self._disk_work.submit(work))


async def _unless_a_call_fails(work: Awaitable[object]) -> None:
    with suppress(_CallFailed):
        await work


async def _sleep_until(date_s: float) -> None:
    await asyncio.sleep(date_s - time.time())
