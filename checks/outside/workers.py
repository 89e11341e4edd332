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
        pid = lab.daemons.pid(controller)
        servers, workers = processes_of(pid)
        if not workers:
            return
        victims = {"all workers killed": workers, "fork server killed": servers}.get(kind, [dice.choice(workers)])
        signal_all(victims, signal.SIGSTOP if kind == "worker frozen" else signal.SIGKILL)
        if kind == "worker frozen":
            await asyncio.sleep(dice.uniform(3, 20))
            signal_all([each for each in processes_of(pid)[1] if each in victims], signal.SIGCONT)


def processes_of(controller: int) -> tuple[list[int], list[int]]:
    """The fork server and the workers, which are all else in the controller's process group."""
    servers: list[int] = []
    workers: list[int] = []
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            pid, (state, parent, group, *_) = int(stat.parent.name), stat.read_text().rpartition(")")[2].split()
            if int(group) == controller != pid and state != "Z":
                (servers if int(parent) == controller else workers).append(pid)
    return servers, workers


def signal_all(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)
