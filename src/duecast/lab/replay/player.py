"""One replay, from the check of the disk to the last line of the history."""

import asyncio
import math
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate, count
from pathlib import Path
from typing import NamedTuple

import msgspec

from duecast.audit.run import Counters, RunFolder, Scale
from duecast.lab.lab import Lab
from duecast.lab.layout import Layout
from duecast.lab.remote import LabError
from duecast.lab.replay.copies import Copy, lead_in_s
from duecast.lab.replay.faults import Episode, Faults, scripted
from duecast.lab.replay.history import History
from duecast.lab.replay.stage import Stage
from duecast.lab.replay.storm import Storm
from duecast.lab.scale import Miniature
from duecast.model.errors import DuecastError, Invalid, ungrouped
from duecast.model.events import Event
from duecast.model.units import format_size

_DISK_WORKERS = 4


class Progress(NamedTuple):
    now_s: float
    accepted: int
    refused: int
    active: int
    faults: int


def prepare(miniature: Miniature, run: RunFolder) -> Path:
    """Returns the folder for the lab, once an earlier one is out of the way and the disk is known to have room."""
    earlier = Layout(run.path / "lab")
    if earlier.daemons_file.exists():
        shutil.rmtree(earlier.folder)
    try:
        earlier.folder.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise Invalid("--run", str(error)) from None
    _check_disk(miniature, run.path)
    return earlier.folder


def _check_disk(miniature: Miniature, folder: Path) -> None:
    """As if every request were accepted and kept all its replicas until its deadline, unless links are too slow."""
    scenario = miniature.scenario
    originals = [step for r in scenario.requests for step in ((r.at_s, r.size_tb, r), (r.deadline_s, -r.size_tb, r))]
    originals.sort(key=lambda step: step[:2])
    originals_tb = max(accumulate(tb for _, tb, _ in originals), default=0)
    replicas_tb = max(accumulate(tb * len(request.destinations) for _, tb, request in originals), default=0)
    longest_s = max((request.deadline_s - request.at_s for request in scenario.requests), default=0)
    carried_tb = sum(2 * link.gbps / 8000 * longest_s for link in scenario.links)
    needed_bytes = (originals_tb + min(replicas_tb, carried_tb)) * miniature.bytes_per_tb
    if needed_bytes > (free_bytes := shutil.disk_usage(folder).free):
        raise LabError(
            f"this replay may need {format_size(needed_bytes)} of disk, and {folder} has {format_size(free_bytes)};"
            f" a speed-up of {math.ceil(miniature.speedup * needed_bytes / max(1, free_bytes))} would fit"
        )


def replay(
    lab: Lab,
    miniature: Miniature,
    run: RunFolder,
    *,
    random_faults: int = 0,
    seed: int = 1,
    report: Callable[[Progress], None] = lambda _: None,
) -> None:
    """On a lab that runs the miniature's topology and settings. Returns when every request is over."""
    episodes = list(scripted(miniature.scenario, miniature.speedup))
    episodes += Storm(miniature, lab.names, seed, not lab.why_not_shaped).draw(random_faults)
    run.create(msgspec.json.encode(miniature.scenario), Scale(miniature.speedup, miniature.bytes_per_tb))

    async def play() -> None:
        clock = miniature.clock(time.time() + max(3.0, lead_in_s(miniature) / 2))
        async with lab.async_client() as client:
            stage = Stage(lab.layout, frozenset(lab.names.sites), client, miniature, clock, run)
            await _Player(stage, lab, report).play(episodes)

    with ungrouped(DuecastError):
        asyncio.run(play())


class _Player:
    def __init__(self, stage: Stage, lab: Lab, report: Callable[[Progress], None]) -> None:
        self._stage, self._lab, self._report, self._faults = stage, lab, report, Faults(stage, lab)
        self._disk_work = ThreadPoolExecutor(_DISK_WORKERS)
        requests = stage.miniature.scenario.requests
        self._copies = [Copy(stage, request, number, self._disk_work) for number, request in enumerate(requests)]
        self._events: list[Event] = []

    async def play(self, episodes: list[Episode]) -> None:
        with self._disk_work:
            async with asyncio.TaskGroup() as tasks:
                chores = [self._follow_events(), self._each_slot(), *map(self._faults.play, episodes)]
                background = [tasks.create_task(chore) for chore in chores]
                await asyncio.gather(*(tasks.create_task(copy.play()) for copy in self._copies))
                for task in background:
                    task.cancel()
        await self._take_stock()
        answers = [copy.answer for copy in self._copies if copy.answer]
        records = {site: self._lab.layout.record(site) for site in self._lab.names.sites}
        History(self._stage.miniature, self._stage.clock, answers, self._events).write(self._stage.run, records)

    async def _follow_events(self) -> None:
        by_id: dict[str | None, Copy] = {}
        async for event in self._stage.client.events(follow=True):
            self._events.append(event)
            if event.kind in ("complete", "complete_late"):
                if event.request not in by_id:
                    by_id = {copy.view.id: copy for copy in self._copies if copy.view}
                if event.request in by_id:  # or else its user has yet to hear the answer, and will look by itself
                    by_id[event.request].news.set()

    async def _each_slot(self) -> None:
        await self._take_stock()
        for slot in count(1):
            await self._stage.clock.sleep_until(slot * self._stage.miniature.scenario.slot_s)
            await self._take_stock()

    async def _take_stock(self) -> None:
        lab, clock = self._lab, self._stage.clock
        if not lab.why_not_shaped:
            sent: dict[str, dict[str, int]] = {site: {} for site in lab.names.sites}
            for (sender, receiver), sent_bytes in (await asyncio.to_thread(lab.links.sent_bytes)).items():
                sent[sender][receiver] = sent_bytes
            self._stage.run.append(Counters(clock.now_s(), sent))
        await asyncio.to_thread(lab.raise_if_crashed)
        answered = [copy for copy in self._copies if copy.answer]
        accepted = [copy for copy in answered if copy.view and copy.view.promised]
        active = sum(not copy.over for copy in accepted)
        self._report(Progress(clock.now_s(), len(accepted), len(answered) - len(accepted), active, self._faults.struck))
