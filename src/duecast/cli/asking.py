"""Asking for a copy: `publish`, `submit`, both at once as `copy`, and `quote`."""

from typing import get_args

import click
from rich.text import Text

from duecast.cli import answers, screens, words
from duecast.cli.completion import complete_site
from duecast.cli.exits import Exit
from duecast.cli.options import Patience, patience_options
from duecast.cli.session import Session, connected
from duecast.cli.terms import Asked, terms_options
from duecast.cli.values import read_labels, read_name, read_place
from duecast.model.api import Submission, Symlinks
from duecast.model.dataset import Dataset
from duecast.model.errors import DuecastError, Invalid
from duecast.model.units import format_size, parse_size_bytes

_name_option = click.option(
    "--name",
    callback=lambda _, __, name: None if name is None else read_name(name, "--name"),
    help="What to call the dataset. Default: the last part of its path.",
)
_symlinks_option = click.option(
    "--symlinks",
    type=click.Choice(get_args(Symlinks)),
    default="refuse",
    help="For symbolic links that leave the tree: refuse them (the default), keep them as they are, "
    "or follow them within the site's roots and copy what they lead to.",
)
_label_option = click.option(
    "--label", "labels", multiple=True, metavar="KEY=VALUE", help="To find it by. May be repeated."
)
_key_option = click.option("--key", help="Makes a retry safe: the same key and terms give the same request.")


@click.command()
@click.argument("place", metavar="SITE:PATH")
@_name_option
@_symlinks_option
@connected
async def publish(session: Session, place: str, name: str | None, symlinks: Symlinks) -> None:
    """Hash a file or folder at a site, so that it can be copied.

    The files stay where they are, and must not change while a copy needs them.

    \b
      duecast publish ams:/data/checkpoints/step-9000 --name ranker
    """
    dataset = await _publish(session, place, name, symlinks)
    session.answer(dataset, _published(dataset))


@click.command()
@click.argument("dataset")
@terms_options
@_label_option
@_key_option
@click.option("--wait", is_flag=True, help="Follow the copy to its end.")
@patience_options
@connected
async def submit(
    session: Session,
    dataset: str,
    asked: Asked,
    labels: tuple[str, ...],
    key: str | None,
    wait: bool,
    patience: Patience,
) -> Exit:
    """Ask for a published dataset at other sites by a deadline.

    DATASET is a name or the start of an id. The answer is a promise for every destination, or a refusal.

    \b
      duecast submit ranker --to europe,syd --within 6h
    """
    wait = wait or patience != Patience()
    return await _submit(session, asked.submission(dataset, read_labels(labels)), key, patience if wait else None)


@click.command()
@click.argument("place", metavar="SITE:PATH")
@terms_options
@_name_option
@_symlinks_option
@_label_option
@_key_option
@click.option("--wait/--no-wait", default=True, help="Follow the copy to its end (the default), or stop at the answer.")
@patience_options
@connected
async def copy(
    session: Session,
    place: str,
    asked: Asked,
    name: str | None,
    symlinks: Symlinks,
    labels: tuple[str, ...],
    key: str | None,
    wait: bool,
    patience: Patience,
) -> Exit:
    """Publish, submit, and follow the copy until it has landed.

    Ctrl-C stops the watching, not the copy.

    \b
      duecast copy ams:/data/checkpoints/step-9000 --to europe,syd --within 6h
    """
    checked_labels = read_labels(labels)
    # Hashing can take an hour. A quote for one byte finds a mistyped site or a past deadline before that.
    await session.client.quote(asked.question(read_place(place)[0], 1))
    dataset = await _publish(session, place, name, symlinks)
    session.say(_published(dataset))
    return await _submit(session, asked.submission(dataset.id, checked_labels), key, patience if wait else None)


@click.command()
@click.argument("size")
@click.option("--from", "source", required=True, metavar="SITE", shell_complete=complete_site)
@click.option("--files", type=click.IntRange(1, 2**40), default=1, help="How many files, if more than a few.")
@terms_options
@connected
async def quote(session: Session, size: str, source: str, files: int, asked: Asked) -> Exit:
    """Ask whether a copy of this size would fit. Books nothing.

    \b
      duecast quote 20TB --from ams --to europe,syd --within 6h
    """
    if not (size_bytes := parse_size_bytes(size, "SIZE")):
        raise Invalid("SIZE", "must be above zero")
    answer = await session.client.quote(asked.question(source, size_bytes, files))
    if answer.promised:
        promise = words.when_from_now(answer.promised, session.now())
        session.answer(answer, Text.assemble(("It fits", "bold green"), f", by {promise}. Nothing has been booked."))
        return Exit.OK
    if session.as_json:
        session.answer(answer)
    elif answer.refusal:
        command = ["quote", size, "--from", source, *(["--files", str(files)] if files > 1 else [])]
        answers.tell_refusal(session, answer.refusal, command, asked.terms.destinations, asked.timing)
    return Exit.REFUSED


async def _publish(session: Session, place: str, name: str | None, symlinks: Symlinks) -> Dataset:
    site, path = read_place(place)
    if site in await session.sites_down():
        raise DuecastError(f"site {site} is down, so nothing can be published there")
    with session.busy(f"Hashing {path} at {site}"):
        return await session.client.publish(site, path, name, symlinks=symlinks)


def _published(dataset: Dataset) -> Text:
    contents = f"{format_size(dataset.size_bytes)} in {words.count(dataset.chunks, 'chunk')}"
    return Text.assemble("Published ", (dataset.folder, "bold"), f": {contents}.")


async def _submit(session: Session, submission: Submission, key: str | None, patience: Patience | None) -> Exit:
    """Without `patience` it stops at the answer."""
    view = await session.client.submit(submission, key)
    if view.refusal is None and patience is not None:
        session.say(screens.acceptance(view, session.now()))
        return await answers.follow(session, view, patience)
    if view.refusal is None:
        hint = Text(f"Follow it with `duecast wait {view.id}`.", "dim")
        # A repeated key can bring back a request that has ended since, or is in trouble.
        last = hint if words.standing(view) == "on_track" else screens.verdict(view, session.now())
        session.answer(view, screens.acceptance(view, session.now()), last)
    elif session.as_json:
        session.answer(view)
    else:
        answers.tell_refused_request(session, view, submission.destinations)
    return answers.exit_for(view, Exit.OK)
