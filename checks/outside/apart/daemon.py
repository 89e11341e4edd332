"""One machine's daemon, started as an operator would start it."""

import asyncio
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import psutil

from checks.outside.apart.kit import DUECAST, Kit
from checks.outside.apart.programme import CONTROLLERS, MEMBERS

_STOP_S = 10.0


class Daemon:
    def __init__(self, kit: Kit, name: str, evidence: Path) -> None:
        self._kit, self._name, self._evidence = kit, name, evidence
        self._process: subprocess.Popen[bytes] | None = None

    def start(self, *, first: bool = False) -> None:
        if self._name in MEMBERS:
            arguments = ["ledger", self._name, *(["--bootstrap"] if first else [])]
        elif self._name in CONTROLLERS:
            arguments = ["controller", self._name]
        else:
            arguments = ["mover", self._name, "--record", str(self._evidence / "record.jsonl")]
        with (self._evidence / f"{self._name}.log").open("ab") as log:
            self._process = subprocess.Popen([*DUECAST, *arguments], cwd=self._kit.folder, stdout=log, stderr=log)

    def exit_code(self) -> int | None:
        """If it has ended unasked."""
        return self._process.poll() if self._process else None

    def send(self, number: signal.Signals) -> None:
        """To its children too."""
        if self._process:
            top = psutil.Process(self._process.pid)
            for each in top, *top.children(recursive=True):
                with suppress(psutil.NoSuchProcess):
                    each.send_signal(number)
            if number == signal.SIGKILL:
                self._process.wait()
                self._process = None

    async def stop(self) -> str:
        """Empty if it ended cleanly."""
        process, self._process = self._process, None
        assert process
        process.terminate()
        try:
            code = await asyncio.to_thread(process.wait, _STOP_S)
        except subprocess.TimeoutExpired:
            process.kill()
            return "ignored SIGTERM"
        return f"code {code} after SIGTERM" if code else ""
