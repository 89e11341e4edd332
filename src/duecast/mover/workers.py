"""The threads and processes that handle a mover's bytes, while one process makes its decisions.

A *worker* is a blocking function that talks to the deciding process over a channel. It runs on a thread of that process
where there is little to do, and in a process of its own where there is much, since threads share one interpreter lock.

Processes are forked from a small *fork server*, which starts with the first of them: forking the mover itself would
copy its threads' locks and its sockets. They all die with the mover, however that ends.
"""

import asyncio
import ctypes
import gc
import importlib
import logging
import os
import pickle
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple, NoReturn, Protocol, TypeVar

log = logging.getLogger(__name__)
_T = TypeVar("_T")

MAX_SOCKETS = 250
"""For one worker. The kernel passes no more descriptors in one message."""
IDLE_S = 10.0
"""A process that has had no call for this long ends."""
BEAT_S, MAX_MISSED_BEATS, MAX_STARTING_BEATS = 0.5, 8, 60
"""A worker process that has stood still is killed. One that waits for a disk goes on beating."""
PRELOADED = ("duecast.mover.mover",)
_LENGTH_BYTES, _SET_PARENT_DEATH_SIGNAL = 4, 1


def cores() -> int:
    return len(os.sched_getaffinity(0))


class Channel(Protocol):
    """A worker's end of its connection to the deciding process."""

    def fileno(self) -> int:
        """Readable when `take` may have something."""

    def take(self) -> list[Any]:
        """The messages that have come, without waiting. Raises EOFError once the worker is to end."""

    def send(self, event: object) -> None:
        """Any of the worker's threads may call it."""


class Worker(Protocol):
    """The deciding process's end."""

    def send(self, message: object) -> None: ...

    def close(self) -> None:
        """Tells the worker to end. Its last events still come."""


Work = Callable[[Channel, list[socket.socket]], None]


class _Thread:
    """Both ends of the channel to a thread. Messages are not copied."""

    def __init__(self, work: Work, sockets: list[socket.socket], on_event: Callable[[Any], None]) -> None:
        self.channel = _ThreadChannel(asyncio.get_running_loop(), on_event)
        threading.Thread(target=self._run, args=(work, sockets), name="worker", daemon=True).start()

    def _run(self, work: Work, sockets: list[socket.socket]) -> None:
        try:
            work(self.channel, sockets)
        except Exception:
            log.exception("a worker failed")
        finally:
            self.channel.send(None)

    def send(self, message: object) -> None:
        self.channel.put(message)

    def close(self) -> None:
        self.channel.put(None)


class _ThreadChannel:
    def __init__(self, loop: asyncio.AbstractEventLoop, on_event: Callable[[Any], None]) -> None:
        self._loop, self._on_event = loop, on_event
        self._messages: deque[object] = deque()
        self._bell = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)

    def __del__(self, close: Callable[[int], None] = os.close) -> None:
        close(self._bell)

    def fileno(self) -> int:
        return self._bell

    def put(self, message: object) -> None:
        self._messages.append(message)
        os.eventfd_write(self._bell, 1)

    def take(self) -> list[Any]:
        with suppress(BlockingIOError):
            os.eventfd_read(self._bell)
        messages = [self._messages.popleft() for _ in range(len(self._messages))]
        if any(message is None for message in messages):
            raise EOFError
        return messages

    def send(self, event: object) -> None:
        with suppress(RuntimeError):  # the mover has stopped
            self._loop.call_soon_threadsafe(self._on_event, event)


def _frame(message: object) -> bytes:
    data = pickle.dumps(message)
    return len(data).to_bytes(_LENGTH_BYTES) + data


def _unframe(buffer: bytearray) -> list[Any]:
    """Takes the whole messages out of the buffer."""
    messages = []
    while len(buffer) >= (end := _LENGTH_BYTES + int.from_bytes(buffer[:_LENGTH_BYTES])):
        messages.append(pickle.loads(buffer[_LENGTH_BYTES:end]))
        del buffer[:end]
    return messages


class _Beat(NamedTuple):
    pid: int


class _Pulse:
    """Counts the beats that a process misses, and not the time, since the whole mover may have stood still."""

    def __init__(self, kill_server: Callable[[], None]) -> None:
        self._kill_server, self._pid, self.missed = kill_server, 0, 0

    def hear(self, beat: _Beat) -> None:
        self._pid, self.missed = beat.pid, 0

    def kill_if_still(self) -> bool:
        """Call after each wait of BEAT_S. If the process has never begun, the fork server is killed."""
        self.missed += 1
        if is_still := self.missed > (MAX_MISSED_BEATS if self._pid else MAX_STARTING_BEATS):
            log.warning("a worker process stands still, and is killed")
            with suppress(ProcessLookupError):  # its channel is still open, so its number is still its own
                os.kill(self._pid, signal.SIGKILL) if self._pid else self._kill_server()
        return is_still


class _Process(asyncio.Protocol):
    """The deciding process's end of the channel to another process."""

    _transport: asyncio.Transport

    def __init__(self, on_event: Callable[[Any], None], kill_server: Callable[[], None]) -> None:
        self._on_event, self._buffer, self._closed = on_event, bytearray(), False
        self._pulse = _Pulse(kill_server)

    def connection_made(self, transport: Any) -> None:
        self._transport = transport
        self._watch()

    def _watch(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(BEAT_S, self._watch)
        if self._pulse.kill_if_still():
            self._transport.abort()

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        for event in _unframe(self._buffer):
            if isinstance(event, _Beat):
                self._pulse.hear(event)
            else:
                self._on_event(event)

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()
        self._closed = True
        self._on_event(None)

    def send(self, message: object) -> None:
        if not self._closed and not self._transport.is_closing():
            self._transport.write(_frame(message))

    def close(self) -> None:
        if not self._closed:
            self._closed = True
            with suppress(OSError):
                self._transport.write_eof()


class _SocketChannel:
    def __init__(self, line: socket.socket) -> None:
        self.line, self._buffer, self._sending = line, bytearray(), threading.Lock()

    def fileno(self) -> int:
        return self.line.fileno()

    def take(self) -> list[Any]:
        with suppress(BlockingIOError):
            self._read(1 << 16, socket.MSG_DONTWAIT)
        return _unframe(self._buffer)

    def wait(self) -> Any:
        """The next message. Nothing beyond it is read."""
        while not (messages := _unframe(self._buffer)):
            known = len(self._buffer) >= _LENGTH_BYTES
            end = _LENGTH_BYTES + (int.from_bytes(self._buffer[:_LENGTH_BYTES]) if known else 0)
            self._read(min(end - len(self._buffer), 1 << 20), 0)
        return messages[0]

    def _read(self, size_bytes: int, flags: int) -> None:
        try:
            data = self.line.recv(size_bytes, flags)
        except ConnectionError:
            data = b""
        if not data:
            raise EOFError
        self._buffer += data

    def send(self, event: object) -> None:
        with self._sending, suppress(ConnectionError):  # the next read finds that the other end has gone
            self.line.sendall(_frame(event))


class _Pooled(_SocketChannel):
    """A caller's end of the channel to a process that answers calls. It raises EOFError once that is of no use."""

    def __init__(self, line: socket.socket, kill_server: Callable[[], None]) -> None:
        super().__init__(line)
        self._pulse = _Pulse(kill_server)
        line.settimeout(BEAT_S)

    def order(self, function: object) -> None:
        rest = memoryview(_frame(function))
        with suppress(ConnectionError):  # the next read finds that the other end has gone
            while rest:
                rest = rest[self._patiently(partial(self.line.send, rest)) :]
                self._pulse.missed = 0

    def answer(self) -> Any:
        while isinstance(message := self._patiently(self.wait), _Beat):
            self._pulse.hear(message)
        return message

    def _patiently(self, step: Callable[[], _T]) -> _T:
        while True:
            with suppress(TimeoutError):
                return step()
            if self._pulse.kill_if_still():
                raise EOFError


class Workers:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._server: tuple[subprocess.Popen[bytes], socket.socket] | None = None
        self._idle: list[_Pooled] = []
        self._calls = threading.Semaphore(cores())
        self._first_call: threading.Thread | None = None

    async def start(
        self, work: Work, sockets: list[socket.socket], on_event: Callable[[Any], None], *, apart: bool
    ) -> Worker:
        """The worker takes over the sockets, and has a process if it is `apart`. Its last event is None."""
        if not apart:
            return _Thread(work, sockets, on_event)
        line = self._fork(sockets)
        connect = asyncio.get_running_loop().create_unix_connection
        _, process = await connect(partial(_Process, on_event, self.close), sock=line)
        process.send(partial(_with_beats, work))
        return process

    def call(self, function: Callable[[], _T]) -> _T:
        """Runs a picklable function in another process, and blocks until it returns or raises. Any thread may call.

        As many run at once as there are cores. If the process is killed or stands still, this raises ChildProcessError.
        """
        with self._calls:
            while True:
                with self._lock:
                    reused = self._idle.pop() if self._idle else None
                channel = reused or _Pooled(self._fork([]), self.close)
                try:
                    if not reused:
                        channel.order(partial(_with_beats, _answer_calls))
                    channel.order(function)
                    channel.answer()  # it has begun. An idle process may have ended just before.
                    reused = None
                    result, error = channel.answer()
                    break
                except EOFError:
                    channel.line.close()
                    if not reused:
                        raise ChildProcessError(0, "a worker process was killed") from None
            with self._lock:
                self._idle.append(channel)
        if error:
            raise error
        return result  # type: ignore[no-any-return]

    def warm_up(self) -> None:
        """Starts the fork server, whose imports take a while, ahead of need."""
        with self._lock:
            self._server_line()

    def is_ready(self) -> bool:
        """Whether a call would begin at once. Asking starts the fork server, whose imports take a second or more."""

        def call() -> None:
            with suppress(OSError):
                self.call(int)

        with self._lock:
            if self._first_call is None:
                self._first_call = threading.Thread(target=call, name="worker", daemon=True)
                self._first_call.start()
            return not self._first_call.is_alive()

    def close(self) -> None:
        """Kills every process."""
        with self._lock:
            for channel in self._idle:
                channel.line.close()
            self._idle.clear()
            self._stop_server()

    def _stop_server(self) -> None:
        if self._server:
            (process, line), self._server = self._server, None
            line.close()
            process.kill()
            process.wait()

    def _server_line(self) -> socket.socket:
        if self._server is None or self._server[0].poll() is not None:
            self._stop_server()
            line, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
            code = f"import sys; sys.path[:] = {sys.path!r}; import {__name__} as it; it.serve_forks({far.fileno()})"
            with far:
                self._server = subprocess.Popen([sys.executable, "-c", code], pass_fds=[far.fileno()]), line
        return self._server[1]

    def _fork(self, sockets: Sequence[socket.socket]) -> socket.socket:
        line, far = socket.socketpair()
        try:
            with self._lock:
                socket.send_fds(self._server_line(), [b"."], [each.fileno() for each in (far, *sockets)])
        except OSError:
            line.close()
            raise
        finally:
            for each in far, *sockets:
                each.close()
        return line


def serve_forks(descriptor: int) -> None:
    """The fork server. It ends when the mover closes its line, and the kernel then kills its children."""
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGCHLD:  # the mover decides when its workers end
        signal.signal(number, signal.SIG_IGN)
    for module in PRELOADED:
        importlib.import_module(module)
    gc.freeze()  # or each child's first collection would copy every page
    line, server = socket.socket(fileno=descriptor), os.getpid()
    while descriptors := socket.recv_fds(line, 1, MAX_SOCKETS + 1)[1]:
        with suppress(OSError):  # there is no room for another process, and so that worker ends at once
            if not os.fork():
                line.close()
                _run_child(descriptors, server)
        for each in descriptors:
            os.close(each)
    os._exit(0)


def _run_child(descriptors: list[int], server: int) -> NoReturn:
    try:
        ctypes.CDLL(None).prctl(_SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
        if os.getppid() == server:
            line, *sockets = (socket.socket(fileno=each) for each in descriptors)
            channel = _SocketChannel(line)
            channel.wait()(channel, sockets)
    except EOFError:
        pass
    except Exception:  # noqa: BLE001 - whatever it was goes to the log, and the mover sees the worker end
        traceback.print_exc()
    finally:
        os._exit(0)


def _with_beats(
    work: Callable[[Any, list[socket.socket]], None], channel: Channel, sockets: list[socket.socket]
) -> None:
    def beat() -> None:
        while True:
            channel.send(_Beat(os.getpid()))
            time.sleep(BEAT_S)

    threading.Thread(target=beat, daemon=True).start()
    work(channel, sockets)


def _answer_calls(channel: _SocketChannel, _: list[socket.socket]) -> None:
    while True:
        channel.line.settimeout(IDLE_S)
        try:
            function = channel.wait()
        except TimeoutError:
            return
        channel.line.settimeout(None)
        channel.send(None)
        try:
            channel.send((function(), None))
        except Exception as error:  # noqa: BLE001 - it is raised in the caller
            channel.send((None, error))
