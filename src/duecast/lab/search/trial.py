"""One seed, from the start of its lab to its verdict."""

import asyncio
import multiprocessing
import os
import shutil
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
from msgspec import Struct

from duecast.audit.no_faults import Intake, audit_no_faults
from duecast.audit.report import Row
from duecast.lab.lab import Lab
from duecast.lab.remote import LabError
from duecast.lab.search.users import Users
from duecast.lab.search.workload import TENANTS, Workload

_NICENESS = 10
"""Of the process that hashes replicas. It stands for users' machines, so it must not take a mover's CPU."""


class Verdict(Struct, frozen=True):
    seed: int
    checks: tuple[Row, ...] = ()
    intake: dict[str, Intake] = {}
    refusals: dict[str, int] = {}
    """How many of each kind."""
    longest_wait_s: float = 0.0
    file_system: str = ""
    crash: str = ""
    stolen_share: float = 0.0
    """Of the CPU time that a virtual machine wanted, the share that its host gave to others. It excuses nothing."""

    @property
    def failures(self) -> list[str]:
        """Empty if every promise was kept."""
        broken = [f"{row.check} ({row.violations:,}x): {example}" for row in self.checks for example in row.examples]
        return [self.crash, *broken] if self.crash else broken


def run_trial(workload: Workload, folder: Path, *, shaped: bool = True) -> Verdict:
    """Leaves the workload, the evidence, the events and every daemon's log in `folder`, which it empties first."""
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    (folder / "workload.json").write_bytes(msgspec.json.encode(workload))
    with (
        Lab(
            workload.topology,
            workload.settings,
            folder / "lab",
            shaped=shaped,
            space_bytes=workload.space_bytes,
            movers=workload.movers,
            volumes=workload.volumes,
            tenants=TENANTS,
        ) as lab,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), os.nice, (_NICENESS,)) as disk_work,
    ):
        users, crash = Users(lab, workload, disk_work), ""
        users.write_files()
        ticks = _cpu_ticks()
        try:
            lab.start()
            asyncio.run(users.play())
            lab.raise_if_crashed()
        except LabError as error:
            crash = str(error)
    busy, stolen = (now - before for now, before in zip(_cpu_ticks(), ticks, strict=True))
    evidence = users.evidence
    (folder / "evidence.json").write_bytes(msgspec.json.encode(evidence))
    (folder / "events.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(users.events))
    return Verdict(
        workload.seed,
        *audit_no_faults(evidence),
        refusals=dict(Counter(str(r.answer.refusal.kind) for r in evidence.requests if r.answer.refusal)),
        longest_wait_s=max((call.wait_s for call in evidence.calls if not call.may_be_slow), default=0.0),
        file_system=", ".join(sorted(set(lab.file_systems.values()))) or "one shared file system",
        crash=crash,
        stolen_share=stolen / max(1, busy + stolen),
    )


def _cpu_ticks() -> tuple[int, int]:
    """The busy and the stolen ones, since the machine started."""
    user, nice, system, _, _, hard, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    return user + nice + system + hard + soft, stolen
