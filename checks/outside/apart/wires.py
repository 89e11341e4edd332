"""A site's ends of its links. `duecast machines shape` makes them, and we then speak to the kernel ourselves."""

import re
import socket
import subprocess
from pathlib import Path

from checks.outside.apart.kit import DUECAST, Kit
from checks.outside.record import LINKS, WIRE_BPS

_ETHERNET_BYTES, _QUEUE_BYTES = 14, 500_000
_BUCKET = "burst 62500 cburst 62500 quantum 62500"


class Wires:
    def __init__(self, kit: Kit, site: str, device: str, *, first: bool) -> None:
        """After a real reboot the shaping is gone, and is made again."""
        self._device = device
        neighbours = [a if b == site else b for a, b in LINKS if site in (a, b)]
        if first or not self._tc("class show"):
            rates = [f"--link={neighbour}={WIRE_BPS}bps" for neighbour in neighbours]
            subprocess.run(
                [*DUECAST, "machines", "shape", site, "--device", device, *rates], cwd=kit.folder, check=True
            )
        found = re.findall(r"flowid (\S+).*\n\s*match (\w+)/ffffffff at 16", self._tc("filter show"))
        by_address = {socket.inet_ntoa(bytes.fromhex(address)): name for name, address in found}
        self._classes = {name: by_address[socket.gethostbyname(kit.hosts[name])] for name in neighbours}
        has_ethernet = Path("/sys/class/net", device, "type").read_text().strip() == "1"
        self._uncounted_bytes = 0 if has_ethernet else _ETHERNET_BYTES

    def sent_bytes(self) -> dict[str, int]:
        """In Ethernet frames, which is what a link's rate counts."""
        found = re.findall(r"htb (\S+) .*\n Sent (\d+) bytes (\d+)", self._tc("class show"))
        counts = {name: int(size) + self._uncounted_bytes * int(packets) for name, size, packets in found}
        return {neighbour: counts[name] for neighbour, name in self._classes.items()}

    def set_rate(self, neighbour: str, rate_bps: int) -> str:
        """At 0 its queue takes no packet. Returns what the kernel then says of it."""
        name = self._classes[neighbour]
        self._tc("class change", f"classid {name} htb rate {rate_bps or WIRE_BPS}bit {_BUCKET}")
        self._tc("qdisc change", f"parent {name} bfifo limit {_QUEUE_BYTES if rate_bps else 1}")
        rate, dropped = re.findall(r"rate (\S+).*\n.*dropped (\d+)", self._tc("class show", f"classid {name}"))[0]
        return f"{rate}, {dropped} dropped"

    def _tc(self, verb: str, rest: str = "") -> str:
        command = ["tc", "-s", *verb.split(), "dev", self._device, *rest.split()]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
