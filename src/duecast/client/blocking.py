"""The client for programs without an event loop. `AsyncClient` documents the calls."""

import asyncio
import threading
from collections.abc import AsyncGenerator, Coroutine, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Self, TypeVar

from duecast.client.asynchronous import AsyncClient, identities_of
from duecast.config import Cluster
from duecast.model import api
from duecast.model.dataset import Dataset
from duecast.model.events import Event
from duecast.model.protocol import Verification
from duecast.net import tls

T = TypeVar("T")


class Client:
    """Runs its own loop on its own thread, so it works from any thread and in a notebook. Close it when done."""

    def __init__(
        self, addresses: Sequence[str], authority: Path, token: str, *, identities: Mapping[str, str] | None = None
    ) -> None:
        self._client = AsyncClient(addresses, authority, token, identities=identities)
        self._loop = asyncio.new_event_loop()
        self._closing = asyncio.Event()
        self._thread = threading.Thread(target=self._serve, name="duecast-client", daemon=True)
        self._thread.start()

    @classmethod
    def from_cluster(cls, cluster: Cluster, token: str) -> Self:
        identities = identities_of(cluster)
        return cls(list(identities), tls.authority_path(cluster.certificates), token, identities=identities)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        if self._thread.is_alive():
            self._loop.call_soon_threadsafe(self._closing.set)
            self._thread.join()

    def now_s(self) -> float:
        return self._client.now_s()

    def publish(
        self, site: str, path: str | Path, name: str | None = None, *, symlinks: api.Symlinks = "refuse"
    ) -> Dataset:
        return self._run(self._client.publish(site, path, name, symlinks=symlinks))

    def submit(self, submission: api.Submission, key: str | None = None) -> api.RequestView:
        return self._run(self._client.submit(submission, key))

    def quote(self, question: api.Question) -> api.Quote:
        return self._run(self._client.quote(question))

    def get(self, id: str) -> api.RequestView:
        return self._run(self._client.get(id))

    def requests(
        self, state: str | None = None, dataset: str | None = None, label: str | None = None
    ) -> Iterator[api.RequestView]:
        return self._iterate(self._client.requests(state, dataset, label))

    def cancel(self, id: str) -> api.RequestView:
        return self._run(self._client.cancel(id))

    def watch(self, id: str | api.RequestView) -> Iterator[api.RequestView]:
        return self._iterate(self._client.watch(id))

    def wait(
        self, id: str | api.RequestView, timeout_s: float | None = None, *, stop_on_miss: bool = True
    ) -> api.RequestView:
        return self._run(self._client.wait(id, timeout_s, stop_on_miss=stop_on_miss))

    def declare(self, change: api.CapacityChange, key: str | None = None) -> api.CapacityAnswer:
        return self._run(self._client.declare(change, key))

    def dataset(self, dataset: str) -> api.DatasetView:
        return self._run(self._client.dataset(dataset))

    def datasets(self) -> list[api.DatasetView]:
        return self._run(self._client.datasets())

    def remove_replica(self, dataset: str, site: str) -> None:
        self._run(self._client.remove_replica(dataset, site))

    def verify(self, dataset: str, site: str) -> Verification:
        return self._run(self._client.verify(dataset, site))

    def status(self) -> api.Status:
        return self._run(self._client.status())

    def timetable(self) -> api.TimetableView:
        return self._run(self._client.timetable())

    def events(self, after: int = 0, follow: bool = False, *, since_s: float = 0) -> Iterator[Event]:
        return self._iterate(self._client.events(after, follow, since_s=since_s))

    def _serve(self) -> None:
        async def until_closed() -> None:
            async with self._client:
                await self._closing.wait()

        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:  # ends calls and iterators that were left open
            runner.run(until_closed())

    def _run(self, call: Coroutine[Any, Any, T]) -> T:
        future = asyncio.run_coroutine_threadsafe(call, self._loop)
        try:
            return future.result()
        finally:
            future.cancel()  # after Ctrl-C

    def _iterate(self, items: AsyncGenerator[T, None]) -> Iterator[T]:
        async def step() -> T | None:
            return await anext(items, None)

        while (item := self._run(step())) is not None:
            yield item
