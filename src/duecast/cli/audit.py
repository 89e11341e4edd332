"""`duecast audit`: the verdict on a run, as tables or as JSON."""

from pathlib import Path

import click
import msgspec
from rich.console import Console
from rich.table import Column, Table
from rich.text import Text

from duecast.audit import Report, audit_history_file, audit_run
from duecast.audit.report import Score
from duecast.cli.exits import Exit
from duecast.cli.options import EXISTING_FILE, json_option
from duecast.model.errors import Invalid
from duecast.model.scenario import parse_scenario
from duecast.model.units import TB, format_duration, format_size

_COLOURS = {"kept": "green", "broken": "bold red", "no evidence": "dim"}


@click.command()
@click.argument("run", required=False, type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--scenario", type=EXISTING_FILE, help="The scenario of a simulated run.")
@click.option("--history", type=EXISTING_FILE, help="The history of a simulated run.")
@json_option
def audit(run: Path | None, scenario: Path | None, history: Path | None, as_json: bool) -> None:
    """Check a run against the promises, from outside, and score it.

    RUN is the folder that `duecast lab replay` leaves. Exits with 1 if a promise was broken.
    """
    if run and not scenario and not history:
        report = audit_run(run)
    elif scenario and history and not run:
        report = audit_history_file(parse_scenario(scenario.read_bytes()), history)
    else:
        raise Invalid("RUN", "give either the folder of a run, or both --scenario and --history")
    tell_verdict(report, as_json=as_json)


def tell_verdict(report: Report, *, as_json: bool = False) -> None:
    """Ends the command with an error if a promise was broken."""
    if as_json:
        click.echo(msgspec.json.encode(msgspec.structs.asdict(report) | {"broken": report.broken}))
    else:
        print_report(report)
    if report.broken:
        raise SystemExit(Exit.ERROR)


def print_report(report: Report) -> None:
    console = Console(highlight=False, markup=False)
    checks = Table("promise", "check", "evidence", "verdict", box=None, pad_edge=False)
    for row in report.checks:
        verdict = f"BROKEN {row.violations:,}x" if row.violations else row.verdict
        evidence = f"{row.examined:,} {row.unit}" if row.examined else ""
        checks.add_row(str(row.promise), row.claim, evidence, Text(verdict, _COLOURS[row.verdict]))
    console.print(checks, "")
    for row in report.checks:
        for example in row.examples:
            console.print(f"{row.claim}: {example}", style="red")
    _print_score(console, report.score)
    if report.broken:
        console.print(f"\n{report.scenario}: a promise was broken.", style=_COLOURS["broken"])
    else:
        console.print(f"\n{report.scenario}: no promise was broken.", style=_COLOURS["kept"])


def _print_score(console: Console, score: Score) -> None:
    wire = f", at {score.wire_per_payload:.3f} bytes on the wire for each one" if score.wire_per_payload else ""
    console.print(
        f"On time: {score.on_time_tb:,.0f} of {score.offered_tb:,.0f} destination-TB. "
        f"The links carried {format_size(score.link_tb * TB)}{wire}.\n"
        f"Answers: {score.accepted:,} yes, {score.refused:,} no "
        f"({_share(score.proven_refusals, score.refused)} with a valid proof).\n"
        f"Waits: {score.wait_p50_s:.3f} s at the median, {score.wait_p99_s:.3f} s at p99, "
        f"{score.wait_max_s:.3f} s at most.\n"
    )
    bands = _figures("requests", "asked", "accepted", "landed")
    for band in score.by_size + score.by_deadline:
        shares = _share(band.accepted, band.requests), _share(band.landed, band.requests)
        bands.add_row(band.name, f"{band.requests:,}", *shares)
    console.print(bands)
    console.print(
        f"\nMissed: {score.missed_destinations:,} of {score.promised_destinations:,} promised destinations. "
        f"False alarms: {score.false_alarms:,}."
    )
    misses = _figures("cause", "missed", "least notice", "median notice")
    for group in score.misses:
        notices = format_duration(group.least_notice_s), format_duration(group.median_notice_s)
        misses.add_row(group.cause, f"{group.destinations:,}", *notices)
    if score.misses:
        console.print(misses)


def _figures(title: str, *columns: str) -> Table:
    return Table(title, *(Column(name, justify="right") for name in columns), box=None, pad_edge=False)


def _share(part: int, whole: int) -> str:
    return f"{part / whole:.1%}" if whole else "-"
