"""A running cluster, as a test or a replay sees it."""

import secrets
import tempfile
import time
from collections.abc import Collection, Mapping
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Self, get_args

from duecast.client import AsyncClient, Client
from duecast.config import Role, load_cluster
from duecast.lab.daemons import Daemons
from duecast.lab.keeper import Keeper
from duecast.lab.layout import PEER_PORT, Blueprint, Layout, free_addresses, name_daemons, own_loopback_host
from duecast.lab.links import Links
from duecast.lab.remote import LabError, RemoteKeeper
from duecast.lab.volumes import Volume
from duecast.model.errors import Invalid, Unavailable
from duecast.model.settings import Settings
from duecast.model.topology import Topology
from duecast.net.certificates import issue

READY_S = 240.0
"""Long enough for a first start on two cores, when three controllers compile the planner at once."""


class Lab:
    """Making one lays out the files and the network; `start` runs the daemons; `close` or `with` ends it all."""

    def __init__(
        self,
        topology: Topology,
        settings: Settings,
        folder: Path | None = None,
        *,
        shaped: bool = True,
        controllers: int = 3,
        members: int = 3,
        workers: int | None = 3,
        space_bytes: Mapping[str, int] | None = None,
        movers: Mapping[str, int] = {},
        volumes: Mapping[str, Volume] = {},
        tenants: Collection[str] = (),
    ) -> None:
        """In a `folder` that is given, the logs and the movers' records outlive the lab. The disks never do.

        `movers` has their number at the sites that have several. Those of site `a` are `a`, `a.2`, `a.3` and so on.
        A site in `volumes` has its store on a file system of that size, or is only told to use no more space where
        nothing can be mounted. Its disk cannot be emptied or rolled back. Each of `tenants` has a submitter's token.
        """
        self.topology, self.settings = topology, settings
        self.names = name_daemons(topology, controllers, members, movers)
        self.tokens: dict[Role, str] = {role: secrets.token_hex(16) for role in get_args(Role)}
        self.tenant_tokens = {tenant: secrets.token_hex(16) for tenant in tenants}
        if folder and folder.exists() and any(folder.iterdir()):
            raise Invalid("folder", f"{folder} is not empty")
        with ExitStack() as self._ending:
            self._keeper = RemoteKeeper()
            self._ending.callback(self._keeper.close)
            self.layout = Layout(folder.absolute() if folder else Path(tempfile.mkdtemp(prefix="duecast-lab-")))
            self._keeper.ask(
                Keeper.settle, self.layout, self.names, self.layout.disks if folder else self.layout.folder
            )
            self.layout.create(self.names)
            self.why_not_shaped = self._keeper.ask(Keeper.why_not_shaped) if shaped else "as asked"
            """None if the kernel shapes the links. Otherwise the lab runs on loopback, with pacing alone."""
            self.file_systems = self._keeper.ask(Keeper.mount_stores, dict(volumes)) if volumes else {}
            """The kind of each volume that could be mounted."""
            space = {site: volume.size_bytes for site, volume in volumes.items() if site not in self.file_systems}
            space |= space_bytes or {}
            self._describe(
                Blueprint(self.layout, self.names, topology, settings, self.tokens, space, self.tenant_tokens, workers)
            )
            self.cluster = load_cluster(self.layout.cluster_file)
            self.daemons = Daemons(self._keeper, self.layout, self.names)
            self.links = Links(self._keeper, topology, self.names)
            self.client = self._ending.enter_context(Client.from_cluster(self.cluster, self.tokens["admin"]))
            self._ending = self._ending.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._ending.close()

    def start(self) -> None:
        for name in self.names.daemons:
            self.daemons.start(name)
        self.wait_ready()

    def wait_ready(self, sites: Collection[str] | None = None, timeout_s: float = READY_S) -> None:
        """Until a controller leads and has heard from `sites`, or else from every mover that is running."""
        give_up_s = time.monotonic() + timeout_s
        waiting_for = "a leading controller"
        while time.monotonic() < give_up_s:
            self.raise_if_crashed()
            with suppress(Unavailable):
                wanted = set(self.daemons.alive() if sites is None else sites)
                # A new leader takes a site to be up before it has heard from it.
                status = self.client.status()
                up = [site for site in status.sites if site.up and site.free_bytes is not None]
                heard = {site.name for site in up if not site.movers}
                heard |= {mover.name for site in up for mover in site.movers if mover.state != "away"}
                movers = *self.names.sites, *self.names.further_movers
                down = [name for name in movers if name in wanted and name not in heard]
                down += [
                    f"the speed test from {link.source} to {link.target}"
                    for link in status.links
                    if link.shown_bps == 0 and link.declared_bps and {link.source, link.target} <= wanted
                ]
                if not down:
                    return
                waiting_for = ", ".join(down[:8])
            time.sleep(max(0.1, len(self.names.sites) / 1000))  # a status lists every link
        raise LabError(f"still waiting for {waiting_for} after {timeout_s:.0f} s")

    def raise_if_crashed(self) -> None:
        for name in self.daemons.crashed():
            raise LabError(f"{name} has crashed. The end of its log:\n{self.log_tail(name)}")

    def reread_cluster_file(self) -> None:
        """Daemons that start from now on see what was changed in `layout.daemons_file`."""
        self._keeper.ask(Keeper.read_cluster_file)

    def leader(self) -> str:
        return self.client.status().leader

    def async_client(self, role: Role = "admin") -> AsyncClient:
        return AsyncClient.from_cluster(self.cluster, self.tokens[role])

    def environment(self, role: Role = "admin") -> dict[str, str]:
        """What the `duecast` command needs in order to use this lab."""
        return {"DUECAST_CLUSTER": str(self.layout.cluster_file), "DUECAST_TOKEN": self.tokens[role]}

    def log_tail(self, name: str, lines: int = 20) -> str:
        return "\n".join(self.layout.log(name).read_text(errors="replace").splitlines()[-lines:])

    def _describe(self, blueprint: Blueprint) -> None:
        if self.why_not_shaped:
            free = free_addresses(own_loopback_host())
            inside = outside = {name: next(free) for name in self.names.daemons}
            peers = {name: next(free) for name in self.names.members}
        else:
            hosts, outside = self._keeper.ask(Keeper.build_network, self.topology)
            inside = {name: f"{host}:{self.names.port(name)}" for name, host in hosts.items()}
            peers = {name: f"{hosts[name]}:{PEER_PORT}" for name in self.names.members}
        blueprint.write(self.layout.daemons_file, inside, peers)
        blueprint.write(self.layout.cluster_file, outside, peers)
        issue(load_cluster(self.layout.daemons_file))
        self._keeper.ask(Keeper.read_cluster_file)
