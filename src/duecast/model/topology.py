"""The backbone: sites, and the full-duplex links between them."""

import re
from collections import Counter

from msgspec import Struct

from duecast.model.dataset import NAME_PATTERN, Dataset
from duecast.model.errors import Invalid
from duecast.model.resources import Speeds

BUCKET_PASSES = 3
"""A landing writes everything and reads it back. One that repairs a replica first reads what is left of it."""


class Upload(Struct, frozen=True):
    """How fast a site can fill the bucket that its replicas land in."""

    rate_bps: int
    objects_per_s: int

    def pass_s(self, size_bytes: int, files: int) -> float:
        """The time to write a whole dataset, or to read it."""
        return 8 * size_bytes / self.rate_bps + files / self.objects_per_s


class Site(Struct, frozen=True):
    name: str
    relay: bool = False
    """A relay only forwards: it is never a source or a destination."""
    lat: float = 0.0
    lon: float = 0.0
    disk_bps: int | None = None
    """How fast the site can write, and how fast it can read. None if its links are always slower."""
    groups: tuple[str, ...] = ()
    """Names that stand for several destinations at once, such as `europe`."""
    upload: Upload | None = None
    """None if its replicas are directories."""
    speeds: Speeds = Speeds()
    """As declared. Promises count on the lower of these and what the site's mover has measured."""
    further_movers: tuple[str, ...] = ()
    """The names of its movers besides the first, which has the site's name."""

    @property
    def movers(self) -> tuple[str, ...]:
        return self.name, *self.further_movers

    @property
    def declared_speeds(self) -> Speeds:
        """A landing cannot write, nor a check read, faster than the disk."""
        disk_bytes_per_s = self.disk_bps and self.disk_bps / 8
        return self.speeds.lower(Speeds(unpack_bytes_per_s=disk_bytes_per_s, hash_bytes_per_s=disk_bytes_per_s))

    def landing_s(self, dataset: Dataset, speeds: Speeds, *, replica: bool = False) -> float:
        """The local work after the last chunk, at these speeds. A replica that is there already is only checked."""
        if self.upload:
            passes = 1 if replica else BUCKET_PASSES
            return speeds.sending_s(0) + passes * self.upload.pass_s(dataset.size_bytes, dataset.files)
        return speeds.checking_s(dataset) if replica else speeds.landing_s(dataset)


class Link(Struct, frozen=True):
    a: str
    b: str
    rate_bps: int
    """In each direction, when all is well."""


class Topology(Struct, frozen=True):
    sites: tuple[Site, ...]
    links: tuple[Link, ...]

    def __post_init__(self) -> None:
        self._check_sites()
        self._check_links()
        self._check_connected()

    def neighbours(self) -> dict[str, dict[str, int]]:
        """For each site, the rate in bps of the link to each of its neighbours."""
        rates: dict[str, dict[str, int]] = {site.name: {} for site in self.sites}
        for link in self.links:
            rates[link.a][link.b] = rates[link.b][link.a] = link.rate_bps
        return rates

    def peers(self, site: str) -> dict[str, int]:
        """Every mover of the site's neighbours, with the rate in bps of the whole link to its site."""
        rates = self.neighbours()[site]
        movers = {each.name: each.movers for each in self.sites if each.name in rates}
        return {mover: rate_bps for neighbour, rate_bps in rates.items() for mover in movers[neighbour]}

    def _check_sites(self) -> None:
        if len(self.sites) < 2:
            raise Invalid("sites", "a backbone needs at least two")
        names = Counter(site.name for site in self.sites)
        for index, site in enumerate(self.sites):
            if not re.fullmatch(NAME_PATTERN, site.name):
                raise Invalid(f"sites[{index}].name", f"{site.name!r} may hold only letters, digits, '.', '_' and '-'")
            if names[site.name] > 1:
                raise Invalid(f"sites[{index}].name", f"{site.name!r} is used twice")
            if site.disk_bps is not None and site.disk_bps <= 0:
                raise Invalid(f"sites[{index}].disk_rate", "must be above zero")
            if taken := [group for group in site.groups if group in names]:
                raise Invalid(f"sites[{index}].groups", f"{taken[0]!r} is also the name of a site")

    def _check_links(self) -> None:
        names = {site.name for site in self.sites}
        seen: set[frozenset[str]] = set()
        for index, link in enumerate(self.links):
            for field, name in ("a", link.a), ("b", link.b):
                if name not in names:
                    raise Invalid(f"links[{index}].{field}", f"unknown site {name!r}")
            ends = frozenset((link.a, link.b))
            if len(ends) == 1:
                raise Invalid(f"links[{index}]", f"joins {link.a} to itself")
            if ends in seen:
                raise Invalid(f"links[{index}]", f"{link.a} and {link.b} are already joined")
            if link.rate_bps <= 0:
                raise Invalid(f"links[{index}].rate", "must be above zero")
            seen.add(ends)

    def _check_connected(self) -> None:
        unvisited, start = self.neighbours(), self.sites[0].name
        frontier = [start]
        while frontier:
            frontier += unvisited.pop(frontier.pop(), ())
        if unvisited:
            raise Invalid("links", f"no path leads from {start} to {', '.join(sorted(unvisited)[:5])}")
