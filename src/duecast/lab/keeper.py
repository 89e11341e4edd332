"""The keeper: the process that owns the lab's namespaces and is the parent of all its daemons.

It does what the `Lab` asks over a socket, one call at a time, and has one thread so that it can fork. When that
socket closes, for whatever reason, it kills its children and deletes their disks. That is the lab's only way of
ending, so Ctrl-C and kill -9 need no code of their own. Should the keeper be killed, the kernel kills its children.
"""

import resource
import shutil
import signal
import socket
import sys
import time
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

from duecast.config import Cluster, load_cluster
from duecast.lab.delay import carry_late
from duecast.lab.doors import serve_doors
from duecast.lab.layout import Layout, Names
from duecast.lab.namespaces import leave_host_mounts, leave_host_network
from duecast.lab.network import RIGHT_HARDWARE, WRONG_HARDWARE, Arc, Network
from duecast.lab.processes import Child, run_daemon, skew_clock
from duecast.lab.volumes import FileSystem, Volume, mount_store, unmount_store
from duecast.ledger.member import run_member
from duecast.model.topology import Link, Site, Topology
from duecast.mover.daemon import run_mover

_PROBE = Topology((Site("a"), Site("b")), (Link("a", "b", 10**7),))


def try_network() -> None:
    """Raises where links cannot be shaped."""
    leave_host_network()
    Network(_PROBE, [])


class Keeper:
    _layout: Layout
    _names: Names
    _cluster: Cluster

    def __init__(self) -> None:
        self._network: Network | None = None
        self._children: dict[str | Arc, Child] = {}
        self._leftovers: Path | None = None
        self._mounted: list[str] = []

    def settle(self, layout: Layout, names: Names, leftovers: Path) -> None:
        self._layout, self._names, self._leftovers = layout, names, leftovers

    def why_not_shaped(self) -> str | None:
        """A child tries, because a process that has left the host's network cannot go back."""
        log = self._layout.log("probe")
        failed = Child(try_network, log).wait()
        lines = log.read_text().splitlines()
        log.unlink()
        return "".join(lines[-1:]) or "the probe was killed" if failed else None

    def build_network(self, topology: Topology) -> tuple[dict[str, str], dict[str, str]]:
        """Returns each daemon's host within the lab, and the address of its door."""
        doors = {name: socket.create_server(("127.0.0.1", 0), backlog=4096) for name in self._names.daemons}
        leave_host_network()
        self._network = Network(topology, [*self._names.controllers, *self._names.members])
        hosts = {name: self._network.hosts[self._names.host(name)].address for name in doors}
        targets = {door: (hosts[name], self._names.port(name)) for name, door in doors.items()}
        keep = [door.fileno() for door in targets]
        self._children["(doors)"] = Child(
            lambda: run_daemon(serve_doors(targets)), self._layout.log("doors"), keep=keep
        )
        addresses = {name: f"127.0.0.1:{door.getsockname()[1]}" for name, door in doors.items()}
        for door in targets:
            door.close()
        return hosts, addresses

    def mount_stores(self, volumes: dict[str, Volume]) -> dict[str, FileSystem]:
        """Returns nothing if this user may not mount."""
        try:
            leave_host_mounts()
        except PermissionError:
            return {}
        self._mounted = list(volumes)
        return {site: mount_store(self._layout.store(site), volume) for site, volume in volumes.items()}

    def read_cluster_file(self) -> None:
        self._cluster = load_cluster(self._layout.daemons_file)

    def start(self, name: str, clock_offset_s: float, bootstrap: bool) -> None:
        def work() -> None:
            if clock_offset_s:
                skew_clock(clock_offset_s)
            self._run(name, bootstrap)

        namespace = self._network.hosts[self._names.host(name)].namespace if self._network else None
        self._children[name] = Child(work, self._layout.log(name), namespace)

    def _run(self, name: str, bootstrap: bool) -> None:
        """A controller's code is imported after the fork, so that movers do not carry the planner's compiler."""
        if name in self._names.members:
            run_daemon(run_member(self._cluster, name, bootstrap=bootstrap))
        elif name in self._names.controllers:
            from duecast.controller.daemon import run_controller

            run_daemon(run_controller(self._cluster, name))
        else:
            run_daemon(run_mover(self._cluster, name, record=self._layout.record(self._names.host(name))))

    def send(self, name: str, number: signal.Signals) -> None:
        self._children[name].send(number)

    def kill(self, name: str) -> float:
        """Returns the date just before the signal."""
        date_s = time.time()
        self._children[name].kill()
        return date_s

    def pid(self, name: str) -> int:
        return self._children[name].pid

    def exit_codes(self) -> dict[str, int | None]:
        return {name: self._children[name].exit_code() for name in self._names.daemons if name in self._children}

    def shape(self, arc: Arc, rate_bps: int) -> None:
        self._shaped().shape(arc, rate_bps)

    def set_wire(self, arc: Arc, cut: bool, delay_s: float, loss: float) -> None:
        network = self._shaped()
        network.address_frames(arc, WRONG_HARDWARE if cut or delay_s or loss else RIGHT_HARDWARE)
        if arc in self._children:
            self._children.pop(arc).kill()
        if (delay_s or loss) and not cut:
            work = partial(carry_late, network.hosts[arc[0]].device, delay_s, loss)
            self._children[arc] = Child(work, self._layout.log("delay"), network.hosts[arc[1]].namespace)

    def block_at_hub(self, arcs: set[Arc]) -> None:
        self._shaped().block_at_hub(arcs)

    def sent_bytes(self) -> dict[Arc, int]:
        return self._shaped().sent_bytes()

    def _shaped(self) -> Network:
        if not self._network:
            raise RuntimeError("this lab runs on loopback, where it has no links to act on")
        return self._network

    def clean_up(self) -> None:
        for child in self._children.values():
            child.send(signal.SIGKILL)
        for child in self._children.values():
            child.wait()
        for site in self._mounted:
            unmount_store(self._layout.store(site))
        if self._leftovers:
            shutil.rmtree(self._leftovers, ignore_errors=True)


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    keeper, lab = Keeper(), Connection(int(sys.argv[1]))
    try:
        with suppress(EOFError, ConnectionError):
            while True:
                method, arguments = lab.recv()
                try:
                    answer = [method(keeper, *arguments), None]
                except Exception as error:  # noqa: BLE001 - raised again in the caller's process
                    answer = [None, f"{method.__name__}: {error!r}"]
                lab.send(answer)
    finally:
        keeper.clean_up()
