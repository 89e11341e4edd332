"""Draws a backbone and its users from a seed. The same seed gives the same workload, though never the same timing.

Each seed uses only some of the kinds of use, in amounts that are drawn on a logarithmic scale. Bugs of one kind hide
when every run has a little of everything (Groce et al., "Swarm testing", 2012).
"""

import math
import random
from collections.abc import Callable
from itertools import combinations, pairwise
from typing import Any, Literal

from msgspec import Struct
from msgspec.structs import replace

from duecast.lab.volumes import Volume
from duecast.model.scenario import CHUNKS_PER_SLOT
from duecast.model.settings import Settings
from duecast.model.topology import Link, Site, Topology

TENANTS = ("red", "green", "blue")
LARGE_VOLUME = Volume(8 * 10**9, 10**6)
PATIENT_S = 3600.0


class Tree(Struct, frozen=True):
    """Files that a tenant keeps at a site. Trees that differ only in `site` or `folder` are the same dataset."""

    name: str
    tenant: str
    site: str
    folder: str
    large_files: tuple[int, ...] = ()
    """The size of each."""
    tiny_files: int = 0
    tiny_bytes: int = 0
    """The most that a tiny file holds."""
    files_per_folder: int = 1000
    name_length: int = 0
    """Of each tiny file, at least."""
    hole_bytes: int = 0
    """The size of a sparse file, which takes long to hash and no time to make."""
    publish_s: float | None = None
    """None for before the run."""
    deleted_s: float | None = None
    """How long after it was published its owner deletes it."""

    @property
    def is_small(self) -> bool:
        """Whether it is hashed in no time, so that publishing it must be as prompt as any other call."""
        return sum(self.large_files) + self.hole_bytes <= 10**6 and self.tiny_files <= 100


class Ask(Struct, frozen=True):
    name: str
    kind: str
    tree: Tree
    at_s: float
    destinations: tuple[str, ...]
    within_s: float | None
    """None for as soon as possible."""
    takes_offer: Literal["deadline", "destinations"] | None = None
    repeats_key: bool = False
    """Sends the submission again, as after a lost answer."""
    cancel_after_s: float | None = None
    verifies_replicas: bool = False
    removes_replicas: bool = False
    then: "Ask | None" = None
    """Follows when this one is over, after its `at_s`."""


class Maintenance(Struct, frozen=True):
    """An operator plans a lower rate. That is refused if it would break a promise, so it excuses nothing."""

    at_s: float
    link: Link
    """With the lower rate."""
    notice_s: float
    lasts_s: float


class Workload(Struct, frozen=True):
    seed: int
    topology: Topology
    settings: Settings
    volumes: dict[str, Volume]
    space_bytes: dict[str, int]
    """For the sites that may use only part of their volume."""
    movers: dict[str, int]
    """For the sites that have several."""
    trees: list[Tree]
    asks: list[Ask]
    maintenance: list[Maintenance]
    end_s: float
    """Requests that are not due by then are cancelled."""

    def has_small_disk(self, site: str) -> bool:
        return self.volumes[site] != LARGE_VOLUME or site in self.space_bytes


def draw_workload(seed: int, *, short: bool = False) -> Workload:
    """A `short` one has every kind of use once, in small amounts, and suits two cores."""
    return _Draw(seed, short).workload()


class _Draw:
    def __init__(self, seed: int, short: bool) -> None:
        self._seed, self._short, self._random = seed, short, random.Random(seed)
        self._window_s, self._scale = (20.0, 0.1) if short else (40.0, 1.0)
        self._rate_bps = 10**7 * (1 if short else self._random.choice((1, 1, 1, 2, 2, 4, 4, 10)))
        self._topology = self._backbone()
        slot_s = 10.0 if short else self._random.choice((6.0, 10.0, 10.0, 20.0))
        chunk_bytes = self._link_bytes(slot_s / CHUNKS_PER_SLOT * self._random.choice((0.5, 1, 1, 3)))
        self._settings = Settings(slot_s=slot_s, chunk_bytes=chunk_bytes)
        self._sites = [site.name for site in self._topology.sites if not site.relay]
        self._busiest = self._random.choice(self._sites)
        """Most requests name it, since it is where they meet that they can harm each other."""
        self._volumes = {site.name: LARGE_VOLUME for site in self._topology.sites}
        self._space_bytes: dict[str, int] = {}
        self._maintenance: list[Maintenance] = []
        self._trees: list[Tree] = []
        self._asks: list[Ask] = []
        self._kind = ""

    def workload(self) -> Workload:
        uses: dict[Callable[[], None], int] = {
            self._bulk: 6,
            self._tiny_files: 2,
            self._small_datasets: 2,
            self._overlapping: 3,
            self._asap: 6,
            self._tight: 6,
            self._cancelled: 4,
            self._publishing: 2,
            self._removed: 3,
            self._small_disk: 2,
            self._twins: 2,
            self._rush: 1,
            self._fan_out: 2,
            self._shared_path: 2,
            self._planned_work: 4,
        }
        chosen = list(uses) if self._short else self._random.sample(list(uses), self._random.randint(3, 9))
        for use in chosen:
            self._kind = use.__name__.lstrip("_")
            for _ in range(1 if self._short else self._random.randint(1, uses[use])):
                use()
        movers = {self._busiest: 2} if not self._short and self._random.random() < 0.1 else {}
        sites = self._topology, self._settings, self._volumes, self._space_bytes, movers
        end_s = self._window_s + (60 if self._short else 110)
        return Workload(self._seed, *sites, self._trees, self._asks, self._maintenance, end_s)

    def _backbone(self) -> Topology:
        names = list("abcdefg"[: 4 if self._short else self._random.randint(2, 7 if self._rate_bps < 10**8 else 3)])
        shape = "ring" if self._short else self._random.choice(("line", "star", "ring", "mesh"))
        pairs = {(names[0], name) for name in names[1:]} if shape == "star" else set(pairwise(names))
        if shape in ("ring", "mesh"):
            pairs.add((names[0], names[-1]))
        if shape == "mesh":
            pairs |= {pair for pair in combinations(names, 2) if self._random.random() < 0.3}
        relays = [name for name in self._random.sample(names, len(names))[3:] if self._random.random() < 0.4]
        links = (Link(a, b, self._rate_bps * self._random.choice((1, 1, 1, 2, 4))) for a, b in sorted(pairs))
        return Topology(tuple(Site(name, relay=name in relays) for name in names), tuple(links))

    # The kinds of use.

    def _bulk(self) -> None:
        """A few huge files, sometimes among tiny ones."""
        link_s = self._between(2, 8 if self._short else 30)
        tiny_files = self._count(10, 5000) if self._random.random() < 0.4 else 0
        self._ask(self._large_tree(link_s, tiny_files=tiny_files), self._deadline_s(link_s * self._between(1, 4)))

    def _tiny_files(self) -> None:
        """Several trees of them go to one site together."""
        at_s, files = self._moment_s(), self._count(2000, 60_000)
        within_s = self._random.choice((PATIENT_S, None, self._deadline_s(files / 1000 * self._between(0.5, 3))))
        for _ in range(self._random.randint(1, 5)):
            self._ask(self._tiny_tree(files), within_s, at_s=at_s + self._random.random())

    def _small_datasets(self) -> None:
        """A burst of them from one site."""
        at_s, within_s = self._moment_s(), self._deadline_s(self._between(0.1, 15))
        source, tenant, spread_s = self._source(), self._random.choice(TENANTS), self._between(0.1, 10)
        destinations = self._destinations(source)
        for _ in range(self._count(100, 1500)):
            tree = self._tree(site=source, tenant=tenant, large_files=(self._random.randint(0, 2000),))
            self._ask(tree, within_s, at_s=at_s + self._random.uniform(0, spread_s), destinations=destinations)

    def _overlapping(self) -> None:
        """One dataset is asked for again and again, before and after it has landed, and some askers withdraw."""
        tree, at_s = self._any_tree(), self._moment_s() / 2
        for _ in range(self._random.randint(2, 6)):
            cancel_after_s = self._between(0.1, 10) if self._random.random() < 0.3 else None
            self._ask(tree, self._any_deadline_s(), at_s=at_s, cancel_after_s=cancel_after_s)
            at_s += self._between(0.01, self._window_s / 4)

    def _asap(self) -> None:
        self._ask(self._any_tree(), None)

    def _tight(self) -> None:
        """A deadline at the edge of what is possible. After a no, its owner takes the offer."""
        link_s = self._between(1, 6 if self._short else 20)
        within_s = self._settings.round_s * self._between(1, 4) + link_s * self._between(0.3, 1.3)
        offer = self._random.choice(("deadline", "deadline", "destinations"))
        self._ask(self._large_tree(link_s), within_s, takes_offer=offer)

    def _cancelled(self) -> None:
        """Its owner may think better of that, and ask again."""
        tree = self._any_tree()
        again = self._draw_ask(tree, self._any_deadline_s(), at_s=self._between(0.01, 10))
        then = again if self._random.random() < 0.6 else None
        self._ask(tree, self._any_deadline_s(), cancel_after_s=self._between(0.01, 10), then=then)

    def _publishing(self) -> None:
        """Heavy publishes at a site that is sending, and a small one that must not wait for them."""
        site, at_s = self._source(), self._moment_s()
        self._ask(self._large_tree(self._between(2, 8), site=site), None, at_s=at_s)
        for _ in range(self._random.randint(1, 5)):
            if self._random.random() < 0.5:
                self._tree(site=site, hole_bytes=self._count(2 * 10**8, 4 * 10**9), publish_s=at_s)
            else:
                self._tiny_tree(self._count(2000, 30_000), site=site, publish_s=at_s)
        self._ask(self._tree(site=site, large_files=(1000,), publish_s=at_s + 0.5), None, at_s=at_s + 0.5)

    def _removed(self) -> None:
        """The replicas are removed once they have landed, and asked for again."""
        tree = self._any_tree()
        destinations = self._destinations(tree.site)
        again = self._draw_ask(tree, self._any_deadline_s(), at_s=self._between(0.01, 5), destinations=destinations)
        at_s = self._moment_s() / 2
        self._ask(tree, self._any_deadline_s(), at_s=at_s, destinations=destinations, removes_replicas=True, then=again)

    def _small_disk(self) -> None:
        """More is sent to a small disk than its blocks or its inodes can take. It may be a relay's."""
        site = self._random.choice([site.name for site in self._topology.sites])
        if self._short:
            site = next(name for name in self._sites if name != self._busiest)
        size_bytes = max(24 * 10**6, self._link_bytes(self._between(10, 50)))
        if self._short or self._random.random() < 0.75:
            self._volumes[site] = Volume(size_bytes, size_bytes // self._random.choice((2048, 4096, 16_384)))
        else:
            self._space_bytes[site] = size_bytes
        for _ in range(self._random.randint(3, 6)):
            source, share = self._random.choice([s for s in self._sites if s != site]), self._between(0.15, 0.6)
            if self._random.random() < 0.5:
                tree = self._tree(site=source, large_files=(int(size_bytes * share),))
            else:
                tree = self._tiny_tree(min(30_000, int(size_bytes * share / 4096)), site=source)
            destinations = (site,) if site in self._sites else self._destinations(source)
            removes = self._random.random() < 0.3
            self._ask(
                tree, self._deadline_s(self._between(20, 60)), destinations=destinations, removes_replicas=removes
            )

    def _twins(self) -> None:
        """A copy of the tree is published too: at a destination beforehand, or at the source and then deleted."""
        tree = self._large_tree(self._between(2, 8))
        ask = self._ask(tree, self._any_deadline_s())
        twin = replace(tree, folder=f"{tree.folder}-twin")
        if self._random.random() < 0.5:
            self._trees.insert(self._trees.index(tree), replace(twin, site=ask.destinations[0]))
        else:
            self._trees.append(replace(twin, publish_s=ask.at_s + self._random.uniform(-2, 2), deleted_s=0.2))

    def _rush(self) -> None:
        """Trees of every shape are wanted at once and as soon as possible, so that each promise follows the last."""
        at_s = self._moment_s() / 2
        for _ in range(self._count(4, 30)):
            self._ask(self._any_tree(0.3), None, at_s=at_s + self._between(0.01, 3))

    def _fan_out(self) -> None:
        """One site reads many tiny files for all the others."""
        tree = self._tiny_tree(self._count(3000, 40_000))
        self._ask(tree, None, destinations=tuple(site for site in self._sites if site != tree.site))

    def _shared_path(self) -> None:
        """Tiny files, which are slow to read, take the same way as large ones that are wanted at once."""
        source, at_s = self._source(), self._moment_s() / 2
        destinations = self._destinations(source)
        tiny = self._tiny_tree(self._count(10_000, 60_000), site=source)
        self._ask(tiny, self._random.choice((PATIENT_S, None)), at_s=at_s, destinations=destinations)
        for _ in range(self._count(2, 8)):
            large = self._large_tree(self._between(0.1, 6), site=source)
            self._ask(large, None, at_s=at_s + self._random.uniform(-1, 3), destinations=destinations)

    def _planned_work(self) -> None:
        link = self._random.choice(self._topology.links)
        lower = replace(link, rate_bps=link.rate_bps * self._random.choice((0, 3, 6)) // 10)
        self._maintenance.append(Maintenance(self._moment_s(), lower, self._between(1, 15), self._between(3, 20)))
        self._ask(self._any_tree(), self._any_deadline_s())

    # Their parts.

    def _tree(self, **shape: Any) -> Tree:
        name = f"{self._kind}-{len(self._trees)}"
        usual: dict[str, Any] = {"tenant": self._random.choice(TENANTS), "site": self._source()}
        self._trees.append(Tree(name=name, folder=name, **(usual | shape)))
        return self._trees[-1]

    def _large_tree(self, link_s: float, **shape: Any) -> Tree:
        """It takes `link_s` to cross the slowest link."""
        weights = [self._between(1, 100) for _ in range(self._random.randint(1, 4))]
        sizes = tuple(self._link_bytes(link_s * weight / sum(weights)) for weight in weights)
        return self._tree(large_files=sizes, tiny_bytes=100, **shape)

    def _tiny_tree(self, files: int, **shape: Any) -> Tree:
        max_bytes = 2 * self._link_bytes(5) // files
        return self._tree(
            tiny_files=files,
            tiny_bytes=min(max_bytes, self._random.choice((0, 10, 10, 300, 10_000, 10**6))),
            files_per_folder=self._random.choice((1, 3, 100, 100, 10**5)),
            name_length=self._random.choice((0, 0, 0, 250)),
            **shape,
        )

    def _any_tree(self, share: float = 1.0) -> Tree:
        if self._random.random() < 0.35:
            return self._tiny_tree(math.ceil(self._count(100, 15_000) * share))
        return self._large_tree(self._between(0.05, 5 if self._short else 20) * share)

    def _ask(self, tree: Tree, within_s: float | None, **terms: Any) -> Ask:
        self._asks.append(ask := self._draw_ask(tree, within_s, **terms))
        return ask

    def _draw_ask(self, tree: Tree, within_s: float | None, **terms: Any) -> Ask:
        usual: dict[str, Any] = {
            "at_s": self._moment_s(),
            "destinations": self._destinations(tree.site),
            "repeats_key": self._random.random() < 0.1,
            "verifies_replicas": self._random.random() < 0.15 and not tree.is_small,
        }
        name = f"{tree.name}.{self._random.getrandbits(24):06x}"
        return Ask(name=name, kind=self._kind, tree=tree, within_s=within_s, **(usual | terms))

    def _source(self) -> str:
        others = [site for site in self._sites if site != self._busiest]
        return self._random.choice(others if self._random.random() < 0.8 else self._sites)

    def _destinations(self, source: str) -> tuple[str, ...]:
        others = [site for site in self._sites if site != source]
        chosen = [site for site in others if self._random.random() < (0.8 if site == self._busiest else 0.35)]
        return tuple(chosen or [self._random.choice(others)])

    def _moment_s(self) -> float:
        return self._random.uniform(2, self._window_s)

    def _deadline_s(self, work_s: float) -> float:
        return min(self._settings.slot_s + work_s, 50 if self._short else 100)

    def _any_deadline_s(self) -> float | None:
        return None if self._random.random() < 0.3 else self._deadline_s(self._between(5, 60))

    def _link_bytes(self, link_s: float) -> int:
        return int(self._rate_bps / 8 * link_s)

    def _count(self, low: int, high: int) -> int:
        return math.ceil(self._between(low, high) * self._scale)

    def _between(self, low: float, high: float) -> float:
        """Each doubling is equally likely."""
        return low * math.pow(high / low, self._random.random())
