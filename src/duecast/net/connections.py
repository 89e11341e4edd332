"""The connections that one port has accepted, and what each caller may cost it.

* A connection is *anonymous* until it shows a certificate or a token. It gets one handshake, one short request, and
  half a minute.
* The connections share a bounded table. When that is full, the caller with the most loses its oldest, and all the
  anonymous ones count as one caller. Answers that a caller has not read count too.
* A known caller can be given a `Throttle`, which all of its connections share.
"""

import asyncio
import math
import ssl
import time
from collections import defaultdict
from collections.abc import Callable, Hashable

from duecast.model.fair_share import FairShare
from duecast.net.throttle import Throttle
from duecast.net.transport import MAX_UNSENT_BYTES, TlsTransport

ANONYMOUS_S = 30.0
ANONYMOUS_BYTES = 1 << 14
"""After this much, nothing more is read from an anonymous caller. Its headers must have shown a token by then."""


class Connections:
    def __init__(self, room: int) -> None:
        self._share = FairShare[Hashable](room)
        self._ends: dict[Hashable, Callable[[], object]] = {}
        self.throttles: defaultdict[str, Throttle] = defaultdict(Throttle)

    def put(self, caller: str | None, connection: Hashable, end: Callable[[], object], weight: int = 1) -> None:
        """Notes that the connection is in use. `end` is called if it ever has to make way for another."""
        self._ends[connection] = end
        for evicted in self._share.put(caller, connection, weight):
            self._ends.pop(evicted)()

    def discard(self, connection: Hashable) -> None:
        self._share.discard(connection)
        self._ends.pop(connection, None)

    def end_all(self) -> None:
        for end in list(self._ends.values()):
            end()


class Accepted(TlsTransport):
    """One accepted connection, whose handshake is done."""

    def __init__(self, secured: ssl.SSLSocket, protocol: asyncio.Protocol, connections: Connections) -> None:
        self._connections = connections
        self._throttle: Throttle | None = None
        certificate = secured.getpeercert()
        self.caller = str(certificate.get("subjectAltName")) if certificate else None
        super().__init__(secured, protocol)
        self._deadline = None if self.caller else self._loop.call_later(ANONYMOUS_S, self.abort)
        self._note_use()

    def throttle(self, caller: str) -> Throttle:
        """From now on the connection is this caller's, and is read only as fast as the caller's throttle allows."""
        if self._deadline:
            self._deadline.cancel()
        self.caller, self._throttle = caller, self._connections.throttles[caller]
        self._note_use()
        self._listen_again()
        return self._throttle

    def _note_use(self) -> None:
        if not self._closed:
            self._connections.put(self.caller, self, self.abort, 1 + self._unsent_bytes // MAX_UNSENT_BYTES)

    def _may_read(self) -> bool:
        wait_s = self._throttle.wait_s() if self._throttle else 0.0
        if self.caller is None and self._received_bytes >= ANONYMOUS_BYTES:
            wait_s = math.inf
        if wait_s:
            self._loop.remove_reader(self._socket.fileno())
        if 0 < wait_s < math.inf:
            self._loop.call_later(wait_s, self._listen_again)
        return not wait_s

    def _listen_again(self) -> None:
        if self._reading:
            self._loop.add_reader(self._socket.fileno(), self._read)
            self._read_what_tls_holds()

    def _read(self) -> None:
        if self._throttle is None:
            return super()._read()
        began_s = time.thread_time()
        super()._read()
        return self._throttle.charge(time.thread_time() - began_s)

    def _write(self) -> None:
        was_blocked = self._blocked
        super()._write()
        if self._throttle and (was_blocked or self._blocked):
            self._note_use()

    def _end(self, error: Exception | None) -> None:
        if self._deadline:
            self._deadline.cancel()
        self._connections.discard(self)
        super()._end(error)
