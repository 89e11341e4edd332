"""Whether every promise is safe, and what is wrong with the backbone, on one screen."""

from collections.abc import Sequence

import click
from rich.console import RenderableType
from rich.text import Text

from duecast.cli import screens, words
from duecast.cli.exits import Exit
from duecast.cli.requests import first_requests, request_table
from duecast.cli.session import Session, connected
from duecast.model.api import LinkView, RequestView, Status
from duecast.model.units import format_duration, format_rate, format_size

MOST_ROWS = 10


@click.command()
@click.option("--sites", "all_sites", is_flag=True, help="List every site too.")
@click.option("--links", "all_links", is_flag=True, help="List every link too.")
@connected
async def status(session: Session, all_sites: bool, all_links: bool) -> Exit:
    """Say whether every promise is safe, and what is down or slow.

    Ends with code 4 if any promise will be missed.
    """
    now = await session.client.status()
    troubled: list[RequestView] = []
    if (now.at_risk or now.will_miss) and not session.as_json:
        for state in "will_miss", "at_risk":
            troubled += (await first_requests(session, MOST_ROWS - len(troubled), state))[0]
    session.answer(now, *describe(now, troubled, all_sites=all_sites, all_links=all_links))
    return Exit.WILL_MISS if now.will_miss else Exit.OK


def describe(now: Status, troubled: Sequence[RequestView], *, all_sites: bool, all_links: bool) -> list[RenderableType]:
    down = [site.name for site in now.sites if not site.up]
    slow = [link for link in now.links if link.declared_bps < link.nominal_bps]
    capacity_bps = sum(link.declared_bps for link in now.links)
    used_bps = sum(link.load * link.declared_bps for link in now.links)
    reduced = len({frozenset((link.source, link.target)) for link in slow})
    parts: list[RenderableType] = [
        _headline(now),
        words.facts(
            ("leader", f"{now.leader}, term {now.term}, at {words.when(now.now)}"),
            (
                "sites",
                Text.assemble(
                    f"{len(now.sites) - len(down)} of {len(now.sites)} up",
                    (f"; down: {words.some(down)}" * bool(down), "red"),
                ),
            ),
            *_movers_fact(now),
            (
                "links",
                Text.assemble(
                    f"{len(now.links) // 2 - reduced} of {len(now.links) // 2} at full rate",
                    (f"; {reduced} reduced" * bool(slow), "yellow"),
                ),
            ),
            ("load", f"{used_bps / max(1, capacity_bps):.0%} of {format_rate(capacity_bps)} in this slot"),
            ("plan", f"slots of {format_duration(now.slot_s)}, {now.reserve:.0%} of each link in reserve"),
        ),
    ]
    if troubled:
        parts += ["", request_table(troubled, now.now), Text("`duecast explain ID` gives the cause.", "dim")]
    if all_sites:
        parts += ["", _sites(now)]
        parts += ["", _movers(now)] if any(site.movers for site in now.sites) else []
    if links := now.links if all_links else slow[: 2 * MOST_ROWS]:
        parts += ["", _links(links)]
    return parts


def _headline(now: Status) -> Text:
    active = words.count(now.active, "active request")
    if now.will_miss:
        return Text(f"{now.will_miss} will miss and {now.at_risk} at risk, of {active}.", "bold red")
    if now.at_risk:
        return Text(f"{now.at_risk} at risk, of {active}. None is lost yet.", "bold yellow")
    return Text(f"Every promise is safe: {active}.", "bold green")


def _movers_fact(now: Status) -> list[tuple[str, Text]]:
    movers = [mover for site in now.sites for mover in site.movers]
    away = [mover.name for mover in movers if mover.state == "away"]
    working = f"{len(movers) - len(away)} of {len(movers)} at work, at the sites that have several"
    return [("movers", Text.assemble(working, (f"; away: {words.some(away)}" * bool(away), "yellow")))] * bool(movers)


def _movers(now: Status) -> RenderableType:
    table = words.table("site", "mover", "state", ">received")
    for site in now.sites:
        for mover in site.movers:
            state = Text(mover.state, "yellow" if mover.state == "away" else "green")
            table.add_row(site.name, mover.name, state, format_size(mover.received_bytes))
    return table


def _sites(now: Status) -> RenderableType:
    table = words.table("site", "state", ">free", ">clock", "groups")
    for site in now.sites:
        table.add_row(
            site.name,
            words.badge("up" if site.up else "down"),
            "" if site.free_bytes is None else format_size(site.free_bytes),
            "" if site.clock_offset_s is None else f"{site.clock_offset_s:+z.1f}s",
            "(relay)" if site.relay else ", ".join(site.groups),
        )
    return table


def _links(links: Sequence[LinkView]) -> RenderableType:
    table = words.table("link", ">rate", ">of", "load", ">", "")
    for link in links:
        cause = ("found by the movers" if link.measured else "declared") * (link.declared_bps < link.nominal_bps)
        table.add_row(
            f"{link.source}→{link.target}",
            format_rate(link.declared_bps),
            format_rate(link.nominal_bps),
            screens.bar(link.load, "active"),
            words.percent(link.load),
            Text.assemble((cause, "yellow"), (" but neither end has confirmed it" * (not link.confirmed), "red")),
        )
    return table
