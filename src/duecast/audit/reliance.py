"""What one destination relied on at a given moment, worked out from the recorded bookings and transfers alone.

A destination relies on each booking that is to bring it a chunk that it lacks. If the sender lacks that chunk too, it
also relies on the booking that brings it to the sender, and so on, back to a site that holds it.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from duecast.audit.history import Booked, Booking, Dropped, Event, Transfer
from duecast.audit.holdings import Copy
from duecast.model.chunks import Chunks, from_runs, span


class Plans:
    """The bookings and the holdings of one request, over time."""

    def __init__(self, copy: Copy, events: Sequence[Event], report_s: float) -> None:
        """`events` are the request's own, in order of time. A controller hears of a chunk up to `report_s` late."""
        self._copy, self._report_s = copy, report_s
        self._moves = [event for event in events if isinstance(event, Transfer | Dropped)]
        self._booked = sorted((event for event in events if isinstance(event, Booked)), key=lambda e: e.since_s)
        if not self._booked:  # in a history without bookings, the way that the chunks really took stands for the plan
            moved = (event for event in events if isinstance(event, Transfer))
            route = (Booking(e.sender, e.receiver, copy.answer.t, *run) for e in moved for run in e.chunks)
            self._booked = [Booked(copy.answer.t, copy.request.id, copy.answer.t, tuple(route))]

    def held(self, t: float) -> defaultdict[str, Chunks]:
        held = defaultdict[str, Chunks](int, {self._copy.request.source: self._copy.whole})
        for move in self._moves:
            if move.t > t:
                break
            if isinstance(move, Transfer):
                held[move.receiver] |= from_runs(move.chunks)
            else:
                held[move.site] &= ~from_runs(move.chunks)
        return held

    def relied_on(self, site: str, start_s: float, end_s: float) -> dict[Booking, Chunks]:
        """The bookings that a destination relied on at any moment of that time, with the chunks that it needed."""
        relied = defaultdict[Booking, Chunks](int)
        for t, into in self._versions(start_s, end_s):
            held, lacking = self.held(t - self._report_s), defaultdict[str, Chunks](int)
            pending = {site: self._copy.whole}
            while pending:
                receiver, wanted = pending.popitem()
                lacking[receiver] |= (fresh := wanted & ~held[receiver] & ~lacking[receiver])
                for booking in into.get(receiver, ()) if fresh else ():
                    if chunks := fresh & span(booking.first, booking.end):
                        relied[booking] |= chunks
                        pending[booking.sender] = pending.get(booking.sender, 0) | chunks
        return relied

    def bookings(self, start_s: float, end_s: float) -> set[Booking]:
        """All that stood at any moment of that time, for whichever destination."""
        return {each for _, into in self._versions(start_s, end_s) for bookings in into.values() for each in bookings}

    def _versions(self, start_s: float, end_s: float) -> list[tuple[float, dict[str, list[Booking]]]]:
        """The bookings into each site as they stood when that time began, and after each change within it."""
        into: dict[str, list[Booking]] = {}
        versions = [(start_s, into)]
        for booked in (each for each in self._booked if each.since_s <= end_s):
            into = _by_receiver(booked.bookings) if booked.site is None else into | {booked.site: [*booked.bookings]}
            if booked.since_s < start_s:
                versions[0] = start_s, into
            else:
                versions.append((booked.since_s, into))
        return versions


def _by_receiver(bookings: Iterable[Booking]) -> dict[str, list[Booking]]:
    into = defaultdict[str, list[Booking]](list)
    for booking in bookings:
        into[booking.receiver].append(booking)
    return into
