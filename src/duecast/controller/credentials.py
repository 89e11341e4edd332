"""Who may come in, and how this controller proves who it is. Both can be read again while it runs."""

import logging
import ssl

from duecast.config import Cluster, Role, TokenEntry, load_cluster, token_hash
from duecast.controller.errors import Unauthenticated
from duecast.model.errors import Denied, Invalid
from duecast.net import tls

log = logging.getLogger(__name__)

_ROLES: tuple[Role, ...] = ("viewer", "submitter", "admin")


class Credentials:
    def __init__(self, cluster: Cluster, name: str) -> None:
        self._cluster, self._name = cluster, name
        self._load(cluster)
        # A listening socket keeps its first context, so that one hands each connection on to the newest.
        self.listening = self._server
        self.listening.sni_callback = self._use_newest

    def reload(self) -> bool:
        """A file that is broken changes nothing."""
        try:
            cluster = load_cluster(self._cluster.path)
            self._load(cluster)
        except Invalid as error:
            log.error("kept the old tokens and certificates: %s", error)
            return False
        log.info("read %d tokens and the certificates again", len(self._tokens))
        if (cluster.topology, cluster.settings) != (self._cluster.topology, self._cluster.settings):
            log.warning("the sites, links or settings have changed; that takes effect at the next restart")
        return True

    def authenticate(self, authorization: str | None) -> TokenEntry:
        scheme, _, token = (authorization or "").partition(" ")
        # Looking up a hash leaks no timing that would help to guess a token.
        entry = self._tokens.get(token_hash(token.strip()))
        if scheme.lower() != "bearer" or entry is None:
            raise Unauthenticated("Authorization: the bearer token is missing, or not known to this cluster")
        return entry

    def _load(self, cluster: Cluster) -> None:
        self._server, self.calling = (
            tls.server_context(cluster.certificates, "controller", self._name, anonymous_clients=True),
            tls.client_context(cluster.certificates, ("controller", self._name)),
        )
        self._tokens = {entry.sha256.lower(): entry for entry in cluster.file.tokens}

    def _use_newest(self, connection: ssl.SSLSocket | ssl.SSLObject, _name: str | None, _old: object) -> None:
        connection.context = self._server


def require(token: TokenEntry, role: Role) -> None:
    if _ROLES.index(token.role) < _ROLES.index(role):
        raise Denied(f"this needs the role {role}, and the token {token.name!r} has the role {token.role}")
