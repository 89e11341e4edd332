"""Real controllers and a real ledger under a scenario's requests, at full size. The movers are stand-ins."""

import asyncio
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from msgspec.structs import replace

from duecast.client import AsyncClient
from duecast.lab import Lab
from duecast.model.api import RequestView, Submission
from duecast.model.scenario import Scenario, ScenarioRequest, parse_scenario
from duecast.model.units import TB
from tests.cluster.fixtures import eventually

T = TypeVar("T")
R = TypeVar("R")
ROOT = Path(__file__).parents[2]
SITES_PER_PROCESS = 250


class Answer(NamedTuple):
    view: RequestView
    wait_s: float


def make_scenario(name: str, folder: Path) -> Scenario:
    subprocess.run([sys.executable, ROOT / "bench/scenarios.py", folder, name], check=True, capture_output=True)
    return parse_scenario((folder / f"{name}.json").read_bytes())


@contextmanager
def crowded_lab(scenario: Scenario, speedup: float, folder: Path, **options: Any) -> Iterator[Lab]:
    """Times and sizes are divided by `speedup`. The options are those of `Lab`."""
    full = scenario.settings()
    settings = replace(full, slot_s=full.slot_s / speedup, chunk_bytes=round(full.chunk_bytes / speedup))
    with Lab(scenario.topology(), settings, folder, shaped=False, **options) as lab, ExitStack() as ending:
        for name in lab.names.members + lab.names.controllers:
            lab.daemons.start(name)
        command = [sys.executable, "-m", "tests.controller.stand_ins", str(lab.layout.cluster_file)]
        for first in range(0, len(lab.names.sites), SITES_PER_PROCESS):
            sites = lab.names.sites[first : first + SITES_PER_PROCESS]
            ending.callback(ending.enter_context(subprocess.Popen([*command, *sites], cwd=ROOT)).kill)
        lab.wait_ready()
        eventually(lambda: all(site.free_bytes for site in lab.client.status().sites), 120, "every site's report")
        yield lab


async def publish_all(client: AsyncClient, requests: Sequence[ScenarioRequest], speedup: float) -> list[Submission]:
    async def publish(request: ScenarioRequest) -> Submission:
        dataset = await client.publish(request.source, f"/{round(request.size_tb * TB / speedup)}/{request.id}")
        within_s = (request.deadline_s - request.at_s) / speedup
        return Submission(dataset=dataset.id, destinations=request.destinations, within_s=within_s)

    return await at_most(128, publish, requests)


async def submit(client: AsyncClient, submission: Submission) -> Answer:
    began_s = time.monotonic()
    view = await client.submit(submission, key=submission.dataset)
    return Answer(view, time.monotonic() - began_s)


async def submit_evenly(client: AsyncClient, submissions: Sequence[Submission], over_s: float) -> list[Answer]:
    """On a timetable of their own, so that a slow answer does not spare the next."""

    async def later(number: int) -> Answer:
        await asyncio.sleep(over_s * number / len(submissions))
        return await submit(client, submissions[number])

    return await asyncio.gather(*map(later, range(len(submissions))))


async def at_most(at_once: int, call: Callable[[T], Awaitable[R]], items: Sequence[T]) -> list[R]:
    turns = asyncio.Semaphore(at_once)

    async def in_turn(item: T) -> R:
        async with turns:
            return await call(item)

    return await asyncio.gather(*map(in_turn, items))
