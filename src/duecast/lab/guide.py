"""What the lab tells a person at a terminal."""

import shlex
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from rich.console import Console

from duecast.lab.files import write_noise
from duecast.lab.lab import Lab
from duecast.model.settings import Settings
from duecast.model.topology import Topology
from duecast.model.units import format_rate

console = Console(stderr=True, highlight=False, markup=False, soft_wrap=True)

_SAMPLE_BYTES = 30_000_000
_COMPILE = "from duecast.controller.state_machine import warm_up; warm_up()"


@contextmanager
def started(topology: Topology, settings: Settings, folder: Path | None, *, shaped: bool) -> Iterator[Lab]:
    begun_s = time.monotonic()
    with Lab(topology, settings, folder, shaped=shaped) as lab:
        rates = sorted({link.rate_bps for link in topology.links})
        rate = " to ".join(map(format_rate, dict.fromkeys((rates[0], rates[-1]))))
        console.print(f"{len(topology.sites)} sites, {len(topology.links)} links of {rate}", end=", ")
        if lab.why_not_shaped:
            console.print(f"NOT SHAPED ({lab.why_not_shaped}): all is on loopback, with pacing alone.", style="yellow")
        else:
            console.print("shaped by the kernel.")
        compile_planner()
        with console.status("Starting the daemons."):
            lab.start()
        daemons = f"{len(lab.names.members)} ledger members, {len(lab.names.controllers)} controllers and the movers"
        console.print(f"{daemons} are up after {time.monotonic() - begun_s:.0f} s. A slot is {settings.slot_s:g} s.")
        try:
            yield lab
        finally:
            console.print("Ending the lab. With many files on its disks that takes a while.", style="dim")


def compile_planner() -> None:
    """Does it once, rather than leave it to three controllers at the same time."""
    with console.status("Loading the planner. The first time it is compiled, which takes a minute or so."):
        subprocess.run([sys.executable, "-c", _COMPILE], check=False)


def show_way_in(lab: Lab) -> None:
    address = lab.cluster.file.controllers[0].address
    console.print(f"\nConsole: https://{address}/#token={lab.tokens['admin']}", style="bold")
    console.print("The certificate is the lab's own, so a browser warns once. For another terminal:\n", style="dim")
    for name, value in lab.environment().items():
        console.print(f"  export {name}={shlex.quote(value)}", style="cyan")
    console.print(f'  export PATH={shlex.quote(str(Path(sys.executable).parent))}:"$PATH"\n', style="cyan")


def suggest_commands(lab: Lab) -> None:
    source, *others = [site.name for site in lab.topology.sites if not site.relay]
    sample = write_noise(lab.layout.root(source) / "sample" / "noise.bin", _SAMPLE_BYTES).parent
    destinations = ",".join(others[:: max(1, len(others) // 6)])
    console.print("Then try:\n", style="dim")
    for command in "status", f"copy {source}:{shlex.quote(str(sample))} --to {destinations} --within 1h", "list":
        console.print(f"  duecast {command}", style="cyan")
    console.print(
        f"\nTo copy files of your own, put them in {lab.layout.root('SITE')}.\n"
        f"Copies land in {lab.layout.replicas('SITE')}.\n"
        f"The logs are in {lab.layout.log('').parent}. Ctrl-C ends the lab and deletes its disks."
    )
