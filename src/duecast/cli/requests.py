"""Requests that have been answered: `list`, `show`, `wait` and `cancel`."""

from collections.abc import Sequence
from contextlib import aclosing
from datetime import datetime
from typing import get_args

import click
from rich.table import Table

from duecast.cli import answers, screens, words
from duecast.cli.exits import Exit
from duecast.cli.options import Patience, patience_options
from duecast.cli.session import Session, connected, print_to
from duecast.model.api import RequestState, RequestView
from duecast.model.units import format_size


@click.command("list")
@click.option(
    "--state", type=click.Choice([*get_args(RequestState), "at_risk", "will_miss"]), help="Only requests in this state."
)
@click.option("--dataset", help="Only requests for this dataset.")
@click.option("--label", metavar="KEY[=VALUE]", help="Only requests with this label.")
@click.option("--limit", type=click.IntRange(0), default=50, show_default=True, help="At most this many; 0 for all.")
@connected
async def list_requests(
    session: Session, state: str | None, dataset: str | None, label: str | None, limit: int
) -> None:
    """List requests, the newest first."""
    views, more = await first_requests(session, limit or None, state, dataset, label)
    session.answer(views, request_table(views, session.now()) if views else "No requests.")
    if more:
        print_to(session.err, f"There are more than these {limit}; --limit 0 lists them all.")


async def first_requests(
    session: Session, most: int | None, state: str | None, dataset: str | None = None, label: str | None = None
) -> tuple[list[RequestView], bool]:
    """And whether there are more."""
    views: list[RequestView] = []
    async with aclosing(session.client.requests(state, dataset, label)) as found:
        async for view in found:
            if len(views) == most:
                return views, True
            views.append(view)
    return views, False


def request_table(views: Sequence[RequestView], now: datetime) -> Table:
    table = words.table("id", "state", "dataset", ">size", "from", ">landed", ">done", "promised")
    for view in views:
        landed = sum(each.completed is not None for each in view.destinations)
        table.add_row(
            view.id,
            words.badge(words.standing(view)),
            view.dataset.name,
            format_size(view.dataset.size_bytes),
            view.source,
            f"{landed}/{len(view.destinations)}",
            words.percent(words.share_verified(view)) if view.promised else "",
            words.from_now(view.promised, now) if view.promised and view.state == "active" else "",
        )
    return table


@click.command()
@click.argument("request")
@connected
async def show(session: Session, request: str) -> None:
    """Show a request, and how far each destination has come."""
    view = await session.client.get(request)
    session.answer(view, screens.summary(view, session.now()), "")
    if session.as_json:
        return
    if view.refusal:
        answers.tell_refused_request(session, view)
    else:
        session.say(screens.destinations(view, session.now()))


@click.command()
@click.argument("request")
@patience_options
@connected
async def wait(session: Session, request: str, patience: Patience) -> Exit:
    """Follow a request until it has landed, or will miss.

    It outlasts a failover. If no controller answers as the promise nears, it reports the miss itself.
    """
    view = await session.client.get(request)
    if view.refusal:
        session.answer(view, screens.refusal(view.refusal))
        return Exit.REFUSED
    if not session.as_json:
        session.say(screens.headline(view))
    return await answers.follow(session, view, patience)


@click.command()
@click.argument("request")
@connected
async def cancel(session: Session, request: str) -> None:
    """Withdraw a request, and free what is booked for it."""
    view = await session.client.cancel(request)
    landed = [each.site for each in view.destinations if each.completed]
    kept = f" The copies at {words.some(landed)} had landed, and are kept." if landed else ""
    session.answer(view, f"Cancelled {view.id}.{kept}")
