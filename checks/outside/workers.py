"""Faults of a controller's planning workers, which are found as any operator would: in the tree of processes."""

import asyncio
import os
import random
import signal
from contextlib import suppress
from pathlib import Path

from duecast.lab import Lab
from duecast.lab.remote import LabError

WORKER_FAULTS = ("worker killed", "worker frozen", "all workers killed", "fork server killed")


async def strike_workers(lab: Lab, controller: str, kind: str, dice: random.Random) -> None:
    """Strikes, and returns when the fault is over."""
    with suppress(LabError, KeyError):
        servers = _children(lab.daemons.pid(controller))
        if not (workers := [pid for server in servers for pid in _children(server)]):
            return
        victims = {"all workers killed": workers, "fork server killed": servers}.get(kind, [dice.choice(workers)])
        _signal(victims, signal.SIGSTOP if kind == "worker frozen" else signal.SIGKILL)
        if kind == "worker frozen":
            await asyncio.sleep(dice.uniform(3, 20))
            _signal([pid for server in servers for pid in _children(server) if pid in victims], signal.SIGCONT)


def _children(pid: int) -> list[int]:
    found = []
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            if int(stat.read_text().rpartition(")")[2].split()[1]) == pid:
                found.append(int(stat.parent.name))
    return found


def _signal(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)
