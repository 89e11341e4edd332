"""Mutual TLS. Every daemon has one certificate, whose first name says who it is, as in `ams.site.duecast`.

Peers are checked against that name and not against their address, so a mover cannot pose as another.
"""

import asyncio
import socket
import ssl
import traceback
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

from duecast.model.errors import Invalid

if TYPE_CHECKING:
    from aiohttp.web import BaseRequest

Part = Literal["site", "controller", "ledger"]


def identity(part: Part, name: str) -> str:
    """Pass it as `server_hostname` when connecting to that daemon."""
    return f"{name}.{part}.duecast"


def authority_path(folder: Path) -> Path:
    return folder / "authority.crt"


def ledger_authority_path(folder: Path) -> Path:
    """Signs controllers and ledger members only. It is all that etcd trusts."""
    return folder / "authority-ledger.crt"


def key_pair_paths(folder: Path, part: Part, name: str) -> tuple[Path, Path]:
    return folder / f"{part}-{name}.crt", folder / f"{part}-{name}.key"


def server_context(folder: Path, part: Part, name: str, *, anonymous_clients: bool = False) -> ssl.SSLContext:
    context = _context(ssl.PROTOCOL_TLS_SERVER, folder, (part, name))
    context.verify_mode = ssl.CERT_OPTIONAL if anonymous_clients else ssl.CERT_REQUIRED
    return context


def client_context(folder: Path, own: tuple[Part, str] | None = None) -> ssl.SSLContext:
    """Without `own` it shows no certificate, which suits users of the API: they have tokens."""
    return _context(ssl.PROTOCOL_TLS_CLIENT, folder, own)


def peer_name(certificate: dict[str, Any] | None, part: Part) -> str | None:
    """The name of the daemon behind a verified certificate, or None if it is not that kind of daemon."""
    names = [value for kind, value in (certificate or {}).get("subjectAltName", ()) if kind == "DNS"]
    suffix = identity(part, "")
    return str(names[0].removesuffix(suffix)) if names and names[0].endswith(suffix) else None


def caller(request: "BaseRequest", part: Part) -> str | None:
    """The same, for whoever sent this request."""
    return peer_name(request.get_extra_info("peercert"), part)


def abort(transport: asyncio.WriteTransport) -> None:
    """On Python 3.11.2, which Debian 12 has, `abort` raises if the transport has been closed twice, as aiohttp does."""
    with suppress(AttributeError):
        transport.abort()


def wrap(raw: socket.socket, context: ssl.SSLContext, server_name: str | None = None) -> ssl.SSLSocket:
    """Takes the descriptor out of `raw`, and leaves the handshake to the caller. Without a name, this is the server.

    If the connection has been reset, Python 3.11 raises without closing the socket that it has half made.
    """
    try:
        return context.wrap_socket(raw, not server_name, do_handshake_on_connect=False, server_hostname=server_name)
    except OSError as error:
        for frame, _ in traceback.walk_tb(error.__traceback__):
            if isinstance(half_made := frame.f_locals.get("self"), ssl.SSLSocket):
                half_made.close()
        raise


def _context(protocol: int, folder: Path, own: tuple[Part, str] | None) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.options |= ssl.OP_NO_RENEGOTIATION
    try:
        context.load_verify_locations(authority_path(folder))
        if own:
            context.load_cert_chain(*key_pair_paths(folder, *own))
    except OSError as error:
        raise Invalid("certificates", f"cannot load from {folder} ({error}); run `duecast certs`") from None
    return context
