"""Where movers wait for this controller to lead, each on an open WebSocket.

So a failover costs no TLS handshakes. A thousand at that moment kept the standbys from being elected, and the users
from getting through: see journal/controller-failover.md.
"""

from collections.abc import Callable
from contextlib import suppress

from aiohttp import WSMsgType, web

from duecast.model.orders import INVITATION, KNOCK


class Lobby:
    def __init__(self, patience_s: float, leading: Callable[[], bool], turned_away: Callable[[str], None]) -> None:
        self._patience_s, self._leading, self._turned_away = patience_s, leading, turned_away
        self._waiting: set[web.WebSocketResponse] = set()

    async def wait(self, site: str, socket: web.WebSocketResponse) -> bytes | None:
        """Answers its knocks. Returns the inventory with which it follows an invitation, or None if it has gone."""
        self._waiting.add(socket)
        try:
            while (message := await socket.receive(timeout=self._patience_s)).type is WSMsgType.TEXT:
                if not (leading := self._leading()):
                    self._turned_away(site)
                await socket.send_str(INVITATION if leading else KNOCK)
        except (TimeoutError, ConnectionError):
            return None
        finally:
            self._waiting.discard(socket)
        return bytes(message.data) if message.type is WSMsgType.BINARY else None

    async def invite(self) -> None:
        """A mover whose leader is frozen has not noticed yet, and so does not knock."""
        for socket in list(self._waiting):
            with suppress(ConnectionError):
                if socket in self._waiting and self._leading():
                    await socket.send_str(INVITATION)
