"""A planning worker: a process that holds a replica of the planner and runs one search at a time on it.

    python -m duecast.controller.planning.worker FD

starts the fork server. It loads the compiled kernels once, and then forks a worker for every socket that it is sent
over FD, so a new worker is up in milliseconds and shares the compiler's memory. All of them end when their sockets do.

A worker decides nothing. Whatever it finds is a proposal, which the leader validates against the real timetable.
"""

import gc
import logging
import os
import pickle
import signal
import socket
import struct
import sys
import time
from typing import BinaryIO, NamedTuple

from duecast.controller import collector
from duecast.controller.state_machine import warm_up
from duecast.controller.state_machine.tasks import Found, Search, results
from duecast.net.logs import log_to_stderr
from duecast.planner.replica import Replica

log = logging.getLogger("duecast.controller.planning.worker")

PROGRESS_S = 0.2
"""A worker that is searching says so this often, which tells a long search from a worker that hangs."""
NICENESS = 5
"""When cores are scarce, the thread that commits and renews the lease goes first."""
LENGTH = struct.Struct("<Q")


class Run(NamedTuple):
    """Tells a worker to run a search. A message of plain bytes is an update of its replica."""

    search: Search[object]
    now_s: float
    time_left_s: float
    is_suspect: bool
    """A worker has died in this search before, so this one says that it is alive before it begins."""


class Ready(NamedTuple):
    """A worker's first message."""

    pid: int


class Loaded(NamedTuple):
    """Follows a snapshot. The worker sends it back, which shows that it has applied all of that."""


class Progress(NamedTuple):
    """The worker is alive, and has nothing to show yet. It also comes just before a search's result."""

    searched_s: float


class Crashed(NamedTuple):
    """The search raised an exception. The worker exits, since its replica may be half changed."""

    error: str


def frame(message: object) -> bytes:
    payload = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
    return LENGTH.pack(len(payload)) + payload


class _Worker:
    def __init__(self, connection: socket.socket) -> None:
        self._connection, self._replica = connection, Replica()
        self._sent_s = 0.0

    def serve(self) -> None:
        self._send(Ready(os.getpid()))
        reader: BinaryIO = self._connection.makefile("rb")
        while header := reader.read(LENGTH.size):
            message = pickle.loads(reader.read(LENGTH.unpack(header)[0]))
            if isinstance(message, Run):
                self._search(message)
            elif isinstance(message, Loaded):
                self._send(message)
            else:
                self._replica.apply(message)

    def _search(self, run: Run) -> None:
        began_s = time.monotonic()

        def should_stop() -> bool:
            if time.monotonic() - self._sent_s > PROGRESS_S:
                self._send(Progress(time.monotonic() - began_s))
            return time.monotonic() - began_s > run.time_left_s

        self._sent_s = began_s
        if run.is_suspect:
            self._send(Progress(0.0))
        planner = self._replica.planner
        planner.advance(run.now_s)
        try:
            for result in results(run.search, planner, should_stop):
                if isinstance(result, Found):
                    self._send(Progress(time.monotonic() - began_s))
                if result is not None:
                    self._send(result)
                should_stop()
                planner.advance(run.now_s + time.monotonic() - began_s)
        except ConnectionError:
            raise
        except Exception as error:
            log.exception("a search ended in a bug")
            self._send(Crashed(repr(error)))
            raise SystemExit(1) from None

    def _send(self, message: object) -> None:
        self._connection.sendall(frame(message))
        self._sent_s = time.monotonic()


def serve_forks(control: socket.socket) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # the kernel reaps the workers
    for number in signal.SIGINT, signal.SIGHUP:  # those are meant for the controller
        signal.signal(number, signal.SIG_IGN)
    log_to_stderr()
    warm_up()
    gc.collect()
    gc.freeze()  # or a worker's first collection would copy every page
    while descriptors := socket.recv_fds(control, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as connection:
            if not os.fork():
                control.close()
                _work(connection)


def _work(connection: socket.socket) -> None:
    try:
        os.nice(NICENESS)
        with collector.bounded(lambda _: None):
            _Worker(connection).serve()
    except (ConnectionError, EOFError, pickle.UnpicklingError):
        pass  # the controller has gone, perhaps in the middle of a message
    except Exception:
        log.exception("a planning worker ended in a bug")
    finally:
        os._exit(0)


if __name__ == "__main__":
    from duecast.controller.planning import worker  # so that its messages are pickled under their real names

    worker.serve_forks(socket.socket(fileno=int(sys.argv[1])))
