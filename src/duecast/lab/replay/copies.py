"""The scenario's users. Each publishes a dataset, asks for its copy, waits, has the replicas hashed, and tidies up."""

import asyncio
import shutil
import time
from collections.abc import Callable
from concurrent.futures import Executor
from contextlib import suppress
from functools import partial
from typing import Literal, TypeVar

from msgspec import Struct

from duecast.audit.run import Call, Tree
from duecast.audit.trees import digest_tree
from duecast.lab.files import write_dataset
from duecast.lab.replay.stage import Stage, insist
from duecast.lab.scale import Miniature
from duecast.model.api import RequestView, Submission
from duecast.model.dataset import Dataset
from duecast.model.errors import Conflict, DuecastError, Invalid, NotFound
from duecast.model.scenario import ScenarioRequest

T = TypeVar("T")

_PUBLISH_AHEAD_S, _PUBLISH_BYTES_PER_S = 6.0, 40e6
OVERTIME_SLOTS = 2
"""A copy that is this late is cancelled, since one that has lost its only source would never end."""
_LANDED = ("complete", "complete_late")


def dataset_name(number: int) -> str:
    return f"dataset-{number}"


def publish_ahead_s(miniature: Miniature, request: ScenarioRequest) -> float:
    """Real seconds. A dataset is at its source when its request arrives, so writing and hashing it come before."""
    return _PUBLISH_AHEAD_S + miniature.size_bytes(request.size_tb) / _PUBLISH_BYTES_PER_S


def lead_in_s(miniature: Miniature) -> float:
    """Real seconds that the first users need before time zero."""
    requests = miniature.scenario.requests
    return max([0.0, *(publish_ahead_s(miniature, each) - each.at_s / miniature.speedup for each in requests)])


class Answer(Struct, frozen=True):
    request: ScenarioRequest
    view: RequestView | str
    """The controller's, or the error that stopped the user before any controller could decide."""
    at_s: float
    wait_s: float = 0.0


class Copy:
    def __init__(self, stage: Stage, request: ScenarioRequest, number: int, disk_work: Executor) -> None:
        self.request = request
        self.answer: Answer | None = None
        self.news = asyncio.Event()
        """Set it when a destination may have completed."""
        self.over = False
        self._stage, self._disk_work = stage, disk_work
        self._original = stage.layout.root(request.source) / dataset_name(number)

    @property
    def view(self) -> RequestView | None:
        """As the controller first answered."""
        return self.answer.view if self.answer and isinstance(self.answer.view, RequestView) else None

    async def play(self) -> None:
        try:
            dataset, digest = await self._published_on_arrival()
            view = await self._submit(dataset)
        except (Invalid, _NotPublished) as error:
            self._answered(Answer(self.request, str(error), self._stage.clock.now_s()))
        else:
            if view.promised:
                self._stage.run.append(Tree(self.request.id, self.request.source, str(self._original), digest))
                view = await self._follow(view, self._stage.clock.scenario_s(view.promised))
            await self._tidy(view)
        self.over = True
        # Until its mover has heard of the removal, and will not miss the files.
        await asyncio.sleep(self._stage.miniature.settings().round_s)
        await self._on_disk(lambda: shutil.rmtree(self._original, ignore_errors=True))

    async def _published_on_arrival(self) -> tuple[Dataset, str]:
        """A source that is down has a slot to come back in. One that lost its disk meanwhile is given new files."""
        clock, at_s = self._stage.clock, self.request.at_s
        await clock.sleep_until(at_s - publish_ahead_s(self._stage.miniature, self.request) * clock.speedup)
        problem = "its mover could not be reached, or lost its disk"
        with suppress(TimeoutError):
            async with asyncio.timeout(clock.wait_s(at_s + 1.5 * self._stage.miniature.scenario.slot_s)):
                while True:
                    try:
                        published = await self._publish()
                    except (DuecastError, OSError) as error:
                        problem = str(error)
                        await asyncio.sleep(0.5)
                        continue
                    await clock.sleep_until(at_s)
                    if self._original.exists():
                        return published
        raise _NotPublished(f"nothing could be published at {self.request.source}: {problem}")

    async def _publish(self) -> tuple[Dataset, str]:
        size_bytes = self._stage.miniature.size_bytes(self.request.size_tb)
        chunk_bytes = self._stage.miniature.settings().chunk_bytes
        await self._on_disk(lambda: write_dataset(self._original, size_bytes, chunk_bytes))
        digest = await self._on_disk(lambda: digest_tree(self._original))
        return await self._stage.client.publish(self.request.source, self._original), digest

    async def _submit(self, dataset: Dataset) -> RequestView:
        clock = self._stage.clock
        deadline = clock.real(self.request.deadline_s)
        submission = Submission(dataset=dataset.id, destinations=self.request.destinations, deadline=deadline)
        asked_s = clock.now_s()
        view = await insist(lambda: self._stage.client.submit(submission, self.request.id))
        heard_s = clock.now_s()
        # It was decided between the two, whatever the controller's clock says.
        decided_s = min(max(asked_s, clock.scenario_s(view.submitted)), heard_s)
        self._answered(answer := Answer(self.request, view, decided_s, (heard_s - asked_s) / clock.speedup))
        self._note("submit", view, answer.wait_s)
        return view

    def _answered(self, answer: Answer) -> None:
        self.answer = answer

    async def _follow(self, view: RequestView, promised_s: float) -> RequestView:
        clock, hashed = self._stage.clock, set[str]()
        give_up_s = promised_s + OVERTIME_SLOTS * self._stage.miniature.scenario.slot_s
        self.news.set()  # some may have come before the answer did
        while view.state == "active" and clock.wait_s(give_up_s):
            with suppress(TimeoutError):
                await asyncio.wait_for(self.news.wait(), clock.wait_s(give_up_s))
            await asyncio.sleep(self._stage.miniature.settings().round_s / 2)  # destinations complete in flocks
            self.news.clear()
            view = await self._get(view.id)
            await self._hash_replicas(view, hashed)
        if view.state == "active":
            with suppress(Conflict):  # it has just ended after all
                await insist(lambda: self._stage.client.cancel(view.id))
            await asyncio.sleep(self._stage.miniature.settings().slot_s)  # a landing that has begun goes on
        await self._hash_replicas(view := await self._get(view.id), hashed)
        return view

    async def _get(self, id: str) -> RequestView:
        asked_s = time.monotonic()
        view = await insist(lambda: self._stage.client.get(id))
        self._note("get", view, time.monotonic() - asked_s)
        return view

    async def _hash_replicas(self, view: RequestView, hashed: set[str]) -> None:
        for site in {each.site for each in view.destinations} & self._stage.sites - hashed:
            if (path := self._stage.layout.replica(site, view.dataset)).exists():
                with suppress(OSError):  # its disk was lost just now
                    digest = await asyncio.wrap_future(self._disk_work.submit(digest_tree, path))
                    self._stage.run.append(Tree(self.request.id, site, str(path), digest))
                    hashed.add(site)

    async def _tidy(self, view: RequestView) -> None:
        ours = [each.site for each in view.destinations if each.site in self._stage.sites]
        landed = [site for site in ours if self._stage.layout.replica(site, view.dataset).exists()]
        for site in *landed, self.request.source:
            with suppress(NotFound):  # it went with a disk
                await insist(partial(self._stage.client.remove_replica, view.dataset.id, site))

    def _note(self, verb: Literal["submit", "get"], view: RequestView, wait_s: float) -> None:
        clock = self._stage.clock
        promised_s = clock.scenario_s(view.promised) if view.promised else None
        complete = tuple(each.site for each in view.destinations if each.state in _LANDED)
        outcome: Literal["refused", "accepted"] = "refused" if view.refusal else "accepted"
        self._stage.run.append(
            Call(verb, self.request.id, clock.now_s(), wait_s, outcome, view.id, promised_s, complete)
        )

    async def _on_disk(self, work: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self._disk_work.submit(work))


class _NotPublished(DuecastError):
    pass
