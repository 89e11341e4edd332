"""What each machine is doing, sent to the timekeeper's machine while a replay runs.

    python -m bench.fleet.gauge HOST --kit KIT --readings FILE [--device DEVICE]

Run it on every machine. Only the timekeeper's writes FILE, which `bench.fleet.busiest` reads. Each also sends an empty
datagram to every machine that it may need, because some networks set a path up on demand and forget an idle one.
"""

import argparse
import random
import shutil
import socket
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from duecast.lab.machines.kit import TIMEKEEPER, Kit
from duecast.lab.machines.shaping import Shaper
from duecast.lab.records import append_line

PORT = 7399
EVERY_S = 5.0


class Reading(Struct, frozen=True):
    """Over the last EVERY_S."""

    site: str
    t: float
    busy: float
    """The share of all the machine's cores."""
    stolen: float
    disk_bytes: int
    sent_bps: dict[str, int]


class Gauge:
    def __init__(self, kit: Kit, host: str, device: str | None) -> None:
        rows = [line.split() for line in (kit.layout.folder / "machines.txt").read_text().splitlines()]
        host_of = {name: each for each, _, name in rows}
        hubs = {each for each, role, _ in rows if role != "mover"}
        site = next((name for each, role, name in rows if (each, role) == (host, "mover")), None)
        neighbours = {host_of[name] for name in kit.cluster.topology.neighbours()[site]} if site else set()
        peers = set(host_of.values()) if host in hubs else hubs | neighbours
        self.peers = [socket.gethostbyname(peer) for peer in peers - {host}]
        self.timekeeper = socket.gethostbyname(host_of[TIMEKEEPER])
        self._shaper = Shaper(kit.cluster, site, device) if site and device else None
        self._name, self._disk = site or host, kit.layout.folder
        self._before = self._count()

    def read(self) -> Reading:
        (before_s, ticks_before, sent_before), self._before = self._before, self._count()
        now_s, ticks, sent = self._before
        spent = [after - before for after, before in zip(ticks, ticks_before, strict=True)]
        idle, stolen = (spent[3] + spent[4]) / sum(spent), spent[7] / sum(spent)
        sent_bps = {name: round(8 * (sent[name] - sent_before[name]) / (now_s - before_s)) for name in sent}
        used_bytes = shutil.disk_usage(self._disk).used
        return Reading(self._name, round(time.time(), 1), round(1 - idle, 2), round(stolen, 2), used_bytes, sent_bps)

    def _count(self) -> tuple[float, Sequence[int], dict[str, int]]:
        ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
        return time.monotonic(), ticks, self._shaper.sent_bytes() if self._shaper else {}


def run(gauge: Gauge, readings: Path) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as port:
        port.bind(("", PORT))
        while True:
            random.shuffle(gauge.peers)
            for peer in gauge.peers:  # spread out, so that the gauges are no burst of their own
                port.sendto(b"", (peer, PORT))
                _listen(port, readings, time.monotonic() + EVERY_S / len(gauge.peers))
            port.sendto(msgspec.json.encode(gauge.read()), (gauge.timekeeper, PORT))


def _listen(port: socket.socket, readings: Path, until_s: float) -> None:
    with suppress(TimeoutError):
        while (left_s := until_s - time.monotonic()) > 0:
            port.settimeout(left_s)
            if data := port.recv(65536):
                append_line(readings, msgspec.Raw(data))
    port.settimeout(None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("host", help="as in the kit's machines.txt")
    parser.add_argument("--kit", type=Path, required=True)
    parser.add_argument("--readings", type=Path, required=True)
    parser.add_argument("--device", help="the shaped one")
    given = parser.parse_args()
    run(Gauge(Kit(given.kit), given.host, given.device), given.readings)


if __name__ == "__main__":
    main()
