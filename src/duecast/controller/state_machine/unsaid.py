"""The yeses that are saved, and that nobody can have heard.

A commit can survive though its leader never learns that, and so sends no orders. By the time another leads, a yes
that was due soon may be past keeping. So its commit carries a marker, its orders go out, and it is said only once the
next commit has removed the marker. A successor that finds the marker is still free to say no.
"""

from collections.abc import Mapping

from msgspec import Struct

from duecast.controller.state_machine.records import Outbox, saved_in


class UnsaidRecord(Struct, frozen=True):
    requests: dict[str, int]
    """Each with the number of its `accepted` event."""
    next_event: int
    """With more events in the ledger, a version that knows no markers has led since, and has said everything."""


class Unsaid:
    def __init__(self, outbox: Outbox, saved: Mapping[str, bytes]) -> None:
        self._outbox = outbox
        markers = [marker for _, marker in saved_in(saved, "unsaid", UnsaidRecord)]
        self._marked = bool(markers)
        self.inherited = next((each.requests for each in markers if each.next_event == outbox.next_event), {})
        """An earlier leader's. Each may yet become a no, so until they are decided nothing may show them."""
        self.fresh: dict[str, int] = {}
        """Those whose orders go out with the next drain."""

    def drain(self) -> bool:
        """Saves the marker or removes it. Returns whether answers must wait for the commit after this one."""
        fresh, self.fresh = self.fresh, {}
        if requests := self.inherited | fresh:
            self._outbox.save("unsaid", "requests", UnsaidRecord(requests, self._outbox.next_event))
        elif self._marked:
            self._outbox.save("unsaid", "requests", None)
        self._marked = bool(requests)
        return bool(fresh)
