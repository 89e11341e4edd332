"""What a user asks for, checked and put in the planner's terms."""

import math

from duecast.model.api import Terms
from duecast.model.errors import Invalid
from duecast.model.settings import Settings
from duecast.model.topology import Topology
from duecast.model.units import format_time


def check_source(topology: Topology, name: str, field: str) -> None:
    site = next((site for site in topology.sites if site.name == name), None)
    if site is None:
        raise Invalid(field, f"unknown site {name!r}")
    if site.relay:
        raise Invalid(field, f"{name} is a relay, which only forwards")


def destinations_in(terms: Terms, source: str, topology: Topology, *, source_holds_all: bool) -> tuple[str, ...]:
    """A group stands for its members other than the source, which may be named only to restore what it has lost."""
    named = set(terms.destinations)
    if source in named and source_holds_all:
        raise Invalid("destinations", f"{source} is the source, and is taken to hold the whole dataset")
    sites = [site for site in topology.sites if site.name in named or not named.isdisjoint(site.groups)]
    if unknown := named.difference(*((site.name, *site.groups) for site in sites)):
        raise Invalid("destinations", f"unknown site or group {min(unknown)!r}")
    if relays := [site.name for site in sites if site.relay and site.name in named]:
        raise Invalid("destinations", f"{relays[0]} is a relay, which only forwards")
    left_out = {source} - named
    if not (destinations := sorted(site.name for site in sites if not site.relay and site.name not in left_out)):
        raise Invalid("destinations", "name at least one site other than the source")
    return tuple(destinations)


def deadline_in(terms: Terms, now_s: float) -> float | None:
    """None for as soon as possible."""
    if (terms.deadline is not None) + (terms.within_s is not None) + terms.asap != 1:
        raise Invalid("deadline", "give exactly one of deadline, within_s and asap")
    if terms.deadline is None:
        return terms.within_s and now_s + terms.within_s
    deadline_s = terms.deadline.timestamp()
    if deadline_s <= now_s:
        raise Invalid("deadline", f"it is in the past: the time is {format_time(now_s)}")
    if deadline_s > now_s + 10**9:
        raise Invalid("deadline", "it is more than thirty years away")
    return deadline_s


def end_round_for(deadline_s: float, settings: Settings) -> int:
    """Bookings end a spare round before the promise. The first half of that round is open to landings."""
    return settings.round_at(deadline_s) - 1


def promised_s_for(end_round: int, settings: Settings) -> float:
    """Rounded up to a time that reads well, and that `end_round_for` maps back."""
    per_s = 1 if settings.round_s > 2 else 1000
    return math.ceil((end_round + 1) * settings.round_s * per_s + 0.01) / per_s
