"""The API, call by call."""

import asyncio
import uuid
from collections.abc import AsyncGenerator, Mapping, Sequence
from contextlib import aclosing
from pathlib import Path
from typing import Self, TypeVar
from urllib.parse import quote

import msgspec

from duecast.client import watching
from duecast.client.transport import RETRY_S, Call, Transport
from duecast.config import Cluster
from duecast.model import api
from duecast.model.dataset import Dataset
from duecast.model.errors import Invalid, Unavailable
from duecast.model.events import Event
from duecast.model.protocol import EventPage, Verification
from duecast.net import tls

T = TypeVar("T")
DATASETS_PER_PAGE = 1000


class AsyncClient:
    """Every call but `publish`, `verify` and the waiting ones returns or raises `Unavailable` within 10 seconds."""

    def __init__(
        self, addresses: Sequence[str], authority: Path, token: str, *, identities: Mapping[str, str] | None = None
    ) -> None:
        """`identities` gives the name on the certificate at each address. Without it, the host must be on it."""
        self._transport = Transport(addresses, authority, token, identities or {})

    @classmethod
    def from_cluster(cls, cluster: Cluster, token: str) -> Self:
        identities = identities_of(cluster)
        return cls(list(identities), tls.authority_path(cluster.certificates), token, identities=identities)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._transport.close()

    def now_s(self) -> float:
        """The cluster's clock, on which promises are made. The local date until a controller has answered."""
        return self._transport.now_s()

    async def publish(
        self, site: str, path: str | Path, name: str | None = None, *, symlinks: api.Symlinks = "refuse"
    ) -> Dataset:
        """Hashes what lies at `path` at that site, however long that takes.

        A symbolic link that leaves the tree is refused, unless `symlinks` is "keep", or "follow" (within the roots).
        """
        call = _command("POST", "/v1/datasets", api.Publication(site, str(path), name, symlinks))
        return (await self._ask(call, api.DatasetView)).dataset

    async def submit(self, submission: api.Submission, key: str | None = None) -> api.RequestView:
        """A refusal is an answer, not an error. With the same `key` it is booked at most once."""
        return await self._ask(_command("POST", "/v1/requests", submission, key), api.RequestView)

    async def quote(self, question: api.Question) -> api.Quote:
        return await self._ask(Call("POST", "/v1/quotes", msgspec.json.encode(question)), api.Quote)

    async def get(self, id: str) -> api.RequestView:
        return await self._ask(Call("GET", f"/v1/requests/{_segment(id, 'id')}"), api.RequestView)

    async def requests(
        self, state: str | None = None, dataset: str | None = None, label: str | None = None
    ) -> AsyncGenerator[api.RequestView, None]:
        """`label` is written `name=value`."""
        query = {name: value for name, value in (("state", state), ("dataset", dataset), ("label", label)) if value}
        while True:
            page = await self._ask(Call("GET", "/v1/requests", query=query), api.RequestPage)
            for view in page.requests:
                yield view
            if page.next is None:
                return
            query["after"] = page.next

    async def cancel(self, id: str) -> api.RequestView:
        return await self._ask(_command("POST", f"/v1/requests/{_segment(id, 'id')}/cancel"), api.RequestView)

    async def watch(self, id: str | api.RequestView) -> AsyncGenerator[api.RequestView, None]:
        """Yields each change until the request has ended, and outlasts any outage.

        If the promise nears while no controller answers, it marks the unfinished destinations `will_miss` itself.
        Pass the view that `submit` returned, and that holds even if no controller ever answers again.
        """
        first = await self.get(id) if isinstance(id, str) else id
        async with aclosing(watching.follow(first, lambda: self.get(first.id), self._transport)) as views:
            async for view in views:
                yield view

    async def wait(
        self, id: str | api.RequestView, timeout_s: float | None = None, *, stop_on_miss: bool = True
    ) -> api.RequestView:
        """Returns once the request has ended or a destination will miss (see `will_miss`), or raises TimeoutError."""
        async with asyncio.timeout(timeout_s), aclosing(self.watch(id)) as views:
            async for view in views:
                if stop_on_miss and watching.will_miss(view):
                    break
        return view

    async def declare(self, change: api.CapacityChange, key: str | None = None) -> api.CapacityAnswer:
        return await self._ask(_command("POST", "/v1/capacity", change, key), api.CapacityAnswer)

    async def dataset(self, dataset: str) -> api.DatasetView:
        return await self._ask(Call("GET", f"/v1/datasets/{_segment(dataset, 'dataset')}"), api.DatasetView)

    async def datasets(self) -> list[api.DatasetView]:
        views: list[api.DatasetView] = []
        while True:
            after = views[-1].dataset.id if views else ""
            call = Call("GET", "/v1/datasets", query={"limit": DATASETS_PER_PAGE, "after": after})
            page = await self._ask(call, list[api.DatasetView])
            if page != views:  # an earlier version lists them all, whatever it is asked
                views += page
            if len(page) != DATASETS_PER_PAGE or views[-1].dataset.id == after:
                return sorted(views, key=lambda view: view.dataset.name)

    async def remove_replica(self, dataset: str, site: str) -> None:
        await self._transport.ask(_command("DELETE", _replica(dataset, site)))

    async def verify(self, dataset: str, site: str) -> Verification:
        """Hashes the replica afresh, however long that takes."""
        return await self._ask(_command("POST", f"{_replica(dataset, site)}/verify"), Verification)

    async def status(self) -> api.Status:
        return await self._ask(Call("GET", "/v1/status"), api.Status)

    async def timetable(self) -> api.TimetableView:
        return await self._ask(Call("GET", "/v1/timetable"), api.TimetableView)

    async def events(self, after: int = 0, follow: bool = False, *, since_s: float = 0) -> AsyncGenerator[Event, None]:
        """Those above the number `after` and from the time `since_s` on. Following outlasts any later outage."""
        begun = False
        while True:
            try:
                query: dict[str, str | int] = {"after": after, "linger": str(follow).lower()}
                query["since_s"] = "0" if begun else f"{max(0, since_s):.3f}"
                page = await self._ask(Call("GET", "/v1/events", query=query), EventPage)
            except Unavailable:
                if not (follow and begun):
                    raise
                await asyncio.sleep(RETRY_S)
                continue
            for event in page.events:
                yield event
            if not (page.events or follow):
                return
            after, begun = page.next, True

    async def _ask(self, call: Call, answer: type[T]) -> T:
        while (reply := await self._transport.ask(call)).status == 202:
            pass  # still hashing; the controller lingers before it says so, which paces this loop
        return msgspec.json.decode(reply.body, type=answer)


def identities_of(cluster: Cluster) -> dict[str, str]:
    return {entry.address: tls.identity("controller", name) for name, entry in cluster.controllers.items()}


def _command(method: str, path: str, body: msgspec.Struct | None = None, key: str | None = None) -> Call:
    if key is not None and not (key and key.isascii() and key.isprintable()):
        raise Invalid("key", "must be one line of ASCII text")
    return Call(method, path, None if body is None else msgspec.json.encode(body), key=key or uuid.uuid4().hex)


def _replica(dataset: str, site: str) -> str:
    return f"/v1/datasets/{_segment(dataset, 'dataset')}/replicas/{_segment(site, 'site')}"


def _segment(text: str, field: str) -> str:
    if text in ("", ".", ".."):
        raise Invalid(field, f"{text!r} is not a name")
    return quote(text, safe="")
