"""Every machine sends every other a datagram ten times a second. The silences show whether a partition hit.

The users' machine answers with the time, so the evidence has one clock whatever date we give a machine.
"""

import asyncio
import json
import socket
import time

from checks.outside.apart.evidence import Notebook, Silence
from checks.outside.apart.kit import BEACON_PORT, Kit
from checks.outside.apart.programme import USERS
from checks.outside.record import NEVER_S

_SILENCE_S = 1.0


class Beacon(asyncio.DatagramProtocol):
    def __init__(self, kit: Kit, name: str, notebook: Notebook) -> None:
        self._name, self._notebook = name, notebook
        self._peers = [(socket.gethostbyname(host), BEACON_PORT) for peer, host in kit.hosts.items() if peer != name]
        self._heard: dict[str, float] = {}
        self._offset_s, self._doubt_s = time.time() - time.monotonic(), NEVER_S
        self.zero_s, self.end_s = NEVER_S, NEVER_S

    def now(self) -> float:
        return time.monotonic() + self._offset_s

    async def until(self, after_zero_s: float) -> None:
        while (left_s := self.zero_s + after_zero_s - self.now()) > 0:
            await asyncio.sleep(min(left_s, 0.1))

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        self._socket, _ = await loop.create_datagram_endpoint(lambda: self, local_addr=("0.0.0.0", BEACON_PORT))
        while True:
            for peer in self._peers:
                self._socket.sendto(json.dumps([self._name, time.monotonic()]).encode(), peer)
            await asyncio.sleep(0.1)

    def datagram_received(self, data: bytes, addr: tuple[str, int]) -> None:
        peer, sent_s, *times = json.loads(data)
        if times:
            self._set_clock(sent_s, *times)
            return
        if self._name == USERS:
            self._socket.sendto(json.dumps([USERS, sent_s, self.now(), self.zero_s, self.end_s]).encode(), addr)
        if (quiet_s := time.monotonic() - self._heard.get(peer, NEVER_S)) > _SILENCE_S:
            self._notebook.note(Silence(self.now() - quiet_s, peer, self.now()))
        self._heard[peer] = time.monotonic()

    def _set_clock(self, sent_s: float, time_s: float, zero_s: float, end_s: float) -> None:
        """By the quickest exchange. An old one counts for a little less each time, since clocks drift."""
        self._doubt_s += 1e-5
        if (round_trip_s := time.monotonic() - sent_s) < self._doubt_s:
            self._offset_s, self._doubt_s = time_s - sent_s - round_trip_s / 2, round_trip_s
        self.zero_s, self.end_s = zero_s, end_s
