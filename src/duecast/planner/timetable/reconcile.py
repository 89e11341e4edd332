"""Which of a plan's bookings still do any good, given what sites really hold.

This is the only way a booking is released: because its chunks are verified at the receiver, or because nobody further
on needs them. Backfill that was merely ordered releases nothing.
"""

from typing import NamedTuple

import numpy as np

from duecast.model.chunks import Chunks
from duecast.planner.graph.steiner import Graph
from duecast.planner.kernel import Bools, Ints, kernel
from duecast.planner.timetable.plans import END, FIRST, LINK, ROUND, Holdings, as_flags, from_flags


class Reconciled(NamedTuple):
    bookings: Ints
    lacking: Chunks
    """Chunks that would not reach every wanted site."""
    short: frozenset[int]
    """The wanted sites that would go without some."""


def reconcile(graph: Graph, bookings: Ints, holdings: Holdings, wanted: frozenset[int], among: Chunks) -> Reconciled:
    """Keep what is both possible and needed, of the bookings for the chunks `among`."""
    if not among:
        return Reconciled(bookings[:0], 0, frozenset())
    involved = np.zeros(len(graph.in_start), np.bool_)
    involved[graph.tail[bookings[:, LINK]]] = involved[graph.head[bookings[:, LINK]]] = involved[list(wanted)] = True
    sites, row_of = np.flatnonzero(involved).tolist(), np.cumsum(involved) - 1
    flags = as_flags([among, *(holdings.get(site, 0) & among for site in sites)], among.bit_length())
    is_wanted = np.array([site in wanted for site in sites], np.bool_)
    tails, heads = row_of[graph.tail[bookings[:, LINK]]], row_of[graph.head[bookings[:, LINK]]]
    kept, lacking, short = _reconcile(bookings, tails, heads, flags[1:], is_wanted, flags[0])
    return Reconciled(kept, from_flags(lacking), frozenset(sites[row] for row in np.flatnonzero(short)))


_NEVER, _ALWAYS = 2**31 - 1, -1


@kernel
def _reconcile(
    bookings: Ints, tails: Ints, heads: Ints, held: Bools, wanted: Bools, among: Bools
) -> tuple[Ints, Bools, Bools]:
    sites, chunks = held.shape
    # Forwards: the first booking that can really bring each chunk to each site.
    via = np.where(held, np.int32(_ALWAYS), np.int32(_NEVER))
    earlier = 0  # bookings before this position are in earlier rounds
    for index, booking in enumerate(bookings):
        while bookings[earlier, ROUND] < booking[ROUND]:
            earlier += 1
        sender, receiver = via[tails[index]], via[heads[index]]
        for chunk in range(booking[FIRST], min(chunks, booking[END])):
            if sender[chunk] < earlier and receiver[chunk] == _NEVER:
                receiver[chunk] = index
    lacking, short, needed = np.zeros(chunks, np.bool_), np.zeros(sites, np.bool_), np.zeros(held.shape, np.bool_)
    for site in np.flatnonzero(wanted):
        needed[site] = among
        for chunk in range(chunks):
            if among[chunk] and via[site, chunk] == _NEVER:
                lacking[chunk] = short[site] = True
    # Backwards: keep a chunk's booking only if the receiver wants it or passes it on.
    kept = [(0, 0, 0, 0)][:0]
    for index in range(len(bookings) - 1, -1, -1):
        booking, tail, head = bookings[index], tails[index], heads[index]
        end = min(chunks, booking[END])
        for chunk in range(end - 1, booking[FIRST] - 2, -1):
            if chunk >= booking[FIRST] and via[head, chunk] == index and needed[head, chunk]:
                needed[tail, chunk] = True
                continue
            if chunk + 1 < end:
                kept.append((booking[LINK], booking[ROUND], chunk + 1, end))
            end = chunk
    result = np.empty((len(kept), 4), np.int64)
    for index, row in enumerate(kept):
        result[len(kept) - 1 - index] = row
    return result, lacking, short
