"""Shapes one machine's links with `tc`: a class for each neighbour. Other traffic is left alone.

A class is chosen by the neighbour's address and either mover's port, since a site's machine may also run a controller.
"""

import json
import socket
import subprocess
from collections.abc import Iterator, Mapping

from duecast.config import Cluster
from duecast.lab.remote import LabError
from duecast.model.errors import Invalid

_FIRST_CLASS = 0x100
_QUEUE_S, _BURST_S = 0.2, 0.025
"""As in the lab: 250 kB and 31 kB at 10 Mbit/s."""
_LEAST_BYTES = 70_000
"""A queue must hold the largest segment that the kernel makes."""


class Shaper:
    def __init__(self, cluster: Cluster, site: str, device: str) -> None:
        self._cluster, self._site, self._device = cluster, site, device
        self._nominal_bps = cluster.topology.neighbours()[site]
        self._handles = {name: f"{_FIRST_CLASS + n:x}" for n, name in enumerate(sorted(self._nominal_bps))}

    def shape(self, rates_bps: Mapping[str, int]) -> None:
        """At the cluster file's rates, but for those given. Doing it again changes rates, and keeps the counters."""
        if strangers := rates_bps.keys() - self._nominal_bps.keys():
            raise Invalid("--link", f"{self._site} has no link to {min(strangers)!r}")
        if not all(rates_bps.values()):
            raise Invalid("--link", "a rate must be above zero; cut a link with a firewall")
        shaped = self._queues().keys() >= set(self._handles.values())
        if not shaped:
            self.clear()
        lines = [] if shaped else [f"qdisc add dev {self._device} root handle 1: htb"]
        for neighbour, rate_bps in (self._nominal_bps | dict(rates_bps)).items():
            lines += self._link(neighbour, rate_bps, with_filter=not shaped)
        _tc("-batch", "-", text="\n".join(lines) + "\n")

    def clear(self) -> None:
        if "1" in self._queues():
            _tc("qdisc", "del", "dev", self._device, "root")

    def sent_bytes(self) -> dict[str, int]:
        """The kernel's count for each neighbour, headers included."""
        queues = self._queues()
        if not queues.keys() >= set(self._handles.values()):
            raise LabError(f"{self._device} is not shaped for {self._site}; run `duecast machines shape` first")
        return {neighbour: queues[handle] for neighbour, handle in self._handles.items()}

    def _link(self, neighbour: str, rate_bps: int, with_filter: bool) -> Iterator[str]:
        where, handle = f"dev {self._device}", self._handles[neighbour]
        burst, limit = max(2000, round(rate_bps / 8 * _BURST_S)), max(_LEAST_BYTES, round(rate_bps / 8 * _QUEUE_S))
        bucket = f"rate {rate_bps}bit burst {burst} cburst {burst} quantum 1514"
        yield f"class replace {where} parent 1: classid 1:{handle} htb {bucket}"
        yield f"qdisc replace {where} parent 1:{handle} handle {handle}: bfifo limit {limit}"
        if with_filter:
            host, its_port = self._cluster.address_over_link(neighbour, self._site)
            _, own_port = self._cluster.address_over_link(self._site, neighbour)
            try:
                match = f"match ip dst {socket.gethostbyname(host)}/32"
            except OSError as error:
                raise Invalid("address", f"cannot find {neighbour}'s host {host!r}: {error}") from None
            for port in f"match ip dport {its_port} 0xffff", f"match ip sport {own_port} 0xffff":
                yield f"filter add {where} parent 1: protocol ip prio 1 u32 {match} {port} flowid 1:{handle}"

    def _queues(self) -> dict[str, int]:
        queues = json.loads(_tc("-json", "-statistics", "qdisc", "show", "dev", self._device))
        return {queue["handle"].rstrip(":"): queue["bytes"] for queue in queues}


def _tc(*arguments: str, text: str = "") -> str:
    try:
        done = subprocess.run(["tc", *arguments], input=text, capture_output=True, text=True, check=False)
    except FileNotFoundError:
        raise LabError("tc is not on the PATH; install iproute2") from None
    if done.returncode:
        raise LabError(f"tc: {' '.join(done.stderr.split())}")
    return done.stdout
