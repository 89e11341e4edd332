"""Telling the user a no, and following a yes to its end."""

import asyncio
from collections.abc import Callable, Iterator, Sequence
from contextlib import aclosing, contextmanager

import click
from click.core import ParameterSource
from rich.live import Live
from rich.text import Text

from duecast.cli import screens, words
from duecast.cli.exits import Exit
from duecast.cli.options import Patience
from duecast.cli.session import Session, print_to
from duecast.cli.values import write_time
from duecast.model.api import Refusal, RequestView
from duecast.model.units import format_duration

_EXITS = {
    "complete": Exit.OK,
    "refused": Exit.REFUSED,
    "will_miss": Exit.WILL_MISS,
    "complete_late": Exit.WILL_MISS,
    "cancelled": Exit.CANCELLED,
}


def exit_for(view: RequestView, unfinished: Exit) -> Exit:
    return _EXITS.get(words.standing(view), unfinished)


def tell_refusal(
    session: Session, refusal: Refusal, command: Sequence[str], to: Sequence[str], timing: Sequence[str]
) -> None:
    session.say(screens.refusal(refusal))
    context = click.get_current_context()
    typed = context.get_parameter_source("cluster_file") is ParameterSource.COMMANDLINE
    whole = ["duecast", *command, *(["--cluster", str(context.params["cluster_file"])] if typed else [])]
    for title, line in screens.offers(refusal, whole, to, timing, session.now()):
        session.say("", title)
        session.out.print(Text(f"  {line}", "bold"), soft_wrap=True)  # one line, so that it can be pasted


def tell_refused_request(session: Session, view: RequestView, to: Sequence[str] = ()) -> None:
    """`to` is the destinations as they were typed, if that is known: a group is shorter than its sites."""
    assert view.refusal is not None
    labels = [part for key, value in view.labels.items() for part in ("--label", f"{key}={value}")]
    # The very same deadline, not --within again: that is what the offer's plan was made for.
    timing = ("--by", write_time(view.deadline)) if view.deadline > view.submitted else ("--asap",)
    command = ["submit", view.dataset.id[:12], *labels]
    tell_refusal(session, view.refusal, command, to or [each.site for each in view.destinations], timing)


async def follow(session: Session, view: RequestView, patience: Patience) -> Exit:
    """Waits until the request ends or will miss, and then answers with its last view."""
    timeout_s, through_miss = patience
    try:
        with _progress(session, view) as update:
            async with asyncio.timeout(timeout_s), aclosing(session.client.watch(view)) as views:
                async for view in views:
                    update(view)
                    if words.standing(view) == "will_miss" and not through_miss:
                        break
    except TimeoutError:
        assert timeout_s is not None
        session.answer(view, screens.verdict(view, session.now()))
        _goes_on(session, view, f"Stopped waiting after {format_duration(timeout_s)}.")
        return Exit.TIMED_OUT
    except asyncio.CancelledError:
        _goes_on(session, view, "Stopped waiting.")
        raise
    session.answer(view, screens.verdict(view, session.now()))
    return exit_for(view, Exit.ERROR)


def _goes_on(session: Session, view: RequestView, why: str) -> None:
    print_to(session.err, f"{why} The copy goes on.", f"Use `duecast wait {view.id}`, or `duecast cancel {view.id}`.")


@contextmanager
def _progress(session: Session, first: RequestView) -> Iterator[Callable[[RequestView], None]]:
    """Bars on a terminal. For a log, a line whenever a destination changes state."""
    if session.as_json:
        yield lambda _: None
    elif session.out.is_terminal:
        latest = [first]
        rows = max(3, session.out.height - 6)
        with Live(console=session.out, get_renderable=lambda: screens.destinations(latest[-1], session.now(), rows)):
            yield lambda view: latest.__setitem__(0, view)
    else:
        states: dict[str, str] = {}

        def log_changes(view: RequestView) -> None:
            for each in view.destinations:
                if states.get(each.site, "on_track") != each.state:
                    line = f"{words.when(each.completed or session.now())}  {each.site} {words.badge(each.state)}"
                    session.say(f"{line}: {each.detail}" if each.detail else line)
                states[each.site] = each.state

        yield log_changes
