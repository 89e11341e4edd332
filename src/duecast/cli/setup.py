"""Making a cluster's certificates and tokens."""

import json
import secrets
import tomllib
from pathlib import Path
from typing import get_args

import click
import msgspec
import tomli_w

from duecast.cli.options import cluster_option, find_cluster, json_option
from duecast.config import Cluster, Role, TokenEntry, token_hash
from duecast.model.errors import Invalid


@click.command()
@click.option("--renew", multiple=True, metavar="NAME", help="Replace this daemon's certificate. May be repeated.")
@click.option("--renew-all", is_flag=True, help="Replace every daemon's certificate.")
@cluster_option
@json_option
def certs(renew: tuple[str, ...], renew_all: bool, cluster_file: Path | None, as_json: bool) -> None:
    """Make or renew the daemons' certificates.

    Makes the authority and whatever else is missing.
    The authority is never replaced, so old and renewed certificates work together.
    """
    from duecast.net.certificates import issue

    cluster = find_cluster(cluster_file)
    made = issue(cluster, renew=renew, renew_all=renew_all)
    if as_json:
        click.echo(json.dumps({"made": [str(path) for path in made]}))
    elif made:
        click.echo(f"Made {len(made)} files in {cluster.certificates}.")
        click.echo("Give each machine authority*.crt and its own pair. Keep authority*.key off all of them.")
    else:
        click.echo(f"Nothing is missing from {cluster.certificates}.")


@click.command()
@click.argument("name")
@click.option("--role", type=click.Choice(get_args(Role)), default="submitter", show_default=True)
@click.option("--tenant", default="default", help="The team whose requests these are.")
@click.option("--add", is_flag=True, help="Append the entry to the cluster file, instead of printing it.")
@cluster_option
@json_option
def token(name: str, role: Role, tenant: str, add: bool, cluster_file: Path | None, as_json: bool) -> None:
    """Make an API token, and its entry for the cluster file.

    The token alone goes to stdout. It is never shown again, since the file holds only its hash.

    \b
      export DUECAST_TOKEN=$(duecast token alice --role admin --add)
    """
    secret = f"duecast_{secrets.token_urlsafe(32)}"
    entry = msgspec.to_builtins(TokenEntry(name, role, token_hash(secret), tenant))
    table = f"[[tokens]]\n{tomli_w.dumps(entry)}"
    if add:
        cluster = find_cluster(cluster_file)
        _append(cluster, table)
        click.echo(f"Added {name} ({role}) to {cluster.path}. Controllers read it on SIGHUP.", err=True)
    elif not as_json:
        click.echo(f"Add this to the cluster file:\n\n{table}\nThe token, which is never shown again:", err=True)
    click.echo(json.dumps({"token": secret, "entry": entry}) if as_json else secret)


def _append(cluster: Cluster, table: str) -> None:
    """Appends instead of rewriting, which keeps the operator's comments and layout."""
    try:
        tomllib.loads(f"{cluster.path.read_text()}\n{table}")
        with cluster.path.open("a") as file:
            file.write(f"\n{table}")
    except tomllib.TOMLDecodeError:
        raise Invalid("--add", f"{cluster.path} lists its tokens inline; add the entry by hand") from None
    except OSError as error:
        raise Invalid("--add", f"cannot write {cluster.path}: {error.strerror}") from None
