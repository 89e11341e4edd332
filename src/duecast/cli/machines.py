"""`duecast machines`: replay a scenario on separate machines. See docs/machines.md."""

import asyncio
import shutil
from collections.abc import Coroutine
from pathlib import Path

import click

from duecast.cli.options import EXISTING_FILE, FOLDER, cluster_option, find_cluster
from duecast.model.errors import DuecastError, Invalid, ungrouped
from duecast.model.scenario import parse_scenario
from duecast.model.units import parse_rate_bps, parse_size_bytes
from duecast.net.tasks import until_signalled

_kit_option = click.option("--kit", "folder", type=FOLDER, required=True, help="The folder that every machine gets.")
_pieces_option = click.option("--pieces", type=FOLDER, required=True, help="The folder for the evidence.")


@click.group()
def machines() -> None:
    """Replay a scenario on separate machines, and audit it."""


@machines.command()
@click.argument("scenario", type=EXISTING_FILE)
@click.option(
    "--hosts", type=EXISTING_FILE, required=True, help="Of the timekeeper, 3 members, 3 controllers and the sites."
)
@click.option("--speedup", type=click.FloatRange(0, min_open=True), default=1, show_default=True, metavar="K")
@click.option("--port", type=click.IntRange(1, 65000), default=7400, show_default=True, help="The first on each host.")
@click.option("--space", metavar="SIZE", help="What each site may store. Default: its disk.")
@_kit_option
def kit(scenario: Path, hosts: Path, speedup: float, port: int, space: str | None, folder: Path) -> None:
    """Write the cluster file and certificates for a scenario's backbone."""
    from duecast.lab.machines.kit import make_kit
    from duecast.lab.scale import Miniature

    miniature = Miniature(parse_scenario(scenario.read_bytes()), speedup)
    make_kit(folder, miniature, hosts.read_text().split(), port, parse_size_bytes(space, "--space") if space else None)
    click.echo(f"Copy {folder} to every machine. {folder / 'machines.txt'} says what runs where.")


@machines.command()
@click.argument("site")
@click.option("--device", required=True, help="The network device that leads to its neighbours.")
@click.option("--link", "links", multiple=True, metavar="NEIGHBOUR=RATE", help="Not the file's rate. May be repeated.")
@click.option("--clear", is_flag=True, help="Take the shaping away.")
@cluster_option
def shape(site: str, device: str, links: tuple[str, ...], clear: bool, cluster_file: Path | None) -> None:
    """Limit what this machine sends to each neighbour to the link's rate.

    Needs root, and replaces the device's queueing discipline.
    """
    from duecast.lab.machines.shaping import Shaper

    if site not in (cluster := find_cluster(cluster_file)).sites:
        raise Invalid("site", f"{site!r} is not in {cluster.path}")
    rates_bps = {name: parse_rate_bps(rate, "--link") for name, _, rate in (link.partition("=") for link in links)}
    shaper = Shaper(cluster, site, device)
    shaper.clear() if clear else shaper.shape(rates_bps)


@machines.command()
@click.argument("site")
@_kit_option
@_pieces_option
@click.option("--device", help="The shaped device, whose counters are then part of the evidence.")
def play(site: str, folder: Path, pieces: Path, device: str | None) -> None:
    """Play a site's users, beside its mover. Started again, it carries on."""
    from duecast.lab.machines.kit import Kit, Piece
    from duecast.lab.machines.shaping import Shaper
    from duecast.lab.machines.site import play_site

    (kit := Kit(folder)).check_site(site)
    _run(play_site(kit, site, Piece(pieces, site), Shaper(kit.cluster, site, device) if device else None))


@machines.command()
@_kit_option
@_pieces_option
def timekeeper(folder: Path, pieces: Path) -> None:
    """Start the replay when every machine is ready, and return when it is over."""
    from duecast.lab.machines.kit import TIMEKEEPER, Kit, Piece
    from duecast.lab.machines.timekeeper import keep_time

    _run(keep_time(Kit(folder), Piece(pieces, TIMEKEEPER), click.echo))


@machines.command()
@_kit_option
@_pieces_option
@click.option("--faults", type=EXISTING_FILE, help="The faults that you injected, as JSON lines with Unix times.")
@click.option("--run", "path", type=FOLDER, required=True, help="The folder to leave for `duecast audit`.")
@click.option("--history", type=click.Path(dir_okay=False, path_type=Path), help="Write the history here as well.")
def gather(folder: Path, pieces: Path, faults: Path | None, path: Path, history: Path | None) -> None:
    """Merge every machine's evidence, and audit the run. Exits with 1 if a promise was broken."""
    from duecast.audit import audit_run
    from duecast.audit.run import RunFolder
    from duecast.cli.audit import tell_verdict
    from duecast.lab.machines.gather import gather
    from duecast.lab.machines.kit import Kit

    error_s = gather(Kit(folder), pieces, faults, run := RunFolder(path))
    if history:
        shutil.copyfile(run.history, history)
    click.echo(f"The run is in {path}. Every site knew the time to within {error_s * 1000:.1f} ms.\n", err=True)
    tell_verdict(audit_run(path))


def _run(part: Coroutine[object, object, None]) -> None:
    try:
        with ungrouped(DuecastError, OSError):
            asyncio.run(until_signalled(part))
    except (DuecastError, OSError) as error:
        raise DuecastError(str(error)) from None
