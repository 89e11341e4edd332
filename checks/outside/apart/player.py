"""The part of a machine that has a daemon. It dies with the machine's power, and is then simply started again."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path

from checks.outside.apart.beacon import Beacon
from checks.outside.apart.daemon import Daemon
from checks.outside.apart.disks import Disks, write_originals
from checks.outside.apart.evidence import Beat, Ended, Exited, Notebook, Started
from checks.outside.apart.kit import Kit
from checks.outside.apart.programme import SITES
from checks.outside.apart.strikes import Machine, change_disk, set_date, suffer
from checks.outside.apart.wires import Wires
from checks.outside.api import Api, open_session
from checks.outside.record import NEVER_S, RELAYS, Record
from checks.outside.trees import stored_bytes

BEAT_S = 0.25


async def play(kit: Kit, name: str, notebook: Notebook, device: str) -> None:
    first = not notebook.read(Started)
    clock, daemon = Beacon(kit, name, notebook), Daemon(kit, name, notebook.folder)
    wires = Wires(kit, name, device, first=first) if name in SITES else None
    if first:
        _prepare(kit, name, notebook)
        daemon.start(first=True)
        print("ready", flush=True)
    async with open_session(kit.doors()) as session, asyncio.TaskGroup() as tasks:
        api = Api(kit.doors(), session, Record("apart", kit.seed), tasks)
        here = Machine(kit, name, notebook, clock, daemon, wires, Disks(kit, name, notebook, clock, tasks), api)
        jobs = [tasks.create_task(clock.run())]
        await _join(here, first=first)
        endless = [_beat(here)]
        if name in SITES and name not in RELAYS:
            endless += [here.disks.follow_disk(), *(here.disks.follow_events(api, each) for each in api.urls)]
        strikes = [
            suffer(here, n, strike) for n, strike in enumerate(kit.programme.strikes) if name in strike.machines()
        ]
        jobs += map(tasks.create_task, endless + strikes)
        while clock.now() < clock.end_s:
            await asyncio.sleep(BEAT_S)
        for job in jobs:
            job.cancel()
    size_bytes = stored_bytes(kit.disk(name) / "store") if name in RELAYS else 0
    if problem := await daemon.stop():
        notebook.note(Exited(clock.now(), problem))
    notebook.note(Ended(clock.now(), size_bytes))


def _prepare(kit: Kit, name: str, notebook: Notebook) -> None:
    kit.disk(name).mkdir(parents=True)
    if name in SITES:
        write_originals(kit, name, notebook)
    _canary(kit, name).touch()
    os.sync()


async def _join(here: Machine, *, first: bool) -> None:
    """The date is set as NTP would, once a few exchanges have told the time."""
    while here.clock.zero_s == NEVER_S:
        await asyncio.sleep(0.02)
    await asyncio.sleep(1 if first else 0.2)
    set_date(here.clock)
    canary_bytes = _canary(here.kit, here.name).stat().st_size
    if not first:
        change_disk(here)
        await here.disks.look_after_restart()
        here.daemon.start()
    here.notebook.note(Started(here.clock.now(), canary_bytes))


async def _beat(here: Machine) -> None:
    """All machines read their counters at the same moments."""
    canary = _canary(here.kit, here.name)
    while True:
        await asyncio.sleep(BEAT_S - here.clock.now() % BEAT_S)
        began_s = here.clock.now()
        sent_bytes = await asyncio.to_thread(here.wires.sent_bytes) if here.wires else {}
        at_s = here.clock.now()
        with suppress(OSError), canary.open("ab") as file:
            file.write(b"x" * 4096)
        here.notebook.note(Beat(at_s, os.getloadavg()[0], canary.stat().st_size, sent_bytes, at_s - began_s))
        if (code := here.daemon.exit_code()) is not None:
            here.notebook.note(Exited(at_s, f"code {code}"))
            here.daemon.start()


def _canary(kit: Kit, name: str) -> Path:
    return kit.disk(name) / "canary"
