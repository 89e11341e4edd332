"""Statements of the documents that random load seldom reaches, tried one at a time through the command line."""

import random
from pathlib import Path

from checks.outside.drills import everyday, failures, runbooks
from checks.outside.drills.bench import Bench
from checks.outside.record import DRILLS, Record
from checks.outside.run import SETTINGS, TOPOLOGY, start_on_fast_wires
from duecast.lab import Lab

_DRILLS = (
    everyday.saying_no,
    everyday.doors,
    everyday.offers,
    everyday.waiting,
    everyday.damage,
    everyday.maintenance,
    runbooks.dead_site,
    runbooks.dead_relay,
    runbooks.rolling_restart,
    failures.hidden_loss,
    failures.lost_source,
    failures.unheard_trouble,
    failures.no_controller,
    failures.lost_quorum,
    everyday.stopping,
)


def run_drills(seed: int, folder: Path) -> Record:
    record = Record(DRILLS, seed)
    with Lab(TOPOLOGY, SETTINGS, folder, space_bytes={"d": everyday.SPACE_BYTES}) as lab:
        start_on_fast_wires(lab)
        for drill in _DRILLS:
            drill(Bench(lab, record, random.Random(f"{seed} {drill.__name__}")))
    return record
