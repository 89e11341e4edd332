"""The three daemons. Each runs in the foreground, logs to stderr, and ends cleanly on SIGTERM or Ctrl-C."""

import asyncio
import logging
from collections.abc import Collection, Coroutine
from pathlib import Path

import click

from duecast.cli.options import cluster_option, find_cluster
from duecast.model.errors import DuecastError, Invalid
from duecast.net.logs import log_to_stderr
from duecast.net.tasks import until_signalled

_log_level_option = click.option(
    "--log-level",
    type=click.Choice(["debug", "info", "warning", "error"]),
    default="info",
    envvar="DUECAST_LOG_LEVEL",
    show_envvar=True,
)


@click.command()
@click.argument("name")
@cluster_option
@_log_level_option
def controller(name: str, cluster_file: Path | None, log_level: str) -> None:
    """Run a controller, which answers, plans and serves the console."""
    cluster = find_cluster(cluster_file)
    _check_name(name, cluster.controllers, "controllers")
    from duecast.controller.daemon import run_controller

    _serve(run_controller(cluster, name), log_level)


@click.command()
@click.argument("name")
@cluster_option
@click.option("--record", type=click.Path(path_type=Path), help="Append what it does to this file, for an audit.")
@_log_level_option
def mover(name: str, cluster_file: Path | None, record: Path | None, log_level: str) -> None:
    """Run a site's mover, which fetches, stores and serves chunks.

    NAME is the site's, or that of one of its further movers.
    """
    cluster = find_cluster(cluster_file)
    _check_name(name, cluster.mover_addresses, "sites")
    from duecast.mover.daemon import run_mover

    _serve(run_mover(cluster, name, record=record), log_level)


@click.command()
@click.argument("name")
@cluster_option
@click.option("--bootstrap", is_flag=True, help="Start a new, empty ledger. Only for a cluster's very first start.")
@_log_level_option
def ledger(name: str, cluster_file: Path | None, bootstrap: bool, log_level: str) -> None:
    """Run a member of the etcd that remembers every promise."""
    cluster = find_cluster(cluster_file)
    _check_name(name, [member.name for member in cluster.file.ledger.members], "ledger.members")
    from duecast.ledger.member import run_member

    _serve(run_member(cluster, name, bootstrap=bootstrap), log_level)


def _check_name(name: str, known: Collection[str], table: str) -> None:
    if name not in known:
        raise Invalid("name", f"{name!r} is not among the cluster file's {table} ({', '.join(list(known)[:8])})")


def _serve(daemon: Coroutine[object, object, object], log_level: str) -> None:
    log_to_stderr(logging.getLevelNamesMapping()[log_level.upper()])
    try:
        asyncio.run(until_signalled(daemon))
    except OSError as error:  # at start-up, mostly: an address in use, or a store that cannot be made
        raise DuecastError(str(error)) from error
