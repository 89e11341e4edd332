"""Bookings by slot, as the peers that make promises keep them. A route carries the same amount on all its links."""

import numpy as np

from bench.peers.world import DUST_TB, TOLERANCE_TB, Infeasible, Route, World
from duecast.planner.kernel import Floats, Ints, kernel


class Calendar:
    def __init__(self, world: World) -> None:
        self._world = world
        self.free_tb: Floats = np.repeat(world.bookable_tb[:, None], world.slots, axis=1)
        """By link and slot."""
        self.booked: dict[Route, Floats] = {}
        """TB by slot, from slot 0 to the end of the route's request. Past slots are zero."""

    def room_tb(self, route: Route, now: int) -> Floats:
        """What the route could add in each slot from now on."""
        return _room(self.free_tb, route.links, now, route.request.end)

    def book(self, route: Route, sizes_tb: Floats, now: int) -> None:
        self.booked[route] = sizes_tb
        _add(self.free_tb, route.links, sizes_tb, now, -1.0)

    def unbook(self, route: Route, now: int) -> Floats:
        _add(self.free_tb, route.links, self.booked[route], now, 1.0)
        return self.booked.pop(route)

    def postpone(self, route: Route, now: int, before: int, to_at_least: int) -> None:
        """Move what is booked before one slot into the latest room at or after another, earliest bookings first."""
        _postpone(self.free_tb, route.links, self.booked[route], now, before, to_at_least)

    def send(self, now: int, *, evenly: bool = False) -> list[tuple[Route, float]]:
        """This slot's bookings, and as much backfill as the idle links carry, reserve included, by deadline.

        Backfill releases a route's earliest bookings or, if `evenly`, the same share of each.
        """
        idle_tb = self._world.payload_tb - self._world.bookable_tb + self._checked_free_tb(now)
        sent = []
        for route in sorted(self.booked, key=lambda route: route.request.end):
            size_tb, left_tb = _backfill(self.free_tb, idle_tb, route.links, self.booked[route], now, evenly)
            if size_tb > 0:
                sent.append((route, size_tb))
            if left_tb < DUST_TB:
                self.unbook(route, now)
        return sent

    def _checked_free_tb(self, now: int) -> Floats:
        free_tb: Floats = self._world.bookable_tb.copy()
        for route, sizes_tb in self.booked.items():
            if sizes_tb[now]:
                free_tb[route.links] -= sizes_tb[now]
        if free_tb.min() < -TOLERANCE_TB:
            raise Infeasible(f"the reserve was booked in slot {now}")
        return free_tb


@kernel
def _room(free: Floats, links: Ints, first: int, end: int) -> Floats:
    room = np.zeros(end)
    room[first:] = np.inf
    for link in links:
        for slot in range(first, end):
            room[slot] = min(room[slot], max(0.0, free[link, slot]))
    return room


@kernel
def _add(free: Floats, links: Ints, sizes: Floats, first: int, sign: float) -> None:
    for link in links:
        for slot in range(first, len(sizes)):
            free[link, slot] += sign * sizes[slot]


@kernel
def _postpone(free: Floats, links: Ints, sizes: Floats, now: int, before: int, to_at_least: int) -> None:
    early = now
    for late in range(len(sizes) - 1, to_at_least - 1, -1):
        room = np.inf
        for link in links:
            room = min(room, free[link, late])
            if room < DUST_TB:
                break
        while room >= DUST_TB and early < min(before, late):
            moved = min(room, sizes[early])
            if moved > 0:
                sizes[early], sizes[late], room = sizes[early] - moved, sizes[late] + moved, room - moved
                for link in links:
                    free[link, early] += moved
                    free[link, late] -= moved
            early += sizes[early] == 0
        if early >= min(before, late):
            return


@kernel
def _backfill(free: Floats, idle: Floats, links: Ints, sizes: Floats, now: int, evenly: bool) -> tuple[float, float]:
    """What the route sends now, and what it then has left."""
    later = sizes[now + 1 :].sum()
    ahead = min(later, idle[links].min())
    if ahead < DUST_TB:
        ahead = 0.0
    else:
        idle[links] -= ahead
        owed = ahead
        for slot in range(now + 1, len(sizes)):
            released = sizes[slot] * (ahead / later) if evenly else min(owed, sizes[slot])
            if released > 0:
                sizes[slot], owed = sizes[slot] - released, owed - released
                for link in links:
                    free[link, slot] += released
    sent, sizes[now] = sizes[now] + ahead, 0.0
    return sent, later - ahead
