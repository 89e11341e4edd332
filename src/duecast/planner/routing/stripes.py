"""Booking one stripe (some chunks, in order) on one tree.

Each link of the tree is booked by itself, under one rule: by the end of any round, a site has sent no more than it had
received by the end of the round before. A forward pass of running sums says how much the tree can carry. A backward
pass books that as late as it can, which keeps the near future free for urgent work.

Trees are arrays of links, parents first. `parents` has the position in the tree of each link's parent, or -1.
"""

import numpy as np

from duecast.planner.graph.steiner import Graph
from duecast.planner.kernel import Ints, kernel
from duecast.planner.timetable.plans import END, FIRST, LINK, ROUND
from duecast.planner.timetable.table import Window


@kernel
def parents_in(graph: Graph, tree: Ints) -> Ints:
    position = np.full(len(graph.in_start), -1)
    for index, link in enumerate(tree):
        position[graph.head[link]] = index
    return position[graph.tail[tree]]


@kernel
def room_on(window: Window, tree: Ints, chunk_bytes: int) -> Ints:
    """How many chunks each link can take in each round. The links out of one site share its disk evenly."""
    room = np.empty((len(tree), window.end - window.first), np.int64)
    limit, pattern, booked, offset = window.limit, window.pattern, window.booked, window.first - window.origin
    readers = window.rows[tree, 2]
    for index, link in enumerate(tree):
        writer, reader, siblings = window.rows[link, 1], readers[index], (readers == readers[index]).sum()
        own, writing, reading = pattern[link], pattern[writer], pattern[reader]
        last_gap = chunks = 0
        for column in range(offset, offset + room.shape[1]):
            gap = limit[own, column] - booked[link, column]
            if writer != reader:  # they are the same row only if neither disk has a limit
                gap = min(gap, limit[writing, column] - booked[writer, column])
                gap = min(gap, (limit[reading, column] - booked[reader, column]) // siblings)
            if gap != last_gap:  # most rounds are like the one before, and division is slow
                last_gap, chunks = gap, max(0, gap // chunk_bytes)
            room[index, column - offset] = chunks
    return room


@kernel
def carry(room: Ints, parents: Ints) -> tuple[int, int]:
    """How many chunks can reach every site of the tree, and the position of the link that is most in the way."""
    links, rounds = room.shape
    arrived = np.zeros((links, rounds + 1), np.int64)  # by the start of each round
    for index, parent in enumerate(parents):
        for step in range(rounds):
            most = arrived[index, step] + room[index, step]
            arrived[index, step + 1] = most if parent < 0 else min(most, arrived[parent, step])
    index = worst = narrowest = int(arrived[:, rounds].argmin())
    step, longest = rounds, -1
    while index >= 0:  # walk the smallest cut back in time: a link is in it for as long as it ran full
        full_until = step
        while step > 0 and arrived[index, step] == arrived[index, step - 1] + room[index, step - 1]:
            step -= 1
        if full_until - step > longest:
            narrowest, longest = index, full_until - step
        index, step = parents[index], max(0, step - 1)
    return arrived[worst, rounds], narrowest


@kernel
def book_late(room: Ints, tree: Ints, parents: Ints, first_round: int, first: int, end: int) -> Ints:
    """The latest bookings that bring chunks `first` to `end` to every site. `carry` must have allowed that many."""
    links, rounds = room.shape
    needed = np.zeros((links, rounds + 1), np.int64)  # by the start of each round, for the site's children
    bookings, count = np.empty((links * min(rounds, end - first), 4), np.int64), 0
    for index in range(links - 1, -1, -1):
        total, step = end - first, rounds
        while total > 0:
            step -= 1
            before = max(needed[index, step], total - room[index, step])
            if parents[index] >= 0:
                needed[parents[index], step] = max(needed[parents[index], step], total)
            if before < total:
                bookings[count] = tree[index], first_round + step, first + before, first + total
                count += 1
            total = before
    return bookings[:count]


@kernel
def numbered(bookings: Ints, chunks: Ints) -> Ints:
    """Bookings of positions in a rising list of chunks, as bookings of those chunks. They are split at its gaps."""
    run_starts = np.flatnonzero(np.diff(chunks) > 1) + 1
    links = len(np.unique(bookings[:, LINK])) if len(run_starts) else 0  # each link meets a gap at most once
    result, count = np.empty((len(bookings) + len(run_starts) * links, 4), np.int64), 0
    for booking in bookings:
        first, gap = booking[FIRST], np.searchsorted(run_starts, booking[FIRST], side="right")
        while first < booking[END]:
            end = min(booking[END], run_starts[gap]) if gap < len(run_starts) else booking[END]
            result[count] = booking[LINK], booking[ROUND], chunks[first], chunks[end - 1] + 1
            first, gap, count = end, gap + 1, count + 1
    return result[:count]
