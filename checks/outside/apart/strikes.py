"""What a machine does to itself. Each fault notes what shows that it hit."""

import asyncio
import os
import random
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from typing import NamedTuple

from checks.outside.apart.beacon import Beacon
from checks.outside.apart.daemon import Daemon
from checks.outside.apart.disks import Disks, sync
from checks.outside.apart.evidence import Notebook, Struck
from checks.outside.apart.kit import Kit
from checks.outside.apart.programme import FROM_OUTSIDE, LINK_FAULTS, SNAPSHOT_S, Strike
from checks.outside.apart.wires import Wires
from checks.outside.api import NO_ANSWER, Api
from checks.outside.record import RATE_BPS, SKEW_S, WIRE_BPS, Fault
from checks.outside.trees import flip_a_bit

_LATE_S = 15.0
"""A power loss may come this much later than the programme says."""


class Machine(NamedTuple):
    kit: Kit
    name: str
    notebook: Notebook
    clock: Beacon
    daemon: Daemon
    wires: Wires | None
    disks: Disks
    api: Api


async def suffer(here: Machine, number: int, strike: Strike) -> None:
    if strike.kind == "old" and strike.targets[0] == here.name:
        await _keep_old_disk(here, number, strike)
    if strike.kind in FROM_OUTSIDE or here.clock.now() > here.clock.zero_s + strike.at_s:
        return
    await here.clock.until(strike.at_s)
    fault = Fault(strike.kind, strike.harm, strike.targets, here.clock.now())
    if strike.kind.endswith("leader"):
        if not await _leads(here):
            return
        fault.kind, fault.targets = "freeze" if strike.kind == "frozen leader" else "kill", [here.name]
    here.notebook.note(Struck(fault.start_s, number, fault))
    await _DEEDS[fault.kind](here, fault, strike.lasts_s, here.kit.dice(number))
    fault.end_s = here.clock.now()
    here.notebook.note(Struck(fault.end_s, number, fault))


def change_disk(here: Machine) -> None:
    """After a power loss, if the programme says so."""
    store, now_s = here.kit.disk(here.name) / "store", here.clock.now()
    for number, strike in enumerate(here.kit.programme.strikes):
        due = 0 < now_s - here.clock.zero_s - strike.at_s < strike.lasts_s + _LATE_S
        done = any(line.number == number and line.fault.proof for line in here.notebook.read(Struck))
        if due and not done and strike.kind in ("empty", "old") and strike.targets[0] == here.name:
            shutil.rmtree(store)
            if strike.kind == "old":
                store.with_name("old").rename(store)
            os.sync()
            fault = Fault(strike.kind, strike.harm, [here.name], now_s, proof=f"back with an {strike.kind} disk")
            here.notebook.note(Struck(here.clock.now(), number, fault))


def set_date(clock: Beacon, error_s: float = 0.0) -> None:
    time.clock_settime(time.CLOCK_REALTIME, clock.now() + error_s)


async def _keep_old_disk(here: Machine, number: int, strike: Strike) -> None:
    if here.clock.now() < here.clock.zero_s + strike.at_s:
        await here.clock.until(strike.at_s - SNAPSHOT_S)
        disk, now_s = here.kit.disk(here.name), here.clock.now()
        here.notebook.note(Struck(now_s, number, Fault("old", strike.harm, [here.name], now_s)))
        here.daemon.send(signal.SIGSTOP)
        await asyncio.to_thread(subprocess.check_call, ["cp", "-a", f"{disk}/store", f"{disk}/old"])
        here.daemon.send(signal.SIGCONT)
        await asyncio.to_thread(os.sync)


async def _leads(here: Machine) -> bool:
    with suppress(*NO_ANSWER):
        async with here.api.session.get(here.api.urls[here.name].replace("/v1", "/healthz")) as reply:
            return bool((await reply.json())["leader"] == here.name)
    return False


async def _freeze(here: Machine, fault: Fault, lasts_s: float, dice: random.Random) -> None:
    here.daemon.send(signal.SIGSTOP)
    await asyncio.sleep(lasts_s)
    here.daemon.send(signal.SIGCONT)
    fault.proof = "it said that it led"


async def _kill(here: Machine, fault: Fault, lasts_s: float, dice: random.Random) -> None:
    here.daemon.send(signal.SIGKILL)
    await asyncio.sleep(lasts_s)
    here.daemon.start()
    fault.proof = "it said that it led"


async def _skew(here: Machine, fault: Fault, lasts_s: float, dice: random.Random) -> None:
    set_date(here.clock, dice.choice((-SKEW_S, SKEW_S)))
    await asyncio.sleep(lasts_s)
    if abs(error_s := time.time() - here.clock.now()) > SKEW_S / 2:
        fault.proof = f"its date was still {error_s:+.0f} s off at the end"
    set_date(here.clock)


async def _hurt_link(here: Machine, fault: Fault, lasts_s: float, dice: random.Random) -> None:
    """The other end does the same, by the same dice."""
    assert here.wires
    neighbour, times = fault.targets[0].replace(here.name, ""), 4 if fault.kind == "flapping" else 1
    for left in reversed(range(times)):
        before = here.wires.set_rate(neighbour, int(0.6 * RATE_BPS) if fault.kind == "40% lost" else 0)
        await asyncio.sleep(lasts_s / times - bool(left))
        fault.proof = f"the kernel at {here.name}: {before}; then {here.wires.set_rate(neighbour, WIRE_BPS)}"
        await asyncio.sleep(bool(left))


async def _fill_disk(here: Machine, fault: Fault, lasts_s: float, dice: random.Random) -> None:
    """Whatever the mover frees meanwhile is taken too."""
    ballast, until_s = here.kit.disk(here.name) / "ballast", here.clock.now() + lasts_s
    with ballast.open("wb") as file:
        while here.clock.now() < until_s:
            try:
                await asyncio.to_thread(os.posix_fallocate, file.fileno(), ballast.stat().st_size, 10**9)
            except OSError as error:
                fault.proof = str(error.strerror)
                await asyncio.sleep(0.1)
    ballast.unlink()


async def _change_source(here: Machine, fault: Fault, lasts_s: float, dice: random.Random) -> None:
    flips = (flip_a_bit(original, dice) for original in reversed(here.disks.published))
    if flip := next(filter(None, flips), None):
        await asyncio.sleep(lasts_s)
        flip.toggle()
        await asyncio.to_thread(sync, flip.path)
        fault.detail = fault.proof = ascii(flip.path)


async def _flip(here: Machine, fault: Fault, lasts_s: float, dice: random.Random) -> None:
    """It waits for something to hit."""
    for _ in range(20):
        if flip := await asyncio.to_thread(flip_a_bit, here.kit.disk(here.name) / "store", dice):
            fault.detail = fault.proof = ascii(flip.path)
            return
        await asyncio.sleep(0.25)


_DEEDS = dict.fromkeys(LINK_FAULTS, _hurt_link) | {
    "freeze": _freeze,
    "kill": _kill,
    "skew": _skew,
    "full disk": _fill_disk,
    "changed source": _change_source,
    "bit flip": _flip,
}
