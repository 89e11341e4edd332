"""Children forked from the keeper. Forking after the imports starts a mover in milliseconds, and shares its code."""

import asyncio
import gc
import os
import signal
import time
import traceback
from collections.abc import Callable, Collection, Coroutine
from contextlib import suppress
from pathlib import Path

from duecast.lab.namespaces import Namespace, die_with_parent
from duecast.net.logs import log_to_stderr
from duecast.net.tasks import until_signalled

_STDOUT, _STDERR = 1, 2


class Child:
    """Leads a process group of its own, so that a signal also reaches what it started, such as etcd."""

    def __init__(
        self, work: Callable[[], object], log: Path, namespace: Namespace | None = None, keep: Collection[int] = ()
    ) -> None:
        """Of the parent's file descriptors it holds only those in `keep`."""
        self._exit_code: int | None = None
        gc.freeze()  # or the child's first collection would copy every page
        self.pid = os.fork()
        if not self.pid:
            _run_child(work, log, namespace, keep)
        os.setpgid(self.pid, self.pid)

    def exit_code(self) -> int | None:
        """None while it runs."""
        if self._exit_code is None and os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            self.kill()
        return self._exit_code

    def send(self, number: signal.Signals) -> None:
        if self._exit_code is None:  # until it is reaped, no other process can have its number
            with suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def kill(self) -> None:
        self.send(signal.SIGKILL)
        self.wait()

    def wait(self) -> int:
        if self._exit_code is None:
            self._exit_code = os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1])
        return self._exit_code


def _run_child(work: Callable[[], object], log: Path, namespace: Namespace | None, keep: Collection[int]) -> None:
    code = 1
    try:
        die_with_parent()
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        if namespace:
            namespace.join()
        output = os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        kept = sorted({os.dup2(output, _STDOUT), os.dup2(output, _STDERR), *keep})
        for low, high in zip(kept, [*kept[1:], os.sysconf("SC_OPEN_MAX")], strict=True):
            os.closerange(low + 1, high)
        work()
        code = 0
    except Exception:  # noqa: BLE001 - whatever it was goes to the log, and the child ends
        os.write(_STDERR, traceback.format_exc().encode())
    finally:
        os._exit(code)  # never return into the parent's code


def run_daemon(daemon: Coroutine[None, None, None]) -> None:
    """As the `duecast` command would: log to stderr, and stop cleanly on SIGTERM."""
    log_to_stderr()
    asyncio.run(until_signalled(daemon))


def skew_clock(offset_s: float) -> None:
    """Linux has no namespace for the date, so this moves it for the Python code of this process."""
    true_ns = time.time_ns
    time.time_ns = lambda: true_ns() + round(offset_s * 1e9)
    time.time = lambda: time.time_ns() / 1e9
