"""`duecast lab`: a whole cluster on this machine, to play with, to replay a scenario on, or to watch."""

import re
import shutil
import time
from pathlib import Path
from typing import TYPE_CHECKING

import click

from duecast.cli.exits import Exit
from duecast.cli.options import EXISTING_FILE, FOLDER
from duecast.model.errors import Invalid
from duecast.model.scenario import parse_scenario
from duecast.model.units import format_duration, parse_duration_s

if TYPE_CHECKING:
    from duecast.lab.replay.player import Progress

_loopback_option = click.option("--loopback", is_flag=True, help="Use no namespaces, and leave the links unshaped.")


@click.group()
def lab() -> None:
    """Run a whole cluster on this machine, on links shaped by the kernel."""


@lab.command()
@click.argument("scenario", required=False, type=EXISTING_FILE)
@click.option("--slot", default="10s", show_default=True, metavar="DURATION", help="How often the plan is made anew.")
@click.option("--folder", type=FOLDER, help="Keep the logs here. Default: a temporary folder, deleted at the end.")
@_loopback_option
def up(scenario: Path | None, slot: str, folder: Path | None, loopback: bool) -> None:
    """Start a cluster, and run it until Ctrl-C.

    It has the backbone of SCENARIO, or else Halvorsen's 40 sites and 130 links. 100 Gbps becomes 10 Mbit/s.
    """
    from duecast.lab import guide
    from duecast.lab.scale import Miniature, halvorsen

    backbone = parse_scenario(scenario.read_bytes()) if scenario else halvorsen()
    if not (slot_s := parse_duration_s(slot, "--slot")):
        raise Invalid("--slot", "must be above zero")
    miniature = Miniature(backbone, backbone.slot_s / slot_s)
    with guide.started(miniature.topology(), miniature.settings(), folder, shaped=not loopback) as running:
        guide.show_way_in(running)
        guide.suggest_commands(running)
        while True:
            time.sleep(1)
            running.raise_if_crashed()


@lab.command()
@click.argument("scenario", type=EXISTING_FILE)
@click.option("--speedup", type=click.FloatRange(0, min_open=True), default=30, show_default=True, metavar="K")
@click.option("--history", type=click.Path(dir_okay=False, path_type=Path), help="Write the history here as well.")
@click.option("--run", "folder", type=FOLDER, help="The folder to leave for `duecast audit`. Default: HISTORY.run")
@click.option("--faults", type=click.IntRange(0), default=0, help="Add this many random faults.")
@click.option("--seed", type=int, default=1, show_default=True, help="Of the random faults.")
@_loopback_option
def replay(
    scenario: Path, speedup: float, history: Path | None, folder: Path | None, faults: int, seed: int, loopback: bool
) -> None:
    """Play a scenario with real bytes, and audit the run.

    Times and sizes are divided by K, and a TB is 100 MB to begin with. Exits with 1 if a promise was broken.
    """
    from duecast.audit import audit_run
    from duecast.audit.run import RunFolder
    from duecast.cli.audit import tell_verdict
    from duecast.lab import guide
    from duecast.lab.replay import player
    from duecast.lab.scale import Miniature

    miniature = Miniature(parse_scenario(scenario.read_bytes()), speedup)
    run = RunFolder(folder or Path(f"{history or scenario.stem}.run"))
    lab_folder = player.prepare(miniature, run)
    with guide.started(miniature.topology(), miniature.settings(), lab_folder, shaped=not loopback) as running:
        guide.show_way_in(running)
        player.replay(running, miniature, run, random_faults=faults, seed=seed, report=_show_progress)
    if history:
        history.parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(run.history, history)
    click.echo(f"\nThe run is in {run.path}.\n", err=True)
    tell_verdict(audit_run(run.path))


@lab.command()
@click.argument("seeds", nargs=-1, required=True)
@click.option("--jobs", type=click.IntRange(1), default=1, help="Seeds to run at once. Each wants four cores.")
@click.option("--short", is_flag=True, help="A little of every kind of use, as in the tests.")
@click.option("--folder", type=FOLDER, default="search.run", show_default=True, help="For the evidence of failures.")
@_loopback_option
def search(seeds: tuple[str, ...], jobs: int, short: bool, folder: Path, loopback: bool) -> None:
    """Play random legal workloads with no faults, and look for a broken promise.

    SEEDS are numbers, or ranges such as 1-200. Each takes about two minutes. Exits with 1 if any destination is late.
    """
    from duecast.lab import guide
    from duecast.lab.search import report

    numbers = dict.fromkeys(seed for text in seeds for seed in _parse_seeds(text))
    guide.compile_planner()
    verdicts = list(report.search(numbers, folder, jobs=jobs, short=short, shaped=not loopback))
    report.print_summary(verdicts)
    if any(verdict.failures for verdict in verdicts):
        raise SystemExit(Exit.ERROR)


def _parse_seeds(text: str) -> range:
    found = re.fullmatch(r"(\d{1,9})(?:-(\d{1,9}))?", text)
    if not found or not (seeds := range(int(found[1]), int(found[2] or found[1]) + 1)):
        raise Invalid("SEEDS", f"{text!r} is neither a number nor a range such as 1-200")
    return seeds


@lab.command()
@_loopback_option
def demo(loopback: bool) -> None:
    """Watch one copy land on many sites, and another be refused. Takes about two minutes."""
    from duecast.lab.demo import run_demo

    run_demo(shaped=not loopback)


def _show_progress(progress: "Progress") -> None:
    counts = f"{progress.accepted} accepted, {progress.active} of them under way; {progress.refused} refused"
    click.echo(f"{format_duration(max(0, progress.now_s)):>7}  {counts}; {progress.faults} faults", err=True)
