"""A workload to simulate or replay, in decimal TB, Gbps, and seconds from the start. See docs/scenarios.md."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from duecast.model.errors import Invalid
from duecast.model.settings import Settings
from duecast.model.topology import Link, Site, Topology
from duecast.model.units import GBPS

CHUNKS_PER_SLOT = 100
"""On the slowest link, unless the chunk size is given."""

Positive = Annotated[float, Meta(gt=0)]


class ScenarioLink(Struct, frozen=True):
    a: str
    b: str
    gbps: Positive


class ScenarioRequest(Struct, frozen=True, omit_defaults=True):
    id: str
    at_s: Annotated[float, Meta(ge=0)]
    source: str
    destinations: tuple[str, ...]
    size_tb: Positive
    deadline_s: float
    files: Annotated[int, Meta(ge=1, le=2**40)] = 1
    """They are taken to be equally large."""


class ScenarioDisk(Struct, frozen=True, forbid_unknown_fields=True):
    """The file system of a site's store. What is left out has no limit."""

    space_tb: Positive | None = None
    inodes: Annotated[int, Meta(ge=1)] | None = None
    block_bytes: Annotated[int, Meta(ge=1, le=2**22)] = 4096


class Fault(Struct, frozen=True, omit_defaults=True):
    at_s: float
    kind: Literal["link_capacity", "site_down", "site_up", "controller_crash"]
    a: str = ""
    b: str = ""
    gbps: Annotated[float, Meta(ge=0)] = 0.0
    site: str = ""
    disk: Literal["kept", "empty"] = "kept"


class Scenario(Struct, frozen=True):
    name: str
    slot_s: Positive
    sites: tuple[Site, ...]
    links: tuple[ScenarioLink, ...]
    requests: tuple[ScenarioRequest, ...]
    faults: tuple[Fault, ...] = ()
    disks: dict[str, ScenarioDisk] = {}

    def topology(self, scale: float = 1.0) -> Topology:
        """The backbone, with every rate multiplied by `scale`."""
        return Topology(self.sites, tuple(Link(k.a, k.b, round(k.gbps * GBPS * scale)) for k in self.links))

    def settings(self) -> Settings:
        """The defaults at full size. The lab shrinks the slot and the chunk, and changes nothing else."""
        slot_bytes = min(link.gbps for link in self.links) * GBPS / 8 * self.slot_s
        return Settings(slot_s=self.slot_s, chunk_bytes=round(slot_bytes / CHUNKS_PER_SLOT))


def parse_scenario(text: bytes) -> Scenario:
    try:
        scenario = msgspec.json.decode(text, type=Scenario)
    except msgspec.DecodeError as error:
        raise Invalid("scenario", str(error)) from None
    neighbours = scenario.topology().neighbours()
    if unknown := scenario.disks.keys() - neighbours.keys():
        raise Invalid("disks", f"unknown site {min(unknown)!r}")
    for index, fault in enumerate(scenario.faults):
        if fault.kind == "link_capacity" and fault.b not in neighbours.get(fault.a, ()):
            raise Invalid(f"faults[{index}]", f"no link joins {fault.a!r} and {fault.b!r}")
        if fault.kind in ("site_down", "site_up") and fault.site not in neighbours:
            raise Invalid(f"faults[{index}].site", f"unknown site {fault.site!r}")
    return scenario
