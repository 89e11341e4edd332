"""What the store tells a mover means less when others use that store too."""

from collections.abc import Awaitable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from duecast.model.api import Publication
from duecast.model.chunks import Chunks, runs
from duecast.model.dataset import Dataset
from duecast.model.errors import Conflict, DuecastError, Unavailable
from duecast.mover.keeper import Keeper, on
from duecast.mover.store.interface import Copy
from duecast.mover.store.lead_copy import LeadCopy
from duecast.mover.store.shared import SharedCopy

_T = TypeVar("_T")


class LeadKeeper(Keeper):
    """To a lead that has been replaced, every file seems to be gone. It must not give that as an answer."""

    door: Path

    async def publish(self, publication: Publication) -> Dataset:
        return await self._as_lead(super().publish(publication))

    async def verify(self, dataset: str) -> tuple[int, str]:
        return await self._as_lead(super().verify(dataset))

    async def collect(self, dataset: str, returned: Chunks) -> None:
        """Takes in what the others have written. Nobody is fetching the `returned` any more."""
        if not isinstance(copy := self.copies.get(dataset), LeadCopy):
            return
        try:
            if salvaged := await on(self.threads.crew, partial(copy.salvage, returned)):
                self.record.write("salvaged", {"dataset": dataset, "chunks": list(runs(salvaged))})
        except OSError as error:
            self.failed("collect the chunks of", copy, error)
        self.refresh(copy)

    async def _as_lead(self, work: Awaitable[_T]) -> _T:
        try:
            outcome = await work
        except (DuecastError, OSError):
            await self._check_door()
            raise
        await self._check_door()
        return outcome

    async def _check_door(self) -> None:
        if not await on(self.threads.crew, self.door.exists):
            raise Unavailable("another mover has taken the lead")


class FollowerKeeper(Keeper):
    """Damage is for the lead to confirm and to report."""

    suspects: dict[str, Chunks]

    async def discard(self, copy: Copy, chunks: Chunks) -> None:
        assert isinstance(copy, SharedCopy)
        with suppress(OSError, Conflict):  # most likely the lead has just removed it
            await on(self.threads.crew, copy.look)
            dataset, held, *_ = copy.stored
            if held & chunks:
                self.suspects[dataset.id] = self.suspects.get(dataset.id, 0) | chunks
                self.trouble(f"cannot read {dataset.folder} as it should be")

    def _note_loss(self, copy: Copy, lost: Chunks) -> None:
        pass

    def _note_flaw(self, copy: Copy) -> None:
        pass
