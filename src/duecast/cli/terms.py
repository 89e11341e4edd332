"""Where to and by when: the options that `copy`, `submit` and `quote` share."""

import functools
from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Any

import click
from msgspec.structs import asdict

from duecast.cli.completion import complete_destination
from duecast.cli.values import read_list, read_time, write_time
from duecast.model.api import Question, Submission, Terms
from duecast.model.errors import Invalid
from duecast.model.units import parse_duration_s


@dataclass(frozen=True)
class Asked:
    terms: Terms
    timing: tuple[str, ...]
    """The options that say when, for repeating in an offer."""

    def submission(self, dataset: str, labels: dict[str, str]) -> Submission:
        return Submission(**asdict(self.terms), dataset=dataset, labels=labels)

    def question(self, source: str, size_bytes: int, files: int = 1) -> Question:
        return Question(**asdict(self.terms), source=source, size_bytes=size_bytes, files=files)


def read_terms(to: tuple[str, ...], within: str | None, by: str | None, asap: bool, now: datetime) -> Asked:
    destinations = read_list(to)
    if not destinations:
        raise Invalid("--to", "name at least one site or group")
    if (within is not None) + (by is not None) + asap != 1:
        raise Invalid("--within, --by, --asap", "give exactly one, to say when the copy is due")
    if within is not None:
        if not (within_s := parse_duration_s(within, "--within")):
            raise Invalid("--within", "must be above zero")
        return Asked(Terms(destinations=destinations, within_s=within_s), ("--within", within))
    if by is not None:
        deadline = read_time(by, "--by", now)
        return Asked(Terms(destinations=destinations, deadline=deadline), ("--by", write_time(deadline)))
    return Asked(Terms(destinations=destinations, asap=True), ("--asap",))


def terms_options(command: Callable[..., None]) -> Callable[..., None]:
    """Gives the command `asked`."""

    @click.option(
        "--to",
        multiple=True,
        metavar="SITES",
        shell_complete=complete_destination,
        help="Sites or groups, with commas between them. May be repeated.",
    )
    @click.option("--within", metavar="DURATION", help="Due this long after the answer: 6h, 1h30m.")
    @click.option("--by", metavar="TIME", help="Due at this time, UTC unless it says: 14:00, 2027-03-01T14:00+01:00.")
    @click.option("--asap", is_flag=True, help="Due at the earliest time that can be promised.")
    @functools.wraps(command)
    def callback(to: tuple[str, ...], within: str | None, by: str | None, asap: bool, **others: Any) -> None:
        command(asked=read_terms(to, within, by, asap, datetime.now(UTC)), **others)

    return callback
