"""Faults of daemons and their disks. A daemon is named like its site, its controller or its ledger member."""

import json
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from duecast.lab.keeper import Keeper
from duecast.lab.layout import Layout, Names
from duecast.lab.remote import LabError, RemoteKeeper


class Daemons:
    def __init__(self, keeper: RemoteKeeper, layout: Layout, names: Names) -> None:
        self._keeper, self._layout, self._names = keeper, layout, names
        self._clock_offsets_s: dict[str, float] = {}
        self._started: set[str] = set()
        self._killed: set[str] = set()
        self.killed_s: dict[str, float] = {}
        """The date of each one's last kill. On a busy machine that is well after it was asked for."""

    def start(self, name: str) -> None:
        """Returns at once; `Lab.wait_ready` waits for it to serve."""
        if name in self._started and self.running(name):
            raise LabError(f"{name} is already running")
        self._keeper.ask(Keeper.start, name, self._clock_offsets_s.get(name, 0.0), name not in self._started)
        self._started.add(name)
        self._killed.discard(name)

    def kill(self, name: str) -> None:
        """kill -9. Returns when it is dead."""
        self._killed.add(name)
        self.killed_s[name] = self._keeper.ask(Keeper.kill, name)

    def terminate(self, name: str) -> None:
        """Ask it to stop, as an operator would. Returns at once."""
        self._killed.add(name)
        self._keeper.ask(Keeper.send, name, signal.SIGTERM)

    def restart(self, name: str) -> None:
        self.kill(name)
        self.start(name)

    def freeze(self, name: str) -> None:
        self._keeper.ask(Keeper.send, name, signal.SIGSTOP)

    def wake(self, name: str) -> None:
        self._keeper.ask(Keeper.send, name, signal.SIGCONT)

    def skew_clock(self, name: str, offset_s: float) -> None:
        """Restart it with its date this far ahead. A mover's record gets a `clock` line, so that it can be read."""
        self.kill(name)
        self._clock_offsets_s[name] = offset_s
        if name in self._names.sites:
            with self._layout.record(name).open("a") as record:
                print(json.dumps({"event": "clock", "offset_s": offset_s}), file=record)
        self.start(name)

    def pid(self, name: str) -> int:
        return self._keeper.ask(Keeper.pid, name)

    def running(self, name: str) -> bool:
        return self._keeper.ask(Keeper.exit_codes).get(name, 0) is None

    def crashed(self) -> list[str]:
        """Those that ended though nobody asked them to."""
        codes = self._keeper.ask(Keeper.exit_codes)
        return [name for name, code in codes.items() if code is not None and name not in self._killed]

    def alive(self) -> list[str]:
        return [name for name, code in self._keeper.ask(Keeper.exit_codes).items() if code is None]

    def empty_disk(self, name: str) -> None:
        """Kills it first. A site also loses the files that it published."""
        self.kill(name)
        self._scrap_disk(name)
        self._layout.format_disk(name)

    def save_disk(self, name: str) -> None:
        """Take the copy that `roll_back_disk` goes back to. The daemon is frozen meanwhile."""
        shutil.rmtree(self._saved(name), ignore_errors=True)
        self.freeze(name)
        try:
            subprocess.run(["cp", "--archive", self._layout.disk(name), self._saved(name)], check=True)
        finally:
            self.wake(name)

    def roll_back_disk(self, name: str) -> None:
        """Kills it first, and uses up the copy."""
        self.kill(name)
        self._scrap_disk(name)
        self._saved(name).rename(self._layout.disk(name))

    def _scrap_disk(self, name: str) -> None:
        """In one step, since a user may be deleting or writing an original on it at this moment."""
        scrap = Path(tempfile.mkdtemp(prefix=".scrap-", dir=self._layout.disks))
        self._layout.disk(name).rename(scrap)
        shutil.rmtree(scrap, ignore_errors=True)

    def _saved(self, name: str) -> Path:
        return self._layout.disks / f".saved-{name}"
