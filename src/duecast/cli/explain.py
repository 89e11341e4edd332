"""One request's story: what was promised, what has happened to it and why, and what it is waiting for."""

from collections.abc import Sequence
from contextlib import aclosing
from datetime import datetime
from itertools import groupby

import click
from msgspec import Struct
from rich.console import RenderableType
from rich.text import Text

from duecast.cli import answers, screens, words
from duecast.cli.events import told
from duecast.cli.session import Session, connected
from duecast.model.api import RequestView
from duecast.model.causes import ControllersAway
from duecast.model.events import Event
from duecast.model.units import format_duration, format_size, format_time

_FAULTS = ("site_down", "site_up", "site_trouble", "capacity_declared", "capacity_measured", "leader")
MAX_HOPS = 30


class Story(Struct, frozen=True):
    request: RequestView
    events: list[Event]


@click.command()
@click.argument("request")
@connected
async def explain(session: Session, request: str) -> None:
    """Tell a request's story, with the cause of any wait or miss."""
    view = await session.client.get(request)
    story = Story(view, relevant(view, await _lifetime(session, view)))
    session.answer(story, *describe(story, session.now()))
    if view.refusal and not session.as_json:
        answers.tell_refused_request(session, view)


async def _lifetime(session: Session, view: RequestView) -> list[Event]:
    """Its own events and all faults, from its answer to its end."""
    found: list[Event] = []
    waiting = {each.site for each in view.destinations}
    async with aclosing(session.client.events(since_s=view.submitted.timestamp() - 1)) as events:
        async for event in events:
            if event.request == view.id or event.kind in _FAULTS:
                found.append(event)
            if event.request == view.id and event.kind in ("complete", "complete_late"):
                waiting -= {event.site}
            if event.request == view.id and (event.kind in ("refused", "cancelled") or not waiting):
                break
    return found


def relevant(view: RequestView, events: Sequence[Event]) -> list[Event]:
    """The request's own events, and the faults that touch it or that its warnings name."""
    causes = [event.cause for event in events if event.request == view.id and event.cause]
    named = [failure for cause in causes for failure in (*cause.blockers, *(loss.failure for loss in cause.losses))]
    ends = {view.source, *(each.site for each in view.destinations)}
    links = {frozenset((hop.source, hop.target)) for hop in view.hops}
    sites = ends.union(*links, (site for failure in named if (site := getattr(failure, "site", None))))
    links |= {frozenset(link) for failure in named if (link := getattr(failure, "link", None))}
    leaderless = any(isinstance(failure, ControllersAway) for failure in named)

    def matters(fault: Event) -> bool:
        if fault.kind == "leader":
            return leaderless
        return frozenset(fault.link) in links if fault.link else fault.site in sites

    return [event for event in events if event.request == view.id or (event.request is None and matters(event))]


def describe(story: Story, now: datetime) -> list[RenderableType]:
    view = story.request
    parts: list[RenderableType] = [screens.summary(view, now), ""]
    if view.refusal:
        return parts
    parts += [Text("What has happened", "bold"), _history(story.events), ""]
    if view.state == "active":
        parts += [Text("What is still on its way", "bold"), _waiting(view), ""]
    if view.hops:
        parts += [Text("What is booked, at the latest; idle links do it sooner", "bold"), *_bookings(view), ""]
    return [*parts, screens.verdict(view, now)]


def _history(events: Sequence[Event]) -> RenderableType:
    """Destinations with the same news share a row, since there may be a thousand."""
    table = words.table("when", "what", "")
    for kind, run in groupby(events, lambda event: event.kind):
        for detail, same in groupby(run, lambda event: "" if event.kind == "complete" else told(event)):
            alike = list(same)
            sites = words.some([event.site for event in alike if event.request and event.site])
            table.add_row(format_time(alike[-1].at_s), words.badge(kind), ": ".join(filter(None, (sites, detail))))
    return table if events else "Its events are no longer kept."


def _waiting(view: RequestView) -> RenderableType:
    assert view.promised is not None
    table = words.table("site", "state", ">to come", ">slack", "why")
    for each in view.destinations:
        if each.completed is None:
            slack = format_duration((view.promised - each.estimate).total_seconds()) if each.estimate else "unknown"
            to_come = format_size(view.dataset.size_bytes - each.verified_bytes)
            table.add_row(each.site, words.badge(each.state), to_come, slack, screens.note(each))
    return table


def _bookings(view: RequestView) -> list[RenderableType]:
    table = words.table("link", ">size", "from", "until")
    for hop in sorted(view.hops, key=lambda hop: hop.start)[:MAX_HOPS]:
        table.add_row(
            f"{hop.source}→{hop.target}", format_size(hop.size_bytes), words.when(hop.start), words.when(hop.end)
        )
    hidden = len(view.hops) - MAX_HOPS
    return [table, f"and {hidden} more; --json has them all"] if hidden > 0 else [table]
