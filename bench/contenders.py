"""Everyone in the comparison, and a cache of their outcomes, so that one can be measured again without the rest."""

from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial
from pathlib import Path

import msgspec

from bench.duecast_run import play_duecast
from bench.outcome import Contender, Outcome
from bench.peers.amoeba import Amoeba
from bench.peers.dartree import DaRTree
from bench.peers.dccast import DCCast, DDCCast
from bench.peers.world import play
from bench.workloads import workload

CONTENDERS: dict[str, Contender] = {
    "Duecast": play_duecast,
    "Duecast with an urgent share": partial(play_duecast, urgent_share=0.2),
    "DaRTree": partial(play, DaRTree),
    "DDCCast": partial(play, DDCCast),
    "DCCast": partial(play, DCCast),
    "Amoeba": partial(play, Amoeba),
    "Amoeba without rescheduling": partial(play, partial(Amoeba, reschedule=False)),
}


class Outcomes:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def get(self, workload_name: str, contender: str) -> Outcome | None:
        path = self._path(workload_name, contender)
        return msgspec.json.decode(path.read_bytes(), type=Outcome) if path.exists() else None

    def measure(self, runs: Iterable[tuple[str, str]], jobs: int) -> None:
        """Play each (workload, contender), and keep its outcome in place of any earlier one."""
        with ProcessPoolExecutor(jobs) as pool:
            started = {pool.submit(self._measure, *run): run for run in runs}
            for future in as_completed(started):
                future.result()
                print("Measured {} with {}.".format(*started[future]), flush=True)

    def _measure(self, workload_name: str, contender: str) -> None:
        outcome = CONTENDERS[contender](workload(workload_name))
        path = self._path(workload_name, contender)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.json.encode(outcome))

    def _path(self, workload_name: str, contender: str) -> Path:
        return self._folder / contender / f"{workload_name.replace('/', '_')}.json"
