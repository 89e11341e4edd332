"""What the parts of a replay share."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from duecast.audit.run import RunFolder
from duecast.client import AsyncClient
from duecast.lab.clock import ScenarioClock
from duecast.lab.layout import Layout
from duecast.lab.scale import Miniature
from duecast.model.errors import Unavailable

T = TypeVar("T")

PATIENCE_S = 120.0


@dataclass(frozen=True)
class Stage:
    layout: Layout
    sites: frozenset[str]
    """Those whose disks are on this machine."""
    client: AsyncClient
    miniature: Miniature
    clock: ScenarioClock
    run: RunFolder


async def insist(call: Callable[[], Awaitable[T]]) -> T:
    """Asks again after "unavailable", as a user is told to. A cluster that stays so for minutes ends the replay."""
    give_up_s = asyncio.get_running_loop().time() + PATIENCE_S
    while True:
        try:
            return await call()
        except Unavailable:
            if asyncio.get_running_loop().time() > give_up_s:
                raise
            await asyncio.sleep(0.1)
