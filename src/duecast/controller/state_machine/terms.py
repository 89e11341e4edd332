"""What a user asks for, checked and put in the planner's terms."""

import math

from duecast.model.api import Terms
from duecast.model.dataset import Dataset
from duecast.model.errors import Invalid
from duecast.model.topology import Topology
from duecast.model.units import format_time
from duecast.planner.state import Planner


def check_source(topology: Topology, name: str, field: str) -> None:
    site = next((site for site in topology.sites if site.name == name), None)
    if site is None:
        raise Invalid(field, f"unknown site {name!r}")
    if site.relay:
        raise Invalid(field, f"{name} is a relay, which only forwards")


def destinations_in(terms: Terms, source: str, topology: Topology) -> tuple[str, ...]:
    """A group stands for its members other than the source."""
    named = set(terms.destinations)
    if source in named:
        raise Invalid("destinations", f"{source} is the source")
    sites = [site for site in topology.sites if site.name in named or not named.isdisjoint(site.groups)]
    if unknown := named.difference(*((site.name, *site.groups) for site in sites)):
        raise Invalid("destinations", f"unknown site or group {min(unknown)!r}")
    if relays := [site.name for site in sites if site.relay and site.name in named]:
        raise Invalid("destinations", f"{relays[0]} is a relay, which only forwards")
    if not (destinations := sorted(site.name for site in sites if not site.relay and site.name != source)):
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


class Finish:
    """From the end of the bookings to the promise: time to land the files, and a spare round."""

    def __init__(self, planner: Planner, dataset: Dataset, destinations: frozenset[int]) -> None:
        self._settings, backbone = planner.settings, planner.backbone
        disk_bps = min(
            backbone.disk_bps.get(site) or sum(backbone.nominal_bps[link] for link in backbone.links_into[site])
            for site in destinations
        )
        landing_s = dataset.files / self._settings.files_per_s + dataset.packed_bytes * 8 / disk_bps
        uploads = (backbone.uploads[site] for site in destinations if site in backbone.uploads)
        landing_s += max((upload.landing_s(dataset.size_bytes, dataset.files) for upload in uploads), default=0.0)
        self._lag_s = landing_s + self._settings.round_s

    def end_round(self, deadline_s: float) -> int:
        return self._settings.round_at(deadline_s - self._lag_s)

    def promised_s(self, end_round: int) -> float:
        """Rounded up to a time that reads well, and that `end_round` maps back."""
        per_s = 1 if self._settings.round_s > 2 else 1000
        return math.ceil((end_round * self._settings.round_s + self._lag_s) * per_s + 0.01) / per_s
