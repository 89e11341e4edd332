"""Whether every promise is safe, and what is wrong with the backbone, on one screen."""

import itertools
from collections.abc import Sequence

import click
from rich.console import RenderableType
from rich.text import Text

from duecast.cli import screens, words
from duecast.cli.exits import Exit
from duecast.cli.requests import first_requests, request_table
from duecast.cli.session import Session, connected
from duecast.model.api import LinkView, RequestView, Status
from duecast.model.resources import Speeds
from duecast.model.units import format_duration, format_rate, format_size

MAX_ROWS = 10


@click.command()
@click.option("--sites", "all_sites", is_flag=True, help="List every site too.")
@click.option("--links", "all_links", is_flag=True, help="List every link too.")
@connected
async def status(session: Session, all_sites: bool, all_links: bool) -> Exit:
    """Say whether every promise is safe, and what is down or slow.

    Ends with code 4 if any promise will be missed.
    """
    seen = await session.client.status()
    troubled: list[RequestView] = []
    if (seen.at_risk or seen.will_miss) and not session.as_json:
        for state in "will_miss", "at_risk":
            troubled += (await first_requests(session, MAX_ROWS - len(troubled), state))[0]
    session.answer(seen, *describe(seen, troubled, all_sites=all_sites, all_links=all_links))
    return Exit.WILL_MISS if seen.will_miss else Exit.OK


def describe(
    seen: Status, troubled: Sequence[RequestView], *, all_sites: bool, all_links: bool
) -> list[RenderableType]:
    slow = [link for link in seen.links if link.declared_bps < link.nominal_bps]
    parts: list[RenderableType] = [_headline(seen), _facts(seen, slow)]
    if troubled:
        parts += ["", request_table(troubled, seen.now), Text("`duecast explain ID` gives the cause.", "dim")]
    if all_sites:
        parts += ["", _sites(seen)]
        parts += ["", _movers(seen)] if any(site.movers for site in seen.sites) else []
    if links := seen.links if all_links else slow[: 2 * MAX_ROWS]:
        parts += ["", _links(links)]
    return parts


def _headline(seen: Status) -> Text:
    active = words.count(seen.active, "active request")
    if seen.will_miss:
        return Text(f"{seen.will_miss} will miss and {seen.at_risk} at risk, of {active}.", "bold red")
    if seen.at_risk:
        return Text(f"{seen.at_risk} at risk, of {active}. None is lost yet.", "bold yellow")
    return Text(f"Every promise is safe: {active}.", "bold green")


def _facts(seen: Status, slow: Sequence[LinkView]) -> RenderableType:
    down = [site.name for site in seen.sites if not site.up]
    sites_up = f"{len(seen.sites) - len(down)} of {len(seen.sites)} up"
    links, reduced = len(seen.links) // 2, len({frozenset((link.source, link.target)) for link in slow})
    links_full = f"{links - reduced} of {links} at full rate"
    capacity_bps = sum(link.declared_bps for link in seen.links)
    used_bps = sum(link.load * link.declared_bps for link in seen.links)
    return words.facts(
        ("leader", f"{seen.leader}, term {seen.term}, at {words.when(seen.now)}"),
        ("sites", Text.assemble(sites_up, (f"; down: {words.some(down)}" if down else "", "red"))),
        ("movers", _movers_at_work(seen)),
        ("hashing", _jobs(seen)),
        ("links", Text.assemble(links_full, (f"; {reduced} reduced" if slow else "", "yellow"))),
        ("load", f"{used_bps / max(1, capacity_bps):.0%} of {format_rate(capacity_bps)} in this slot"),
        ("plan", f"slots of {format_duration(seen.slot_s)}, {seen.reserve:.0%} of each link in reserve"),
    )


def _jobs(seen: Status) -> str:
    jobs = (
        f"{site.name} is {job.verb} {job.subject}: {format_size(job.done_bytes)} of {format_size(job.size_bytes)}"
        for site in seen.sites
        for job in site.jobs
    )
    return "\n".join(itertools.islice(jobs, MAX_ROWS))


def _movers_at_work(seen: Status) -> Text:
    """Empty if no site has several."""
    movers = [mover for site in seen.sites for mover in site.movers]
    away = [mover.name for mover in movers if mover.state == "away"]
    working = f"{len(movers) - len(away)} of {len(movers)} at work, at the sites that have several"
    return Text.assemble(working if movers else "", (f"; away: {words.some(away)}" if away else "", "yellow"))


def _movers(seen: Status) -> RenderableType:
    table = words.table("site", "mover", "state", ">received")
    for site in seen.sites:
        for mover in site.movers:
            state = Text(mover.state, "yellow" if mover.state == "away" else "green")
            table.add_row(site.name, mover.name, state, format_size(mover.received_bytes))
    return table


def _sites(seen: Status) -> RenderableType:
    table = words.table("site", "state", ">free", ">clock", ">datasets/s", ">files/s", ">unpack", ">hash", "groups")
    for site in seen.sites:
        table.add_row(
            site.name,
            words.badge("up" if site.up else "down"),
            "" if site.free_bytes is None else format_size(site.free_bytes),
            "" if site.clock_offset_s is None else f"{site.clock_offset_s:+z.1f}s",
            *_speeds(site.speeds),
            "(relay)" if site.relay else ", ".join(site.groups),
        )
    return table


def _speeds(speeds: Speeds) -> list[str]:
    counts, sizes = (speeds.datasets_per_s, speeds.files_per_s), (speeds.unpack_bytes_per_s, speeds.hash_bytes_per_s)
    return [f"{count:,g}" if count else "" for count in counts] + [
        f"{format_size(size)}/s" if size else "" for size in sizes
    ]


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
