"""`duecast simulate`: a scenario on a virtual clock."""

from pathlib import Path
from typing import TYPE_CHECKING, Any, BinaryIO, TextIO

import click
import msgspec
from msgspec.structs import replace

from duecast.cli.options import EXISTING_FILE, json_option
from duecast.model.errors import Invalid
from duecast.model.scenario import Scenario, ScenarioLink, parse_scenario
from duecast.model.settings import Policy, Settings
from duecast.model.units import GBPS, TB, format_size, parse_rate_bps, parse_size_bytes

if TYPE_CHECKING:
    from duecast.simulator.summary import Summary


def _retired(_: click.Context, option: click.Parameter, value: object) -> None:
    """Older scripts may still pass these options."""
    if value:
        click.echo(f"{option.opts[0]} has no effect any more.", err=True)


@click.command()
@click.argument("file", metavar="SCENARIO", type=EXISTING_FILE)
@click.option("--history", type=click.File("wb", lazy=False), help="Write what happened here, for `duecast audit`.")
@click.option("--report", type=click.File("w", "utf-8", lazy=False), help="Write a page of HTML with plots here.")
@click.option(
    "--what-if",
    type=(str, str, str),
    multiple=True,
    metavar="A B RATE",
    help="Run it again with this link added, or at this rate, and compare. May be repeated.",
)
@click.option("--reserve", type=float, help="The share of each link that is never promised.")
@click.option("--elbow-room", type=float, hidden=True, expose_value=False, callback=_retired)
@click.option("--rounds", type=int, help="Rounds in a slot.")
@click.option("--chunk", metavar="SIZE", help="Default: a hundredth of what the slowest link carries in a slot.")
@click.option("--space", metavar="SIZE", help="What each site may store. Replicas then go when their request is over.")
@click.option("--congestion-prices", is_flag=True, hidden=True, expose_value=False, callback=_retired)
@click.option("--urgent-share", default=0.0, help="Policy: keep this share of each link for copies due within 3 h.")
@json_option
def simulate(
    file: Path,
    history: BinaryIO | None,
    report: TextIO | None,
    what_if: tuple[tuple[str, str, str], ...],
    space: str | None,
    as_json: bool,
    **tuning: Any,
) -> None:
    """Play a scenario against the real planner and controller decisions, on a virtual clock."""
    from duecast.simulator import summary

    scenario = parse_scenario(file.read_bytes())
    settings = _settings(scenario, **tuning)
    variants = {scenario.name: scenario} | {
        f"with {a}-{b} at {rate}": _with(scenario, a, b, rate) for a, b, rate in what_if
    }
    results, space_bytes = [], parse_size_bytes(space, "--space") if space else None
    for title, variant in variants.items():
        result, happened = summary.simulate(variant, settings, history if variant is scenario else None, space_bytes)
        click.echo(msgspec.json.encode(replace(result, scenario=title)) if as_json else _describe(title, result))
        results.append((title, variant, result, happened))
    if report:
        from duecast.simulator.report import Run, render

        report.write(render([Run(*each) for each in results]))


def _settings(scenario: Scenario, chunk: str | None, urgent_share: float, **given: float | None) -> Settings:
    given["chunk_bytes"] = parse_size_bytes(chunk, "--chunk") if chunk else None
    policy = Policy(urgent_share=urgent_share)
    return replace(scenario.settings(), policy=policy, **{k: v for k, v in given.items() if v is not None})


def _with(scenario: Scenario, a: str, b: str, rate: str) -> Scenario:
    link = ScenarioLink(a, b, parse_rate_bps(rate, "--what-if") / GBPS)
    changed = replace(scenario, links=(*(each for each in scenario.links if {each.a, each.b} != {a, b}), link))
    try:
        changed.topology()
    except Invalid as error:
        raise Invalid("--what-if", error.problem) from None
    return changed


def _describe(title: str, result: "Summary") -> str:
    def times(spread: dict[str, float]) -> str:
        return ", ".join(f"{name} {1000 * time_s:,.1f} ms" for name, time_s in spread.items())

    refusals = ", ".join(f"{count:,} {kind.replace('_', ' ')}" for kind, count in result.refusals.items())
    lines = {
        "On time": f"{result.on_time_tb:,} of {result.offered_tb:,} destination-TB",
        "Links carried": format_size(result.link_tb * TB),
        "Accepted": f"{result.accepted:,} of {result.requests:,}, at most {result.most_active:,} active",
        "Refused": refusals or "none",
        "Landed": ", ".join(f"{name} {share:.1%}" for name, share in result.share_landed.items()),
        "Missed": f"{result.missed_destinations:,} of {result.promised_destinations:,} destinations, "
        f"with {result.false_alarms:,} false alarms",
        "Answers": times(result.wait_s),
        "Replans": times(result.replan_s),
    }
    return "\n".join([title, *(f"  {name:14} {text}" for name, text in lines.items())])
