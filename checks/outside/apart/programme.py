"""Who suffers what, and when. The seed draws targets and times, and every kind of fault occurs whatever the seed.

In the first half no capacity is lost, so no miss is excused. In the second, sites, disks and links fail too.
"""

import random
from collections.abc import Iterator

from msgspec import Struct

from checks.outside.record import LINKS, RELAYS, SINKS, SOURCES, Harm

MEMBERS = ("ledger-1", "ledger-2", "ledger-3")
CONTROLLERS = ("controller-1", "controller-2", "controller-3")
SITES = SOURCES + SINKS + RELAYS
USERS = "users"
MACHINES = (USERS, *MEMBERS, *CONTROLLERS, *SITES)

POWER = ("power loss", "empty", "old")
"""With the last two, the first target comes back with another disk."""
PARTITIONS = ("isolate", "mute", "deafen", "cut off from the controllers")
FROM_OUTSIDE = (*POWER, "freeze", *PARTITIONS)
"""What a machine cannot do to itself."""
LINK_FAULTS = ("40% lost", "cut", "flapping")
SNAPSHOT_S = 6.0
"""An old disk is this much older than the power loss."""
_MARGIN_S = 6.0


class Strike(Struct):
    kind: str
    harm: Harm
    targets: list[str]
    lasts_s: float
    at_s: float = 0.0
    """After time zero."""

    def machines(self) -> list[str]:
        return list(self.targets[0]) if self.kind in LINK_FAULTS else self.targets

    def sides(self) -> tuple[list[str], list[str]]:
        """Of a partition: what the first side sends to the second is lost. The users reach everyone."""
        if self.kind == "cut off from the controllers":
            return self.targets, list(CONTROLLERS)
        rest = [name for name in MACHINES if name not in (USERS, *self.targets)]
        return (rest, self.targets) if self.kind == "deafen" else (self.targets, rest)

    def one_way(self) -> bool:
        return self.kind in ("mute", "deafen")


class Programme(Struct):
    strikes: list[Strike]
    half_s: float
    """No capacity is lost before this."""
    end_s: float
    """Of the load."""


def draw(dice: random.Random) -> Programme:
    strikes: list[Strike] = []
    half_s = _in_turn(strikes, _control_plane(dice), 10.0) + 5
    end_s = _in_turn(strikes, _sites(dice), half_s + SNAPSHOT_S)
    _among(strikes, _wrong_dates(dice), 10.0, end_s - 45)
    _among(strikes, _links_and_disks(dice), half_s, end_s)
    return Programme(sorted(strikes, key=lambda strike: strike.at_s), half_s, end_s)


def _in_turn(strikes: list[Strike], lane: Iterator[tuple[Strike, float]], at_s: float) -> float:
    for strike, rest_s in lane:
        strike.at_s, strike.lasts_s = at_s, round(strike.lasts_s)
        strikes.append(strike)
        at_s += strike.lasts_s + rest_s
    return at_s


def _among(strikes: list[Strike], lane: Iterator[Strike], at_s: float, end_s: float) -> None:
    """A machine that is about to lose its power could not undo what it does to itself, so it is left alone."""
    for strike in lane:
        strike.at_s = at_s
        while any(_collide(strike, other) for other in strikes):
            strike.at_s += 1
        if strike.at_s + strike.lasts_s < end_s:
            strikes.append(strike)
        at_s += strike.lasts_s / 2 + 2


def _collide(mine: Strike, other: Strike) -> bool:
    apart = mine.at_s + mine.lasts_s + _MARGIN_S < other.at_s or other.at_s + other.lasts_s + _MARGIN_S < mine.at_s
    return not apart and other.kind not in PARTITIONS and not set(mine.machines()).isdisjoint(other.machines())


def _control_plane(dice: random.Random) -> Iterator[tuple[Strike, float]]:
    """Each with the rest that follows it. A fault at every controller in turn hits the leader at least once."""
    for name in dice.sample(CONTROLLERS, 3):
        yield Strike("power loss", "controller", [name], dice.uniform(2, 5)), 7
    for kind, name in zip(dice.sample(PARTITIONS[:3], 3), dice.sample(CONTROLLERS, 3), strict=True):
        yield Strike(kind, "controller", [name], dice.uniform(6, 10)), 5
    kinds = dice.sample(("empty", "old", dice.choice(PARTITIONS[:3])), 3)
    for kind, name in zip(kinds, dice.sample(MEMBERS, 3), strict=True):
        yield Strike(kind, "controller", [name], dice.uniform(3, 6)), 12
    yield Strike("freeze", "controller", [dice.choice(MEMBERS)], dice.uniform(4, 7)), 4
    for kind in "frozen leader", "killed leader":
        yield Strike(kind, "controller", list(CONTROLLERS), dice.uniform(4, 9)), 6
    for name in dice.sample(SITES, 2):
        yield Strike("cut off from the controllers", "nothing", [name], dice.uniform(6, 12)), 3
    yield Strike(dice.choice(POWER[1:]), "quorum", [*dice.sample(MEMBERS, 3), *CONTROLLERS], 6), 25


def _sites(dice: random.Random) -> Iterator[tuple[Strike, float]]:
    """The only copy is never destroyed, so every accepted request must land in the end."""
    lane = [
        *(("power loss", dice.choice(names)) for names in (SOURCES, SINKS, RELAYS)),
        *zip(("empty", "old"), dice.sample(SINKS + RELAYS, 2), strict=True),
        *zip(("freeze", *PARTITIONS[:3]), dice.sample(SITES, 4), strict=True),
    ]
    for kind, name in dice.sample(lane, len(lane)):
        yield Strike(kind, "capacity", [name], dice.uniform(4, 10)), 9
    yield Strike("power loss", "quorum", list(MACHINES[1:]), 8), 20


def _wrong_dates(dice: random.Random) -> Iterator[Strike]:
    for name in dice.sample((*CONTROLLERS, *dice.sample(MEMBERS, 1), *dice.sample(SITES, 5)), 9):
        yield Strike("skew", "nothing", [name], dice.uniform(15, 40))


def _links_and_disks(dice: random.Random) -> Iterator[Strike]:
    busy = ["".join(link) for link in LINKS if "a" in link]
    lane = [
        *(Strike("40% lost", "capacity", [link], dice.uniform(13, 18)) for link in dice.sample(busy, 2)),
        *(Strike(kind, "capacity", ["".join(dice.choice(LINKS))], dice.uniform(8, 14)) for kind in LINK_FAULTS[1:]),
        Strike("full disk", "capacity", [dice.choice(SINKS + RELAYS)], dice.uniform(6, 12)),
        Strike("changed source", "capacity", ["a"], dice.uniform(3, 10)),
        *(Strike("bit flip", "capacity", [name], 1) for name in dice.sample(SITES, 4)),
    ]
    yield from dice.sample(lane, len(lane))
