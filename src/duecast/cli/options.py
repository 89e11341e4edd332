"""The options that many commands share."""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import click

from duecast.config import Cluster, load_cluster
from duecast.model.errors import Invalid
from duecast.model.units import parse_duration_s

DEFAULT_CLUSTER_FILES = (Path("cluster.toml"), Path("/etc/duecast/cluster.toml"))

EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
FOLDER = click.Path(file_okay=False, path_type=Path)


def find_cluster(path: Path | None) -> Cluster:
    path = path or next((default for default in DEFAULT_CLUSTER_FILES if default.exists()), None)
    if path is None:
        raise Invalid("--cluster", "name the cluster file, or set DUECAST_CLUSTER; `duecast lab up` makes one to try")
    return load_cluster(path)


def _remember_json(ctx: click.Context, _: click.Parameter, as_json: bool) -> bool:
    ctx.meta["as_json"] = as_json  # so that errors come as JSON too
    return as_json


cluster_option = click.option(
    "--cluster",
    "-c",
    "cluster_file",
    type=click.Path(path_type=Path),
    metavar="FILE",
    envvar="DUECAST_CLUSTER",
    show_envvar=True,
    help="The cluster file. Default: ./cluster.toml, then /etc/duecast/cluster.toml.",
)
"""Gives `cluster_file`, which `find_cluster` reads."""

json_option = click.option(
    "--json", "as_json", is_flag=True, is_eager=True, callback=_remember_json, help="Print JSON, for programs."
)


class Patience(NamedTuple):
    """How long a command follows a request. By default, until it has ended or will miss."""

    timeout_s: float | None = None
    through_miss: bool = False


def patience_options(command: Callable[..., None]) -> Callable[..., None]:
    """Gives the command `patience`."""

    @click.option(
        "--timeout",
        "timeout_s",
        metavar="DURATION",
        callback=lambda _, __, text: None if text is None else parse_duration_s(text, "--timeout"),
        help="Stop waiting after this long, with exit code 5. The copy goes on.",
    )
    @click.option(
        "--through-miss", is_flag=True, help="Go on waiting when a destination will miss, instead of ending at once."
    )
    @functools.wraps(command)
    def callback(timeout_s: float | None, through_miss: bool, **others: Any) -> None:
        command(patience=Patience(timeout_s, through_miss), **others)

    return callback
