"""One site's part in a replay: its users, and the evidence of its disk, its links and its clock."""

import asyncio
import math
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from duecast.audit.run import Counters
from duecast.config import split_address
from duecast.lab.machines.beacon import ASK_EVERY_S, Listener, Phase
from duecast.lab.machines.kit import Kit, Piece
from duecast.lab.machines.shaping import Shaper
from duecast.lab.machines.users import Receiver, Sender, Step, read_steps
from duecast.lab.records import append_line, clock_line
from duecast.lab.replay.stage import Stage

_NOTE_CLOCK_S = 1.0
_DISK_WORKERS = 2


async def play_site(kit: Kit, site: str, piece: Piece, shaper: Shaper | None) -> None:
    """Returns when the timekeeper ends the replay. Without a shaper there are no counters."""
    piece.folder.mkdir(parents=True, exist_ok=True)
    kit.layout.root(site).mkdir(parents=True, exist_ok=True)
    listener, address = Listener(site), split_address(kit.timekeeper_address)
    transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(lambda: listener, remote_addr=address)
    with closing(transport), ThreadPoolExecutor(_DISK_WORKERS) as disk_work:
        async with kit.client() as client, asyncio.TaskGroup() as tasks:
            asking = tasks.create_task(listener.keep_asking())
            clock = kit.miniature.clock(await listener.start, listener.now_s)
            stage = Stage(kit.layout, frozenset({site}), client, kit.miniature, clock, piece.run)
            await _Site(stage, site, piece, shaper, listener, disk_work).play()
            listener.phase = Phase.GONE
            await asyncio.sleep(4 * ASK_EVERY_S)  # said several times, since it may be lost
            asking.cancel()


class _Site:
    def __init__(
        self, stage: Stage, site: str, piece: Piece, shaper: Shaper | None, listener: Listener, disk: ThreadPoolExecutor
    ) -> None:
        self._stage, self._site, self._piece, self._shaper, self._listener = stage, site, piece, shaper, listener
        self._receiver, self._round_s = Receiver(stage, site, disk), stage.miniature.settings().round_s
        steps = read_steps(piece.steps)
        self._senders = [
            Sender(stage, request, number, disk, steps.get(request.id, Step(request.id)), piece.steps)
            for number, request in enumerate(stage.miniature.scenario.requests)
            if request.source == site
        ]

    async def play(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            chores = self._note_clock(), self._count_each_slot(), self._receive(), self._prompt(), self._send()
            running = [tasks.create_task(chore) for chore in chores]
            await self._listener.over.wait()
            for task in running:
                task.cancel()
        await self._count()
        await self._receiver.sweep()

    async def _send(self) -> None:
        async with asyncio.TaskGroup() as users:
            for sender in self._senders:
                users.create_task(sender.play())
        self._listener.phase = Phase.USERS_DONE

    async def _prompt(self) -> None:
        """Users look for themselves, since a thousand sites that all followed the events would be a load of its own."""
        while True:
            await asyncio.sleep(self._round_s)
            for sender in self._senders:
                sender.news.set()

    async def _receive(self) -> None:
        while True:
            await self._receiver.sweep()
            await asyncio.sleep(self._round_s / 2)

    async def _note_clock(self) -> None:
        while True:
            append_line(self._piece.record, clock_line(self._listener.now_s, time.time, self._listener.error_s()))
            await asyncio.sleep(_NOTE_CLOCK_S)

    async def _count_each_slot(self) -> None:
        clock, slot_s = self._stage.clock, self._stage.miniature.scenario.slot_s
        while True:
            await self._count()
            await clock.sleep_until((math.floor(clock.now_s() / slot_s) + 1) * slot_s)

    async def _count(self) -> None:
        if self._shaper:
            sent_bytes = await asyncio.to_thread(self._shaper.sent_bytes)
            self._stage.run.append(Counters(self._stage.clock.now_s(), {self._site: sent_bytes}))
