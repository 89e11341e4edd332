"""The planning workers of one controller: their replicas, who gets one next, and what happens when one fails.

The naive way is to search on the thread that commits. Then every caller waits for every other caller's search, and
for repairs, and no bound on the wait can be given. So, as in Nomad, searches run in other processes, each on a replica
of the planner, and the leader only validates what they propose.

- **Replicas.** The pool follows the live state machine, on a standby too. Every worker gets the same stream of updates,
  and all that are outstanding before each search, so a search sees everything that was decided before it began.
- **Fairness.** Each caller has a queue. A free worker goes to the replan, and otherwise to the caller who has the
  fewest. No caller may take the last free one, so a flood leaves a worker idle for whoever comes next.
- **Floods.** A search that would wait too long behind its own caller's other searches is turned away at once.
- **Failures.** The search of a worker that dies runs again elsewhere. One that falls silent is raced by a second,
  and the first of the two to speak keeps the search. A worker holds nothing that is not in the leader.
"""

import asyncio
import logging
import math
import os
import pickle
import signal
import socket
import sys
import time
from collections import deque
from collections.abc import Callable, Hashable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import chain

from duecast.controller import timing
from duecast.controller.errors import Busy, Failed
from duecast.controller.planning import worker as protocol
from duecast.controller.state_machine.tasks import Found, Search
from duecast.controller.telemetry.metrics import Metrics
from duecast.net.tasks import first_to_end
from duecast.planner.replica import Feed
from duecast.planner.state import Planner

log = logging.getLogger(__name__)

REPLAN = None
"""Stands for the caller of the controller's own searches."""
WATCH_S = 0.1
SILENT_S = 5 * protocol.PROGRESS_S
"""A search whose worker has said nothing for this long is given to a second worker as well."""
HUNG_S = 15.0
"""A worker that has said nothing for this long in a search is killed. So is a fork server that has not forked."""
MAX_BACKLOG_BYTES = 256 << 20
"""A worker that leaves this much unread is killed. Its successor gets a snapshot instead."""
MAX_DEATHS = 3
"""A search that has outlived this many workers is taken to be what kills them."""
RESPAWN_S = 0.5
GATHER_S = 0.1
"""Workers that start within this time share a snapshot."""


def default_size() -> int:
    """One worker for each core. Two at least, so that one caller never has them all."""
    return max(2, len(os.sched_getaffinity(0)))


@dataclass(eq=False)
class Job:
    """One search. `deliver` gets its proposals and then its result, or an error instead of the result."""

    caller: Hashable
    search: Search[object]
    deadline_s: float
    """On the monotonic clock. The search is cut short there, and gives its result for having found nothing."""
    deliver: Callable[[object], None]
    again: bool = False
    """Its call has had a search already, and so its wait. It goes before its caller's others, and is never shed."""
    workers: list["_Worker"] = field(default_factory=list)
    begun: bool = False
    deaths: int = 0


@dataclass(eq=False)
class _Worker:
    pid: int
    writer: asyncio.StreamWriter
    updates: list[bytes] = field(default_factory=list)
    """Those that it has not been sent yet."""
    loaded: bool = False
    """It has applied a whole snapshot."""
    job: Job | None = None
    """What it is searching for. Unless it is among the job's workers, nobody wants the result any more."""
    began_s: float = 0.0
    heard_s: float = 0.0
    silent: bool = False
    """Its search is open to another worker, and it does not count as one of its caller's."""
    has_spoken: bool = False
    """It has been heard from since it was given its search."""
    searched_s: float = 0.0
    """By its own clock. Ours would count a pause of this thread too, and make an honest caller look like a flood."""

    def flush(self) -> None:
        if self.updates and not self.writer.is_closing():
            self.writer.write(b"".join(self.updates))
        self.updates.clear()

    def kill(self) -> None:
        if not self.writer.is_closing():  # while its socket is open it lives, so the number is still its own
            with suppress(ProcessLookupError):
                os.kill(self.pid, signal.SIGKILL)
            self.writer.transport.abort()


@dataclass
class _ForkServer:
    connection: socket.socket
    has_forked: bool = False
    """Until it has, it may be compiling, which takes minutes."""
    hangs: asyncio.Event = field(default_factory=asyncio.Event)


@dataclass
class _Queue:
    """One caller's searches."""

    waiting: deque[Job] = field(default_factory=deque)
    running: int = 0
    """The workers that search for this caller, other than silent ones."""
    usual_s: float = 0.0
    """A moving average of the time that its searches take."""


class Pool:
    def __init__(self, size: int, now_s: Callable[[], float], metrics: Metrics) -> None:
        self._size, self._now_s, self._metrics = size, now_s, metrics
        self._feed: Feed | None = None
        self.started = asyncio.Event()
        """The fork server has loaded the planner, so workers can be had at once."""
        self._fork_server: _ForkServer | None = None
        self._followed = asyncio.Event()
        self._workers: list[_Worker] = []
        self._idle: list[_Worker] = []
        """The one that searched last is at the end and goes first, since it has the fewest updates to catch up on."""
        self._queues: dict[Hashable, _Queue] = {}
        """The caller who was served longest ago comes first."""
        self._empty: asyncio.Queue[_Worker] = asyncio.Queue()
        """The workers that wait for a snapshot."""

    @property
    def pids(self) -> list[int]:
        """Of the workers that could run a search."""
        return [worker.pid for worker in self._workers if worker.loaded]

    @property
    def warm(self) -> bool:
        """Whether most workers could run a search."""
        return 2 * len(self.pids) > self._size

    @property
    def is_empty(self) -> bool:
        """Whether it has no worker at all, not even one that is still loading."""
        return not self._workers

    @property
    def waiting(self) -> int:
        return sum(len(queue.waiting) for queue in self._queues.values())

    def follow(self, planner: Planner) -> None:
        """From now on, search on replicas of this planner. Workers that hold another's are replaced."""
        if self._feed is None or self._feed.planner is not planner:
            for worker in self._workers if self._feed else ():
                worker.kill()
            self._feed = Feed(planner)
            self._followed.set()

    def has_backlog(self, caller: Hashable) -> bool:
        return caller in self._queues and bool(self._queues[caller].waiting)

    def start(self, job: Job) -> None:
        queue = self._queues.setdefault(job.caller, _Queue())
        (queue.waiting.appendleft if job.again else queue.waiting.append)(job)
        self._dispatch()
        self._shed(job.caller)

    def cancel(self, job: Job) -> None:
        """Nothing more is delivered for it."""
        self._stop_waiting(job)
        for worker in job.workers if job.deadline_s == math.inf else ():
            worker.kill()
        job.workers = []

    # Who goes next.

    def _stop_waiting(self, job: Job) -> None:
        if job.caller in self._queues and job in self._queues[job.caller].waiting:
            self._queues[job.caller].waiting.remove(job)

    def _start_again(self, job: Job) -> None:
        self._stop_waiting(job)
        job.again = True
        self.start(job)

    def _dispatch(self) -> None:
        while self._idle and (caller := self._next_caller()):
            queue = self._queues[caller[0]] = self._queues.pop(caller[0])
            job = queue.waiting.popleft()
            if job.deadline_s - time.monotonic() < min(queue.usual_s, timing.QUEUE_S / 2) and not job.again:
                job.deliver(Busy("no planning worker was free in time"))  # a search that is cut short helps nobody
            else:
                self._assign(job, self._idle.pop())

    def _next_caller(self) -> tuple[Hashable] | None:
        spare = len(self._idle) > 1
        callers = [
            (caller is not REPLAN, queue.running, position, caller)
            for position, (caller, queue) in enumerate(self._queues.items())
            if queue.waiting and (spare or not queue.running)
        ]
        return min(callers)[3:] if callers else None

    def _assign(self, job: Job, worker: _Worker) -> None:
        worker.job, worker.began_s = job, time.monotonic()
        worker.heard_s, worker.searched_s = worker.began_s, 0.0
        job.workers.append(worker)
        job.begun = True
        self._queues[job.caller].running += 1
        self._take_updates()
        worker.has_spoken = False
        run = protocol.Run(job.search, self._now_s(), job.deadline_s - worker.began_s, job.deaths > 0)
        worker.updates.append(protocol.frame(run))
        worker.flush()

    def _shed(self, caller: Hashable) -> None:
        """Turn away the newest of a caller's searches, until the rest can all begin in time."""
        queue, rivals = self._queues[caller], sum(bool(each.waiting or each.running) for each in self._queues.values())
        share = max(1, self._size - 1) / max(1, rivals)
        while caller is not REPLAN and (len(queue.waiting) - 1) * queue.usual_s > timing.QUEUE_S * share:
            if queue.waiting[-1].again:
                break
            queue.waiting.pop().deliver(Busy("this token asks more than its share of the planner can answer"))

    # What workers say.

    def _hear(self, worker: _Worker, message: object) -> None:
        job, worker.heard_s, worker.has_spoken = worker.job, time.monotonic(), True
        assert job, "a worker speaks only of its search"
        if isinstance(message, protocol.Progress):
            worker.searched_s = message.searched_s
        wanted = worker in job.workers
        if wanted and worker.silent:
            self._stop_waiting(job)
        if wanted:
            job.workers = [worker]
        self._set_silent(worker, silent=False)
        if isinstance(message, Found | protocol.Crashed):
            self._release(worker)
        if isinstance(message, protocol.Crashed):
            message = Failed(f"the search failed with {message.error}, and nothing was saved; see the controller's log")
        elif isinstance(message, Found):
            self._idle.append(worker)
            self._dispatch()
            self._shed(job.caller)
        if wanted and not isinstance(message, protocol.Progress):
            job.deliver(message)

    def _set_silent(self, worker: _Worker, *, silent: bool) -> None:
        assert worker.job
        self._queues[worker.job.caller].running += worker.silent - silent
        worker.silent = silent

    def _release(self, worker: _Worker) -> None:
        if job := worker.job:
            self._set_silent(worker, silent=False)
            queue, took_s = self._queues[job.caller], worker.searched_s
            self._metrics.searched(took_s)
            queue.running, queue.usual_s = queue.running - 1, queue.usual_s + (took_s - queue.usual_s) / 8
            job.workers, worker.job = [each for each in job.workers if each is not worker], None

    def _bury(self, worker: _Worker) -> None:
        worker.kill()
        self._workers.remove(worker)
        with suppress(ValueError):
            self._idle.remove(worker)
        orphan = worker.job if _is_last_hope(worker) else None
        self._release(worker)
        if orphan:
            log.warning("planning worker %d ended in the middle of a search", worker.pid)
            orphan.deaths += worker.has_spoken or not orphan.deaths  # or it may have died with the one before
            if orphan.deaths < MAX_DEATHS or orphan.caller is REPLAN:
                self._start_again(orphan)
            else:
                self.cancel(orphan)
                orphan.deliver(Busy("the planning workers keep ending"))

    # The processes.

    async def run(self) -> None:
        """Keeps the workers running until it is cancelled."""
        keepers = (self._keep_worker() for _ in range(self._size))
        await first_to_end(self._keep_fork_server(), self._watch(), self._load(), *keepers)

    async def _keep_fork_server(self) -> None:
        """The workers outlive it, since its successor takes seconds to load the planner."""
        while True:
            ours, theirs = socket.socketpair()
            with ours:
                with theirs:
                    command = "-m", protocol.__name__, str(theirs.fileno())
                    process = await asyncio.create_subprocess_exec(sys.executable, *command, pass_fds=[theirs.fileno()])
                self._fork_server = server = _ForkServer(ours)
                try:
                    await first_to_end(process.wait(), server.hangs.wait())
                finally:
                    self._fork_server = None
                    with suppress(ProcessLookupError):
                        process.kill()
                    await process.wait()
            log.warning("the planning workers' fork server ended or hangs, and is started again")
            await asyncio.sleep(RESPAWN_S)

    async def _keep_worker(self) -> None:
        while True:
            began_s = time.monotonic()
            if server := self._fork_server:
                ours, theirs = socket.socketpair()
                with theirs, suppress(ConnectionError):
                    socket.send_fds(server.connection, [b"+"], [theirs.fileno()])
                reader, writer = await asyncio.open_unix_connection(sock=ours, limit=1 << 20)
                try:
                    with suppress(ConnectionError, asyncio.IncompleteReadError):
                        await self._serve(server, reader, writer)
                except TimeoutError:
                    server.hangs.set()
                finally:
                    writer.transport.abort()
            await asyncio.sleep(began_s + RESPAWN_S - time.monotonic())

    async def _serve(self, server: _ForkServer, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def receive() -> object:
            (size,) = protocol.LENGTH.unpack(await reader.readexactly(protocol.LENGTH.size))
            return pickle.loads(await reader.readexactly(size))

        ready = await asyncio.wait_for(receive(), HUNG_S if server.has_forked else None)
        assert isinstance(ready, protocol.Ready)
        server.has_forked = True
        self.started.set()
        await self._followed.wait()
        self._workers.append(worker := _Worker(ready.pid, writer))
        try:
            self._empty.put_nowait(worker)
            await receive()
            worker.loaded = True
            self._idle.insert(0, worker)
            self._dispatch()
            while True:
                self._hear(worker, await receive())
        finally:
            self._bury(worker)

    async def _load(self) -> None:
        """Sends new workers a snapshot in slices, one for all that start together, since making it takes our thread.

        Updates go on meanwhile, and each is at least as new as what came before it.
        """
        while True:
            workers = [await self._empty.get()]
            await asyncio.sleep(GATHER_S)
            workers += [self._empty.get_nowait() for _ in range(self._empty.qsize())]
            assert self._feed
            for part in chain(self._feed.snapshot(), [protocol.Loaded()]):
                if all(worker.writer.is_closing() for worker in workers):
                    break
                self._take_updates()
                framed = protocol.frame(part)
                for worker in workers:
                    worker.updates.append(framed)
                    worker.flush()
                await asyncio.sleep(0.001)

    def _take_updates(self) -> None:
        if self._feed and (update := self._feed.take()):
            framed = protocol.frame(update)
            for worker in self._workers:
                worker.updates.append(framed)

    async def _watch(self) -> None:
        while True:
            asleep_s = time.monotonic()
            await asyncio.sleep(WATCH_S)
            overslept_s = time.monotonic() - asleep_s - WATCH_S  # if we were held up, the silence was ours
            self._take_updates()
            for worker in self._workers:
                worker.flush()
                worker.heard_s += overslept_s
                self._check(worker, time.monotonic() - worker.heard_s if worker.job else 0.0)

    def _check(self, worker: _Worker, silent_s: float) -> None:
        if silent_s > HUNG_S or worker.writer.transport.get_write_buffer_size() > MAX_BACKLOG_BYTES:
            log.warning("planning worker %d hangs, and is replaced", worker.pid)
            worker.kill()
        elif worker.job and silent_s > SILENT_S and not worker.silent:
            self._set_silent(worker, silent=True)
            if _is_last_hope(worker):
                self._start_again(worker.job)
            self._dispatch()


def _is_last_hope(worker: _Worker) -> bool:
    """Whether its search is still wanted, and every other worker that has it is silent."""
    workers = worker.job.workers if worker.job else []
    return worker in workers and all(each.silent for each in workers if each is not worker)
