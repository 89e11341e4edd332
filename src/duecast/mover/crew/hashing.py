"""Shares the hashing of what is published. Whatever a follower does not deliver, the lead hashes itself."""

import asyncio
import os
import threading
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field

from duecast.model.chunks import Run
from duecast.mover.core.crew.messages import Hash
from duecast.mover.crew.stores import shown
from duecast.mover.manifest import HASH_BYTES
from duecast.mover.store.survey import Hasher
from duecast.mover.store.tree import FolderTree, Tree

BATCH_BYTES = 256 << 20
LEAST_BATCHES = 64
"""So that all finish at about the same time."""


@dataclass(eq=False)
class _Job:
    """Shared between the publishing thread and the event loop."""

    tree: Tree
    waiting: deque[Run]
    batches: int
    hashes: dict[Run, bytes] = field(default_factory=dict)
    done: threading.Event = field(default_factory=threading.Event)
    refused_by: set[object] = field(default_factory=set)

    def take(self) -> Run | None:
        with suppress(IndexError):
            return self.waiting.popleft()
        return None

    def put(self, batch: Run, hashes: bytes) -> None:
        self.hashes[batch] = hashes
        if len(self.hashes) == self.batches:
            self.done.set()


class CrewHasher(Hasher):
    def __init__(self, closed: threading.Event, patience_s: float) -> None:
        super().__init__(closed)
        self._patience_s, self._loop = patience_s, asyncio.get_running_loop()
        self._jobs: list[_Job] = []
        self._work = asyncio.Event()

    def hashes(self, tree: Tree) -> bytes:
        chunks = len(tree.manifest.hashes) // HASH_BYTES
        step = max(1, min(BATCH_BYTES // tree.manifest.chunk_bytes, chunks // LEAST_BATCHES))
        batches = [(first, min(first + step, chunks)) for first in range(0, chunks, step)]
        job = _Job(tree, deque(batches), len(batches))
        with shown(tree):
            self._jobs.append(job)
            try:
                self._loop.call_soon_threadsafe(self._work.set)
                while batch := job.take():
                    job.put(batch, self.hash_range(tree, *batch))
                job.done.wait(self._patience_s)
            finally:
                job.waiting.clear()
                self._jobs.remove(job)
        return b"".join(job.hashes.get(batch) or self.hash_range(tree, *batch) for batch in batches)

    async def employ(self, ask: Callable[[Hash], Awaitable[bytes]]) -> None:
        """Keeps one follower busy, until it is cancelled."""
        while True:
            self._work.clear()
            job = next((job for job in list(self._jobs) if job.waiting and ask not in job.refused_by), None)
            if job is None:
                await self._work.wait()
            elif batch := job.take():
                follows_links = isinstance(job.tree, FolderTree) and bool(job.tree.follows_within)
                hashes = await ask(Hash(os.fsencode(job.tree.location), job.tree.listing.name, *batch, follows_links))
                if len(hashes) == (batch[1] - batch[0]) * HASH_BYTES:
                    job.put(batch, hashes)
                else:
                    job.refused_by.add(ask)
                    job.waiting.append(batch)
