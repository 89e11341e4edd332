"""What the sites hold: `datasets`, `verify` and `remove`."""

import asyncio
from collections.abc import Sequence

import click
from msgspec import Struct
from rich.text import Text

from duecast.cli import words
from duecast.cli.completion import complete_destination, complete_site
from duecast.cli.exits import Exit
from duecast.cli.session import Session, connected
from duecast.cli.values import expand_groups, read_list
from duecast.model.errors import Conflict, Invalid, NotFound, Unavailable
from duecast.model.units import format_size

SITES_AT_ONCE = 16


class Check(Struct, frozen=True):
    """One replica, hashed afresh."""

    site: str
    intact: bool
    detail: str
    path: str | None = None


class Removal(Struct, frozen=True):
    site: str
    removed: bool
    detail: str = ""


@click.command()
@click.argument("dataset", required=False)
@connected
async def datasets(session: Session, dataset: str | None) -> None:
    """List the datasets, and the sites that hold them."""
    views = [await session.client.dataset(dataset)] if dataset else await session.client.datasets()
    table = words.table("name", "id", ">size", "source", "replicas")
    for view in views:
        held_by = ", ".join(view.replicas) if dataset else words.some(view.replicas)
        table.add_row(
            view.dataset.name, view.dataset.id[:12], format_size(view.dataset.size_bytes), view.source, held_by
        )
    session.answer(views, table if views else "No datasets.")


@click.command()
@click.argument("dataset")
@click.option(
    "--at",
    multiple=True,
    metavar="SITES",
    shell_complete=complete_site,
    help="Sites or groups. Default: every replica.",
)
@connected
async def verify(session: Session, dataset: str, at: tuple[str, ...]) -> Exit:
    """Hash replicas afresh from disk, and compare them with the source.

    Ends with code 1 unless every one is intact.
    """
    view = await session.client.dataset(dataset)
    sites = expand_groups(read_list(at), session.cluster.topology, view.replicas) if at else view.replicas
    if not sites:
        raise NotFound(f"no replica of {view.dataset.folder} is there to verify")
    checks = await check_replicas(session, view.dataset.id, sites)
    table = words.table("site", "result")
    for check in checks:
        table.add_row(check.site, Text.assemble(result(check), (f"  {check.path or ''}", "dim")))
    damaged = ",".join(check.site for check in checks if check.path and not check.intact)
    advice = [f"To fetch what is damaged: duecast submit {view.dataset.id} --to {damaged} --asap"] * bool(damaged)
    session.answer(checks, table, *advice)
    return Exit.OK if all(check.intact for check in checks) else Exit.ERROR


def result(check: Check) -> Text:
    return Text(check.detail, "green" if check.intact else "red")


async def check_replicas(session: Session, dataset: str, sites: Sequence[str]) -> list[Check]:
    turns = asyncio.Semaphore(SITES_AT_ONCE)
    down = await session.sites_down()

    async def check(site: str) -> Check:
        if site in down:
            return Check(site, False, "not checked: the site is down")
        try:
            async with turns:
                found = await session.client.verify(dataset, site)
        except (NotFound, Conflict, Unavailable) as error:  # one site's trouble must not hide the others' results
            return Check(site, False, f"not checked: {error}")
        detail = words.count(found.damaged_chunks, "damaged chunk") if found.damaged_chunks else "intact"
        return Check(site, not found.damaged_chunks, detail, found.path)

    with session.busy(f"Hashing at {words.count(len(sites), 'site')}"):
        return await asyncio.gather(*map(check, sites))


@click.command()
@click.argument("dataset")
@click.option(
    "--at", multiple=True, required=True, metavar="SITES", shell_complete=complete_destination, help="Sites or groups."
)
@click.option("--yes", "-y", is_flag=True, help="Do not ask first.")
@connected
async def remove(session: Session, dataset: str, at: tuple[str, ...], yes: bool) -> Exit:
    """Delete replicas.

    Nothing is deleted while a request for the dataset is active. Where the dataset was published it is only
    forgotten: the original files are never deleted.
    """
    view = await session.client.dataset(dataset)
    sites = expand_groups(read_list(at), session.cluster.topology, view.replicas)
    if not sites:
        raise NotFound(f"no replica of {view.dataset.folder} is at {', '.join(at)}")
    if not yes:
        if not session.err.is_terminal:
            raise Invalid("--yes", "is needed when there is no terminal to ask on")
        click.confirm(f"Delete {view.dataset.folder} at {words.some(sites)}?", abort=True, err=True)
    removals = [await _remove(session, view.dataset.id, site) for site in sites]
    session.answer(removals, *(f"{each.site}: {'removed' if each.removed else each.detail}" for each in removals))
    return Exit.OK if all(each.removed for each in removals) else Exit.ERROR


async def _remove(session: Session, dataset: str, site: str) -> Removal:
    try:
        await session.client.remove_replica(dataset, site)
    except (NotFound, Conflict) as error:
        return Removal(site, False, str(error))
    return Removal(site, True)
